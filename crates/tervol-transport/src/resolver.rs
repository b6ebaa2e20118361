//! Name lookups. One can outlast every connect timeout, so it finishes on its own, and later dials use its result.

use std::collections::BTreeMap;
use std::io;
use std::net::{SocketAddr, ToSocketAddrs};
use std::sync::Mutex;
use std::time::Duration;

use tokio::sync::watch;

/// How long a dial awaits a lookup before it uses the previous result.
const REFRESH_TIMEOUT: Duration = Duration::from_millis(100);

static LOOKUPS: Mutex<BTreeMap<String, watch::Sender<Lookup>>> = Mutex::new(BTreeMap::new());

#[derive(Default)]
struct Lookup {
    is_running: bool,
    /// From the last successful lookup.
    targets: Vec<SocketAddr>,
    last_error: String,
}

/// Resolves `host:port`. Returns the last known result if the lookup is slow or fails.
pub async fn resolve_address(address: &str) -> io::Result<Vec<SocketAddr>> {
    match address.parse() {
        Ok(target) => Ok(vec![target]),
        Err(_) => resolve_with_function(address, |address| Ok(address.to_socket_addrs()?.collect())).await,
    }
}

async fn resolve_with_function(
    address: &str,
    look_up: impl FnOnce(&str) -> io::Result<Vec<SocketAddr>> + Send + 'static,
) -> io::Result<Vec<SocketAddr>> {
    let sender =
        LOOKUPS.lock().expect("no thread panics while it holds the map").entry(address.into()).or_default().clone();
    let mut receiver = sender.subscribe();
    if sender.send_if_modified(|lookup| !std::mem::replace(&mut lookup.is_running, true)) {
        let (result_sender, address) = (sender.clone(), address.to_owned());
        let run_lookup = move || {
            let result = look_up(&address);
            result_sender.send_modify(|lookup| {
                lookup.is_running = false;
                match result {
                    Ok(targets) => lookup.targets = targets,
                    Err(error) => lookup.last_error = error.to_string(),
                }
            });
        };
        // A blocking task would delay the runtime's shutdown.
        let thread = std::thread::Builder::new().name("resolver".into()).spawn(run_lookup);
        thread.inspect_err(|_| sender.send_modify(|lookup| lookup.is_running = false))?;
    }
    let timeout = if receiver.borrow().targets.is_empty() { Duration::MAX } else { REFRESH_TIMEOUT };
    let _ = tokio::time::timeout(timeout, receiver.wait_for(|lookup| !lookup.is_running)).await;
    let lookup = receiver.borrow();
    if lookup.targets.is_empty() {
        Err(io::Error::other(lookup.last_error.clone()))
    } else {
        Ok(lookup.targets.clone())
    }
}

/// Returns whether `address` has the syntax of a single `host:port`.
pub fn is_address_valid(address: &str) -> bool {
    address.rsplit_once(':').is_some_and(|(host, port)| {
        port.parse::<std::num::NonZeroU16>().is_ok()
            && (address.parse::<SocketAddr>().is_ok() || rustls::pki_types::DnsName::try_from(host).is_ok())
    })
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;

    #[tokio::test]
    async fn use_result_of_abandoned_lookup_while_the_next_one_hangs() {
        let expected = vec![SocketAddr::from(([127, 0, 0, 1], 1))];
        let start_dial = || {
            let (sender, receiver) = std::sync::mpsc::channel();
            (sender, resolve_with_function("slow.test:1", move |_| receiver.recv().map_err(io::Error::other)))
        };
        let (first_sender, first_dial) = start_dial();
        assert!(first_dial.now_or_never().is_none());
        let mut second_dial = std::pin::pin!(start_dial().1);
        assert!(second_dial.as_mut().now_or_never().is_none());
        first_sender.send(expected.clone()).unwrap();
        assert_eq!(second_dial.await.unwrap(), expected);
        let (_silent_sender, third_dial) = start_dial();
        assert_eq!(third_dial.await.unwrap(), expected);
    }
}
