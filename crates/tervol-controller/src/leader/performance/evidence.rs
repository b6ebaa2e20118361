//! Turns the verdicts on single reports into two decisions: a quick suspicion, which moves no data, and a late flag.

use std::collections::BTreeMap;
use std::time::Duration;

use tervol_protocol::{DelayCause, ServerId, Timestamp};

use crate::{ClusterState, SlowDelay};

/// A slow report adds one to a server's score and any other subtracts one. Reports are half a second apart by default.
const SUSPICION_SCORE: u8 = 4;
const MAX_SCORE: u8 = 2 * SUSPICION_SCORE;
/// Ends the score of a server that has become idle. A very slow learner has no traffic for several session timeouts.
const SCORE_TIMEOUT: Duration = Duration::from_secs(60);
/// A server is flagged once its slow reports as a follower, within one suspicion, span this time and are this many.
const FLAG_DELAY: Duration = Duration::from_secs(30);
const FLAG_REPORT_COUNT: u32 = 20;
const RECOVERY_REPORT_COUNT: u32 = 120;
/// A drained server has no traffic, so only new replicas can show whether it has recovered.
const FLAG_TIMEOUT: Duration = Duration::from_secs(3600);
/// At most one server in this many is flagged, but always at least one. Twice as many may be suspected.
const FLAGGED_SHARE_DIVISOR: usize = 20;

struct Score {
    value: u8,
    slow_at: Timestamp,
}

struct Suspicion {
    delay: SlowDelay,
    is_follower: bool,
    /// The reports that count toward a flag, and the time of the first.
    flag_report_count: u32,
    first_flag_report_at: Timestamp,
}

struct Flag {
    delay: SlowDelay,
    /// The number of reports since the last slow one.
    prompt_report_count: u32,
}

#[derive(Default)]
pub(in crate::leader) struct SlowServers {
    scores: BTreeMap<ServerId, Score>,
    suspicions: BTreeMap<ServerId, Suspicion>,
    flags: BTreeMap<ServerId, Flag>,
    /// The last slow report of each current or former suspicion.
    suspicion_times: BTreeMap<ServerId, Timestamp>,
    changed_servers: Vec<ServerId>,
}

/// One slow report.
pub(super) struct SlowReport {
    pub server_id: ServerId,
    pub delay: SlowDelay,
    /// The server does not lead its busiest volume, so the extra work of a primary is not the cause.
    pub is_follower: bool,
    /// False while the cause awaits a link test. The report then counts, but starts no suspicion.
    pub is_conclusive: bool,
    /// The server's own rebuilds may cause the delay. Guests avoid it all the same, but moves would only add to the load.
    pub is_explained_by_proofs: bool,
}

impl SlowServers {
    /// A new leader keeps its predecessor's flags, and starts their timeouts again.
    pub(super) fn restore_flags(now: Timestamp, state: &ClusterState) -> Self {
        let mut servers = Self::default();
        for (server_id, record) in state.get_servers() {
            let Some(delay) = record.slow_flag else { continue };
            servers.flags.insert(*server_id, Flag { delay, prompt_report_count: 0 });
            servers.suspicion_times.insert(*server_id, now);
            servers.changed_servers.push(*server_id);
        }
        servers
    }

    /// Set for a suspected or flagged server. Such a server hands over its primaries and is avoided.
    pub fn find_cause(&self, server_id: ServerId) -> Option<DelayCause> {
        let suspected_cause = self.suspicions.get(&server_id).map(|suspicion| suspicion.delay.cause);
        self.flags.get(&server_id).map(|flag| flag.delay.cause).or(suspected_cause)
    }

    pub fn is_suspected(&self, server_id: ServerId) -> bool {
        self.suspicions.contains_key(&server_id)
    }

    /// Also true for an hour after a suspicion, which may have ended only because the server lost its primaries.
    pub fn was_suspected(&self, server_id: ServerId) -> bool {
        self.suspicion_times.contains_key(&server_id)
    }

    pub fn is_suspected_as_follower(&self, server_id: ServerId) -> bool {
        self.suspicions.get(&server_id).is_some_and(|suspicion| suspicion.is_follower)
    }

    /// Returns whether the server is at least halfway to a suspicion that has not started.
    pub(super) fn is_in_doubt(&self, server_id: ServerId) -> bool {
        !self.is_suspected(server_id)
            && self.scores.get(&server_id).is_some_and(|score| score.value >= SUSPICION_SCORE / 2)
    }

    /// A flagged server is drained.
    pub fn is_flagged(&self, server_id: ServerId) -> bool {
        self.flags.contains_key(&server_id)
    }

    pub fn iter_flagged(&self) -> impl Iterator<Item = ServerId> {
        self.flags.keys().copied()
    }

    /// Returns the servers whose volumes must be reconciled.
    pub fn take_changed_servers(&mut self) -> Vec<ServerId> {
        std::mem::take(&mut self.changed_servers)
    }

