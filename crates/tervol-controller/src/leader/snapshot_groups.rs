//! The steps of requests for snapshot groups, their listing, and the timeout of a creation.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Bound::{Excluded, Unbounded};

use tervol_protocol::{ClusterVersion, Timestamp};

use super::admin::Step;
use super::context::LeaderContext;
use super::placement::is_overcommitted;
use super::snapshots::{CloneGoal, SnapshotGoal, abandon_stalled_clone, describe_snapshot, place_clone};
use super::view::ClusterView;
use super::{AdminReply, StatusReader};
use crate::state::{
    CloneCommand, ImportCompletion, ImportProgress, MemberCommand, SnapshotCommand, SnapshotCommandKind, validate_name,
};
use crate::{ClusterState, Command, SnapshotRecord, VolumeRecord};
use tervol_api::{
    ApiError, EXACT_INTEGER_LIMIT, FinishedImport, GroupMemberStatus, MAX_GROUP_PAGE_SIZE, MAX_GROUP_VOLUME_COUNT,
    SnapshotGroupQuery, SnapshotGroupStatus,
};

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum GroupRequest {
    /// Answered by `SnapshotGroup`. The snapshots get consecutive content IDs.
    Create {
        name: String,
        volumes: Vec<String>,
        first_content_id: u64,
    },
    Delete {
        group_id: u64,
    },
    Rollback {
        group_id: u64,
        is_purged: bool,
    },
    /// `names` maps each volume of the group to its clone.
    Clone {
        group_id: u64,
        names: BTreeMap<String, String>,
    },
    /// Completes the volumes of a restored backup.
    FinishImports(Vec<FinishedImport>),
}

pub(super) enum GroupGoal {
    /// By volume name.
    Snapshots(Vec<(String, SnapshotGoal)>),
    /// By the name of the clone.
    Clones { goals: Vec<(String, CloneGoal)>, token: u64 },
    /// By volume name.
    Imports(Vec<(String, ImportCompletion)>),
}

fn validate_volume_names<'a>(names: impl ExactSizeIterator<Item = &'a String>) -> Result<(), ApiError> {
    let volume_count = names.len();
    if !(1..=MAX_GROUP_VOLUME_COUNT).contains(&volume_count) {
        let reason = format!("a group has 1 to {MAX_GROUP_VOLUME_COUNT} volumes, but volume_count={volume_count}");
        return Err(ApiError::MalformedRequest { reason });
    }
    let mut unique_names = BTreeSet::new();
    for name in names {
        validate_name(name)?;
        if !unique_names.insert(name) {
            return Err(ApiError::MalformedRequest { reason: format!("volume {name:?} is named twice") });
        }
    }
    Ok(())
}

fn get_volume<'a>(state: &'a ClusterState, name: &str) -> Result<&'a VolumeRecord, ApiError> {
    let build_error = || state.validate_absence(name).err().unwrap_or(ApiError::UnknownVolume { name: name.into() });
    state.find_volume(name).ok_or_else(build_error)
}

fn list_complete_members(
    state: &ClusterState,
    group_id: u64,
) -> Result<Vec<(&VolumeRecord, &SnapshotRecord)>, ApiError> {
    state.validate_group_resolved(group_id)?;
    let members = state.list_group_members(group_id);
    let (_, snapshot) = members.first().ok_or(ApiError::UnknownSnapshotGroup { group_id })?;
    let missing_count = snapshot.group.map_or(0, |group| group.volume_count - members.len());
    if missing_count > 0 {
        return Err(ApiError::SnapshotGroupIncomplete { name: snapshot.name.clone(), missing_count });
    }
    Ok(members)
}

