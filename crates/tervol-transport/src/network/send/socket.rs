//! The sending half of a socket, with its window.

use std::io;
use std::pin::Pin;
use std::task::{Context, Poll, ready};
use std::time::{Duration, Instant};

use tokio::io::AsyncWrite;
use tokio::net::tcp::OwnedWriteHalf;

use super::window::SendWindow;
use crate::network::tcp_state::{count_unacknowledged_bytes, get_tcp_info};

/// TCP segments with data.
#[derive(Clone, Copy, Debug, Default)]
pub struct SegmentCounts {
    pub sent_count: u32,
    pub retransmitted_count: u32,
}

pub(super) struct WindowedSocket {
    socket: OwnedWriteHalf,
    window: SendWindow,
    reported_segments: SegmentCounts,
}

impl WindowedSocket {
    pub fn new(socket: OwnedWriteHalf) -> Self {
        let info = get_tcp_info(socket.as_ref());
        let window = SendWindow::new(info.tcpi_pmtu as usize, Duration::from_micros(info.tcpi_rtt.into()));
        Self { socket, window, reported_segments: SegmentCounts::default() }
    }

    /// Returns the segments since the previous call.
    pub fn take_segment_counts(&mut self) -> SegmentCounts {
        let info = get_tcp_info(self.socket.as_ref());
        let total = SegmentCounts { sent_count: info.tcpi_data_segs_out, retransmitted_count: info.tcpi_total_retrans };
        let previous = std::mem::replace(&mut self.reported_segments, total);
        SegmentCounts {
            sent_count: total.sent_count.wrapping_sub(previous.sent_count),
            retransmitted_count: total.retransmitted_count.wrapping_sub(previous.retransmitted_count),
        }
    }

    pub fn measure_free_bytes(&mut self) -> usize {
        if self.window.is_sample_needed() {
            self.window.record_sample(Instant::now(), count_unacknowledged_bytes(self.socket.as_ref()));
        }
        self.window.get_free_bytes()
    }

    /// Also writes beyond the window, because encrypted records can no longer be reordered.
    pub fn poll_write(&mut self, context: &mut Context, data: &[u8]) -> Poll<io::Result<usize>> {
        let written_bytes = ready!(Pin::new(&mut self.socket).poll_write(context, data))?;
        self.window.record_write(Instant::now(), written_bytes);
        Poll::Ready(Ok(written_bytes))
    }
}
