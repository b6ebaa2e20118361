//! The layout of a certificate's serial number, which orders the credentials of one holder.

use std::time::SystemTime;

/// Holds the microseconds until 2255. Linux refuses to set its clock beyond 2232.
const TIME_BIT_COUNT: u32 = 53;
const MAX_MICROSECONDS: u64 = (1 << TIME_BIT_COUNT) - 1;

/// The fields of a serial number, in the order of their significance.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct SerialFields {
    /// Only the controllers start a generation, for a revocation or a replacement, so no clock can reach the next one.
    pub generation: u16,
    /// The issuer's clock, in microseconds since 1970.
    pub issued_at_microseconds: u64,
}

impl SerialFields {
    pub fn decode_serial(serial: u64) -> Self {
        Self { generation: (serial >> TIME_BIT_COUNT) as u16, issued_at_microseconds: serial & MAX_MICROSECONDS }
    }

    /// Returns `u64::MAX`, which is above every issued serial, if `generation` exceeds its 11 bits.
    pub fn encode_serial(self) -> u64 {
        u64::from(self.generation).saturating_mul(1 << TIME_BIT_COUNT)
            | self.issued_at_microseconds.min(MAX_MICROSECONDS)
    }
}

/// Returns the serial number of credentials of generation 0 that are issued now.
pub fn get_current_serial() -> u64 {
    let issued_at_microseconds = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_micros() as u64;
    SerialFields { generation: 0, issued_at_microseconds }.encode_serial()
}

/// Returns the first serial of the generation after that of `serial`.
pub fn compute_generation_end(serial: u64) -> u64 {
    (serial | MAX_MICROSECONDS).saturating_add(1)
}

/// Returns a serial above `previous_serial`, with the time of `proposed_serial` unless the clock was set back.
pub(super) fn compute_next_serial(previous_serial: u64, proposed_serial: u64) -> u64 {
    let generation = SerialFields::decode_serial(previous_serial.max(proposed_serial)).generation;
    let fields = SerialFields { generation, ..SerialFields::decode_serial(proposed_serial) };
    fields.encode_serial().max(previous_serial.saturating_add(1))
}

#[cfg(test)]
mod tests {
    use super::*;

    const MAX_GENERATION: u16 = (u64::MAX >> TIME_BIT_COUNT) as u16;

    fn encode_serial(generation: u16, issued_at_microseconds: u64) -> u64 {
        SerialFields { generation, issued_at_microseconds }.encode_serial()
    }

    #[test]
    fn keep_every_clock_value_within_its_generation() {
        for generation in [0, 1, MAX_GENERATION - 1] {
            for microseconds in [0, get_current_serial(), u64::MAX] {
                let serial = encode_serial(generation, microseconds);
                assert_eq!(compute_generation_end(serial), encode_serial(generation + 1, 0));
            }
        }
        assert_eq!(compute_generation_end(encode_serial(MAX_GENERATION, 5)), u64::MAX);
    }

    #[test]
    fn increase_serial_whatever_the_clock() {
        assert_eq!(compute_next_serial(encode_serial(2, 10), encode_serial(0, 20)), encode_serial(2, 20));
        assert_eq!(compute_next_serial(encode_serial(2, 30), encode_serial(0, 20)), encode_serial(2, 31));
        assert_eq!(compute_next_serial(encode_serial(2, 30), encode_serial(3, 20)), encode_serial(3, 20));
    }
}
