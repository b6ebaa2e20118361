//! The flags of slow servers, and the events of throttled guests.

use std::time::Duration;

use minicbor::{Decode, Encode};
use serde::{Deserialize, Serialize};
use tervol_protocol::{DelayCause, ServerId, Throttle, VolumeId};

use super::Transaction;
use tervol_api::EventKind;

/// A mean delay of a server, and that of its peers at the same time.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, derive_more::Display, Encode, Decode)]
#[display("cause={cause} delay={delay:.1?} peer_delay={peer_delay:.1?}")]
pub struct SlowDelay {
    #[n(0)]
    pub cause: DelayCause,
    #[n(1)]
    pub delay: Duration,
    #[n(2)]
    pub peer_delay: Duration,
}

impl Transaction<'_> {
    pub(super) fn set_slow_flag(&mut self, server_id: ServerId, delay: Option<SlowDelay>) -> Option<()> {
        let server = self.state.servers.get_mut(&server_id).filter(|server| server.slow_flag != delay)?;
        server.slow_flag = delay;
        match delay {
            Some(delay) => self.log_event(EventKind::ServerSlow, None, Some(server_id), delay.to_string()),
            None => {
                self.log_event(EventKind::SlowFlagCleared, None, Some(server_id), "it may get replicas again".into())
            }
        };
        Some(())
    }

    pub(super) fn log_throttle(&mut self, volume_id: VolumeId, throttle: Throttle) -> Option<()> {
        let record = self.state.volumes.get(&volume_id)?;
        let name = record.config.name.clone();
        let server_id = record.find_server(throttle.replica_id);
        let detail = format!("requests wait for {}", throttle.cause);
        self.log_event(EventKind::GuestThrottled, Some(&name), server_id, detail);
        Some(())
    }
}
