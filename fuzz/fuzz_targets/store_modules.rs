// The modules of the store's tests that both recovery targets use.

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
