use std::os::unix::fs::PermissionsExt;

use tervol_transport::{CertificateAuthority, Credentials, Identity, Role};

#[test]
fn store_every_role_in_a_private_file() {
    let directory = tempfile::tempdir().unwrap();
    let authority = CertificateAuthority::generate().unwrap();
    for role in [Role::Controller, Role::Server, Role::Gateway, Role::Admin, Role::ReadOnly] {
        let (expected, path) = (Identity::new("Rack-1.disk_2", role), directory.path().join(role.to_string()));
        let credentials = authority.issue_credentials(&expected, &["a.example".into(), "10.0.0.1".into()]).unwrap();
        credentials.save(&path).unwrap();
        assert_eq!(path.metadata().unwrap().permissions().mode() & 0o777, 0o600);
        assert_eq!(Credentials::load(&path).unwrap().get_identity(), &expected);
        assert!(credentials.save(&path).is_err(), "an existing key must not be overwritten");
    }
}

#[test]
fn refuse_invalid_names_and_reserved_hosts() {
    let authority = CertificateAuthority::generate().unwrap();
    for name in ["", "a b", "*", "a/b"] {
        let error = authority.issue_credentials(&Identity::new(name, Role::Server), &[]).unwrap_err();
        assert!(error.to_string().contains("must be a DNS name"), "name={name:?}: {error}");
    }
    let error = authority.issue_credentials(&Identity::new("a", Role::Server), &["Controller.TERVOL".into()]);
    assert!(error.unwrap_err().to_string().contains("reserved"));
}
