//! Tenants, and the quotas that every command must keep.

use std::collections::{BTreeMap, BTreeSet};

use tervol_api::{ApiError, EventKind, MirrorStep, TenantQuota, TenantStatus, TenantUsage, find_tenant_name};
use tervol_protocol::{PoolName, SnapshotAction};

use super::{
    ClusterState, Command, ImportStep, SnapshotCommand, SnapshotCommandKind, Transaction, VolumeRecord, VolumeUpdate,
};

const ONE_SNAPSHOT: TenantUsage = TenantUsage { provisioned_bytes: 0, volume_count: 0, snapshot_count: 1 };

/// What a command adds to the owner of the volume `name`.
struct Addition<'a> {
    name: &'a str,
    usage: TenantUsage,
    /// Each of `pools` gets `pool_bytes`.
    pools: BTreeSet<&'a PoolName>,
    pool_bytes: u64,
}

impl<'a> Addition<'a> {
    fn new(name: &'a str, usage: TenantUsage, pools: BTreeSet<&'a PoolName>) -> Self {
        Self { name, usage, pools, pool_bytes: usage.provisioned_bytes }
    }
}

fn adds_snapshot(command: &SnapshotCommand) -> bool {
    matches!(command.kind, SnapshotCommandKind::Create | SnapshotCommandKind::ReversibleRollback)
}

impl VolumeRecord {
    /// Whether an import holds room for the snapshot that ends it: its own, or the hidden one of a rollback.
    fn has_reserved_snapshot(&self) -> bool {
        let is_used = self.registry.pending.as_ref().is_some_and(|command| command.kind == SnapshotCommandKind::Create);
        self.import_token.is_some() && self.import_token == self.registry.reserving_import_token && !is_used
    }

    /// Includes a pending resize, a pending snapshot and that of a running import.
    fn compute_usage(&self, state: &ClusterState) -> TenantUsage {
        // The second operation of a reversible rollback follows the registration of its hidden snapshot.
        let is_registered = state.has_corrected_transitions()
            && self
                .config
                .snapshot_operation
                .is_some_and(|operation| matches!(operation.action, SnapshotAction::Rollback(_)));
        let has_pending_snapshot = self.registry.pending.as_ref().is_some_and(adds_snapshot) && !is_registered
            || state.has_corrected_transitions() && self.find_barrier_snapshot().is_some();
        TenantUsage {
            provisioned_bytes: self.config.get_target_size_bytes(),
            volume_count: 1,
            snapshot_count: self.registry.snapshots.len() as u64
                + u64::from(has_pending_snapshot)
                + u64::from(self.has_reserved_snapshot()),
        }
    }

    /// A deleted volume keeps its owner.
    pub(crate) fn is_owned_by(&self, tenant: &str) -> bool {
        find_tenant_name(self.config.name.get_base_name()) == Some(tenant)
    }
}

impl ClusterState {
    pub(crate) fn find_tenant_quota(&self, tenant: &str) -> Option<TenantQuota> {
        self.tenants.get(tenant).cloned()
    }

    pub(crate) fn iter_tenant_names(&self) -> impl Iterator<Item = &str> {
        self.tenants.keys().map(String::as_str)
    }

    /// Returns the live volumes, in name order.
    pub(crate) fn iter_tenant_volumes(&self, tenant: &str) -> impl Iterator<Item = &VolumeRecord> {
        let entries = self.volume_ids_by_name.range(format!("{tenant}.")..);
        entries.map(|(_, volume_id)| &self.volumes[volume_id]).take_while(move |record| record.is_owned_by(tenant))
    }

    /// Returns whether the group has a member, and `tenant` owns all of them.
    pub(crate) fn is_group_owned_by(&self, group_id: u64, tenant: &str) -> bool {
        let mut members = self.list_group_members(group_id);
        members
            .extend(self.iter_unresolved_group_members().filter(|(id, _)| *id == group_id).map(|(_, member)| member));
        !members.is_empty() && members.iter().all(|(record, _)| record.is_owned_by(tenant))
    }

