//! A frozen copy of the controllers' state machine of directory formats 2 and 5.
//!
//! One controller has a log entry in its snapshot while another replays it, so an entry must always have the effect
//! that it had in the release that wrote it. Never change a type or a rule here, not even to fix a bug.
//! Only the `migration` modules of `tervol-controller` use this crate.

mod api;
mod protocol;
mod state;

pub use api::*;
pub use protocol::*;
pub use state::*;
