//! Steps that several scenarios share. They use volume 0; A is its primary, B and C are backups, D is a learner.

use std::ops::Range;
use std::time::Duration;

use tervol_api::BaseSource;
use tervol_protocol::{BLOCK_BYTES, BLOCKS_PER_REGION, ControlRequest, Lsn, Message, PrimaryMessage, SessionId};
use tervol_server::ReplicaSnapshot;
use tervol_sim::{
    Address, Client, CrashKind, Envelope, LinkFault, MessageKind, RuleAction, RuleId, Simulation, SimulationConfig,
    Violation, WriteId,
};

pub const TIMEOUT: Duration = Duration::from_secs(60);
/// Enough for any message exchange, and too short for failure detection.
pub const SETTLE_DURATION: Duration = Duration::from_millis(300);
/// Written at the start: the first block of four regions.
pub const INITIAL_BLOCKS: [u64; 4] = [0, BLOCKS_PER_REGION, 2 * BLOCKS_PER_REGION, 3 * BLOCKS_PER_REGION];

pub type Outcome<Value = ()> = Result<Value, Violation>;

pub fn list_seeds() -> Range<u64> {
    0..std::env::var("TERVOL_SCENARIO_SEEDS").map_or(10, |count| count.parse().expect("the seed count is an integer"))
}

pub fn get_block_bytes(block: u64) -> Range<u64> {
    block * BLOCK_BYTES..(block + 1) * BLOCK_BYTES
}

/// Returns a cluster whose members all hold [`INITIAL_BLOCKS`], a client on gateway 0, and the servers A, B and C.
/// With an even seed a backup sends each base image. With an odd one the primary does, or all members.
pub fn start_cluster(config: SimulationConfig) -> Outcome<(Simulation, Client, [usize; 3])> {
    let base_source =
        [BaseSource::Backup, BaseSource::Primary, BaseSource::Backup, BaseSource::Auto][(config.seed % 4) as usize];
    start_cluster_with_source(config, base_source)
}

pub fn start_cluster_with_source(
    mut config: SimulationConfig,
    base_source: BaseSource,
) -> Outcome<(Simulation, Client, [usize; 3])> {
    config.rebuild_limits.base_source = base_source;
    let mut simulation = Simulation::start(config)?;
    let client = simulation.attach_volume(0, 0, false)?;
    simulation.write_blocks(client, INITIAL_BLOCKS)?;
    simulation.run_for(SETTLE_DURATION)?;
    let primary = simulation.find_primary(0).expect("a healthy volume has a primary");
    let mut members = simulation.list_members(0);
    members.sort_by_key(|server| *server != primary);
    Ok((simulation, client, members.try_into().expect("a healthy volume has three members")))
}

pub fn is_base_chunk_after_first_region(envelope: &Envelope) -> bool {
    matches!(&envelope.message, Message::Primary(fenced) if matches!(
        &fenced.body,
        PrimaryMessage::BaseChunk { versions, .. } if versions.runs[0].first_block >= BLOCKS_PER_REGION
    ))
}

pub fn is_digest_mismatch(envelope: &Envelope) -> bool {
    matches!(&envelope.message, Message::ControlRequest(request) if matches!(
        &**request,
        ControlRequest::SessionEnded { reason, .. } if reason.is_failed_proof()
    ))
}

pub trait Script {
    fn get_replica(&self, server: usize) -> ReplicaSnapshot;
    fn get_last_lsn(&self, server: usize) -> Lsn;
    fn get_count(&self, name: &str) -> u64;
    fn find_session(&self, server: usize) -> Option<SessionId>;
    fn write_block(&mut self, client: Client, block: u64) -> Outcome<WriteId>;
    fn write_blocks(&mut self, client: Client, blocks: impl IntoIterator<Item = u64>) -> Outcome;
    fn read_block(&mut self, client: Client, block: u64) -> Outcome<Vec<WriteId>>;
    fn intercept_kind(&mut self, action: RuleAction, kind: MessageKind) -> RuleId;
    fn drop_appends_to(&mut self, server: usize) -> RuleId;
    fn cut_both_directions(&mut self, first: Address, second: Address);
    /// Restarts gateway 0, so that no pending write is resent and no gateway remembers a saved position.
    fn restart_gateway(&mut self);
    fn wait_for_held_message(&mut self, rule: RuleId) -> Outcome;
    fn wait_for_kind(&mut self, kind: MessageKind) -> Outcome<Envelope>;
    /// Waits until a primary of a later epoch is elected, and returns its server.
    fn wait_for_election(&mut self) -> Outcome<usize>;
    fn wait_for_promotion(&mut self, server: usize) -> Outcome;
    fn move_primary(&mut self, server: usize) -> Outcome;
    /// Destroys the backup `server`, and returns D once its session is admitted and before the session starts.
    fn replace_backup(&mut self, server: usize) -> Outcome<usize>;
    /// Ends the session of `learner` by a connection reset, and waits until the learner has started the next one.
    fn restart_session(&mut self, learner: usize) -> Outcome;
}

