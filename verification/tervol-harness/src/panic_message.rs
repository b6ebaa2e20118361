//! Repeats a failed assertion after the nodes' logs, because a truncated record of a test's output may have only its end.

use std::cell::RefCell;
use std::sync::Once;
use std::{panic, thread};

thread_local!(static LAST_MESSAGE: RefCell<String> = const { RefCell::new(String::new()) });

pub fn record_panics() {
    static INSTALLATION: Once = Once::new();
    INSTALLATION.call_once(|| {
        let previous_hook = panic::take_hook();
        panic::set_hook(Box::new(move |info| {
            _ = LAST_MESSAGE.try_with(|message| message.replace(info.to_string()));
            previous_hook(info);
        }));
    });
}

/// Has no effect unless this thread is unwinding.
pub fn repeat_panic_message() {
    if thread::panicking() {
        eprintln!("--- the test has {}", LAST_MESSAGE.take());
    }
}
