//! qemu-img, qemu-io, nbdcopy, nbdinfo and libnbd's Python binding.

use std::fs::{self, File};
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::process::Command;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::thread;

use anyhow::{Result, ensure};
use rand::prelude::*;
use serde_json::Value;
use tervol_harness::process::run_command;

use crate::failover::ClientCluster;

const SIZE_BYTES: u64 = 16 << 20;
const EXTENT_BYTES: u64 = 1 << 20;

fn run_tool(arguments: &[&str]) -> Result<String> {
    run_command(Command::new(arguments[0]).args(&arguments[1..]))
}

/// Repeats `run_step(uri, image_path, seed)` without a pause while the primary is replaced. Each step must leave the
/// volume's expected content in the image.
fn repeat_through_failover(run_step: impl Fn(&str, &str, u64) -> Result<()> + Sync) -> Result<()> {
    let cluster = ClientCluster::start(SIZE_BYTES)?;
    let image_path = cluster.get_scratch_directory().join("expected.img").display().to_string();
    write_random_image(&image_path, u64::MAX)?;
    run_tool(&["nbdcopy", &image_path, &cluster.uri])?;
    let (step_count, should_stop) = (AtomicU64::new(0), AtomicBool::new(false));
    thread::scope(|scope| {
        let client = scope.spawn(|| {
            while !should_stop.load(Ordering::Relaxed) {
                run_step(&cluster.uri, &image_path, step_count.load(Ordering::Relaxed))?;
                step_count.fetch_add(1, Ordering::Relaxed);
            }
            anyhow::Ok(())
        });
        let result = cluster.replace_primary(&mut || {
            ensure!(!client.is_finished(), "the client has stopped");
            Ok(step_count.load(Ordering::Relaxed))
        });
        should_stop.store(true, Ordering::Relaxed);
        client.join().expect("the client panicked").and(result)
    })?;
    cluster.finish(|path| run_command(Command::new("cmp").arg(path).arg(&image_path)).map(drop))
}

/// Returns the number of allocated bytes.
fn write_random_image(path: &str, seed: u64) -> Result<u64> {
    let (file, mut random) = (File::create(path)?, SmallRng::seed_from_u64(seed));
    file.set_len(SIZE_BYTES)?;
    let extent_indexes = (0..SIZE_BYTES / EXTENT_BYTES).choose_multiple(&mut random, 6);
    let mut data = vec![0; EXTENT_BYTES as usize];
    for index in &extent_indexes {
        random.fill_bytes(&mut data);
        file.write_all_at(&data, index * EXTENT_BYTES)?;
    }
    Ok(extent_indexes.len() as u64 * EXTENT_BYTES)
}

#[test]
fn convert_and_compare_with_qemu_img() -> Result<()> {
    repeat_through_failover(|uri, image_path, seed| {
        write_random_image(image_path, seed)?;
        run_tool(&["qemu-img", "convert", "-n", "-W", "-f", "raw", "-O", "raw", image_path, uri])?;
        run_tool(&["qemu-img", "compare", "-f", "raw", "-F", "raw", image_path, uri]).map(drop)
    })
}

#[test]
fn write_zero_and_read_unaligned_ranges_with_qemu_io() -> Result<()> {
    repeat_through_failover(|uri, image_path, seed| {
        let mut random = SmallRng::seed_from_u64(seed);
        let mut commands = Vec::new();
        for _ in 0..40 {
            let max_length = *[512, 8 << 10, 256 << 10].choose(&mut random).expect("the list is not empty");
            let length = random.random_range(1..=max_length);
            let range = format!("{} {length}", random.random_range(0..=SIZE_BYTES - length));
            let (options, pattern) = match random.random_range(0..6) {
                0 => ("-z".into(), 0),
                1 => ("-z -u".into(), 0),
                2 => ("-f -P 1".into(), 1),
                _ => (format!("-P {}", seed % 256), seed % 256),
            };
            commands.extend([format!("write {options} {range}"), format!("read -P {pattern} {range}")]);
        }
        for target in [uri, image_path] {
            let mut arguments = vec!["qemu-io", "-f", "raw", "-d", "unmap", "-t", "unsafe", target];
            arguments.extend(commands.iter().flat_map(|command| ["-c", command]));
            let output = run_tool(&arguments)?;
            ensure!(!output.contains("failed"), "output={output}");
        }
        Ok(())
    })
}

#[test]
fn copy_with_nbdcopy_and_map_with_nbdinfo() -> Result<()> {
    repeat_through_failover(|uri, image_path, seed| {
        let (data_bytes, copy_path) = (write_random_image(image_path, seed)?, format!("{image_path}.copy"));
        run_tool(&["nbdcopy", "--connections=4", "--threads=4", "--flush", image_path, uri])?;
        run_tool(&["nbdcopy", uri, &copy_path])?;
        ensure!(fs::read(&copy_path)? == fs::read(image_path)?, "the copy of seed={seed} differs");
        let totals: Value = serde_json::from_str(&run_tool(&["nbdinfo", "--map", "--totals", "--json", uri])?)?;
        ensure!(totals[0]["type"] == 0 && totals[0]["size"] == data_bytes, "totals={totals}, expected {data_bytes}");
        Ok(())
    })
}

#[test]
fn pass_option_and_error_cases_with_libnbd() -> Result<()> {
    let script = Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/clients/libnbd_cases.py");
    repeat_through_failover(|uri, image_path, _| {
        // Debian installs the binding only for the system's interpreter.
        let mut command = Command::new("/usr/bin/python3");
        run_command(command.arg(&script).env("NBD_URI", uri).env("EXPECTED_IMAGE", image_path)).map(drop)
    })
}
