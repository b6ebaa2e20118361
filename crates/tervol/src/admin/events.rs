//! `tervol events`

use std::time::{Duration, UNIX_EPOCH};

use anyhow::Result;
use tervol_controller::api::Event;

use super::Client;
use crate::output::{Format, format_table};

#[derive(clap::Args)]
pub struct EventsCommand {
    /// Show only this volume's events
    #[arg(long, value_name = "NAME")]
    volume: Option<String>,
    /// Show only the events with a greater sequence number
    #[arg(long, value_name = "SEQUENCE", default_value_t = 0)]
    after: u64,
    /// Show at most this many of the latest events
    #[arg(long, value_name = "N", default_value_t = 1000)]
    limit: usize,
    #[command(flatten)]
    format: Format,
}

impl EventsCommand {
    pub async fn execute(self, client: &Client) -> Result<()> {
        let events = client.api.list_events(self.volume.as_deref(), self.after, self.limit).await?;
        self.format.print_value(&events, |events| {
            format_table("SEQUENCE\tTIME\tKIND\tVOLUME\tSERVER\tDETAIL", events.iter().map(format_event))
        })
    }
}

fn format_event(event: &Event) -> String {
    let time = humantime::format_rfc3339_millis(UNIX_EPOCH + Duration::from_millis(event.unix_milliseconds));
    let [volume, server] = [&event.volume, &event.server].map(|name| name.as_deref().unwrap_or("-"));
    format!("{}\t{time}\t{:?}\t{volume}\t{server}\t{}", event.sequence, event.kind, event.detail)
}
