//! One established TLS connection.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Instant;

use tokio::sync::oneshot;

use super::connect::{Established, Hello};
use super::polling::PollingState;
use super::tcp_state::get_tcp_info;
use super::transfer::Transfer;

/// TCP segments with data.
#[derive(Clone, Copy, Debug, Default)]
pub struct SegmentCounts {
    pub sent_count: u32,
    pub retransmitted_count: u32,
}

pub(crate) struct Connection {
    pub transfer: Transfer,
    reported_segments: SegmentCounts,
    pub peer_hello: Hello,
    pub version: tervol_protocol::ClusterVersion,
    pub certificate: crate::pki::CertificateInfo,
    pub is_dialed: bool,
    _close_guard: Option<oneshot::Sender<Infallible>>,
    pub established_at: Instant,
}

impl Connection {
    pub fn new(
        Established { stream, certificate, hello, version, is_dialed, close_guard, .. }: Established,
        polling: Option<Arc<PollingState>>,
    ) -> Self {
        Self {
            transfer: Transfer::new(stream, hello.lane, version, polling),
            reported_segments: SegmentCounts::default(),
            peer_hello: hello,
            version,
            certificate,
            is_dialed,
            _close_guard: close_guard,
            established_at: Instant::now(),
        }
    }

    /// Returns the segments since the previous call.
    pub fn take_segment_counts(&mut self) -> SegmentCounts {
        let info = get_tcp_info(self.transfer.get_socket());
        // A peer that lacks CPU time acknowledges late. It reports the resulting retransmissions as duplicates (DSACK).
        let lost_count = info.tcpi_total_retrans.saturating_sub(info.tcpi_dsack_dups);
        let retransmitted_count = lost_count.max(self.reported_segments.retransmitted_count);
        let total = SegmentCounts { sent_count: info.tcpi_data_segs_out, retransmitted_count };
        let previous = std::mem::replace(&mut self.reported_segments, total);
        SegmentCounts {
            sent_count: total.sent_count.wrapping_sub(previous.sent_count),
            retransmitted_count: total.retransmitted_count.wrapping_sub(previous.retransmitted_count),
        }
    }
}
