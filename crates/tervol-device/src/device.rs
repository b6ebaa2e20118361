//! The creation, lookup, growth and removal of one device.

use std::fs::{self, File};
use std::io::{self, ErrorKind};
use std::os::fd::{AsFd, BorrowedFd};
use std::os::unix::fs::{FileExt, FileTypeExt, MetadataExt, OpenOptionsExt};
use std::path::PathBuf;
use std::process::Command;
use std::sync::Mutex;
use std::sync::mpsc::{self, RecvTimeoutError};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use rustix::io::Errno;
use tervol_nbd::client::NbdClient;
use tervol_protocol::BLOCK_SIZE;

use crate::growth::run_with_drained_queue;
use crate::socket_peer::{assign_address, iter_descriptors, shut_down_peer};
use crate::{Driver, read_mount_table};

/// Precedes the URI in a device's backend identifier.
const BACKEND_PREFIX: &str = "tervol ";
/// Ends the URI of a device that an operator has mapped. Release 0.3.0 neither sets nor reads it.
const OPERATOR_PARAMETER: &str = "&owner=operator";
/// The driver resends a request of a replaced socket when the request's timer expires.
const RESEND_INTERVAL_MILLISECONDS: u32 = 2000;
/// An NBD transmission flag.
const FLAG_READ_ONLY: u16 = 1 << 1;
/// udev opens a device for a moment after each change.
const CLOSE_TIMEOUT: Duration = Duration::from_secs(3);
/// A disconnection that takes longer waits for a full socket.
const DISCONNECTION_TIMEOUT: Duration = Duration::from_secs(1);

/// Keeps this process from assigning an index between another thread's check and its use of that index.
static INDEX_LOCK: Mutex<()> = Mutex::new(());

#[repr(align(4096))]
struct AlignedBlock([u8; BLOCK_SIZE]);

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Device {
    index: u32,
    uri: String,
}

impl Device {
    /// `uri` must have a token or IDs, because another process reconnects with it.
    ///
    /// The device gets no index that is still open or mounted. A pod's bind mount outlives a disconnected raw device,
    /// and would reach the next volume with that index.
    pub fn map_export(driver: &Driver, uri: &str) -> Result<Self> {
        let client = NbdClient::connect(uri)?;
        let (socket, backend) = (client.get_socket(), format_backend(uri));
        let flags = client.get_flags_without_flush();
        let _lock = INDEX_LOCK.lock();
        let mounted_names = Vec::from_iter(read_mount_table()?.into_iter().filter_map(|entry| entry.device_name));
        let is_free = |name: String| !mounted_names.contains(&name) && !is_device_connected(&name);
        // The driver's own choice is better, because it cannot race with another process.
        let needs_index = mounted_names.iter().any(|name| name.starts_with("nbd"));
        let mut free_indexes = (0..).filter(|index| is_free(format!("nbd{index}")));
        let index = loop {
            let index = free_indexes.next().filter(|_| needs_index);
            match driver.connect_device(index, &backend, socket.as_fd(), client.get_size_bytes(), flags) {
                // A process has that unconnected device open.
                Err(error) if needs_index && error.downcast_ref() == Some(&Errno::BUSY) => {}
                result => break result.context("the NBD driver refuses the connection")?,
            }
        };
        let device = Self { index, uri: uri.into() };
        assign_address(socket.as_fd(), &device.get_name());
        let result = device.finish_setup().and_then(|()| device.clear_read_only_flag(flags));
        result.inspect_err(|_| _ = driver.disconnect_device(index))?;
        Ok(device)
    }

    /// Like [`Self::map_export`], but an orchestrator's driver leaves the device alone.
    pub fn map_for_operator(driver: &Driver, uri: &str) -> Result<Self> {
        Self::map_export(driver, &format!("{uri}{OPERATOR_PARAMETER}"))
    }

    pub fn belongs_to_operator(&self) -> bool {
        self.uri.ends_with(OPERATOR_PARAMETER)
    }

