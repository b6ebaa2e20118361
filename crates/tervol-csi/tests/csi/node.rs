//! The node service on a real kernel.

use anyhow::Result;
use bpfman_csi::v1::node_client::NodeClient;
use bpfman_csi::v1::volume_capability::access_mode::Mode;
use bpfman_csi::v1::*;
use tervol_harness::Role;
use tervol_harness::linux_guest::LinuxGuest;
use tervol_harness::process::locate_binary;
use tonic::Code;
use tonic::transport::Channel;

use crate::fixture::*;

const NODE_PORT: u16 = 9001;

struct Node {
    client: NodeClient<Channel>,
    guest: LinuxGuest,
    fixture: Fixture,
}

/// Has the arguments of all calls for one volume.
type NodeVolume = NodeStageVolumeRequest;

async fn start_driver(guest: &mut LinuxGuest) -> Result<NodeClient<Channel>> {
    // As in its container, the driver is the first process of a PID namespace, and has a mount namespace with bidirectional propagation.
    guest.run_command(
        "mount --make-rshared /; PATH=/tmp/bin:/bin unshare -mpf --mount-proc --propagation shared \
         tervol-csi node --endpoint unix:///run/csi.sock --gateway gateway-1 2>>/tmp/log &",
    )?;
    Ok(NodeClient::new(connect_channel(NODE_PORT).await?))
}

impl Node {
    async fn start() -> Result<Self> {
        Self::start_with_programs(Kernel::Default, &["fio"]).await
    }

    async fn start_with_programs(kernel: Kernel, programs: &[&str]) -> Result<Self> {
        let fixture = Fixture::start_with_guest_image(kernel).await?;
        let forwarding = format!(",hostfwd=tcp:127.0.0.1:{NODE_PORT}-:{NODE_PORT}");
        let mut guest = boot_node(kernel, 1, &[DRIVER_PROGRAMS, programs].concat(), &forwarding, &[])?;
        guest.run_command(&format!(
            "socat TCP-LISTEN:{NODE_PORT},fork,nodelay UNIX-CONNECT:/run/csi.sock 2>/dev/null &"
        ))?;
        // The mount table has neither the link nor a plain space.
        guest.run_command("mkdir /tmp/bin '/tmp/all pods'; ln -s '/tmp/all pods' /pods")?;
        Ok(Self { client: start_driver(&mut guest).await?, guest, fixture })
    }

    async fn restart_driver(&mut self) -> Result<()> {
        self.guest.run_command(
            "kill -9 $(pidof tervol-csi); while pidof tervol-csi || grep csi.sock /proc/net/unix; do sleep 0.1; done",
        )?;
        self.client = start_driver(&mut self.guest).await?;
        Ok(())
    }

    async fn provision_volume(&mut self, request: CreateVolumeRequest, file_system: &str) -> Result<NodeVolume> {
        let volume_id = self.fixture.create_volume(request).await?.volume_id;
        let staging_target_path = format!("/pods/staging-{volume_id}");
        self.guest.run_command(&format!("mkdir {staging_target_path}"))?;
        Ok(NodeVolume {
            publish_context: self.fixture.publish_file_system(&volume_id, "gateway-1", file_system).await?,
            volume_id,
            staging_target_path,
            volume_capability: Some(build_capability(file_system, Mode::SingleNodeMultiWriter)),
            secrets: [("passphrase".into(), "first line\nsecond line".into())].into(),
            ..Default::default()
        })
    }

    async fn stage_volume(&mut self, volume: &NodeVolume) -> tonic::Result<()> {
        call_twice(async || self.client.node_stage_volume(volume.clone()).await).await.map(drop)
    }

    async fn unstage_volume(&mut self, volume: &NodeVolume) -> tonic::Result<()> {
        let NodeVolume { volume_id, staging_target_path, .. } = volume.clone();
        let request = NodeUnstageVolumeRequest { volume_id, staging_target_path };
        call_twice(async || self.client.node_unstage_volume(request.clone()).await).await.map(drop)
    }

