//! `tervol snapshot import`: checks a whole stream and the volume, then applies the stream and takes its snapshot.

use std::fs::File;
use std::io::{self, BufReader, Seek};
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Instant;

use anyhow::{Context, Result, bail, ensure};
use indicatif::ProgressBar;
use tervol_controller::api::{ApiError, SnapshotStatus};
use tervol_nbd::client::{AllocationClient, Command, NbdClient};
use tervol_protocol::{MAX_RANGE_BYTES, MAX_SNAPSHOT_COUNT, format_snapshot_name};

use super::stream::{Change, Header, SnapshotIdentity, StreamReader};
use crate::admin::Client;
use crate::admin::image::lock::{VolumeLock, format_locked_uri};
use crate::admin::image::progress::{print_summary, run_transfer};
use crate::admin::image::transfer::{run_workers, split_range};
use crate::admin::image::{delete_volume, wait_until_detached};
use crate::output::{create_progress_bar, print_line};

#[derive(clap::Args)]
pub struct ImportCommand {
    /// A new volume for a full stream, and otherwise the volume that has the stream's base snapshot
    volume: String,
    /// A stream from `snapshot export`, or - for the standard input. A pipe is first copied to $TMPDIR or /var/tmp
    input: PathBuf,
    /// Roll the volume back to the stream's base, which discards the writes that no snapshot holds
    #[arg(long)]
    roll_back: bool,
    /// A gateway of the client configuration [default: the first]
    #[arg(long, value_name = "NAME")]
    gateway: Option<String>,
    /// Locks the volume, and marks it as incomplete.
    #[arg(skip = rand::random::<u64>())]
    import_token: u64,
}

impl ImportCommand {
    pub async fn run_command(self, client: &Client) -> Result<()> {
        let volume = &self.volume;
        let input = self.input.display();
        let start_time = Instant::now();
        let uri = format_locked_uri(client, volume, self.import_token, self.gateway.as_deref())?;
        let describe_refusal = || format!("cannot import {input}, and volume {volume:?} is unchanged");
        let (file, header) = open_stream(&self.input).with_context(describe_refusal)?;
        let name = format_snapshot_name(volume, &header.target.name);
        let data_bytes = if let Some(base) = &header.base {
            let snapshots = client.api.list_snapshots(volume).await.with_context(describe_refusal)?;
            if let Some(copy) = find_content(&snapshots, &header.target) {
                return print_line(format_args!("Already imported as {}", format_snapshot_name(volume, &copy.name)));
            }
            let base_name = self.find_base(&snapshots, &header, base).with_context(describe_refusal)?;
            let lock = self.prepare_volume(client, &uri, &header, base_name).await.with_context(describe_refusal)?;
            let result = self.apply_stream(client, uri, lock, file, &header).await;
            undo_on_error(&name, result, roll_back_volume(client, volume, base_name)).await?
        } else {
            client.api.create_incomplete_volume(volume, header.size_bytes, self.import_token).await?;
            let fill_volume = async {
                let lock = VolumeLock::acquire(uri.clone()).await?;
                self.apply_stream(client, uri, lock, file, &header).await
            };
            undo_on_error(&name, fill_volume.await, delete_volume(client, volume)).await?
        };
        print_summary(format!("Imported {input} as {name}"), header.size_bytes, data_bytes, start_time)
    }

