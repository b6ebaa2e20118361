//! Reads and checks whole volumes and snapshots.

use std::time::Duration;

use anyhow::{Result, ensure};
use tervol_nbd::client::NbdClient;

use crate::volume::{BLOCK_SIZE, Operation, Request, split_range};
use crate::{CheckedVolume, LocalCluster};

/// Only a cluster that makes no progress reaches it.
pub const TIMEOUT: Duration = Duration::from_secs(180);

impl LocalCluster {
    /// `export` is `VOLUME` or `VOLUME@SNAPSHOT`.
    pub fn connect_export(&self, export: &str) -> Result<NbdClient> {
        let uri = match export.split_once('@') {
            Some((volume, snapshot)) => self.run_tervol(&["snapshot", "uri", volume, snapshot])?,
            None => {
                let volume = export.split_once('+').map_or(export, |(volume, _mode)| volume);
                self.run_tervol(&["volume", "uri", volume])?.replacen(&format!("/{volume}?"), &format!("/{export}?"), 1)
            }
        };
        let client = NbdClient::connect(uri.trim())?;
        client.get_socket().set_timeout(Some(TIMEOUT))?;
        Ok(client)
    }

    pub fn read_export(&self, export: &str) -> Result<Vec<u8>> {
        let mut client = self.connect_export(export)?;
        let requests = split_range(Operation::Read, 0..client.get_size_bytes());
        Ok(requests
            .map(|request| client.read_at(request.offset, request.length))
            .collect::<Result<Vec<_>, _>>()?
            .concat())
    }

    pub fn check_export(&self, export: &str, expected: &[u8]) -> Result<()> {
        compare_content(export, &self.read_export(export)?, expected)
    }

    /// Returns the content, which must hold every write that was acknowledged before. `volume` may be under load.
    pub fn create_checked_snapshot(&self, volume: &CheckedVolume, name: &str) -> Result<Vec<u8>> {
        let request = Request { operation: Operation::Read, offset: 0, length: volume.size_bytes.try_into()? };
        let read = volume.begin_request(request, &mut Vec::new());
        self.run_tervol(&["snapshot", "create", &volume.name, name])?;
        let content = self.read_export(&format!("{}@{name}", volume.name))?;
        let violations = volume.finish_request(read, &content[..volume.size_bytes as usize]);
        ensure!(violations.is_empty(), "snapshot={name} is wrong: {:?}", violations[0]);
        Ok(content)
    }
}

pub fn compare_content(export: &str, content: &[u8], expected: &[u8]) -> Result<()> {
    ensure!(content.len() == expected.len(), "export={export} has size_bytes={}", content.len());
    let mut blocks = content.chunks(BLOCK_SIZE as usize).zip(expected.chunks(BLOCK_SIZE as usize));
    let wrong_block = blocks.position(|(block, expected)| block != expected);
    ensure!(wrong_block.is_none(), "export={export} differs at block={wrong_block:?}");
    Ok(())
}
