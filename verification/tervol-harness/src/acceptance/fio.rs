//! fio jobs whose data is a function of a seed, so that they can be repeated on a reference file.
//!
//! fio's own verification accepts any intact block at the right offset, including a stale one. The comparison with
//! the reference file also shows that each block holds its last write.

use std::fs::{self, File};
use std::io::{BufReader, Read};
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};

use anyhow::{Context, Result, ensure};
use rustix::process::{Pid, Signal, kill_process};
use serde_json::Value;
use tervol_nbd::client::NbdClient;

use crate::process::{ChildGuard, run_command};
use crate::volume::{BLOCK_SIZE, Operation, split_range};

/// Upper bound on the size of fio's per-block header, which holds a timestamp.
const HEADER_SIZE: usize = 64;
/// A write count that no run reaches.
const UNLIMITED_WRITE_COUNT: u64 = 1 << 32;

#[derive(Clone, Copy)]
pub enum Target<'a> {
    Nbd(&'a str),
    File(&'a Path),
}

pub struct Fio {
    size_bytes: u64,
    seed: u32,
    working_directory: PathBuf,
}

pub struct WriteSummary {
    pub write_count: u64,
    pub writes_per_second: f64,
    pub p99_latency_ms: f64,
    pub max_latency_ms: f64,
}

impl Fio {
    pub fn new(size_bytes: u64, working_directory: &Path) -> Self {
        Self { size_bytes, seed: rand::random::<u32>() / 2, working_directory: working_directory.to_owned() }
    }

    fn create_command(&self, target: Target<'_>, seed_offset: u32) -> Command {
        let mut command = Command::new("fio");
        command.current_dir(&self.working_directory);
        command.args(["--name=job", "--thread", "--output-format=json", "--bs=4k", "--verify=crc32c"]);
        command.args(["--verify_state_save=0", "--verify_fatal=1"]);
        command.arg(format!("--size={}", self.size_bytes)).arg(format!("--randseed={}", self.seed + seed_offset));
        match target {
            Target::Nbd(uri) => command.args(["--ioengine=nbd", "--iodepth=64"]).arg(format!("--uri={uri}")),
            Target::File(path) => command.args(["--ioengine=psync", "--invalidate=0", "--filename"]).arg(path),
        };
        command
    }

    fn create_random_write_command(&self, target: Target<'_>, write_count: u64) -> Command {
        let mut command = self.create_command(target, 1);
        // The gateway orders overlapping writes. fio's serialize_overlap would draw new data for each delayed write.
        command.args(["--rw=randwrite", "--norandommap", "--do_verify=0"]);
        command.arg(format!("--io_size={}", write_count * BLOCK_SIZE));
        command
    }

    pub fn fill_target(&self, target: Target<'_>) -> Result<()> {
        run_command(self.create_command(target, 0).args(["--rw=write", "--do_verify=0"])).map(drop)
    }

    pub fn start_random_writes(&self, uri: &str, writes_per_second: u32) -> Result<RunningWrites> {
        let output_path = self.working_directory.join("fio-output.json");
        let mut command = self.create_random_write_command(Target::Nbd(uri), UNLIMITED_WRITE_COUNT);
        command.arg(format!("--rate_iops={writes_per_second}")).arg("--output").arg(&output_path);
        let child = ChildGuard::spawn(command.stdin(Stdio::null()).stdout(Stdio::null()))?;
        Ok(RunningWrites { child, output_path })
    }

    /// Has fio read every block and check its checksum and offset. Returns the number of blocks.
    pub fn verify_blocks(&self, uri: &str) -> Result<u64> {
        let job = parse_job(&run_command(self.create_command(Target::Nbd(uri), 0).arg("--rw=read"))?)?;
        let block_count = get_number(&job, "/read/total_ios")? as u64;
        ensure!(block_count * BLOCK_SIZE == self.size_bytes, "fio verified only block_count={block_count}");
        Ok(block_count)
    }

    /// Repeats the fill and the first `write_count` random writes on a file, and compares the volume with it.
    pub fn compare_with_reference(&self, uri: &str, write_count: u64) -> Result<()> {
        let path = self.working_directory.join("fio-reference.img");
        self.fill_target(Target::File(&path))?;
        run_command(&mut self.create_random_write_command(Target::File(&path), write_count))?;
        let mut reference = BufReader::with_capacity(1 << 20, File::open(&path)?);
        let mut client = NbdClient::connect(uri)?;
        let mut expected = [0; BLOCK_SIZE as usize];
        for request in split_range(Operation::Read, 0..self.size_bytes) {
            let data = client.read_at(request.offset, request.length)?;
            for (offset, block) in (request.offset..).step_by(expected.len()).zip(data.chunks(expected.len())) {
                reference.read_exact(&mut expected)?;
                ensure!(
                    block[HEADER_SIZE..] == expected[HEADER_SIZE..],
                    "offset={offset} does not hold its last write"
                );
            }
        }
        Ok(fs::remove_file(path)?)
    }
}

pub struct RunningWrites {
    child: ChildGuard,
    output_path: PathBuf,
}

impl RunningWrites {
    pub fn check_running(&mut self) -> Result<()> {
        let status = self.child.try_wait()?;
        ensure!(status.is_none(), "fio exited early with {status:?}: {:?}", fs::read_to_string(&self.output_path));
        Ok(())
    }

    /// Stops fio, which first completes its writes in flight. Fails if any write failed.
    pub fn stop(mut self) -> Result<WriteSummary> {
        self.check_running()?;
        kill_process(Pid::from_child(&self.child), Signal::INT)?;
        self.child.wait()?;
        let job = parse_job(&fs::read_to_string(&self.output_path)?)?;
        Ok(WriteSummary {
            write_count: get_number(&job, "/write/total_ios")? as u64,
            writes_per_second: get_number(&job, "/write/iops")?,
            p99_latency_ms: get_number(&job, "/write/clat_ns/percentile/99.000000")? / 1e6,
            max_latency_ms: get_number(&job, "/write/lat_ns/max")? / 1e6,
        })
    }
}

fn parse_job(output: &str) -> Result<Value> {
    // fio prints notices before the JSON document.
    let document = &output[output.find('{').with_context(|| format!("fio printed no JSON: {output}"))?..];
    let job = serde_json::from_str::<Value>(document)?["jobs"][0].take();
    ensure!(job["error"] == 0, "fio reported error={}", job["error"]);
    Ok(job)
}

fn get_number(job: &Value, pointer: &str) -> Result<f64> {
    job.pointer(pointer).and_then(Value::as_f64).with_context(|| format!("fio's output has no number at {pointer}"))
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;
    use crate::network::Network;

    #[test]
    fn detect_lost_writes_that_fio_verification_accepts() -> Result<()> {
        let directory = tempfile::tempdir()?.keep();
        let network = Network::create(&directory)?;
        let image_path = directory.join("disk.img");
        let socket_path = directory.join("nbd.sock");
        File::create(&image_path)?.set_len(64 << 20)?;
        let mut command = network.create_command("qemu-nbd");
        command.args(["--fork", "--persistent", "--format=raw", "--socket"]);
        run_command(command.arg(&socket_path).arg(&image_path))?;
        let uri = format!("nbd+unix:///?socket={}", socket_path.display());
        let fio = Fio::new(64 << 20, &directory);
        fio.fill_target(Target::Nbd(&uri))?;
        let filled_image = fs::read(&image_path)?;

        let writes = fio.start_random_writes(&uri, 1000)?;
        crate::wait_until(Duration::from_secs(60), || {
            ensure!(fs::read(&image_path)? != filled_image, "fio has not written yet");
            Ok(())
        })?;
        let write_count = writes.stop()?.write_count;
        fio.compare_with_reference(&uri, write_count)?;

        fs::write(&image_path, filled_image)?;
        assert_eq!(fio.verify_blocks(&uri)?, 16384);
        assert!(fio.compare_with_reference(&uri, write_count).is_err());
        fs::write(&image_path, vec![1; 64 << 20])?;
        assert!(fio.verify_blocks(&uri).is_err());
        Ok(())
    }
}
