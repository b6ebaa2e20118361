//! Replays the controllers' event log and checks elections, sessions and promotions.

use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Context, Result, ensure};
use serde::Deserialize;

#[derive(Clone, Debug, PartialEq, Deserialize)]
pub struct Event {
    sequence: u64,
    volume: Option<String>,
    kind: String,
    server: Option<String>,
    detail: String,
    proof: Option<Proof>,
}

#[derive(Clone, Debug, PartialEq, Deserialize)]
struct Proof {
    epoch: u64,
    session_id: String,
    base_lsn: u64,
    target_lsn: u64,
    digest: String,
}

impl Event {
    fn get_field(&self, name: &str) -> Result<&str> {
        let value = self.detail.split([' ', ':']).find_map(|word| word.strip_prefix(name)?.strip_prefix('='));
        value.with_context(|| format!("detail has no {name}"))
    }

    fn parse_field(&self, name: &str) -> Result<u64> {
        Ok(self.get_field(name)?.parse()?)
    }
}

#[derive(Default)]
struct VolumeState {
    elected_epoch: u64,
    primary: Option<String>,
    /// Servers whose replica is a learner, was evicted or lost its vote.
    non_voters: BTreeSet<String>,
    /// The `non_voters` that were evicted with their vote and have not restarted since, and so may rejoin without a session.
    evicted_voters: BTreeSet<String>,
    /// The current session ID by server.
    sessions: BTreeMap<String, String>,
    used_session_ids: BTreeSet<String>,
    promoted_lsn: u64,
    attachment_generation: u64,
}

impl VolumeState {
    fn apply_event(&mut self, event: &Event, allows_corruption: bool) -> Result<()> {
        let server = event.server.clone().unwrap_or_default();
        match event.kind.as_str() {
            "volume_created" => *self = Self::default(),
            "election_started" => {
                self.primary = None;
                self.sessions.clear();
            }
            "primary_elected" => {
                let epoch = event.parse_field("epoch")?;
                let last_lsn = event.parse_field("last_lsn")?;
                ensure!(!self.non_voters.contains(&server), "the elected replica is not a voting member");
                ensure!(epoch > self.elected_epoch, "elected_epoch={} already has a primary", self.elected_epoch);
                ensure!(last_lsn >= self.promoted_lsn, "the primary lacks promoted_lsn={}", self.promoted_lsn);
                self.elected_epoch = epoch;
                self.primary = Some(server);
            }
            "vote_lost" | "learner_placed" | "retirement" => {
                self.evicted_voters.remove(&server);
                self.non_voters.insert(server);
            }
            "forced_recovery" => {
                let dropped = event.detail.split(['[', ']']).nth(1).context("detail has no dropped_replicas")?;
                self.non_voters.extend(dropped.split_whitespace().map(String::from));
                self.non_voters.remove(&server);
                self.evicted_voters.clear();
                self.promoted_lsn = event.parse_field("lsn")?;
            }
            "eviction" => {
                self.check_epoch(event.parse_field("epoch")?)?;
                ensure!(self.primary.as_ref() != Some(&server), "the evicted replica is the primary");
                if self.non_voters.insert(server.clone()) {
                    self.evicted_voters.insert(server);
                }
            }
            "session_started" => {
                let session_id = event.get_field("session_id")?;
                ensure!(self.non_voters.contains(&server), "the session's target is a voting member");
                ensure!(self.used_session_ids.insert(session_id.into()), "session_id={session_id} is reused");
                self.sessions.insert(server, session_id.into());
            }
            "session_ended" | "learner_removed" => {
                let is_valid = allows_corruption
                    || !["Mismatch", "LearnerDamaged"].iter().any(|reason| event.detail.contains(reason));
                ensure!(is_valid, "the learner's content differed from the primary's");
                self.sessions.remove(&server);
            }
            "promotion" => {
                let may_rejoin = self.evicted_voters.remove(&server);
                self.non_voters.remove(&server);
                let Some(proof) = &event.proof else {
                    ensure!(may_rejoin, "the promotion has no proof, and the replica is no evicted voter");
                    let lsn = event.parse_field("lsn").ok().context("the promotion has no proof and no lsn")?;
                    ensure!(self.primary.is_some(), "the replica rejoined during an election");
                    self.promoted_lsn = self.promoted_lsn.max(lsn);
                    return Ok(());
                };
                self.check_epoch(proof.epoch)?;
                let session_id = self.sessions.remove(&server);
                ensure!(session_id.as_ref() == Some(&proof.session_id), "the current session_id is {session_id:?}");
                ensure!(proof.base_lsn < proof.target_lsn, "target_lsn does not exceed base_lsn");
                ensure!(!proof.digest.trim_matches('0').is_empty(), "the proof has no digest");
                self.promoted_lsn = self.promoted_lsn.max(proof.target_lsn);
            }
            // A reservation and a lifted fence have no generation, and a handoff has one only at its takeover.
            "attached" if event.detail.starts_with("reserved for") => {}
            "attached" if event.detail.starts_with("lifted the fence of") => {}
            "handoff" if !event.detail.contains("took over") => {}
            "attached" | "handoff" => {
                let generation = event.parse_field("generation")?;
                let previous = self.attachment_generation;
                ensure!(generation > previous, "generation={generation} does not exceed previous={previous}");
                self.attachment_generation = generation;
            }
            _ => {}
        }
        Ok(())
    }

