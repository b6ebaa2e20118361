//! One frontend's connection: serves its requests and its queues, and tells it of a resize.

mod requests;

use std::future::poll_fn;
use std::io;
use std::os::fd::{BorrowedFd, OwnedFd, RawFd};
use std::pin::Pin;
use std::task::{Context, Poll};
use std::time::Duration;

use serde::{Deserialize, Serialize};
use tervol_nbd::Export;
use tokio::time::{Instant, Sleep};
use vhost::vhost_user::message::{BackendReq, VhostUserHeaderFlag};
use virtio_bindings::virtio_ring::VIRTIO_RING_F_EVENT_IDX;

use self::requests::Outcome;
use crate::ConnectionError;
use crate::channel::{Channel, ChannelState, send_message};
use crate::descriptors::{AdoptDescriptor, save_descriptor};
use crate::device::Device;
use crate::memory::{MemoryState, SharedMemory};
use crate::queue::{Queue, QueueState};

/// Counts from the last request, because QEMU fails if it is told of a resize while it starts or stops the device.
const SIZE_CHECK_INTERVAL: Duration = Duration::from_millis(500);

/// What another process needs, besides the export and the descriptors, to continue a connection.
#[derive(Serialize, Deserialize)]
pub struct ConnectionState {
    export_name: String,
    channel: ChannelState,
    memory: MemoryState,
    queues: Vec<QueueState>,
    features: u64,
    notification_socket: Option<RawFd>,
    reported_size_bytes: Option<u64>,
}

pub struct Connection<E> {
    export_name: String,
    channel: Channel,
    device: Device<E>,
    memory: SharedMemory,
    queues: Vec<Queue>,
    /// False while the frontend replaces a region that holds a ring.
    are_queues_mapped: bool,
    /// Those that the driver has accepted.
    features: u64,
    /// For requests to the frontend.
    notification_socket: Option<OwnedFd>,
    /// `None` after a reconnect, because QEMU then keeps the size that it has read from an earlier process.
    reported_size_bytes: Option<u64>,
    size_check_timer: Pin<Box<Sleep>>,
}

impl<E: Export> Connection<E> {
    /// `export_name` becomes the disk's serial number. The connection must be served on the export's runtime.
    pub fn new(socket: OwnedFd, export: E, export_name: String) -> io::Result<Self> {
        let runtime = export.get_runtime();
        let _runtime_guard = runtime.enter();
        Ok(Self::with_channel(Channel::new(socket)?, export, export_name))
    }

    fn with_channel(channel: Channel, export: E, export_name: String) -> Self {
        Self {
            channel,
            device: Device::new(export, &export_name),
            export_name,
            memory: SharedMemory::default(),
            queues: Vec::new(),
            are_queues_mapped: true,
            features: 0,
            notification_socket: None,
            reported_size_bytes: None,
            size_check_timer: Box::pin(tokio::time::sleep(SIZE_CHECK_INTERVAL)),
        }
    }

    pub fn get_export(&self) -> &E {
        self.device.get_export()
    }

    pub fn get_export_name(&self) -> &str {
        &self.export_name
    }

    /// Returns why the connection ended. Cancel-safe.
    pub async fn serve_requests(&mut self) -> ConnectionError {
        poll_fn(|context| self.advance(context).err().map_or(Poll::Pending, Poll::Ready)).await
    }

    fn advance(&mut self, context: &mut Context<'_>) -> Result<(), ConnectionError> {
        // The socket comes first, so that the requests of a frontend that has exited are not started.
        let request = self.channel.poll_request(context)?;
        if self.are_queues_mapped {
            self.memory.guard_access(|| self.device.serve_queues(context, &mut self.queues, &self.memory))?;
        }
        if let Poll::Ready(header) = request {
            match self.handle_request(header)? {
                Outcome::Done => self.channel.finish_request(header, None)?,
                Outcome::Reply(body) => self.channel.finish_request(header, Some(&body))?,
                Outcome::Waiting => return Ok(()),
            }
            self.schedule_size_check();
            // A stream of messages must not delay the thread's other connections.
            tervol_nbd::yield_task(context);
        }
        while self.size_check_timer.as_mut().poll(context).is_ready() {
            self.report_resize()?;
            self.schedule_size_check();
        }
        Ok(())
    }

    fn schedule_size_check(&mut self) {
        self.size_check_timer.as_mut().reset(Instant::now() + SIZE_CHECK_INTERVAL);
    }

    /// The protocol forbids a message while all queues are stopped.
    fn report_resize(&mut self) -> io::Result<()> {
        let size_bytes = Some(self.get_export().get_current_size_bytes());
        let is_due = self.reported_size_bytes < size_bytes && self.queues.iter().any(Queue::is_started);
        let Some(socket) = self.notification_socket.as_ref().filter(|_| is_due) else { return Ok(()) };
        self.reported_size_bytes = size_bytes;
        send_message(socket, BackendReq::CONFIG_CHANGE_MSG.into(), VhostUserHeaderFlag::empty(), &[])
    }

    fn has_event_index(&self) -> bool {
        self.features & 1 << VIRTIO_RING_F_EVENT_IDX != 0
    }

    /// Appends the descriptors that the successor must inherit. It starts the unanswered requests again.
    pub fn save_state<'a>(&'a self, descriptors: &mut Vec<BorrowedFd<'a>>) -> ConnectionState {
        ConnectionState {
            export_name: self.export_name.clone(),
            channel: self.channel.save_state(descriptors),
            memory: self.memory.save_state(descriptors),
            queues: self.queues.iter().map(|queue| queue.save_state(descriptors)).collect(),
            features: self.features,
            notification_socket: self.notification_socket.as_ref().map(|socket| save_descriptor(socket, descriptors)),
            reported_size_bytes: self.reported_size_bytes,
        }
    }

    pub fn restore_state(
        state: ConnectionState,
        export: E,
        adopt_descriptor: AdoptDescriptor,
    ) -> Result<Self, ConnectionError> {
        let runtime = export.get_runtime();
        let _runtime_guard = runtime.enter();
        let channel = Channel::restore_state(state.channel, adopt_descriptor)?;
        let mut connection = Self {
            memory: SharedMemory::restore_state(state.memory, adopt_descriptor)?,
            features: state.features,
            notification_socket: state.notification_socket.map(adopt_descriptor).transpose()?,
            reported_size_bytes: state.reported_size_bytes,
            ..Self::with_channel(channel, export, state.export_name)
        };
        for queue in state.queues {
            let queue =
                Queue::restore_state(queue, connection.has_event_index(), &connection.memory, adopt_descriptor)?;
            connection.queues.push(queue);
        }
        Ok(connection)
    }
}
