//! The postcard encodings of the state.

mod version_2;

use std::io;

use serde::de::DeserializeOwned;

use self::version_2::ClusterStateV2;
use crate::state::ClusterState;

const STATE_VERSION: u8 = 5;
/// The `TimelineChecks` of a controller recovery follow a state of `STATE_VERSION`.
const TIMELINE_CHECKS_VERSION: u8 = 6;

fn decode_exact<T: DeserializeOwned>(bytes: &[u8]) -> io::Result<T> {
    match postcard::take_from_bytes(bytes).map_err(io::Error::other)? {
        (value, []) => Ok(value),
        (_, remainder) => Err(io::Error::other(format!("{} bytes follow the snapshot's state", remainder.len()))),
    }
}

impl ClusterState {
    pub fn decode_snapshot(bytes: &[u8]) -> io::Result<Self> {
        let state = match bytes {
            // Format 2 has no prefix, and starts with the `Option` tag of `cluster_id`.
            [] | [0 | 1, ..] => decode_exact::<ClusterStateV2>(bytes)?.into(),
            [STATE_VERSION, body @ ..] => decode_exact(body)?,
            [TIMELINE_CHECKS_VERSION, body @ ..] => {
                let (state, checks) = decode_exact(body)?;
                Self::with_timeline_checks(state, checks)
            }
            [version, ..] => {
                return Err(io::Error::other(format!("the snapshot's format_version={version} is not supported")));
            }
        };
        Ok(state.upgrade_format())
    }

    pub fn encode_snapshot(&self) -> Vec<u8> {
        let bytes = match self.get_timeline_checks() {
            Some(checks) => postcard::to_stdvec(&(TIMELINE_CHECKS_VERSION, self, checks)),
            None => postcard::to_stdvec(&(STATE_VERSION, self)),
        };
        bytes.expect("encoding to memory succeeds")
    }
}
