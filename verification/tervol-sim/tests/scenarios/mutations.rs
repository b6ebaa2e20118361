//! Removes one safety rule at a time and expects a specific violation. See `docs/development/simulator.md`.

use tervol_protocol::mutation::{Mutation, set_mutations};
use tervol_sim::Violation::*;

use crate::divergence::{clones, detection, kept_copies};
use crate::learner_log::released_records;
use crate::support::{Outcome, list_seeds};
use crate::{
    base_pages, catch_ups, checksums, conversion, damaged_survivors, elections, fencing, kept_members, old_disks,
    proof, read_positions, read_probes, repairs, restored_controllers, second_faults, snapshots, stale_sessions,
    verification, writers, writes,
};

/// Asserts, for every seed, that `scenario` passes without `mutation` and reports `violation` with it. The mutations
/// after `besides` are enabled in both runs.
macro_rules! assert_caught {
    ($mutation:ident $(besides $other:ident)?, $scenario:path, $violation:pat) => {
        for seed in list_seeds() {
            assert_eq!(run_mutated(&[$(Mutation::$other)?], $scenario, seed), Ok(()), "seed={seed}");
            let outcome = run_mutated(&[Mutation::$mutation, $(Mutation::$other)?], $scenario, seed);
            assert!(matches!(outcome, Err($violation)), "seed={seed} outcome={outcome:?}");
        }
    };
}

/// Defines one test per mutation. A variant without an entry does not compile.
macro_rules! define_mutation_tests {
    ($($test:ident: $mutation:ident { $($(besides $other:ident:)? ($scenario:path, $violation:pat);)+ })*) => {
        const _: fn(Mutation) = |mutation| match mutation {
            $(Mutation::$mutation => {})*
        };
        $(
            #[test]
            fn $test() {
                $(assert_caught!($mutation $(besides $other)?, $scenario, $violation);)+
            }
        )*
    };
}

fn run_mutated(mutations: &[Mutation], scenario: fn(u64) -> Outcome, seed: u64) -> Outcome {
    set_mutations(mutations);
    let outcome = scenario(seed);
    set_mutations(&[]);
    outcome
}

