//! Accessors for the predicates of proxy rules.

use tervol_harness::faults::Envelope;
use tervol_protocol::{
    BlockVersions, ControlCommand, ControlRequest, Fenced, GuestRequestBody, Message, Operation, PrimaryMessage,
    VolumeConfig,
};

pub fn find_base_chunk(envelope: &Envelope) -> Option<&BlockVersions> {
    match &envelope.message {
        Message::Primary(Fenced { body: PrimaryMessage::BaseChunk { versions, .. }, .. }) => Some(versions),
        _ => None,
    }
}

pub fn find_request(envelope: &Envelope) -> Option<&ControlRequest> {
    if let Message::ControlRequest(request) = &envelope.message { Some(request) } else { None }
}

pub fn is_promotion_request(envelope: &Envelope) -> bool {
    matches!(find_request(envelope), Some(ControlRequest::ProposeMembers(proposal)) if proposal.proof.is_some())
}

/// Returns the first config that a controller publishes in this message.
pub fn find_config(envelope: &Envelope) -> Option<&VolumeConfig> {
    let Message::ControlCommand(command) = &envelope.message else { return None };
    match &**command {
        ControlCommand::Volume(config) => Some(config),
        ControlCommand::Assignments { configs, .. } => configs.first(),
        _ => None,
    }
}

/// Returns a gateway's operation with its sequence number.
pub fn find_operation(envelope: &Envelope) -> Option<(u64, &Operation)> {
    let Message::GuestRequest(request) = &envelope.message else { return None };
    match &request.body {
        GuestRequestBody::Operation { sequence, operation } => Some((*sequence, operation)),
        _ => None,
    }
}
