//! Running commands, polling with a timeout, and locating the `tervol` binary.

use std::ops::{Deref, DerefMut};
use std::path::PathBuf;
use std::process::{Child, Command, Stdio};
use std::sync::Mutex;
use std::time::{Duration, Instant};
use std::{env, thread};

use anyhow::{Context, Result, bail, ensure};

const POLL_INTERVAL: Duration = Duration::from_millis(100);

/// Returns the stdout of `command`. A non-zero exit status is an error that includes stdout and stderr.
pub fn run_command(command: &mut Command) -> Result<String> {
    let output = command.stdin(Stdio::null()).output().with_context(|| format!("cannot run {command:?}"))?;
    let stdout = String::from_utf8_lossy(&output.stdout).into_owned();
    let stderr = String::from_utf8_lossy(&output.stderr);
    ensure!(output.status.success(), "{command:?} failed with {}: {stdout}{stderr}", output.status);
    Ok(stdout)
}

/// Calls `check` until it succeeds. After `timeout`, returns its last error.
pub fn wait_until<T>(timeout: Duration, mut check: impl FnMut() -> Result<T>) -> Result<T> {
    let deadline = Instant::now() + timeout;
    loop {
        match check() {
            Err(_) if Instant::now() < deadline => thread::sleep(POLL_INTERVAL),
            result => return result.with_context(|| format!("condition not met within timeout={timeout:?}")),
        }
    }
}

/// Applies `function` to each item on its own thread. Returns the results in order, or the first error.
pub fn map_in_parallel<T: Sync, R: Send>(items: &[T], function: impl Fn(&T) -> Result<R> + Sync) -> Result<Vec<R>> {
    thread::scope(|scope| {
        let threads: Vec<_> = items.iter().map(|item| scope.spawn(|| function(item))).collect();
        threads.into_iter().map(|thread| thread.join().expect("worker thread panicked")).collect()
    })
}

/// Returns `$TERVOL_BINARY`, or else the `tervol` of this executable's build profile.
/// Under Cargo it is built first, because Cargo does not build another package's binary for a test.
pub fn locate_binary() -> Result<PathBuf> {
    static IS_BUILT: Mutex<bool> = Mutex::new(false);
    if let Some(path) = env::var_os("TERVOL_BINARY") {
        return std::fs::canonicalize(&path).with_context(|| format!("cannot resolve TERVOL_BINARY={path:?}"));
    }
    let mut profile_directory = env::current_exe()?;
    profile_directory.pop();
    if profile_directory.ends_with("deps") {
        profile_directory.pop();
    }
    let mut is_built = IS_BUILT.lock().unwrap();
    if let (Some(cargo), false) = (env::var_os("CARGO"), *is_built) {
        let profile = if profile_directory.ends_with("release") { "release" } else { "dev" };
        let mut command = Command::new(cargo);
        // Build scripts such as ring's track these variables, so inheriting them would force a rebuild.
        for (name, _) in env::vars_os() {
            if name.to_str().is_some_and(|name| name.starts_with("CARGO_PKG_") || name.starts_with("CARGO_MANIFEST_")) {
                command.env_remove(name);
            }
        }
        command.current_dir(env!("CARGO_MANIFEST_DIR")).env_remove("OUT_DIR");
        run_command(command.args([
            "build",
            "--package",
            "tervol",
            "--package",
            "tervol-migrate",
            "--profile",
            profile,
        ]))?;
        *is_built = true;
    }
    let path = profile_directory.join("tervol");
    if !path.exists() {
        bail!("{} does not exist: build it or set TERVOL_BINARY", path.display());
    }
    Ok(path)
}

/// A child process that is killed when it is dropped.
pub struct ChildGuard(Child);

impl ChildGuard {
    pub fn spawn(command: &mut Command) -> Result<Self> {
        command.spawn().map(Self).with_context(|| format!("cannot run {command:?}"))
    }

    pub fn check_running(&mut self) -> Result<()> {
        self.try_wait()?.map_or(Ok(()), |status| bail!("pid={} has exited with {status}", self.id()))
    }

    pub fn wait_for_success(&mut self, timeout: Duration) -> Result<()> {
        let status = wait_until(timeout, || self.try_wait()?.context("the process is still running"))?;
        ensure!(status.success(), "pid={} failed with {status}", self.id());
        Ok(())
    }
}

impl Deref for ChildGuard {
    type Target = Child;

    fn deref(&self) -> &Child {
        &self.0
    }
}

impl DerefMut for ChildGuard {
    fn deref_mut(&mut self) -> &mut Child {
        &mut self.0
    }
}

impl Drop for ChildGuard {
    fn drop(&mut self) {
        let _ = self.kill().and_then(|()| self.wait());
    }
}
