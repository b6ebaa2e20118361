//! The year model on a small fleet.

use std::process::Command;

fn run_model(options: &[&str]) -> impl Fn(&str) -> f64 + use<> {
    let arguments = ["year", "--servers", "200", "--volumes", "300"];
    let output = Command::new(env!("CARGO_BIN_EXE_tervol-fleet")).args(arguments).args(options).output().unwrap();
    assert!(output.status.success(), "output={output:?}");
    let text = String::from_utf8(output.stdout).unwrap();
    move |name| text.lines().find_map(|line| line.strip_prefix(name)?.strip_prefix(": ")).unwrap().parse().unwrap()
}

#[test]
fn place_fewer_replicas_with_longer_delay_and_heal_every_volume() {
    let short_run = std::thread::spawn(|| run_model(&["--replacement-delay", "1m"]));
    let get_long_figure = run_model(&["--replacement-delay", "1h"]);
    let get_short_figure = short_run.join().unwrap();
    assert!(get_long_figure("placed_replicas") * 10.0 < get_short_figure("placed_replicas"));
    for get_figure in [get_short_figure, get_long_figure] {
        assert!((10.0..600.0).contains(&get_figure("degraded_minutes_per_volume")));
        assert_eq!(get_figure("degraded_volumes_at_end"), 0.0);
    }
}

#[test]
fn restart_five_racks_without_a_stall() {
    let get_figure =
        run_model(&["--restart-absence", "1m", "--duration", "1h", "--server-outages", "0", "--rack-outages", "0"]);
    assert!((5.0..15.0).contains(&((get_figure("restart_hours") - get_figure("verification_hours")) * 60.0)));
    assert!((5.0..20.0).contains(&(get_figure("verification_hours") * 60.0)));
    assert_eq!(["stalled_volumes", "step_timeouts", "evictions"].map(get_figure), [0.0; 3]);
}

#[test]
fn wait_longer_for_a_slower_replay() {
    let get_catch_up_hours =
        |rate| run_model(&["--restart-absence", "1m", "--duration", "5h", "--replay-rate", rate])("catch_up_hours");
    assert!(get_catch_up_hours("10") > 5.0 * get_catch_up_hours("600"));
}
