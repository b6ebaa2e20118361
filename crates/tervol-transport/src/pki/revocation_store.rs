//! A local copy of the revocations, which a process enforces before it reaches a controller.
//!
//! There is one file per trusted authority, so that a list never applies to the same names in another cluster. A file
//! holds `MAGIC`, a tagged `StoredList` and the BLAKE3 hash of both: a damaged serial could refuse valid credentials.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io::{self, Write};
use std::path::{Path, PathBuf};
use std::time::Duration;

use minicbor::{Decode, Encode};
use tervol_protocol::Revocation;
use tervol_protocol::encoding::{decode_tagged, encode_tagged};

use super::migration::decode_legacy_revocations;
use super::{Credentials, CredentialsError};

/// The tag of self-described CBOR. A legacy file has no prefix.
const MAGIC: &[u8] = &[0xd9, 0xd9, 0xf7];
const RETRY_INTERVAL: Duration = Duration::from_secs(1);

#[derive(Default, PartialEq, Encode, Decode)]
struct StoredList {
    /// The last version of the controllers' list that was merged into `min_serials`.
    #[n(0)]
    version: u64,
    /// By holder.
    #[n(1)]
    min_serials: BTreeMap<String, u64>,
    /// By holder.
    #[cbor(n(2), default, skip_if = "BTreeMap::is_empty")]
    reserved_serials: BTreeMap<String, u64>,
}

impl StoredList {
    fn merge_entries(&mut self, entries: impl IntoIterator<Item = Revocation>) {
        for Revocation { holder, min_serial, reserved_serial, .. } in entries {
            for (serials, serial) in
                [(&mut self.min_serials, min_serial), (&mut self.reserved_serials, reserved_serial)]
            {
                if serials.get(&holder).copied().unwrap_or(0) < serial {
                    serials.insert(holder.clone(), serial);
                }
            }
        }
    }

    /// A holder may have two entries.
    fn list_entries(&self) -> Vec<Revocation> {
        let build_entry = |holder: &String, min_serial, reserved_serial| Revocation {
            holder: holder.clone(),
            min_serial,
            version: self.version,
            reserved_serial,
        };
        let revocations = self.min_serials.iter().map(|(holder, serial)| build_entry(holder, *serial, 0));
        revocations
            .chain(self.reserved_serials.iter().map(|(holder, serial)| build_entry(holder, 0, *serial)))
            .collect()
    }
}

#[derive(Clone, Debug)]
pub struct RevocationStore {
    credentials: Credentials,
    directory: PathBuf,
    restored_version: u64,
}

impl RevocationStore {
    /// Makes `credentials` refuse what is stored in `directory`. It must precede the first connection.
    /// From then on, a node acknowledges a revocation only after [`Self::save_revocations`].
    pub fn open(credentials: Credentials, directory: PathBuf) -> Self {
        credentials.trust.record_saved_changes(0);
        let store = Self { credentials, directory, restored_version: 0 };
        let list = store.read_lists(|path, error| {
            tracing::error!(?path, %error, "cannot read the stored revocations; waiting for the controllers' list");
        });
        store.credentials.restore_revocations(list.list_entries().iter());
        Self { restored_version: list.version, ..store }
    }

    pub fn get_credentials(&self) -> &Credentials {
        &self.credentials
    }

    /// Returns the last version of the controllers' list that this process or an earlier one has received.
    pub fn get_version(&self) -> u64 {
        Some(self.credentials.get_revocation_version()).filter(|version| *version > 0).unwrap_or(self.restored_version)
    }

    /// Durably adds the revocations that the credentials have received.
    pub fn save_revocations(&self) -> Result<(), CredentialsError> {
        let change_count = self.credentials.trust.get_change_count();
        let (revocations, version) = self.credentials.list_revocations();
        let mut list = self.read_lists(|_, _| {});
        list.merge_entries(revocations);
        if version > 0 {
            list.version = version;
        }
        for path in self.list_paths() {
            if !read_list(&path).is_ok_and(|stored| stored == list) {
                self.write_list(&path, &list).map_err(|error| CredentialsError::File { path, error })?;
            }
        }
        self.credentials.trust.record_saved_changes(change_count);
        Ok(())
    }

    /// Saves each change for the rest of the process. A thread does it, so that a stalled disk cannot stall the node.
    pub fn start_saving(self) -> io::Result<()> {
        let mut changes = self.credentials.trust.changes.subscribe();
        let mut is_failing = false;
        let save_changes = move || {
            loop {
                let result = self.save_revocations();
                if let (Err(error), false) = (&result, is_failing) {
                    tracing::error!(%error, "cannot store the revocations");
                }
                is_failing = result.is_err();
                if is_failing {
                    std::thread::sleep(RETRY_INTERVAL);
                } else {
                    futures::executor::block_on(changes.changed()).expect("`self` owns the sender");
                }
            }
        };
        std::thread::Builder::new().name("revocations".into()).spawn(save_changes).map(drop)
    }

