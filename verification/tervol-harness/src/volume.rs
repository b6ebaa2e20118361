//! An NBD export together with the record of everything that the harness wrote to it.

use std::collections::HashMap;
use std::io::Read;
use std::ops::Range;
use std::path::Path;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use anyhow::{Context, Result, bail};
use tervol_nbd::client::{Command, NbdClient};

use crate::checker::{Checker, PendingRead, Violation};
use crate::sector::{SECTOR_SIZE, Version, encode_sector};

pub const BLOCK_SIZE: u64 = 4096;
const BULK_REQUEST_SIZE: u64 = 1 << 20;
const BULK_QUEUE_DEPTH: usize = 4;
const REQUEST_TIMEOUT: Duration = Duration::from_secs(120);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Operation {
    Read,
    Write,
    Trim,
    WriteZeroes,
}

/// `offset` and `length` are multiples of 512.
#[derive(Clone, Copy, Debug)]
pub struct Request {
    pub operation: Operation,
    pub offset: u64,
    pub length: u32,
}

impl Request {
    fn get_sectors(&self) -> Range<usize> {
        self.offset as usize / SECTOR_SIZE..(self.offset as usize + self.length as usize) / SECTOR_SIZE
    }

    /// `payload` is the buffer that `CheckedVolume::begin_request` filled.
    pub fn to_command<'a>(&self, payload: &'a [u8]) -> Command<'a> {
        let Self { offset, length, .. } = *self;
        match self.operation {
            Operation::Read => Command::Read { offset, length },
            Operation::Write => Command::Write { offset, data: payload },
            Operation::Trim => Command::Trim { offset, length },
            Operation::WriteZeroes => Command::WriteZeroes { offset, length },
        }
    }
}

/// A request that the checker has recorded as sent.
pub enum PendingRequest {
    Read(PendingRead),
    Write(Version, Range<usize>),
}

/// Clones share one record, so all writes must go through clones of one value. The volume must start as zeros,
/// or be filled first.
#[derive(Clone)]
pub struct CheckedVolume {
    pub name: String,
    /// Can be changed on a clone, to reach the same volume through another gateway.
    pub uri: String,
    pub size_bytes: u64,
    nonce: u64,
    checker: Arc<Mutex<Checker>>,
}

impl CheckedVolume {
    /// The harness uses only the first `size_bytes` of the export.
    pub fn new(name: &str, uri: &str, size_bytes: u64) -> Self {
        let nonce = rand::random();
        let checker = Arc::new(Mutex::new(Checker::new(size_bytes as usize / SECTOR_SIZE)));
        Self { name: name.to_owned(), uri: uri.to_owned(), size_bytes, nonce, checker }
    }

    /// Wraps an existing export, which may be on another machine.
    pub fn open(uri: &str) -> Result<Self> {
        Ok(Self::new(uri, uri, NbdClient::connect(uri)?.get_size_bytes()))
    }

    pub fn connect(&self) -> Result<NbdClient> {
        let client = NbdClient::connect(&self.uri)?;
        client.get_socket().set_timeout(Some(REQUEST_TIMEOUT))?;
        Ok(client)
    }

    /// Records `request` as sent. For a write, generates its data in `payload`.
    pub fn begin_request(&self, request: Request, payload: &mut Vec<u8>) -> PendingRequest {
        let sectors = request.get_sectors();
        let mut checker = self.checker.lock().unwrap();
        match request.operation {
            Operation::Read => PendingRequest::Read(checker.begin_read(sectors)),
            Operation::Trim | Operation::WriteZeroes => {
                PendingRequest::Write(checker.begin_zeroing(sectors.clone()), sectors)
            }
            Operation::Write => {
                let version = checker.begin_write();
                drop(checker);
                payload.resize(request.length as usize, 0);
                for (sector_index, sector) in sectors.clone().zip(payload.as_chunks_mut().0) {
                    encode_sector(self.nonce, sector_index as u64, version, sector);
                }
                PendingRequest::Write(version, sectors)
            }
        }
    }

    /// Records a successful reply. For a read, returns one violation per wrong 4 KiB block of `data`.
    pub fn finish_request(&self, request: PendingRequest, data: &[u8]) -> Vec<Violation> {
        match request {
            PendingRequest::Write(version, sectors) => {
                self.checker.lock().unwrap().acknowledge_write(version, sectors);
                Vec::new()
            }
            PendingRequest::Read(read) => {
                let contents = read.decode_reply(self.nonce, data);
                let mut violations = self.checker.lock().unwrap().finish_read(&read, &contents);
                violations.dedup_by_key(|violation| violation.offset / BLOCK_SIZE);
                violations
            }
        }
    }

