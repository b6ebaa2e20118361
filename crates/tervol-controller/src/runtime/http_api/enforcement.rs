//! A request that takes access from a node or an NBD client succeeds only once the nodes that serve it enforce that.

use std::cell::LazyCell;
use std::collections::BTreeSet;

use tervol_protocol::{GatewayId, NodeId, ServerId, VolumeId, matches_volume_pattern};

use super::Context;
use crate::leader::{AccessKind, EndedAccess};
use crate::{ClusterState, VolumeRecord};
use tervol_api::{ApiError, DeletionTarget};

const UNREPORTED_SERVERS: &str = "any server that the controller recovery has left out (stop those, and run `tervol recovery finish --omit-unreported`)";

/// The access that a request removes. It waits for every end of such access, whichever command has caused that.
pub(super) enum AccessScope {
    /// The attachments of a volume.
    Volume(VolumeId),
    /// What the gateway had through `pattern`, and no other grant covers.
    Grant {
        gateway_id: GatewayId,
        pattern: String,
    },
    Gateway(GatewayId),
    /// What a client could use through a gateway that lacks `AffectedVolumes::revocation_version`.
    NbdClient,
}

impl AccessScope {
    fn covers_access(&self, state: &ClusterState, access: &EndedAccess, lacks_revocation: bool) -> bool {
        let EndedAccess { volume_name, kind, .. } = access;
        match self {
            Self::Volume(volume_id) => access.volume_id == *volume_id && *kind == AccessKind::Attachment,
            Self::Grant { gateway_id, pattern } => {
                access.gateway_id.is_none_or(|id| id == *gateway_id)
                    && matches_volume_pattern(pattern, volume_name)
                    && !state.is_granted(*gateway_id, volume_name)
            }
            Self::Gateway(gateway_id) => access.gateway_id.is_none_or(|id| id == *gateway_id),
            Self::NbdClient => lacks_revocation && *kind != AccessKind::DetachedAttachment,
        }
    }
}

/// The volumes, by name, whose servers must confirm a committed change.
#[derive(Default)]
pub(super) struct AffectedVolumes {
    pub scope: Option<AccessScope>,
    /// The primary enforces the end of an attachment.
    pub attached: Vec<String>,
    /// Every replica serves snapshots.
    pub with_snapshot_reader: Vec<String>,
    /// A replica that gets an import's writes without its mark would count as complete.
    pub with_started_import: Vec<String>,
    /// A controller recovery may leave out one server.
    pub with_ended_import: Vec<String>,
    /// Its primary confirms its snapshots to a gateway that is cut off from the controllers.
    pub deleted: Option<DeletedVolume>,
    /// The servers and gateways that enforce a revocation, whatever their volumes.
    pub node_ids: BTreeSet<NodeId>,
    /// The Raft node IDs of the followers that enforce the revocation of a controller.
    pub member_ids: BTreeSet<u64>,
    /// The version of the revocations that each of these nodes must acknowledge.
    pub revocation_version: u64,
    /// Whether the request has changed nothing, and waits only because an earlier one may have.
    pub is_change_unknown: bool,
    /// Whether the state may lack affected volumes and nodes. None of those can confirm the change, so the request times out.
    pub is_incomplete: bool,
}

pub(super) struct DeletedVolume {
    name: String,
    volume_id: Option<VolumeId>,
    server_ids: Vec<ServerId>,
    /// Whether the state knows of the volume.
    pub has_record: bool,
}

impl DeletedVolume {
    /// `state` precedes this attempt of the deletion. Returns `None` if the volume has no snapshot.
    pub fn describe_volume(state: &ClusterState, name: &str, target: DeletionTarget) -> Option<Self> {
        let record = state.find_volume(name).filter(|record| target.may_delete_volume(record.config.volume_id));
        let is_requested = |id: VolumeId| target == DeletionTarget::LastDeleted || target.may_delete_volume(id);
        let purged = state
            .iter_purged_volumes()
            .find(|purged| !purged.lacks_snapshots && purged.name == name && is_requested(purged.volume_id));
        let find_retained_record = || {
            let records = state.iter_retained_items(0).map(|item| item.record);
            records
                .filter(|record| is_requested(record.config.volume_id))
                .filter(|record| {
                    purged.is_none_or(|purged| purged.volume_id.get_revision() < record.config.volume_id.get_revision())
                })
                .filter(|record| record.config.name.find_former_name() == Some(name))
                .last()
        };
        let Some(record) = record.or_else(find_retained_record) else {
            // An earlier attempt has purged the volume. Without a record of that, its servers are unknown.
            return Some(Self {
                name: name.into(),
                volume_id: purged.map(|purged| purged.volume_id).or(target.find_volume_id()),
                server_ids: purged
                    .map_or_else(|| state.get_servers().keys().copied().collect(), |purged| purged.server_ids.clone()),
                has_record: purged.is_some(),
            });
        };
        let server_ids = record.config.iter_locations().map(|location| location.server_id).collect();
        let volume = Self { name: name.into(), volume_id: Some(record.config.volume_id), server_ids, has_record: true };
        (!record.registry.snapshots.is_empty()).then_some(volume)
    }
}

