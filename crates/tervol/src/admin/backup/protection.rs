//! The entry in the catalog that keeps `prune` from removing a backup during its restore.

use std::path::Path;
use std::sync::Arc;

use anyhow::{Context, Result};
use tervol_backup::{Backup, Repository, WriteRefusal};

use crate::admin::image::progress::run_interruptibly;
use crate::output::print_note;

pub struct Protection<'a> {
    repository: &'a Arc<Repository>,
    backup: &'a Backup,
    /// The same in every attempt, on any host.
    token: u64,
    /// That of an attempt by release 0.3.0 on this host.
    legacy_token: u64,
    /// Whether the catalog may have `token`.
    is_recorded: bool,
}

impl<'a> Protection<'a> {
    /// `names` are those of the new volumes, in the cluster `cluster_id`.
    pub fn new(
        repository: &'a Arc<Repository>,
        backup: &'a Backup,
        names: &str,
        cluster_id: &str,
        socket_path: &Path,
    ) -> Self {
        let host = (rustix::system::uname().nodename().to_owned(), socket_path);
        let token = repository.derive_restore_token(backup, &format!("{names} cluster_id={cluster_id}"));
        let legacy_token = repository.derive_restore_token(backup, &format!("{names} {host:?}"));
        Self { repository, backup, token, legacy_token, is_recorded: backup.restore_tokens.contains(&token) }
    }

    async fn set_token(&self, token: u64, is_restoring: bool) -> Result<()> {
        let (repository, backup) = (self.repository.clone(), self.backup.clone());
        run_interruptibly(move || repository.set_restoring(&backup, token, is_restoring)).await
    }

    /// A read-only or full repository must be restorable. A concurrent prune can then fail the restore, but not falsify it.
    pub async fn start_protection(&mut self) -> Result<()> {
        let context = format!("cannot protect backup {:?} from pruning", self.backup.name);
        match self.set_token(self.token, true).await {
            Err(error) if error.is::<WriteRefusal>() => print_note(format_args!("warning: {context}: {error:#}")),
            result => {
                self.is_recorded = true;
                result.context(format!("{context}, which --no-protection omits"))?;
            }
        }
        Ok(())
    }

    /// Returns whether the backup had this protection.
    pub async fn end_protection(self) -> bool {
        let has_legacy_token = self.backup.restore_tokens.contains(&self.legacy_token);
        for token in
            self.is_recorded.then_some(self.token).into_iter().chain(has_legacy_token.then_some(self.legacy_token))
        {
            if let Err(error) = self.set_token(token, false).await {
                print_note(format_args!(
                    "warning: the backup stays protected until this command is repeated: {error:#}"
                ));
            }
        }
        self.is_recorded || has_legacy_token
    }
}
