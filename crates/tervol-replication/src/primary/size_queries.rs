//! Answers a gateway's query of the volume's size. A later primary may have resized the volume, so a query waits for a
//! probe, like a read.

use std::collections::VecDeque;

use tervol_protocol::{GatewayShard, GuestReplyBody, StreamId};

use super::stream;
use crate::Context;
use crate::local_state::LocalState;

/// Beyond it, the oldest query is dropped. A gateway repeats its newest one, whose answer covers the earlier ones.
const MAX_QUERY_COUNT: usize = 64;

pub(super) struct SizeQuery {
    pub gateway: GatewayShard,
    pub stream_id: StreamId,
    pub query_id: u64,
    /// The first probe that is sent after the query arrived.
    pub probe_sequence: u64,
}

#[derive(Default)]
pub(super) struct SizeQueries(VecDeque<SizeQuery>);

impl SizeQueries {
    pub fn push_query(&mut self, query: SizeQuery) {
        if self.0.len() == MAX_QUERY_COUNT {
            self.0.pop_front();
        }
        self.0.push_back(query);
    }

    pub fn send_replies(
        &mut self,
        local: &LocalState,
        context: &mut Context,
        committed_size_bytes: Option<u64>,
        confirmed_probe_sequence: u64,
    ) {
        while let Some(query) = self.0.pop_front_if(|query| query.probe_sequence <= confirmed_probe_sequence) {
            // Without a reply, the gateway repeats its query and asks the controllers, which decide on a pending resize.
            if let Some(size_bytes) = committed_size_bytes {
                let reply = GuestReplyBody::Size { query_id: query.query_id, size_bytes };
                stream::send_reply(context, query.gateway, local.config.volume_id, query.stream_id, reply);
            }
        }
    }
}
