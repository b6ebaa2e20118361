//! What the inventories show about the servers of the lost controllers.
//!
//! A report counts only toward the roster that its server has stored. That roster contains the server, so a removed server
//! cannot count in place of an absent one.

use std::collections::BTreeSet;

use minicbor::{Decode, Encode};
use serde::{Deserialize, Serialize};
use tervol_protocol::{ServerId, ServerRoster};

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, Encode, Decode)]
pub(super) struct FormerServers {
    /// The distinct rosters with the highest `server_count`, each with the number of servers that have reported it.
    #[n(0)]
    largest_rosters: Vec<(ServerRoster, usize)>,
    /// The servers that have reported any roster. A new server or an empty disk has none.
    #[n(1)]
    reported_ids: BTreeSet<ServerId>,
    /// The roster of `reported_ids`.
    #[n(2)]
    reported_roster: ServerRoster,
}

impl FormerServers {
    pub(super) fn new(awaited_roster: Option<ServerRoster>) -> Self {
        Self { largest_rosters: Vec::from_iter(awaited_roster.map(|roster| (roster, 0))), ..Self::default() }
    }

    /// Returns the largest roster with the most reports, unless it is complete.
    pub(super) fn find_awaited_roster(&self) -> Option<ServerRoster> {
        let (roster, _) = self.largest_rosters.iter().max_by_key(|(_, report_count)| report_count)?;
        (self.count_unreported() > 0).then_some(*roster)
    }

    pub(super) fn count_unreported(&self) -> usize {
        // A server that was absent during an expansion has a smaller roster, but the sum of the IDs shows that it belongs.
        if self.largest_rosters.iter().all(|(roster, _)| *roster == self.reported_roster) {
            return 0;
        }
        let counts = self.largest_rosters.iter().map(|(roster, count)| roster.server_count.saturating_sub(*count));
        counts.min().unwrap_or_default()
    }

    pub(super) fn record_report(&mut self, server_id: ServerId, roster: ServerRoster) {
        if !self.reported_ids.insert(server_id) {
            return;
        }
        self.reported_roster = self.reported_roster.add_server(server_id);
        let rosters = &mut self.largest_rosters;
        rosters.retain(|(other, _)| other.server_count >= roster.server_count);
        if let Some((_, report_count)) = rosters.iter_mut().find(|(other, _)| *other == roster) {
            *report_count += 1;
        } else if rosters.iter().all(|(other, _)| other.server_count == roster.server_count) {
            rosters.push((roster, 1));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Each report is a server's name, and the names in its roster.
    fn count_unreported(reports: &[(char, &str)]) -> usize {
        let get_id = |name: char| ServerId::from_name(&name.to_string());
        let mut servers = FormerServers::default();
        reports
            .iter()
            .for_each(|(name, names)| servers.record_report(get_id(*name), names.chars().map(get_id).collect()));
        servers.count_unreported()
    }

    #[test]
    fn count_no_removed_server_in_place_of_an_absent_one() {
        assert_eq!(count_unreported(&[('r', "abr"), ('a', "abn"), ('b', "abn")]), 1);
        assert_eq!(count_unreported(&[('a', "abn"), ('r', "ar"), ('n', "abn")]), 1);
        assert_eq!(count_unreported(&[('a', "abn"), ('a', "abn"), ('b', "abn")]), 1);
    }

    /// A known issue. `r` and `s` are removed, and have stopped before the addition of `n`.
    #[test]
    #[should_panic(expected = "server n counts as reported")]
    fn await_server_that_the_larger_roster_of_removed_servers_lacks() {
        let reports = [('r', "abrs"), ('s', "abs"), ('a', "abn"), ('b', "abn")];
        assert_eq!(count_unreported(&reports), 1, "server n counts as reported");
    }

    #[test]
    fn complete_roster_beside_a_removed_server() {
        assert_eq!(count_unreported(&[('r', "abr"), ('a', "abn"), ('b', "abn"), ('n', "abn")]), 0);
    }

    #[test]
    fn count_server_that_has_missed_an_expansion() {
        assert_eq!(count_unreported(&[('a', "ab"), ('b', "abn"), ('n', "abn")]), 0);
    }
}
