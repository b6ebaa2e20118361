//! The `tervol` binary: the three node types, the local cluster and the administration commands.

mod address;
mod admin;
mod command_tree;
mod config_file;
mod credentials;
mod demo;
mod duration;
mod files;
mod generation_code;
mod local;
mod logging;
mod node;
mod output;
mod process;
mod replica;
mod signals;

use std::io::Write;
use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::Result;
use clap::Parser;
use tervol_allocator::CachingAllocator;

use crate::config_file::resolve_config_path;

#[global_allocator]
// SAFETY: it is the global allocator.
static ALLOCATOR: CachingAllocator<mimalloc::MiMalloc> = unsafe { CachingAllocator::new(mimalloc::MiMalloc) };

/// A replicated block store that rebuilds lost replicas while guests keep writing.
#[derive(Parser)]
#[command(version)]
struct Arguments {
    /// The client's or the node's TOML configuration [default: /etc/tervol/client.toml, or the node type's]
    #[arg(long, global = true, env = "TERVOL_CONFIG", value_name = "FILE")]
    config: Option<PathBuf>,
    #[command(subcommand)]
    command: Command,
}

#[derive(clap::Subcommand)]
enum Command {
    /// Kill a server of a temporary cluster under write load, watch the rebuild and verify every block
    Demo,
    /// Run a cluster on this machine
    #[command(subcommand)]
    Cluster(local::ClusterCommand),
    #[command(flatten)]
    Admin(admin::AdminCommand),
    /// Back up volumes to S3 or a directory, and restore them
    Backup(admin::BackupCommand),
    /// Read a stopped server's replicas
    #[command(subcommand)]
    Replica(replica::ReplicaCommand),
    /// Create a certificate authority; issue, rotate and revoke credentials
    #[command(subcommand)]
    Credentials(credentials::CredentialsCommand),
    /// Print the completion script for a shell
    Completions { shell: clap_complete::Shell },
    /// Give a stopped node's files to another user, as its systemd unit does
    AdoptFiles(node::ownership::AdoptCommand),
    /// Run a controller, or manage the cluster's controllers
    Controller {
        #[command(subcommand)]
        command: Option<admin::ControllerCommand>,
    },
    /// Reconnect the block devices of `volume map` whenever their gateway has restarted
    Mapper {
        /// Instead, unmount and remove all devices, as tervol-devices.service does at a shutdown
        #[arg(long)]
        remove_devices: bool,
    },
    /// Run a storage server, or manage the cluster's servers
    Server {
        #[command(subcommand)]
        command: Option<admin::ServerCommand>,
    },
    /// Run an NBD gateway, or list the cluster's gateways
    Gateway {
        #[command(subcommand)]
        command: Option<admin::GatewayCommand>,
    },
}

async fn execute_command(Arguments { config, command }: Arguments) -> Result<()> {
    let load_client = || admin::Client::load(&resolve_config_path::<admin::ClientConfig>(config.clone())?);
    match command {
        Command::Completions { shell } => command_tree::print_completions(shell),
        Command::AdoptFiles(command) => command.run_command(config),
        Command::Mapper { remove_devices: true } => {
            logging::start_logging().and_then(|_log_guard| tervol_device::remove_all_devices())
        }
        Command::Mapper { remove_devices: false } => logging::start_logging()
            .and_then(|_log_guard| tervol_device::run_mapper(tervol_device::EndedTokenPolicy::Wait)),
        Command::Demo => demo::run_demo().await,
        Command::Cluster(command) => command.run_command().await,
        Command::Admin(command) => command.run_command(&load_client()?).await,
        Command::Backup(command) => command.run_command(load_client).await,
        Command::Replica(command) => command.run_command().await,
        Command::Credentials(command) => command.run_command(load_client).await,
        Command::Controller { command: Some(command) } => command.run_command(&load_client()?).await,
        Command::Controller { command: None } => {
            node::run_controller(&resolve_config_path::<node::ControllerConfig>(config)?).await
        }
        Command::Server { command: None } => {
            node::run_server(&resolve_config_path::<node::ServerConfig>(config)?).await
        }
        Command::Server { command: Some(command) } => command.run_command(&load_client()?).await,
        Command::Gateway { command: Some(command) } => command.run_command(&load_client()?).await,
        Command::Gateway { command: None } => {
            node::run_gateway(&resolve_config_path::<node::GatewayConfig>(config)?).await
        }
    }
}

fn run_in_runtime(arguments: Arguments) -> Result<()> {
    let runtime = tokio::runtime::LocalRuntime::new()?;
    // Waking a spawned task needs no system call, unlike waking the future that the runtime blocks on.
    let result = runtime.block_on(runtime.spawn_local(execute_command(arguments)));
    // A blocking task on a stalled disk or socket must not prevent the exit.
    runtime.shutdown_background();
    result?
}

fn main() -> ExitCode {
    match run_in_runtime(Arguments::parse()) {
        Ok(()) => ExitCode::SUCCESS,
        Err(error) => {
            _ = writeln!(std::io::stderr(), "error: {error:#}");
            ExitCode::FAILURE
        }
    }
}