impl GroupGoal {
    /// Returns the goal and the group's name.
    pub fn resolve_request(
        cluster: ClusterView,
        request: GroupRequest,
        token: u64,
    ) -> Result<(Self, String), ApiError> {
        let state = cluster.state;
        state.require_version(ClusterVersion::SNAPSHOT_GROUPS, "group snapshots")?;
        let build_goal = |record: &VolumeRecord, kind, name: &str, content_id| {
            let command = SnapshotCommand { kind, snapshot_name: name.into(), content_id, token };
            (record.config.name.to_string(), SnapshotGoal::new(cluster, record, command))
        };
        let build_change = |members: Vec<(_, &SnapshotRecord)>, kind| {
            let goals = members.iter().map(|&(record, snapshot)| build_goal(record, kind, &snapshot.name, None));
            let name = members.first().map(|(_, snapshot)| snapshot.name.clone());
            Ok((Self::Snapshots(goals.collect()), name.unwrap_or_default()))
        };
        match request {
            GroupRequest::Create { name, volumes, first_content_id } => {
                validate_volume_names(volumes.iter())?;
                let goals = volumes.into_iter().zip(first_content_id..).map(|(volume, content_id)| {
                    let record = get_volume(state, &volume)?;
                    Ok(build_goal(record, SnapshotCommandKind::Create, &name, Some(content_id % EXACT_INTEGER_LIMIT)))
                });
                Ok((Self::Snapshots(goals.collect::<Result<_, _>>()?), name))
            }
            GroupRequest::FinishImports(imports) => {
                state.require_version(ClusterVersion::CORRECTED_TRANSITIONS, "completions of several imports")?;
                validate_volume_names(imports.iter().map(|import| &import.volume))?;
                let completions =
                    imports.into_iter().map(|FinishedImport { volume, import_token, attachment_generation }| {
                        let record =
                            state.find_volume(&volume).ok_or(ApiError::UnknownVolume { name: volume.clone() })?;
                        Ok((
                            volume,
                            ImportCompletion {
                                volume_id: record.config.volume_id,
                                import_token,
                                attachment_generation,
                            },
                        ))
                    });
                Ok((Self::Imports(completions.collect::<Result<_, _>>()?), String::new()))
            }
            GroupRequest::Delete { group_id } => {
                build_change(state.list_group_members(group_id), SnapshotCommandKind::Delete)
            }
            GroupRequest::Rollback { group_id, is_purged } => {
                build_change(list_complete_members(state, group_id)?, SnapshotCommandKind::select_rollback(is_purged))
            }
            GroupRequest::Clone { group_id, names } => {
                let members = list_complete_members(state, group_id)?;
                let volumes: Vec<_> = members.iter().map(|(record, _)| record.config.name.to_string()).collect();
                if names.keys().ne(&volumes) {
                    return Err(ApiError::MalformedRequest { reason: format!("names must have the keys {volumes:?}") });
                }
                validate_volume_names(names.values())?;
                let name = &members[0].1.name;
                let goals =
                    names.into_iter().map(|(source, clone)| (clone, CloneGoal::new(cluster, source, name.clone())));
                Ok((Self::Clones { goals: goals.collect(), token }, name.clone()))
            }
        }
    }

    pub fn describe_condition(&self, name: &str) -> String {
        match self {
            Self::Snapshots(goals) => {
                let volumes: Vec<_> = goals.iter().map(|(volume, _)| volume).collect();
                format!("the operation on snapshot group {name:?}, which needs all of {volumes:?} to be available")
            }
            Self::Imports(_) => "the completion of the imports".into(),
            Self::Clones { .. } => format!("the first primaries of the clones of snapshot group {name:?}"),
        }
    }

    /// Combines the steps of the members, so that one command starts all of them.
    pub fn choose_step(&self, cluster: ClusterView) -> Result<Step, ApiError> {
        match self {
            Self::Snapshots(goals) => choose_snapshot_step(cluster, goals),
            Self::Clones { goals, token } => choose_clone_step(cluster, goals, *token),
            Self::Imports(completions) => choose_completion_step(cluster.state, completions),
        }
    }
}

fn choose_completion_step(state: &ClusterState, completions: &[(String, ImportCompletion)]) -> Result<Step, ApiError> {
    let check_import = |(name, completion): &(String, ImportCompletion)| {
        let record =
            state.find_live_volume(completion.volume_id).ok_or(ApiError::UnknownVolume { name: name.clone() })?;
        state
            .validate_mirrored_update(completion.volume_id, &crate::VolumeUpdate::Import(completion.build_command()))?;
        state.check_import_command(record, &completion.build_command())
    };
    let progress = completions.iter().map(check_import).collect::<Result<Vec<_>, _>>()?;
    Ok(if progress.contains(&ImportProgress::Waiting) {
        Step::Wait
    } else if progress.contains(&ImportProgress::Ready) {
        Step::Propose(
            Command::FinishImports(completions.iter().map(|(_, completion)| *completion).collect()),
            Vec::new(),
        )
    } else {
        Step::Finish(AdminReply::Done)
    })
}

