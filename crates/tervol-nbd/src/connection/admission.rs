//! Decides when a connection's next request has the memory to start.
//!
//! The requests that a dead client left in its socket must not start much later. So a connection with unanswered
//! requests tries again only after it has sent a reply. One without any waits, and then starts only that request.

use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, ready};
use std::time::Duration;

use tokio::time::{Instant, Sleep, sleep};

use crate::ExportMemory;
use crate::memory::{Reservation, needs_reservation};
use crate::request::Header;

/// A snapshot's request that has waited this long is split. So is one that finds no memory within this time after a split.
const SPLIT_TIMEOUT: Duration = Duration::from_secs(1);

pub(super) struct Admission {
    memory: Arc<ExportMemory>,
    is_read_only: bool,
    state: State,
    split_timer: Option<Pin<Box<Sleep>>>,
    last_split_time: Option<Instant>,
}

enum State {
    Open,
    AwaitingSend,
    AwaitingMemory(Pin<Box<dyn Future<Output = Reservation> + Send + Sync>>),
}

impl Admission {
    pub fn new(memory: Arc<ExportMemory>, is_read_only: bool) -> Self {
        memory.set_read_only(is_read_only);
        Self { memory, is_read_only, state: State::Open, split_timer: None, last_split_time: None }
    }

    pub fn is_waiting(&self) -> bool {
        !matches!(self.state, State::Open)
    }

    pub fn record_send(&mut self) {
        if let State::AwaitingSend = self.state {
            self.state = State::Open;
        }
    }

    /// For a request that [`Self::poll_admission`] has delayed. Ready if it must continue in parts that need no reservation.
    pub fn poll_split(&mut self, context: &mut Context<'_>) -> Poll<()> {
        let State::AwaitingMemory(_) = self.state else { return Poll::Pending };
        if self.last_split_time.is_none_or(|time| time.elapsed() > SPLIT_TIMEOUT) {
            ready!(self.split_timer.get_or_insert_with(|| Box::pin(sleep(SPLIT_TIMEOUT))).as_mut().poll(context));
        }
        self.last_split_time = Some(Instant::now());
        self.state = State::AwaitingSend;
        Poll::Ready(())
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
            if !needs_reservation(byte_count, is_idle) {
                return Poll::Ready(None);
            }
            if let Some(reservation) = self.memory.try_reserve_bytes(byte_count) {
                return Poll::Ready(Some(reservation));
            }
            self.split_timer = None;
            self.state = match is_idle {
                true => {
                    let future = self.memory.clone().reserve_bytes(byte_count, header.is_write(), self.is_read_only);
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