    /// Returns the tenant `name`, or without it all tenants.
    pub fn describe_tenants(&self, name: Option<&str>) -> Vec<TenantStatus> {
        let mut tenants = BTreeMap::new();
        let add_volume = |tenant: &mut TenantStatus, record: &VolumeRecord| {
            let usage = record.compute_usage(self);
            tenant.usage += usage;
            for pool in self.collect_occupied_pools(&record.config) {
                *tenant.provisioned_bytes_by_pool.entry(pool.clone()).or_default() += usage.provisioned_bytes;
            }
        };
        for (name, quota) in self.tenants.iter().filter(|(other, _)| name.is_none_or(|name| name == *other)) {
            let mut tenant = TenantStatus {
                name: name.clone(),
                quota: quota.clone(),
                usage: TenantUsage::default(),
                provisioned_bytes_by_pool: BTreeMap::new(),
            };
            self.iter_tenant_volumes(name).for_each(|record| add_volume(&mut tenant, record));
            tenants.insert(Some(name.as_str()), tenant);
        }
        for item in self.iter_retained_items(0).filter(|item| item.snapshot.is_none()) {
            if let Some(tenant) = tenants.get_mut(&find_tenant_name(item.record.config.name.get_base_name())) {
                add_volume(tenant, item.record);
            }
        }
        tenants.into_values().collect()
    }