    async fn publish_volume(&mut self, volume: &NodeVolume, path: &str, readonly: bool) -> tonic::Result<()> {
        let NodeVolume { volume_id, staging_target_path, publish_context, volume_capability, .. } = volume.clone();
        let request = NodePublishVolumeRequest {
            volume_id,
            staging_target_path,
            publish_context,
            volume_capability,
            target_path: path.into(),
            readonly,
            ..Default::default()
        };
        call_twice(async || self.client.node_publish_volume(request.clone()).await).await.map(drop)
    }

    async fn unpublish_volume(&mut self, volume: &NodeVolume, path: &str) -> tonic::Result<()> {
        let request = NodeUnpublishVolumeRequest { volume_id: volume.volume_id.clone(), target_path: path.into() };
        call_twice(async || self.client.node_unpublish_volume(request.clone()).await).await.map(drop)
    }

    async fn mount_volume(&mut self, volume: &NodeVolume, path: &str) -> tonic::Result<()> {
        self.stage_volume(volume).await?;
        self.publish_volume(volume, path, false).await
    }

    async fn unmount_volume(&mut self, volume: &NodeVolume, path: &str) -> tonic::Result<()> {
        self.unpublish_volume(volume, path).await?;
        self.unstage_volume(volume).await
    }

    async fn expand_volume(&mut self, volume: &NodeVolume, path: &str, required_bytes: i64) -> tonic::Result<()> {
        self.fixture.expand_volume(&volume.volume_id, required_bytes).await?;
        let capacity_range = Some(CapacityRange { required_bytes, limit_bytes: 0 });
        let request = NodeExpandVolumeRequest {
            volume_id: volume.volume_id.clone(),
            volume_path: path.into(),
            capacity_range,
            ..Default::default()
        };
        call_twice(async || self.client.node_expand_volume(request.clone()).await).await.map(drop)
    }

    async fn get_usage(&mut self, volume: &NodeVolume, path: &str) -> tonic::Result<Vec<VolumeUsage>> {
        let request = NodeGetVolumeStatsRequest {
            volume_id: volume.volume_id.clone(),
            volume_path: path.into(),
            ..Default::default()
        };
        Ok(self.client.node_get_volume_stats(request).await?.into_inner().usage)
    }

    /// Checks that no device, mount or file remains.
    fn finish(mut self) -> Result<()> {
        self.guest.run_command("rmdir /pods/staging-* '/tmp/all pods'; if ls /sys/block/nbd*/backend || ls /sys/block/dm-*; then exit 1; fi")?;
        self.fixture.cluster.close()
    }
}

fn replace_capability(volume: &NodeVolume, file_system: &str, mode: Mode) -> NodeVolume {
    NodeVolume { volume_capability: Some(build_capability(file_system, mode)), ..volume.clone() }
}

#[tokio::test]
async fn verify_encrypted_file_system_through_crashes_rebuild_and_expansion() -> Result<()> {
    verify_encrypted_file_system(Node::start().await?).await
}

#[tokio::test]
async fn verify_encrypted_file_system_on_linux_6_12() -> Result<()> {
    verify_encrypted_file_system(Node::start_with_programs(Kernel::Linux6_12, &["fio"]).await?).await
}

