//! Opens the object store that `--repository` names.

use std::fs::File;
use std::os::fd::AsRawFd;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use object_store::aws::{AmazonS3Builder, AmazonS3ConfigKey as ConfigKey};
use object_store::local::LocalFileSystem;
use object_store::prefix::PrefixStore;
use object_store::{ClientConfigKey, ObjectStore};
use url::Url;

/// Lets all workers transfer a pack each at 2 Mbit/s in total.
const REQUEST_TIMEOUT: Duration = Duration::from_secs(600);

/// The directory of a repository. It stays open, so that no object is written to or expected on another file system after
/// an unmount.
pub(crate) struct Directory(File);

impl Directory {
    /// Returns a path that resolves through the descriptor.
    pub fn join_path(&self, name: &str) -> PathBuf {
        format!("/proc/self/fd/{}/{name}", self.0.as_raw_fd()).into()
    }
}

/// Also returns the directory, unless `location` is a bucket.
pub(crate) fn open_store(location: &str, should_create: bool) -> Result<(Box<dyn ObjectStore>, Option<Directory>)> {
    let directory = match Url::parse(location) {
        Ok(url) if url.scheme() == "s3" => return Ok((open_bucket(&url)?, None)),
        Ok(url) if url.scheme() == "file" => url.to_file_path().ok().context("expected file:///ABSOLUTE_PATH")?,
        _ if location.contains("://") => bail!("expected a directory or s3://BUCKET[/PREFIX]"),
        _ => std::path::absolute(location)?,
    };
    if should_create {
        let missing_count = directory.ancestors().take_while(|path| !path.exists()).count();
        std::fs::create_dir_all(&directory)?;
        for parent in directory.ancestors().skip(1).take(missing_count) {
            File::open(parent)?.sync_all()?;
        }
    }
    ensure!(directory.try_exists()?, "the directory does not exist: check the path, or run `tervol backup init`");
    ensure!(directory.is_dir(), "it is not a directory");
    let directory = Directory(File::open(directory)?);
    let path = directory.join_path("");
    ensure!(path.try_exists()?, "a repository in a directory needs a mounted /proc");
    // `LocalFileSystem::new_with_prefix` would resolve the link to the directory's name.
    let prefix = object_store::path::Path::from_absolute_path(path)?;
    Ok((Box::new(PrefixStore::new(LocalFileSystem::new().with_fsync(true), prefix)), Some(directory)))
}

fn open_bucket(url: &Url) -> Result<Box<dyn ObjectStore>> {
    let bucket = url.host_str().filter(|host| *host == url.authority() && url.query().or(url.fragment()).is_none());
    let bucket = bucket.context("expected s3://BUCKET[/PREFIX], with any other endpoint in AWS_ENDPOINT_URL")?;
    let mut builder = AmazonS3Builder::from_env().with_bucket_name(bucket);
    // Otherwise the library would ask the instance metadata service, and report only its timeout.
    let credential_keys = [
        ConfigKey::AccessKeyId,
        ConfigKey::ContainerCredentialsRelativeUri,
        ConfigKey::ContainerAuthorizationTokenFile,
        ConfigKey::WebIdentityTokenFile,
        ConfigKey::MetadataEndpoint,
    ];
    ensure!(
        credential_keys.iter().any(|key| builder.get_config_value(key).is_some()),
        "S3 credentials are missing: set AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY, or AWS_METADATA_ENDPOINT for an \
         instance role"
    );
    if std::env::var_os("AWS_TIMEOUT").is_none() {
        let timeout = humantime::format_duration(REQUEST_TIMEOUT).to_string();
        builder = builder.with_config(ConfigKey::Client(ClientConfigKey::Timeout), timeout);
    }
    // The only error is that a provider is installed already.
    _ = rustls::crypto::aws_lc_rs::default_provider().install_default();
    // Only an explicit http:// endpoint uses HTTP.
    let store = builder.with_allow_http(true).build()?;
    Ok(Box::new(PrefixStore::new(store, object_store::path::Path::from_url_path(url.path())?)))
}
