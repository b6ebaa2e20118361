//! The page's summary, racks and volumes.

use std::collections::BTreeMap;

use bytesize::ByteSize;
use maud::{Markup, html};

use super::{Page, PageQuery};
use tervol_api::{Health, ServerMode, ServerStatus, SpaceLevel, VolumeStatus, format_seconds};

/// In a larger cluster, a server is a small square with a tooltip.
const MAX_LABELLED_SERVER_COUNT: usize = 48;

/// Ordered by how urgently it needs attention.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, derive_more::Display)]
#[display(rename_all = "snake_case")]
enum ServerClass {
    Offline,
    Impaired,
    Inactive,
    Online,
}

fn classify_server(server: &ServerStatus) -> ServerClass {
    match server {
        ServerStatus { is_online: false, .. } => ServerClass::Offline,
        _ if server.space_level > SpaceLevel::Normal || server.is_slow => ServerClass::Impaired,
        _ if server.mode != ServerMode::Active => ServerClass::Inactive,
        _ => ServerClass::Online,
    }
}

fn describe_server(server: &ServerStatus) -> String {
    let ServerStatus { name, mode, host, replica_count, primary_count, .. } = server;
    let state = server.describe_state();
    let free_space = ByteSize(server.free_bytes);
    format!("{name} on {host}: {state}, {mode}, {replica_count} replicas, {primary_count} primaries, {free_space} free")
}

impl Page {
    pub(super) fn link_server(&self, name: &str) -> String {
        PageQuery { server: Some(name.into()), is_paused: self.query.is_paused, ..PageQuery::default() }.format_link()
    }

    pub(super) fn link_volume(&self, name: &str) -> String {
        PageQuery { volume: Some(name.into()), is_paused: self.query.is_paused, ..PageQuery::default() }.format_link()
    }

