//! The web page in Chromium, through `tervol web` with read-only credentials.

use std::io::{BufRead, BufReader};
use std::process::{Child, Stdio};
use std::time::Duration;
use std::{fs, thread};

use anyhow::{Context, Result, ensure};
use rustix::process::{Pid, Signal, kill_process};
use serde_json::json;
use tervol_harness::cluster::STEP_TIMEOUT;
use tervol_harness::process::run_command;
use tervol_harness::{ClusterOptions, Load, LoadOptions, LocalCluster, Role, wait_until};

use crate::browser::{Browser, create_curl_command};

const MARKUP_LABEL: &str = "\"><img src=x id=injected> &amp; </h3><script>alert(1)</script>";

/// Returns the process, which ends with the cluster, and the URL that it prints.
pub fn start_proxy(cluster: &LocalCluster) -> Result<(Child, String)> {
    let mut command = cluster.create_tervol_command();
    command.arg("web").arg("--config").arg(cluster.get_cluster_directory().join("client-read-only.toml"));
    let mut process = command.stdout(Stdio::piped()).spawn()?;
    let url = BufReader::new(process.stdout.take().expect("stdout is piped")).lines().next().context("no URL")??;
    Ok((process, url))
}

fn set_rack(cluster: &LocalCluster, server: &str, rack: &str) -> Result<()> {
    let path = cluster.get_cluster_directory().join(format!("config/{server}.toml"));
    let mut config: toml::Table = fs::read_to_string(&path)?.parse()?;
    config.insert("rack".into(), rack.into());
    fs::write(path, config.to_string())?;
    cluster.restart_node(server)
}

#[test]
fn follow_a_rebuild_in_chromium() -> Result<()> {
    let cluster = LocalCluster::start(ClusterOptions::default())?;
    for (server, rack) in [("server-1", MARKUP_LABEL), ("server-2", "b"), ("server-3", "b"), ("server-4", "c")] {
        set_rack(&cluster, server, rack)?;
    }
    let (_proxy, url) = start_proxy(&cluster)?;
    let browser = Browser::start(&cluster)?;
    browser.open_url(&url)?;
    browser.wait_for_text("#verdict", "4 / 4servers online")?;
    browser.wait_for_text(".rack:first-child", "server-3")?;
    browser.wait_for_text(".rack:last-child h3", MARKUP_LABEL)?;
    assert_eq!(browser.read_properties("img, script", "id")?, ["refresh"]);

    let volumes = [cluster.create_volume("db", 64 << 20)?];
    volumes[0].fill()?;
    browser.wait_for_text("#volumes .healthy", "healthy")?;
    // The rebuild takes longer than every timeout of this test, until the limit is lifted.
    cluster.run_tervol(&["rebuild", "limits", "--max-rate", "256KiB"])?;
    let load = Load::start(&volumes, LoadOptions { requests_per_second: Some(50.0), ..LoadOptions::default() })?;
    let (failed_node, spare) = (cluster.find_server("db", Role::Primary)?, cluster.list_spare_servers("db")?.remove(0));
    cluster.kill_node(&failed_node)?;
    browser.wait_for_text("#verdict h2", "Safe, with reduced redundancy: 1 volume has 2 of 3 replicas")?;
    browser.wait_for_text("#verdict", "done in about")?;
    browser.wait_for_text("#servers .server.offline", &failed_node)?;
    browser.wait_for_text("#volumes .rebuilding", &spare)?;
    browser.wait_for_text("#rebuild-progress .legend", "db")?;
    browser.wait_for_text("#latency .legend", "write p99")?;
    wait_until(STEP_TIMEOUT, || {
        let paths = browser.read_properties("#rebuild-progress path, #latency path.series-0", "outerHTML")?;
        ensure!(paths.len() >= 2 && paths.iter().all(|path| path.matches(',').count() > 2), "paths={paths:?}");
        Ok(())
    })?;
    // All in one output. A session can restart, so a single reading could fall between two.
    let expected_parts = ["1 volume has 2 of 3 replicas", "1 running, 0 queued", &format!("{failed_node} is offline")];
    wait_until(STEP_TIMEOUT, || {
        let status = cluster.run_tervol(&["status"])?;
        ensure!(expected_parts.iter().all(|expected| status.contains(expected)), "{status}");
        Ok(())
    })?;
    browser.save_optional_screenshot("rebuild.png")?;
    browser.emulate_phone()?;
    wait_until(STEP_TIMEOUT, || {
        let script = "const label = document.querySelector('progress').parentElement; scrollTo(0, label.closest('section').offsetTop);
            return label.textContent.includes('left') && label.getBoundingClientRect().right <= screen.width";
        ensure!(browser.run_script(script)? == true, "the remaining time is outside the viewport");
        Ok(())
    })?;
    browser.save_optional_screenshot("phone.png")?;

    cluster.run_tervol(&["rebuild", "limits", "--max-rate", "unlimited"])?;
    browser.wait_for_text("#verdict h2", "Safe: every volume has 3 in-sync replicas")?;
    load.stop().check_no_errors()?;
    wait_until(STEP_TIMEOUT, || {
        browser.click_element(&format!("#servers a[href*='={spare}&']"))?;
        ensure!(browser.read_properties("#server-details", "textContent")?.concat().starts_with(&spare), "no details");
        Ok(())
    })?;
    browser.wait_for_text("#events", "target_lsn=")?;
    assert_eq!(browser.take_console_messages()?, json!([]));
    assert_eq!(wait_until(STEP_TIMEOUT, || browser.list_invalid_declarations())?, json!([]));

    let leader: serde_json::Value = serde_json::from_str(&cluster.run_tervol(&["status", "--json"])?)?;
    let leader = leader["leader"].as_str().context("no leader")?;
    cluster.kill_node(leader)?;
    browser.wait_for_text("#verdict", "2 / 3controllers up")?;
    browser.wait_for_text("#verdict .controller", &format!("{leader} is unreachable"))?;
    drop(browser);
    cluster.close();
    Ok(())
}

