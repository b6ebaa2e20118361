//! Measures the gateway alone: serves any volume name from servers on other threads, which discard writes and answer
//! reads with zeros. The traffic between them is TLS over loopback TCP.

use std::collections::BTreeMap;
use std::time::Duration;

use tervol_gateway::GatewayOptions;
use tervol_gateway::runtime::{RuntimeConfig, Shards, run};
use tervol_protocol::*;
use tervol_transport::{CertificateAuthority, Identity, Network, NetworkEvent, NetworkOptions, Role};

/// The allocator of the `tervol` binary.
#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const FAILURE_TIMEOUT: Duration = Duration::from_secs(1);
/// Enough that the gateway is the limit.
const SERVER_COUNT: usize = 7;
const USAGE: &str = "usage: null_cluster SOCKET_PATH [SHARD_COUNT]";

fn answer_message(
    message: Message,
    addresses: &[String],
    zeros: &bytes::Bytes,
    configs: &mut BTreeMap<VolumeId, VolumeConfig>,
) -> Option<Message> {
    match message {
        Message::GuestRequest(GuestRequest { volume_id, stream_id, body }) => {
            let body = match body {
                GuestRequestBody::Open { .. } | GuestRequestBody::OpenStandby => GuestReplyBody::Opened,
                GuestRequestBody::Backlog { .. } => return None,
                GuestRequestBody::GetSize { query_id } => GuestReplyBody::Size { query_id, size_bytes: 0 },
                GuestRequestBody::Ping { request_count } => GuestReplyBody::Pong { reply_count: request_count },
                GuestRequestBody::Operation { sequence, operation } => GuestReplyBody::Completed {
                    reply_sequence: sequence,
                    sequence,
                    saved_lsn: Default::default(),
                    result: Ok(build_output(operation, LineageId(volume_id.0), zeros)),
                },
            };
            Some(Message::GuestReply(GuestReply { volume_id, stream_id, body }))
        }
        Message::ControlRequest(request) => {
            let command = match *request {
                ControlRequest::Attach { boot_id, request_id, name, .. } => ControlCommand::AttachResult {
                    boot_id,
                    request_id,
                    result: Ok(configs
                        .entry(VolumeId(request_id))
                        .or_insert_with(|| build_config(request_id, name, addresses))
                        .clone()),
                },
                ControlRequest::UpdateWriter { volume_id, update, .. } => {
                    let config = configs.get_mut(&volume_id)?;
                    config.revision.0 += u64::from(config.apply_writer_update(false, &update));
                    ControlCommand::Volume(config.clone())
                }
                ControlRequest::Detach { volume_id, .. } => ControlCommand::VolumeDeleted {
                    timeline_id: Default::default(),
                    cluster_id: Default::default(),
                    volume_id,
                    revision: Default::default(),
                },
                _ => return None,
            };
            Some(Message::ControlCommand(command.into()))
        }
        _ => None,
    }
}

fn build_output(operation: Operation, lineage_id: LineageId, zeros: &bytes::Bytes) -> OperationOutput {
    match operation {
        Operation::Read { offset, length } => {
            let block_count = (offset % BLOCK_BYTES + length).div_ceil(BLOCK_BYTES) as usize;
            let data = zeros.slice(..block_count * BLOCK_SIZE);
            OperationOutput::Blocks(Payload::new(data, lineage_id, offset - offset % BLOCK_BYTES))
        }
        Operation::GetAllocation { .. } | Operation::GetChanges { .. } => {
            OperationOutput::Allocation(vec![AllocationRun {
                block_count: MAX_RANGE_BYTES / BLOCK_BYTES,
                has_data: false,
            }])
        }
        Operation::Write { .. } | Operation::Trim { .. } => OperationOutput::Saved(Position::default()),
    }
}