async fn verify_encrypted_file_system(mut node: Node) -> Result<()> {
    let volume = &node.provision_volume(build_create_request("db", 64 * MIB, "luks", None), "ext4").await?;
    assert_status(
        node.stage_volume(&NodeVolume { secrets: [].into(), ..volume.clone() }).await,
        Code::InvalidArgument,
        "passphrase",
    );
    node.mount_volume(volume, "/pods/a").await?;
    node.guest.run_command("yes confidential | head -n 9999 >/pods/a/text")?;
    let fio = "fio --name=load --directory=/pods/a --size=2M --rw=randwrite --bsrange=4k-64k --direct=1 --ioengine=libaio \
        --iodepth=16 --fsync=32 --verify=crc32c --verify_fatal=1 --randrepeat=0 --output=/tmp/fio.log";
    node.guest.run_command(&format!(
        "(until [ -e /tmp/stop ]; do {fio} || cp /tmp/fio.log /tmp/failure; touch /tmp/round; done; touch /tmp/stopped) &"
    ))?;
    let wait_for_round = "rm -f /tmp/round; until [ -e /tmp/round ]; do sleep 0.1; done";
    node.restart_driver().await?;
    node.fixture.cluster.pause_node("gateway-1")?;
    node.guest.run_command("until grep '[1-9]' /sys/block/nbd0/inflight; do sleep 0.1; done")?;
    node.fixture.cluster.restart_node("gateway-1")?;
    node.guest.run_command(wait_for_round)?;
    let primary = node.fixture.cluster.find_server(&volume.volume_id, Role::Primary)?;
    node.fixture.cluster.kill_node(&primary)?;
    node.fixture.cluster.wait_until_replaced(&volume.volume_id, &primary, TIMEOUT)?;
    node.expand_volume(volume, "/pods/a", 160 * MIB).await?;
    assert!(node.get_usage(volume, "/pods/a").await?[0].total > 120 * MIB);
    node.guest.run_command(wait_for_round)?;
    node.guest.run_command("touch /tmp/stop; until [ -e /tmp/stopped ]; do sleep 0.1; done")?;
    node.guest.run_command("if cat /tmp/failure || dmesg | grep -e 'I/O error' -e 'EXT4-fs error'; then exit 1; fi")?;
    node.unmount_volume(volume, "/pods/a").await?;

    let image_path = node.fixture.cluster.get_scratch_directory().join("image").display().to_string();
    node.fixture.create_snapshot(&volume.volume_id, "final").await?;
    node.fixture.cluster.run_tervol(&["volume", "export", "csi.db.luks@final", &image_path])?;
    let image = std::fs::read(image_path)?;
    assert!(image.starts_with(b"LUKS") && !image.windows(12).any(|bytes| bytes == b"confidential"));

    let secrets = [("passphrase".into(), "first line".into())].into();
    assert_status(node.stage_volume(&NodeVolume { secrets, ..volume.clone() }).await, Code::Internal, "passphrase");
    node.stage_volume(&replace_capability(volume, "ext4", Mode::SingleNodeReaderOnly)).await?;
    node.guest.run_command("e2fsck -fn /dev/dm-0; [ $(grep -c confidential /pods/staging-*/text) = 9999 ]")?;
    node.unstage_volume(volume).await?;
    node.finish()
}

