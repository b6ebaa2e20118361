//! Typed wrappers around [`DiskQueue::submit`].

use bytes::Bytes;

use super::{DiskOperation, DiskOutput, DiskQueue, DiskSpace, FileName};
use crate::StoreError;

/// The size of one transfer during formatting and recovery.
const CHUNK_SIZE: usize = 1 << 20;

impl DiskQueue {
    pub(crate) async fn execute(&self, operation: DiskOperation) -> Result<DiskOutput, StoreError> {
        let (name, file) = (operation.get_name(), operation.get_file());
        self.submit(operation).await.map_err(|source| StoreError::Io { operation: name, file, source })
    }

    /// Queues a write for each offset and data at once, and ends only after all of them. A lack of space is reported
    /// only if no other error occurred, because the caller retries it.
    pub(crate) async fn write_all(
        &self,
        file: FileName,
        writes: impl Iterator<Item = (u64, Bytes)>,
    ) -> Result<(), StoreError> {
        let submit_write = |(offset, data)| self.submit(DiskOperation::Write { file, offset, data, is_durable: false });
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
        match self.execute(DiskOperation::Read { file, offset, length }).await? {
            DiskOutput::Data(data) => Ok(data),
            _ => unreachable!("a read returns data"),
        }
    }

    /// Appends `length` bytes to `output`, with zeros for unreadable chunks. Returns whether all were readable.
    pub(crate) async fn read_chunks(&self, file: FileName, offset: u64, length: usize, output: &mut Vec<u8>) -> bool {
        let mut is_readable = true;
        for start in (0..length).step_by(CHUNK_SIZE) {
            let chunk_length = CHUNK_SIZE.min(length - start);
            match self.read(file, offset + start as u64, chunk_length).await {
                Ok(data) => output.extend_from_slice(&data),
                Err(error) => {
                    tracing::warn!(%error, offset = offset + start as u64, "cannot read during recovery");
                    output.resize(output.len() + chunk_length, 0);
                    is_readable = false;
                }
            }
        }
        is_readable
    }

    pub(crate) async fn write_durably(&self, file: FileName, offset: u64, data: Bytes) -> Result<(), StoreError> {
        self.execute(DiskOperation::Write { file, offset, data, is_durable: true }).await.map(drop)
    }

    /// Allocates `length` bytes by writing them, so that later writes change no file system metadata.
    pub(crate) async fn fill_file(&self, file: FileName, length: u64) -> Result<(), StoreError> {
        let zeros = super::allocate_zeroed_buffer(CHUNK_SIZE.min(length as usize)).freeze();
        for offset in (0..length).step_by(CHUNK_SIZE) {
            let data = zeros.slice(..CHUNK_SIZE.min((length - offset) as usize));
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

    pub(crate) async fn list_files(&self) -> Result<Vec<FileName>, StoreError> {
        match self.execute(DiskOperation::List).await? {
            DiskOutput::Files(files) => Ok(files),
            _ => unreachable!("a listing returns files"),
        }
    }

    pub(crate) async fn get_space(&self) -> Result<DiskSpace, StoreError> {
        match self.execute(DiskOperation::GetSpace).await? {
            DiskOutput::Space(space) => Ok(space),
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
