//! Ends a connection that stalls within a write's payload while others wait for that write's memory.
//!
//! A stall alone ends nothing, because a paused client must be able to continue.

use std::pin::Pin;
use std::task::Context;
use std::time::Duration;

use tokio::time::{Sleep, sleep};

use super::ConnectionError;
use crate::memory::Reservation;

/// It covers four TCP retransmissions.
const PAYLOAD_TIMEOUT: Duration = Duration::from_secs(4);

#[derive(Default)]
pub(super) struct PayloadTimer {
    /// Reads do not move it, so a stall is noticed after one to two timeouts.
    timer: Option<Pin<Box<Sleep>>>,
    /// Whether a byte has arrived since `timer` started.
    has_received: bool,
}

impl PayloadTimer {
    pub fn record_receipt(&mut self) {
        self.has_received = true;
    }

    /// Call it when the socket has no further byte of the payload for which `reservation` was made.
    pub fn check_stall(&mut self, context: &mut Context<'_>, reservation: &Reservation) -> Result<(), ConnectionError> {
        loop {
            if self.timer.is_none() {
                self.has_received = false;
            }
            let timer = self.timer.get_or_insert_with(|| Box::pin(sleep(PAYLOAD_TIMEOUT)));
            if timer.as_mut().poll(context).is_pending() {
                return Ok(());
            }
            if !self.has_received && reservation.has_waiters() {
                return Err(ConnectionError::PayloadTimeout { timeout: PAYLOAD_TIMEOUT });
            }
            self.timer = None;
        }
    }
}
