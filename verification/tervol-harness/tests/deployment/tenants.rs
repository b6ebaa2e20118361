//! The tenant `shop` beside the volumes of `secret`. See `docs/tenants.md`.

use anyhow::{Context, Result};
use serde_json::{Value, json};
use tervol_api::{MirrorRequest, MirrorSettings, MirrorStep};
use tervol_harness::LocalCluster;
use tervol_transport::Role;

use crate::support::*;

fn start_with_tenant() -> Result<LocalCluster> {
    let cluster = start_cluster()?;
    let manual = include_str!("../../../../docs/tenants.md").replace('\'', "");
    for line in manual.lines().filter_map(|line| line.strip_prefix("tervol ")?.split('#').next()) {
        run_line(&cluster, line.trim())?;
    }
    Ok(cluster)
}

fn run_as_tenant(cluster: &LocalCluster, line: &str) -> Result<String> {
    run_with_credentials(cluster, &locate_credentials(cluster, "shop"), line)
}

/// Returns the status and the body.
fn send_request(cluster: &LocalCluster, method: &str, path: &str, body: &str) -> Result<(u16, String)> {
    let headers = format!("Content-Type: application/json\r\nContent-Length: {}\r\n", body.len());
    let config = load_credentials(cluster, "shop")?.build_client_config(Role::Controller);
    tervol_harness::wait_until(TIMEOUT, || {
        for node in ["controller-1", "controller-2", "controller-3"] {
            let response = TlsClient::connect(cluster, node, API_PORT, config.clone())?
                .send_with_body(method, path, &headers, body)?;
            let (head, body) = response.split_once("\r\n\r\n").context("no body")?;
            if !body.contains("not_leader") || head.starts_with("HTTP/1.1 200") {
                return Ok((head[9..12].parse()?, body.into()));
            }
        }
        anyhow::bail!("no controller leads")
    })
}

fn query_id(cluster: &LocalCluster, line: &str, index: usize, key: &str) -> Result<String> {
    let items: Value = serde_json::from_str(&run_line(cluster, line)?)?;
    Ok(items[index][key].as_u64().with_context(|| format!("no {key} in {items}"))?.to_string())
}