    fn finish_setup(&self) -> Result<()> {
        ensure!(self.is_mapped(), "the kernel does not store the device's URI: Linux 5.14 or later is required");
        let path = format!("/sys/block/nbd{}/queue/io_timeout", self.index);
        fs::write(&path, RESEND_INTERVAL_MILLISECONDS.to_string()).with_context(|| format!("cannot write {path}"))
    }

    /// The flag of `blockdev --setro` outlives a mapping. `flags` are the export's.
    fn clear_read_only_flag(&self, flags: u16) -> Result<()> {
        if flags & FLAG_READ_ONLY != 0 || fs::read_to_string(format!("/sys/block/nbd{}/ro", self.index))? == "0\n" {
            return Ok(());
        }
        let status =
            Command::new("blockdev").arg("--setrw").arg(self.get_path()).status().context("cannot run blockdev")?;
        ensure!(status.success(), "blockdev --setrw {:?} failed with {status}", self.get_path());
        Ok(())
    }

    /// Returns this machine's devices, by index.
    pub fn list_devices() -> Vec<Self> {
        let names = fs::read_dir("/sys/block").into_iter().flatten().flatten().map(|entry| entry.file_name());
        let indexes = names.filter_map(|name| name.to_str()?.strip_prefix("nbd")?.parse().ok());
        let mut devices: Vec<_> = indexes.filter_map(Self::find_device).collect();
        devices.sort_unstable();
        devices
    }

    fn find_device(index: u32) -> Option<Self> {
        let backend = fs::read_to_string(format!("/sys/block/nbd{index}/backend")).ok()?;
        Some(Self { index, uri: backend.trim_end().strip_prefix(BACKEND_PREFIX)?.into() })
    }

    /// Stays true after [`Self::unmap_export`] until the last process has closed the device.
    pub fn is_mapped(&self) -> bool {
        Self::find_device(self.index).as_ref() == Some(self)
    }

    pub fn get_name(&self) -> String {
        format!("nbd{}", self.index)
    }

    pub fn get_path(&self) -> PathBuf {
        format!("/dev/nbd{}", self.index).into()
    }

    pub fn get_export_name(&self) -> String {
        tervol_nbd::client::find_export_name(&self.uri).unwrap_or_default()
    }

    /// Has no effect unless the socket has failed. Returns the export's size.
    pub(crate) fn replace_failed_socket(&self, driver: &Driver) -> Result<u64> {
        let client = NbdClient::connect(&self.uri)?;
        assign_address(client.get_socket().as_fd(), &self.get_name());
        self.offer_socket(driver, client.get_socket().as_fd())?;
        Ok(client.get_size_bytes())
    }

    /// Has no effect unless the current socket has failed.
    pub(crate) fn offer_socket(&self, driver: &Driver, socket: BorrowedFd) -> Result<()> {
        driver.replace_failed_socket(self.index, &format_backend(&self.uri), socket)
    }

    /// Replaces the socket if it has failed, and gives the device the export's current size. That can wait for a mapper.
    pub fn refresh_connection(&self, driver: &Driver) -> Result<()> {
        let (size_bytes, backend) = (self.replace_failed_socket(driver)?, format_backend(&self.uri));
        if size_bytes <= self.read_size_bytes()? {
            return Ok(());
        }
        run_with_drained_queue(&PathBuf::from(format!("/sys/block/nbd{}/queue", self.index)), || {
            // Another process may have sent a larger size during the drain.
            if size_bytes > self.read_size_bytes()? {
                driver.set_size(self.index, &backend, size_bytes)
            } else {
                Ok(())
            }
        })
    }

    pub fn read_size_bytes(&self) -> Result<u64> {
        Ok(fs::read_to_string(format!("/sys/block/nbd{}/size", self.index))?.trim().parse::<u64>()? * 512)
    }

    /// Whether the device's own connection still serves reads. It does not recover from the loss of its grant or snapshot.
    pub fn is_readable(&self) -> bool {
        self.read_first_block().is_ok()
    }

    /// Bypasses the page cache.
    pub fn read_first_block(&self) -> io::Result<[u8; BLOCK_SIZE]> {
        let mut block = AlignedBlock([0; BLOCK_SIZE]);
        File::options()
            .read(true)
            .custom_flags(libc::O_DIRECT)
            .open(self.get_path())?
            .read_exact_at(&mut block.0, 0)?;
        Ok(block.0)
    }

