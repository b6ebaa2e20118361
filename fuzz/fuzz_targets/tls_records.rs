//! The TLS records between nodes.
#![no_main]

libfuzzer_sys::fuzz_target!(|input: &[u8]| tervol_transport::fuzz_target::check_input(input));
