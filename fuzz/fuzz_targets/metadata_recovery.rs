//! Recovery from an edited manifest, index log or block table.
#![no_main]
#![allow(dead_code, unused_imports)]

include!("store_modules.rs");

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    fuzz_target::check_input(fuzz_target::METADATA_MAGICS, input);
});
