//! A process that runs part of the simulated servers, each with its own certificate and TLS connection.

use std::cell::RefCell;
use std::path::PathBuf;
use std::rc::Rc;
use std::time::Duration;

use anyhow::Result;
use serde::{Deserialize, Serialize};
use tervol_protocol::{ControlRequest, Heartbeat, Lane, Message, NodeId, Timestamp};
use tervol_transport::{CertificateAuthority, Identity, Network, NetworkEvent, NetworkOptions, Role};
use tokio::io::{AsyncBufReadExt, BufReader};
use tokio::sync::watch;
use tokio::time::{Instant, sleep_until};

use crate::server::{
    CopyProgress, Environment, FAILURE_TIMEOUT, Outage, SimulatedServer, compute_server_id, format_server_name,
};

const REBUILD_DURATION: Duration = Duration::from_secs(3);
const CATCH_UP_DURATION: Duration = Duration::from_millis(200);

#[derive(clap::Args)]
pub struct WorkerArguments {
    authority: PathBuf,
    first_index: u32,
    end_index: u32,
    controllers: Vec<String>,
}

#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum Condition {
    Running,
    /// Its connections are reset, and it restarts when it runs again.
    Killed,
    /// Its connections stay open, but carry nothing.
    Partitioned,
}

/// One line of a worker's standard input. Every worker gets all changes.
#[derive(Serialize, Deserialize)]
pub struct ConditionChange {
    pub indexes: Vec<u32>,
    pub condition: Condition,
}

struct Shared {
    origin: Instant,
    environment: RefCell<Environment>,
}

/// Runs until the standard input ends.
pub async fn run_worker(arguments: WorkerArguments) -> Result<()> {
    let authority = CertificateAuthority::load(&arguments.authority)?;
    let environment = Environment {
        kept_servers: Default::default(),
        outages: Default::default(),
        copy_progress: CopyProgress::Timed { rebuild_duration: REBUILD_DURATION, catch_up_duration: CATCH_UP_DURATION },
        are_restarts_unconfirmed: true,
    };
    let shared = Rc::new(Shared { origin: Instant::now(), environment: environment.into() });
    let mut conditions = Vec::new();
    for index in arguments.first_index..arguments.end_index {
        let options = NetworkOptions {
            credentials: authority.issue_credentials(&Identity::new(format_server_name(index), Role::Server), &[])?,
            listen_address: None,
            source_ip: None,
            controller_addresses: arguments.controllers.clone(),
            failure_timeout: FAILURE_TIMEOUT,
        };
        conditions.push(watch::Sender::new(Condition::Killed));
        let receiver = conditions[conditions.len() - 1].subscribe();
        tokio::task::spawn_local(run_server(index, options, shared.clone(), receiver));
    }
    let mut lines = BufReader::new(tokio::io::stdin()).lines();
    while let Some(line) = lines.next_line().await? {
        let ConditionChange { indexes, condition } = serde_json::from_str(&line)?;
        let now = Timestamp(shared.origin.elapsed());
        let outages = &mut shared.environment.borrow_mut().outages;
        let evict_at = now + FAILURE_TIMEOUT;
        for index in indexes {
            match condition {
                Condition::Running => outages.remove(&compute_server_id(index)),
                Condition::Killed => outages.insert(compute_server_id(index), Outage { suspect_at: now, evict_at }),
                Condition::Partitioned => {
                    outages.insert(compute_server_id(index), Outage { suspect_at: evict_at, evict_at })
                }
            };
            let sender = index.checked_sub(arguments.first_index).and_then(|offset| conditions.get(offset as usize));
            sender.map(|sender| sender.send_replace(condition));
        }
        // Wakes every server, since it may be a peer.
        if condition != Condition::Running {
            conditions.iter().for_each(|sender| sender.send_modify(|_| {}));
        }
    }
    Ok(())
}

async fn run_server(index: u32, options: NetworkOptions, shared: Rc<Shared>, mut receiver: watch::Receiver<Condition>) {
    let mut server = SimulatedServer::new(index, crate::server::SERVERS_PER_RACK);
    let mut network = None;
    let mut events = Vec::new();
    let mut requests = Vec::new();
    let mut heartbeat_at = Instant::now();
    let mut retry_at = Instant::now();
    let mut is_changed = false;
    loop {
        if receiver.has_changed().unwrap_or(false) {
            server.watch_all_volumes();
            is_changed = true;
        }
        let condition = *receiver.borrow_and_update();
        if condition != Condition::Running {
            if condition == Condition::Killed && network.is_some() {
                network = None;
                server.restart_process(false);
            }
            if receiver.changed().await.is_err() {
                return;
            }
            receiver.mark_changed();
            continue;
        }
        let network = match &mut network {
            Some(network) => network,
            None => network.insert(Network::start(options.clone()).await.expect("no listener is bound")),
        };
        for event in events.drain(..) {
            if let NetworkEvent::Message { message: Message::ControlCommand(command), .. } = event {
                is_changed |= server.handle_command(*command, &mut requests);
            }
        }
        let instant = Instant::now();
        let now = Timestamp(instant - shared.origin);
        let was_changed = std::mem::take(&mut is_changed);
        if was_changed || instant >= retry_at {
            retry_at = instant + FAILURE_TIMEOUT / 5;
            server.collect_requests(now, &shared.environment.borrow(), &mut requests);
        }
        if server.is_idle() {
            retry_at = instant + FAILURE_TIMEOUT;
        }
        if instant >= heartbeat_at {
            heartbeat_at = instant + FAILURE_TIMEOUT / 2;
            server.advance_wal();
            let heartbeat = server.build_heartbeat(now, &shared.environment.borrow());
            let space = server.build_space_report();
            let telemetry = Some(server.build_telemetry().into());
            requests.push(ControlRequest::Heartbeat(Heartbeat { space, telemetry, ..heartbeat }));
        }
        for request in requests.drain(..) {
            network.send(NodeId::Controller, Lane::Foreground, Message::ControlRequest(Box::new(request)));
        }
        network.flush();
        tokio::select! {
            () = network.receive_events(&mut events) => {}
            () = sleep_until(heartbeat_at.min(retry_at)) => {}
            Ok(()) = receiver.changed() => receiver.mark_changed(),
        }
    }
}
