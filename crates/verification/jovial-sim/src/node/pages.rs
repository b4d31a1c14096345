//! Checks the replica of each page when it is read, since few pages would show a wrong one.

use jovial_core::Output;
use jovial_core::data::DataPlane;
use jovial_core::replica::Trust;
use jovial_core::storage::StorageEvent;
use jovial_types::NodeId;

use crate::invariants::Invariants;
use crate::storage::Engine;

/// `outputs` are those of the latest poll of `plane`, and `engine` has executed the earlier ones.
pub fn check_pages(
    (node, plane): (NodeId, &DataPlane),
    engine: &Engine,
    outputs: &[Output],
    invariants: &mut Invariants,
) {
    let replaced_groups = engine.unsynced.iter().filter_map(|(group, _, event)| {
        (!matches!(event, StorageEvent::CheckpointDurable { .. })).then_some(*group)
    });
    // A replica that needs a snapshot is mostly too far behind to get a read.
    for group in replaced_groups.clone() {
        assert!(
            plane.replicas().get_followed_leader(group).is_none(),
            "a follower may serve pages while its data is replaced: node={node}, group={group}"
        );
    }
    for output in outputs {
        let Output::Read { group, query, .. } = output else { continue };
        let is_replaced = replaced_groups.clone().any(|other| other == *group);
        assert!(!is_replaced, "a page was read from replaced data: node={node}, group={group}");
        let status = plane.replicas().get_status(*group);
        let Some(status) = status.filter(|it| it.leader.is_some_and(|it| it != node)) else {
            continue;
        };
        assert!(
            status.trust == Trust::Trusted,
            "a recovering replica served a page: node={node}, group={group}"
        );
        invariants.record_coverage(match query.updates_after {
            Some(_) => "pages of updates from followers",
            None => "pages of contents from followers",
        });
    }
}
