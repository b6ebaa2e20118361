//! `tervol-migrate`: converts the data directory of one stopped node from any earlier release.
//!
//! Every check precedes the first write, so a refusal changes nothing. After a kill, another run continues.

mod directory;
mod server;

use std::io::Write;
use std::path::{Path, PathBuf};
use std::process::ExitCode;

use anyhow::{Context, Result};
use clap::Parser;
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};

use crate::directory::{DirectoryKind, classify_directory, run_as_file_owner};

const UNCHANGED_MESSAGE: &str = "Nothing has an earlier format. The directory is unchanged";
const CONTROLLER_MESSAGE: &str =
    "Converted the controller's directory. Plain names are fenced until `tervol recovery admit GATEWAY`";

/// Convert the data directory of a stopped Tervol node from any earlier release. After an interruption, run it again
#[derive(Parser)]
#[command(version)]
struct Arguments {
    /// The `data_directory` of a server or controller
    #[arg(long, value_name = "PATH")]
    directory: PathBuf,
    /// Convert a server despite damage in a WAL or an index. Its affected replicas lose their votes, and its peers repair them
    #[arg(long)]
    record_damage: bool,
}

/// Returns the report for the standard output.
#[tokio::main(flavor = "current_thread")]
async fn convert_directory(directory: &Path, records_damage: bool) -> Result<String> {
    let kind = classify_directory(directory)?;
    if let Some(main_file) = kind.get_main_file() {
        run_as_file_owner(&directory.join(main_file))?;
    }
    let report = match kind {
        DirectoryKind::Server => server::convert_server_directory(directory, records_damage).await?,
        DirectoryKind::Controller => {
            tervol_controller::runtime::convert_directory(directory).await?.then(|| CONTROLLER_MESSAGE.into())
        }
        DirectoryKind::Stateless => None,
    };
    Ok(report.unwrap_or_else(|| UNCHANGED_MESSAGE.into()))
}

fn main() -> ExitCode {
    let Arguments { directory, record_damage } = Arguments::parse();
    // A store opens the files of all its replicas. If the limit stays too low, loading it fails.
    let maximum = getrlimit(Resource::Nofile).maximum;
    _ = setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum });
    match convert_directory(&directory, record_damage)
        .with_context(|| format!("cannot convert directory={}", directory.display()))
    {
        Ok(report) => {
            // The conversion is complete even if the output is closed.
            _ = writeln!(std::io::stdout(), "{report}");
            ExitCode::SUCCESS
        }
        Err(error) => {
            let mut causes = Vec::from_iter(error.chain().map(ToString::to_string));
            // The store's errors include the text of their source.
            causes.dedup_by(|cause, previous| previous.ends_with(&*cause));
            eprintln!("error: {}", causes.join(": "));
            ExitCode::FAILURE
        }
    }
}
