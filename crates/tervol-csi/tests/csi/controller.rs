//! The controller service, checked against the results and error codes of the specification.

use std::time::Instant;

use anyhow::Result;
use bpfman_csi::v1::volume_capability::access_mode::Mode;
use bpfman_csi::v1::*;
use tervol_harness::process::run_command;
use tervol_nbd::client::NbdClient;
use tonic::Code;

use crate::fixture::*;

/// Returns the NBD URI.
async fn publish_export(fixture: &mut Fixture, volume_id: &str, node_id: &str) -> Result<String> {
    let context = fixture.publish_volume(volume_id, node_id).await?;
    Ok(tervol_nbd::format_export_uri(get_gateway_socket(&fixture.cluster, node_id)?.as_ref(), &context["exportName"]))
}

async fn open_volume(fixture: &mut Fixture, volume_id: &str) -> Result<NbdClient> {
    Ok(NbdClient::connect(&publish_export(fixture, volume_id, "gateway-1").await?)?)
}

#[tokio::test]
async fn create_expand_and_delete_volumes() -> Result<()> {
    let mut fixture = Fixture::start().await?;
    let request = build_create_request("db", MIB + 1, "none", None);
    let volume = fixture.create_volume(request.clone()).await?;
    assert_eq!((&*volume.volume_id, volume.capacity_bytes), ("csi.db", MIB + 4096));
    type Edit = fn(&mut CreateVolumeRequest);
    fn set_range(request: &mut CreateVolumeRequest, required_bytes: i64, limit_bytes: i64) {
        request.capacity_range = Some(CapacityRange { required_bytes, limit_bytes });
    }
    let cases: [(Edit, Code, &str); _] = [
        (|request| request.name.clear(), Code::InvalidArgument, "name"),
        (|request| request.volume_capabilities.clear(), Code::InvalidArgument, "volume_capabilities"),
        (|request| request.volume_capabilities[0].access_mode = None, Code::InvalidArgument, "access_mode"),
        (
            |request| request.volume_capabilities.push(build_capability(RAW, Mode::MultiNodeMultiWriter)),
            Code::InvalidArgument,
            "MULTI_NODE",
        ),
        (
            |request| request.volume_capabilities.push(build_capability("vfat", Mode::SingleNodeWriter)),
            Code::InvalidArgument,
            "vfat",
        ),
        (|request| request.parameters = [("encrypt".into(), "luks".into())].into(), Code::InvalidArgument, "unknown"),
        (|request| request.parameters = [("encryption".into(), "yes".into())].into(), Code::InvalidArgument, "yes"),
        (
            |request| request.parameters = [("encryption".into(), "luks".into())].into(),
            Code::AlreadyExists,
            "encryption",
        ),
        (|request| set_range(request, 2 * MIB, 0), Code::AlreadyExists, "size_bytes"),
        (|request| set_range(request, 0, MIB), Code::AlreadyExists, "size_bytes"),
        (|request| set_range(request, -1, 0), Code::InvalidArgument, "negative"),
        (|request| set_range(request, 4097, 8191), Code::OutOfRange, "multiple"),
        (|request| set_range(request, i64::MAX, 0), Code::OutOfRange, "multiple"),
    ];
    for (edit_request, code, text) in cases {
        let mut request = request.clone();
        edit_request(&mut request);
        assert_status(fixture.create_volume(request).await, code, text);
    }
    let request = CreateVolumeRequest { name: "ä/".repeat(42), capacity_range: None, ..request };
    assert_eq!(fixture.create_volume(request).await?.capacity_bytes, 1024 * MIB);

    assert_eq!(fixture.expand_volume("csi.db", 8 * MIB - 1).await?, 8 * MIB);
    assert_eq!(fixture.expand_volume("csi.db", MIB).await?, 8 * MIB);
    assert_eq!(fixture.cluster.get_volume_status("csi.db")?.size_bytes, 8 << 20);
    assert_status(fixture.expand_volume("csi.db", i64::MAX).await, Code::OutOfRange, "required_bytes");

    let mut validate_mode = async |volume_id: &str, mode| {
        let volume_capabilities = vec![build_capability("xfs", mode)];
        let request = ValidateVolumeCapabilitiesRequest {
            volume_id: volume_id.into(),
            volume_capabilities,
            ..Default::default()
        };
        Ok(fixture.controller.validate_volume_capabilities(request).await?.into_inner().confirmed.is_some())
    };
    assert_status(validate_mode("csi.missing", Mode::SingleNodeWriter).await, Code::NotFound, "missing");
    assert!(validate_mode("csi.db", Mode::SingleNodeMultiWriter).await?);
    assert!(!validate_mode("csi.db", Mode::MultiNodeReaderOnly).await?);

    fixture.cluster.create_volume("foreign", 1 << 20)?;
    for volume_id in ["foreign", "csi.missing", "csi./../foreign"] {
        assert_status(fixture.expand_volume(volume_id, 8 * MIB).await, Code::NotFound, volume_id);
        assert_status(fixture.publish_volume(volume_id, "gateway-1").await, Code::NotFound, volume_id);
        assert_status(fixture.create_snapshot(volume_id, "first").await, Code::NotFound, volume_id);
        let request = build_create_request("clone", MIB, "none", Some(volume_id));
        assert_status(fixture.create_volume(request).await, Code::NotFound, volume_id);
        fixture.unpublish_volume(volume_id, "gateway-1").await?;
        fixture.delete_volume(volume_id).await?;
    }
    assert_status(fixture.delete_volume("").await, Code::InvalidArgument, "volume_id");
    fixture.delete_volume("csi.db").await?;
    assert!(
        fixture.cluster.get_volume_status("csi.db").is_err() && fixture.cluster.get_volume_status("foreign").is_ok()
    );

    fixture.cluster.run_tervol(&["tenant", "set", "csi", "--max-provisioned", "2GiB"])?;
    let request = build_create_request("large", 2048 * MIB, "none", None);
    assert_status(fixture.create_volume(request).await, Code::ResourceExhausted, "quota");

    let error = run_command(&mut create_controller_command(&fixture.cluster)?).unwrap_err();
    assert!(error.to_string().contains("another process serves it"), "error={error}");
    fixture.cluster.close()
}

