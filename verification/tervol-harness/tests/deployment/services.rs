//! What the systemd units need from the nodes.

use std::fs;
use std::os::unix::fs::{MetadataExt, chown, symlink};
use std::os::unix::net::UnixDatagram;
use std::process::{Command, Stdio};

use anyhow::Result;
use rustix::process::{Pid, Signal, kill_process};
use tervol_harness::process::{ChildGuard, run_command};

use crate::support::*;

#[test]
fn notify_readiness_only_after_a_successful_start() -> Result<()> {
    let cluster = start_cluster()?;
    let volume = cluster.create_volume("db", MIB)?;
    let directory = tempfile::tempdir_in("/tmp")?;
    for (role, name) in [("controller", "controller-1"), ("server", "server-1"), ("gateway", "gateway-1")] {
        let socket = UnixDatagram::bind(directory.path().join(role))?;
        let receive_message = || {
            let mut buffer = [0; 64];
            socket.recv(&mut buffer).map(|length| String::from_utf8_lossy(&buffer[..length]).into_owned())
        };
        let mut command = cluster.create_tervol_command();
        command.arg(role).env("TERVOL_CONFIG", cluster.get_cluster_directory().join(format!("config/{name}.toml")));
        command.env("NOTIFY_SOCKET", directory.path().join(role)).stderr(Stdio::null());
        assert!(!command.status()?.success(), "a second process of name={name} has started");
        socket.set_nonblocking(true)?;
        assert!(receive_message().is_err(), "name={name} was ready before it failed");

        cluster.kill_node(name)?;
        socket.set_nonblocking(false)?;
        socket.set_read_timeout(Some(TIMEOUT))?;
        let process = ChildGuard::spawn(&mut command)?;
        assert_eq!(receive_message()?, "READY=1\n");
        if role == "gateway" {
            let mut client = tervol_nbd::client::NbdClient::connect(&volume.uri)?;
            kill_process(Pid::from_child(&process), Signal::USR2)?;
            assert_eq!(receive_message()?, "READY=1\n");
            client.write_at(0, &[1; 4096])?;
        }
    }
    cluster.close();
    Ok(())
}

#[test]
fn adopt_only_the_files_of_the_node_and_of_the_previous_user() -> Result<()> {
    let cluster = start_cluster()?;
    cluster.stop_all_nodes()?;
    let foreign_path = locate_credentials(&cluster, "gateway-1");
    for (role, name) in [("controller", "controller-1"), ("server", "server-1")] {
        let data_directory = cluster.get_node(name)?.data_directory;
        let config_path = cluster.get_cluster_directory().join(format!("config/{name}.toml"));
        symlink(&foreign_path, data_directory.join("link"))?;
        run_command(Command::new("chown").args(["--recursive", "901:901"]).arg(cluster.get_cluster_directory()))?;
        chown(&config_path, Some(0), None)?;
        let mut command = Command::new(cluster.get_scratch_directory().join("tervol"));
        run_command(command.args(["adopt-files", role, "--from", "901", "--to", "902", "--config"]).arg(&config_path))?;

        let owners = run_command(Command::new("find").arg(&data_directory).args(["-printf", "%U:%G\n"]))?;
        assert!(owners.lines().count() > 3 && owners.lines().all(|owner| owner == "902:902"), "{owners}");
        let paths = [&locate_credentials(&cluster, name), &config_path, &foreign_path];
        let owners = paths.map(|path| fs::metadata(path).map(|metadata| (metadata.uid(), metadata.gid())).ok());
        assert_eq!(owners, [(902, 902), (0, 902), (901, 901)].map(Some));
    }
    cluster.close();
    Ok(())
}
