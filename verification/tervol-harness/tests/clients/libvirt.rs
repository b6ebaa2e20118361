//! The manual's procedures for libvirt, run as they are written on a Linux guest under emulation. They need root.

use std::io::{BufRead, BufReader};
use std::path::Path;
use std::process::{Command, Stdio};

use anyhow::{Context, Result, ensure};
use tervol_harness::faults::{FaultCluster, FaultOptions};
use tervol_harness::linux_guest::{KERNEL_ARGUMENTS, Kernel, LinuxGuest};
use tervol_harness::process::{ChildGuard, locate_binary, run_command};
use tervol_harness::wait_until;

use crate::failover::{TIMEOUT, wait_for_progress};
use crate::linux_guest::{check_workload, count_steps, start_workload};

const DEPLOYMENT_GUIDE: &str = include_str!("../../../../docs/deployment.md");
const VOLUMES_PAGE: &str = include_str!("../../../../docs/volumes.md");
const EXAMPLE_DOMAIN: &str = include_str!("../../../../packaging/examples/libvirt-domain.xml");
const IMAGE_DIRECTORY: &str = "/var/lib/libvirt/images";

/// Returns the first shell block after `heading`.
fn extract_commands<'a>(page: &'a str, heading: &str) -> Result<&'a str> {
    let block = page.split_once(heading).and_then(|(_, section)| section.split_once("```sh\n")?.1.split_once("```"));
    Ok(block.with_context(|| format!("heading={heading:?} has no shell block"))?.0)
}

/// Replaces the element `name`, which has attributes and a closing tag.
fn replace_element(xml: &str, name: &str, replacement: &str) -> Result<String> {
    let (prefix, rest) = xml.split_once(&format!("<{name} ")).context("the element is missing")?;
    let (_, suffix) = rest.split_once(&format!("</{name}>")).context("the element has no closing tag")?;
    Ok([prefix, replacement, suffix].concat())
}

/// A machine with libvirt and a gateway. Dropping it kills its guests.
struct Hypervisor {
    process: ChildGuard,
    /// A shell function that runs the command line against `cluster`.
    tervol_function: String,
    cluster: FaultCluster,
}

impl Hypervisor {
    fn start() -> Result<Self> {
        let cluster = FaultCluster::start(&FaultOptions::default())?;
        let uri = cluster.create_volume("probe", 1 << 20)?.uri;
        let socket_path = uri.split_once("?socket=").context("the URI has no socket")?.1;
        let mut command = cluster.get_network().create_command("unshare");
        command.args(["--mount", "--pid", "--fork", "--kill-child", "--mount-proc"]);
        command.arg(Path::new(env!("CARGO_MANIFEST_DIR")).join("guest/run-libvirtd")).arg(socket_path);
        let (mut process, mut line) = (ChildGuard::spawn(command.stdout(Stdio::piped()))?, String::new());
        BufReader::new(process.stdout.take().context("no stdout")?).read_line(&mut line)?;
        ensure!(line == "ready\n", "run-libvirtd has failed: it needs root");
        let config_path = cluster.get_cluster_directory().join("client.toml");
        let tervol_function = format!("tervol() {{ TERVOL_CONFIG={config_path:?} {:?} \"$@\"; }}", locate_binary()?);
        let hypervisor = Self { process, tervol_function, cluster };
        wait_until(TIMEOUT, || hypervisor.run_script("virsh version"))?;
        let guest_directory = Kernel::Default.build_image()?;
        hypervisor.run_script(&format!("cp {guest_directory:?}/vmlinuz {guest_directory:?}/initramfs ."))?;
        hypervisor.run_script("mkfs.ext4 -q -b 4096 disk.raw 128M")?;
        Ok(hypervisor)
    }

    fn build_command(&self, script: &str) -> Command {
        let namespaces = format!("/proc/{}/ns", self.process.id());
        let mut command = self.cluster.get_network().create_command("nsenter");
        command.args([format!("--mount={namespaces}/mnt"), format!("--pid={namespaces}/pid_for_children")]);
        // This variable overrides every other default of `virsh`, which could name a daemon that the test has not started.
        command.env("VIRSH_DEFAULT_CONNECT_URI", "qemu:///system");
        command.args(["bash", "-ec", &format!("{}\ncd {IMAGE_DIRECTORY}\n{script}", self.tervol_function)]);
        command
    }

    fn run_script(&self, script: &str) -> Result<String> {
        run_command(&mut self.build_command(script))
    }

