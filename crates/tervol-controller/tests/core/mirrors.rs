//! A mirror's state machine under random interleavings of rounds, promotions, recoveries and replayed commands.

use std::collections::BTreeMap;

use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use tervol_api::*;
use tervol_controller::{
    AdminRequest, AttachCommand, ClusterState, Command, MemberCommand, VolumeRecord, VolumeUpdate,
};
use tervol_controller::{SnapshotCommand, SnapshotCommandKind};
use tervol_protocol::*;

use crate::fixture::*;

const NAMES: [&str; 2] = ["db", "wal"];
const MIRROR_ID: u64 = 1;

/// The import tokens of the rounds whose writes a volume has.
type Content = Vec<u64>;

struct Model {
    state: ClusterState,
    contents: [Content; 2],
    snapshot_contents: BTreeMap<SnapshotId, Content>,
    log: Vec<Command>,
}

fn format_name(import_token: u64) -> String {
    format!("{}{import_token}", format_round_prefix(MIRROR_ID))
}

impl Model {
    fn new(is_standby: bool) -> Self {
        let mut fixture = Fixture::new(3);
        fixture.commit(Command::FinalizeUpgrade { version: ClusterVersion::V8 });
        let import_token = is_standby.then_some(MIRROR_ID);
        for name in NAMES {
            let AdminRequest::CreateVolume(request) = build_creation(name, VOLUME_BYTES) else { unreachable!() };
            fixture.execute(AdminRequest::CreateVolume(CreateVolumeRequest { import_token, ..request })).unwrap();
        }
        let step = MirrorStep::Create {
            volume_ids: NAMES.map(|name| fixture.core.get_state().find_volume(name).unwrap().config.volume_id).into(),
            import_token,
            peer_cluster_id: "77".into(),
            settings: MirrorSettings { peer_config: "/peer.toml".into(), interval_seconds: 30 },
        };
        let request = Box::new(MirrorRequest { mirror_id: MIRROR_ID, generation: 0, revision: 0, step });
        fixture.execute(AdminRequest::ChangeMirror { name: "m".into(), request }).unwrap();
        let state = fixture.core.get_state().clone();
        Self { state, contents: Default::default(), snapshot_contents: BTreeMap::new(), log: Vec::new() }
    }

    fn get_mirror(&self) -> MirrorStatus {
        self.state.describe_mirror("m", 0).unwrap()
    }

    fn get_volume(&self, index: usize) -> &VolumeRecord {
        self.state.find_volume(NAMES[index]).unwrap()
    }

    /// Returns whether `command` has had an effect.
    fn apply_command(&mut self, command: Command) -> bool {
        let revision = self.state.get_revision();
        self.state.apply(&command);
        self.log.push(command);
        self.state.get_revision() != revision
    }

    fn apply_step_to(&mut self, mirror: &MirrorStatus, step: MirrorStep) -> bool {
        let MirrorStatus { mirror_id, generation, revision, .. } = *mirror;
        let request = Box::new(MirrorRequest { mirror_id, generation, revision, step });
        self.apply_command(Command::ChangeMirror { name: "m".into(), request })
    }

    fn apply_step(&mut self, step: MirrorStep) -> bool {
        self.apply_step_to(&self.get_mirror(), step)
    }

    fn attach_volume(&mut self, index: usize, lock_token: Option<u64>) -> Option<Attachment> {
        let command = Command::Attach(AttachCommand {
            gateway_id: GatewayId(1),
            boot_id: BootId(1),
            request_id: self.log.len() as u64,
            name: NAMES[index].into(),
            is_forced: lock_token.is_none(),
            instance: Default::default(),
            lock_token,
            token: None,
            released_generation: None,
        });
        self.log.push(command.clone());
        self.state.apply(&command).attach_result?.ok()?.attachment
    }