fn choose_snapshot_step(cluster: ClusterView, goals: &[(String, SnapshotGoal)]) -> Result<Step, ApiError> {
    // All members record a creation in one command, so a volume without the token has replaced one, or has forgotten it.
    let is_completed = |(_, goal): &(_, SnapshotGoal)| {
        cluster
            .state
            .find_live_volume(goal.volume_id)
            .is_some_and(|record| record.registry.has_completed(goal.command.token))
    };
    if let Some((_, goal)) = goals.iter().find(|member| is_completed(member))
        && goal.command.kind == SnapshotCommandKind::Create
        && !goals.iter().all(is_completed)
    {
        return Err(ApiError::ResultDeleted { name: goal.command.snapshot_name.clone() });
    }
    let (mut members, mut is_waiting, mut group) = (Vec::new(), false, None);
    for (volume, goal) in goals {
        match goal.choose_step(cluster.now, cluster.state, volume)? {
            Step::Propose(Command::StartSnapshotOperation { volume_id, previous_operation_id, command }, _) => {
                // The other volumes would wait at their barriers, or be rolled back long before this one.
                let view = cluster.build_view(&cluster.state.get_volumes()[&volume_id]);
                is_waiting |= command.kind != SnapshotCommandKind::Delete && !view.is_primary_online();
                members.push(MemberCommand { volume_id, previous_operation_id, command });
            }
            Step::Finish(AdminReply::Snapshot(status)) => {
                group = cluster.state.get_volumes()[&goal.volume_id].get_snapshot(&status.name)?.group;
            }
            Step::Finish(_) => {}
            _ => is_waiting = true,
        }
    }
    Ok(if is_waiting {
        Step::Wait
    } else if members.is_empty() {
        let status = group.and_then(|group| describe_group(cluster, group.group_id, &[]));
        Step::Finish(status.map_or(AdminReply::Done, AdminReply::SnapshotGroup))
    } else {
        Step::Propose(Command::StartGroupOperation(members), Vec::new())
    })
}

fn choose_clone_step(cluster: ClusterView, goals: &[(String, CloneGoal)], token: u64) -> Result<Step, ApiError> {
    let (mut commands, mut reservations, mut is_waiting) = (Vec::new(), Vec::new(), false);
    let (mut blocked_commands, mut blocked_creation) = (Vec::new(), None);
    for (name, goal) in goals {
        match super::admin::choose_creation_step(cluster, name, &goal.pool, token, || {
            place_clone(cluster, goal, name, token)
        })? {
            Step::Propose(Command::CloneVolume(command), member_reservations) => {
                commands.push(command);
                reservations.extend(member_reservations);
            }
            Step::FinishWithVolume(_) => {}
            Step::WaitForPurge(Command::CloneVolume(command), creation) => {
                blocked_commands.push(command);
                (is_waiting, blocked_creation) = (true, Some(creation));
            }
            _ if let Some(command) = abandon_stalled_clone(cluster, goal, name, token) => {
                return Ok(Step::Propose(command, Vec::new()));
            }
            _ => is_waiting = true,
        }
    }
    // An abandoned clone must not wait for the primaries of its siblings, because the request may end meanwhile.
    let has_started = goals.iter().any(|(name, _)| cluster.state.find_volume(name).is_some());
    Ok(if is_waiting && (commands.is_empty() || !has_started) {
        commands.extend(blocked_commands);
        blocked_creation.map_or(Step::Wait, |creation| Step::WaitForPurge(Command::CloneGroup(commands), creation))
    } else if commands.is_empty() {
        Step::Finish(AdminReply::Done)
    } else {
        validate_provisioning(cluster, &commands)?;
        Step::Propose(Command::CloneGroup(commands), reservations)
    })
}

