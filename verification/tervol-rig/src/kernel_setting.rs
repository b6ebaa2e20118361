//! Changes a machine-wide kernel setting. It is restored however this process ends, and only one run holds it at a time.

use std::io::{BufRead, BufReader};
use std::os::unix::process::CommandExt;
use std::path::Path;
use std::process::{Child, Command, Stdio};

use anyhow::{Context, Result, ensure};

/// The cores of unbound kernel workers, which serve the requests of loop devices.
pub const WORKER_MASK_PATH: &str = "/sys/devices/virtual/workqueue/cpumask";

/// Sets the file `$1` to `$2` until stdin closes. Without the lock, a second run would save the first one's value.
const KEEPER_SCRIPT: &str = r#"
trap '' HUP INT PIPE QUIT TERM
exec 3<"$1"
flock --wait 1 3 || { echo "another run holds $1" >&2; exit 1; }
original=$(cat "$1") && echo "$2" >"$1" || exit 1
echo ready
read -r line
echo "$original" >"$1"
"#;

pub struct KernelSetting {
    keeper: Child,
}

impl KernelSetting {
    pub fn override_value(path: &Path, value: &str) -> Result<Self> {
        let mut command = Command::new("sh");
        command.args(["-c", KEEPER_SCRIPT, "tervol-rig-keeper"]).arg(path).arg(value);
        // In its own process group, the keeper also survives a SIGKILL of the rig's group.
        let mut keeper = command.process_group(0).stdin(Stdio::piped()).stdout(Stdio::piped()).spawn()?;
        let mut line = String::new();
        BufReader::new(keeper.stdout.take().expect("stdout is piped")).read_line(&mut line)?;
        let setting = Self { keeper };
        ensure!(line == "ready\n", "cannot set path={} to value={value}", path.display());
        Ok(setting)
    }

    /// Keeps the value until the program that replaces this process has ended, and all of its children.
    pub fn retain_across_exec(&self) -> Result<()> {
        let pipe = self.keeper.stdin.as_ref().context("the keeper has no stdin")?;
        Ok(rustix::io::fcntl_setfd(pipe, rustix::io::FdFlags::empty())?)
    }
}

impl Drop for KernelSetting {
    fn drop(&mut self) {
        // `wait` closes the keeper's stdin first, as the kernel does when a signal ends this process.
        let _ = self.keeper.wait();
    }
}

#[cfg(test)]
mod tests {
    use std::fs;

    use rustix::process::{Pid, Signal, kill_process};

    use super::*;

    #[test]
    fn refuse_a_second_holder_and_restore_after_signals() -> Result<()> {
        let file = tempfile::NamedTempFile::new()?;
        fs::write(&file, "ff\n")?;
        let setting = KernelSetting::override_value(file.path(), "0f")?;
        assert!(KernelSetting::override_value(file.path(), "03").is_err());
        for signal in [Signal::HUP, Signal::INT, Signal::TERM] {
            kill_process(Pid::from_child(&setting.keeper), signal)?;
        }
        assert_eq!(fs::read_to_string(&file)?, "0f\n");
        drop(setting);
        assert_eq!(fs::read_to_string(&file)?, "ff\n");
        Ok(())
    }
}
