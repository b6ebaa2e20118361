//! Runs the binary as a user would.

use std::fs;
use std::io::{BufRead, BufReader, Write};
use std::net::{TcpListener, TcpStream};
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};

use rustix::fs::{CWD, RenameFlags, renameat_with};
use rustix::process::{Pid, Signal, kill_process};
use serde_json::Value;
use tempfile::TempDir;
use tervol_nbd::client::NbdClient;
use tervol_protocol::Revocation;
use tervol_transport::rustls::{ServerConnection, StreamOwned};
use tervol_transport::{Credentials, compute_generation_end};

/// Runs commands in a temporary directory, with the cluster in `cluster_directory`. Stops the cluster on drop.
struct Workspace {
    root: TempDir,
    cluster_directory: PathBuf,
}

impl Workspace {
    fn new(cluster_name: &str) -> Self {
        let root = TempDir::new().unwrap();
        Self { cluster_directory: root.path().join(cluster_name), root }
    }

    fn create_command(&self, arguments: &str) -> Command {
        let mut command = Command::new(env!("CARGO_BIN_EXE_tervol"));
        command.args(arguments.split(' ')).current_dir(self.root.path()).env("TMPDIR", self.root.path());
        if arguments.starts_with("cluster") {
            command.arg("--directory").arg(&self.cluster_directory);
        }
        command.env("TERVOL_CONFIG", self.cluster_directory.join("client.toml"));
        command
    }

    #[track_caller]
    fn run_command(&self, arguments: &str) -> String {
        let output = self.create_command(arguments).output().unwrap();
        assert!(output.status.success(), "tervol {arguments}: {}", String::from_utf8_lossy(&output.stderr));
        String::from_utf8(output.stdout).unwrap().trim().into()
    }

    #[track_caller]
    fn read_json(&self, arguments: &str) -> Value {
        serde_json::from_str(&self.run_command(&format!("{arguments} --json"))).unwrap()
    }

    #[track_caller]
    fn assert_failure(&self, arguments: &str, expected: &str) {
        let output = self.create_command(arguments).output().unwrap();
        let message = String::from_utf8_lossy(&output.stderr);
        assert!(!output.status.success() && message.contains(expected), "tervol {arguments}: {message}");
    }

    fn list_nodes(&self) -> Vec<Value> {
        let state: Value =
            serde_json::from_slice(&fs::read(self.cluster_directory.join("cluster.json")).unwrap()).unwrap();
        state["nodes"].as_array().unwrap().clone()
    }

    fn get_node(&self, name: &str) -> Value {
        self.list_nodes().into_iter().find(|node| node["name"] == name).unwrap()
    }

    fn signal_node(&self, name: &str, signal: Signal) {
        kill_process(Pid::from_raw(self.get_node(name)["pid"].as_i64().unwrap() as i32).unwrap(), signal).unwrap();
    }

    /// Counts the processes whose arguments name a path in this workspace.
    fn count_processes(&self) -> usize {
        let root = self.root.path().to_str().unwrap();
        let read_arguments = |entry: fs::DirEntry| fs::read_to_string(entry.path().join("cmdline")).ok();
        fs::read_dir("/proc").unwrap().flatten().filter_map(read_arguments).filter(|text| text.contains(root)).count()
    }
}

impl Drop for Workspace {
    fn drop(&mut self) {
        let _ = self.create_command("cluster down").output();
    }
}