#[tokio::test]
async fn fence_unreachable_node_but_never_its_successor() -> Result<()> {
    let mut fixture = Fixture::start().await?;
    fixture.create_volume(build_create_request("db", MIB, "none", None)).await?;
    assert_status(fixture.publish_volume("csi.db", "").await, Code::InvalidArgument, "node_id");
    for node_id in ["gateway-9", "a/b"] {
        assert_status(fixture.publish_volume("csi.db", node_id).await, Code::NotFound, node_id);
    }
    let old_uri = publish_export(&mut fixture, "csi.db", "gateway-1").await?;
    let mut old_client = NbdClient::connect(&old_uri)?;
    fixture.restart_controller().await?;
    assert_eq!(publish_export(&mut fixture, "csi.db", "gateway-1").await?, old_uri);
    old_client.write_at(0, b"first")?;
    assert_status(fixture.publish_volume("csi.db", "gateway-2").await, Code::FailedPrecondition, "gateway-1");
    assert_status(fixture.delete_volume("csi.db").await, Code::FailedPrecondition, "attached");

    // The gateway still reaches the servers, but the controllers cannot tell it that its token has ended.
    fixture.cluster.partition_nodes(&["gateway-1"], &fixture.cluster.list_node_names("controller")?)?;
    fixture.unpublish_volume("csi.db", "gateway-1").await?;
    assert!(old_client.write_at(0, b"stale").is_err());
    let mut client = NbdClient::connect(&publish_export(&mut fixture, "csi.db", "gateway-2").await?)?;
    for node_id in ["gateway-1", "gateway-9", "a/b"] {
        fixture.unpublish_volume("csi.db", node_id).await?;
    }
    client.write_at(5, b"second")?;
    fixture.cluster.heal_partitions()?;

    fixture.unpublish_volume("csi.db", "").await?;
    assert!(client.write_at(0, b"stale").is_err());
    assert_eq!(open_volume(&mut fixture, "csi.db").await?.read_at(0, 11)?, b"firstsecond");
    assert!(NbdClient::connect(&old_uri).is_err() && old_client.write_at(0, b"stale").is_err());
    fixture.cluster.close()
}

