//! PostgreSQL with data checksums, on ext4 on a loop device on nbdfuse. Needs root.

mod mirrors;

use std::fs::{self, File, Permissions};
use std::os::unix::fs::PermissionsExt;
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::Command;

use anyhow::{Context, Result, ensure};
use rustix::process::{Pid, Signal, kill_process};
use tervol_harness::backup::TestRepository;
use tervol_harness::process::{ChildGuard, run_command};
use tervol_harness::{LocalCluster, wait_until};

use crate::failover::{ClientCluster, TIMEOUT};

/// PostgreSQL refuses to run as root.
const NOBODY_ID: u32 = 65534;
const TRANSACTIONS_PER_STEP: u64 = 100;
/// Every pgbench transaction adds one amount to each of the four tables.
const BALANCE_QUERY: &str = "SELECT count(DISTINCT total) FROM (
    SELECT sum(delta) FROM pgbench_history UNION ALL SELECT sum(abalance) FROM pgbench_accounts UNION ALL
    SELECT sum(tbalance) FROM pgbench_tellers UNION ALL SELECT sum(bbalance) FROM pgbench_branches) AS totals (total)";

/// The volume as the file `directory/volume`, and optionally its file system at `directory/mount`.
struct MountedVolume {
    directory: PathBuf,
    nbdfuse: ChildGuard,
}

impl MountedVolume {
    fn attach(uri: &str, directory: &Path) -> Result<Self> {
        let path = directory.join("volume");
        File::create(&path)?;
        let nbdfuse = ChildGuard::spawn(Command::new("nbdfuse").arg(&path).arg(uri))?;
        wait_until(TIMEOUT, || (fs::metadata(&path)?.len() > 0).then_some(()).context("nbdfuse is not ready"))?;
        Ok(Self { directory: directory.to_owned(), nbdfuse })
    }

    fn run_tool(&self, arguments: &[&str]) -> Result<String> {
        run_command(Command::new(arguments[0]).args(&arguments[1..]).current_dir(&self.directory))
    }

    fn create_file_system(&self) -> Result<()> {
        self.run_tool(&[
            "mkfs.ext4",
            "-q",
            "-b",
            "4096",
            "-E",
            &format!("root_owner={NOBODY_ID}:{NOBODY_ID}"),
            "volume",
        ])
        .map(drop)
    }

    fn mount(&self) -> Result<()> {
        self.run_tool(&["mount", "--mkdir", "--options", "loop,discard", "volume", "mount"]).map(drop)
    }

    fn detach(mut self) -> Result<()> {
        // The loop device releases the file asynchronously.
        for target in ["mount", "volume"] {
            wait_until(TIMEOUT, || self.run_tool(&["umount", target]))?;
        }
        self.nbdfuse.wait_for_success(TIMEOUT)
    }
}

impl Drop for MountedVolume {
    fn drop(&mut self) {
        let _ = self.run_tool(&["umount", "--lazy", "mount", "volume"]);
    }
}

struct Database {
    directory: PathBuf,
    program_directory: PathBuf,
}

impl Database {
    fn create_command(&self, program: &str, arguments: &[&str]) -> Command {
        let mut command = Command::new(self.program_directory.join(program));
        command.args(arguments).uid(NOBODY_ID).gid(NOBODY_ID).current_dir(&self.directory);
        command.env_clear().env("PGDATA", self.directory.join("mount/data")).env("PGDATABASE", "postgres");
        command.env("PGHOST", &self.directory);
        command
    }

    fn run_program(&self, program: &str, arguments: &[&str]) -> Result<String> {
        run_command(&mut self.create_command(program, arguments))
    }

    /// The small buffer pool and WAL limit make data pages and checkpoints reach the volume during the test.
    fn start_server(&self) -> Result<String> {
        let options = "-c listen_addresses= -c shared_buffers=2MB -c max_wal_size=16MB -c min_wal_size=4MB";
        let options = format!("{options} -k {}", self.directory.display());
        self.run_program("pg_ctl", &["start", "--timeout=300", "--log=server.log", "--options", &options])
    }

    fn stop_server(&self, mode: &str) -> Result<String> {
        self.run_program("pg_ctl", &["stop", "--timeout=300", "--mode", mode])
    }

    fn query_number(&self, query: &str) -> Result<u64> {
        Ok(self.run_program("psql", &["--no-psqlrc", "--tuples-only", "--command", query])?.trim().parse()?)
    }

    fn count_transactions(&self) -> Result<u64> {
        self.query_number("SELECT count(*) FROM pgbench_history")
    }
}

impl Drop for Database {
    fn drop(&mut self) {
        let _ = self.stop_server("immediate");
    }
}

