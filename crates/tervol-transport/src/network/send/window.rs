//! Limits the bytes that a connection has in the kernel and in the network, where no other volume can overtake them.
//!
//! TCP alone fills the buffer of the slowest hop. This window times one write per round trip. It drains the queue
//! only when every round has been late for `LATE_DURATION`, as in CoDel, so that neither jitter nor a stall costs
//! throughput. Until then it only removes the part of a queue above `MAX_EXCESS_DURATION`.
//! See `journal/network-queues.md`.

use std::time::{Duration, Instant};

const INITIAL_WINDOW_BYTES: usize = 256 << 10;
/// Or two segments if that is more, because the peer's kernel may delay the acknowledgment of one.
const MIN_WINDOW_BYTES: usize = 16 << 10;
/// The additive increase, which makes competing connections converge to equal windows.
const INCREMENT_BYTES: usize = 2 << 10;
/// The tolerated queue. It spans several ticks of the timer at which a full window is polled.
const QUEUE_DURATION: Duration = Duration::from_millis(4);
/// A full window grows by this fraction per round. Faster growth overshoots the target before the rounds show it.
const GROWTH_DIVISOR: usize = 8;
/// The late rounds before a decrease reach both, so that a single stall causes none.
const LATE_DURATION: Duration = Duration::from_millis(200);
const LATE_ROUND_COUNT: u32 = 2;
/// If `EXCESS_ROUND_COUNT` consecutive rounds exceed the target by more than this, the window shrinks in proportion.
const MAX_EXCESS_DURATION: Duration = Duration::from_millis(8);
const EXCESS_ROUND_COUNT: usize = 3;
/// The shortest round is kept for one to two periods of this many rounds with a full window.
const PERIOD_ROUND_COUNT: u32 = 16;

/// From one write until its acknowledgment.
struct Round {
    start_time: Instant,
    /// `SendWindow::written_bytes` after that write.
    end_offset: u64,
    /// The age at the last sample that found a backlog. Later samples may be late because the sender was idle.
    confirmed_duration: Duration,
    max_in_flight_bytes: usize,
}

/// Consecutive rounds that exceeded the target.
#[derive(Default)]
struct LateRounds {
    count: u32,
    total_duration: Duration,
    min_duration: Duration,
    /// A ring of the last durations. Its unused elements are zero.
    recent_durations: [Duration; EXCESS_ROUND_COUNT],
    max_in_flight_bytes: usize,
}

pub(super) struct SendWindow {
    window_bytes: usize,
    min_window_bytes: usize,
    written_bytes: u64,
    /// The value at the last sample.
    acknowledged_bytes: u64,
    round: Option<Round>,
    late_rounds: LateRounds,
    /// The shortest round of the current period, and that of the previous one. They expire, so that the target follows a longer path or another
    /// program's queue.
    min_round_durations: [Duration; 2],
    period_round_count: u32,
}

impl SendWindow {
    pub fn new(segment_bytes: usize, handshake_round_trip: Duration) -> Self {
        Self {
            window_bytes: INITIAL_WINDOW_BYTES,
            min_window_bytes: MIN_WINDOW_BYTES.max(2 * segment_bytes),
            written_bytes: 0,
            acknowledged_bytes: 0,
            round: None,
            late_rounds: LateRounds::default(),
            min_round_durations: [handshake_round_trip; 2],
            period_round_count: 0,
        }
    }

    fn get_in_flight_bytes(&self) -> usize {
        (self.written_bytes - self.acknowledged_bytes) as usize
    }

    pub fn get_free_bytes(&self) -> usize {
        self.window_bytes.saturating_sub(self.get_in_flight_bytes())
    }

    /// A sample costs a system call, and cannot change anything within the minimum window.
    pub fn is_sample_needed(&self) -> bool {
        self.get_in_flight_bytes() >= self.min_window_bytes
    }

    pub fn record_write(&mut self, now: Instant, byte_count: usize) {
        self.written_bytes += byte_count as u64;
        let end_offset = self.written_bytes;
        let in_flight_bytes = self.get_in_flight_bytes();
        let new_round =
            Round { start_time: now, end_offset, confirmed_duration: Duration::ZERO, max_in_flight_bytes: 0 };
        let round = self.round.get_or_insert(new_round);
        round.max_in_flight_bytes = round.max_in_flight_bytes.max(in_flight_bytes);
    }

    /// `in_flight_bytes` are written but not acknowledged.
    pub fn record_sample(&mut self, now: Instant, in_flight_bytes: usize) {
        self.acknowledged_bytes = self.written_bytes.saturating_sub(in_flight_bytes as u64);
        let Some(mut round) = self.round.take() else { return };
        if self.acknowledged_bytes >= round.end_offset {
            return self.finish_round(&round);
        }
        if self.is_sample_needed() {
            round.confirmed_duration = now - round.start_time;
        }
        self.round = Some(round);
    }

    fn finish_round(&mut self, round: &Round) {
        let [current_min, previous_min] = self.min_round_durations;
        let target_duration = current_min.min(previous_min) * 9 / 8 + QUEUE_DURATION;
        let was_full = round.max_in_flight_bytes >= self.window_bytes;
        if was_full {
            self.update_minimum(round.confirmed_duration);
        }
        if round.confirmed_duration > target_duration {
            return self.record_late_round(round, target_duration);
        }
        self.late_rounds = LateRounds::default();
        if was_full {
            self.window_bytes += self.window_bytes / GROWTH_DIVISOR + INCREMENT_BYTES;
        }
    }

