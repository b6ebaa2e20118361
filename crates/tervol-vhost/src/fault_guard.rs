//! Survives SIGBUS in the memory of a guest. Otherwise one frontend that truncates its file would stop all guests.

use std::cell::Cell;
use std::ffi::{c_int, c_void};
use std::ops::Range;
use std::sync::Once;
use std::sync::atomic::{Ordering, compiler_fence};

use crate::ConnectionError;

thread_local! {
    /// The host addresses of the mappings that this thread may be accessing.
    static GUARDED_RANGES: Cell<*const [Range<usize>]> = const { Cell::new(&[]) };
    static HAS_FAULTED: Cell<bool> = const { Cell::new(false) };
}

/// Clears `GUARDED_RANGES`, also in a panic.
struct Scope;

impl Drop for Scope {
    fn drop(&mut self) {
        compiler_fence(Ordering::SeqCst);
        GUARDED_RANGES.set(&[]);
    }
}

/// Runs `access`. A fault in one of `ranges` replaces that mapping with zeros, and makes the result an error.
///
/// # Safety
///
/// Each of `ranges` must be a whole mapping that is accessed only as volatile memory.
pub(crate) unsafe fn guard_access<T>(
    ranges: &[Range<usize>],
    access: impl FnOnce() -> T,
) -> Result<T, ConnectionError> {
    static INSTALLATION: Once = Once::new();
    INSTALLATION.call_once(install_handler);
    let _scope = Scope;
    GUARDED_RANGES.set(ranges);
    HAS_FAULTED.set(false);
    compiler_fence(Ordering::SeqCst);
    let output = access();
    if has_faulted() { Err(ConnectionError::MemoryFault) } else { Ok(output) }
}

/// Returns whether what this access has read may be zeros that the guest never wrote.
pub(crate) fn has_faulted() -> bool {
    compiler_fence(Ordering::SeqCst);
    HAS_FAULTED.get()
}

fn install_handler() {
    // SAFETY: zero is a valid `sigaction` with an empty mask, and `handle_fault` has the signature for `SA_SIGINFO`.
    unsafe {
        let mut action: libc::sigaction = std::mem::zeroed();
        action.sa_sigaction = handle_fault as *const () as usize;
        action.sa_flags = libc::SA_SIGINFO;
        libc::sigaction(libc::SIGBUS, &action, std::ptr::null_mut());
    }
}

extern "C" fn handle_fault(signal: c_int, information: *mut libc::siginfo_t, _context: *mut c_void) {
    // SAFETY: the kernel passes valid `information`. `GUARDED_RANGES` is empty or borrowed by `guard_access`, whose
    // caller permits replacing each range. The system calls are safe in a signal handler.
    unsafe {
        let address = (*information).si_addr() as usize;
        if let Some(range) = (*GUARDED_RANGES.get()).iter().find(|range| range.contains(&address)) {
            let flags = libc::MAP_FIXED | libc::MAP_PRIVATE | libc::MAP_ANONYMOUS | libc::MAP_NORESERVE;
            let result = libc::mmap(range.start as _, range.len(), libc::PROT_READ | libc::PROT_WRITE, flags, -1, 0);
            if result != libc::MAP_FAILED {
                return HAS_FAULTED.set(true);
            }
        }
        libc::signal(signal, libc::SIG_DFL);
        libc::raise(signal);
    }
}
