//! A superseded writer never overwrites its successor: tokens, local processes and handoffs.

use rand::prelude::*;
use tervol_controller::{AdminRequest, VolumeUpdate};
use tervol_protocol::{AttachmentToken, ControlRequest, GuestReplyBody, Message};
use tervol_sim::Address::{Controller, Gateway};
use tervol_sim::{
    Client, CrashKind, Envelope, GuestId, GuestKind, LinkFault, RuleAction, Simulation, SimulationConfig,
};

use crate::support::*;

define_tests!(
    refuse_replaced_token,
    refuse_replaced_token_on_gateway_without_controllers,
    keep_volume_for_disconnected_token,
    fail_earlier_tls_connection,
    refuse_other_clients_of_bound_token,
    refuse_reconnection_of_single_connection_token,
    refuse_superseded_process_after_unfence,
    keep_volume_for_process_with_lost_connection,
    admit_no_process_before_its_record,
    ignore_late_writer_update,
    refuse_new_writer_on_partitioned_handoff_source,
    swap_tokens_at_first_write_of_destination,
    follow_new_primary_without_controllers_after_lost_redirect,
    compete_for_volume_under_random_faults,
);

fn submit_update(simulation: &mut Simulation, update: VolumeUpdate) -> Outcome {
    simulation.submit_admin_request(AdminRequest::UpdateVolume { name: "volume-0".into(), update });
    simulation.run_for(SETTLE_DURATION)
}

fn issue_token(simulation: &mut Simulation, gateway: usize) -> Outcome<AttachmentToken> {
    let gateway = Gateway(gateway).to_string();
    submit_update(simulation, VolumeUpdate::Attach { gateway, is_forced: true, is_token_only: false })?;
    Ok(simulation.get_volume_config(0).writer.token.expect("the attach has issued a token").token)
}

/// Returns `None` if the connection is refused or read-only.
fn connect_writer(simulation: &mut Simulation, guest: GuestId) -> Outcome<Option<Client>> {
    let client = simulation.connect_guest(guest);
    simulation.wait_until(TIMEOUT, "the handshake ends", |simulation| !simulation.is_attaching(client))?;
    Ok(simulation.is_attached(client).then_some(client))
}

/// Returns whether the write has succeeded.
fn try_write(simulation: &mut Simulation, client: Client) -> Outcome<bool> {
    let write = simulation.submit_write(client, get_block_bytes(0));
    simulation.wait_until(TIMEOUT, "the write completes", |simulation| simulation.get_result(write).is_some())?;
    simulation.check_history()?;
    Ok(simulation.get_result(write) == Some(Ok(())))
}

/// Returns whether `guest` has written on a new connection.
fn connect_and_write(simulation: &mut Simulation, guest: GuestId) -> Outcome<bool> {
    connect_writer(simulation, guest)?.map_or(Ok(false), |client| try_write(simulation, client))
}

fn start_writer(simulation: &mut Simulation, gateway: usize, kind: GuestKind) -> Outcome<(GuestId, Client)> {
    let guest = simulation.start_guest(gateway, 0, kind);
    let client = connect_writer(simulation, guest)?.expect("the volume has no other writer");
    simulation.write_block(client, 0)?;
    Ok((guest, client))
}

fn restart_gateway(simulation: &mut Simulation, gateway: usize) {
    simulation.crash_gateway(gateway, CrashKind::Process);
    simulation.start_gateway(gateway);
}

/// Asserts that a new process on gateway 0 cannot write, and that `guest` then can.
fn check_sole_writer(simulation: &mut Simulation, guest: GuestId) -> Outcome {
    let other_guest = simulation.start_guest(0, 0, GuestKind::Process);
    let other_client = connect_writer(simulation, other_guest)?;
    if let Some(client) = other_client {
        simulation.write_block(client, 0)?;
        simulation.release_client(client);
    }
    if !connect_and_write(simulation, guest)? {
        return Err(tervol_sim::Violation::DisplacedWriter);
    }
    assert!(other_client.is_none());
    Ok(())
}

