//! `tervol snapshot import`: checks a whole stream and the volume, then applies the stream and takes its snapshot.

use std::fs::File;
use std::io::{self, BufReader, Seek};
use std::os::fd::AsFd;
use std::path::{Path, PathBuf};
use std::time::Instant;

use anyhow::{Context, Result, bail, ensure};
use indicatif::ProgressBar;
use tervol_api::{AbortImportQuery, ApiError, ImportedSnapshot, SnapshotStatus, StartImportRequest, VolumeStatus};
use tervol_backup::workers::run_workers;
use tervol_nbd::client::{AllocationClient, Command, NbdClient};
use tervol_protocol::{MAX_RANGE_BYTES, MAX_SNAPSHOT_COUNT, format_snapshot_name};

use super::stream::{Change, Header, SnapshotIdentity, StreamReader};
use crate::admin::Client;
use crate::admin::image::import::{Import, is_refusal};
use crate::admin::image::lock::VolumeLock;
use crate::admin::image::progress::{print_summary, run_transfer};
use crate::admin::image::transfer::{WORKER_COUNT, split_range};
use crate::admin::image::wait_until_detached;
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
    #[command(flatten)]
    placement: crate::admin::pool::PoolArgument,
    /// A gateway of the client configuration [default: the first]
    #[arg(long, value_name = "NAME")]
    gateway: Option<String>,
}

impl ImportCommand {
    pub async fn run_command(self, client: &Client) -> Result<()> {
        let volume = &self.volume;
        let input = self.input.display();
        let start_time = Instant::now();
        let describe_refusal = || format!("cannot import {input}, and volume {volume:?} is unchanged");
        client.get_socket_path(self.gateway.as_deref())?;
        let (file, header) = open_stream(&self.input).with_context(describe_refusal)?;
        let name = format_snapshot_name(volume, &header.target.name);
        let snapshots;
        let mut import = Import::new(client, volume, self.gateway.as_deref())?;
        if let Some(base) = &header.base {
            let status = client.api.get_volume(volume).await.with_context(describe_refusal)?;
            snapshots = client.api.list_snapshots(volume).await.with_context(describe_refusal)?;
            if let Some(copy) = find_content(&snapshots, &header.target) {
                return print_line(format_args!("Already imported as {}", format_snapshot_name(volume, &copy.name)));
            }
            let base = self.find_base(&snapshots, &header, base).with_context(describe_refusal)?;
            import.base = Some(base);
            let result = self.start_changes(&import, &status, &header, base).await;
            if result.is_err() && status.attachment.is_none() {
                wait_until_detached(client, volume).await;
            }
            result.with_context(describe_refusal)??;
        } else {
            self.delete_incomplete_volume(client, &header).await?;
            import.create_volume(header.size_bytes, &self.placement.pool).await?;
        }
        let data_bytes = apply_stream(&import, file, &header).await?;
        print_summary(format!("Imported {input} as {name}"), header.size_bytes, data_bytes, start_time)
    }

