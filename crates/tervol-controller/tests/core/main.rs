//! The controller's rules, tested on `ControllerCore` with simulated time and scripted servers.

mod activity;
mod admin;
mod controller_recovery;
mod divergence;
mod drains;
mod election;
mod events;
mod failover;
mod fixture;
mod forced_recovery;
mod grants;
mod imports;
mod membership;
mod observation;
mod operations;
mod performance;
mod registration;
mod repair;
mod replay;
mod retention;
mod scale;
mod shards;
mod shared_hosts;
mod snapshot_groups;
mod space;
mod witnesses;
