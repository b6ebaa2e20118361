//! `tervol credentials`

use std::fs::DirBuilder;
use std::os::unix::fs::DirBuilderExt;
use std::path::{Path, PathBuf};
use std::time::{Duration, SystemTime};

use anyhow::{Context, Result};
use serde::Serialize;
use tervol_api::client::{ApiClient, ClientError};
use tervol_api::{ApiError, ReservationRequest, RevocationEntry};
use tervol_protocol::ClusterVersion;
use tervol_transport::{
    CertificateAuthority, Credentials, Identity, IssueRequest, Role, SerialFields, find_authority_name,
    get_current_serial,
};

use crate::admin::Client;
use crate::files::replace_file;
use crate::generation_code::{format_generation_code, parse_generation_code};
use crate::output::{Format, format_table, print_line};

const REVOCATION_POLL_INTERVAL: Duration = Duration::from_millis(200);

#[derive(clap::Subcommand)]
pub enum CredentialsCommand {
    /// Create the certificate authority of a new cluster, or the successor of one
    CreateAuthority {
        /// The new file. No node needs it, and its holder can issue any credential
        #[arg(long, value_name = "FILE", value_parser = parse_output_path)]
        output: PathBuf,
    },
    /// Issue the credentials of one node or client
    Issue {
        /// The node's or client's name, unique in the cluster
        name: String,
        #[arg(long, help = ROLE_HELP)]
        role: Role,
        #[command(flatten)]
        issuer: IssuerArguments,
        /// A DNS name or IP address under which curl reaches a controller, or NBD clients reach a gateway; repeatable
        #[arg(long = "host", value_name = "HOST")]
        hosts: Vec<String>,
        /// Revoke all earlier credentials of this name and role when the new ones are first used. Without --generation,
        /// this needs the cluster, which orders them
        #[arg(long)]
        replace: bool,
        #[arg(long, value_name = "FILE", value_parser = parse_output_path)]
        output: PathBuf,
    },
    /// Give files a new key and certificate. The old ones are revoked when the new ones are first used
    Rotate {
        #[arg(required = true, value_name = "FILE")]
        files: Vec<PathBuf>,
        #[command(flatten)]
        issuer: IssuerArguments,
    },
    /// Print a --generation that follows all existing credentials of a name and role, for an authority without the cluster
    ReserveGeneration {
        name: String,
        #[arg(long, help = ROLE_HELP)]
        role: Role,
    },
    /// Set the authorities that files trust, to rotate the authority
    Trust {
        #[arg(required = true, value_name = "FILE")]
        files: Vec<PathBuf>,
        /// Repeatable. One of them must have issued each file
        #[arg(long = "authority", required = true, value_name = "FILE")]
        authorities: Vec<PathBuf>,
    },
    /// Show the holder, expiry and authorities of files
    Show {
        #[arg(required = true, value_name = "FILE")]
        files: Vec<PathBuf>,
        #[command(flatten)]
        format: Format,
    },
    /// Write ca-cert.pem, client-cert.pem and client-key.pem, as QEMU and libnbd expect them
    Export {
        file: PathBuf,
        #[arg(long, value_name = "DIRECTORY", value_parser = parse_output_path)]
        output_directory: PathBuf,
    },
    /// Revoke all existing credentials of a name and role, whatever their date, and close their connections
    Revoke {
        name: String,
        #[arg(long, help = ROLE_HELP)]
        role: Role,
        /// Revoke only those that are older than this file
        #[arg(long, value_name = "FILE")]
        older_than: Option<PathBuf>,
        /// The issuer, which then issues the next generation without --generation [default: authority.pem, if it exists]
        #[arg(long, value_name = "FILE", conflicts_with = "older_than")]
        authority: Option<PathBuf>,
        /// Accept a name that the controllers do not know, such as that of an nbd-client or of unused credentials,
        /// a gateway or server that running guests depend on, and a controller without which no majority runs
        #[arg(long)]
        force: bool,
    },
    /// List the cluster's revocations
    ListRevoked(Format),
}

const ROLE_HELP: &str = "controller, server, gateway, admin, read-only, tenant or nbd-client";

