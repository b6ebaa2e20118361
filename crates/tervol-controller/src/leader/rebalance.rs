//! Runs the rounds of the `Balancer`, and starts what they plan.

use std::cell::LazyCell;
use std::collections::BTreeSet;

use tervol_protocol::Timestamp;

use super::Leader;
use super::balancer::{Balancer, Fleet, Handover, Move, Round};
use super::context::LeaderContext;
use super::servers::Resource;
use crate::ClusterState;
use tervol_api::RebalanceStatus;

impl Leader {
    pub(super) fn run_balancer(
        &mut self,
        now: Timestamp,
        state: &ClusterState,
        plan_round: fn(&mut Balancer, &Fleet) -> Round,
    ) -> RebalanceStatus {
        if self.balancer.is_round_due(now) {
            let cluster = self.observe_cluster(now, state);
            let views = self
                .volumes
                .list_blocked_volumes(cluster)
                .into_iter()
                .map(|id| cluster.build_view(&state.get_volumes()[&id]));
            self.servers.room_claims = self.servers.room_claims.plan_claims(views);
        }
        let verified_volumes = LazyCell::new(|| BTreeSet::from_iter(self.verifications.iter_running_volumes()));
        let is_volume_busy = &|volume_id| self.volumes.is_busy(volume_id) || verified_volumes.contains(&volume_id);
        let fleet = Fleet {
            now,
            timeouts: self.timeouts,
            state,
            servers: &self.servers,
            activity: &self.activity,
            is_volume_busy,
        };
        let round = plan_round(&mut self.balancer, &fleet);
        let Self { timeouts, servers, outbox, .. } = self;
        let context = &mut LeaderContext { now, timeouts, state, servers, outbox };
        for Move { volume_id, target_id, command } in round.moves {
            self.volumes.propose_for_volume(context, volume_id, command, vec![(target_id, Resource::Replica)]);
            self.volumes.update_claims(context, volume_id);
        }
        for Handover { volume_id, target_id, deadline } in round.handovers {
            self.volumes.mark_dirty(volume_id).handover.request = Some((target_id, deadline));
        }
        if let Some(command) = round.command {
            self.outbox.propose(command);
        }
        round.status
    }
}