/// Checks the banner, the color of the verdict and the title.
fn wait_for_staleness(browser: &Browser, is_stale: bool) -> Result<()> {
    let script = "return [document.querySelector('#stale').checkVisibility(),
        getComputedStyle(document.querySelector('#verdict')).filter == 'grayscale(1)', document.title == 'Tervol: stale']";
    wait_until(STEP_TIMEOUT, || {
        let indicators = browser.run_script(script)?;
        ensure!(indicators == json!([is_stale, is_stale, is_stale]), "indicators={indicators} is_stale={is_stale}");
        Ok(())
    })
}

#[test]
fn mark_the_status_stale_when_updates_stop() -> Result<()> {
    let cluster = LocalCluster::start(ClusterOptions { server_count: 3, ..ClusterOptions::default() })?;
    let (proxy, url) = start_proxy(&cluster)?;
    let browser = Browser::start(&cluster)?;
    browser.open_url(&format!("{url}?is_paused=true"))?;
    browser.wait_for_text("#age", " s ago")?;
    wait_for_staleness(&browser, true)?;
    browser.wait_for_text("#stale", "s old. Updates are paused")?;
    browser.click_element("#pause")?;
    wait_for_staleness(&browser, false)?;

    let proxy_pid = Pid::from_child(&proxy);
    kill_process(proxy_pid, Signal::STOP)?;
    // This message appears only while the first missed request is pending.
    browser.wait_for_text("#stale", "do not answer")?;
    wait_for_staleness(&browser, true)?;
    browser.save_optional_screenshot("stale.png")?;
    kill_process(proxy_pid, Signal::CONT)?;
    wait_for_staleness(&browser, false)?;

    let controllers = cluster.list_node_names("controller")?;
    controllers.iter().try_for_each(|name| cluster.kill_node(name))?;
    browser.wait_for_text("#stale", "do not answer")?;
    wait_for_staleness(&browser, true)?;
    browser.open_url(&url)?;
    browser.wait_for_text("#verdict", "No current status")?;
    controllers.iter().try_for_each(|name| cluster.start_node(name))?;
    browser.wait_for_text("#verdict", "3 / 3controllers up")?;
    wait_for_staleness(&browser, false)?;
    drop(browser);
    cluster.close();
    Ok(())
}

