//! The `commit` and `elect` commands.

use std::fs::File;
use std::path::PathBuf;
use std::pin::pin;

use anyhow::Context;
use clap::Args;
use jovial_client::{Client, Error, ErrorKind, KeyRange, Lease, LeaseState, Transaction};
use serde_json::json;

use super::LeaseArguments;
use super::input::{Piece, Pieces, spawn_parser};
use crate::output::Output;
use crate::runtime::catch_stop_signals;

#[derive(Debug, Args)]
#[command(after_help = r#"Each line is a transaction. `diff` defaults to 1, and -1 retracts a row:
  {"writes": [{"table": "acme/orders", "key": "1001", "value": "paid", "diff": 1}]}
The command prints each timestamp, and stops at the first failure."#)]
pub struct CommitArguments {
    /// The input [default: standard input]
    file: Option<PathBuf>,
}

impl CommitArguments {
    pub async fn run(self, client: &Client, output: Output) -> anyhow::Result<()> {
        let pieces = match self.file.filter(|path| path.as_os_str() != "-") {
            None => spawn_parser(std::io::stdin()),
            Some(path) => spawn_parser(
                File::open(&path).with_context(|| format!("cannot open {}", path.display()))?,
            ),
        };
        let lease = client.open_lease(super::build_lease_options("commit")).await?;
        commit_input(&lease, pieces, output, std::future::pending()).await
    }
}

#[derive(Debug, Args)]
pub struct ElectArguments {
    /// The role, such as controller/c1
    role: String,
    #[command(flatten)]
    lease: LeaseArguments,
}

impl ElectArguments {
    /// Resigns at the end of the input, or on SIGINT or SIGTERM.
    pub async fn run(self, client: &Client, output: Output) -> anyhow::Result<()> {
        let mut stop = pin!(catch_stop_signals()?);
        let election = self.lease.open_lease(client, "elect").await?.open_election(&self.role);
        let leadership = tokio::select! {
            leadership = election.campaign() => leadership?,
            () = &mut stop => return Ok(()),
        };
        let (role, epoch) = (&self.role, leadership.epoch());
        output.print(&json!({"epoch": epoch}), format_args!("leading {role} in epoch {epoch}"))?;
        commit_input(&leadership, spawn_parser(std::io::stdin()), output, stop).await?;
        if leadership.state() == LeaseState::Fenced {
            return Err(Error::new(
                ErrorKind::Fenced,
                format!("epoch {epoch} of {role} has ended"),
            )
            .into());
        }
        Ok(())
    }
}

/// Commits each transaction of `pieces`. `stop` takes effect between commits.
async fn commit_input(
    lease: &Lease,
    mut pieces: Pieces,
    output: Output,
    stop: impl Future<Output = ()>,
) -> anyhow::Result<()> {
    let (mut transaction, mut stop) = (lease.begin_transaction(), pin!(stop));
    loop {
        let piece = tokio::select! {
            biased;
            () = &mut stop => None,
            piece = pieces.recv() => piece.transpose()?,
        };
        let Some(piece) = piece else { return Ok(()) };
        let name_line = || format!("line {}", piece.line_number);
        add_piece(lease.client(), &mut transaction, &piece).await.with_context(name_line)?;
        if piece.is_last {
            let complete = std::mem::replace(&mut transaction, lease.begin_transaction());
            let timestamp = complete.commit().await.with_context(name_line)?;
            output.print(
                &json!({"timestamp": timestamp}),
                format_args!("committed at {timestamp}"),
            )?;
        }
    }
}

async fn add_piece(
    client: &Client,
    transaction: &mut Transaction,
    piece: &Piece,
) -> jovial_client::Result<()> {
    let written = piece.writes.iter().map(|write| &write.table);
    let names: Vec<_> =
        written.chain(piece.preconditions.iter().map(|condition| &condition.table)).collect();
    let tables = client.resolve_collections(&names).await?;
    for (write, table) in piece.writes.iter().zip(&tables) {
        transaction.write(table, &write.key, &write.value, write.diff);
    }
    for (condition, table) in piece.preconditions.iter().zip(&tables[piece.writes.len()..]) {
        let range = condition.key.clone().map_or_else(KeyRange::all, KeyRange::single);
        transaction.require_unchanged(table, range, condition.read_timestamp);
    }
    transaction.stage().await
}
