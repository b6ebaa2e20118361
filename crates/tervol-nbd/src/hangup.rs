//! Ends the handshake of a client that has left, which the server does not notice while it waits for its backend.

use std::future::poll_fn;
use std::os::fd::OwnedFd;
use std::pin::pin;
use std::task::Poll;
use std::time::Duration;

use rustix::event::{PollFd, PollFlags, Timespec, poll};
use tokio::time::MissedTickBehavior;

const CHECK_INTERVAL: Duration = Duration::from_millis(100);

/// Drops `handshake` and returns `None` once the peer of `socket` has closed it. Every poll of `handshake` follows a check.
/// `is_tcp` makes a half-close count too, because TCP cannot tell it from a close.
pub async fn cancel_at_hangup<T>(socket: OwnedFd, is_tcp: bool, handshake: impl Future<Output = T>) -> Option<T> {
    let events = if is_tcp { PollFlags::RDHUP } else { PollFlags::empty() };
    let mut handshake = pin!(handshake);
    let mut checks = tokio::time::interval(CHECK_INTERVAL);
    checks.set_missed_tick_behavior(MissedTickBehavior::Delay);
    poll_fn(|context| {
        while checks.poll_tick(context).is_ready() {}
        if poll(&mut [PollFd::new(&socket, events)], Some(&Timespec::default())) == Ok(1) {
            return Poll::Ready(None);
        }
        handshake.as_mut().poll(context).map(Some)
    })
    .await
}
