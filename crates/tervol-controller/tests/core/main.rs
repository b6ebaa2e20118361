//! The controller's rules, tested on `ControllerCore` with simulated time and scripted servers.

mod admin;
mod election;
mod failover;
mod fixture;
mod grants;
mod membership;
mod observation;
mod operations;
mod registration;
mod repair;
mod replay;
mod scale;