async fn list_snapshot_ids(
    fixture: &mut Fixture,
    mut request: ListSnapshotsRequest,
) -> tonic::Result<Vec<Vec<String>>> {
    let mut pages = Vec::new();
    loop {
        let page = fixture.controller.list_snapshots(request.clone()).await?.into_inner();
        pages.push(page.entries.into_iter().map(|entry| entry.snapshot.unwrap().snapshot_id).collect());
        if page.next_token.is_empty() {
            return Ok(pages);
        }
        request.starting_token = page.next_token;
    }
}

#[tokio::test]
async fn create_list_clone_and_delete_snapshots() -> Result<()> {
    let mut fixture = Fixture::start().await?;
    fixture.create_volume(build_create_request("db", 2 * MIB, "none", None)).await?;
    let mut client = open_volume(&mut fixture, "csi.db").await?;
    client.write_at(0, b"old")?;
    let snapshot = fixture.create_snapshot("csi.db", "b").await?;
    assert_eq!((&*snapshot.snapshot_id, snapshot.size_bytes, snapshot.ready_to_use), ("csi.db@b", 2 * MIB, true));
    client.write_at(0, b"new")?;
    fixture.create_snapshot("csi.db", "a").await?;
    for (name, source_id, expected) in [("restored", "csi.db@b", b"old"), ("clone", "csi.db", b"new")] {
        let request = build_create_request(name, 4 * MIB, "none", Some(source_id));
        let volume = fixture.create_volume(request.clone()).await?;
        assert_eq!((volume.capacity_bytes, volume.content_source), (4 * MIB, request.volume_content_source));
        let mut client = open_volume(&mut fixture, &volume.volume_id).await?;
        assert_eq!((client.get_size_bytes(), client.read_at(0, 3)?), (4 << 20, expected.into()));
    }
    for (name, encryption, source_id, code) in [
        ("restored", "none", Some("csi.db@a"), Code::AlreadyExists),
        ("restored", "none", Some("csi.db"), Code::AlreadyExists),
        ("restored", "none", None, Code::AlreadyExists),
        ("db", "none", Some("csi.clone"), Code::AlreadyExists),
        ("other", "luks", Some("csi.db"), Code::InvalidArgument),
        ("other", "none", Some("csi.db@no-source"), Code::NotFound),
    ] {
        assert_status(
            fixture.create_volume(build_create_request(name, MIB, encryption, source_id)).await,
            code,
            "source",
        );
    }
    let mut request = build_create_request("other", MIB, "none", Some("csi.db@a"));
    request.capacity_range = Some(CapacityRange { required_bytes: MIB, limit_bytes: MIB });
    assert_status(fixture.create_volume(request).await, Code::OutOfRange, "limit_bytes");
    assert_status(fixture.create_snapshot("csi.clone", "a").await, Code::AlreadyExists, "csi.db");
    assert_status(fixture.create_snapshot("csi.clone", "").await, Code::InvalidArgument, "name");

    fixture.create_snapshot("csi.clone", "c").await?;
    fixture.cluster.run_tervol(&["snapshot", "create", "csi.db", "csi-clone.abandoned"])?;
    let request = ListSnapshotsRequest { max_entries: 2, ..Default::default() };
    assert_eq!(list_snapshot_ids(&mut fixture, request).await?, [&["csi.clone@c", "csi.db@a"][..], &["csi.db@b"]]);
    for (volume_id, snapshot_id, expected) in [
        ("csi.db", "", &["csi.db@a", "csi.db@b"][..]),
        ("", "csi.db@b", &["csi.db@b"]),
        ("csi.clone", "csi.db@b", &[]),
        ("csi.missing", "", &[]),
        ("", "invalid", &[]),
    ] {
        let request = ListSnapshotsRequest {
            source_volume_id: volume_id.into(),
            snapshot_id: snapshot_id.into(),
            ..Default::default()
        };
        assert_eq!(list_snapshot_ids(&mut fixture, request).await?, [expected]);
    }
    let request = ListSnapshotsRequest { starting_token: "invalid".into(), ..Default::default() };
    assert_status(list_snapshot_ids(&mut fixture, request).await, Code::Aborted, "starting_token");

    fixture.unpublish_volume("csi.db", "gateway-1").await?;
    assert_status(fixture.delete_volume("csi.db").await, Code::FailedPrecondition, "snapshot_count=3");
    for snapshot_id in ["csi.db@a", "csi.db@b", "csi.missing@a", "invalid"] {
        let request = DeleteSnapshotRequest { snapshot_id: snapshot_id.into(), ..Default::default() };
        call_twice(async || fixture.controller.delete_snapshot(request.clone()).await).await?;
    }
    fixture.delete_volume("csi.db").await?;
    assert_eq!(open_volume(&mut fixture, "csi.restored").await?.read_at(0, 3)?, b"old");
    fixture.cluster.close()
}

