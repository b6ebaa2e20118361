//! Starts and stops the processes of a local cluster.

use std::fs;
use std::fs::File;
use std::net::UdpSocket;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use futures::future::join_all;
use rustix::process::Signal;
use tervol_protocol::REPLICA_COUNT;
use tervol_transport::Role;

use super::addresses::{get_socket_directory, reserve_subnet};
use super::files::{CLIENT_CONFIG_FILE, generate_files, get_socket_path};
use super::readiness::{wait_for_cluster, wait_for_node};
use super::state::{ClusterState, Settings};
use crate::admin::Client;
use crate::files::{CLUSTER_STATE_FILE, replace_file};
use crate::output::print_note;
use crate::process::{Lifetime, Process};

const TERMINATE_TIMEOUT: Duration = Duration::from_secs(5);
/// A killed process exits only after its disk requests have completed.
const KILL_TIMEOUT: Duration = Duration::from_secs(60);

pub struct LocalCluster {
    pub state: ClusterState,
    /// Differs from `state.directory` after a move or copy, until the files are generated again.
    directory: PathBuf,
    /// Excludes other commands while `state` changes. It is released before waiting for readiness.
    lock: File,
    _subnet_reservation: Option<UdpSocket>,
}

impl LocalCluster {
    /// Opens the cluster in `directory`, or creates one, and applies `settings`.
    pub fn configure(directory: &Path, settings: Settings) -> Result<Self> {
        fs::create_dir_all(directory).with_context(|| format!("cannot create {}", directory.display()))?;
        let directory = directory.canonicalize()?;
        let lock = lock_directory(&directory)?;
        let (mut state, reservation) = if directory.join(CLUSTER_STATE_FILE).exists() {
            (load_state(&directory)?, None)
        } else {
            let (subnet, reservation) = reserve_subnet()?;
            let settings = settings.merge_with(Settings::default());
            (
                ClusterState {
                    directory: directory.clone(),
                    subnet,
                    settings,
                    granted_gateway_count: 0,
                    nodes: Vec::new(),
                },
                Some(reservation),
            )
        };
        let previous = state.settings;
        let settings = settings.merge_with(state.settings);
        ensure!(
            settings.server_count >= previous.server_count
                && settings.gateway_count >= previous.gateway_count
                && usize::from(settings.controller_count.unwrap_or(0)) >= state.iter_nodes(Role::Controller).count(),
            "cannot remove nodes: {} has {} servers and {} gateways, besides {} controllers",
            directory.display(),
            state.iter_nodes(Role::Server).count(),
            state.iter_nodes(Role::Gateway).count(),
            state.iter_nodes(Role::Controller).count()
        );
        ensure!(
            settings.controller_count != Some(1) || usize::from(settings.server_count.unwrap_or(0)) >= REPLICA_COUNT,
            "a sole controller answers no client until it has {REPLICA_COUNT} servers: raise --servers or --controllers"
        );
        let is_stale = !settings.has_same_node_options(previous) || state.directory != directory;
        if is_stale && state.nodes.iter().any(|node| node.find_running_process().is_some()) {
            print_note("warning: running nodes keep their old options until they restart");
        }
        state.settings = settings;
        state.update_nodes(&directory);
        generate_files(&state, is_stale || reservation.is_some())?;
        let cluster = Self { state, directory, lock, _subnet_reservation: reservation };
        cluster.save_state()?;
        Ok(cluster)
    }

    /// Writes no file, so that a cluster on a full disk can still be stopped.
    pub fn open(directory: &Path) -> Result<Self> {
        let lock = lock_directory(directory)?;
        Ok(Self {
            state: load_state(directory)?,
            directory: directory.canonicalize()?,
            lock,
            _subnet_reservation: None,
        })
    }

    pub fn create_client(&self) -> Result<Client> {
        Client::load(&self.directory.join(CLIENT_CONFIG_FILE))
    }

    /// Starts the nodes that are not running, and waits until the cluster is ready.
    pub async fn start_all_nodes(&mut self, lifetime: Lifetime) -> Result<()> {
        for index in 0..self.state.nodes.len() {
            self.spawn_node(index, lifetime).await?;
        }
        self.lock.unlock()?;
        let client = self.create_client()?;
        wait_for_cluster(&self.state, &client).await?;
        self.grant_new_gateways(&client).await
    }