#[tokio::test]
async fn publish_clone_expand_and_fence_each_volume_mode() -> Result<()> {
    let mut node = Node::start().await?;
    node.guest.run_command("head -c 65536 /dev/urandom >/tmp/data")?;
    for (file_system, other_file_system, file) in [("ext4", "xfs", "/file"), ("xfs", RAW, "/file"), (RAW, "ext4", "")] {
        let format_write = |path: &str| format!("dd if=/tmp/data of={path}{file} bs=65536 conv=fsync");
        let format_refused_write =
            |path: &str| format!("if dd if=/dev/zero of={path}{file} bs=4096 count=1 conv=fsync; then exit 1; fi");
        let format_check = |path: &str| format!("head -c 65536 {path}{file} | cmp /tmp/data");
        let volume =
            &node.provision_volume(build_create_request(file_system, 320 * MIB, "none", None), file_system).await?;
        assert_status(node.publish_volume(volume, "/pods/a", false).await, Code::FailedPrecondition, "not staged");
        node.mount_volume(volume, "/pods/a").await?;
        node.guest.run_command(&format_write("/pods/a"))?;

        let incompatible = &replace_capability(volume, other_file_system, Mode::SingleNodeMultiWriter);
        assert_status(node.stage_volume(incompatible).await, Code::AlreadyExists, "capability");
        assert_status(node.publish_volume(incompatible, "/pods/a", false).await, Code::AlreadyExists, "capability");
        assert_status(
            node.publish_volume(incompatible, "/pods/b", false).await,
            Code::FailedPrecondition,
            "capability",
        );
        assert_status(node.publish_volume(volume, "/pods/a", true).await, Code::AlreadyExists, "readonly");
        assert_status(node.publish_volume(volume, "", false).await, Code::InvalidArgument, "target_path");
        let exclusive = &replace_capability(volume, file_system, Mode::SingleNodeSingleWriter);
        assert_status(
            node.publish_volume(exclusive, "/pods/b", false).await,
            Code::FailedPrecondition,
            "already published",
        );
        let shared = &replace_capability(volume, file_system, Mode::MultiNodeMultiWriter);
        assert_status(node.stage_volume(shared).await, Code::FailedPrecondition, "MULTI_NODE");
        assert_status(node.unstage_volume(volume).await, Code::FailedPrecondition, "still mounted");
        assert_status(node.get_usage(volume, "/proc").await, Code::NotFound, "/proc");
        assert_status(node.expand_volume(volume, "/pods/b", MIB).await, Code::NotFound, "/pods/b");
        node.publish_volume(volume, "/pods/b", false).await?;
        node.guest.run_command(&format_check("/pods/b"))?;
        node.unpublish_volume(volume, "/pods/b").await?;

        let request = build_create_request(&format!("{file_system}-clone"), 640 * MIB, "none", Some(&volume.volume_id));
        let clone = &node.provision_volume(request, file_system).await?;
        node.stage_volume(clone).await?;
        node.publish_volume(clone, "/pods/clone", true).await?;
        node.guest.run_command(&format!("{}; {}", format_refused_write("/pods/clone"), format_check("/pods/clone")))?;
        assert!(node.get_usage(clone, "/pods/clone").await?[0].total > 512 * MIB);
        assert_status(node.unpublish_volume(clone, "/pods/a").await, Code::NotFound, "is not volume_id");
        node.unmount_volume(clone, "/pods/clone").await?;
        node.guest.run_command("if grep 1 /sys/block/nbd*/ro; then exit 1; fi")?;

        node.expand_volume(volume, "/pods/a", 640 * MIB).await?;
        let usage = node.get_usage(volume, "/pods/a").await?;
        assert!(
            usage[0].total > 512 * MIB && (file_system == RAW || usage[0].used >= 65536 && usage[1].used > 0),
            "usage={usage:?}"
        );

        // The node returns from an outage with cached data and an ended token. Its requests must fail, not wait.
        node.fixture.cluster.kill_node("gateway-1")?;
        node.fixture.unpublish_volume(&volume.volume_id, "gateway-1").await?;
        node.fixture.cluster.start_node("gateway-1")?;
        node.guest.run_command(&format_refused_write("/pods/a"))?;
        assert_status(node.stage_volume(volume).await, Code::FailedPrecondition, "has ended");
        let publish_context = node.fixture.publish_volume(&volume.volume_id, "gateway-1").await?;
        let volume = &NodeVolume { publish_context, ..volume.clone() };
        if file_system == RAW {
            node.guest.run_command("while ls /sys/block/nbd*/backend; do sleep 0.1; done")?;
        } else {
            assert_status(node.stage_volume(volume).await, Code::FailedPrecondition, "still mounted");
        }
        assert_status(node.publish_volume(volume, "/pods/b", false).await, Code::FailedPrecondition, "token");
        // The old pod's device number must not pass to another volume.
        node.mount_volume(clone, "/pods/clone").await?;
        node.guest.run_command(&format!("{}; {}", format_refused_write("/pods/a"), format_check("/pods/clone")))?;
        node.unmount_volume(clone, "/pods/clone").await?;
        node.unpublish_volume(volume, "/pods/a").await?;
        node.mount_volume(volume, "/pods/b").await?;
        node.guest.run_command(&format!("{}; {}", format_check("/pods/b"), format_write("/pods/b")))?;
        node.unmount_volume(volume, "/pods/b").await?;
    }
    node.finish()
}

