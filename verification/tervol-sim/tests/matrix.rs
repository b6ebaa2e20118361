//! The simulated queues behave like the hardware that they model.

use tervol_matrix::{Bottleneck, Case, LoadPattern, QueueDiscipline, RunResult, VolumeLayout};
use tervol_sim::matrix::{MatrixOptions, run_case};

fn run_unpaced(bottleneck: Bottleneck, queue: QueueDiscipline) -> RunResult {
    let case = Case { bottleneck, queue, layout: VolumeLayout::Full, load: LoadPattern::Steady, mtu: 9000 };
    let options = MatrixOptions {
        volumes: 4,
        volume_mib: 8,
        rate: 500,
        window_seconds: 1,
        rebuild_timeout_seconds: 30,
        no_pacing: true,
    };
    run_case(case, options, 1).unwrap()
}

#[test]
fn keep_every_resource_within_its_capacity() {
    for bottleneck in [Bottleneck::Nic, Bottleneck::Uplink, Bottleneck::Disk] {
        let result = run_unpaced(bottleneck, QueueDiscipline::Fifo);
        assert!(result.is_redundant && result.limit.seconds > 0.0, "{result:?}");
        assert!(result.rebuild_seconds >= 0.9 * result.limit.seconds, "{result:?}");
        assert!(result.limit.resources.iter().any(|resource| resource.floor_rate > 0.0), "{result:?}");
    }
}

#[test]
fn shield_guests_only_with_priority_queues() {
    let get_median_ms = |queue| run_unpaced(Bottleneck::Uplink, queue).find_worst_group(true).unwrap().p50_ms.rebuild;
    let fifo_ms = get_median_ms(QueueDiscipline::Fifo);
    let priority_ms = get_median_ms(QueueDiscipline::Priority);
    assert!(fifo_ms > 2.0 * priority_ms, "fifo_ms={fifo_ms} priority_ms={priority_ms}");
    assert_eq!(get_median_ms(QueueDiscipline::Fifo), fifo_ms);
}
