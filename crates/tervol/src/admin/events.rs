//! `tervol events`

use std::time::{Duration, UNIX_EPOCH};

use anyhow::Result;
use tervol_controller::api::{Event, EventQuery};

use super::Client;
use crate::output::{Format, format_table};

#[derive(clap::Args)]
pub struct EventsCommand {
    /// Show only this volume's events
    #[arg(long, value_name = "NAME")]
    volume: Option<String>,
    /// Show only this server's events
    #[arg(long, value_name = "NAME")]
    server: Option<String>,
    /// Show only these kinds, such as election_started,eviction,stale_session_refused,promotion
    #[arg(long, value_name = "KIND,...")]
    kind: Option<String>,
    /// Show only the events of this last period, such as 15m
    #[arg(long, value_name = "DURATION", value_parser = humantime::parse_duration)]
    since: Option<Duration>,
    /// Show only the events with a greater sequence number
    #[arg(long, value_name = "SEQUENCE", default_value_t = 0)]
    after: u64,
    /// Show only the events with a lower sequence number
    #[arg(long, value_name = "SEQUENCE")]
    before: Option<u64>,
    /// Show at most this many of the latest matching events
    #[arg(long, value_name = "N", default_value_t = 1000)]
    limit: usize,
    #[command(flatten)]
    format: Format,
}

impl EventsCommand {
    pub async fn run_command(self, client: &Client) -> Result<()> {
        let Self { volume, server, kind, since, after, before, limit, format } = self;
        let since_unix_milliseconds =
            UNIX_EPOCH.elapsed()?.saturating_sub(since.unwrap_or(Duration::MAX)).as_millis() as u64;
        let query = EventQuery { volume, server, kind, after, before, since_unix_milliseconds, limit };
        format.print_value(&client.api.list_events(&query).await?, |events| {
            format_table("SEQUENCE\tTIME\tKIND\tVOLUME\tSERVER\tDETAIL", events.iter().map(format_event))
        })
    }
}

fn format_event(event: &Event) -> String {
    let time = humantime::format_rfc3339_millis(UNIX_EPOCH + Duration::from_millis(event.unix_milliseconds));
    let [volume, server] = [&event.volume, &event.server].map(|name| name.as_deref().unwrap_or("-"));
    format!("{}\t{time}\t{}\t{volume}\t{server}\t{}", event.sequence, event.kind, event.detail)
}
