//! Tests of the NBD server over a Unix socket, against an in-memory backend.

mod backpressure;
mod closed_clients;
mod handshake;
mod listener;
mod memory_backend;
mod memory_limit;
mod raw_client;
mod real_clients;
mod stopped_clients;
mod superseded_clients;
mod suspension;
mod transmission;
