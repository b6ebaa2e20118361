//! The history of one volume: a directory with one JSON Lines segment per recorder process.
//!
//! A request is logged before it is sent and its reply after it has arrived. A recorded interval therefore contains
//! the real one, and a recorder that is killed leaves a valid history.

use std::collections::{BTreeMap, HashMap};
use std::fs::{self, File};
use std::io::{BufRead, BufReader, Write};
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::{SystemTime, UNIX_EPOCH};

use anyhow::{Context, Result, bail, ensure};
use rustix::time::{ClockId, clock_gettime};
use serde::{Deserialize, Serialize};

use crate::content::Run;

/// Nanoseconds of `CLOCK_MONOTONIC`, which all processes share during one boot.
pub type Time = u64;

const IDS_PER_SEGMENT: u64 = 1_000_000_000;

pub fn get_time() -> Time {
    let time = clock_gettime(ClockId::Monotonic);
    time.tv_sec as u64 * 1_000_000_000 + time.tv_nsec as u64
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Kind {
    Read,
    Write,
    Trim,
    WriteZeroes,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Request {
    pub id: u64,
    /// The first ID of the requests that were pipelined, in ID order, on one connection.
    pub batch_id: u64,
    pub kind: Kind,
    pub first_sector: u64,
    pub sector_count: u32,
    /// Before the connection was opened.
    pub connect_time: Time,
    pub send_time: Time,
}

impl Request {
    pub fn get_sectors(&self) -> Range<u64> {
        self.first_sector..self.first_sector + u64::from(self.sector_count)
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Outcome {
    /// The runs are empty unless the request is a read.
    Success(Vec<Run>),
    Error(u32),
    Disconnected,
}

/// A snapshot's content, and the interval of the command that created it.
#[derive(Serialize, Deserialize)]
pub struct Snapshot {
    pub id: u64,
    pub start_time: Time,
    pub end_time: Time,
    pub content: Vec<Run>,
}

#[derive(Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Entry {
    Start {
        time: Time,
        unix_milliseconds: u64,
        volume: String,
        gateway_count: usize,
        allows_no_space: bool,
    },
    Request(Request),
    Reply {
        id: u64,
        time: Time,
        outcome: Outcome,
    },
    /// The volume's content before the next request. Without this entry, and after its end, that is zeros. It replaces
    /// all earlier entries, so a recorder that is killed while it removes their segments leaves a valid history.
    InitialContent(Vec<Run>),
    Snapshot(Snapshot),
    /// The segment has read the whole volume.
    ReadBack {
        digest: String,
    },
}

pub struct SegmentWriter {
    file: File,
    earlier_segments: Vec<PathBuf>,
    next_id: AtomicU64,
}

impl SegmentWriter {
    /// Histories that inherit each other's content need distinct request IDs, and so a distinct `id_block_index`.
    pub fn create(
        directory: &Path,
        volume: &str,
        gateway_count: usize,
        allows_no_space: bool,
        id_block_index: u64,
    ) -> Result<Self> {
        fs::create_dir_all(directory).with_context(|| format!("cannot create directory={}", directory.display()))?;
        let segments = list_segments(directory)?;
        let index = segments.last_key_value().map_or(0, |(index, _)| index + 1);
        let file =
            File::options().append(true).create_new(true).open(directory.join(format!("segment-{index}.jsonl")))?;
        let next_id = AtomicU64::new((id_block_index + index) * IDS_PER_SEGMENT + 1);
        let writer = Self { file, earlier_segments: segments.into_values().collect(), next_id };
        let unix_milliseconds = SystemTime::now().duration_since(UNIX_EPOCH)?.as_millis() as u64;
        writer.append_entry(&Entry::Start {
            time: get_time(),
            unix_milliseconds,
            volume: volume.into(),
            gateway_count,
            allows_no_space,
        })?;
        Ok(writer)
    }

    /// Replaces the earlier segments, which have been checked, with the content that they resulted in.
    pub fn restart_history(&self, content: Vec<Run>) -> Result<()> {
        self.append_entry(&Entry::InitialContent(content))?;
        Ok(self.earlier_segments.iter().try_for_each(fs::remove_file)?)
    }

    pub fn allocate_ids(&self, count: u64) -> Range<u64> {
        let first_id = self.next_id.fetch_add(count, Ordering::Relaxed);
        first_id..first_id + count
    }

    pub fn append_entry(&self, entry: &Entry) -> Result<()> {
        let line = serde_json::to_string(entry)? + "\n";
        (&self.file).write_all(line.as_bytes()).context("cannot append to the history")
    }
}

#[derive(Clone, Debug)]
pub struct Operation {
    pub request: Request,
    /// When the client learned `outcome`.
    pub reply_time: Time,
    pub outcome: Outcome,
}

impl Operation {
    pub fn is_successful(&self) -> bool {
        matches!(self.outcome, Outcome::Success(_))
    }
}

#[derive(Default)]
pub struct History {
    pub volume: String,
    /// Sorted by ID.
    pub operations: Vec<Operation>,
    pub initial_content: Vec<Run>,
    pub snapshots: Vec<Snapshot>,
    pub has_takeovers: bool,
    pub allows_no_space: bool,
    /// Present if the last segment is a complete read-back.
    pub read_back_digest: Option<String>,
}

impl History {
    pub fn load(directory: &Path) -> Result<Self> {
        let mut history = Self::default();
        let mut pending = HashMap::<u64, Request>::new();
        let mut latest_time = 0;
        for path in list_segments(directory)?.into_values() {
            let mut lines = BufReader::new(File::open(&path)?).lines().peekable();
            while let Some(line) = lines.next() {
                let entry = match serde_json::from_str(&line?) {
                    Ok(entry) => entry,
                    // The recorder was killed during its last append.
                    Err(error) if error.is_eof() && lines.peek().is_none() => break,
                    Err(error) => bail!("segment={} has an invalid entry: {error}", path.display()),
                };
                match entry {
                    Entry::Start { time, volume, gateway_count, allows_no_space, .. } => {
                        ensure!(time >= latest_time, "segment={} starts before its predecessor ends", path.display());
                        history.close_requests(&mut pending, time);
                        history.has_takeovers |= gateway_count > 1;
                        history.allows_no_space |= allows_no_space;
                        history.volume = volume;
                        history.read_back_digest = None;
                    }
                    Entry::Request(request) => {
                        latest_time = latest_time.max(request.send_time);
                        ensure!(pending.insert(request.id, request).is_none(), "id={} is reused", request.id);
                    }
                    Entry::Reply { id, time, outcome } => {
                        latest_time = latest_time.max(time);
                        let request = pending.remove(&id).with_context(|| format!("reply id={id} has no request"))?;
                        history.operations.push(Operation { request, reply_time: time, outcome });
                    }
                    Entry::InitialContent(content) => {
                        history.operations = Vec::new();
                        history.snapshots = Vec::new();
                        history.initial_content = content;
                    }
                    Entry::Snapshot(snapshot) => history.snapshots.push(snapshot),
                    Entry::ReadBack { digest } => history.read_back_digest = Some(digest),
                }
            }
        }
        history.close_requests(&mut pending, latest_time);
        ensure!(!history.operations.is_empty(), "directory={} contains no requests", directory.display());
        history.operations.sort_by_key(|operation| operation.request.id);
        Ok(history)
    }

    fn close_requests(&mut self, pending: &mut HashMap<u64, Request>, reply_time: Time) {
        let close_request = |(_, request)| Operation { request, reply_time, outcome: Outcome::Disconnected };
        self.operations.extend(pending.drain().map(close_request));
    }
}

/// Returns the paths by index.
fn list_segments(directory: &Path) -> Result<BTreeMap<u64, PathBuf>> {
    let mut segments = BTreeMap::new();
    for entry in fs::read_dir(directory).with_context(|| format!("cannot list directory={}", directory.display()))? {
        let path = entry?.path();
        let index = path.file_stem().and_then(|stem| stem.to_str()?.strip_prefix("segment-")?.parse().ok());
        segments.extend(index.map(|index: u64| (index, path)));
    }
    Ok(segments)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::content::Value;

    /// Returns the request's ID.
    fn append_write(writer: &SegmentWriter) -> Result<u64> {
        let id = writer.allocate_ids(1).start;
        let send_time = get_time();
        let kind = Kind::Write;
        let connect_time = send_time;
        let request = Request { id, batch_id: id, kind, first_sector: 0, sector_count: 1, connect_time, send_time };
        writer.append_entry(&Entry::Request(request)).map(|()| id)
    }

    #[test]
    fn load_restarted_history_whatever_segments_remain() -> Result<()> {
        let directory = tempfile::tempdir()?;
        let create_writer = || SegmentWriter::create(directory.path(), "db", 1, false, 0);
        let content = vec![(Value::Write(1), 1)];
        append_write(&create_writer()?)?;
        // Killed before the initial content is complete.
        (&create_writer()?.file).write_all(br#"{"initial_content":[["#)?;
        assert_eq!(History::load(directory.path())?.operations.len(), 1);
        for should_remove_segments in [false, true] {
            let writer = create_writer()?;
            match should_remove_segments {
                false => writer.append_entry(&Entry::InitialContent(content.clone()))?,
                true => writer.restart_history(content.clone())?,
            }
            let id = append_write(&writer)?;
            let history = History::load(directory.path())?;
            assert_eq!(history.operations.iter().map(|operation| operation.request.id).collect::<Vec<_>>(), [id]);
            assert_eq!(history.initial_content, content);
        }
        assert_eq!(list_segments(directory.path())?.into_keys().collect::<Vec<_>>(), [3]);
        assert_eq!(create_writer()?.allocate_ids(1).start, 4 * IDS_PER_SEGMENT + 1);
        Ok(())
    }

    #[test]
    fn load_history_of_killed_recorder() -> Result<()> {
        let directory = tempfile::tempdir()?;
        for _ in 0..2 {
            let writer = SegmentWriter::create(directory.path(), "db", 1, false, 0)?;
            append_write(&writer)?;
            (&writer.file).write_all(br#"{"reply":{"id":"#)?;
        }
        let [first, second] = <[Operation; 2]>::try_from(History::load(directory.path())?.operations).unwrap();
        assert_eq!((first.outcome, second.outcome), (Outcome::Disconnected, Outcome::Disconnected));
        assert!(first.request.id < second.request.id);
        assert!((first.request.send_time..=second.request.connect_time).contains(&first.reply_time));
        Ok(())
    }
}
