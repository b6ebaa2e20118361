//! The Prometheus metrics of a gateway.

use tervol_gateway::Counters;
use tervol_metrics::{MetricSet, add_fields};

pub(super) fn add_gateway_metrics(metrics: &mut MetricSet, counters: Counters) {
    add_fields! {
        metrics, Counters { guest_latency } = counters;
        read_requests: add_counter("Read requests of clients"),
        read_bytes: add_counter("Bytes that clients requested to read"),
        write_requests: add_counter("Write and write-zeroes requests of clients"),
        write_bytes: add_counter("Bytes that clients requested to write"),
        trim_requests: add_counter("Trim requests of clients"),
        flush_requests: add_counter("Flush requests of clients"),
        allocation_requests: add_counter("Block status requests of clients"),
        failed_requests: add_counter("Requests that completed with an error"),
        overlapping_operations: add_counter("Writes and trims that waited for an earlier, overlapping one"),
        coalesced_writes: add_counter("Waiting writes that were never sent, because the next write covered them"),
        resent_operations: add_counter("Operations that were unanswered when their stream ended"),
        checksum_mismatches: add_counter("Operations that were repeated because their data failed its checksum"),
        opened_streams: add_counter("Streams opened to primaries"),
        reply_gaps: add_counter("Streams that ended because a reply was lost"),
        stale_replies: add_counter("Duplicate replies, and replies of an earlier stream or attachment"),
        primary_suspicions: add_counter("Reports of an unresponsive primary to the controllers"),
        reader_failovers: add_counter("Times that a reader of a snapshot switched to another replica"),
        attachments: add_counter("Attachments of volumes to this gateway"),
        fenced_attachments: add_counter("Attachments of this gateway that were fenced"),
        takeovers: add_counter("Handoffs that this gateway completed as the destination"),
        restricted_requests: add_counter("Requests that arrived while the window of their volume was full"),
        memory_waits: add_counter("Times that a request waited for buffer memory"),
    }
    metrics.add_guest_latency(guest_latency, "from the arrival at the gateway to the result");
}
