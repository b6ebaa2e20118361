//! A storm on separate machines. `docs/development/machines.md` has the procedure.
//!
//! The commands never talk to each other. They share the files of a plan, learn of the fault from the cluster's status, and
//! leave files whose times are those of the machines' clocks.

use std::path::PathBuf;

use anyhow::Result;

mod load;
mod node;
mod plan;
mod records;
mod results;

#[derive(clap::Subcommand)]
pub enum MachinesCommand {
    /// Write the credentials, the configurations and the workload into a new directory. Copy it to every machine
    Plan(plan::PlanArguments),
    /// Run one controller, server or gateway, and record its use of the machine. The node ends with this command
    Node(node::NodeArguments),
    /// Beside a gateway: fill its volumes, run checked load until a lost host's replicas are rebuilt, and verify every block
    Load(load::LoadArguments),
    /// Print the summary and the time table from the files of all machines
    Report(results::ReportArguments),
}

#[derive(clap::Args)]
struct MachineArguments {
    /// The directory that `plan` has written
    #[arg(long, value_name = "DIRECTORY")]
    plan: PathBuf,
    /// The directory for the files that `report` needs
    #[arg(long, value_name = "DIRECTORY")]
    output: PathBuf,
    #[command(flatten)]
    binary: crate::binary::BinaryOption,
}

pub fn run_command(command: &MachinesCommand) -> Result<()> {
    match command {
        MachinesCommand::Plan(arguments) => plan::write_plan(arguments),
        MachinesCommand::Node(arguments) => node::run_node(arguments),
        MachinesCommand::Load(arguments) => load::run_load(arguments),
        MachinesCommand::Report(arguments) => results::print_report(arguments),
    }
}
