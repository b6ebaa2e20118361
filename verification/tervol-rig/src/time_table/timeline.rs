//! When each lost replica passed each phase, from the event log and the polls of the status.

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
    /// The server and the time of the election, if one preceded the eviction.
    pub election: Option<(String, f64)>,
    pub eviction_seconds: f64,
    pub placement_seconds: f64,
    /// The start of the first session.
    pub session_seconds: f64,
    pub copy_seconds: f64,
    pub proof_seconds: f64,
    pub promotion_seconds: f64,
    pub session_count: usize,
}

impl ReplicaTimeline {
    /// `eviction` removed the lost replica. `events` are those since the fault, and `polls` those of the rebuild.
    pub fn new(eviction: &Event, events: &[Event], polls: &[Poll], clock: &FaultClock) -> Result<Self> {
        let volume = eviction.volume.as_deref().context("the eviction has no volume")?;
        let filter_events =
            |kind: EventKind| events.iter().filter(move |event| event.kind == kind && event.volume == eviction.volume);
        // An evicted backup that catches up has sessions and a promotion too, but no placement.
        let filter_learner_events = |kind| {
            let is_placed =
                |event: &&Event| filter_events(EventKind::LearnerPlaced).any(|it| it.server == event.server);
            filter_events(kind).filter(is_placed)
        };
        let find_event = |kind| {
            let event = filter_learner_events(kind).next();
            event.with_context(|| format!("volume={volume} has no event of kind={kind:?} after the fault"))
        };
        let promotion = find_event(EventKind::Promotion)?;
        let election = filter_events(EventKind::PrimaryElected).find(|event| event.sequence < eviction.sequence);
        let proof_seconds = clock.get_event_seconds(promotion);
        // The polls after the last one that matches have seen the phase finished.
        let find_phase_end = |is_unfinished: &dyn Fn(&Poll) -> bool| {
            let index = polls.iter().rposition(is_unfinished).map_or(0, |index| index + 1);
            let poll = polls.get(index).with_context(|| format!("volume={volume} is degraded in the last poll"))?;
            anyhow::Ok(clock.get_poll_seconds(poll))
        };
        let is_copy_unfinished = |poll: &Poll| {
            let rebuild = poll.rebuilds.get(volume);
            rebuild.is_some_and(|it| it.as_ref().is_none_or(|it| matches!(&*it.phase, "starting" | "copying")))
        };
        let sessions = filter_learner_events(EventKind::SessionStarted);
        let last_session = polls.iter().rev().find_map(|poll| poll.rebuilds.get(volume)?.as_ref());
        Ok(Self {
            volume: volume.to_owned(),
            source: last_session.map_or("an unobserved source".into(), |rebuild| rebuild.source.clone()),
            target: promotion.server.clone().unwrap_or_default(),
            election: election.map(|event| (event.server.clone().unwrap_or_default(), clock.get_event_seconds(event))),
            eviction_seconds: clock.get_event_seconds(eviction),
            placement_seconds: clock.get_event_seconds(find_event(EventKind::LearnerPlaced)?),
            session_seconds: clock.get_event_seconds(find_event(EventKind::SessionStarted)?),
            copy_seconds: find_phase_end(&is_copy_unfinished)?.min(proof_seconds),
            proof_seconds,
            promotion_seconds: find_phase_end(&|poll| poll.rebuilds.contains_key(volume))?,
            session_count: sessions.filter(|event| event.sequence < promotion.sequence).count(),
        })
    }

    /// Returns what the rebuild waited for at `poll`, or `None` if it had no session then.
    pub fn describe_session(&self, poll: &Poll) -> Option<String> {
        let rebuild = poll.rebuilds.get(&self.volume)?.as_ref()?;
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
    fn ignore_other_volumes_and_returning_backups() -> Result<()> {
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
        ];
        let events = events.map(|(second, volume, kind, server)| {
            json!({
                "sequence": second, "revision": second, "unix_milliseconds": (100 + second) * 1000 - 1,
                "volume": volume, "kind": kind, "server": server, "detail": "",
            })
        });
        let events: Vec<Event> = serde_json::from_value(json!(events))?;
        let polls = [(8, Some("copying")), (9, Some("proving")), (11, None), (12, None)].map(|(second, phase)| {
            let rebuild = phase.map(|phase| RebuildSummary { phase: phase.into(), ..RebuildSummary::default() });
            Poll {
                time: clock.fault_time + Duration::from_secs(second),
                servers: [].into(),
                rebuilds: rebuild.into_iter().map(|rebuild| ("db".to_owned(), Some(rebuild))).collect(),
            }
        });
        let timeline = ReplicaTimeline::new(&events[0], &events, &polls, &clock)?;
        assert_eq!((&*timeline.target, timeline.session_count, timeline.election), ("target", 2, None));
        assert_eq!([timeline.eviction_seconds, timeline.placement_seconds, timeline.session_seconds], [1.0, 4.0, 6.0]);
        assert_eq!([timeline.copy_seconds, timeline.proof_seconds, timeline.promotion_seconds], [9.0, 10.0, 11.0]);
        Ok(())
    }
}
