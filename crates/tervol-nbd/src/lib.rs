//! Tervol nbd.

pub mod client;
