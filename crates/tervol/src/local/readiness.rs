//! Waits until started nodes can serve requests.

use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use futures::future::try_join_all;
use tervol_transport::Role;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpStream, UnixStream};
use tokio::time::{Instant, sleep, timeout_at};

use super::POLL_INTERVAL;
use super::addresses::{API_PORT, METRICS_PORT};
use super::files::get_socket_path;
use super::state::{ClusterState, NodeState};
use crate::admin::Client;
use crate::output::print_note;

/// Covers formatting or replaying the WAL of every server on one slow disk.
const READY_TIMEOUT: Duration = Duration::from_secs(180);
/// Volumes that stay unavailable for longer do not fail the command.
const ELECTION_TIMEOUT: Duration = Duration::from_secs(10);
const REPORTED_LOG_LINE_COUNT: usize = 10;

pub async fn wait_for_node(state: &ClusterState, node: &NodeState) -> Result<()> {
    let waiting = wait_until(std::slice::from_ref(node), READY_TIMEOUT, async || probe_node(state, node).await);
    waiting.await.with_context(|| format!("{} did not start", node.name))
}

pub async fn wait_for_cluster(state: &ClusterState, client: &Client) -> Result<()> {
    try_join_all(state.nodes.iter().map(|node| wait_for_node(state, node))).await?;
    let check_servers = async || {
        let servers = client.api.list_servers().await?;
        for node in state.iter_nodes(Role::Server) {
            let is_online = servers.iter().any(|server| server.name == node.name && server.is_online);
            ensure!(is_online, "{} has not registered; see {}", node.name, node.log_file.display());
        }
        Ok(())
    };
    wait_until(&state.nodes, READY_TIMEOUT, check_servers).await.context("the cluster did not become ready")?;
    let check_volumes = async || {
        let unavailable_volume_count = client.api.get_status().await?.unavailable_volume_count;
        ensure!(unavailable_volume_count == 0, "unavailable_volume_count={unavailable_volume_count}");
        Ok(())
    };
    if let Err(error) = wait_until(&[], ELECTION_TIMEOUT, check_volumes).await {
        print_note(format_args!("warning: {error:#}"));
    }
    let members = client.api.get_status().await?.controllers;
    for node in state.iter_nodes(Role::Controller).filter(|node| members.iter().all(|member| member.name != node.name))
    {
        print_note(format_args!(
            "{0} is not a member. To add it: tervol controller add {0} {1}",
            node.name,
            node.format_address(API_PORT)
        ));
    }
    Ok(())
}

/// A node answers scrapes from its event loop, so an answer shows that its start has succeeded.
async fn probe_node(state: &ClusterState, node: &NodeState) -> Result<()> {
    let mut socket = TcpStream::connect(node.format_address(METRICS_PORT)).await?;
    socket.write_all(b"GET /metrics HTTP/1.0\r\n\r\n").await?;
    let mut response = String::new();
    socket.read_to_string(&mut response).await?;
    ensure!(response.split(' ').nth(1) == Some("200"), "{} answered {response:?}", node.metrics_url);
    if node.role == Role::Gateway {
        UnixStream::connect(get_socket_path(&state.directory, node)).await?;
    }
    Ok(())
}

/// Retries `check` until it succeeds. Fails at once if one of `nodes` exits.
async fn wait_until(nodes: &[NodeState], timeout: Duration, check: impl AsyncFn() -> Result<()>) -> Result<()> {
    let mut last_error = anyhow::anyhow!("no answer");
    let retrying = async {
        while let Err(error) = check().await {
            last_error = error;
            sleep(POLL_INTERVAL).await;
        }
    };
    tokio::select! {
        result = detect_exit(nodes) => result,
        result = timeout_at(Instant::now() + timeout, retrying) => {
            result.map_err(|_| last_error.context(format!("timeout after {timeout:?}")))
        }
    }
}

async fn detect_exit(nodes: &[NodeState]) -> Result<()> {
    loop {
        if let Some(node) = nodes.iter().find(|node| node.find_running_process().is_none()) {
            let log = std::fs::read_to_string(&node.log_file).unwrap_or_default();
            let lines: Vec<_> = log.lines().collect();
            let last_lines = lines[lines.len().saturating_sub(REPORTED_LOG_LINE_COUNT)..].join("\n");
            bail!("{} exited; {} ends with:\n{last_lines}", node.name, node.log_file.display());
        }
        sleep(POLL_INTERVAL).await;
    }
}
