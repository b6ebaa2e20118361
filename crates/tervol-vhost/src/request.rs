//! One virtio-blk request: its descriptor chain, its meaning and its answer.
//!
//! No layout of the buffers is assumed: the header is the first 16 readable bytes, and the status the last writable one.

use bytes::{Buf, Bytes};
use tervol_nbd::{Command, MAX_PAYLOAD_BYTES};
use virtio_bindings::virtio_blk::*;
use virtio_queue::desc::split::Descriptor;
use vm_memory::{Bytes as _, GuestAddress, WriteVolatile};

use crate::block_config::{MAX_RANGE_SECTORS, SECTOR_BYTES};
use crate::error::DriverError;
use crate::memory::SharedMemory;
use crate::ring::{MAX_QUEUE_SIZE, RingLayout};

const HEADER_BYTES: u64 = size_of::<virtio_blk_outhdr>() as u64;
const RANGE_BYTES: u64 = size_of::<virtio_blk_discard_write_zeroes>() as u64;
/// The longest valid chain, and the descriptor of its indirect table. The limit also ends a cycle.
const MAX_DESCRIPTOR_COUNT: usize = MAX_QUEUE_SIZE as usize + 1;

/// A status other than `VIRTIO_BLK_S_OK`.
#[derive(Clone, Copy)]
pub(crate) enum Failure {
    Io = VIRTIO_BLK_S_IOERR as isize,
    Unsupported = VIRTIO_BLK_S_UNSUPP as isize,
}

impl From<DriverError> for Failure {
    fn from(_: DriverError) -> Self {
        Self::Io
    }
}

pub(crate) enum Operation {
    /// The data is still in the guest's memory.
    Write {
        offset: u64,
        length: u32,
    },
    GetSerial,
    Command(Command),
}

impl Operation {
    /// Returns the memory that the gateway needs for the data.
    pub fn get_memory_bytes(&self) -> u32 {
        match *self {
            Self::Write { length, .. } | Self::Command(Command::Read { length, .. }) => length,
            _ => 0,
        }
    }
}

struct Segment {
    address: u64,
    length: u64,
}

/// The concatenation of a chain's readable or of its writable segments.
#[derive(Default)]
struct Buffer {
    segments: Vec<Segment>,
    length: u64,
}

impl Buffer {
    /// Calls `visit` with the address and the length of each piece of the range.
    fn visit_range(
        &self,
        mut offset: u64,
        mut length: u64,
        mut visit: impl FnMut(u64, usize) -> Result<(), DriverError>,
    ) -> Result<(), DriverError> {
        for segment in &self.segments {
            let piece_length = segment.length.saturating_sub(offset).min(length);
            if piece_length > 0 {
                visit(segment.address.saturating_add(offset), piece_length as usize)?;
            }
            offset = offset.saturating_sub(segment.length);
            length -= piece_length;
        }
        if length == 0 { Ok(()) } else { Err(DriverError::ShortBuffer { missing_bytes: length }) }
    }

    fn read_range(
        &self,
        memory: &SharedMemory,
        offset: u64,
        length: u64,
        output: &mut impl WriteVolatile,
    ) -> Result<(), DriverError> {
        self.visit_range(offset, length, |address, length| {
            Ok(memory.get_guest_memory().write_all_volatile_to(GuestAddress(address), output, length)?)
        })
    }

    fn read_array<const N: usize>(&self, memory: &SharedMemory, offset: u64) -> Result<[u8; N], DriverError> {
        let mut bytes = [0; N];
        self.read_range(memory, offset, N as u64, &mut bytes.as_mut_slice())?;
        Ok(bytes)
    }

    fn write_bytes(&self, memory: &SharedMemory, offset: u64, mut data: &[u8]) -> Result<(), DriverError> {
        self.visit_range(offset, data.len() as u64, |address, length| {
            memory.write_bytes(address, data.split_off(..length).expect("the pieces add up to the data"))
        })
    }
}

pub(crate) struct Request {
    head_index: u16,
    readable: Buffer,
    /// Not empty.
    writable: Buffer,
}

impl Request {
    /// `virtio_queue::DescriptorChain` cannot start at a recovered head, and ends a broken chain without an error.
    pub fn read_chain(memory: &SharedMemory, layout: RingLayout, head_index: u16) -> Result<Self, DriverError> {
        let mut request = Self { head_index, readable: Buffer::default(), writable: Buffer::default() };
        let mut table_address = layout.descriptor_address;
        let mut descriptor_count = u32::from(layout.size);
        let mut descriptor_index = head_index;
        for _ in 0..MAX_DESCRIPTOR_COUNT {
            if u32::from(descriptor_index) >= descriptor_count {
                return Err(DriverError::InvalidDescriptorIndex { descriptor_index, descriptor_count });
            }
            let address = table_address.saturating_add(u64::from(descriptor_index) * size_of::<Descriptor>() as u64);
            let descriptor: Descriptor = memory.get_guest_memory().read_obj(GuestAddress(address))?;
            if descriptor.refers_to_indirect_table() {
                table_address = descriptor.addr().0;
                descriptor_count = descriptor.len() / size_of::<Descriptor>() as u32;
                descriptor_index = 0;
                continue;
            }
            let buffer = if descriptor.is_write_only() { &mut request.writable } else { &mut request.readable };
            buffer.segments.push(Segment { address: descriptor.addr().0, length: descriptor.len().into() });
            buffer.length += u64::from(descriptor.len());
            if !descriptor.has_next() {
                let has_status = request.writable.length > 0;
                return has_status.then_some(request).ok_or(DriverError::MissingStatus { head_index });
            }
            descriptor_index = descriptor.next();
        }
        Err(DriverError::ChainTooLong { head_index, max_descriptor_count: MAX_DESCRIPTOR_COUNT })
    }