fn build_config(volume_index: u64, name: String, addresses: &[String]) -> VolumeConfig {
    let replica_id = ReplicaId(1);
    let server_index = volume_index as usize % addresses.len();
    let server_id = ServerId::from_name(&format!("null-{server_index}"));
    let location = ReplicaLocation { replica_id, server_id, address: addresses[server_index].clone() };
    let members = vec![Member { location, has_vote: true }];
    VolumeConfig {
        revision: Revision(1),
        primary: Some(Primary { replica_id, boot_id: BootId(1) }),
        is_new: false,
        attachment: Some(Attachment { gateway_id: GatewayId::from_name("null"), generation: AttachmentGeneration(1) }),
        ..VolumeConfig::new(Default::default(), VolumeId(volume_index), name, 100 << 30, members)
    }
}

async fn serve_node(mut network: Network, server_addresses: Vec<String>) {
    let zeros = vec![0; MAX_TRANSFER_BYTES as usize].into();
    let mut events = Vec::new();
    let mut configs = BTreeMap::new();
    network.set_leader_term(Some(1));
    loop {
        network.receive_events(&mut events).await;
        for event in events.drain(..) {
            if let NetworkEvent::Message { source, message } = event
                && let Some(reply) = answer_message(message, &server_addresses, &zeros, &mut configs)
            {
                network.send(source, Lane::Foreground, reply);
            }
        }
        network.flush();
    }
}

fn main() -> anyhow::Result<()> {
    let socket_path = std::env::args_os().nth(1).ok_or(anyhow::anyhow!(USAGE))?.into();
    let shard_count = std::env::args().nth(2).map_or(Ok(1), |text| text.parse())?;
    anyhow::ensure!((1..=MAX_GATEWAY_SHARD_COUNT).contains(&shard_count), USAGE);
    let authority = CertificateAuthority::generate()?;
    let start_network = async |name: &str, role, controller_addresses| {
        let credentials = authority.issue_credentials(&Identity::new(name, role), &[])?;
        let listen_address = (role != Role::Gateway).then_some(([127, 0, 0, 1], 0).into());
        let failure_timeout = FAILURE_TIMEOUT;
        let options =
            NetworkOptions { credentials, listen_address, source_ip: None, controller_addresses, failure_timeout };
        let mut network = Network::start(options).await?;
        if role == Role::Server {
            network.set_cluster_id(Default::default());
        }
        anyhow::Ok(network)
    };
    let get_address = |network: &Network| network.get_local_address().expect("the node listens").to_string();

    let mut node_runtimes = Vec::new();
    let mut start_node = |name: &str, role, server_addresses| {
        let runtime = tokio::runtime::Builder::new_multi_thread().worker_threads(1).enable_all().build()?;
        let network = runtime.block_on(start_network(name, role, Vec::new()))?;
        let address = get_address(&network);
        runtime.spawn(serve_node(network, server_addresses));
        node_runtimes.push(runtime);
        anyhow::Ok(address)
    };
    let servers = (0..SERVER_COUNT).map(|index| start_node(&format!("null-{index}"), Role::Server, Vec::new()));
    let server_addresses = servers.collect::<Result<_, _>>()?;
    let controller_address = start_node("null", Role::Controller, server_addresses)?;

    tokio::runtime::Builder::new_current_thread().enable_all().build()?.block_on(async {
        let network = start_network("null", Role::Gateway, vec![controller_address]).await?;
        let options = GatewayOptions {
            name: "null".to_owned(),
            boot_id: BootId(1),
            instance: Default::default(),
            failure_timeout: FAILURE_TIMEOUT,
            batch_interval: Default::default(),
        };
        let config = RuntimeConfig {
            has_volume_metrics: false,
            options,
            socket_path,
            shard_count,
            polling: Default::default(),
            has_group_access: false,
            is_user_isolated: false,
            metrics_address: None,
            request_memory_bytes: 512 << 20,
            tls: None,
            is_tls_closed_by_reload: false,
        };
        let shards = Shards::start(&config).await?;
        Ok(run(config, None, network, shards, async { _ = tokio::signal::ctrl_c().await }).await?)
    })
}
