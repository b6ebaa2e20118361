//! An error of the frontend closes its connection. One of the driver fails a request, or stops a queue.

use std::io;

use vhost::vhost_user::message::FrontendReq;

#[derive(Debug, thiserror::Error)]
pub enum ConnectionError {
    #[error("the frontend has disconnected")]
    Disconnected,
    #[error("the header with code={code} flags={flags:#x} size={size} is not that of a vhost-user request")]
    InvalidHeader { code: u32, flags: u32, size: u32 },
    #[error("request={request:?} with size={size} and descriptor_count={descriptor_count} is malformed")]
    MalformedRequest { request: FrontendReq, size: usize, descriptor_count: usize },
    #[error("a request has more than max_descriptor_count={max_descriptor_count} file descriptors")]
    TooManyDescriptors { max_descriptor_count: usize },
    #[error("request={request:?} is not supported")]
    UnsupportedRequest { request: FrontendReq },
    #[error("queue_index={queue_index} is not below max_queue_count={max_queue_count}")]
    InvalidQueueIndex { queue_index: u32, max_queue_count: u16 },
    #[error("queue_size={queue_size} is not a power of two up to max_queue_size={max_queue_size}")]
    InvalidQueueSize { queue_size: u32, max_queue_size: u16 },
    #[error("the queue at address={address:#x} is not in shared memory: QEMU needs a memory backend with share=on")]
    UnsharedQueue { address: u64 },
    #[error("cannot start or stop a queue: {0}")]
    Queue(#[from] DriverError),
    #[error("cannot map guest_address={guest_address:#x} size_bytes={size_bytes}: {error}")]
    Mapping { guest_address: u64, size_bytes: u64, error: io::Error },
    #[error("an access to the guest's memory raised SIGBUS: its file was truncated, or its file system is full")]
    MemoryFault,
    #[error(transparent)]
    Io(#[from] io::Error),
}

#[derive(Debug, thiserror::Error)]
pub enum DriverError {
    #[error("descriptor_index={descriptor_index} is outside a table with descriptor_count={descriptor_count}")]
    InvalidDescriptorIndex { descriptor_index: u16, descriptor_count: u32 },
    #[error("the chain at head_index={head_index} exceeds max_descriptor_count={max_descriptor_count}")]
    ChainTooLong { head_index: u16, max_descriptor_count: usize },
    #[error("the chain at head_index={head_index} has no writable byte for the status")]
    MissingStatus { head_index: u16 },
    #[error("the request's buffers end missing_bytes={missing_bytes} early")]
    ShortBuffer { missing_bytes: u64 },
    #[error(transparent)]
    Queue(#[from] virtio_queue::Error),
    #[error(transparent)]
    Memory(#[from] vm_memory::GuestMemoryError),
}
