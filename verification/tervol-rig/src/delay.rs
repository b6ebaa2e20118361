//! Delay and jitter between servers, for kernels without `netem`. Packets keep their order, and none is copied.
//!
//! An `NFQUEUE` rule holds the packets that a server receives from other servers. One thread per server reads their IDs, and
//! accepts each when it is due. `linux/netfilter/nfnetlink_queue.h` defines the messages.

use std::collections::VecDeque;
use std::num::NonZeroU64;
use std::os::fd::OwnedFd;
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use rustix::event::{PollFd, PollFlags, poll};
use rustix::io::Errno;
use rustix::net::{self, AddressFamily, RecvFlags, SendFlags, SocketType};

use crate::network::{Link, run_script};

/// With a draw for each packet, a busy link that keeps its order would always have the largest delay.
const JITTER_PERIOD: Duration = Duration::from_millis(2);
/// In jumbo frames, this is far more than the TCP windows of all servers.
const MAX_PACKET_COUNT: u32 = 1 << 16;
const SOCKET_BUFFER_BYTES: usize = 64 << 20;

const NFNL_SUBSYS_QUEUE: u16 = 3 << 8;
const NFQNL_MSG_PACKET: u16 = NFNL_SUBSYS_QUEUE;
const NFQNL_MSG_CONFIG: u16 = NFNL_SUBSYS_QUEUE | 2;
const NFQNL_MSG_VERDICT_BATCH: u16 = NFNL_SUBSYS_QUEUE | 3;
const NLM_F_REQUEST: u16 = 1;
const NFQA_PACKET_HDR: u16 = 1;
const NFQA_VERDICT_HDR: u16 = 2;
const NFQA_CFG_CMD: u16 = 1;
const NFQA_CFG_PARAMS: u16 = 2;
const NFQA_CFG_QUEUE_MAXLEN: u16 = 3;
const NFQNL_CFG_CMD_BIND: u8 = 1;
const NFQNL_COPY_META: u8 = 1;
const NF_ACCEPT: u32 = 1;
/// `nlmsghdr` and `nfgenmsg`.
const MESSAGE_HEADER_BYTES: usize = 20;
const ATTRIBUTE_HEADER_BYTES: usize = 4;

/// In network byte order.
type PacketId = [u8; 4];

/// Each direction gets half of both.
#[derive(Clone, Copy, Debug)]
pub struct PathDelay {
    pub round_trip: Duration,
    /// The maximum of a uniformly distributed addition.
    pub jitter: Duration,
}

/// The packets in flight to one server.
struct DelayLine {
    delay: PathDelay,
    random: SmallRng,
    jitter: Duration,
    next_draw_time: Instant,
    packets: VecDeque<(Instant, PacketId)>,
}

impl DelayLine {
    fn new(delay: PathDelay, seed: u64, now: Instant) -> Self {
        let random = SmallRng::seed_from_u64(seed);
        Self { delay, random, jitter: Duration::ZERO, next_draw_time: now, packets: VecDeque::new() }
    }

    fn add_packet(&mut self, now: Instant, id: PacketId) {
        if now >= self.next_draw_time {
            self.jitter = self.delay.jitter.mul_f64(self.random.random());
            self.next_draw_time = now + JITTER_PERIOD;
        }
        self.packets.push_back((now + (self.delay.round_trip + self.jitter) / 2, id));
    }

    /// Removes the leading packets that are due, and returns the last of them.
    fn remove_due_packets(&mut self, now: Instant) -> Option<PacketId> {
        std::iter::from_fn(|| self.packets.pop_front_if(|(due_time, _)| *due_time <= now)).last().map(|(_, id)| id)
    }
}

/// Delays what `link` receives from the addresses `source_range`, until the process exits.
pub fn start_delay(link: &Link, source_range: &str, delay: PathDelay) -> Result<()> {
    link.cores.run_pinned(|| {
        link.enter_namespace()?;
        let socket = bind_queue().context("cannot bind a netfilter queue")?;
        let line = DelayLine::new(delay, link.ip.to_bits().into(), Instant::now());
        thread::spawn(move || {
            let Err(error) = release_packets(&socket, line);
            eprintln!("the delay of packets has failed: {error:#}");
            std::process::exit(1);
        });
        run_script(&format!("iptables -A INPUT -s {source_range} -j NFQUEUE --queue-num 0")).map(drop)
    })
}

fn bind_queue() -> Result<OwnedFd> {
    let socket = net::socket(AddressFamily::NETLINK, SocketType::RAW, Some(net::netlink::NETFILTER))?;
    net::sockopt::set_socket_recv_buffer_size_force(&socket, SOCKET_BUFFER_BYTES)?;
    send_message(&socket, NFQNL_MSG_CONFIG, NFQA_CFG_CMD, &[NFQNL_CFG_CMD_BIND, 0, 0, 0])?;
    send_message(&socket, NFQNL_MSG_CONFIG, NFQA_CFG_PARAMS, &[0, 0, 0, 0, NFQNL_COPY_META])?;
    send_message(&socket, NFQNL_MSG_CONFIG, NFQA_CFG_QUEUE_MAXLEN, &MAX_PACKET_COUNT.to_be_bytes())?;
    Ok(socket)
}

