use std::os::unix::fs::PermissionsExt;
use std::path::Path;

use tervol_nbd::{ListenError, Listener};

#[tokio::test]
async fn socket_is_owner_only_and_replaces_only_a_stale_socket() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("nbd.sock");
    // A socket that never listened refuses connections, like that of a dead process.
    tokio::net::UnixSocket::new_stream().unwrap().bind(&path).unwrap();
    let listener = Listener::bind(&path).await.unwrap();
    assert_eq!(path.metadata().unwrap().permissions().mode() & 0o777, 0o600);
    assert!(matches!(Listener::bind(&path).await, Err(ListenError::InUse { .. })));
    drop(listener);
    assert!(!path.exists());

    std::fs::write(&path, "data").unwrap();
    assert!(matches!(Listener::bind(&path).await, Err(ListenError::NotSocket { .. })));
    assert_eq!(std::fs::read(&path).unwrap(), b"data");
}

#[tokio::test]
async fn long_path_error_names_the_limit() {
    let error = Listener::bind(Path::new(&"a".repeat(108))).await.unwrap_err();
    assert!(error.to_string().contains("has 108 bytes, but the limit is 107"), "error={error}");
}
