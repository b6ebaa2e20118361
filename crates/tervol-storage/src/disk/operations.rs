//! Typed wrappers around [`DiskQueue::submit`].

use std::collections::BTreeSet;

use bytes::Bytes;
use tervol_protocol::ReplicaId;

use super::{DiskOperation, DiskOutput, DiskQueue, DiskSpace, FileName, PAGE_SIZE};
use crate::StoreError;
use crate::error::MAX_READ_ATTEMPT_COUNT;

/// The size of one transfer during formatting and recovery.
const CHUNK_SIZE: usize = 1 << 20;

impl DiskQueue {
    pub(crate) async fn execute(&self, operation: DiskOperation) -> Result<DiskOutput, StoreError> {
        let name = operation.get_name();
        let file = operation.get_file();
        self.submit(operation).await.map_err(|source| StoreError::Io { operation: name, file, source })
    }

    /// Queues a write for each offset and data at once, and ends only after all of them. A lack of space is reported
    /// only if no other error occurred, because the caller retries it.
    pub(crate) async fn write_all(
        &self,
        file: FileName,
        writes: impl Iterator<Item = (u64, Bytes)>,
    ) -> Result<(), StoreError> {
        let submit_write =
            |(offset, data)| self.push_request(DiskOperation::Write { file, offset, data, is_durable: false }, true);
        let mut result: Result<(), StoreError> = Ok(());
        for completion in writes.map(submit_write).collect::<Vec<_>>() {
            if let Err(source) = completion.await
                && result.as_ref().err().is_none_or(StoreError::is_out_of_space)
            {
                result = Err(StoreError::Io { operation: "write", file: Some(file), source });
            }
        }
        result
    }

    /// Opens `file`, and creates it durably if it is missing.
    pub(crate) async fn create_file(&self, file: FileName) -> Result<(), StoreError> {
        self.execute(DiskOperation::Open { file, should_create: true }).await?;
        self.execute(DiskOperation::SyncDirectory).await.map(drop)
    }

    pub(crate) async fn read(&self, file: FileName, offset: u64, length: usize) -> Result<Bytes, StoreError> {
        self.read_range(file, offset, length, false).await
    }

    /// With `is_background`, no guest waits for the result.
    pub(crate) async fn read_range(
        &self,
        file: FileName,
        offset: u64,
        length: usize,
        is_background: bool,
    ) -> Result<Bytes, StoreError> {
        let result = self.push_request(DiskOperation::Read { file, offset, length }, is_background).await;
        match result.map_err(|source| StoreError::Io { operation: "read", file: Some(file), source })? {
            DiskOutput::Data(data) => Ok(data),
            _ => unreachable!("a read returns data"),
        }
    }

    /// For a read that no peer can make up for, so that a transient error does not count as damage.
    pub(crate) async fn read_with_retries(
        &self,
        file: FileName,
        offset: u64,
        length: usize,
    ) -> Result<Bytes, StoreError> {
        for _ in 1..MAX_READ_ATTEMPT_COUNT {
            if let Ok(data) = self.read(file, offset, length).await {
                return Ok(data);
            }
        }
        self.read(file, offset, length).await
    }

    /// Appends `length` bytes to `output`, with zeros for unreadable pages. Returns whether all were readable.
    pub(crate) async fn read_chunks(&self, file: FileName, offset: u64, length: usize, output: &mut Vec<u8>) -> bool {
        let mut last_error = None;
        for start in (0..length).step_by(CHUNK_SIZE) {
            let chunk_length = CHUNK_SIZE.min(length - start);
            if let Ok(data) = self.read(file, offset + start as u64, chunk_length).await {
                output.extend_from_slice(&data);
                continue;
            }
            for page_start in (start..start + chunk_length).step_by(PAGE_SIZE) {
                let page = self.read_with_retries(file, offset + page_start as u64, PAGE_SIZE).await;
                output.extend_from_slice(page.as_deref().unwrap_or(&[0; PAGE_SIZE]));
                last_error = page.err().or(last_error);
            }
        }
        let Some(error) = last_error else { return true };
        tracing::warn!(%error, offset, length, "the range has unreadable pages");
        false
    }

    pub(crate) async fn write_durably(&self, file: FileName, offset: u64, data: Bytes) -> Result<(), StoreError> {
        self.execute(DiskOperation::Write { file, offset, data, is_durable: true }).await.map(drop)
    }

    /// Allocates `length` bytes by writing them, so that later writes change no file system metadata.
    pub(crate) async fn fill_file(&self, file: FileName, bytes: std::ops::Range<u64>) -> Result<(), StoreError> {
        let zeros = super::allocate_zeroed_buffer(CHUNK_SIZE.min(bytes.end as usize)).freeze();
        for offset in bytes.clone().step_by(CHUNK_SIZE) {
            let data = zeros.slice(..CHUNK_SIZE.min((bytes.end - offset) as usize));
            self.execute(DiskOperation::Write { file, offset, data, is_durable: false }).await?;
        }
        self.execute(DiskOperation::Flush { file }).await.map(drop)
    }

    pub(crate) async fn find_data(&self, file: FileName, offset: u64) -> Result<Option<u64>, StoreError> {
        match self.execute(DiskOperation::FindData { file, offset }).await? {
            DiskOutput::Offset(offset) => Ok(offset),
            _ => unreachable!("a seek returns an offset"),
        }
    }

    pub(crate) async fn get_file_length(&self, file: FileName) -> Result<u64, StoreError> {
        match self.execute(DiskOperation::FindEnd { file }).await? {
            DiskOutput::Offset(offset) => Ok(offset.unwrap_or(0)),
            _ => unreachable!("a seek returns an offset"),
        }
    }

    pub(crate) async fn list_files(&self) -> Result<Vec<FileName>, StoreError> {
        match self.execute(DiskOperation::List).await? {
            DiskOutput::Files(files) => Ok(files),
            _ => unreachable!("a listing returns files"),
        }
    }

    pub(crate) async fn get_space(
        &self,
        replica_ids: BTreeSet<ReplicaId>,
        replica_count: usize,
    ) -> Result<(DiskSpace, Vec<(FileName, u64)>), StoreError> {
        match self.execute(DiskOperation::GetSpace { replica_ids, replica_count }).await? {
            DiskOutput::Space(space, files) => Ok((space, files)),
            _ => unreachable!("a space query returns the space"),
        }
    }

    pub(crate) async fn compute<T: Send + 'static>(
        &self,
        job: impl FnOnce() -> T + Send + 'static,
    ) -> Result<T, StoreError> {
        match self.execute(DiskOperation::Compute(Box::new(|| Box::new(job())))).await? {
            DiskOutput::Computed(output) => Ok(*output.downcast().expect("a job returns its own output")),
            _ => unreachable!("a job returns its output"),
        }
    }
}