    fn start_snapshots(&mut self, kind: SnapshotCommandKind, name: &str) -> bool {
        let command =
            SnapshotCommand { kind, snapshot_name: name.into(), content_id: None, token: self.log.len() as u64 };
        let build_member = |index| {
            let VolumeRecord { config, registry, .. } = self.get_volume(index);
            let previous_operation_id =
                serde_json::from_value(serde_json::json!(registry)["last_operation_id"].take()).unwrap();
            MemberCommand { volume_id: config.volume_id, previous_operation_id, command: command.clone() }
        };
        self.apply_command(Command::StartGroupOperation([0, 1].map(build_member).into()))
    }

    /// Executes the volume's snapshot operation as its replicas do.
    fn finish_operation(&mut self, index: usize) {
        let VolumeRecord { config, registry, .. } = self.get_volume(index).clone();
        let Some(operation) = config.snapshot_operation else { return };
        let mut ids = Vec::from_iter(registry.snapshots.iter().map(|snapshot| snapshot.id));
        match operation.action {
            SnapshotAction::Create(id) | SnapshotAction::CreateWithBarrier(id) | SnapshotAction::ReleaseBarrier(id) => {
                self.snapshot_contents.entry(id).or_insert_with(|| self.contents[index].clone());
                ids.push(id);
            }
            SnapshotAction::Delete(deleted_id) => ids.retain(|id| *id != deleted_id),
            SnapshotAction::Rollback(id) => self.contents[index] = self.snapshot_contents[&id].clone(),
            SnapshotAction::Synchronize => {}
        }
        self.apply_command(Command::FinishSnapshotOperation(SnapshotReport {
            is_barrier_intact: true,
            volume_id: config.volume_id,
            epoch: config.epoch,
            operation_id: operation.id,
            snapshots: ids
                .into_iter()
                .map(|id| SavedSnapshot { id, lsn: Lsn(id.0), size_bytes: VOLUME_BYTES })
                .collect(),
        }));
    }

    fn create_snapshots(&mut self, name: &str) {
        assert!(self.start_snapshots(SnapshotCommandKind::Create, name), "name={name}");
        [0, 1, 0, 1].into_iter().for_each(|index| self.finish_operation(index));
    }

    /// The survivor has other content than the other replicas.
    fn recover_volume(&mut self, index: usize) {
        let volume = self.get_volume(index);
        let config = &volume.config;
        let order = serde_json::json!({
            "epoch": config.epoch, "config_version": config.config_version, "members": config.members,
            "survivor_id": config.members[0].location.replica_id, "position": Position::default(),
            "damage": Damage::default(), "has_partial_import": false,
        });
        let previous_token = serde_json::json!(volume)["update_token"].as_u64().unwrap();
        let update = VolumeUpdate::Recover(serde_json::from_value(order).unwrap());
        let command =
            Command::UpdateVolume { volume_id: config.volume_id, previous_token, token: self.log.len() as u64, update };
        assert!(self.apply_command(command));
        self.contents[index] = vec![0];
    }

    fn build_round(&self, number: u64, name: &str) -> Option<MirrorRound> {
        let find_snapshot = |index| {
            let volume = self.get_volume(index);
            let snapshot = volume.registry.find_snapshot(name)?;
            Some(RoundSnapshot {
                volume_id: volume.config.volume_id,
                snapshot_id: snapshot.id.0,
                content_id: snapshot.content_id,
            })
        };
        let snapshots = vec![find_snapshot(0)?, find_snapshot(1)?];
        Some(MirrorRound {
            number,
            snapshot_name: name.into(),
            copied_bytes: 0,
            peer_snapshots: snapshots.clone(),
            snapshots,
        })
    }
}

/// The steps of `mirror run`. A process may be arbitrarily slow, and repeats a refused step.
#[derive(Default)]
struct RoundProcess {
    import_token: u64,
    step_index: usize,
    attachments: [Option<Attachment>; 2],
    base: Content,
}

