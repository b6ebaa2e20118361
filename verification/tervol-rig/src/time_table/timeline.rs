//! When each lost replica passed each phase, from the event log and the polls of the status.

use std::ops::Range;
use std::time::{Instant, SystemTime};

use anyhow::{Context, Result};
use tervol_api::{Event, EventKind};

use crate::phase::Poll;

/// Converts times to seconds since the fault.
pub struct FaultClock {
    pub fault_time: Instant,
    pub fault_unix_seconds: f64,
}

impl FaultClock {
    pub fn new(fault_time: Instant) -> Result<Self> {
        let fault_unix_seconds = (SystemTime::UNIX_EPOCH.elapsed()? - fault_time.elapsed()).as_secs_f64();
        Ok(Self { fault_time, fault_unix_seconds })
    }

    /// Events have whole milliseconds, so the result is the end of that millisecond.
    pub fn get_event_seconds(&self, event: &Event) -> f64 {
        (event.unix_milliseconds + 1) as f64 / 1e3 - self.fault_unix_seconds
    }

    pub fn get_poll_seconds(&self, poll: &Poll) -> f64 {
        (poll.time - self.fault_time).as_secs_f64()
    }
}

/// All times are seconds since the fault.
#[derive(Debug)]
pub struct ReplicaTimeline {
    pub volume: String,
    /// The server that sent the copy at the last poll with a session.
    pub source: String,
    /// The server of the new replica.
    pub target: String,
    /// The server and the time of the election, if the primary's server failed.
    pub election: Option<(String, f64)>,
    /// A volume need not evict its last backup.
    pub eviction_seconds: Option<f64>,
    pub placement_seconds: f64,
    /// The start of the first session.
    pub session_seconds: f64,
    pub copy_seconds: f64,
    pub proof_seconds: f64,
    pub promotion_seconds: f64,
    pub session_count: usize,
    /// The polls at which the volume's rebuild was that of this replica.
    poll_times: Range<Instant>,
}

/// A volume rebuilds its lost replicas one after the other.
pub struct LostReplica<'a> {
    pub volume: &'a str,
    pub failed_servers: &'a [String],
    /// Among the volume's lost replicas.
    pub index: usize,
    pub is_last: bool,
}

impl ReplicaTimeline {
    /// `events` are those since the fault, and `polls` those of the rebuild.
    pub fn new(loss: LostReplica, events: &[Event], polls: &[Poll], clock: &FaultClock) -> Result<Self> {
        let LostReplica { volume, failed_servers, index, is_last } = loss;
        let filter_events = |kind: EventKind| {
            events.iter().filter(move |event| event.kind == kind && event.volume.as_deref() == Some(volume))
        };
        let has_failed = |event: &&Event| event.server.as_ref().is_some_and(|server| failed_servers.contains(server));
        // An evicted backup that catches up has sessions and a promotion too, but no placement.
        let is_placed = |event: &&Event| filter_events(EventKind::LearnerPlaced).any(|it| it.server == event.server);
        let promotions = filter_events(EventKind::Promotion).filter(is_placed).filter(|event| !has_failed(event));
        let promotions = Vec::from_iter(promotions);
        let promotion = promotions.get(index).with_context(|| format!("volume={volume} lacks a promotion"))?;
        let filter_learner_events =
            |kind| filter_events(kind).filter(is_placed).filter(|event| index == 0 || event.server == promotion.server);
        let find_event = |kind| {
            let event = filter_learner_events(kind).next();
            event.with_context(|| format!("volume={volume} has no event of kind={kind:?} after the fault"))
        };
        let placement = find_event(EventKind::LearnerPlaced)?;
        let eviction = filter_events(EventKind::Eviction).filter(has_failed).nth(index);
        let failover = filter_events(EventKind::ElectionStarted).filter(has_failed).nth(index);
        let election =
            failover.and_then(|start| filter_events(EventKind::PrimaryElected).find(|it| it.sequence > start.sequence));
        let proof_seconds = clock.get_event_seconds(promotion);
        let find_later_poll =
            |event| polls.partition_point(|poll| clock.get_poll_seconds(poll) <= clock.get_event_seconds(event));
        let first_poll_index = index.checked_sub(1).map_or(0, |previous| find_later_poll(promotions[previous]));
        let own_polls = &polls[first_poll_index..if is_last { polls.len() } else { find_later_poll(promotion) }];
        // The polls after the last one that matches have seen the phase finished.
        let find_phase_end = |is_unfinished: &dyn Fn(&Poll) -> bool| {
            let index = first_poll_index + own_polls.iter().rposition(is_unfinished).map_or(0, |index| index + 1);
            polls.get(index).with_context(|| format!("volume={volume} is degraded in the last poll"))
        };
        let is_copy_unfinished = |poll: &Poll| {
            let rebuild = poll.rebuilds.get(volume);
            rebuild.is_some_and(|it| it.as_ref().is_none_or(|it| matches!(&*it.phase, "starting" | "copying")))
        };
        let sessions = filter_learner_events(EventKind::SessionStarted);
        let last_session = own_polls.iter().rev().find_map(|poll| poll.rebuilds.get(volume)?.as_ref());
        let end_poll = find_phase_end(&|poll| poll.rebuilds.contains_key(volume))?;
        Ok(Self {
            volume: volume.to_owned(),
            source: last_session.map_or("an unobserved source".into(), |rebuild| rebuild.source.clone()),
            target: promotion.server.clone().unwrap_or_default(),
            election: election.map(|event| (event.server.clone().unwrap_or_default(), clock.get_event_seconds(event))),
            eviction_seconds: eviction.map(|event| clock.get_event_seconds(event)),
            placement_seconds: clock.get_event_seconds(placement),
            session_seconds: clock.get_event_seconds(find_event(EventKind::SessionStarted)?),
            copy_seconds: clock.get_poll_seconds(find_phase_end(&is_copy_unfinished)?).min(proof_seconds),
            proof_seconds,
            promotion_seconds: clock.get_poll_seconds(end_poll),
            poll_times: own_polls.first().map_or(end_poll.time, |poll| poll.time)..end_poll.time,
            session_count: sessions.filter(|event| event.sequence < promotion.sequence).count(),
        })
    }

