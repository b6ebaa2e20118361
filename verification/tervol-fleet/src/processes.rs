//! Starts and stops the controllers and the workers. All of them end with this process.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::net::{Ipv4Addr, SocketAddr, TcpListener};
use std::path::PathBuf;
use std::process::Stdio;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use rustix::process::{Pid, Signal, kill_process};
use tempfile::TempDir;
use tervol_api::client::ApiClient;
use tervol_transport::{CertificateAuthority, Credentials, Identity, Role};
use tokio::io::AsyncWriteExt;
use tokio::process::{Child, Command};

use crate::worker::{Condition, ConditionChange};

pub const CONTROLLER_NAMES: [&str; 3] = ["controller-1", "controller-2", "controller-3"];
/// What a controller opens besides one connection per server.
const SPARE_DESCRIPTOR_COUNT: u64 = 160;

pub struct Processes {
    pub client: ApiClient,
    admin: Credentials,
    api_addresses: Vec<String>,
    binary: PathBuf,
    controllers: BTreeMap<String, Child>,
    workers: Vec<Child>,
    directory: TempDir,
}

/// Each listener gets a loopback IP of its own, so no other socket takes its port while it is stopped.
fn allocate_address() -> Result<SocketAddr> {
    let ip = Ipv4Addr::new(127, 0, rand::random_range(1..255), rand::random_range(1..255));
    Ok(TcpListener::bind((ip, 0))?.local_addr()?)
}

fn create_client(admin: &Credentials, api_addresses: Vec<String>) -> Result<ApiClient> {
    Ok(ApiClient::new(admin, api_addresses)?.with_leader_timeout(Duration::from_secs(120)))
}

impl Processes {
    /// The servers are not running yet.
    pub fn start(binary: PathBuf, server_count: u32, worker_count: u32, replacement_delay: Duration) -> Result<Self> {
        let limit = rustix::process::getrlimit(rustix::process::Resource::Nofile);
        let descriptor_count = u64::from(server_count) + SPARE_DESCRIPTOR_COUNT;
        ensure!(
            limit.maximum.is_none_or(|maximum| maximum >= descriptor_count),
            "a controller needs descriptor_count={descriptor_count}, which exceeds the hard limit of {:?}",
            limit.maximum
        );
        let raised_limit = rustix::process::Rlimit { current: limit.maximum, ..limit };
        rustix::process::setrlimit(rustix::process::Resource::Nofile, raised_limit)?;
        // /tmp is often a tmpfs, which a controller refuses.
        let mut directory =
            TempDir::with_prefix_in("tervol-fleet-", std::env::var_os("TMPDIR").unwrap_or("/var/tmp".into()))?;
        let authority = CertificateAuthority::generate()?;
        let authority_path = directory.path().join("authority.pem");
        authority.save(&authority_path)?;
        let allocate_addresses =
            || CONTROLLER_NAMES.iter().map(|_| Ok(allocate_address()?.to_string())).collect::<Result<Vec<_>>>();
        let node_addresses = allocate_addresses()?;
        let api_addresses = allocate_addresses()?;
        let members =
            CONTROLLER_NAMES.iter().zip(&api_addresses).map(|(name, address)| format!("{name} = {address:?}\n"));
        let members: String = members.collect();
        for (index, name) in CONTROLLER_NAMES.into_iter().enumerate() {
            let credentials = authority.issue_credentials(&Identity::new(name, Role::Controller), &[])?;
            credentials.save(&directory.path().join(format!("{name}.pem")))?;
            let config = format!(
                "credentials = \"{name}.pem\"\ndata_directory = {name:?}\nlisten_address = {:?}\n\
                 api_listen_address = {:?}\nreplacement_delay = \"{}ms\"\n[members]\n{members}",
                node_addresses[index],
                api_addresses[index],
                replacement_delay.as_millis(),
            );
            fs::write(directory.path().join(format!("{name}.toml")), config)?;
        }
        let servers_per_worker = server_count.div_ceil(worker_count);
        let start_worker = |first_index: u32| {
            let mut command = Command::new(std::env::current_exe()?);
            let indexes = [first_index, server_count.min(first_index + servers_per_worker)];
            command.arg("worker").arg(&authority_path).args(indexes.map(|index| index.to_string()));
            command.args(&node_addresses).stdin(Stdio::piped()).kill_on_drop(true).spawn()
        };
        let workers =
            (0..server_count).step_by(servers_per_worker as usize).map(start_worker).collect::<Result<_, _>>()?;
        // Keeps the controllers' logs.
        directory.disable_cleanup(std::env::var_os("TERVOL_KEEP_DIRECTORY").is_some());
        let admin = authority.issue_credentials(&Identity::new("admin", Role::Admin), &[])?;
        let client = create_client(&admin, api_addresses.clone())?;
        let mut processes =
            Self { client, admin, api_addresses, binary, controllers: BTreeMap::new(), workers, directory };
        CONTROLLER_NAMES.into_iter().try_for_each(|name| processes.start_controller(name))?;
        Ok(processes)
    }

