//! Watches file descriptors, and passes them to a successor process as numbers.

use std::io;
use std::os::fd::{AsFd, AsRawFd, BorrowedFd, OwnedFd, RawFd};
use std::task::{Context, Poll};

use tokio::io::unix::AsyncFd;
use tokio::io::{Interest, Ready};

/// An edge-triggered registration with the current runtime.
pub(crate) struct WatchedDescriptor(AsyncFd<OwnedFd>);

impl WatchedDescriptor {
    pub fn new(descriptor: OwnedFd) -> io::Result<Self> {
        // SAFETY: the `AsyncFd` owns the descriptor, and this type never replaces it.
        Ok(Self(unsafe { AsyncFd::register_with_interest(descriptor, Interest::READABLE) }?))
    }

    /// Returns the events since the last call. The next one wakes the task.
    pub fn take_events(&self, context: &mut Context<'_>) -> Ready {
        let mut events = Ready::EMPTY;
        while !events.is_read_closed()
            && let Poll::Ready(Ok(mut readiness)) = self.0.poll_read_ready(context)
        {
            events |= readiness.ready();
            readiness.clear_ready();
        }
        events
    }
}

impl AsFd for WatchedDescriptor {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.0.as_fd()
    }
}

/// Takes ownership of an inherited descriptor.
pub(crate) type AdoptDescriptor = fn(RawFd) -> io::Result<OwnedFd>;

pub(crate) fn save_descriptor<'a>(descriptor: &'a impl AsFd, descriptors: &mut Vec<BorrowedFd<'a>>) -> RawFd {
    descriptors.push(descriptor.as_fd());
    descriptor.as_fd().as_raw_fd()
}
