//! The effects of a mirror's steps. Each changes all volumes of the mirror in one command.

use tervol_api::{EventKind, MirrorRequest, MirrorRole, MirrorRound, MirrorStep};
use tervol_protocol::{Revision, SnapshotAction};

use super::{MirrorRecord, OpenRound};
use crate::state::{Transaction, VolumeRecord};

impl MirrorRecord {
    fn set_round(&mut self, round: &MirrorRound, now_milliseconds: u64, age_milliseconds: u64) {
        self.round = Some(round.clone());
        self.round_unix_milliseconds = now_milliseconds.saturating_sub(age_milliseconds);
    }
}

impl Transaction<'_> {
    pub(in crate::state) fn change_mirror(&mut self, name: &str, request: &MirrorRequest) -> Option<()> {
        (self.state.check_mirror_request(name, request) == Ok(true)).then_some(())?;
        let now_milliseconds = self.state.unix_milliseconds;
        let mut mirror = match &request.step {
            MirrorStep::Create { volume_ids, import_token, peer_cluster_id, settings } => MirrorRecord {
                name: name.into(),
                mirror_id: request.mirror_id,
                generation: request.generation,
                revision: 0,
                role: if import_token.is_some() { MirrorRole::Standby } else { MirrorRole::Source },
                is_split: false,
                peer_cluster_id: peer_cluster_id.clone(),
                settings: settings.clone(),
                volume_ids: volume_ids.clone(),
                round: None,
                round_unix_milliseconds: now_milliseconds,
                open_round: None,
                clean_token: None,
                is_mark_unconfirmed: false,
                failure: None,
                is_forced: false,
            },
            _ => self.state.find_mirror(name)?.clone(),
        };
        let previous_role = mirror.role;
        let mut change = None;
        match &request.step {
            MirrorStep::Create { .. } => change = Some("added".to_owned()),
            MirrorStep::Configure(settings) => {
                mirror.settings = settings.clone();
                change = Some(format!(
                    "interval_seconds={} peer_config={}",
                    settings.interval_seconds, settings.peer_config
                ));
            }
            MirrorStep::StartRound { import_token, snapshot_name, size_bytes } => {
                self.reset_volumes(&mirror, *import_token, size_bytes);
                let (import_token, snapshot_name) = (*import_token, snapshot_name.clone());
                mirror.open_round =
                    Some(OpenRound { import_token, snapshot_name, renewal_unix_milliseconds: now_milliseconds });
                mirror.clean_token = None;
            }
            MirrorStep::RenewRound { .. } => mirror.open_round.as_mut()?.renewal_unix_milliseconds = now_milliseconds,
            MirrorStep::CommitRound { import_token, round, age_milliseconds } => {
                mirror.set_round(round, now_milliseconds, *age_milliseconds);
                (mirror.clean_token, mirror.is_mark_unconfirmed, mirror.failure) = (Some(*import_token), false, None);
                self.close_round(&mut mirror);
            }
            MirrorStep::RecordFailure { import_token, message } => {
                if mirror.failure.replace(message.clone()).is_none() {
                    change = Some(format!("a round has failed: {message}"));
                }
                if mirror.is_round_open(*import_token) {
                    self.close_round(&mut mirror);
                }
            }
            MirrorStep::RecordRound { round, age_milliseconds } => {
                if mirror.round.as_ref().is_none_or(|previous| previous.number < round.number) {
                    mirror.set_round(round, now_milliseconds, *age_milliseconds);
                }
                // Only a standby of this generation has rounds to report.
                if mirror.role == MirrorRole::Promoted {
                    mirror.role = MirrorRole::Source;
                }
            }
            MirrorStep::RecordSplit if mirror.role == MirrorRole::Demoted || mirror.is_split => {}
            MirrorStep::RecordSplit => {
                mirror.is_split = true;
                change = Some("split: the standby was promoted without this cluster's last writes".into());
            }
            MirrorStep::Demote => mirror.role = MirrorRole::Demoting,
            MirrorStep::ConfirmDemotion => {
                // Not earlier: only a rollback completes a volume whose mirror a controller recovery has lost.
                self.set_import_tokens(&mirror, Some(mirror.mirror_id));
                mirror.role = MirrorRole::Demoted;
            }
            MirrorStep::Resume { is_forced } => {
                if mirror.role == MirrorRole::Demoted {
                    self.set_import_tokens(&mirror, None);
                }
                mirror.role = MirrorRole::Source;
                change = Some(format!("resumed, is_forced={is_forced}"));
            }
            MirrorStep::StartPromotion { import_token, is_forced } => {
                self.reset_volumes(&mirror, *import_token, &[]);
                if mirror.role == MirrorRole::Standby {
                    (mirror.generation, mirror.is_forced) = (mirror.generation + 1, *is_forced);
                }
                (mirror.role, mirror.clean_token) = (MirrorRole::Promoting, Some(*import_token));
                (mirror.open_round, mirror.failure) = (None, None);
                let age_seconds = now_milliseconds.saturating_sub(mirror.round_unix_milliseconds) / 1000;
                change = Some(format!("is_forced={} round_age_seconds={age_seconds}", mirror.is_forced));
            }
            MirrorStep::FinishPromotion => {
                self.set_import_tokens(&mirror, None);
                (mirror.role, mirror.clean_token) = (MirrorRole::Promoted, None);
            }
            MirrorStep::Reverse { peer_generation, round, age_milliseconds } => {
                self.set_import_tokens(&mirror, Some(mirror.mirror_id));
                mirror.set_round(round, now_milliseconds, *age_milliseconds);
                (mirror.role, mirror.generation, mirror.is_split) = (MirrorRole::Standby, *peer_generation, false);
                (mirror.clean_token, mirror.is_mark_unconfirmed) = (None, true);
            }
            MirrorStep::Remove => {
                if mirror.open_round.is_some() {
                    self.close_round(&mut mirror);
                }
                self.state.mirrors.remove_record(name);
                self.log_event(EventKind::MirrorChanged, None, None, format!("mirror={name} was removed"));
                return Some(());
            }
        }
        let has_new_role = mirror.role != previous_role;
        // A witness stores only revisions.
        let revision = self.allocate_id();
        let starts_or_commits = matches!(
            request.step,
            MirrorStep::Create { .. } | MirrorStep::StartRound { .. } | MirrorStep::CommitRound { .. }
        );
        if has_new_role || starts_or_commits {
            mirror.revision = revision;
        }
        if has_new_role || change.is_some() {
            let suffix = change.map(|change| format!(" {change}")).unwrap_or_default();
            self.log_event(EventKind::MirrorChanged, None, None, format!("mirror={name} role={}{suffix}", mirror.role));
        }
        self.state.mirrors.insert_record(mirror);
        Some(())
    }

    /// Ends the attachments of each volume that exists, and applies `update_volume` to it.
    fn update_mirror_volumes(
        &mut self,
        mirror: &MirrorRecord,
        mut update_volume: impl FnMut(&mut Self, usize, &mut VolumeRecord),
    ) {
        for (index, volume_id) in mirror.volume_ids.iter().enumerate() {
            let Some(mut volume) = self.state.find_live_volume(*volume_id).cloned() else { continue };
            volume.revoke_gateways(None);
            // A forced recovery must not complete the volume.
            volume.registry.is_unwritten_by_import = false;
            update_volume(self, index, &mut volume);
            self.publish_volume(volume);
        }
    }

    fn set_import_tokens(&mut self, mirror: &MirrorRecord, import_token: Option<u64>) {
        self.update_mirror_volumes(mirror, |_, _, volume| volume.import_token = import_token);
    }

    fn close_round(&mut self, mirror: &mut MirrorRecord) {
        mirror.open_round = None;
        self.update_mirror_volumes(mirror, |_, _, _| {});
    }

    /// Gives the volumes to `import_token`, grows them, and starts the rollback of each that may differ from the last round.
    fn reset_volumes(&mut self, mirror: &MirrorRecord, import_token: u64, size_bytes: &[u64]) {
        self.update_mirror_volumes(mirror, |transaction, index, volume| {
            let base = mirror.find_round_snapshot(volume).filter(|_| !mirror.is_volume_clean(volume)).cloned();
            volume.import_token = Some(import_token);
            volume.config.pending_size_bytes =
                size_bytes.get(index).copied().filter(|size_bytes| *size_bytes > volume.config.size_bytes);
            if let Some(base) = base {
                volume.set_snapshot_operation(Revision(transaction.allocate_id()), SnapshotAction::Rollback(base.id));
                volume.registry.pending = Some(crate::state::import::build_start_rollback(import_token, base.name));
            }
        });
    }
}
