//! The status summary, the event log and the web page.

use std::time::Instant;

use tervol_api::PageQuery;
use tervol_api::{EventKind, EventQuery};
use tervol_controller::StatusReader;
use tervol_controller::web::{History, Page};
use tervol_protocol::*;

use crate::fixture::*;

fn read_status(fixture: &Fixture) -> StatusReader<'_> {
    fixture.core.read_status(fixture.now).unwrap()
}

fn describe_cluster(fixture: &Fixture) -> [String; 2] {
    let status = read_status(fixture).get_cluster_status();
    [status.describe_safety(), status.describe_repair().join("; ")]
}

#[test]
fn describe_each_stage_of_a_repair() {
    let (mut fixture, [primary, backup, failed_node]) = Fixture::with_volume(4);
    assert_eq!(describe_cluster(&fixture), ["Safe: every volume has 3 in-sync replicas", "none running"]);

    fixture.kill_server(failed_node);
    fixture.propose_members(&[primary, backup]);
    fixture.run_for(TIMEOUT * 5);
    let reduced = "Safe, with reduced redundancy: 1 volume has 2 of 3 replicas";
    let waiting = "none running; 1 volume waits for a server to return (replacement_delay is 1m)";
    assert_eq!(describe_cluster(&fixture), [reduced, waiting]);
    let offline = &read_status(&fixture).get_cluster_status().offline_servers[0];
    assert_eq!((ServerId::from_name(&offline.name), offline.offline_seconds), (failed_node, 5));

    fixture.run_for(REPLACEMENT_DELAY);
    assert_eq!(describe_cluster(&fixture), [reduced, "1 running, 0 queued, no estimate yet"]);
    let (target, session) = fixture.find_session().unwrap();
    for step in 0..=8 {
        crate::repair::report_progress(&mut fixture, step << 24, 0);
    }
    let progress = "1 running, 0 queued, 896.0 MiB left at 32.0 MiB/s, done in about 28s";
    assert_eq!(describe_cluster(&fixture), [reduced, progress]);

    fixture.propose_members(&[primary, backup, target]);
    let proof = fixture.get_status().replicas.into_iter().find_map(|replica| replica.proof).unwrap();
    assert_eq!((proof.base_lsn, proof.target_lsn, proof.session_id), (Lsn(10), Lsn(20), format!("{:x}", session.id.0)));

    fixture.kill_server(target);
    fixture.propose_members(&[primary, backup]);
    fixture.run_for(REPLACEMENT_DELAY * 2);
    assert_eq!(describe_cluster(&fixture)[1], "none running; 1 volume is BLOCKED: no server can take a new replica");
    fixture.kill_server(backup);
    assert_eq!(describe_cluster(&fixture)[0], "AT RISK: 1 volume has only 1 of 3 replicas, 1 volume serves no I/O");
}

#[test]
fn log_a_repeated_refusal_once_across_leaders() {
    let (mut fixture, [primary, backup, _]) = Fixture::with_volume(4);
    let config = fixture.get_config();
    let session = Session { epoch: Epoch(1), id: SessionId(0x2a) };
    let report = StaleSessionReport {
        volume_id: config.volume_id,
        session,
        sender: primary,
        receiver_role: ReplicaRole::Backup,
    };
    for _ in 0..3 {
        // The server without a replica is ignored.
        let is_reporter =
            |id: &ServerId| *id == backup || config.iter_locations().all(|replica| replica.server_id != *id);
        for server_id in fixture.servers.keys().copied().filter(is_reporter).collect::<Vec<_>>() {
            let telemetry = Some(Box::new(Telemetry { stale_sessions: vec![report; 2], ..Telemetry::default() }));
            fixture.send(
                server_id,
                ControlRequest::Heartbeat(Heartbeat { telemetry, ..fixture.build_heartbeat(server_id) }),
            );
        }
        fixture.replace_leader();
        fixture.run_for(TIMEOUT);
    }
    assert_eq!(fixture.count_events(EventKind::StaleSessionRefused), 1);
    let event = fixture.core.get_state().get_events().back().unwrap();
    assert!(event.detail.starts_with("the backup refused epoch=1 session_id=2a from sender=server-"), "{event:?}");
    assert_eq!(fixture.get_config(), config);
}

