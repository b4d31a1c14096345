//! The `commit` and `elect` commands.

use std::fs::File;
use std::path::PathBuf;
use std::pin::pin;

use anyhow::Context;
use clap::Args;
use futures::StreamExt;
use jovial_client::{Client, Error, ErrorKind, KeyRange, Lease, LeaseState, Transaction};
use jovial_services::CancellationToken;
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
    /// How many lines may commit at once. Above 1, their timestamps are in any order, and lines
    /// after a failed one may have committed
    #[arg(long, value_name = "COUNT", default_value_t = 1)]
    #[arg(value_parser = clap::value_parser!(u16).range(1..=1024))]
    concurrency: u16,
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
        commit_input(&lease, pieces, self.concurrency.into(), output, std::future::pending()).await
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
        commit_input(&leadership, spawn_parser(std::io::stdin()), 1, output, stop).await?;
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

/// Commits each transaction of `pieces`, up to `concurrency` at once, and prints the timestamps in
/// the order of the lines. After `stop` or a failure, it starts no commit and awaits those begun.
async fn commit_input(
    lease: &Lease,
    pieces: Pieces,
    concurrency: usize,
    output: Output,
    stop: impl Future<Output = ()>,
) -> anyhow::Result<()> {
    let has_failed = CancellationToken::new();
    let transactions = futures::stream::unfold(pieces, async |mut pieces| {
        Some((read_transaction(lease, &mut pieces).await.transpose()?, pieces))
    });
    let commits = transactions
        .inspect(|result| {
            if result.is_err() {
                has_failed.cancel();
            }
        })
        .take_until(stop)
        .take_until(has_failed.cancelled())
        .map(async |result| {
            let (line_number, transaction) = result?;
            let timestamp = transaction.commit().await.inspect_err(|_| has_failed.cancel());
            anyhow::Ok((line_number, timestamp.with_context(|| format!("line {line_number}"))?))
        });
    let (mut outcomes, mut first_error) = (pin!(commits.buffered(concurrency)), None);
    while let Some(outcome) = outcomes.next().await {
        match (outcome, &first_error) {
            (Ok((_, timestamp)), None) => output.print(
                &json!({"timestamp": timestamp}),
                format_args!("committed at {timestamp}"),
            )?,
            (Ok((line_number, timestamp)), Some(_)) => output.print(
                &json!({"line": line_number, "timestamp": timestamp}),
                format_args!("committed line {line_number} at {timestamp}"),
            )?,
            (Err(error), None) => first_error = Some(error),
            (Err(error), Some(_)) => tracing::warn!("{error:#}"),
        }
    }
    first_error.map_or(Ok(()), Err)
}

/// Returns the next line's number and its transaction, or `None` at the end of the input.
async fn read_transaction(
    lease: &Lease,
    pieces: &mut Pieces,
) -> anyhow::Result<Option<(u64, Transaction)>> {
    let mut transaction = lease.begin_transaction();
    while let Some(piece) = pieces.recv().await.transpose()? {
        let added = add_piece(lease.client(), &mut transaction, &piece).await;
        added.with_context(|| format!("line {}", piece.line_number))?;
        if piece.is_last {
            return Ok(Some((piece.line_number, transaction)));
        }
    }
    Ok(None)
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
