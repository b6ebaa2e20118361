//! Converted controllers reach equal states, whatever their logs hold and whenever their conversions are killed.

use std::fs;
use std::io::{BufRead, BufReader};
use std::path::Path;
use std::process::{Command, Stdio};

use anyhow::{Context, Result, ensure};
use redb::{ReadableDatabase, ReadableTableMetadata};
use tervol_harness::process::run_command;
use tervol_harness::{LocalCluster, wait_until};

use crate::stored_data::offline_conversion::locate_converter;
use crate::support::*;

const FIXTURE_NAMES: [&str; 2] = ["used-cluster-0.1.0", "stored-data-ca7fcc2"];
const LOG_TABLE: redb::TableDefinition<u64, &[u8]> = redb::TableDefinition::new("log");
const CONVERTED_ENTRY_COUNT: u64 = 2;
const TESTED_NAME: &str = "controller-1";
const PEER_NAMES: [&str; 2] = ["controller-2", "controller-3"];
/// Each call ends one step of the migration.
const STEP_SYSCALLS: &str = "fsync,fdatasync,rename,renameat,unlink,unlinkat";

fn extract_directory(cluster: &LocalCluster, fixture_name: &str, name: &str) -> Result<()> {
    fs::remove_dir_all(cluster.get_node(name)?.data_directory)?;
    let archive_path = format!("{}/tests/fixtures/{fixture_name}.tar.gz", env!("CARGO_MANIFEST_DIR"));
    let mut tar = Command::new("tar");
    tar.args(["--extract", "--file", &archive_path, "--directory"]).arg(cluster.get_cluster_directory());
    run_command(tar.arg(format!("data/{name}"))).map(drop)
}

fn start_converted_controller(cluster: &LocalCluster, name: &str) -> Result<()> {
    run_command(Command::new(locate_converter()?).arg("--directory").arg(cluster.get_node(name)?.data_directory))?;
    cluster.start_node(name)
}

/// Fails if the running controller changes its files during the copy.
fn read_encoded_state(directory: &Path) -> Result<Vec<u8>> {
    let copy = tempfile::tempdir()?;
    fs::copy(directory.join("controller.redb"), copy.path().join("controller.redb"))?;
    Ok(tokio::runtime::Runtime::new()?.block_on(tervol_controller::runtime::read_surviving_state(copy.path()))?)
}

fn count_log_entries(directory: &Path) -> Result<u64> {
    let copy = tempfile::NamedTempFile::new()?;
    fs::copy(directory.join("controller.redb"), copy.path())?;
    Ok(redb::Database::open(copy.path())?.begin_read()?.open_table(LOG_TABLE)?.len()?)
}

fn wait_for_equal_states(cluster: &LocalCluster) -> Result<()> {
    let directory = cluster.get_node(TESTED_NAME)?.data_directory;
    let peer_directory = cluster.get_node(PEER_NAMES[0])?.data_directory;
    wait_until(TIMEOUT, || {
        ensure!(count_log_entries(&directory)? > CONVERTED_ENTRY_COUNT, "no leader has appended an entry");
        // These controllers are locked, so the state of a truncated tail precedes that of the log.
        ensure!(read_encoded_state(&directory)?.ends_with(&read_encoded_state(&peer_directory)?), "the states differ");
        Ok(())
    })
}

/// Converts the tested controller, and kills that when it enters the call of `STEP_SYSCALLS` with `step_index`. Returns false if it
/// has no such call.
fn kill_at_step(cluster: &LocalCluster, step_index: usize) -> Result<bool> {
    let mut strace = Command::new("strace");
    // With `-D`, the child process is the converter and not the tracer.
    strace.args(["-D", "-f", "-qq", "--seccomp-bpf", "--signal=none", &format!("--trace={STEP_SYSCALLS}")]);
    strace.arg(format!("--inject={STEP_SYSCALLS}:delay_enter=20ms")).arg(locate_converter()?);
    strace.arg("--directory").arg(cluster.get_node(TESTED_NAME)?.data_directory);
    strace.env("TMPDIR", cluster.get_scratch_directory()).stdout(Stdio::null());
    let mut converter = strace.stderr(Stdio::piped()).spawn().context("cannot run strace")?;
    // strace prints `name(` when a call is entered.
    let mut segments = BufReader::new(converter.stderr.take().context("stderr is not piped")?).split(b'(');
    let is_call = |segment: &Vec<u8>| STEP_SYSCALLS.split(',').any(|name| segment.ends_with(name.as_bytes()));
    let call = segments.by_ref().map_while(Result::ok).filter(is_call).nth(step_index);
    converter.kill()?;
    converter.wait()?;
    Ok(call.is_some())
}

fn kill_controller_at_each_step(fixture_name: &str) -> Result<()> {
    let cluster = start_cluster()?;
    cluster.stop_all_nodes()?;
    for name in PEER_NAMES {
        extract_directory(&cluster, fixture_name, name)?;
        start_converted_controller(&cluster, name)?;
    }
    for step_index in 0.. {
        ensure!(step_index < 100, "the conversion does not end");
        extract_directory(&cluster, fixture_name, TESTED_NAME)?;
        let is_last_step = !kill_at_step(&cluster, step_index)?;
        start_converted_controller(&cluster, TESTED_NAME)?;
        wait_for_equal_states(&cluster).with_context(|| format!("step_index={step_index}"))?;
        cluster.kill_node(TESTED_NAME)?;
        if is_last_step {
            println!("fixture_name={fixture_name} step_count={}", step_index + 1);
            break;
        }
    }
    cluster.close();
    Ok(())
}

#[test]
fn kill_controller_at_each_step_of_format_2_migration() -> Result<()> {
    kill_controller_at_each_step(FIXTURE_NAMES[0])
}

#[test]
fn kill_controller_at_each_step_of_format_5_migration() -> Result<()> {
    kill_controller_at_each_step(FIXTURE_NAMES[1])
}

fn remove_last_entries(directory: &Path, entry_count: usize) -> Result<()> {
    let database = redb::Database::open(directory.join("controller.redb"))?;
    let transaction = database.begin_write()?;
    for _ in 0..entry_count {
        transaction.open_table(LOG_TABLE)?.pop_last()?;
    }
    Ok(transaction.commit()?)
}

/// The late controller either lacks committed legacy entries, or has legacy entries that were never committed.
#[test]
fn upgrade_controller_with_other_log_after_its_peers() -> Result<()> {
    let cluster = start_cluster()?;
    for fixture_name in FIXTURE_NAMES {
        for (removed_count, peer_removed_count) in [(8, 0), (0, 8)] {
            cluster.stop_all_nodes()?;
            let upgrade_controller = |name, entry_count| {
                extract_directory(&cluster, fixture_name, name)?;
                remove_last_entries(&cluster.get_node(name)?.data_directory, entry_count)?;
                start_converted_controller(&cluster, name)
            };
            PEER_NAMES.into_iter().try_for_each(|name| upgrade_controller(name, peer_removed_count))?;
            let peer_directory = cluster.get_node(PEER_NAMES[0])?.data_directory;
            wait_until(TIMEOUT, || {
                (count_log_entries(&peer_directory)? > CONVERTED_ENTRY_COUNT).then_some(()).context("no leader")
            })?;
            upgrade_controller(TESTED_NAME, removed_count)?;
            wait_for_equal_states(&cluster)
                .with_context(|| format!("fixture_name={fixture_name} removed_count={removed_count}"))?;
        }
    }
    cluster.close();
    Ok(())
}