#[tokio::test]
async fn skip_device_of_fenced_pod_in_volume_map() -> Result<()> {
    let mut node =
        Node::start_with_programs(Kernel::Default, &[&format!("tervol={}", locate_binary()?.display())]).await?;
    node.fixture.install_client_config(&mut node.guest)?;
    node.fixture.create_volume(build_create_request("other", MIB, "none", None)).await?;
    let volume = &node.provision_volume(build_create_request("db", MIB, "none", None), RAW).await?;
    node.mount_volume(volume, "/pods/a").await?;
    node.guest.run_command("tervol volume map csi.db 2>&1 | grep -e 'is in use' -e 'another client has the token'")?;
    node.fixture.cluster.kill_node("gateway-1")?;
    node.fixture.unpublish_volume(&volume.volume_id, "gateway-1").await?;
    node.fixture.cluster.start_node("gateway-1")?;
    node.guest.run_command("while ls /sys/block/nbd*/backend; do sleep 0.1; done")?;

    node.guest.run_command("path=$(tervol volume map csi.other); echo path=$path; [ $path = /dev/nbd1 ]")?;
    node.guest.run_command("if dd if=/dev/urandom of=/pods/a bs=4096 count=1 conv=fsync; then exit 1; fi")?;
    node.guest.run_command("tervol volume unmap csi.other")?;
    node.unmount_volume(volume, "/pods/a").await?;
    // A read-only publication leaves this flag if its device is disconnected before the unstage.
    node.guest.run_command("blockdev --setro /dev/nbd0")?;
    node.guest.run_command("path=$(tervol volume map csi.other); echo path=$path; [ $path = /dev/nbd0 ]")?;
    node.guest.run_command("dd if=/dev/zero of=/dev/nbd0 bs=4096 count=1 conv=fsync")?;
    node.guest.run_command("tervol volume unmap csi.other")?;
    node.finish()
}

#[tokio::test]
async fn keep_device_of_operator_in_unstage_and_after_end_of_its_token() -> Result<()> {
    let mut node =
        Node::start_with_programs(Kernel::Default, &[&format!("tervol={}", locate_binary()?.display())]).await?;
    node.fixture.install_client_config(&mut node.guest)?;
    let volume = &node.provision_volume(build_create_request("db", MIB, "none", None), RAW).await?;
    node.guest.run_command("[ $(tervol volume map csi.db --force) = /dev/nbd0 ]")?;
    node.unstage_volume(volume).await?;
    node.guest.run_command("dd if=/dev/zero of=/dev/nbd0 bs=4096 count=1 oflag=direct")?;

    node.fixture.cluster.kill_node("gateway-1")?;
    node.fixture.cluster.run_tervol(&["volume", "detach", "csi.db", "--force"])?;
    node.fixture.cluster.start_node("gateway-1")?;
    node.guest.run_command("if dd if=/dev/zero of=/dev/nbd0 bs=4096 count=1 oflag=direct; then exit 1; fi")?;
    node.guest.run_command("tervol volume unmap /dev/nbd0")?;
    node.finish()
}

#[tokio::test]
async fn repeat_interrupted_format_but_never_format_data() -> Result<()> {
    let mut node = Node::start().await?;
    // A discard of this size is split inside the last blocks.
    let volume = &node.provision_volume(build_create_request("db", 8192 * MIB, "none", None), "ext4").await?;
    for is_unstaged in [true, false] {
        node.guest.run_command(
            "printf '#!/bin/sh\\necho partial | dd of=/dev/nbd0 bs=4096 seek=1 conv=fsync; \
             dd if=/dev/urandom of=/dev/nbd0 bs=4096 seek=2097150 count=2 conv=fsync; touch /tmp/started; exec sleep 999' >/tmp/bin/mkfs.ext4; \
             chmod +x /tmp/bin/mkfs.ext4",
        )?;
        let is_started = poll_until(async || node.guest.run_command("rm /tmp/started; rm /tmp/bin/mkfs.ext4"));
        tokio::select! {
            result = node.client.node_stage_volume(volume.clone()) => panic!("the format has ended with result={result:?}"),
            result = is_started => result?,
        };
        assert_status(node.unstage_volume(volume).await, Code::Aborted, "pending");
        node.restart_driver().await?;
        if is_unstaged {
            node.unstage_volume(volume).await?;
        }
    }
    node.mount_volume(volume, "/pods/a").await?;
    let export_name = &volume.publish_context["exportName"];
    node.guest.run_command(&format!("echo -n {export_name} >/pods/a/tervol-formatting"))?;
    node.stage_volume(volume).await?;
    node.unmount_volume(volume, "/pods/a").await?;

    // A forced recovery turns damaged blocks into zeros.
    let raw_volume = &replace_capability(volume, RAW, Mode::SingleNodeWriter);
    node.mount_volume(raw_volume, "/pods/a").await?;
    node.guest
        .run_command("head -c 1048576 /pods/a >/tmp/saved; dd if=/dev/zero of=/pods/a bs=1M count=1 conv=fsync")?;
    node.unmount_volume(raw_volume, "/pods/a").await?;
    assert_status(node.stage_volume(volume).await, Code::Internal, "never formatted");
    node.mount_volume(raw_volume, "/pods/a").await?;
    node.guest.run_command("dd if=/tmp/saved of=/pods/a bs=1M conv=fsync")?;
    node.unmount_volume(raw_volume, "/pods/a").await?;
    assert_status(
        node.stage_volume(&replace_capability(volume, "xfs", Mode::SingleNodeWriter)).await,
        Code::Internal,
        "never formatted",
    );
    // Kubernetes does not unstage a volume after a final error.
    node.guest.run_command("test ! -e /sys/block/nbd0/backend")?;
    node.mount_volume(volume, "/pods/a").await?;
    assert_eq!(node.guest.run_command("cat /pods/a/tervol-formatting")?, *export_name);
    node.unmount_volume(volume, "/pods/a").await?;

    node.fixture.unpublish_volume(&volume.volume_id, "gateway-1").await?;
    node.fixture.delete_volume(&volume.volume_id).await?;
    assert_status(node.stage_volume(volume).await, Code::NotFound, "csi.db");
    node.finish()
}

