//! Tests of the gateway against a mock controller and a mock primary.

mod attachments;
mod failover;
mod handoffs;
mod lost_messages;
mod mock_cluster;
mod random_faults;
mod requests;
mod runtime;
mod scenario;
mod tokens;
mod writers;
