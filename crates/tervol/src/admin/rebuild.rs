//! `tervol rebuild`

use std::fmt::Display;
use std::str::FromStr;

use anyhow::{Result, anyhow, ensure};
use bytesize::ByteSize;
use clap::builder::BoolishValueParser;
use serde_json::{Map, Value, json};
use tervol_api::{BaseSource, RebuildLimits};

use super::Client;
use crate::output::Format;

const AUTO: &str = "auto";
const UNLIMITED: &str = "unlimited";
/// A smaller number without a unit was probably meant in kB or MB.
const MIN_RATE_WITHOUT_UNIT: u64 = 1_000_000;

#[derive(clap::Subcommand)]
pub enum RebuildCommand {
    /// Show the rebuild limits, after changing those that are given
    Limits(LimitsArguments),
    /// Set whether a volume's rebuilds start before others and do not yield to guests
    Priority {
        volume: String,
        #[arg(value_name = "on|off", action = clap::ArgAction::Set, value_parser = BoolishValueParser::new(), hide_possible_values = true)]
        is_enabled: bool,
    },
}

#[derive(clap::Args)]
pub struct LimitsArguments {
    /// Concurrent rebuilds that one server may send
    #[arg(long, value_name = "N|unlimited")]
    source_slots: Option<Limit<u32>>,
    /// Concurrent rebuilds that one server may receive
    #[arg(long, value_name = "N|unlimited")]
    target_slots: Option<Limit<u32>>,
    /// Base-lane bytes that one server may send per second, such as 50MB
    #[arg(long, value_name = "SIZE|unlimited", value_parser = parse_rate)]
    max_rate: Option<Limit<ByteSize>>,
    /// Each server's link capacity per second and direction, such as 1.2GB. `auto` is the speed of its NIC, divided by
    /// the servers on its host
    #[arg(long, value_name = "SIZE|auto", value_parser = parse_capacity)]
    link_capacity: Option<Limit<ByteSize>>,
    /// Whether the network serves DSCP CS1 last, so that rebuilds may fill the links
    #[arg(long, value_name = "on|off", value_parser = BoolishValueParser::new(), hide_possible_values = true)]
    priority_queues: Option<bool>,
    /// Whether rebuilds yield to guests
    #[arg(long, value_name = "on|off", value_parser = BoolishValueParser::new(), hide_possible_values = true)]
    pacing: Option<bool>,
    /// Whether log lanes omit overwritten data
    #[arg(long, value_name = "on|off", value_parser = BoolishValueParser::new(), hide_possible_values = true)]
    coalescing: Option<bool>,
    /// Which member sends the base lane
    #[arg(long, value_name = "auto|primary|backup")]
    base_source: Option<BaseSource>,
    #[command(flatten)]
    format: Format,
}

#[derive(Clone)]
pub struct Limit<T>(pub Option<T>);

impl<T: FromStr> FromStr for Limit<T> {
    type Err = T::Err;

    fn from_str(text: &str) -> Result<Self, T::Err> {
        (text != UNLIMITED).then(|| text.parse()).transpose().map(Self)
    }
}

impl<T: Display> Display for Limit<T> {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        match &self.0 {
            Some(value) => value.fmt(formatter),
            None => formatter.write_str(UNLIMITED),
        }
    }
}

/// Parses bytes per second.
pub fn parse_rate(text: &str) -> Result<Limit<ByteSize>> {
    let is_ambiguous = text.trim().parse::<f64>().is_ok_and(|rate| rate > 0.0 && rate < MIN_RATE_WITHOUT_UNIT as f64);
    ensure!(!is_ambiguous, "the rate needs a unit: write {text}MB, or {text}B for bytes per second");
    let text = text.strip_suffix("/s").unwrap_or(text);
    let is_bit_rate = text.trim().ends_with('b') && text.contains(char::is_uppercase);
    ensure!(!is_bit_rate, "the unit of {text:?} means bits: write the rate in bytes, such as 100MB");
    text.parse().map_err(|error| anyhow!("{error}"))
}

fn parse_capacity(text: &str) -> Result<Limit<ByteSize>> {
    ensure!(text != UNLIMITED, "the capacity is a rate, such as 1.2GB, or {AUTO}");
    if text == AUTO { Ok(Limit(None)) } else { parse_rate(text) }
}

/// Omits the fields without a value, so that a request cannot undo a concurrent change of those.
pub fn collect_changes(fields: impl IntoIterator<Item = (&'static str, Option<Value>)>) -> Map<String, Value> {
    fields.into_iter().filter_map(|(name, value)| Some((name.into(), value?))).collect()
}

impl RebuildCommand {
    pub async fn run_command(self, client: &Client) -> Result<()> {
        match self {
            Self::Limits(arguments) => arguments.update_limits(client).await,
            Self::Priority { volume, is_enabled } => {
                client.api.set_rebuild_priority(&volume, is_enabled).await?;
                Ok(())
            }
        }
    }
}

impl LimitsArguments {
    async fn update_limits(self, client: &Client) -> Result<()> {
        let Self {
            source_slots,
            target_slots,
            max_rate,
            link_capacity,
            priority_queues,
            pacing,
            coalescing,
            base_source,
            format,
        } = self;
        let changes = collect_changes([
            ("source_slots", source_slots.map(|limit| json!(limit.0))),
            ("target_slots", target_slots.map(|limit| json!(limit.0))),
            ("max_bytes_per_second", max_rate.map(|limit| json!(limit.0.map(|size| size.0)))),
            ("link_bytes_per_second", link_capacity.map(|limit| json!(limit.0.map(|size| size.0)))),
            ("has_priority_queues", priority_queues.map(Value::from)),
            ("is_pacing_enabled", pacing.map(Value::from)),
            ("is_coalescing_enabled", coalescing.map(Value::from)),
            ("base_source", base_source.map(|source| json!(source))),
        ]);
        if !changes.is_empty() {
            client.api.set_rebuild_limits(changes).await?;
        }
        format.print_value(&client.api.get_rebuild_limits().await?, format_limits)
    }
}

fn format_limits(limits: &RebuildLimits) -> String {
    let format_rate = |rate| format!("{}/s", ByteSize(rate));
    let format_switch = |is_enabled| if is_enabled { "on" } else { "off" };
    format!(
        "Source slots:\t{}\nTarget slots:\t{}\nMaximum rate:\t{}\nLink capacity:\t{}\nPriority queues:\t{}\n\
         Pacing:\t{}\nCoalescing:\t{}\nBase source:\t{}",
        Limit(limits.source_slots),
        Limit(limits.target_slots),
        Limit(limits.max_bytes_per_second.map(format_rate)),
        limits.link_bytes_per_second.map_or(AUTO.into(), format_rate),
        format_switch(limits.has_priority_queues),
        format_switch(limits.is_pacing_enabled),
        format_switch(limits.is_coalescing_enabled),
        limits.base_source
    )
}
