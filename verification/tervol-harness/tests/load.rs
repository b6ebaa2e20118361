//! Tests the harness itself against qemu-nbd, an NBD server that shares no code with Tervol.

use std::fs::{self, File};
use std::path::PathBuf;
use std::time::Duration;

use anyhow::Result;
use tervol_harness::network::Network;
use tervol_harness::process::run_command;
use tervol_harness::{CheckedVolume, Load, LoadOptions};

const SIZE_BYTES: u64 = 16 << 20;
const TIMEOUT: Duration = Duration::from_secs(60);

/// Dropping the network ends the server and deletes the image.
fn start_reference_server() -> Result<(Network, PathBuf, CheckedVolume)> {
    let directory = tempfile::tempdir()?.keep();
    let network = Network::create(&directory)?;
    let (image_path, socket_path) = (directory.join("disk.img"), directory.join("nbd.sock"));
    File::create(&image_path)?.set_len(SIZE_BYTES)?;
    let mut command = network.create_command("qemu-nbd");
    command.args(["--fork", "--persistent", "--shared=4", "--format=raw", "--socket"]);
    run_command(command.arg(&socket_path).arg(&image_path))?;
    let volume = CheckedVolume::open(&format!("nbd+unix:///?socket={}", socket_path.display()))?;
    Ok((network, image_path, volume))
}

#[test]
fn accept_a_correct_server_and_detect_its_rollback() -> Result<()> {
    let (_network, image_path, volume) = start_reference_server()?;
    volume.fill()?;
    let old_image = fs::read(&image_path)?;
    // qemu-nbd ignores trims by default, so they would not read as zeros.
    let options = LoadOptions { requests_per_second: None, zeroing_fraction: 0.0, ..LoadOptions::create_mixed() };
    let load = Load::start(std::slice::from_ref(&volume), LoadOptions { max_in_flight: 1, ..options.clone() })?;
    load.wait_for_progress(5000, TIMEOUT)?;
    load.stop().check_no_errors()?;
    volume.read_back()?;
    volume.check_image(&image_path)?;

    fs::write(&image_path, old_image)?;
    assert!(!volume.find_wrong_blocks()?.is_empty());
    assert!(volume.check_image(&image_path).is_err());
    let load = Load::start(&[volume], LoadOptions { read_fraction: 1.0, ..options })?;
    load.wait_for_progress(1000, TIMEOUT)?;
    assert!(load.stop().count_wrong_blocks() > 0);
    Ok(())
}

#[test]
fn report_a_lost_connection() -> Result<()> {
    let (network, _, volume) = start_reference_server()?;
    let load = Load::start(&[volume], LoadOptions::default())?;
    load.wait_for_progress(100, TIMEOUT)?;
    drop(network);
    let report = load.stop();
    assert_eq!(report.volumes[0].disconnect_count, 1);
    assert!(report.check_no_errors().is_err());
    Ok(())
}
