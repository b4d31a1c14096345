//! The schemas of all frames, between nodes too.

use jovial_types::schema::{FieldRule, FormatHistory};

/// Its versions are cluster versions. Only the two that this binary supports are listed.
pub static WIRE_FORMAT: FormatHistory = FormatHistory::new(
    &[(6, include_str!("../schemas/6.toml")), (7, include_str!("../schemas/7.toml"))],
    &[
        ("CollectionDescription.shared_loss_end", FieldRule::Discardable),
        ("GroupReport.disconnected_members", FieldRule::Discardable),
        ("Mutation.AcquireHolds.name_versions", FieldRule::Discardable),
        ("Mutation.AcquireSkippableHolds.name_versions", FieldRule::Discardable),
        ("Mutation.ShareWriter.name_version", FieldRule::Discardable),
        ("NodeStatus.lacks_timeline", FieldRule::Discardable),
        ("NodeStatus.timeline_sample", FieldRule::Discardable),
        ("ReadTarget.is_version_implicit", FieldRule::Discardable),
        ("ReplicaStatus.disconnected_members", FieldRule::Discardable),
        ("TenantDetails.erasures", FieldRule::Discardable),
    ],
);
