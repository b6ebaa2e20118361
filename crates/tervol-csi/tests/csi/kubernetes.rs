//! The commands of `docs/kubernetes.md` and the manifests, on a real control plane and two virtual machines with kubelets.

mod sidecars;

use std::path::Path;
use std::process::Command;
use std::time::Instant;

use anyhow::{Context, Result, ensure};
use serde_json::Value;
use tervol_harness::linux_guest::LinuxGuest;
use tervol_harness::process::{map_in_parallel, run_command};

use crate::fixture::*;

const PACKAGE_DIRECTORY: &str = env!("CARGO_MANIFEST_DIR");
const FILE_DIRECTORY: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/csi/kubernetes");
const POD_VOLUME_PATH: &str = "/proc/$(cat /tmp/kubelet.pid)/root/var/lib/kubelet/pods/*/volumes/*/files/mount";

pub struct Kubernetes {
    nodes: Vec<LinuxGuest>,
    fixture: Fixture,
    start_time: Instant,
}

fn get_manual_script(index: usize) -> &'static str {
    let manual = include_str!("../../../../docs/kubernetes.md");
    manual.split("```sh").nth(index + 1).and_then(|text| text.split("```").next()).unwrap()
}

fn start_node(number: u16, directory: &Path) -> Result<LinuxGuest> {
    let programs = [
        "containerd",
        "containerd-shim-runc-v2",
        "ctr",
        "runc",
        "kubelet",
        "losetup",
        &format!("{FILE_DIRECTORY}/start-node"),
    ];
    let drive = format!("file={}/image.tar,format=raw,if=virtio,readonly=on", directory.display());
    let mut guest = boot_node(Kernel::Default, number, &programs, "", &["-drive", &drive])?;
    let config =
        std::fs::read_to_string(directory.join("kubeconfig"))?.replace("127.0.0.1", "10.0.2.2").replace('\n', "");
    guest.run_command(&format!("echo '{config}' >/tmp/kubeconfig; start-node gateway-{number}"))?;
    guest.run_command(&format!(
        "cd /proc/$(cat /tmp/kubelet.pid)/root; (until [ -S var/lib/kubelet/plugins/csi.tervol/csi.sock ]; do sleep 0.5; done; \
         socat UNIX-LISTEN:var/lib/kubelet/plugins_registry/tervol.sock,fork TCP:10.0.2.2:{}) 2>/tmp/registrar.log &",
        sidecars::REGISTRAR_PORT
    ))?;
    Ok(guest)
}

impl Kubernetes {
    fn run_script(&self, script: &str) -> Result<String> {
        let (mut command, directory) = (Command::new("bash"), self.fixture.cluster.get_scratch_directory());
        command.env("KUBECONFIG", directory.join("kubeconfig")).env("HOME", directory);
        command.env("CONTROLLERS", format_controller_addresses(&self.fixture.cluster)?);
        run_command(command.current_dir(directory).args(["-euc", script]))
    }

    fn list_objects(&self, kind: &str) -> Result<Vec<Value>> {
        let list: Value = self.run_script(&format!("kubectl get {kind} --output json"))?.parse()?;
        list["items"].as_array().cloned().context("the list has no items")
    }

    fn patch_object(&self, object: &str, patch: Value) -> Result<()> {
        self.run_script(&format!("kubectl patch {object} --type merge --patch '{patch}'")).map(drop)
    }

    /// Acts as the attacher meanwhile.
    async fn wait_until<T>(&mut self, condition: &str, check: impl Fn(&mut Self) -> Result<T>) -> Result<T> {
        eprintln!("elapsed={:?}: waiting until {condition}", self.start_time.elapsed());
        let result = poll_until(async || {
            sidecars::update_attachments(self).await?;
            check(self).inspect_err(|_| std::thread::sleep(std::time::Duration::from_millis(500)))
        });
        result.await.with_context(|| format!("expected that {condition}"))
    }

