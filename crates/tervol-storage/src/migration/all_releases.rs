//! The decoders of `tervol-migrate`.

use super::metadata::{HeaderV1, HeaderV5};
use super::{FrameDecoders, manifest, wal};
use crate::error::FormatError;
use crate::frame::{FormatVersion, decode_compact};
use crate::manifest::Manifest;
use crate::wal::WalBatch;

impl FrameDecoders {
    pub const ALL_RELEASES: Self = Self { decode_manifest, decode_wal_batch };
}

pub(super) fn decode_manifest(version: FormatVersion, body: &[u8]) -> Result<Manifest, FormatError> {
    match version {
        FormatVersion::V1 => decode_compact(body).map(manifest::convert_version_1),
        FormatVersion::V5 => decode_compact(body).map(manifest::convert_version_5),
        _ => Manifest::decode_body(version, body),
    }
}

pub(super) fn decode_wal_batch(version: FormatVersion, body: &[u8]) -> Result<WalBatch, FormatError> {
    match version {
        FormatVersion::V1 => decode_compact::<wal::WalBatch<HeaderV1>>(body).map(Into::into),
        FormatVersion::V5 => decode_compact::<wal::WalBatch<HeaderV5>>(body).map(Into::into),
        _ => super::decode_current_batch(version, body),
    }
}
