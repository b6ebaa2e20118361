//! `tervol volume import` and `tervol volume export`: raw images, through a gateway's NBD socket.

mod format;
pub mod import;
mod input;
pub mod lock;
pub mod pending_file;
pub mod progress;
mod sequential;
pub mod transfer;

use std::fs::File;
use std::io::{IsTerminal, Seek, SeekFrom};
use std::os::unix::fs::FileTypeExt;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use bytesize::ByteSize;
use indicatif::ProgressBar;
use tervol_protocol::{BLOCK_BYTES, ExportMode, ExportName, SNAPSHOT_SEPARATOR};

use self::import::Import;
use self::input::Input;
use self::lock::VolumeLock;
use self::pending_file::PendingFile;
use self::progress::{print_summary, run_transfer};
use self::sequential::SequentialInput;
use super::Client;

const DETACH_TIMEOUT: Duration = Duration::from_secs(5);
const DETACH_POLL_INTERVAL: Duration = Duration::from_millis(10);

#[derive(clap::Args)]
pub struct ImportCommand {
    name: String,
    /// A raw image, a block device, an NBD URI, a pipe, or - for the standard input
    input: PathBuf,
    /// The volume's size [default: that of the image, rounded up to 4 KiB]. For a pipe, the image's exact size
    #[arg(long, value_parser = super::volume::parse_volume_size)]
    size: Option<ByteSize>,
    /// Copy the file as it is even if it has the header of another format, such as qcow2
    #[arg(long)]
    raw: bool,
    #[command(flatten)]
    placement: crate::admin::pool::PoolArgument,
    /// A gateway of the client configuration [default: the first]
    #[arg(long, value_name = "NAME")]
    gateway: Option<String>,
}

#[derive(clap::Args)]
pub struct ExportCommand {
    /// A volume, or VOLUME@SNAPSHOT
    name: String,
    /// The new file, or - for the standard output
    output: PathBuf,
    /// Export a volume that is in use. Writes during the export make the image inconsistent
    #[arg(long)]
    allow_attached: bool,
    /// A gateway of the client configuration [default: the first]
    #[arg(long, value_name = "NAME")]
    gateway: Option<String>,
}

/// Copies an image to the export with the given URI, and returns the bytes of data.
type ImageCopy = Box<dyn FnOnce(&str, &ProgressBar) -> Result<u64> + Send>;

impl ImportCommand {
    /// Also returns the image's size.
    fn open_source(&self) -> Result<(ImageCopy, u64)> {
        let is_raw = self.raw;
        if let Some((input, image_bytes)) = SequentialInput::open_input(&self.input, self.size.map(|size| size.0))? {
            return Ok((Box::new(move |uri, bar| input.copy_to_export(uri, image_bytes, is_raw, bar)), image_bytes));
        }
        let (file, image_bytes) = open_image(&self.input, is_raw)?;
        let input = Input::new(file, image_bytes)?;
        let copy_image = move |uri: &str, bar: &ProgressBar| {
            let data_bytes = transfer::copy_to_export(&input, uri, bar)?;
            input.check_unchanged().map(|()| data_bytes)
        };
        Ok((Box::new(copy_image), image_bytes))
    }

    pub async fn run_command(self, client: &Client) -> Result<()> {
        let name = &self.name;
        let input = self.input.display();
        let start_time = Instant::now();
        let (copy_image, image_bytes) = self.open_source().with_context(|| format!("cannot import {input}"))?;
        let size = self.size.filter(|size| size.0 != image_bytes);
        let size_bytes = size.map_or(image_bytes.next_multiple_of(BLOCK_BYTES), |size| size.0);
        ensure!(size_bytes >= image_bytes, "size_bytes={size_bytes} is less than image_bytes={image_bytes} of {input}");
        let import = Import::new(client, name, self.gateway.as_deref())?;
        import.create_volume(size_bytes, &self.placement.pool).await?;
        let data_bytes = import.write_content(None, |uri, _, bar| copy_image(uri, bar)).await?;
        print_summary(format!("Imported {input} as {name}"), size_bytes, data_bytes, start_time)
    }
}

