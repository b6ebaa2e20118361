//! Recovery from an edited WAL.
#![no_main]
#![allow(dead_code, unused_imports)]

include!("store_modules.rs");

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    fuzz_target::check_input(fuzz_target::WAL_MAGICS, input);
});
