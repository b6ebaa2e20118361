//! A client from before a conversion may reconnect by a plain name. This process is such a client of a gateway that holds no volume.

use super::*;

const PLAIN_NAMES: [&str; 3] = ["empty", "empty+read-only", "empty@base"];
const DELETION: &str = "volume delete empty";

/// Runs `lines`, which must leave a volume `empty` with a snapshot `base`, before the gateway's first start.
fn check_names_fenced_after(lines: &[&str]) -> Result<()> {
    let (cluster, _) = extract_converted_fixture("stored-data-ca7fcc2")?;
    let nodes = cluster.list_nodes()?;
    nodes.iter().filter(|node| node.role != "gateway").try_for_each(|node| cluster.start_node(&node.name))?;
    run_lines_with_retries(&cluster, lines)?;
    run_lines_with_retries(&cluster, &["volume create new --size 4KiB"])?;
    cluster.start_node("gateway-1")?;
    let uri = run_line(&cluster, "volume uri new")?;
    let open_export =
        |name: &str| anyhow::Ok(NbdClient::connect(&uri.replace("/new?", &format!("/{name}?"))).map(drop)?);
    wait_until(TIMEOUT, || open_export("new"))?;
    for (name, expected) in PLAIN_NAMES.into_iter().zip(["fenced", "fenced", "was replaced"]) {
        assert_error(open_export(name), expected);
    }
    cluster.connect_export("empty@base")?;
    run_line(&cluster, "recovery admit gateway-1")?;
    PLAIN_NAMES.into_iter().try_for_each(|name| wait_until(TIMEOUT, || open_export(name)))?;
    cluster.close();
    Ok(())
}

#[test]
fn refuse_converted_volume_until_its_gateway_is_admitted() -> Result<()> {
    check_names_fenced_after(&["snapshot create empty base"])
}

#[test]
fn refuse_replaced_volume_on_gateway_of_5c46859_that_starts_after_finalization() -> Result<()> {
    let creation = "volume create empty --size 4KiB";
    check_names_fenced_after(&[DELETION, creation, "snapshot create empty base", "upgrade finalize --ignore-offline"])
}

#[test]
fn refuse_clone_that_has_replaced_a_volume() -> Result<()> {
    let cloning = "volume clone late origin empty";
    check_names_fenced_after(&[DELETION, "snapshot create late origin", cloning, "snapshot create empty base"])
}

#[test]
fn refuse_volume_that_was_restored_under_other_name() -> Result<()> {
    let restoration = "volume restore late-reverted --as empty";
    check_names_fenced_after(&[DELETION, "volume delete late-reverted --with-snapshots", restoration])
}
