//! The process that reconnects this machine's devices. Several may run at once.

use std::collections::BTreeMap;
use std::fs::File;
use std::os::fd::AsFd;
use std::sync::mpsc::{self, RecvTimeoutError};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail};
use neli::consts::socket::Msg;
use rustix::io::Errno;
use tervol_nbd::FailingSocket;
use tervol_nbd::client::ClientError;
use tervol_protocol::{AttachError, ExportName};

use crate::{Device, Driver};

const LOCK_PATH: &str = "/run/tervol-mapper.lock";
const RETRY_INTERVAL: Duration = Duration::from_millis(200);
/// Longer, because a gateway asks the controllers before it refuses.
const REFUSAL_RETRY_INTERVAL: Duration = Duration::from_secs(3);

/// What happens to a disconnected device once its gateway has answered that its token has ended, or belongs elsewhere.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum EndedTokenPolicy {
    /// Its requests fail only if the end is confirmed, because the gateway may have the wrong credentials.
    Wait,
    /// It is disconnected, so that an orchestrator can stop the processes that wait for it. An operator's device is not.
    Fail,
}

struct Reconnection {
    next_attempt_time: Instant,
    /// The driver announces a failure just before it accepts a replacement, so one success proves nothing.
    success_count: u32,
    logged_error: String,
    /// A disconnection would also fail the requests, but the next volume could then get the device's path.
    failing_socket: Option<FailingSocket>,
}

fn open_lock_file() -> Result<File> {
    File::create(LOCK_PATH).with_context(|| format!("cannot create {LOCK_PATH}"))
}

pub fn is_mapper_running() -> Result<bool> {
    Ok(open_lock_file()?.try_lock().is_err())
}

/// Blocks until an error. Refreshes all devices at the start and after each failure, because announcements can be lost.
pub fn run_mapper(policy: EndedTokenPolicy) -> Result<()> {
    let driver = Driver::open()?;
    let lock_file = open_lock_file()?;
    lock_file.lock_shared()?;
    let socket = driver.subscribe_to_failures()?;
    let (sender, failures) = mpsc::sync_channel(1);
    thread::spawn(move || {
        while sender.send(()).is_ok() {
            if let Err(error) = socket.recv([0; 64], Msg::empty())
                && !matches!(Errno::from_io_error(&error), Some(Errno::NOBUFS | Errno::INTR))
            {
                return tracing::error!(%error, "cannot receive from the NBD driver");
            }
        }
    });
    let mut reconnections = BTreeMap::new();
    loop {
        match failures.recv_timeout(if reconnections.is_empty() { Duration::MAX } else { RETRY_INTERVAL }) {
            Ok(()) => {
                for device in Device::list_devices() {
                    let failing_socket =
                        reconnections.remove(&device).and_then(|earlier: Reconnection| earlier.failing_socket);
                    let (next_attempt_time, logged_error) = (Instant::now(), String::new());
                    reconnections.insert(
                        device,
                        Reconnection { next_attempt_time, success_count: 0, logged_error, failing_socket },
                    );
                }
            }
            Err(RecvTimeoutError::Timeout) => {}
            Err(RecvTimeoutError::Disconnected) => bail!("the subscription to the NBD driver's failures has ended"),
        }
        thread::scope(|scope| {
            for (device, reconnection) in &mut reconnections {
                if reconnection.next_attempt_time <= Instant::now() {
                    scope.spawn(|| reconnection.make_attempt(&driver, device, policy));
                }
            }
        });
        reconnections.retain(|device, reconnection| reconnection.success_count < 2 && device.is_mapped());
    }
}

impl Reconnection {
    fn make_attempt(&mut self, driver: &Driver, device: &Device, policy: EndedTokenPolicy) {
        let Err(error) = device.replace_failed_socket(driver) else {
            if self.success_count == 0 {
                tracing::info!(device = ?device.get_path(), export = device.get_export_name(), "connected");
            }
            // The driver announces the end of a failing socket, and the next attempt replaces it.
            self.failing_socket = None;
            self.success_count += 1;
            return;
        };
        let is_disconnectable = policy == EndedTokenPolicy::Fail && !device.belongs_to_operator();
        if is_disconnectable && is_token_ended(&error) && device.unmap_export(driver, true).is_ok() {
            self.success_count = u32::MAX;
            return tracing::warn!(device = ?device.get_path(), %error, "disconnected; the device's requests fail");
        }
        if !matches!(error.downcast_ref(), Some(ClientError::Connect { .. })) {
            self.next_attempt_time = Instant::now() + REFUSAL_RETRY_INTERVAL;
        }
        let are_requests_failing = has_access_ended(device, &error) && self.fail_requests(driver, device).is_ok();
        let error = format!("{error:#}");
        if self.logged_error != error {
            let effect = if are_requests_failing { "fail" } else { "wait" };
            tracing::warn!(device = ?device.get_path(), error, "cannot reconnect; the device's requests {effect}");
            self.logged_error = error;
        }
    }

    fn fail_requests(&mut self, driver: &Driver, device: &Device) -> Result<()> {
        let socket =
            self.failing_socket.take().filter(FailingSocket::is_connected).map_or_else(FailingSocket::create, Ok)?;
        device.offer_socket(driver, self.failing_socket.insert(socket).as_fd())
    }
}

/// Whether a connection that had stayed open would fail its requests. The refusal of a snapshot needs no confirmation,
/// because a failed read loses nothing, and the device recovers if a later attempt succeeds.
fn has_access_ended(device: &Device, error: &anyhow::Error) -> bool {
    let is_snapshot = device.get_export_name().parse().is_ok_and(|name: ExportName| name.is_snapshot());
    is_snapshot && error.downcast_ref().is_some_and(ClientError::is_permanent_refusal)
        || has_refusal(error, |name| AttachError::TokenEndConfirmed { name })
}

pub fn is_token_ended(error: &anyhow::Error) -> bool {
    has_refusal(error, |name| AttachError::TokenEnded { name })
}

/// NBD has no reply types for these refusals, so only their messages identify them.
fn has_refusal(error: &anyhow::Error, build_refusal: fn(String) -> AttachError) -> bool {
    let Some(ClientError::ExportRefused { export, message, .. }) = error.downcast_ref() else { return false };
    export.parse().is_ok_and(|name: ExportName| message.contains(&build_refusal(name.volume).to_string()))
}
