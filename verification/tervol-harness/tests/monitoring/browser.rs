//! Chromium, driven through WebDriver. It runs in the cluster's network namespace, where `curl` reaches it.

use std::path::Path;
use std::process::{Child, Command, Stdio};

use anyhow::{Context, Result, ensure};
use base64::Engine;
use serde_json::{Value, json};
use tervol_harness::cluster::STEP_TIMEOUT;
use tervol_harness::process::run_command;
use tervol_harness::{LocalCluster, wait_until};

/// The namespace is private, so the port is free.
const DRIVER_PORT: u16 = 9515;

pub struct Browser<'a> {
    cluster: &'a LocalCluster,
    driver: Child,
    url: String,
}

pub fn create_curl_command(cluster: &LocalCluster) -> Command {
    let mut command = cluster.get_network().create_command("curl");
    command.args(["--silent", "--show-error", "--noproxy", "*", "--max-time", "120"]);
    command
}

impl<'a> Browser<'a> {
    pub fn start(cluster: &'a LocalCluster) -> Result<Self> {
        let mut command = cluster.get_network().create_command("chromedriver");
        command.arg(format!("--port={DRIVER_PORT}")).env("TMPDIR", cluster.get_scratch_directory());
        let driver = command.stdout(Stdio::null()).spawn()?;
        let mut browser = Self { cluster, driver, url: format!("http://127.0.0.1:{DRIVER_PORT}") };
        wait_until(STEP_TIMEOUT, || browser.send_command("status", None)).context("install chromium-driver")?;
        // Every process in the namespace has user ID 0, with which Chromium's sandbox does not start.
        let arguments = "--headless --no-sandbox --disable-gpu --disable-dev-shm-usage --no-proxy-server \
            --disable-background-networking --disable-component-update --hide-scrollbars --window-size=1440,1090";
        let options = json!({
            "goog:chromeOptions": {"args": Vec::from_iter(arguments.split(' '))},
            "goog:loggingPrefs": {"browser": "WARNING"},
        });
        let session = browser.send_command("session", Some(json!({"capabilities": {"alwaysMatch": options}})))?;
        browser.url += &format!("/session/{}", session["sessionId"].as_str().context("no sessionId")?);
        Ok(browser)
    }

    fn send_command(&self, path: &str, body: Option<Value>) -> Result<Value> {
        let mut command = create_curl_command(self.cluster);
        command.args(body.iter().flat_map(|body| ["--data-raw".into(), body.to_string()]));
        let mut response: Value = serde_json::from_str(&run_command(command.arg(format!("{}/{path}", self.url)))?)?;
        ensure!(response["value"]["error"].is_null(), "WebDriver path={path}: {}", response["value"]["message"]);
        Ok(response["value"].take())
    }

    pub fn open_url(&self, url: &str) -> Result<()> {
        self.send_command("url", Some(json!({"url": url}))).map(drop)
    }

    pub fn run_script(&self, script: &str) -> Result<Value> {
        self.send_command("execute/sync", Some(json!({"script": script, "args": []})))
    }

    pub fn emulate_phone(&self) -> Result<()> {
        let metrics = json!({"width": 360, "height": 740, "deviceScaleFactor": 1, "mobile": true});
        let body = json!({"cmd": "Emulation.setDeviceMetricsOverride", "params": metrics});
        self.send_command("goog/cdp/execute", Some(body)).map(drop)
    }

    /// Saves a screenshot if `TERVOL_SCREENSHOT_DIRECTORY` is set.
    pub fn save_optional_screenshot(&self, file_name: &str) -> Result<()> {
        let output_directory = std::env::var_os("TERVOL_SCREENSHOT_DIRECTORY");
        output_directory.map_or(Ok(()), |directory| self.save_screenshot(&Path::new(&directory).join(file_name)))
    }

    /// Returns a property of each element that matches `selector`, in one step, so that no reload intervenes.
    pub fn read_properties(&self, selector: &str, property: &str) -> Result<Vec<String>> {
        let script =
            "return [...document.querySelectorAll(arguments[0])].map(element => String(element[arguments[1]]))";
        let body = json!({"script": script, "args": [selector, property]});
        Ok(serde_json::from_value(self.send_command("execute/sync", Some(body))?)?)
    }

    /// Never reloads the page, so a change shows that the page updates itself.
    pub fn wait_for_text(&self, selector: &str, expected: &str) -> Result<()> {
        wait_until(STEP_TIMEOUT, || {
            let texts = self.read_properties(selector, "textContent")?;
            ensure!(texts.iter().any(|text| text.contains(expected)), "{selector} lacks {expected:?}: {texts:?}");
            Ok(())
        })
    }

    /// Retries if a reload replaces the element before the click.
    pub fn click_element(&self, selector: &str) -> Result<()> {
        wait_until(STEP_TIMEOUT, || {
            let element = self.send_command("element", Some(json!({"using": "css selector", "value": selector})))?;
            let id = element.as_object().and_then(|element| element.values().next()?.as_str()).context("no element")?;
            self.send_command(&format!("element/{id}/click"), Some(json!({}))).map(drop)
        })
    }

    /// Returns the console's warnings and errors, which include blocked resources and invalid SVG.
    pub fn take_console_messages(&self) -> Result<Value> {
        self.send_command("se/log", Some(json!({"type": "browser"})))
    }

    /// Returns the declarations of the page's style sheet that Chromium does not accept.
    pub fn list_invalid_declarations(&self) -> Result<Value> {
        let script = r"return document.querySelector('style').textContent.match(/[\w-]+: [^;{}]+(?=;)/g).filter(text => !CSS.supports(text))";
        self.run_script(script)
    }

    pub fn save_screenshot(&self, path: &Path) -> Result<()> {
        let image = self.send_command("screenshot", None)?;
        Ok(std::fs::write(path, base64::prelude::BASE64_STANDARD.decode(image.as_str().context("no image")?)?)?)
    }
}

impl Drop for Browser<'_> {
    fn drop(&mut self) {
        // Whatever survives this ends with the namespace.
        let _ = run_command(create_curl_command(self.cluster).args(["--request", "DELETE", &self.url]));
        let _ = self.driver.kill().and_then(|()| self.driver.wait());
    }
}
