//! The status of all volumes over time, as an operator sees it.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use anyhow::Result;

use crate::status::{Health, RebuildStatus, VolumeStatus};

const POLL_INTERVAL: Duration = Duration::from_millis(200);

pub struct Observation {
    /// When the reply arrived, relative to the load's start.
    pub time: Duration,
    pub volumes: Vec<VolumeStatus>,
}

impl Observation {
    pub fn iter_rebuilds(&self) -> impl Iterator<Item = &RebuildStatus> {
        self.volumes.iter().flat_map(|volume| &volume.rebuilds)
    }

    pub fn is_healthy(&self) -> bool {
        self.volumes.iter().all(|volume| volume.health == Health::Healthy)
    }

    pub fn find_volume(&self, name: &str) -> Option<&VolumeStatus> {
        self.volumes.iter().find(|volume| volume.name == name)
    }
}

#[derive(Default)]
pub struct Timeline {
    pub observations: Vec<Observation>,
}

impl Timeline {
    /// Polls `list_statuses` until an observation satisfies `is_done`, whose time it returns, or until `end_time`.
    pub fn record_statuses(
        &mut self,
        start_time: Instant,
        end_time: Duration,
        list_statuses: impl Fn() -> Result<Vec<VolumeStatus>>,
        is_done: impl Fn(&Observation) -> bool,
    ) -> Option<Duration> {
        while start_time.elapsed() < end_time {
            match list_statuses() {
                Ok(volumes) => {
                    let observation = Observation { time: start_time.elapsed(), volumes };
                    let done_time = is_done(&observation).then_some(observation.time);
                    self.observations.push(observation);
                    if done_time.is_some() {
                        return done_time;
                    }
                }
                Err(error) => eprintln!("cannot list the volumes: {error:#}"),
            }
            std::thread::sleep(POLL_INTERVAL);
        }
        None
    }

    /// Returns the bytes that base lanes and log lanes had transferred by each observation, over all sessions.
    pub fn accumulate_lane_bytes(&self) -> Vec<(Duration, u64, u64)> {
        let mut sessions = BTreeMap::new();
        let totals = self.observations.iter().map(|observation| {
            for volume in &observation.volumes {
                for rebuild in &volume.rebuilds {
                    let bytes = sessions.entry((&volume.name, &rebuild.session_id)).or_insert((0, 0));
                    *bytes = (rebuild.state.transferred_bytes.max(bytes.0), rebuild.state.log_lane_bytes.max(bytes.1));
                }
            }
            (
                observation.time,
                sessions.values().map(|bytes| bytes.0).sum(),
                sessions.values().map(|bytes| bytes.1).sum(),
            )
        });
        totals.collect()
    }

    pub fn iter_rebuilds(&self) -> impl Iterator<Item = &RebuildStatus> {
        self.observations.iter().flat_map(Observation::iter_rebuilds)
    }

    /// Returns the largest log that was retained for one rebuild.
    pub fn compute_peak_retained_log_bytes(&self) -> u64 {
        let sizes = self
            .iter_rebuilds()
            .map(|rebuild| rebuild.state.peak_retained_log_bytes.max(rebuild.state.retained_log_bytes));
        sizes.max().unwrap_or(0)
    }
}
