//! The probes of a volume with frequent reads.

use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use tervol_sim::{Address, Client, MessageKind, OperationId, RuleAction, Simulation, SimulationConfig};

use crate::support::*;

define_tests!(probe_one_backup_until_it_is_late);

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
