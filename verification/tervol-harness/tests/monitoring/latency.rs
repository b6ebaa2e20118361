//! Why a volume is slow, on the command line and in Chromium.

use std::time::Duration;

use anyhow::{Context, Result, ensure};
use tervol_api::{Latency, TopStatus};
use tervol_harness::cluster::STEP_TIMEOUT;
use tervol_harness::faults::{FaultCluster, FaultOptions};
use tervol_harness::{ClusterOptions, Load, LoadOptions, LocalCluster, wait_until};

use crate::browser::Browser;
use crate::page::start_proxy;

/// Waits until `expected_part` is over 95 ms, and most of the latency of the only active volume.
fn wait_for_main_part(cluster: &LocalCluster, expected_part: &str) -> Result<()> {
    wait_until(STEP_TIMEOUT, || {
        let top: TopStatus = serde_json::from_str(&cluster.run_tervol(&["top", "--sort", "latency", "--json"])?)?;
        ensure!((top.active_volume_count, top.active_server_count) == (1, 3), "{top:?}");
        let parts = top.volumes[0].io.latency.context("no latency")?.list_microseconds();
        let index = Latency::LABELS.iter().position(|label| *label == expected_part).context("unknown part")?;
        ensure!(parts[index] > (parts[0] * 2 / 3).max(95_000), "expected_part={expected_part} parts={parts:?}");
        println!("expected_part={expected_part} parts={parts:?}");
        Ok(())
    })
}

#[test]
fn attribute_latency_to_a_limit_a_link_and_the_disks() -> Result<()> {
    let options = FaultOptions { server_count: 3, has_faulty_disks: true, ..FaultOptions::default() };
    let cluster = FaultCluster::start(&options)?;
    let mut client = cluster.create_volume("db", 1 << 20)?.connect()?;
    let writer = std::thread::spawn(move || while client.write_at(0, &[1; 32 << 10]).is_ok() {});

    cluster.run_tervol(&["volume", "limits", "db", "--max-iops", "5"])?;
    wait_for_main_part(&cluster, "queueing")?;
    cluster.run_tervol(&["volume", "limits", "db", "--max-iops", "unlimited"])?;

    cluster.throttle_node("gateway-1", 200 << 10)?;
    wait_for_main_part(&cluster, "network")?;
    cluster.unthrottle_node("gateway-1")?;

    // The primary's own disk stays fast, so only the backups' reports can show the cause.
    let primary = cluster.find_server("db", tervol_harness::Role::Primary)?;
    for server in cluster.list_node_names("server")?.iter().filter(|server| **server != primary) {
        cluster.get_disk(server).slow_transfers(100 << 20, Duration::from_millis(100));
    }
    wait_for_main_part(&cluster, "disk")?;
    cluster.close()?;
    writer.join().expect("the writer does not panic");
    Ok(())
}

#[test]
fn show_top_gateways_and_the_latency_of_one_volume_in_chromium() -> Result<()> {
    let cluster = LocalCluster::start(ClusterOptions { server_count: 3, ..ClusterOptions::default() })?;
    cluster.create_volume("idle", 1 << 20)?;
    let mut loads = Vec::new();
    for (name, rate) in [("light", 5.0), ("busy", 100.0)] {
        let options = LoadOptions { requests_per_second: Some(rate), ..LoadOptions::default() };
        loads.push(Load::start(&[cluster.create_volume(name, 4 << 20)?], options)?);
    }
    wait_until(STEP_TIMEOUT, || {
        let text = cluster.run_tervol(&["top", "--limit", "1"])? + &cluster.run_tervol(&["volume", "show", "busy"])?;
        ensure!(
            ["\nbusy ", "1 of 2 volumes and 1 of 3 servers", " queueing + "].iter().all(|part| text.contains(part)),
            "{text}"
        );
        println!("{text}");
        Ok(())
    })?;
    cluster.check_refusal(&["top", "--server", "missing"], "is not registered")?;

    let (_proxy, url) = start_proxy(&cluster)?;
    let browser = Browser::start(&cluster)?;
    browser.open_url(&format!("{url}?volume=idle"))?;
    browser.wait_for_text("#volume-latency .legend", "None in this period")?;
    browser.click_element("a.view[href*='view=top']")?;
    browser.wait_for_text("#top-volumes tr:nth-child(2)", "busy")?;
    browser.wait_for_text("#top-servers .legend", "Showing 3 of 3")?;
    browser.save_optional_screenshot("top.png")?;
    browser.click_element("#top-volumes a[href*='volume=busy']")?;
    Latency::LABELS.iter().try_for_each(|label| browser.wait_for_text("#volume-latency .legend", label))?;
    browser.wait_for_text("#volume-io", "Writes/s")?;
    browser.wait_for_text("#volumes .gateway", "gateway-1")?;
    browser.save_optional_screenshot("volume.png")?;
    browser.click_element("a.view[href*='view=gateways']")?;
    browser.wait_for_text("#gateways tr", "gateway-1online")?;
    browser.wait_for_text("#gateways td", "busy light")?;
    assert_eq!(browser.take_console_messages()?, serde_json::json!([]));
    drop(browser);
    loads.into_iter().try_for_each(|load| load.stop().check_no_errors())?;
    cluster.close();
    Ok(())
}
