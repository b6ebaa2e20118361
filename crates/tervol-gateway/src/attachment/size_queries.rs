//! Confirms the size of an attached volume with its primary, because the config of a resize may be late or lost.

use tervol_protocol::{GuestRequestBody, Timestamp};

use super::AttachedVolume;
use crate::outputs::Outputs;
use crate::{GuestEvent, QueryId};

pub(super) struct SizeQuery {
    query_id: QueryId,
    /// From then on the config's size is the answer, so that an unavailable volume still accepts connections.
    deadline: Timestamp,
}

impl AttachedVolume {
    /// Answered by [`GuestEvent::Listed`]. `query_id` must exceed the earlier ones.
    pub fn start_size_query(&mut self, now: Timestamp, query_id: QueryId, outputs: &mut Outputs) {
        self.size_queries.push_back(SizeQuery { query_id, deadline: now + self.timeouts.size_query_timeout });
        self.send_size_query(now, outputs);
    }

    pub(super) fn send_size_query(&mut self, now: Timestamp, outputs: &mut Outputs) {
        self.answer_size_queries(|query| query.deadline <= now, outputs);
        if let Some(query) = self.size_queries.back() {
            self.send_request(GuestRequestBody::GetSize { query_id: query.query_id.0 }, outputs);
        }
    }

    pub(super) fn handle_size(&mut self, query_id: QueryId, size_bytes: u64, outputs: &mut Outputs) {
        self.config.size_bytes = self.config.size_bytes.max(size_bytes);
        self.answer_size_queries(|query| query.query_id <= query_id, outputs);
    }

    pub(super) fn answer_size_queries(&mut self, is_due: impl Fn(&mut SizeQuery) -> bool, outputs: &mut Outputs) {
        while let Some(SizeQuery { query_id, .. }) = self.size_queries.pop_front_if(&is_due) {
            outputs.events.push_back(GuestEvent::Listed { query_id, result: Ok(vec![self.get_summary()]) });
        }
    }
}