fn is_writer_update(envelope: &Envelope) -> bool {
    matches!(&envelope.message, Message::ControlRequest(request) if matches!(**request, ControlRequest::UpdateWriter { .. }))
}

pub fn refuse_replaced_token(seed: u64) -> Outcome {
    let simulation = &mut Simulation::start(SimulationConfig::new(seed))?;
    let old_token = issue_token(simulation, 0)?;
    let (old_guest, old_client) = start_writer(simulation, 0, GuestKind::LocalToken(old_token))?;
    let new_token = issue_token(simulation, 0)?;
    start_writer(simulation, 0, GuestKind::LocalToken(new_token))?;
    assert!(!try_write(simulation, old_client)? && !connect_and_write(simulation, old_guest)?);
    restart_gateway(simulation, 0);
    assert!(!connect_and_write(simulation, old_guest)?);
    Ok(())
}

/// Gateway 0 still has the old token in its config, so only the primary can refuse it.
pub fn refuse_replaced_token_on_gateway_without_controllers(seed: u64) -> Outcome {
    let simulation = &mut Simulation::start(SimulationConfig::new(seed))?;
    let old_token = issue_token(simulation, 0)?;
    let (old_guest, _) = start_writer(simulation, 0, GuestKind::LocalToken(old_token))?;
    simulation.cut_both_directions(Gateway(0), Controller);
    let new_token = issue_token(simulation, 0)?;
    assert!(!connect_and_write(simulation, old_guest)?);
    // Both clients wait for one attach request, which has the old token.
    simulation.connect_guest(old_guest);
    let new_guest = simulation.start_guest(0, 0, GuestKind::LocalToken(new_token));
    let new_client = simulation.connect_guest(new_guest);
    simulation.heal_network();
    simulation.wait_until(TIMEOUT, "the new token is admitted", |simulation| simulation.is_attached(new_client))?;
    assert!(try_write(simulation, new_client)?);
    Ok(())
}

pub fn keep_volume_for_disconnected_token(seed: u64) -> Outcome {
    let simulation = &mut Simulation::start(SimulationConfig::new(seed))?;
    let token = issue_token(simulation, 0)?;
    let (guest, client) = start_writer(simulation, 0, GuestKind::TlsToken(token))?;
    simulation.release_client(client);
    simulation.run_for(SETTLE_DURATION)?;
    assert_eq!(simulation.get_volume_config(0).attachment, None);
    check_sole_writer(simulation, guest)
}

pub fn fail_earlier_tls_connection(seed: u64) -> Outcome {
    let simulation = &mut Simulation::start(SimulationConfig::new(seed))?;
    let token = issue_token(simulation, 0)?;
    let (guest, old_client) = start_writer(simulation, 0, GuestKind::TlsToken(token))?;
    assert!(connect_and_write(simulation, guest)? && !try_write(simulation, old_client)?);
    Ok(())
}

pub fn refuse_other_clients_of_bound_token(seed: u64) -> Outcome {
    let simulation = &mut Simulation::start(SimulationConfig::new(seed))?;
    let token = issue_token(simulation, 0)?;
    let (guest, _) = start_writer(simulation, 0, GuestKind::TlsToken(token))?;
    for kind in [GuestKind::OtherTlsToken(token), GuestKind::LocalToken(token)] {
        let other_guest = simulation.start_guest(0, 0, kind);
        assert!(!connect_and_write(simulation, other_guest)?, "kind={kind:?}");
        restart_gateway(simulation, 0);
        assert!(!connect_and_write(simulation, other_guest)? && connect_and_write(simulation, guest)?, "kind={kind:?}");
    }
    Ok(())
}

/// Both guests have one credentials name, and the network ends the first one's connection.
pub fn refuse_reconnection_of_single_connection_token(seed: u64) -> Outcome {
    let simulation = &mut Simulation::start(SimulationConfig::new(seed))?;
    let update = VolumeUpdate::AttachSingleConnection { gateway: Gateway(0).to_string(), is_forced: false };
    submit_update(simulation, update)?;
    let kind =
        GuestKind::TlsToken(simulation.get_volume_config(0).writer.token.expect("the attach has issued it").token);
    let (guest, client) = start_writer(simulation, 0, kind)?;
    let other_guest = simulation.start_guest(0, 0, kind);
    assert!(!connect_and_write(simulation, other_guest)? && try_write(simulation, client)?);
    simulation.release_client(client);
    for _ in 0..2 {
        assert!(!connect_and_write(simulation, other_guest)? && !connect_and_write(simulation, guest)?);
        restart_gateway(simulation, 0);
    }
    Ok(())
}

