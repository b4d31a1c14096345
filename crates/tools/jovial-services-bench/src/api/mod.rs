//! Times small calls, a view, bulk creation, and one large transaction with its read and its listen,
//! through each interface.
//!
//! Another tenant commits throughout each large transfer, which shows whether it is held up.

mod calls;
mod command;

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use axum::body::Body;
use bytes::Bytes;
use clap::{Args, ValueEnum};
use futures::TryStreamExt;
use futures::stream::BoxStream;
use hyper_util::client::legacy::{self, connect::HttpConnector};
use hyper_util::rt::TokioExecutor;
use jovial_api as api;
use jovial_client::{Collection, CollectionSpec, Lease};
use jovial_services::{OperatorWorkload, ViewSpec, create_views};
use rand::SeedableRng;
use rand::distr::{Alphanumeric, SampleString};
use rand::rngs::SmallRng;
use serde::Serialize;

use crate::{Fleet, Latency, SessionStub};

const SMALL_TABLE: &str = "small/table";
const LARGE_COLLECTION: &str = "large/collection";
/// Has the rows of the calls that `VIEW` follows.
const VIEW_INPUT: &str = "small/input";
const VIEW: &str = "small/view";
const VIEW_CALL_COUNT: usize = 20;
const BULK_TABLE_COUNT: usize = 15_000;
const KEY_BYTES: usize = 12;
const PART_BYTES: usize = 1 << 20;
const BYSTANDER_INTERVAL: Duration = Duration::from_millis(5);

#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum)]
pub enum Interface {
    /// Transactions of the Rust library
    Library,
    /// The Rust library, with an append to a source as the large write
    Append,
    Grpc,
    Http,
    /// Runs clients/python/examples/measure.py with the `python` on PATH
    Python,
    /// The `jovial` command. Each small call starts a process
    Cli,
}

#[derive(Clone, Debug, Args)]
pub struct Options {
    pub interface: Interface,
    /// The size of the large transaction
    #[arg(long, default_value_t = 1024)]
    pub large_mib: usize,
    /// The size of its rows
    #[arg(long, default_value_t = 1024)]
    pub row_bytes: usize,
    /// The number of each kind of small call, made one at a time
    #[arg(long, default_value_t = 2000)]
    pub small_calls: usize,
    #[arg(long, default_value = "clients/python/examples/measure.py")]
    pub python_script: PathBuf,
}

#[derive(Debug, Serialize)]
pub struct Report {
    /// Median milliseconds of the small calls, and MiB a second of the large ones.
    pub timings: BTreeMap<String, f64>,
    pub bystander_commit_ms: Latency,
    pub peak_memory_mib: BTreeMap<String, u64>,
}

struct Caller<'a> {
    options: &'a Options,
    lease: Lease,
    executable: &'a Path,
    store_addresses: String,
    small_table: Collection,
    view_input: Collection,
    view: Collection,
    large_collection: Collection,
    grpc: SessionStub,
    http: legacy::Client<HttpConnector, Body>,
    address: String,
}

