//! The errors that stop a server.

use tervol_protocol::ShardKey;
use tervol_storage::{DataDirectory, StoreError};

#[derive(Debug, thiserror::Error)]
pub enum ServerError {
    #[error("cannot open the data directory: {0}")]
    Open(StoreError),
    #[error("the disk failed: {0}")]
    Disk(StoreError),
    #[error(
        "name={name} has replicas on another disk, at address={address} on host={host}: issue credentials with a new \
         name. If that server is gone, run `tervol server remove {name}` or wait for the replacement delay"
    )]
    NameInUse { name: String, address: String, host: String },
    #[error(
        "name={name} already runs from a copy of this data directory, at address={address} on host={host}: give one of \
         the two an empty directory and credentials with a new name. If that server has just stopped, start this one again \
         after ten failure timeouts"
    )]
    CopiedDirectory { name: String, address: String, host: String },
    #[error("the controllers refuse the pool or zone of this server: {reason}")]
    PlacementRefused { reason: String },
    #[error(
        "shards={shards:?} both have replicas with shard_key={key}, so the data directory mixes files of different \
         times: restore all of its files from one copy, or empty it"
    )]
    DuplicateShardKey { key: ShardKey, shards: [usize; 2] },
}

impl ServerError {
    /// Names `shard` if the error concerns its files.
    pub(crate) fn format_message(&self, shard: usize) -> String {
        match self {
            Self::Open(_) | Self::Disk(_) => {
                format!("{}: {self}", DataDirectory::describe_shard(shard))
            }
            _ => self.to_string(),
        }
    }
}
