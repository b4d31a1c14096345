//! The version in which a plane writes log entries and checkpoints.
//!
//! It is the highest cluster version that the plane has seen: in a topology, or in an entry or a
//! checkpoint of its groups. A leader has applied all earlier entries, so versions never decrease in a log.

use bytes::Bytes;
use jovial_types::ClusterVersion;
use jovial_types::schema::FormatHistory;
use serde::Serialize;

/// Returns `magic`, the stored version and `value`, which is `root` in the schemas.
///
/// Uses the latest version if `cluster_version` lacks a part of `value`. A gateway admits such a request
/// only after the finalization, of which this node has not heard yet. Any other such value lacks a gate,
/// so unit tests panic, and the tests of upgrades search the logs for the warning.
pub(crate) fn encode_stored(
    (format, root): (&FormatHistory, &str),
    magic: &[u8],
    cluster_version: ClusterVersion,
    value: &impl Serialize,
) -> Bytes {
    let encode = |cluster_version: ClusterVersion| {
        let version = cluster_version.to_stored_version();
        format.encode((root, version.into()), &[magic, &[version]], value)
    };
    let encoded = encode(cluster_version.min(ClusterVersion::LATEST)).or_else(|error| {
        if cfg!(test) {
            panic!("a value is ahead of cluster_version={cluster_version}: root={root}: {error}");
        }
        tracing::warn!(%cluster_version, root, %error, "storing a value ahead of the cluster version");
        encode(ClusterVersion::LATEST)
    });
    encoded.expect("the latest version has every value").into()
}
