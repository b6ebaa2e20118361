//! Conversion of a legacy controller recovery.

use tervol_legacy_state as legacy;

use super::{Reconstruction, ReportedReplica, TimelineChecks, VolumeHistory};
use crate::state::migration::convert::*;

convert_structs! {
    Reconstruction {
        required_server_count, reported_servers, unclaimed_replicas, resolved_positions, surviving_volumes,
        surviving_modes, admitted_gateways, purged_volume_ids, fenced_names, granted_volume_ids,
        surviving_timeline_ids, timeline_checks,
    };

    ReportedReplica { server_id, entry };

    TimelineChecks { ambiguous_volume_ids, surviving_timeline_ends, resolved_histories };

    VolumeHistory { timeline_id, config_revision, replica_ids };
}
