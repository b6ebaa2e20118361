//! The limits that the machine sets: one copy on the raw disk, NBD without storage, and a loopback round trip.

use std::io::{Read, Write};
use std::net::{TcpListener, TcpStream};
use std::path::PathBuf;
use std::thread;
use std::time::{Duration, Instant};

use anyhow::Result;

use super::system::{System, build_nbd_target, create_sandbox};
use super::workload::{FioTarget, Workload};
use crate::network::Network;
use crate::process::run_command;

/// One file per volume, with direct I/O and durable writes.
pub struct RawDisk {
    directory: PathBuf,
    _network: Network,
}

impl RawDisk {
    pub fn start() -> Result<Self> {
        create_sandbox().map(|(directory, _network)| Self { directory, _network })
    }
}

impl System for RawDisk {
    fn create_volume(&self, name: &str, size_bytes: u64) -> Result<FioTarget> {
        let path = self.directory.join(name);
        std::fs::File::create(&path)?.set_len(size_bytes)?;
        let options = ["--ioengine=io_uring", "--direct=1", "--sync=dsync", "--fallocate=none"].map(str::to_owned);
        Ok(options.into_iter().chain([format!("--filename={}", path.display())]).collect())
    }

    fn supports_workload(&self, workload: Workload) -> bool {
        !matches!(workload, Workload::Trim | Workload::SectorWrite)
    }
}

/// One `nbdkit null` per volume.
pub struct NullNbd {
    directory: PathBuf,
    network: Network,
}

impl NullNbd {
    pub fn start() -> Result<Self> {
        create_sandbox().map(|(directory, network)| Self { directory, network })
    }
}

impl System for NullNbd {
    fn create_volume(&self, name: &str, size_bytes: u64) -> Result<FioTarget> {
        let socket_path = self.directory.join(name);
        // The daemon keeps its standard streams, so they must not be the pipes that `run_command` reads to the end.
        let script = r#"nbdkit --threads 1 --unix "$0" null "$1" >"$0.log" 2>&1 || { cat "$0.log"; exit 1; }"#;
        let mut command = self.network.create_command("sh");
        run_command(command.args(["-c", script]).arg(&socket_path).arg(size_bytes.to_string()))?;
        Ok(build_nbd_target(&format!("nbd+unix:///?socket={}", socket_path.display())))
    }
}

/// Returns the median time to send 4 KiB over loopback TCP and receive one byte, with blocking threads.
pub fn measure_round_trip(duration: Duration) -> Result<Duration> {
    let listener = TcpListener::bind("127.0.0.1:0")?;
    let mut client = TcpStream::connect(listener.local_addr()?)?;
    let (mut server, _) = listener.accept()?;
    client.set_nodelay(true)?;
    server.set_nodelay(true)?;
    thread::spawn(move || while server.read_exact(&mut [0; 4096]).is_ok() && server.write_all(&[0]).is_ok() {});
    let start = Instant::now();
    let mut round_trips = Vec::new();
    while round_trips.is_empty() || start.elapsed() < duration {
        let send_time = Instant::now();
        client.write_all(&[1; 4096])?;
        client.read_exact(&mut [0])?;
        round_trips.push(send_time.elapsed());
    }
    round_trips.sort_unstable();
    Ok(round_trips[round_trips.len() / 2])
}