    /// Writes `domain` to `domain.xml`, with emulation, the test kernel and a console.
    fn write_domain(&self, domain: &str) -> Result<()> {
        let kernel = format!(
            "<kernel>{IMAGE_DIRECTORY}/vmlinuz</kernel><initrd>{IMAGE_DIRECTORY}/initramfs</initrd><cmdline>{KERNEL_ARGUMENTS}</cmdline></os>"
        );
        let console = r#"<serial type="unix"><source mode="bind" path="/run/console.sock"/></serial>"#;
        let mut domain = domain.to_owned();
        for (old, new) in [
            (r#"type="kvm""#, r#"type="qemu""#),
            (r#""GiB">2"#, r#""MiB">256"#),
            ("<vcpu>2", "<vcpu>1"),
            ("</os>", &kernel),
            (r#"<serial type="pty"/>"#, console),
        ] {
            ensure!(domain.contains(old), "the domain lacks text={old:?}");
            domain = domain.replace(old, new);
        }
        self.run_script(&format!("cat >domain.xml <<'EOF'\n{domain}\nEOF")).map(drop)
    }

    fn connect_console(&self) -> Result<LinuxGuest> {
        LinuxGuest::connect_console(&mut self.build_command("exec socat - UNIX-CONNECT:/run/console.sock"))
    }

    /// `commands` end with `virsh start vm-1`. The guest stays paused until its console is connected.
    fn boot_guest(&self, commands: &str) -> Result<LinuxGuest> {
        self.run_script(&format!("{} --paused", commands.trim_end()))?;
        let mut guest = self.connect_console()?;
        wait_until(TIMEOUT, || {
            let devices = self.run_script("virsh qemu-monitor-command vm-1 --hmp info chardev")?;
            ensure!(devices.contains("charserial0: filename=unix:"), "the console is not connected: {devices}");
            Ok(())
        })?;
        self.run_script("virsh resume vm-1")?;
        guest.wait_for_boot()?;
        Ok(guest)
    }

    fn close(self) -> Result<()> {
        drop(self.process);
        self.cluster.close()
    }
}

#[test]
fn start_guest_of_deployment_guide_and_grow_its_disk() -> Result<()> {
    let hypervisor = Hypervisor::start()?;
    hypervisor.run_script("tervol volume import vm-1 disk.raw")?;
    hypervisor.write_domain(EXAMPLE_DOMAIN)?;
    let commands = extract_commands(DEPLOYMENT_GUIDE, "## 7. Start a guest")?;
    let mut guest = hypervisor.boot_guest(&commands.replace("/usr/share/tervol/examples/libvirt-", ""))?;
    start_workload(&mut guest)?;
    wait_for_progress(&mut || count_steps(&mut guest))?;
    hypervisor.run_script(&extract_commands(VOLUMES_PAGE, "### With libvirt")?.replace("40GiB", "256MiB"))?;
    let mut guest = hypervisor.connect_console()?;
    wait_until(TIMEOUT, || guest.run_command("grep -x 524288 /sys/block/vda/size"))?;
    guest.run_command("echo end | dd of=/dev/vda bs=4k seek=65535 conv=fsync")?;
    wait_for_progress(&mut || count_steps(&mut guest))?;
    check_workload(guest)?;
    hypervisor.run_script("tervol volume export vm-1 copy.raw --allow-attached; e2fsck -fn copy.raw")?;
    hypervisor.run_script("tail --bytes 4096 copy.raw | grep --text --line-regexp end")?;
    hypervisor.close()
}

/// The source is a file, which `virsh blockcopy` reads as it does an RBD image. QEMU runs as libvirt's default user.
#[test]
fn move_disk_of_running_guest_with_blockcopy() -> Result<()> {
    let hypervisor = Hypervisor::start()?;
    let disk = format!(
        r#"<disk type="file"><driver type="raw"/><source file="{IMAGE_DIRECTORY}/disk.raw"/><target dev="vda" bus="virtio"/></disk>"#
    );
    hypervisor.write_domain(&replace_element(&replace_element(EXAMPLE_DOMAIN, "seclabel", "")?, "disk", &disk)?)?;
    let mut guest = hypervisor.boot_guest("virsh define domain.xml; virsh start vm-1")?;
    start_workload(&mut guest)?;
    wait_for_progress(&mut || count_steps(&mut guest))?;
    hypervisor.run_script(extract_commands(VOLUMES_PAGE, "### Live import")?)?;
    wait_for_progress(&mut || count_steps(&mut guest))?;
    guest.run_command("echo moved >/mnt/marker")?;
    check_workload(guest)?;
    wait_until(TIMEOUT, || hypervisor.run_script("virsh domstate vm-1 | grep 'shut off'"))?;
    let mut guest = hypervisor.boot_guest("rm disk.raw; virsh start vm-1")?;
    guest.run_command("mount /dev/vda /mnt; grep moved /mnt/marker; umount /mnt")?;
    hypervisor.run_script("tervol volume export vm-1 copy.raw --allow-attached; e2fsck -fn copy.raw")?;
    hypervisor.close()
}