impl RoundProcess {
    fn take_step(&mut self, model: &mut Model, committed: &mut Content) {
        let (import_token, snapshot_name) = (self.import_token, format_name(self.import_token));
        let is_done = match self.step_index {
            0 => {
                self.base = committed.clone();
                model.apply_step(MirrorStep::StartRound {
                    import_token,
                    snapshot_name,
                    size_bytes: vec![VOLUME_BYTES; 2],
                })
            }
            index @ 1..=2 => {
                self.attachments[index - 1] = model.attach_volume(index - 1, Some(import_token));
                self.attachments[index - 1].is_some()
            }
            index @ 3..=4 => {
                let is_attached = model.get_volume(index - 3).config.attachment == self.attachments[index - 3];
                if is_attached {
                    // The first round is a full copy.
                    model.contents[index - 3].retain(|_| !self.base.is_empty());
                    model.contents[index - 3].push(import_token);
                }
                is_attached
            }
            5 => model.start_snapshots(SnapshotCommandKind::Create, &snapshot_name),
            _ => {
                let Some(round) = model.build_round(import_token, &snapshot_name) else { return };
                if model.apply_step(MirrorStep::CommitRound { import_token, round, age_milliseconds: 0 }) {
                    *committed = [self.base.as_slice(), &[import_token]].concat();
                    *self = Self::default();
                }
                false
            }
        };
        self.step_index += usize::from(is_done);
    }
}

/// Returns the number of committed rounds, and whether the standby was promoted.
fn run_seed(mut model: Model, seed: u64) -> (usize, bool) {
    let mut rng = SmallRng::seed_from_u64(seed);
    let mut processes: [RoundProcess; 2] = Default::default();
    let (mut committed, mut promoted) = (Content::new(), None);
    for step_index in 10..400 {
        let index = rng.random_range(0..2);
        match rng.random_range(0..200) {
            0 => model.recover_volume(index),
            1..5 => processes[index] = RoundProcess::default(),
            5..7 => {
                _ = model.apply_step(MirrorStep::RecordFailure {
                    import_token: processes[index].import_token,
                    message: "x".into(),
                })
            }
            7..10 if step_index > 150 => {
                _ = model.apply_step(MirrorStep::StartPromotion { import_token: step_index, is_forced: true })
            }
            10..20 => _ = model.apply_step(MirrorStep::FinishPromotion),
            20..30 if !model.log.is_empty() => {
                // A late `CommitRound` has an effect, and only its process can tell the model.
                let command = model.log[rng.random_range(0..model.log.len())].clone();
                if !format!("{command:?}").contains("CommitRound") {
                    model.apply_command(command);
                }
            }
            30..40 => {
                let kind = [SnapshotCommandKind::Delete, SnapshotCommandKind::Rollback][index];
                model.start_snapshots(kind, &format_name(committed.last().copied().unwrap_or(0)));
            }
            40..50 => assert_eq!(model.attach_volume(index, None), None, "seed={seed}"),
            50..110 => model.finish_operation(index),
            _ => {
                if processes[index].step_index == 0 {
                    processes[index].import_token = step_index;
                }
                // Most processes wait for an open round.
                if processes[index].step_index > 0
                    || model.get_mirror().open_round_idle_seconds.is_none()
                    || rng.random_bool(0.1)
                {
                    processes[index].take_step(&mut model, &mut committed);
                }
            }
        }
        let mirror = model.get_mirror();
        for snapshot in mirror.round.iter().flat_map(|round| &round.snapshots) {
            assert_eq!(model.snapshot_contents[&SnapshotId(snapshot.snapshot_id)], committed, "seed={seed}");
        }
        if mirror.role != MirrorRole::Standby {
            assert_eq!(*promoted.get_or_insert(committed.clone()), committed, "seed={seed}");
        }
        if mirror.role == MirrorRole::Promoted {
            assert_eq!(model.contents, [committed.clone(), committed.clone()], "seed={seed}");
            assert!([0, 1].into_iter().all(|index| model.attach_volume(index, None).is_some()), "seed={seed}");
            return (committed.len(), true);
        }
    }
    (committed.len(), false)
}

