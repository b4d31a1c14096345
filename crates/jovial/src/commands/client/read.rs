//! The `read`, `split`, `listen` and `frontiers` commands.

use std::io::{self, Write};
use std::pin::pin;
use std::time::Duration;

use bytes::Bytes;
use clap::Args;
use clap::builder::NonEmptyStringValueParser;
use jovial_api::json::text;
use jovial_client::{
    Client, Collection, Error, ErrorKind, FrontierOptions, KeyRange, ListenOptions, ListenStart,
    QueryOptions, ReadChunk, ReadTarget, ReadTime, Scan, SnapshotSplit, Timestamp,
};
use serde::Serialize;

use super::{format_text, parse_timestamp};
use crate::output::{Output, escape_control_characters, format_table};
use crate::runtime::catch_stop_signals;

/// A result up to this size is printed whole or not at all, in the order of the arguments.
const BATCH_BYTES: usize = 8 << 20;

#[derive(Debug, Args)]
struct TargetArguments {
    /// Tables, sources or views
    #[arg(required = true, value_name = "TENANT/NAME")]
    names: Vec<String>,
    /// Only this key
    #[arg(long, conflicts_with_all = ["from", "to"])]
    key: Option<String>,
    /// Only the keys at or above this one, in byte order
    #[arg(long, value_name = "KEY")]
    from: Option<String>,
    /// Only the keys below this one, in byte order
    #[arg(long, value_name = "KEY", value_parser = NonEmptyStringValueParser::new())]
    to: Option<String>,
    /// Only the keys in this range, as `jovial split --json` prints it
    #[arg(long, value_name = "JSON", value_parser = parse_range)]
    #[arg(conflicts_with_all = ["key", "from", "to"])]
    range: Option<Box<KeyRange>>,
}

fn parse_range(text: &str) -> serde_json::Result<Box<KeyRange>> {
    serde_json::from_str(text)
        .map(|jovial_api::KeyRange { start, end }| Box::new(KeyRange { start, end }))
}

impl TargetArguments {
    /// With a `timestamp`, a name may be that of a dropped collection that is still held.
    async fn resolve_targets(
        self,
        client: &Client,
        timestamp: Option<Timestamp>,
        history_version: Option<u64>,
    ) -> jovial_client::Result<Vec<ReadTarget>> {
        let range = match (self.key, self.range) {
            (Some(key), _) => KeyRange::single(key),
            (None, Some(range)) => *range,
            (None, None) => KeyRange {
                start: self.from.unwrap_or_default().into(),
                end: self.to.map(Bytes::from),
            },
        };
        let resolved =
            super::resolve_collections_at(client, &self.names, timestamp, history_version).await;
        let collections = match resolved.map(super::remove_duplicates) {
            // An offset, or a time after a source's drop, is in the lifetime of no collection.
            Err(error) if timestamp.is_some() && error.kind == ErrorKind::NotFound => {
                let mut collections = Vec::new();
                for name in &self.names {
                    collections.push(client.resolve_held_collection(name, history_version).await?);
                }
                super::remove_duplicates(collections)
            }
            result => result?,
        };
        Ok(collections
            .iter()
            .map(|collection| ReadTarget::range(collection, range.clone()))
            .collect())
    }
}

#[derive(Debug, Args)]
struct TimeArguments {
    /// Read at this timestamp [default: at or above every acknowledged commit]
    #[arg(long, value_name = "TIMESTAMP", value_parser = parse_timestamp, group = "timestamp")]
    at: Option<Timestamp>,
    /// Read at the latest timestamp that needs no wait for a source or a view
    #[arg(long, conflicts_with = "at", group = "timestamp")]
    freshest: bool,
    /// The history version that came with the given timestamp. A source needs it at an offset, before
    /// the cluster's creation, and ahead of the present. With --freshest, the current one also reads ahead
    #[arg(long, value_name = "VERSION", requires = "timestamp")]
    history_version: Option<u64>,
}

