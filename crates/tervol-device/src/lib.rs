//! Exports as block devices of the kernel's NBD driver.
//!
//! The kernel talks to the gateway directly, and stores each device's URI. No process therefore has any state to lose:
//! [`run_mapper`] only supplies a new socket when one has failed.

mod device;
mod growth;
mod mapper;
mod mount_table;
mod netlink;
mod shutdown;
mod socket_peer;

pub use self::device::{Device, is_device_connected};
pub use self::mapper::{EndedTokenPolicy, is_mapper_running, is_token_ended, run_mapper};
pub use self::mount_table::{MountEntry, read_mount_table};
pub use self::netlink::Driver;
pub use self::shutdown::remove_all_devices;