#[test]
fn search_for_a_volume_and_show_advice_in_chromium() -> Result<()> {
    let cluster = LocalCluster::start(ClusterOptions { server_count: 3, ..ClusterOptions::default() })?;
    for index in 0..14 {
        cluster.create_volume(&format!("db-{index:02}"), 4 << 20)?;
    }
    let (_proxy, url) = start_proxy(&cluster)?;
    let browser = Browser::start(&cluster)?;
    browser.emulate_phone()?;
    browser.open_url(&format!("{url}?volume=missing"))?;
    browser.wait_for_text("#not-found", "volume \"missing\" does not exist")?;
    assert!(browser.read_properties(".unavailable, #error", "id")?.is_empty());

    browser.open_url(&url)?;
    browser.wait_for_text("#volumes .legend", "Showing 12 of 14")?;
    browser.run_script(
        "const input = document.querySelector('input'); input.focus(); input.value = 'B-13'; scrollTo(0, 300)",
    )?;
    cluster.create_volume("logs", 4 << 20)?;
    browser.wait_for_text("#volumes .legend", "Showing 12 of 15")?;
    let state = browser.run_script("return [document.activeElement.value, scrollY]")?;
    assert_eq!(state, json!(["B-13", 300]));
    browser.click_element("form button")?;
    browser.wait_for_text("#volumes .legend", "Showing 1 of 1")?;
    browser.click_element("#volumes a[href*='volume=db-13']")?;
    browser.wait_for_text("#volumes", "db-13")?;
    assert!(browser.read_properties("#latency", "id")?.is_empty());

    let failed_nodes = [cluster.find_server("db-13", Role::Primary)?, cluster.find_server("db-13", Role::Backup)?];
    failed_nodes.iter().try_for_each(|name| cluster.kill_node(name))?;
    for expected in ["Restart", &failed_nodes[0], &failed_nodes[1], "TervolVolumeAtRisk"] {
        browser.wait_for_text("#advice", expected)?;
    }
    browser.wait_for_text("#verdict", "15 volumes serve no I/O")?;
    browser.save_optional_screenshot("advice.png")?;
    for text in [browser.read_properties("#verdict", "textContent")?.concat(), cluster.run_tervol(&["status"])?] {
        assert!(text.contains("Restart server-") && !text.contains("replacement_delay"), "{text}");
    }
    drop(browser);
    cluster.close();
    Ok(())
}

#[test]
fn refuse_a_request_without_the_token_or_a_certificate() -> Result<()> {
    let cluster = LocalCluster::start(ClusterOptions { server_count: 3, ..ClusterOptions::default() })?;
    let (_proxy, url) = start_proxy(&cluster)?;
    let fetch_status_code = |method: &str, url: &str| {
        let arguments =
            ["--insecure", "--output", "/dev/null", "--write-out", "%{http_code}", "--request", method, url];
        run_command(create_curl_command(&cluster).args(arguments))
    };
    let origin = url.rsplit_once('/').context("no token")?.0;
    assert!(origin.starts_with("http://127.0.0.1:"), "{url}");
    assert_eq!(fetch_status_code("GET", &url)?, "200");
    assert_eq!(fetch_status_code("GET", &format!("{url}?volume=missing"))?, "404");
    assert_eq!(fetch_status_code("POST", &url)?, "405");
    for url in [format!("{origin}/"), format!("{url}0"), format!("{url}/v1/status"), format!("{origin}/v1/status")] {
        assert_eq!(fetch_status_code("GET", &url)?, "403", "{url}");
    }
    let direct_url = format!("https://{}:7101/v1/page", cluster.get_node("controller-1")?.ip);
    let error = fetch_status_code("GET", &direct_url).expect_err("the handshake needs a certificate").to_string();
    assert!(error.contains("curl: (55)") || error.contains("curl: (56)"), "{error}");
    cluster.close();
    Ok(())
}

#[test]
#[ignore = "takes a minute, and replaces docs/web-page.png"]
fn take_the_readme_screenshot() -> Result<()> {
    let cluster = LocalCluster::start(ClusterOptions { server_count: 12, ..ClusterOptions::default() })?;
    for index in 0..12 {
        set_rack(&cluster, &format!("server-{}", index + 1), ["rack-a", "rack-b", "rack-c"][index / 4])?;
    }
    let names = "postgres web-1 web-2 mail git ci-cache wiki queue search builds logs ldap".split(' ').enumerate();
    let volumes = names.map(|(index, name)| cluster.create_volume(name, (72 + 6 * index as u64) << 20));
    let volumes = volumes.collect::<Result<Vec<_>>>()?;
    volumes.iter().try_for_each(|volume| volume.fill())?;
    cluster.run_tervol(&["rebuild", "limits", "--max-rate", "2MiB"])?;
    let (_proxy, url) = start_proxy(&cluster)?;
    let browser = Browser::start(&cluster)?;
    let _load = Load::start(&volumes, LoadOptions { requests_per_second: Some(600.0), ..LoadOptions::default() })?;
    thread::sleep(Duration::from_secs(12));
    cluster.kill_node(&cluster.find_server("postgres", Role::Primary)?)?;
    thread::sleep(Duration::from_secs(30));
    browser.open_url(&url)?;
    browser.save_screenshot(concat!(env!("CARGO_MANIFEST_DIR"), "/../../docs/web-page.png").as_ref())?;
    println!("{}", cluster.run_tervol(&["status"])?);
    drop(browser);
    cluster.close();
    Ok(())
}