    /// Sends one request, which is atomic and durable.
    pub fn write_first_block(&self, data: [u8; BLOCK_SIZE]) -> io::Result<()> {
        let file = File::options().write(true).custom_flags(libc::O_DIRECT).open(self.get_path())?;
        file.write_all_at(&AlignedBlock(data).0, 0)
    }

    /// Unless `is_forced`, refuses a device that is mounted or open, and first writes its cached data.
    pub fn unmap_export(&self, driver: &Driver, is_forced: bool) -> Result<()> {
        if is_forced {
            let _lock = INDEX_LOCK.lock();
            return if self.is_mapped() { self.disconnect_by_force(driver) } else { Ok(()) };
        }
        let start_time = Instant::now();
        while self.is_mapped() {
            match self.disconnect_unless_open(driver)? {
                Some(reason) if start_time.elapsed() > CLOSE_TIMEOUT => bail!("{:?} {reason}", self.get_path()),
                Some(_) => std::thread::sleep(CLOSE_TIMEOUT / 30),
                None => {}
            }
        }
        Ok(())
    }

    fn disconnect_by_force(&self, driver: &Driver) -> Result<()> {
        let (sender, receiver) = mpsc::sync_channel(1);
        std::thread::scope(|scope| {
            scope.spawn(move || sender.send(driver.disconnect_device(self.index)));
            loop {
                match receiver.recv_timeout(DISCONNECTION_TIMEOUT) {
                    Err(RecvTimeoutError::Timeout) if self.is_mapped() => shut_down_peer(&self.get_name()),
                    Err(RecvTimeoutError::Timeout) => {}
                    result => return result?,
                }
            }
        })
    }

    /// Returns why the device is still mapped, if it is. The kernel decides, because only it knows all users: those of
    /// partitions, loop devices, memory mappings and other namespaces.
    fn disconnect_unless_open(&self, driver: &Driver) -> Result<Option<String>> {
        let (path, backend) = (self.get_path(), format_backend(&self.uri));
        let file = match File::options().read(true).custom_flags(rustix::fs::OFlags::EXCL.bits() as i32).open(&path) {
            Err(error) if error.kind() == ErrorKind::ResourceBusy => {
                return Ok(Some("is in use: unmount it first".into()));
            }
            result => result.with_context(|| format!("cannot open {path:?}"))?,
        };
        if let Some(pid) = find_other_opener(file.metadata()?.rdev()) {
            return Ok(Some(format!("is open in the process with pid={pid}")));
        }
        file.sync_all().with_context(|| format!("cannot write the cached data of {path:?}"))?;
        let enable_result = driver.set_disconnect_on_close(self.index, &backend, true);
        drop(file);
        let result = enable_result.and_then(|()| driver.set_disconnect_on_close(self.index, &backend, false));
        Ok(self.is_mapped().then(|| match result {
            Ok(()) => "is open through a partition, a loop device, a memory mapping or a container".into(),
            Err(error) => format!("is still open, and cannot be configured: {error:#}"),
        }))
    }
}

/// Also true for a device that another NBD client has connected.
pub fn is_device_connected(name: &str) -> bool {
    fs::exists(format!("/sys/block/{name}/pid")).unwrap_or(false)
}

/// Finds only a visible process with a descriptor of the whole device.
fn find_other_opener(device_number: u64) -> Option<u32> {
    let is_device = |descriptor: &PathBuf| {
        // The first condition avoids a `stat` on a file system that may hang.
        fs::read_link(descriptor).is_ok_and(|target| target.starts_with("/dev"))
            && fs::metadata(descriptor)
                .is_ok_and(|metadata| metadata.file_type().is_block_device() && metadata.rdev() == device_number)
    };
    iter_descriptors().find(|(pid, descriptor)| *pid != std::process::id() && is_device(descriptor)).map(|(pid, _)| pid)
}

fn format_backend(uri: &str) -> String {
    format!("{BACKEND_PREFIX}{uri}")
}
