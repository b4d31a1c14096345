//! The `commit` and `elect` commands.

use std::collections::HashMap;
use std::fs::File;
use std::future::ready;
use std::path::PathBuf;
use std::pin::pin;

use anyhow::Context;
use clap::Args;
use futures::StreamExt;
use jovial_client::{
    Client, Collection, Error, ErrorKind, KeyRange, Lease, LeaseState, Timestamp, Transaction,
};
use jovial_services::CancellationToken;
use serde_json::json;
use tokio::sync::{Semaphore, mpsc};

use super::LeaseArguments;
use super::input::{Piece, Pieces, spawn_parser};
use crate::output::{Output, get_failure_kind};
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
    // A line has a permit until it is printed, so a slow reader delays only lines that have not begun.
    let permits = Semaphore::new(concurrency);
    let transactions = futures::stream::unfold(pieces, async |mut pieces| {
        permits.acquire().await.ok()?.forget();
        Some((read_line(lease, &mut pieces).await.transpose()?, pieces))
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
            let line: Line = result?;
            let line_number = line.number;
            let timestamp = line.commit(lease).await.inspect_err(|_| has_failed.cancel());
            anyhow::Ok((line_number, timestamp.with_context(|| format!("line {line_number}"))?))
        });
    let (sender, outcomes) = mpsc::unbounded_channel();
    let run_commits = commits.buffered(concurrency).for_each(move |outcome| {
        let _ = sender.send(outcome);
        ready(())
    });
    tokio::join!(run_commits, report_outcomes(outcomes, output, &permits, &has_failed)).1
}

/// Prints each line number's timestamp, and then adds a permit. Returns the worst failure.
async fn report_outcomes(
    mut outcomes: mpsc::UnboundedReceiver<anyhow::Result<(u64, Timestamp)>>,
    output: Output,
    permits: &Semaphore,
    has_failed: &CancellationToken,
) -> anyhow::Result<()> {
    let mut first_error = None;
    while let Some(outcome) = outcomes.recv().await {
        let follows_error = first_error.is_some();
        let print = move || {
            let (line_number, timestamp) = outcome?;
            let printed = match follows_error {
                false => output.print(
                    &json!({"timestamp": timestamp}),
                    format_args!("committed at {timestamp}"),
                ),
                true => output.print(
                    &json!({"line": line_number, "timestamp": timestamp}),
                    format_args!("committed line {line_number} at {timestamp}"),
                ),
            };
            printed.with_context(|| format!("line {line_number} committed at {timestamp}"))
        };
        let result = tokio::task::spawn_blocking(print).await?;
        permits.add_permits(1);
        let Err(error) = result else { continue };
        has_failed.cancel();
        // The output lists what committed, so only an unknown outcome is worse than the first error.
        let is_unknown =
            |error: &anyhow::Error| get_failure_kind(error) == ErrorKind::Indeterminate;
        first_error = Some(match first_error {
            None => error,
            Some(first) if is_unknown(&error) && !is_unknown(&first) => {
                error.context(format!("{first:#}; and later"))
            }
            Some(first) => {
                tracing::warn!("{error:#}");
                first
            }
        });
    }
    first_error.map_or(Ok(()), Err)
}

/// The transaction of one input line.
struct Line {
    number: u64,
    transaction: Transaction,
    /// The whole line, if it is one piece. Its names were then resolved from the cache.
    only_piece: Option<Piece>,
}

impl Line {
    /// Repeats the line once if a cached name was stale, which the failed commit has evicted.
    async fn commit(self, lease: &Lease) -> jovial_client::Result<Timestamp> {
        match (self.transaction.commit().await, self.only_piece) {
            (Err(error), Some(piece)) if error.kind == ErrorKind::NotFound => {
                build_transaction(lease, &piece).await?.commit().await
            }
            (result, _) => result,
        }
    }
}

/// Returns `None` at the end of the input.
async fn read_line(lease: &Lease, pieces: &mut Pieces) -> anyhow::Result<Option<Line>> {
    let (mut transaction, mut tables) = (lease.begin_transaction(), HashMap::new());
    while let Some(piece) = pieces.recv().await.transpose()? {
        let number = piece.line_number;
        let get_context = || format!("line {number}");
        if piece.is_last && tables.is_empty() {
            let transaction = build_transaction(lease, &piece).await.with_context(get_context)?;
            return Ok(Some(Line { number, transaction, only_piece: Some(piece) }));
        }
        let staged = stage_piece(lease.client(), &mut transaction, &mut tables, &piece).await;
        staged.with_context(get_context)?;
        if piece.is_last {
            return Ok(Some(Line { number, transaction, only_piece: None }));
        }
    }
    Ok(None)
}

async fn build_transaction(lease: &Lease, piece: &Piece) -> jovial_client::Result<Transaction> {
    let tables = lease.client().resolve_collections(&list_names(piece)).await?;
    let mut transaction = lease.begin_transaction();
    add_piece(&mut transaction, piece, tables.iter());
    Ok(transaction)
}

/// A line of several pieces cannot be repeated, so each of its names is checked when it first
/// appears. `tables` has those of the earlier pieces.
async fn stage_piece(
    client: &Client,
    transaction: &mut Transaction,
    tables: &mut HashMap<String, Collection>,
    piece: &Piece,
) -> jovial_client::Result<()> {
    let names = list_names(piece);
    let mut new_names: Vec<_> =
        names.iter().copied().filter(|name| !tables.contains_key(*name)).collect();
    new_names.sort_unstable();
    new_names.dedup();
    let resolved = client.resolve_current_collections(&new_names).await?;
    tables.extend(new_names.into_iter().map(str::to_owned).zip(resolved));
    add_piece(transaction, piece, names.iter().map(|name| &tables[*name]));
    transaction.stage().await
}

/// Returns the table of each write, and then that of each precondition.
fn list_names(piece: &Piece) -> Vec<&str> {
    let written = piece.writes.iter().map(|write| write.table.as_str());
    written.chain(piece.preconditions.iter().map(|condition| condition.table.as_str())).collect()
}

/// `tables` are in the order of [`list_names`].
fn add_piece<'a>(
    transaction: &mut Transaction,
    piece: &Piece,
    mut tables: impl Iterator<Item = &'a Collection>,
) {
    for (write, table) in piece.writes.iter().zip(&mut tables) {
        transaction.write(table, &write.key, &write.value, write.diff);
    }
    for (condition, table) in piece.preconditions.iter().zip(tables) {
        let range = condition.key.clone().map_or_else(KeyRange::all, KeyRange::single);
        let table = table.with_history_version(condition.history_version);
        transaction.require_unchanged(&table, range, condition.read_timestamp);
    }
}