#[tokio::test]
async fn finish_calls_after_crashes_and_timeouts() -> Result<()> {
    const CRASH_COUNT: u32 = 12;
    let mut fixture = Fixture::start().await?;
    fixture.create_volume(build_create_request("db", MIB, "none", None)).await?;
    open_volume(&mut fixture, "csi.db").await?.write_at(0, b"data")?;
    let build_request = |name: &str| build_create_request(name, 2 * MIB, "none", Some("csi.db"));
    let start_time = Instant::now();
    fixture.create_volume(build_request("uninterrupted")).await?;
    let call_duration = start_time.elapsed();
    let finish_clone = async |fixture: &mut Fixture, request: CreateVolumeRequest| {
        let volume = poll_until(async || match fixture.controller.create_volume(request.clone()).await {
            Err(status) if [Code::Aborted, Code::Unavailable, Code::DeadlineExceeded].contains(&status.code()) => {
                Err(status.into())
            }
            result => Ok(result),
        });
        let volume_id = volume.await??.into_inner().volume.unwrap().volume_id;
        let mut client = open_volume(fixture, &volume_id).await?;
        assert_eq!((client.get_size_bytes(), client.read_at(0, 4)?), (2 << 20, b"data".into()));
        assert_eq!(fixture.cluster.run_tervol(&["snapshot", "list", "csi.db", "--json"])?.trim(), "[]");
        anyhow::Ok(())
    };
    // A clone takes four requests. The crashes are spread over their duration.
    for index in 0..CRASH_COUNT {
        let request = build_request(&format!("clone-{index}"));
        _ = tokio::time::timeout(
            call_duration * index / CRASH_COUNT,
            fixture.controller.create_volume(request.clone()),
        )
        .await;
        fixture.restart_controller().await?;
        finish_clone(&mut fixture, request).await?;
    }

    let controllers = fixture.cluster.list_node_names("controller")?;
    controllers.iter().try_for_each(|name| fixture.cluster.kill_node(name))?;
    let request = build_request("delayed");
    let mut clients = [fixture.controller.clone(), fixture.controller.clone()];
    let calls = clients.iter_mut().map(|client| Box::pin(client.create_volume(request.clone())));
    let (first_result, _, mut other_calls) = futures::future::select_all(calls).await;
    assert_status(first_result, Code::Aborted, "pending");
    assert_status(other_calls.remove(0).await, Code::Unavailable, "no controller leader");
    fixture.cluster.start_all_nodes()?;
    finish_clone(&mut fixture, request).await?;
    fixture.cluster.close()
}

#[tokio::test]
async fn leave_room_for_journal_of_ext4() -> Result<()> {
    let mut fixture = Fixture::start().await?;
    let build_request = |name, encryption| CreateVolumeRequest {
        volume_capabilities: vec![build_capability("", Mode::SingleNodeWriter)],
        ..build_create_request(name, MIB, encryption, None)
    };
    assert_eq!(fixture.create_volume(build_request("plain", "none")).await?.capacity_bytes, 8 * MIB);
    assert_eq!(fixture.create_volume(build_request("encrypted", "luks")).await?.capacity_bytes, 24 * MIB);
    let capacity_range = Some(CapacityRange { required_bytes: MIB, limit_bytes: 4 * MIB });
    let request = CreateVolumeRequest { capacity_range, ..build_request("limited", "none") };
    assert_status(fixture.create_volume(request).await, Code::OutOfRange, "journal");
    fixture.cluster.close()
}

