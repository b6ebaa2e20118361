//! Recovery from an edited WAL.
#![no_main]
#![allow(dead_code, unused_imports)]

#[path = "../../crates/tervol-storage/tests/store/corruption.rs"]
mod corruption;
#[path = "../../crates/tervol-storage/tests/store/crash_property.rs"]
mod crash_property;
#[path = "../../crates/tervol-storage/tests/store/driver.rs"]
mod driver;
#[path = "../../crates/tervol-storage/tests/store/fuzz_target.rs"]
mod fuzz_target;
#[path = "../../crates/tervol-storage/tests/store/model.rs"]
mod model;

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    fuzz_target::check_input(fuzz_target::WAL_MAGICS, input);
});
