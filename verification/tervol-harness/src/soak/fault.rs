//! The faults of the campaign: how each is injected and undone.

use std::collections::BTreeSet;

use anyhow::{Context, Result, ensure};
use clap::ValueEnum;
use rand::rngs::SmallRng;
use rand::seq::{IndexedRandom, SliceRandom};
use rand::{Rng, SeedableRng};
use tervol_api::{Health, VolumeStatus};

use super::VOLUME_BYTES;
use crate::cluster::STEP_TIMEOUT;
use crate::faults::{DiskFault, FaultCluster};
use crate::wait_until;

const GATEWAY: &str = "gateway-1";
const THROTTLED_BYTES_PER_SECOND: u64 = 1 << 20;

#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum)]
pub(super) enum FaultKind {
    ServerKill,
    ServerRestart,
    ServerPause,
    ServerPowerLoss,
    ServerIsolation,
    OneWayPartition,
    SlowLink,
    DiskHang,
    DiskError,
    DiskFull,
    ControllerPowerLoss,
    ControllerPause,
    GatewayKill,
    GatewayPause,
    // The remaining kinds need a healthy cluster, so they only start a round.
    EmptyDisk,
    OldDisk,
    BitFlip,
    ControllerQuorumLoss,
    ClusterPowerLoss,
}

impl FaultKind {
    /// Draws again if the faults need more controllers than exist.
    pub fn draw_round(random: &mut SmallRng, fault_count: u64) -> Vec<Self> {
        let count_controllers = |kind: &Self| match kind {
            Self::ControllerPowerLoss | Self::ControllerPause => 1,
            Self::ControllerQuorumLoss => 2,
            _ => 0,
        };
        loop {
            let kinds: Vec<_> = (0..fault_count).map(|index| Self::draw_kind(random, index == 0)).collect();
            if kinds.iter().map(count_controllers).sum::<u32>() <= 3 {
                return kinds;
            }
        }
    }

    /// Two destroyed disks at once are outside the fault model, so a round destroys at most one.
    fn draw_kind(random: &mut SmallRng, is_first: bool) -> Self {
        let (overlapping_kinds, first_kinds) = Self::value_variants().split_at(Self::EmptyDisk as usize);
        let kinds = if is_first && random.random() { first_kinds } else { overlapping_kinds };
        *kinds.choose(random).expect("both lists have kinds")
    }

    pub fn get_name(self) -> String {
        self.to_possible_value().expect("no kind is skipped").get_name().replace('-', "_")
    }

    fn kills_server(self) -> bool {
        matches!(self, Self::ServerKill | Self::ServerRestart | Self::ServerPowerLoss | Self::DiskError)
    }

    pub fn kills_gateway(self) -> bool {
        matches!(self, Self::GatewayKill | Self::ClusterPowerLoss)
    }
}

/// The faults of one round. Each server and controller gets at most one.
pub(super) struct ActiveFaults<'a> {
    cluster: &'a FaultCluster,
    random: SmallRng,
    /// The nodes without a fault, in the order in which they get one.
    servers: Vec<String>,
    controllers: Vec<String>,
    paused_nodes: BTreeSet<String>,
    throttled_nodes: Vec<String>,
    wiped_server: Option<String>,
    /// The servers whose process a fault of this round ends, and which keep their disks.
    restarted_servers: BTreeSet<String>,
}

impl<'a> ActiveFaults<'a> {
    pub fn new(cluster: &'a FaultCluster, seed: u64) -> Result<Self> {
        let mut random = SmallRng::seed_from_u64(seed);
        let mut servers = cluster.list_node_names("server")?;
        let mut controllers = cluster.list_node_names("controller")?;
        servers.shuffle(&mut random);
        // Servers with a replica come first, as does the controller leader.
        let statuses = cluster.list_volume_statuses()?;
        servers.sort_by_key(|server| statuses.iter().any(|status| status.is_in_sync_on(server)));
        let leader = cluster.find_controller_leader()?;
        controllers.sort_by_key(|controller| *controller == leader);
        Ok(Self {
            cluster,
            random,
            servers,
            controllers,
            paused_nodes: BTreeSet::new(),
            throttled_nodes: Vec::new(),
            wiped_server: None,
            restarted_servers: BTreeSet::new(),
        })
    }

    pub fn inject_fault(&mut self, kind: FaultKind) -> Result<()> {
        let cluster = self.cluster;
        match kind {
            FaultKind::ControllerPowerLoss => self.cut_controller_power(),
            FaultKind::ControllerPause => self.take_controller().and_then(|name| self.pause_node(name)),
            FaultKind::ControllerQuorumLoss => (0..2).try_for_each(|_| self.cut_controller_power()),
            FaultKind::GatewayKill => {
                self.paused_nodes.remove(GATEWAY);
                cluster.restart_node(GATEWAY)
            }
            FaultKind::GatewayPause => self.pause_node(GATEWAY.into()),
            FaultKind::ClusterPowerLoss => {
                let mut names: Vec<_> = cluster.list_nodes()?.into_iter().map(|node| node.name).collect();
                cluster.cut_power(&names, self.random.random())?;
                names.shuffle(&mut self.random);
                names.iter().try_for_each(|name| cluster.start_node(name))
            }
            _ => {
                let server = self.servers.pop().context("every server has a fault")?;
                self.inject_server_fault(kind, &server).with_context(|| format!("kind={kind:?} server={server}"))
            }
        }
    }