    async fn install_driver(&mut self) -> Result<()> {
        let programs = DRIVER_PROGRAMS.join(" ") + " bash dd grep head md5sum sleep sync";
        self.run_script(&format!(
            "ln --symbolic cluster/credentials/authority.pem '{PACKAGE_DIRECTORY}/../../packaging' .
             '{FILE_DIRECTORY}/build-image' {programs}
             '{FILE_DIRECTORY}/start-control-plane'"
        ))?;
        sidecars::start_registrar()?;
        let directory = self.fixture.cluster.get_scratch_directory();
        self.nodes = map_in_parallel(&[1, 2], |number| start_node(*number, directory))?;
        self.wait_until("the nodes exist", |kubernetes| kubernetes.run_script("kubectl get node gateway-{1,2}"))
            .await?;
        // The overlay removes the containers whose images are not available.
        self.run_script(
            r#"mkdir overlay; cat >overlay/kustomization.yaml <<'END'
resources: [../packaging/kubernetes]
images: [{name: localhost/tervol-csi, newTag: test}]
replicas: [{name: tervol-csi-controller, count: 0}]
patches: [{target: {kind: DaemonSet}, patch: '[{"op": "remove", "path": "/spec/template/spec/containers/1"}]'}]
END"#,
        )?;
        let script = get_manual_script(0).replace("--kustomize packaging/kubernetes", "--kustomize overlay");
        ensure!(script.contains("overlay"), "the manual's command has changed");
        self.run_script(&format!("PATH=$PWD:$PATH; export TERVOL_CONFIG=cluster/client.toml; {script}")).map(drop)
    }

    /// Returns the steps of the node's pod that wrote to `target` with `exit_status`.
    fn list_steps(&mut self, node_index: usize, target: &str, exit_status: u8) -> Result<Vec<String>> {
        let (results, prefix) =
            (self.nodes[node_index].run_command("cat /tmp/results")?, format!("{target} {exit_status} "));
        Ok(results
            .lines()
            .filter_map(|line| Some(format!("gateway-{} {}", node_index + 1, line.strip_prefix(&prefix)?)))
            .collect())
    }

    fn check_step_count(&mut self, node_index: usize, exit_status: u8, expected: usize) -> Result<usize> {
        let step_count = self.list_steps(node_index, "device", exit_status)?.len();
        ensure!(step_count >= expected, "step_count={step_count}, expected {expected}");
        Ok(node_index)
    }

    async fn move_pod(&mut self) -> Result<()> {
        self.run_script(get_manual_script(1))?;
        sidecars::provision_claims(self).await?;
        let find_drivers = "kubectl get csinode --output yaml | grep --count nodeID | grep 2";
        self.wait_until("the drivers have registered", |kubernetes| kubernetes.run_script(find_drivers)).await?;
        self.run_script(&format!("kubectl apply --filename '{FILE_DIRECTORY}/writer.yaml'"))?;
        let find_writer = |kubernetes: &mut Self| {
            kubernetes.check_step_count(0, 0, 2).or_else(|_| kubernetes.check_step_count(1, 0, 2))
        };
        let old_index = self.wait_until("the pod writes", find_writer).await?;
        let (old_node, new_index) = (format!("gateway-{}", old_index + 1), 1 - old_index);

        // Another container reconnects the devices while the driver cannot.
        let format_signal = |signal| format!("kill -{signal} $(ps | awk '/tervol-csi [n]ode/ {{ print $1 }}')");
        self.nodes[old_index].run_command(&format_signal("STOP"))?;
        self.fixture.cluster.restart_node(&old_node)?;
        let expected = self.list_steps(old_index, "device", 0)?.len() + 2;
        self.wait_until("the pod writes again", |kubernetes| kubernetes.check_step_count(old_index, 0, expected))
            .await?;
        self.nodes[old_index].run_command(&format_signal("CONT"))?;

        // Kubernetes loses the node, but its pod and its gateway keep running.
        self.nodes[old_index].run_command("kill -STOP $(cat /tmp/kubelet.pid)")?;
        self.run_script(&format!("NODE={old_node}; {}", get_manual_script(2)))?;
        self.wait_until("the successor writes", |kubernetes| kubernetes.check_step_count(new_index, 0, 2)).await?;
        let expected = self.list_steps(old_index, "device", 1)?.len() + 2;
        self.wait_until("the old pod's writes fail", |kubernetes| kubernetes.check_step_count(old_index, 1, expected))
            .await?;

        // The device's requests would now wait for ever, unless the driver ends them.
        self.fixture.cluster.restart_node(&old_node)?;
        let expected = self.list_steps(old_index, "device", 1)?.len() + 2;
        self.wait_until("the driver ends the requests", |kubernetes| {
            kubernetes.check_step_count(old_index, 1, expected)
        })
        .await?;
        // The kubelet's loop device keeps a raw device open, so no other NBD client can take its number from the running pod.
        self.nodes[old_index].run_command(
            "grep volumeDevices /sys/block/loop*/loop/backing_file; [ $(cat /sys/block/nbd*/pid | wc -l) = 2 ]",
        )?;
        self.nodes[old_index].run_command("kill -CONT $(cat /tmp/kubelet.pid)")?;
        sidecars::expand_claim(self, "files", 256 * MIB).await?;
        self.wait_until("the old node has no device", |kubernetes| {
            kubernetes.nodes[old_index].run_command("! ls /sys/block/nbd*/backend")
        })
        .await?;
        self.wait_until("the kubelet reports the new size", |kubernetes| {
            let summary: Value =
                kubernetes.nodes[new_index].run_command("wget -qO- http://127.0.0.1:10255/stats/summary")?.parse()?;
            let pods = summary["pods"].as_array().into_iter().flatten();
            let mut volumes = pods.flat_map(|pod| pod["volume"].as_array().into_iter().flatten());
            ensure!(
                volumes.any(|volume| volume["name"] == "files" && volume["capacityBytes"].as_i64() > Some(200 * MIB))
            );
            Ok(())
        })
        .await?;
        self.check_writes(old_index, new_index)
    }

