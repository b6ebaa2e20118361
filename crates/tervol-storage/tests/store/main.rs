//! Tests of the store through its public interface.

mod background_moves;
mod backlog;
mod base_pages;
mod clones;
mod controller_position;
mod conversion;
mod corruption;
mod crash_property;
mod damaged_metadata;
mod driver;
mod file_disk;
mod fuzz_target;
mod interrupted_merges;
mod known_issues;
mod large_replicas;
mod leaked_space;
mod learner_tables;
mod lost_blocks;
mod migration;
mod model;
mod pacing;
mod paging;
mod placement;
mod rebuild_property;
mod resource_bounds;
mod restoration_marks;
mod rollbacks;
mod scenarios;
mod sequential;
mod snapshots;
mod space;
mod sparse_reads;
mod split_pages;
mod stale_frames;
mod transient_read_errors;
mod wrong_blocks;

/// Runs `check_seed` for `default_count` seeds, or `TERVOL_SEED_COUNT` from `TERVOL_FIRST_SEED` on, and prints the seed that fails.
fn check_seeds(default_count: u64, check_seed: fn(u64)) {
    let seed_count = std::env::var("TERVOL_SEED_COUNT").map_or(default_count, |count| count.parse().unwrap());
    let first_seed = std::env::var("TERVOL_FIRST_SEED").map_or(0, |seed| seed.parse().unwrap());
    for seed in first_seed..first_seed + seed_count {
        assert!(std::panic::catch_unwind(|| check_seed(seed)).is_ok(), "failed with seed={seed}");
    }
}
mod wal_erasure;
mod wal_witness;
mod write_queue;