    pub fn get_head_index(&self) -> u16 {
        self.head_index
    }

    /// The export checks the range against its size, which may grow.
    pub fn parse_operation(&self, memory: &SharedMemory, is_read_only: bool) -> Result<Operation, Failure> {
        let mut header = &self.readable.read_array::<{ HEADER_BYTES as usize }>(memory, 0)?[..];
        let request_type = header.get_u32_le();
        header.advance(size_of::<u32>());
        let offset = convert_sectors(header.get_u64_le());
        match request_type {
            VIRTIO_BLK_T_IN => {
                let length = check_transfer_length(self.writable.length - 1)?;
                Ok(Operation::Command(Command::Read { offset: offset?, length }))
            }
            VIRTIO_BLK_T_OUT | VIRTIO_BLK_T_DISCARD | VIRTIO_BLK_T_WRITE_ZEROES if is_read_only => Err(Failure::Io),
            VIRTIO_BLK_T_OUT => {
                let length = check_transfer_length(self.readable.length - HEADER_BYTES)?;
                Ok(Operation::Write { offset: offset?, length })
            }
            VIRTIO_BLK_T_DISCARD | VIRTIO_BLK_T_WRITE_ZEROES => {
                self.parse_range_command(memory, request_type).map(Operation::Command)
            }
            VIRTIO_BLK_T_FLUSH => Ok(Operation::Command(Command::Flush)),
            VIRTIO_BLK_T_GET_ID => Ok(Operation::GetSerial),
            _ => Err(Failure::Unsupported),
        }
    }

    fn parse_range_command(&self, memory: &SharedMemory, request_type: u32) -> Result<Command, Failure> {
        let mut range = &self.readable.read_array::<{ RANGE_BYTES as usize }>(memory, HEADER_BYTES)?[..];
        let offset = convert_sectors(range.get_u64_le())?;
        let sector_count = range.get_u32_le();
        if sector_count > MAX_RANGE_SECTORS || self.readable.length != HEADER_BYTES + RANGE_BYTES {
            return Err(Failure::Io);
        }
        let length = sector_count * SECTOR_BYTES as u32;
        match (request_type, range.get_u32_le()) {
            (VIRTIO_BLK_T_DISCARD, 0) | (VIRTIO_BLK_T_WRITE_ZEROES, VIRTIO_BLK_WRITE_ZEROES_FLAG_UNMAP) => {
                Ok(Command::Trim { offset, length })
            }
            (VIRTIO_BLK_T_WRITE_ZEROES, 0) => Ok(Command::WriteZeros { offset, length }),
            _ => Err(Failure::Unsupported),
        }
    }

    /// Returns a copy, because the guest may change its buffer after the checksums are computed.
    pub fn copy_write_data(&self, memory: &SharedMemory, length: u32) -> Result<Bytes, Failure> {
        let mut data = Vec::with_capacity(length as usize);
        self.readable.read_range(memory, HEADER_BYTES, length.into(), &mut data)?;
        Ok(data.into())
    }

    /// Writes the data and the status. Returns the length for the used ring.
    pub fn write_answer(&self, memory: &SharedMemory, result: Result<&[Bytes], Failure>) -> Result<u32, DriverError> {
        let status_offset = self.writable.length - 1;
        let write_segment = |offset, data: &Bytes| {
            let data = &data[..data.len().min((status_offset - offset) as usize)];
            self.writable.write_bytes(memory, offset, data)?;
            Ok(offset + data.len() as u64)
        };
        let result = result.and_then(|segments| segments.iter().try_fold(0, write_segment));
        let status = result.map_or_else(|failure| failure as u8, |_| VIRTIO_BLK_S_OK as u8);
        self.writable.write_bytes(memory, status_offset, &[status])?;
        // The length may cover only a prefix that was written without a gap.
        let data_bytes = result.unwrap_or(0);
        Ok(data_bytes as u32 + u32::from(data_bytes == status_offset))
    }
}

fn convert_sectors(sector_count: u64) -> Result<u64, Failure> {
    sector_count.checked_mul(SECTOR_BYTES).ok_or(Failure::Io)
}

fn check_transfer_length(length: u64) -> Result<u32, Failure> {
    let is_valid = length.is_multiple_of(SECTOR_BYTES) && length <= MAX_PAYLOAD_BYTES.into();
    is_valid.then_some(length as u32).ok_or(Failure::Io)
}
