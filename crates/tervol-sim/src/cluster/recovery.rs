//! The operator's forced recovery, and how the checks continue after it.

use std::sync::Arc;

use tervol_controller::AdminRequest;
use tervol_controller::api::{RecoveryOutcome, RecoveryPlan, WriteLoss};
use tervol_protocol::{AttachmentGeneration, Position, VolumeConfig};

use super::{Simulation, parse_volume_name};
use crate::{Address, Violation};

impl Simulation {
    /// Plans a recovery and confirms it. Returns `None` if the controller refuses either step.
    pub fn recover_volume(&mut self, name: &str) -> Result<Option<RecoveryPlan>, Violation> {
        let timeout = self.config.failure_timeout;
        self.controllers.recovery_plan_id = None;
        if !self.submit_admin_request(AdminRequest::PlanRecovery { name: name.into(), server: None }) {
            return Ok(None);
        }
        self.wait_until(timeout * 60, "the recovery is planned", |simulation| simulation.find_outcome().is_some())?;
        let Some((plan_id, RecoveryOutcome::Planned(plan))) = self.find_outcome() else { return Ok(None) };
        trace!(self, "ADMIN {plan:?}");
        let config = self.get_cluster_state().find_volume(name).expect("the volume exists").config.clone();
        let survivor = (0..self.servers.len()).find(|server| Address::Server(*server).to_string() == plan.server);
        if !plan.damaged_byte_ranges.is_empty() && !self.servers[survivor.expect("the server exists")].is_corrupted {
            return Err(Violation::FalseDifference { volume_id: config.volume_id, outcome: format!("{plan:?}") });
        }
        let ledger = self.checker.ledgers.get_mut(&config.volume_id).expect("the volume has a ledger");
        ledger.is_loss_accepted = plan.write_loss != WriteLoss::None;
        let is_recovered = self.submit_admin_request(AdminRequest::Recover { name: name.into(), plan_id })
            && self.run_until(timeout * 5, |simulation| {
                let recovery = &simulation.get_cluster_state().get_volumes()[&config.volume_id].config.recovery;
                recovery.as_ref().is_some_and(|recovery| recovery.epoch > config.epoch)
            })?;
        if is_recovered {
            self.count_state(if plan.write_loss == WriteLoss::None {
                "forced_recoveries_of_damage"
            } else {
                "forced_recoveries_with_loss"
            });
        }
        Ok(is_recovered.then_some(plan))
    }

    fn find_outcome(&self) -> Option<(u64, RecoveryOutcome)> {
        let reader = self.controllers.leader.as_ref()?.read_status(self.get_local_time(Address::Controller)).ok()?;
        let status = reader.get_recovery_plan(self.controllers.recovery_plan_id?).ok()?;
        Some((status.plan_id, status.outcome?))
    }

    /// Recovers the volumes that have not healed, which the controller permits only for damage or lost replicas.
    /// Returns whether it recovered any, and lost no write unless a sole member's disk was damaged.
    pub(super) fn recover_damaged_volumes(&mut self) -> Result<bool, Violation> {
        let unhealthy = self.iter_configs().filter(|config| !self.is_config_healthy(config));
        let mut is_recovered = false;
        for name in unhealthy.map(|config| config.name.clone()).collect::<Vec<_>>() {
            let members = &self.get_cluster_state().find_volume(&name).expect("the volume exists").config.members;
            let is_sole_member_damaged =
                matches!(&members[..], [member] if self.servers[self.find_server(&member.location)].is_corrupted);
            let Some(plan) = self.recover_volume(&name)? else { continue };
            if plan.write_loss != WriteLoss::None && !is_sole_member_damaged {
                return Ok(false);
            }
            is_recovered = true;
        }
        Ok(is_recovered)
    }

    /// Called at every commit of a recovery, and with `elected` at every election, before the election is checked.
    pub(super) fn track_recovery(&mut self, config: &VolumeConfig, elected: Option<Position>) {
        let Some(recovery) = &config.recovery else { return };
        self.checker.snapshots.deleted_ids.extend(&recovery.damage.snapshot_ids);
        let ledger = self.checker.ledgers.get_mut(&config.volume_id).expect("the volume has a ledger");
        if ledger.is_loss_accepted && ledger.lost_before_epoch < recovery.epoch {
            (ledger.lost_before_epoch, ledger.last_saved) = (recovery.epoch, Position::default());
        }
        if ledger.recovery.is_none_or(|(epoch, _)| epoch < recovery.epoch) {
            ledger.recovery = Some((recovery.epoch, Some(AttachmentGeneration(config.revision.0))));
        }
        let Some(last) = elected else { return };
        let Some(generation) = ledger.recovery.as_mut().and_then(|(_, generation)| generation.take()) else { return };
        let Some(volume) = parse_volume_name(&config.name) else { return };
        let mut blocks = ledger.compute_model(last, &[]).expect("an elected log is flushed").head;
        blocks.retain(|block, _| !recovery.damage.blocks.iter().any(|damaged| damaged.contains(block)));
        self.history.record_rollback_start(volume, generation, Arc::new(blocks));
    }
}
