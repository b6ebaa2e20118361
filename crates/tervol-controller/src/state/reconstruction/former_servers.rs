//! What the inventories show about the servers of the lost controllers.
//!
//! The recovery waits for the newest roster that any server has stored. A report counts only toward a roster with the servers
//! of its own. That roster contains the server, so a removed server cannot count in place of an absent one.

use std::collections::BTreeSet;

use minicbor::{Decode, Encode};
use serde::{Deserialize, Serialize};
use tervol_protocol::{ServerId, ServerRoster};

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, Encode, Decode)]
pub(super) struct FormerServers {
    /// The distinct sets of servers, each with its highest revision and the number of servers that have reported it.
    #[n(0)]
    rosters: Vec<(ServerRoster, usize)>,
    /// The servers that have reported any roster. A new server or an empty disk has none.
    #[n(1)]
    reported_ids: BTreeSet<ServerId>,
    /// The roster of `reported_ids`.
    #[n(2)]
    reported_roster: ServerRoster,
}

impl FormerServers {
    pub(super) fn new(awaited_roster: Option<ServerRoster>) -> Self {
        Self { rosters: Vec::from_iter(awaited_roster.map(|roster| (roster, 0))), ..Self::default() }
    }

    /// Two rosters of one revision differ only in the removed servers that still run.
    fn find_newest_roster(&self) -> Option<(ServerRoster, usize)> {
        let get_rank =
            |(roster, report_count): &(ServerRoster, usize)| (roster.revision, roster.server_count, *report_count);
        self.rosters.iter().copied().max_by_key(get_rank)
    }

    /// Returns the newest roster, unless it is complete.
    pub(super) fn find_awaited_roster(&self) -> Option<ServerRoster> {
        self.find_newest_roster().filter(|_| self.count_unreported() > 0).map(|(roster, _)| roster)
    }

    pub(super) fn count_unreported(&self) -> usize {
        // A server that has missed a change has an older roster, but the sum of the IDs shows that it belongs.
        let incomplete =
            self.find_newest_roster().filter(|(roster, _)| !roster.has_same_servers(&self.reported_roster));
        incomplete.map_or(0, |(roster, report_count)| roster.server_count.saturating_sub(report_count))
    }

    pub(super) fn record_report(&mut self, server_id: ServerId, roster: ServerRoster) {
        if !self.reported_ids.insert(server_id) {
            return;
        }
        self.reported_roster = self.reported_roster.add_server(server_id);
        match self.rosters.iter_mut().find(|(known, _)| known.has_same_servers(&roster)) {
            Some((known, report_count)) => {
                known.revision = known.revision.max(roster.revision);
                *report_count += 1;
            }
            None => self.rosters.push((roster, 1)),
        }
    }
}

#[cfg(test)]
mod tests {
    use tervol_protocol::Revision;

    use super::*;

    /// Each report is a server's name, and the names and the revision of its roster. The result must not depend on their order.
    fn count_unreported(reports: &[(char, &str, u64)]) -> usize {
        let get_id = |name: char| ServerId::from_name(&name.to_string());
        let count_in_order = |reports: &[(char, &str, u64)]| {
            let mut servers = FormerServers::default();
            for &(name, names, revision) in reports {
                let roster = ServerRoster::from_iter(names.chars().map(get_id)).with_revision(Revision(revision));
                servers.record_report(get_id(name), roster);
            }
            servers.count_unreported()
        };
        let expected = count_in_order(reports);
        for first_index in 0..reports.len() {
            let mut reordered = [&reports[first_index..], &reports[..first_index]].concat();
            assert_eq!(count_in_order(&reordered), expected, "reports={reordered:?}");
            reordered.reverse();
            assert_eq!(count_in_order(&reordered), expected, "reports={reordered:?}");
        }
        expected
    }

    #[test]
    fn count_no_removed_server_in_place_of_an_absent_one() {
        assert_eq!(count_unreported(&[('r', "abr", 1), ('a', "abn", 2), ('b', "abn", 2)]), 1);
        assert_eq!(count_unreported(&[('a', "abn", 2), ('r', "ar", 1), ('n', "abn", 2)]), 1);
        assert_eq!(count_unreported(&[('a', "abn", 2), ('a', "abn", 2), ('b', "abn", 2)]), 1);
    }

    /// `r` and `s` are removed, and have stopped before the addition of `n`.
    #[test]
    fn await_server_that_the_larger_roster_of_removed_servers_lacks() {
        let reports = [('r', "abrs", 1), ('s', "abs", 2), ('a', "abn", 3), ('b', "abn", 3), ('n', "abn", 3)];
        assert_eq!(count_unreported(&reports[..4]), 1, "server n counts as reported");
        assert_eq!(count_unreported(&reports), 0);
    }

    #[test]
    fn complete_roster_beside_a_removed_server() {
        assert_eq!(count_unreported(&[('r', "abr", 1), ('a', "abn", 2), ('b', "abn", 2), ('n', "abn", 2)]), 0);
    }

    #[test]
    fn count_server_that_has_missed_an_expansion_or_a_removal() {
        assert_eq!(count_unreported(&[('a', "ab", 1), ('b', "abn", 2), ('n', "abn", 2)]), 0);
        assert_eq!(count_unreported(&[('a', "abr", 1), ('b', "ab", 2)]), 0);
    }

    /// A new leader publishes the same servers with a higher revision.
    #[test]
    fn count_reports_of_the_same_servers_together() {
        assert_eq!(count_unreported(&[('a', "abn", 1), ('r', "abnr", 2), ('b', "abn", 3), ('n', "abn", 4)]), 0);
    }
}