impl TimeArguments {
    fn get_read_time(&self) -> ReadTime {
        self.at
            .map_or(if self.freshest { ReadTime::Freshest } else { ReadTime::Latest }, ReadTime::At)
    }
}

#[derive(Serialize)]
struct RowRecord<'a> {
    collection: &'a str,
    #[serde(with = "text")]
    key: Bytes,
    #[serde(with = "text")]
    value: Bytes,
    #[serde(flatten)]
    amount: Amount,
}

#[derive(Clone, Copy, Serialize)]
#[serde(untagged)]
enum Amount {
    Snapshot { count: i64 },
    Update { timestamp: Timestamp, diff: i64 },
}

fn convert_rows<'a>(
    targets: &'a [ReadTarget],
    chunks: &'a [ReadChunk],
    get_amount: fn(Timestamp, i64) -> Amount,
) -> impl Iterator<Item = RowRecord<'a>> {
    chunks.iter().flat_map(move |chunk| {
        chunk.rows.iter().map(move |row| RowRecord {
            collection: targets[chunk.target_index as usize].collection.name(),
            key: Bytes::copy_from_slice(row.key),
            value: Bytes::copy_from_slice(row.value),
            amount: get_amount(chunk.timestamp, row.diff),
        })
    })
}

impl RowRecord<'_> {
    fn to_cells(&self) -> [String; 4] {
        let amount = match self.amount {
            Amount::Snapshot { count } => count.to_string(),
            Amount::Update { timestamp, diff } => format!("{diff:+} at {timestamp}"),
        };
        [self.collection.into(), format_text(&self.key), format_text(&self.value), amount]
    }
}

#[derive(Debug, Args)]
pub struct ReadArguments {
    #[command(flatten)]
    targets: TargetArguments,
    #[command(flatten)]
    time: TimeArguments,
}

