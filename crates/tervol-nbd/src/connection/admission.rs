//! Decides when a connection's next request may leave its socket. A mutation needs its memory for that.
//!
//! The requests that a dead client left in its socket must not start much later. So a connection with unanswered
//! requests tries again only after it has sent a reply. One without any waits, and then starts only that request.

use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, ready};

use crate::ExportMemory;
use crate::memory::{Direction, Reservation, needs_reservation};
use crate::request::Header;

type ReservationFuture = Pin<Box<dyn Future<Output = Reservation> + Send + Sync>>;

/// One read's position among the waiters for memory.
#[derive(Default)]
pub(super) struct MemoryWait {
    future: Option<ReservationFuture>,
}

impl MemoryWait {
    /// After `Pending`, the next call must have the same `byte_count`. `is_idle` is as in [`needs_reservation`].
    pub fn poll_read_memory(
        &mut self,
        context: &mut Context<'_>,
        memory: &Arc<ExportMemory>,
        byte_count: u32,
        is_idle: bool,
    ) -> Poll<Option<Reservation>> {
        if !needs_reservation(byte_count, is_idle) {
            self.future = None;
            return Poll::Ready(None);
        }
        if self.future.is_none()
            && let Some(reservation) = memory.try_reserve_bytes(Direction::Read, byte_count)
        {
            return Poll::Ready(Some(reservation));
        }
        let start_wait = || Box::pin(memory.clone().reserve_bytes(Direction::Read, byte_count, false)) as _;
        let reservation = ready!(self.future.get_or_insert_with(start_wait).as_mut().poll(context));
        self.future = None;
        Poll::Ready(Some(reservation))
    }
}

pub(super) struct Admission {
    memory: Arc<ExportMemory>,
    state: State,
}

enum State {
    Open,
    AwaitingSend,
    AwaitingMemory(ReservationFuture),
}

impl Admission {
    pub fn new(memory: Arc<ExportMemory>) -> Self {
        Self { memory, state: State::Open }
    }

    pub fn get_memory(&self) -> &Arc<ExportMemory> {
        &self.memory
    }

    pub fn is_waiting(&self) -> bool {
        !matches!(self.state, State::Open)
    }

    pub fn cancel_wait(&mut self) {
        self.state = State::Open;
    }

    pub fn record_send(&mut self) {
        if let State::AwaitingSend = self.state {
            self.state = State::Open;
        }
    }

    /// `is_idle` means that the connection has no unanswered request.
    pub fn poll_admission(
        &mut self,
        context: &mut Context<'_>,
        header: Header,
        is_idle: bool,
    ) -> Poll<Option<Reservation>> {
        let byte_count = header.get_memory_bytes() as u32;
        if let State::Open = self.state {
            if !header.is_mutation() || !needs_reservation(byte_count, is_idle) {
                return Poll::Ready(None);
            }
            if let Some(reservation) = self.memory.try_reserve_bytes(Direction::Write, byte_count) {
                return Poll::Ready(Some(reservation));
            }
            self.state = match is_idle {
                true => {
                    let future = self.memory.clone().reserve_bytes(Direction::Write, byte_count, header.is_write());
                    State::AwaitingMemory(Box::pin(future))
                }
                false => State::AwaitingSend,
            };
        }
        let State::AwaitingMemory(future) = &mut self.state else { return Poll::Pending };
        let reservation = ready!(future.as_mut().poll(context));
        self.state = State::AwaitingSend;
        Poll::Ready(Some(reservation))
    }
}
