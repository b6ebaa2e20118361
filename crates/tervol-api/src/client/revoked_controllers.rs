//! Learns which controllers are revoked before a request trusts one.
//!
//! The holder of revoked credentials can answer as the leader, and withhold its own revocation. A revocation succeeds only once all
//! other controllers have it, so the client asks all of them. It adopts the list on which a majority of distinct names agrees,
//! and otherwise every list that it gets. It stores none of them, because one may be the revoked holder's.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use tervol_transport::{CertificateInfo, Role};
use tokio::task::JoinSet;

use super::{ApiClient, CONNECT_TIMEOUT, ClientError};
use crate::RevocationEntry;

/// Bounds the additional requests of a busy client, and how late it learns of a revocation.
const REFRESH_INTERVAL: Duration = Duration::from_secs(1);

struct ControllerAnswer {
    /// From the controller's certificate.
    name: String,
    entries: Vec<RevocationEntry>,
}

impl ApiClient {
    /// Needs no answer, so it refuses no request that a reachable leader would have served.
    pub(super) async fn refresh_revoked_controllers(&self) -> Result<(), ClientError> {
        let addresses = self.lock_addresses().clone();
        if self.revocation_store.is_none() || addresses.len() == 1 {
            return Ok(());
        }
        let mut refreshed_at = self.refreshed_at.lock().await;
        if refreshed_at.is_some_and(|time| time.elapsed() < REFRESH_INTERVAL) {
            return Ok(());
        }
        let mut requests =
            JoinSet::from_iter(addresses.iter().map(|address| fetch_answer(self.pool.get_client(), address.clone())));
        let mut answers = Vec::new();
        while find_majority_list(&answers, addresses.len()).is_none()
            && let Some(result) = requests.join_next().await
        {
            answers.extend(result.ok().flatten());
        }
        // The remaining handshakes complete, so that a controller logs no aborted connection.
        requests.detach_all();
        let entries = match find_majority_list(&answers, addresses.len()) {
            Some(entries) => entries.to_vec(),
            None => answers.into_iter().flat_map(|answer| answer.entries).collect(),
        };
        self.pool
            .credentials
            .restore_revocations(Vec::from_iter(entries.iter().map(|entry| entry.build_revocation(0))).iter());
        self.pool.drop_revoked_connections()?;
        *refreshed_at = Some(Instant::now());
        Ok(())
    }
}

/// Returns `None` after any failure. A follower of release 0.3.1 refuses the request, and its leader returns the entries of all roles.
async fn fetch_answer(http: reqwest::Client, address: String) -> Option<ControllerAnswer> {
    let request = http.get(format!("https://{address}/v1/revocations?is_local=true")).timeout(CONNECT_TIMEOUT);
    let response = request.send().await.ok()?;
    let certificate = response.extensions().get::<reqwest::tls::TlsInfo>()?.peer_certificate()?;
    let name = CertificateInfo::parse(&certificate.into())?.identity.name;
    let mut entries: Vec<RevocationEntry> = response.error_for_status().ok()?.json().await.ok()?;
    entries.retain(|entry| entry.role == Role::Controller.to_string());
    Some(ControllerAnswer { name, entries })
}

/// One certificate has one vote, however many addresses present it.
fn find_majority_list(answers: &[ControllerAnswer], address_count: usize) -> Option<&[RevocationEntry]> {
    let lists = BTreeMap::from_iter(answers.iter().map(|answer| (&answer.name, answer.entries.as_slice())));
    let count_votes = |entries: &[RevocationEntry]| lists.values().filter(|other| **other == entries).count();
    lists.values().copied().find(|entries| 2 * count_votes(entries) > address_count)
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Each answer is a controller's name, and the names that it lists as revoked.
    fn find_revoked_names(answers: &[(char, &str)]) -> Option<String> {
        let build_entry = |name: char| RevocationEntry { name: name.into(), role: "controller".into(), min_serial: 1 };
        let build_answer = |(name, names): &(char, &str)| ControllerAnswer {
            name: name.to_string(),
            entries: names.chars().map(build_entry).collect(),
        };
        let answers = Vec::from_iter(answers.iter().map(build_answer));
        Some(find_majority_list(&answers, 3)?.iter().map(|entry| entry.name.as_str()).collect())
    }

    #[test]
    fn outvote_revoked_controller() {
        assert_eq!(find_revoked_names(&[('a', ""), ('b', "a")]), None);
        assert_eq!(find_revoked_names(&[('a', "bc"), ('b', "a"), ('c', "a")]).as_deref(), Some("a"));
    }

    #[test]
    fn count_one_vote_for_a_name_at_several_addresses() {
        assert_eq!(find_revoked_names(&[('a', ""), ('a', "")]), None);
        assert_eq!(find_revoked_names(&[('a', ""), ('b', "")]).as_deref(), Some(""));
    }
}
