//! Backup streams between two clusters, and dirty bitmaps.

use std::fs;
use std::ops::Range;
use std::process::{Command, Stdio};

use anyhow::{Result, ensure};
use rand::prelude::*;
use serde_json::{Value, json};
use tervol_api::SnapshotStatus;
use tervol_harness::Role;
use tervol_harness::faults::{FaultCluster, FaultOptions};
use tervol_harness::process::{ChildGuard, run_command};
use tervol_nbd::client::{Command as NbdCommand, NbdClient};

use crate::scenario::*;

const BLOCK_BYTES: u64 = 4096;
const COPY: &str = "copy";

/// A cluster, and the expected content of its `VOLUME`.
struct Source {
    cluster: FaultCluster,
    image: Vec<u8>,
}

impl Source {
    fn start() -> Result<Self> {
        let mut source = Self { cluster: FaultCluster::start(&FaultOptions::default())?, image: vec![0; 24 << 20] };
        source.cluster.create_volume(VOLUME, 24 * MIB)?;
        source.change_ranges(0, &[(0..20 * MIB, true)])?;
        source.cluster.run_tervol(&["snapshot", "create", VOLUME, "first"])?;
        Ok(source)
    }

    /// Writes the ranges that are marked true, and trims the others.
    fn change_ranges(&mut self, seed: u64, changes: &[(Range<u64>, bool)]) -> Result<()> {
        let mut client = connect_to_export(&self.cluster, &["volume", "uri", VOLUME])?;
        for (range, is_write) in changes {
            let (offset, length) = (range.start, range.end - range.start);
            let data = if *is_write { generate_data(seed << 32 | offset, length) } else { vec![0; length as usize] };
            client.execute_command(match is_write {
                true => NbdCommand::Write { offset, data: &data },
                false => NbdCommand::Trim { offset, length: length as u32 },
            })?;
            self.image[offset as usize..][..data.len()].copy_from_slice(&data);
        }
        Ok(())
    }

    /// Returns the path of the stream.
    fn export_stream(&self, snapshot: &str, base: Option<&str>) -> Result<String> {
        let path = self.cluster.get_scratch_directory().join(snapshot).display().to_string();
        let base_arguments = base.map(|base| ["--base", base]).into_iter().flatten();
        let arguments: Vec<_> =
            ["snapshot", "export", VOLUME, snapshot, &path].into_iter().chain(base_arguments).collect();
        self.cluster.run_tervol(&arguments).map(|_| path)
    }
}

fn connect_to_export(cluster: &FaultCluster, uri_arguments: &[&str]) -> Result<NbdClient> {
    Ok(NbdClient::connect(cluster.run_tervol(uri_arguments)?.trim())?)
}

fn check_export(cluster: &FaultCluster, uri_arguments: &[&str], expected: &[u8]) -> Result<()> {
    let mut client = connect_to_export(cluster, uri_arguments)?;
    let size_bytes = client.get_size_bytes();
    ensure!(client.read_at(0, size_bytes as u32)? == expected, "{uri_arguments:?} of size_bytes={size_bytes} is wrong");
    drop(client);
    wait_for_condition("the copy is detached", || {
        Ok(serde_json::from_str::<Value>(&cluster.run_tervol(&["volume", "show", COPY, "--json"])?)?["attachment"]
            .is_null())
    })
}

