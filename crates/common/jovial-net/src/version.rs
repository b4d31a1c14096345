//! The versions of frames, and their negotiation.
//!
//! Each message of a handshake is sent in every version that its sender supports, so both sides select
//! the highest common version without another round trip. On a connection of an earlier version, the
//! newer side converts each frame.

use std::io;

use bytes::Bytes;
use jovial_proto::control::Topology;
use jovial_proto::{Request, RequestFrame, ResponseFrame, WIRE_FORMAT};
use jovial_types::schema::{Converter, Tracer};
use jovial_types::{ClusterVersion, Error, ProcessVersion, Result};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::relay::RouteFailure;
use crate::{Hello, Purpose, Welcome};

const MAX_RELEASE_BYTES: usize = 64;

/// The process at the other end of a connection, as it describes itself.
#[derive(Clone, Debug)]
pub struct RemoteProcess {
    pub version: ProcessVersion,
    pub pid: u32,
}

impl RemoteProcess {
    /// Returns the version of the connection's frames.
    fn get_common_version(&self) -> ClusterVersion {
        self.version.max_cluster_version.min(ClusterVersion::LATEST)
    }
}

/// The frame of a handshake message. Its encoding never changes.
#[derive(Serialize, Deserialize)]
pub(crate) struct Greeting {
    release: String,
    /// Little-endian. Its fixed size keeps simulations deterministic.
    pid: [u8; 4],
    /// The message in each version that has it, in increasing order.
    encodings: Vec<(ClusterVersion, Bytes)>,
}

impl Greeting {
    /// `root` is the name of the message's type in the schemas.
    pub fn new(root: &str, message: &impl Serialize) -> Self {
        let encode = |version| {
            let bytes = WIRE_FORMAT.encode((root, version), &[], message).ok()?;
            Some((ClusterVersion(version), bytes.into()))
        };
        Self {
            release: ProcessVersion::current().release,
            pid: std::process::id().to_le_bytes(),
            encodings: (ClusterVersion::OLDEST.0..=ClusterVersion::LATEST.0)
                .flat_map(encode)
                .collect(),
        }
    }

    /// Returns the message, from the highest common version.
    pub fn open<T: DeserializeOwned>(self, root: &str) -> Result<(T, RemoteProcess)> {
        let release = self.release.chars().filter(char::is_ascii_graphic).take(MAX_RELEASE_BYTES);
        let max_cluster_version = self.encodings.last().map(|it| it.0).unwrap_or_default();
        let version = ProcessVersion { max_cluster_version, release: release.collect() };
        let remote = RemoteProcess { version, pid: u32::from_le_bytes(self.pid) };
        let version = remote.get_common_version();
        let encoding =
            self.encodings.iter().find(|it| it.0 == version && version >= ClusterVersion::OLDEST);
        let Some((_, bytes)) = encoding else {
            let (local, received) =
                (ProcessVersion::current(), self.encodings.iter().map(|it| it.0.0));
            return Err(Error::invalid(format!(
                "unsupported wire version: received={:?} from release {}, supported={:?} in release {}",
                Vec::from_iter(received),
                remote.version.release,
                Vec::from_iter(ClusterVersion::OLDEST.0..=local.max_cluster_version.0),
                local.release
            )));
        };
        let message = WIRE_FORMAT.decode((root, version.0), bytes);
        let describe =
            || Error::invalid(format!("malformed handshake: message={root}, version={version}"));
        Ok((message.ok_or_else(describe)?, remote))
    }
}

/// The names in the schemas of the frames that one side of a connection sends and receives.
#[derive(Clone, Copy)]
pub(crate) struct FrameRoots {
    sent: &'static str,
    received: &'static str,
}

impl FrameRoots {
    pub const MULTIPLEXER: Self = Self { sent: "MultiplexerFrame", received: "MultiplexerFrame" };

    /// Returns those of the side that connects.
    pub fn new(purpose: Purpose) -> Self {
        let (sent, received) = match purpose {
            Purpose::Client | Purpose::Heartbeat | Purpose::Renewal => {
                ("RequestFrame", "ResponseFrame")
            }
            Purpose::ControlPeer { .. } | Purpose::DataPeer { .. } => ("PeerFrame", "PeerFrame"),
            Purpose::Snapshot { .. } => ("SnapshotFrame", "SnapshotFrame"),
            Purpose::NodeAddresses => ("Topology", "Topology"),
            Purpose::Relay { .. } => return Self::MULTIPLEXER,
        };
        Self { sent, received }
    }