    fn inject_server_fault(&mut self, kind: FaultKind, server: &str) -> Result<()> {
        let cluster = self.cluster;
        let disk = self.cluster.get_disk(server);
        self.restarted_servers.extend(kind.kills_server().then(|| server.into()));
        match kind {
            FaultKind::ServerKill => cluster.kill_node(server)?,
            FaultKind::ServerRestart => cluster.restart_node(server)?,
            FaultKind::ServerPause => self.pause_node(server.into())?,
            FaultKind::ServerPowerLoss => drop(cluster.cut_power(&[server], self.random.random())?),
            FaultKind::ServerIsolation => cluster.isolate_node(server)?,
            FaultKind::OneWayPartition => {
                let nodes = cluster.list_nodes()?.into_iter().map(|node| node.name);
                let others: Vec<_> = nodes.filter(|name| name != server).collect();
                let peers: Vec<_> = others.choose_multiple(&mut self.random, others.len() / 2).collect();
                if self.random.random() {
                    cluster.partition_one_way(&[server], &peers)?;
                } else {
                    cluster.partition_one_way(&peers, &[server])?;
                }
            }
            FaultKind::SlowLink => {
                cluster.throttle_node(server, THROTTLED_BYTES_PER_SECOND)?;
                self.throttled_nodes.push(server.into());
            }
            FaultKind::DiskHang => disk.inject_fault(DiskFault::Hang),
            FaultKind::DiskError => disk.inject_fault(DiskFault::FailWrites { pattern: "" }),
            FaultKind::DiskFull => disk.limit_free_space(0)?,
            FaultKind::EmptyDisk => {
                cluster.kill_node(server)?;
                cluster.wipe_node(server)?;
                self.wiped_server = Some(server.into());
                cluster.start_node(server)?;
            }
            FaultKind::OldDisk => {
                cluster.kill_node(server)?;
                cluster.save_node_data(server)?;
                cluster.start_node(server)?;
                std::thread::sleep(std::time::Duration::from_secs(1));
                cluster.kill_node(server)?;
                cluster.restore_node_data(server)?;
                cluster.start_node(server)?;
            }
            FaultKind::BitFlip => {
                for path in cluster.list_files(server, ".data.")? {
                    // A clone's file may be short or empty, or be removed at any time.
                    let length = std::fs::metadata(&path).map_or(0, |metadata| metadata.len()).min(VOLUME_BYTES / 2);
                    let offsets: Vec<_> = (0..length.min(8)).map(|_| self.random.random_range(0..length)).collect();
                    let result =
                        cluster.flip_bits(server, &path.file_name().unwrap_or_default().to_string_lossy(), &offsets);
                    result.or_else(|error| if path.exists() { Err(error) } else { Ok(()) })?;
                }
            }
            _ => unreachable!("kind={kind:?} does not target a server"),
        }
        Ok(())
    }

    fn take_controller(&mut self) -> Result<String> {
        self.controllers.pop().context("every controller has a fault")
    }

    fn cut_controller_power(&mut self) -> Result<()> {
        self.cluster.cut_power(&[self.take_controller()?], self.random.random()).map(drop)
    }

    fn pause_node(&mut self, name: String) -> Result<()> {
        self.cluster.pause_node(&name)?;
        self.paused_nodes.insert(name);
        Ok(())
    }

    pub fn undo_faults(mut self) -> Result<()> {
        let cluster = self.cluster;
        cluster.heal_partitions()?;
        self.throttled_nodes.iter().try_for_each(|name| cluster.unthrottle_node(name))?;
        self.paused_nodes.iter().try_for_each(|name| cluster.resume_node(name))?;
        for server in cluster.list_node_names("server")? {
            // A server that has seen a write fail is about to exit, and must do so before it is started again.
            if matches!(cluster.get_disk(&server).get_fault(), Some(DiskFault::FailWrites { .. })) {
                cluster.cut_power(&[&server], 0)?;
            }
            cluster.get_disk(&server).clear_faults();
            if cluster.find_running_pid(&server)?.is_none() {
                self.restarted_servers.insert(server);
            }
        }
        cluster.start_all_nodes()?;
        self.wiped_server.map_or(Ok(()), |server| remove_server_if_awaited(cluster, &server, &self.restarted_servers))
    }
}

/// If another member has restarted, an election waits for the previous disk of `server` until an operator removes it.
fn remove_server_if_awaited(cluster: &FaultCluster, server: &str, restarted_servers: &BTreeSet<String>) -> Result<()> {
    let expected_wait = format!("waits for {server}; restart it with its previous disk");
    let is_awaited = wait_until(STEP_TIMEOUT, || {
        let statuses = cluster.list_volume_statuses()?;
        let has_restarted_member =
            |status: &&VolumeStatus| restarted_servers.iter().any(|name| status.is_in_sync_on(name));
        let is_awaited = statuses
            .iter()
            .filter(has_restarted_member)
            .flat_map(|status| &status.election_wait)
            .any(|wait| wait.contains(&expected_wait));
        ensure!(is_awaited || statuses.iter().all(|status| status.health == Health::Healthy), "statuses={statuses:?}");
        Ok(is_awaited)
    })?;
    if is_awaited {
        cluster.kill_node(server)?;
        wait_until(STEP_TIMEOUT, || cluster.run_tervol(&["server", "remove", server]))?;
        cluster.start_node(server)?;
        cluster.run_tervol(&["server", "activate", server])?;
    }
    Ok(())
}
