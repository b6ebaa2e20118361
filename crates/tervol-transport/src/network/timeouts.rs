//! The timeouts of connections.

use std::time::Duration;

/// Two transmissions at the kernel's minimum retransmission timeout of 200 ms.
const MIN_ACKNOWLEDGMENT_TIMEOUT: Duration = Duration::from_millis(600);
const MIN_HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(2);

#[derive(Clone, Copy, Debug)]
pub(crate) struct Timeouts {
    pub handshake: Duration,
    /// For an accepted socket. In a cold start, a handshake waits behind those of the whole fleet.
    pub inbound_handshake: Duration,
    pub min_redial_delay: Duration,
    /// The limit of the backoff between dials to a controller.
    pub max_redial_delay: Duration,
    /// `TCP_USER_TIMEOUT` of a control lane. It ends the connection before the retransmission backoff grows, so that
    /// traffic resumes soon after a partition.
    pub control_acknowledgment: Duration,
    /// The acknowledgment timeout of a connection with a controller. Its loss marks a server as lost, so it gets one more retransmission.
    pub controller_acknowledgment: Duration,
    /// The acknowledgment timeout of the other lanes. A full link can drop one segment several times, and a busy peer can keep its
    /// window closed, so this only frees the connections of a peer to which no control lane is in use.
    pub data_acknowledgment: Duration,
}

impl Timeouts {
    pub fn new(failure_timeout: Duration) -> Self {
        let handshake = MIN_HANDSHAKE_TIMEOUT.max(2 * failure_timeout);
        let control_acknowledgment = MIN_ACKNOWLEDGMENT_TIMEOUT.max(failure_timeout);
        Self {
            handshake,
            inbound_handshake: 8 * handshake,
            min_redial_delay: failure_timeout / 20,
            max_redial_delay: failure_timeout / 2,
            control_acknowledgment,
            controller_acknowledgment: 2 * control_acknowledgment,
            data_acknowledgment: 20 * control_acknowledgment,
        }
    }
}
