//! Unusual and invalid NBD traffic on a gateway whose other connection is under load.

use std::io::{ErrorKind, Read, Write};
use std::os::unix::net::UnixStream;

use anyhow::Result;

use crate::scenario::*;

const GIB: u64 = 1 << 30;
const SIZE_BYTES: u64 = 8 * GIB;
const MAX_PAYLOAD_BYTES: u32 = 32 << 20;
const FLAG_FIXED_NEWSTYLE: u32 = 1;
const FLAG_NO_ZEROES: u32 = 2;
const OPTION_EXPORT_NAME: u32 = 1;
const OPTION_GO: u32 = 7;
const REPLY_ERROR_UNSUPPORTED: u32 = (1 << 31) + 1;
const REPLY_ERROR_TOO_BIG: u32 = (1 << 31) + 9;
const READ: u32 = 0;
const WRITE: u32 = 1;
const TRIM: u32 = 4;
const WRITE_ZEROES: u32 = 6;
const EINVAL: u32 = 22;
const ENOSPC: u32 = 28;

struct RawClient(UnixStream);

impl RawClient {
    fn connect(scenario: &Scenario, flags: u32) -> Result<Self> {
        let (_, socket_path) = scenario.volume.uri.split_once("socket=").expect("the URI names a Unix socket");
        let mut client = Self(UnixStream::connect(socket_path)?);
        client.0.set_read_timeout(Some(TIMEOUT))?;
        assert!(client.receive_bytes(18)?.starts_with(b"NBDMAGICIHAVEOPT"));
        client.0.write_all(&flags.to_be_bytes())?;
        Ok(client)
    }

    fn open(scenario: &Scenario) -> Result<Self> {
        let mut client = Self::connect(scenario, FLAG_FIXED_NEWSTYLE | FLAG_NO_ZEROES)?;
        client.select_export(0).map(|()| client)
    }

    fn receive_bytes(&mut self, length: usize) -> Result<Vec<u8>> {
        let mut data = vec![0; length];
        Ok(self.0.read_exact(&mut data).map(|()| data)?)
    }

    fn receive_words<const COUNT: usize>(&mut self) -> Result<[u32; COUNT]> {
        let bytes = self.receive_bytes(4 * COUNT)?;
        Ok(std::array::from_fn(|index| u32::from_be_bytes(bytes.as_chunks().0[index])))
    }

    fn send_option(&mut self, option: u32, data: &[u8]) -> Result<()> {
        Ok(self
            .0
            .write_all(&[b"IHAVEOPT", &option.to_be_bytes()[..], &(data.len() as u32).to_be_bytes(), data].concat())?)
    }

    /// Returns the type of the one reply.
    fn exchange_option(&mut self, option: u32, data: &[u8]) -> Result<u32> {
        self.send_option(option, data)?;
        let [.., reply_type, length] = self.receive_words::<5>()?;
        self.receive_bytes(length as usize).map(|_| reply_type)
    }

    fn select_export(&mut self, padding_size: usize) -> Result<()> {
        self.send_option(OPTION_EXPORT_NAME, VOLUME.as_bytes())?;
        let reply = self.receive_bytes(10 + padding_size)?;
        assert_eq!((&reply[..8], &reply[10..]), (&SIZE_BYTES.to_be_bytes()[..], &vec![0; padding_size][..]));
        Ok(())
    }

    /// Returns the error code. A write's payload is bytes of 0xee.
    fn execute_command(&mut self, command: u32, offset: u64, length: u32) -> Result<u32> {
        self.0.write_all(&encode_request(command, offset, length))?;
        if command == WRITE {
            std::io::copy(&mut std::io::repeat(0xee).take(length.into()), &mut self.0)?;
        }
        let [magic, error_code, ..] = self.receive_words::<4>()?;
        assert_eq!(magic, 0x6744_6698);
        self.receive_bytes(if (command, error_code) == (READ, 0) { length as usize } else { 0 }).map(|_| error_code)
    }

    fn check_closed(mut self) {
        let result = self.0.read(&mut [0]).map_err(|error| error.kind());
        assert!(matches!(result, Ok(0) | Err(ErrorKind::ConnectionReset)), "result={result:?}");
    }
}

fn encode_request(command: u32, offset: u64, length: u32) -> Vec<u8> {
    [&0x2560_9513_u32.to_be_bytes()[..], &command.to_be_bytes(), &[0; 8], &offset.to_be_bytes(), &length.to_be_bytes()]
        .concat()
}

