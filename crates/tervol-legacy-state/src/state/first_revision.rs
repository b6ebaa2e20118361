//! A new cluster counts its IDs from a random value. Messages between servers and gateways name no cluster, so a node of an
//! earlier one with the same credentials would otherwise address this one's replicas.

use crate::protocol::Revision;

use super::Transaction;

impl Transaction<'_> {
    /// Leaves at least half of the first generation's revisions.
    pub(super) fn choose_first_revision(&mut self) {
        if self.state.revision == Revision(0) {
            self.state.first_revision = Revision(self.state.get_cluster_id().0 % (Revision::from_generation(1).0 / 2));
            self.state.revision = self.state.first_revision;
        }
    }
}
