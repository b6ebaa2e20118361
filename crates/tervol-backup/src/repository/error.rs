//! The failures of a repository that commands handle differently.

use std::error::Error;
use std::io::ErrorKind;

use object_store::client::{HttpError, HttpErrorKind};

/// `object_store` exposes the status and the body of a response only in its message.
const FULL_BUCKET_MESSAGES: [&str; 5] = [
    "507 Insufficient Storage",
    "QuotaExceeded",
    "XMinioStorageFull",
    "no space left on device",
    "storage cap exceeded",
];

/// The store answers other requests, but not a read of this object. That may be temporary, so it justifies no deletion.
#[derive(Debug, thiserror::Error)]
#[error("object={name} of the repository is unreadable: {cause}")]
pub struct UnreadableObject {
    pub(crate) name: String,
    pub(crate) cause: String,
}

#[derive(Debug, thiserror::Error)]
#[error("backup {name:?} was pruned or superseded by another command")]
pub struct RemovedBackup {
    pub(crate) name: String,
}

/// The update may or may not have taken effect.
#[derive(Debug, thiserror::Error)]
#[error("catalog_version={0} may have been superseded before it was written: repeat the command")]
pub(crate) struct SupersededVersion(pub u64);

/// The store refuses a write until an operator changes something.
#[derive(Debug, thiserror::Error)]
pub enum WriteRefusal {
    #[error("{0}")]
    ReadOnly(String),
    #[error("{0}")]
    Full(String),
}

/// Returns whether `error` concerns one object, and not the whole store.
pub(crate) fn is_object_failure(error: &anyhow::Error) -> bool {
    error.is::<super::DamagedObject>() || error.is::<UnreadableObject>()
}

fn find_source<T: Error + 'static>(error: &object_store::Error) -> Option<&T> {
    std::iter::successors(error.source(), |&source| source.source()).find_map(|source| source.downcast_ref())
}

/// Returns whether an established connection has failed, so that the request may or may not have taken effect.
pub(super) fn is_connection_lost(error: &object_store::Error) -> bool {
    find_source::<HttpError>(error)
        .is_some_and(|error| !matches!(error.kind(), HttpErrorKind::Connect | HttpErrorKind::InvalidRequest))
}

pub(super) fn convert_write_error(name: &str, error: object_store::Error) -> anyhow::Error {
    let message = format!("cannot write object={name}: {error}");
    let kind = find_source::<std::io::Error>(&error).map(std::io::Error::kind);
    if matches!(kind, Some(ErrorKind::StorageFull | ErrorKind::QuotaExceeded))
        || FULL_BUCKET_MESSAGES.iter().any(|text| message.contains(text))
    {
        WriteRefusal::Full(message).into()
    } else if matches!(kind, Some(ErrorKind::PermissionDenied | ErrorKind::ReadOnlyFilesystem))
        || matches!(error, object_store::Error::PermissionDenied { .. })
    {
        WriteRefusal::ReadOnly(message).into()
    } else {
        anyhow::Error::msg(message)
    }
}
