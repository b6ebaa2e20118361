//! Frees the memory of a client that receives no replies while other requests need memory.
//!
//! The data of its unsent replies is evicted, and read again when the client continues. The client has not received those
//! replies, so the later content is a valid result too.

use std::pin::Pin;
use std::task::{Context, Poll};
use std::time::Duration;

use tokio::io::{AsyncRead, AsyncWrite};
use tokio::time::{Sleep, sleep};

use super::admission::MemoryWait;
use super::{ConnectionError, MAX_CONNECTION_REQUESTS, Transmission};
use crate::memory::Reservation;
use crate::{Command, CommandError, CommandOutput, CommandResult, Export};

/// A client that receives no byte for this time counts as stopped.
const SEND_TIMEOUT: Duration = Duration::from_millis(500);
/// The tag of the read of an evicted segment. No request has it.
pub(super) const REREAD_TAG: usize = MAX_CONNECTION_REQUESTS;

#[derive(Default)]
pub(super) struct Eviction {
    stall: Option<Stall>,
    is_rereading: bool,
    memory_wait: MemoryWait,
    /// That of the reread in flight.
    reservation: Option<Reservation>,
    reread_error: Option<CommandError>,
}

/// A timer, and the counters at its start.
struct Stall {
    timer: Pin<Box<Sleep>>,
    sent_bytes: u64,
    memory_wait_count: u64,
}

impl<S: AsyncRead + AsyncWrite + Unpin, E: Export> Transmission<S, E> {
    /// Call it after each attempt to send.
    pub(super) fn poll_eviction(&mut self, context: &mut Context<'_>) -> Result<(), ConnectionError> {
        if !self.replies.has_unsent_bytes() {
            return self.reread_next_segment(context);
        }
        let memory = self.admission.get_memory();
        loop {
            let (sent_bytes, memory_wait_count) = (self.replies.get_sent_bytes(), memory.get_wait_count());
            let start_stall = || Stall { timer: Box::pin(sleep(SEND_TIMEOUT)), sent_bytes, memory_wait_count };
            let stall = self.eviction.stall.get_or_insert_with(start_stall);
            if stall.timer.as_mut().poll(context).is_pending() {
                return Ok(());
            }
            if stall.sent_bytes == sent_bytes
                && (stall.memory_wait_count != memory_wait_count || self.replies.has_memory_waiters())
            {
                self.replies.evict_data(memory);
            }
            self.eviction.stall = None;
        }
    }

    /// Reads one segment at a time.
    fn reread_next_segment(&mut self, context: &mut Context<'_>) -> Result<(), ConnectionError> {
        let Some((offset, length)) = self.replies.find_evicted_front() else { return Ok(()) };
        // The reply's header has reported success, so the protocol requires a disconnection.
        if let Some(CommandError { message, .. }) = self.eviction.reread_error.clone() {
            if self.must_stay_open() {
                return Ok(());
            }
            self.export.mark_client_unreachable();
            return Err(ConnectionError::Reread { offset, message });
        }
        if self.eviction.is_rereading {
            return Ok(());
        }
        let memory = self.admission.get_memory();
        let Poll::Ready(reservation) = self.eviction.memory_wait.poll_read_memory(context, memory, length, true) else {
            // The later replies may hold the memory that this segment needs, and they cannot be sent before it.
            self.replies.evict_data(memory);
            return Ok(());
        };
        (self.eviction.is_rereading, self.eviction.reservation) = (true, reservation);
        self.export.submit_command(REREAD_TAG, Command::Read { offset, length });
        Ok(())
    }

    pub(super) fn complete_reread(&mut self, result: CommandResult) {
        self.eviction.is_rereading = false;
        let reservation = self.eviction.reservation.take();
        let result = result.and_then(|output| match output {
            CommandOutput::Data(segments) => self.replies.refill_front(segments, reservation),
            output => unreachable!("a read has output={output:?}"),
        });
        self.eviction.reread_error = result.or_else(|error| self.replies.fail_front(error)).err();
    }
}