pub fn refuse_superseded_process_after_unfence(seed: u64) -> Outcome {
    let simulation = &mut Simulation::start(SimulationConfig::new(seed))?;
    let (old_guest, _) = start_writer(simulation, 0, GuestKind::Process)?;
    restart_gateway(simulation, 0);
    submit_update(simulation, VolumeUpdate::Detach { is_forced: true })?;
    let new_guest = simulation.start_guest(0, 0, GuestKind::Process);
    assert!(!connect_and_write(simulation, new_guest)?, "the gateway is not fenced");
    submit_update(simulation, VolumeUpdate::Unfence { gateway: Gateway(0).to_string() })?;
    let (guest, client) = start_writer(simulation, 0, GuestKind::Process)?;
    simulation.stop_guest(guest);
    simulation.release_client(client);
    simulation.run_for(SETTLE_DURATION)?;
    restart_gateway(simulation, 0);
    assert!(!connect_and_write(simulation, old_guest)? && connect_and_write(simulation, new_guest)?);
    Ok(())
}

/// After the crash, the process opens and closes a connection that does not replace the lost one.
pub fn keep_volume_for_process_with_lost_connection(seed: u64) -> Outcome {
    let simulation = &mut Simulation::start(SimulationConfig::new(seed))?;
    let (guest, _) = start_writer(simulation, 0, GuestKind::Process)?;
    restart_gateway(simulation, 0);
    if seed.is_multiple_of(2) {
        let other_client = connect_writer(simulation, guest)?.expect("the process is the writer");
        simulation.read_bytes(other_client, get_block_bytes(0))?;
        simulation.release_client(other_client);
    }
    let other_client = connect_writer(simulation, guest)?.expect("the process is the writer");
    simulation.release_client(other_client);
    simulation.run_for(SETTLE_DURATION)?;
    check_sole_writer(simulation, guest)?;
    restart_gateway(simulation, 0);
    simulation.stop_guest(guest);
    start_writer(simulation, 0, GuestKind::Process).map(drop)
}

pub fn admit_no_process_before_its_record(seed: u64) -> Outcome {
    let simulation = &mut Simulation::start(SimulationConfig::new(seed))?;
    let rule = simulation.add_rule(RuleAction::Drop, is_writer_update);
    let guest = simulation.start_guest(0, 0, GuestKind::Process);
    let has_written = connect_and_write(simulation, guest)?;
    restart_gateway(simulation, 0);
    simulation.disable_rule(rule);
    let (_, other_client) = start_writer(simulation, 0, GuestKind::Process)?;
    simulation.release_client(other_client);
    if !connect_and_write(simulation, guest)? {
        return Err(tervol_sim::Violation::DisplacedWriter);
    }
    assert!(!has_written);
    Ok(())
}

/// A duplicate of the update that has recorded an exited process arrives after the update for its successor.
pub fn ignore_late_writer_update(seed: u64) -> Outcome {
    let simulation = &mut Simulation::start(SimulationConfig::new(seed))?;
    let rule = simulation.add_rule(RuleAction::Copy, is_writer_update);
    let (exited_guest, exited_client) = start_writer(simulation, 0, GuestKind::Process)?;
    simulation.disable_rule(rule);
    simulation.stop_guest(exited_guest);
    simulation.release_client(exited_client);
    let (guest, _) = start_writer(simulation, 0, GuestKind::Process)?;
    simulation.release_messages(rule);
    simulation.run_for(SETTLE_DURATION / 10)?;
    restart_gateway(simulation, 0);
    check_sole_writer(simulation, guest)
}

