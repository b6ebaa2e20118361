//! The API's view of the ledger of space.

use std::cmp::Reverse;

use super::StatusReader;
use super::conditions::ConditionIndex;
use super::status::is_listed;
use tervol_api::{PoolStatus, SpaceLevel, SpaceLimits, SpaceSummary};
use tervol_protocol::REPLICA_COUNT;

const MAX_SERVER_COUNT: usize = 200;

impl StatusReader<'_> {
    pub fn get_space_limits(&self) -> SpaceLimits {
        self.state.get_space_limits()
    }

    fn list_pools(&self) -> Vec<PoolStatus> {
        let mut statuses = Vec::new();
        for (name, pool) in self.leader.servers.pools.iter_pools() {
            let arriving_volume_count = pool.arriving_volumes.len();
            let mut status = PoolStatus { name: name.clone(), arriving_volume_count, ..PoolStatus::default() };
            for (zone, server_ids) in &pool.zones {
                let previous_count = status.server_count;
                let records = server_ids.iter().map(|server_id| (*server_id, &self.state.get_servers()[server_id]));
                for (server_id, record) in records.filter(|(_, record)| is_listed(record)) {
                    let server = self.leader.servers.get_observation(server_id);
                    let report = server.space.get_report();
                    status.server_count += 1;
                    status.replica_count += record.load.volumes.len();
                    status.capacity_bytes += report.capacity_bytes;
                    status.used_bytes += report.usage.get_total_bytes();
                    status.provisioned_bytes += record.load.provisioned_bytes;
                    if server.is_online() {
                        status.online_server_count += 1;
                        status.free_bytes += report.free_bytes;
                        status.reserved_bytes += server.space.get_reserved_bytes();
                    }
                }
                status.zones.extend((status.server_count > previous_count).then(|| zone.clone()));
            }
            if status.zones.len() >= REPLICA_COUNT {
                status.shared_zone_volume_count = pool.shared_zone_volumes.len();
            }
            statuses.extend((status.server_count + arriving_volume_count > 0).then_some(status));
        }
        statuses
    }

    pub(super) fn summarize_space(&self, conditions: &ConditionIndex) -> SpaceSummary {
        let mut summary = SpaceSummary {
            out_of_space_volume_count: conditions.count_volumes(|condition| condition.is_out_of_space.0),
            pools: self.list_pools(),
            ..SpaceSummary::default()
        };
        for item in self.state.iter_retained_items(0) {
            summary.retained_item_count += 1;
            summary.retained_bytes += self.count_retained_bytes(&item);
        }
        let mut fullest_servers = Vec::new();
        let servers = self.state.get_servers().iter().zip(self.leader.servers.iter_observations());
        for ((server_id, record), server) in servers.filter(|((_, record), _)| is_listed(record)) {
            let report = server.space.get_report();
            summary.capacity_bytes += report.capacity_bytes;
            summary.provisioned_bytes += record.load.provisioned_bytes;
            summary.usage += report.usage;
            if server.is_online() {
                summary.free_bytes += report.free_bytes;
                summary.reserved_bytes += server.space.get_reserved_bytes();
                let level = server.space.get_level();
                fullest_servers.extend((level > SpaceLevel::Normal).then_some((
                    Reverse(level),
                    report.free_bytes,
                    server_id,
                )));
            }
        }
        fullest_servers.sort_unstable();
        summary.full_server_count = fullest_servers.partition_point(|(level, ..)| level.0 == SpaceLevel::Full);
        summary.filling_server_count = fullest_servers.len() - summary.full_server_count;
        summary.fullest_servers = (fullest_servers.into_iter().take(MAX_SERVER_COUNT))
            .map(|(.., server_id)| self.describe_server(*server_id, &self.state.get_servers()[server_id]))
            .collect();
        summary
    }
}
