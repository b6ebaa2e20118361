//! Five servers send chunks to each other through FIFO links, beside the writes of guests. Times are in microseconds.

use std::collections::BTreeMap;
use std::time::Duration;

use rand::prelude::*;
use tervol_flow::{PathWindow, Reference, ReferenceLatency, SendMark};
use tervol_protocol::Timestamp;

const SERVER_COUNT: usize = 5;
const REBUILD_START_TIME: u64 = 3_000_000;
const REBUILD_DURATION: u64 = 10_000_000;
const PACKET_BYTES: u64 = 9000;
const SMALL_MESSAGE_BYTES: u64 = 150;
/// Of each message, for the threads of its two servers.
const PROCESSING_DELAY: u64 = 80;
const WAL_DELAY: u64 = 300;
const MAX_WAKEUP_DELAY: u64 = 400;
const JITTER_INTERVAL: u64 = 2000;
const PAUSE_DURATION: u64 = 4000;

#[derive(Clone, Copy, Debug)]
struct Environment {
    /// In bytes per microsecond.
    link_rate: u64,
    /// Replaces the ingress queues by one with this rate.
    uplink_rate: Option<u64>,
    round_trip: u64,
    jitter: u64,
    jitter_start_time: u64,
    pause_percent: u64,
    /// The mean wait of a base lane's thread for a core. Only chunks have it.
    chunk_thread_delay: u64,
    shard_count: usize,
}

const LOCAL: Environment = Environment {
    link_rate: 100,
    uplink_rate: None,
    round_trip: 0,
    jitter: 0,
    jitter_start_time: 0,
    pause_percent: 0,
    chunk_thread_delay: 0,
    shard_count: 1,
};

#[derive(Clone, Copy)]
enum Body {
    Write { start_time: u64 },
    Append { start_time: u64 },
    Acknowledgment { start_time: u64 },
    Echo { start_time: u64 },
    EchoReply { start_time: u64 },
    Chunk { path_index: usize, mark: SendMark },
    Receipt { path_index: usize, mark: SendMark, chunk_bytes: u64 },
}

#[derive(Clone, Copy)]
struct Message {
    source: usize,
    destination: usize,
    byte_count: u64,
    body: Body,
}

enum Event {
    StartWrite,
    StartEchoes,
    WakePath(usize),
    /// The first packet reaches the ingress queue. The last one does at `end_time`.
    Enqueue {
        message: Message,
        end_time: u64,
    },
    Deliver(Message),
}

struct Path {
    source: usize,
    destination: usize,
    window: PathWindow,
    in_flight_bytes: u64,
    has_timer: bool,
    /// Until then, the thread that receives the chunks has no core.
    thread_wake_time: u64,
}

struct Storm {
    environment: Environment,
    random: StdRng,
    now: u64,
    events: BTreeMap<(u64, u64), Event>,
    event_count: u64,
    /// When each queue is empty.
    egress_times: [u64; SERVER_COUNT],
    ingress_times: [u64; SERVER_COUNT],
    /// By source and destination. No message overtakes another.
    arrival_times: [[u64; SERVER_COUNT]; SERVER_COUNT],
    references: [ReferenceLatency; SERVER_COUNT],
    paths: Vec<Path>,
    /// Without the rebuild, and with it.
    latencies: [Vec<u64>; 2],
    received_bytes: u64,
}

fn hash_values(values: [u64; 3]) -> u64 {
    values
        .iter()
        .fold(0, |hash: u64, value| ((hash ^ value) + 1).wrapping_mul(0x9E37_79B9_7F4A_7C15).rotate_left(29) >> 1)
}

impl Storm {
    fn schedule_event(&mut self, time: u64, event: Event) {
        self.event_count += 1;
        self.events.insert((time, self.event_count), event);
    }

    fn send_message(&mut self, source: usize, destination: usize, byte_count: u64, body: Body) {
        let Environment { link_rate, round_trip, jitter, jitter_start_time, .. } = self.environment;
        let start_time = self.egress_times[source].max(self.now);
        self.egress_times[source] = start_time + byte_count / link_rate;
        let jitter = if self.now >= jitter_start_time { jitter } else { 0 };
        let hash = hash_values([source as u64, destination as u64, start_time / JITTER_INTERVAL]);
        let delay = round_trip / 2 + hash % (jitter / 2 + 1);
        let time = &mut self.arrival_times[source][destination];
        *time = (start_time + byte_count.min(PACKET_BYTES) / link_rate + delay).max(*time);
        let (time, message) = (*time, Message { source, destination, byte_count, body });
        self.schedule_event(time, Event::Enqueue { message, end_time: self.egress_times[source] + delay });
    }

