//! A Linux virtual machine under QEMU's emulator, with a volume as `/dev/vda` and a shell on its serial port.

use std::fs;
use std::io::{BufRead, BufReader, Write};
use std::path::{Path, PathBuf};
use std::process::{ChildStdin, Command, Stdio};
use std::sync::mpsc::{self, Receiver};
use std::thread;
use std::time::Duration;

use anyhow::{Context, Result, ensure};

use crate::process::{ChildGuard, locate_binary, run_command};

/// Emulation on a busy machine is slow. Only a guest that hangs reaches it.
const COMMAND_TIMEOUT: Duration = Duration::from_secs(300);
const EXIT_STATUS_PREFIX: &str = "guest-exit-status=";
const MAX_QUEUED_LINE_COUNT: usize = 4096;
/// Without `no_timer_check`, the kernel panics if a busy host delays its first timer interrupts.
pub const KERNEL_ARGUMENTS: &str =
    "console=ttyS0 quiet panic=-1 no_timer_check cryptomgr.notests TERVOL_CONFIG=/tmp/cluster/client.toml";

#[derive(Clone, Copy)]
pub enum Kernel {
    /// Linux 6.1 on Debian 12.
    Default,
    Linux6_12,
}

impl Kernel {
    /// Returns the directory of the kernel and the initramfs. The first call downloads packages.
    pub fn build_image(self) -> Result<PathBuf> {
        let (directory_name, package) = match self {
            Self::Default => ("linux-guest", "linux-image-cloud-amd64"),
            Self::Linux6_12 => ("linux-guest-6.12", "linux-image-6.12-cloud-amd64"),
        };
        let script = Path::new(env!("CARGO_MANIFEST_DIR")).join("guest/build-image");
        let directory = std::env::current_exe()?.with_file_name(directory_name);
        fs::create_dir_all(&directory)?;
        run_command(Command::new("flock").arg(&directory).arg(script).arg(&directory).arg(package))?;
        Ok(directory)
    }
}

pub struct LinuxGuest {
    process: ChildGuard,
    console_input: ChildStdin,
    console_lines: Receiver<String>,
}

impl LinuxGuest {
    /// Returns when the guest accepts commands. `disk` is an NBD URI or a path.
    pub fn boot(disk: &str, extra_arguments: &[&str]) -> Result<Self> {
        let mut guest = Self::spawn(disk, extra_arguments)?;
        guest.wait_for_boot()?;
        Ok(guest)
    }

    /// Starts QEMU without waiting for the guest, as the destination of a migration needs.
    pub fn spawn(disk: &str, extra_arguments: &[&str]) -> Result<Self> {
        let mut arguments = list_disk_arguments(disk);
        arguments.extend(["-m", "256"].iter().chain(extra_arguments).map(ToString::to_string));
        let image_directory = Kernel::Default.build_image()?;
        Self::spawn_emulator(&image_directory, &image_directory.join("initramfs"), &arguments)
    }

    /// Boots without a disk, but with `tervol` and `programs` of this machine. `TERVOL_CONFIG` is `/tmp/cluster/client.toml`.
    pub fn boot_with_programs(programs: &[&str]) -> Result<Self> {
        let binary = locate_binary()?.display().to_string();
        // On the emulator's single thread, the nodes' threads would spin on locks of vCPUs that are not running.
        Self::boot_with_arguments(Kernel::Default, &[programs, &[&format!("tervol={binary}")]].concat(), &["-smp", "1"])
    }

