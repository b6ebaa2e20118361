//! Confirms the size of an attached volume with its primary, or else with the controller, because the config of a resize
//! may be late or lost.

use tervol_protocol::{ControlRequest, GuestRequestBody, Timestamp};

use super::AttachedVolume;
use crate::outputs::Outputs;
use crate::{ControlError, GuestEvent, QueryId};

pub(crate) struct SizeQuery {
    pub query_id: QueryId,
    pub start_time: Timestamp,
}

impl AttachedVolume {
    /// Answered by [`GuestEvent::Listed`]. `query_id` must exceed the earlier ones.
    pub fn start_size_query(&mut self, now: Timestamp, query_id: QueryId, outputs: &mut Outputs) {
        self.size_queries.push_back(SizeQuery { query_id, start_time: now });
        self.send_size_query(now, outputs);
    }

    pub(super) fn send_size_query(&mut self, now: Timestamp, outputs: &mut Outputs) {
        let timeout = self.timeouts.control_timeout;
        while let Some(query) = self.size_queries.pop_front_if(|query| now >= query.start_time + timeout) {
            let result = Err(ControlError::SizeUnconfirmed { name: self.config.name.to_string(), timeout });
            outputs.events.push_back(GuestEvent::Listed { query_id: query.query_id, result });
        }
        let Some((oldest, newest)) = self.size_queries.front().zip(self.size_queries.back()) else { return };
        let QueryId(query_id) = newest.query_id;
        self.send_request(GuestRequestBody::GetSize { query_id }, outputs);
        if now >= oldest.start_time + self.timeouts.size_query_timeout {
            outputs.send_control(ControlRequest::ListVolumes {
                request_id: query_id,
                name: Some(self.config.name.to_string()),
            });
        }
    }

    pub fn has_size_query(&self, query_id: QueryId) -> bool {
        self.size_queries.iter().any(|query| query.query_id == query_id)
    }

    /// A listing identifies the volume only by its name, so it confirms the config's size but cannot change it.
    pub fn handle_listed_size(&mut self, query_id: QueryId, size_bytes: u64, outputs: &mut Outputs) {
        if size_bytes == self.config.size_bytes {
            self.handle_size(query_id, size_bytes, outputs);
        } else {
            self.is_config_stale = true;
        }
    }

    /// Answers `query_id` and all earlier queries.
    pub(super) fn handle_size(&mut self, query_id: QueryId, size_bytes: u64, outputs: &mut Outputs) {
        self.config.size_bytes = self.config.size_bytes.max(size_bytes);
        while let Some(query) = self.size_queries.pop_front_if(|query| query.query_id <= query_id) {
            outputs
                .events
                .push_back(GuestEvent::Listed { query_id: query.query_id, result: Ok(vec![self.get_summary()]) });
        }
    }

    pub fn drain_size_queries(&mut self) -> impl Iterator<Item = SizeQuery> {
        self.size_queries.drain(..)
    }
}
