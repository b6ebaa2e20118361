//! Filters of volumes and events, on the command line and in Chromium.

use anyhow::{Result, ensure};
use tervol_harness::cluster::STEP_TIMEOUT;
use tervol_harness::{ClusterOptions, LocalCluster, wait_until};

use crate::browser::Browser;
use crate::page::start_proxy;

#[test]
fn filter_volumes_and_events_and_show_expiry_in_chromium() -> Result<()> {
    let replacement_delay = std::time::Duration::from_secs(3600);
    let cluster = LocalCluster::start(ClusterOptions { replacement_delay, ..ClusterOptions::default() })?;
    for (name, unused_server) in [("intact", "server-4"), ("reduced", "server-1")] {
        cluster.run_tervol(&["server", "cordon", unused_server])?;
        cluster.create_volume(name, 1 << 20)?;
        cluster.run_tervol(&["server", "activate", "server-4"])?;
    }
    cluster.kill_node("server-4")?;
    for (options, expected) in [
        ("--server server-1", "intact"),
        ("--server server-2", "intact reduced"),
        ("--health degraded", "reduced"),
        ("--server server-2 --health healthy", "intact"),
        ("--health unavailable", ""),
    ] {
        wait_until(STEP_TIMEOUT, || {
            let table = cluster.run_tervol(&Vec::from_iter(format!("volume list {options}").split(' ')))?;
            let names: Vec<_> = table.lines().skip(1).filter_map(|line| line.split(' ').next()).collect();
            ensure!(names.join(" ") == expected, "options={options:?} names={names:?}");
            Ok(())
        })?;
    }
    cluster.check_refusal(&["volume", "list", "--server", "missing"], "is not registered")?;

    let (_proxy, url) = start_proxy(&cluster)?;
    let browser = Browser::start(&cluster)?;
    browser.open_url(&format!("{url}?server=server-2"))?;
    browser.wait_for_text("#volumes .legend", "Showing 2 of 2")?;
    browser.click_element("#health-filter a[href*='health=degraded']")?;
    browser.wait_for_text("#volumes .legend", "Showing 1 of 1")?;
    browser.wait_for_text("#volumes table", "reduced")?;

    browser.open_url(&format!("{url}?is_paused=true"))?;
    browser.click_element("a.view[href*='view=events']")?;
    browser.click_element("#events a.actor")?;
    browser.wait_for_text("#events", "mode=cordoned")?;
    assert!(!browser.read_properties("#events", "textContent")?.concat().contains("primary_elected"));
    browser.open_url(&format!("{url}?view=events&before_sequence=3&is_paused=true"))?;
    browser.click_element("#newer")?;
    browser.wait_for_text("#events", "volume_created")?;
    browser.click_element("#older")?;
    browser.wait_for_text("#events .legend", "Showing 2Newer")?;
    assert!(browser.read_properties("#older", "href")?.is_empty());

    let mut command = cluster.create_tervol_command();
    command.args("credentials rotate gateway-1.pem --authority authority.pem --valid-for 2d".split(' '));
    tervol_harness::process::run_command(command.current_dir(cluster.get_cluster_directory().join("credentials")))?;
    browser.open_url(&url)?;
    browser.wait_for_text("#verdict .warning", "gateway gateway-1 expire in 1day")?;
    drop(browser);
    cluster.close();
    Ok(())
}
