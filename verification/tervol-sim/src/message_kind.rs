//! Classifies messages, so that rules and faults can target one protocol step.

use tervol_protocol::{
    ControlCommand, ControlRequest, DigestScope, FollowerMessage, GuestReplyBody, GuestRequestBody, Message, Operation,
    OperationOutput, PrimaryMessage, RecordBody,
};

#[derive(Clone, Copy, Debug, PartialEq, Eq, strum::VariantArray)]
pub enum MessageKind {
    GuestOpen,
    GuestRead,
    /// A write or a trim.
    GuestWrite,
    GuestSaved,
    MatchLog,
    /// An append with records, none of which is the barrier.
    Append,
    /// An append with the digest record that ends a proof.
    Barrier,
    /// A heartbeat or a read probe.
    EmptyAppend,
    Acknowledgment,
    StartRebuild,
    RebuildStarted,
    BaseChunk,
    BaseChunkWritten,
    Digest,
    Verified,
    CompleteRebuild,
    RebuildCompleted,
    Repair,
    Register,
    SealReport,
    PromotionProposal,
    EvictionProposal,
    HandoverReady,
    SnapshotReport,
    /// A request or its reply.
    SnapshotRead,
    HedgedRead,
    HedgedBlocks,
    /// A config of one volume, or all configs of a server.
    Config,
    // Random faults do not target the last two.
    Attach,
    Other,
}

impl MessageKind {
    pub fn classify_message(message: &Message) -> Self {
        match message {
            Message::GuestRequest(request) => match &request.body {
                GuestRequestBody::Open { .. } => Self::GuestOpen,
                GuestRequestBody::Operation { operation: Operation::Write { .. } | Operation::Trim { .. }, .. } => {
                    Self::GuestWrite
                }
                GuestRequestBody::Operation { .. } => Self::GuestRead,
                _ => Self::Other,
            },
            Message::GuestReply(reply) => match reply.body {
                GuestReplyBody::Completed { result: Ok(OperationOutput::Saved(_)), .. } => Self::GuestSaved,
                _ => Self::Other,
            },
            Message::Primary(fenced) => match &fenced.body {
                PrimaryMessage::MatchLog { .. } => Self::MatchLog,
                PrimaryMessage::Append(append) if append.records.is_empty() => Self::EmptyAppend,
                PrimaryMessage::Append(append) => {
                    let mut bodies = append.records.iter().map(|record| &record.body);
                    match bodies.any(|body| {
                        matches!(body, RecordBody::Digest { scope: DigestScope::Barrier | DigestScope::TableScan, .. })
                    }) {
                        true => Self::Barrier,
                        false => Self::Append,
                    }
                }
                PrimaryMessage::StartRebuild(_) => Self::StartRebuild,
                PrimaryMessage::BaseChunk { .. } => Self::BaseChunk,
                PrimaryMessage::ServeBase(_)
                | PrimaryMessage::StopBase { .. }
                | PrimaryMessage::Copied { .. }
                | PrimaryMessage::HoldRegions(_)
                | PrimaryMessage::CommitLog { .. } => Self::Other,
                PrimaryMessage::HedgedRead(_) => Self::HedgedRead,
                PrimaryMessage::Verified { .. } => Self::Verified,
                PrimaryMessage::CompleteRebuild => Self::CompleteRebuild,
            },
            Message::Follower(fenced) => match fenced.body {
                FollowerMessage::Acknowledge(_) => Self::Acknowledgment,
                FollowerMessage::RebuildStarted { .. } => Self::RebuildStarted,
                FollowerMessage::BaseChunkReceived { .. }
                | FollowerMessage::BaseChunkWritten { .. }
                | FollowerMessage::QuotaDelay(_) => Self::BaseChunkWritten,
                FollowerMessage::HedgedBlocks { .. } => Self::HedgedBlocks,
                FollowerMessage::Digest { .. } => Self::Digest,
                FollowerMessage::RebuildCompleted => Self::RebuildCompleted,
                _ => Self::Other,
            },
            Message::ReaderRequest(_) | Message::ReaderReply(_) => Self::SnapshotRead,
            Message::Repair(_) => Self::Repair,
            Message::Ping | Message::Pong | Message::Echo { .. } | Message::EchoReply { .. } => Self::Other,
            Message::PollHint { .. } => Self::Other,
            Message::ControlRequest(request) => match &**request {
                ControlRequest::Register(_) => Self::Register,
                ControlRequest::SealReport(_) => Self::SealReport,
                ControlRequest::ProposeMembers(proposal) if proposal.proof.is_some() => Self::PromotionProposal,
                ControlRequest::ProposeMembers(_) => Self::EvictionProposal,
                ControlRequest::HandoverReady { .. } => Self::HandoverReady,
                ControlRequest::SnapshotReport(_) => Self::SnapshotReport,
                ControlRequest::Attach { .. } => Self::Attach,
                _ => Self::Other,
            },
            Message::ControlCommand(command) => match **command {
                ControlCommand::Volume(_) | ControlCommand::Assignments { .. } => Self::Config,
                _ => Self::Other,
            },
        }
    }
}
