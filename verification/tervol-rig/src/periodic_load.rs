//! A second load that alternates between running and pausing.

use std::sync::mpsc::{self, RecvTimeoutError};
use std::thread;
use std::time::Duration;

use anyhow::Result;
use tervol_harness::bench::matrix::dataset::Dataset;
use tervol_harness::{Load, LoadOptions};

use crate::testbed::Testbed;

const HALF_PERIOD: Duration = Duration::from_secs(1);

pub fn run_beside_periodic_load<T>(
    testbed: &Testbed,
    dataset: &Dataset,
    options: Option<&LoadOptions>,
    function: impl FnOnce() -> Result<T>,
) -> Result<T> {
    let Some(options) = options else { return function() };
    let (stop_sender, stop_receiver) = mpsc::channel::<()>();
    let run_bursts = move || {
        let wait_half_period = || stop_receiver.recv_timeout(HALF_PERIOD) == Err(RecvTimeoutError::Timeout);
        for seed in (options.seed + 1..).take_while(|_| wait_half_period()) {
            let load = Load::start(&dataset.list_volumes(), LoadOptions { seed, ..options.clone() })?;
            wait_half_period();
            load.stop().check_no_errors()?;
        }
        Ok(())
    };
    thread::scope(|scope| {
        let load_thread = scope.spawn(|| testbed.cores.load.run_pinned(run_bursts));
        let result = function();
        drop(stop_sender);
        load_thread.join().expect("the load thread panicked").and(result)
    })
}