impl ReadArguments {
    pub async fn run(self, client: &Client, output: Output) -> anyhow::Result<()> {
        let targets =
            self.targets.resolve_targets(client, self.time.at, self.time.history_version).await?;
        let options =
            QueryOptions { history_version: self.time.history_version, ..QueryOptions::default() };
        let mut scan = client.scan_with(&targets, self.time.get_read_time(), options).await?;
        let mut stdout = io::BufWriter::with_capacity(64 << 10, io::stdout());
        let mut batch = collect_batch(&mut scan).await?;
        if output.is_json() {
            write!(stdout, r#"{{"timestamp":{},"#, scan.timestamp())?;
            if let Some(version) = scan.history_version() {
                write!(stdout, r#""history_version":{version},"#)?;
            }
            write!(stdout, r#""rows":["#)?;
        }
        let mut row_count = 0;
        while !batch.is_empty() {
            let rows = convert_rows(&targets, &batch, |_, count| Amount::Snapshot { count });
            if output.is_json() {
                for row in rows {
                    stdout.write_all(if row_count == 0 { b"" } else { b"," })?;
                    serde_json::to_writer(&mut stdout, &row).map_err(io::Error::from)?;
                    row_count += 1;
                }
            } else {
                let cells = rows.inspect(|_| row_count += 1).map(|row| row.to_cells());
                writeln!(
                    stdout,
                    "{}",
                    format_table(["COLLECTION", "KEY", "VALUE", "COUNT"], cells)
                )?;
            }
            // A failure leaves the JSON unterminated, so that it cannot pass for a whole result.
            batch = collect_batch(&mut scan).await.inspect_err(|_| drop(writeln!(stdout)))?;
        }
        if output.is_json() {
            writeln!(stdout, "]}}")?;
        } else {
            writeln!(
                stdout,
                "{row_count} {} at {}{}",
                if row_count == 1 { "row" } else { "rows" },
                scan.timestamp(),
                format_history_version(scan.history_version())
            )?;
        }
        Ok(stdout.flush()?)
    }
}

#[derive(Debug, Args)]
#[command(mut_arg("names", |names| names.num_args(1).action(clap::ArgAction::Set).help("A table, a source or a view")))]
pub struct SplitArguments {
    #[command(flatten)]
    targets: TargetArguments,
    /// The most ranges, from 1 to 1024
    #[arg(long, value_name = "N")]
    count: u32,
    #[command(flatten)]
    time: TimeArguments,
}

#[derive(Serialize)]
struct RangeRecord {
    timestamp: Timestamp,
    #[serde(skip_serializing_if = "Option::is_none")]
    history_version: Option<u64>,
    range: jovial_api::KeyRange,
}

impl SplitArguments {
    pub async fn run(self, client: &Client, output: Output) -> anyhow::Result<()> {
        let TimeArguments { at, history_version, .. } = self.time;
        let targets = self.targets.resolve_targets(client, at, history_version).await?;
        let (time, options) = (
            self.time.get_read_time(),
            QueryOptions { history_version, ..QueryOptions::default() },
        );
        let split = client.split_snapshot_with(&targets[0], time, self.count, options).await?;
        let SnapshotSplit { timestamp, history_version, targets } = split;
        let ranges = targets.into_iter().map(|target| target.range);
        let records = Vec::from_iter(ranges.map(|KeyRange { start, end }| RangeRecord {
            timestamp,
            history_version,
            range: jovial_api::KeyRange { start, end },
        }));
        Ok(output.print_table(
            &records,
            ["FROM", "TO", "TIMESTAMP"],
            |RangeRecord { range, .. }| {
                let end = range.end.as_ref().map_or_else(String::new, |end| format_text(end));
                [
                    format_text(&range.start),
                    end,
                    format!("{timestamp}{}", format_history_version(history_version)),
                ]
            },
        )?)
    }
}

/// Returns the text that follows a timestamp.
pub(super) fn format_history_version(history_version: Option<u64>) -> String {
    history_version.map_or_else(String::new, |version| format!(" of history version {version}"))
}

/// Returns no chunks at the end of `scan`.
async fn collect_batch(scan: &mut Scan) -> jovial_client::Result<Vec<ReadChunk>> {
    let (mut chunks, mut byte_count) = (Vec::new(), 0);
    while byte_count < BATCH_BYTES
        && let Some(chunk) = scan.next_chunk().await?
    {
        byte_count += chunk.rows.byte_count();
        chunks.push(chunk);
    }
    chunks.sort_by_key(|chunk| chunk.target_index);
    Ok(chunks)
}

#[derive(Debug, Args)]
pub struct ListenArguments {
    #[command(flatten)]
    targets: TargetArguments,
    #[command(flatten)]
    time: TimeArguments,
    /// Skip the contents, and print the updates above this timestamp
    #[arg(long, value_name = "TIMESTAMP", value_parser = parse_timestamp)]
    #[arg(conflicts_with_all = ["at", "freshest"], group = "timestamp")]
    after: Option<Timestamp>,
    /// Exit after the updates at this timestamp
    #[arg(long, value_name = "TIMESTAMP", value_parser = parse_timestamp)]
    until: Option<Timestamp>,
}

/// The line from which a listen can be resumed.
#[derive(Serialize)]
struct Progress {
    upper: Timestamp,
    #[serde(skip_serializing_if = "Option::is_none")]
    history_version: Option<u64>,
}

impl ListenArguments {
    pub async fn run(self, client: &Client, output: Output) -> anyhow::Result<()> {
        let mut stop = pin!(catch_stop_signals()?);
        let targets = self.targets.resolve_targets(client, None, None).await?;
        let lease = client.open_lease(super::build_lease_options("listen")).await?;
        let start = match self.after {
            None => ListenStart::Snapshot(self.time.get_read_time()),
            // No upper is printed within a snapshot, so this follows an upper of 1.
            Some(Timestamp::MIN) => ListenStart::From(Timestamp::MIN.next()),
            Some(after) => ListenStart::After(after),
        };
        let options = ListenOptions {
            history_version: self.time.history_version,
            ..ListenOptions::default()
        };
        let mut listen = lease.listen_with(&targets, start, options).await?;
        let history_version = listen.history_version();
        let print_upper = |upper| output.print(&Progress { upper, history_version }, "");
        let end = self.until.map_or(Timestamp::MAX, Timestamp::next);
        let start_timestamp = listen.start_timestamp();
        // `--after` may be the last upper that the same command printed, which leaves nothing to do.
        let last_start = if self.after.is_some() { end } else { end.previous() };
        if let Some(until) = self.until.filter(|_| start_timestamp > last_start) {
            return Err(Error::invalid(format!(
                "--until is below the start of the listen: until={until}, start={start_timestamp}"
            ))
            .into());
        }
        let mut upper = self.after.map_or(Timestamp::MIN, Timestamp::next);
        if upper == end && output.is_json() {
            print_upper(upper)?;
        }
        while upper < end {
            let mut batch = tokio::select! {
                batch = listen.next_batch() => batch?,
                () = &mut stop => {
                    let Some(until) = self.until else { break };
                    let message = format!("stopped by a signal: upper={upper}, until={until}");
                    return Err(Error::new(ErrorKind::Unavailable, message).into());
                }
            };
            let progress = batch.get_progress();
            batch.updates.retain(|chunk| chunk.timestamp < end);
            let rows = convert_rows(&targets, &batch.updates, |timestamp, diff| Amount::Update {
                timestamp,
                diff,
            });
            output
                .print_lines(rows, |row| escape_control_characters(&row.to_cells().join("  ")))?;
            let Some(progress) = progress else { continue };
            upper = progress.min(end);
            // People see progress in the timestamps of the updates.
            if output.is_json() {
                print_upper(upper)?;
            }
        }
        Ok(())
    }
}

#[derive(Debug, Args)]
pub struct FrontiersArguments {
    #[arg(required = true, value_name = "TENANT/NAME")]
    names: Vec<String>,
    /// The least time between two lines for one collection
    #[arg(long, default_value = "100ms", value_name = "DURATION")]
    #[arg(value_parser = crate::options::parse_timeout)]
    interval: Duration,
}

#[derive(Clone, Copy, PartialEq, Serialize)]
struct FrontierRecord<'a> {
    name: &'a str,
    since: Timestamp,
    upper: Timestamp,
}

impl FrontiersArguments {
    pub async fn run(self, client: &Client, output: Output) -> anyhow::Result<()> {
        let stop = catch_stop_signals()?;
        let collections = super::resolve_distinct(client, &self.names).await?;
        tokio::select! {
            result = self.print_changes(client, &collections, output) => result,
            error = client.wait_for_drop(&collections) => Err(error.into()),
            () = stop => Ok(()),
        }
    }

    async fn print_changes(
        &self,
        client: &Client,
        collections: &[Collection],
        output: Output,
    ) -> anyhow::Result<()> {
        let watch = client.watch_frontiers(collections, FrontierOptions { include_sinces: true });
        let descriptions = client.describe_collections(collections).await?;
        let mut records: Vec<_> = (collections.iter().zip(descriptions))
            .map(|(collection, state)| FrontierRecord {
                name: collection.name(),
                since: state.since,
                upper: state.upper,
            })
            .collect();
        let mut changed = records.clone();
        loop {
            output.print_lines(changed.drain(..), |record| {
                format!("{}  since {}  upper {}", record.name, record.since, record.upper)
            })?;
            tokio::time::sleep(self.interval).await;
            watch.next_change().await?;
            for (collection, record) in collections.iter().zip(&mut records) {
                let previous = *record;
                record.since = record.since.max(watch.get_since(collection));
                record.upper = record.upper.max(watch.get_upper(collection));
                changed.extend((*record != previous).then_some(*record));
            }
        }
    }
}