#[test]
fn manage_volume_in_directory_with_long_path() {
    let workspace = Workspace::new(&"long $name ".repeat(15));
    let output = workspace.run_command("cluster up --wal-size 16MiB");
    let script = format!("{}; test -f \"$TERVOL_CONFIG\"", output.lines().last().unwrap());
    assert!(Command::new("sh").args(["-c", &script]).status().unwrap().success(), "{script}");
    workspace.run_command("volume create db --size 8MiB");
    workspace.assert_failure("volume create db --size 8MiB", "already exists");
    workspace.assert_failure("volume create odd --size 1000", "size_bytes=1000");
    workspace.assert_failure("volume create odd --size 64G", "write 64GiB or 64GB");
    for (header, expected) in [(b"KDMV".as_slice(), "VMDK header"), (b"TVSTREAM", "tervol snapshot import")] {
        fs::write(workspace.root.path().join("image"), [header, &[0; 4096]].concat()).unwrap();
        workspace.assert_failure("volume import odd image", expected);
    }
    workspace.assert_failure("volume uri missing", "\"missing\" does not exist");
    assert_eq!(workspace.read_json("volume list")[0]["size_bytes"], 8 << 20);
    assert_eq!(workspace.read_json("status")["online_server_count"], 4);
    assert_eq!(workspace.read_json("events --volume db")[0]["kind"], "volume_created");
    workspace.run_command("rebuild limits --max-rate 50MB --source-slots unlimited");
    let limits = workspace.read_json("rebuild limits");
    assert_eq!((&limits["max_bytes_per_second"], &limits["source_slots"]), (&50_000_000.into(), &Value::Null));
    for (arguments, expected_capacity, expected_queues, expected_text) in [
        ("--link-capacity 2GiB/s --priority-queues on", Value::from(2u64 << 30), true, "2.0 GiB/s"),
        ("--priority-queues off", Value::from(2u64 << 30), false, "2.0 GiB/s"),
        ("--link-capacity auto", Value::Null, false, "auto"),
    ] {
        let output = workspace.run_command(&format!("rebuild limits {arguments}"));
        let capacity_text = output.lines().find_map(|line| line.strip_prefix("Link capacity:"));
        assert_eq!(capacity_text.map(str::trim), Some(expected_text), "{output}");
        let limits = workspace.read_json("rebuild limits");
        assert_eq!(limits["link_bytes_per_second"], expected_capacity);
        assert_eq!(limits["has_priority_queues"], expected_queues);
        assert_eq!(limits["max_bytes_per_second"], 50_000_000);
    }
    for (capacity, expected) in
        [("0", "link_bytes_per_second"), ("25Gb", "means bits"), ("100", "needs a unit"), ("unlimited", "or auto")]
    {
        workspace.assert_failure(&format!("rebuild limits --link-capacity {capacity}"), expected);
    }
    let read_only_config = workspace.cluster_directory.join("client-read-only.toml");
    let refusal = workspace.create_command("volume delete db --config").arg(read_only_config).output().unwrap();
    assert!(String::from_utf8_lossy(&refusal.stderr).contains("role does not permit"), "{refusal:?}");

    let mut expected = vec![0; 8 << 20];
    expected[512..20_992].fill(0xA5);
    let mut client = NbdClient::connect(&workspace.run_command("volume uri db")).unwrap();
    client.write_at(512, &expected[512..20_992]).unwrap();
    workspace.assert_failure("volume delete db", "is attached");
    let volume = workspace.read_json("volume show db");
    let mut servers = volume["replicas"].as_array().unwrap().iter().map(|replica| &replica["server"]);
    let backup = servers.find(|&server| *server != volume["primary"]).unwrap().as_str().unwrap();
    workspace.run_command(&format!("volume set-primary db {backup}"));
    assert_eq!(workspace.read_json("volume show db")["primary"], backup);
    assert_eq!(workspace.read_json("volume verify db")["result"], "identical");
    drop(client);

    workspace.run_command("cluster down");
    let mut export = workspace.create_command("replica export --volume db --output db.raw --data-directory");
    assert!(export.arg(workspace.get_node(backup)["data_directory"].as_str().unwrap()).status().unwrap().success());
    assert!(fs::read(workspace.root.path().join("db.raw")).unwrap() == expected);

    workspace.run_command("cluster up");
    let mut client = NbdClient::connect(&workspace.run_command("volume uri db")).unwrap();
    assert!(client.read_at(0, 8 << 20).unwrap() == expected);
    workspace.assert_failure("volume detach db", "disconnect its clients");
    workspace.assert_failure("volume attach db --gateway gatewy-1 --force", "not granted to gateway \"gatewy-1\"");
    workspace.assert_failure("volume handoff db --to gatewy-2", "not granted to gateway \"gatewy-2\"");
    client.write_at(0, &[1]).unwrap();
    workspace.run_command("volume detach db --force");
    workspace.run_command("snapshot create db nightly");
    workspace.assert_failure("volume delete db", "snapshot_count=1");
    assert_eq!(workspace.read_json("snapshot list db")[0]["name"], "nightly");
    workspace.run_command("volume delete db --with-snapshots");
    assert_eq!(workspace.run_command("volume list --json"), "[]");
}

