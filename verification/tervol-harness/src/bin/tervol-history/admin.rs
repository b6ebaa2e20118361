//! Runs `tervol` commands, which may fail or time out during faults and still take effect.

use std::process::Command;
use std::thread;
use std::time::{Duration, Instant, SystemTime};

use anyhow::{Context, Result, ensure};
use serde::Deserialize;
use serde::de::{DeserializeOwned, IgnoredAny};

const RETRY_DELAY: Duration = Duration::from_millis(200);
const RETRY_TIMEOUT: Duration = Duration::from_secs(300);

#[derive(Deserialize)]
pub struct SnapshotStatus {
    pub name: String,
    pub snapshot_id: u64,
}

#[derive(Deserialize)]
pub struct VolumeStatus {
    pub name: String,
    pub size_bytes: u64,
    pub parent: Option<IgnoredAny>,
    pub replicas: Vec<ReplicaStatus>,
}

#[derive(Deserialize)]
pub struct ReplicaStatus {
    pub server: String,
}

#[derive(Deserialize)]
pub struct RetainedStatus {
    pub retention_id: u64,
    pub snapshot: Option<String>,
}

/// Returns the standard output. A failure is also logged, because most callers continue after it.
pub fn run_command(arguments: &[&str]) -> Result<Vec<u8>> {
    let output = Command::new("tervol").args(arguments).output().context("cannot run tervol")?;
    if !output.status.success() {
        let time = humantime::format_rfc3339_millis(SystemTime::now());
        let stderr = output.stderr.trim_ascii();
        eprintln!("{time} tervol {}: {}", arguments.join(" "), String::from_utf8_lossy(stderr));
    }
    ensure!(output.status.success(), "tervol {} failed with {}", arguments.join(" "), output.status);
    Ok(output.stdout)
}

pub fn retry_until_success<T>(mut attempt: impl FnMut() -> Result<T>) -> Result<T> {
    let start_time = Instant::now();
    loop {
        match attempt() {
            Err(_) if start_time.elapsed() < RETRY_TIMEOUT => thread::sleep(RETRY_DELAY),
            result => return result.with_context(|| format!("no attempt succeeded within timeout={RETRY_TIMEOUT:?}")),
        }
    }
}

/// Repeats a command until it succeeds, or until `has_effect` shows that a failed attempt took place.
pub fn run_until_effective(arguments: &[&str], has_effect: impl Fn() -> Result<bool>) -> Result<()> {
    retry_until_success(|| match run_command(arguments) {
        Err(error) if !has_effect()? => Err(error),
        _ => Ok(()),
    })
}

fn query_json<T: DeserializeOwned>(arguments: &[&str]) -> Result<T> {
    Ok(serde_json::from_slice(&retry_until_success(|| run_command(arguments))?)?)
}

pub fn list_snapshots(volume: &str) -> Result<Vec<SnapshotStatus>> {
    query_json(&["snapshot", "list", volume, "--json"])
}

pub fn has_snapshot(volume: &str, name: &str) -> Result<bool> {
    Ok(list_snapshots(volume)?.iter().any(|status| status.name == name))
}

/// Returns the oldest item first.
pub fn list_retained_items(volume: &str) -> Result<Vec<RetainedStatus>> {
    query_json(&["retention", "list", "--volume", volume, "--json"])
}

pub fn find_volume(name: &str) -> Result<Option<VolumeStatus>> {
    Ok(query_json::<Vec<VolumeStatus>>(&["volume", "list", "--json"])?.into_iter().find(|status| status.name == name))
}
