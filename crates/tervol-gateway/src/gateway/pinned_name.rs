//! Export names of the form `EXPORT:IDS`. Names are reused, within a cluster and across clusters, so a transfer also
//! states the IDs that it expects.

use std::fmt::Display;

use tervol_protocol::{SNAPSHOT_SEPARATOR, VolumeConfig, VolumeId, format_snapshot_name};

use super::GatewayCore;
use crate::ClientId;
use crate::lock_token::READ_ONLY_SUFFIX;

/// No name of a volume or snapshot contains it.
const PIN_SEPARATOR: char = ':';

/// `instance_id` is the ID of a snapshot, or the attachment generation of a volume. `None` matches any.
pub fn format_pinned_name(
    name: &str,
    cluster_id: impl Display,
    volume_id: VolumeId,
    instance_id: Option<u64>,
) -> String {
    let instance = instance_id.map(|id| format!(".{id}")).unwrap_or_default();
    format!("{name}{PIN_SEPARATOR}{cluster_id}.{volume_id}{instance}")
}

pub(crate) fn strip_pin(pinned_name: &str) -> &str {
    pinned_name.split_once(PIN_SEPARATOR).map_or(pinned_name, |(name, _)| name)
}

impl GatewayCore {
    /// Returns `VOLUME@SNAPSHOT` or `VOLUME+read-only` for a read-only client.
    pub(crate) fn find_read_only_name(&self, client_id: ClientId) -> Option<String> {
        Some(match self.readers.find_reader(client_id) {
            Some(reader) => format_snapshot_name(&reader.listing.config.name, &reader.snapshot.name),
            None => format!("{}{READ_ONLY_SUFFIX}", self.find_attached_config(client_id)?.name),
        })
    }

    /// Returns `name` with the IDs of the client's cluster, volume and snapshot.
    pub(crate) fn find_pinned_name(&self, client_id: ClientId, name: &str) -> Option<String> {
        let reader = self.readers.find_reader(client_id);
        let config = reader.map(|reader| &reader.listing.config).or(self.find_attached_config(client_id))?;
        Some(format_pinned_name(name, config.cluster_id, config.volume_id, reader.map(|reader| reader.snapshot.id.0)))
    }

    fn find_attached_config(&self, client_id: ClientId) -> Option<&VolumeConfig> {
        Some(&self.volumes[self.clients.get(&client_id)?.as_ref().ok()?].config)
    }

    /// Whether the client's export has the IDs in `pinned_name`, if that has any.
    pub(crate) fn matches_pin(&self, client_id: ClientId, pinned_name: &str) -> bool {
        let name = strip_pin(pinned_name);
        let export = match name.split_once(SNAPSHOT_SEPARATOR) {
            Some((_, snapshot_name)) => self.find_snapshot_listing(client_id).map(|listing| {
                let snapshot = listing.snapshots.iter().find(|snapshot| snapshot.name == snapshot_name);
                (&listing.config, snapshot.map(|snapshot| snapshot.id.0))
            }),
            None => self.clients.get(&client_id).and_then(|result| result.ok()).map(|volume_id| {
                let volume = &self.volumes[&volume_id];
                (&volume.config, Some(volume.get_generation().0))
            }),
        };
        name == pinned_name
            || export.is_some_and(|(config, instance_id)| {
                let format_name = |id| format_pinned_name(name, config.cluster_id, config.volume_id, id);
                [instance_id, None].into_iter().any(|id| format_name(id) == pinned_name)
            })
    }
}
