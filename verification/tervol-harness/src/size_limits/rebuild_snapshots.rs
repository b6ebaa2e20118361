//! The versions that snapshots hold are scattered on the source's disk, which must not make their rebuild much slower.

use anyhow::Result;
use bytesize::{ByteSize, GIB};

use super::replace_backup;
use crate::figures::Figures;
use crate::{ClusterOptions, LocalCluster};

const VOLUME: &str = "layered";

#[derive(Debug, clap::Args)]
pub struct Arguments {
    #[arg(long, default_value = "2MiB")]
    pub volume_size: ByteSize,
    #[arg(long, default_value_t = 250)]
    pub snapshots: u64,
}

pub fn measure_rebuild(arguments: &Arguments) -> Result<Figures> {
    let cluster = LocalCluster::start(ClusterOptions::default())?;
    let volume = cluster.create_volume(VOLUME, arguments.volume_size.0)?;
    for index in 0..arguments.snapshots {
        volume.fill()?;
        cluster.run_tervol(&["snapshot", "create", VOLUME, &format!("snapshot-{index}")])?;
    }
    let (target, duration) = replace_backup(&cluster, VOLUME)?;
    let mut figures = Figures::default();
    let data_gib = (volume.size_bytes * arguments.snapshots) as f64 / GIB as f64;
    figures.add_figure("rebuild_seconds", duration.as_secs_f64());
    figures.add_figure("seconds_per_gib", duration.as_secs_f64() / data_gib);
    cluster.run_tervol(&["volume", "set-primary", VOLUME, &target])?;
    volume.read_back()?;
    cluster.close();
    Ok(figures)
}