    fn check_epoch(&self, epoch: u64) -> Result<()> {
        ensure!(self.primary.is_some() && epoch == self.elected_epoch, "epoch={epoch} is stale");
        Ok(())
    }
}

/// A deleted volume is called `NAME~RETENTION_ID`, and may be restored under another name. Meanwhile, its key is that suffix.
fn select_volume<'a>(volumes: &'a mut BTreeMap<String, VolumeState>, name: &str, event: &Event) -> &'a mut VolumeState {
    let key = name[name.find('~').unwrap_or(0)..].to_owned();
    let (previous_key, key) = match (event.kind.as_str(), event.get_field("retention_id")) {
        ("volume_deleted", Ok(retention_id)) => (key, format!("~{retention_id}")),
        ("volume_restored", Ok(retention_id)) => (format!("~{retention_id}"), key),
        _ => return volumes.entry(key).or_default(),
    };
    let state = volumes.remove(&previous_key).unwrap_or_default();
    volumes.entry(key).insert_entry(state).into_mut()
}

/// Checks the union of several listings, which must agree where they overlap. Returns the counts by kind.
pub fn check_events(listed_events: Vec<Event>, allows_corruption: bool) -> Result<BTreeMap<String, u64>> {
    let mut events = BTreeMap::new();
    for event in listed_events {
        match events.entry(event.sequence) {
            Entry::Vacant(entry) => _ = entry.insert(event),
            Entry::Occupied(entry) => ensure!(*entry.get() == event, "{:?} was rewritten as {event:?}", entry.get()),
        }
    }
    ensure!(!events.is_empty(), "the event log is empty");
    let mut volumes = BTreeMap::new();
    let mut counts = BTreeMap::new();
    for (expected_sequence, event) in (1..).zip(events.values()) {
        ensure!(event.sequence == expected_sequence, "sequence={expected_sequence} is missing");
        *counts.entry(event.kind.clone()).or_default() += 1;
        if event.kind == "handoff" && event.detail.contains("took over") {
            *counts.entry("handoff_takeover".into()).or_default() += 1;
        }
        if let Some(server) = event.server.as_ref().filter(|_| event.kind == "server_registered") {
            volumes.values_mut().for_each(|volume: &mut VolumeState| _ = volume.evicted_voters.remove(server));
        }
        if let Some(volume) = &event.volume {
            select_volume(&mut volumes, volume, event)
                .apply_event(event, allows_corruption)
                .with_context(|| format!("{event:?}"))?;
        }
    }
    Ok(counts)
}

#[cfg(test)]
mod tests;