    /// Each of `programs` is a name on `PATH`, a path, or `NAME=PATH`. `extra_arguments` are QEMU's.
    pub fn boot_with_arguments(kernel: Kernel, programs: &[&str], extra_arguments: &[&str]) -> Result<Self> {
        let (image_directory, initramfs) = (kernel.build_image()?, tempfile::NamedTempFile::new()?);
        fs::copy(image_directory.join("initramfs"), &initramfs)?;
        let script = Path::new(env!("CARGO_MANIFEST_DIR")).join("guest/add-programs");
        run_command(Command::new(script).arg(initramfs.path()).args(programs))?;
        let arguments = ["-m", "3072", "-smp", "4", "-cpu", "Westmere"].iter().chain(extra_arguments);
        let arguments = Vec::from_iter(arguments.map(ToString::to_string));
        let mut guest = Self::spawn_emulator(&image_directory, initramfs.path(), &arguments)?;
        guest.wait_for_boot()?;
        // Kernel messages would appear in the output of commands.
        guest.run_command("dmesg -n 1")?;
        Ok(guest)
    }

    fn spawn_emulator(image_directory: &Path, initramfs_path: &Path, arguments: &[String]) -> Result<Self> {
        let mut command = Command::new("qemu-system-x86_64");
        // With a thread per vCPU, QEMU 7.2 can keep a stale translation of code that the kernel has patched, and the guest hangs.
        command.args(["-accel", "tcg,thread=single"]);
        command.args(["-nodefaults", "-display", "none", "-no-reboot", "-serial", "stdio"]);
        command.args(["-append", KERNEL_ARGUMENTS]);
        command.arg("-kernel").arg(image_directory.join("vmlinuz")).arg("-initrd").arg(initramfs_path).args(arguments);
        Self::connect_console(&mut command)
    }

    /// The standard input and output of `command` are the guest's serial port. It exits when the guest powers off.
    pub fn connect_console(command: &mut Command) -> Result<Self> {
        let mut process = ChildGuard::spawn(command.stdin(Stdio::piped()).stdout(Stdio::piped()))?;
        let console_input = process.stdin.take().expect("stdin is piped");
        let console_output = BufReader::new(process.stdout.take().expect("stdout is piped"));
        let (sender, console_lines) = mpsc::sync_channel(MAX_QUEUED_LINE_COUNT);
        thread::spawn(move || console_output.lines().map_while(Result::ok).try_for_each(|line| sender.send(line)));
        Ok(Self { process, console_input, console_lines })
    }

    pub fn wait_for_boot(&mut self) -> Result<()> {
        self.read_output().map(drop).context("the guest did not boot")
    }

    /// Runs one line of BusyBox shell and returns its output. A non-zero exit status is an error.
    pub fn run_command(&mut self, command: &str) -> Result<String> {
        writeln!(self.console_input, "{command}")?;
        let result = self.read_output().with_context(|| format!("the guest's command={command:?} failed"));
        // A test prints its error only after the nodes' logs, and a truncated record may have only the start.
        result.inspect_err(|error| eprintln!("{error:#}"))
    }

    fn read_output(&mut self) -> Result<String> {
        let mut output = String::new();
        loop {
            let line = self.console_lines.recv_timeout(COMMAND_TIMEOUT).with_context(|| format!("output={output}"))?;
            if let Some((last_output, exit_status)) = line.split_once(EXIT_STATUS_PREFIX) {
                ensure!(exit_status.trim() == "0", "exit_status={exit_status} output={output}{last_output}");
                return Ok(output + last_output);
            }
            output.extend([line.trim_end(), "\n"]);
        }
    }

    pub fn power_off(mut self) -> Result<()> {
        writeln!(self.console_input, "poweroff -f")?;
        self.process.wait_for_success(COMMAND_TIMEOUT)
    }
}

fn list_disk_arguments(disk: &str) -> Vec<String> {
    let disk = disk.replace(',', ",,");
    // By default, QEMU pauses the guest at some write errors, which would hide them from its log.
    let options = "format=raw,node-name=disk,if=virtio,cache=none,discard=unmap,werror=report";
    let nbd_options = if disk.starts_with("nbd") { ",file.reconnect-delay=120" } else { "" };
    vec!["-drive".into(), format!("file={disk},{options}{nbd_options}")]
}
