//! The NBD handshake and request parsers. The first byte selects the fragment size.
#![no_main]

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    if let Some((fragment_bytes, input)) = input.split_first() {
        tervol_nbd::fuzz_target::check_input(input, usize::from(*fragment_bytes) + 1);
    }
});
