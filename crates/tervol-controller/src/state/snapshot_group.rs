//! Snapshots of several volumes that form one crash-consistent cut.
//!
//! Each primary first logs its snapshot and holds back later writes. When all have reported that, each releases its
//! barrier and reports whether it was still intact. If all were, no volume has logged a write between its own snapshot and
//! the last one, and the snapshots enter their registries in one command. Otherwise all of them are deleted.
//!
//! A reversible rollback of a group is pending in the same way until all of its hidden snapshots exist, because the replicas
//! can refuse one. Only then is any volume rolled back.

use std::collections::{BTreeMap, BTreeSet};

use minicbor::{Decode, Encode};
use serde::{Deserialize, Serialize};
use tervol_protocol::mutation::{self, Mutation};
use tervol_protocol::{Revision, SnapshotAction, SnapshotId, SnapshotReport, VolumeId};

use super::{ClusterState, SnapshotCommand, SnapshotCommandKind, SnapshotRecord, Transaction, VolumeRecord};
use tervol_api::EventKind;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, Encode, Decode)]
pub(super) struct SnapshotGroups {
    /// By group ID.
    #[n(0)]
    pending: BTreeMap<u64, BTreeMap<VolumeId, PendingMember>>,
    /// The group ID and the volume of each snapshot that has a [`GroupMembership`].
    #[n(1)]
    links: BTreeSet<(u64, VolumeId)>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, Encode, Decode)]
struct PendingMember {
    #[n(0)]
    snapshot_id: SnapshotId,
    #[n(1)]
    command: SnapshotCommand,
    #[n(2)]
    creation_report: Option<SnapshotReport>,
    /// Whether the operation in the volume's config is reported.
    #[n(3)]
    is_reported: bool,
}

impl PendingMember {
    fn is_rollback(&self) -> bool {
        self.command.kind != SnapshotCommandKind::Create
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, Encode, Decode)]
pub struct GroupMembership {
    #[n(0)]
    pub group_id: u64,
    /// At the creation.
    #[n(1)]
    pub volume_count: usize,
}

/// One volume's part of [`super::Command::StartGroupOperation`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, Encode, Decode)]
pub struct MemberCommand {
    #[n(0)]
    pub volume_id: VolumeId,
    #[n(1)]
    pub previous_operation_id: Revision,
    #[n(2)]
    pub command: SnapshotCommand,
}

fn iter_links(record: &VolumeRecord) -> impl Iterator<Item = (u64, VolumeId)> {
    record.registry.snapshots.iter().filter_map(|snapshot| Some((snapshot.group?.group_id, record.config.volume_id)))
}

impl SnapshotGroups {
    pub(super) fn index_volume(&mut self, record: &VolumeRecord) {
        self.links.extend(iter_links(record));
    }

    pub(super) fn unindex_volume(&mut self, record: &VolumeRecord) {
        for link in iter_links(record) {
            self.links.remove(&link);
        }
    }

    pub(super) fn find_pending_id(&self, volume_id: VolumeId) -> Option<u64> {
        self.pending.iter().find(|(_, members)| members.contains_key(&volume_id)).map(|(group_id, _)| *group_id)
    }
}

impl ClusterState {
    pub(crate) fn iter_pending_group_ids(&self) -> impl Iterator<Item = u64> {
        self.snapshot_groups.pending.keys().copied()
    }

    /// Returns whether the volume's operation is reported, and stays in its config only for the rest of its group.
    pub(crate) fn is_waiting_for_group(&self, volume_id: VolumeId) -> bool {
        let mut members = self.snapshot_groups.pending.values().filter_map(|members| members.get(&volume_id));
        members.any(|member| member.is_reported)
    }

    pub(crate) fn find_next_group_id(&self, group_id: u64) -> Option<u64> {
        Some(self.snapshot_groups.links.range((group_id.checked_add(1)?, VolumeId(0))..).next()?.0)
    }

