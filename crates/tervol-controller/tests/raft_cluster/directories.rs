//! Data directories that are damaged, belong to another cluster, or are being replaced.

use std::path::Path;

use redb::{ReadableDatabase, ReadableTable, TableDefinition};
use tervol_controller::runtime;

use crate::cluster::*;

pub const LOG_TABLE: TableDefinition<u64, &[u8]> = TableDefinition::new("log");
const VALUE_TABLE: TableDefinition<&str, &[u8]> = TableDefinition::new("values");

pub fn open_database(directory: &Path) -> redb::Database {
    redb::Database::open(directory.join("controller.redb")).unwrap()
}

fn read_value<T: serde::de::DeserializeOwned>(directory: &Path, key: &str) -> T {
    let database = open_database(directory);
    let table = database.begin_read().unwrap().open_table(VALUE_TABLE).unwrap();
    serde_json::from_slice(table.get(key).unwrap().unwrap().value()).unwrap()
}

/// Returns the stopped cluster and its last leader, whose log has a grant for `gateway-2` and one later entry.
async fn build_stopped_cluster() -> (Cluster, String) {
    let mut cluster = Cluster::start();
    let client = cluster.build_admin_client();
    client.add_grant("gateway-2", "*").await.unwrap();
    client.add_grant("other", "*").await.unwrap();
    let leader = client.get_status().await.unwrap().leader;
    NAMES.into_iter().for_each(|name| cluster.stop_controller(name));
    (cluster, leader)
}

async fn check_start_refused(cluster: &Cluster, name: &str, expected: &str) {
    let result = runtime::run(cluster.configs[name].clone(), tokio::time::sleep(FAILURE_TIMEOUT)).await;
    assert!(result.as_ref().is_err_and(|error| error.to_string().contains(expected)), "result={result:?}");
}

/// A joining controller can request its barrier between the first election and the leader's first batch.
#[tokio::test]
async fn start_at_newest_version_after_a_barrier_before_the_first_batch() {
    const BLANK_PAYLOAD: &[u8] = &[0x82, 0, 0x80];
    const EMPTY_BATCH_PAYLOAD: &[u8] = &[0x82, 1, 0x81, 0x82, 0, 0x81, 0x80];
    let mut cluster = Cluster::start();
    let client = cluster.build_admin_client();
    wait_for_all_members(&client).await;
    NAMES.into_iter().for_each(|name| cluster.stop_controller(name));
    for name in NAMES {
        let database = open_database(cluster.get_directory(name));
        let transaction = database.begin_write().unwrap();
        let mut table = transaction.open_table(LOG_TABLE).unwrap();
        // Index 0 has the membership, and index 1 the first leader's blank entry.
        table.retain(|index, _| index <= 1).unwrap();
        let entry = table.get(1).unwrap().unwrap().value().to_vec();
        table.insert(1, &*[entry.strip_suffix(BLANK_PAYLOAD).unwrap(), EMPTY_BATCH_PAYLOAD].concat()).unwrap();
        drop(table);
        transaction.commit().unwrap();
    }
    // The second start would refuse a directory below cluster version 7.
    for _ in 0..2 {
        NAMES.into_iter().for_each(|name| cluster.start_controller(name));
        let version = client.get_status().await.unwrap().cluster_version;
        assert_eq!(version, tervol_protocol::VersionRange::get_supported().max.0);
        NAMES.into_iter().for_each(|name| cluster.stop_controller(name));
    }
}

#[tokio::test]
async fn refuse_log_with_flipped_bit() {
    let (cluster, leader) = build_stopped_cluster().await;
    let mut content = cluster.read_database(&leader);
    let offsets: Vec<_> = (0..content.len()).filter(|offset| content[..=*offset].ends_with(b"gateway-2")).collect();
    assert!(!offsets.is_empty(), "the log does not contain the grant");
    offsets.into_iter().for_each(|offset| content[offset] ^= 1);
    cluster.restore_database(&leader, &content);
    check_start_refused(&cluster, &leader, "the data directory is damaged").await;
}

/// After a failed flush, pages keep their earlier content on the disk although later commits succeed.
#[tokio::test]
async fn refuse_log_with_stale_page() {
    const PAGE_BYTES: usize = 4096;
    const GATEWAY_NAME: &str = "unflushed-gateway";
    let (mut cluster, _) = build_stopped_cluster().await;
    let old_contents = NAMES.map(|name| (name, cluster.read_database(name)));
    NAMES.into_iter().for_each(|name| cluster.start_controller(name));
    let client = cluster.build_admin_client();
    client.add_grant(GATEWAY_NAME, "*").await.unwrap();
    client.add_grant("later-gateway", "*").await.unwrap();
    let leader = client.get_status().await.unwrap().leader;
    NAMES.into_iter().for_each(|name| cluster.stop_controller(name));

    let mut content = cluster.read_database(&leader);
    let (_, mut old_content) = old_contents.into_iter().find(|(name, _)| *name == leader).unwrap();
    old_content.resize(content.len(), 0);
    let mut stale_page_count = 0;
    for (page, old_page) in content.chunks_mut(PAGE_BYTES).zip(old_content.chunks(PAGE_BYTES)) {
        if page.windows(GATEWAY_NAME.len()).any(|window| window == GATEWAY_NAME.as_bytes()) {
            page.copy_from_slice(old_page);
            stale_page_count += 1;
        }
    }
    assert!(stale_page_count > 0, "the log does not contain gateway_name={GATEWAY_NAME}");
    cluster.restore_database(&leader, &content);
    check_start_refused(&cluster, &leader, "the data directory is damaged").await;
}

