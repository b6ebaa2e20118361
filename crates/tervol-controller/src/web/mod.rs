//! The read-only web page. It is rendered here and has no script; `maud` escapes every name and label.

mod history;
mod plot;
mod sections;

use maud::{DOCTYPE, Markup, PreEscaped, html};
use serde::{Deserialize, Serialize};
use utoipa::IntoParams;

pub use self::history::{History, SAMPLE_INTERVAL};
use crate::StatusReader;
use crate::api::{ApiError, ClusterStatus, Event, EventQuery, ServerStatus, VolumeStatus};

const VOLUME_ROW_COUNT: usize = 12;
const SERVER_VOLUME_ROW_COUNT: usize = 200;
const EVENT_ROW_COUNT: usize = 10;

/// For every response that carries the page. It allows no script, frame, form or external resource.
pub const RESPONSE_HEADERS: [(&str, &str); 5] = [
    ("content-type", "text/html; charset=utf-8"),
    (
        "content-security-policy",
        "default-src 'none'; style-src 'unsafe-inline'; img-src data:; form-action 'none'; base-uri 'none'; frame-ancestors 'none'",
    ),
    ("referrer-policy", "no-referrer"),
    ("x-content-type-options", "nosniff"),
    ("cache-control", "no-store"),
];

#[derive(Clone, Debug, Default, Serialize, Deserialize, IntoParams)]
#[serde(default, deny_unknown_fields)]
pub struct PageQuery {
    /// Lists only this server's volumes and events.
    pub server: Option<String>,
    /// Lists only this volume and its events.
    pub volume: Option<String>,
    /// Lists the volumes whose names are greater than this one.
    pub after: Option<String>,
    /// Stops the page from reloading itself.
    pub is_paused: bool,
}

impl PageQuery {
    /// The link is relative, so it also works behind a proxy.
    fn format_link(&self) -> String {
        format!("?{}", serde_urlencoded::to_string(self).expect("every field is a scalar"))
    }
}

/// A copy of what the page shows, so that rendering does not hold the core's lock.
pub struct Page {
    query: PageQuery,
    pub status: ClusterStatus,
    servers: Vec<ServerStatus>,
    volumes: Vec<VolumeStatus>,
    /// The `after` parameter of the link to further volumes.
    next_after: Option<String>,
    events: Vec<Event>,
}

impl Page {
    pub fn collect(reader: &StatusReader, query: PageQuery) -> Result<Self, ApiError> {
        let status = reader.get_cluster_status();
        let (volumes, next_after) = match &query {
            PageQuery { volume: Some(name), .. } => (vec![reader.get_volume(name)?], None),
            PageQuery { server: Some(name), .. } => (reader.list_server_volumes(name, SERVER_VOLUME_ROW_COUNT)?, None),
            PageQuery { after: None, .. } if !status.degraded_volumes.is_empty() => {
                (status.degraded_volumes.iter().take(VOLUME_ROW_COUNT).cloned().collect(), Some(String::new()))
            }
            PageQuery { after, .. } => {
                let page = reader.list_volumes(after.as_deref().unwrap_or_default(), VOLUME_ROW_COUNT);
                (page.volumes, page.next_after)
            }
        };
        let (server, volume) = (query.server.clone(), query.volume.clone());
        let events =
            reader.list_events(&EventQuery { server, volume, limit: EVENT_ROW_COUNT, ..EventQuery::default() })?;
        Ok(Self { query, status, servers: reader.list_all_servers(), volumes, next_after, events })
    }

    pub fn render_html(&self, history: &History) -> String {
        let toggled_query = PageQuery { is_paused: !self.query.is_paused, ..self.query.clone() };
        let body = html! {
            header {
                h1 { a href="?" { "Tervol" } }
                span { "leader " (self.status.leader) }
                a #pause href=(toggled_query.format_link()) { @if self.query.is_paused { "Resume" } @else { "Pause" } }
            }
            (self.render_summary())
            div.plots { (history.render_plots()) }
            div.columns {
                (self.render_racks())
                div { (self.render_volumes()) (self.render_events()) }
            }
        };
        render_document(&self.status.health.to_string(), self.query.is_paused, body)
    }
}

/// Unlike a browser's own error page, this one reloads until the cluster answers again.
pub fn render_error(message: &str) -> String {
    let body = html! {
        header { h1 { a href="?" { "Tervol" } } }
        section #verdict .unavailable { h2 { "No current status" } p { (message) } }
    };
    render_document("error", false, body)
}

fn render_document(title: &str, is_paused: bool, body: Markup) -> String {
    let document = html! {
        (DOCTYPE)
        html lang="en" {
            head {
                meta charset="utf-8";
                meta name="viewport" content="width=device-width, initial-scale=1";
                @if !is_paused { meta http-equiv="refresh" content="2"; }
                title { "Tervol: " (title) }
                link rel="icon" href="data:,";
                style { (PreEscaped(include_str!("style.css"))) }
            }
            body { (body) }
        }
    };
    document.into_string()
}
