//! Records which links became ready, so that one task serves thousands of connections without scanning them.

use std::pin::pin;
use std::sync::{Arc, Mutex};
use std::task::{Context, Wake, Waker};

use futures::task::AtomicWaker;

/// Resumes after tokio has polled the sockets, so that a backlog cannot hide a new foreground message.
pub(super) fn yield_to_reactor(context: &mut Context) {
    let _ = pin!(tokio::task::yield_now()).poll(context);
}

#[derive(Default)]
pub(crate) struct Wakeups {
    link_indexes: Mutex<Vec<usize>>,
    owner: AtomicWaker,
}

impl Wakeups {
    pub fn create_waker(self: &Arc<Self>, link_index: usize) -> Waker {
        Arc::new(LinkWaker { wakeups: self.clone(), link_index }).into()
    }

    /// Moves the woken links to `link_indexes`. Later wake-ups wake `owner`.
    pub fn drain_into(&self, owner: &Waker, link_indexes: &mut Vec<usize>) {
        self.owner.register(owner);
        link_indexes.append(&mut self.link_indexes.lock().expect("no holder of the lock panics"));
    }
}

struct LinkWaker {
    wakeups: Arc<Wakeups>,
    link_index: usize,
}

impl Wake for LinkWaker {
    fn wake(self: Arc<Self>) {
        self.wakeups.link_indexes.lock().expect("no holder of the lock panics").push(self.link_index);
        self.wakeups.owner.wake();
    }
}