#[tokio::test]
async fn take_pool_from_storage_class() -> Result<()> {
    let mut fixture = Fixture::start_with_servers(6).await?;
    for server in ["server-1", "server-2", "server-3"] {
        fixture.cluster.set_config_value(server, "pool", "fast")?;
        fixture.cluster.restart_node(server)?;
    }
    let build_request = |name, pool: &str, source_id| {
        let mut request = build_create_request(name, 2 * MIB, "none", source_id);
        request.parameters.insert("pool".into(), pool.into());
        request
    };
    let wait_for_volumes = |fixture: &Fixture, pool: &str, expected_names: &[&str]| {
        tervol_harness::wait_until(TIMEOUT, || {
            let text = fixture.cluster.run_tervol(&["volume", "list", "--json", "--pool", pool])?;
            let volumes: Vec<tervol_api::VolumeStatus> = serde_json::from_str(&text)?;
            let names =
                volumes.iter().filter(|volume| volume.servers_outside_pool.is_empty()).map(|volume| &volume.name);
            anyhow::ensure!(names.eq(expected_names), "volumes={text}");
            Ok(())
        })
    };
    tervol_harness::wait_until(TIMEOUT, || {
        let text = fixture.cluster.run_tervol(&["pool", "list"])?;
        anyhow::ensure!(text.matches("3 of 3").count() == 2, "pools={text}");
        Ok(())
    })?;
    fixture.create_volume(build_request("db", "fast", None)).await?;
    fixture.create_volume(build_create_request("inherited", 2 * MIB, "none", Some("csi.db"))).await?;
    fixture.create_volume(build_request("moved", "default", Some("csi.db"))).await?;
    assert_status(fixture.create_volume(build_request("db", "default", None)).await, Code::AlreadyExists, "pool=fast");
    assert_status(
        fixture.create_volume(build_request("other", "Fast", None)).await,
        Code::InvalidArgument,
        "is invalid",
    );
    let request = build_request("other", "absent", Some("csi.db"));
    assert_status(fixture.create_volume(request).await, Code::ResourceExhausted, "no server is in pool");
    wait_for_volumes(&fixture, "fast", &["csi.db", "csi.inherited"])?;
    wait_for_volumes(&fixture, "default", &["csi.moved"])?;
    fixture.cluster.close()
}

#[tokio::test]
async fn leave_nothing_after_refused_clone() -> Result<()> {
    let mut fixture = Fixture::start().await?;
    fixture.create_volume(build_create_request("db", 2 * MIB, "none", None)).await?;
    // The first quota refuses the clone, and the second its growth.
    for quota in ["3MiB", "5MiB"] {
        fixture.cluster.run_tervol(&["tenant", "set", "csi", "--max-provisioned", quota])?;
        let request = build_create_request("clone", 4 * MIB, "none", Some("csi.db"));
        assert_status(fixture.create_volume(request).await, Code::ResourceExhausted, "quota");
        assert_eq!(fixture.cluster.run_tervol(&["snapshot", "list", "csi.db", "--json"])?.trim(), "[]");
        assert_eq!(fixture.cluster.list_volume_statuses()?.len(), 1, "quota={quota}");
    }
    fixture.cluster.close()
}

#[tokio::test]
async fn delete_clone_of_interrupted_call_after_refused_growth() -> Result<()> {
    let mut fixture = Fixture::start().await?;
    fixture.create_volume(build_create_request("db", 2 * MIB, "none", None)).await?;
    fixture.create_snapshot("csi.db", "first").await?;
    fixture.cluster.run_tervol(&["volume", "clone", "csi.db@first", "csi.clone"])?;
    fixture.cluster.run_tervol(&["tenant", "set", "csi", "--max-provisioned", "5MiB"])?;
    let request = build_create_request("clone", 4 * MIB, "none", Some("csi.db@first"));
    assert_status(fixture.create_volume(request).await, Code::ResourceExhausted, "quota");
    assert_eq!(fixture.cluster.list_volume_statuses()?.len(), 1);
    fixture.cluster.close()
}

