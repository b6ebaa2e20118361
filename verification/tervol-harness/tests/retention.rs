//! The retention experiments at a small size.

use anyhow::Result;
use tervol_harness::bench::retention::measure_catch_up;

#[test]
fn send_a_returning_server_only_what_it_missed() -> Result<()> {
    let percent = measure_catch_up(64 << 20)?.get_figure("received_percent_of_volume").unwrap();
    assert!((0.5..2.0).contains(&percent), "received_percent_of_volume={percent}");
    Ok(())
}