    /// Returns whether the volume was waiting for this replica at `poll`.
    pub fn is_missing(&self, poll: &Poll) -> bool {
        self.poll_times.contains(&poll.time) && poll.rebuilds.contains_key(&self.volume)
    }

    /// Returns what the rebuild waited for at `poll`, or `None` if it had no session then.
    pub fn describe_session(&self, poll: &Poll) -> Option<String> {
        let rebuild = poll.rebuilds.get(&self.volume).filter(|_| self.is_missing(poll))?.as_ref()?;
        Some(match &*rebuild.phase {
            "starting" => "session start or first report".to_owned(),
            "copying" => format!("copy limited by `{}`", rebuild.bottleneck),
            phase => phase.to_owned(),
        })
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use serde_json::json;
    use tervol_harness::bench::matrix::client::RebuildSummary;

    use super::*;

    #[test]
    fn separate_lost_replicas_from_other_volumes_and_returning_backups() -> Result<()> {
        let clock = FaultClock { fault_time: Instant::now(), fault_unix_seconds: 100.0 };
        let events = [
            (1, "db", "eviction", "dead"),
            (2, "db", "session_started", "backup"),
            (3, "db", "promotion", "backup"),
            (4, "db", "learner_placed", "target"),
            (5, "other", "promotion", "target"),
            (6, "db", "session_started", "target"),
            (7, "db", "session_started", "target"),
            (10, "db", "promotion", "target"),
            (11, "db", "learner_placed", "second"),
            (12, "db", "session_started", "second"),
            (14, "db", "promotion", "second"),
        ];
        let events = events.map(|(second, volume, kind, server)| {
            json!({
                "sequence": second, "revision": second, "unix_milliseconds": (100 + second) * 1000 - 1,
                "volume": volume, "kind": kind, "server": server, "detail": "",
            })
        });
        let events: Vec<Event> = serde_json::from_value(json!(events))?;
        let polls = [(8, Some("copying")), (9, Some("proving")), (11, None), (13, Some("copying")), (15, None)].map(
            |(second, phase)| {
                let rebuild = phase.map(|phase| RebuildSummary { phase: phase.into(), ..RebuildSummary::default() });
                Poll {
                    time: clock.fault_time + Duration::from_secs(second),
                    servers: [].into(),
                    rebuilds: rebuild.into_iter().map(|rebuild| ("db".to_owned(), Some(rebuild))).collect(),
                }
            },
        );
        let failed_servers = &["dead".to_owned()];
        let [timeline, second] = [0, 1].map(|index| {
            let loss = LostReplica { volume: "db", failed_servers, index, is_last: index == 1 };
            ReplicaTimeline::new(loss, &events, &polls, &clock).unwrap()
        });
        assert_eq!((&*second.target, second.session_count, second.eviction_seconds), ("second", 1, None));
        assert_eq!([second.placement_seconds, second.copy_seconds, second.promotion_seconds], [11.0, 14.0, 15.0]);
        assert_eq!([timeline.is_missing(&polls[3]), second.is_missing(&polls[3])], [false, true]);
        assert_eq!((&*timeline.target, timeline.session_count, timeline.election), ("target", 2, None));
        assert_eq!(
            [timeline.eviction_seconds.unwrap(), timeline.placement_seconds, timeline.session_seconds],
            [1.0, 4.0, 6.0]
        );
        assert_eq!([timeline.copy_seconds, timeline.proof_seconds, timeline.promotion_seconds], [9.0, 10.0, 11.0]);
        Ok(())
    }
}
