//! The loss of the controllers' directories, and the operator's steps of a controller recovery.

use rand::Rng;
use tervol_api::ControllerRecoveryStatus;
use tervol_controller::{ClusterState, Command, RecoveryCommand, StatusReader};
use tervol_protocol::ClusterId;

use crate::audit::Audit;
use crate::{Address, Simulation, Violation};

impl Simulation {
    /// The committed log, as a copy of a controller's directory would hold it.
    pub fn copy_controller_log(&self) -> Vec<Command> {
        self.controllers.log.clone()
    }

    /// Ends all commits for good. The leader goes on serving `stale_clients`.
    pub fn destroy_controllers(&mut self, stale_clients: &[Address]) {
        self.remove_controller_quorum(stale_clients);
        self.controllers.is_destroyed = true;
        self.controllers.is_unlocked = false;
        self.controllers.uncommitted.clear();
    }

    /// Stops all controllers, so that [`Self::restore_controller_quorum`] starts them cold.
    pub(crate) fn crash_all_controllers(&mut self) {
        self.remove_controller_quorum(&[]);
        self.controllers.is_unlocked = false;
        self.controllers.is_resumed_by_operator = true;
    }

    pub fn has_controller_authority(&self) -> bool {
        let now = self.get_local_time(Address::Controller);
        self.controllers.leader.as_ref().is_some_and(|leader| leader.validate_authority(now).is_ok())
    }

    /// Commits `command`, and returns whether the API would have acknowledged it within three failure timeouts.
    pub fn request_change(&mut self, command: Command) -> Result<bool, Violation> {
        self.commit_commands(vec![command]);
        let revision = self.get_cluster_state().get_revision();
        for _ in 0..3000 {
            if self.controllers.leader.as_mut().is_some_and(|leader| leader.poll_witnesses(revision) == Ok(true)) {
                return Ok(true);
            }
            self.run_for(self.config.failure_timeout / 1000)?;
        }
        Ok(false)
    }

    /// Returns the command of `tervol recovery resume`, unless the leader refuses it or is not locked.
    pub fn plan_resumption(&self, omitted_servers: &[String]) -> Option<Command> {
        self.read_status()?.plan_resumption(omitted_servers).ok()?
    }

    /// Ends the waits of the volumes that have a quorum, like `tervol recovery resume --confirm`. Returns the absent servers.
    pub fn resume_volumes(&mut self) -> Option<Vec<String>> {
        let status = self.read_status()?;
        let absent_servers = status.get_resumption_plan().absent_servers;
        self.commit_commands(vec![status.plan_volume_resumption(&absent_servers)]);
        Some(absent_servers)
    }

    /// Starts controllers with `log` in place of the destroyed ones. With an empty log, they found a new cluster.
    pub fn replace_controllers(&mut self, mut log: Vec<Command>) -> Result<(), Violation> {
        self.run_for(self.config.failure_timeout * 2)?;
        let is_new = log.is_empty();
        log.extend(is_new.then_some(Command::FinalizeUpgrade { version: self.config.initial_cluster_version }));
        log.push(Command::InitializeCluster { cluster_id: ClusterId(if is_new { self.random.random() } else { 0 }) });
        let group = &mut self.controllers;
        group.committed = ClusterState::default();
        log.iter().for_each(|command| drop(group.committed.apply(command)));
        group.log = log;
        group.is_destroyed = false;
        self.restore_controller_quorum();
        self.run_for(self.config.failure_timeout * 2)
    }

    fn read_status(&self) -> Option<StatusReader<'_>> {
        self.controllers.leader.as_ref()?.read_status(self.get_local_time(Address::Controller)).ok()
    }

    pub fn find_controller_recovery(&self) -> Option<ControllerRecoveryStatus> {
        Some(self.read_status()?.get_controller_recovery())
    }

    /// Returns once the recovery has started, which it does when `server_count` servers are connected.
    pub fn start_controller_recovery(
        &mut self,
        survivor: Option<&ClusterState>,
        server_count: usize,
    ) -> Result<(), Violation> {
        let plan_recovery =
            |simulation: &Self| simulation.read_status()?.plan_controller_recovery(survivor, server_count).ok();
        let timeout = self.config.failure_timeout * 60;
        self.wait_until(timeout, "the servers are connected", |simulation| plan_recovery(simulation).is_some())?;
        let mut commands = survivor.map(ClusterState::list_import_commands).unwrap_or_default();
        commands.extend(plan_recovery(self));
        commands.into_iter().for_each(|command| self.commit_recovery_command(command));
        Ok(())
    }

    /// Waits for the inventories, and grants all volumes again.
    pub fn finish_controller_recovery(&mut self) -> Result<(), Violation> {
        self.wait_until(self.config.failure_timeout * 60, "the servers have reported", |simulation| {
            simulation.get_cluster_state().find_required_server_count().is_none()
        })?;
        self.commit_initial_commands();
        self.commit_commands(Vec::new());
        Ok(())
    }

    /// Counts the replicas on the server's disk, whether or not they run.
    pub fn count_stored_replicas(&self, server: usize) -> usize {
        let audits =
            self.servers[server].disks.iter().flat_map(|disk| Audit::open_flushed(&disk.content, &self.config.store));
        audits.map(|audit| audit.recovery.replicas.len()).sum()
    }

    /// The controllers must have a leader.
    pub fn commit_recovery_command(&mut self, command: RecoveryCommand) {
        self.commit_commands(vec![Command::Recover(command)]);
    }
}
