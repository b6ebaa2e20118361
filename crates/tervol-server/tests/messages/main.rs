//! Seeded inputs for the `server_messages` fuzz target.

mod fuzz_target;
mod generator;

use rand::prelude::*;

#[global_allocator]
static ALLOCATOR: cap::Cap<std::alloc::System> = cap::Cap::new(std::alloc::System, 256 << 20);

#[test]
fn survive_arbitrary_messages() {
    let seed_count = std::env::var("TERVOL_SEED_COUNT").map_or(5000, |count| count.parse().unwrap());
    let mut totals = [0; 6];
    for seed in 0..seed_count {
        let mut input = vec![0; 4000];
        StdRng::seed_from_u64(seed).fill_bytes(&mut input);
        let counters = std::panic::catch_unwind(|| fuzz_target::check_input(&input));
        let counters = counters.unwrap_or_else(|_| panic!("failed with seed={seed}"));
        let counts = [
            counters.guest_writes,
            counters.snapshot_reads,
            counters.log_truncations,
            counters.rebuilds_started,
            counters.base_lane_bytes_received,
            counters.log_lane_bytes_received,
        ];
        totals = std::array::from_fn(|index| totals[index] + counts[index]);
    }
    assert!(!totals.contains(&0), "the messages do not reach every role: totals={totals:?}");
}
