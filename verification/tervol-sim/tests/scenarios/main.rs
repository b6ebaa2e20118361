//! Scripted fault sequences on the production logic. `docs/development/simulator.md` has the commands.
//!
//! A scenario returns what the simulator's checks report, and panics if it did not reach its sequence.

/// Defines the tests that run each scenario without mutations.
macro_rules! define_tests {
    ($($scenario:ident),* $(,)?) => {
        mod tests {
            $(
                #[test]
                fn $scenario() {
                    for seed in crate::support::list_seeds() {
                        super::$scenario(seed).unwrap_or_else(|violation| panic!("seed={seed}: {violation}"));
                    }
                }
            )*
        }
    };
}

mod base_pages;
mod catch_ups;
mod checksums;
mod clones;
mod controller_recovery;
mod conversion;
mod damaged_survivors;
mod damaged_winners;
mod divergence;
mod elections;
mod failure_detection;
mod fencing;
mod gateway_shards;
mod healing_timeout;
mod interrupted_catch_ups;
mod kept_members;
mod lagging_members;
mod last_copies;
mod learner_log;
mod log_bound;
mod lone_replicas;
mod many_replicas;
mod mismatches;
mod moves;
#[cfg(feature = "mutations")]
mod mutations;
mod old_disks;
mod outages;
mod overload;
mod progress;
mod proof;
mod read_positions;
mod read_probes;
mod recovery;
mod regressions;
mod rejoins;
mod repairs;
mod restored_controllers;
mod resumption;
mod rollbacks;
mod scrub_restarts;
mod second_faults;
mod slow_servers;
mod small_disks;
mod snapshot_groups;
mod snapshots;
mod sparse_regions;
mod stale_sessions;
mod support;
mod unreadable_files;
mod verification;
mod writers;
mod writes;