define_mutation_tests! {
    remove_epoch_check: SkipEpochCheck {
        (fencing::refuse_append_after_seal, SavedWriteLost { .. });
    }
    remove_learner_session_check: SkipLearnerSessionCheck {
        (stale_sessions::ignore_old_verification_at_learner, ReplicaDiffers { occasion: "in its proof", .. });
        besides SkipDigestComparison:
        (stale_sessions::ignore_old_verification_at_learner, ReplicaDiffers { occasion: "at its promotion", .. });
    }
    remove_primary_session_check: SkipPrimarySessionCheck {
        (stale_sessions::ignore_old_completion_at_primary, ReplicaDiffers { occasion: "at its promotion", .. });
    }
    remove_controller_session_check: SkipControllerSessionCheck {
        (stale_sessions::ignore_old_session_after_failover, ReplicaDiffers { occasion: "at its promotion", .. });
    }
    remove_hedge_catch_up: SkipHedgeCatchUp {
        (read_probes::hedge_a_read_of_the_last_write, NotLinearizable { .. });
    }
    remove_log_confirmation: ResetUnconfirmedLog {
        (released_records::retain_saved_write_that_precedes_the_history, LastCopyDeleted { .. });
        (released_records::retain_lost_write_that_precedes_the_history, FalseDifference { .. });
        (released_records::retain_lost_write_of_a_quarantined_replica, LastCopyDeleted { .. });
        (crate::last_copies::keep_quarantined_replica_until_its_replacement_votes, LastCopyDeleted { .. });
    }
    remove_merge_rule: SkipMergeRule {
        (proof::keep_log_lane_block_over_late_base_chunk, ReplicaDiffers { occasion: "in its proof", .. });
        besides SkipDigestComparison:
        (proof::keep_log_lane_block_over_late_base_chunk, ReplicaDiffers { occasion: "at its promotion", .. });
    }
    install_base_page_over_page: InstallBasePageOverPage {
        (base_pages::keep_table_page_that_overtakes_base_page, ReplicaDiffers { occasion: "in its proof", .. });
    }
    install_base_page_during_merge: InstallBasePageDuringMerge {
        (base_pages::keep_base_versions_during_table_merge, ReplicaDiffers { .. } | NotLinearizable { .. });
    }
    restore_page_from_older_peer: RestorePageFromOlderPeer {
        (damaged_survivors::repair_lost_stamps_of_sole_member_after_unsaved_write, SnapshotDiffers { .. } | ReplicaDiffers { .. });
    }
    remove_full_checksum: StoreOnlyCrc {
        (checksums::repair_block_that_keeps_its_crc, CorruptRead { .. });
    }
    remove_checksum_binding: SkipChecksumBinding {
        (checksums::resend_write_with_corrupt_offset, CorruptRead { .. });
    }
    remove_conversion_comparison: SkipConversionComparison {
        (conversion::hold_block_that_was_wrong_before_its_conversion, Timeout { .. });
    }
    remove_append_verification: SkipAppendVerification {
        (checksums::refuse_corrupt_append, PositionReused { .. });
    }
    remove_flush_before_acknowledgment: AcknowledgeBeforeFlush {
        (writes::wait_for_second_flush, NotDurable { .. });
    }
    remove_joint_membership: SkipJointMembership {
        (fencing::ignore_probe_reply_from_evicted_backup, FencedOperationSucceeded { .. });
    }
    remove_read_confirmation: SkipReadConfirmation {
        (fencing::withhold_read_of_deposed_primary, FencedOperationSucceeded { .. });
    }
    remove_tail_truncation: SkipTailTruncation {
        (elections::truncate_tail_of_deposed_primary, ReplicaDiffers { .. });
    }
    remove_attachment_fencing: SkipAttachmentFencing {
        (fencing::refuse_write_of_replaced_gateway, FencedOperationSucceeded { .. });
    }
    remove_token_check: AcceptEndedToken {
        (writers::refuse_replaced_token, SupersededWriter { .. });
    }
    admit_process_beside_token: WriteBesideToken {
        (writers::keep_volume_for_disconnected_token, SupersededWriter { .. });
    }
    keep_earlier_tls_connection: KeepEarlierTlsConnection {
        (writers::fail_earlier_tls_connection, SupersededWriter { .. });
    }
    admit_unrecorded_writer: AdmitUnrecordedWriter {
        (writers::admit_no_process_before_its_record, SupersededWriter { .. } | DisplacedWriter);
    }
    forget_disconnected_writer: ForgetDisconnectedWriter {
        (writers::keep_volume_for_process_with_lost_connection, SupersededWriter { .. } | DisplacedWriter);
    }
    release_reconnected_writer: ReleaseReconnectedWriter {
        (writers::keep_volume_for_process_with_lost_connection, SupersededWriter { .. } | DisplacedWriter);
    }
    remove_writer_version_check: SkipWriterVersionCheck {
        (writers::ignore_late_writer_update, SupersededWriter { .. } | DisplacedWriter);
    }
    admit_writer_on_handoff_source: AdmitWriterOnHandoffSource {
        (writers::refuse_new_writer_on_partitioned_handoff_source, SupersededWriter { .. });
    }
    remove_boot_id_from_wal_salt: SkipBootIdInWalSalt {
        (old_disks::rebuild_after_all_manifest_writes_of_a_boot_are_lost, ReplicaDiffers { .. });
    }
    remove_old_disk_check: SkipOldDiskCheck {
        besides SkipVoterWait:
        (old_disks::wait_for_holder_after_rollback, SavedWriteLost { .. });
    }
    remove_retention_at_recovery: DeleteReplicasAtRecovery {
        (crate::recovery::replace_lost_replicas_that_return_after_recovery, LastCopyDeleted { .. });
    }
    remove_retention_while_degraded: DeleteReplicaOfDegradedVolume {
        (crate::last_copies::keep_replica_on_returning_disk_while_degraded, LastCopyDeleted { .. });
    }
    remove_learner_rotation: SkipLearnerRotation {
        (crate::last_copies::promote_former_member_that_needs_no_damaged_block, Timeout { .. });
    }
    remove_controller_lock: SkipControllerLock {
        (restored_controllers::take_no_proof_from_changed_disk, ChangeUndone { .. });
    }
    remove_wait_for_witnesses: AcknowledgeBeforeWitnesses {
        (restored_controllers::refuse_copy_that_lacks_a_grant_removal, ChangeUndone { .. });
    }
    remove_witness_disk_check: SkipWitnessDiskCheck {
        (restored_controllers::take_no_proof_from_changed_disk, ChangeUndone { .. });
    }
    remove_previous_witnesses: SkipPreviousWitnesses {
        (restored_controllers::acknowledge_nothing_through_witnesses_that_a_copy_lacks, ChangeUndone { .. });
    }
    remove_witnesses_of_promotion: PromoteWithoutWitnesses {
        (restored_controllers::promote_no_learner_without_witnesses, ChangeUndone { .. });
        (restored_controllers::lose_no_write_after_unwitnessed_session, SavedWriteLost { .. });
    }
    remove_log_of_rejoin: RejoinWithoutLog {
        (crate::rejoins::rejoin_with_missed_writes, ReplicaDiffers { .. });
    }
    remove_stop_record: AssumeCleanStop {
        (crate::outages::wait_for_write_that_gateway_has_saved, SavedWriteLost { .. });
    }
    remove_gateway_position: IgnoreGatewayPosition {
        (crate::outages::wait_for_write_that_gateway_has_saved, SavedWriteLost { .. });
    }
    remove_position_of_read: IgnorePositionOfRead {
        (crate::outages::wait_for_write_that_guest_has_read, SavedWriteLost { .. });
    }
    remove_wal_revision: IgnoreWalRevision {
        (crate::outages::wait_for_unrecorded_snapshot, SavedWriteLost { .. });
    }
    remove_volume_locks: SkipVolumeLocks {
        (restored_controllers::lose_no_write_after_unwitnessed_promotion, SavedWriteLost { .. });
        (restored_controllers::lose_no_write_after_unwitnessed_failover, ChangeUndone { .. });
    }
    remove_proof_of_one_history: OrderHistoriesByRevision {
        (restored_controllers::choose_no_history_after_resumption_of_a_copy, ChangeUndone { .. });
    }
    remove_voter_wait: SkipVoterWait {
        (old_disks::lost_tails::wait_for_paused_holder_in_set_of_three, SavedWriteLost { .. });
    }
    remove_learner_repair: SkipLearnerRepair {
        (repairs::repair_unchanged_blocks_before_promotion, Timeout { .. });
    }
    remove_coalescing_barrier: CoalesceAcrossSnapshot {
        (snapshots::send_payload_that_a_snapshot_keeps, ReplicaDiffers { occasion: "in its proof", .. });
        besides SkipDigestComparison:
        (snapshots::send_payload_that_a_snapshot_keeps, ReplicaDiffers { occasion: "at its promotion", .. });
    }
    remove_save_before_snapshot_report: ReportSnapshotBeforeSave {
        (snapshots::report_snapshot_only_when_saved, NotDurable { .. } | SnapshotDiffers { .. });
    }
    remove_group_barrier: SkipGroupBarrier {
        (crate::snapshot_groups::hold_write_until_all_snapshots_exist, NotLinearizable { .. });
    }
    remove_check_of_group_barrier: AcceptBrokenBarrier {
        (crate::snapshot_groups::repeat_group_after_barrier_timeout, NotLinearizable { .. });
        (crate::snapshot_groups::repeat_group_after_failover, NotLinearizable { .. });
    }
    remove_rollback_fencing: SkipRollbackFencing {
        (snapshots::drop_queued_write_at_rollback, NotLinearizable { .. });
    }
    remove_attachment_delay: AttachDuringRollback {
        (snapshots::delay_attachment_until_rollback_ends, NotLinearizable { .. });
    }
    remove_repair_delay: MergeRepairFromLaterState {
        (snapshots::hold_repair_until_log_catches_up, ReplicaDiffers { .. });
    }
    remove_hold: ServeHeldRegions {
        (detection::hold_region_of_any_member_despite_majority, CorruptRead { .. });
    }
    remove_comparison_after_repair: SkipComparisonAfterRepair {
        (detection::hold_block_after_transient_damage, Timeout { .. });
    }
    remove_block_comparison: SkipBlockComparison {
        (detection::hold_region_with_unrepairable_block, Timeout { .. });
    }
    remove_disk_check_of_catch_up: TrustOldDisk {
        (catch_ups::read_whole_disk_that_was_restored_after_its_eviction, ReplicaDiffers { occasion: "at its promotion", .. });
    }
    remove_damage_check_of_catch_up: TrustDamagedDisk {
        (catch_ups::read_whole_disk_with_known_damage, ReplicaDiffers { occasion: "at its promotion", .. });
        (catch_ups::read_whole_disk_whose_sample_is_damaged, ReplicaDiffers { occasion: "at its promotion", .. });
    }
    remove_read_back: SkipReadBack {
        (catch_ups::read_back_received_block_of_trusted_member, ReplicaDiffers { occasion: "at its promotion", .. });
        (read_positions::read_block_that_a_later_epoch_sends, ReplicaDiffers { occasion: "at its promotion", .. });
    }
    remove_read_of_read_ahead: SkipReadAhead {
        (second_faults::repair_damage_that_the_read_ahead_finds, ReplicaDiffers { occasion: "at its promotion", .. });
    }
    remove_reset_of_read_regions: KeepReadRegionsOfMember {
        (second_faults::read_all_blocks_after_second_eviction, ReplicaDiffers { occasion: "at its promotion", .. });
    }
    remove_second_read_of_damaged_region: KeepDamagedReadRegions {
        (repairs::read_damaged_region_again_in_resumed_session, ReplicaDiffers { .. });
    }
    remove_session_check_of_image_read: ShareEarlierImageRead {
        (second_faults::read_image_again_in_later_session, ReplicaDiffers { occasion: "at its promotion", .. });
    }
    remove_hold_in_header: SkipHoldInHeader {
        (detection::hold_unreported_region_after_power_loss, CorruptRead { .. });
    }
    remove_hold_of_related_volumes: SkipHoldOfRelatedVolumes {
        (clones::hold_shared_region_of_nested_clones, CorruptRead { .. });
    }
    remove_release_condition: ReleaseHoldWithoutAllReplicas {
        (kept_copies::hold_region_after_loss_of_the_right_copy, CorruptRead { .. });
    }
    remove_repair_source_check: RepairFromDivergentReplica {
        (kept_copies::repair_no_block_from_divergent_replica, CorruptRead { .. });
    }
    remove_protection_of_former_members: RecopyDivergentReplica {
        (kept_copies::copy_nothing_over_former_member_that_differs, ReplicaDiffers { .. });
        besides ResetUnconfirmedLog:
        (kept_copies::copy_nothing_over_divergent_replica_with_damaged_index, ReplicaDiffers { .. });
    }
    remove_retention_of_divergent_replicas: RemoveDivergentReplica {
        (kept_copies::keep_replaced_member_despite_drain, Timeout { .. });
    }
    remove_comparison_before_retirement: RetireWithoutComparison {
        (kept_copies::retire_no_member_with_undetected_divergence, Timeout { .. });
    }
    remove_verification_read: SkipVerificationRead {
        (verification::repair_block_after_short_restart, ReplicaDiffers { occasion: "while it is reported as in sync", .. });
        (verification::repair_blocks_after_restart_of_all_servers, ReplicaDiffers { occasion: "while it is reported as in sync", .. });
    }
    remove_stop_rule_of_pins: StopServerDuringPin {
        (verification::stop_no_server_during_pin, Timeout { .. });
    }
    remove_wait_for_repair: VerifyDuringRepair {
        (verification::stay_verifying_until_the_repair, ReplicaDiffers { occasion: "while it is reported as in sync", .. });
    }
    remove_verification_of_clones: TrustCloneOfUnverifiedReplica {
        (verification::verify_clone_of_unverified_replica, ReplicaDiffers { occasion: "while it is reported as in sync", .. });
    }
    remove_verification_before_retirement: RetireWithoutVerification {
        (verification::retire_no_member_beside_unverified_one, Timeout { .. });
        (verification::keep_former_member_beside_unverified_one, Timeout { .. });
    }
    remove_digest_comparison: SkipDigestComparison {
        besides SkipLearnerRepair:
        (proof::refuse_learner_with_flipped_bit, ReplicaDiffers { occasion: "at its promotion", .. });
        (
            proof::refuse_learner_with_wrong_block_and_matching_checksum,
            ReplicaDiffers { occasion: "at its promotion", .. }
        );
    }
    omit_payloads_in_replay: OmitPayloadsInReplay {
        (kept_members::replay_backlog_after_restart, ReplicaDiffers { .. } | NotLinearizable { .. } | NotDurable { .. });
    }
    remove_pinned_commit: CommitWithoutPinnedBackup {
        (kept_members::pins::wait_for_acknowledgment_of_release, PinnedBackupBehind { .. });
    }
    remove_pinned_probe: ProbeWithoutPinnedBackup {
        (kept_members::pins::withhold_read_that_only_the_other_backup_confirms, FencedOperationSucceeded { .. });
    }
    remove_pin_epoch_check: ReportPinOfEarlierEpoch {
        (kept_members::pins::ignore_pin_of_earlier_epoch, SavedWriteLost { .. });
    }
    remove_pin_boot_check: AcceptPinOfEarlierBoot {
        besides ConfirmLogOfAnyBoot:
        (kept_members::pins::ignore_pin_after_undetected_rollback, SavedWriteLost { .. });
    }
    remove_confirmation_boot_check: ConfirmLogOfAnyBoot {
        (old_disks::lost_tails::ignore_confirmation_of_earlier_boot, SavedWriteLost { .. });
    }
    remove_confirmation_lsn_check: ConfirmLogAtCommitLsn {
        (old_disks::lost_tails::confirm_no_log_before_late_acknowledgment, SavedWriteLost { .. });
    }
}
