//! The `commit` and `elect` commands.

use std::collections::{HashMap, HashSet, VecDeque};
use std::fs::File;
use std::path::PathBuf;
use std::pin::pin;

use anyhow::Context;
use bytes::Bytes;
use clap::Args;
use futures::FutureExt;
use jovial_client::{
    Client, Collection, Error, ErrorKind, KeyRange, Lease, LeaseState, OrderedStream,
    PendingCommit, StreamOptions, Timestamp, Transaction,
};
use serde::Serialize;
use serde_json::json;

use super::LeaseArguments;
use super::input::{Change, Piece, Pieces, Requirement, Write, spawn_parser};
use super::resumption::Resumption;
use crate::output::Output;
use crate::runtime::catch_stop_signals;

#[derive(Debug, Args)]
#[command(after_help = r#"Each line is a transaction. `diff` defaults to 1, and -1 retracts a row:
  {"writes": [{"table": "acme/orders", "key": "1001", "value": "paid", "diff": 1}]}
A write may instead have an "op" of "upsert", "delete" or "truncate".
The lines commit in order, without waiting for each other. The command prints each timestamp, and
stops at the first failure."#)]
pub struct CommitArguments {
    /// The input [default: standard input]
    file: Option<PathBuf>,
    #[command(flatten)]
    stream: StreamArguments,
    /// Has no effect. Scripts for 0.5.0 may pass it
    #[arg(long, hide = true, value_name = "COUNT")]
    concurrency: Option<u16>,
}

#[derive(Debug, Args)]
struct StreamArguments {
    /// Count the committed transactions in this table, skip those of the input that it has counted,
    /// and fence the previous writer
    #[arg(long, value_name = "TENANT/NAME")]
    stream: Option<String>,
    /// How many of the stream's transactions precede the input
    #[arg(long, value_name = "COUNT", default_value_t = 0, requires = "stream")]
    input_position: u64,
    /// Continue the stream although a forced recovery or a restore may have lost some of its
    /// transactions
    #[arg(long, requires = "stream")]
    accept_loss: bool,
    /// Let consecutive lines commit at one timestamp
    #[arg(long)]
    merge: bool,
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
        let result =
            commit_input(&lease, self.stream, pieces, output, std::future::pending()).await;
        close_lease(&lease).await;
        result
    }
}

/// The task of a dropped stream has a clone of `lease`, so the process may exit before the last
/// clone is dropped. If this call fails, `lease` expires.
async fn close_lease(lease: &Lease) {
    let _ = tokio::time::timeout(super::CLEANUP_TIMEOUT, lease.request_close()).await;
}

#[derive(Debug, Args)]
pub struct ElectArguments {
    /// The role, such as controller/c1
    role: String,
    #[command(flatten)]
    lease: LeaseArguments,
    #[command(flatten)]
    stream: StreamArguments,
}

impl ElectArguments {
    /// Resigns at the end of the input, or on SIGINT or SIGTERM.
    pub async fn run(self, client: &Client, output: Output) -> anyhow::Result<()> {
        let stop = catch_stop_signals()?;
        let lease = self.lease.open_lease(client, "elect").await?;
        let result = self.lead_role(&lease, output, stop).await;
        close_lease(&lease).await;
        result
    }