#[test]
fn page_and_filter_a_bounded_event_log() {
    let mut fixture = Fixture::new(30);
    (0..5100).for_each(|index| _ = fixture.create_volume(&format!("volume-{index}")).unwrap());
    let reader = read_status(&fixture);
    let (mut query, mut sequences) = (EventQuery { limit: usize::MAX, ..EventQuery::default() }, Vec::new());
    while let page = reader.list_events(&query).unwrap()
        && !page.is_empty()
    {
        assert_eq!(page.len(), 1000);
        query.before = Some(page[0].sequence);
        sequences.extend(page.iter().rev().map(|event| event.sequence));
    }
    assert_eq!(sequences, Vec::from_iter((sequences[0] - 9999..=sequences[0]).rev()));

    let list_kinds = |query: EventQuery| {
        reader.list_events(&query).map(|events| Vec::from_iter(events.iter().map(|event| event.kind)))
    };
    let query = EventQuery { volume: Some("volume-5000".into()), ..EventQuery::default() };
    assert_eq!(list_kinds(query.clone()).unwrap(), [EventKind::VolumeCreated, EventKind::PrimaryElected]);
    let server = reader.get_volume("volume-5000").unwrap().primary;
    assert_eq!(list_kinds(EventQuery { server, ..query.clone() }).unwrap(), [EventKind::PrimaryElected]);
    let kind = Some("eviction,volume_created".into());
    assert_eq!(list_kinds(EventQuery { kind, ..query.clone() }).unwrap(), [EventKind::VolumeCreated]);
    assert_eq!(list_kinds(EventQuery { since_unix_milliseconds: 1, ..query.clone() }).unwrap(), []);
    let error = list_kinds(EventQuery { kind: Some("evict".into()), ..query }).unwrap_err().to_string();
    assert!(error.contains("kind=\"evict\"") && error.contains("eviction"), "{error}");
}

#[test]
fn page_through_the_volumes_of_a_server_and_of_a_search() {
    let mut fixture = Fixture::new(3);
    (0..210).for_each(|index| _ = fixture.create_volume(&format!("volume-{index:03}")).unwrap());
    fixture.run_for(TIMEOUT);
    let render_page = |query| Page::collect(&read_status(&fixture), query).unwrap().render_html(&History::default());
    for query in [
        PageQuery { server: Some("server-1".into()), ..PageQuery::default() },
        PageQuery { search: Some(" LUME".into()), ..PageQuery::default() },
    ] {
        let html = render_page(query.clone());
        assert!(html.contains("Showing 200 of 210") && html.contains("after=volume-199"), "query={query:?}");
        let html = render_page(PageQuery { after: Some("volume-199".into()), ..query });
        assert!(html.contains("Showing 10 of 210") && !html.contains("Next page"), "{html}");
    }
}

/// `TERVOL_PAGE_OUTPUT` names a file for the page.
#[test]
fn render_every_server_of_a_fleet_with_the_failed_rack_first() {
    let build_server = |index| build_registration(index, format!("host-{}", index / 4), format!("rack-{}", index / 40));
    let mut fixture = Fixture::with_servers((0..2400).map(build_server));
    (0..1000).for_each(|index| _ = fixture.create_volume(&format!("volume-{index}")).unwrap());
    (2000..2040).for_each(|index| fixture.kill_server(ServerId::from_name(&format!("server-{index}"))));
    fixture.run_for(TIMEOUT * 6);
    let start_time = Instant::now();
    let page = Page::collect(&read_status(&fixture), PageQuery::default()).unwrap();
    let collection_duration = start_time.elapsed();
    let html = page.render_html(&History::default());
    println!("page_bytes={} collection={collection_duration:?} total={:?}", html.len(), start_time.elapsed());
    if let Some(path) = std::env::var_os("TERVOL_PAGE_OUTPUT") {
        std::fs::write(path, &html).unwrap();
    }
    let count_servers = |class| html.matches(&format!("class=\"server {class}\"")).count();
    assert_eq!((count_servers("online"), count_servers("offline")), (2360, 40));
    assert!(html.split("<h3").nth(1).unwrap().contains(">rack-50<"));
    assert!(html.len() < 600_000, "page_bytes={}", html.len());
}

fn render_overview(fixture: &Fixture) -> String {
    Page::collect(&read_status(fixture), PageQuery::default()).unwrap().render_html(&History::default())
}

#[test]
fn state_the_wait_for_a_server_in_maintenance() {
    let (mut fixture, [primary, backup, stopped]) = Fixture::with_volume(4);
    crate::operations::set_mode(&mut fixture, stopped, tervol_api::ServerMode::Maintenance).unwrap();
    fixture.kill_server(stopped);
    fixture.propose_members(&[primary, backup]);
    fixture.run_for(REPLACEMENT_DELAY * 2);
    let [_, repair] = describe_cluster(&fixture);
    assert!(repair.contains("replacement_delay is 1m, but up to 30m"), "{repair}");
}