#[tokio::test]
async fn repeat_format_that_was_interrupted_on_lost_node() -> Result<()> {
    let mut node = Node::start().await?;
    for encryption in ["none", "luks"] {
        let volume =
            &node.provision_volume(build_create_request(encryption, 32 * MIB, encryption, None), "ext4").await?;
        // The next node finds the format's first writes, but no file of the lost node.
        node.guest.run_command(
            "printf '#!/bin/sh\\necho partial | dd of=/dev/nbd0 bs=4096 seek=5000 conv=fsync; rm -f /pods/staging-*/*; exit 1' \
             >/tmp/bin/mkfs.ext4; chmod +x /tmp/bin/mkfs.ext4",
        )?;
        assert_status(node.stage_volume(volume).await, Code::Internal, "mkfs.ext4");
        node.guest.run_command("rm /tmp/bin/mkfs.ext4")?;
        // A clone has the marker of its source.
        let source = Some(&*volume.volume_id);
        let request = build_create_request(&format!("{encryption}-clone"), 32 * MIB, encryption, source);
        let clone = &node.provision_volume(request, "ext4").await?;
        node.mount_volume(clone, "/pods/a").await?;
        node.unmount_volume(clone, "/pods/a").await?;
        node.fixture.unpublish_volume(&volume.volume_id, "gateway-1").await?;
        let publish_context = node.fixture.publish_volume(&volume.volume_id, "gateway-1").await?;
        let volume = &NodeVolume { publish_context, ..volume.clone() };
        node.mount_volume(volume, "/pods/a").await?;
        node.guest.run_command("echo kept >/pods/a/file")?;
        node.unmount_volume(volume, "/pods/a").await?;
        node.mount_volume(volume, "/pods/a").await?;
        node.guest.run_command("grep kept /pods/a/file")?;
        node.unmount_volume(volume, "/pods/a").await?;
    }
    node.finish()
}

#[tokio::test]
async fn discard_interrupted_format_of_release_0_3_0_after_reboot() -> Result<()> {
    let mut node = Node::start().await?;
    let raw_volume = &node.provision_volume(build_create_request("db", 16 * MIB, "none", None), RAW).await?;
    node.mount_volume(raw_volume, "/pods/a").await?;
    node.guest.run_command("echo partial | dd of=/pods/a bs=4096 seek=2 conv=fsync")?;
    node.unmount_volume(raw_volume, "/pods/a").await?;
    let volume = &replace_capability(raw_volume, "ext4", Mode::SingleNodeWriter);
    assert_status(node.stage_volume(volume).await, Code::Internal, "never formatted");

    // A reboot keeps the marker, but not the device.
    let (export_name, directory) = (&volume.publish_context["exportName"], &volume.staging_target_path);
    node.guest.run_command(&format!("echo -n {export_name} >{directory}/tervol-formatting"))?;
    node.unstage_volume(volume).await?;
    node.mount_volume(volume, "/pods/a").await?;
    node.unmount_volume(volume, "/pods/a").await?;
    node.finish()
}

