//! A cluster with two gateways, the controller service, and virtual machines. The test's thread joins the cluster's network namespace.

use std::collections::HashMap;
use std::fmt::Debug;
use std::process::Command;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use bpfman_csi::v1::controller_client::ControllerClient;
use bpfman_csi::v1::identity_client::IdentityClient;
use bpfman_csi::v1::volume_capability::access_mode::Mode;
use bpfman_csi::v1::volume_capability::{AccessMode, AccessType, BlockVolume, MountVolume};
use bpfman_csi::v1::*;
use tervol_harness::faults::{FaultCluster, FaultOptions};
pub use tervol_harness::guest_relays::{boot_node, format_controller_addresses, get_gateway_socket};
use tervol_harness::guest_relays::{install_client_config, relay_gateway, spawn_relay};
pub use tervol_harness::linux_guest::Kernel;
use tervol_harness::linux_guest::LinuxGuest;
use tervol_harness::process::{ChildGuard, run_command};
use tonic::Code;
use tonic::transport::{Channel, Endpoint};

pub const DRIVER_PATH: &str = env!("CARGO_BIN_EXE_tervol-csi");
/// The driver and the programs that it runs.
pub const DRIVER_PROGRAMS: &[&str] = &[
    DRIVER_PATH,
    "mount",
    "umount",
    "blockdev",
    "blkdiscard",
    "cryptsetup",
    "dmsetup",
    "e2fsck",
    "mkfs.ext4",
    "resize2fs",
    "tune2fs",
    "mkfs.xfs",
    "xfs_growfs",
];
/// Emulation on a busy machine is slow. Only a step that hangs reaches it.
pub const TIMEOUT: Duration = Duration::from_secs(600);
/// Covers several controller elections.
const RETRY_TIMEOUT: Duration = Duration::from_secs(60);
pub const MIB: i64 = 1 << 20;
/// In place of a file system's name.
pub const RAW: &str = "raw";
const CONTROLLER_PORT: u16 = 9000;

pub struct Fixture {
    pub controller: ControllerClient<Channel>,
    controller_process: Option<ChildGuard>,
    relays: Vec<ChildGuard>,
    pub cluster: FaultCluster,
}

impl Fixture {
    pub async fn start() -> Result<Self> {
        Self::start_with_servers(FaultOptions::default().server_count).await
    }

    pub async fn start_with_servers(server_count: usize) -> Result<Self> {
        let cluster = FaultCluster::start(&FaultOptions { server_count, gateway_count: 2, ..FaultOptions::default() })?;
        for arguments in [
            "tenant set csi",
            "credentials issue csi.driver --role tenant --authority cluster/credentials/authority.pem --output driver.pem",
        ] {
            run_command(
                cluster.create_tervol_command().current_dir(cluster.get_scratch_directory()).args(arguments.split(' ')),
            )?;
        }
        cluster.get_network().enter_namespace()?;
        let socket_path = cluster.get_scratch_directory().join("csi.sock");
        let controller_relay = spawn_relay(CONTROLLER_PORT, &format!("UNIX-CONNECT:{}", socket_path.display()))?;
        let relays = vec![controller_relay, relay_gateway(&cluster, 1)?, relay_gateway(&cluster, 2)?];
        let controller_process = Some(ChildGuard::spawn(&mut create_controller_command(&cluster)?)?);
        Ok(Self {
            controller: ControllerClient::new(connect_channel(CONTROLLER_PORT).await?),
            controller_process,
            relays,
            cluster,
        })
    }

    /// The image comes first, because the namespace has no route to a package mirror.
    pub async fn start_with_guest_image(kernel: Kernel) -> Result<Self> {
        kernel.build_image()?;
        Self::start().await
    }

    /// Lets `tervol` in `guest` reach the controllers with the driver's credentials.
    pub fn install_client_config(&mut self, guest: &mut LinuxGuest) -> Result<()> {
        let credentials_path = self.cluster.get_scratch_directory().join("driver.pem");
        self.relays.extend(install_client_config(&self.cluster, guest, &credentials_path)?);
        Ok(())
    }

    /// Sends SIGKILL.
    pub async fn restart_controller(&mut self) -> Result<()> {
        self.controller_process = None;
        self.controller_process = Some(ChildGuard::spawn(&mut create_controller_command(&self.cluster)?)?);
        self.controller = ControllerClient::new(connect_channel(CONTROLLER_PORT).await?);
        Ok(())
    }

    /// Like the other calls of the fixture, it is sent twice and must have the same result.
    pub async fn create_volume(&mut self, request: CreateVolumeRequest) -> tonic::Result<Volume> {
        Ok(call_twice(async || self.controller.create_volume(request.clone()).await).await?.volume.unwrap())
    }

    pub async fn delete_volume(&mut self, volume_id: &str) -> tonic::Result<()> {
        let request = DeleteVolumeRequest { volume_id: volume_id.into(), ..Default::default() };
        call_twice(async || self.controller.delete_volume(request.clone()).await).await.map(drop)
    }

    pub async fn expand_volume(&mut self, volume_id: &str, required_bytes: i64) -> tonic::Result<i64> {
        let capacity_range = Some(CapacityRange { required_bytes, limit_bytes: 0 });
        let request =
            ControllerExpandVolumeRequest { volume_id: volume_id.into(), capacity_range, ..Default::default() };
        Ok(call_twice(async || self.controller.controller_expand_volume(request.clone()).await).await?.capacity_bytes)
    }

    pub async fn publish_volume(&mut self, volume_id: &str, node_id: &str) -> tonic::Result<HashMap<String, String>> {
        self.publish_file_system(volume_id, node_id, RAW).await
    }

