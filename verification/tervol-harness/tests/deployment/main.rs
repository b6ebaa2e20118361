//! What an operator relies on: authentication, rotation, versioned formats and the package.

mod audit;
mod connections;
mod controller_migration;
mod diverged_controllers;
mod enforcement;
mod export_info;
mod false_success;
mod foreign_cluster;
mod leftovers;
mod misread_input;
mod mistakes;
mod nbd_tls;
mod package;
mod refusals;
mod retries;
mod rotation;
mod scripting;
mod services;
mod single_writer;
mod snapshot_issues;
mod stored_data;
mod stored_revocations;
mod support;
mod transfers;
mod unreachable_controllers;
mod versions;