    async fn lead_role(
        self,
        lease: &Lease,
        output: Output,
        stop: impl Future<Output = ()>,
    ) -> anyhow::Result<()> {
        let (election, mut stop) = (lease.open_election(&self.role), pin!(stop));
        let leadership = tokio::select! {
            leadership = election.campaign() => leadership?,
            () = &mut stop => return Ok(()),
        };
        let (role, epoch) = (&self.role, leadership.epoch());
        output.print(&json!({"epoch": epoch}), format_args!("leading {role} in epoch {epoch}"))?;
        commit_input(&leadership, self.stream, spawn_parser(std::io::stdin()), output, stop)
            .await?;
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

/// Commits each transaction of `pieces`, and prints the timestamps. After `stop` or bad input, it
/// submits no further line and awaits those submitted.
async fn commit_input(
    lease: &Lease,
    arguments: StreamArguments,
    mut pieces: Pieces,
    output: Output,
    stop: impl Future<Output = ()>,
) -> anyhow::Result<()> {
    let options = StreamOptions {
        name: arguments.stream,
        allows_merging: arguments.merge,
        accepts_loss: arguments.accept_loss,
    };
    let stream = lease.open_stream(options).await?;
    let is_named = stream.epoch().is_some();
    let position = stream.position().transaction_count;
    let mut resumption = Resumption::new(stream.position(), arguments.input_position)?;
    let (pending, repeated_line, skipped_names) = Default::default();
    let mut committer =
        Committer { lease, stream, position, pending, repeated_line, skipped_names, output };
    let (mut stop, mut long_line) = (pin!(stop), None);
    let input_result = loop {
        let piece = tokio::select! {
            biased;
            () = &mut stop => break Ok(()),
            outcome = wait_for_oldest(&mut committer.pending) => {
                committer.report_outcomes(outcome).await?;
                continue;
            }
            piece = pieces.recv() => match piece {
                Some(Ok(piece)) => piece,
                Some(Err(error)) => break Err(error),
                None => break resumption.check_end().map_err(Into::into),
            },
        };
        let line_number = piece.line_number;
        let is_skipped = resumption.is_skipping();
        let token =
            if is_named && !is_skipped { resumption.add_piece(&piece) } else { Bytes::new() };
        let result = if is_skipped {
            match resumption.skip_piece(&piece) {
                Ok(()) => committer.check_skipped_tables(&piece).await,
                failure => failure,
            }
        } else if piece.is_last && long_line.is_none() {
            committer.submit_short_line(piece, token).await
        } else {
            // It cannot be repeated, so it must not fail for an earlier line's stale name.
            committer.report_pending().await?;
            committer.add_to_long_line(&mut long_line, &piece, token).await
        };
        if let Err(error) = result {
            break Err(error).with_context(|| format!("line {line_number}"));
        }
    };
    committer.report_pending().await?;
    input_result
}

/// A line that is submitted, and whose outcome is not printed yet.
struct PendingLine {
    number: u64,
    commit: PendingCommit,
    /// The whole line and its token, if it is one piece. Its names were then resolved from the cache.
    only_piece: Option<(Piece, Bytes)>,
}

/// Never returns if there is no line.
async fn wait_for_oldest(lines: &mut VecDeque<PendingLine>) -> jovial_client::Result<Timestamp> {
    match lines.front_mut() {
        Some(line) => (&mut line.commit).await,
        None => std::future::pending().await,
    }
}

/// A line of several pieces, of which some have been read.
struct LongLine {
    transaction: Transaction,
    tables: HashMap<String, Collection>,
}

#[derive(Serialize)]
struct Committed {
    timestamp: Timestamp,
}

struct Committer<'a> {
    lease: &'a Lease,
    stream: OrderedStream,
    /// The stream's transactions that precede `pending`.
    position: u64,
    pending: VecDeque<PendingLine>,
    /// The latest line that was repeated for a stale name.
    repeated_line: u64,
    /// The tables that the skipped lines write.
    skipped_names: HashSet<String>,
    output: Output,
}

impl Committer<'_> {
    /// Fails with `Fenced` if a table may lack `piece`, which the stream has counted.
    async fn check_skipped_tables(&mut self, piece: &Piece) -> jovial_client::Result<()> {
        for Write { table: name, .. } in &piece.writes {
            if self.skipped_names.contains(name) {
                continue;
            }
            self.skipped_names.insert(name.clone());
            match self.lease.client().resolve_current_collections(&[name]).await {
                // As for an idempotency key, a drop or a rename undoes no commit.
                Err(error) if error.kind == ErrorKind::NotFound => {}
                result => self.stream.check_tables(&[&result?[0]]).await?,
            }
        }
        Ok(())
    }

    async fn submit_short_line(&mut self, piece: Piece, token: Bytes) -> jovial_client::Result<()> {
        let tables = self.lease.client().resolve_collections(&list_names(&piece)).await?;
        let mut transaction = self.lease.begin_transaction();
        add_piece(&mut transaction, &piece, tables.iter());
        let commit = self.stream.submit_with_token(transaction, token.clone()).await;
        let number = piece.line_number;
        self.pending.push_back(PendingLine { number, commit, only_piece: Some((piece, token)) });
        Ok(())
    }