    /// Returns the group's remaining snapshots, except those of deleted volumes, by volume name.
    pub fn list_group_members(&self, group_id: u64) -> Vec<(&VolumeRecord, &SnapshotRecord)> {
        let find_member = |&(_, volume_id)| {
            let record = self.find_live_volume(volume_id)?;
            let is_member = |snapshot: &&SnapshotRecord| snapshot.group.is_some_and(|group| group.group_id == group_id);
            Some((record, record.registry.snapshots.iter().find(is_member)?))
        };
        let links = self.snapshot_groups.links.range((group_id, VolumeId(0))..=(group_id, VolumeId(u64::MAX)));
        let mut members: Vec<_> = links.filter_map(find_member).collect();
        members.sort_by_key(|(record, _)| record.config.name.get_base_name());
        members
    }
}

impl Transaction<'_> {
    /// Starts all of `members` or none.
    pub(super) fn start_group_operation(&mut self, members: &[MemberCommand]) -> Option<()> {
        let can_start = |member: &MemberCommand| {
            self.state.can_start_snapshot_operation(member.volume_id, member.previous_operation_id, &member.command)
        };
        members.iter().all(can_start).then_some(())?;
        let is_prepared_rollback = self.state.has_corrected_transitions()
            && members.iter().any(|member| member.command.kind == SnapshotCommandKind::ReversibleRollback);
        let mut creations = BTreeMap::new();
        for MemberCommand { volume_id, previous_operation_id, command } in members.iter().cloned() {
            if command.kind != SnapshotCommandKind::Create && !is_prepared_rollback {
                self.start_snapshot_operation(volume_id, previous_operation_id, &command);
                continue;
            }
            let id = self.allocate_global_id();
            let snapshot_id = SnapshotId(id);
            let action = match command.kind {
                SnapshotCommandKind::Create => SnapshotAction::CreateWithBarrier(snapshot_id),
                SnapshotCommandKind::ReversibleRollback => SnapshotAction::Create(snapshot_id),
                _ => SnapshotAction::Synchronize,
            };
            if is_prepared_rollback {
                self.state.volumes.get_mut(&volume_id)?.registry.pending = Some(command.clone());
            }
            self.publish_operation(volume_id, id, action);
            let member = PendingMember { snapshot_id, command, creation_report: None, is_reported: false };
            creations.insert(volume_id, member);
        }
        if let Some(group_id) = creations.values().map(|member| member.snapshot_id.0).min() {
            self.state.snapshot_groups.pending.insert(group_id, creations);
        }
        Some(())
    }

    fn publish_operation(&mut self, volume_id: VolumeId, id: u64, action: SnapshotAction) -> Option<()> {
        let mut record = self.copy_volume(volume_id)?;
        record.set_snapshot_operation(Revision(id), action);
        self.publish_volume(record)
    }

    /// `report` is that of the current primary, for the current operation of a member.
    pub(super) fn record_group_report(&mut self, group_id: u64, report: &SnapshotReport) -> Option<()> {
        let members = self.state.snapshot_groups.pending.get_mut(&group_id)?;
        let member = members.get_mut(&report.volume_id).filter(|member| !member.is_reported)?;
        let has_snapshot = report.snapshots.iter().any(|saved| saved.id == member.snapshot_id);
        if !has_snapshot && member.command.kind != SnapshotCommandKind::Rollback {
            self.state.volumes.get_mut(&report.volume_id)?.registry.refused_token = Some(member.command.token);
            return self.abort_group(group_id, report.volume_id, "the replicas refused the snapshot");
        }
        if !member.is_rollback() && !report.is_barrier_intact && !mutation::is_enabled(Mutation::AcceptBrokenBarrier) {
            return self.abort_group(group_id, report.volume_id, "the barrier timed out, or the primary changed");
        }
        member.is_reported = true;
        let (is_rollback, is_release) = (member.is_rollback(), member.creation_report.is_some());
        member.creation_report.get_or_insert_with(|| report.clone());
        if members.values().any(|member| !member.is_reported) {
            return Some(());
        }
        if is_rollback {
            return self.commit_rollback(group_id);
        }
        if is_release {
            return self.commit_group(group_id);
        }
        members.values_mut().for_each(|member| member.is_reported = false);
        for (volume_id, snapshot_id) in Vec::from_iter(members.iter().map(|(id, member)| (*id, member.snapshot_id))) {
            let id = self.allocate_id();
            self.publish_operation(volume_id, id, SnapshotAction::ReleaseBarrier(snapshot_id));
        }
        Some(())
    }

    fn commit_group(&mut self, group_id: u64) -> Option<()> {
        let members = self.state.snapshot_groups.pending.remove(&group_id)?;
        let group = Some(GroupMembership { group_id, volume_count: members.len() });
        for (volume_id, PendingMember { snapshot_id, command, creation_report, .. }) in members {
            let mut record = self.copy_volume(volume_id).expect("the deletion of a member aborts its group");
            let report = creation_report.expect("a release follows the reports of all creations");
            record.registry.pending = Some(command);
            self.register_snapshots(record, SnapshotAction::Create(snapshot_id), &report, group);
        }
        Some(())
    }

    fn commit_rollback(&mut self, group_id: u64) -> Option<()> {
        for (volume_id, member) in self.state.snapshot_groups.pending.remove(&group_id)? {
            let record = self.copy_volume(volume_id).expect("the deletion of a member aborts its group");
            let report = member.creation_report.expect("all members have reported");
            if member.command.kind == SnapshotCommandKind::ReversibleRollback {
                self.register_snapshots(record, SnapshotAction::Create(member.snapshot_id), &report, None);
            } else {
                let target = record.get_snapshot(&member.command.snapshot_name).expect("no other operation has run");
                let id = self.allocate_id();
                self.publish_operation(volume_id, id, SnapshotAction::Rollback(target.id));
            }
        }
        Some(())
    }

    pub(super) fn abort_late_group(&mut self, group_id: u64) -> Option<()> {
        let mut members = self.state.snapshot_groups.pending.get(&group_id)?.iter();
        let (&volume_id, _) = members.find(|(_, member)| !member.is_reported)?;
        self.abort_group(group_id, volume_id, "the primary has not answered")
    }

    /// Aborts each group with a member that this command has deleted, or whose operation it has replaced.
    pub(super) fn abort_interrupted_groups(&mut self) {
        for index in 0..self.applied.changes.len() {
            let volume_id = self.applied.changes[index].volume_id;
            let Some(group_id) = self.state.snapshot_groups.find_pending_id(volume_id) else { continue };
            let is_rollback = self.state.snapshot_groups.pending[&group_id][&volume_id].is_rollback();
            let is_running = |record: &VolumeRecord| match is_rollback {
                true => record.has_pending_rollback(),
                false => record.find_barrier_snapshot().is_some(),
            };
            if !self.state.find_live_volume(volume_id).is_some_and(is_running) {
                self.abort_group(group_id, volume_id, "a volume was deleted or recovered by force");
            }
        }
    }

    fn abort_group(&mut self, group_id: u64, failed_id: VolumeId, cause: &str) -> Option<()> {
        let members = self.state.snapshot_groups.pending.remove(&group_id)?;
        let volume = self.state.find_live_volume(failed_id).map(|record| record.config.name.to_string());
        let detail = format!("snapshot={}: {cause}", members[&failed_id].command.snapshot_name);
        self.log_event(EventKind::SnapshotGroupAborted, volume.as_deref(), None, detail);
        for (volume_id, member) in members {
            if let Some(record) = self.state.volumes.get_mut(&volume_id).filter(|_| member.is_rollback()) {
                record.registry.pending = None;
            }
            let id = self.allocate_id();
            self.publish_operation(volume_id, id, SnapshotAction::Delete(member.snapshot_id));
        }
        Some(())
    }
}
