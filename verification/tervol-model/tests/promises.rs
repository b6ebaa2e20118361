//! P1 to P4 hold in every reachable state of each configuration that is not extended.

use tervol_model::{CONFIGURATIONS, check_promises};

#[test]
fn check_promises_and_reachability() {
    let thread_count = std::thread::available_parallelism().map_or(1, usize::from);
    for configuration in CONFIGURATIONS.iter().filter(|configuration| !configuration.is_extended) {
        let name = configuration.name;
        let report = check_promises(configuration, thread_count);
        if let Some(counterexample) = report.counterexample {
            panic!("configuration={name}: {counterexample}");
        }
        assert_eq!(report.unreached_events, [], "configuration={name} does not reach its expected_events");
    }
}