/// The guest has migrated and only read. Neither the source gateway nor the primary has the config with its new process.
pub fn refuse_new_writer_on_partitioned_handoff_source(seed: u64) -> Outcome {
    let simulation = &mut Simulation::start(SimulationConfig::new(seed))?;
    let (source_guest, source_client) = start_writer(simulation, 0, GuestKind::Process)?;
    let is_config = |envelope: &Envelope| {
        envelope.destination != Gateway(1) && matches!(envelope.message, Message::ControlCommand(_))
    };
    let rule = simulation.add_rule(RuleAction::Hold, is_config);
    submit_update(simulation, VolumeUpdate::SetHandoff { gateway: Some(Gateway(1).to_string()) })?;
    simulation.migrate_process(source_guest, 1);
    let migrated_client = connect_writer(simulation, source_guest)?.expect("the destination has no other writer");
    simulation.release_client(source_client);
    let second_guest = simulation.start_guest(0, 0, GuestKind::Process);
    let second_client = simulation.connect_guest(second_guest);
    simulation.run_for(SETTLE_DURATION)?;
    assert!(simulation.is_attaching(second_client));
    simulation.release_messages(rule);
    simulation.run_for(SETTLE_DURATION)?;
    let has_written = simulation.is_attached(second_client) && try_write(simulation, second_client)?;
    assert!(try_write(simulation, migrated_client)? && !has_written);
    Ok(())
}

pub fn swap_tokens_at_first_write_of_destination(seed: u64) -> Outcome {
    let simulation = &mut Simulation::start(SimulationConfig::new(seed))?;
    let token = issue_token(simulation, 0)?;
    let (source_guest, source_client) = start_writer(simulation, 0, GuestKind::TlsToken(token))?;
    submit_update(simulation, VolumeUpdate::SetHandoff { gateway: Some(Gateway(1).to_string()) })?;
    let token = simulation.get_volume_config(0).standby_writer.token.expect("the handoff has issued a token").token;
    let destination_guest = simulation.start_guest(1, 0, GuestKind::TlsToken(token));
    let destination_client = connect_writer(simulation, destination_guest)?.expect("the token is current");
    simulation.release_client(source_client);
    simulation.run_for(SETTLE_DURATION)?;
    assert_eq!(simulation.get_volume_config(0).attachment, None);
    simulation.read_bytes(destination_client, get_block_bytes(0))?;
    restart_gateway(simulation, 0);
    check_sole_writer(simulation, source_guest)?;
    assert!(try_write(simulation, destination_client)? && !connect_and_write(simulation, source_guest)?);
    submit_update(simulation, VolumeUpdate::SetHandoff { gateway: Some(Gateway(0).to_string()) })?;
    submit_update(simulation, VolumeUpdate::CompleteHandoff)?;
    assert!(!connect_and_write(simulation, source_guest)? && !connect_and_write(simulation, destination_guest)?);
    Ok(())
}

pub fn follow_new_primary_without_controllers_after_lost_redirect(seed: u64) -> Outcome {
    let simulation = &mut Simulation::start(SimulationConfig::new(seed))?;
    let (_, client) = start_writer(simulation, 0, GuestKind::Process)?;
    simulation.cut_both_directions(Gateway(0), Controller);
    let rule = simulation.add_rule(RuleAction::Drop, |envelope| {
        matches!(&envelope.message, Message::GuestReply(reply) if matches!(reply.body, GuestReplyBody::Redirect(_)))
    });
    let backup = simulation.list_members(0).into_iter().find(|server| Some(*server) != simulation.find_primary(0));
    simulation.move_primary(backup.expect("the volume has a backup"))?;
    simulation.run_for(SETTLE_DURATION)?;
    simulation.disable_rule(rule);
    assert!(try_write(simulation, client)?);
    Ok(())
}

