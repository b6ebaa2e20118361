//! Checks snapshots, clones, flattening, rollbacks, deletions and their undoing, resizes and backup streams under load.
//!
//! Workers take volumes from a shared pool, so a clone and its source are written at once. A phase is one history: it
//! starts from a known content, runs the load and random commands, and ends with a read-back. The next phase starts
//! from that read-back or, after a rollback, from a snapshot's content. So does the first phase of a clone.

use std::fmt::Write;
use std::path::PathBuf;
use std::sync::Mutex;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::time::{Duration, Instant, SystemTime};
use std::{fs, slice, thread};

use anyhow::{Context, Result, ensure};
use rand::Rng;
use rand::seq::IndexedRandom;
use serde_json::json;

use crate::admin::{
    find_volume, has_snapshot, list_retained_items, list_snapshots, retry_until_success, run_command,
    run_until_effective,
};
use crate::content::{Codec, Run};
use crate::history::{Entry, SegmentWriter, Snapshot, get_time};
use crate::recorder::{LoadOptions, ReadError, Recorder, read_export};
use crate::rounds::check_round;

const WORKER_COUNT: usize = 3;
const MAX_SIBLING_COUNT: usize = 3;
const MAX_SNAPSHOT_COUNT: usize = 6;
const INITIAL_SIZE_BYTES: u64 = 16 << 20;
const MAX_SIZE_BYTES: u64 = 48 << 20;
const PHASE_DURATION: Duration = Duration::from_secs(3);
const ROLLBACK_PROBABILITY: f64 = 0.4;
const UNDO_PROBABILITY: f64 = 0.5;
const RESTORATION_PROBABILITY: f64 = 0.2;

#[derive(clap::Args)]
pub struct LifecycleOptions {
    /// Receives the history of a phase that fails, and finally `digests`: the volume, snapshot ID or "-", and digest
    /// of each remaining image
    #[arg(long)]
    directory: PathBuf,
    /// The prefix of the volumes' names
    #[arg(long)]
    prefix: String,
    /// The NBD socket of a gateway. `tervol` must be in PATH, and its configuration must name that gateway
    #[arg(long)]
    socket: String,
    /// The size of the pool. In a larger one, clones live long enough to be rebuilt and pruned
    #[arg(long, default_value_t = 2)]
    idle_volumes: usize,
    /// Each worker's maximum delay between commands
    #[arg(long, default_value = "400ms")]
    command_delay: humantime::Duration,
    #[command(flatten)]
    load: LoadOptions,
}

#[derive(Clone, PartialEq)]
struct Image {
    content: Vec<Run>,
    size_bytes: u64,
}

struct Volume {
    name: String,
    /// The content at the start of the current or next phase, and the current size.
    image: Image,
    snapshots: Vec<(String, Image)>,
    creation_time: SystemTime,
}

struct Lifecycle<'a> {
    options: &'a LifecycleOptions,
    idle_volumes: Mutex<Vec<Volume>>,
    next_number: AtomicU64,
}

/// Prints a JSON line for each phase and each command. Exits at the first violation.
pub fn check_lifecycle(options: &LifecycleOptions) -> Result<()> {
    let lifecycle = Lifecycle { options, idle_volumes: Mutex::default(), next_number: AtomicU64::new(1) };
    for _ in 0..WORKER_COUNT {
        let name = lifecycle.allocate_name();
        let arguments = ["volume", "create", &name, "--size", &INITIAL_SIZE_BYTES.to_string()];
        run_until_effective(&arguments, || Ok(find_volume(&name)?.is_some()))?;
        let image = Image { content: Vec::new(), size_bytes: INITIAL_SIZE_BYTES };
        lifecycle.release_volume(Volume { name, image, snapshots: Vec::new(), creation_time: SystemTime::now() });
    }
    thread::scope(|scope| {
        for _ in 0..WORKER_COUNT {
            scope.spawn(|| exit_on_error(lifecycle.run_worker()));
        }
    });
    lifecycle.write_digests()
}

/// Ends the other workers too, so that they do not change the state that shows the violation.
fn exit_on_error(result: Result<()>) {
    if let Err(error) = result {
        eprintln!("Error: {error:#}");
        std::process::exit(1);
    }
}

fn print_command(command: &str, volume: &str, argument: &str) {
    println!("{}", json!({"command": command, "volume": volume, "argument": argument}));
}