#[test]
fn replay_random_changes_in_another_cluster() -> Result<()> {
    let (mut source, target) = (Source::start()?, FaultCluster::start(&FaultOptions::default())?);
    target.run_tervol(&["snapshot", "import", COPY, &source.export_stream("first", None)?])?;
    let (mut versions, mut random) = (vec![("first".to_owned(), source.image.clone())], SmallRng::seed_from_u64(1));
    for step in 1..=5 {
        match step {
            2 => {
                source.cluster.run_tervol(&["volume", "resize", VOLUME, "--size", "32MiB"])?;
                source.image.resize(32 << 20, 0);
            }
            3 => {
                source.cluster.kill_node(&source.cluster.find_server(VOLUME, Role::Primary)?)?;
                target.kill_node(&target.find_server(COPY, Role::Primary)?)?;
            }
            4 => {
                source.cluster.run_tervol(&["snapshot", "rollback", VOLUME, "step-2"])?;
                source.image.clone_from(&versions[2].1);
            }
            _ => {}
        }
        let generate_change = |index| {
            let length = random.random_range(1..if index % 50 < 2 { 3 * MIB } else { 3 * BLOCK_BYTES });
            let offset = random.random_range(0..source.image.len() as u64 - length);
            (offset..offset + length, index % 3 > 0)
        };
        let changes: Vec<_> = (0..100).map(generate_change).collect();
        source.change_ranges(step, &changes)?;
        let name = format!("step-{step}");
        source.cluster.run_tervol(&["snapshot", "create", VOLUME, &name])?;

        let mut export = source.cluster.create_tervol_command();
        export.args(["snapshot", "export", VOLUME, &name, "-", "--base", &versions[versions.len() - 1].0]);
        let mut export = export.stdout(Stdio::piped()).spawn()?;
        let mut import = target.create_tervol_command();
        let output = import.args(["snapshot", "import", COPY, "-"]).stdin(export.stdout.take().unwrap()).output()?;
        ensure!(export.wait()?.success() && output.status.success(), "step={step} output={output:?}");
        versions.push((name, source.image.clone()));
    }
    for (name, image) in &versions {
        check_export(&target, &["snapshot", "uri", COPY, name], image)?;
    }
    check_export(&target, &["volume", "uri", COPY], &source.image)?;
    source.cluster.close().and(target.close())
}

#[test]
fn refuse_damaged_and_mismatched_streams_without_a_change() -> Result<()> {
    let mut source = Source::start()?;
    let (full_stream, first_image) = (source.export_stream("first", None)?, source.image.clone());
    source.change_ranges(1, &[(BLOCK_BYTES..2 * BLOCK_BYTES, true), (MIB..17 * MIB, false)])?;
    source.cluster.run_tervol(&["snapshot", "create", VOLUME, "second"])?;
    let stream = source.export_stream("second", Some("first"))?;
    let (cluster, bytes) = (&source.cluster, fs::read(&stream)?);
    assert!(bytes.len() < 2 * BLOCK_BYTES as usize, "one block and one trim took stream_bytes={}", bytes.len());

    let damaged_stream = format!("{stream}.damaged");
    fs::write(&damaged_stream, &fs::read(&full_stream)?[..10 << 20])?;
    cluster.check_refusal(&["snapshot", "import", COPY, &damaged_stream], "truncated")?;
    cluster.check_refusal(&["volume", "show", COPY], "does not exist")?;
    cluster.run_tervol(&["snapshot", "import", COPY, &full_stream])?;
    cluster.check_refusal(&["snapshot", "import", COPY, &full_stream], "already exists")?;
    // `used_bytes` follows this test's own write, after the servers' next report.
    let list_snapshots = || -> Result<Vec<_>> {
        let snapshots: Vec<SnapshotStatus> =
            serde_json::from_str(&cluster.run_tervol(&["snapshot", "list", COPY, "--json"])?)?;
        Ok(snapshots.into_iter().map(|snapshot| SnapshotStatus { used_bytes: 0, ..snapshot }).collect())
    };
    let snapshots = list_snapshots()?;
    let flipped_bytes = [&bytes[..2000], &[!bytes[2000]], &bytes[2001..]].concat();
    for (content, message) in
        [(&bytes[..bytes.len() - 1], "truncated"), (&flipped_bytes, "checksum"), (&[0; 99], "not a stream")]
    {
        fs::write(&damaged_stream, content)?;
        cluster.check_refusal(&["snapshot", "import", COPY, &damaged_stream, "--roll-back"], message)?;
    }
    check_export(cluster, &["volume", "uri", COPY], &first_image)?;

    // The name of the base is not enough.
    cluster.create_volume("other", 24 * MIB)?;
    cluster.run_tervol(&["snapshot", "create", "other", "first"])?;
    cluster.check_refusal(&["snapshot", "import", "other", &stream], "no snapshot has content_id")?;

    let mut client = connect_to_export(cluster, &["volume", "uri", COPY])?;
    client.write_at(0, b"newer")?;
    cluster.check_refusal(&["snapshot", "import", COPY, &stream, "--roll-back"], "is attached")?;
    drop(client);
    let changed_image = [b"newer", &first_image[5..]].concat();
    check_export(cluster, &["volume", "uri", COPY], &changed_image)?;
    cluster.check_refusal(&["snapshot", "import", COPY, &stream], "has changed since")?;
    check_export(cluster, &["volume", "uri", COPY], &changed_image)?;
    assert_eq!(list_snapshots()?, snapshots);

    cluster.run_tervol(&["snapshot", "import", COPY, &stream, "--roll-back"])?;
    assert!(cluster.run_tervol(&["snapshot", "import", COPY, &stream])?.contains("Already imported"));
    check_export(cluster, &["snapshot", "uri", COPY, "second"], &source.image)?;
    source.cluster.close()
}

