//! Who did what, and whose credentials expire.

use anyhow::{Result, ensure};
use tervol_api::Event;
use tervol_harness::wait_until;
use tervol_transport::Role;

use crate::support::*;

#[test]
fn name_the_actor_of_each_change() -> Result<()> {
    let cluster = start_cluster()?;
    issue_credentials(&cluster, "alice", Role::Admin)?;
    let list_events = |options: &str| -> Result<Vec<Event>> {
        Ok(serde_json::from_str(&run_line(&cluster, &format!("events --json {options}"))?)?)
    };
    let _client = cluster.create_volume("held", MIB)?.connect()?;
    assert!(list_events("--actor gateway-1 --kind attached")?[0].detail.starts_with("gateway=gateway-1 "));
    assert!(run_line(&cluster, "volume show held")?.contains("yes, to gateway-1"));
    let handover = format!("volume set-primary held {}", cluster.find_server("held", tervol_harness::Role::Backup)?);
    let mut after = 0;
    for (command, expected_kind, expected_detail) in [
        (handover.as_str(), "election_started", "handover"),
        ("volume create db --size 1MiB", "volume_created", ""),
        ("volume resize db --size 2MiB", "volume_resized", "size_bytes=2097152"),
        ("volume limits db --max-iops 700", "limits_changed", "max_iops=700"),
        ("rebuild limits --source-slots 3", "limits_changed", "source_slots=3"),
        ("space limits --max-provisioned-percent 900", "limits_changed", "max_provisioned_percent=900"),
        ("snapshot create db@first", "snapshot_created", "first"),
        ("snapshot rollback db@first", "rolled_back", "first"),
        ("volume clone db@first copy", "volume_cloned", ""),
        ("volume flatten copy", "volume_flattened", ""),
        ("volume delete copy", "volume_deleted", ""),
        ("server cordon server-1", "server_mode_changed", "cordoned"),
        ("grant remove gateway-1 * --force", "detached", "gateway=gateway-1"),
    ] {
        run_with_credentials(&cluster, &locate_credentials(&cluster, "alice"), command)?;
        let events = list_events(&format!("--actor alice --after {after}"))?;
        let is_expected =
            |event: &Event| event.kind.to_string() == expected_kind && event.detail.contains(expected_detail);
        assert!(events.iter().any(is_expected), "command={command:?} events={events:?}");
        after = events[events.len() - 1].sequence;
    }
    assert!(list_events("--kind server_registered,primary_elected")?.iter().all(|event| event.actor.is_none()));
    assert!(list_events("--after 0 --limit 2")?.iter().map(|event| event.sequence).eq([1, 2]));
    cluster.close();
    Ok(())
}

#[test]
fn warn_of_expiring_credentials_until_they_are_rotated() -> Result<()> {
    let cluster = start_cluster()?;
    let warning = "The credentials of server server-1 expire in 9days";
    for (validity, is_expected) in [("10d", true), ("40d", false)] {
        run_line(
            &cluster,
            &format!("credentials rotate server-1.pem --authority authority.pem --valid-for {validity}"),
        )?;
        wait_until(TIMEOUT, || {
            let status = run_line(&cluster, "status")?;
            ensure!([status.contains("Warning:"), status.contains(warning)] == [is_expected; 2], "{status}");
            Ok(())
        })?;
    }
    cluster.close();
    Ok(())
}