impl AffectedVolumes {
    /// `change` names it in the error.
    pub async fn wait_for_enforcement(mut self, context: &Context, change: &str) -> Result<(), ApiError> {
        let commit_time = context.shared.lock().1;
        let revocation_version = self.revocation_version;
        let lacks_revocation = |node_id| context.credentials.get_acknowledged_version(node_id) < revocation_version;
        // It is listed once, so that later changes cannot prolong the wait.
        let mut ended_access = match &self.scope {
            Some(scope) => {
                let (locked, now) = context.shared.lock();
                let volume_id = if let AccessScope::Volume(volume_id) = scope { Some(*volume_id) } else { None };
                locked.core.read_status(now)?.list_unenforced_access(volume_id)
            }
            None => Vec::new(),
        };
        loop {
            self.remove_current_members(context).await;
            {
                let (locked, now) = context.shared.lock();
                if let Ok(reader) = locked.core.read_status(now) {
                    let list_stale_ids = |name: &str| reader.list_stale_servers(name, commit_time, lacks_revocation);
                    self.attached.retain(|name| !reader.is_config_delivered(name, &list_stale_ids(name)));
                    self.deleted.take_if(|volume| {
                        reader.is_deletion_delivered(volume.volume_id, &volume.server_ids, commit_time)
                    });
                    self.with_snapshot_reader.retain(|name| !list_stale_ids(name).is_empty());
                    self.with_started_import
                        .retain(|name| !reader.is_config_on_all_followers(name, &list_stale_ids(name)));
                    self.with_ended_import.retain(|name| !reader.is_config_redundant(name, &list_stale_ids(name)));
                    let is_stale = |gateway_id| lacks_revocation(NodeId::Gateway(gateway_id));
                    let is_any_stale =
                        LazyCell::new(|| locked.core.get_state().list_known_gateways().into_iter().any(is_stale));
                    ended_access.retain(|access| {
                        let lacks_revocation = access.gateway_id.map_or_else(|| *is_any_stale, is_stale);
                        let is_covered = |scope: &AccessScope| {
                            scope.covers_access(locked.core.get_state(), access, lacks_revocation)
                        };
                        self.scope.as_ref().is_some_and(is_covered) && !reader.is_end_enforced(access)
                    });
                }
                self.node_ids.retain(|node_id| lacks_revocation(*node_id));
                let nodes = self.describe_pending_nodes(context, locked.core.get_state());
                let describe_replicas = |access| describe_enforcing_replicas(locked.core.get_state(), access);
                let nodes = nodes.or_else(|| ended_access.first().map(describe_replicas));
                let Some(nodes) = nodes.or_else(|| self.is_incomplete.then(|| UNREPORTED_SERVERS.into())) else {
                    return Ok(());
                };
                if !locked.core.is_leading() {
                    // The retry waits at the next leader.
                    return Err(ApiError::NotLeader);
                }
                if now - commit_time >= context.timeouts.admin_operation / 2 {
                    let clause =
                        if self.is_change_unknown { "if an earlier request has stored one" } else { "which is stored" };
                    let condition = format!("{nodes} to enforce the {change}, {clause}");
                    return Err(ApiError::Timeout { condition });
                }
            }
            tokio::time::sleep(context.timeouts.report_poll_interval).await;
        }
    }

    /// Removes the `member_ids` that have `revocation_version`, up to the first that does not confirm it.
    async fn remove_current_members(&mut self, context: &Context) {
        while let Some(&member_id) = self.member_ids.first()
            && let Ok(version) = context.peers.call::<u64>(member_id, "revocation-version", &()).await
            && version >= self.revocation_version
        {
            self.member_ids.remove(&member_id);
        }
    }

    /// Returns `None` if all nodes have confirmed the change.
    fn describe_pending_nodes(&self, context: &Context, state: &ClusterState) -> Option<String> {
        let describe_node = |node_id: &NodeId| match *node_id {
            NodeId::Server(id) => format!("server={}", state.get_server_name(id)),
            NodeId::Gateway(id) => {
                state.find_gateway_name(id).map_or_else(|| format!("gateway_id={id}"), |name| format!("gateway={name}"))
            }
            _ => format!("node_id={node_id:?}"),
        };
        (self.attached.first().map(|name| format!("the primary of volume={name}")))
            .or_else(|| self.deleted.as_ref().map(|volume| format!("the replicas of volume={}", volume.name)))
            .or_else(|| self.with_snapshot_reader.first().map(|name| format!("all replicas of volume={name}")))
            .or_else(|| self.with_started_import.first().map(|name| format!("all members of volume={name}")))
            .or_else(|| self.with_ended_import.first().map(|name| format!("two members of volume={name}")))
            .or_else(|| self.node_ids.first().map(describe_node))
            .or_else(|| self.member_ids.first().map(|id| format!("controller={}", context.members.get_name(*id))))
    }
}

fn describe_enforcing_replicas(state: &ClusterState, access: &EndedAccess) -> String {
    if state.is_volume_unresolved(access.volume_id) {
        return format!("the servers of volume={} (see `tervol recovery status`)", access.volume_name);
    }
    let replicas = if access.kind == AccessKind::SnapshotReader { "all replicas" } else { "the primary" };
    format!("{replicas} of volume={}", access.volume_name)
}

pub(super) fn list_volume_names(state: &ClusterState, is_match: impl Fn(&VolumeRecord) -> bool) -> Vec<String> {
    state
        .iter_volumes_after("")
        .filter(|record| is_match(record))
        .map(|record| record.config.name.to_string())
        .collect()
}

/// A fence counts too, so that the primary also refuses the connections of a gateway that the same revocation has fenced.
pub(super) fn may_be_attached(record: &VolumeRecord, gateway_id: GatewayId) -> bool {
    let holder_ids = record.config.iter_attachments().map(|attachment| attachment.gateway_id);
    holder_ids.chain(record.fences.iter_gateways()).any(|id| id == gateway_id)
}