#[test]
fn keep_committed_transactions_on_the_rebuilt_replica() -> Result<()> {
    let cluster = ClientCluster::start(512 << 20)?;
    let directory = tempfile::tempdir()?;
    fs::set_permissions(&directory, Permissions::from_mode(0o777))?;
    let volume = MountedVolume::attach(&cluster.uri, directory.path())?;
    volume.create_file_system()?;
    volume.mount()?;
    let program_directory = run_command(Command::new("pg_config").arg("--bindir"))?.trim().into();
    let database = Database { directory: directory.path().to_owned(), program_directory };
    database.run_program("initdb", &["--data-checksums", "--wal-segsize=2", "--no-sync"])?;
    database.start_server()?;
    database.run_program("pgbench", &["--initialize", "--scale=2"])?;

    let report_path = directory.path().join("pgbench.log");
    let mut command = database.create_command("pgbench", &["--no-vacuum", "--client=4", "--time=3600"]);
    let mut pgbench = ChildGuard::spawn(command.stdout(File::create(&report_path)?))?;
    cluster.replace_primary(&mut || {
        pgbench.check_running()?;
        Ok(database.count_transactions()? / TRANSACTIONS_PER_STEP)
    })?;
    // This is how `--time` expires: the clients finish their transactions, and the report is exact.
    kill_process(Pid::from_child(&pgbench), Signal::ALARM)?;
    pgbench.wait_for_success(TIMEOUT)?;
    let report = fs::read_to_string(report_path)?;
    let line = report.lines().find_map(|line| line.strip_prefix("number of transactions actually processed: "));
    let committed_count: u64 = line.with_context(|| format!("report={report}"))?.parse()?;

    // No cache survives, so recovery and all checks read from the rebuilt replica, which is the primary.
    database.stop_server("immediate")?;
    volume.detach()?;
    let volume = MountedVolume::attach(&cluster.uri, directory.path())?;
    volume.mount()?;
    database.start_server()?;
    assert_eq!(database.count_transactions()?, committed_count);
    assert_eq!(database.query_number(BALANCE_QUERY)?, 1);
    database.run_program("pg_amcheck", &["--install-missing", "--heapallindexed", "--parent-check"])?;
    database.stop_server("fast")?;
    let summary = database.run_program("pg_checksums", &["--check"])?;
    ensure!(summary.contains("Bad checksums:  0"), "summary={summary}");
    volume.detach()?;
    cluster.finish(|path| run_command(Command::new("e2fsck").arg("-fn").arg(path)).map(drop))
}

/// The data and the WAL are on two volumes, so only a backup of both at one instant is consistent.
#[test]
fn restore_pruned_backups_of_two_volumes_into_a_new_cluster() -> Result<()> {
    let directory = tempfile::tempdir()?;
    fs::set_permissions(&directory, Permissions::from_mode(0o777))?;
    let wal_directory = directory.path().join("wal");
    fs::create_dir(&wal_directory)?;
    let attach_volumes = |cluster: &LocalCluster, names: [&str; 2]| -> Result<Vec<_>> {
        let attach_volume =
            |(name, path)| MountedVolume::attach(cluster.run_tervol(&["volume", "uri", name])?.trim(), path);
        names.into_iter().zip([directory.path(), &wal_directory]).map(attach_volume).collect()
    };
    let repository = TestRepository::new(true)?;
    let cluster = repository.start_cluster(3)?;
    let minio = repository.start_minio(&cluster)?;
    cluster.run_tervol(&["backup", "init"])?;
    ["data", "wal"].iter().try_for_each(|name| cluster.create_volume(name, 512 << 20).map(drop))?;
    let volumes = attach_volumes(&cluster, ["data", "wal"])?;
    volumes.iter().try_for_each(|volume| volume.create_file_system().and_then(|()| volume.mount()))?;
    let program_directory = run_command(Command::new("pg_config").arg("--bindir"))?.trim().into();
    let database = Database { directory: directory.path().to_owned(), program_directory };
    let wal_option = format!("--waldir={}/mount/wal", wal_directory.display());
    database.run_program("initdb", &["--data-checksums", "--wal-segsize=2", "--no-sync", &wal_option])?;
    volumes.iter().try_for_each(|volume| volume.run_tool(&["sync", "--file-system", "mount"]).map(drop))?;
    database.start_server()?;
    database.run_program("pgbench", &["--initialize", "--scale=2"])?;

    let mut command = database.create_command("pgbench", &["--no-vacuum", "--client=4", "--time=3600"]);
    let mut pgbench = ChildGuard::spawn(&mut command)?;
    // For each backup, the transaction counts before and after it. Each client can have one durable commit that is not yet visible.
    let mut count_ranges = Vec::new();
    for index in 0..4 {
        let min_count = database.count_transactions()? + TRANSACTIONS_PER_STEP;
        wait_until(TIMEOUT, || {
            (database.count_transactions()? >= min_count).then_some(()).context("pgbench is stalled")
        })?;
        cluster.run_tervol(&["backup", "create", "data", "wal", "--name", &format!("night-{index}")])?;
        count_ranges.push(min_count..=database.count_transactions()? + 4);
        cluster.run_tervol(&["backup", "prune", "--keep-last", "2"])?;
    }
    pgbench.check_running()?;
    drop(pgbench);
    database.stop_server("immediate")?;
    volumes.into_iter().try_for_each(MountedVolume::detach)?;
    drop(minio);
    cluster.close();

    let cluster = repository.start_cluster(3)?;
    let _minio = repository.start_minio(&cluster)?;
    cluster.check_refusal(&["backup", "restore", "night-1"], "does not exist")?;
    for (index, names) in [(2, ["data-2", "wal-2"]), (3, ["data", "wal"])] {
        cluster.run_tervol(&["backup", "restore", &format!("night-{index}"), names[0], names[1]])?;
        let volumes = attach_volumes(&cluster, names)?;
        volumes.iter().try_for_each(MountedVolume::mount)?;
        // Another process of that user may have the recorded PID by now.
        fs::remove_file(directory.path().join("mount/data/postmaster.pid"))?;
        database.start_server()?;
        let count = database.count_transactions()?;
        ensure!(count_ranges[index].contains(&count), "count={count} index={index} count_ranges={count_ranges:?}");
        assert_eq!(database.query_number(BALANCE_QUERY)?, 1);
        database.run_program("pg_amcheck", &["--install-missing", "--heapallindexed", "--parent-check"])?;
        database.stop_server("fast")?;
        database.run_program("pg_checksums", &["--check"])?;
        volumes.into_iter().try_for_each(MountedVolume::detach)?;
    }
    cluster.close();
    Ok(())
}
