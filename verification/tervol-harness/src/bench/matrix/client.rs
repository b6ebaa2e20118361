//! The `tervol` command line. Only the fields that every release prints are parsed, so that releases can be compared.

use anyhow::{Context, Result, ensure};
use serde::{Deserialize, Serialize};
use tervol_api::Event;

use crate::cluster::STEP_TIMEOUT;
use crate::{CheckedVolume, wait_until};

#[derive(Debug, Deserialize)]
pub struct ClusterSummary {
    pub online_server_count: usize,
    pub offline_servers: Vec<OfflineServer>,
    /// Also has healthy volumes that are being moved.
    degraded_volumes: Vec<Placement>,
}

#[derive(Debug, Deserialize)]
pub struct OfflineServer {
    pub name: String,
    pub offline_seconds: u64,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct Placement {
    pub name: String,
    pub primary: Option<String>,
    health: String,
    replicas: Vec<ReplicaPlacement>,
    pub rebuilds: Vec<RebuildSummary>,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(default)]
pub struct RebuildSummary {
    pub source: String,
    pub phase: String,
    pub peak_retained_log_bytes: u64,
    pub bottleneck: String,
}

#[derive(Debug, Serialize, Deserialize)]
struct ReplicaPlacement {
    server: String,
}

impl ClusterSummary {
    pub fn iter_degraded_volumes(&self) -> impl Iterator<Item = &Placement> {
        self.degraded_volumes.iter().filter(|volume| volume.health != "healthy")
    }

    /// Also counts moves.
    pub fn has_rebuild(&self) -> bool {
        self.degraded_volumes.iter().any(|volume| !volume.rebuilds.is_empty())
    }

    pub fn is_healthy(&self) -> bool {
        self.iter_degraded_volumes().next().is_none()
    }
}

impl Placement {
    pub fn iter_servers(&self) -> impl Iterator<Item = &String> {
        self.replicas.iter().map(|replica| &replica.server)
    }
}

/// The placement of every volume at one time.
#[derive(Serialize, Deserialize)]
pub struct Placements(Vec<Placement>);

impl Placements {
    pub fn find_volume(&self, name: &str) -> Option<&Placement> {
        self.0.iter().find(|volume| volume.name == name)
    }

    pub fn get_primary(&self, name: &str) -> Result<String> {
        self.find_volume(name)
            .and_then(|it| it.primary.clone())
            .with_context(|| format!("volume={name} has no primary"))
    }

    pub fn has_replica(&self, name: &str, server: &str) -> bool {
        self.find_volume(name).is_some_and(|volume| volume.iter_servers().any(|other| other == server))
    }

    /// Returns the servers on which `later` has gained a replica.
    pub fn iter_targets<'a>(&'a self, later: &'a Placement) -> impl Iterator<Item = &'a String> {
        later.iter_servers().filter(|server| !self.has_replica(&later.name, server))
    }

    /// Returns the servers on which the volume `name` has gained a replica in `later`.
    pub fn list_targets(&self, later: &Self, name: &str) -> Vec<String> {
        later.find_volume(name).into_iter().flat_map(|volume| self.iter_targets(volume)).cloned().collect()
    }
}

type RunTervol<'a> = dyn Fn(&[&str]) -> Result<String> + Sync + 'a;

pub struct Client<'a>(Box<RunTervol<'a>>);

impl<'a> Client<'a> {
    pub fn new(run_tervol: impl Fn(&[&str]) -> Result<String> + Sync + 'a) -> Self {
        Self(Box::new(run_tervol))
    }

    pub fn run_tervol(&self, arguments: &[&str]) -> Result<String> {
        self.0(arguments)
    }

    pub fn create_volume(&self, name: &str, size_bytes: u64) -> Result<CheckedVolume> {
        self.run_tervol(&["volume", "create", name, "--size", &size_bytes.to_string()])?;
        Ok(CheckedVolume::new(name, self.run_tervol(&["volume", "uri", name])?.trim(), size_bytes))
    }

    pub fn get_summary(&self) -> Result<ClusterSummary> {
        serde_json::from_str(&self.run_tervol(&["status", "--json"])?).context("cannot parse the output of status")
    }

    pub fn list_placements(&self) -> Result<Placements> {
        let text = self.run_tervol(&["volume", "list", "--json"])?;
        serde_json::from_str(&text).map(Placements).context("cannot parse the output of volume list")
    }

    /// Returns all events that the controllers have kept, the oldest first.
    pub fn list_events(&self) -> Result<Vec<Event>> {
        let mut events: Vec<Event> = Vec::new();
        loop {
            let after_sequence = events.last().map_or(0, |event| event.sequence).to_string();
            let text = self.run_tervol(&["events", "--json", "--after", &after_sequence])?;
            let page: Vec<Event> = serde_json::from_str(&text).context("cannot parse the output of events")?;
            if page.is_empty() {
                return Ok(events);
            }
            events.extend(page);
        }
    }

    /// Repeats a comparison that a planned move has interrupted. Any other failure is final.
    pub fn compare_replicas(&self, name: &str) -> Result<()> {
        wait_until(STEP_TIMEOUT, || match self.run_tervol(&["volume", "verify", name]) {
            Err(error) if error.to_string().contains("the in-sync set changed") => Err(error),
            result => Ok(result.map(drop)),
        })?
    }

    pub fn wait_until_healthy(&self) -> Result<()> {
        wait_until(STEP_TIMEOUT, || {
            let degraded_volume_count = self.get_summary()?.iter_degraded_volumes().count();
            ensure!(degraded_volume_count == 0, "degraded_volume_count={degraded_volume_count}");
            Ok(())
        })
    }
}