fn sample_update(random: &mut StdRng, uses_tokens: bool) -> VolumeUpdate {
    let gateway = Gateway(random.random_range(0..2)).to_string();
    match random.random_range(if uses_tokens { 0..8 } else { 0..1 }) {
        0 => VolumeUpdate::Detach { is_forced: uses_tokens && random.random() },
        1 => VolumeUpdate::AttachSingleConnection { gateway, is_forced: random.random_bool(0.8) },
        2..4 => VolumeUpdate::Attach { gateway, is_forced: random.random_bool(0.8), is_token_only: true },
        4..6 => VolumeUpdate::SetHandoff { gateway: Some(gateway) },
        6 => VolumeUpdate::CancelHandoff,
        _ => VolumeUpdate::CompleteHandoff,
    }
}

/// Superseded guests keep running and reconnecting. The first half has only local processes. No command lifts a fence, for which
/// an operator would have to stop the old processes.
pub fn compete_for_volume_under_random_faults(seed: u64) -> Outcome {
    const STEP_COUNT: usize = 1200;
    let random = &mut StdRng::seed_from_u64(seed);
    let simulation =
        &mut Simulation::start(SimulationConfig { gateway_shard_count: 2, ..SimulationConfig::new(seed) })?;
    let (mut guests, mut clients, mut tokens) = (Vec::new(), Vec::<Client>::new(), Vec::new());
    let mut writes = Vec::new();
    for step in 0..STEP_COUNT {
        let gateway = random.random_range(0..2);
        let config = simulation.get_volume_config(0).clone();
        for issued in config.writer.token.into_iter().chain(config.standby_writer.token) {
            if !tokens.contains(&issued.token) {
                tokens.push(issued.token);
                let is_first = issued.gateway_id == tervol_protocol::GatewayId::from_name(&Gateway(0).to_string());
                // Two guests compete for each token.
                let kinds = [GuestKind::LocalToken, GuestKind::TlsToken, GuestKind::OtherTlsToken];
                for build_kind in kinds.choose_multiple(random, 2) {
                    guests.push(simulation.start_guest(usize::from(!is_first), 0, build_kind(issued.token)));
                }
            }
        }
        clients.retain(|client| simulation.is_attached(*client) || simulation.is_attaching(*client));
        match random.random_range(0..100) {
            0..8 => guests.push(simulation.start_guest(gateway, 0, GuestKind::Process)),
            8..20 if guests.len() > 3 => {
                let guest = guests.swap_remove(random.random_range(0..guests.len()));
                simulation.stop_guest(guest);
                clients
                    .extract_if(.., |client| client.guest_id == Some(guest))
                    .for_each(|client| simulation.release_client(client));
            }
            20..24 => restart_gateway(simulation, gateway),
            24..26 => simulation.cut_link(
                Controller,
                Gateway(gateway),
                *[LinkFault::Drop, LinkFault::Stall].choose(random).unwrap(),
            ),
            26..30 => {
                let action = *[RuleAction::Drop, RuleAction::Hold, RuleAction::Copy].choose(random).unwrap();
                let mut random = StdRng::seed_from_u64(random.random());
                simulation.add_rule(action, move |envelope| {
                    let nodes = [envelope.source, envelope.destination];
                    nodes.contains(&Controller) && nodes.contains(&Gateway(gateway)) && random.random()
                });
            }
            30..40 => simulation.heal_network(),
            40..46 => match sample_update(random, step > STEP_COUNT / 2) {
                VolumeUpdate::SetHandoff { .. } if !config.writer.is_token_required() => {}
                update => submit_update(simulation, update)?,
            },
            46..75 => clients.extend(guests.choose(random).map(|guest| simulation.connect_guest(*guest))),
            _ => {
                for client in Vec::from_iter(clients.iter().copied().filter(|client| simulation.is_attached(*client))) {
                    writes.push((client.guest_id, simulation.submit_write(client, get_block_bytes(0))));
                }
            }
        }
        simulation.run_for(SETTLE_DURATION / (1 << random.random_range(0..14)))?;
    }
    simulation.heal_network();
    simulation.run_for(SETTLE_DURATION * 10)?;
    simulation.check_history()?;
    writes.retain(|(_, write)| simulation.get_result(*write) == Some(Ok(())));
    writes.dedup_by_key(|(guest_id, _)| *guest_id);
    assert!(writes.len() >= 5, "only writer_count={} guests have written", writes.len());
    Ok(())
}