#[test]
fn restart_and_stop_only_own_processes() {
    let workspace = Workspace::new("cluster");
    workspace.assert_failure("cluster start-node server-1", "No such file");
    workspace.run_command("cluster up --servers 3 --gateways 2 --wal-size 16MiB");
    assert_eq!(workspace.count_processes(), 8);
    let nodes = workspace.list_nodes();
    workspace.run_command("cluster up");
    assert_eq!(workspace.list_nodes(), nodes);
    workspace.assert_failure("cluster up --servers 2", "cannot remove nodes");
    workspace.assert_failure("cluster start-node server-9", "server-9");

    let original = workspace.get_node("server-1");
    workspace.signal_node("server-1", Signal::KILL);
    let data_directory = Path::new(original["data_directory"].as_str().unwrap());
    fs::rename(data_directory, workspace.root.path().join("removed")).unwrap();
    workspace.run_command("cluster start-node server-1");
    assert_ne!(workspace.get_node("server-1")["pid"], original["pid"]);
    workspace.run_command("cluster up --servers 4");
    assert_eq!(workspace.read_json("server list").as_array().unwrap().len(), 4);

    // An unrelated process now has the recorded PID of a dead node.
    let mut unrelated = Command::new("cat").stdin(Stdio::piped()).spawn().unwrap();
    workspace.signal_node("server-2", Signal::KILL);
    let state_path = workspace.cluster_directory.join("cluster.json");
    let [old, new] =
        [workspace.get_node("server-2")["pid"].clone(), unrelated.id().into()].map(|pid| format!("\"pid\": {pid},"));
    fs::write(&state_path, fs::read_to_string(&state_path).unwrap().replace(&old, &new)).unwrap();
    workspace.signal_node("server-3", Signal::STOP);
    workspace.run_command("cluster down");
    assert_eq!(workspace.count_processes(), 0);
    assert!(workspace.list_nodes().iter().all(|node| node["pid"].is_null()));
    assert!(unrelated.wait().unwrap().success(), "`cat` must end through its closed stdin, not through a signal");
}

#[test]
fn keep_data_after_mistakes_with_directories_and_credentials() {
    let workspace = Workspace::new("cluster");
    workspace.run_command("cluster up --servers 3 --wal-size 16MiB");
    workspace.run_command("volume create db --size 1MiB");
    let connect = || NbdClient::connect(&workspace.run_command("volume uri db")).unwrap();
    connect().write_at(0, &[7; 4096]).unwrap();
    let config_directory = workspace.cluster_directory.join("config");
    let config = fs::read_to_string(config_directory.join("server-1.toml")).unwrap();
    let mut config: toml::Table = config.replace("data/server-1", "data/second").parse().unwrap();
    config.remove("metrics_address");
    config["listen_address"] = config["listen_address"].as_str().unwrap().replace(":7100", ":7110").into();
    fs::write(config_directory.join("second.toml"), config.to_string()).unwrap();
    workspace
        .assert_failure("server --config cluster/config/second.toml", "name=server-1 has replicas on another disk");
    assert_eq!(workspace.run_command("events --kind vote_lost --json"), "[]");

    let unrelated_path = workspace.cluster_directory.join("run/unrelated");
    fs::write(&unrelated_path, "").unwrap();
    workspace.run_command("cluster down");
    assert!(unrelated_path.exists());

    for (first, second) in [("server-1", "server-2"), ("controller-1", "controller-2"), ("server-3", "controller-3")] {
        let [first_path, second_path] = [first, second].map(|name| workspace.cluster_directory.join("data").join(name));
        let swap_directories = || renameat_with(CWD, &first_path, CWD, &second_path, RenameFlags::EXCHANGE).unwrap();
        swap_directories();
        workspace.assert_failure(&format!("cluster start-node {first}"), &format!("the file \"owner.{second}."));
        swap_directories();
    }
    workspace.run_command("cluster up");
    assert_eq!(connect().read_at(0, 4096).unwrap(), [7; 4096].as_slice());
}