    async fn grant_new_gateways(&mut self, client: &Client) -> Result<()> {
        let gateways: Vec<_> = self.state.iter_nodes(Role::Gateway).map(|node| node.name.clone()).collect();
        if gateways.len() <= self.state.granted_gateway_count {
            return Ok(());
        }
        for gateway in &gateways[self.state.granted_gateway_count..] {
            client.api.add_grant(gateway, "*").await?;
        }
        // Another command may have changed the state while the lock was released.
        self.lock.lock()?;
        self.state = ClusterState { granted_gateway_count: gateways.len(), ..load_state(&self.directory)? };
        self.save_state()?;
        Ok(self.lock.unlock()?)
    }

    /// Does not wait for the controllers, so it also works while they have no quorum.
    pub async fn start_node(&mut self, name: &str) -> Result<()> {
        let names: Vec<_> = self.state.nodes.iter().map(|node| node.name.as_str()).collect();
        let index = names.iter().position(|&candidate| candidate == name);
        let index = index.with_context(|| format!("no node has name={name:?}; the nodes are {}", names.join(", ")))?;
        if !self.spawn_node(index, Lifetime::Detached).await? {
            print_note(format_args!("{name} is already running"));
            return Ok(());
        }
        self.lock.unlock()?;
        wait_for_node(&self.state, &self.state.nodes[index]).await
    }

    /// Returns false if the node was already running.
    async fn spawn_node(&mut self, index: usize, lifetime: Lifetime) -> Result<bool> {
        let node = &mut self.state.nodes[index];
        if let Some(process) = node.find_running_process() {
            if !process.is_exiting() && process.is_running() {
                return Ok(false);
            }
            ensure!(process.wait_for_exit(KILL_TIMEOUT).await, "{} with pid={} does not exit", node.name, process.pid);
        }
        let process = Process::spawn_node(&node.role.to_string(), &node.config_file, &node.log_file, lifetime)?;
        node.set_process(Some(process));
        let result = self.save_state();
        // No later command could stop a process that is not recorded.
        if let Some(process) = self.state.nodes[index].find_running_process().filter(|_| result.is_err()) {
            stop_process(process).await?;
        }
        result.map(|()| true)
    }

    pub async fn stop_all_nodes(&mut self) -> Result<()> {
        self.lock.lock()?;
        // Gateways need the other nodes to detach. Controllers precede servers, so that they start no failover.
        for role in [Role::Gateway, Role::Controller, Role::Server] {
            let processes = self.state.iter_nodes(role).filter_map(|node| node.find_running_process());
            join_all(processes.map(stop_process)).await.into_iter().collect::<Result<()>>()?;
        }
        self.state.nodes.iter_mut().for_each(|node| node.set_process(None));
        // The directory may have existed before the cluster, so it is removed only if that empties it.
        for gateway in self.state.iter_nodes(Role::Gateway) {
            _ = fs::remove_file(get_socket_path(&self.directory, gateway));
        }
        _ = fs::remove_dir(get_socket_directory(&self.directory));
        self.save_state()
    }

    fn save_state(&self) -> Result<()> {
        replace_file(&self.directory.join(CLUSTER_STATE_FILE), &serde_json::to_string_pretty(&self.state)?)
    }
}

async fn stop_process(process: Process) -> Result<()> {
    process.send_signal(Signal::TERM)?;
    process.send_signal(Signal::CONT)?;
    if !process.wait_for_exit(TERMINATE_TIMEOUT).await {
        process.send_signal(Signal::KILL)?;
        ensure!(process.wait_for_exit(KILL_TIMEOUT).await, "pid={} does not exit after SIGKILL", process.pid);
    }
    Ok(())
}

fn lock_directory(directory: &Path) -> Result<File> {
    let lock = File::open(directory).and_then(|file| file.lock().map(|()| file));
    lock.with_context(|| format!("cannot lock {}", directory.display()))
}

fn load_state(directory: &Path) -> Result<ClusterState> {
    let path = directory.join(CLUSTER_STATE_FILE);
    let text = fs::read_to_string(&path).with_context(|| format!("cannot read {}", path.display()))?;
    let mut state: ClusterState = serde_json::from_str(&text).with_context(|| format!("cannot parse {path:?}"))?;
    // In a copy of a cluster directory, the recorded processes are those of the original.
    if state.directory != directory.canonicalize()? && state.directory.exists() {
        state.nodes.iter_mut().for_each(|node| node.set_process(None));
    }
    Ok(state)
}