#[derive(clap::Args)]
pub struct IssuerArguments {
    #[arg(long, value_name = "FILE")]
    authority: PathBuf,
    /// Time until the credentials expire, at most 100y
    #[arg(long, value_name = "DURATION", default_value = "2y", value_parser = crate::duration::parse_duration)]
    valid_for: Duration,
    /// The code from `credentials revoke`, `list-revoked` or `reserve-generation` [default: from the authority's serial log]
    #[arg(long, value_name = "CODE")]
    generation: Option<String>,
}

impl IssuerArguments {
    fn load_authority(&self, identity: &Identity) -> Result<CertificateAuthority> {
        let mut authority = CertificateAuthority::load_with_serial_log(&self.authority)?;
        self.apply_generation(&mut authority, identity)?;
        Ok(authority)
    }

    fn apply_generation(&self, authority: &mut CertificateAuthority, identity: &Identity) -> Result<()> {
        if let Some(code) = &self.generation {
            authority.set_min_generation(parse_generation_code(identity, code)?);
        }
        Ok(())
    }
}

#[derive(Serialize)]
struct CredentialsDescription {
    file: PathBuf,
    name: String,
    role: Role,
    hosts: Vec<String>,
    serial: u64,
    expires_at: String,
    authority: String,
    trusted_authorities: Vec<String>,
}

impl CredentialsCommand {
    /// Only the commands that contact the cluster call `load_client`.
    pub async fn run_command(self, load_client: impl FnOnce() -> Result<Client>) -> Result<()> {
        match self {
            Self::CreateAuthority { output } => Ok(CertificateAuthority::generate()?.save(&output)?),
            Self::Issue { name, role, issuer, hosts, replace, output } => {
                let identity = Identity { name, role };
                let mut authority = issuer.load_authority(&identity)?;
                if replace && issuer.generation.is_none() {
                    let generation = reserve_replacement(load_client, &issuer.authority, &identity).await?;
                    authority.set_min_generation(generation);
                }
                let request = IssueRequest { identity, hosts, validity: issuer.valid_for, is_replacement: replace };
                Ok(authority.execute_request(&request)?.save(&output)?)
            }
            Self::ReserveGeneration { name, role } => {
                let request = ReservationRequest { name, role: role.to_string(), issued_serial: 0 };
                let generation = load_client()?.api.reserve_generation(&request).await?.generation;
                print_line(format_args!("{}", format_generation_code(&Identity::new(request.name, role), generation)))
            }
            Self::Rotate { files, issuer } => {
                let mut authority = CertificateAuthority::load_with_serial_log(&issuer.authority)?;
                rewrite_files(&files, |previous| {
                    anyhow::ensure!(
                        previous.list_authorities().contains(authority.get_certificate()),
                        "it does not trust {:?}; run `tervol credentials trust` on all files first",
                        issuer.authority
                    );
                    issuer.apply_generation(&mut authority, &previous.get_certificate().identity)?;
                    Ok(authority.rotate_credentials(previous, issuer.valid_for)?)
                })
            }
            Self::Trust { files, authorities } => {
                let authorities = authorities.iter().map(|path| CertificateAuthority::load_certificate(path));
                let authorities = authorities.collect::<Result<Vec<_>, _>>()?;
                rewrite_files(&files, |previous| Ok(previous.with_authorities(&authorities)?))
            }
            Self::Show { files, format } => show_files(files, format),
            Self::Export { file, output_directory } => export_file(&file, &output_directory),
            Self::Revoke { name, role, older_than, authority, force } => {
                let has_file = older_than.is_some();
                let identity = Identity { name, role };
                let min_serial = older_than.map_or(Ok(get_current_serial()), |path| read_serial(&path, &identity))?;
                let entry = RevocationEntry { name: identity.name.clone(), role: role.to_string(), min_serial };
                let Client { api, credentials, .. } = load_client()?;
                let authority = find_authority(authority.as_deref(), &credentials)?;
                if !has_file {
                    let is_own = *credentials.get_identity() == identity;
                    return revoke_generation(&api, &identity, &entry, authority, force, is_own).await;
                }
                let revocation = match api.revoke_credentials(&entry, false, force).await {
                    // The file proves that the name exists, and no guest depends on an unknown one.
                    Err(ClientError::Api(ApiError::UnknownHolder { .. })) => {
                        api.revoke_credentials(&entry, false, true).await?
                    }
                    result => result?,
                };
                let time = format_issue_time(revocation.min_serial);
                print_line(format_args!("Revoked the credentials of {identity} issued before {time}"))
            }
            Self::ListRevoked(format) => format.print_value(&load_client()?.api.list_revocations().await?, |entries| {
                let format_row = |entry: &RevocationEntry| {
                    let generation = SerialFields::decode_serial(entry.min_serial).generation;
                    let format_code = |role| format_generation_code(&Identity::new(&entry.name, role), generation);
                    let code = entry.role.parse().map(format_code).unwrap_or_default();
                    format!("{}\t{}\t{}\t{code}", entry.name, entry.role, format_issue_time(entry.min_serial))
                };
                format_table("NAME\tROLE\tISSUED BEFORE\tGENERATION", entries.iter().map(format_row))
            }),
        }
    }
}

