//! `tervol credentials`

use std::path::PathBuf;

use anyhow::Result;
use tervol_transport::{CertificateAuthority, Identity, Role};

#[derive(clap::Subcommand)]
pub enum CredentialsCommand {
    /// Create the certificate authority of a new cluster
    CreateAuthority {
        /// The new file. No node needs it, and its holder can issue any credential
        #[arg(long, value_name = "FILE")]
        output: PathBuf,
    },
    /// Issue the credentials of one node or client
    Issue {
        /// The node's or client's name, unique in the cluster
        name: String,
        /// controller, server, gateway, admin or read-only
        #[arg(long)]
        role: Role,
        #[arg(long, value_name = "FILE")]
        authority: PathBuf,
        /// A DNS name or IP address under which HTTP clients such as curl reach a controller; repeatable
        #[arg(long = "host", value_name = "HOST")]
        hosts: Vec<String>,
        #[arg(long, value_name = "FILE")]
        output: PathBuf,
    },
}

impl CredentialsCommand {
    pub fn execute(self) -> Result<()> {
        match self {
            Self::CreateAuthority { output } => CertificateAuthority::generate()?.save(&output)?,
            Self::Issue { name, role, authority, hosts, output } => {
                let authority = CertificateAuthority::load(&authority)?;
                authority.issue_credentials(&Identity { name, role }, &hosts)?.save(&output)?;
            }
        }
        Ok(())
    }
}
