//! A seeded campaign of overlapping random faults under checked load.
//!
//! A round injects up to three faults, undoes them, and requires that the cluster heals and that every block is right.
//! After its last round, each cluster's replicas are exported and compared. The seed fixes the faults and the
//! requests, but not their interleaving.

mod fault;

use std::collections::BTreeMap;
use std::sync::Mutex;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

use self::fault::{ActiveFaults, FaultKind};
use crate::cluster::STEP_TIMEOUT;
use crate::faults::{FaultCluster, FaultOptions};
use crate::figures::Figures;
use crate::process::map_in_parallel;
use crate::report::Outcome;
use crate::snapshot::SnapshotUser;
use crate::{CheckedVolume, Load, LoadOptions, LoadReport, wait_until};

const SERVER_COUNT: usize = 5;
const VOLUME_COUNT: usize = 3;
const VOLUME_BYTES: u64 = 32 << 20;
const MAX_OVERLAPPING_FAULTS: u64 = 3;
/// Low enough that later faults interrupt the rebuilds that earlier ones cause.
const REBUILD_BYTES_PER_SECOND: u64 = 24 << 20;
const ENOSPC: u32 = 28;

#[derive(Debug, clap::Args)]
pub struct SoakArguments {
    /// Number of clusters to create. Cluster N uses the seed SEED + N
    #[arg(long, default_value_t = 15)]
    pub clusters: u64,
    #[arg(long, default_value_t = 30)]
    pub faults_per_cluster: u64,
    /// Number of clusters that run at the same time
    #[arg(long, default_value_t = 2)]
    pub jobs: usize,
    #[arg(long, default_value_t = 1)]
    pub seed: u64,
}

/// Counts by name.
#[derive(Default)]
struct Totals(Mutex<BTreeMap<String, u64>>);

impl Totals {
    fn add_count(&self, name: &str, count: u64) {
        *self.0.lock().unwrap().entry(name.to_owned()).or_default() += count;
    }
}

pub fn run_campaign(arguments: &SoakArguments) -> Result<()> {
    let totals = Totals::default();
    let next_index = AtomicU64::new(0);
    let start_time = Instant::now();
    let failed_seeds = map_in_parallel(&vec![(); arguments.jobs.max(1)], |()| {
        let indexes = std::iter::repeat_with(|| next_index.fetch_add(1, Ordering::Relaxed));
        let seeds = indexes.take_while(|index| *index < arguments.clusters).map(|index| arguments.seed + index);
        let has_failed = |seed: &u64| {
            let result = run_cluster(*seed, arguments.faults_per_cluster, &totals);
            result.inspect_err(|error| eprintln!("seed={seed} failed: {error:#}")).is_err()
        };
        Ok(seeds.filter(has_failed).collect::<Vec<_>>())
    })?
    .concat();

    let mut figures = Figures::default();
    totals.0.into_inner()?.into_iter().for_each(|(name, count)| figures.add_figure(&name, count as f64));
    figures.add_figure("failed_clusters", failed_seeds.len() as f64);
    figures.add_figure("seconds", start_time.elapsed().as_secs() as f64);
    print!("{figures}");
    ensure!(failed_seeds.is_empty(), "the clusters with seeds={failed_seeds:?} failed");
    Ok(())
}

fn run_cluster(seed: u64, fault_count: u64, totals: &Totals) -> Result<()> {
    let options = FaultOptions { server_count: SERVER_COUNT, has_faulty_disks: true, ..FaultOptions::default() };
    let cluster = FaultCluster::start(&options)?;
    cluster.limit_rebuild_rate(Some(REBUILD_BYTES_PER_SECOND))?;
    let create_volume = |index| cluster.create_volume(&format!("volume-{index}"), VOLUME_BYTES);
    let volumes = (0..VOLUME_COUNT).map(create_volume).collect::<Result<Vec<_>>>()?;
    map_in_parallel(&volumes, CheckedVolume::fill)?;

    let mut user = SnapshotUser::new(&cluster, seed)?;
    let mut random = SmallRng::seed_from_u64(seed);
    let mut remaining_count = fault_count;
    while remaining_count > 0 {
        let round_count = random.random_range(1..=MAX_OVERLAPPING_FAULTS).min(remaining_count);
        let kinds = FaultKind::draw_round(&mut random, round_count);
        eprintln!("seed={seed} remaining_count={remaining_count} faults={kinds:?}");
        let result =
            run_with_snapshots(&cluster, &mut user, || run_round(&cluster, &volumes, &kinds, random.random(), totals));
        if result.is_err() {
            eprintln!("{}", cluster.run_tervol(&["events"]).unwrap_or_else(|error| format!("{error:#}")));
        }
        result.with_context(|| format!("faults={kinds:?}"))?;
        remaining_count -= round_count;
    }

    for kind in ["primary_elected", "eviction", "vote_lost", "session_started", "session_ended", "promotion"] {
        totals.add_count(&format!("events_{kind}"), cluster.get_event_count(kind)?);
    }
    user.step_counts.iter().for_each(|(name, count)| totals.add_count(&format!("snapshot_steps_{name}"), *count));
    for name in user.list_volumes() {
        cluster.wait_until_healthy(name, STEP_TIMEOUT)?;
        // Damage that no read has met is found, and repaired, only now.
        ensure!(!compare_online(&cluster, name, &[FaultKind::BitFlip])?, "the replicas of volume={name} differ");
    }
    cluster.compare_replicas(&volumes)?;
    totals.add_count("identical_exported_volumes", volumes.len() as u64);
    cluster.close()
}

