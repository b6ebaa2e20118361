//! Scripted fault sequences on the production logic. `docs/scenarios.md` lists them.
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

mod deferral;
mod elections;
mod fencing;
mod learner_log;
mod moves;
#[cfg(feature = "mutations")]
mod mutations;
mod old_disks;
mod proof;
mod read_probes;
mod recovery;
mod regressions;
mod snapshots;
mod stale_sessions;
mod support;
mod writes;
