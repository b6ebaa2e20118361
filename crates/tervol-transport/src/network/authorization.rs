//! Which messages each role may send.

use tervol_protocol::{ControlRequest, Message, NodeId, ServerId};

pub(crate) fn is_authorized(source: NodeId, message: &Message) -> bool {
    use ControlRequest::{
        Attach, Detach, GetVolume, ListSnapshots, ListVolumes, Register, SavedPosition, SuspectPrimary, TakeOver,
        UpdateWriter,
    };
    match (source, message) {
        (_, Message::Ping) | (NodeId::Server(_) | NodeId::Gateway(_) | NodeId::Controller, Message::Pong) => true,
        (NodeId::Server(_), Message::Echo { .. } | Message::EchoReply { .. }) => true,
        (NodeId::Server(_) | NodeId::GatewayShard(_), Message::PollHint { .. }) => true,
        (NodeId::Controller, Message::ControlCommand(_)) => true,
        (NodeId::GatewayShard(_), Message::GuestRequest(_) | Message::ReaderRequest(_)) => true,
        (NodeId::Gateway(_), Message::ControlRequest(request)) => {
            matches!(
                **request,
                SuspectPrimary { .. }
                    | ListSnapshots { .. }
                    | ListVolumes { .. }
                    | Attach { .. }
                    | Detach { .. }
                    | TakeOver { .. }
                    | SavedPosition { .. }
                    | UpdateWriter { .. }
                    | ControlRequest::GatewayReport(_)
                    | ControlRequest::Release(_)
                    | GetVolume { .. }
            )
        }
        (NodeId::Server(_), Message::GuestReply(_) | Message::Primary(_) | Message::Follower(_)) => true,
        (NodeId::Server(_), Message::Repair(_) | Message::ReaderReply(_)) => true,
        (NodeId::Server(server_id), Message::ControlRequest(request)) => match &**request {
            Register(registration) => ServerId::from_name(&registration.name) == server_id,
            request => !matches!(
                request,
                ListSnapshots { .. }
                    | ListVolumes { .. }
                    | Attach { .. }
                    | Detach { .. }
                    | TakeOver { .. }
                    | SavedPosition { .. }
                    | UpdateWriter { .. }
                    | ControlRequest::GatewayReport(_)
                    | ControlRequest::Release(_)
            ),
        },
        _ => false,
    }
}
