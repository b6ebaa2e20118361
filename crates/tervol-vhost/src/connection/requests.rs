//! The frontend's requests, which configure the device.

use tervol_nbd::Export;
use vhost::vhost_user::VhostUserProtocolFeatures as ProtocolFeatures;
use vhost::vhost_user::message::{
    FrontendReq, VhostUserConfig, VhostUserLog, VhostUserMemory, VhostUserMemoryRegion, VhostUserU64,
    VhostUserVirtioFeatures, VhostUserVringAddr, VhostUserVringState,
};
use vm_memory::ByteValued;

use super::Connection;
use crate::ConnectionError;
use crate::block_config::{MAX_QUEUE_COUNT, encode_config, get_features};
use crate::channel::Header;
use crate::error::DriverError;
use crate::memory::{MAX_REGION_COUNT, RegionLayout};
use crate::queue::Queue;
use crate::ring::MAX_QUEUE_SIZE;

const PROTOCOL_FEATURES: ProtocolFeatures = ProtocolFeatures::MQ
    .union(ProtocolFeatures::LOG_SHMFD)
    .union(ProtocolFeatures::REPLY_ACK)
    .union(ProtocolFeatures::BACKEND_REQ)
    .union(ProtocolFeatures::CONFIG)
    .union(ProtocolFeatures::CONFIGURE_MEM_SLOTS);

/// Of the first region in a request, after the count or the padding.
const REGION_OFFSET: usize = size_of::<VhostUserMemory>();

pub(super) enum Outcome {
    Done,
    Reply(Vec<u8>),
    /// The request must be handled again after a completion.
    Waiting,
}

impl Outcome {
    fn from_number(value: u64) -> Self {
        Self::Reply(value.to_ne_bytes().into())
    }
}

impl<E: Export> Connection<E> {
    pub(super) fn handle_request(&mut self, header: Header) -> Result<Outcome, ConnectionError> {
        match header.request {
            FrontendReq::GET_FEATURES => Ok(Outcome::from_number(get_features(self.get_export().is_read_only()))),
            FrontendReq::GET_PROTOCOL_FEATURES => Ok(Outcome::from_number(PROTOCOL_FEATURES.bits())),
            FrontendReq::GET_QUEUE_NUM => Ok(Outcome::from_number(MAX_QUEUE_COUNT.into())),
            FrontendReq::GET_MAX_MEM_SLOTS => Ok(Outcome::from_number(MAX_REGION_COUNT as u64)),
            FrontendReq::GET_CONFIG => self.read_config(header),
            FrontendReq::GET_VRING_BASE => self.stop_queue(header),
            FrontendReq::SET_LOG_BASE => self.set_log(header),
            FrontendReq::SET_MEM_TABLE | FrontendReq::ADD_MEM_REG | FrontendReq::REM_MEM_REG => {
                self.change_regions(header).map(|()| Outcome::Done)
            }
            _ => self.apply_setting(header).map(|()| Outcome::Done),
        }
    }

    fn apply_setting(&mut self, header: Header) -> Result<(), ConnectionError> {
        match header.request {
            FrontendReq::SET_FEATURES => {
                self.features = self.parse_number(header)?;
                self.memory.set_logging(self.features & VhostUserVirtioFeatures::LOG_ALL.bits() != 0);
            }
            FrontendReq::SET_BACKEND_REQ_FD => self.notification_socket = Some(self.channel.take_descriptor(header)?),
            FrontendReq::SET_VRING_NUM => {
                let VhostUserVringState { index, num: queue_size } = self.channel.parse_body(header, 0)?;
                if !queue_size.is_power_of_two() || queue_size > MAX_QUEUE_SIZE.into() {
                    return Err(ConnectionError::InvalidQueueSize { queue_size, max_queue_size: MAX_QUEUE_SIZE });
                }
                open_queue(&mut self.queues, index)?.settings.layout.size = queue_size as u16;
            }
            FrontendReq::SET_VRING_ADDR => {
                let addresses: VhostUserVringAddr = self.channel.parse_body(header, 0)?;
                let layout = &mut open_queue(&mut self.queues, addresses.index)?.settings.layout;
                layout.descriptor_address = self.memory.translate_address(addresses.descriptor)?;
                layout.available_address = self.memory.translate_address(addresses.available)?;
                layout.used_address = self.memory.translate_address(addresses.used)?;
            }
            FrontendReq::SET_VRING_ENABLE => {
                let VhostUserVringState { index, num: is_enabled } = self.channel.parse_body(header, 0)?;
                open_queue(&mut self.queues, index)?.settings.is_disabled = is_enabled == 0;
            }
            FrontendReq::SET_VRING_KICK => {
                let queue_index = self.parse_number(header)? as u8;
                let kick = self.channel.take_descriptor(header)?;
                let has_event_index = self.has_event_index();
                open_queue(&mut self.queues, queue_index.into())?.set_kick(kick, has_event_index, &self.memory)?;
            }
            FrontendReq::SET_VRING_CALL => {
                let queue_index = self.parse_number(header)? as u8;
                // A frontend that polls passes none.
                let call = self.channel.take_descriptor(header).ok();
                open_queue(&mut self.queues, queue_index.into())?.set_call(call)?;
            }
            // A ring continues from its own indexes, which the frontend does not know after a crash.
            FrontendReq::SET_VRING_BASE => {}
            // Only `wce` is writable, and writes are durable in either mode.
            FrontendReq::SET_CONFIG => {}
            FrontendReq::SET_OWNER
            | FrontendReq::RESET_OWNER
            | FrontendReq::SET_PROTOCOL_FEATURES
            | FrontendReq::SET_VRING_ERR
            | FrontendReq::SET_LOG_FD => {}
            request => return Err(ConnectionError::UnsupportedRequest { request }),
        }
        Ok(())
    }

