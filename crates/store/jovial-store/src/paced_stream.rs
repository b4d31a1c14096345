//! A bulk transfer on a connection of its own. Like a plane's link, it has only about two round trips of
//! data in flight, so it builds no queue in the network for the planes' messages to wait behind.

use std::pin::pin;
use std::time::Duration;

use anyhow::{Result, bail};
use bytes::Bytes;
use jovial_link::CreditWindow;
use jovial_net::{FrameReader, FrameSender};
use jovial_storage::{SnapshotOffer, SnapshotProgress};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, timeout};

/// A frame of a snapshot's connection. The value that parts carry is not converted between versions.
#[derive(Serialize, Deserialize)]
pub enum SnapshotFrame {
    /// With the header, which the receiver passes to its replica.
    Offer(Bytes, SnapshotOffer),
    /// What the receiver already has, or why it refuses.
    Answer(Result<SnapshotProgress, String>),
    Part {
        bytes: Bytes,
        ends_value: bool,
        marker: u64,
    },
    Credit {
        marker: u64,
    },
    Finished,
}

pub struct PacedSender {
    reader: FrameReader,
    sender: FrameSender,
    window: CreditWindow,
    started_at: Instant,
}

impl PacedSender {
    pub fn new(reader: FrameReader, sender: FrameSender) -> Self {
        Self { reader, sender, window: CreditWindow::default(), started_at: Instant::now() }
    }

    /// Returns the size of `value`. Fails if no credit arrives for `credit_timeout`.
    pub async fn send_value(
        &mut self,
        value: &impl Serialize,
        credit_timeout: Duration,
    ) -> Result<usize> {
        let mut rest = Bytes::from(postcard::to_stdvec(value)?);
        let byte_count = rest.len();
        while !rest.is_empty() {
            let Some(max_bytes) = self.window.get_chunk_limit() else {
                timeout(credit_timeout, self.receive_credit()).await??;
                continue;
            };
            let (bytes, now) =
                (rest.split_to(max_bytes.min(rest.len())), self.started_at.elapsed());
            self.window.record_chunk(bytes.len());
            let marker = self.window.add_marker(now, true);
            self.sender.send(&SnapshotFrame::Part {
                bytes,
                ends_value: rest.is_empty(),
                marker,
            })?;
        }
        Ok(byte_count)
    }

    async fn receive_credit(&mut self) -> Result<()> {
        let SnapshotFrame::Credit { marker } = self.reader.receive().await? else {
            bail!("the receiver has finished before the transfer's end");
        };
        self.window.record_acknowledgement(self.started_at.elapsed(), marker);
        Ok(())
    }

    /// Runs `task`. Credits are taken meanwhile, since their times determine the window.
    pub async fn run_task<T>(&mut self, task: impl Future<Output = T>) -> Result<T> {
        let mut task = pin!(task);
        loop {
            tokio::select! {
                output = &mut task => return Ok(output),
                result = self.receive_credit() => result?,
            }
        }
    }

    /// Waits for the receiver's [`confirm_transfer`].
    pub async fn wait_for_confirmation(mut self) -> Result<()> {
        loop {
            match self.reader.receive().await? {
                SnapshotFrame::Credit { .. } => {}
                SnapshotFrame::Finished => return Ok(()),
                _ => bail!("a frame is neither a credit nor the confirmation"),
            }
        }
    }
}

/// Receives what one [`PacedSender::send_value`] has sent. Fails if no part arrives for `part_timeout`.
pub async fn receive_value<T: DeserializeOwned>(
    reader: &mut FrameReader,
    sender: &FrameSender,
    part_timeout: Duration,
) -> Result<T> {
    let mut encoded = Vec::new();
    loop {
        let SnapshotFrame::Part { bytes, ends_value, marker } =
            timeout(part_timeout, reader.receive()).await??
        else {
            bail!("a frame is not a part of a value")
        };
        sender.send(&SnapshotFrame::Credit { marker })?;
        encoded.extend_from_slice(&bytes);
        if ends_value {
            return Ok(postcard::from_bytes(&encoded)?);
        }
    }
}

pub fn confirm_transfer(sender: &FrameSender) -> Result<()> {
    Ok(sender.send(&SnapshotFrame::Finished).map(drop)?)
}