    /// Checks each name when it first appears, since the line cannot be repeated.
    async fn add_to_long_line(
        &mut self,
        line: &mut Option<LongLine>,
        piece: &Piece,
        token: Bytes,
    ) -> jovial_client::Result<()> {
        let LongLine { transaction, tables } = line.get_or_insert_with(|| LongLine {
            transaction: self.lease.begin_transaction(),
            tables: HashMap::new(),
        });
        let names = list_names(piece);
        let mut new_names: Vec<_> =
            names.iter().copied().filter(|name| !tables.contains_key(*name)).collect();
        new_names.sort_unstable();
        new_names.dedup();
        let resolved = self.lease.client().resolve_current_collections(&new_names).await?;
        tables.extend(new_names.into_iter().map(str::to_owned).zip(resolved));
        add_piece(transaction, piece, names.iter().map(|name| &tables[*name]));
        transaction.stage().await?;
        if let Some(line) = line.take_if(|_| piece.is_last) {
            let commit = self.stream.submit_with_token(line.transaction, token).await;
            let number = piece.line_number;
            self.pending.push_back(PendingLine { number, commit, only_piece: None });
        }
        Ok(())
    }

    async fn report_pending(&mut self) -> anyhow::Result<()> {
        while !self.pending.is_empty() {
            let outcome = wait_for_oldest(&mut self.pending).await;
            self.report_outcomes(outcome).await?;
        }
        Ok(())
    }

    /// Prints `oldest`, which is the outcome of the oldest line, and the others that are known.
    async fn report_outcomes(
        &mut self,
        oldest: jovial_client::Result<Timestamp>,
    ) -> anyhow::Result<()> {
        let (mut records, mut outcome, first_line) =
            (Vec::new(), Some(oldest), self.pending[0].number);
        while let Some(Ok(timestamp)) = outcome {
            records.push(Committed { timestamp });
            self.pending.pop_front();
            self.position += 1;
            outcome = self.pending.front_mut().and_then(|line| (&mut line.commit).now_or_never());
        }
        let to_text = |record: &&Committed| format!("committed at {}", record.timestamp);
        self.output.print_lines(&records, to_text).with_context(|| {
            format!(
                "line {first_line} committed at {}, and later lines may have",
                records[0].timestamp
            )
        })?;
        match outcome {
            Some(Err(error)) => self.handle_failure(error).await,
            _ => Ok(()),
        }
    }

    /// Handles the failure of the oldest line, which has ended the stream.
    async fn handle_failure(&mut self, error: Error) -> anyhow::Result<()> {
        let mut lines = std::mem::take(&mut self.pending);
        let first = lines[0].number;
        // The failed commit has evicted the stale name from the cache.
        if error.kind == ErrorKind::NotFound
            && lines[0].only_piece.is_some()
            && (std::mem::replace(&mut self.repeated_line, first) != first
                || jovial_client::is_rename_error(&error))
        {
            self.reopen_stream().await.with_context(|| format!("line {first}"))?;
            for (piece, token) in lines.into_iter().map_while(|line| line.only_piece) {
                let line_number = piece.line_number;
                if let Err(error) = self.submit_short_line(piece, token).await {
                    Box::pin(self.report_pending()).await?;
                    return Err(error).with_context(|| format!("line {line_number}"));
                }
            }
            return Ok(());
        }
        let mut last = first;
        for line in lines.drain(1..).filter(|_| error.kind == ErrorKind::Indeterminate) {
            match line.commit.await {
                Err(error) if error.kind == ErrorKind::Indeterminate => last = line.number,
                _ => break,
            }
        }
        Err(error).context(match last == first {
            true => format!("line {first}"),
            false => format!("lines {first} to {last} are in doubt, and commit only as a prefix"),
        })
    }

    async fn reopen_stream(&mut self) -> jovial_client::Result<()> {
        self.stream = self.stream.reopen().await?;
        if self.stream.epoch().is_some()
            && self.stream.position().transaction_count != self.position
        {
            return Err(Error::new(ErrorKind::Fenced, "another writer has continued the stream"));
        }
        Ok(())
    }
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
    for (Write { key, change, .. }, table) in piece.writes.iter().zip(&mut tables) {
        match change {
            Change::Write { value, diff } => transaction.write(table, key, value, *diff),
            Change::Upsert { value } => transaction.upsert(table, key, value),
            Change::Delete => transaction.delete(table, key),
            Change::Truncate => transaction.truncate(table),
        }
    }
    for (condition, table) in piece.preconditions.iter().zip(tables) {
        match &condition.requirement {
            Requirement::Unchanged { key, read_timestamp, history_version } => {
                let range = key.clone().map_or_else(KeyRange::all, KeyRange::single);
                let table = table.with_history_version(*history_version);
                transaction.require_unchanged(&table, range, *read_timestamp);
            }
            Requirement::Value { key, value } => {
                transaction.require_value(table, key, value.as_deref())
            }
        }
    }
}
