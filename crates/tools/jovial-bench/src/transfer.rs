//! Sends the output directories of a run's parts to one machine, for `jovial bench merge`.
//!
//! The connection is that of the store: beyond loopback it needs mutual TLS, and the receiver
//! needs a `store` credential. A part counts only once all its files have arrived.

use std::collections::BTreeMap;
use std::path::{Component, Path, PathBuf};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use jovial_net::{Hello, Purpose, Role, Security, Welcome};
use serde::{Deserialize, Serialize};
use tokio::fs::File;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio::task::JoinSet;

use crate::record::RunRecord;

const CHUNK_BYTES: usize = 1 << 20;
/// How long a part keeps trying, so that the receiver may start late.
const SEND_RETRY_TIME: Duration = Duration::from_secs(120);

#[derive(Serialize, Deserialize)]
enum Frame {
    /// Starts the file at this relative path.
    File(PathBuf),
    Chunk(Bytes),
    End,
}

/// Sends every file in `directory` to the `jovial bench merge --listen` at `address`.
pub async fn send_part(directory: &Path, address: &str, security: &Security) -> Result<()> {
    let deadline = Instant::now() + SEND_RETRY_TIME;
    loop {
        match send_directory(directory, address, security).await {
            Err(error) if Instant::now() < deadline => {
                eprintln!("warning: cannot send to {address}, retrying: {error:#}");
                tokio::time::sleep(Duration::from_secs(2)).await;
            }
            result => return result.with_context(|| format!("cannot send to {address}")),
        }
    }
}

async fn send_directory(directory: &Path, address: &str, security: &Security) -> Result<()> {
    let hello = Hello { purpose: Purpose::Client, cluster_id: None };
    let (connection, _) = jovial_net::connect(address, security, &hello).await?;
    let (mut reader, sender) = connection.split(CHUNK_BYTES);
    for entry in walkdir::WalkDir::new(directory) {
        let entry = entry?;
        if !entry.file_type().is_file() {
            continue;
        }
        sender.send(&Frame::File(entry.path().strip_prefix(directory)?.into()))?;
        let mut file = File::open(entry.path()).await?;
        while let mut chunk = Vec::with_capacity(CHUNK_BYTES)
            && file.read_buf(&mut chunk).await? > 0
        {
            sender.send(&Frame::Chunk(chunk.into()))?;
            sender.wait_for_capacity(CHUNK_BYTES).await;
        }
    }
    sender.send(&Frame::End)?;
    reader.receive::<Frame>().await.context("the receiver did not accept the part")?;
    Ok(())
}

/// Receives parts into subdirectories of `directory`, and returns those once it has every part.
pub async fn receive_parts(
    listener: TcpListener,
    security: &Security,
    directory: &Path,
) -> Result<Vec<PathBuf>> {
    let mut transfers = JoinSet::new();
    let mut parts = BTreeMap::new();
    let mut run_identity = None;
    for connection_number in 1.. {
        let (part_directory, record) = tokio::select! {
            accepted = listener.accept() => {
                let part_directory = directory.join(format!("transfer-{connection_number}"));
                transfers.spawn(receive_directory(accepted?.0, security.clone(), part_directory));
                continue;
            }
            Some(result) = transfers.join_next() => match result? {
                Ok(received) => received,
                Err(error) => {
                    eprintln!("warning: a transfer failed: {error:#}");
                    continue;
                }
            },
        };
        let (part, identity) = (record.part, (record.name_prefix, record.part.count));
        ensure!(
            *run_identity.get_or_insert_with(|| identity.clone()) == identity,
            "received part {}/{} of another run",
            part.number,
            part.count
        );
        parts.insert(part.number, part_directory);
        eprintln!("received part {} ({} of {})", part.number, parts.len(), part.count);
        if parts.len() == part.count as usize {
            break;
        }
    }
    Ok(parts.into_values().collect())
}

async fn receive_directory(
    socket: TcpStream,
    security: Security,
    directory: PathBuf,
) -> Result<(PathBuf, RunRecord)> {
    let incoming = jovial_net::accept(socket, &security).await?;
    let role = &incoming.principal.role;
    ensure!(
        matches!(role, Role::Local | Role::Operator | Role::Store),
        "role {role} may not send a part"
    );
    let connection = incoming.welcome(Welcome { cluster_id: None, node: None }).await?;
    let (mut reader, sender) = connection.split(2 * CHUNK_BYTES);
    let mut file: Option<File> = None;
    loop {
        match reader.receive().await? {
            Frame::File(path) => {
                let is_relative =
                    path.components().all(|part| matches!(part, Component::Normal(_)));
                ensure!(is_relative, "path {path:?} leaves the part's directory");
                let path = directory.join(path);
                tokio::fs::create_dir_all(path.parent().unwrap_or(&directory)).await?;
                file = Some(File::create_new(path).await?);
            }
            Frame::Chunk(chunk) => {
                let file = file.as_mut().context("a chunk precedes its file")?;
                file.write_all(&chunk).await?;
                file.flush().await?;
            }
            Frame::End => break,
        }
    }
    let record = RunRecord::load(&directory)?;
    sender.send(&Frame::End)?;
    // The sender closes the connection once it has the acknowledgement.
    let _ = reader.receive::<Frame>().await;
    Ok((directory, record))
}