const WRITE_SYNCED_FILE: &str =
    "head -c 1048576 /dev/urandom >/tmp/data; dd if=/tmp/data of=/pods/a/file bs=1M conv=fsync";
const CHECK_JOURNAL: &str = "ls /proc/fs/jbd2/nbd0-8";

/// Fills a volume that is restored from `csi.db@first`, which must not overwrite the file of `WRITE_SYNCED_FILE`.
async fn check_synced_file(mut node: Node) -> Result<()> {
    let request = build_create_request("restored", 4 * MIB, "none", Some("csi.db@first"));
    let restored = &node.provision_volume(request, "ext4").await?;
    node.mount_volume(restored, "/pods/a").await?;
    node.guest.run_command("! dd if=/dev/zero of=/pods/a/filler bs=65536; sync; echo 3 >/proc/sys/vm/drop_caches")?;
    node.guest.run_command("cmp /tmp/data /pods/a/file")?;
    node.guest.run_command(CHECK_JOURNAL)?;
    node.unmount_volume(restored, "/pods/a").await?;
    node.finish()
}

/// Returns an unmounted volume as release 0.3.0 has left it on a lost node: it has the files of `command`, but the superblock,
/// the group descriptors and the block bitmap from before. A real `fsync` would also lose the inode in some runs.
async fn provision_ext4_without_journal(node: &mut Node, size_bytes: i64, command: &str) -> Result<NodeVolume> {
    let volume = node.provision_volume(build_create_request("db", size_bytes, "none", None), RAW).await?;
    node.mount_volume(&volume, "/pods/raw").await?;
    node.guest.run_command("mkfs.ext4 -b 4096 -m 0 -O ^has_journal /dev/nbd0; mkdir /pods/a")?;
    node.guest.run_command("mount /dev/nbd0 /pods/a; sync; dd if=/dev/nbd0 of=/tmp/metadata bs=4096 count=3")?;
    node.guest.run_command(command)?;
    node.guest.run_command("umount /pods/a; rmdir /pods/a; dd if=/tmp/metadata of=/dev/nbd0 bs=4096 conv=fsync")?;
    node.unmount_volume(&volume, "/pods/raw").await?;
    Ok(replace_capability(&volume, "ext4", Mode::SingleNodeMultiWriter))
}

#[tokio::test]
async fn keep_synced_file_in_snapshot_of_small_ext4_during_writeback() -> Result<()> {
    let mut node = Node::start().await?;
    let volume = &node.provision_volume(build_create_request("db", 4 * MIB, "none", None), "ext4").await?;
    node.mount_volume(volume, "/pods/a").await?;
    // Without a journal, this loses the file in about one of three runs.
    node.guest.run_command("cd /proc/sys/vm; echo 1 >dirty_expire_centisecs; echo 1 >dirty_writeback_centisecs")?;
    node.guest.run_command(WRITE_SYNCED_FILE)?;
    node.fixture.create_snapshot(&volume.volume_id, "first").await?;
    node.guest.run_command(CHECK_JOURNAL)?;
    node.unmount_volume(volume, "/pods/a").await?;
    check_synced_file(node).await
}

#[tokio::test]
async fn keep_synced_file_in_snapshot_of_ext4_without_journal() -> Result<()> {
    let mut node = Node::start().await?;
    let volume = provision_ext4_without_journal(&mut node, 4 * MIB, WRITE_SYNCED_FILE).await?;
    node.fixture.create_snapshot(&volume.volume_id, "first").await?;
    check_synced_file(node).await
}

#[tokio::test]
async fn expand_large_ext4_after_adding_its_journal() -> Result<()> {
    let mut node = Node::start().await?;
    let volume = &provision_ext4_without_journal(&mut node, 4096 * MIB, WRITE_SYNCED_FILE).await?;
    node.mount_volume(volume, "/pods/a").await?;
    node.expand_volume(volume, "/pods/a", 8192 * MIB).await?;
    assert!(node.get_usage(volume, "/pods/a").await?[0].total > 7000 * MIB);
    node.guest.run_command(&format!("{CHECK_JOURNAL}; cmp /tmp/data /pods/a/file"))?;
    node.unmount_volume(volume, "/pods/a").await?;
    node.finish()
}

