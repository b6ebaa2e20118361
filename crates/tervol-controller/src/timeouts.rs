//! All timers of a controller that depend on its options.

use std::time::Duration;

use tervol_protocol::DEFAULT_FAILURE_TIMEOUT;

#[derive(Clone, Copy, Debug)]
pub(crate) struct Timeouts {
    pub failure: Duration,
    pub replacement_delay: Duration,
    /// During maintenance or a mass outage, unless `replacement_delay` is longer.
    pub extended_replacement_delay: Duration,
    /// Three missed heartbeats.
    pub server_silence: Duration,
    /// A server is pinged from this silence on, because its heartbeats may follow a longer timeout. No server's are slower
    /// than those of the default. Pings would then only multiply the load of a leader that is behind with its heartbeats.
    pub overdue_heartbeat: Duration,
    pub sweep_interval: Duration,
    /// Time for every server to find a new leader.
    pub leader_grace: Duration,
    pub wal_batch_interval: Duration,
    /// Unchanged settings are repeated this rarely, because a reply costs the leader more than the heartbeat.
    pub settings_interval: Duration,
    /// How long a server's configs may differ from the committed ones while either keeps changing.
    pub config_mismatch: Duration,
    /// The least time between a server's space event and one that reports an improvement.
    pub space_event_interval: Duration,
    /// Two processes with one name reset each other's connection, so the first one looks lost for moments.
    pub min_absence: Duration,
    /// A member that has just come back counts once its primary has had time to report or evict it.
    pub min_online_duration: Duration,
    /// How long a replica must stay in sync after a catch-up, before its server's outages stop adding up.
    pub stable_membership: Duration,
    /// Senders repeat a suspicion while it holds, so an older one was withdrawn.
    pub suspicion: Duration,
    /// Without a peer's suspicion, the fault may be only between the primary and the controller.
    pub unconfirmed_silence: Duration,
    /// From the loss of a server to the elections of its detached volumes.
    pub detached_election_delay: Duration,
    /// Between elections or handovers of one volume that do not help. Each may stall its guest.
    pub min_failover_backoff: Duration,
    pub max_failover_backoff: Duration,
    /// The backoff resets after it has expired for this long without another failover.
    pub failover_backoff_reset: Duration,
    /// How long a clone may wait for two replicas. Meanwhile its origin cannot be deleted.
    pub pending_clone: Duration,
    /// How long a new volume's election waits for all members.
    pub first_election: Duration,
    /// How long an election waits for a better candidate than the deposed primary.
    pub preferred_candidate: Duration,
    /// How long a quorum that depends on a restarted controller waits for the others, which could expose a rollback.
    pub unconfirmed_quorum: Duration,
    /// How long an online former backup may take to rejoin from the log, before it gets a session.
    pub rejoin: Duration,
    pub min_session_backoff: Duration,
    pub max_session_backoff: Duration,
    /// The retry interval of a placement without a target, and the period of the budgets for resent configs.
    pub retry_interval: Duration,
    /// Long enough for a heartbeat to show the space that the last round of purges has freed.
    pub purge_interval: Duration,
    pub balancing_interval: Duration,
    /// How long after a fault balancing starts, and how long a server must have been online to take part.
    pub settling_duration: Duration,
    pub balancing_handover: Duration,
    pub admin_operation: Duration,
    /// How long a request waits for a volume's last clients to leave.
    pub client_release: Duration,
    /// An attempt to create a snapshot group is aborted after this time, which exceeds that of the barriers.
    pub snapshot_group: Duration,
    pub admin_retry_interval: Duration,
    /// Between two positions that a witness stores while no client waits for them.
    pub witness_interval: Duration,
    /// For the progress of a verification or an inspection.
    pub report_poll_interval: Duration,
    pub report: Duration,
    /// A finished plan can be confirmed for this long.
    pub recovery_plan: Duration,
    pub raft_heartbeat_interval: Duration,
    /// It exceeds the heartbeat interval of any leader, whatever that member's failure timeout.
    pub min_raft_election: Duration,
    pub max_raft_election: Duration,
    /// A leader without a quorum for this long closes its node connections, so that the nodes find its successor.
    pub quorum_loss: Duration,
    /// Until then, a node's report that it has no leader may precede this leadership.
    pub min_leadership: Duration,
    /// Between two transfers of the leadership to one member. It bounds the disruption by a node with unstable links.
    pub transfer_backoff: Duration,
    pub commit: Duration,
    /// How long a sole empty controller waits for a cluster that lists it as a member, before it founds one.
    pub sole_founding: Duration,
    /// How long a new leader waits for the authority reports of silent peers. It exceeds `raft_rpc` and one poll interval.
    pub authority_reports: Duration,
    /// While a member waits for a peer or for Raft.
    pub member_poll_interval: Duration,
    pub overloaded_turn: Duration,
    /// From the exit of the leader's process to the first campaign, and between those of its followers.
    pub campaign_delay: Duration,
    pub campaign_interval: Duration,
    pub revocation_poll_interval: Duration,
    pub history_poll_interval: Duration,
    pub raft_rpc: Duration,
    /// For the vote of a member that has just answered a pre-vote. It flushes that vote behind its other writes.
    pub raft_vote: Duration,
    /// How long a member holds a request whose only purpose is to fail when its process exits.
    pub exit_watch: Duration,
    /// A repeated seal report reaches the core after one or two of these. Heartbeats show a lost config sooner.
    pub seal_report_period: Duration,
    /// An idle fleet appends few entries, but each has every server's WAL position. So snapshots also follow time.
    pub snapshot_interval: Duration,
    /// How long a clone awaits the copy of its image while that has no session and is not queued.
    pub idle_image_copy: Duration,
    /// How long after the start of a copy of an image new clones wait for it, instead of crowding its servers.
    pub image_spread: Duration,
    /// How often a clone checks the copy that it awaits.
    pub image_poll_interval: Duration,
}