    /// Returns the local name of `base`. Fails if the stream's snapshot cannot be added to `snapshots`.
    fn find_base<'a>(
        &self,
        snapshots: &'a [SnapshotStatus],
        header: &Header,
        base: &SnapshotIdentity,
    ) -> Result<&'a str> {
        let volume = self.volume.clone();
        let Some(SnapshotStatus { name: base_name, .. }) = find_content(snapshots, base) else {
            bail!("no snapshot has content_id={} of the stream's base {:?}", base.content_id, base.name);
        };
        if snapshots.iter().any(|snapshot| snapshot.name == header.target.name) {
            bail!(ApiError::SnapshotExists { volume, name: header.target.name.clone() });
        }
        if snapshots.len() >= MAX_SNAPSHOT_COUNT {
            bail!(ApiError::TooManySnapshots { volume, snapshot_limit: MAX_SNAPSHOT_COUNT });
        }
        Ok(base_name)
    }

    /// Locks the volume, with the base's content and the stream's size. Unless a client connects meanwhile, it makes
    /// every refusal before its first change.
    async fn prepare_volume(&self, client: &Client, uri: &str, header: &Header, base_name: &str) -> Result<VolumeLock> {
        let api = &client.api;
        let volume = &self.volume;
        let size_bytes = header.size_bytes;
        let status = api.get_volume(volume).await?;
        ensure!(!status.is_incomplete || self.roll_back, "an earlier import has not finished: pass --roll-back");
        ensure!(status.attachment.is_none(), ApiError::VolumeAttached { name: volume.clone() });
        ensure!(status.size_bytes <= size_bytes, "size_bytes={} exceeds the stream's {size_bytes}", status.size_bytes);
        let gateway = self.gateway.as_deref().map_or_else(|| client.get_default_gateway(), Ok)?;
        let is_fenced = status.fenced_gateways.iter().any(|fenced| fenced == gateway);
        ensure!(!is_fenced, tervol_protocol::AttachError::Fenced { name: volume.clone() });
        let must_grow = status.size_bytes < size_bytes;
        if self.roll_back {
            api.roll_back_volume(volume, base_name, false).await?;
        } else if must_grow {
            // A resize cannot be undone, so this refusal precedes it. Only the check under the lock excludes a guest.
            self.check_unchanged(client, base_name).await?;
        }
        if must_grow {
            api.resize_volume(volume, size_bytes).await?;
        }
        // A rollback needs a detached volume, and a new attachment has the new size.
        let lock = VolumeLock::acquire(uri.to_owned()).await?;
        if let Err(error) = self.check_unchanged(client, base_name).await {
            drop(lock);
            wait_until_detached(client, volume).await;
            return Err(error);
        }
        Ok(lock)
    }

    /// Only snapshots can be compared, so this takes a temporary one.
    async fn check_unchanged(&self, client: &Client, base_name: &str) -> Result<()> {
        let name = format!("import-check-{:08x}", rand::random::<u32>());
        let base_name = base_name.to_owned();
        let uri = client.format_volume_uri(&format_snapshot_name(&self.volume, &name), self.gateway.as_deref())?;
        client.api.create_snapshot(&self.volume, &name).await?;
        let find_change = move |uri: &str, size_bytes, _: &ProgressBar| {
            let has_changed = AtomicBool::new(false);
            let connect = || Ok(AllocationClient::connect_to_bitmap(uri, &base_name)?);
            run_workers(split_range(0..size_bytes, MAX_RANGE_BYTES), connect, |bitmap, window| {
                has_changed.fetch_or(!bitmap.list_data_ranges(window)?.is_empty(), Ordering::Relaxed);
                Ok(())
            })?;
            ensure!(
                !has_changed.into_inner(),
                "its content has changed since snapshot {base_name:?}: pass --roll-back to discard that"
            );
            Ok(())
        };
        let result = run_transfer(format!("Checking {}", self.volume), uri, find_change).await;
        client.api.delete_snapshot(&self.volume, &name).await?;
        result
    }

    /// Returns the bytes of the stream.
    async fn apply_stream(
        &self,
        client: &Client,
        uri: String,
        lock: VolumeLock,
        file: File,
        header: &Header,
    ) -> Result<u64> {
        client.api.start_import(&self.volume, self.import_token).await?;
        let expected_header = header.clone();
        let write_changes = move |uri: &str, _, bar: &ProgressBar| {
            let header = process_stream(
                &file,
                bar,
                || Ok(NbdClient::connect(uri)?),
                |client, changes| {
                    let commands = changes.into_iter().map(|change| match change {
                        Change::Write { offset, data } => Command::Write { offset, data },
                        Change::Trim { offset, length } => Command::Trim { offset, length },
                    });
                    Ok(client.execute_commands(commands).map(drop)?)
                },
            )?;
            ensure!(header == expected_header, "the input was replaced during the import");
            Ok(bar.position())
        };
        let data_bytes = run_transfer(format!("Importing {}", self.volume), uri, write_changes).await?;
        let lock = lock.verify().await?;
        client.api.finish_import(&self.volume, self.import_token).await?;
        client.api.create_snapshot_copy(&self.volume, &header.target.name, header.target.content_id).await?;
        if let Err(error) = lock.verify().await {
            // Its `content_id` could be that of other content.
            client.api.delete_snapshot(&self.volume, &header.target.name).await?;
            return Err(error);
        }
        wait_until_detached(client, &self.volume).await;
        Ok(data_bytes)
    }
}

async fn undo_on_error<T>(name: &str, result: Result<T>, undo: impl Future<Output = Result<()>>) -> Result<T> {
    let Err(error) = result else { return result };
    Err(error.context(match undo.await {
        Ok(()) => format!("the import of {name} failed, and its writes were discarded"),
        Err(cause) => format!("the import of {name} failed, and some of its writes remain ({cause:#})"),
    }))
}

/// Fences the transfer's connections first, because an interrupted transfer still has them.
async fn roll_back_volume(client: &Client, volume: &str, snapshot: &str) -> Result<()> {
    client.api.detach_volume(volume, true).await?;
    Ok(client.api.roll_back_volume(volume, snapshot, true).await?)
}

fn find_content<'a>(snapshots: &'a [SnapshotStatus], identity: &SnapshotIdentity) -> Option<&'a SnapshotStatus> {
    snapshots.iter().find(|snapshot| snapshot.content_id == identity.content_id)
}

/// Returns a seekable file with an intact stream.
fn open_stream(path: &Path) -> Result<(File, Header)> {
    let mut file = File::open(if path == Path::new("-") { Path::new("/dev/stdin") } else { path })?;
    if !file.metadata()?.is_file() {
        // /tmp is often in memory.
        let directory = std::env::var_os("TMPDIR").unwrap_or("/var/tmp".into());
        let mut copy = tempfile::tempfile_in(&directory)?;
        io::copy(&mut file, &mut copy).with_context(|| format!("cannot copy the input to directory={directory:?}"))?;
        file = copy;
    }
    let bar = create_progress_bar(format!("Checking {}", path.display()));
    let result = process_stream(&file, &bar, || Ok(()), |(), _| Ok(()));
    bar.finish_and_clear();
    Ok((file, result?))
}

fn process_stream<Connection>(
    mut file: &File,
    bar: &ProgressBar,
    connect: impl Fn() -> Result<Connection> + Sync,
    process_changes: impl Fn(&mut Connection, Vec<Change>) -> Result<()> + Sync,
) -> Result<Header> {
    file.rewind()?;
    bar.set_length(file.metadata()?.len());
    let (frames, header) = StreamReader::start(BufReader::new(file))?;
    run_workers(frames, connect, |connection, frame| {
        let frame = frame?;
        process_changes(connection, frame.decode_changes(header.size_bytes)?)?;
        bar.inc(frame.get_length());
        Ok(())
    })?;
    Ok(header)
}