impl Script for Simulation {
    fn get_replica(&self, server: usize) -> ReplicaSnapshot {
        self.inspect_replica(server, 0).unwrap_or_else(|| panic!("server={server} runs no replica"))
    }

    fn get_last_lsn(&self, server: usize) -> Lsn {
        self.get_replica(server).last_position.lsn
    }

    fn get_count(&self, name: &str) -> u64 {
        self.collect_statistics().get_count(name)
    }

    fn find_session(&self, server: usize) -> Option<SessionId> {
        self.get_volume_config(0).find_learner(self.find_replica_id(server, 0)?)?.session_id
    }

    fn write_block(&mut self, client: Client, block: u64) -> Outcome<WriteId> {
        self.write_bytes(client, get_block_bytes(block))
    }

    fn write_blocks(&mut self, client: Client, blocks: impl IntoIterator<Item = u64>) -> Outcome {
        blocks.into_iter().try_for_each(|block| self.write_block(client, block).map(drop))
    }

    fn read_block(&mut self, client: Client, block: u64) -> Outcome<Vec<WriteId>> {
        let values = self.read_bytes(client, get_block_bytes(block))?;
        self.check_history().map(|()| values)
    }

    fn intercept_kind(&mut self, action: RuleAction, kind: MessageKind) -> RuleId {
        self.add_rule(action, move |envelope| envelope.get_kind() == kind)
    }

    fn drop_appends_to(&mut self, server: usize) -> RuleId {
        self.add_rule(RuleAction::Drop, move |envelope| {
            envelope.destination == Address::Server(server) && envelope.get_kind() == MessageKind::Append
        })
    }

    fn cut_both_directions(&mut self, first: Address, second: Address) {
        self.cut_link(first, second, LinkFault::Drop);
        self.cut_link(second, first, LinkFault::Drop);
    }

    fn restart_gateway(&mut self) {
        self.crash_gateway(0, CrashKind::Process);
        self.start_gateway(0);
    }

    fn wait_for_held_message(&mut self, rule: RuleId) -> Outcome {
        self.wait_until(TIMEOUT, "a message is held", |simulation| !simulation.get_held_messages(rule).is_empty())
    }

    fn wait_for_kind(&mut self, kind: MessageKind) -> Outcome<Envelope> {
        self.wait_for_message(TIMEOUT, move |envelope| envelope.get_kind() == kind)
    }

    fn wait_for_election(&mut self) -> Outcome<usize> {
        let config = self.get_volume_config(0);
        let previous = (config.epoch, config.primary.is_some());
        self.wait_until(TIMEOUT, "a primary is elected", |simulation| {
            let config = simulation.get_volume_config(0);
            config.primary.is_some() && (config.epoch, true) > previous
        })?;
        Ok(self.find_primary(0).expect("a primary was elected"))
    }

    fn wait_for_promotion(&mut self, server: usize) -> Outcome {
        self.wait_until(TIMEOUT, "the learner is promoted", |simulation| simulation.list_members(0).contains(&server))
    }

    fn move_primary(&mut self, server: usize) -> Outcome {
        assert!(self.request_handover(0, server));
        assert_eq!(self.wait_for_election()?, server);
        Ok(())
    }

    fn replace_backup(&mut self, server: usize) -> Outcome<usize> {
        self.destroy_server(server);
        let find_learner = |simulation: &Self| {
            simulation.list_learners(0).into_iter().find(|learner| simulation.find_session(*learner).is_some())
        };
        self.wait_until(TIMEOUT, "a session is admitted", |simulation| find_learner(simulation).is_some())?;
        Ok(find_learner(self).expect("a session was admitted"))
    }

    fn restart_session(&mut self, learner: usize) -> Outcome {
        let (primary, session) = (self.find_primary(0).expect("a session has a primary"), self.find_session(learner));
        self.reset_connection(Address::Server(primary), Address::Server(learner));
        self.wait_for_kind(MessageKind::RebuildStarted)?;
        assert!(session.is_some() && self.find_session(learner) > session);
        Ok(())
    }
}