#[test]
fn keep_duration_of_outage_across_leaders() {
    let (mut fixture, [.., failed]) = Fixture::with_volume(3);
    fixture.kill_server(failed);
    fixture.run_for(TIMEOUT * 110);
    fixture.replace_leader();
    fixture.run_for(TIMEOUT);
    let offline_seconds = read_status(&fixture).get_cluster_status().offline_servers[0].offline_seconds;
    assert!((100..=111).contains(&offline_seconds), "offline_seconds={offline_seconds}");
}

#[test]
fn count_every_offline_server_of_a_blocked_rebuild() {
    let (mut fixture, [primary, backup, _]) = Fixture::with_volume(5);
    let failed_ids = Vec::from_iter(fixture.servers.keys().copied().filter(|id| ![primary, backup].contains(id)));
    failed_ids.into_iter().for_each(|server_id| fixture.kill_server(server_id));
    fixture.propose_members(&[primary, backup]);
    fixture.run_for(REPLACEMENT_DELAY * 2);
    let html = render_overview(&fixture);
    assert!(html.contains("Blocked: ") && html.contains("3 are offline"), "{html}");
}

#[test]
fn name_the_cause_of_reduced_redundancy_with_three_replicas() {
    let (fixture, _) = Fixture::with_volume(3);
    let status = read_status(&fixture).get_cluster_status();
    let status = tervol_api::ClusterStatus { health: tervol_api::Health::Degraded, degraded_volume_count: 1, ..status };
    let expected = "Safe, with reduced redundancy: 1 volume has a restarted replica that is not confirmed yet";
    assert_eq!(status.describe_safety(), expected);
}

#[test]
fn explain_replicas_and_link_no_event_of_deleted_volume() {
    let mut fixture = Fixture::new(3);
    fixture.create_volume("db").unwrap();
    let html = render_overview(&fixture);
    assert!(
        html.contains("volume=db") && html.contains("data-label=\"Size\"") && !html.contains("deleted volumes until")
    );
    fixture
        .execute(tervol_controller::AdminRequest::DeleteVolume { name: "db".into(), query: Default::default() })
        .unwrap();
    let html = render_overview(&fixture);
    assert!(!html.contains("volume=db") && html.contains("deleted volumes until"), "{html}");
}

/// The fixture's gateway never reports.
#[test]
fn show_offline_gateway_in_title_and_row() {
    let (mut fixture, _) = Fixture::with_volume(3);
    fixture.run_for(TIMEOUT * 10);
    let html = render_overview(&fixture);
    assert!(
        html.contains("<title>Tervol: healthy, gateway offline") && html.contains(">gateway offline</span>"),
        "{html}"
    );
}

#[test]
fn keep_warning_of_offline_gateway_across_leaders() {
    let (mut fixture, _) = Fixture::with_volume(3);
    let version = tervol_protocol::ClusterVersion::CORRECTED_TRANSITIONS;
    fixture.commit(tervol_controller::Command::FinalizeUpgrade { version });
    fixture.run_for(TIMEOUT * 10);
    assert_eq!(read_status(&fixture).get_cluster_status().list_warnings().len(), 1);
    fixture.replace_leader();
    fixture.run_for(TIMEOUT * 4);
    assert!(!read_status(&fixture).get_cluster_status().list_warnings().is_empty(), "the new leader shows no warning");
}

#[test]
fn take_no_silent_gateway_for_offline_before_it_must_have_reported() {
    let mut fixture = Fixture::new(3);
    let start_time = fixture.now;
    let may_lack_reports =
        |fixture: &Fixture| fixture.core.read_status(fixture.now).unwrap().may_lack_reports(start_time);
    let gateway_id = tervol_protocol::GatewayId::from_name("silent");
    fixture.commit(tervol_controller::Command::AddGrant { gateway_id, gateway: "silent".into(), pattern: "*".into() });
    for _ in 0..2 {
        fixture.run_for(tervol_protocol::GATEWAY_REPORT_INTERVAL * 2);
        assert!(may_lack_reports(&fixture));
        fixture.run_for(tervol_protocol::GATEWAY_REPORT_INTERVAL * 2);
        assert!(!may_lack_reports(&fixture));
        fixture.replace_leader();
    }
}
