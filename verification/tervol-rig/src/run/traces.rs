//! Joins a run's traces with its writes.

use std::collections::BTreeMap;
use std::ops::Range;

use anyhow::Result;
use tervol_harness::bench::matrix::client::Placements;
use tervol_harness::report::VolumeReport;
use tervol_harness::volume::BLOCK_SIZE;

use crate::evaluation::{Evaluation, iter_writes};
use crate::testbed::Testbed;
use crate::trace::{LOAD_NODE_INDEX, Trace, TraceSummary, TracedWrite, to_monotonic_seconds};

pub fn summarize_trace(
    testbed: &Testbed,
    evaluation: &Evaluation,
    (trace, interval): &(Trace, Range<f64>),
    placements: &Placements,
) -> Result<TraceSummary> {
    let list_roles = |volume: &VolumeReport| -> Result<BTreeMap<_, _>> {
        let primary = placements.get_primary(&volume.name)?;
        let roles = testbed.iter_nodes().enumerate().filter_map(|(index, node)| match &node.name {
            _ if node.disk.is_none() => Some((index, "gateway")),
            name if *name == primary => Some((index, "primary")),
            name => placements.has_replica(&volume.name, name).then_some((index, "backup")),
        });
        Ok(roles.chain([(LOAD_NODE_INDEX, "load")]).collect())
    };
    let volume_roles = evaluation.samples.volumes.iter().map(list_roles).collect::<Result<Vec<_>>>()?;
    let origin = to_monotonic_seconds(evaluation.load_start_time);
    let writes = evaluation.samples.volumes.iter().zip(&volume_roles).flat_map(|(volume, roles)| {
        iter_writes(volume, BLOCK_SIZE).map(move |sample| TracedWrite {
            interval: origin + sample.intended_time.as_secs_f64()..origin + sample.completion_time.as_secs_f64(),
            roles,
        })
    });
    let writes = writes.filter(|it| interval.contains(&it.interval.start) && interval.contains(&it.interval.end));
    trace.summarize_writes(testbed, writes.collect())
}
