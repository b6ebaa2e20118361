//! The command-line client and the datasets of `tervol-rig`.

pub mod client;
pub mod dataset;