impl ExportCommand {
    pub async fn run_command(self, client: &Client) -> Result<()> {
        let name = &self.name;
        let gateway = self.gateway.as_deref();
        client.get_socket_path(gateway)?;
        if let Some((volume, snapshot)) = name.split_once(SNAPSHOT_SEPARATOR) {
            let snapshot_id = find_snapshot_id(client, volume, snapshot).await?;
            let uri = client.resolve_snapshot_uri(volume, snapshot, snapshot_id, gateway).await?;
            return export_image(name, uri, 0, None, open_output(&self.output)?).await;
        }
        let volume = client.api.get_volume(name).await?;
        let is_attached = volume.attachment.is_some();
        ensure!(
            !is_attached || self.allow_attached,
            "volume {name:?} is attached, so its content may change: export a snapshot, or pass --allow-attached"
        );
        let file = open_output(&self.output)?;
        let (uri, lock) = if self.allow_attached {
            let pinned_name = client.add_export_ids(ExportName::new(name, ExportMode::ReadOnly), None).await?;
            (client.format_volume_uri(&pinned_name, gateway)?, None)
        } else {
            let lock = VolumeLock::acquire(client, name, gateway, None).await?;
            (lock.uri.clone(), Some(lock))
        };
        export_image(name, uri, volume.size_bytes, lock, file).await?;
        if !is_attached {
            wait_until_detached(client, name).await;
        }
        Ok(())
    }
}

/// Returns `None` for a snapshot that is not listed, such as that of a reversible rollback, whose name is unique.
async fn find_snapshot_id(client: &Client, volume: &str, name: &str) -> Result<Option<u64>> {
    match super::snapshot::get_snapshot(client, volume, name).await {
        Ok(snapshot) => Ok(Some(snapshot.snapshot_id)),
        Err(error) => {
            let items = client.api.list_retained_items(Some(volume)).await?;
            items.iter().any(|item| item.snapshot.as_deref() == Some(name)).then_some(None).ok_or(error)
        }
    }
}

/// Returns `None` for `-`, the standard output.
pub fn open_output(path: &Path) -> Result<Option<PendingFile>> {
    if path != Path::new("-") {
        drop(crate::signals::defer_termination()?);
        return PendingFile::create(path).map(Some);
    }
    ensure!(!std::io::stdout().is_terminal(), "the standard output is a terminal");
    progress::reserve_standard_output()?;
    Ok(None)
}

/// Copies the export at `uri`, called `name` in messages, to `output` or else to the standard output.
async fn export_image(
    name: &str,
    uri: String,
    min_size_bytes: u64,
    lock: Option<VolumeLock>,
    output: Option<PendingFile>,
) -> Result<()> {
    let start_time = Instant::now();
    let file = output.as_ref().map(PendingFile::clone_handle).transpose()?;
    let copy_image = move |uri: &str, size_bytes, bar: &ProgressBar| {
        ensure!(
            size_bytes >= min_size_bytes,
            "the gateway has the outdated size_bytes={size_bytes}, not {min_size_bytes}"
        );
        let data_bytes = match file {
            Some(file) => transfer::copy_from_export(uri, size_bytes, &file, bar)?,
            None => transfer::stream_export(uri, size_bytes, std::io::stdout().lock(), bar).map(|()| size_bytes)?,
        };
        Ok((size_bytes, data_bytes))
    };
    let (size_bytes, data_bytes) = run_transfer(format!("Exporting {name}"), uri, copy_image).await?;
    if let Some(lock) = lock {
        lock.verify().await?;
    }
    let Some(output) = output else { return Ok(()) };
    let action = format!("Exported {name} to {}", output.path.display());
    output.persist()?;
    print_summary(action, size_bytes, data_bytes, start_time)
}

/// Returns the file and its size.
fn open_image(path: &Path, is_raw: bool) -> Result<(File, u64)> {
    let mut file = File::open(path)?;
    ensure!(!file.metadata()?.is_dir(), "it is a directory");
    let file_type = file.metadata()?.file_type();
    ensure!(file_type.is_file() || file_type.is_block_device(), "the input must be a pipe, a file or a block device");
    let size_bytes = file.seek(SeekFrom::End(0))?;
    ensure!(size_bytes > 0, "it is empty: size_bytes=0");
    if !is_raw {
        format::check_raw_format(&file, size_bytes)?;
    }
    Ok((file, size_bytes))
}

/// Lets the next command delete the volume or use another gateway. Another client may hold it, so a timeout is no
/// error.
pub async fn wait_until_detached(client: &Client, name: &str) {
    let poll_volume = async {
        while client.api.get_volume(name).await.is_ok_and(|volume| volume.attachment.is_some()) {
            tokio::time::sleep(DETACH_POLL_INTERVAL).await;
        }
    };
    _ = tokio::time::timeout(DETACH_TIMEOUT, poll_volume).await;
}