/// After a final error, the orchestrator would forget the clone.
#[tokio::test]
async fn return_no_final_error_while_resized_clone_waits_for_its_pool() -> Result<()> {
    let mut fixture = Fixture::start().await?;
    fixture.create_volume(build_create_request("db", 2 * MIB, "none", None)).await?;
    // This leaves the state of a call that is interrupted between its resize and its change of the pool.
    let mut request = build_create_request("clone", 4 * MIB, "none", Some("csi.db"));
    fixture.create_volume(request.clone()).await?;
    request.parameters.insert("pool".into(), "absent".into());
    assert_status(fixture.controller.create_volume(request).await, Code::Unavailable, "no server is in pool");
    assert_eq!(fixture.cluster.list_volume_statuses()?.len(), 2);
    fixture.cluster.close()
}

#[tokio::test]
async fn reserve_no_volume_in_late_publish_after_unpublish_beside_plain_client() -> Result<()> {
    let mut fixture = Fixture::start().await?;
    let api = fixture.cluster.create_api_client()?;
    for client_gateway in ["gateway-1", "gateway-2"] {
        let name = &fixture.create_volume(build_create_request(client_gateway, MIB, "none", None)).await?.volume_id;
        let update_id = poll_until(async || Ok(api.get_volume(name).await?)).await?.update_id;
        let uri = fixture.cluster.run_tervol(&["volume", "uri", name, "--gateway", client_gateway])?;
        let mut client = NbdClient::connect(uri.trim())?;
        client.write_at(0, b"first")?;
        fixture.unpublish_volume(name, "gateway-1").await?;
        client.write_at(0, b"kept")?;
        drop(client);
        poll_until(async || api.get_volume(name).await?.attachment.map_or(Ok(()), |_| anyhow::bail!("is attached")))
            .await?;
        let gateway = "gateway-1".into();
        let request = tervol_api::AttachRequest {
            gateway,
            is_forced: false,
            is_token_only: true,
            keeps_token: true,
            is_single_connection: false,
            update_id,
        };
        assert_eq!(poll_until(async || Ok(api.attach_volume(name, &request).await?)).await?.token, None);
    }
    fixture.cluster.close()
}

#[tokio::test]
async fn end_unpublish_whose_caller_has_gone() -> Result<()> {
    let mut fixture = Fixture::start().await?;
    fixture.create_volume(build_create_request("db", MIB, "none", None)).await?;
    let controllers = fixture.cluster.list_node_names("controller")?;
    controllers.iter().try_for_each(|name| fixture.cluster.pause_node(name))?;
    let mut request = tonic::Request::new(ControllerUnpublishVolumeRequest {
        volume_id: "csi.db".into(),
        node_id: "gateway-1".into(),
        ..Default::default()
    });
    request.set_timeout(std::time::Duration::from_millis(200));
    assert_status(fixture.controller.controller_unpublish_volume(request).await, Code::Cancelled, "");
    // An operation that still ran would read a later token, and makes every other call fail with `Aborted`.
    assert_status(fixture.expand_volume("csi.db", -1).await, Code::InvalidArgument, "negative");
    controllers.iter().try_for_each(|name| fixture.cluster.resume_node(name))?;
    fixture.cluster.close()
}

