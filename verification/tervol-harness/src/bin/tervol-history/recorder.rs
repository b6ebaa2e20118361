//! Sends requests over NBD and logs them. It checks nothing.

use std::path::{Path, PathBuf};
use std::sync::Mutex;
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use tervol_nbd::client::{ClientError, Command, NbdClient, ReplyReceiver, RequestSender};

use crate::admin::retry_until_success;
use crate::content::{Codec, MIB_SECTOR_COUNT, SECTOR_SIZE};
use crate::history::{Entry, Kind, Outcome, Request, SegmentWriter, Time, get_time};
use crate::workload::{Extent, Workload};

const RECONNECT_DELAY: Duration = Duration::from_millis(50);

#[derive(clap::Args)]
pub struct LoadOptions {
    #[arg(long, default_value = "7s")]
    takeover_interval: humantime::Duration,
    /// The NBD socket of a handoff's destination. Two more connections read through it
    #[arg(long)]
    reader_socket: Option<String>,
    #[arg(long, default_value_t = 8)]
    connections: usize,
    /// Each connection's delay between batches of 1 to 3 pipelined requests
    #[arg(long, default_value = "0ms")]
    batch_delay: humantime::Duration,
    /// The share of requests that are 1 or 2 MiB, aligned to 1 MiB, and of batches that continue a sequential stream
    #[arg(long, default_value_t = 1)]
    large_request_percent: u32,
    /// Disks may be full, so writes may fail with ENOSPC
    #[arg(long)]
    pub allow_no_space: bool,
    /// Recording ends when this file exists and every request has its reply
    #[arg(long)]
    pub stop_file: PathBuf,
}

struct Connection {
    sender: RequestSender,
    receiver: ReplyReceiver,
    connect_time: Time,
    volume_sector_count: u64,
}

/// Splits `[GATEWAY=]PATH`.
pub fn split_socket(socket: &str) -> (Option<&str>, &str) {
    socket.split_once('=').map_or((None, socket), |(gateway, path)| (Some(gateway), path))
}

impl Connection {
    /// If `socket` names its gateway, that takes the volume from any other, and its fence is lifted.
    fn open(volume: &str, socket: &str) -> Result<Self, ClientError> {
        /// Without it, a refused connection would fence the gateway for which another has just taken the volume.
        static TAKEOVER_LOCK: Mutex<()> = Mutex::new(());
        let (gateway, socket_path) = split_socket(socket);
        let open_export = || Self::open_export(volume, socket_path);
        let (gateway, _guard) = match (open_export(), gateway) {
            (Err(ClientError::ExportRefused { .. }), Some(gateway)) => (gateway, TAKEOVER_LOCK.lock().unwrap()),
            (result, _) => return result,
        };
        let commands = [
            ("was fenced", &["volume", "unfence", volume, "--gateway", gateway][..]),
            ("another gateway", &["volume", "detach", volume, "--force"]),
        ];
        let mut result = open_export();
        for (refusal, command) in commands {
            if result.as_ref().is_err_and(|error| error.to_string().contains(refusal))
                && crate::admin::run_command(command).is_ok()
            {
                result = open_export();
            }
        }
        result
    }

    fn open_export(volume: &str, socket: &str) -> Result<Self, ClientError> {
        let connect_time = get_time();
        // This process writes again after other writers and rollbacks.
        let suffix = if volume.contains('@') { "" } else { "+force" };
        let client = NbdClient::connect(&format!("nbd+unix:///{volume}{suffix}?socket={socket}"))?;
        let volume_sector_count = client.get_size_bytes() / SECTOR_SIZE as u64;
        let (sender, receiver) = client.split();
        Ok(Self { sender, receiver, connect_time, volume_sector_count })
    }
}

pub struct Recorder {
    pub codec: Codec,
    pub writer: SegmentWriter,
}

impl Recorder {
    pub fn create(history: &Path, volume: &str, gateway_count: usize, allows_no_space: bool) -> Result<Self> {
        let writer = SegmentWriter::create(history, volume, gateway_count, allows_no_space, 0)?;
        Ok(Self { codec: Codec::new(volume), writer })
    }

    /// Returns the data of the reads in reply order, or `None` if a request failed.
    fn execute_batch(&self, connection: &mut Connection, batch: &[(Kind, Extent)]) -> Result<Option<Vec<u8>>> {
        let ids = self.writer.allocate_ids(batch.len() as u64);
        let mut pending = Vec::new();
        let mut is_successful = true;
        let mut read_data = Vec::new();
        for (id, &(kind, Extent { first_sector, sector_count })) in ids.clone().zip(batch) {
            let offset = first_sector * SECTOR_SIZE as u64;
            let length = sector_count * SECTOR_SIZE as u32;
            let command = match kind {
                Kind::Read => Command::Read { offset, length },
                Kind::Write => {
                    Command::Write { offset, data: &self.codec.encode_write(id, first_sector, sector_count) }
                }
                Kind::Trim => Command::Trim { offset, length },
                Kind::WriteZeroes => Command::WriteZeroes { offset, length },
            };
            let batch_id = ids.start;
            let connect_time = connection.connect_time;
            let send_time = get_time();
            let request = Request { id, batch_id, kind, first_sector, sector_count, connect_time, send_time };
            self.writer.append_entry(&Entry::Request(request))?;
            pending.push(request);
            if connection.sender.send_request(id, command).is_err() {
                break;
            }
        }
        while !pending.is_empty() {
            let result = connection.receiver.receive_reply();
            let time = get_time();
            let (request, outcome) = match result {
                Ok(reply) => {
                    let index = pending.iter().position(|request| request.id == reply.cookie);
                    let request = pending.remove(index.with_context(|| format!("unknown cookie={}", reply.cookie))?);
                    read_data.extend_from_slice(&reply.data);
                    match reply.error_code {
                        0 => (request, Outcome::Success(self.codec.decode_read(request.first_sector, &reply.data))),
                        error_code => (request, Outcome::Error(error_code)),
                    }
                }
                Err(ClientError::Io(_)) => (pending.remove(0), Outcome::Disconnected),
                Err(error) => return Err(error.into()),
            };
            is_successful &= matches!(outcome, Outcome::Success(_));
            self.writer.append_entry(&Entry::Reply { id: request.id, time, outcome })?;
        }
        Ok(is_successful.then_some(read_data))
    }

