//! What all machines must agree on. Each node has its own ports and paths, so any of them can share a machine.

use std::fs;
use std::num::NonZeroUsize;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use bytesize::ByteSize;
use serde::{Deserialize, Serialize};
use tervol_harness::LoadOptions;
use tervol_matrix::workload;

use super::records::{read_json, write_json};
use crate::binary::BinaryOption;
use crate::config::{AUTHORITY_FILE_NAME, ConfigWriter};
use crate::run::{FAILOVER_DURATION, GAP_DURATION};

const PLAN_FILE_NAME: &str = "plan.json";
/// A node listens on its role's base plus its number.
const CONTROLLER_BASE_PORT: usize = 7100;
const API_BASE_PORT: usize = 7200;
const SERVER_BASE_PORT: usize = 7300;
/// Three for the replicas, and one that fails.
const MIN_HOST_COUNT: usize = 4;

#[derive(clap::Args)]
pub struct PlanArguments {
    /// The new directory
    #[arg(long, value_name = "DIRECTORY")]
    output: PathBuf,
    #[command(flatten)]
    plan: Plan,
    #[command(flatten)]
    binary: BinaryOption,
}

#[derive(clap::Args, Serialize, Deserialize)]
pub struct Plan {
    /// The host names or IPv4 addresses of controller-1, controller-2 and so on
    #[arg(long, required = true, value_delimiter = ',', value_name = "ADDRESSES")]
    controllers: Vec<String>,
    /// Those of server-1, server-2 and so on
    #[arg(long, required = true, value_delimiter = ',', value_name = "ADDRESSES")]
    servers: Vec<String>,
    /// This many consecutive servers are one failure domain
    #[arg(long, default_value = "1")]
    pub servers_per_host: NonZeroUsize,
    #[arg(long, default_value = "1")]
    pub gateway_count: NonZeroUsize,
    /// An absolute path on every machine, for the nodes' data and sockets
    #[arg(long, value_name = "DIRECTORY")]
    pub data_directory: PathBuf,
    #[arg(long, default_value = "140")]
    pub volume_count: NonZeroUsize,
    #[arg(long = "volume-size", default_value = "1GiB", value_name = "SIZE", value_parser = parse_volume_size)]
    pub volume_bytes: u64,
    /// Over all gateways
    #[arg(long, default_value = "35000")]
    requests_per_second: std::num::NonZeroU32,
    /// The duration of each phase before the rebuild
    #[arg(long, default_value = "30s", value_parser = humantime::parse_duration)]
    pub window: Duration,
    /// The load ends after this time of rebuilding, and the rebuild is reported as unfinished
    #[arg(long, default_value = "10min", value_parser = humantime::parse_duration)]
    pub rebuild_timeout: Duration,
}

fn parse_volume_size(text: &str) -> Result<u64, String> {
    let size_bytes = text.parse::<ByteSize>()?.0;
    let is_valid = size_bytes > 0 && size_bytes.is_multiple_of(1 << 20);
    is_valid.then_some(size_bytes).ok_or_else(|| format!("size_bytes={size_bytes} is not a positive multiple of 1 MiB"))
}

impl Plan {
    pub fn load(directory: &Path) -> Result<Self> {
        read_json(&directory.join(PLAN_FILE_NAME))
    }

    /// `role` is `controller`, `server` or `gateway`. Any other has no nodes.
    pub fn list_nodes(&self, role: &str) -> Vec<String> {
        let node_count = match role {
            "controller" => self.controllers.len(),
            "server" => self.servers.len(),
            "gateway" => self.gateway_count.get(),
            _ => 0,
        };
        (1..=node_count).map(|number| format!("{role}-{number}")).collect()
    }

    /// The busiest is first.
    pub fn list_volumes(&self) -> Vec<String> {
        (1..=self.volume_count.get()).map(|number| format!("volume-{number}")).collect()
    }

    pub fn get_socket_path(&self, gateway: &str) -> PathBuf {
        self.data_directory.join(format!("{gateway}.sock"))
    }

    pub fn get_replacement_delay(&self) -> Duration {
        FAILOVER_DURATION + self.window + GAP_DURATION
    }

