//! The retention experiments at a small size.

use anyhow::Result;
use tervol_harness::bench::retention::measure_catch_up;

#[test]
fn send_a_returning_server_only_what_it_missed() -> Result<()> {
    // With a smaller volume, the server would miss less than 1 MiB, and rejoin without a catch-up.
    let percent = measure_catch_up(192 << 20)?.get_figure("received_percent_of_volume").unwrap();
    assert!((0.5..2.0).contains(&percent), "received_percent_of_volume={percent}");
    Ok(())
}