    fn parse_number(&self, header: Header) -> Result<u64, ConnectionError> {
        Ok(self.channel.parse_body::<VhostUserU64>(header, 0)?.value)
    }

    /// Fields of later virtio versions read as zeros.
    fn read_config(&mut self, header: Header) -> Result<Outcome, ConnectionError> {
        let range: VhostUserConfig = self.channel.parse_body(header, 0)?;
        let size_bytes = self.get_export().get_current_size_bytes();
        self.reported_size_bytes = Some(size_bytes);
        let config = encode_config(size_bytes).into_iter().chain(std::iter::repeat(0));
        let bytes = config.skip(range.offset as usize).take(range.size as usize);
        Ok(Outcome::Reply(range.as_slice().iter().copied().chain(bytes).collect()))
    }

    /// The frontend migrates or resets the guest after the reply, so no request may remain.
    fn stop_queue(&mut self, header: Header) -> Result<Outcome, ConnectionError> {
        let VhostUserVringState { index, .. } = self.channel.parse_body(header, 0)?;
        match open_queue(&mut self.queues, index)?.try_stop() {
            Some(next_index) => {
                Ok(Outcome::Reply(VhostUserVringState::new(index, next_index.into()).as_slice().into()))
            }
            None if self.are_queues_mapped => Ok(Outcome::Waiting),
            None => Err(DriverError::from(virtio_queue::Error::FindMemoryRegion).into()),
        }
    }

    fn set_log(&mut self, header: Header) -> Result<Outcome, ConnectionError> {
        let log: VhostUserLog = self.channel.parse_body(header, 0)?;
        let layout =
            RegionLayout { size_bytes: log.mmap_size, file_offset: log.mmap_offset, ..RegionLayout::default() };
        self.memory.set_log(layout, self.channel.take_descriptor(header)?)?;
        Ok(Outcome::Reply(log.as_slice().into()))
    }

    fn change_regions(&mut self, header: Header) -> Result<(), ConnectionError> {
        let added_count = match header.request {
            FrontendReq::SET_MEM_TABLE => {
                self.memory.remove_regions(|_| true);
                self.channel.parse_body::<VhostUserMemory>(header, 0)?.num_regions as usize
            }
            FrontendReq::REM_MEM_REG => {
                let guest_address = self.parse_region(header, 0)?.guest_address;
                self.memory.remove_regions(|layout| layout.guest_address == guest_address);
                0
            }
            _ => 1,
        };
        for region_index in 0..added_count {
            self.memory.add_region(self.parse_region(header, region_index)?, self.channel.take_descriptor(header)?)?;
        }
        self.are_queues_mapped = self.queues.iter().all(|queue| queue.is_mapped(&self.memory));
        Ok(())
    }

    fn parse_region(&self, header: Header, region_index: usize) -> Result<RegionLayout, ConnectionError> {
        let offset = REGION_OFFSET + region_index * size_of::<VhostUserMemoryRegion>();
        let region: VhostUserMemoryRegion = self.channel.parse_body(header, offset)?;
        Ok(RegionLayout {
            guest_address: region.guest_phys_addr,
            size_bytes: region.memory_size,
            frontend_address: region.user_addr,
            file_offset: region.mmap_offset,
        })
    }
}

/// Creates the queue if it does not exist.
fn open_queue(queues: &mut Vec<Queue>, queue_index: u32) -> Result<&mut Queue, ConnectionError> {
    if queue_index >= MAX_QUEUE_COUNT.into() {
        return Err(ConnectionError::InvalidQueueIndex { queue_index, max_queue_count: MAX_QUEUE_COUNT });
    }
    queues.resize_with(queues.len().max(queue_index as usize + 1), Queue::default);
    Ok(&mut queues[queue_index as usize])
}
