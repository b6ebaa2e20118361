//! What a process presents and accepts. It changes while the process runs: by rotation, expiry and revocation.

use std::sync::{Arc, RwLock, RwLockReadGuard};

use rustc_hash::FxHashMap;
use tervol_protocol::{NodeId, Revocation};
use tokio::sync::watch;

use super::material::TlsMaterial;
use super::{CertificateInfo, Role, TrustError};

/// By holder.
type MinSerials = FxHashMap<String, u64>;

pub(crate) struct Trust {
    state: RwLock<State>,
    /// Signals every change after which an accepted peer may no longer be acceptable, and every step of a pending revocation.
    pub changes: watch::Sender<()>,
}

struct State {
    material: Arc<TlsMaterial>,
    revocations: FxHashMap<String, Revocation>,
    /// The version of the controllers' list through which `revocations` is complete.
    revocation_version: u64,
    /// The number of times that an entry of `revocations` has changed.
    change_count: u64,
    /// The `change_count` through which `revocations` is durable. `None` without a `RevocationStore`.
    saved_change_count: Option<u64>,
    /// The peers whose requests may still take effect. One for each of their connections.
    active_peers: Vec<Arc<PeerScope>>,
    /// On a controller: the `revocation_version` that each node has last reported. The authority signed each name.
    acknowledged_versions: FxHashMap<NodeId, u64>,
    /// From this process's own storage, or from a follower. They are enforced, but not passed on, because they may be uncommitted.
    restored_revocations: FxHashMap<String, Revocation>,
    /// On a controller: the revocations of the gateways that no longer hold or read any volume with the revoked credentials.
    fenced_min_serials: MinSerials,
    /// Replacements that were seen and whose predecessors are not revoked yet. The authority signed each entry.
    replacements: MinSerials,
    /// The newest certificate that was seen of each holder. The authority signed each entry.
    certificates: FxHashMap<String, CertificateInfo>,
    /// The serials of `certificates` that the controllers may not have recorded.
    unrecorded_serials: FxHashMap<String, u64>,
}

/// The credentials that a request may have come from.
pub(crate) enum PeerScope {
    Certificate(CertificateInfo),
    Role(Role),
}

impl State {
    /// Returns whether a received revocation covers credentials of `scope`.
    fn has_revocation(&self, scope: &PeerScope) -> bool {
        match scope {
            PeerScope::Certificate(peer) => peer.serial < self.get_min_serial(&peer.identity.get_holder()),
            PeerScope::Role(role) => {
                let suffix = format!(".{role}");
                self.revocations.values().any(|entry| entry.min_serial > 0 && entry.holder.ends_with(&suffix))
            }
        }
    }

    fn get_min_serial(&self, holder: &str) -> u64 {
        self.revocations.get(holder).map_or(0, |revocation| revocation.min_serial)
    }

    fn iter_enforced_entries(&self, holder: &str) -> impl Iterator<Item = &Revocation> {
        [self.revocations.get(holder), self.restored_revocations.get(holder)].into_iter().flatten()
    }
}

impl Trust {
    pub fn new(material: TlsMaterial) -> Self {
        let certificate = material.certificate.clone();
        let state = State {
            material: Arc::new(material),
            revocations: FxHashMap::default(),
            revocation_version: 0,
            change_count: 0,
            saved_change_count: None,
            active_peers: Vec::new(),
            acknowledged_versions: FxHashMap::default(),
            restored_revocations: FxHashMap::default(),
            fenced_min_serials: MinSerials::default(),
            replacements: MinSerials::default(),
            certificates: FxHashMap::default(),
            unrecorded_serials: FxHashMap::default(),
        };
        let trust = Self { state: RwLock::new(state), changes: watch::Sender::new(()) };
        trust.record_certificate(&certificate);
        trust
    }

