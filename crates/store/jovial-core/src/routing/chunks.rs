//! The parts of a message that is longer than its link may send at once.
//!
//! A connection converts a chunk's fields between versions, but not its bytes. So the message is encoded
//! in the cluster version, which every node supports, and each chunk names that version.

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;
use jovial_proto::WIRE_FORMAT;
use jovial_types::ClusterVersion;
use serde::{Deserialize, Serialize};

use super::TRANSFER_TIMEOUT;
use crate::{PeerMessage, PlaneKind};

/// The name in the schemas of an `Option` of a plane and a message. Chunks omit its first byte.
const FRAME_ROOT: &str = "PeerFrame";
const SOME_TAG: u8 = 1;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Chunk {
    /// Unique among the messages that the sender ever splits for the recipient.
    message_id: u64,
    message_bytes: usize,
    offset: usize,
    bytes: Bytes,
    /// That of the message's encoding.
    version: ClusterVersion,
}

impl Chunk {
    /// Returns all of `message`, which is for `plane`. It has the latest version if `cluster_version`
    /// lacks a part of it, and then only a node of that version can receive it.
    pub fn encode(
        message_id: u64,
        plane: PlaneKind,
        message: &PeerMessage,
        cluster_version: ClusterVersion,
    ) -> Self {
        let encode = |version: ClusterVersion| {
            let frame = WIRE_FORMAT.encode((FRAME_ROOT, version.0), &[], &Some((plane, message)));
            Some((version, Bytes::from(frame.ok()?).slice(1..)))
        };
        let (version, bytes) = encode(cluster_version.min(ClusterVersion::LATEST))
            .or_else(|| encode(ClusterVersion::LATEST))
            .expect("the latest version has every message");
        Self { message_id, message_bytes: bytes.len(), offset: 0, bytes, version }
    }

    pub fn byte_count(&self) -> usize {
        self.bytes.len()
    }

    /// Removes and returns at most `max_bytes` from the start. One byte always remains.
    pub fn split_front(&mut self, max_bytes: usize) -> Self {
        let bytes = self.bytes.split_to(max_bytes.min(self.bytes.len() - 1));
        let offset = self.offset;
        self.offset += bytes.len();
        Self { offset, bytes, ..*self }
    }
}

#[derive(Debug, Default)]
struct PartialMessage {
    /// By offset.
    chunks: BTreeMap<usize, Bytes>,
    byte_count: usize,
    extended_at: Duration,
}

/// The incomplete messages from one node.
#[derive(Debug, Default)]
pub struct Reassembly(BTreeMap<u64, PartialMessage>);

impl Reassembly {
    /// Returns the message that `chunk` completes, and the plane that it is for.
    pub fn add_chunk(&mut self, now: Duration, chunk: Chunk) -> Option<(PlaneKind, PeerMessage)> {
        let Chunk { message_id, message_bytes, offset, bytes, version } = chunk;
        let partial = self.0.entry(message_id).or_default();
        partial.extended_at = now;
        partial.byte_count += bytes.len();
        partial.byte_count -= partial.chunks.insert(offset, bytes).map_or(0, |it| it.len());
        if partial.byte_count < message_bytes {
            return None;
        }
        let mut parts = vec![Bytes::from_static(&[SOME_TAG])];
        parts.extend(self.0.remove(&message_id)?.chunks.into_values());
        WIRE_FORMAT.decode((FRAME_ROOT, version.0), &parts.concat()).unwrap_or_else(|| {
            tracing::warn!(message_bytes, %version, "ignored malformed chunks");
            None
        })
    }