    fn list_additions<'a>(&'a self, command: &'a Command) -> Vec<Option<Addition<'a>>> {
        let add_volume = |name: &'a String, provisioned_bytes, pool: &'a PoolName| {
            let usage = TenantUsage { provisioned_bytes, volume_count: 1, snapshot_count: 0 };
            Some(Addition::new(name, usage, [pool].into()))
        };
        let add_clone = |clone: &'a super::CloneCommand| {
            let source = self.volumes.get(&clone.origin.volume_id)?;
            let snapshot = source.registry.snapshots.iter().find(|snapshot| snapshot.id == clone.origin.snapshot_id)?;
            add_volume(&clone.name, snapshot.size_bytes, &source.config.pool)
        };
        let add_snapshot = |volume_id, command| {
            let record = self.volumes.get(volume_id).filter(|record| !record.has_reserved_snapshot())?;
            adds_snapshot(command)
                .then(|| Addition::new(record.config.name.get_base_name(), ONE_SNAPSHOT, BTreeSet::new()))
        };
        let apply_update = |record: &'a VolumeRecord, update: &'a VolumeUpdate| {
            let name = record.config.name.get_base_name();
            let add_growth = |size_bytes: u64, snapshot_count| TenantUsage {
                provisioned_bytes: size_bytes.saturating_sub(record.config.get_target_size_bytes()),
                volume_count: 0,
                snapshot_count,
            };
            let usage = match update {
                VolumeUpdate::SetPool(pool) if !self.collect_occupied_pools(&record.config).contains(pool) => {
                    let pool_bytes = record.config.get_target_size_bytes();
                    return Some(Addition { name, usage: TenantUsage::default(), pools: [pool].into(), pool_bytes });
                }
                VolumeUpdate::Resize { size_bytes } => add_growth(*size_bytes, 0),
                VolumeUpdate::Import(import) => match &import.step {
                    // An import needs room for its own snapshot, and for the hidden one of its rollback.
                    ImportStep::Start(request) if self.has_corrected_transitions() => {
                        let has_rollback = request.should_roll_back && request.base_snapshot_id.is_some();
                        let hidden_count = u64::from(has_rollback && self.is_retention_enabled(record));
                        add_growth(request.size_bytes, u64::from(!record.has_reserved_snapshot()) + hidden_count)
                    }
                    ImportStep::Start(request) => add_growth(request.size_bytes, 0),
                    ImportStep::Finish(request) if request.snapshot.is_some() && !record.has_reserved_snapshot() => {
                        ONE_SNAPSHOT
                    }
                    _ => return None,
                },
                _ => return None,
            };
            Some(Addition::new(name, usage, self.collect_occupied_pools(&record.config)))
        };
        match command {
            Command::CreateVolume { name, size_bytes, pool, .. } => vec![add_volume(name, *size_bytes, pool)],
            Command::CloneVolume(clone) => vec![add_clone(clone)],
            Command::ChangeMirror { name, request } => {
                let MirrorStep::StartRound { size_bytes, .. } = &request.step else { return Vec::new() };
                let add_growth = |(record, size_bytes): (&'a VolumeRecord, u64)| {
                    let provisioned_bytes = size_bytes - record.config.get_target_size_bytes();
                    let usage = TenantUsage { provisioned_bytes, ..TenantUsage::default() };
                    Some(Addition::new(&record.config.name, usage, self.collect_occupied_pools(&record.config)))
                };
                self.iter_mirror_growths(name, size_bytes).map(add_growth).collect()
            }
            Command::CloneGroup(clones) => clones.iter().map(add_clone).collect(),
            Command::RestoreVolume { retention_id, name } => {
                let record = self.find_retained_item(*retention_id).map(|item| item.record);
                let is_counted =
                    |record: &VolumeRecord| find_tenant_name(name).is_some_and(|tenant| record.is_owned_by(tenant));
                vec![record.filter(|record| !is_counted(record)).map(|record| {
                    Addition::new(name, record.compute_usage(self), self.collect_occupied_pools(&record.config))
                })]
            }
            Command::StartSnapshotOperation { volume_id, command, .. } => vec![add_snapshot(volume_id, command)],
            Command::StartGroupOperation(members) => {
                members.iter().map(|member| add_snapshot(&member.volume_id, &member.command)).collect()
            }
            Command::UpdateVolume { volume_id, update, .. } => {
                vec![self.volumes.get(volume_id).and_then(|record| apply_update(record, update))]
            }
            _ => Vec::new(),
        }
    }

    /// Returns by how many snapshots `command` may exceed the quota of `tenant`. The undo of a rollback retains the content
    /// that it replaces, and each volume gets room for one.
    fn count_undo_allowance(&self, tenant: &str, command: &Command) -> u64 {
        let Command::StartSnapshotOperation { volume_id, command, .. } = command else { return 0 };
        let is_undo = self.volumes.get(volume_id).is_some_and(|VolumeRecord { registry, .. }| {
            registry
                .find_snapshot(&command.snapshot_name)
                .is_some_and(|target| registry.undo_snapshot_id == Some(target.id))
        });
        if !is_undo || !self.has_corrected_transitions() {
            return 0;
        }
        // `undo_snapshot_id` outlasts the purge of its snapshot.
        let can_undo = |VolumeRecord { registry, .. }: &&VolumeRecord| {
            registry.snapshots.iter().any(|snapshot| Some(snapshot.id) == registry.undo_snapshot_id)
        };
        self.iter_tenant_volumes(tenant).filter(can_undo).count() as u64
    }

    /// Refuses a command that raises a tenant's use of a resource above its quota, whoever has requested it.
    pub(crate) fn validate_quotas(&self, command: &Command) -> Result<(), ApiError> {
        let mut additions = BTreeMap::<_, (TenantUsage, BTreeMap<_, u64>)>::new();
        for Addition { name, usage, pools, pool_bytes } in self.list_additions(command).into_iter().flatten() {
            if let Some(tenant) = find_tenant_name(name).filter(|tenant| self.tenants.contains_key(*tenant)) {
                let (added, added_pool_bytes) = additions.entry(tenant).or_default();
                *added += usage;
                pools.into_iter().for_each(|pool| *added_pool_bytes.entry(pool).or_default() += pool_bytes);
            }
        }
        for (tenant, (added, added_pool_bytes)) in additions {
            let TenantStatus { quota, usage, provisioned_bytes_by_pool, .. } =
                self.describe_tenants(Some(tenant)).remove(0);
            let snapshot_count = usage.snapshot_count.saturating_sub(self.count_undo_allowance(tenant, command));
            let pool_resources = added_pool_bytes.into_iter().map(|(pool, added_bytes)| {
                let used_bytes = provisioned_bytes_by_pool.get(pool).copied().unwrap_or(0);
                let max_bytes = quota.max_provisioned_bytes_by_pool.get(pool).copied();
                (format!("provisioned_bytes_by_pool.{pool}"), used_bytes, added_bytes, max_bytes)
            });
            let resources = [
                ("provisioned_bytes", usage.provisioned_bytes, added.provisioned_bytes, quota.max_provisioned_bytes),
                ("volume_count", usage.volume_count, added.volume_count, quota.max_volume_count),
                ("snapshot_count", snapshot_count, added.snapshot_count, quota.max_snapshot_count),
            ]
            .map(|(resource, used, added, limit)| (resource.to_owned(), used, added, limit));
            for (resource, used, added, limit) in resources.into_iter().chain(pool_resources) {
                let requested = used.saturating_add(added);
                if let Some(limit) = limit.filter(|limit| added > 0 && requested > *limit) {
                    return Err(ApiError::QuotaExceeded { tenant: tenant.into(), resource, requested, limit });
                }
            }
        }
        Ok(())
    }
}

impl Transaction<'_> {
    pub(super) fn set_tenant(&mut self, name: &str, quota: Option<TenantQuota>) -> Option<()> {
        let previous_quota = match quota.clone() {
            Some(quota) => self.state.tenants.insert(name.into(), quota),
            None => self.state.tenants.remove(name),
        };
        let change = quota.as_ref().map_or("was removed".into(), super::attribution::describe_limits);
        (previous_quota != quota)
            .then(|| _ = self.log_event(EventKind::TenantChanged, None, None, format!("tenant={name} {change}")))
    }
}