#[test]
fn name_the_cause_of_invalid_node_configuration() {
    let workspace = Workspace::new("unused");
    workspace.run_command("credentials create-authority --output authority.pem");
    workspace.assert_failure("credentials create-authority --output authority.pem", "File exists");
    for role in ["server", "gateway"] {
        workspace
            .run_command(&format!("credentials issue a --role {role} --authority authority.pem --output {role}.pem"));
    }
    let valid =
        "credentials = 'server.pem'\ndata_directory = 'data'\nlisten_address = '127.0.0.1:0'\ncontrollers = []\n";
    let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    let address = listener.local_addr().unwrap();
    let complete = valid.replace("[]", &format!("['{address}']")).replace("127.0.0.1:0", &address.to_string());
    let volatile_directory = TempDir::new_in("/dev/shm").unwrap();
    for (text, expected) in [
        (format!("{valid}wal_sise = 1"), "unknown field `wal_sise`"),
        (format!("{valid}wal_size = '1MiB'"), "wal_size=1.0 MiB"),
        (format!("{valid}failure_timeout = '0s'"), "failure_timeout=0ns"),
        (valid.replace("server.pem", "gateway.pem"), "not to a server"),
        (valid.replace("server.pem", "missing.pem"), "missing.pem"),
        (valid.replace("127.0.0.1", "0.0.0.0"), "advertised_address is required"),
        (valid.replace("[]", "['localhost']"), "host:port"),
        (valid.into(), "at least one address"),
        (valid.replace("[]", "['a:7100,b:7100']"), "not a single host:port"),
        (complete.replace("'data'", "''"), "data_directory is empty"),
        (complete.replace("'data'", "'~/tervol'"), "needs a shell"),
        (complete.replace("'data'", "'$HOME/tervol'"), "needs a shell"),
        (complete.replace("'data'", &format!("{:?}", volatile_directory.path().join("data"))), "is on tmpfs"),
        (format!("{complete}metrics_address = '7102'"), "address=\"7102\""),
    ] {
        fs::write(workspace.root.path().join("server.toml"), text).unwrap();
        workspace.assert_failure("server --config server.toml", expected);
    }
    let count_entries = |directory: &TempDir| directory.path().read_dir().unwrap().count();
    // The authority, its serial numbers, two credentials and the configuration.
    assert_eq!([&workspace.root, &volatile_directory].map(count_entries), [5, 0], "a refused start creates no file");
}

#[test]
fn complete_demo_and_clean_up() {
    let workspace = Workspace::new("unused");
    let output = workspace.run_command("demo");
    assert!(output.contains("All 65536 blocks") && output.contains("are identical"), "{output}");
    assert_eq!((workspace.count_processes(), workspace.root.path().read_dir().unwrap().count()), (0, 0));
}

#[test]
fn clean_up_interrupted_demo() {
    let workspace = Workspace::new("unused");
    let mut demo = workspace.create_command("demo").stdout(Stdio::piped()).spawn().unwrap();
    let mut lines = BufReader::new(demo.stdout.take().unwrap()).lines();
    assert!(lines.any(|line| line.unwrap().starts_with("Creating")));
    kill_process(Pid::from_child(&demo), Signal::INT).unwrap();
    assert_eq!(demo.wait().unwrap().code(), Some(1));
    assert_eq!((workspace.count_processes(), workspace.root.path().read_dir().unwrap().count()), (0, 0));
}

#[test]
fn stop_node_that_cannot_be_recorded() {
    let workspace = Workspace::new("cluster");
    workspace.run_command("cluster up --servers 3 --wal-size 8MiB");
    workspace.run_command("cluster down");
    // The node waits for its configuration, so it cannot exit by itself.
    let config_path = workspace.cluster_directory.join("config/server-1.toml");
    fs::remove_file(&config_path).unwrap();
    rustix::fs::mkfifoat(CWD, &config_path, 0o600.into()).unwrap();
    let mut command = Command::new("env");
    command.args(["--ignore-signal=XFSZ", "prlimit", "--fsize=0", env!("CARGO_BIN_EXE_tervol")]);
    command.args(["cluster", "start-node", "server-1", "--directory"]).arg(&workspace.cluster_directory);
    let _config_writer = fs::File::options().read(true).write(true).open(config_path).unwrap();
    let message = String::from_utf8(command.output().unwrap().stderr).unwrap();
    assert!(message.contains("cluster.json"), "{message}");
    assert_eq!(workspace.count_processes(), 0);
}

#[test]
fn refuse_replacement_that_no_cluster_has_ordered() {
    let workspace = Workspace::new("unused");
    workspace.run_command("credentials create-authority --output authority.pem");
    workspace.run_command("credentials issue alice --role admin --authority authority.pem --output old.pem");
    let replace = "credentials issue alice --role admin --replace --output new.pem --authority authority.pem";
    workspace.assert_failure(replace, "tervol credentials reserve-generation alice --role admin");
    assert!(!workspace.root.path().join("new.pem").exists());
}

#[test]
fn order_rotation_by_read_only_serial_log() {
    let workspace = Workspace::new("unused");
    workspace.run_command("credentials create-authority --output authority.pem");
    workspace.run_command("credentials issue alice --role admin --authority authority.pem --output alice.pem");
    // The log is from a clock that is ahead.
    let (future_serial, directory) = (1_u64 << 52, workspace.root.path());
    fs::write(directory.join("authority.pem.serials"), format!("alice.admin {future_serial}\n")).unwrap();
    let script = format!(
        "mount --bind -o ro authority.pem.serials authority.pem.serials && {} credentials rotate alice.pem --authority authority.pem",
        env!("CARGO_BIN_EXE_tervol")
    );
    let mut command = Command::new("unshare");
    assert!(command.args(["--mount", "sh", "-c", &script]).current_dir(directory).status().unwrap().success());
    assert!(workspace.read_json("credentials show alice.pem")[0]["serial"].as_u64() > Some(future_serial));
}

