//! The page's figures of I/O: those of one volume, and the busiest volumes and servers.

use maud::{Markup, html};
use tervol_protocol::GATEWAY_REPORT_INTERVAL;

use super::plot::{Axis, Plot, Series, format_latency};
use super::{Page, PageQuery, PageView};
use crate::leader::HISTORY_DURATION;
use tervol_api::{ActiveServer, Latency, TopOrder, TopStatus, VolumeIo, VolumeStatus};

impl Page {
    pub(super) fn link_top(&self, sort: Option<TopOrder>) -> String {
        PageQuery { view: Some(PageView::Top), sort, ..self.query.clone() }.format_link()
    }

    /// `index` refers to `Latency::LABELS`. The line is interrupted where the volume was idle.
    fn build_latency_series(&self, index: usize) -> Series {
        let mut points = Vec::new();
        for (sample_index, (age, latency)) in self.latencies.iter().enumerate() {
            points.push(Some((age.as_secs_f64(), latency.list_microseconds()[index] as f64 / 1e6)));
            let next_age = self.latencies.get(sample_index + 1).map(|(age, _)| *age).unwrap_or_default();
            if *age > next_age + 2 * GATEWAY_REPORT_INTERVAL {
                points.push(None);
            }
        }
        Series { label: Latency::LABELS[index].into(), points }
    }

    pub(super) fn render_volume_io(&self, volume: &VolumeStatus) -> Markup {
        let plot = Plot {
            id: "volume-latency",
            title: &format!("Mean latency of {}, at its gateway", volume.name),
            axis: Axis::Logarithmic,
            format_value: format_latency,
            series: (0..Latency::LABELS.len()).map(|index| self.build_latency_series(index)).collect(),
        };
        html! {
            div.plots {
                (plot.render_section(HISTORY_DURATION.as_secs_f64()))
                section #volume-io {
                    h2 { "I/O in the last " (GATEWAY_REPORT_INTERVAL.as_secs()) " s" }
                    @if let Some(io) = &volume.io {
                        table { @for (column, cell) in VolumeIo::COLUMNS.iter().zip(io.format_cells()) { tr { td { (column) } td { (cell) } } } }
                    } @else { p { "None" } }
                    @if let Some(throttle) = &volume.throttle { p { "Throttled by " (throttle.cause) " (" (throttle.server) ")" } }
                }
            }
        }
    }

    pub(super) fn render_top(&self, top: &TopStatus) -> Markup {
        html! {
            section #top-volumes {
                h2 { "Volumes by " (self.query.sort.unwrap_or_default()) }
                table {
                    tr { th { "Volume" } @for column in VolumeIo::COLUMNS { th { (column) } } th { "Gateway" } th { "Primary" } }
                    @for volume in &top.volumes {
                        tr {
                            td { a href=(self.link_volume(&volume.name)) { (volume.name) } }
                            @for (column, cell) in VolumeIo::COLUMNS.iter().zip(volume.io.format_cells()) { td.unbroken data-label=(column) { (cell) } }
                            td data-label="Gateway" { (volume.gateway.as_deref().unwrap_or_default()) }
                            td data-label="Primary" { @if let Some(name) = &volume.primary { a href=(self.link_server(name)) { (name) } } }
                        }
                    }
                }
                p.legend {
                    span { "Showing " (top.volumes.len()) " of " (top.active_volume_count) " with I/O" }
                    @for order in [TopOrder::Iops, TopOrder::Throughput, TopOrder::Latency] {
                        a href=(self.link_top(Some(order))) { "Sort by " (order) }
                    }
                }
            }
            section #top-servers {
                h2 { "Servers" }
                table {
                    tr { th { "Server" } @for column in ActiveServer::COLUMNS { th { (column) } } }
                    @for server in &top.servers {
                        tr {
                            td { a href=(self.link_server(&server.name)) { (server.name) } }
                            @for (column, cell) in ActiveServer::COLUMNS.iter().zip(server.format_cells()) { td.unbroken data-label=(column) { (cell) } }
                        }
                    }
                }
                p.legend { "Showing " (top.servers.len()) " of " (top.active_server_count) " with I/O" }
            }
        }
    }
}
