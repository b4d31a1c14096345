//! Messages between the launcher and a client process: JSON lines on a Unix socket.

use std::path::PathBuf;

use anyhow::Result;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tokio::io::{AsyncBufReadExt, AsyncWriteExt, BufReader, Lines};
use tokio::net::UnixStream;
use tokio::net::unix::{OwnedReadHalf, OwnedWriteHalf};

use crate::clock::{Clock, Micros};
use crate::generator::format_cluster_name;
use crate::record::{Schedule, Slot};
use crate::workload::Workload;

/// What all processes of one part share.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RunSettings {
    pub workload: Workload,
    /// Starts the name of every tenant and compute cluster.
    pub name_prefix: String,
    pub clock: Clock,
    pub output_directory: PathBuf,
}

impl RunSettings {
    /// Returns the compute cluster of a controller or a worker.
    pub fn format_cluster_name(&self, slot: Slot) -> String {
        let cluster_index = slot.index % self.workload.topology.controllers.max(1);
        format_cluster_name(&self.name_prefix, cluster_index)
    }
}

/// The launcher's first message. Each later one is a [`Stage`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Assignment {
    pub settings: RunSettings,
    pub slot: Slot,
    /// The number of earlier processes in `slot`.
    pub incarnation: u32,
    pub name: String,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Stage {
    /// `None` during the set-up.
    pub schedule: Option<Schedule>,
    /// The load is over: audit the collections, end the lease and exit.
    pub is_finishing: bool,
}

/// A client's message.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Notice {
    /// The process has its lease and its handles.
    Ready,
    /// Every scheduled operation has completed.
    Drained,
    /// The controller has acquired its holds.
    Elected {
        lease: u64,
        epoch: u64,
    },
    /// The store accepted a write that the controller sent at `time`.
    LeaseConfirmed {
        lease: u64,
        time: Micros,
    },
    /// Something that the user should read.
    Event(String),
    Progress(Progress),
}

/// Counts since the previous message.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Progress {
    pub table_writes: u64,
    pub failures: u64,
    pub max_commit_latency: Micros,
}

impl Progress {
    pub fn add(&mut self, other: Self) {
        self.table_writes += other.table_writes;
        self.failures += other.failures;
        self.max_commit_latency = self.max_commit_latency.max(other.max_commit_latency);
    }
}

pub struct MessageReader(Lines<BufReader<OwnedReadHalf>>);
pub struct MessageWriter(OwnedWriteHalf);

pub fn split_stream(stream: UnixStream) -> (MessageReader, MessageWriter) {
    let (reader, writer) = stream.into_split();
    (MessageReader(BufReader::new(reader).lines()), MessageWriter(writer))
}

impl MessageReader {
    /// Fails when the other process has exited. Cancelling loses nothing.
    pub async fn receive<T: DeserializeOwned>(&mut self) -> Result<T> {
        let line = self.0.next_line().await?;
        Ok(serde_json::from_str(
            &line.ok_or_else(|| anyhow::anyhow!("the control socket closed"))?,
        )?)
    }
}

impl MessageWriter {
    pub async fn send(&mut self, message: &impl Serialize) -> Result<()> {
        let mut line = serde_json::to_vec(message)?;
        line.push(b'\n');
        Ok(self.0.write_all(&line).await?)
    }
}