    /// The successor has found every write that the old pod ever completed. The first one that failed may have taken effect.
    fn check_writes(&mut self, old_index: usize, new_index: usize) -> Result<()> {
        let results = self.nodes[new_index].run_command("cat /tmp/results")?;
        let (saved_steps, failed_steps) =
            (self.list_steps(old_index, "device", 0)?, self.list_steps(old_index, "device", 1)?);
        let is_found = |step: &String| results.starts_with(&format!("content: OK\ndevice had {step}\n"));
        ensure!(
            saved_steps.last().into_iter().chain(failed_steps.first()).any(is_found),
            "results={results} saved_steps={saved_steps:?}"
        );
        ensure!(!results.contains("file 1") && !results.contains("device 1"), "results={results}");

        let (saved_steps, failed_steps) =
            (self.list_steps(old_index, "file", 0)?, self.list_steps(old_index, "file", 1)?);
        let expected = [saved_steps, self.list_steps(new_index, "file", 0)?].concat();
        let log = self.nodes[new_index]
            .run_command(&format!("echo 3 >/proc/sys/vm/drop_caches; cat {POD_VOLUME_PATH}/log"))?;
        let steps = Vec::from_iter(log.lines().filter(|step| *step != failed_steps[0]).map(String::from));
        ensure!(steps.starts_with(&expected), "steps={steps:?}, expected {expected:?}");
        Ok(())
    }
}

#[tokio::test]
async fn move_pod_from_lost_node_and_expand_its_volume() -> Result<()> {
    let mut kubernetes = Kubernetes {
        nodes: Vec::new(),
        fixture: Fixture::start_with_guest_image(Kernel::Default).await?,
        start_time: Instant::now(),
    };
    let result = async {
        kubernetes.install_driver().await?;
        kubernetes.move_pod().await
    };
    if let Err(error) = result.await {
        let print_logs =
            "tail -n 30 /tmp/*.log /tmp/results /proc/$(cat /tmp/kubelet.pid)/root/var/log/pods/*/*/*.log || true";
        let events = kubernetes.run_script("kubectl get events --all-namespaces");
        for output in kubernetes.nodes.iter_mut().map(|node| node.run_command(print_logs)).chain([events]).flatten() {
            eprintln!("{output}");
        }
        return Err(error);
    }
    kubernetes.fixture.cluster.close()
}
