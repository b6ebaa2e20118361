//! Checks of the client's parsers: no bytes from a server cause a panic, or a result outside the request's range.

use std::ops::Range;

use super::allocation::parse_status;
use super::handshake::{exchange_greetings, negotiate_export, request_tls};
use super::structured::read_data_reply;

/// Of the read whose reply `check_input` parses.
const READ_RANGE: Range<u64> = 16..48;

/// Parses `input` as a handshake, as the reply to a read, and as the payload of a block status chunk.
pub fn check_input(input: &[u8]) {
    let (reader, writer) = (&mut &input[..], &mut std::io::sink());
    if exchange_greetings(reader, writer).is_ok() {
        _ = request_tls(&mut &reader[..], writer);
        _ = negotiate_export(reader, writer, "db", Vec::new());
    }
    if let Ok(data) = read_data_reply(&mut &input[..], 0, READ_RANGE) {
        assert_eq!(data.len() as u64, READ_RANGE.end - READ_RANGE.start);
    }
    for range in [0..1, 4097..1 << 30, 1 << 40..u64::MAX] {
        [false, true].into_iter().for_each(|is_to_end| check_status(input, range.clone(), is_to_end));
    }
}

fn check_status(payload: &[u8], range: Range<u64>, is_to_end: bool) {
    let Ok(status) = parse_status(payload, range.clone(), is_to_end, |state| state & 1 != 0) else { return };
    let bounds = status.data_ranges.iter().flat_map(|data| [data.start, data.end]);
    assert!([range.start].into_iter().chain(bounds).chain([status.range.end, range.end]).is_sorted());
    assert!(status.range.start == range.start && !status.range.is_empty());
}

#[cfg(test)]
mod tests {
    use rand::prelude::*;

    use super::*;

    #[test]
    fn parse_random_replies_to_ascending_ranges_within_the_query() {
        let mut random = SmallRng::seed_from_u64(1);
        for _ in 0..20_000 {
            let generate_byte = |random: &mut SmallRng| if random.random() { 0 } else { random.random::<u8>() };
            let payload = Vec::from_iter((0..random.random_range(0..60)).map(|_| generate_byte(&mut random)));
            let start = random.random::<u64>() >> random.random_range(1..64);
            let range = start..start + 1 + (random.random::<u64>() >> random.random_range(1..64));
            check_status(&payload, range, random.random());
            check_input(&payload);
        }
    }
}
