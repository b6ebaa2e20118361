//! The programs that users run on a volume, each through the death of the primary and the rebuild that follows.

mod block_devices;
mod encryption;
mod failover;
mod libvirt;
mod linux_guest;
mod migration;
mod nbd_tools;
mod postgres;
