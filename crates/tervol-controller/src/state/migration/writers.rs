//! Conversion of the recorded writers. A local process keeps its right to write, so that its guest reconnects after the upgrade.

use std::collections::BTreeSet;

use tervol_legacy_state as legacy;
use tervol_protocol::{GatewayId, ProcessId, WriterRecord};

use super::convert::Convert;
use crate::state::VolumeRecord;

fn convert_peer(peer: legacy::NbdPeer) -> Option<ProcessId> {
    let legacy::NbdPeer::LocalProcess { kernel_boot_id, namespace_inode, pid, start_id } = peer else { return None };
    Some(ProcessId {
        // An unknown boot ID was the hash of the empty string.
        kernel_boot_id: Some(kernel_boot_id).filter(|boot_id| *boot_id != GatewayId::from_name("").0),
        namespace_inode,
        pid,
        start_ticks: (start_id != 0).then_some(start_id.wrapping_sub(kernel_boot_id)),
        pidfd_inode: None,
    })
}

/// The result has no process unless every writer is a local process.
impl Convert<WriterRecord> for Option<legacy::WriterRecord> {
    fn convert(self) -> WriterRecord {
        let writers = self.into_iter().flat_map(|record| record.writers);
        let processes: Option<BTreeSet<_>> = writers.map(|writer| convert_peer(writer.peer)).collect();
        WriterRecord { processes: processes.into_iter().flatten().collect(), ..WriterRecord::default() }
    }
}

/// Fences each attached gateway that may have had a writer which the converted record lacks: a client without a usable identity, or
/// one that only the gateway's own file has recorded.
///
/// An attachment without an instance is from format 2. That release let every process write, and detached the volumes of running
/// guests when a gateway stopped, so no fence could protect its guests.
pub(super) fn fence_unknown_writers(record: &mut VolumeRecord) {
    let config = &record.config;
    for attachment in config.iter_attachments().filter(|_| record.import_token.is_none()) {
        let has_writer = config.get_writer_record(config.standby == Some(attachment)).has_writer();
        if !has_writer && record.fences.instances.contains_key(&attachment.gateway_id) {
            record.fences.add_fence(attachment.gateway_id);
        }
    }
}

#[cfg(test)]
mod tests {
    use legacy::NbdPeer;
    use tervol_protocol::{Attachment, VolumeConfig};

    use super::*;

    #[test]
    fn keep_local_processes_and_fence_other_writers() {
        let local = NbdPeer::LocalProcess { kernel_boot_id: u64::MAX, namespace_inode: 2, pid: 3, start_id: 3 };
        let process = ProcessId {
            kernel_boot_id: Some(u64::MAX),
            namespace_inode: 2,
            pid: 3,
            start_ticks: Some(4),
            pidfd_inode: None,
        };
        for (peers, expected) in [
            (vec![local, local], vec![process]),
            (vec![local, NbdPeer::Unknown], vec![]),
            (vec![NbdPeer::Host([10, 0, 0, 1].into())], vec![]),
            (vec![NbdPeer::Process { pid: 3, start_id: 0 }], vec![]),
            (vec![NbdPeer::Unrecorded], vec![]),
            (vec![], vec![]),
        ] {
            let writers = peers.iter().map(|&peer| legacy::Writer { peer, lock_token: None }).collect();
            let config = VolumeConfig {
                attachment: Some(Attachment { gateway_id: GatewayId(1), generation: Default::default() }),
                writer: Some(legacy::WriterRecord { writers, boot_id: legacy::BootId(1) }).convert(),
                ..VolumeConfig::new(Default::default(), Default::default(), "db".into(), 0, Vec::new())
            };
            let mut record = VolumeRecord::new(config, 0, Default::default());
            record.fences.instances.insert(GatewayId(1), Default::default());
            fence_unknown_writers(&mut record);
            assert_eq!(record.fences.is_fenced(GatewayId(1)), expected.is_empty(), "peers={peers:?}");
            assert_eq!(record.config.writer.processes, expected);
        }
    }
}