#[tokio::test]
async fn read_surviving_state_without_writing_to_the_directory() {
    let mut cluster = Cluster::start();
    let leader = cluster.build_admin_client().get_status().await.unwrap().leader;
    let error = runtime::read_surviving_state(cluster.get_directory(&leader)).await.unwrap_err();
    assert!(error.to_string().contains("already open"), "error={error}");
    cluster.stop_controller(&leader);
    let (copy, expected) = (tempfile::tempdir().unwrap(), cluster.read_database(&leader));
    let path = copy.path().join("controller.redb");
    std::fs::write(&path, &expected).unwrap();
    runtime::read_surviving_state(copy.path()).await.unwrap();
    assert!(std::fs::read(&path).unwrap() == expected, "path={path:?} was modified");
}

#[tokio::test]
async fn refuse_log_with_missing_entry() {
    let (cluster, leader) = build_stopped_cluster().await;
    check_missing_entry_refused(&cluster, leader, 7).await;
    for (fixture_name, format_version) in [("stored-data-0.1.0", 2), ("stored-data-ca7fcc2", 5)] {
        let cluster = Cluster::create_stopped();
        cluster.extract_fixture(NAMES[0], fixture_name);
        check_missing_entry_refused(&cluster, NAMES[0].into(), format_version).await;
    }
}

async fn check_missing_entry_refused(cluster: &Cluster, leader: String, format_version: u32) {
    let database = open_database(cluster.get_directory(&leader));
    let transaction = database.begin_write().unwrap();
    let mut table = transaction.open_table(LOG_TABLE).unwrap();
    let index = table.last().unwrap().unwrap().0.value() - 1;
    table.remove(index).unwrap();
    drop(table);
    transaction.commit().unwrap();
    drop(database);
    let expected = if format_version == 7 { format!("expected_index={index}") } else { "tervol-migrate".into() };
    check_start_refused(cluster, &leader, &expected).await;
    // The refused process may not have released its lock yet.
    let copy = tempfile::tempdir().unwrap();
    std::fs::write(copy.path().join("controller.redb"), cluster.read_database(&leader)).unwrap();
    assert_eq!(
        read_value::<u32>(copy.path(), "format_version"),
        format_version,
        "a failed upgrade must permit a downgrade"
    );
    let error = runtime::convert_directory(copy.path()).await.unwrap_err();
    assert!(error.to_string().contains("expected_index"), "error={error}");
}

#[tokio::test]
async fn refuse_format_2_directory_of_another_cluster() {
    let [foreign, first, second] = NAMES;
    let mut cluster = Cluster::create_stopped();
    let client = cluster.build_admin_client();
    cluster.extract_converted_fixture(foreign, "used-cluster-0.1.0").await;
    for name in [first, second] {
        cluster.extract_converted_fixture(name, "stored-data-0.1.0").await;
    }

    [foreign, first].into_iter().for_each(|name| cluster.start_controller(name));
    check_no_leader(&client, FAILURE_TIMEOUT * 6).await;
    cluster.start_controller(second);
    client.resume_controllers(["server-1", "server-2", "server-3"].map(String::from).into()).await.unwrap();
    assert_eq!(client.get_rebuild_limits().await.unwrap().max_bytes_per_second, Some(900_000_000));
    assert!(client.list_grants().await.unwrap().iter().any(|grants| grants.gateway == "other-gateway"));
}

#[tokio::test]
async fn wait_for_holder_after_restore_from_first_start() {
    let mut cluster = Cluster::start();
    let client = cluster.build_admin_client();
    let [holder, restored, stale] = NAMES;
    NAMES.into_iter().for_each(|name| cluster.stop_controller(name));
    NAMES.into_iter().for_each(|name| std::fs::remove_dir_all(cluster.get_directory(name)).unwrap());
    cluster.start_controller(restored);
    cluster.stop_controller(restored);
    let copy = cluster.read_database(restored);
    NAMES.into_iter().for_each(|name| cluster.start_controller(name));
    wait_for_all_members(&client).await;
    // The peers store the directory's version meanwhile.
    tokio::time::sleep(FAILURE_TIMEOUT * 6).await;
    cluster.stop_controller(stale);
    client.set_rebuild_limits(build_limits(7)).await.unwrap();
    [holder, restored].into_iter().for_each(|name| cluster.stop_controller(name));
    cluster.restore_database(restored, &copy);

    [stale, restored].into_iter().for_each(|name| cluster.start_controller(name));
    check_no_leader(&client, FAILURE_TIMEOUT * 6).await;
    cluster.start_controller(holder);
    assert_eq!(client.get_rebuild_limits().await.unwrap(), build_limits(7));
}

#[tokio::test]
async fn replace_each_member_once_the_previous_one_is_caught_up() {
    let mut cluster = Cluster::start();
    let client = cluster.build_admin_client();
    client.set_rebuild_limits(build_limits(7)).await.unwrap();
    for name in NAMES {
        wait_for_all_members(&client).await;
        cluster.stop_controller(name);
        let controllers = client.get_status().await.unwrap().controllers;
        assert!(!controllers.iter().any(|member| member.name == name && member.is_caught_up), "{controllers:?}");
        std::fs::remove_dir_all(cluster.get_directory(name)).unwrap();
        cluster.start_controller(name);
    }
    assert_eq!(client.get_rebuild_limits().await.unwrap(), build_limits(7));
}