/// The placement of each clone has counted only its own size.
fn validate_provisioning(cluster: ClusterView, commands: &[CloneCommand]) -> Result<(), ApiError> {
    let mut added_bytes = BTreeMap::new();
    for CloneCommand { name, origin, servers, .. } in commands {
        let snapshots = &cluster.state.get_volumes()[&origin.volume_id].registry.snapshots;
        let snapshot =
            snapshots.iter().find(|snapshot| snapshot.id == origin.snapshot_id).expect("the clone is placed");
        for &server_id in servers {
            let total_bytes = added_bytes.entry(server_id).or_insert(0);
            *total_bytes += snapshot.size_bytes;
            if is_overcommitted(cluster.state, cluster.servers, server_id, *total_bytes) {
                let server = cluster.state.get_server_name(server_id);
                let reason =
                    format!("with the group's other clones, server {server:?} would exceed max_provisioned_percent");
                return Err(ApiError::PlacementImpossible { name: name.clone(), reason });
            }
        }
    }
    Ok(())
}

/// `unresolved_members` are those whose volumes a controller recovery has not reconstructed yet.
fn describe_group(
    cluster: ClusterView,
    group_id: u64,
    unresolved_members: &[(&VolumeRecord, &SnapshotRecord)],
) -> Option<SnapshotGroupStatus> {
    let mut members = cluster.state.list_group_members(group_id);
    members.extend(unresolved_members);
    members.sort_by_key(|(record, _)| record.config.name.get_base_name());
    let find_space = |volume_id| cluster.build_view(cluster.state.get_volumes().get(&volume_id)?).find_space();
    let describe_member = |&(record, snapshot): &(&VolumeRecord, _)| GroupMemberStatus {
        volume: record.config.name.to_string(),
        volume_id: record.config.volume_id,
        snapshot: describe_snapshot(snapshot, find_space(record.config.volume_id)),
    };
    let (_, snapshot) = members.first()?;
    Some(SnapshotGroupStatus {
        group_id,
        name: snapshot.name.clone(),
        unix_milliseconds: snapshot.unix_milliseconds,
        is_complete: snapshot.group?.volume_count == members.len(),
        members: members.iter().map(describe_member).collect(),
    })
}

impl StatusReader<'_> {
    pub fn list_snapshot_groups(&self, query: &SnapshotGroupQuery) -> Result<Vec<SnapshotGroupStatus>, ApiError> {
        let state = self.state;
        let record = query.volume.as_ref().map(|name| get_volume(state, name)).transpose()?;
        let mut unresolved_groups = BTreeMap::<_, Vec<_>>::new();
        for (group_id, member) in state.iter_unresolved_group_members().filter(|(_, (record, _))| !record.is_deleted())
        {
            unresolved_groups.entry(group_id).or_default().push(member);
        }
        let find_next_id = |previous_id: &u64| match record {
            Some(record) => {
                let groups = record.registry.snapshots.iter().filter_map(|snapshot| snapshot.group);
                groups.map(|group| group.group_id).filter(|group_id| group_id > previous_id).min()
            }
            None => {
                let unresolved_id =
                    unresolved_groups.range((Excluded(previous_id), Unbounded)).next().map(|(id, _)| *id);
                state.find_next_group_id(*previous_id).into_iter().chain(unresolved_id).min()
            }
        };
        let group_ids = std::iter::successors(find_next_id(&query.after), find_next_id)
            .filter(|group_id| self.tenant.is_none_or(|tenant| state.is_group_owned_by(*group_id, tenant)));
        let groups = group_ids.filter_map(|group_id| {
            let unresolved_members = unresolved_groups.get(&group_id).map_or(&[][..], Vec::as_slice);
            describe_group(self.leader.observe_cluster(self.now, state), group_id, unresolved_members)
        });
        Ok(groups.take(MAX_GROUP_PAGE_SIZE).collect())
    }
}

/// Aborts a group that a volume has not answered. It blocks the others' snapshot operations, and a rollback their clients too.
#[derive(Default)]
pub(super) struct GroupTimer {
    deadlines: BTreeMap<u64, Timestamp>,
}

impl GroupTimer {
    pub fn run_due_work(&mut self, context: &mut LeaderContext) -> Option<Timestamp> {
        let previous_deadlines = std::mem::take(&mut self.deadlines);
        for group_id in context.state.iter_pending_group_ids() {
            let mut deadline = previous_deadlines.get(&group_id).copied();
            if deadline.take_if(|deadline| *deadline <= context.now).is_some() {
                context.outbox.propose(Command::AbortSnapshotGroup { group_id });
            }
            self.deadlines.insert(group_id, deadline.unwrap_or(context.now + context.timeouts.snapshot_group));
        }
        self.deadlines.values().min().copied()
    }
}
