//! Controllers are added and removed while a guest runs, and no configuration is edited.

use anyhow::{Result, ensure};
use tervol_api::ControllerStatus;
use tervol_harness::process::run_command;
use tervol_harness::{Load, LoadOptions, LocalCluster, wait_until};

use crate::support::*;

fn start_controllers(cluster: &LocalCluster, controller_count: usize) -> Result<String> {
    let directory = cluster.get_cluster_directory();
    run_line(cluster, &format!("cluster up --directory {} --controllers {controller_count}", directory.display()))
}

fn format_addition(cluster: &LocalCluster, name: &str) -> Result<String> {
    Ok(format!("controller add {name} {}:{API_PORT}", cluster.get_node(name)?.ip))
}

fn wait_for_voters(cluster: &LocalCluster, numbers: &[u8]) -> Result<()> {
    wait_until(TIMEOUT, || {
        let members: Vec<ControllerStatus> = serde_json::from_str(&run_line(cluster, "controller list --json")?)?;
        let names = numbers.iter().map(|number| format!("controller-{number}"));
        let are_ready = members.iter().all(|member| member.is_caught_up && !member.is_learner);
        ensure!(are_ready && names.eq(members.iter().map(|member| member.name.clone())), "members={members:?}");
        Ok(())
    })
}

#[test]
fn replace_all_controllers_under_load_and_restart_the_cluster() -> Result<()> {
    let cluster = start_cluster()?;
    let volumes = [cluster.create_volume("db", MIB)?];
    let load = Load::start(&volumes, LoadOptions { requests_per_second: Some(200.0), ..Default::default() })?;
    // `cluster up` rewrites its client configurations.
    let config_path = cluster.get_cluster_directory().join("outdated-client.toml");
    std::fs::copy(config_path.with_file_name("client-read-only.toml"), &config_path)?;
    let run_outdated_client =
        || run_command(cluster.create_tervol_command().env("TERVOL_CONFIG", &config_path).arg("status"));

    start_controllers(&cluster, 6)?;
    let wrong_name = format_addition(&cluster, "controller-4")?.replace("controller-4", "other");
    assert_error(run_line(&cluster, &wrong_name), "no controller of that name answers");
    assert_error(run_line(&cluster, "controller remove controller-4"), "is not a member");
    for name in ["controller-4", "controller-5"] {
        run_line(&cluster, &format_addition(&cluster, name)?)?;
    }
    wait_for_voters(&cluster, &[1, 2, 3, 4, 5])?;
    run_outdated_client()?;

    ["controller-1", "controller-2"].into_iter().try_for_each(|name| cluster.kill_node(name))?;
    assert_error(run_line(&cluster, "controller remove controller-3"), "only 2 of the remaining 4");
    for name in ["controller-1", "controller-2", "controller-3"] {
        run_line(&cluster, &format!("controller remove {name}"))?;
    }
    assert_error(run_line(&cluster, "controller remove controller-4"), "fewer than two");
    run_line(&cluster, &format_addition(&cluster, "controller-6")?)?;
    cluster.kill_node("controller-3")?;
    run_line(&cluster, "credentials revoke controller-3 --role controller")?;
    load.stop().check_no_errors()?;
    wait_until_detached(&cluster, "db")?;

    cluster.kill_all_nodes()?;
    cluster.list_nodes()?[3..].iter().try_for_each(|node| cluster.start_node(&node.name))?;
    wait_for_voters(&cluster, &[4, 5, 6])?;
    run_outdated_client()?;
    cluster.wait_until_healthy("db", TIMEOUT)?;
    volumes[0].read_back()?;
    cluster.close();
    Ok(())
}

#[test]
fn catch_up_member_whose_peers_were_replaced_while_it_was_down() -> Result<()> {
    let cluster = start_cluster()?;
    start_controllers(&cluster, 5)?;
    cluster.kill_node("controller-3")?;
    for (added, removed) in [("controller-4", "controller-1"), ("controller-5", "controller-2")] {
        run_line(&cluster, &format_addition(&cluster, added)?)?;
        run_line(&cluster, &format!("controller remove {removed}"))?;
        cluster.kill_node(removed)?;
    }
    cluster.start_node("controller-3")?;
    wait_for_voters(&cluster, &[3, 4, 5])?;
    cluster.kill_node("controller-3")?;
    cluster.wipe_node("controller-3")?;
    cluster.start_node("controller-3")?;
    wait_for_voters(&cluster, &[3, 4, 5])?;

    // The removed controllers are a majority of the founders. They disturb nobody, and can be added again.
    cluster.start_all_nodes()?;
    run_line(&cluster, &format_addition(&cluster, "controller-1")?)?;
    wait_for_voters(&cluster, &[1, 3, 4, 5])?;
    cluster.create_volume("db", MIB)?.fill()?;
    cluster.close();
    Ok(())
}