    pub(super) fn render_summary(&self) -> Markup {
        let status = &self.status;
        let healthy_count = status.volume_count
            - status.verifying_volume_count
            - status.degraded_volume_count
            - status.unavailable_volume_count
            - status.incomplete_volume_count;
        let reachable_count = status.controllers.iter().filter(|controller| controller.is_reachable).count();
        let ratios = [
            (healthy_count, status.volume_count, "volumes healthy"),
            (status.online_server_count, status.server_count, "servers online"),
            (reachable_count, status.controllers.len(), "controllers up"),
        ];
        let volume_advice = self.query.volume.as_ref().and_then(|_| status.describe_advice(&self.volumes));
        let advice = volume_advice.or_else(|| status.describe_advice(&status.degraded_volumes));
        html! {
            section #verdict class=(status.health) {
                div {
                    h2 { (status.describe_safety()) }
                    p { "Rebuilds: " (status.describe_repair().join("; ")) }
                    @if let Some(advice) = advice { p #advice { b { (advice) } } }
                    @for warning in status.list_warnings() { p.warning { b { (warning) } } }
                    @for controller in &status.controllers {
                        @if !controller.is_reachable {
                            p.controller { b { (controller.name) " is unreachable." } " See TervolControllerUnreachable in docs/runbook.md." }
                        } @else if !controller.is_caught_up {
                            p.controller { (controller.name) " is catching up." }
                        }
                    }
                }
                @for (count, total, label) in ratios { p.figure { b { (count) small { " / " (total) } } (label) } }
                p.figure { b { (ByteSize(status.space.free_bytes)) } "free" }
                @if status.space.retained_item_count > 0 {
                    p.figure #retained title="Deleted volumes and rollbacks that can be undone: see tervol retention list" {
                        b { (ByteSize(status.space.retained_bytes)) } "retained"
                    }
                }
            }
        }
    }

    pub(super) fn render_racks(&self) -> Markup {
        let mut racks = BTreeMap::<&str, Vec<&ServerStatus>>::new();
        self.servers.iter().for_each(|server| racks.entry(&server.rack).or_default().push(server));
        let mut racks = Vec::from_iter(racks);
        // Names are already in alphabetical order, so these stable sorts put `server-2` before `server-10`.
        racks.sort_by_key(|(rack, _)| rack.len());
        racks.iter_mut().for_each(|(_, servers)| servers.sort_by_key(|server| server.name.len()));
        let is_labelled = self.servers.len() <= MAX_LABELLED_SERVER_COUNT;
        if !is_labelled {
            racks.sort_by_cached_key(|(_, servers)| servers.iter().map(|server| classify_server(server)).min());
        }
        html! {
            section #servers {
                h2 { "Servers by rack" }
                div.racks.labelled[is_labelled] {
                    @for (rack, servers) in racks {
                        div.rack {
                            h3 title=(rack) { (rack) }
                            @for server in servers {
                                a class={ "server " (classify_server(server)) } href=(self.link_server(&server.name)) title=(describe_server(server)) {
                                    @if is_labelled {
                                        b { (server.name) }
                                        @if server.is_online { (server.replica_count) " replicas" } @else { (server.describe_state()) }
                                    }
                                }
                            }
                        }
                    }
                }
                p.legend {
                    span { i.online {} "online" } span { i.impaired {} "slow, filling or full" }
                    span { i.offline {} "offline" } span { i.inactive {} "not active" }
                    @if self.status.space.retained_item_count > 0 { span { "Replica counts include deleted volumes until they are purged." } }
                }
            }
        }
    }

    pub(super) fn render_volumes(&self) -> Markup {
        let server = self.servers.iter().find(|server| Some(&server.name) == self.query.server.as_ref());
        let is_filtered_by_health = self.next_after.as_deref() == Some("");
        html! {
            section #volumes {
                h2 { @if is_filtered_by_health { "Volumes that are degraded or rebuilding, worst first" } @else { "Volumes" } }
                @if let Some(server) = server { p #server-details { (describe_server(server)) ". " a href=(self.link_top(None)) { "Its busiest volumes" } } }
                p #health-filter {
                    @for health in [Health::Healthy, Health::Verifying, Health::Degraded, Health::Unavailable] {
                        @let query = PageQuery { health: Some(health), volume: None, after: None, ..self.query.clone() };
                        a href=(query.format_link()) { @if self.query.health == Some(health) { b { "only " (health) } } @else { "only " (health) } } " "
                    }
                }
                table {
                    tr { th { "Name" } th { "Size" } th { "Health" } th { "Replicas (primary in bold)" } th { "Rebuild" } }
                    @for volume in &self.volumes { (self.render_volume(volume)) }
                }
                p.legend {
                    span { "Showing " (self.volumes.len()) " of " (self.match_count) }
                    @if let Some(after) = self.next_after.clone() {
                        a href=(PageQuery { after: Some(after), ..self.query.clone() }.format_link()) {
                            @if is_filtered_by_health { "All volumes" } @else { "Next page" }
                        }
                    }
                }
            }
        }
    }

    fn render_volume(&self, volume: &VolumeStatus) -> Markup {
        html! {
            tr {
                td { a href=(self.link_volume(&volume.name)) { (volume.name) } @if let Some(holder) = &volume.attachment {
                    br; small.gateway { "on " (holder.describe_gateway()) }
                    @if holder.gateway.as_ref().is_some_and(|name| self.status.offline_gateways.contains_key(name)) { " " span.badge.offline { "gateway offline" } }
                } }
                td.unbroken data-label="Size" { (ByteSize(volume.size_bytes)) }
                td { span class={ "badge " (volume.health) } { (volume.health) } }
                td {
                    @for replica in &volume.replicas {
                        @let role = if volume.primary.as_ref() == Some(&replica.server) { " primary" } else { "" };
                        a class={ "badge " (replica.state) (role) } href=(self.link_server(&replica.server)) title=(replica.state) { (replica.server) }
                    }
                }
                td data-label="Rebuild" {
                    @for rebuild in &volume.rebuilds {
                        span.unbroken {
                            progress max=(rebuild.state.total_bytes.max(1)) value=(rebuild.state.completed_bytes) {}
                            @if let Some(seconds) = rebuild.remaining_seconds { " " (format_seconds(seconds)) " left" }
                        }
                    }
                    @if volume.is_out_of_space { "Writes fail: no space on " (volume.full_servers.join(", ")) ". " }
                    @if let Some(error) = &volume.placement_error { "Blocked: " (error) }
                }
            }
        }
    }
}