#[test]
fn promote_exactly_the_last_committed_round() {
    let results = Vec::from_iter((0..500).map(|seed| run_seed(Model::new(true), seed)));
    let round_count: usize = results.iter().map(|(round_count, _)| round_count).sum();
    let promotion_count = results.iter().filter(|(_, is_promoted)| *is_promoted).count();
    println!("round_count={round_count} promotion_count={promotion_count}");
    assert!(round_count > 500 && promotion_count > 250);
}

#[test]
fn confirm_demotion_only_after_a_round_that_follows_it() {
    let mut model = Model::new(false);
    let record_round = |model: &mut Model, number| {
        model.create_snapshots(&format_name(number));
        let round = model.build_round(number, &format_name(number)).unwrap();
        assert!(model.apply_step(MirrorStep::RecordRound { round, age_milliseconds: 0 }));
    };
    record_round(&mut model, 1);
    assert!(model.apply_step(MirrorStep::Demote) && !model.apply_step(MirrorStep::ConfirmDemotion));
    assert_eq!(model.attach_volume(0, None), None);
    let first_demotion = model.get_mirror();
    record_round(&mut model, 2);
    // The guest may write between the two demotions.
    assert!(model.apply_step(MirrorStep::Resume { is_forced: false }) && model.apply_step(MirrorStep::Demote));
    assert!(!model.apply_step(MirrorStep::ConfirmDemotion));
    record_round(&mut model, 3);
    assert!(!model.apply_step_to(&first_demotion, MirrorStep::ConfirmDemotion));
    assert!(
        model.apply_step(MirrorStep::ConfirmDemotion) && !model.apply_step(MirrorStep::Resume { is_forced: false })
    );
    assert_eq!(model.attach_volume(0, Some(MIRROR_ID)), None);
    assert!(model.apply_step(MirrorStep::Resume { is_forced: true }) && model.attach_volume(0, None).is_some());
}

#[test]
fn reverse_only_after_a_snapshot_of_the_discarded_content() {
    let mut model = Model::new(false);
    model.create_snapshots(&format_name(1));
    let round = model.build_round(1, &format_name(1)).unwrap();
    let reversal = MirrorStep::Reverse { peer_generation: 1, round, age_milliseconds: 0 };
    assert!(model.apply_step(MirrorStep::RecordSplit) && !model.apply_step(reversal.clone()));
    assert!(model.apply_step(MirrorStep::Demote) && !model.apply_step(MirrorStep::Resume { is_forced: false }));
    assert!(!model.apply_step(reversal.clone()));
    model.create_snapshots(&format_kept_snapshot_name(model.get_mirror().revision));
    assert!(model.apply_step(reversal));
    let mirror = model.get_mirror();
    assert_eq!((mirror.role, mirror.generation, mirror.is_split), (MirrorRole::Standby, 1, false));
}

#[test]
fn report_lag_beyond_two_intervals_and_a_minute() {
    let model = Model::new(true);
    let start_milliseconds = model.get_mirror().round_unix_milliseconds;
    let list_late_mirrors =
        |seconds: u64| model.state.summarize_mirrors(start_milliseconds + seconds * 1000).late_mirrors;
    assert_eq!([list_late_mirrors(120), list_late_mirrors(121)], [vec![], vec!["m".to_owned()]]);
}

#[test]
fn keep_tokens_of_rounds_out_of_the_filter() {
    let mut model = Model::new(false);
    for number in 1..10_000 {
        let name = format_name(number);
        if number < 100 {
            model.create_snapshots(&name);
        }
        let round = model.build_round(number, &format_name(1)).unwrap();
        let step = MirrorStep::RecordRound { round, age_milliseconds: 0 };
        let request = Box::new(MirrorRequest { mirror_id: MIRROR_ID, generation: 0, revision: 0, step });
        let command = Command::ExecuteOnce {
            token: number,
            command: Box::new(Command::ChangeMirror { name: "m".into(), request }),
        };
        assert!(model.apply_command(command.clone()) && !model.apply_command(command));
    }
    assert!(format!("{:?}", model.state).contains("exact_keys: []"));
}
