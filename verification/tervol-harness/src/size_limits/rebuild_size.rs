//! A rebuild's time per GiB and its memory must not depend on the volume's size.

use std::collections::BTreeMap;
use std::fs;

use anyhow::Result;
use bytesize::{ByteSize, GIB};

use super::{TIMEOUT, get_process_path, read_memory_mib, replace_backup};
use crate::figures::Figures;
use crate::{ClusterOptions, LocalCluster};

const VOLUME: &str = "full";

#[derive(Debug, clap::Args)]
pub struct Arguments {
    /// Needs three times this much disk space
    #[arg(long, default_value = "10GiB")]
    pub volume_size: ByteSize,
}

pub fn measure_rebuild(arguments: &Arguments) -> Result<Figures> {
    let cluster = LocalCluster::start(ClusterOptions::default())?;
    let volume = cluster.create_volume(VOLUME, arguments.volume_size.0)?;
    volume.fill()?;
    cluster.wait_until_healthy(VOLUME, TIMEOUT)?;
    // After the comparison, the backups have applied the fill. The restart then returns its memory, and empties the caches.
    cluster.run_tervol(&["volume", "verify", VOLUME])?;
    cluster.stop_all_nodes()?;
    cluster.start_all_nodes()?;
    let mut initial_mib = BTreeMap::new();
    for server in cluster.list_node_names("server")? {
        // Resets the peak of the resident memory.
        fs::write(get_process_path(&cluster, &server, "clear_refs")?, "5")?;
        initial_mib.insert(server.clone(), read_memory_mib(&cluster, &server, "VmRSS")?);
    }

    let (target, duration) = replace_backup(&cluster, VOLUME)?;
    let mut source_peak_mib = 0.0;
    let mut growth_mib = 0.0;
    for server in cluster.get_volume_status(VOLUME)?.list_in_sync_servers() {
        let peak_mib = read_memory_mib(&cluster, &server, "VmHWM")?;
        growth_mib = (peak_mib - initial_mib[&server]).max(growth_mib);
        if server != target {
            source_peak_mib = peak_mib.max(source_peak_mib);
        }
    }
    let mut figures = Figures::default();
    figures.add_figure("rebuild_seconds", duration.as_secs_f64());
    figures.add_figure("seconds_per_gib", duration.as_secs_f64() * GIB as f64 / volume.size_bytes as f64);
    figures.add_figure("largest_growth_mib", growth_mib);
    figures.add_figure("source_peak_mib", source_peak_mib);
    figures.add_figure("target_peak_mib", read_memory_mib(&cluster, &target, "VmHWM")?);
    cluster.run_tervol(&["volume", "set-primary", VOLUME, &target])?;
    volume.read_back()?;
    cluster.close();
    Ok(figures)
}