    /// Runs the load until `is_stopped` holds and every request has its reply.
    pub fn run_load(
        &self,
        volume: &str,
        sockets: &[String],
        options: &LoadOptions,
        is_stopped: &(dyn Fn() -> bool + Sync),
    ) -> Result<()> {
        ensure!(!options.takeover_interval.is_zero(), "takeover_interval must be positive");
        let workload = Mutex::new(Workload::new(options.large_request_percent));
        let start_time = Instant::now();
        let get_writer_socket = || {
            let interval_count = start_time.elapsed().div_duration_f64(*options.takeover_interval) as usize;
            &sockets[interval_count % sockets.len()]
        };
        let is_attached = AtomicBool::new(false);
        let run_connection = |reader_socket: Option<&String>| -> Result<()> {
            let get_socket = || if let Some(socket) = reader_socket { socket } else { get_writer_socket() };
            let mut rng = rand::rng();
            // A handoff's destination that attaches before the source takes the volume.
            while reader_socket.is_some() && !is_attached.load(Ordering::Relaxed) && !is_stopped() {
                thread::sleep(RECONNECT_DELAY);
            }
            while !is_stopped() {
                let socket = get_socket();
                let Ok(mut connection) = Connection::open(volume, socket) else {
                    thread::sleep(RECONNECT_DELAY);
                    continue;
                };
                is_attached.store(true, Ordering::Relaxed);
                while !is_stopped() && socket == get_socket() {
                    let is_read_only = reader_socket.is_some();
                    let sector_count = connection.volume_sector_count;
                    let batch = workload.lock().unwrap().choose_batch(&mut rng, is_read_only, sector_count);
                    if self.execute_batch(&mut connection, &batch)?.is_none() {
                        break;
                    }
                    thread::sleep(*options.batch_delay);
                }
            }
            Ok(())
        };
        thread::scope(|scope| {
            let readers = options.reader_socket.iter().flat_map(|socket| [Some(socket); 2]);
            let reader_sockets = vec![None; options.connections].into_iter().chain(readers);
            let workers: Vec<_> = reader_sockets.map(|socket| scope.spawn(move || run_connection(socket))).collect();
            workers.into_iter().try_for_each(|worker| worker.join().expect("a connection's thread panicked"))
        })
    }

    /// Records and returns a read of the whole volume. Starts again after a failed request.
    pub fn read_whole_volume(&self, volume: &str, socket: &str) -> Result<Vec<u8>> {
        retry_until_success(|| {
            let mut data = Vec::new();
            self.read_volume(Connection::open(volume, socket)?, |part| data.extend_from_slice(part))?;
            Ok(data)
        })
    }

    /// Records a read of the whole volume, and passes its data to `consume` in order.
    fn read_volume(&self, mut connection: Connection, mut consume: impl FnMut(&[u8])) -> Result<()> {
        for first_sector in (0..connection.volume_sector_count).step_by(MIB_SECTOR_COUNT as usize) {
            let sector_count = MIB_SECTOR_COUNT.min(connection.volume_sector_count - first_sector) as u32;
            let data = self.execute_batch(&mut connection, &[(Kind::Read, Extent { first_sector, sector_count })])?;
            consume(&data.with_context(|| format!("the read at first_sector={first_sector} failed"))?);
        }
        Ok(())
    }
}

/// Appends a segment that reads the whole volume, and its BLAKE3 digest.
pub fn record_read_back(history: &Path, volume: &str, socket: &str) -> Result<()> {
    let recorder = Recorder::create(history, volume, 1, false)?;
    let mut hasher = blake3::Hasher::new();
    recorder.read_volume(Connection::open(volume, socket)?, |data| _ = hasher.update(data))?;
    recorder.writer.append_entry(&Entry::ReadBack { digest: hasher.finalize().to_string() })
}

/// Reads a whole export without recording it.
pub fn read_export(export: &str, socket: &str) -> Result<Vec<u8>, ReadError> {
    let mut connection = Connection::open(export, socket)?;
    let mut data = Vec::new();
    for first_sector in (0..connection.volume_sector_count).step_by(MIB_SECTOR_COUNT as usize) {
        let sector_count = MIB_SECTOR_COUNT.min(connection.volume_sector_count - first_sector) as u32;
        let offset = first_sector * SECTOR_SIZE as u64;
        let length = sector_count * SECTOR_SIZE as u32;
        connection.sender.send_request(first_sector, Command::Read { offset, length })?;
        let reply = connection.receiver.receive_reply()?;
        if reply.error_code != 0 {
            return Err(ReadError::Failed { offset, error_code: reply.error_code });
        }
        data.extend_from_slice(&reply.data);
    }
    Ok(data)
}

#[derive(Debug, thiserror::Error)]
pub enum ReadError {
    #[error(transparent)]
    Connection(#[from] ClientError),
    #[error("the read at offset={offset} failed with error_code={error_code}")]
    Failed { offset: u64, error_code: u32 },
}
