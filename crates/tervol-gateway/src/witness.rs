//! Confirms reads with a backup, the witness, in parallel with their request to the primary.
//!
//! An election that the primary has not sealed needs the seal of every other member. The primary checks that the
//! witness is one, so a witness that is still in the epoch after the read began shows that no later primary exists.

use std::collections::VecDeque;

use rustc_hash::FxHashMap;
use tervol_protocol::mutation::{self, Mutation};
use tervol_protocol::{NodeId, OperationError, OperationOutput, ReplicaId, Timestamp};

type Answer = (u64, Result<OperationOutput, OperationError>);

/// Lives for one stream.
pub(crate) struct Witness {
    pub replica_id: ReplicaId,
    pub node_id: NodeId,
    /// The probe that each unanswered read needs, by operation sequence.
    required_probes: FxHashMap<u64, u64>,
    /// Answers of the primary, with the probes that they wait for.
    held_answers: VecDeque<(u64, Answer)>,
    /// Since when an answer has waited without any confirmation.
    pub hold_time: Option<Timestamp>,
    required_probe: u64,
    sent_probe: u64,
    confirmed_probe: u64,
}

impl Witness {
    pub fn new(replica_id: ReplicaId, node_id: NodeId) -> Self {
        let (required_probes, held_answers, hold_time, required_probe, sent_probe, confirmed_probe) =
            Default::default();
        Self {
            replica_id,
            node_id,
            required_probes,
            held_answers,
            hold_time,
            required_probe,
            sent_probe,
            confirmed_probe,
        }
    }

    pub fn add_read(&mut self, sequence: u64) {
        self.required_probe = self.sent_probe + 1;
        self.required_probes.insert(sequence, self.required_probe);
    }

    /// Returns the probe to send now. One is in flight at a time.
    pub fn take_probe(&mut self) -> Option<u64> {
        let is_due = self.sent_probe == self.confirmed_probe && self.required_probe > self.sent_probe;
        self.sent_probe += u64::from(is_due);
        is_due.then_some(self.sent_probe)
    }

    /// Returns `answer` unless it must wait for a probe.
    pub fn filter_answer(&mut self, now: Timestamp, answer: Answer) -> Option<Answer> {
        let Some(probe) = self
            .required_probes
            .remove(&answer.0)
            .filter(|probe| *probe > self.confirmed_probe && !mutation::is_enabled(Mutation::SkipReadConfirmation))
        else {
            return Some(answer);
        };
        self.hold_time.get_or_insert(now);
        self.held_answers.push_back((probe, answer));
        None
    }

    /// Returns the answers that no longer wait.
    pub fn confirm_probe(&mut self, now: Timestamp, probe: u64) -> Vec<Answer> {
        self.confirmed_probe = self.confirmed_probe.max(probe.min(self.sent_probe));
        let (released, held): (VecDeque<_>, _) =
            self.held_answers.drain(..).partition(|it| it.0 <= self.confirmed_probe);
        self.held_answers = held;
        self.hold_time = (!self.held_answers.is_empty()).then_some(now);
        released.into_iter().map(|(_, answer)| answer).collect()
    }
}