/// Returns the generation of credentials that replace all others of `identity`. Neither a clock nor a copy of the serial log
/// can order them after credentials from another machine, so the controllers do.
async fn reserve_replacement(
    load_client: impl FnOnce() -> Result<Client>,
    authority: &Path,
    identity: &Identity,
) -> Result<u16> {
    let issued_serial = CertificateAuthority::read_issued_serial(authority, identity)?;
    let Identity { name, role } = identity;
    let reserve_generation = async || -> Result<_> {
        let Client { api, credentials, .. } = load_client()?;
        find_authority(Some(authority), &credentials)?;
        if api.get_upgrade_status().await?.cluster_version < ClusterVersion::V8.0 {
            return Ok(None);
        }
        let request = ReservationRequest { name: name.clone(), role: role.to_string(), issued_serial };
        Ok(Some(api.reserve_generation(&request).await?.generation))
    };
    let generation = reserve_generation().await.with_context(|| {
        format!(
            "--replace needs the cluster and an admin's credentials, or the --generation that \
             `tervol credentials reserve-generation {name} --role {role}` prints on a machine that has them"
        )
    })?;
    // Before cluster version 8, only the serial log orders the replacement.
    generation.or((issued_serial > 0).then_some(0)).with_context(|| {
        format!(
            "the serial log of authority={authority:?} has no credentials of {identity}, so --replace may not revoke them: \
             use the authority with its log, or run `tervol credentials revoke` first, or omit --replace for a new name"
        )
    })
}

/// Revokes all credentials of `identity`. `is_own` says that `api` uses one of them.
async fn revoke_generation(
    api: &ApiClient,
    identity: &Identity,
    entry: &RevocationEntry,
    authority: Option<&Path>,
    is_forced: bool,
    is_own: bool,
) -> Result<()> {
    let issued_serial = authority.map_or(Ok(0), |path| CertificateAuthority::read_issued_serial(path, identity))?;
    let entry = api.plan_revocation(entry, issued_serial, is_forced).await?;
    let code = format_generation_code(identity, SerialFields::decode_serial(entry.min_serial).generation);
    let mut execution = std::pin::pin!(api.execute_revocation(&entry, issued_serial, is_forced));
    // The command may be interrupted while it waits for the nodes, so the authority must know the next generation by then.
    let early_result = tokio::select! {
        result = &mut execution => match result {
            Ok(_) | Err(ClientError::Api(ApiError::Timeout { .. })) => Some(result),
            Err(ref error) if is_own && error.to_string().contains("CertificateRevoked") => Some(result),
            Err(error) if is_own => {
                let advice = format!("repeat the revocation. If that fails with CertificateRevoked, issue new credentials with --generation {code}");
                return Err(error).context(advice);
            }
            // A later revocation would miss the credentials of a generation that the controllers do not know.
            Err(error) => return Err(error).context("repeat the revocation before you issue new credentials"),
        },
        () = wait_until_stored(api, &entry) => None,
    };
    // If the authority cannot record the generation, the revocation still proceeds.
    let record_revocation = |path| CertificateAuthority::record_revocation(path, identity, entry.min_serial);
    let advice = if entry.min_serial == u64::MAX {
        Some("That was its last generation. Issue new credentials under another name".into())
    } else if matches!(authority.map(record_revocation), Some(Ok(true))) {
        None
    } else {
        Some(format!("Issue its next credentials with --generation {code}"))
    };
    let result = match early_result {
        Some(result) => result,
        None => execution.await,
    };
    if result.is_ok() {
        print_line(format_args!("Revoked the credentials of {identity}"))?;
    }
    advice.map(|advice| print_line(format_args!("{advice}"))).transpose()?;
    if matches!(result, Err(ClientError::Api(ApiError::Timeout { .. }))) {
        print_line(format_args!("A repetition revokes new credentials too, unless it names them with --older-than"))?;
    }
    Ok(result.map(drop)?)
}

