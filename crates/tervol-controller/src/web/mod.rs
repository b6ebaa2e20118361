//! The read-only web page. It is rendered here, where `maud` escapes every name and label. `refresh.js` updates it.

mod activity;
mod events;
mod gateways;
mod history;
mod plot;
mod sections;

use std::collections::BTreeSet;
use std::sync::LazyLock;

use aws_lc_rs::digest::{SHA256, digest};
use base64::prelude::{BASE64_STANDARD, Engine};
use maud::{DOCTYPE, Markup, PreEscaped, html};

pub use self::history::{History, SAMPLE_INTERVAL};
use crate::StatusReader;
use tervol_api::{
    ApiError, ClusterStatus, Event, EventQuery, GatewayStatus, Latency, PageQuery, PageView, ServerStatus, TopQuery,
    TopStatus, VolumePage, VolumeQuery, VolumeStatus,
};

const OVERVIEW_ROW_COUNT: usize = 12;
const LIST_ROW_COUNT: usize = 200;
const EVENT_ROW_COUNT: usize = 10;
const SCRIPT: &str = include_str!("refresh.js");

/// For every response that carries the page. They allow no frame, no external resource and no script but `SCRIPT`.
pub fn get_response_headers() -> [(&'static str, &'static str); 5] {
    static CONTENT_POLICY: LazyLock<String> = LazyLock::new(|| {
        let script_hash = BASE64_STANDARD.encode(digest(&SHA256, SCRIPT.as_bytes()));
        format!(
            "default-src 'none'; script-src 'sha256-{script_hash}'; connect-src 'self'; style-src 'unsafe-inline'; \
             img-src data:; form-action 'self'; base-uri 'none'; frame-ancestors 'none'"
        )
    });
    [
        ("content-type", "text/html; charset=utf-8"),
        ("content-security-policy", CONTENT_POLICY.as_str()),
        ("referrer-policy", "no-referrer"),
        ("x-content-type-options", "nosniff"),
        ("cache-control", "no-store"),
    ]
}

/// A copy of what the page shows, so that rendering does not hold the core's lock.
pub struct Page {
    query: PageQuery,
    pub status: ClusterStatus,
    servers: Vec<ServerStatus>,
    volumes: Vec<VolumeStatus>,
    /// The volumes that match `query`, on all pages.
    match_count: usize,
    /// The `after` parameter of the link to further volumes.
    next_after: Option<String>,
    events: Vec<Event>,
    has_older_events: bool,
    /// The names in `events` that no volume has any more.
    deleted_names: BTreeSet<String>,
    /// Only in the view `top`.
    top: Option<TopStatus>,
    /// Only in the view `gateways`.
    gateways: Vec<GatewayStatus>,
    /// The age and value of each sample of `query.volume`.
    latencies: Vec<(std::time::Duration, Latency)>,
}

impl Page {
    pub fn collect(reader: &StatusReader, query: PageQuery) -> Result<Self, ApiError> {
        let status = reader.get_cluster_status();
        let (page, match_count) = match &query.volume {
            Some(name) => (VolumePage { volumes: vec![reader.get_volume(name)?], next_after: None }, 1),
            None if query.is_overview() && !status.degraded_volumes.is_empty() => {
                let volumes = status.degraded_volumes.iter().take(OVERVIEW_ROW_COUNT).cloned().collect();
                (VolumePage { volumes, next_after: Some(String::new()) }, reader.count_degraded_volumes())
            }
            None => reader.search_volumes(&VolumeQuery {
                label: None,
                snapshot: None,
                server: query.server.clone(),
                health: query.health,
                search: query.search.clone(),
                after: query.after.clone().unwrap_or_default(),
                limit: if query.is_overview() || query.view.is_some() { OVERVIEW_ROW_COUNT } else { LIST_ROW_COUNT },
                pool: Default::default(),
            })?,
        };
        let VolumePage { volumes, next_after } = page;
        let event_query = EventQuery {
            server: query.server.clone(),
            volume: query.volume.clone(),
            actor: query.actor.clone(),
            after: query.after_sequence.unwrap_or(0),
            is_forward: query.after_sequence.is_some() && query.before_sequence.is_none(),
            before: query.before_sequence,
            limit: if query.view == Some(PageView::Events) { LIST_ROW_COUNT } else { EVENT_ROW_COUNT },
            ..EventQuery::default()
        };
        let events = reader.list_events(&event_query)?;
        let before = events.first().map(|event| event.sequence);
        let has_older_events = !reader
            .list_events(&EventQuery { after: 0, is_forward: false, before, limit: 1, ..event_query })?
            .is_empty();
        let names = events.iter().filter_map(|event| event.volume.clone());
        let deleted_names = names.filter(|name| reader.get_volume(name).is_err()).collect();
        let top_query =
            TopQuery { sort: query.sort.unwrap_or_default(), server: query.server.clone(), ..TopQuery::default() };
        let top = (query.view == Some(PageView::Top)).then(|| reader.get_top(&top_query)).transpose()?;
        let gateways = if query.view == Some(PageView::Gateways) { reader.list_gateways() } else { Vec::new() };
        let latencies = if query.volume.is_some() { reader.list_latencies(volumes[0].volume_id) } else { Vec::new() };
        Ok(Self {
            query,
            status,
            servers: reader.list_all_servers(),
            volumes,
            match_count,
            next_after,
            events,
            has_older_events,
            deleted_names,
            top,
            gateways,
            latencies,
        })
    }

