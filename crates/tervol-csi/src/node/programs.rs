//! Runs `mount`, `cryptsetup` and the file systems' tools.

use std::io::Write;
use std::os::unix::process::CommandExt;
use std::process::{Command, Stdio};

use anyhow::{Context, Result, ensure};
use rustix::process::{Signal, set_parent_process_death_signal};

pub fn run_program(command: &mut Command) -> Result<()> {
    run_program_with_input(command, "")
}

pub fn run_program_with_input(command: &mut Command, input: &str) -> Result<()> {
    run_program_with_exit_codes(command, input, &[0])
}

pub fn run_program_with_exit_codes(command: &mut Command, input: &str, success_codes: &[i32]) -> Result<()> {
    // A program that outlived the driver would run beside the next driver's retry.
    // SAFETY: The closure makes one system call, and neither allocates nor locks.
    unsafe { command.pre_exec(|| Ok(set_parent_process_death_signal(Some(Signal::KILL))?)) };
    command.stdin(Stdio::piped()).stdout(Stdio::null()).stderr(Stdio::piped());
    let mut child = command.spawn().with_context(|| format!("cannot run {command:?}"))?;
    let write_result = child.stdin.take().expect("stdin is piped").write_all(input.as_bytes());
    let output = child.wait_with_output()?;
    ensure!(
        output.status.code().is_some_and(|code| success_codes.contains(&code)),
        "{command:?} failed with {}: {}",
        output.status,
        String::from_utf8_lossy(&output.stderr).trim()
    );
    Ok(write_result?)
}

pub fn create_cryptsetup_command(action: &str) -> Command {
    let mut command = Command::new("cryptsetup");
    // In a container, it would wait for the host's udev, whose semaphore it cannot see.
    command.env("DM_DISABLE_UDEV", "1").arg(action);
    command
}