/// Sends a message with one attribute to queue 0. The kernel replies only to report an error.
fn send_message(socket: &OwnedFd, message_type: u16, attribute_type: u16, value: &[u8]) -> Result<()> {
    let attribute_length = ATTRIBUTE_HEADER_BYTES + value.len();
    let message_length = MESSAGE_HEADER_BYTES + attribute_length.next_multiple_of(4);
    let mut message = Vec::from((message_length as u32).to_ne_bytes());
    message.extend([message_type, NLM_F_REQUEST].map(u16::to_ne_bytes).as_flattened());
    message.resize(MESSAGE_HEADER_BYTES, 0);
    message.extend([attribute_length as u16, attribute_type].map(u16::to_ne_bytes).as_flattened());
    message.extend(value);
    message.resize(message_length, 0);
    net::send(socket, &message, SendFlags::empty())?;
    Ok(())
}

/// The kernel puts `NFQA_PACKET_HDR` first, and that starts with the ID.
fn parse_packet_id(message: &[u8]) -> Option<PacketId> {
    let has_type = |offset: usize, expected: u16| message.get(offset..offset + 2) == Some(&expected.to_ne_bytes());
    let id = message.get(MESSAGE_HEADER_BYTES + ATTRIBUTE_HEADER_BYTES..)?.first_chunk()?;
    (has_type(4, NFQNL_MSG_PACKET) && has_type(MESSAGE_HEADER_BYTES + 2, NFQA_PACKET_HDR)).then_some(*id)
}

fn release_packets(socket: &OwnedFd, mut line: DelayLine) -> Result<std::convert::Infallible> {
    rustix::thread::set_current_timer_slack(NonZeroU64::new(1000))?;
    let mut buffer = [0; 256];
    loop {
        if let Some(last_id) = line.remove_due_packets(Instant::now()) {
            let verdict = [NF_ACCEPT.to_be_bytes(), last_id];
            send_message(socket, NFQNL_MSG_VERDICT_BATCH, NFQA_VERDICT_HDR, verdict.as_flattened())?;
        }
        match net::recv(socket, &mut buffer, RecvFlags::DONTWAIT) {
            Ok((length, _)) => {
                let message = &buffer[..length];
                let id = parse_packet_id(message).with_context(|| format!("message={message:02x?} is no packet"))?;
                line.add_packet(Instant::now(), id);
            }
            Err(Errno::AGAIN) => {
                let timeout = line.packets.front().map(|(time, _)| time.saturating_duration_since(Instant::now()));
                let timeout = timeout.map(TryInto::try_into).transpose()?;
                rustix::io::retry_on_intr(|| poll(&mut [PollFd::new(socket, PollFlags::IN)], timeout.as_ref()))?;
            }
            Err(error) => return Err(error.into()),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn release_packets_in_order_within_the_jitter() {
        let (start_time, step) = (Instant::now(), Duration::from_micros(100));
        let delay = PathDelay { round_trip: Duration::from_millis(2), jitter: Duration::from_millis(2) };
        let mut line = DelayLine::new(delay, 7, start_time);
        let (mut released_count, mut step_counts) = (0, Vec::new());
        for index in 0..10_000u32 {
            line.add_packet(start_time + step * index, index.to_be_bytes());
            if let Some(last_index) = line.remove_due_packets(start_time + step * index).map(u32::from_be_bytes) {
                assert!(last_index >= released_count, "last_index={last_index} was released before");
                step_counts.extend((released_count..=last_index).map(|released_index| index - released_index));
                released_count = last_index + 1;
            }
        }
        step_counts.sort_unstable();
        assert_eq!([step_counts[0], step_counts[step_counts.len() - 1]], [11, 20]);
        assert!((15..=17).contains(&step_counts[step_counts.len() / 2]), "a busy link lost its jitter");
    }

    #[test]
    fn parse_only_complete_packet_messages() {
        let mut message = [0; 28];
        message[4..6].copy_from_slice(&NFQNL_MSG_PACKET.to_ne_bytes());
        message[22..24].copy_from_slice(&NFQA_PACKET_HDR.to_ne_bytes());
        message[27] = 9;
        assert_eq!(parse_packet_id(&message), Some([0, 0, 0, 9]));
        assert!((0..message.len()).all(|length| parse_packet_id(&message[..length]).is_none()));
        message[4] ^= 2;
        assert_eq!(parse_packet_id(&message), None);
    }
}