    fn update_minimum(&mut self, duration: Duration) {
        self.min_round_durations[0] = self.min_round_durations[0].min(duration);
        self.period_round_count += 1;
        if self.period_round_count == PERIOD_ROUND_COUNT {
            self.min_round_durations = [duration, self.min_round_durations[0]];
            self.period_round_count = 0;
        }
    }

    fn record_late_round(&mut self, round: &Round, target_duration: Duration) {
        let late = &mut self.late_rounds;
        let duration = round.confirmed_duration;
        late.min_duration = if late.count == 0 { duration } else { late.min_duration.min(duration) };
        late.max_in_flight_bytes = late.max_in_flight_bytes.max(round.max_in_flight_bytes);
        late.total_duration += duration;
        late.recent_durations[late.count as usize % EXCESS_ROUND_COUNT] = duration;
        late.count += 1;
        let recent_duration = late.recent_durations.into_iter().fold(duration, Duration::min);
        let max_duration = target_duration + MAX_EXCESS_DURATION;
        if late.count >= LATE_ROUND_COUNT && late.total_duration >= LATE_DURATION {
            // Half of what the path carries in `target_duration`, so that the minimum does not follow an own queue upward.
            let fraction = target_duration.div_duration_f64(late.min_duration) / 2.0;
            self.window_bytes = self.min_window_bytes.max((late.max_in_flight_bytes as f64 * fraction) as usize);
            self.late_rounds = LateRounds::default();
        } else if recent_duration > max_duration {
            let max_bytes = round.max_in_flight_bytes as f64 * max_duration.div_duration_f64(recent_duration);
            self.window_bytes = self.window_bytes.min(max_bytes as usize).max(self.min_window_bytes);
        }
    }
}

#[cfg(test)]
mod tests {
    use std::collections::VecDeque;

    use super::*;

    const PACKET_BYTES: usize = 1500;

    /// Backlogged connections through one FIFO, in steps of 1 ms. `get_delay` returns the steps from the FIFO to the
    /// acknowledgment. Returns the utilization and the mean queueing delay in the second half of a minute.
    fn simulate_link(
        connection_count: usize,
        packets_per_step: usize,
        get_delay: impl Fn(usize) -> usize,
    ) -> (f64, f64) {
        let start = Instant::now();
        let step_count = 60_000;
        let mut windows = Vec::from_iter((0..connection_count).map(|_| SendWindow::new(PACKET_BYTES, Duration::ZERO)));
        let mut in_flight_bytes = vec![0; connection_count];
        let mut fifo = VecDeque::<usize>::new();
        let mut path = VecDeque::new();
        let mut sent_count = 0;
        let mut queued_count = 0;
        for step in 0..step_count {
            let now = start + Duration::from_millis(step as u64);
            // The connections start one after the other.
            for (index, window) in windows.iter_mut().enumerate().take(1 + step / 170) {
                window.record_sample(now, in_flight_bytes[index]);
                let packet_count = window.get_free_bytes().div_ceil(PACKET_BYTES);
                if packet_count > 0 {
                    window.record_write(now, packet_count * PACKET_BYTES);
                }
                in_flight_bytes[index] += packet_count * PACKET_BYTES;
                fifo.extend(std::iter::repeat_n(index, packet_count));
            }
            let packet_count = fifo.len().min(packets_per_step);
            path.extend(fifo.drain(..packet_count).map(|index| (step + get_delay(step), index)));
            let acknowledged_count = path.iter().take_while(|(end_step, _)| *end_step <= step).count();
            path.drain(..acknowledged_count).for_each(|(_, index)| in_flight_bytes[index] -= PACKET_BYTES);
            if step >= step_count / 2 {
                sent_count += packet_count;
                queued_count += fifo.len();
            }
        }
        let capacity = (step_count / 2 * packets_per_step) as f64;
        (sent_count as f64 / capacity, queued_count as f64 / capacity)
    }

    #[test]
    fn fill_the_link_but_not_its_queue() {
        for (connection_count, packets_per_step) in [(1, 8), (4, 8), (1, 80), (6, 80), (40, 80)] {
            let (utilization, queue_milliseconds) = simulate_link(connection_count, packets_per_step, |_| 0);
            assert!(
                utilization > 0.95 && queue_milliseconds <= 20.0,
                "connection_count={connection_count} utilization={utilization} queue_milliseconds={queue_milliseconds}"
            );
        }
    }

    #[test]
    fn shorten_a_long_queue_after_three_rounds() {
        let mut window = SendWindow::new(PACKET_BYTES, Duration::ZERO);
        let mut now = Instant::now();
        let window_sizes = [(); 3].map(|()| {
            window.record_write(now, INITIAL_WINDOW_BYTES);
            now += 2 * (QUEUE_DURATION + MAX_EXCESS_DURATION);
            window.record_sample(now, INITIAL_WINDOW_BYTES);
            window.record_sample(now, 0);
            window.get_free_bytes()
        });
        assert_eq!(window_sizes, [INITIAL_WINDOW_BYTES, INITIAL_WINDOW_BYTES, INITIAL_WINDOW_BYTES / 2]);
    }

    #[test]
    fn keep_the_throughput_when_the_delay_is_no_queue() {
        let get_jitter = |step: usize| (step / 7).pow(2) % 19;
        let delays: [&dyn Fn(usize) -> usize; 6] = [
            &|_| 5,
            &|_| 20,
            &|_| 80,
            &get_jitter,
            &|step| if step % 3000 < 1000 { get_jitter(step) } else { 1 },
            &|step| if step % 500 == 0 { 30 } else { 2 },
        ];
        for (index, get_delay) in delays.into_iter().enumerate() {
            let (utilization, _) = simulate_link(2, 80, get_delay);
            assert!(utilization > 0.8, "index={index} utilization={utilization}");
        }
    }
}
