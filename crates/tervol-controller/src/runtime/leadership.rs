//! The steps from a won Raft election to a leading core.

use std::time::{Duration, Instant};

use crate::ControllerCore;

#[derive(Clone, Copy)]
pub(super) enum Preparation {
    /// Once the first entry is applied, the state includes everything that earlier leaders committed.
    AwaitingFirstEntry,
    /// The entry at `index` is applied. A missing or old report of a peer does not show that the peer has restarted.
    AwaitingReports {
        index: u64,
        start_time: Instant,
    },
    LockingVolumes,
}

#[derive(Debug, PartialEq)]
pub(super) enum PreparationStep {
    LockVolumes,
    /// Unlike a Raft term, `index` is never shared by two periods of leadership.
    StartLeading {
        index: u64,
    },
}

impl Preparation {
    /// `answer_times` has the last answer of each voting peer. `written_index` is that of a write which has just been applied.
    pub fn poll_step(
        &mut self,
        timeout: Duration,
        core: &ControllerCore,
        answer_times: &[Option<Instant>],
        written_index: Option<u64>,
    ) -> Option<PreparationStep> {
        let (index, start_time) = match *self {
            Self::AwaitingFirstEntry => (written_index?, Instant::now()),
            Self::AwaitingReports { index, start_time } => (index, start_time),
            Self::LockingVolumes => return Some(PreparationStep::StartLeading { index: written_index? }),
        };
        *self = Self::AwaitingReports { index, start_time };
        let silent_count = match start_time.elapsed() < timeout {
            true => answer_times.iter().filter(|time| **time < Some(start_time)).count(),
            false => 0,
        };
        if !core.detect_cold_start(silent_count)? {
            return Some(PreparationStep::StartLeading { index });
        }
        *self = Self::LockingVolumes;
        Some(PreparationStep::LockVolumes)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::AuthorityReport;

    /// Returns an unlocked controller of three that has no current report of its peers, and an unlocked peer's report.
    fn create_unlocked_core() -> (ControllerCore, AuthorityReport) {
        let mut core = ControllerCore::new(Default::default(), Default::default());
        let report = AuthorityReport { position: core.get_state().get_position(), is_leader: true };
        core.set_peer_reports(vec![Some(report), None]);
        core.set_peer_reports(vec![None, None]);
        (core, report)
    }

    #[test]
    fn lock_no_volume_while_a_silent_peer_may_be_unlocked() {
        let (mut core, report) = create_unlocked_core();
        let mut preparation = Preparation::AwaitingFirstEntry;
        assert_eq!(preparation.poll_step(Duration::MAX, &core, &[None, None], Some(5)), None);
        let answer_time = Some(Instant::now());
        assert_eq!(preparation.poll_step(Duration::MAX, &core, &[answer_time, None], None), None);
        core.set_peer_reports(vec![None, Some(report)]);
        let step = preparation.poll_step(Duration::MAX, &core, &[answer_time; 2], None);
        assert_eq!(step, Some(PreparationStep::StartLeading { index: 5 }));
    }

    #[test]
    fn lock_volumes_after_locked_answers_or_the_timeout() {
        for (timeout, has_answers) in [(Duration::MAX, true), (Duration::ZERO, false)] {
            let (core, start_time) = (create_unlocked_core().0, Instant::now());
            let mut preparation = Preparation::AwaitingReports { index: 5, start_time };
            let mut poll_step =
                |index| preparation.poll_step(timeout, &core, &[has_answers.then_some(start_time); 2], index);
            assert_eq!([poll_step(None), poll_step(None)], [Some(PreparationStep::LockVolumes), None]);
            assert_eq!(poll_step(Some(6)), Some(PreparationStep::StartLeading { index: 6 }));
        }
    }
}