impl Lifecycle<'_> {
    fn allocate_number(&self) -> u64 {
        self.next_number.fetch_add(1, Ordering::Relaxed)
    }

    fn allocate_name(&self) -> String {
        format!("{}-{}", self.options.prefix, self.allocate_number())
    }

    fn release_volume(&self, volume: Volume) {
        self.idle_volumes.lock().unwrap().push(volume);
    }

    fn run_worker(&self) -> Result<()> {
        let mut rng = rand::rng();
        while !self.options.load.stop_file.exists() {
            let mut volume = {
                let mut volumes = self.idle_volumes.lock().unwrap();
                let index = rng.random_range(0..volumes.len());
                volumes.swap_remove(index)
            };
            let creation_time = volume.creation_time;
            self.run_phase(&mut volume, PHASE_DURATION)?;
            if let Some(snapshot) = volume.snapshots.choose(&mut rng).cloned()
                && rng.random_bool(ROLLBACK_PROBABILITY)
            {
                self.check_rollback(&mut volume, snapshot, creation_time)?;
            }
            if rng.random_bool(RESTORATION_PROBABILITY) {
                self.check_restoration(&mut volume, creation_time)?;
            }
            let mut volumes = self.idle_volumes.lock().unwrap();
            if volumes.len() <= self.options.idle_volumes {
                volumes.push(volume);
            } else {
                drop(volumes);
                self.purge_volume(&volume.name, creation_time)?;
                print_command("delete_volume", &volume.name, "");
            }
        }
        Ok(())
    }

    /// Rolls the volume back, and then either undoes that or purges the retained content.
    fn check_rollback(
        &self,
        volume: &mut Volume,
        (name, image): (String, Image),
        creation_time: SystemTime,
    ) -> Result<()> {
        let previous_id = list_retained_items(&volume.name)?.last().map_or(0, |item| item.retention_id);
        self.roll_back_volume(&volume.name, &name, creation_time)?;
        print_command("rollback", &volume.name, &name);
        let previous_content = std::mem::replace(&mut volume.image.content, image.content);
        // The load would overwrite part of the content before any read.
        self.run_phase(volume, Duration::ZERO)?;

        // Each attempt that took effect has left an item.
        let mut items = list_retained_items(&volume.name)?;
        items.retain(|item| item.retention_id > previous_id);
        let snapshot = items.first().and_then(|item| item.snapshot.as_ref());
        let snapshot = snapshot.with_context(|| format!("the rollback of volume={} retained nothing", volume.name))?;
        if !rand::random_bool(UNDO_PROBABILITY) {
            if run_command(&["retention", "purge", &items[0].retention_id.to_string()]).is_ok() {
                print_command("purge_rollback", &volume.name, snapshot);
            }
            return Ok(());
        }
        // A second `undo-rollback` would undo the first, so a retry names the snapshot.
        let undo_result = (items.len() == 1).then(|| run_command(&["snapshot", "undo-rollback", &volume.name]));
        if undo_result.is_none_or(|result| result.is_err()) {
            self.roll_back_volume(&volume.name, snapshot, creation_time)?;
        }
        print_command("undo_rollback", &volume.name, snapshot);
        volume.image.content = previous_content;
        self.run_phase(volume, Duration::ZERO).map(drop)
    }

    fn roll_back_volume(&self, name: &str, snapshot: &str, creation_time: SystemTime) -> Result<()> {
        retry_until_success(|| {
            let result = run_command(&["snapshot", "rollback", name, snapshot]);
            result.map(drop).inspect_err(|_| self.release_crashed_attachment(name, creation_time))
        })
    }

    /// Deletes the volume, leaves it exposed to the faults, and restores it under a new name.
    fn check_restoration(&self, volume: &mut Volume, creation_time: SystemTime) -> Result<()> {
        let deleted_name = std::mem::replace(&mut volume.name, self.allocate_name());
        self.delete_volume(&deleted_name, &[], creation_time)?;
        thread::sleep(PHASE_DURATION.mul_f64(rand::random()));
        let arguments = ["volume", "restore", &deleted_name, "--as", &volume.name];
        run_until_effective(&arguments, || Ok(find_volume(&volume.name)?.is_some()))?;
        print_command("restore_volume", &volume.name, &deleted_name);
        self.run_phase(volume, Duration::ZERO).map(drop)
    }

    /// This process keeps a volume after it has lost a connection to it. Does nothing unless the socket is newer than `creation_time`,
    /// so that an attachment which a running gateway leaks still fails the check.
    fn release_crashed_attachment(&self, volume: &str, creation_time: SystemTime) {
        let (_, socket) = crate::recorder::split_socket(&self.options.socket);
        if fs::metadata(socket).and_then(|metadata| metadata.modified()).is_ok_and(|time| time > creation_time) {
            // The volume's name would keep the fence.
            let commands = [&["detach", volume, "--force"][..], &["unfence", volume]];
            for command in commands {
                exit_on_error(run_until_effective(&[&["volume"], command].concat(), || {
                    Ok(find_volume(volume)?.is_none())
                }));
            }
        }
    }

    fn purge_volume(&self, name: &str, creation_time: SystemTime) -> Result<()> {
        self.delete_volume(name, &["--purge"], creation_time)
    }

    fn delete_volume(&self, name: &str, options: &[&str], creation_time: SystemTime) -> Result<()> {
        run_until_effective(&[&["volume", "delete", name, "--with-snapshots"], options].concat(), || {
            self.release_crashed_attachment(name, creation_time);
            Ok(find_volume(name)?.is_none())
        })
    }

    /// Returns the digest of the read-back. With a `duration` of zero, the phase is only that.
    fn run_phase(&self, volume: &mut Volume, duration: Duration) -> Result<blake3::Hash> {
        let LifecycleOptions { directory, prefix, socket, load, command_delay, .. } = self.options;
        let number = self.allocate_number();
        let name = volume.name.clone();
        let directory = directory.join(format!("phase-{number}"));
        let writer = SegmentWriter::create(&directory, &name, 1, load.allow_no_space, number)?;
        writer.append_entry(&Entry::InitialContent(volume.image.content.clone()))?;
        let recorder = Recorder { codec: Codec::new(prefix), writer };
        let start_time = Instant::now();
        let is_finished = AtomicBool::new(duration.is_zero());
        let is_stopped = || is_finished.load(Ordering::Relaxed);
        thread::scope(|scope| {
            scope.spawn(|| exit_on_error(recorder.run_load(&name, slice::from_ref(socket), load, &is_stopped)));
            while start_time.elapsed() < duration {
                thread::sleep(command_delay.mul_f64(rand::random()));
                exit_on_error(self.run_random_command(volume, &recorder.writer));
            }
            is_finished.store(true, Ordering::Relaxed);
        });
        let data = recorder.read_whole_volume(&name, socket)?;
        check_round(&directory)?;
        let image = self.decode_image(&data);
        let size_bytes = image.size_bytes;
        let expected = volume.image.size_bytes;
        ensure!(size_bytes == expected, "volume={name} has size_bytes={size_bytes}, expected {expected}");
        volume.image = image;
        fs::remove_dir_all(directory)?;
        Ok(blake3::hash(&data))
    }

    fn run_random_command(&self, volume: &mut Volume, writer: &SegmentWriter) -> Result<()> {
        let mut rng = rand::rng();
        if volume.snapshots.is_empty() {
            return self.create_snapshot(volume, writer);
        }
        let index = rng.random_range(0..volume.snapshots.len());
        match rng.random_range(0..100) {
            0..40 if volume.snapshots.len() < MAX_SNAPSHOT_COUNT => self.create_snapshot(volume, writer),
            0..55 => {
                self.verify_snapshot(volume, index)?;
                let (name, _) = volume.snapshots.remove(index);
                let arguments = ["snapshot", "delete", &volume.name, &name];
                run_until_effective(&arguments, || Ok(!has_snapshot(&volume.name, &name)?))?;
                print_command("delete_snapshot", &volume.name, &name);
                Ok(())
            }
            55..62 => (0..rng.random_range(1..=MAX_SIBLING_COUNT)).try_for_each(|_| self.clone_snapshot(volume, index)),
            62..65 => self.restore_streams(volume, index, rng.random_range(0..volume.snapshots.len())),
            65..70 if volume.image.size_bytes < MAX_SIZE_BYTES => {
                volume.image.size_bytes += rng.random_range(1..512) * 4096;
                let name = &volume.name;
                let size_bytes = volume.image.size_bytes;
                let is_resized = || Ok(find_volume(name)?.is_some_and(|status| status.size_bytes == size_bytes));
                run_until_effective(&["volume", "resize", name, "--size", &size_bytes.to_string()], is_resized)?;
                print_command("resize", name, &size_bytes.to_string());
                Ok(())
            }
            70..73 => {
                let status = find_volume(&volume.name)?.with_context(|| format!("volume={} is gone", volume.name))?;
                let server = &status.replicas.choose(&mut rng).context("the volume has no replica")?.server;
                if run_command(&["volume", "set-primary", &volume.name, server]).is_ok() {
                    print_command("set_primary", &volume.name, server);
                }
                Ok(())
            }
            73..77 if find_volume(&volume.name)?.is_some_and(|status| status.parent.is_some()) => {
                if run_command(&["volume", "flatten", &volume.name]).is_ok() {
                    print_command("flatten", &volume.name, "");
                }
                Ok(())
            }
            _ => self.verify_snapshot(volume, index).map(drop),
        }
    }

    fn create_snapshot(&self, volume: &mut Volume, writer: &SegmentWriter) -> Result<()> {
        let id = writer.allocate_ids(1).start;
        let start_time = get_time();
        let name = format!("s{id}");
        run_until_effective(&["snapshot", "create", &volume.name, &name], || has_snapshot(&volume.name, &name))?;
        let end_time = get_time();
        print_command("create_snapshot", &volume.name, &name);
        let image = self.decode_image(&self.read_snapshot(&volume.name, &name)?);
        let size_bytes = image.size_bytes;
        let expected = volume.image.size_bytes;
        ensure!(size_bytes == expected, "snapshot={name} has size_bytes={size_bytes}, expected {expected}");
        writer.append_entry(&Entry::Snapshot(Snapshot { id, start_time, end_time, content: image.content.clone() }))?;
        volume.snapshots.push((name, image));
        Ok(())
    }

    /// Compares a snapshot with its first read, and returns its digest.
    fn verify_snapshot(&self, volume: &Volume, index: usize) -> Result<blake3::Hash> {
        let (name, expected) = &volume.snapshots[index];
        let data = self.read_snapshot(&volume.name, name)?;
        let image = self.decode_image(&data);
        if image != *expected {
            let path = self.options.directory.join(format!("{name}.json"));
            fs::write(&path, json!({"expected": expected.content, "actual": image.content}).to_string())?;
            anyhow::bail!("snapshot={}@{name} has changed: see {}", volume.name, path.display());
        }
        print_command("verify_snapshot", &volume.name, name);
        Ok(blake3::hash(&data))
    }

    fn clone_snapshot(&self, source: &Volume, index: usize) -> Result<()> {
        let (snapshot, image) = &source.snapshots[index];
        let name = self.allocate_name();
        if run_command(&["volume", "clone", &source.name, snapshot, &name]).is_err() {
            return self.purge_volume(&name, SystemTime::now());
        }
        print_command("clone", &name, &format!("{}@{snapshot}", source.name));
        self.release_volume(Volume {
            name,
            image: image.clone(),
            snapshots: Vec::new(),
            creation_time: SystemTime::now(),
        });
        Ok(())
    }

    /// Creates a volume from a full stream of one snapshot and an incremental stream of another.
    fn restore_streams(&self, source: &Volume, first_index: usize, second_index: usize) -> Result<()> {
        let mut snapshots = vec![source.snapshots[first_index].clone(), source.snapshots[second_index].clone()];
        snapshots.sort_by_key(|(_, image)| image.size_bytes);
        snapshots.dedup();
        let start_time = SystemTime::now();
        let name = self.allocate_name();
        let path = self.options.directory.join(format!("{name}.stream"));
        let path = path.to_str().context("the directory's name is not UTF-8")?;
        for (index, (snapshot, _)) in snapshots.iter().enumerate() {
            let mut arguments = vec!["snapshot", "export", &source.name, snapshot, path];
            arguments.extend(snapshots[..index].iter().flat_map(|(base, _)| ["--base", base]));
            retry_until_success(|| run_command(&arguments))?;
            let result = run_command(&["snapshot", "import", &name, path]);
            fs::remove_file(path)?;
            if result.is_err() {
                return self.purge_volume(&name, start_time);
            }
        }
        print_command("restore_streams", &name, &source.name);
        self.release_volume(Volume {
            name,
            image: snapshots[snapshots.len() - 1].1.clone(),
            snapshots,
            creation_time: SystemTime::now(),
        });
        Ok(())
    }

    /// Retries after a lost connection. A read that fails is a violation, because requests wait during faults.
    fn read_snapshot(&self, volume: &str, snapshot: &str) -> Result<Vec<u8>> {
        let export = format!("{volume}@{snapshot}");
        let result = retry_until_success(|| match read_export(&export, &self.options.socket) {
            Err(ReadError::Connection(error)) => Err(error.into()),
            result => Ok(result),
        });
        result.and_then(|result| Ok(result?)).with_context(|| format!("cannot read snapshot={export}"))
    }

    fn decode_image(&self, data: &[u8]) -> Image {
        Image { content: Codec::new(&self.options.prefix).decode_read(0, data), size_bytes: data.len() as u64 }
    }

    fn write_digests(&self) -> Result<()> {
        let mut lines = String::new();
        for volume in self.idle_volumes.lock().unwrap().iter_mut() {
            let digest = self.run_phase(volume, Duration::ZERO)?;
            writeln!(lines, "{} - {digest}", volume.name)?;
            let statuses = list_snapshots(&volume.name)?;
            let names: Vec<_> = statuses.iter().map(|status| &status.name).collect();
            let expected: Vec<_> = volume.snapshots.iter().map(|(name, _)| name).collect();
            ensure!(names == expected, "volume={} has snapshots={names:?}, expected {expected:?}", volume.name);
            for (index, status) in statuses.iter().enumerate() {
                writeln!(lines, "{} {} {}", volume.name, status.snapshot_id, self.verify_snapshot(volume, index)?)?;
            }
        }
        Ok(fs::write(self.options.directory.join("digests"), lines)?)
    }
}
