//! A server serves only the attachment that the controllers have published, so it needs no list of grants.

use tervol_protocol::mutation::{self, Mutation};
use tervol_protocol::{Attachment, GatewayId, GuestReplyBody, StreamId, VolumeConfig};

/// `gateway_id` is authenticated, but the gateway chooses `stream_id`. The error is the reply.
pub(crate) fn authorize_stream(
    config: &VolumeConfig,
    gateway_id: GatewayId,
    stream_id: StreamId,
) -> Result<(), GuestReplyBody> {
    let is_holder = config.has_attachment(Attachment { gateway_id, generation: stream_id.generation });
    if is_holder && stream_id.epoch < config.epoch && config.primary.is_some() {
        // The gateway has missed the unasked redirect, and may not reach the controllers.
        Err(GuestReplyBody::Redirect(Box::new(config.clone())))
    } else if is_holder || mutation::is_enabled(Mutation::SkipAttachmentFencing) {
        Ok(())
    } else if config.takeover.is_some_and(|takeover| {
        takeover.standby_generation == stream_id.generation
            && config.has_attachment(Attachment { gateway_id, generation: takeover.generation })
    }) {
        // A standby that cannot reach the controllers has no other way to learn that it has become the holder.
        Err(GuestReplyBody::Redirect(Box::new(config.clone())))
    } else if stream_id.generation.0 > config.revision.0 {
        // Generations are drawn from the revision counter, so the config with this one may still be on its way.
        Err(GuestReplyBody::NotPrimary)
    } else {
        Err(GuestReplyBody::Fenced)
    }
}