    /// Records that a request failed or will get no reply.
    pub fn abandon_request(&self, request: PendingRequest) {
        if let PendingRequest::Write(version, _) = request {
            self.checker.lock().unwrap().abandon_write(version);
        }
    }

    pub fn get_last_version(&self) -> Version {
        self.checker.lock().unwrap().get_last_version()
    }

    /// Counts each sector once, however often it was written.
    pub fn count_bytes_written_after(&self, version: Version) -> u64 {
        (self.checker.lock().unwrap().count_sectors_written_after(version) * SECTOR_SIZE) as u64
    }

    /// Runs `requests` on a new connection. Fails on an error reply or a wrong block.
    pub fn execute_requests(&self, requests: impl IntoIterator<Item = Request>) -> Result<()> {
        self.check_violations(&self.collect_violations(requests)?)
    }

    /// Writes new data to the whole volume.
    pub fn fill(&self) -> Result<()> {
        self.execute_requests(split_range(Operation::Write, 0..self.size_bytes))
    }

    /// Reads the whole volume through NBD and fails on a wrong block.
    pub fn read_back(&self) -> Result<()> {
        self.check_violations(&self.find_wrong_blocks()?)
    }

    pub fn find_wrong_blocks(&self) -> Result<Vec<Violation>> {
        self.collect_violations(split_range(Operation::Read, 0..self.size_bytes))
    }

    /// Checks a raw image of the volume like a read of all of it. Returns the image's hash.
    pub fn check_image(&self, path: &Path) -> Result<blake3::Hash> {
        let mut file = std::fs::File::open(path)?;
        let mut hasher = blake3::Hasher::new();
        let mut data = Vec::new();
        let mut violations = Vec::new();
        for request in split_range(Operation::Read, 0..self.size_bytes) {
            data.resize(request.length as usize, 0);
            file.read_exact(&mut data).with_context(|| format!("cannot read {request:?} from {}", path.display()))?;
            hasher.update(&data);
            violations.extend(self.finish_request(self.begin_request(request, &mut Vec::new()), &data));
        }
        self.check_violations(&violations)?;
        Ok(hasher.update_reader(file)?.finalize())
    }

    fn collect_violations(&self, requests: impl IntoIterator<Item = Request>) -> Result<Vec<Violation>> {
        let mut in_flight = HashMap::new();
        let result = self.pipeline_requests(requests, &mut in_flight);
        in_flight.into_values().for_each(|request| self.abandon_request(request));
        result.with_context(|| format!("I/O on volume={} failed", self.name))
    }

    fn pipeline_requests(
        &self,
        requests: impl IntoIterator<Item = Request>,
        in_flight: &mut HashMap<u64, PendingRequest>,
    ) -> Result<Vec<Violation>> {
        let (mut sender, mut receiver) = self.connect()?.split();
        let mut payload = Vec::new();
        let mut violations = Vec::new();
        let mut requests = (0..).zip(requests).fuse();
        loop {
            for (cookie, request) in requests.by_ref().take(BULK_QUEUE_DEPTH - in_flight.len()) {
                in_flight.insert(cookie, self.begin_request(request, &mut payload));
                sender.send_request(cookie, request.to_command(&payload))?;
            }
            if in_flight.is_empty() {
                return Ok(violations);
            }
            let reply = receiver.receive_reply()?;
            let cookie = reply.cookie;
            let data = reply.into_result()?;
            violations
                .extend(self.finish_request(in_flight.remove(&cookie).expect("the client checks cookies"), &data));
        }
    }

    pub(crate) fn check_violations(&self, violations: &[Violation]) -> Result<()> {
        let Some(first) = violations.first() else { return Ok(()) };
        bail!("volume={} has wrong_block_count={}; the first: {}", self.name, violations.len(), first.description)
    }
}

/// Returns requests of at most 1 MiB that cover the byte range `range`.
pub fn split_range(operation: Operation, range: Range<u64>) -> impl Iterator<Item = Request> {
    let end = range.end;
    range.step_by(BULK_REQUEST_SIZE as usize).map(move |offset| Request {
        operation,
        offset,
        length: BULK_REQUEST_SIZE.min(end - offset) as u32,
    })
}
