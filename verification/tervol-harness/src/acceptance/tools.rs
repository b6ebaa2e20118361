//! qemu-img, nbdcopy and nbdinfo against a volume, and the export of its three replicas.

use std::fs::{self, File};
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::process::Command;
use std::time::Instant;

use anyhow::{Result, ensure};
use rand::rngs::SmallRng;
use rand::{RngCore, SeedableRng};
use serde_json::Value;

use crate::cluster::STEP_TIMEOUT;
use crate::figures::Figures;
use crate::process::run_command;
use crate::{ClusterOptions, LocalCluster, Role};

const VOLUME_NAME: &str = "disk";
const EXTENT_COUNT: u64 = 16;

pub fn check_tools(size_bytes: u64) -> Result<Figures> {
    let cluster = LocalCluster::start(ClusterOptions::default())?;
    let uri = cluster.create_volume(VOLUME_NAME, size_bytes)?.uri;
    let get_path = |name: &str| cluster.get_scratch_directory().join(name).to_string_lossy().into_owned();
    let source = get_path("source.img");
    let copy = get_path("copy.img");
    let mut figures = Figures::default();
    let mut time_tool = |figure_name: &str, arguments: &[&str]| {
        let start_time = Instant::now();
        run_tool(arguments).map(|_| figures.add_figure(figure_name, start_time.elapsed().as_secs_f64()))
    };

    let data_bytes = create_sparse_image(Path::new(&source), size_bytes, 0)?;
    time_tool("convert_seconds", &["qemu-img", "convert", "-n", "-f", "raw", "-O", "raw", &source, &uri])?;
    time_tool("compare_seconds", &["qemu-img", "compare", "-f", "raw", "-F", "raw", &source, &uri])?;
    check_export_info(&uri, size_bytes, data_bytes)?;

    // The second image has its holes elsewhere, so nbdcopy must zero blocks that hold data.
    create_sparse_image(Path::new(&source), size_bytes, 1)?;
    time_tool("nbdcopy_write_seconds", &["nbdcopy", "--flush", &source, &uri])?;
    time_tool("nbdcopy_read_seconds", &["nbdcopy", &uri, &copy])?;
    let expected_hash = hash_file(Path::new(&source))?;
    ensure!(hash_file(Path::new(&copy))? == expected_hash, "nbdcopy read an image that differs from the one it wrote");
    fs::remove_file(&copy)?;

    // One of the three exported replicas is then a rebuilt one.
    cluster.wait_until_healthy(VOLUME_NAME, STEP_TIMEOUT)?;
    let fault_target = cluster.find_server(VOLUME_NAME, Role::Primary)?;
    cluster.kill_node(&fault_target)?;
    cluster.wait_until_replaced(VOLUME_NAME, &fault_target, 10 * STEP_TIMEOUT)?;
    cluster.compare_images(&[VOLUME_NAME], |_, path| {
        let hash = hash_file(path)?;
        ensure!(hash == expected_hash, "the exported image has hash={hash}, expected {expected_hash}");
        Ok(hash)
    })?;
    cluster.close();
    Ok(figures)
}

fn run_tool(arguments: &[&str]) -> Result<String> {
    run_command(Command::new(arguments[0]).args(&arguments[1..]))
}

fn hash_file(path: &Path) -> Result<blake3::Hash> {
    Ok(blake3::Hasher::new().update_reader(File::open(path)?)?.finalize())
}

/// Writes random data, except to every fourth extent from `first_hole_index`. Returns the number of data bytes.
fn create_sparse_image(path: &Path, size_bytes: u64, first_hole_index: u64) -> Result<u64> {
    let file = File::create(path)?;
    file.set_len(size_bytes)?;
    let mut random = SmallRng::from_os_rng();
    let mut extent = vec![0; (size_bytes / EXTENT_COUNT) as usize];
    for index in (0..EXTENT_COUNT).filter(|index| index % 4 != first_hole_index) {
        random.fill_bytes(&mut extent);
        file.write_all_at(&extent, index * extent.len() as u64)?;
    }
    Ok(size_bytes / 4 * 3)
}

fn check_export_info(uri: &str, size_bytes: u64, data_bytes: u64) -> Result<()> {
    let info: Value = serde_json::from_str(&run_tool(&["nbdinfo", "--json", uri])?)?;
    let export = &info["exports"][0];
    ensure!(export["export-size"] == size_bytes, "expected export-size={size_bytes} in {info}");
    for capability in ["can_flush", "can_fua", "can_trim", "can_zero", "can_multi_conn"] {
        ensure!(export[capability] == true, "expected {capability}=true in {info}");
    }
    let list: Value = serde_json::from_str(&run_tool(&["nbdinfo", "--list", "--json", uri])?)?;
    ensure!(list["exports"][0]["export-name"] == VOLUME_NAME, "expected export-name={VOLUME_NAME} in {list}");

    let extents: Vec<Value> = serde_json::from_str(&run_tool(&["nbdinfo", "--map", "--json", uri])?)?;
    let data_extents = extents.iter().filter(|extent| extent["type"] == 0);
    let mapped_bytes: u64 = data_extents.filter_map(|extent| extent["length"].as_u64()).sum();
    ensure!(mapped_bytes == data_bytes, "block status reports {mapped_bytes} bytes of data, expected {data_bytes}");
    Ok(())
}
