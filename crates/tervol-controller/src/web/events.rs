//! The page's table of events.

use std::time::{Duration, UNIX_EPOCH};

use maud::{Markup, html};

use super::{Page, PageQuery, PageView};
use tervol_api::Event;

impl Page {
    pub(super) fn render_events(&self) -> Markup {
        let query = PageQuery {
            view: Some(PageView::Events),
            after_sequence: None,
            before_sequence: None,
            ..self.query.clone()
        };
        let is_latest = self.query.after_sequence.is_none() && self.query.before_sequence.is_none();
        html! {
            section #events {
                h2 { @if is_latest { "Latest events" } @else { "Events" } }
                table {
                    tr { th { "Time (UTC)" } th { "Kind" } th { "Volume" } th { "Server" } th { "Actor" } th { "Detail" } }
                    @for event in self.events.iter().rev() { (self.render_event(event, &query)) }
                }
                p.legend {
                    span { "Showing " (self.events.len()) }
                    @if let Some(newest) = self.events.last().filter(|_| !is_latest) {
                        a #newer href=(PageQuery { after_sequence: Some(newest.sequence), ..query.clone() }.format_link()) { "Newer events" }
                    }
                    @if !is_latest { a #latest href=(query.format_link()) { "Latest events" } }
                    @if let Some(oldest) = self.events.first().filter(|_| self.has_older_events) {
                        a #older href=(PageQuery { before_sequence: Some(oldest.sequence), ..query.clone() }.format_link()) { "Older events" }
                    }
                }
            }
        }
    }

    fn render_event(&self, event: &Event, query: &PageQuery) -> Markup {
        let time = humantime::format_rfc3339_seconds(UNIX_EPOCH + Duration::from_millis(event.unix_milliseconds));
        let actor_link = PageQuery { actor: event.actor.clone(), ..query.clone() }.format_link();
        html! {
            tr {
                td.unbroken { (time.to_string().replace('T', " ").trim_end_matches('Z')) }
                td { (event.kind) }
                td.unbroken data-label="Volume" {
                    @if let Some(name) = &event.volume {
                        @if self.deleted_names.contains(name) { (name) } @else { a href=(self.link_volume(name)) { (name) } }
                    }
                }
                td.unbroken data-label="Server" { @if let Some(name) = &event.server { a href=(self.link_server(name)) { (name) } } }
                td.unbroken data-label="Actor" { @if let Some(name) = &event.actor { a.actor href=(actor_link) { (name) } } }
                td.detail { (event.detail) }
            }
        }
    }
}
