use super::*;

/// Server c is evicted, rebuilt, promoted and elected.
fn create_valid_log() -> Vec<Event> {
    let rows = [
        ("primary_elected", "a", "epoch=1 last_lsn=0"),
        ("eviction", "c", "epoch=1 replica_id=3"),
        ("session_started", "c", "session_id=1f"),
        ("proposal_refused", "a", ""),
        ("promotion", "c", "session_id=1f target_lsn=9"),
        ("election_started", "a", "epoch=2: handover"),
        ("primary_elected", "c", "epoch=2 last_lsn=12"),
    ];
    let proof = Proof { epoch: 1, session_id: "1f".into(), base_lsn: 4, target_lsn: 9, digest: "ab".into() };
    let create_event = |(sequence, (kind, server, detail)): (u64, (&str, &str, &str))| Event {
        sequence,
        volume: Some("db".into()),
        kind: kind.into(),
        server: Some(server.into()),
        detail: detail.into(),
        proof: (kind == "promotion").then(|| proof.clone()),
    };
    (1..).zip(rows).map(create_event).collect()
}

#[track_caller]
fn assert_rejected(expected_message: &str, modify_log: impl FnOnce(&mut Vec<Event>)) {
    let mut events = create_valid_log();
    modify_log(&mut events);
    let message = check_events(events, false).unwrap_err().root_cause().to_string();
    assert!(message.contains(expected_message), "{message}");
}

#[test]
fn accept_overlapping_listings_of_valid_log() {
    assert_eq!(check_events([create_valid_log(), create_valid_log()].concat(), false).unwrap()["promotion"], 1);
}

#[test]
fn reject_invalid_promotions() {
    assert_rejected("no proof", |events| events[4].proof = None);
    assert_rejected("epoch=0 is stale", |events| events[4].proof.as_mut().unwrap().epoch = 0);
    assert_rejected("current session_id", |events| events[4].proof.as_mut().unwrap().session_id = "1e".into());
    assert_rejected("epoch=1 is stale", |events| events[3].kind = "election_started".into());
    assert_rejected("current session_id", |events| {
        events[3] = Event { sequence: 4, kind: "session_ended".into(), ..events[2].clone() }
    });
}

#[test]
fn accept_rejoin_only_of_evicted_voter() {
    let convert_to_rejoin = |events: &mut Vec<Event>, previous_kind: &str, lsn: u64| {
        events[2].kind = previous_kind.into();
        events[4].proof = None;
        events[4].detail = format!("replica_id=3 has followed the log through lsn={lsn}");
    };
    let mut events = create_valid_log();
    convert_to_rejoin(&mut events, "proposal_refused", 9);
    check_events(events, false).unwrap();
    assert_rejected("no evicted voter", |events| convert_to_rejoin(events, "vote_lost", 9));
    assert_rejected("no evicted voter", |events| convert_to_rejoin(events, "server_registered", 9));
    assert_rejected("no evicted voter", |events| convert_to_rejoin(events, "learner_placed", 9));
    assert_rejected("during an election", |events| convert_to_rejoin(events, "election_started", 9));
    assert_rejected("lacks promoted_lsn=13", |events| convert_to_rejoin(events, "proposal_refused", 13));
}

#[test]
fn reject_invalid_elections() {
    assert_rejected("not a voting member", |events| events[4].kind = "proposal_refused".into());
    assert_rejected("already has a primary", |events| events[6].detail = "epoch=1 last_lsn=12".into());
    assert_rejected("lacks promoted_lsn=9", |events| events[6].detail = "epoch=2 last_lsn=8".into());
}

#[test]
fn follow_a_volume_through_its_deletion_and_restoration() {
    let check_election = |epoch: u64| {
        let mut events = create_valid_log();
        let create_event =
            |kind: &str| Event { kind: kind.into(), detail: "retention_id=7".into(), ..events[0].clone() };
        let [deletion, restoration] = ["volume_deleted", "volume_restored"].map(create_event);
        events[6].detail = format!("epoch={epoch} last_lsn=12");
        events.insert(5, restoration);
        events[3] = deletion;
        events[4].volume = Some("db~7".into());
        events[5..].iter_mut().for_each(|event| event.volume = Some("restored".into()));
        events.iter_mut().zip(1..).for_each(|(event, sequence)| event.sequence = sequence);
        check_events(events, false).map_err(|error| error.root_cause().to_string())
    };
    assert_eq!(check_election(2).unwrap()["promotion"], 1);
    assert_eq!(check_election(1).unwrap_err(), "elected_epoch=1 already has a primary");
}

#[test]
fn elect_only_survivor_after_forced_recovery() {
    let recover_from = |events: &mut Vec<Event>, survivor: &str, dropped: &str| {
        let detail = format!("continues after epoch=1 lsn=5 dropped_replicas=[{dropped}] discarded_block_count=0");
        events[4] =
            Event { kind: "forced_recovery".into(), server: Some(survivor.into()), detail, ..events[4].clone() };
        events[6].detail = "epoch=2 last_lsn=5".into();
    };
    let mut events = create_valid_log();
    recover_from(&mut events, "c", "a b");
    check_events(events, false).unwrap();
    assert_rejected("not a voting member", |events| {
        events[1].kind = "proposal_refused".into();
        events[2].kind = "proposal_refused".into();
        recover_from(events, "a", "b c");
    });
}

#[test]
fn accept_digest_mismatch_only_with_corruption() {
    let mut events = create_valid_log()[..4].to_vec();
    events[3].kind = "session_ended".into();
    events[3].detail = "DigestMismatch".into();
    assert!(check_events(events.clone(), false).is_err() && check_events(events, true).is_ok());
}

#[test]
fn require_generation_of_attachment_but_not_of_lifted_fence() {
    let convert_to_attached_event = |events: &mut Vec<Event>, detail: &str| {
        events[3].kind = "attached".into();
        events[3].detail = detail.into();
    };
    let mut events = create_valid_log();
    convert_to_attached_event(&mut events, "lifted the fence of gateway=g");
    check_events(events, false).unwrap();
    assert_rejected("has no generation", |events| convert_to_attached_event(events, "gateway=g"));
}

#[test]
fn reject_missing_and_rewritten_events() {
    assert_rejected("sequence=4 is missing", |events| _ = events.remove(3));
    assert_rejected("rewritten", |events| events.push(Event { sequence: 1, ..events[1].clone() }));
}
