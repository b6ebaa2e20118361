//! The controllers order a replacement after all earlier credentials of its name, whatever the clocks and the serial log say.

use anyhow::{Result, ensure};
use tervol_harness::upgrade::VersionOverride;
use tervol_harness::{ClusterOptions, LocalCluster, wait_until};
use tervol_transport::{RevocationStore, Role};

use crate::support::*;

/// A date in the year 2112.
const FUTURE_SERIAL: u64 = 1 << 52;

/// Issues the admin `alice` to `file_name`, with a serial log that has only `logged_serial`.
fn issue_with_log(cluster: &LocalCluster, logged_serial: u64, file_name: &str, options: &str) -> Result<String> {
    write_log(cluster, logged_serial)?;
    let line =
        format!("credentials issue alice --role admin --authority authority.pem --output {file_name}.pem{options}");
    run_line(cluster, &line)
}

fn write_log(cluster: &LocalCluster, serial: u64) -> Result<()> {
    let path = locate_credentials(cluster, "authority").with_added_extension("serials");
    Ok(std::fs::write(path, format!("alice.admin {serial}\n"))?)
}

fn is_accepted(cluster: &LocalCluster, file_name: &str) -> Result<bool> {
    match run_with_credentials(cluster, &locate_credentials(cluster, file_name), "grant list") {
        Err(error) if format!("{error:#}").to_lowercase().contains("revoked") => Ok(false),
        result => result.map(|_| true),
    }
}

#[test]
fn order_replacement_after_credentials_that_its_serial_log_lacks() -> Result<()> {
    let cluster = start_cluster()?;
    issue_with_log(&cluster, 1, "used", "")?;
    // Two logs are from a clock that is ahead, and the third is an outdated copy.
    issue_with_log(&cluster, FUTURE_SERIAL, "plain", "")?;
    issue_with_log(&cluster, FUTURE_SERIAL, "old", " --replace")?;
    issue_with_log(&cluster, 1, "new", " --replace")?;
    ensure!(is_accepted(&cluster, "used")?, "an unused replacement has revoked its predecessor");
    ensure!(run_line(&cluster, "credentials list-revoked --json")? == "[]", "a reservation is listed as a revocation");
    ensure!(is_accepted(&cluster, "new")?, "the replacement is refused");
    for file_name in ["used", "plain", "old"] {
        ensure!(!is_accepted(&cluster, file_name)?, "the replacement does not revoke {file_name}.pem");
    }
    run_line(&cluster, "credentials rotate new.pem --authority authority.pem")?;
    ensure!(is_accepted(&cluster, "new")?, "the rotated replacement is refused");
    cluster.close();
    Ok(())
}

#[test]
fn order_replacement_of_authority_without_the_cluster() -> Result<()> {
    let cluster = start_cluster()?;
    issue_with_log(&cluster, FUTURE_SERIAL, "old", " --replace")?;
    let code = run_line(&cluster, "credentials reserve-generation alice --role admin")?;
    cluster.stop_all_nodes()?;
    issue_with_log(&cluster, 1, "new", &format!(" --replace --generation {code}"))?;
    cluster.start_all_nodes()?;
    ensure!(is_accepted(&cluster, "new")? && !is_accepted(&cluster, "old")?, "the replacement does not revoke old.pem");
    cluster.close();
    Ok(())
}

#[test]
fn revoke_unused_replacement_after_loss_of_all_controllers() -> Result<()> {
    let cluster = start_cluster()?;
    cluster.create_volume("db", MIB)?;
    issue_with_log(&cluster, 1, "unused", " --replace")?;
    wait_until(TIMEOUT, || {
        let directory = cluster.get_node("server-1")?.data_directory;
        let store = RevocationStore::open(load_credentials(&cluster, "server-1")?, directory);
        ensure!(!store.get_credentials().list_enforced_revocations().is_empty(), "server-1 has stored nothing");
        Ok(())
    })?;
    cluster.kill_all_nodes()?;
    cluster.list_node_names("controller")?.iter().try_for_each(|name| cluster.wipe_node(name))?;
    for role in ["controller", "server"] {
        cluster.list_node_names(role)?.iter().try_for_each(|name| cluster.start_node(name))?;
    }
    run_line(&cluster, "recovery start --server-count 3")?;
    write_log(&cluster, 1)?;
    run_line(&cluster, "credentials revoke alice --role admin --force")?;
    ensure!(!is_accepted(&cluster, "unused")?, "the revocation has missed the reserved generation");
    cluster.close();
    Ok(())
}

#[test]
fn order_replacement_by_serial_log_before_finalization() -> Result<()> {
    let version_override = VersionOverride::create(Some(7))?;
    let environment = version_override.build_environment();
    let cluster = LocalCluster::start(ClusterOptions { environment, ..Default::default() })?;
    assert_error(run_line(&cluster, "credentials reserve-generation alice --role admin"), "reserved generations");
    assert_error(issue_with_log(&cluster, 0, "new", " --replace"), "--replace may not revoke them");
    issue_with_log(&cluster, FUTURE_SERIAL, "old", "")?;
    run_line(&cluster, "credentials issue alice --role admin --authority authority.pem --output new.pem --replace")?;
    ensure!(is_accepted(&cluster, "new")? && !is_accepted(&cluster, "old")?, "the replacement does not revoke old.pem");
    cluster.close();
    Ok(())
}

/// A plain repetition cannot differ from the response to a second leak, so it must cover the new credentials.
#[test]
fn keep_new_credentials_only_in_repeated_revocation_that_names_them() -> Result<()> {
    let cluster = start_cluster()?;
    let line = "credentials revoke spare --role server --force";
    cluster.kill_node("server-2")?;
    assert_error(run_line(&cluster, line), "which is stored");
    let serial = issue_credentials(&cluster, "spare", Role::Server)?.get_certificate().serial;
    let is_revoked = || -> Result<bool> {
        let revocations: serde_json::Value = run_line(&cluster, "credentials list-revoked --json")?.parse()?;
        Ok(revocations[0]["min_serial"].as_u64() > Some(serial))
    };
    cluster.start_node("server-2")?;
    wait_until(TIMEOUT, || run_line(&cluster, &format!("{line} --older-than spare.pem")))?;
    ensure!(!is_revoked()?, "--older-than has revoked its file");
    wait_until(TIMEOUT, || run_line(&cluster, line))?;
    ensure!(is_revoked()?, "a revocation has succeeded without covering existing credentials");
    cluster.close();
    Ok(())
}

#[test]
fn refuse_replacement_and_revocation_of_mistyped_name() -> Result<()> {
    let cluster = start_cluster()?;
    let line = "credentials issue gateway1 --role gateway --authority authority.pem --output new.pem --replace";
    assert_error(run_line(&cluster, line), "none would be replaced");
    assert_error(run_line(&cluster, "credentials revoke gateway1 --role gateway"), "know no gateway");
    cluster.close();
    Ok(())
}

#[test]
fn refuse_replacement_by_empty_controllers_without_a_server() -> Result<()> {
    let cluster = start_cluster()?;
    cluster.stop_all_nodes()?;
    let controllers = cluster.list_node_names("controller")?;
    controllers.iter().try_for_each(|name| cluster.wipe_node(name))?;
    controllers.iter().try_for_each(|name| cluster.start_node(name))?;
    assert_error(issue_with_log(&cluster, 1, "new", " --replace"), "no server has registered");
    cluster.close();
    Ok(())
}
