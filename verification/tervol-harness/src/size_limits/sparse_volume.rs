//! Every operation on a sparse volume must take time in proportion to its data, not to its size.

use anyhow::Result;
use bytesize::ByteSize;

use super::scattered::ScatteredVolume;
use super::{MIB, read_memory_mib, replace_backup, time_step};
use crate::figures::Figures;
use crate::{ClusterOptions, LocalCluster};

const VOLUME: &str = "sparse";
const EXTENT_BYTES: u64 = 256 << 10;

#[derive(Debug, clap::Args)]
pub struct Arguments {
    #[arg(long, default_value = "16TiB")]
    pub volume_size: ByteSize,
    /// Spread evenly over the volume, in extents of 256 KiB
    #[arg(long, default_value = "1GiB")]
    pub data_size: ByteSize,
    /// A timeout restarts the rebuild session, which then receives some data twice
    #[arg(long, default_value = "1s")]
    pub failure_timeout: humantime::Duration,
}

pub fn measure_operations(arguments: &Arguments) -> Result<Figures> {
    let extra_arguments = vec![format!("--failure-timeout={}", arguments.failure_timeout)];
    let cluster =
        LocalCluster::start(ClusterOptions { server_count: 5, extra_arguments, ..ClusterOptions::default() })?;
    let mut figures = Figures::default();
    let extent_count = arguments.data_size.0 / EXTENT_BYTES;
    let create_volume =
        || ScatteredVolume::create(&cluster, VOLUME, arguments.volume_size.0, EXTENT_BYTES, extent_count);
    let mut volume = time_step(&mut figures, "create", create_volume)?;
    time_step(&mut figures, "write", || volume.write_extents())?;
    figures.append_figures("", verify_and_rebuild(&cluster, &volume)?);
    time_step(&mut figures, "trim", || volume.trim_all())?;
    figures.append_figures("trimmed_", verify_and_rebuild(&cluster, &volume)?);
    cluster.close();
    Ok(figures)
}

fn verify_and_rebuild(cluster: &LocalCluster, volume: &ScatteredVolume) -> Result<Figures> {
    let mut figures = Figures::default();
    cluster.wait_until_healthy(VOLUME, super::TIMEOUT)?;
    time_step(&mut figures, "verify", || cluster.run_tervol(&["volume", "verify", VOLUME]))?;
    let (target, duration) = replace_backup(cluster, VOLUME)?;
    figures.add_figure("rebuild_seconds", duration.as_secs_f64());
    figures.add_figure("received_mib", cluster.get_counter(&target, "base_lane_bytes_received")? as f64 / MIB);
    figures.add_figure("target_peak_mib", read_memory_mib(cluster, &target, "VmHWM")?);
    cluster.run_tervol(&["volume", "set-primary", VOLUME, &target])?;
    volume.check_extents()?;
    Ok(figures)
}
