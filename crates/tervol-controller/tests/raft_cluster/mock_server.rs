//! The least that the controllers need from a server.

use tervol_protocol::{
    BootId, ControlCommand, ControlRequest, DiskId, Heartbeat, Lane, Message, NodeId, Position, Registration,
    SealReport, ServerId, SpaceReport,
};
use tervol_transport::{Network, NetworkEvent};

use crate::cluster::FAILURE_TIMEOUT;

/// Registers, sends heartbeats and answers seals. Each heartbeat fetches the configs.
pub async fn run_mock_server(name: &'static str, mut network: Network) {
    let (boot_id, capacity_bytes, free_bytes) = (BootId(1), 1 << 40, 1 << 40);
    let mut heartbeats = tokio::time::interval(FAILURE_TIMEOUT / 10);
    let mut config_fingerprint = 0;
    loop {
        let (mut events, mut requests) = (Vec::new(), Vec::new());
        tokio::select! {
                   () = network.receive_events(&mut events) => {}
                   _ = heartbeats.tick() => requests.push(ControlRequest::Heartbeat(Heartbeat {
                       boot_id, has_assignments: false, config_fingerprint, wal_positions: 0.into(),
                       space: SpaceReport { capacity_bytes, free_bytes, ..SpaceReport::default() },
                       is_disk_stalled: false, volumes: Vec::new(), unconfirmed_volumes: Vec::new(),
                       verification: None,
        telemetry: None, holdings: Default::default(),
                   })),
               }
        for event in events {
            let NetworkEvent::Message { message: Message::ControlCommand(command), .. } = event else { continue };
            match *command {
                ControlCommand::RegistrationRequired { nonce, .. } => {
                    requests.push(ControlRequest::Register(Registration {
                        nonce,
                        boot_id,
                        name: name.into(),
                        address: format!("{name}:1"),
                        host: name.into(),
                        kernel_boot_id: None,
                        rack: name.into(),
                        disk_id: DiskId(1),
                        boot_generation: 1,
                        recent_boot_ids: Vec::new(),
                        wal_positions: 0.into(),
                        shards: Default::default(),
                        capacity_bytes,
                        free_bytes,
                        pool: Default::default(),
                        zone: Default::default(),
                    }))
                }
                ControlCommand::Assignments { configs, .. } => {
                    config_fingerprint = configs.iter().fold(0, |sum, config| sum ^ config.compute_fingerprint());
                    for config in configs.iter().filter(|config| config.primary.is_none()) {
                        let location =
                            config.iter_locations().find(|location| location.server_id == ServerId::from_name(name));
                        requests.push(ControlRequest::SealReport(SealReport {
                            volume_id: config.volume_id,
                            replica_id: location.unwrap().replica_id,
                            boot_id,
                            epoch: config.epoch,
                            position: Position::default(),
                            is_confirmed: true,
                            is_pinned: false,
                        }));
                    }
                }
                ControlCommand::StorePosition { position, .. } => {
                    requests.push(ControlRequest::PositionStored { boot_id, position })
                }
                _ => {}
            }
        }
        for request in requests {
            network.send(NodeId::Controller, Lane::Foreground, Message::ControlRequest(Box::new(request)));
        }
    }
}