#[tokio::test]
async fn mount_full_ext4_without_journal_for_writing_only_after_expansion() -> Result<()> {
    let mut node = Node::start().await?;
    let command = format!("{WRITE_SYNCED_FILE}; ! dd if=/dev/zero of=/pods/a/filler bs=65536");
    let volume = &provision_ext4_without_journal(&mut node, 8 * MIB, &command).await?;
    assert_status(node.stage_volume(volume).await, Code::Internal, "expand the volume");
    node.stage_volume(&replace_capability(volume, "ext4", Mode::SingleNodeReaderOnly)).await?;
    node.unstage_volume(volume).await?;
    node.fixture.expand_volume(&volume.volume_id, 64 * MIB).await?;
    // A gateway that still has the attachment learns the size shortly after the controllers.
    node.fixture.unpublish_volume(&volume.volume_id, "gateway-1").await?;
    let publish_context = node.fixture.publish_file_system(&volume.volume_id, "gateway-1", "ext4").await?;
    let volume = &NodeVolume { publish_context, ..volume.clone() };
    node.mount_volume(volume, "/pods/a").await?;
    node.guest.run_command(&format!("{CHECK_JOURNAL}; cmp /tmp/data /pods/a/file"))?;
    assert!(node.get_usage(volume, "/pods/a").await?[0].total > 48 * MIB);
    node.unmount_volume(volume, "/pods/a").await?;
    node.finish()
}

#[tokio::test]
async fn stage_and_unstage_beside_unrelated_processes() -> Result<()> {
    let mut node = Node::start().await?;
    let first = &node.provision_volume(build_create_request("first", 16 * MIB, "none", None), "ext4").await?;
    let second = &node.provision_volume(build_create_request("second", MIB, "none", None), RAW).await?;
    node.stage_volume(first).await?;
    node.guest.run_command("exec 3</dev/nbd1; sleep 1000 &")?;
    node.stage_volume(second).await?;
    node.unstage_volume(second).await?;

    node.guest.run_command(
        "unshare -m --propagation private sh -c 'touch /tmp/started; sleep 1000' & until [ -e /tmp/started ]; do sleep 0.1; done",
    )?;
    node.unstage_volume(first).await?;
    node.finish()
}

#[tokio::test]
async fn stage_and_unstage_after_interrupted_luks_open() -> Result<()> {
    let mut node = Node::start().await?;
    let volume = &node.provision_volume(build_create_request("db", 32 * MIB, "luks", None), RAW).await?;
    let create_device = "dmsetup create --noudevsync --notable tervol-csi.db.luks";
    node.guest.run_command(create_device)?;
    node.stage_volume(volume).await?;
    node.guest.run_command(&format!(
        "dmsetup remove --noudevsync --retry tervol-csi.db.luks; {create_device}; \
         dmsetup load --noudevsync tervol-csi.db.luks --table '0 8 linear /dev/nbd0 0'"
    ))?;
    node.unstage_volume(volume).await?;
    node.finish()
}

#[tokio::test]
async fn fail_requests_of_deleted_volume_on_returning_node() -> Result<()> {
    let mut node = Node::start().await?;
    let volume = &node.provision_volume(build_create_request("db", MIB, "none", None), RAW).await?;
    node.stage_volume(volume).await?;
    node.fixture.cluster.kill_node("gateway-1")?;
    node.fixture.unpublish_volume(&volume.volume_id, "gateway-1").await?;
    node.fixture.delete_volume(&volume.volume_id).await?;
    node.fixture.cluster.start_node("gateway-1")?;
    let verdict = node
        .guest
        .run_command("until grep -e 'csi.db.*does not exist' -e disconnected /tmp/log; do sleep 0.1; done")?;
    anyhow::ensure!(verdict.contains("the device's requests fail"), "{verdict}");
    node.unstage_volume(volume).await?;
    node.guest.run_command("while ls /sys/block/nbd*/backend; do sleep 0.1; done")?;
    node.finish()
}