    pub fn reverse(self) -> Self {
        Self { sent: self.received, received: self.sent }
    }

    /// Returns the converters of received and of sent frames, unless `remote` has the latest version.
    pub fn find_converters(self, remote: &RemoteProcess) -> [Option<&'static Converter>; 2] {
        match remote.get_common_version() {
            ClusterVersion::LATEST => [None, None],
            ClusterVersion(version) => [
                WIRE_FORMAT.find_upgrade(self.received, version),
                WIRE_FORMAT.find_downgrade(self.sent, version),
            ]
            .map(|converter| Some(converter.expect("a version has the frames of its purposes"))),
        }
    }
}

/// Fails with `Invalid` if `request` uses a field or a variant that `cluster_version` lacks.
pub fn check_request_version(request: &Request, cluster_version: ClusterVersion) -> Result<()> {
    if cluster_version >= ClusterVersion::LATEST {
        return Ok(());
    }
    WIRE_FORMAT.encode(("Request", cluster_version.0), &[], request).map(drop).map_err(|error| {
        Error::invalid(format!(
            "the request needs `jovial upgrade finalize`: cluster_version={cluster_version}: {error}"
        ))
    })
}

/// Returns the error for a frame that was not sent, if the other side's version lacks a part of it.
pub fn find_version_error(error: &io::Error) -> Option<Error> {
    (error.kind() == io::ErrorKind::Unsupported).then(|| Error::invalid(error.to_string()))
}

/// For tests. Checks all frames against the latest schema in `directory`.
pub fn check_wire_schema<PeerFrame: DeserializeOwned, SnapshotFrame: DeserializeOwned>(
    directory: &str,
) {
    assert_eq!(WIRE_FORMAT.latest_version(), ClusterVersion::LATEST.0);
    let tracer = Tracer::default()
        .add_root::<Hello>("Hello")
        .add_root::<Result<Welcome>>("Welcome")
        .add_root::<String>("Route")
        .add_root::<Result<(), RouteFailure>>("RouteAnswer")
        .add_root::<Request>("Request")
        .add_root::<RequestFrame>("RequestFrame")
        .add_root::<ResponseFrame>("ResponseFrame")
        .add_root::<PeerFrame>("PeerFrame")
        .add_root::<SnapshotFrame>("SnapshotFrame")
        .add_root::<Topology>("Topology")
        .add_root::<crate::multiplexer::Frame>("MultiplexerFrame");
    WIRE_FORMAT.check_schema(&tracer.finish(), directory);
}

#[cfg(test)]
mod tests {
    use super::*;

    fn open_greeting(versions: [u32; 2]) -> Result<(u32, RemoteProcess)> {
        let encode = |it: u32| (ClusterVersion(it), postcard::to_stdvec(&it).unwrap().into());
        let encodings = versions.map(encode).into();
        Greeting { release: "9.0\n.0".into(), pid: [7, 0, 0, 0], encodings }.open("Test")
    }

    #[test]
    fn select_the_highest_common_version() {
        let (oldest, latest) = (ClusterVersion::OLDEST.0, ClusterVersion::LATEST.0);
        for versions in [[latest - 1, latest], [latest, latest + 1]] {
            let (message, RemoteProcess { version, pid }) = open_greeting(versions).unwrap();
            assert_eq!((message, version.max_cluster_version.0), (latest, versions[1]));
            assert_eq!((&version.release[..], pid), ("9.0.0", 7));
        }
        for versions in [[oldest - 2, oldest - 1], [latest + 1, latest + 2]] {
            let expected =
                format!("unsupported wire version: received={versions:?} from release 9.0.0");
            assert!(open_greeting(versions).unwrap_err().message.starts_with(&expected));
        }
    }

    #[test]
    fn keep_the_encoding_of_a_greeting() {
        let encodings = vec![(ClusterVersion(5), Bytes::from_static(b"m"))];
        let greeting = Greeting { release: "r".into(), pid: [7, 0, 0, 0], encodings };
        assert_eq!(postcard::to_stdvec(&greeting).unwrap(), b"\x01r\x07\0\0\0\x01\x05\x01m");
    }
}
