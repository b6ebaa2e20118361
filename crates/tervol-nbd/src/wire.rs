//! Limits, negotiated features and errors shared by both phases of the protocol.

use minicbor::{Decode, Encode};

use crate::context::MetaContext;

/// The protocol's limit on export names and error messages.
pub(crate) const MAX_STRING_BYTES: usize = 4096;

/// The outcome of the handshake.
#[derive(Clone, Debug, Default, PartialEq, Eq, Encode, Decode)]
pub(crate) struct Negotiated {
    #[n(0)]
    pub size_bytes: u64,
    #[n(1)]
    pub is_read_only: bool,
    #[n(2)]
    pub has_structured_replies: bool,
    /// The selected contexts. Their IDs count from 1.
    #[n(3)]
    pub contexts: Vec<MetaContext>,
}

/// A violation that has no error reply, so the connection is closed.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ProtocolError {
    #[error("client_flags={client_flags:#x} has an unknown bit")]
    UnknownClientFlags { client_flags: u32 },
    #[error("magic={magic:#x} does not equal expected_magic={expected_magic:#x}")]
    InvalidMagic { magic: u64, expected_magic: u64 },
    #[error("option={option} needs fixed newstyle negotiation, which the client did not request")]
    FixedNewstyleRequired { option: u32 },
    #[error("the export name of length={length} is too long or is not UTF-8")]
    InvalidExportName { length: u32 },
    #[error("the client selected an export without starting TLS")]
    TlsRequired,
    #[error("length={length} bytes followed the STARTTLS request before its reply")]
    DataAfterStartTls { length: usize },
}

pub(crate) fn truncate_message(message: &str) -> &[u8] {
    &message.as_bytes()[..message.floor_char_boundary(MAX_STRING_BYTES)]
}