    fn enqueue_message(&mut self, message: Message, end_time: u64) {
        let Environment { link_rate, uplink_rate, pause_percent, chunk_thread_delay, .. } = self.environment;
        let queue_time = &mut self.ingress_times[if uplink_rate.is_some() { 0 } else { message.destination }];
        *queue_time = self.now.max(*queue_time) + message.byte_count / uplink_rate.unwrap_or(link_rate);
        let mut time = end_time.max(*queue_time) + PROCESSING_DELAY;
        if let (Body::Chunk { path_index, .. }, 1..) = (message.body, chunk_thread_delay) {
            let wake_time = &mut self.paths[path_index].thread_wake_time;
            if *wake_time < time {
                *wake_time = time + (-(chunk_thread_delay as f64) * (1.0 - self.random.random::<f64>()).ln()) as u64;
            }
            time = *wake_time;
        }
        let is_running = |index: &u64| hash_values([message.destination as u64, 99, *index]) % 100 >= pause_percent;
        let index = (time / PAUSE_DURATION..).find(is_running).unwrap();
        self.schedule_event(time.max(index * PAUSE_DURATION), Event::Deliver(message));
    }

    fn get_timestamp(&self) -> Timestamp {
        Timestamp(Duration::from_micros(self.now))
    }

    fn send_chunks(&mut self, path_index: usize) {
        let now = self.get_timestamp();
        loop {
            let Path { source, destination, ref mut window, ref mut in_flight_bytes, ref mut has_timer, .. } =
                self.paths[path_index];
            let reference = [source, destination].map(|server| self.references[server].find_reference());
            window.set_tolerance(
                Duration::from_micros(500),
                reference.into_iter().flatten().reduce(Reference::select_lower),
            );
            let byte_count = window.compute_chunk_bytes();
            if *in_flight_bytes > 0 && *in_flight_bytes + byte_count > window.get_size_bytes() {
                return;
            }
            if window.get_ready_time() > now {
                let time = window.get_ready_time().0.as_micros() as u64 + self.random.random_range(1..MAX_WAKEUP_DELAY);
                if !std::mem::replace(has_timer, true) {
                    self.schedule_event(time, Event::WakePath(path_index));
                }
                return;
            }
            let mark = window.record_send(now, byte_count, *in_flight_bytes == 0);
            *in_flight_bytes += byte_count;
            self.send_message(source, destination, byte_count, Body::Chunk { path_index, mark });
        }
    }

    fn choose_peer(&mut self, server: usize) -> usize {
        (server + self.random.random_range(1..SERVER_COUNT)) % SERVER_COUNT
    }

    fn deliver_message(&mut self, Message { source, destination, byte_count, body }: Message) {
        let has_rebuild = self.now >= REBUILD_START_TIME;
        let reply = match body {
            Body::Write { start_time } => {
                let backup = self.choose_peer(destination);
                return self.send_message(destination, backup, byte_count, Body::Append { start_time });
            }
            Body::Append { start_time } => Body::Acknowledgment { start_time },
            Body::Acknowledgment { start_time } => {
                let latency = self.egress_times[destination].max(self.now) - start_time + WAL_DELAY;
                return self.latencies[usize::from(has_rebuild)].push(latency);
            }
            Body::Echo { start_time } => Body::EchoReply { start_time },
            Body::EchoReply { start_time } => {
                let round_trip = Duration::from_micros(self.now - start_time);
                return self.references[destination].record_round_trip(round_trip, has_rebuild);
            }
            Body::Chunk { path_index, mark } => Body::Receipt { path_index, mark, chunk_bytes: byte_count },
            Body::Receipt { path_index, mark, chunk_bytes } => {
                let now = self.get_timestamp();
                self.paths[path_index].window.record_receipt(now, mark, chunk_bytes, Duration::ZERO, true);
                self.paths[path_index].in_flight_bytes -= chunk_bytes;
                self.received_bytes += chunk_bytes;
                return self.send_chunks(path_index);
            }
        };
        self.send_message(destination, source, SMALL_MESSAGE_BYTES, reply);
    }

    fn handle_event(&mut self, event: Event) {
        let start_time = self.now;
        match event {
            Event::StartWrite => {
                let sizes = [(4 << 10, 90), (16 << 10, 8), (64 << 10, 2)];
                let byte_count = sizes.choose_weighted(&mut self.random, |(_, weight)| *weight).unwrap().0;
                let server = self.random.random_range(0..SERVER_COUNT);
                let body = Body::Write { start_time };
                self.enqueue_message(Message { source: server, destination: server, byte_count, body }, self.now);
                let interval = -240.0 * (1.0 - self.random.random::<f64>()).ln();
                self.schedule_event(self.now + interval as u64, Event::StartWrite);
            }
            Event::StartEchoes => {
                let server = self.random.random_range(0..SERVER_COUNT);
                let peer = self.choose_peer(server);
                self.send_message(server, peer, SMALL_MESSAGE_BYTES, Body::Echo { start_time });
                self.schedule_event(self.now + 2000, Event::StartEchoes);
            }
            Event::WakePath(path_index) => {
                self.paths[path_index].has_timer = false;
                self.send_chunks(path_index)
            }
            Event::Enqueue { message, end_time } => self.enqueue_message(message, end_time),
            Event::Deliver(message) => self.deliver_message(message),
        }
    }
}

