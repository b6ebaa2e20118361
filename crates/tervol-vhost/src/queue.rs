//! One queue as the frontend configures it: its ring, its two notifications, and whether it runs.

use std::io;
use std::os::fd::{BorrowedFd, OwnedFd, RawFd};
use std::task::Context;

use serde::{Deserialize, Serialize};

use crate::ConnectionError;
use crate::descriptors::{AdoptDescriptor, WatchedDescriptor, save_descriptor};
use crate::error::DriverError;
use crate::memory::SharedMemory;
use crate::request::{Failure, Request};
use crate::ring::{Ring, RingLayout};

#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub(crate) struct QueueSettings {
    /// Applies from the next start.
    pub layout: RingLayout,
    /// False at first, although the protocol says otherwise, because QEMU before 7.2 never enables a disk's queues.
    pub is_disabled: bool,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct QueueState {
    settings: QueueSettings,
    kick: Option<RawFd>,
    call: Option<RawFd>,
}

struct StartedQueue {
    ring: Ring,
    /// Never read: the registration is edge-triggered, so each write to the eventfd is an event.
    kick: WatchedDescriptor,
    /// Requests that were taken and are not finished.
    request_count: usize,
    is_stopping: bool,
    /// The driver has corrupted the ring. No request is taken until it resets the device.
    is_broken: bool,
}

impl StartedQueue {
    fn take_request(&mut self, memory: &SharedMemory, is_disabled: bool) -> Result<Option<Request>, DriverError> {
        let head_index = match self.ring.take_recovered_request() {
            None if !self.is_stopping && !is_disabled => self.ring.take_available_request(memory)?,
            head_index => head_index,
        };
        head_index.map(|head_index| Request::read_chain(memory, self.ring.get_layout(), head_index)).transpose()
    }

    fn break_on_error<T>(&mut self, result: Result<T, DriverError>) -> Option<T> {
        if let Err(error) = &result
            && !self.is_broken
        {
            tracing::warn!(%error, "stopped a queue until the guest resets the device");
            self.is_broken = true;
        }
        result.ok()
    }
}

#[derive(Default)]
pub(crate) struct Queue {
    pub settings: QueueSettings,
    started: Option<StartedQueue>,
    call: Option<OwnedFd>,
}

impl Queue {
    /// Starts the queue, unless it runs.
    pub fn set_kick(
        &mut self,
        kick: OwnedFd,
        has_event_index: bool,
        memory: &SharedMemory,
    ) -> Result<(), ConnectionError> {
        let kick = WatchedDescriptor::new(kick)?;
        if let Some(started) = &mut self.started {
            started.kick = kick;
            return Ok(());
        }
        let ring = memory.guard_access(|| Ring::start(self.settings.layout, has_event_index, memory))??;
        self.started = Some(StartedQueue { ring, kick, request_count: 0, is_stopping: false, is_broken: false });
        // An earlier process may have published entries without an interrupt.
        self.send_interrupt();
        Ok(())
    }

    pub fn set_call(&mut self, call: Option<OwnedFd>) -> io::Result<()> {
        if let Some(call) = &call {
            rustix::io::ioctl_fionbio(call, true)?;
        }
        self.call = call;
        if self.is_started() {
            self.send_interrupt();
        }
        Ok(())
    }

    pub fn is_started(&self) -> bool {
        self.started.is_some()
    }

    pub fn is_mapped(&self, memory: &SharedMemory) -> bool {
        self.started.as_ref().is_none_or(|started| started.ring.is_mapped(memory))
    }

    /// Takes no further request. Once all are answered, stops and returns the index at which the queue continues.
    pub fn try_stop(&mut self) -> Option<u16> {
        let Some(started) = &mut self.started else { return Some(0) };
        started.is_stopping = true;
        let is_drained = started.request_count == 0 && (started.ring.is_idle() || started.is_broken);
        self.started.take_if(|_| is_drained).map(|started| started.ring.get_used_index())
    }

    /// Makes the next kick wake the task. The caller must then call [`Self::take_request`].
    pub fn watch_kicks(&self, context: &mut Context<'_>) {
        let Some(started) = &self.started else { return };
        started.kick.take_events(context);
    }

    pub fn take_request(&mut self, memory: &SharedMemory) -> Option<Request> {
        let started = self.started.as_mut().filter(|started| !started.is_broken)?;
        let result = started.take_request(memory, self.settings.is_disabled);
        let request = started.break_on_error(result)??;
        started.request_count += 1;
        Some(request)
    }

    pub fn finish_request(
        &mut self,
        memory: &SharedMemory,
        request: Request,
        result: Result<&[bytes::Bytes], Failure>,
    ) {
        let started = self.started.as_mut().expect("a queue with requests does not stop");
        started.request_count -= 1;
        let result = request
            .write_answer(memory, result)
            .and_then(|written_bytes| started.ring.complete_request(memory, request.get_head_index(), written_bytes));
        started.break_on_error(result);
    }

    pub fn notify_driver(&mut self, memory: &SharedMemory) {
        let Some(started) = &mut self.started else { return };
        let result = started.ring.take_interrupt(memory);
        let is_interrupt_needed = started.break_on_error(result).unwrap_or(false);
        if is_interrupt_needed {
            self.send_interrupt();
        }
    }

    fn send_interrupt(&self) {
        if let Some(call) = &self.call {
            // The write fails only if an interrupt is pending, or if the frontend passed no eventfd.
            let _ = rustix::io::write(call, &1_u64.to_ne_bytes());
        }
    }

    pub fn save_state<'a>(&'a self, descriptors: &mut Vec<BorrowedFd<'a>>) -> QueueState {
        QueueState {
            settings: self.settings,
            kick: self.started.as_ref().map(|started| save_descriptor(&started.kick, descriptors)),
            call: self.call.as_ref().map(|call| save_descriptor(call, descriptors)),
        }
    }

    pub fn restore_state(
        state: QueueState,
        has_event_index: bool,
        memory: &SharedMemory,
        adopt_descriptor: AdoptDescriptor,
    ) -> Result<Self, ConnectionError> {
        let mut queue = Self { settings: state.settings, ..Self::default() };
        queue.set_call(state.call.map(adopt_descriptor).transpose()?)?;
        if let Some(kick) = state.kick {
            queue.set_kick(adopt_descriptor(kick)?, has_event_index, memory)?;
        }
        Ok(queue)
    }
}
