//! The tests of `tervol-migrate` that need a cluster or root.

use std::os::unix::fs::FileExt;

use tervol_harness::process::locate_binary;

use super::*;

pub fn locate_converter() -> Result<PathBuf> {
    Ok(locate_binary()?.with_file_name("tervol-migrate"))
}

pub fn convert_directories(cluster: &LocalCluster) -> Result<()> {
    let program = locate_converter()?;
    cluster
        .list_nodes()?
        .iter()
        .try_for_each(|node| run_command(Command::new(&program).arg("--directory").arg(&node.data_directory)).map(drop))
}

/// As a mask, it keeps a block's CRC32C.
const CRC_POLYNOMIAL: [u8; 5] = [0xf1, 0x76, 0xec, 0x05, 0x01];

/// XORs `mask` into the start of each nonzero block at `block_index` of a chunk file.
fn corrupt_blocks(data_directory: &Path, block_index: u64, mask: &[u8]) -> Result<()> {
    for entry in fs::read_dir(data_directory)? {
        let path = entry?.path();
        let (offset, mut block) = (block_index * 4096, [0; 4096]);
        let file = fs::File::options().read(true).write(true).open(&path)?;
        if path.to_string_lossy().ends_with(".data.0") && file.read_at(&mut block, offset)? > 0 && block != [0; 4096] {
            block.iter_mut().zip(mask).for_each(|(byte, term)| *byte ^= term);
            file.write_all_at(&block, offset)?;
        }
    }
    Ok(())
}

/// Each server has another wrong block in the first region, to which the conversion gives a valid checksum.
#[test]
fn hold_stale_blocks_that_have_been_converted_offline() -> Result<()> {
    let (cluster, _) = extract_fixture(&locate_fixture("stored-data-ca7fcc2"))?;
    let export_replica = |server| {
        let path = cluster.get_scratch_directory().join("db.raw");
        cluster.export_replica(server, "db", None, &path)?;
        let content = fs::read(&path)?;
        anyhow::Ok(fs::remove_file(path).map(|()| content)?)
    };
    let servers = ["server-1", "server-2", "server-3"];
    for (server, block_index) in servers.into_iter().zip(0..) {
        corrupt_blocks(&cluster.get_node(server)?.data_directory, block_index, &CRC_POLYNOMIAL)?;
    }
    assert_error(cluster.start_node("server-1"), "`tervol-migrate --directory");
    convert_directories(&cluster)?;
    let [expected, second, third] =
        [export_replica("server-1")?, export_replica("server-2")?, export_replica("server-3")?];
    ensure!(
        expected[..4096] != second[..4096] && second[4096..8192] != third[4096..8192],
        "a server has no wrong block"
    );
    cluster.start_all_nodes()?;
    run_lines_with_retries(&cluster, &["volume detach db --force", "volume attach db --allow-plain-name"])?;
    let mut client = NbdClient::connect(&run_line(&cluster, "volume uri db")?)?;
    ensure!(client.read_at(0, 3 * 4096).is_err(), "a wrong block was read");
    assert_error(run_line(&cluster, "volume verify db"), "differ");
    ensure!(client.read_at(8 << 20, 4096)? == expected[8 << 20..][..4096], "an intact region has other content");
    cluster.close();
    Ok(())
}

/// The local cluster's `data_directory` is relative to its configuration file, and not to the server's working directory.
#[test]
fn repair_damaged_block_that_the_conversion_has_left() -> Result<()> {
    let (cluster, _) = extract_fixture(&locate_fixture("stored-data-ca7fcc2"))?;
    corrupt_blocks(&cluster.get_node("server-1")?.data_directory, 0, &[1])?;
    convert_directories(&cluster)?;
    cluster.start_all_nodes()?;
    wait_for_conversion(&cluster)?;
    run_lines_with_retries(&cluster, &["volume verify db"])?;
    wait_until(TIMEOUT, || {
        let metrics = cluster.fetch_metrics("server-1")?;
        ensure!(metrics.contains("\ntervol_server_unconverted_regions 0\n"), "metrics={metrics}");
        Ok(())
    })?;
    cluster.close();
    Ok(())
}

fn check_refusal_without_space(node_name: &str, expected: &str) -> Result<()> {
    const SCRIPT: &str = r#"mount -t tmpfs -o size=100m tmpfs "$1" && cd "$1" && tar -xf "$2" "data/$4"
        cat /dev/zero >filler 2>/dev/null; checksums=$(cksum "data/$4"/*)
        ! "$3" --directory "data/$4" 2>&1 && [ "$checksums" = "$(cksum "data/$4"/*)" ]"#;
    let directory = tempfile::tempdir()?;
    let mut command = Command::new("unshare");
    command.args(["--mount", "sh", "-c", SCRIPT, "sh"]).arg(directory.path());
    let output = run_command(command.arg(locate_fixture("stored-data-0.1.0")).arg(locate_converter()?).arg(node_name))?;
    ensure!(output.contains(expected), "output={output}");
    Ok(())
}

#[test]
fn change_nothing_without_space_for_the_conversion() -> Result<()> {
    check_refusal_without_space("server-1", "is below required_bytes=")?;
    check_refusal_without_space("controller-1", "No space left on device")
}