#[tokio::test]
async fn reserve_no_volume_in_publish_whose_caller_has_gone() -> Result<()> {
    let mut fixture = Fixture::start().await?;
    fixture.create_volume(build_create_request("db", MIB, "none", None)).await?;
    let controllers = fixture.cluster.list_node_names("controller")?;
    controllers.iter().try_for_each(|name| fixture.cluster.pause_node(name))?;
    let mut request = tonic::Request::new(ControllerPublishVolumeRequest {
        volume_id: "csi.db".into(),
        node_id: "gateway-1".into(),
        volume_capability: Some(build_capability(RAW, Mode::SingleNodeWriter)),
        ..Default::default()
    });
    request.set_timeout(std::time::Duration::from_millis(200));
    assert_status(fixture.controller.controller_publish_volume(request).await, Code::Cancelled, "");
    // An operation that still ran would read the volume after its unpublish, and makes every other call fail with `Aborted`.
    assert_status(fixture.expand_volume("csi.db", -1).await, Code::InvalidArgument, "negative");
    controllers.iter().try_for_each(|name| fixture.cluster.resume_node(name))?;

    // The request of a publish that has read the volume in time.
    let api = fixture.cluster.create_api_client()?;
    let update_id = poll_until(async || Ok(api.get_volume("csi.db").await?)).await?.update_id;
    let gateway = "gateway-1".into();
    let request = tervol_api::AttachRequest {
        gateway,
        is_forced: false,
        is_token_only: true,
        keeps_token: true,
        is_single_connection: false,
        update_id,
    };
    fixture.unpublish_volume("csi.db", "gateway-1").await?;
    assert_eq!(poll_until(async || Ok(api.attach_volume("csi.db", &request).await?)).await?.token, None);
    fixture.publish_volume("csi.db", "gateway-2").await?;
    fixture.cluster.close()
}

/// Returns the volumes of each page, with their nodes.
async fn list_publications(fixture: &mut Fixture) -> tonic::Result<Vec<String>> {
    let (mut request, mut pages) = (ListVolumesRequest { max_entries: 2, ..Default::default() }, Vec::new());
    loop {
        let page = call_twice(async || fixture.controller.list_volumes(request.clone()).await).await?;
        let format_entry = |entry: list_volumes_response::Entry| {
            format!("{}={}", entry.volume.unwrap().volume_id, entry.status.unwrap().published_node_ids.concat())
        };
        pages.push(Vec::from_iter(page.entries.into_iter().map(format_entry)).join(" "));
        if page.next_token.is_empty() {
            return Ok(pages);
        }
        request.starting_token = page.next_token;
    }
}

#[tokio::test]
async fn list_node_of_volume_only_until_its_token_has_ended() -> Result<()> {
    let mut fixture = Fixture::start().await?;
    for (name, node_id) in [("a", "gateway-1"), ("b", "gateway-2"), ("c", "gateway-1")] {
        let volume = fixture.create_volume(build_create_request(name, MIB, "none", None)).await?;
        fixture.publish_volume(&volume.volume_id, node_id).await?;
    }
    fixture.cluster.run_tervol(&["volume", "detach", "csi.a", "--force"])?;
    fixture.cluster.run_tervol(&["volume", "attach", "csi.c", "--gateway", "gateway-1", "--token-only"])?;
    assert_eq!(list_publications(&mut fixture).await?, ["csi.a= csi.b=gateway-2", "csi.c="]);
    open_volume(&mut fixture, "csi.a").await?.write_at(0, b"data")?;
    assert_eq!(list_publications(&mut fixture).await?, ["csi.a=gateway-1 csi.b=gateway-2", "csi.c="]);
    let request = ListVolumesRequest { starting_token: "invalid".into(), ..Default::default() };
    assert_status(fixture.controller.list_volumes(request).await, Code::Aborted, "starting_token");
    fixture.cluster.close()
}

#[tokio::test]
async fn refuse_greater_size_only_for_finished_clone() -> Result<()> {
    let mut fixture = Fixture::start().await?;
    fixture.create_volume(build_create_request("db", MIB, "none", None)).await?;
    fixture.create_snapshot("csi.db", "first").await?;
    // As after a call that was interrupted before its resize.
    fixture.cluster.run_tervol(&["volume", "clone", "csi.db@first", "csi.interrupted"])?;
    for (name, source_id, size_bytes) in
        [("restored", "csi.db@first", MIB), ("clone", "csi.db", 2 * MIB), ("interrupted", "csi.db@first", 2 * MIB)]
    {
        let build_request = |size_bytes| build_create_request(name, size_bytes, "none", Some(source_id));
        assert_eq!(fixture.create_volume(build_request(size_bytes)).await?.capacity_bytes, size_bytes);
        assert_status(fixture.create_volume(build_request(3 * MIB)).await, Code::AlreadyExists, "size_bytes");
    }
    fixture.cluster.close()
}

