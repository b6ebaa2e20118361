//! The data path: moves requests from the queues to the export, and their results back.

use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, ready};

use bytes::Bytes;
use slab::Slab;
use tervol_nbd::{
    BATCH_BYTES, Command, CommandOutput, Export, ExportMemory, MAX_CONNECTION_REQUESTS, Reservation, needs_reservation,
    yield_task,
};
use virtio_bindings::virtio_blk::VIRTIO_BLK_ID_BYTES;

use crate::fault_guard;
use crate::memory::SharedMemory;
use crate::queue::Queue;
use crate::request::{Failure, Operation, Request};

/// What each request counts toward `BATCH_BYTES` at least, so that a stream of empty ones also yields the thread.
const MIN_REQUEST_COST_BYTES: u32 = 4096;

struct StartedRequest {
    queue_index: usize,
    request: Request,
    /// Of a read. The data of a write holds its own.
    _reservation: Option<Reservation>,
}

struct ParsedRequest {
    queue_index: usize,
    request: Request,
    operation: Operation,
}

struct WaitingRequest {
    parsed: ParsedRequest,
    reservation: Pin<Box<dyn Future<Output = Reservation> + Send + Sync>>,
}

pub(crate) struct Device<E> {
    export: E,
    export_memory: Arc<ExportMemory>,
    serial: Bytes,
    /// The keys are the commands' tags.
    started_requests: Slab<StartedRequest>,
    /// While a request waits for memory, all later ones stay in their queues.
    waiting_request: Option<WaitingRequest>,
    /// The queues are served round-robin.
    next_queue_index: usize,
}

impl<E: Export> Device<E> {
    pub fn new(export: E, export_name: &str) -> Self {
        Self {
            export_memory: export.get_memory(),
            export,
            serial: export_name.bytes().chain(std::iter::repeat(0)).take(VIRTIO_BLK_ID_BYTES as usize).collect(),
            started_requests: Slab::new(),
            waiting_request: None,
            next_queue_index: 0,
        }
    }

    pub fn get_export(&self) -> &E {
        &self.export
    }

    pub fn serve_queues(&mut self, context: &mut Context<'_>, queues: &mut [Queue], memory: &SharedMemory) {
        while let Poll::Ready((tag, result)) = self.export.poll_completion(context) {
            let started = self.started_requests.remove(tag);
            let result = match &result {
                Ok(CommandOutput::Data(segments)) => Ok(segments.as_slice()),
                Ok(_) => Ok([].as_slice()),
                Err(_) => Err(Failure::Io),
            };
            queues[started.queue_index].finish_request(memory, started.request, result);
        }
        for queue in queues.iter_mut() {
            queue.notify_driver(memory);
            queue.watch_kicks(context);
        }
        let _ = self.poll_start_requests(context, queues, memory);
        queues.iter_mut().for_each(|queue| queue.notify_driver(memory));
    }

    /// Ready if the queues are empty.
    fn poll_start_requests(
        &mut self,
        context: &mut Context<'_>,
        queues: &mut [Queue],
        memory: &SharedMemory,
    ) -> Poll<()> {
        let mut batch_bytes = 0;
        let mut empty_queue_count = 0;
        while empty_queue_count < queues.len() {
            ready!(self.poll_waiting_request(context, queues, memory));
            if self.started_requests.len() >= MAX_CONNECTION_REQUESTS {
                return Poll::Pending;
            }
            if batch_bytes >= BATCH_BYTES {
                yield_task(context);
                return Poll::Pending;
            }
            let queue_index = self.next_queue_index;
            self.next_queue_index = (queue_index + 1) % queues.len();
            let Some(request) = queues[queue_index].take_request(memory) else {
                empty_queue_count += 1;
                continue;
            };
            empty_queue_count = 0;
            let operation = request.parse_operation(memory, self.export.is_read_only());
            batch_bytes +=
                operation.as_ref().map_or(0, Operation::get_memory_bytes).max(MIN_REQUEST_COST_BYTES) as usize;
            match operation {
                Ok(operation) => self.admit_request(queues, memory, ParsedRequest { queue_index, request, operation }),
                Err(failure) => queues[queue_index].finish_request(memory, request, Err(failure)),
            }
        }
        Poll::Ready(())
    }

    fn admit_request(&mut self, queues: &mut [Queue], memory: &SharedMemory, parsed: ParsedRequest) {
        let byte_count = parsed.operation.get_memory_bytes();
        if !needs_reservation(byte_count, self.started_requests.is_empty()) {
            return self.start_request(queues, memory, parsed, None);
        }
        let reservation = self.export_memory.try_reserve_bytes(byte_count);
        if reservation.is_some() {
            return self.start_request(queues, memory, parsed, reservation);
        }
        // Unlike a write in a socket, this one ends with its frontend. So new connections need not wait for it.
        let reservation = Box::pin(self.export_memory.clone().reserve_bytes(byte_count, false));
        self.waiting_request = Some(WaitingRequest { parsed, reservation });
    }

    fn poll_waiting_request(
        &mut self,
        context: &mut Context<'_>,
        queues: &mut [Queue],
        memory: &SharedMemory,
    ) -> Poll<()> {
        let Some(waiting) = &mut self.waiting_request else { return Poll::Ready(()) };
        let reservation = ready!(waiting.reservation.as_mut().poll(context));
        let waiting = self.waiting_request.take().expect("a request was waiting");
        self.start_request(queues, memory, waiting.parsed, Some(reservation));
        Poll::Ready(())
    }

    fn start_request(
        &mut self,
        queues: &mut [Queue],
        memory: &SharedMemory,
        ParsedRequest { queue_index, request, operation }: ParsedRequest,
        mut reservation: Option<Reservation>,
    ) {
        let queue = &mut queues[queue_index];
        let command = match operation {
            Operation::GetSerial => {
                return queue.finish_request(memory, request, Ok(std::slice::from_ref(&self.serial)));
            }
            Operation::Write { offset, length } => request
                .copy_write_data(memory, length)
                .map(|data| Command::Write { offset, data: Reservation::attach_to_data(reservation.take(), data) }),
            Operation::Command(command) => Ok(command),
        };
        match command {
            Ok(command) if !fault_guard::has_faulted() => {
                let started = StartedRequest { queue_index, request, _reservation: reservation };
                self.export.submit_command(self.started_requests.insert(started), command);
            }
            _ => queue.finish_request(memory, request, Err(Failure::Io)),
        }
    }
}