    /// The names are hashes, because a holder's name alone can reach the length limit of a file name.
    fn list_paths(&self) -> Vec<PathBuf> {
        let holder = self.credentials.get_identity().get_holder();
        let authorities = self.credentials.list_authorities();
        let hashes = authorities.iter().map(|authority| blake3::hash(&[authority, holder.as_bytes()].concat()));
        hashes.map(|hash| self.directory.join(format!("revocations.{}", &hash.to_hex()[..16]))).collect()
    }

    fn read_lists(&self, handle_error: impl Fn(&Path, io::Error)) -> StoredList {
        let mut merged = StoredList::default();
        for path in self.list_paths() {
            match read_list(&path) {
                Ok(list) => {
                    merged.version = merged.version.max(list.version);
                    merged.merge_entries(list.list_entries());
                }
                Err(error) => handle_error(&path, error),
            }
        }
        merged
    }

    fn write_list(&self, path: &Path, list: &StoredList) -> io::Result<()> {
        let payload = [MAGIC, &encode_tagged(list)].concat();
        let mut file = tempfile::NamedTempFile::new_in(&self.directory)?;
        file.write_all(&[payload.as_slice(), blake3::hash(&payload).as_bytes()].concat())?;
        file.as_file().sync_all()?;
        file.persist(path)?;
        File::open(&self.directory)?.sync_all()
    }
}

/// A missing file is an empty list.
fn read_list(path: &Path) -> io::Result<StoredList> {
    let content = match fs::read(path) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(StoredList::default()),
        result => result?,
    };
    let parts = content.split_last_chunk::<{ blake3::OUT_LEN }>();
    let (payload, _) = (parts.filter(|(payload, hash)| blake3::hash(payload) == **hash))
        .ok_or_else(|| io::Error::other("the checksum does not match"))?;
    match payload.strip_prefix(MAGIC) {
        Some(body) => decode_tagged(body).map_err(io::Error::other),
        None => decode_legacy_revocations(payload).map(|(version, min_serials)| StoredList {
            version,
            min_serials,
            ..StoredList::default()
        }),
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::pki::{CertificateAuthority, Identity, Role};

    #[test]
    fn read_golden_bytes_of_both_formats() {
        let file = tempfile::NamedTempFile::new().unwrap();
        let expected = StoredList { version: 3, min_serials: [("a.admin".into(), 9)].into(), ..StoredList::default() };
        let payloads: [&[u8]; 2] = [b"\xd9\xd9\xf7\x82\x03\xa1\x67a.admin\x09", b"\x03\x01\x07a.admin\x09"];
        assert_eq!([MAGIC, &encode_tagged(&expected)].concat(), payloads[0]);
        for payload in payloads {
            fs::write(&file, [payload, blake3::hash(payload).as_bytes()].concat()).unwrap();
            assert!(read_list(file.path()).unwrap() == expected, "payload={payload:?}");
        }
    }

    #[test]
    fn restore_only_intact_list_of_trusted_authority() {
        let directory = tempfile::tempdir().unwrap();
        let [first, second] = [(); 2].map(|()| CertificateAuthority::generate().unwrap());
        let identity = Identity::new("leaked", Role::Controller);
        let open_store = |authorities: &[&CertificateAuthority]| {
            let credentials = authorities[0].issue_credentials(&Identity::new("h1", Role::Gateway), &[]).unwrap();
            let certificates = Vec::from_iter(authorities.iter().map(|authority| authority.get_certificate().clone()));
            RevocationStore::open(credentials.with_authorities(&certificates).unwrap(), directory.path().into())
        };
        let is_refused = |authority: &CertificateAuthority| {
            let certificate = authority.issue_credentials(&identity, &[]).unwrap().get_certificate();
            open_store(&[authority]).credentials.check_certificate(&certificate).is_err()
        };
        let store = open_store(&[&first]);
        let revocation = Revocation::new(identity.get_holder(), u64::MAX, 3);
        store.credentials.merge_revocations([revocation], 3);
        store.save_revocations().unwrap();
        assert_eq!([is_refused(&first), is_refused(&second)], [true, false]);

        open_store(&[&first, &second]).save_revocations().unwrap();
        assert_eq!([is_refused(&first), is_refused(&second)], [true, true]);
        assert_eq!(open_store(&[&second]).get_version(), 3);

        let path = &store.list_paths()[0];
        let mut content = fs::read(path).unwrap();
        content[0] ^= 1;
        fs::write(path, content).unwrap();
        assert!(!is_refused(&first));
        store.save_revocations().unwrap();
        assert!(is_refused(&first));
    }
}
