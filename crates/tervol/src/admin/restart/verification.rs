//! Follows the verifications of restarted servers. Damage that any verification finds during the command stops it.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use anyhow::{Result, bail, ensure};
use tervol_api::{ClusterStatus, ServerStatus};

use crate::admin::Client;
use crate::output::create_spinner;

const POLL_INTERVAL: Duration = Duration::from_millis(500);
const DAMAGE_ADVICE: &str = "the other replicas repair it; check that disk before you restart further servers";

pub(super) struct VerificationMonitor {
    /// The number of damaged replicas that each server had reported before the command.
    known_counts: BTreeMap<String, usize>,
    step_timeout: Duration,
}

impl VerificationMonitor {
    pub async fn start(client: &Client, step_timeout: Duration) -> Result<Self> {
        Ok(Self { known_counts: client.api.get_status().await?.verification.damaged_servers, step_timeout })
    }

    pub fn record_restarts(&mut self, servers: &[ServerStatus]) {
        self.known_counts.retain(|name, _| servers.iter().all(|server| server.name != *name));
    }

    pub async fn check_damage(&self, client: &Client) -> Result<ClusterStatus> {
        let status = client.api.get_status().await?;
        let mut counts = status.verification.damaged_servers.iter();
        if let Some((name, count)) = counts.find(|(name, count)| self.known_counts.get(*name) < Some(count)) {
            bail!("the verification of {name} has found damage in replica_count={count}: {DAMAGE_ADVICE}");
        }
        Ok(status)
    }

    /// Returns whether `servers` have verified all their replicas. The wait has no timeout, but ends once one is overdue or offline.
    pub async fn check_servers(&self, client: &Client, servers: &[ServerStatus], should_wait: bool) -> Result<bool> {
        let spinner = create_spinner("");
        for ServerStatus { name, .. } in servers {
            let mut online_time = Instant::now();
            loop {
                let details = client.api.get_server(name).await?;
                if let Some(volume) = details.damaged_volumes.first() {
                    bail!("the verification of {name} has found damage in volume {volume:?}: {DAMAGE_ADVICE}");
                }
                let status = self.check_damage(client).await?;
                if details.unverified_volumes.is_empty() {
                    break;
                }
                if !should_wait {
                    return Ok(false);
                }
                if details.status.is_online {
                    online_time = Instant::now();
                }
                let timeout = self.step_timeout;
                ensure!(online_time.elapsed() < timeout, "{name} has been offline for step_timeout={timeout:?}");
                ensure!(
                    !status.verification.overdue_servers.contains(name),
                    "the verification of {name} is overdue: see TervolVerificationOverdue in docs/runbook.md"
                );
                spinner.set_message(format!("{name}: verifying replica_count={}", details.unverified_volumes.len()));
                tokio::time::sleep(POLL_INTERVAL).await;
            }
        }
        Ok(true)
    }
}
