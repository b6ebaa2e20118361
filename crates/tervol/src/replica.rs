//! `tervol replica`

use std::path::PathBuf;

use anyhow::{Context, Result};
use tervol_protocol::{REGION_BYTES, SnapshotId};

use crate::output::{create_progress_bar, format_bytes, print_line, set_progress};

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
        /// Export this snapshot instead of the current content
        #[arg(long, value_name = "ID")]
        snapshot_id: Option<u64>,
    },
}

impl ReplicaCommand {
    pub async fn run_command(self) -> Result<()> {
        let Self::Export { data_directory, volume, output, snapshot_id } = self;
        let summary = tokio::task::spawn_blocking(move || {
            let bar = create_progress_bar(format!("Exporting {volume}"));
            let report_progress =
                |count: u64, total: u64| set_progress(&bar, count * REGION_BYTES, total * REGION_BYTES);
            tervol_storage::export_replica(
                &data_directory,
                &volume,
                snapshot_id.map(SnapshotId),
                &output,
                report_progress,
            )
            .with_context(|| format!("cannot export volume {volume:?} from {}", data_directory.display()))
        });
        let summary = summary.await??;
        if summary.is_suspect {
            eprintln!("warning: this replica was rolled back or damaged, so it may lack acknowledged writes");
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