/// A request must not outlast its client, which would report a failure before the change.
pub(crate) const MAX_CLIENT_RELEASE: Duration = Duration::from_secs(5);

impl Timeouts {
    pub fn new(failure_timeout: Duration, replacement_delay: Duration) -> Self {
        // A long failure timeout must not slow down heartbeats and retries.
        let period = failure_timeout.min(DEFAULT_FAILURE_TIMEOUT);
        Self {
            failure: failure_timeout,
            replacement_delay,
            extended_replacement_delay: failure_timeout * 1800,
            server_silence: failure_timeout * 3 / 2,
            overdue_heartbeat: if failure_timeout < DEFAULT_FAILURE_TIMEOUT {
                failure_timeout * 3 / 4
            } else {
                Duration::MAX
            },
            sweep_interval: failure_timeout / 4,
            leader_grace: failure_timeout * 3,
            wal_batch_interval: failure_timeout * 5,
            settings_interval: failure_timeout * 10,
            config_mismatch: failure_timeout * 30,
            space_event_interval: period * 30,
            min_absence: failure_timeout * 10,
            min_online_duration: failure_timeout * 2,
            stable_membership: (failure_timeout * 10).min(replacement_delay),
            suspicion: failure_timeout * 2,
            unconfirmed_silence: failure_timeout * 5,
            detached_election_delay: period / 5,
            min_failover_backoff: failure_timeout / 4,
            max_failover_backoff: failure_timeout * 32,
            failover_backoff_reset: failure_timeout * 10,
            pending_clone: failure_timeout * 5,
            first_election: failure_timeout * 2,
            preferred_candidate: failure_timeout / 2,
            unconfirmed_quorum: failure_timeout * 3,
            rejoin: failure_timeout * 3,
            min_session_backoff: period / 20,
            max_session_backoff: failure_timeout * 5,
            retry_interval: period,
            purge_interval: failure_timeout,
            balancing_interval: failure_timeout * 2,
            settling_duration: failure_timeout * 60,
            balancing_handover: failure_timeout * 10,
            admin_operation: failure_timeout * 20,
            client_release: (failure_timeout / 2).min(MAX_CLIENT_RELEASE),
            snapshot_group: period * 5,
            admin_retry_interval: period / 4,
            witness_interval: period / 10,
            report_poll_interval: period / 10,
            report: failure_timeout * 30,
            recovery_plan: failure_timeout * 3600,
            raft_heartbeat_interval: period / 10,
            min_raft_election: failure_timeout.max(DEFAULT_FAILURE_TIMEOUT) * 4 / 10,
            max_raft_election: failure_timeout.max(DEFAULT_FAILURE_TIMEOUT) * 7 / 10,
            quorum_loss: failure_timeout * 2,
            min_leadership: failure_timeout.max(DEFAULT_FAILURE_TIMEOUT) * 3,
            transfer_backoff: failure_timeout * 60,
            commit: failure_timeout * 5,
            sole_founding: failure_timeout.max(DEFAULT_FAILURE_TIMEOUT) * 2,
            authority_reports: failure_timeout * 5,
            member_poll_interval: period / 20,
            overloaded_turn: failure_timeout / 2,
            campaign_delay: period / 50,
            campaign_interval: period / 5,
            revocation_poll_interval: period / 10,
            history_poll_interval: period / 2,
            raft_rpc: failure_timeout * 3,
            raft_vote: failure_timeout * 15,
            exit_watch: failure_timeout * 2,
            seal_report_period: failure_timeout * 10,
            snapshot_interval: failure_timeout * 600,
            idle_image_copy: failure_timeout * 10,
            image_spread: failure_timeout * 10,
            image_poll_interval: failure_timeout / 10,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn wait_for_release_only_seconds_with_longest_failure_timeout() {
        let timeouts = Timeouts::new(Duration::from_secs(600), Duration::from_secs(3600));
        assert!(timeouts.client_release < Duration::from_secs(10), "client_release={:?}", timeouts.client_release);
    }
}