/// Keeps `user` busy during `round`, and then checks all its volumes and snapshots.
fn run_with_snapshots(
    cluster: &FaultCluster,
    user: &mut SnapshotUser,
    round: impl FnOnce() -> Result<()>,
) -> Result<()> {
    let is_done = AtomicBool::new(false);
    thread::scope(|scope| {
        let steps = scope.spawn(|| {
            while !is_done.load(Ordering::Relaxed) {
                user.run_step(cluster)?;
            }
            Ok(())
        });
        let result = round();
        is_done.store(true, Ordering::Relaxed);
        result.and(steps.join().expect("the snapshot user does not panic"))
    })?;
    for name in user.list_volumes() {
        cluster.wait_until_healthy(name, STEP_TIMEOUT)?;
    }
    user.check_all(cluster)
}

fn run_round(
    cluster: &FaultCluster,
    volumes: &[CheckedVolume],
    kinds: &[FaultKind],
    seed: u64,
    totals: &Totals,
) -> Result<()> {
    let load = Load::start(volumes, LoadOptions { seed, ..LoadOptions::create_mixed() })?;
    load.wait_for_progress(20, STEP_TIMEOUT)?;
    let mut random = SmallRng::seed_from_u64(seed);
    let mut faults = ActiveFaults::new(cluster, random.random())?;
    for kind in kinds {
        faults.inject_fault(*kind)?;
        totals.add_count("faults", 1);
        totals.add_count(&format!("faults_{}", kind.get_name()), 1);
        // From well below the failure timeout to beyond the replacement delay.
        thread::sleep(Duration::from_secs_f64(0.05 * 80f64.powf(random.random())));
    }
    faults.undo_faults()?;
    load.wait_for_progress(20, STEP_TIMEOUT)?;
    for volume in volumes {
        cluster.wait_until_healthy(&volume.name, STEP_TIMEOUT)?;
    }
    check_report(&load.stop(), kinds, totals)?;

    for volume in volumes {
        let lost_blocks = volume.find_wrong_blocks()?;
        totals.add_count("lost_writes", lost_blocks.len() as u64);
        ensure!(lost_blocks.is_empty(), "volume={} lost a write: {:?}", volume.name, lost_blocks[0]);
        let is_different = compare_online(cluster, &volume.name, kinds)?;
        totals.add_count("differing_replicas", is_different.into());
        ensure!(!is_different, "the replicas of volume={} differ", volume.name);
    }
    Ok(())
}

/// The guest may see only ENOSPC from a full disk, and a closed connection from a gateway that was killed.
fn check_report(report: &LoadReport, kinds: &[FaultKind], totals: &Totals) -> Result<()> {
    totals.add_count("successful_requests", report.count_samples(|outcome| outcome == Outcome::Succeeded) as u64);
    totals.add_count("stale_reads", report.count_wrong_blocks() as u64);
    report.check_no_wrong_blocks()?;
    let is_unexpected = |outcome| match outcome {
        Outcome::Failed { error_code } => error_code != ENOSPC || !kinds.contains(&FaultKind::DiskFull),
        Outcome::Lost => !kinds.iter().any(|kind| kind.kills_gateway()),
        Outcome::Succeeded | Outcome::Unsent => false,
    };
    match report.iter_samples().find(|sample| is_unexpected(sample.outcome)) {
        Some(sample) => bail!("the guest saw an error: {sample:?}"),
        None => Ok(()),
    }
}

/// Returns whether `volume verify` finds a difference. It is repeated if a membership change interrupts it, and after
/// a bit flip, whose repair it triggers.
fn compare_online(cluster: &FaultCluster, volume_name: &str, kinds: &[FaultKind]) -> Result<bool> {
    wait_until(STEP_TIMEOUT, || {
        let output = cluster.create_tervol_command().args(["volume", "verify", volume_name, "--json"]).output()?;
        let text = [output.stdout, output.stderr].map(|bytes| String::from_utf8_lossy(&bytes).into_owned()).concat();
        let is_different = text.contains("differ");
        ensure!(output.status.success() || (is_different && !kinds.contains(&FaultKind::BitFlip)), "{text}");
        if is_different {
            eprintln!("volume={volume_name}: {text}");
        }
        Ok(is_different)
    })
}