    /// Returns the local copy of `base`. Fails if the stream's snapshot cannot be added to `snapshots`.
    fn find_base<'a>(
        &self,
        snapshots: &'a [SnapshotStatus],
        header: &Header,
        base: &SnapshotIdentity,
    ) -> Result<&'a SnapshotStatus> {
        let volume = self.volume.clone();
        let Some(local_base) = find_content(snapshots, base) else {
            bail!("no snapshot has content_id={} of the stream's base {:?}", base.content_id, base.name);
        };
        if snapshots.iter().any(|snapshot| snapshot.name == header.target.name) {
            bail!(ApiError::SnapshotExists { volume, name: header.target.name.clone() });
        }
        if snapshots.len() >= MAX_SNAPSHOT_COUNT {
            bail!(ApiError::TooManySnapshots { volume, snapshot_limit: MAX_SNAPSHOT_COUNT });
        }
        Ok(local_base)
    }

    fn build_start_request(&self, status: &VolumeStatus, header: &Header) -> StartImportRequest {
        StartImportRequest {
            volume_id: status.volume_id,
            attachment_generation: None,
            size_bytes: header.size_bytes,
            base_snapshot_id: None,
            should_roll_back: self.roll_back,
            snapshot_name: header.target.name.clone(),
        }
    }

    /// With `--roll-back`, deletes the volume that a killed import of a full stream has left.
    async fn delete_incomplete_volume(&self, client: &Client, header: &Header) -> Result<()> {
        if self.roll_back
            && let Ok(status) = client.api.get_volume(&self.volume).await
            && status.is_incomplete
        {
            ensure!(status.attachment.is_none(), ApiError::VolumeAttached { name: self.volume.clone() });
            let token = rand::random();
            client.api.start_import(&self.volume, token, &self.build_start_request(&status, header)).await?;
            client.api.abort_import(&self.volume, token, AbortImportQuery { base_snapshot_id: None }).await?;
        }
        Ok(())
    }

    /// Makes the volume incomplete, with the content of `base` and the stream's size. The outer error is a refusal,
    /// which has changed nothing.
    async fn start_changes(
        &self,
        import: &Import<'_>,
        status: &VolumeStatus,
        header: &Header,
        base: &SnapshotStatus,
    ) -> Result<Result<()>> {
        let Import { client, volume, gateway, token, .. } = *import;
        let size_bytes = header.size_bytes;
        ensure!(!status.is_incomplete || self.roll_back, "an earlier import has not finished: pass --roll-back");
        ensure!(status.attachment.is_none(), ApiError::VolumeAttached { name: volume.into() });
        ensure!(status.size_bytes <= size_bytes, "size_bytes={} exceeds the stream's {size_bytes}", status.size_bytes);
        // An incomplete volume admits no lock before the start, and has no content to protect.
        let mut lock = None;
        if !status.is_incomplete {
            lock = Some(VolumeLock::acquire(client, volume, gateway, None).await?);
        }
        if !self.roll_back {
            self.check_unchanged(client, base).await?;
        }
        let request = StartImportRequest {
            attachment_generation: lock.as_ref().map(|lock| lock.generation),
            base_snapshot_id: Some(base.snapshot_id),
            ..self.build_start_request(status, header)
        };
        match client.api.start_import(volume, token, &request).await {
            Ok(()) => {}
            Err(error) if is_refusal(&error) => return Err(error.into()),
            Err(error) => return Ok(import.abort_import(error.into()).await),
        }
        if let Some(lock) = lock.filter(|_| self.roll_back) {
            // The rollback has fenced this attachment. Once a read has failed, the gateway adds no client to it.
            drop(lock.verify().await);
        }
        // A new attachment has the import's token and the new size.
        wait_until_detached(client, volume).await;
        Ok(Ok(()))
    }

    /// Only snapshots can be compared, so this takes a temporary one.
    async fn check_unchanged(&self, client: &Client, base: &SnapshotStatus) -> Result<()> {
        let volume = &self.volume;
        let name = format!("import-check-{:08x}", rand::random::<u32>());
        let base_name = base.name.clone();
        let uri = client.resolve_snapshot_uri(volume, &name, None, self.gateway.as_deref()).await?;
        client.api.create_snapshot(volume, &name).await?;
        let find_change = move |uri: &str, size_bytes, _: &ProgressBar| {
            let mut bitmap = AllocationClient::connect_to_bitmap(uri, &base_name)?.enable_read_ahead();
            for window in split_range(0..size_bytes, MAX_RANGE_BYTES) {
                ensure!(
                    bitmap.list_data_ranges(window)?.is_empty(),
                    "its content has changed since snapshot {base_name:?}: pass --roll-back to discard that"
                );
            }
            Ok(())
        };
        let result = run_transfer(format!("Checking {}", self.volume), uri, find_change).await;
        client.api.delete_snapshot(&self.volume, &name).await?;
        result
    }
}

/// Returns the bytes of the stream.
async fn apply_stream(import: &Import<'_>, file: File, header: &Header) -> Result<u64> {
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
    let snapshot = ImportedSnapshot { name: header.target.name.clone(), content_id: header.target.content_id };
    import.write_content(Some(snapshot), write_changes).await
}

fn find_content<'a>(snapshots: &'a [SnapshotStatus], identity: &SnapshotIdentity) -> Option<&'a SnapshotStatus> {
    snapshots.iter().find(|snapshot| snapshot.content_id == identity.content_id)
}

/// Returns a seekable file with an intact stream.
fn open_stream(path: &Path) -> Result<(File, Header)> {
    let is_stdin = path == Path::new("-");
    let mut file = if is_stdin { io::stdin().as_fd().try_clone_to_owned()?.into() } else { File::open(path)? };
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
    run_workers(WORKER_COUNT, frames, connect, |connection, frame| {
        let frame = frame?;
        process_changes(connection, frame.decode_changes(header.size_bytes)?)?;
        bar.inc(frame.get_length());
        Ok(())
    })?;
    Ok(header)
}
