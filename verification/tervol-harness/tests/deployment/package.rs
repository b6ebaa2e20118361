//! The Debian package, unpacked outside the checkout.

use std::fs;
use std::os::unix::fs::PermissionsExt;
use std::os::unix::process::CommandExt;
use std::path::Path;
use std::process::Command;

use anyhow::Result;
use seccompiler::{BpfProgram, SeccompAction, SeccompFilter};
use tervol_harness::process::{ChildGuard, locate_binary, run_command};

const NOBODY_ID: u32 = 65_534;
/// The same on every architecture.
const IO_URING_SETUP_SYSCALL: i64 = 425;

/// Does what the default profile of a container runtime does.
fn forbid_io_uring(command: &mut Command) -> Result<()> {
    let refusal = SeccompAction::Errno(rustix::io::Errno::PERM.raw_os_error() as u32);
    let rules = [(IO_URING_SETUP_SYSCALL, Vec::new())].into();
    let filter = SeccompFilter::new(rules, SeccompAction::Allow, refusal, std::env::consts::ARCH.try_into()?)?;
    let program = BpfProgram::try_from(filter)?;
    // SAFETY: the closure makes only system calls, which is allowed between fork and exec.
    unsafe {
        command.pre_exec(move || seccompiler::apply_filter(&program).map_err(|_| std::io::Error::last_os_error()))
    };
    Ok(())
}

#[test]
fn run_demo_from_package_as_restricted_user() -> Result<()> {
    let directory = tempfile::tempdir()?;
    fs::set_permissions(&directory, fs::Permissions::from_mode(0o1777))?;
    let root = directory.path().join("root");
    let script = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../scripts/build-package");
    let package = run_command(Command::new(script).arg(directory.path()).env("TERVOL_BINARY", locate_binary()?))?;
    run_command(Command::new("dpkg-deb").args(["--extract", package.trim()]).arg(&root))?;
    let binary = root.join("usr/bin/tervol");
    let migration_version = run_command(Command::new(root.join("usr/bin/tervol-migrate")).arg("--version"))?;
    assert_eq!(migration_version.trim(), format!("tervol-migrate {}", env!("CARGO_PKG_VERSION")));
    let dependencies = run_command(Command::new("dpkg-deb").args(["--field", package.trim(), "Depends"]))?;
    assert!(dependencies.contains("procps"), "ExecReload needs /bin/kill: dependencies={dependencies}");

    // `verify` requires each unit's program to exist, and reports an unknown key only as a warning.
    let mut verification = Command::new("systemd-analyze");
    verification.args(["verify", "--man=no"]);
    let mut user_lines = std::collections::BTreeSet::new();
    for name in ["tervol-controller.service", "tervol-gateway.service", "tervol-server@.service"] {
        let text = fs::read_to_string(root.join("lib/systemd/system").join(name))?;
        assert!(text.contains("\nLimitCORE=0\n"), "unit={name} allows core dumps");
        assert!(text.contains("\nType=notify\n"), "unit={name} does not wait for readiness");
        user_lines.extend(text.lines().filter(|line| line.starts_with("User=")).map(str::to_owned));
        fs::write(directory.path().join(name), text.replace("/usr/bin/tervol", &binary.to_string_lossy()))?;
        verification.arg(directory.path().join(name));
    }
    for name in ["tervol-backup@.service", "tervol-backup@.timer", "tervol-devices.service", "tervol-mirror@.service"] {
        let text = fs::read_to_string(root.join("lib/systemd/system").join(name))?;
        fs::write(directory.path().join(name), text.replace("/usr/bin/tervol", &binary.to_string_lossy()))?;
        verification.arg(directory.path().join(name));
    }
    let read_unit = |name| fs::read_to_string(directory.path().join(name));
    assert!(read_unit("tervol-devices.service")?.contains("\nAfter=tervol-gateway.service "));
    let gateway_unit = read_unit("tervol-gateway.service")?;
    assert!(gateway_unit.lines().any(|line| line.starts_with("Wants=") && line.contains("tervol-devices.service")));
    for name in ["tervol-controller.service", "tervol-gateway.service"] {
        assert!(read_unit(name)?.contains("\nStateDirectoryMode=0700\n"), "name={name}");
    }
    assert_eq!(user_lines.len(), 3, "roles share a user: {user_lines:?}");
    let output = verification.output()?;
    assert!(output.status.success() && !String::from_utf8_lossy(&output.stderr).contains("tervol"), "{output:?}");

    // Each example is valid up to its credentials file, which does not exist.
    let examples = root.join("usr/share/tervol/examples");
    for (command, kind) in
        [("controller", "controller"), ("server", "server"), ("gateway", "gateway"), ("status", "client")]
    {
        let output =
            Command::new(&binary).args([command, "--config"]).arg(examples.join(format!("{kind}.toml"))).output()?;
        assert!(String::from_utf8_lossy(&output.stderr).contains(".pem: No such file"), "{output:?}");
    }
    run_command(Command::new("virt-xml-validate").arg(examples.join("libvirt-domain.xml")).arg("domain"))?;

    let mut demo = Command::new("prlimit");
    demo.args(["--memlock=65536", "--nofile=1024"]).arg(&binary).arg("demo").uid(NOBODY_ID).gid(NOBODY_ID);
    demo.current_dir("/").env_clear().env("PATH", "/usr/bin").env("TMPDIR", directory.path());
    forbid_io_uring(&mut demo)?;
    assert!(run_command(&mut demo)?.contains("The demo passed"));
    Ok(())
}

