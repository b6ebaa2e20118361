//! A store in memory whose requests a test counts, or admits one at a time.

use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::mpsc::Receiver;
use std::sync::{Arc, Mutex};

use async_trait::async_trait;
use futures::stream::{self, BoxStream};
use futures::{FutureExt, StreamExt, TryStreamExt};
use object_store::memory::InMemory;
use object_store::path::Path;
use object_store::*;

#[derive(Debug, Default)]
pub struct Traffic {
    pub request_count: AtomicU64,
    /// Of objects in both directions, and of the names in listings.
    pub byte_count: AtomicU64,
}

#[derive(Clone, Debug, Default)]
pub struct ObservedStore {
    pub objects: Arc<InMemory>,
    pub traffic: Arc<Traffic>,
    /// A write fails if the objects would then exceed this size.
    pub capacity_bytes: Option<u64>,
    /// Each request needs one message before it takes effect, and one before it returns. Without a sender, it fails.
    pub permits: Option<Arc<Mutex<Receiver<()>>>>,
}

impl std::fmt::Display for ObservedStore {
    fn fmt(&self, formatter: &mut std::fmt::Formatter) -> std::fmt::Result {
        formatter.write_str("ObservedStore")
    }
}

impl ObservedStore {
    pub fn count_stored_bytes(&self) -> u64 {
        let objects = self.objects.list(None).try_collect::<Vec<_>>().now_or_never().expect("`InMemory` never waits");
        objects.expect("`InMemory` never fails").iter().map(|object| object.size).sum()
    }

    fn run_request<T>(&self, request: impl Future<Output = Result<T>>, count_bytes: impl Fn(&T) -> u64) -> Result<T> {
        let permits = self.permits.as_ref().map(|permits| permits.lock().unwrap());
        let wait_for_permit = || {
            let result = permits.as_ref().map(|permits| permits.recv()).transpose();
            result.map_err(|_| Error::Generic { store: "ObservedStore", source: "injected crash".into() })
        };
        wait_for_permit()?;
        let result = request.now_or_never().expect("`InMemory` never waits");
        self.traffic.request_count.fetch_add(1, Ordering::Relaxed);
        self.traffic.byte_count.fetch_add(result.as_ref().map_or(0, count_bytes), Ordering::Relaxed);
        wait_for_permit()?;
        result
    }
}

fn count_name_bytes<'a>(paths: impl Iterator<Item = &'a Path>) -> u64 {
    paths.map(|path| path.as_ref().len() as u64).sum()
}

#[async_trait]
impl ObjectStore for ObservedStore {
    async fn put_opts(&self, path: &Path, payload: PutPayload, options: PutOptions) -> Result<PutResult> {
        let byte_count = payload.content_length() as u64;
        if self.capacity_bytes.is_some_and(|capacity_bytes| self.count_stored_bytes() + byte_count > capacity_bytes) {
            return Err(Error::Generic { store: "ObservedStore", source: "QuotaExceeded".into() });
        }
        self.run_request(self.objects.put_opts(path, payload, options), |_| byte_count)
    }

    async fn get_opts(&self, path: &Path, options: GetOptions) -> Result<GetResult> {
        self.run_request(self.objects.get_opts(path, options), |result| result.meta.size)
    }

    fn delete_stream(&self, paths: BoxStream<'static, Result<Path>>) -> BoxStream<'static, Result<Path>> {
        let store = self.clone();
        paths
            .map(move |path| {
                path.and_then(|path| store.run_request(store.objects.delete(&path), |()| 0).map(|()| path))
            })
            .boxed()
    }

    fn list(&self, prefix: Option<&Path>) -> BoxStream<'static, Result<ObjectMeta>> {
        let request = async { self.objects.list(prefix).try_collect::<Vec<_>>().await };
        match self.run_request(request, |objects| count_name_bytes(objects.iter().map(|object| &object.location))) {
            Ok(objects) => stream::iter(objects).map(Ok).boxed(),
            Err(error) => stream::iter([Err(error)]).boxed(),
        }
    }

    async fn list_with_delimiter(&self, prefix: Option<&Path>) -> Result<ListResult> {
        self.run_request(self.objects.list_with_delimiter(prefix), |result| {
            count_name_bytes(result.objects.iter().map(|object| &object.location).chain(&result.common_prefixes))
        })
    }

    async fn put_multipart_opts(&self, _: &Path, _: PutMultipartOptions) -> Result<Box<dyn MultipartUpload>> {
        unreachable!("a repository uploads each object with one request")
    }

    async fn copy_opts(&self, _: &Path, _: &Path, _: CopyOptions) -> Result<()> {
        unreachable!("a repository copies no object")
    }
}
