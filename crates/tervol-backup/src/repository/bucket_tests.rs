//! The S3 client against an HTTP service in this process.

use std::pin::Pin;
use std::sync::Arc;

use object_store::aws::AmazonS3Builder;
use object_store::client::{
    HttpClient, HttpConnector, HttpError, HttpErrorKind, HttpRequest, HttpResponse, HttpService,
};
use object_store::{ClientOptions, RetryConfig};

use super::error::WriteRefusal;
use super::*;

/// Maps a method and a URI to a status and a body, or to `None` for a connection reset.
type Handler = dyn Fn(&str, &str) -> Option<(u16, String)> + Send + Sync;

#[derive(Clone)]
struct MockService(Arc<Handler>);

impl std::fmt::Debug for MockService {
    fn fmt(&self, formatter: &mut std::fmt::Formatter) -> std::fmt::Result {
        formatter.write_str("MockService")
    }
}

impl HttpService for MockService {
    fn call<'a: 'b, 'b>(
        &'a self,
        request: HttpRequest,
    ) -> Pin<Box<dyn Future<Output = Result<HttpResponse, HttpError>> + Send + 'b>> {
        Box::pin(async move {
            let reset =
                HttpError::new(HttpErrorKind::Interrupted, std::io::Error::from(std::io::ErrorKind::ConnectionReset));
            let (status, body) = self.0(request.method().as_str(), &request.uri().to_string()).ok_or(reset)?;
            let mut response = HttpResponse::new(body.into());
            *response.status_mut() = status.try_into().unwrap();
            response.headers_mut().insert("etag", "1".parse().unwrap());
            Ok(response)
        })
    }
}

impl HttpConnector for MockService {
    fn connect(&self, _: &ClientOptions) -> object_store::Result<HttpClient> {
        Ok(HttpClient::new(self.clone()))
    }
}

fn open_mock_bucket(
    handler: impl Fn(&str, &str) -> Option<(u16, String)> + Send + Sync + 'static,
) -> Result<Repository> {
    let store = AmazonS3Builder::new()
        .with_bucket_name("backups")
        .with_endpoint("https://store.invalid")
        .with_access_key_id("test")
        .with_secret_access_key("test")
        .with_retry(RetryConfig { max_retries: 0, ..RetryConfig::default() })
        .with_http_connector(MockService(Arc::new(handler)))
        .build()?;
    Ok(Repository::new(Box::new(store), None, Key::from_secret([1; 32])))
}

#[test]
fn repeat_a_conditional_write_after_a_connection_reset() -> Result<()> {
    let request_count = AtomicU64::new(0);
    let repository = open_mock_bucket(move |_, _| {
        (request_count.fetch_add(1, Ordering::Relaxed) > 0).then(|| (200, String::new()))
    })?;
    assert!(repository.create_object("name", Bytes::new())?);
    Ok(())
}

#[test]
fn distinguish_refused_writes_from_temporary_failures() -> Result<()> {
    let write_object =
        |status| open_mock_bucket(move |_, _| Some((status, String::new())))?.create_object("name", Bytes::new());
    assert!(matches!(write_object(403).unwrap_err().downcast()?, WriteRefusal::ReadOnly(_)));
    assert!(matches!(write_object(507).unwrap_err().downcast()?, WriteRefusal::Full(_)));
    assert!(!write_object(503).unwrap_err().is::<WriteRefusal>());
    Ok(())
}

#[test]
fn name_a_last_catalog_object_that_the_listing_omits() -> Result<()> {
    let repository = open_mock_bucket(|_, uri| {
        let object = "<Key>catalog/000000000004</Key><Size>1</Size><LastModified>2020-01-01T00:00:00Z</LastModified>";
        let listing = format!("<ListBucketResult><Contents>{object}</Contents></ListBucketResult>");
        Some(if uri.contains("list-type") { (200, listing) } else { (500, String::new()) })
    })?;
    assert_eq!(repository.load_catalog(&[]).unwrap_err().downcast::<UnreadableObject>()?.name, "catalog/000000000005");
    Ok(())
}

#[test]
fn report_no_damage_while_every_request_gets_status_404() -> Result<()> {
    let error = open_mock_bucket(|_, _| Some((404, String::new())))?.read_object("data/name").unwrap_err();
    assert!(!error::is_object_failure(&error), "{error}");
    Ok(())
}
