//! `tervol volume import` and `tervol volume export`: raw images, through a gateway's NBD socket.

pub mod lock;
pub mod transfer;

use std::fs::File;
use std::io::{Seek, SeekFrom};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use bytesize::ByteSize;
use indicatif::ProgressBar;
use tervol_nbd::client::NbdClient;
use tervol_protocol::BLOCK_BYTES;

use self::lock::{VolumeLock, format_locked_uri};
use super::Client;
use crate::node::watch_termination;
use crate::output::{create_progress_bar, format_bytes, print_line};

const QCOW_MAGIC: [u8; 4] = *b"QFI\xfb";
const DETACH_TIMEOUT: Duration = Duration::from_secs(5);
const DETACH_POLL_INTERVAL: Duration = Duration::from_millis(10);
const PROGRESS_LINE_INTERVAL: Duration = Duration::from_secs(5);

#[derive(clap::Args)]
pub struct ImportCommand {
    name: String,
    /// A raw image or a block device
    input: PathBuf,
    /// The volume's size [default: that of the image, rounded up to 4 KiB]
    #[arg(long)]
    size: Option<ByteSize>,
    /// Copy the file as it is even if it has a qcow2 header
    #[arg(long)]
    raw: bool,
    /// A gateway of the client configuration [default: the first]
    #[arg(long, value_name = "NAME")]
    gateway: Option<String>,
}

#[derive(clap::Args)]
pub struct ExportCommand {
    /// A volume, or VOLUME@SNAPSHOT
    name: String,
    /// The new file
    output: PathBuf,
    /// Export a volume that is in use. Writes during the export make the image inconsistent
    #[arg(long)]
    allow_attached: bool,
    /// A gateway of the client configuration [default: the first]
    #[arg(long, value_name = "NAME")]
    gateway: Option<String>,
}

impl ImportCommand {
    pub async fn execute(self, client: &Client) -> Result<()> {
        let (name, input, start_time) = (&self.name, self.input.display(), Instant::now());
        let uri = format_locked_uri(client, name, self.gateway.as_deref())?;
        let (file, image_bytes) =
            open_image(&self.input, self.raw).with_context(|| format!("cannot import {input}"))?;
        let size_bytes = self.size.map_or(image_bytes.next_multiple_of(BLOCK_BYTES), |size| size.0);
        ensure!(size_bytes >= image_bytes, "size_bytes={size_bytes} is less than image_bytes={image_bytes} of {input}");
        client.api.create_volume(name, size_bytes).await?;
        let copy_image = move |uri: &str, _, bar: &ProgressBar| transfer::copy_to_export(&file, image_bytes, uri, bar);
        let copy_locked = async {
            let lock = VolumeLock::acquire(uri.clone()).await?;
            let data_bytes = run_transfer(format!("Importing {name}"), uri, copy_image).await?;
            lock.verify().await.map(|_| data_bytes)
        };
        match copy_locked.await {
            Ok(data_bytes) => {
                wait_until_detached(client, name).await;
                print_summary(format!("Imported {input} as {name}"), size_bytes, data_bytes, start_time)
            }
            // A partial image must not be mistaken for a complete one.
            Err(error) => match delete_volume(client, name).await {
                Ok(()) => Err(error.context(format!("the import failed, and volume {name:?} was deleted"))),
                Err(cause) => Err(error.context(format!("the incomplete volume {name:?} remains ({cause:#})"))),
            },
        }
    }
}

impl ExportCommand {
    pub async fn execute(self, client: &Client) -> Result<()> {
        let name = &self.name;
        let uri = client.format_volume_uri(name, self.gateway.as_deref())?;
        if name.contains(tervol_protocol::SNAPSHOT_SEPARATOR) {
            return export_image(name, uri, None, PendingFile::create(&self.output)?).await;
        }
        let is_attached = client.api.get_volume(name).await?.attachment.is_some();
        ensure!(
            !is_attached || self.allow_attached,
            "volume {name:?} is attached, so its content may change: export a snapshot, or pass --allow-attached"
        );
        let file = PendingFile::create(&self.output)?;
        let (uri, lock) = if self.allow_attached {
            (uri, None)
        } else {
            let uri = format_locked_uri(client, name, self.gateway.as_deref())?;
            (uri.clone(), Some(VolumeLock::acquire(uri).await?))
        };
        export_image(name, uri, lock, file).await?;
        if !is_attached {
            wait_until_detached(client, name).await;
        }
        Ok(())
    }
}

/// Copies the export at `uri`, called `name` in messages, to `pending_file`.
async fn export_image(name: &str, uri: String, lock: Option<VolumeLock>, pending_file: PendingFile) -> Result<()> {
    let (output, start_time) = (pending_file.path.clone(), Instant::now());
    let file = pending_file.clone_handle()?;
    let copy_image = move |uri: &str, size_bytes, bar: &ProgressBar| {
        Ok((size_bytes, transfer::copy_from_export(uri, size_bytes, &file, bar)?))
    };
    let (size_bytes, data_bytes) = run_transfer(format!("Exporting {name}"), uri, copy_image).await?;
    if let Some(lock) = lock {
        lock.verify().await?;
    }
    pending_file.persist()?;
    print_summary(format!("Exported {name} to {}", output.display()), size_bytes, data_bytes, start_time)
}