/// Returns the rebuild's share of the capacity that guests leave, and the p99 ratio of their writes.
fn run_storm(environment: Environment) -> (f64, f64) {
    let mut window = PathWindow::default();
    window.path_count = (SERVER_COUNT - 1) * environment.shard_count;
    let pairs = (0..SERVER_COUNT).flat_map(|source| (0..SERVER_COUNT).map(move |destination| (source, destination)));
    let pairs = pairs.filter(|(source, destination)| source != destination);
    let create_paths = |(source, destination)| {
        (0..environment.shard_count).map(move |_| Path {
            source,
            destination,
            window,
            in_flight_bytes: 0,
            has_timer: false,
            thread_wake_time: 0,
        })
    };
    let mut storm = Storm {
        environment,
        random: StdRng::seed_from_u64(1),
        now: 0,
        events: BTreeMap::new(),
        event_count: 0,
        egress_times: Default::default(),
        ingress_times: Default::default(),
        arrival_times: Default::default(),
        references: Default::default(),
        paths: pairs.flat_map(create_paths).collect(),
        latencies: Default::default(),
        received_bytes: 0,
    };
    storm.schedule_event(0, Event::StartWrite);
    storm.schedule_event(0, Event::StartEchoes);
    for path_index in 0..storm.paths.len() {
        let time = REBUILD_START_TIME + storm.random.random_range(0..100_000);
        storm.schedule_event(time, Event::WakePath(path_index));
    }
    while storm.now < REBUILD_START_TIME + REBUILD_DURATION {
        let ((time, _), event) = storm.events.pop_first().unwrap();
        storm.now = time;
        storm.handle_event(event);
    }
    let [old_p99, p99] = storm.latencies.map(|mut latencies| {
        let index = latencies.len() * 99 / 100;
        *latencies.select_nth_unstable(index).1 as f64
    });
    // 4,200 writes per second, of 6.3 kB, cross two ingress queues each.
    let spare_rate = environment.uplink_rate.unwrap_or(environment.link_rate * SERVER_COUNT as u64) - 53;
    (storm.received_bytes as f64 / (spare_rate * REBUILD_DURATION) as f64, p99 / old_p99)
}

fn check_storm(environment: Environment, min_share: f64, max_p99_ratio: f64) {
    let (share, p99_ratio) = run_storm(environment);
    assert!(share >= min_share && p99_ratio <= max_p99_ratio, "share={share} p99_ratio={p99_ratio} {environment:?}");
}

#[test]
fn use_two_thirds_of_local_links() {
    check_storm(LOCAL, 0.67, 1.5);
    check_storm(Environment { shard_count: 3, ..LOCAL }, 0.67, 2.0);
}

#[test]
fn tolerate_the_jitter_that_guests_have_without_a_rebuild() {
    for shard_count in [1, 3] {
        check_storm(Environment { round_trip: 2000, jitter: 2000, shard_count, ..LOCAL }, 0.67, 1.5);
    }
    check_storm(Environment { link_rate: 150, round_trip: 1000, jitter: 4000, pause_percent: 25, ..LOCAL }, 0.67, 1.5);
}

/// Without a rebuild, these links are so fast that the tolerated queue alone nearly doubles the p99.
#[test]
fn keep_no_standing_queue_in_a_shared_uplink() {
    check_storm(Environment { link_rate: 3000, uplink_rate: Some(350), ..LOCAL }, 0.9, 2.6);
}

/// The jitter alone triples the p99.
#[test]
fn keep_a_third_of_the_links_under_jitter_that_starts_with_the_rebuild() {
    for (delay, shard_count) in [(0, 1), (0, 3), (1_000_000, 1)] {
        let jitter_start_time = REBUILD_START_TIME + delay;
        let environment =
            Environment { link_rate: 200, round_trip: 200, jitter: 4000, jitter_start_time, shard_count, ..LOCAL };
        check_storm(environment, 1.0 / 3.0, 10.0);
    }
}

/// A quarter to a half of the chunks stay timely: too few for the window to grow, and too many for probes.
#[test]
fn keep_a_third_of_the_links_under_jitter_that_spares_some_chunks() {
    for jitter in (800..=1400).step_by(100) {
        let environment =
            Environment { link_rate: 300, round_trip: 1500, jitter, jitter_start_time: REBUILD_START_TIME, ..LOCAL };
        check_storm(environment, 1.0 / 3.0, 3.0);
    }
}

/// On a busy machine, the threads of the base lanes wait for a core. That makes every chunk late, and harms no guest.
#[test]
fn keep_half_of_the_links_although_only_chunks_are_delayed() {
    for chunk_thread_delay in [500, 1500, 3000] {
        let busy = Environment { link_rate: 218, round_trip: 600, jitter: 1500, pause_percent: 3, ..LOCAL };
        check_storm(Environment { chunk_thread_delay, ..busy }, 0.45, 2.5);
    }
}
