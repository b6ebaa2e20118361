//! The gateway's only connection to the controller, which all shards use.

use std::sync::Arc;

use tervol_protocol::{ControlCommand, Lane, Message, NodeId};
use tervol_transport::{Network, NetworkEvent};
use tokio::sync::mpsc;

use super::reporter::AttachmentList;
use super::shards::Shards;

/// Exceeds one message for each volume and listing. The shards repeat a message that is lost.
pub(super) const CONTROL_QUEUE_CAPACITY: usize = 8192;

pub(super) async fn relay_messages(
    mut network: Network,
    mut requests: mpsc::Receiver<Message>,
    attachment_lists: mpsc::Sender<AttachmentList>,
    shards: Arc<Shards>,
) {
    let mut events = Vec::new();
    let mut fence_reports = network.watch_fence_reports();
    loop {
        tokio::select! {
            Ok(()) = fence_reports.changed() => {
                for shard in shards.get_all() {
                    shard.update_state(|state| state.core.fence_all_clients(shard.get_time()));
                }
            }
            Some(message) = requests.recv() => network.send(NodeId::Controller, Lane::Control, message),
            () = network.receive_events(&mut events) => {
                for shard in shards.get_all() {
                    shard.update_state(|state| {
                        events.iter().for_each(|event| event.clone().deliver_to(&mut state.core, shard.get_time()));
                    });
                }
                for command in events.drain(..).filter_map(find_command) {
                    match (*command, &shards.ledger) {
                        (ControlCommand::AttachmentList { boot_id, attachments }, _) => {
                            _ = attachment_lists.try_send((boot_id, attachments))
                        }
                        (ControlCommand::LatencyParts(parts), Some(ledger)) => ledger.add_latency_parts(&parts),
                        _ => {}
                    }
                }
            }
        }
    }
}

fn find_command(event: NetworkEvent) -> Option<Box<ControlCommand>> {
    let NetworkEvent::Message { message: Message::ControlCommand(command), .. } = event else { return None };
    Some(command)
}
