//! Snapshots, and a guest that uses every snapshot operation and knows each expected byte.

use std::collections::BTreeMap;
use std::time::Duration;

use anyhow::Result;
use rand::prelude::*;
use rand::rngs::SmallRng;
use rustix::process::Pid;
use tervol_nbd::client::Command;

use crate::cluster::nbd_export::{TIMEOUT, compare_content};
use crate::{LocalCluster, wait_until};

const GATEWAY: &str = "gateway-1";
const MODEL_BYTES: u64 = 4 << 20;
const MAX_SNAPSHOT_COUNT: usize = 5;
const MAX_VOLUME_COUNT: usize = 3;

#[derive(Clone)]
struct VolumeModel {
    content: Vec<u8>,
    snapshots: BTreeMap<String, Vec<u8>>,
    /// The gateway's process before the first connection to the volume.
    gateway_pid: Option<Pid>,
}

impl VolumeModel {
    /// This process keeps a volume after it has lost a connection to it. An attachment that a running gateway leaks stays.
    fn release_after_gateway_restart(&mut self, cluster: &LocalCluster, volume: &str) -> Result<()> {
        let gateway_pid = cluster.find_running_pid(GATEWAY)?;
        if std::mem::replace(&mut self.gateway_pid, gateway_pid) == gateway_pid {
            return Ok(());
        }
        let commands = [&["detach", volume, "--force"][..], &["unfence", volume]];
        commands
            .iter()
            .try_for_each(|command| run_until_done(cluster, &[&["volume"], *command].concat(), "does not exist"))
    }
}

/// Repeats each step until it succeeds, so the expected content stays exact under any fault.
pub struct SnapshotUser {
    random: SmallRng,
    volumes: BTreeMap<String, VolumeModel>,
    name_count: u64,
    /// By the name of the step.
    pub step_counts: BTreeMap<&'static str, u64>,
}

impl SnapshotUser {
    pub const STEP_NAMES: [&str; 6] = ["create", "delete", "rollback", "clone", "delete_volume", "read"];

    pub fn new(cluster: &LocalCluster, seed: u64) -> Result<Self> {
        let gateway_pid = cluster.find_running_pid(GATEWAY)?;
        cluster.create_volume("image", MODEL_BYTES)?;
        let model = VolumeModel { content: vec![0; MODEL_BYTES as usize], snapshots: BTreeMap::new(), gateway_pid };
        let random = SmallRng::seed_from_u64(seed);
        let volumes = [("image".to_owned(), model)].into();
        Ok(Self { random, volumes, name_count: 0, step_counts: BTreeMap::new() })
    }

    pub fn list_volumes(&self) -> Vec<&str> {
        self.volumes.keys().map(String::as_str).collect()
    }