    /// Forgets the messages whose other chunks were lost, or dropped by their sender.
    pub fn expire_messages(&mut self, now: Duration) {
        self.0.retain(|_, partial| now < partial.extended_at + TRANSFER_TIMEOUT);
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use jovial_proto::control::{Bootstrap, NodeAddress, Topology};
    use jovial_types::NodeId;

    use super::*;
    use crate::catalog::{CatalogDelta, create_initial_topology};
    use crate::control::ControlMessage;
    use crate::replica::NodeConfig;
    use crate::routing::{Routes, RoutingMessage};
    use crate::{Monotonic, Output};

    const PREVIOUS_ROOT: (&str, u32) = (FRAME_ROOT, ClusterVersion::OLDEST.0);
    const PLANE: PlaneKind = PlaneKind::Control;

    /// Its encoding differs between the versions, and is longer than a chunk.
    fn build_topology() -> Topology {
        let nodes = vec![NodeAddress { address: "a".repeat(1 << 20), zone: String::new() }; 2];
        let cluster_version = ClusterVersion::OLDEST;
        create_initial_topology(&Bootstrap { nodes, cluster_version, ..Bootstrap::default() })
    }

    fn build_message(topology: Topology) -> PeerMessage {
        let deltas = vec![Arc::new(CatalogDelta { topology: Some(topology), ..<_>::default() })];
        let (secret, leader_hints, usage_report_id, billed_times) = Default::default();
        PeerMessage::Control(ControlMessage::CatalogUpdate {
            deltas,
            secret,
            leader_hints,
            usage_report_id,
            billed_times,
        })
    }

    fn encode_previous_frame(message: &PeerMessage) -> Option<Vec<u8>> {
        WIRE_FORMAT.encode(PREVIOUS_ROOT, &[], &Some((PLANE, message))).ok()
    }

    /// Returns `chunk` after a connection of the previous version, if that can carry it.
    fn pass_previous_connection(chunk: Chunk) -> Option<Chunk> {
        let frame = encode_previous_frame(&PeerMessage::Routing(RoutingMessage::Chunk(chunk)))?;
        match WIRE_FORMAT.decode::<Option<(PlaneKind, PeerMessage)>>(PREVIOUS_ROOT, &frame) {
            Some(Some((_, PeerMessage::Routing(RoutingMessage::Chunk(chunk))))) => Some(chunk),
            other => panic!("not a chunk: {other:?}"),
        }
    }

    fn check_reassembly(chunks: [Chunk; 2], expected: &PeerMessage) {
        let mut reassembly = Reassembly::default();
        let [first, last] = chunks.map(|chunk| reassembly.add_chunk(Duration::ZERO, chunk));
        assert!(first.is_none());
        let expected = postcard::to_stdvec(&Some((PLANE, expected))).unwrap();
        assert!(postcard::to_stdvec(&last).unwrap() == expected);
    }

    #[test]
    fn exchange_chunks_with_the_previous_version() {
        let message = build_message(build_topology());
        let mut rest = Chunk::encode(1, PLANE, &message, ClusterVersion::OLDEST);
        assert!(rest.bytes == encode_previous_frame(&message).unwrap()[1..]);
        assert!(rest.bytes != postcard::to_stdvec(&(PLANE, &message)).unwrap());
        let chunks = [rest.split_front(100), rest];
        check_reassembly(chunks.map(|it| pass_previous_connection(it).unwrap()), &message);
    }

    #[test]
    fn encode_a_message_of_the_latest_version_in_that_version() {
        let mut message = build_message(build_topology());
        let PeerMessage::Control(ControlMessage::CatalogUpdate { deltas, .. }) = &mut message
        else {
            unreachable!()
        };
        Arc::get_mut(&mut deltas[0]).unwrap().scoped_sinces = Some(Arc::default());
        let mut rest = Chunk::encode(1, PLANE, &message, ClusterVersion::OLDEST);
        assert_eq!(rest.version, ClusterVersion::LATEST);
        let version = ClusterVersion(ClusterVersion::LATEST.0 + 1);
        let unsupported = Chunk { version, ..rest.clone() };
        assert!(Reassembly::default().add_chunk(Duration::ZERO, unsupported).is_none());
        check_reassembly([rest.split_front(100), rest], &message);
    }

    #[test]
    fn split_messages_in_the_cluster_version() {
        for finalized_version in [ClusterVersion::OLDEST, ClusterVersion::LATEST] {
            let topology = Topology { finalized_version, ..build_topology() };
            let mut routes = Routes::new(&NodeConfig::new(NodeId(1), 0), PLANE, Monotonic::ZERO);
            routes.poll(Monotonic::ZERO, &topology, |_| None);
            let message = build_message(topology);
            let mut outputs = vec![Output::Send { to: NodeId(2), plane: PLANE, message }];
            routes.route_outputs(&mut outputs);
            let version = outputs.iter().find_map(|output| match output {
                Output::Send {
                    message: PeerMessage::Routing(RoutingMessage::Chunk(it)), ..
                } => Some(it.version),
                _ => None,
            });
            assert_eq!(version, Some(finalized_version));
        }
    }
}
