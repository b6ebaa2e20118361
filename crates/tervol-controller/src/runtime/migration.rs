//! Opens the directories of controller formats 2 and 5.
//!
//! A controller cannot tell which of its entries are committed, and its peers have other snapshot indexes. So the start
//! converts only the containers: the legacy entries keep their log IDs, and Raft replicates or truncates them like any
//! other. They apply to the frozen state machine, whose state is converted at the first entry of the current format.

mod directory;
mod replay;
#[cfg(test)]
mod tests;

pub(super) use self::directory::migrate_directory;
pub(super) use self::replay::{ReplayedState, replay_log};