pub async fn run_scenario(executable: &Path, options: &Options) -> Result<Report> {
    ensure!((KEY_BYTES..=PART_BYTES).contains(&options.row_bytes), "row_bytes is out of range");
    let mut fleet = Fleet::start(executable, 3).await?;
    let (index, grpc) = fleet.spawn_session(&[]).await?;
    let is_append = options.interface == Interface::Append;
    let create_spec = if is_append { CollectionSpec::source } else { CollectionSpec::table };
    let specs = [
        create_spec(LARGE_COLLECTION).with_retention(Duration::from_secs(3600)),
        CollectionSpec::table(SMALL_TABLE),
        CollectionSpec::table(VIEW_INPUT),
    ];
    let collections = fleet.client.create_collections(&specs).await?;
    let view = start_view(&mut fleet).await?;
    let mut connector = HttpConnector::new();
    connector.set_nodelay(true);
    let caller = Caller {
        options,
        lease: fleet.lease.with_timeout(Duration::from_secs(60)),
        executable,
        store_addresses: fleet.cluster.addresses().join(","),
        small_table: collections[1].clone(),
        view_input: collections[2].clone(),
        view,
        large_collection: collections[0].clone(),
        grpc,
        http: legacy::Client::builder(TokioExecutor::new()).build(connector),
        address: fleet.cluster.services[index].spec.address.clone().expect("a session listens"),
    };
    let mut timings = caller.time_calls("small").await?;
    let (stop, mut stopped) = tokio::sync::oneshot::channel::<()>();
    let mut session = caller.grpc.clone();
    let bystander = tokio::spawn(async move {
        let mut samples = Vec::new();
        while tokio::time::timeout(BYSTANDER_INTERVAL, &mut stopped).await.is_err() {
            let started_at = Instant::now();
            let result = session.commit(create_small_commit(SMALL_TABLE, samples.len())).await;
            samples.push(result.ok().map(|_| started_at.elapsed()));
        }
        samples
    });
    timings.extend(caller.time_calls("large").await?);
    drop(stop);
    Ok(Report {
        timings,
        bystander_commit_ms: bystander.await?.into_iter().collect(),
        peak_memory_mib: fleet.measure_peak_memory_mib(),
    })
}

async fn start_view(fleet: &mut Fleet) -> Result<Collection> {
    let (cluster, inputs) = ("c1", vec![VIEW_INPUT.into()]);
    let spec =
        ViewSpec { name: VIEW.into(), cluster: cluster.into(), plan: "count".into(), inputs };
    create_views(&fleet.lease, &OperatorWorkload, &[spec]).await?;
    fleet.spawn_controller(cluster, &[])?;
    fleet.spawn_worker(cluster)?;
    Ok(fleet.client.resolve_collection(VIEW).await?)
}

fn create_small_commit(table: &str, index: usize) -> api::CommitRequest {
    let (key, value) = (index.to_string().into(), "value".into());
    let write = api::Write { table: table.into(), key, value, ..Default::default() };
    api::CommitRequest { writes: vec![write], ..Default::default() }
}

/// Returns the parts of the large transaction. Values are slices of random text.
fn generate_parts(options: &Options) -> impl Iterator<Item = api::CommitStreamRequest> + use<> {
    let Options { large_mib, row_bytes, .. } = *options;
    let text = Bytes::from(Alphanumeric.sample_string(&mut SmallRng::seed_from_u64(1), PART_BYTES));
    let rows_per_part = PART_BYTES / row_bytes;
    (0..large_mib).map(move |part_index| {
        let writes = (0..rows_per_part).map(|index| api::Write {
            table: LARGE_COLLECTION.into(),
            key: format!("{:0KEY_BYTES$}", part_index * rows_per_part + index).into(),
            value: text.slice(index * row_bytes..(index + 1) * row_bytes - KEY_BYTES),
            ..Default::default()
        });
        let part = api::CommitRequest { writes: writes.collect(), ..Default::default() };
        api::CommitStreamRequest { part: Some(part), is_last: part_index + 1 == large_mib }
    })
}