    /// Changes some blocks of a random volume, and then runs one snapshot operation on it.
    pub fn run_step(&mut self, cluster: &LocalCluster) -> Result<()> {
        let volume = self.volumes.keys().choose(&mut self.random).expect("the last volume stays").clone();
        self.change_blocks(cluster, &volume)?;
        self.name_count += 1;
        let new_name = format!("name-{}", self.name_count);
        let volume_count = self.volumes.len();
        let model = self.volumes.get_mut(&volume).expect("the volume was just chosen");
        let snapshot = model.snapshots.keys().choose(&mut self.random).cloned();
        let step_name = match (self.random.random_range(0..8), snapshot) {
            (0, Some(snapshot)) => {
                check_until_read(cluster, &format!("{volume}@{snapshot}"), &model.snapshots[&snapshot])?;
                "read"
            }
            (1 | 2, Some(snapshot)) => {
                wait_until(TIMEOUT, || {
                    model.release_after_gateway_restart(cluster, &volume)?;
                    cluster.run_tervol(&["snapshot", "rollback", &volume, &snapshot])
                })?;
                model.content.clone_from(&model.snapshots[&snapshot]);
                check_until_read(cluster, &volume, &model.content)?;
                "rollback"
            }
            (3 | 4, Some(snapshot)) if volume_count < MAX_VOLUME_COUNT => {
                let gateway_pid = cluster.find_running_pid(GATEWAY)?;
                // A clone that an earlier attempt has left without a primary may yet be abandoned.
                wait_until(TIMEOUT, || {
                    run_once(cluster, &["volume", "clone", &volume, &snapshot, &new_name], "already exists")?;
                    cluster.connect_export(&new_name)
                })?;
                let clone = VolumeModel {
                    content: model.snapshots[&snapshot].clone(),
                    snapshots: BTreeMap::new(),
                    gateway_pid,
                };
                self.volumes.insert(new_name, clone);
                "clone"
            }
            (3, Some(_)) => {
                wait_until(TIMEOUT, || {
                    model.release_after_gateway_restart(cluster, &volume)?;
                    wait_until(Duration::from_secs(2), || {
                        run_once(
                            cluster,
                            &["volume", "delete", &volume, "--with-snapshots", "--purge"],
                            "does not exist",
                        )
                    })
                })?;
                self.volumes.remove(&volume);
                "delete_volume"
            }
            (choice, Some(snapshot)) if choice == 5 || model.snapshots.len() == MAX_SNAPSHOT_COUNT => {
                run_until_done(cluster, &["snapshot", "delete", &volume, &snapshot], "has no snapshot")?;
                model.snapshots.remove(&snapshot);
                "delete"
            }
            _ => {
                run_until_done(cluster, &["snapshot", "create", &volume, &new_name], "already has a snapshot")?;
                model.snapshots.insert(new_name, model.content.clone());
                "create"
            }
        };
        *self.step_counts.entry(step_name).or_default() += 1;
        Ok(())
    }

    fn change_blocks(&mut self, cluster: &LocalCluster, volume: &str) -> Result<()> {
        let content = &mut self.volumes.get_mut(volume).expect("the volume exists").content;
        let mut changes = Vec::new();
        for _ in 0..8 {
            let length = *[512, 4096, 4096, 20_000, 300_000].choose(&mut self.random).expect("the list has lengths");
            let offset = self.random.random_range(0..(MODEL_BYTES - length) / 512) * 512;
            let mut data = vec![0; length as usize];
            let is_trim = self.random.random_bool(0.2);
            if !is_trim {
                self.random.fill_bytes(&mut data);
            }
            content[offset as usize..][..data.len()].copy_from_slice(&data);
            changes.push((offset, data, is_trim));
        }
        wait_until(TIMEOUT, || {
            // After a lost connection and a rollback, the plain name would be read-only for this process.
            let mut client = cluster.connect_export(&format!("{volume}+force"))?;
            for (offset, data, is_trim) in &changes {
                let offset = *offset;
                let length = data.len() as u32;
                client.execute_command(if *is_trim {
                    Command::Trim { offset, length }
                } else {
                    Command::Write { offset, data }
                })?;
            }
            Ok(())
        })
    }

    /// Reads every volume and every snapshot.
    pub fn check_all(&self, cluster: &LocalCluster) -> Result<()> {
        for (volume, model) in &self.volumes {
            check_until_read(cluster, volume, &model.content)?;
            for (snapshot, content) in &model.snapshots {
                check_until_read(cluster, &format!("{volume}@{snapshot}"), content)?;
            }
        }
        Ok(())
    }
}

/// A failed read is repeated, but a wrong one is final.
fn check_until_read(cluster: &LocalCluster, export: &str, expected: &[u8]) -> Result<()> {
    compare_content(export, &wait_until(TIMEOUT, || cluster.read_export(export))?, expected)
}

/// An error that contains `done_text` means that an earlier attempt has taken effect.
fn run_once(cluster: &LocalCluster, arguments: &[&str], done_text: &str) -> Result<()> {
    match cluster.run_tervol(arguments) {
        Err(error) if format!("{error:#}").contains(done_text) => Ok(()),
        result => result.map(drop),
    }
}

fn run_until_done(cluster: &LocalCluster, arguments: &[&str], done_text: &str) -> Result<()> {
    wait_until(TIMEOUT, || run_once(cluster, arguments, done_text))
}