/// Answers one request as a controller that plans the revocation of the admin `name`. With `is_stored`, it stores that
/// revocation and loses the response. Otherwise it refuses it.
fn answer_revocation(socket: TcpStream, credentials: &Credentials, name: &str, is_stored: bool) -> std::io::Result<()> {
    let connection = ServerConnection::new(credentials.build_server_config().into()).unwrap();
    let mut stream = BufReader::new(StreamOwned::new(connection, socket));
    let (mut request_line, min_serial) = (String::new(), compute_generation_end(0));
    if stream.read_line(&mut request_line).is_ok() {
        let (status, body) = if request_line.contains("is_dry_run=true") {
            (200, serde_json::json!({"name": name, "role": "admin", "min_serial": min_serial}).to_string())
        } else if is_stored {
            credentials.merge_revocations([Revocation::new(format!("{name}.admin"), min_serial, 1)], 1);
            return Ok(());
        } else {
            (403, serde_json::json!(tervol_api::ApiError::Forbidden).to_string())
        };
        write!(
            stream.get_mut(),
            "HTTP/1.1 {status} \r\nconnection: close\r\ncontent-length: {}\r\n\r\n{body}",
            body.len()
        )?;
        stream.get_mut().flush()?;
    }
    // A close with unread data would reset the connection.
    std::io::copy(&mut stream.get_mut().sock, &mut std::io::sink()).map(drop)
}

/// Runs the revocation of `answer_revocation` as the admin `admin`. Returns its error, and the serial of the next credentials.
fn issue_after_failed_revocation(name: &'static str, is_stored: bool) -> (String, u64) {
    let workspace = Workspace::new(".");
    workspace.run_command("credentials create-authority --output authority.pem");
    let issue_credentials = |name: &str, role: &str, file: &str| {
        workspace
            .run_command(&format!("credentials issue {name} --role {role} --authority authority.pem --output {file}"));
        Credentials::load(&workspace.root.path().join(file)).unwrap()
    };
    issue_credentials("admin", "admin", "admin.pem");
    let controller = issue_credentials("mock", "controller", "mock.pem");
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let config = format!("credentials = 'admin.pem'\ncontrollers = ['{}']", listener.local_addr().unwrap());
    fs::write(workspace.root.path().join("client.toml"), config).unwrap();
    std::thread::spawn(move || {
        for socket in listener.incoming().flatten() {
            let controller = controller.clone();
            std::thread::spawn(move || answer_revocation(socket, &controller, name, is_stored));
        }
    });
    let arguments = format!("credentials revoke {name} --role admin --authority authority.pem");
    let message = String::from_utf8(workspace.create_command(&arguments).output().unwrap().stderr).unwrap();
    (message, issue_credentials(name, "admin", "next.pem").get_certificate().serial)
}

#[test]
fn start_no_generation_after_revocation_that_was_not_stored() {
    for name in ["alice", "admin"] {
        let (message, serial) = issue_after_failed_revocation(name, false);
        assert!(serial < compute_generation_end(0), "the serial log has a generation that the controllers lack");
        assert!(message.contains("repeat the revocation"), "message={message:?}");
    }
}

#[test]
fn start_next_generation_after_own_revocation_whose_response_was_lost() {
    let (message, serial) = issue_after_failed_revocation("admin", true);
    assert!(serial >= compute_generation_end(0), "the new credentials are revoked: message={message:?}");
}

#[test]
fn refuse_client_paths_that_need_a_shell() {
    let workspace = Workspace::new(".");
    workspace.run_command("credentials create-authority --output authority.pem");
    workspace.run_command("credentials issue admin --role admin --authority authority.pem --output admin.pem");
    for (credentials, socket_path, expected) in [
        ("~/admin.pem", "nbd.sock", "credentials="),
        ("admin.pem", "~/nbd.sock", "gateways.h1="),
        ("admin.pem", "", "is empty"),
    ] {
        let config =
            format!("credentials = '{credentials}'\ncontrollers = ['127.0.0.1:1']\ngateways.h1 = '{socket_path}'");
        fs::write(workspace.root.path().join("client.toml"), config).unwrap();
        workspace.assert_failure("volume uri db", expected);
    }
}
