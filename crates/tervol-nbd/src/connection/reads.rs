//! Starts a connection's reads and status queries in their order, once they have memory.
//!
//! A read has no payload, so it waits here and not in the socket, and the writes behind it proceed. It is unanswered meanwhile,
//! so the content at its later start is a valid result.

use std::collections::VecDeque;
use std::task::{Context, Poll};

use tokio::io::{AsyncRead, AsyncWrite};

use super::admission::MemoryWait;
use super::{MAX_CONNECTION_BYTES, Transmission, build_refusal};
use crate::Export;
use crate::memory::Direction;

#[derive(Default)]
pub(super) struct WaitingReads {
    /// Keys of `Transmission::in_flight`, oldest first.
    pub tags: VecDeque<usize>,
    memory_wait: MemoryWait,
}

impl<S: AsyncRead + AsyncWrite + Unpin, E: Export> Transmission<S, E> {
    pub(super) fn has_read_backlog(&self) -> bool {
        !self.waiting_reads.tags.is_empty() || self.memory_bytes[Direction::Read as usize] > MAX_CONNECTION_BYTES
    }

    pub(super) fn start_reads(&mut self, context: &mut Context<'_>) {
        while let Some(&tag) = self.waiting_reads.tags.front()
            && self.memory_bytes[Direction::Read as usize] <= MAX_CONNECTION_BYTES
        {
            let is_idle = self.get_request_count() == self.waiting_reads.tags.len();
            let request = &mut self.in_flight[tag];
            let (memory, byte_count) = (self.admission.get_memory(), request.header.get_memory_bytes());
            let Poll::Ready(reservation) =
                self.waiting_reads.memory_wait.poll_read_memory(context, memory, byte_count as u32, is_idle)
            else {
                return;
            };
            self.waiting_reads.tags.pop_front();
            request.reservation = reservation;
            self.memory_bytes[Direction::Read as usize] += byte_count;
            let command = request.header.build_repeated_command(self.parser.get_negotiated(), request.context_index);
            self.export.submit_command(tag, command.expect("a waiting read is no mutation"));
        }
    }

    pub(super) fn refuse_waiting_reads(&mut self) {
        for tag in std::mem::take(&mut self.waiting_reads).tags {
            self.replies.push_reply(self.in_flight.remove(tag).header, Err(build_refusal()), 0, None);
        }
    }
}
