//! Records the replicas that a command removes. A server deletes no other.

use super::Transaction;

impl Transaction<'_> {
    pub(super) fn record_removed_replicas(&mut self) {
        for config in self.applied.changes.iter().filter_map(|change| change.previous_config.as_ref()) {
            let record = self.state.volumes.get(&config.volume_id);
            for location in config.iter_locations() {
                if record.is_none_or(|record| record.find_server(location.replica_id).is_none()) {
                    let server = self.state.servers.get_mut(&location.server_id).expect("a server keeps its record");
                    server.removed_replicas.insert_replica(location.replica_id, config.volume_id);
                }
            }
        }
    }
}