    /// Returns the delay for which the server was flagged.
    pub fn find_flag(&self, server_id: ServerId) -> Option<SlowDelay> {
        self.flags.get(&server_id).map(|flag| flag.delay)
    }

    /// For a restart, after which the hardware may be another.
    pub fn clear_server(&mut self, server_id: ServerId) {
        self.suspicion_times.remove(&server_id);
        self.clear_score(server_id);
        self.clear_flag(server_id);
    }

    /// A learner that is too slow to start its session gets no traffic and sends no report, so the stall stands for one.
    pub fn record_stalled_session(&mut self, now: Timestamp, server_id: ServerId, server_count: usize) {
        let Some(suspicion) = self.suspicions.get(&server_id) else { return };
        let report = SlowReport {
            server_id,
            delay: suspicion.delay,
            is_follower: true,
            is_conclusive: true,
            is_explained_by_proofs: false,
        };
        self.record_slow_report(now, report, server_count);
    }

    pub(super) fn record_slow_report(&mut self, now: Timestamp, report: SlowReport, server_count: usize) {
        let SlowReport { server_id, delay, is_follower, is_conclusive, is_explained_by_proofs } = report;
        let max_flag_count = (server_count / FLAGGED_SHARE_DIVISOR).max(1);
        let score = self.scores.entry(server_id).or_insert(Score { value: 0, slow_at: now });
        *score = Score { value: (score.value + 1).min(MAX_SCORE), slow_at: now };
        if is_conclusive
            && score.value >= SUSPICION_SCORE
            && !self.is_suspected(server_id)
            && self.suspicions.len() < 2 * max_flag_count
        {
            self.suspicions.insert(
                server_id,
                Suspicion { delay, is_follower: false, flag_report_count: 0, first_flag_report_at: now },
            );
            self.changed_servers.push(server_id);
        }
        let Some(suspicion) = self.suspicions.get_mut(&server_id) else { return };
        self.suspicion_times.insert(server_id, now);
        suspicion.delay = delay;
        if is_follower && !suspicion.is_follower {
            suspicion.is_follower = true;
            self.changed_servers.push(server_id);
        }
        if is_explained_by_proofs {
            return;
        }
        if suspicion.flag_report_count == 0 {
            suspicion.first_flag_report_at = now;
        }
        suspicion.flag_report_count += u32::from(is_follower);
        if let Some(flag) = self.flags.get_mut(&server_id) {
            flag.prompt_report_count = 0;
        } else if suspicion.flag_report_count >= FLAG_REPORT_COUNT && now - suspicion.first_flag_report_at >= FLAG_DELAY
        {
            self.flag_server(server_id, delay, max_flag_count);
        }
    }

    /// At the cap, a server that is slow now replaces one that is no longer measured as slow.
    fn flag_server(&mut self, server_id: ServerId, delay: SlowDelay, max_flag_count: usize) {
        if self.flags.len() >= max_flag_count {
            let replaceable_ids = self.iter_flagged().filter(|flagged_id| !self.is_suspected(*flagged_id));
            let Some(oldest_id) = replaceable_ids.min_by_key(|id| self.suspicion_times[id]) else { return };
            self.clear_flag(oldest_id);
        }
        self.flags.insert(server_id, Flag { delay, prompt_report_count: 0 });
        self.changed_servers.push(server_id);
    }

    pub(super) fn record_prompt_report(&mut self, server_id: ServerId) {
        if let Some(score) = self.scores.get_mut(&server_id) {
            score.value -= 1;
            if score.value == 0 {
                self.clear_score(server_id);
            }
        }
        if let Some(flag) = self.flags.get_mut(&server_id) {
            flag.prompt_report_count += 1;
            if flag.prompt_report_count >= RECOVERY_REPORT_COUNT {
                self.clear_flag(server_id);
            }
        }
    }

    pub(super) fn expire_evidence(&mut self, now: Timestamp) {
        let old_scores = self.scores.iter().filter(|(_, score)| now - score.slow_at >= SCORE_TIMEOUT);
        for server_id in old_scores.map(|(server_id, _)| *server_id).collect::<Vec<_>>() {
            self.clear_score(server_id);
        }
        self.suspicion_times.retain(|_, time| now - *time < FLAG_TIMEOUT);
        let old_flags = self.iter_flagged().filter(|id| !self.was_suspected(*id));
        for server_id in old_flags.collect::<Vec<_>>() {
            self.clear_flag(server_id);
        }
    }

    fn clear_score(&mut self, server_id: ServerId) {
        self.scores.remove(&server_id);
        let suspicion = self.suspicions.remove(&server_id);
        self.changed_servers.extend(suspicion.map(|_| server_id));
    }

    fn clear_flag(&mut self, server_id: ServerId) {
        let Some(_) = self.flags.remove(&server_id) else { return };
        self.changed_servers.push(server_id);
    }
}
