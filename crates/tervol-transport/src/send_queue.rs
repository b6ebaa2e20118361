//! The frames that wait for a connection. The node's thread and the transfer threads share it.

use std::collections::VecDeque;
use std::sync::{Arc, Mutex, MutexGuard};

use crate::frame::Frame;

#[derive(Default)]
struct QueuedFrames {
    /// Each with its length.
    frames: VecDeque<(Frame, usize)>,
    byte_count: usize,
}

#[derive(Clone, Default)]
pub(crate) struct SendQueue(Arc<Mutex<QueuedFrames>>);

impl SendQueue {
    fn lock_frames(&self) -> MutexGuard<'_, QueuedFrames> {
        self.0.lock().expect("no holder of the lock panics")
    }

    /// Returns the memory that the queued frames use. It is zero only if there are none.
    pub fn get_size_bytes(&self) -> usize {
        self.lock_frames().byte_count
    }

    /// Returns the new size.
    pub fn push_frame(&self, frame: Frame, frame_bytes: usize) -> usize {
        let mut queue = self.lock_frames();
        queue.frames.push_back((frame, frame_bytes));
        queue.byte_count += frame_bytes + size_of::<Frame>();
        queue.byte_count
    }

    pub fn pop_frame(&self) -> Option<(Frame, usize)> {
        let mut queue = self.lock_frames();
        let (frame, frame_bytes) = queue.frames.pop_front()?;
        queue.byte_count -= frame_bytes + size_of::<Frame>();
        Some((frame, frame_bytes))
    }

    /// Moves the frames to a new queue, which the transfer thread of a dropped connection cannot reach.
    pub fn take_frames(&self) -> Self {
        Self(Arc::new(Mutex::new(std::mem::take(&mut self.lock_frames()))))
    }
}
