//! Needs the Debian packages `libnbd-bin`, `qemu-utils` and `fio`.

use std::os::unix::fs::FileExt;
use std::process::Command;

use rand::prelude::*;
use serde_json::{Value, json};

use crate::memory_backend::TestServer;

const SIZE_BYTES: u64 = 64 << 20;

fn run_tool(server: &TestServer, program: &str, arguments: &[&str]) -> String {
    let output = Command::new(program).args(arguments).current_dir(server.directory.path()).output();
    let output = output.unwrap_or_else(|error| panic!("cannot run program={program}: {error}"));
    let (stdout, stderr) = (String::from_utf8_lossy(&output.stdout), String::from_utf8_lossy(&output.stderr));
    assert!(output.status.success(), "program={program} arguments={arguments:?} failed: {stdout}{stderr}");
    stdout.into_owned()
}

/// Creates a sparse `source.raw` and returns its content.
fn create_image(server: &TestServer, seed: u64) -> Vec<u8> {
    let path = server.directory.path().join("source.raw");
    let file = std::fs::File::create(&path).unwrap();
    file.set_len(SIZE_BYTES).unwrap();
    let mut rng = StdRng::seed_from_u64(seed);
    for _ in 0..10 {
        let mut data = vec![0; rng.random_range(1..3 << 20)];
        rng.fill_bytes(&mut data);
        file.write_all_at(&data, rng.random_range(0..SIZE_BYTES - data.len() as u64)).unwrap();
    }
    std::fs::read(path).unwrap()
}

#[test]
fn nbdinfo_reports_features_exports_and_allocation() {
    let server = TestServer::start(SIZE_BYTES);
    let uri = server.get_uri("db");
    let report: Value = serde_json::from_str(&run_tool(&server, "nbdinfo", &["--json", &uri])).unwrap();
    let export = &report["exports"][0];
    for feature in ["df", "fast_zero", "flush", "fua", "multi_conn", "trim", "zero"] {
        assert_eq!(export[format!("can_{feature}")], true, "feature={feature}");
    }
    assert_eq!((&export["export-size"], &export["contexts"]), (&json!(SIZE_BYTES), &json!(["base:allocation"])));
    assert_eq!(export["block_size_maximum"], 32 << 20);

    let listing = run_tool(&server, "nbdinfo", &["--list", &server.get_uri("")]);
    assert!(listing.contains("export=\"db\"") && listing.contains("export=\"busy\""), "listing={listing}");

    run_tool(&server, "qemu-io", &["-f", "raw", "-c", "write 1M 64k", &uri]);
    let map: Vec<Value> = serde_json::from_str(&run_tool(&server, "nbdinfo", &["--map", "--json", &uri])).unwrap();
    let extents: Vec<_> = map.iter().map(|extent| json!([extent["offset"], extent["type"]])).collect();
    assert_eq!(extents, [json!([0, 3]), json!([1 << 20, 0]), json!([(1 << 20) + (64 << 10), 3])]);
}

#[test]
fn nbdcopy_and_qemu_img_copy_sparse_images() {
    let server = TestServer::start(SIZE_BYTES);
    let uri = server.get_uri("db");
    let expected = create_image(&server, 1);
    run_tool(&server, "nbdcopy", &["--connections=4", "--threads=4", "--flush", "source.raw", &uri]);
    assert!(server.lock_disk().read_bytes(0, SIZE_BYTES) == expected);
    run_tool(&server, "qemu-img", &["compare", "-f", "raw", "-F", "raw", "source.raw", &uri]);

    let expected = create_image(&server, 2);
    run_tool(&server, "qemu-img", &["convert", "-n", "-f", "raw", "-O", "raw", "source.raw", &uri]);
    run_tool(&server, "nbdcopy", &[&uri, "copy.raw"]);
    assert!(std::fs::read(server.directory.path().join("copy.raw")).unwrap() == expected);
}

#[test]
fn qemu_io_verifies_unaligned_io_and_zeroing() {
    let server = TestServer::start(8 << 30);
    let uri = server.get_uri("db");
    let commands = [
        "write -f -P 0x11 5G 32M",
        "read -P 0x11 5G 32M",
        "write -P 0x22 4095 3",
        "read -P 0x22 4095 3",
        "read -P 0 0 4095",
        "write -z 5G 512",
        "write -z -u 5121M 1M",
        "read -P 0 5G 512",
        "read -P 0 5121M 1M",
        "read -P 0x11 5122M 1M",
        "discard 4G 2047M",
        "flush",
        "read -P 0 5G 32M",
    ];
    let mut arguments = vec!["-f", "raw", "-d", "unmap", &uri];
    arguments.extend(commands.iter().flat_map(|command| ["-c", command]));
    let output = run_tool(&server, "qemu-io", &arguments);
    assert!(!output.contains("failed"), "output={output}");
}

#[test]
fn fio_verifies_mixed_sizes_on_several_connections() {
    let server = TestServer::start(SIZE_BYTES);
    let uri_argument = format!("--uri={}", server.get_uri("db"));
    let mut arguments = vec!["--name=verify", "--ioengine=nbd", &uri_argument, "--rw=randwrite", "--verify=crc32c"];
    arguments.extend(["--bsrange=512-128k", "--iodepth=32", "--numjobs=4", "--size=16m", "--offset_increment=16m"]);
    run_tool(&server, "fio", &arguments);
    assert!(server.lock_disk().command_count > 1000);
}
