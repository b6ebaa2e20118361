//! Planned operations at fleet size. Each fails if a volume falls below three members without need.

use std::ops::Range;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use tervol_api::{ClusterStatus, EventKind, RebalanceStatus, ServerMode, ServerStatus};
use tokio::time::sleep;

use super::{Benchmark, STEP_TIMEOUT, count_events, get_rack, print_figure};

use crate::server::{SERVERS_PER_RACK, VOLUME_BYTES, format_server_name};
use crate::worker::Condition;

/// That of the command line.
const POLL_INTERVAL: Duration = Duration::from_millis(200);
const RESTARTED_RACK_COUNT: u32 = 5;
/// Long enough for the primaries to evict the servers.
const REBOOT_DURATION: Duration = Duration::from_secs(2);
const CORDON_VOLUME_COUNT: u32 = 500;

/// The state before a step.
struct StepStart {
    status: ClusterStatus,
    time: Instant,
}

impl Benchmark {
    pub(super) async fn run_operations(&mut self) -> Result<()> {
        self.add_rack().await?;
        self.drain_servers("drain_server", 0..1).await?;
        self.drain_servers("drain_rack", get_rack(1)).await?;
        self.check_cordon().await?;
        self.restart_racks().await?;
        self.remove_dead_server(2).await?;
        self.replace_leader().await
    }

    async fn start_step(&self) -> Result<StepStart> {
        Ok(StepStart { status: self.wait_for_health().await?, time: Instant::now() })
    }

    /// Prints the step's duration and events, and fails if it had an event of `forbidden_kind`.
    async fn finish_step(&self, step: &str, start: StepStart, forbidden_kind: EventKind) -> Result<()> {
        print_figure(step, "seconds", start.time.elapsed().as_secs_f64());
        let status = self.wait_for_health().await?;
        let count_new = |kind| count_events(&status, kind) - count_events(&start.status, kind);
        for (name, kind) in [("sessions", EventKind::SessionStarted), ("elections", EventKind::PrimaryElected)] {
            print_figure(step, name, count_new(kind) as f64);
        }
        let event_count = count_new(forbidden_kind);
        ensure!(event_count == 0, "step={step} had event_count={event_count} of kind={forbidden_kind:?}");
        Ok(())
    }

    async fn set_modes(&self, indexes: Range<u32>, mode: ServerMode) -> Result<()> {
        for index in indexes {
            self.processes.client.set_server_mode(&format_server_name(index), mode).await?;
        }
        Ok(())
    }

    /// Returns when all the servers are safe to stop.
    async fn enter_mode(&self, indexes: Range<u32>, mode: ServerMode) -> Result<()> {
        let started_at = Instant::now();
        self.set_modes(indexes.clone(), mode).await?;
        for name in indexes.map(format_server_name) {
            while let Some(blocker) = self.processes.client.get_server(&name).await?.stop_blocker {
                ensure!(started_at.elapsed() < STEP_TIMEOUT, "server={name} in mode={mode} is blocked: {blocker}");
                sleep(POLL_INTERVAL).await;
            }
        }
        Ok(())
    }

    async fn add_rack(&mut self) -> Result<()> {
        let indexes = self.online_count..self.online_count + SERVERS_PER_RACK;
        self.online_count = indexes.end;
        self.processes.set_condition(indexes, Condition::Running).await?;
        let start = self.start_step().await?;
        let mut longest_round = Duration::ZERO;
        loop {
            let round_start = Instant::now();
            let status = self.processes.client.run_rebalance_round().await?;
            longest_round = longest_round.max(round_start.elapsed());
            if status == RebalanceStatus::default() {
                break;
            }
            ensure!(start.time.elapsed() < STEP_TIMEOUT, "rebalancing exceeded timeout={STEP_TIMEOUT:?}: {status:?}");
            sleep(POLL_INTERVAL).await;
        }
        self.finish_step("rebalance", start, EventKind::Eviction).await?;
        print_figure("rebalance", "longest_round_seconds", longest_round.as_secs_f64());
        let servers = self.processes.client.list_servers().await?;
        let print_range = |name: &str, get_count: fn(&ServerStatus) -> usize| {
            print_figure("rebalance_min", name, servers.iter().map(get_count).min().unwrap_or(0) as f64);
            print_figure("rebalance_max", name, servers.iter().map(get_count).max().unwrap_or(0) as f64);
        };
        print_range("replicas", |server| server.replica_count);
        print_range("primaries", |server| server.primary_count);
        Ok(())
    }

    async fn drain_servers(&mut self, step: &str, indexes: Range<u32>) -> Result<()> {
        let start = self.start_step().await?;
        self.enter_mode(indexes, ServerMode::Draining).await?;
        self.finish_step(step, start, EventKind::Eviction).await
    }

    /// The drained rack is the emptiest, so placement would prefer it.
    async fn check_cordon(&self) -> Result<()> {
        let client = &self.processes.client;
        self.set_modes(get_rack(1), ServerMode::Cordoned).await?;
        for index in 0..CORDON_VOLUME_COUNT {
            client.create_volume(&format!("cordon-{index}"), VOLUME_BYTES).await?;
        }
        for name in get_rack(1).map(format_server_name) {
            ensure!(client.get_server(&name).await?.status.replica_count == 0, "cordoned server={name} got a replica");
        }
        Ok(())
    }

    async fn restart_racks(&mut self) -> Result<()> {
        let start = self.start_step().await?;
        let rack_count = self.size.servers / SERVERS_PER_RACK;
        for indexes in (2..rack_count).take(RESTARTED_RACK_COUNT as usize).map(get_rack) {
            self.enter_mode(indexes.clone(), ServerMode::Maintenance).await?;
            self.processes.set_condition(indexes.clone(), Condition::Killed).await?;
            sleep(REBOOT_DURATION).await;
            let unavailable_count = self.processes.client.get_status().await?.unavailable_volume_count;
            ensure!(unavailable_count == 0, "stopping servers={indexes:?} left unavailable_count={unavailable_count}");
            self.processes.set_condition(indexes.clone(), Condition::Running).await?;
            self.set_modes(indexes, ServerMode::Active).await?;
        }
        self.finish_step("rolling_restart", start, EventKind::LearnerPlaced).await
    }

    async fn remove_dead_server(&mut self, index: u32) -> Result<()> {
        let start = self.start_step().await?;
        self.processes.set_condition(index..index + 1, Condition::Killed).await?;
        self.online_count -= 1;
        self.wait_for_status(POLL_INTERVAL, |status| status.online_server_count == self.online_count as usize).await?;
        self.enter_mode(index..index + 1, ServerMode::Removed).await?;
        self.finish_step("remove", start, EventKind::Retirement).await
    }

    async fn replace_leader(&mut self) -> Result<()> {
        let start = self.start_step().await?;
        let name = &start.status.leader;
        self.processes.kill_controller(name).await?;
        self.processes.wipe_controller(name)?;
        self.processes.start_controller(name)?;
        self.wait_for_health().await?;
        self.finish_step("replace_controller", start, EventKind::SessionStarted).await
    }
}
