//! A server that receives messages with arbitrary values.
#![no_main]

#[path = "../../crates/tervol-server/tests/messages/fuzz_target.rs"]
mod fuzz_target;
#[path = "../../crates/tervol-server/tests/messages/generator.rs"]
mod generator;

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    fuzz_target::check_input(input);
});
