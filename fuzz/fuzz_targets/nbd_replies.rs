//! The NBD client's parsers of the handshake, of structured replies and of block status.
#![no_main]

libfuzzer_sys::fuzz_target!(|input: &[u8]| tervol_nbd::client::fuzz_target::check_input(input));