    fn read_state(&self) -> RwLockReadGuard<'_, State> {
        self.state.read().expect("no thread panics while it holds the state")
    }

    fn update_state(&self, update: impl FnOnce(&mut State)) {
        update(&mut self.state.write().expect("no thread panics while it holds the state"));
    }

    pub fn get_material(&self) -> Arc<TlsMaterial> {
        self.read_state().material.clone()
    }

    pub fn replace_material(&self, material: TlsMaterial) {
        self.record_certificate(&material.certificate);
        self.update_state(|state| state.material = Arc::new(material));
        self.changes.send_replace(());
    }

    /// Returns the lowest serial of `holder` that neither a received nor a restored revocation covers.
    pub fn get_enforced_min_serial(&self, holder: &str) -> u64 {
        self.read_state().iter_enforced_entries(holder).map(|entry| entry.min_serial).max().unwrap_or(0)
    }

    /// Returns a serial of the newest generation of `holder` that this process knows.
    pub fn get_highest_serial(&self, holder: &str) -> u64 {
        self.read_state().iter_enforced_entries(holder).map(Revocation::get_highest_serial).max().unwrap_or(0)
    }

    pub fn check_revocation(
        &self,
        CertificateInfo { identity, serial, .. }: &CertificateInfo,
    ) -> Result<(), TrustError> {
        if *serial < self.get_enforced_min_serial(&identity.get_holder()) {
            return Err(TrustError::Revoked { identity: identity.clone(), serial: *serial });
        }
        Ok(())
    }

    pub fn record_fenced_gateways<'a>(&self, revocations: impl Iterator<Item = &'a Revocation>) {
        let min_serials = revocations.map(|revocation| (revocation.holder.clone(), revocation.min_serial));
        self.update_state(|state| state.fenced_min_serials.extend(min_serials));
    }

    pub fn is_gateway_fenced(&self, CertificateInfo { identity, serial, .. }: &CertificateInfo) -> bool {
        self.read_state().fenced_min_serials.get(&identity.get_holder()).is_some_and(|min_serial| serial < min_serial)
    }

    /// Checks everything but the signature.
    pub fn check_certificate(&self, certificate: &CertificateInfo) -> Result<(), TrustError> {
        self.get_material().check_validity(certificate)?;
        self.check_revocation(certificate)
    }

    /// The signature of `certificate` must have been verified.
    pub fn record_certificate(&self, certificate: &CertificateInfo) {
        let holder = certificate.identity.get_holder();
        self.update_state(|state| {
            if certificate.is_replacement && state.get_min_serial(&holder) < certificate.serial {
                let min_serial = state.replacements.entry(holder.clone()).or_default();
                *min_serial = certificate.serial.max(*min_serial);
            }
            if state.certificates.get(&holder).is_none_or(|known| known.serial < certificate.serial) {
                state.unrecorded_serials.insert(holder.clone(), certificate.serial);
                state.certificates.insert(holder, certificate.clone());
            }
        });
    }

    pub fn list_expiring_certificates(&self, deadline: std::time::SystemTime) -> Vec<CertificateInfo> {
        let state = self.read_state();
        (state.certificates.iter())
            .filter(|(holder, certificate)| {
                certificate.expires_at < deadline && certificate.serial >= state.get_min_serial(holder)
            })
            .map(|(_, certificate)| certificate.clone())
            .collect()
    }

    pub fn list_unrecorded_serials(&self, is_recorded: impl Fn(&str, u64) -> bool) -> Vec<(String, u64)> {
        self.update_state(|state| state.unrecorded_serials.retain(|holder, serial| !is_recorded(holder, *serial)));
        self.read_state().unrecorded_serials.clone().into_iter().collect()
    }

    pub fn list_replacements(&self) -> Vec<(String, u64)> {
        self.read_state().replacements.clone().into_iter().collect()
    }

    pub fn get_revocation_version(&self) -> u64 {
        self.read_state().revocation_version
    }

    /// Returns the entries that changed after `after_version`, and the current version.
    pub fn list_revocations(&self, after_version: u64) -> (Vec<Revocation>, u64) {
        let state = self.read_state();
        if after_version >= state.revocation_version {
            return (Vec::new(), state.revocation_version);
        }
        let changed = state.revocations.values().filter(|revocation| revocation.version > after_version);
        (changed.cloned().collect(), state.revocation_version)
    }

    /// Returns the received revocations and the restored ones. A holder may have one of each.
    pub fn list_enforced_revocations(&self) -> Vec<Revocation> {
        let state = self.read_state();
        state.revocations.values().chain(state.restored_revocations.values()).cloned().collect()
    }

    /// Never lowers a minimum.
    pub fn restore_revocations<'a>(&self, revocations: impl Iterator<Item = &'a Revocation>) {
        self.update_state(|state| {
            for revocation in revocations {
                merge_entry(&mut state.restored_revocations, revocation.clone());
            }
        });
    }

    pub fn get_change_count(&self) -> u64 {
        self.read_state().change_count
    }

    /// Records that the revocations are durable as of the result `change_count` of [`Self::get_change_count`].
    pub fn record_saved_changes(&self, change_count: u64) {
        let mut has_advanced = false;
        self.update_state(|state| {
            has_advanced = state.saved_change_count.is_some_and(|saved_count| saved_count < change_count);
            state.saved_change_count = state.saved_change_count.max(Some(change_count));
        });
        if has_advanced {
            self.changes.send_replace(());
        }
    }

    /// Until the result is dropped, this process acknowledges no list that revokes credentials of `scope`.
    pub fn register_active_peer(self: &Arc<Self>, scope: PeerScope) -> ActivePeer {
        let scope = Arc::new(scope);
        self.update_state(|state| state.active_peers.push(scope.clone()));
        ActivePeer { trust: self.clone(), scope }
    }

    /// Returns whether a crash would lose a revocation that this process's store is to keep, or a revoked peer is still active.
    pub fn has_pending_revocation(&self) -> bool {
        let state = self.read_state();
        state.saved_change_count.is_some_and(|saved_count| saved_count < state.change_count)
            || state.active_peers.iter().any(|scope| state.has_revocation(scope))
    }

    pub fn record_acknowledged_version(&self, node_id: NodeId, version: u64) {
        self.update_state(|state| _ = state.acknowledged_versions.insert(node_id, version));
    }

    pub fn get_acknowledged_version(&self, node_id: NodeId) -> u64 {
        self.read_state().acknowledged_versions.get(&node_id).copied().unwrap_or(0)
    }

    /// Never lowers a minimum, so a stale list is harmless.
    pub fn merge_revocations(&self, revocations: impl IntoIterator<Item = Revocation>, version: u64) {
        self.update_state(|state| {
            for revocation in revocations {
                if state.replacements.get(&revocation.holder).is_some_and(|serial| *serial <= revocation.min_serial) {
                    state.replacements.remove(&revocation.holder);
                }
                state.change_count += u64::from(merge_entry(&mut state.revocations, revocation));
            }
            state.revocation_version = version;
        });
        self.changes.send_replace(());
    }
}

/// Returns whether `entries` has changed.
fn merge_entry(entries: &mut FxHashMap<String, Revocation>, entry: Revocation) -> bool {
    let holder = entry.holder.clone();
    entries.entry(holder.clone()).or_insert_with(|| Revocation::new(holder, 0, 0)).merge_entry(entry)
}

/// A peer whose requests may still take effect. Until it is dropped, this process acknowledges no list that revokes it.
pub struct ActivePeer {
    trust: Arc<Trust>,
    scope: Arc<PeerScope>,
}

impl ActivePeer {
    /// Returns whether it delays an acknowledgment.
    pub fn is_revoked(&self) -> bool {
        self.trust.read_state().has_revocation(&self.scope)
    }
}

impl Drop for ActivePeer {
    fn drop(&mut self) {
        self.trust.update_state(|state| state.active_peers.retain(|scope| !Arc::ptr_eq(scope, &self.scope)));
        if self.is_revoked() {
            self.trust.changes.send_replace(());
        }
    }
}

impl std::fmt::Debug for Trust {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.debug_struct("Trust").finish_non_exhaustive()
    }
}
