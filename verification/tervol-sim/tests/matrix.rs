//! The simulated queues behave like the hardware that they model.

use tervol_matrix::{Bottleneck, Case, LoadPattern, QueueDiscipline, RunResult, VolumeLayout};
use tervol_sim::matrix::{MatrixOptions, run_case};

fn run_unpaced(bottleneck: Bottleneck, queue: QueueDiscipline, seed: u64) -> RunResult {
    run_small_case(bottleneck, queue, seed, 500, false)
}

fn run_small_case(bottleneck: Bottleneck, queue: QueueDiscipline, seed: u64, rate: u32, cpu_costs: bool) -> RunResult {
    let case = Case { bottleneck, queue, layout: VolumeLayout::Full, load: LoadPattern::Steady, mtu: 9000 };
    let options = MatrixOptions {
        volumes: 4,
        volume_mib: 8,
        rate,
        window_seconds: 1,
        rebuild_timeout_seconds: 30,
        no_pacing: true,
        unknown_network: false,
        cpu_costs,
        capacity_percent: 100,
        interference: Default::default(),
    };
    run_case(case, options, seed).unwrap()
}

#[test]
fn keep_every_resource_within_its_capacity() {
    for bottleneck in [Bottleneck::Nic, Bottleneck::Uplink, Bottleneck::Disk] {
        let result = run_unpaced(bottleneck, QueueDiscipline::Fifo, 1);
        assert!(result.is_redundant && result.limit.seconds > 0.0, "{result:?}");
        assert!(result.rebuild_seconds >= 0.9 * result.limit.seconds, "{result:?}");
        assert!(result.limit.resources.iter().any(|resource| resource.floor_rate > 0.0), "{result:?}");
    }
}

/// The median rises only if the placement lets the rebuilds saturate the uplink, so it is summed over several seeds.
#[test]
fn shield_guests_only_with_priority_queues() {
    let measure_latencies = |queue, seed| {
        let result = run_unpaced(Bottleneck::Uplink, queue, seed);
        let group = result.find_worst_group(true).unwrap();
        (group.p50_ms.rebuild, group.p99_ms.rebuild)
    };
    let [fifo_ms, priority_ms] = [QueueDiscipline::Fifo, QueueDiscipline::Priority]
        .map(|queue| [1, 2, 3, 4].map(|seed| measure_latencies(queue, seed)));
    let message = format!("(p50, p99) by seed: fifo_ms={fifo_ms:?} priority_ms={priority_ms:?}");
    assert!(fifo_ms.iter().zip(priority_ms).all(|(fifo, priority)| fifo.1 > 2.0 * priority.1), "{message}");
    let sum_medians = |latencies: [(f64, f64); 4]| latencies.iter().map(|(p50_ms, _)| p50_ms).sum::<f64>();
    assert!(sum_medians(fifo_ms) > 2.0 * sum_medians(priority_ms), "{message}");
    assert_eq!(measure_latencies(QueueDiscipline::Fifo, 1), fifo_ms[0]);
}

#[test]
fn delay_guests_by_the_cpu_time_of_a_rebuild() {
    let [free_ms, charged_ms] = [false, true].map(|cpu_costs| {
        let result = run_small_case(Bottleneck::None, QueueDiscipline::Fifo, 1, 8000, cpu_costs);
        result.find_worst_group(true).unwrap().p50_ms.rebuild
    });
    assert!(charged_ms > 1.1 * free_ms, "charged_ms={charged_ms} free_ms={free_ms}");
}
