//! The probes of a volume with frequent reads, and hedged reads.

use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use tervol_sim::{Address, Client, MessageKind, OperationId, RuleAction, Simulation, SimulationConfig};

use crate::support::*;

define_tests!(
    open_stream_only_after_earlier_writes_are_saved,
    probe_one_backup_until_it_is_late,
    hedge_a_read_of_the_last_write,
    hedge_a_late_read_once_credit_returns
);

const READ_INTERVAL: Duration = Duration::from_micros(300);
const READ_COUNT: usize = 100;
/// Far below the failure timeout and the heartbeat interval, so only a repeated probe can meet it.
const READ_TIMEOUT: Duration = Duration::from_millis(10);

fn submit_frequent_reads(simulation: &mut Simulation, client: Client) -> Outcome<Vec<OperationId>> {
    let submit_read =
        |_| simulation.run_for(READ_INTERVAL).map(|()| simulation.submit_read(client, get_block_bytes(1)));
    (0..READ_COUNT).map(submit_read).collect()
}

fn probe_one_backup_until_it_is_late(seed: u64) -> Outcome {
    let (mut simulation, client, [a, b, c]) = start_cluster(SimulationConfig::new(seed))?;
    let expected = simulation.write_block(client, 1)?;
    submit_frequent_reads(&mut simulation, client)?;
    let probe_count = Rc::new(Cell::new(0));
    let shared_count = probe_count.clone();
    simulation.add_rule(RuleAction::Hold, move |envelope| {
        shared_count.update(|count| count + usize::from(envelope.get_kind() == MessageKind::EmptyAppend));
        false
    });
    submit_frequent_reads(&mut simulation, client)?;
    assert!(probe_count.get() < READ_COUNT * 3 / 2, "probe_count={}", probe_count.get());

    // One of the backups is the target when it falls silent, and no later read follows that could repeat the probe.
    for silent_backups in [vec![b], vec![c], vec![b, c]] {
        submit_frequent_reads(&mut simulation, client)?;
        let can_confirm = silent_backups.len() == 1;
        let silence_rule = simulation.add_rule(RuleAction::Hold, move |envelope| {
            envelope.source == Address::Server(a)
                && silent_backups.iter().any(|backup| envelope.destination == Address::Server(*backup))
        });
        let read = simulation.submit_read(client, get_block_bytes(1));
        simulation.run_for(READ_TIMEOUT)?;
        assert_eq!(simulation.get_result(read), can_confirm.then_some(Ok(())));
        simulation.release_messages(silence_rule);
        simulation.wait_for_success(READ_TIMEOUT, read)?;
        assert_eq!(simulation.get_read_values(read), [expected]);
    }
    simulation.finish().map(drop)
}

/// A's disk hangs, and no message has told B or C that the last write is committed.
pub fn hedge_a_read_of_the_last_write(seed: u64) -> Outcome {
    let (mut simulation, client, [a, ..]) = start_cluster(SimulationConfig::new(seed))?;
    let expected_epoch = simulation.get_volume_config(0).epoch;
    simulation.stall_disk(a, |_| true);
    simulation.write_block(client, 0)?;
    let rule = simulation.intercept_kind(RuleAction::Hold, MessageKind::EmptyAppend);
    let read = simulation.submit_read(client, get_block_bytes(0));
    simulation.run_for(Duration::from_millis(20))?;
    assert_eq!(simulation.get_server_counters(a).hedged_read_wins, 1);
    assert_eq!(simulation.get_result(read), None, "the read was answered before a backup confirmed the epoch");
    simulation.release_messages(rule);
    simulation.wait_for_success(Duration::from_millis(20), read)?;
    simulation.check_history()?;
    assert_eq!(simulation.get_volume_config(0).epoch, expected_epoch);
    simulation.finish().map(drop)
}

/// The reads are twice as large as the credit, and all become late at once.
fn hedge_a_late_read_once_credit_returns(seed: u64) -> Outcome {
    let (mut simulation, client, [a, ..]) = start_cluster(SimulationConfig::new(seed))?;
    simulation.stall_disk(a, |_| true);
    simulation.write_block(client, 0)?;
    for read in [(); 8].map(|()| simulation.submit_read(client, 0..256 << 10)) {
        simulation.wait_for_success(Duration::from_millis(100), read)?;
    }
    assert_eq!(simulation.get_server_counters(a).hedged_read_wins, 8);
    simulation.finish().map(drop)
}

fn open_stream_only_after_earlier_writes_are_saved(seed: u64) -> Outcome {
    use tervol_protocol::{GuestReply, GuestReplyBody, Message};
    let (mut simulation, client, [a, _, _]) = start_cluster(SimulationConfig::new(seed))?;
    let acknowledgment_rule = simulation.intercept_kind(RuleAction::Hold, MessageKind::Acknowledgment);
    let last_lsn = simulation.get_last_lsn(a);
    let write = simulation.submit_write(client, get_block_bytes(1));
    simulation.wait_until(TIMEOUT, "the write has an LSN", |simulation| simulation.get_last_lsn(a) > last_lsn)?;
    let opened_rule = simulation.add_rule(RuleAction::Copy, |envelope| {
        matches!(envelope.message, Message::GuestReply(GuestReply { body: GuestReplyBody::Opened, .. }))
    });
    simulation.reset_connection(Address::Gateway(0), Address::Server(a));
    simulation.run_for(SETTLE_DURATION)?;
    assert!(simulation.get_held_messages(opened_rule).is_empty(), "the stream has opened before the write is saved");
    simulation.disable_rule(acknowledgment_rule);
    simulation.release_messages(acknowledgment_rule);
    simulation.wait_for_success(TIMEOUT, write)?;
    assert!(!simulation.get_held_messages(opened_rule).is_empty(), "the reset has caused no new stream");
    simulation.finish().map(drop)
}
