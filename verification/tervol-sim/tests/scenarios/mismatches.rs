//! A member's block is wrong but keeps its CRC32C, or a former member fails its proof through no loss of data.

use tervol_protocol::BLOCKS_PER_REGION;
use tervol_sim::{Address, CrashKind, MessageKind, RuleAction};

use crate::divergence::{evict_server, start_without_audits, verify_volume};
use crate::support::*;

define_tests!(
    copy_no_wrong_block_of_primary_while_backup_is_absent,
    repair_wrong_backup_after_catch_up_without_third_member,
    repair_two_members_whose_wrong_blocks_keep_their_crc,
    keep_former_member_with_read_errors,
);

/// Only B has the right block, and it is away for longer than the replacement delay.
fn copy_no_wrong_block_of_primary_while_backup_is_absent(seed: u64) -> Outcome {
    let (mut simulation, client, [a, b, c]) = start_without_audits(seed, 3 + seed as usize / 2 % 2)?;
    assert!(simulation.corrupt_block_keeping_crc(a, 0, 0));
    simulation.pause_node(Address::Server(b));
    simulation.wipe_disk(c);
    simulation.start_server(c);
    simulation.run_for(2 * TIMEOUT)?;
    assert_eq!(simulation.get_count("controller.promotion"), 0);
    simulation.resume_node(Address::Server(b));
    simulation.read_block(client, 0)?;
    simulation.finish().map(drop)
}

fn repair_wrong_backup_after_catch_up_without_third_member(seed: u64) -> Outcome {
    let (mut simulation, client, [_, b, c]) = start_without_audits(seed, 3)?;
    evict_server(&mut simulation, b)?;
    simulation.write_block(client, BLOCKS_PER_REGION)?;
    simulation.pause_node(Address::Server(c));
    simulation.start_server(b);
    simulation.wait_for_promotion(b)?;
    simulation.resume_node(Address::Server(c));
    simulation.wait_until_healthy(TIMEOUT)?;
    assert!(simulation.corrupt_block_keeping_crc(c, 0, 0));
    simulation.tolerate_corruption(c);
    verify_volume(&mut simulation)?;
    simulation.read_block(client, 0)?;
    assert!(simulation.get_server_counters(c).repairs > 0);
    simulation.finish().map(drop)
}

fn repair_two_members_whose_wrong_blocks_keep_their_crc(seed: u64) -> Outcome {
    let (mut simulation, _, [a, b, _]) = start_without_audits(seed, 3)?;
    for (server, block) in [(a, 0), (b, BLOCKS_PER_REGION)] {
        assert!(simulation.corrupt_block_keeping_crc(server, 0, block));
        simulation.tolerate_corruption(server);
    }
    verify_volume(&mut simulation)?;
    assert!([a, b].iter().all(|server| simulation.get_server_counters(*server).repairs > 0));
    simulation.finish().map(drop)
}

fn keep_former_member_with_read_errors(seed: u64) -> Outcome {
    let (mut simulation, client, [a, b, _]) = start_without_audits(seed, 3)?;
    let replica_id = simulation.find_replica_id(b, 0);
    simulation.crash_server(b, CrashKind::Process);
    simulation.wait_until(TIMEOUT, "B is evicted", |simulation| simulation.list_learners(0) == [b])?;
    simulation.write_block(client, 1)?;
    simulation.start_server(b);
    simulation.wait_for_kind(MessageKind::RebuildStarted)?;
    let mismatch_rule = simulation.add_rule(RuleAction::Copy, is_digest_mismatch);
    simulation.fail_next_reads(b, u32::MAX);
    simulation.run_for(TIMEOUT / 2)?;
    let mut reports = simulation.take_held_messages(mismatch_rule);
    simulation.disable_rule(mismatch_rule);
    reports.dedup_by(|report, previous| report.message == previous.message);
    assert!(reports.len() > 3 && simulation.get_server_counters(a).digest_mismatches > 3);
    assert_eq!(simulation.find_replica_id(b, 0), replica_id);
    simulation.finish().map(drop)
}
