//! Carries the unfinished parts of mutations to the gateway's next process, which resends them as after a reset of the stream.
//!
//! Repeating a whole request instead could overwrite a later write that has followed one of its finished parts.

use std::collections::VecDeque;

use bytes::Bytes;
use minicbor::{Decode, Decoder, Encode, Encoder, decode, encode};
use tervol_protocol::{LineageId, Timestamp};

use super::{PendingRequest, RequestQueue};
use crate::outputs::Outputs;
use crate::part::split_request;
use crate::{ClientId, IoError, IoOutput, IoRequest};

#[derive(Default, Encode, Decode)]
pub(crate) struct SavedMutations {
    #[n(0)]
    requests: Vec<SavedRequest>,
    /// Each follows the parts for which it waits.
    #[n(1)]
    parts: Vec<SavedPart>,
}

#[derive(Encode, Decode)]
struct SavedRequest {
    #[n(0)]
    key: usize,
    /// An index of the saved clients. `None` if the client is released.
    #[n(1)]
    client_index: Option<usize>,
    #[n(2)]
    tag: u64,
    /// That of a finished part.
    #[n(3)]
    error: Option<IoError>,
}

#[derive(Encode, Decode)]
struct SavedPart {
    #[n(0)]
    offset: u64,
    #[n(1)]
    length: u64,
    #[n(2)]
    content: SavedContent,
    #[n(3)]
    request_key: usize,
    #[n(4)]
    covered_request_keys: Vec<usize>,
}

#[derive(Encode, Decode)]
enum SavedContent {
    #[n(0)]
    Data(#[cbor(n(0), encode_with = "encode_data", decode_with = "decode_data")] Bytes),
    #[n(1)]
    Zeros,
    #[n(2)]
    Hole,
}

fn encode_data<C, W: encode::Write>(
    data: &Bytes,
    encoder: &mut Encoder<W>,
    _: &mut C,
) -> Result<(), encode::Error<W::Error>> {
    encoder.bytes(data)?.ok()
}

fn decode_data<C>(decoder: &mut Decoder, _: &mut C) -> Result<Bytes, decode::Error> {
    decoder.bytes().map(Bytes::copy_from_slice)
}

impl RequestQueue {
    pub fn save_mutations(&self, client_ids: &[ClientId]) -> SavedMutations {
        let requests =
            self.requests.iter().filter(|(_, request)| request.is_mutation).map(|(key, request)| SavedRequest {
                key,
                client_index: client_ids.iter().position(|client_id| *client_id == request.client_id),
                tag: request.tag,
                error: request.result.as_ref().err().copied(),
            });
        let parts =
            self.sort_parts().into_iter().map(|key| &self.parts[key]).filter(|pending| pending.part.is_mutation());
        let parts = parts.map(|pending| SavedPart {
            offset: pending.part.range.start,
            length: pending.part.range.end - pending.part.range.start,
            content: match pending.part.find_data() {
                Some(data) => SavedContent::Data(data.clone()),
                None if pending.part.is_trim() => SavedContent::Hole,
                None => SavedContent::Zeros,
            },
            request_key: pending.request_key,
            covered_request_keys: pending.covered_request_keys.clone(),
        });
        SavedMutations { requests: requests.collect(), parts: parts.collect() }
    }

    /// Returns the keys of all parts in a topological order.
    fn sort_parts(&self) -> Vec<usize> {
        let mut sorted_predecessor_counts = vec![0; self.parts.capacity()];
        let mut unblocked_keys: VecDeque<_> = self.in_flight_parts.values().chain(&self.ready_parts).copied().collect();
        let mut sorted_keys = Vec::new();
        while let Some(key) = unblocked_keys.pop_front() {
            sorted_keys.push(key);
            for &successor in &self.parts[key].successors {
                sorted_predecessor_counts[successor] += 1;
                if sorted_predecessor_counts[successor] == self.parts[successor].predecessor_count {
                    unblocked_keys.push_back(successor);
                }
            }
        }
        assert_eq!(
            sorted_keys.len(),
            self.parts.len(),
            "a part is neither in flight, ready nor blocked by one that is"
        );
        sorted_keys
    }

    /// The queue must be empty. `client_ids` are the new IDs of the saved clients.
    pub fn restore_mutations(
        &mut self,
        saved: SavedMutations,
        client_ids: &[ClientId],
        lineage_id: LineageId,
        outputs: &mut Outputs,
    ) {
        let restore_request = |SavedRequest { key, client_index, tag, error }| {
            let request = PendingRequest {
                client_id: client_index.map_or(ClientId::RELEASED, |index| client_ids[index]),
                tag,
                is_mutation: true,
                is_orphaned: false,
                unfinished_part_count: 0,
                // Its latency is unknown, so it counts in no activity.
                kind: None,
                byte_count: 0,
                arrival_time: Timestamp::default(),
                result: error.map_or(Ok(IoOutput::Done), Err),
            };
            (key, request)
        };
        self.requests = saved.requests.into_iter().map(restore_request).collect();
        self.requests.iter().for_each(|(_, request)| *self.mutation_counts.entry(request.client_id).or_default() += 1);
        for SavedPart { offset, length, content, request_key, covered_request_keys } in saved.parts {
            let request = match content {
                SavedContent::Data(data) => IoRequest::Write { offset, data },
                SavedContent::Zeros => IoRequest::WriteZeros { offset, length },
                SavedContent::Hole => IoRequest::Trim { offset, length },
            };
            for part in split_request(&request, offset..offset + length, lineage_id) {
                let PendingRequest { client_id, unfinished_part_count, .. } = self.requests[request_key];
                let part_key = self.insert_part(part, client_id, request_key, unfinished_part_count, outputs);
                self.parts[part_key].covered_request_keys.clone_from(&covered_request_keys);
                for &key in covered_request_keys.iter().chain([&request_key]) {
                    self.requests[key].unfinished_part_count += 1;
                }
            }
        }
    }
}