#[tokio::test]
async fn end_neither_plain_writer_nor_unused_token_of_operator() -> Result<()> {
    let mut fixture = Fixture::start().await?;
    for name in ["plain", "unused"] {
        fixture.create_volume(build_create_request(name, MIB, "none", None)).await?;
    }
    let plain_uri = fixture.cluster.run_tervol(&["volume", "uri", "csi.plain", "--gateway", "gateway-1"])?;
    let mut client = NbdClient::connect(plain_uri.trim())?;
    client.write_at(0, b"first")?;
    let token_uri = fixture.cluster.run_tervol(&["volume", "attach", "csi.unused", "--gateway", "gateway-1"])?;
    for volume_id in ["csi.plain", "csi.unused"] {
        assert_status(fixture.publish_volume(volume_id, "gateway-1").await, Code::FailedPrecondition, volume_id);
        fixture.unpublish_volume(volume_id, "gateway-1").await?;
    }
    client.write_at(0, b"kept")?;
    NbdClient::connect(token_uri.trim())?.write_at(0, b"kept")?;
    fixture.cluster.close()
}

#[tokio::test]
async fn neither_share_nor_end_token_of_operator() -> Result<()> {
    let mut fixture = Fixture::start().await?;
    fixture.create_volume(build_create_request("db", MIB, "none", None)).await?;
    let uri = fixture.cluster.run_tervol(&["volume", "attach", "csi.db", "--gateway", "gateway-1", "--token-only"])?;
    let mut client = NbdClient::connect(uri.trim())?;
    assert_status(fixture.publish_volume("csi.db", "gateway-1").await, Code::FailedPrecondition, "another client");
    // Kubernetes also unpublishes a volume whose publication has failed.
    fixture.unpublish_volume("csi.db", "gateway-1").await?;
    client.write_at(0, b"kept")?;

    fixture.cluster.run_tervol(&["volume", "detach", "csi.db", "--force"])?;
    assert_eq!(open_volume(&mut fixture, "csi.db").await?.read_at(0, 4)?, b"kept");
    fixture.cluster.close()
}

/// The recovery cannot tell these volumes from those whose unpublish the servers have missed, and which Kubernetes never repeats.
#[tokio::test]
async fn move_and_delete_volumes_whose_token_a_recovery_has_substituted() -> Result<()> {
    let mut fixture = Fixture::start().await?;
    for name in ["moved", "deleted", "reserved"] {
        fixture.create_volume(build_create_request(name, MIB, "none", None)).await?;
    }
    fixture.cluster.run_tervol(&["volume", "attach", "csi.reserved", "--gateway", "gateway-1", "--token-only"])?;
    for volume_id in ["csi.moved", "csi.deleted"] {
        fixture.publish_volume(volume_id, "gateway-1").await?;
    }
    let cluster = &fixture.cluster;
    let controllers = cluster.list_node_names("controller")?;
    controllers.iter().try_for_each(|name| cluster.kill_node(name).and_then(|()| cluster.wipe_node(name)))?;
    controllers.iter().try_for_each(|name| cluster.start_node(name))?;
    let start = format!("recovery start --server-count {}", cluster.list_node_names("server")?.len());
    let grants = ["grant add gateway-1 *", "grant add gateway-2 *"];
    let admissions = ["recovery admit gateway-1", "recovery admit gateway-2"];
    for line in [&[&*start][..], &grants, &admissions, &["tenant set csi", "recovery finish"]].concat() {
        cluster.run_tervol(&Vec::from_iter(line.split(' ')))?;
    }
    assert_eq!(cluster.show_volume("csi.moved")?["token"]["origin"], "recovery");
    NbdClient::connect(&publish_export(&mut fixture, "csi.moved", "gateway-2").await?)?.write_at(0, b"moved")?;
    fixture.delete_volume("csi.deleted").await?;
    assert_status(fixture.publish_volume("csi.reserved", "gateway-2").await, Code::FailedPrecondition, "is published");
    fixture.cluster.close()
}
