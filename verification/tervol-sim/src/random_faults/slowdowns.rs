//! A slow server under enough load to be detected.

use std::time::Duration;

use tervol_api::EventKind;

use super::{Action, FaultInjector};
use crate::config::choose;
use crate::{Slowdown, Violation};

const REQUEST_INTERVAL: Duration = Duration::from_millis(70);
/// One for the slow server, and as many as the backoff allows in the longest run.
const MAX_ELECTION_COUNT: u64 = 4;

impl FaultInjector<'_> {
    /// The slowdown outlasts the check by `duration`, so that later faults meet a suspected or flagged server.
    pub(super) fn check_slow_server(
        &mut self,
        server: usize,
        volume: usize,
        duration: Duration,
    ) -> Result<(), Violation> {
        self.simulation.end_faults();
        self.simulation.wait_until_stable()?;
        self.simulation.stop_workload();
        let gateway = self.sample_gateway();
        let client = self.simulation.attach_exclusively(gateway, volume)?;
        self.simulation.wait_until_stable()?;
        let initial_config = self.simulation.get_volume_config(volume).clone();
        self.simulation.slow_server(server, choose(&mut self.random, &Slowdown::ALL));
        let load_duration = Duration::from_secs(choose(&mut self.random, &[3, 6, 6, 36]));
        for operation in self.simulation.run_steady_load(client, REQUEST_INTERVAL, load_duration)? {
            self.simulation.wait_for_success(Duration::from_secs(600), operation)?;
        }
        let election_count = self.simulation.get_volume_config(volume).epoch.0 - initial_config.epoch.0;
        // The balancer may move the primary's replica meanwhile, and each such move needs a handover.
        let moves = self.simulation.get_cluster_state().get_events().iter().filter(|event| {
            event.kind == EventKind::MoveStarted
                && event.revision > initial_config.revision
                && event.volume.as_deref() == Some(&initial_config.name)
        });
        if election_count > MAX_ELECTION_COUNT + moves.count() as u64 {
            return Err(Violation::FailoverLoop { volume, election_count });
        }
        self.schedule_action(duration, Action::EndSlowdown(server));
        self.simulation.release_client(client);
        self.simulation.start_workload();
        Ok(())
    }
}