fn start_scenario() -> Result<Scenario> {
    Scenario::start(Setup { checked_bytes: 16 * MIB, extra_bytes: SIZE_BYTES - 16 * MIB, ..Setup::default() })
}

#[test]
fn answer_edge_cases_as_the_protocol_specifies() -> Result<()> {
    let mut scenario = start_scenario()?;
    for (flags, padding_size) in [(0, 124), (FLAG_FIXED_NEWSTYLE, 124), (FLAG_FIXED_NEWSTYLE | FLAG_NO_ZEROES, 0)] {
        let mut client = RawClient::connect(&scenario, flags)?;
        client.select_export(padding_size)?;
        assert_eq!(client.execute_command(READ, 0, 512)?, 0);
    }
    let mut client = RawClient::connect(&scenario, FLAG_FIXED_NEWSTYLE)?;
    client.send_option(OPTION_EXPORT_NAME, b"missing")?;
    client.check_closed();

    let mut client = RawClient::connect(&scenario, FLAG_FIXED_NEWSTYLE)?;
    assert_eq!(client.exchange_option(999, b"unknown")?, REPLY_ERROR_UNSUPPORTED);
    assert_eq!(client.exchange_option(OPTION_GO, &vec![0; MIB as usize])?, REPLY_ERROR_TOO_BIG);
    client.select_export(124)?;
    let cases = [
        (99, 0, 512, EINVAL),
        (READ, SIZE_BYTES - 511, 512, EINVAL),
        (READ, u64::MAX, 2, EINVAL),
        (READ, 0, MAX_PAYLOAD_BYTES + 1, EINVAL),
        (WRITE, SIZE_BYTES - 511, 512, ENOSPC),
        (WRITE, 0, MAX_PAYLOAD_BYTES + 1, EINVAL),
        (WRITE_ZEROES, SIZE_BYTES, 1, ENOSPC),
        (TRIM, SIZE_BYTES - 1, 2, EINVAL),
        (READ, SIZE_BYTES - 1, 1, 0),
    ];
    for case @ (command, offset, length, expected_code) in cases {
        assert_eq!(client.execute_command(command, offset, length)?, expected_code, "case={case:?}");
    }
    scenario.expect_extent(SIZE_BYTES - 4096, vec![0; 4096]);

    // A 32-bit offset would alias the first write to the checked part. The trim ends inside two of the extents.
    scenario.write_extent(4 * GIB + 513, generate_data(1, 10_000))?;
    let (trim_offset, trim_length) = (4 * GIB + MIB + 100, 3 * GIB);
    for (offset, trimmed_range) in
        [(trim_offset - 5000, 5000..10_000), (6 * GIB, 0..10_000), (trim_offset + trim_length - 5000, 0..5000)]
    {
        let mut data = generate_data(offset, 10_000);
        scenario.write_extent(offset, data.clone())?;
        data[trimmed_range].fill(0);
        scenario.expect_extent(offset, data);
    }
    assert_eq!(client.execute_command(TRIM, trim_offset, trim_length as u32)?, 0);
    client.0.write_all(&[0xff; 28])?;
    client.check_closed();
    scenario.finish()
}

#[test]
fn bound_memory_of_oversized_truncated_and_unread_requests() -> Result<()> {
    let scenario = start_scenario()?;
    let initial_bytes = scenario.measure_resources(GATEWAY)?.resident_bytes;
    // None of these writes may take effect in the checked part.
    assert_eq!(RawClient::open(&scenario)?.execute_command(WRITE, 0, 1 << 30)?, EINVAL);
    let mut clients = Vec::new();
    for (length, sent_size) in [(u32::MAX, 1 << 20), (4096, 28 + 4095), (4096, 10)].repeat(10) {
        let mut request = encode_request(WRITE, 0, length);
        request.resize(sent_size, 0xee);
        let mut client = RawClient::open(&scenario)?;
        client.0.write_all(&request)?;
        clients.push(client);
    }
    // 4 GiB of replies that the client never reads.
    let mut client = RawClient::open(&scenario)?;
    client.0.write_all(&encode_request(READ, 0, 8 << 20).repeat(512))?;
    clients.push(client);

    for _ in 0..10 {
        scenario.wait_for_progress()?;
        let grown_bytes = scenario.measure_resources(GATEWAY)?.resident_bytes.saturating_sub(initial_bytes);
        assert!(grown_bytes < 256 * MIB, "grown_bytes={grown_bytes}");
    }
    drop(clients);
    scenario.finish()
}