#[test]
fn reveal_no_other_volume_on_any_route() -> Result<()> {
    let cluster = start_with_tenant()?;
    for line in [
        "tenant set secret",
        "volume create secret.db --size 4MiB",
        "volume create secret.old --size 4MiB",
        "volume create shop-secret.db --size 4MiB",
        "volume create shop.db --size 4MiB",
        "volume create shop.old --size 4MiB",
        "snapshot create-group secret secret.db",
        "snapshot create-group mixed secret.db shop.db",
        "snapshot create-group own shop.db",
        "volume clone secret.db secret shop.clone",
        "volume clone shop.db own secret.clone",
        "volume label secret.db team=secret",
        "volume delete secret.old",
        "volume delete shop.old",
    ] {
        run_line(&cluster, line)?;
    }
    // Each name that is probed as a volume is a mirror too.
    let (api, runtime) =
        (cluster.create_api_client()?, tokio::runtime::Builder::new_current_thread().enable_all().build()?);
    let build_mirror_request = |volume_id| {
        let settings = MirrorSettings { peer_config: "/peer.toml".into(), interval_seconds: 60 };
        let step = MirrorStep::Create {
            volume_ids: vec![volume_id],
            import_token: None,
            peer_cluster_id: "1".into(),
            settings,
        };
        MirrorRequest { mirror_id: 1, generation: 0, revision: 0, step }
    };
    for name in ["secret.db", "shop.db", "shop.clone"] {
        let volume = runtime.block_on(api.create_volume(&format!("{name}-mirrored"), MIB))?;
        runtime.block_on(api.send_mirror_request(name, &build_mirror_request(volume.volume_id)))?;
    }
    let add_mirror = |volume_id| {
        send_request(
            &cluster,
            "POST",
            "/v1/mirrors/shop.new/steps",
            &json!(build_mirror_request(volume_id)).to_string(),
        )
    };
    let answer = add_mirror(runtime.block_on(api.get_volume("secret.db"))?.volume_id)?;
    assert!(answer.0 == 409 && answer == add_mirror(tervol_protocol::VolumeId(999_999))?, "answer={answer:?}");
    let find_group_id = |index| query_id(&cluster, "snapshot list-groups --json", index, "group_id");
    let find_retention_id = |index| query_id(&cluster, "retention list --json", index, "retention_id");
    let (group_ids, retention_id) = ([find_group_id(0)?, find_group_id(1)?], find_retention_id(0)?);
    let build_bodies = |name: &str| {
        [
            json!({}),
            json!({"name": name}),
            json!({"name": name, "size_bytes": 4096}),
            json!([name, 4096]),
            json!({"name": name, "snapshot": "own"}),
            json!({"name": "new", "volumes": ["shop.db", name]}),
            json!({"names": {"shop.db": name}}),
            json!([{"volume": name, "import_token": 1, "attachment_generation": 1}]),
        ]
    };

    let description: Value = serde_json::from_str(&send_request(&cluster, "GET", "/v1/openapi.json", "")?.1)?;
    let mut permitted_count = 0;
    for (route, item) in description["paths"].as_object().context("no paths")? {
        for method in item.as_object().context("no methods")?.keys().map(|method| method.to_uppercase()) {
            // Returns the answer without the IDs that the request itself contains.
            let probe_route = |name: &str, group_id: &str, retention_id: &str, query: &str, body: &Value| {
                let path = route
                    .replace("{name}", name)
                    .replace("{group_id}", group_id)
                    .replace("{retention_id}", retention_id);
                let path = path.replace("{import_token}", "1").replace("{snapshot}", "mixed").replace(['{', '}'], "");
                let body = if method == "POST" || method == "PUT" { body.to_string() } else { String::new() };
                let (status, text) = send_request(&cluster, &method, &(path + query), &body)?;
                assert!(!text.contains("secret") || route.contains("openapi"), "{method} {route}: {text}");
                let text = text.replace(&format!(":{group_id}}}"), "").replace(&format!(":{retention_id}}}"), "");
                anyhow::Ok((status, text))
            };
            let empty_body = json!({});
            let expected = probe_route("absent.db", "999999", "999999", "", &empty_body)?;
            if expected.1 == "\"forbidden\"" {
                continue;
            }
            permitted_count += 1;
            for group_id in group_ids.iter().filter(|_| route.contains('{')) {
                assert_eq!(
                    probe_route("secret.db", group_id, &retention_id, "", &empty_body)?,
                    expected,
                    "{method} {route}"
                );
                assert!(expected.0 != 200 || method == "DELETE", "{method} {route}");
            }
            if method == "GET" {
                assert_eq!(probe_route("shop.db", "0", "0", "?volume=secret%2Edb", &empty_body)?.0, 403, "{route}");
                for name in ["shop.db", "shop.clone"] {
                    assert_eq!(probe_route(name, "0", "0", "", &empty_body)?.0, 200, "{route}");
                }
                for query in
                    ["?limit=1", "?limit=2", "?search=db", "?label=team", "?health=healthy", "?server=server-1"]
                {
                    probe_route("shop.db", "0", "0", query, &empty_body)?;
                }
            } else if method == "POST" && !["/snapshots", "/rollbacks"].iter().any(|suffix| route.ends_with(suffix)) {
                let (own_group_id, own_retention_id) = (find_group_id(2)?, find_retention_id(1)?);
                let probe_body = |body| probe_route("shop.db", &own_group_id, &own_retention_id, "", &body);
                for (existing_body, absent_body) in
                    build_bodies("shop-secret.db").into_iter().zip(build_bodies("shop-absent.db"))
                {
                    let is_array = existing_body[0].is_string();
                    // Other routes would only quote the string that they cannot parse.
                    if !is_array || route == "/v1/volumes" {
                        let answer = probe_body(existing_body)?;
                        assert!(answer.0 != 200 && answer == probe_body(absent_body)?, "{route}: {answer:?}");
                    }
                }
            }
        }
    }
    assert_eq!(permitted_count, 41, "a route that tenants gain needs bodies in this test");
    assert_eq!(run_line(&cluster, "events --actor shop --json")?, "[]");
    cluster.close();
    Ok(())
}

