//! Results go to stdout, and progress goes to stderr.

use std::fmt::Display;
use std::io::{self, Write};
use std::time::Duration;

use anyhow::Result;
use bytesize::ByteSize;
use indicatif::{ProgressBar, ProgressFinish, ProgressStyle};
use serde::Serialize;
use tabwriter::TabWriter;

#[derive(Clone, Copy, Default, clap::Args)]
pub struct Format {
    /// Print JSON
    #[arg(long)]
    pub json: bool,
}

impl Format {
    pub fn print_value<T: Serialize>(self, value: &T, format_text: impl FnOnce(&T) -> String) -> Result<()> {
        if self.json {
            print_verbatim(&(serde_json::to_string_pretty(value)? + "\n"))
        } else {
            print_line(format_text(value))
        }
    }
}

/// Aligns tab-separated columns.
pub fn print_line(text: impl Display) -> Result<()> {
    let mut writer = TabWriter::new(Vec::new());
    writeln!(writer, "{text}")?;
    print_verbatim(&String::from_utf8(writer.into_inner()?)?)
}

/// A closed pipe, as in `tervol events | head`, is not an error.
pub fn print_verbatim(text: &str) -> Result<()> {
    match io::stdout().write_all(text.as_bytes()) {
        Err(error) if error.kind() == io::ErrorKind::BrokenPipe => Ok(()),
        result => Ok(result?),
    }
}

/// Prints a line to stderr. Unlike `eprintln!`, it does not panic if that is unwritable.
pub fn print_note(text: impl Display) {
    _ = writeln!(io::stderr(), "{text}");
}

pub fn format_table(header: &str, rows: impl IntoIterator<Item = String>) -> String {
    std::iter::once(header.to_owned()).chain(rows).collect::<Vec<_>>().join("\n")
}

pub fn format_bytes(byte_count: u64) -> String {
    ByteSize(byte_count).to_string()
}

/// Hidden unless stderr is a terminal, and erased on drop.
pub fn create_progress_bar(message: impl Into<String>) -> ProgressBar {
    create_indicator("{msg} {wide_bar} {bytes}/{total_bytes} {bytes_per_sec} ETA {eta}", message.into())
}

pub fn create_spinner(message: impl Into<String>) -> ProgressBar {
    create_indicator("{spinner} {msg} ({elapsed})", message.into())
}

fn create_indicator(template: &str, message: String) -> ProgressBar {
    let style = ProgressStyle::with_template(template).expect("the templates are constants");
    let indicator = ProgressBar::new(0).with_style(style).with_message(message).with_finish(ProgressFinish::AndClear);
    indicator.enable_steady_tick(Duration::from_millis(100));
    indicator
}

pub fn set_progress(bar: &ProgressBar, completed_bytes: u64, total_bytes: u64) {
    bar.set_length(total_bytes);
    bar.set_position(completed_bytes);
}
