//! Stops a replaced founder that has founded a second cluster, because it heard nothing of the first one in time.

use openraft::type_config::alias::StoredMembershipOf;
use tervol_protocol::REPLICA_COUNT;

use super::config::RuntimeError;
use super::context::Context;
use super::database::{Change, Database};
use super::enrollment::Barrier;
use super::format::TypeConfig;
use super::members::compute_member_id;

/// The name of the first cluster's leader.
const FIRST_LEADER_KEY: &str = "first_cluster_leader";

/// Returns whether this cluster has never had enough servers for a volume. A server or two prove no new cluster, because they may
/// have lost their directories together with the founder.
pub(super) fn is_cluster_unused(context: &Context) -> bool {
    let core = &context.shared.lock().0.core;
    core.get_state().get_servers().len() < REPLICA_COUNT && core.get_state().get_revision().get_generation() == 0
}

/// `sender` belongs to another founding, and has `membership`. That founding has precedence only if it lists this controller and
/// still commits entries, and if this one is unused.
pub(super) async fn check_other_founding(context: &Context, sender: &str, membership: &StoredMembershipOf<TypeConfig>) {
    let is_unlocked = context.authority_report.borrow().is_some();
    if is_unlocked
        && is_cluster_unused(context)
        && membership.get_node(&context.members.own_id).is_some()
        && let Some(node) = membership.get_node(&compute_member_id(sender))
        && context.peers.query_node::<Barrier>(node, "barrier").await.is_ok()
    {
        context.first_cluster_leader.send_replace(Some(sender.into()));
    }
}

/// Returns once the directory is known to hold a second cluster, and is marked so that it does not start again.
pub(super) async fn wait_for_first_cluster(context: &Context, database: &Database) -> RuntimeError {
    _ = context.first_cluster_leader.subscribe().wait_for(Option::is_some).await;
    let leader = context.first_cluster_leader.borrow().clone().unwrap_or_default();
    match database.write(vec![Change::put_json(FIRST_LEADER_KEY, &leader)]).await {
        Ok(()) => RuntimeError::SecondCluster { leader },
        Err(error) => database.wrap_error(error),
    }
}

pub(super) fn validate_directory(database: &Database) -> Result<(), RuntimeError> {
    let leader = database.read_json(FIRST_LEADER_KEY).map_err(|error| database.wrap_error(error))?;
    leader.map_or(Ok(()), |leader| Err(RuntimeError::SecondCluster { leader }))
}