    pub async fn publish_file_system(
        &mut self,
        volume_id: &str,
        node_id: &str,
        file_system: &str,
    ) -> tonic::Result<HashMap<String, String>> {
        let request = ControllerPublishVolumeRequest {
            volume_id: volume_id.into(),
            node_id: node_id.into(),
            volume_capability: Some(build_capability(file_system, Mode::SingleNodeWriter)),
            ..Default::default()
        };
        Ok(call_twice(async || self.controller.controller_publish_volume(request.clone()).await).await?.publish_context)
    }

    pub async fn unpublish_volume(&mut self, volume_id: &str, node_id: &str) -> tonic::Result<()> {
        let request = ControllerUnpublishVolumeRequest {
            volume_id: volume_id.into(),
            node_id: node_id.into(),
            ..Default::default()
        };
        call_twice(async || self.controller.controller_unpublish_volume(request.clone()).await).await.map(drop)
    }

    pub async fn create_snapshot(&mut self, volume_id: &str, name: &str) -> tonic::Result<Snapshot> {
        let request =
            CreateSnapshotRequest { source_volume_id: volume_id.into(), name: name.into(), ..Default::default() };
        Ok(call_twice(async || self.controller.create_snapshot(request.clone()).await).await?.snapshot.unwrap())
    }
}

pub fn create_controller_command(cluster: &FaultCluster) -> Result<Command> {
    let mut command = Command::new(DRIVER_PATH);
    command.args(["controller", "--endpoint=csi.sock", "--credentials=driver.pem", "--state-directory=."]);
    command
        .arg("--controllers")
        .arg(format_controller_addresses(cluster)?)
        .current_dir(cluster.get_scratch_directory());
    Ok(command)
}

/// Returns when the driver behind `port` is ready.
pub async fn connect_channel(port: u16) -> Result<Channel> {
    poll_until(async || {
        let channel = Endpoint::new(format!("http://127.0.0.1:{port}"))?.connect().await?;
        IdentityClient::new(channel.clone()).probe(ProbeRequest {}).await?;
        Ok(channel)
    })
    .await
}

/// Calls `check` until it succeeds. After `TIMEOUT`, returns its last error.
pub async fn poll_until<T>(mut check: impl AsyncFnMut() -> Result<T>) -> Result<T> {
    let deadline = Instant::now() + TIMEOUT;
    loop {
        match check().await {
            Err(_) if Instant::now() < deadline => tokio::time::sleep(Duration::from_millis(100)).await,
            result => return result.with_context(|| format!("condition not met within timeout={TIMEOUT:?}")),
        }
    }
}

/// Repeats `call` as the sidecars do. After `RETRY_TIMEOUT`, returns its last error.
async fn retry_transient_errors<T>(call: &mut impl AsyncFnMut() -> tonic::Result<T>) -> tonic::Result<T> {
    let deadline = Instant::now() + RETRY_TIMEOUT;
    loop {
        match call().await {
            Err(status)
                if matches!(status.code(), Code::Unavailable | Code::DeadlineExceeded) && Instant::now() < deadline =>
            {
                tokio::time::sleep(Duration::from_millis(100)).await
            }
            result => return result,
        }
    }
}

/// Checks that a call which has succeeded is idempotent.
pub async fn call_twice<T: Debug + PartialEq>(
    mut call: impl AsyncFnMut() -> tonic::Result<tonic::Response<T>>,
) -> tonic::Result<T> {
    // A test prints its error only after the nodes' logs, and a truncated record may have only the start.
    let result = retry_transient_errors(&mut call).await;
    let response = result.inspect_err(|status| eprintln!("a call has returned {status}"))?.into_inner();
    assert_eq!(
        retry_transient_errors(&mut call).await.expect("the repetition of a call has failed").into_inner(),
        response
    );
    Ok(response)
}

#[track_caller]
pub fn assert_status(result: tonic::Result<impl Debug>, expected_code: Code, expected_text: &str) {
    let is_expected =
        |status: &tonic::Status| status.code() == expected_code && status.message().contains(expected_text);
    assert!(
        result.as_ref().is_err_and(is_expected),
        "result={result:?}, expected {expected_code:?} with {expected_text:?}"
    );
}

pub fn build_capability(file_system: &str, mode: Mode) -> VolumeCapability {
    let access_type = match file_system {
        RAW => AccessType::Block(BlockVolume {}),
        _ => AccessType::Mount(MountVolume { fs_type: file_system.into(), ..Default::default() }),
    };
    VolumeCapability { access_type: Some(access_type), access_mode: Some(AccessMode { mode: mode.into() }) }
}

/// `source_id` is that of a volume or of a snapshot.
pub fn build_create_request(
    name: &str,
    required_bytes: i64,
    encryption: &str,
    source_id: Option<&str>,
) -> CreateVolumeRequest {
    use volume_content_source::{SnapshotSource, Type, VolumeSource};
    let build_source = |source_id: &str| match source_id.contains('@') {
        true => Type::Snapshot(SnapshotSource { snapshot_id: source_id.into() }),
        false => Type::Volume(VolumeSource { volume_id: source_id.into() }),
    };
    CreateVolumeRequest {
        name: name.into(),
        capacity_range: Some(CapacityRange { required_bytes, limit_bytes: 0 }),
        volume_capabilities: vec![build_capability(RAW, Mode::SingleNodeWriter)],
        parameters: [("encryption".into(), encryption.into()), ("csi.storage.k8s.io/pv/name".into(), name.into())]
            .into(),
        volume_content_source: source_id.map(|source_id| VolumeContentSource { r#type: Some(build_source(source_id)) }),
        ..Default::default()
    }
}