    pub fn render_html(&self, history: &History) -> String {
        let toggled_query = PageQuery { is_paused: !self.query.is_paused, ..self.query.clone() };
        let body = html! {
            header {
                (render_navigation(&self.query))
                span { "leader " (self.status.leader) }
                a #pause href=(toggled_query.format_link()) { @if self.query.is_paused { "Resume" } @else { "Pause" } }
            }
            (self.render_summary())
            // The plots cover the whole cluster, so a filtered view omits them.
            @if self.query.is_overview() { div.plots { (history.render_plots()) } }
            @if self.query.volume.is_some() { (self.render_volume_io(&self.volumes[0])) }
            @match self.query.view {
                Some(PageView::Top) => { @if let Some(top) = &self.top { (self.render_top(top)) } }
                Some(PageView::Gateways) => (self.render_gateways()),
                Some(PageView::Events) => (self.render_events()),
                None => div.columns {
                    (self.render_racks())
                    div { (self.render_volumes()) (self.render_events()) }
                },
            }
        };
        let suffix = if self.status.offline_gateways.is_empty() { "" } else { ", gateway offline" };
        render_document(&format!("{}{suffix}", self.status.health), self.query.is_paused, body)
    }
}

fn render_navigation(query: &PageQuery) -> Markup {
    html! {
        h1 { a href="?" { "Tervol" } }
        @for view in <PageView as strum::VariantArray>::VARIANTS {
            a.view href=(PageQuery { view: Some(*view), is_paused: query.is_paused, ..PageQuery::default() }.format_link()) { (view) }
        }
        form role="search" {
            input type="search" name="search" value=[&query.search] placeholder="Volume name" aria-label="Volume name";
            @if query.is_paused { input type="hidden" name="is_paused" value="true"; }
            button { "Search" }
        }
        span #age {}
    }
}

/// Unlike a browser's own error page, this one is replaced when the cluster answers again.
pub fn render_error(message: &str) -> String {
    let body = html! {
        header { (render_navigation(&PageQuery::default())) }
        section #verdict .unavailable { h2 { "No current status" } p #error { (message) } }
    };
    render_document("error", false, body)
}

/// For a query that names an unknown volume or server.
pub fn render_not_found(message: &str) -> String {
    let body = html! {
        header { (render_navigation(&PageQuery::default())) }
        section #not-found { h2 { "Not found" } p { (message) } p.legend { a href="?after=" { "All volumes" } } }
    };
    render_document("not found", false, body)
}

fn render_document(title: &str, is_paused: bool, body: Markup) -> String {
    let document = html! {
        (DOCTYPE)
        html lang="en" {
            head {
                meta charset="utf-8";
                meta name="viewport" content="width=device-width, initial-scale=1";
                @if !is_paused { noscript { meta http-equiv="refresh" content="2"; } }
                title { "Tervol: " (title) }
                link rel="icon" href="data:,";
                style { (PreEscaped(include_str!("style.css"))) }
            }
            body data-paused[is_paused] {
                p #stale { "The age of this status is unknown, because the page's script is not running." }
                main data-title=(title) { (body) }
                script #refresh { (PreEscaped(SCRIPT)) }
            }
        }
    };
    document.into_string()
}
