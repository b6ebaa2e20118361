//! Runs one node, and samples its counters for as long as it runs.

use std::io::Write;
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::process::Command;
use std::time::Duration;
use std::{fs, thread};

use anyhow::{Context, Result, ensure};
use tervol_harness::process::ChildGuard;

use super::MachineArguments;
use super::plan::Plan;
use super::records::{create_file, get_unix_time, get_usage_path};
use crate::cores::Cores;
use crate::meter::{Meter, read_interface_bytes};

/// Also bounds the error of the fault's time, which is that of a killed node's last sample.
const SAMPLE_INTERVAL: Duration = Duration::from_millis(100);

#[derive(clap::Args)]
pub struct NodeArguments {
    /// As in controller-1, server-7 or gateway-2
    name: String,
    /// The network device that carries the node's traffic
    #[arg(long)]
    interface: String,
    #[command(flatten)]
    machine: MachineArguments,
}

pub fn run_node(NodeArguments { name, interface, machine }: &NodeArguments) -> Result<()> {
    let plan = Plan::load(&machine.plan)?;
    let role = name.split('-').next().unwrap_or_default();
    ensure!(plan.list_nodes(role).contains(name), "the plan has no node with name={name}");
    let interface_directory = format!("/sys/class/net/{interface}");
    read_interface_bytes(&interface_directory).with_context(|| format!("--interface={interface} does not exist"))?;
    let device = find_device(&plan.data_directory)?;
    let binary = machine.binary.resolve_path()?;
    let mut file = create_file(&get_usage_path(&machine.output, name))?;
    let mut command = Command::new("setpriv");
    command.arg("--pdeathsig=KILL").arg(binary).args([role, "--config"]).arg(machine.plan.join(format!("{name}.toml")));
    let mut process = ChildGuard::spawn(&mut command)?;
    let cores = &Cores::from_affinity()?;
    let meter = Meter { pid: process.id(), cores, packet_cores: cores, device };
    loop {
        thread::sleep(SAMPLE_INTERVAL);
        process.check_running().with_context(|| format!("node={name} has ended"))?;
        let sample = meter.read_sample(read_interface_bytes(&interface_directory)?)?;
        file.write_all(&postcard::to_stdvec(&(get_unix_time(), sample))?)?;
    }
}

/// Creates `directory`. Returns `None` for a file system without one block device, such as an overlay.
fn find_device(directory: &Path) -> Result<Option<(u32, u32)>> {
    fs::create_dir_all(directory).with_context(|| format!("cannot create data_directory={}", directory.display()))?;
    let device = fs::metadata(directory)?.dev();
    let (major, minor) = (rustix::fs::major(device), rustix::fs::minor(device));
    if major == 0 {
        eprintln!("data_directory={} has no block device, so its disk figures will be zero", directory.display());
    }
    Ok((major != 0).then_some((major, minor)))
}
