//! The page's table of gateways.

use maud::{Markup, html};

use super::{LIST_ROW_COUNT, Page, PageQuery};

impl Page {
    pub(super) fn render_gateways(&self) -> Markup {
        let after = self.query.after.as_deref().unwrap_or_default();
        let remaining = &self.gateways[self.gateways.partition_point(|gateway| gateway.name.as_str() <= after)..];
        let next_after = remaining.get(LIST_ROW_COUNT).map(|_| remaining[LIST_ROW_COUNT - 1].name.clone());
        html! {
            section #gateways {
                h2 { "Gateways" }
                table {
                    tr { th { "Name" } th { "State" } th { "Clients" } th { "Volumes" } th { "Fenced from" } }
                    @for gateway in remaining.iter().take(LIST_ROW_COUNT) {
                        tr {
                            td { (gateway.name) }
                            td { @if gateway.is_online { span.badge.healthy { "online" } } @else { span.badge.offline { "offline" } } }
                            td data-label="Clients" { @if let Some(client_count) = gateway.client_count { (client_count) } }
                            @for (label, names) in [("Volumes", &gateway.volumes), ("Fenced from", &gateway.fenced_volumes)] {
                                td data-label=(label) { @for name in names { a href=(self.link_volume(name)) { (name) } " " } }
                            }
                        }
                    }
                }
                p.legend {
                    span { "Showing " (remaining.len().min(LIST_ROW_COUNT)) " of " (self.gateways.len()) }
                    @if next_after.is_some() { a href=(PageQuery { after: next_after, ..self.query.clone() }.format_link()) { "Next page" } }
                }
            }
        }
    }
}