async fn wait_until_stored(api: &ApiClient, entry: &RevocationEntry) {
    loop {
        tokio::time::sleep(REVOCATION_POLL_INTERVAL).await;
        if api.list_revocations().await.is_ok_and(|entries| entries.contains(entry)) {
            return;
        }
    }
}

fn parse_output_path(text: &str) -> Result<PathBuf> {
    anyhow::ensure!(text != "-", "a private key is not written to the standard output: name a file or directory");
    Ok(text.into())
}

fn format_issue_time(serial: u64) -> String {
    match SerialFields::decode_serial(serial).issued_at_microseconds {
        0 => "-".into(),
        microseconds => {
            humantime::format_rfc3339_seconds(SystemTime::UNIX_EPOCH + Duration::from_micros(microseconds)).to_string()
        }
    }
}

fn read_serial(path: &Path, expected: &Identity) -> Result<u64> {
    let certificate = Credentials::load(path)?.get_certificate();
    anyhow::ensure!(certificate.identity == *expected, "{path:?} belongs to {}, not {expected}", certificate.identity);
    Ok(certificate.serial)
}

/// Returns `None` if `authority` is omitted and the working directory has no authority that `client` trusts.
fn find_authority<'a>(authority: Option<&'a Path>, client: &Credentials) -> Result<Option<&'a Path>> {
    let path = authority.unwrap_or(Path::new("authority.pem"));
    match CertificateAuthority::load_certificate(path) {
        Ok(certificate) if client.list_authorities().contains(&certificate) => Ok(Some(path)),
        _ if authority.is_none() => Ok(None),
        Ok(_) => anyhow::bail!("authority={path:?} is not among the authorities that this client trusts"),
        Err(error) => Err(error.into()),
    }
}

/// Changes no file unless `convert` accepts all of them.
fn rewrite_files(files: &[PathBuf], mut convert: impl FnMut(&Credentials) -> Result<Credentials>) -> Result<()> {
    let convert_file = |path: &PathBuf| {
        convert(&Credentials::load(path)?).with_context(|| format!("cannot update {}", path.display()))
    };
    for (path, credentials) in files.iter().zip(files.iter().map(convert_file).collect::<Result<Vec<_>>>()?) {
        credentials.replace_file(path)?;
        print_line(format_args!("Updated {} of {}", path.display(), credentials.get_identity()))?;
    }
    Ok(())
}

fn show_files(files: Vec<PathBuf>, format: Format) -> Result<()> {
    let describe_file = |file: PathBuf| {
        let credentials = Credentials::load(&file)?;
        let certificate = credentials.get_certificate();
        Ok(CredentialsDescription {
            file,
            name: certificate.identity.name,
            role: certificate.identity.role,
            hosts: certificate.hosts,
            serial: certificate.serial,
            expires_at: humantime::format_rfc3339_seconds(certificate.expires_at).to_string(),
            authority: certificate.authority,
            trusted_authorities: credentials.list_authorities().iter().filter_map(find_authority_name).collect(),
        })
    };
    format.print_value(&files.into_iter().map(describe_file).collect::<Result<Vec<_>>>()?, |descriptions| {
        let format_row = |row: &CredentialsDescription| {
            let CredentialsDescription { name, role, expires_at, authority, .. } = row;
            let file = row.file.display();
            let trusted_count = row.trusted_authorities.len();
            format!("{file}\t{name}\t{role}\t{expires_at}\t{authority}\t{trusted_count}")
        };
        format_table("FILE\tNAME\tROLE\tEXPIRES\tISSUER\tTRUSTED AUTHORITIES", descriptions.iter().map(format_row))
    })
}

pub fn export_file(path: &Path, output_directory: &Path) -> Result<()> {
    let parts = Credentials::load(path)?.encode_parts();
    let result = DirBuilder::new().recursive(true).mode(0o700).create(output_directory);
    result.with_context(|| format!("cannot create {}", output_directory.display()))?;
    let files =
        [("ca-cert.pem", parts.authorities), ("client-cert.pem", parts.certificate), ("client-key.pem", parts.key)];
    files.iter().try_for_each(|(name, text)| replace_file(&output_directory.join(name), text))
}