    pub fn start_controller(&mut self, name: &str) -> Result<()> {
        let path = self.directory.path().join(name);
        let log_file = File::options().create(true).append(true).open(path.with_extension("log"))?;
        let mut command = Command::new(&self.binary);
        command.arg("controller").arg("--config").arg(path.with_extension("toml")).stderr(log_file).kill_on_drop(true);
        let child = command.spawn().with_context(|| format!("cannot run binary={}", self.binary.display()))?;
        self.controllers.insert(name.into(), child);
        Ok(())
    }

    pub async fn kill_controller(&mut self, name: &str) -> Result<()> {
        Ok(self.controllers.remove(name).with_context(|| format!("{name} is not running"))?.kill().await?)
    }

    /// Its connections stay open. `client` skips it, so that a request's timeout does not count as failover time.
    pub fn pause_controller(&mut self, name: &str) -> Result<()> {
        let members = CONTROLLER_NAMES.into_iter().zip(&self.api_addresses).filter(|(member, _)| *member != name);
        self.client = create_client(&self.admin, members.map(|(_, address)| address.clone()).collect())?;
        Ok(kill_process(self.get_pid(name)?, Signal::STOP)?)
    }

    pub fn resume_controller(&mut self, name: &str) -> Result<()> {
        self.client = create_client(&self.admin, self.api_addresses.clone())?;
        Ok(kill_process(self.get_pid(name)?, Signal::CONT)?)
    }

    fn get_pid(&self, name: &str) -> Result<Pid> {
        let pid = self.controllers.get(name).and_then(|child| Pid::from_raw(child.id()?.cast_signed()));
        pid.with_context(|| format!("{name} is not running"))
    }

    pub fn wipe_controller(&self, name: &str) -> Result<()> {
        Ok(fs::remove_dir_all(self.directory.path().join(name))?)
    }

    pub async fn set_condition(&mut self, indexes: impl Iterator<Item = u32>, condition: Condition) -> Result<()> {
        let line = serde_json::to_string(&ConditionChange { indexes: indexes.collect(), condition })? + "\n";
        for worker in &mut self.workers {
            worker.stdin.as_mut().expect("the input is a pipe").write_all(line.as_bytes()).await?;
        }
        Ok(())
    }

    fn read_process_file(&self, name: &str, file_name: &str) -> Result<String> {
        let pid = self.get_pid(name)?.as_raw_nonzero();
        Ok(fs::read_to_string(format!("/proc/{pid}/{file_name}"))?)
    }

    /// User and system time of all threads.
    pub fn read_cpu_seconds(&self, name: &str) -> Result<f64> {
        let stat = self.read_process_file(name, "stat")?;
        let fields = stat.rsplit_once(')').context("the stat file has no command")?.1.split_whitespace();
        let tick_count = fields.skip(11).take(2).map(str::parse::<u64>).sum::<Result<u64, _>>()?;
        Ok(tick_count as f64 / rustix::param::clock_ticks_per_second() as f64)
    }

    /// `field` is `VmRSS` or `VmHWM`.
    pub fn read_memory_mib(&self, name: &str, field: &str) -> Result<f64> {
        let status = self.read_process_file(name, "status")?;
        let value = status.lines().find(|line| line.starts_with(field)).and_then(|line| line.split_whitespace().nth(1));
        Ok(value.with_context(|| format!("the status file has no {field}"))?.parse::<f64>()? / 1024.0)
    }
}
