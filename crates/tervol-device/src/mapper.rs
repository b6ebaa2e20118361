//! The process that reconnects this machine's devices. Several may run at once.

use std::collections::BTreeMap;
use std::fs::File;
use std::sync::mpsc::{self, RecvTimeoutError};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail};
use neli::consts::socket::Msg;
use rustix::io::Errno;
use tervol_nbd::client::ClientError;
use tervol_protocol::{AttachError, ExportName};

use crate::{Device, Driver};

const LOCK_PATH: &str = "/run/tervol-mapper.lock";
const RETRY_INTERVAL: Duration = Duration::from_millis(200);
/// Longer, because a gateway asks the controllers before it refuses.
const REFUSAL_RETRY_INTERVAL: Duration = Duration::from_secs(3);

/// What happens to the requests of a disconnected device once its gateway has answered that its token has ended.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum EndedTokenPolicy {
    /// They wait for an operator, who may have started the gateway with the wrong credentials.
    Wait,
    /// They fail, so that an orchestrator can stop the processes that wait for them.
    Fail,
}

struct Reconnection {
    next_attempt_time: Instant,
    /// The driver announces a failure just before it accepts a replacement, so one success proves nothing.
    success_count: u32,
    logged_error: String,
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
            Ok(()) => reconnections.extend(Device::list_devices().into_iter().map(|device| {
                (
                    device,
                    Reconnection { next_attempt_time: Instant::now(), success_count: 0, logged_error: String::new() },
                )
            })),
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
            self.success_count += 1;
            return;
        };
        if policy == EndedTokenPolicy::Fail && is_token_ended(&error) && device.unmap_export(driver, true).is_ok() {
            self.success_count = u32::MAX;
            return tracing::warn!(device = ?device.get_path(), %error, "disconnected; the device's requests fail");
        }
        if !matches!(error.downcast_ref(), Some(ClientError::Connect { .. })) {
            self.next_attempt_time = Instant::now() + REFUSAL_RETRY_INTERVAL;
        }
        let error = format!("{error:#}");
        if self.logged_error != error {
            tracing::warn!(device = ?device.get_path(), error, "cannot reconnect; the device's requests wait");
            self.logged_error = error;
        }
    }
}

/// NBD has no reply type for this refusal, so only its message identifies it.
pub fn is_token_ended(error: &anyhow::Error) -> bool {
    let Some(ClientError::ExportRefused { export, message, .. }) = error.downcast_ref() else { return false };
    let format_refusal = |name: ExportName| AttachError::TokenEnded { name: name.volume }.to_string();
    export.parse().is_ok_and(|name| message.contains(&format_refusal(name)))
}
