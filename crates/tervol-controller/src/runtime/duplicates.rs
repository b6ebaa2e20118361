//! Drops repetitions before they cost the leader anything.
//!
//! Nodes repeat a request until they see its effect, and the core repeats a command that is not applied in time. The
//! further a leader falls behind, the more of both it would get. Dropping one is loss, which both tolerate.

use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};

use rustc_hash::FxHashSet;
use serde::Serialize;
use tervol_protocol::{ControlRequest, Message};
use tervol_transport::NetworkEvent;

use crate::Command;

#[derive(Default)]
pub(super) struct DuplicateFilter {
    buffer: Vec<u8>,
    /// The hashes of the commands that were passed to Raft and are not yet applied.
    uncommitted: FxHashSet<u64>,
}

/// A leader keeps a seal report until its election ends, and in a cold start most elections wait long for a server.
#[derive(Default)]
pub(super) struct SealReportFilter {
    /// The hashes of the reports that passed in this period and in the previous one.
    hashes: [FxHashSet<u64>; 2],
}

impl SealReportFilter {
    pub fn start_period(&mut self) {
        self.hashes = [FxHashSet::default(), std::mem::take(&mut self.hashes[0])];
    }

    pub fn filter_events(&mut self, events: &mut Vec<NetworkEvent>) {
        events.retain(|event| {
            let NetworkEvent::Message { source, message: Message::ControlRequest(request) } = event else {
                return true;
            };
            let ControlRequest::SealReport(report) = &**request else { return true };
            let hash = BuildHasherDefault::<DefaultHasher>::default().hash_one((source, report));
            !self.hashes[1].contains(&hash) && self.hashes[0].insert(hash)
        });
    }
}

impl DuplicateFilter {
    fn compute_hash(&mut self, value: &impl Serialize) -> u64 {
        self.buffer.clear();
        postcard::to_io(value, &mut self.buffer).expect("requests and commands are serializable");
        BuildHasherDefault::<DefaultHasher>::default().hash_one(&self.buffer)
    }

    /// Keeps the last of each node's equal requests, and its last heartbeat.
    pub fn filter_events(&mut self, events: &mut Vec<NetworkEvent>) {
        let mut hashes = FxHashSet::default();
        events.reverse();
        events.retain(|event| match event {
            NetworkEvent::Message { source, message: Message::ControlRequest(request) } => {
                let content = Some(request).filter(|request| !matches!(***request, ControlRequest::Heartbeat(_)));
                hashes.insert(self.compute_hash(&(source, content)))
            }
            _ => true,
        });
        events.reverse();
    }

    /// Drops the commands that equal an uncommitted one. The others count as uncommitted until their hashes, which
    /// this returns, are passed to [`Self::release_commands`].
    pub fn filter_commands(&mut self, commands: &mut Vec<Command>) -> Vec<u64> {
        let mut hashes = Vec::new();
        commands.retain(|command| {
            let hash = self.compute_hash(command);
            let is_new = self.uncommitted.insert(hash);
            hashes.extend(is_new.then_some(hash));
            is_new
        });
        hashes
    }

    pub fn release_commands(&mut self, hashes: &[u64]) {
        hashes.iter().for_each(|hash| _ = self.uncommitted.remove(hash));
    }
}

#[cfg(test)]
mod tests {
    use tervol_protocol::{BootId, Epoch, NodeId, Position, ReplicaId, SealReport, ServerId, VolumeId};

    use super::*;

    #[test]
    fn keep_last_of_equal_requests_of_one_node() {
        let build_event = |(server, volume)| NetworkEvent::Message {
            source: NodeId::Server(ServerId(server)),
            message: Message::ControlRequest(Box::new(ControlRequest::GetVolume { volume_id: VolumeId(volume) })),
        };
        let mut events = [(1, 1), (2, 1), (1, 2), (1, 1)].map(build_event).to_vec();
        DuplicateFilter::default().filter_events(&mut events);
        assert_eq!(events, [(2, 1), (1, 2), (1, 1)].map(build_event));
    }

    #[test]
    fn pass_repeated_seal_report_after_two_periods() {
        let report = SealReport {
            volume_id: VolumeId(1),
            replica_id: ReplicaId(2),
            boot_id: BootId(3),
            epoch: Epoch(4),
            position: Position::default(),
            is_confirmed: false,
            is_pinned: false,
        };
        let build_event = |report| NetworkEvent::Message {
            source: NodeId::Server(ServerId(1)),
            message: Message::ControlRequest(Box::new(ControlRequest::SealReport(report))),
        };
        let mut filter = SealReportFilter::default();
        for expected_count in [2, 0, 2] {
            let mut events = [report, report, SealReport { epoch: Epoch(5), ..report }].map(build_event).to_vec();
            filter.filter_events(&mut events);
            assert_eq!(events.len(), expected_count);
            filter.start_period();
        }
    }

    #[test]
    fn drop_command_only_while_its_equal_is_uncommitted() {
        let mut filter = DuplicateFilter::default();
        let build_commands = |times: &[u64]| {
            Vec::from_iter(times.iter().map(|&unix_milliseconds| Command::SetClock { unix_milliseconds }))
        };
        let mut first = build_commands(&[1, 2, 1]);
        let mut second = build_commands(&[1, 2, 3]);
        let hashes = filter.filter_commands(&mut first);
        filter.release_commands(&hashes[..1]);
        filter.filter_commands(&mut second);
        assert_eq!((first, second), (build_commands(&[1, 2]), build_commands(&[1, 3])));
    }
}