#[test]
fn order_units_without_cycle_if_server_needs_network_mount() -> Result<()> {
    let directory = tempfile::tempdir()?;
    for entry in fs::read_dir(Path::new(env!("CARGO_MANIFEST_DIR")).join("../../packaging/systemd"))? {
        let entry = entry?;
        let text = fs::read_to_string(entry.path())?.replace("/usr/bin/tervol", "/bin/true");
        fs::write(directory.path().join(entry.file_name()), text)?;
    }
    fs::create_dir(directory.path().join("tervol-.service.d"))?;
    for (name, text) in [
        // A drop-in with this name applies to every Tervol unit.
        ("tervol-.service.d/mount.conf", "[Unit]\nRequiresMountsFor=/srv/disk1\nAfter=remote-fs.target\n"),
        ("srv-disk1.mount", "[Mount]\nWhat=/dev/mapper/disk1\nWhere=/srv/disk1\nType=ext4\nOptions=_netdev\n"),
        (
            "host.target",
            "[Unit]\nWants=tervol-server@disk1.service tervol-controller.service tervol-gateway.service remote-fs.target\n",
        ),
    ] {
        fs::write(directory.path().join(name), text)?;
    }
    let output = Command::new("systemd-analyze")
        .args(["verify", "--man=no", "host.target"])
        .env("SYSTEMD_UNIT_PATH", format!("{}:", directory.path().display()))
        .output()?;
    assert!(output.status.success() && !String::from_utf8_lossy(&output.stderr).contains("cycle"), "{output:?}");
    Ok(())
}

/// Runs `postinst` for an upgrade, with a mock service whose first `failed_reload_count` reloads keep the old program.
fn run_postinst(previous_version: &str, failed_reload_count: usize) -> Result<String> {
    let directory = tempfile::tempdir()?;
    let old_program = directory.path().join("sleep");
    // A file that this process writes can be open in another test's child, and then cannot be executed.
    run_command(Command::new("cp").arg("/bin/sleep").arg(&old_program))?;
    let old_process = ChildGuard::spawn(Command::new(&old_program).arg("infinity"))?;
    let new_process = ChildGuard::spawn(Command::new("sleep").arg("infinity"))?;
    fs::remove_file(old_program)?;
    let (old_pid, new_pid) = (old_process.id(), new_process.id());
    let mocks = format!(
        "getent() {{ :; }}
        sleep() {{ :; }}
        reload_count=0
        systemctl() {{
          case $1 in
            reload) reload_count=$((reload_count + 1)) ;;
            show) [ $reload_count -gt {failed_reload_count} ] && echo {new_pid} || echo {old_pid} ;;
          esac
        }}\n"
    );
    let script = include_str!("../../../../packaging/debian/postinst").replace("/run/systemd/system", "/");
    run_command(Command::new("sh").args(["-c", &(mocks + &script), "postinst", "configure", previous_version]))
}

#[test]
fn fail_installation_unless_gateway_reloads() -> Result<()> {
    run_postinst("0.3.1", 0)?;
    run_postinst("0.3.1", 3)?;
    crate::support::assert_error(run_postinst("0.3.1", 1000), "still runs the old program.\nDo not restart");
    Ok(())
}

#[test]
fn reload_no_gateway_before_release_0_3_1() -> Result<()> {
    for version in ["0.1.0", "0.3.0"] {
        let output = run_postinst(version, 1000)?;
        assert!(output.contains("run tervol-migrate") && !output.contains("Reloading"), "output={output}");
    }
    Ok(())
}

#[test]
fn disable_services_and_timers_at_purge() -> Result<()> {
    let directory = tempfile::tempdir()?;
    let paths = ["multi-user.target.wants/tervol-gateway.service", "timers.target.wants/tervol-backup@db.timer"]
        .map(|name| directory.path().join(name));
    for path in &paths {
        fs::create_dir(path.parent().unwrap())?;
        fs::write(path, "")?;
    }
    let script = include_str!("../../../../packaging/debian/postrm")
        .replace("/etc/systemd/system", &directory.path().to_string_lossy());
    run_command(Command::new("sh").args(["-c", &format!("systemctl() {{ :; }}\n{script}"), "postrm", "purge"]))?;
    assert!(!paths.iter().any(|path| path.exists()));
    Ok(())
}