    pub fn to_load_options(&self) -> LoadOptions {
        LoadOptions {
            requests_per_second: Some(self.requests_per_second.get().into()),
            read_fraction: workload::READ_FRACTION,
            volume_skew: workload::VOLUME_SKEW,
            block_skew: workload::BLOCK_SKEW,
            request_sizes: workload::REQUEST_SIZES.to_vec(),
            ..LoadOptions::default()
        }
    }

    fn validate(&self) -> Result<()> {
        let Self { data_directory, volume_count, gateway_count, window, .. } = self;
        let host_count = self.servers.len().div_ceil(self.servers_per_host.get());
        ensure!(host_count >= MIN_HOST_COUNT, "host_count={host_count} is below {MIN_HOST_COUNT}: add --servers");
        ensure!(data_directory.is_absolute(), "--data-directory={} is not absolute", data_directory.display());
        ensure!(
            volume_count >= gateway_count,
            "--volume-count={volume_count} is below --gateway-count={gateway_count}"
        );
        ensure!(*window >= Duration::from_secs(1), "--window={window:?} is below 1 s");
        for address in self.controllers.iter().chain(&self.servers) {
            ensure!(
                !address.is_empty() && !address.contains(':'),
                "address={address:?} is no host name or IPv4 address"
            );
        }
        Ok(())
    }

    fn write_configs(&self, writer: &ConfigWriter) -> Result<()> {
        let list_addresses = |hosts: &[String], base_port: usize| {
            Vec::from_iter(hosts.iter().zip(base_port + 1..).map(|(host, port)| format!("{host}:{port}")))
        };
        let node_addresses = list_addresses(&self.controllers, CONTROLLER_BASE_PORT);
        let api_addresses = list_addresses(&self.controllers, API_BASE_PORT);
        let controllers = self.list_nodes("controller");
        let members = controllers.iter().zip(&api_addresses).map(|(name, address)| format!("{name} = {address:?}"));
        let members = Vec::from_iter(members).join(", ");
        for (number, name) in (1..).zip(&controllers) {
            let settings = format!(
                "data_directory = {:?}\nlisten_address = \"0.0.0.0:{}\"\napi_listen_address = \"0.0.0.0:{}\"\n\
                 replacement_delay = \"{}ms\"\nmembers = {{ {members} }}",
                self.data_directory.join(name),
                CONTROLLER_BASE_PORT + number,
                API_BASE_PORT + number,
                self.get_replacement_delay().as_millis(),
            );
            writer.write_config("controller", name, &settings)?;
        }
        let server_addresses = list_addresses(&self.servers, SERVER_BASE_PORT);
        for (index, name) in self.list_nodes("server").iter().enumerate() {
            let settings = format!(
                "data_directory = {:?}\nlisten_address = \"0.0.0.0:{}\"\nadvertised_address = {:?}\n\
                 host = \"host-{}\"\ncontrollers = {node_addresses:?}",
                self.data_directory.join(name),
                SERVER_BASE_PORT + index + 1,
                server_addresses[index],
                index / self.servers_per_host + 1,
            );
            writer.write_config("server", name, &settings)?;
        }
        for name in self.list_nodes("gateway") {
            let socket_path = self.get_socket_path(&name);
            let settings = format!("socket_path = {socket_path:?}\ncontrollers = {node_addresses:?}");
            writer.write_config("gateway", &name, &settings)?;
            let settings = format!("controllers = {api_addresses:?}\ngateways = {{ {name} = {socket_path:?} }}");
            writer.write_config("admin", &format!("client-of-{name}"), &settings)?;
        }
        Ok(())
    }
}

pub fn write_plan(PlanArguments { output, plan, binary }: &PlanArguments) -> Result<()> {
    plan.validate()?;
    let binary = binary.resolve_path()?;
    fs::create_dir(output).with_context(|| format!("cannot create --output={}", output.display()))?;
    plan.write_configs(&ConfigWriter::create_authority(&binary, output)?)?;
    fs::remove_file(output.join(AUTHORITY_FILE_NAME))?;
    write_json(&output.join(PLAN_FILE_NAME), plan)
}
