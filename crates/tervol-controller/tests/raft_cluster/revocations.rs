//! A revocation that has returned holds.

use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use tervol_api::RevocationEntry;
use tervol_api::client::ApiClient;
use tervol_transport::{CertificateAuthority, Credentials, Identity, Role, get_current_serial};

use crate::cluster::*;

async fn revoke_holder(client: &ApiClient, name: &str, role: Role) {
    let entry = RevocationEntry { name: name.into(), role: role.to_string(), min_serial: get_current_serial() };
    client.revoke_credentials(&entry, true, true).await.unwrap();
}

/// Clones of credentials share their revocations, which a new process does not have.
fn stop_and_forget_revocations(cluster: &mut Cluster, name: &str) {
    cluster.stop_controller(name);
    let credentials: &mut Credentials = &mut cluster.configs.get_mut(name).unwrap().credentials;
    *credentials = credentials.with_authorities(&credentials.list_authorities()).unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn refuse_revoked_admin_during_restart() {
    static IS_STOPPED: AtomicBool = AtomicBool::new(false);
    let mut cluster = Cluster::start();
    let client = cluster.build_admin_client();
    let revoked_client = cluster.build_client(&cluster.issue_credentials("former", Role::Admin));
    revoke_holder(&client, "former", Role::Admin).await;
    let leader = client.get_status().await.unwrap().leader;
    NAMES.into_iter().for_each(|name| stop_and_forget_revocations(&mut cluster, name));

    // Without a quorum, this member cannot apply its log.
    cluster.start_controller(&leader);
    let revoked_client = revoked_client.with_leader_timeout(Duration::ZERO);
    wait_until(async || revoked_client.get_status().await.unwrap_err().to_string().contains("CertificateRevoked"))
        .await;
    let attempts = tokio::spawn(async move {
        while !IS_STOPPED.load(Ordering::Relaxed) {
            assert!(revoked_client.add_grant("gateway", "*").await.is_err());
        }
    });
    NAMES.into_iter().filter(|name| *name != leader).for_each(|name| cluster.start_controller(name));
    wait_for_all_members(&client).await;
    IS_STOPPED.store(true, Ordering::Relaxed);
    attempts.await.unwrap();
    assert!(client.list_grants().await.unwrap().is_empty());
}

#[tokio::test]
async fn exclude_revoked_follower_from_quorum() {
    let mut cluster = Cluster::start();
    let client = cluster.build_admin_client();
    wait_for_all_members(&client).await;
    let leader = client.get_status().await.unwrap().leader;
    let followers: Vec<_> = NAMES.into_iter().filter(|name| *name != leader).collect();
    revoke_holder(&client, followers[0], Role::Controller).await;
    client.add_grant("after-revocation", "*").await.unwrap();
    cluster.stop_controller(followers[1]);
    check_no_leader(&client, FAILURE_TIMEOUT * 3).await;
}

#[tokio::test]
async fn revoke_used_credentials_from_a_fast_clock() {
    let mut cluster = Cluster::start();
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("authority.pem");
    cluster.authority.save(&path).unwrap();
    let future_serial = get_current_serial() + Duration::from_secs(8 * 3600).as_micros() as u64;
    std::fs::write(directory.path().join("authority.pem.serials"), format!("alice.admin {future_serial}\n")).unwrap();
    let authority = CertificateAuthority::load_with_serial_log(&path).unwrap();
    let issue_credentials = || authority.issue_credentials(&Identity::new("alice", Role::Admin), &[]).unwrap();
    let leaked_client = cluster.build_client(&issue_credentials());
    leaked_client.get_status().await.unwrap();
    NAMES.into_iter().for_each(|name| stop_and_forget_revocations(&mut cluster, name));
    NAMES.into_iter().for_each(|name| cluster.start_controller(name));

    let entry = RevocationEntry { name: "alice".into(), role: "admin".into(), min_serial: get_current_serial() };
    let revocation = cluster.build_admin_client().revoke_credentials(&entry, true, false).await.unwrap();
    assert!(leaked_client.with_leader_timeout(Duration::ZERO).get_status().await.is_err());
    assert!(revocation.min_serial > future_serial);
    CertificateAuthority::record_revocation(&path, &Identity::new("alice", Role::Admin), revocation.min_serial)
        .unwrap();
    cluster.build_client(&issue_credentials()).get_status().await.unwrap();
}

#[tokio::test]
async fn revoke_replaced_credentials_before_first_response() {
    let cluster = Cluster::start();
    wait_for_all_members(&cluster.build_admin_client()).await;
    // The leader also polls for replacements, which could hide one omission.
    for index in 0..8 {
        let name = format!("admin-{index}");
        let replacement = cluster
            .authority
            .rotate_credentials(&cluster.issue_credentials(&name, Role::Admin), TEST_TIMEOUT * 60)
            .unwrap();
        let revocations = cluster.build_client(&replacement).list_revocations().await.unwrap();
        let entry = RevocationEntry { name, role: "admin".into(), min_serial: replacement.get_certificate().serial };
        assert!(revocations.contains(&entry), "revocations={revocations:?} lack entry={entry:?}");
    }
}

#[tokio::test]
async fn refuse_unforced_revocation_that_takes_the_quorum() {
    let cluster = Cluster::start();
    let client = cluster.build_admin_client();
    wait_for_all_members(&client).await;
    let leader = client.get_status().await.unwrap().leader;
    let revocations = NAMES.into_iter().filter(|name| *name != leader).map(async |name| {
        let entry = RevocationEntry { name: name.into(), role: "controller".into(), min_serial: get_current_serial() };
        client.revoke_credentials(&entry, true, false).await
    });
    let errors = Vec::from_iter(futures::future::join_all(revocations).await.into_iter().filter_map(Result::err));
    assert!(matches!(&errors[..], [error] if error.to_string().contains("no quorum")), "errors={errors:?}");
    assert_eq!(client.list_revocations().await.unwrap().len(), 1);
}
