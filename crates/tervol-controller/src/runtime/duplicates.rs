//! Drops repetitions before they cost the leader anything.
//!
//! Nodes repeat a request until they see its effect, and the core repeats a command that is not applied in time. The
//! further a leader falls behind, the more of both it would get. Dropping one is loss, which both tolerate.

use std::collections::HashSet;
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};

use serde::Serialize;
use tervol_protocol::{ControlRequest, Message};
use tervol_transport::NetworkEvent;

use crate::Command;

#[derive(Default)]
pub(super) struct DuplicateFilter {
    buffer: Vec<u8>,
    /// The hashes of the commands that were passed to Raft and are not yet applied.
    uncommitted: HashSet<u64>,
}

impl DuplicateFilter {
    fn compute_hash(&mut self, value: &impl Serialize) -> u64 {
        self.buffer.clear();
        postcard::to_io(value, &mut self.buffer).expect("requests and commands are serializable");
        BuildHasherDefault::<DefaultHasher>::default().hash_one(&self.buffer)
    }

    /// Keeps the last of each node's equal requests, and its last heartbeat.
    pub fn filter_events(&mut self, events: &mut Vec<NetworkEvent>) {
        let mut hashes = HashSet::new();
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
    use tervol_protocol::{NodeId, ServerId, VolumeId};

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
    fn drop_command_only_while_its_equal_is_uncommitted() {
        let mut filter = DuplicateFilter::default();
        let build_commands = |times: &[u64]| {
            Vec::from_iter(times.iter().map(|&unix_milliseconds| Command::SetClock { unix_milliseconds }))
        };
        let (mut first, mut second) = (build_commands(&[1, 2, 1]), build_commands(&[1, 2, 3]));
        let hashes = filter.filter_commands(&mut first);
        filter.release_commands(&hashes[..1]);
        filter.filter_commands(&mut second);
        assert_eq!((first, second), (build_commands(&[1, 2]), build_commands(&[1, 3])));
    }
}