impl Caller<'_> {
    async fn time_calls(&self, size: &str) -> Result<BTreeMap<String, f64>> {
        match (self.options.interface, size) {
            (Interface::Python, _) => self.run_python(size).await,
            (Interface::Cli, "small") => self.time_small_commands().await,
            (Interface::Cli, _) => self.time_large_commands().await,
            (_, "small") => self.time_small_calls().await,
            _ => self.time_large_calls().await,
        }
    }

    async fn time_small_calls(&self) -> Result<BTreeMap<String, f64>> {
        let call_count = self.options.small_calls;
        let [commit, read] =
            self.time_commits_and_reads(&self.small_table, &self.small_table, call_count).await?;
        let [_, view_read] =
            self.time_commits_and_reads(&self.view_input, &self.view, VIEW_CALL_COUNT).await?;
        let listen = self.time_commits_to_listener().await?;
        let started_at = Instant::now();
        self.create_tables(list_bulk_names()).await?;
        let names = [
            "small_commit_ms",
            "small_read_ms",
            "view_read_ms",
            "commit_to_listener_ms",
            "bulk_create_ms",
        ];
        let timings = [commit, read, view_read, listen, to_milliseconds(started_at.elapsed())];
        Ok(names.map(String::from).into_iter().zip(timings).collect())
    }

    /// Returns the medians of a commit to `table`, and of the latest read of `result` after it.
    async fn time_commits_and_reads(
        &self,
        table: &Collection,
        result: &Collection,
        call_count: usize,
    ) -> Result<[f64; 2]> {
        let mut samples = [Vec::new(), Vec::new()];
        for index in 0..call_count {
            let started_at = Instant::now();
            self.commit_small(table, index).await?;
            samples[0].push(Some(started_at.elapsed()));
            let started_at = Instant::now();
            let row_count = self.count_rows(result, Some(index.to_string()), None).await?;
            samples[1].push(Some(started_at.elapsed()));
            ensure!(row_count == 1, "a small read is wrong: row_count={row_count}");
        }
        Ok(samples.map(|samples| Latency::from_iter(samples).p50))
    }

    async fn time_commits_to_listener(&self) -> Result<f64> {
        let call_count = self.options.small_calls;
        let (mut counts, mut samples) = (self.listen(&self.small_table).await?, Vec::new());
        receive_rows(&mut counts, call_count).await?;
        for index in 0..call_count {
            let started_at = Instant::now();
            self.commit_small(&self.small_table, index).await?;
            receive_rows(&mut counts, 1).await?;
            samples.push(Some(started_at.elapsed()));
        }
        Ok(Latency::from_iter(samples).p50)
    }

    async fn time_large_calls(&self) -> Result<BTreeMap<String, f64>> {
        let Options { large_mib, row_bytes, .. } = *self.options;
        let get_rate = |started_at: Instant| large_mib as f64 / started_at.elapsed().as_secs_f64();
        let started_at = Instant::now();
        let timestamp = self.write_large().await.context("the large write failed")?;
        let write_rate = get_rate(started_at);
        let started_at = Instant::now();
        let row_count = self.count_rows(&self.large_collection, None, Some(timestamp)).await?;
        let read_rate = get_rate(started_at);
        let earlier = Some(timestamp.previous());
        let counts = [self.count_rows(&self.large_collection, None, earlier).await?, row_count];
        let expected = [0, large_mib * (PART_BYTES / row_bytes)];
        ensure!(counts == expected, "not atomic: row_counts={counts:?}, expected={expected:?}");
        let started_at = Instant::now();
        receive_rows(&mut self.listen(&self.large_collection).await?, row_count).await?;
        Ok(name_large_rates([write_rate, read_rate, get_rate(started_at)]))
    }

    async fn run_python(&self, size: &str) -> Result<BTreeMap<String, f64>> {
        let Options { large_mib, row_bytes, small_calls, .. } = self.options;
        let mut command = tokio::process::Command::new("python");
        command.arg(&self.options.python_script).args([&self.address, size]);
        let output =
            command.args([small_calls, large_mib, row_bytes].map(usize::to_string)).output();
        let output = output.await.context("cannot run python")?;
        ensure!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
        Ok(serde_json::from_slice(&output.stdout)?)
    }
}

/// Waits until `counts` has added up to `expected`.
async fn receive_rows(counts: &mut BoxStream<'_, Result<usize>>, expected: usize) -> Result<()> {
    let mut row_count = 0;
    while row_count < expected {
        row_count += counts.try_next().await?.context("the listen has ended")?;
    }
    ensure!(row_count == expected, "a listen is wrong: row_count={row_count}, expected={expected}");
    Ok(())
}

fn name_large_rates(rates: [f64; 3]) -> BTreeMap<String, f64> {
    let names = ["write", "read", "listen"].map(|call| format!("large_{call}_mib_per_sec"));
    names.into_iter().zip(rates).collect()
}

fn list_bulk_names() -> Vec<String> {
    (0..BULK_TABLE_COUNT).map(|index| format!("bulk{}/table{index}", index / 25)).collect()
}

fn to_milliseconds(duration: Duration) -> f64 {
    duration.as_secs_f64() * 1000.0
}
