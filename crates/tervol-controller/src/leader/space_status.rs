//! The API's view of the ledger of space.

use std::cmp::Reverse;

use super::StatusReader;
use super::conditions::ConditionIndex;
use super::status::is_listed;
use tervol_api::{SpaceLevel, SpaceLimits, SpaceSummary};

const MAX_SERVER_COUNT: usize = 200;

impl StatusReader<'_> {
    pub fn get_space_limits(&self) -> SpaceLimits {
        self.state.get_space_limits()
    }

    pub(super) fn summarize_space(&self, conditions: &ConditionIndex) -> SpaceSummary {
        let mut summary = SpaceSummary {
            out_of_space_volume_count: conditions.count_volumes(|condition| condition.is_out_of_space.0),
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
