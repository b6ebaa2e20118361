//! `tervol events`

use std::time::{Duration, UNIX_EPOCH};

use anyhow::Result;
use tervol_api::{Event, EventQuery};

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
    /// Show only what this admin or gateway asked for
    #[arg(long, value_name = "NAME")]
    actor: Option<String>,
    /// Show only these kinds, such as election_started,eviction,stale_session_refused,promotion
    #[arg(long, value_name = "KIND,...")]
    kind: Option<String>,
    /// Show only the events of this last period, such as 15m
    #[arg(long, value_name = "DURATION", value_parser = crate::duration::parse_duration)]
    since: Option<Duration>,
    /// Show the first events with a greater sequence number, instead of the latest ones
    #[arg(long, value_name = "SEQUENCE")]
    after: Option<u64>,
    /// Show only the events with a lower sequence number
    #[arg(long, value_name = "SEQUENCE")]
    before: Option<u64>,
    /// Show at most this many events
    #[arg(long, value_name = "N", default_value_t = 1000)]
    limit: usize,
    #[command(flatten)]
    format: Format,
}

impl EventsCommand {
    pub async fn run_command(self, client: &Client) -> Result<()> {
        let Self { volume, server, actor, kind, since, after, before, limit, format } = self;
        let since_unix_milliseconds =
            UNIX_EPOCH.elapsed()?.saturating_sub(since.unwrap_or(Duration::MAX)).as_millis() as u64;
        let is_forward = after.is_some() && before.is_none();
        let after = after.unwrap_or(0);
        let query =
            EventQuery { volume, server, actor, kind, after, is_forward, before, since_unix_milliseconds, limit };
        format.print_value(&client.api.list_events(&query).await?, |events| {
            format_table("SEQUENCE\tTIME\tKIND\tVOLUME\tSERVER\tACTOR\tDETAIL", events.iter().map(format_event))
        })
    }
}

fn format_event(event: &Event) -> String {
    let time = humantime::format_rfc3339_millis(UNIX_EPOCH + Duration::from_millis(event.unix_milliseconds));
    let [volume, server, actor] =
        [&event.volume, &event.server, &event.actor].map(|name| name.as_deref().unwrap_or("-"));
    format!("{}\t{time}\t{}\t{volume}\t{server}\t{actor}\t{}", event.sequence, event.kind, event.detail)
}
