//! A follower's side of the link to its primary.

use tervol_protocol::{Fenced, FollowerMessage, Lane, Message, NodeId, ServerId, Session};

use crate::Context;
use crate::local_state::LocalState;

/// The sender of accepted messages, and the session that replies to it carry.
#[derive(Clone, Copy)]
pub(crate) struct Upstream {
    pub server_id: ServerId,
    pub session: Session,
}

impl Upstream {
    pub fn send(&self, local: &LocalState, context: &mut Context, body: FollowerMessage) {
        let volume_id = local.header.volume_id;
        let replica_id = local.replica_id;
        let message = Message::Follower(Fenced { volume_id, replica_id, session: self.session, body });
        context.io.send_message(NodeId::Server(self.server_id), Lane::Foreground, message);
    }
}