#[test]
fn report_dirty_bitmap_to_libnbd_and_qemu() -> Result<()> {
    let mut source = Source::start()?;
    source.change_ranges(1, &[(MIB..2 * MIB, true), (4 * MIB..5 * MIB, false)])?;
    source.cluster.run_tervol(&["snapshot", "create", VOLUME, "second"])?;
    let uri = source.cluster.run_tervol(&["snapshot", "uri", VOLUME, "second"])?.trim().to_owned();
    let context = "qemu:dirty-bitmap:first";
    let run_json = |arguments: &[&str]| -> Result<Value> {
        Ok(serde_json::from_str(&run_command(Command::new(arguments[0]).args(&arguments[1..]))?)?)
    };
    let contexts = run_json(&["nbdinfo", "--json", &uri])?["exports"][0]["contexts"].take();
    assert_eq!(contexts, json!(["base:allocation", context, "qemu:dirty-bitmap:second"]));

    // One request with two contexts has a chunk for each.
    let script = "import json; chunks = {}; \
        h.block_status(8 << 20, 0, lambda name, offset, entries, error: chunks.update({name: entries})); \
        print(json.dumps(chunks))";
    let selection = format!("h.add_meta_context('{context}'); h.add_meta_context('qemu:dirty-bitmap:missing')");
    let connection = format!("h.connect_uri('{uri}')");
    let arguments =
        ["/usr/bin/python3", "-m", "nbd", "--base-allocation", "-c", &selection, "-c", &connection, "-c", script];
    let expected = json!({
        "base:allocation": [4 * MIB, 0, MIB, 3, 3 * MIB, 0],
        context: [MIB, 0, MIB, 1, 2 * MIB, 0, MIB, 1, 3 * MIB, 0],
    });
    assert_eq!(run_json(&arguments)?, expected);

    // With `x-dirty-bitmap`, QEMU reports a dirty range as one without data.
    let server = json!({"type": "unix", "path": uri.split_once("socket=").expect("the URI names a socket").1});
    let image = json!({"driver": "nbd", "server": server, "export": "db@second", "x-dirty-bitmap": context});
    let map =
        run_json(&["qemu-img", "map", "--output=json", &format!("json:{}", json!({"driver": "raw", "file": image}))])?;
    let dirty_extents = map.as_array().into_iter().flatten().filter(|extent| extent["data"] == false);
    let dirty_extents: Vec<_> = dirty_extents.map(|extent| json!([extent["start"], extent["length"]])).collect();
    assert_eq!(dirty_extents, [json!([MIB, MIB]), json!([4 * MIB, MIB])]);
    source.cluster.close()
}

#[test]
fn refuse_guests_during_an_import() -> Result<()> {
    let mut source = Source::start()?;
    let full_stream = source.export_stream("first", None)?;
    source.change_ranges(1, &[(0..20 * MIB, true)])?;
    source.cluster.run_tervol(&["snapshot", "create", VOLUME, "second"])?;
    let (cluster, stream) = (&source.cluster, source.export_stream("second", Some("first"))?);
    cluster.run_tervol(&["snapshot", "import", COPY, &full_stream])?;
    let uri = cluster.run_tervol(&["volume", "uri", COPY])?;

    // The import cannot finish before the limit is lifted.
    cluster.run_tervol(&["volume", "limits", COPY, "--max-rate", "64KiB"])?;
    let mut import = ChildGuard::spawn(cluster.create_tervol_command().args(["snapshot", "import", COPY, &stream]))?;
    wait_for_condition("the import has attached", || Ok(cluster.get_volume_status(COPY)?.attachment.is_some()))?;
    let error = NbdClient::connect(uri.trim()).err().expect("a guest has connected during the import");
    assert!(error.to_string().contains("locked by an import"), "{error}");
    cluster.run_tervol(&["volume", "limits", COPY, "--max-rate", "unlimited"])?;
    assert!(import.wait()?.success());
    check_export(cluster, &["snapshot", "uri", COPY, "second"], &source.image)?;
    source.cluster.close()
}
