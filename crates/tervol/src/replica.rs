//! `tervol replica`

use std::fs::File;
use std::path::PathBuf;

use anyhow::{Context, Result, bail, ensure};
use tervol_protocol::{REGION_BYTES, ReplicaId, SnapshotId};
use tervol_storage::{ExportError, ExportRequest, ReadError};

use crate::output::{create_progress_bar, format_bytes, print_line, print_note, set_progress};

#[derive(clap::Subcommand)]
pub enum ReplicaCommand {
    /// Write a stopped server's replica as a sparse raw image, without a cluster
    Export {
        #[arg(long)]
        data_directory: PathBuf,
        #[arg(long, value_name = "NAME")]
        volume: String,
        #[arg(long, value_name = "FILE")]
        output: PathBuf,
        /// Selects one of several replicas of the volume, such as a diverged one from `recovery status --json`
        #[arg(long, value_name = "ID")]
        replica_id: Option<u64>,
        /// Export this snapshot instead of the current content
        #[arg(long, value_name = "ID")]
        snapshot_id: Option<u64>,
        /// Export what is left of a damaged or incomplete replica. Damaged blocks are listed, and are zero in the image
        #[arg(long)]
        salvage: bool,
    },
}

impl ReplicaCommand {
    pub async fn run_command(self) -> Result<()> {
        let Self::Export { data_directory, volume, output, replica_id, snapshot_id, salvage } = self;
        ensure!(output.as_os_str() != "-", "output=- is not supported: a sparse image needs a file, not stdout");
        ensure!(output.symlink_metadata().is_err(), "output={} already exists", output.display());
        let termination = crate::signals::watch_termination()?;
        let describe_failure = || format!("cannot create {}", output.display());
        // The image gets its name only when it is complete.
        let output_directory = std::path::absolute(&output)?.with_file_name(".");
        let staging_directory =
            tempfile::TempDir::with_prefix_in(".tervol-export-", &output_directory).with_context(describe_failure)?;
        let image = tempfile::TempPath::try_from_path(staging_directory.path().join("image"))?;
        let image_path = image.to_path_buf();
        let summary = tokio::task::spawn_blocking(move || {
            let bar = create_progress_bar(format!("Exporting {volume}"));
            let report_progress =
                |count: u64, total: u64| set_progress(&bar, count * REGION_BYTES, total * REGION_BYTES);
            let request = ExportRequest {
                volume_name: &volume,
                replica_id: replica_id.map(ReplicaId),
                snapshot: snapshot_id.map(SnapshotId),
                should_salvage: salvage,
            };
            tervol_storage::export_replica(&data_directory, request, &image_path, report_progress).map_err(|error| {
                let condition = match error {
                    ExportError::Incomplete { .. }
                    | ExportError::UnfinishedImport { .. }
                    | ExportError::Suspect { .. }
                    | ExportError::Read(ReadError::Damaged { .. }) => " without --salvage",
                    ExportError::Shard { .. } if !salvage => " without --salvage",
                    ExportError::AmbiguousReplica { .. } => " without --replica-id",
                    _ => "",
                };
                let context = format!("cannot export volume {volume:?} from {}{condition}", data_directory.display());
                anyhow::Error::new(error).context(context)
            })
        });
        let summary = tokio::select! {
            result = summary => result??,
            () = termination => bail!("the export was interrupted by a signal"),
        };
        image.persist_noclobber(&output).with_context(describe_failure)?;
        File::open(output_directory)?.sync_all()?;
        if summary.is_suspect {
            print_note("warning: this replica was rolled back or damaged, so it may lack acknowledged writes");
        }
        if !summary.is_complete {
            print_note("warning: this replica is incomplete, so any block may be outdated or zero");
        }
        if summary.has_unfinished_import {
            print_note("warning: this replica has an unfinished import, so any block may be from before it");
        }
        for byte_range in &summary.damaged_byte_ranges {
            print_note(format_args!("warning: byte_range={byte_range:?} is damaged, and is zero in the image"));
        }
        print_line(format_args!(
            "Exported {} of data, {} in total, at epoch {}, LSN {}",
            format_bytes(summary.data_bytes),
            format_bytes(summary.size_bytes),
            summary.position.epoch,
            summary.position.lsn
        ))
    }
}