#[test]
fn run_the_commands_of_a_tenant() -> Result<()> {
    let cluster = start_with_tenant()?;
    let directory = tempfile::tempdir()?;
    let image = Vec::from_iter((0..MIB).map(|offset| (offset % 251) as u8));
    std::fs::write(directory.path().join("image"), &image)?;
    for line in [
        "volume import shop.db DIR/image",
        "volume create shop.wal --size 4MiB",
        "volume label shop.wal team=payments",
        "volume resize shop.wal --size 8MiB",
        "volume attach shop.wal --gateway h1",
        "volume attach shop.wal --gateway h1 --single-connection",
        "volume detach shop.wal",
        "volume unfence shop.wal --gateway h1",
        "volume protect shop.wal",
        "volume unprotect shop.wal",
        "snapshot create shop.db one",
        "snapshot export shop.db one DIR/stream",
        "snapshot import shop.copy DIR/stream",
        "volume clone shop.copy one shop.clone",
        "volume flatten shop.clone",
        "snapshot create-group both shop.clone shop.wal",
        "snapshot rollback-group both",
        "snapshot undo-rollback shop.wal",
        "snapshot clone-group both --prefix shop.test-",
        "snapshot delete-group both",
        "volume delete shop.wal --with-snapshots",
        "retention list",
        "volume restore shop.wal",
        "backup init REPOSITORY",
        "backup create shop.clone --name monday REPOSITORY",
        "backup restore monday shop.restored REPOSITORY",
        "volume export shop.restored DIR/restored",
        "volume show shop.db",
        "volume list",
    ] {
        let line = line.replace("REPOSITORY", "--repository DIR/backups --key-file DIR/key");
        run_as_tenant(&cluster, &line.replace("DIR", &directory.path().to_string_lossy()))?;
    }
    assert!(std::fs::read(directory.path().join("restored"))? == image);
    assert_error(run_as_tenant(&cluster, "volume create db --size 4MiB"), "start with \"shop.\"");
    for line in ["tenant set shop --max-volumes unlimited", "volume limits shop.db --max-iops 9", "events", "status"] {
        assert_error(run_as_tenant(&cluster, line), "role does not permit");
    }
    assert_error(run_line(&cluster, "tenant set a.b"), "tenant=\"a.b\" is not");

    issue_credentials(&cluster, "shop.alice", Role::Tenant)?;
    run_line(&cluster, "credentials revoke shop --role tenant")?;
    assert!(run_as_tenant(&cluster, "volume list").is_err());
    let list_volumes = || run_with_credentials(&cluster, &locate_credentials(&cluster, "shop.alice"), "volume list");
    assert!(list_volumes()?.contains("shop.db"));
    run_line(&cluster, "tenant remove shop")?;
    assert_error(list_volumes(), "tenant \"shop\" does not exist");
    cluster.close();
    Ok(())
}

#[test]
fn keep_quotas_under_concurrent_requests() -> Result<()> {
    let cluster = start_with_tenant()?;
    run_line(&cluster, "tenant set shop --max-volumes 3 --max-snapshots 2")?;
    run_line(&cluster, "tenant set shop --max-provisioned 20MiB")?;
    // Returns the names for which the command has succeeded.
    let run_concurrently = |names: &[String], line: &str, resource: &str| {
        let run_command = |name: &String| run_as_tenant(&cluster, &line.replace("NAME", name)).map(|_| name.clone());
        std::thread::scope(|scope| {
            let threads = Vec::from_iter(names.iter().map(|name| scope.spawn(|| run_command(name))));
            let results = threads.into_iter().map(|thread| thread.join().unwrap());
            Vec::from_iter(
                results.filter_map(|result| result.map_err(|error| assert_error::<()>(Err(error), resource)).ok()),
            )
        })
    };
    let names = Vec::from_iter((0..8).map(|index| format!("shop.{index}")));
    let names = run_concurrently(&names, "volume create NAME --size 4MiB", "volume_count=4");
    assert_eq!(names.len(), 3);
    assert_eq!(run_concurrently(&names, "volume resize NAME --size 12MiB", "provisioned_bytes=").len(), 1);
    assert_error(
        run_as_tenant(&cluster, &format!("snapshot create-group all {}", names.join(" "))),
        "snapshot_count=3",
    );
    let [source, deleted] = &run_concurrently(&names, "snapshot create NAME one", "snapshot_count=3")[..] else {
        panic!("expected two snapshots");
    };
    assert_error(run_as_tenant(&cluster, &format!("snapshot rollback {source} one")), "snapshot_count=3");

    run_line(&cluster, "tenant set shop --max-provisioned unlimited")?;
    let clone_volume = || run_line(&cluster, &format!("volume clone {source} one shop.clone"));
    run_as_tenant(&cluster, &format!("volume delete {deleted} --with-snapshots"))?;
    assert_error(clone_volume(), "volume_count=4");
    run_as_tenant(&cluster, &format!("volume restore {deleted}"))?;
    run_as_tenant(&cluster, &format!("volume delete {deleted} --with-snapshots --purge"))?;
    clone_volume()?;
    let tenants: Value = serde_json::from_str(&run_as_tenant(&cluster, "tenant list --json")?)?;
    assert_eq!([&tenants[0]["usage"]["volume_count"], &tenants[0]["usage"]["snapshot_count"]], [3, 1]);
    cluster.close();
    Ok(())
}