/// A new file that appears under its name only when it is complete and durable.
pub struct PendingFile {
    file: tempfile::NamedTempFile,
    directory: PathBuf,
    path: PathBuf,
}

impl PendingFile {
    pub fn create(path: &Path) -> Result<Self> {
        ensure!(path.symlink_metadata().is_err(), "output={} already exists", path.display());
        let directory = std::path::absolute(path)?.parent().context("the output is not a file")?.to_owned();
        let file = tempfile::Builder::new().prefix(".tervol-export-").tempfile_in(&directory);
        let file = file.with_context(|| format!("cannot create {}", path.display()))?;
        Ok(Self { file, directory, path: path.to_owned() })
    }

    pub fn clone_handle(&self) -> Result<File> {
        Ok(self.file.as_file().try_clone()?)
    }

    pub fn persist(self) -> Result<()> {
        self.file.as_file().sync_all()?;
        self.file.persist_noclobber(&self.path).with_context(|| format!("cannot create {}", self.path.display()))?;
        Ok(File::open(self.directory)?.sync_all()?)
    }
}

/// Runs the blocking `transfer` with the export's URI and size. Shows its progress, and fails on a termination signal.
pub async fn run_transfer<Output: Send + 'static>(
    message: String,
    uri: String,
    transfer: impl FnOnce(&str, u64, &ProgressBar) -> Result<Output> + Send + 'static,
) -> Result<Output> {
    let bar = create_progress_bar(message);
    let task_bar = bar.clone();
    let task = run_interruptibly(move || {
        // This connection holds one attachment throughout, so no other gateway can attach between two phases.
        let connection = NbdClient::connect(&uri)?;
        transfer(&uri, connection.get_size_bytes(), &task_bar)
    });
    let result = tokio::select! {
        result = task => result,
        never = log_progress(&bar) => match never {},
    };
    bar.finish_and_clear();
    result
}

/// Runs the blocking `job`, and fails on a termination signal.
async fn run_interruptibly<Output: Send + 'static>(
    job: impl FnOnce() -> Result<Output> + Send + 'static,
) -> Result<Output> {
    let termination = watch_termination()?;
    tokio::select! {
        result = tokio::task::spawn_blocking(job) => result?,
        () = termination => bail!("the transfer was interrupted by a signal"),
    }
}

/// Without a terminal, progress is one line per interval.
async fn log_progress(bar: &ProgressBar) -> std::convert::Infallible {
    loop {
        tokio::time::sleep(PROGRESS_LINE_INTERVAL).await;
        if bar.is_hidden() {
            let [completed, total] = [bar.position(), bar.length().unwrap_or(0)].map(format_bytes);
            eprintln!("{}: {completed} of {total}", bar.message());
        }
    }
}

/// Returns the file and its size.
fn open_image(path: &Path, is_raw: bool) -> Result<(File, u64)> {
    let mut file = File::open(path)?;
    ensure!(!file.metadata()?.is_dir(), "it is a directory");
    let size_bytes = file.seek(SeekFrom::End(0)).context("the input must be a file or a block device")?;
    let mut magic = [0; 4];
    if !is_raw && file.read_exact_at(&mut magic, 0).is_ok() && magic == QCOW_MAGIC {
        bail!("it has a qcow2 header: convert it with `qemu-img convert -O raw`, or pass --raw");
    }
    Ok((file, size_bytes))
}

/// Lets the next command delete the volume or use another gateway. Another client may hold it, so a timeout is no error.
pub async fn wait_until_detached(client: &Client, name: &str) {
    let poll_volume = async {
        while client.api.get_volume(name).await.is_ok_and(|volume| volume.attachment.is_some()) {
            tokio::time::sleep(DETACH_POLL_INTERVAL).await;
        }
    };
    _ = tokio::time::timeout(DETACH_TIMEOUT, poll_volume).await;
}

/// Fences the transfer's connections first, because an interrupted transfer still has them.
pub async fn delete_volume(client: &Client, name: &str) -> Result<()> {
    client.api.detach_volume(name, true).await?;
    Ok(client.api.delete_volume(name).await?)
}

pub fn print_summary(action: String, size_bytes: u64, data_bytes: u64, start_time: Instant) -> Result<()> {
    let seconds = start_time.elapsed().as_secs_f64();
    let [size, data, rate] = [size_bytes, data_bytes, (data_bytes as f64 / seconds) as u64].map(format_bytes);
    print_line(format_args!("{action}: {size}, of which {data} is data, in {seconds:.1} s ({rate}/s)"))
}
