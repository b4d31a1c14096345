//! Times small calls, and one large transaction and its read, through each interface.
//!
//! Another tenant commits throughout each large transfer, which shows whether it is held up.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use axum::body::Body;
use axum::http::Request;
use bytes::Bytes;
use clap::{Args, ValueEnum};
use futures::{StreamExt, TryStreamExt};
use hyper_util::client::legacy::{self, connect::HttpConnector};
use hyper_util::rt::TokioExecutor;
use jovial_api as api;
use jovial_client::{Collection, CollectionSpec, Lease, ReadTarget, ReadTime, Timestamp};
use rand::SeedableRng;
use rand::distr::{Alphanumeric, SampleString};
use rand::rngs::SmallRng;
use serde::Serialize;

use crate::{Fleet, Latency, SessionStub};

const SMALL_TABLE: &str = "small/table";
const LARGE_COLLECTION: &str = "large/collection";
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
    small_table: Collection,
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
    ];
    let collections = fleet.client.create_collections(&specs).await?;
    let mut connector = HttpConnector::new();
    connector.set_nodelay(true);
    let caller = Caller {
        options,
        lease: fleet.lease.with_timeout(Duration::from_secs(60)),
        small_table: collections[1].clone(),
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
            let result = session.commit(create_small_commit(samples.len())).await;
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

fn create_small_commit(index: usize) -> api::CommitRequest {
    let (key, value) = (index.to_string().into(), "value".into());
    let write = api::Write { table: SMALL_TABLE.into(), key, value, diff: None };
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
            diff: None,
        });
        let part = api::CommitRequest { writes: writes.collect(), ..Default::default() };
        api::CommitStreamRequest { part: Some(part), is_last: part_index + 1 == large_mib }
    })
}

impl Caller<'_> {
    async fn time_calls(&self, size: &str) -> Result<BTreeMap<String, f64>> {
        match (self.options.interface, size) {
            (Interface::Python, _) => self.run_python(size).await,
            (_, "small") => self.time_small_calls().await,
            _ => self.time_large_calls().await,
        }
    }

    async fn time_small_calls(&self) -> Result<BTreeMap<String, f64>> {
        let mut samples = [Vec::new(), Vec::new()];
        for index in 0..self.options.small_calls {
            let started_at = Instant::now();
            self.commit_small(create_small_commit(index)).await?;
            samples[0].push(Some(started_at.elapsed()));
            let started_at = Instant::now();
            let row_count =
                self.count_rows(&self.small_table, Some(index.to_string()), None).await?;
            samples[1].push(Some(started_at.elapsed()));
            ensure!(row_count == 1, "a small read is wrong: row_count={row_count}");
        }
        let [commit, read] = samples.map(|samples| Latency::from_iter(samples).p50);
        Ok([("small_commit_ms".into(), commit), ("small_read_ms".into(), read)].into())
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
        let names = ["large_write_mib_per_sec", "large_read_mib_per_sec"].map(String::from);
        Ok(names.into_iter().zip([write_rate, read_rate]).collect())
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

    async fn post(&self, call: &str, body: impl Into<Body>) -> Result<Body> {
        let request = Request::post(format!("http://{}/v1/{call}", self.address));
        let (head, body) = self.http.request(request.body(body.into())?).await?.into_parts();
        ensure!(head.status.is_success(), "{call} failed: {:?}", read_body(Body::new(body)).await?);
        Ok(Body::new(body))
    }

    async fn commit_small(&self, request: api::CommitRequest) -> Result<()> {
        match self.options.interface {
            Interface::Grpc => drop(self.grpc.clone().commit(request).await?),
            Interface::Http => {
                read_body(self.post("commit", serde_json::to_vec(&request)?).await?).await?;
            }
            _ => {
                let mut transaction = self.lease.begin_transaction();
                let write = &request.writes[0];
                transaction.write(&self.small_table, &write.key, &write.value, 1);
                transaction.commit().await?;
            }
        }
        Ok(())
    }

    async fn write_large(&self) -> Result<Timestamp> {
        let parts = generate_parts(self.options);
        let get_writes =
            |request: api::CommitStreamRequest| request.part.unwrap_or_default().writes;
        match self.options.interface {
            Interface::Grpc => {
                let response =
                    self.grpc.clone().commit_stream(futures::stream::iter(parts)).await?;
                Ok(Timestamp(response.get_ref().timestamp))
            }
            Interface::Http => {
                let lines = parts.map(|part| serde_json::to_string(&part).map(|line| line + "\n"));
                let body = Body::from_stream(futures::stream::iter(lines));
                let response = read_body(self.post("commit-stream", body).await?).await?;
                Ok(Timestamp(serde_json::from_slice::<api::CommitResponse>(&response)?.timestamp))
            }
            Interface::Append => {
                let writer = self.lease.open_writer(&self.large_collection).await?;
                let timestamp = self.lease.client().get_timestamp().await?;
                let mut batch = writer.begin_append();
                for write in parts.flat_map(get_writes) {
                    batch.write(timestamp, &write.key, &write.value, 1);
                    batch.stage().await?;
                }
                let append = batch.compare_and_append(writer.upper(), timestamp.next());
                append.await.map_err(jovial_client::Error::from)?;
                Ok(timestamp)
            }
            _ => {
                let mut transaction = self.lease.begin_transaction();
                for write in parts.flat_map(get_writes) {
                    transaction.write(&self.large_collection, &write.key, &write.value, 1);
                    transaction.stage().await?;
                }
                Ok(transaction.commit().await?)
            }
        }
    }

    async fn count_rows(
        &self,
        collection: &Collection,
        key: Option<String>,
        timestamp: Option<Timestamp>,
    ) -> Result<usize> {
        let target = api::Target {
            collection: collection.name().into(),
            key: key.clone().map(Into::into),
            ..Default::default()
        };
        let mut request = api::ReadRequest { targets: vec![target], ..Default::default() };
        request.timestamp = timestamp.map(|timestamp| timestamp.0);
        let mut counts = match self.options.interface {
            Interface::Grpc => {
                let pages = self.grpc.clone().read(request).await?.into_inner();
                pages.map_ok(|page| page.rows.len()).err_into::<anyhow::Error>().boxed()
            }
            Interface::Http => {
                // No value has a brace, so each row opens one, and so does the document.
                let body = self.post("read", serde_json::to_vec(&request)?).await?;
                let mut skipped_count = 1;
                let counts = body.into_data_stream().map_ok(move |bytes| {
                    let count = bytes.iter().filter(|byte| **byte == b'{').count();
                    count - std::mem::take(&mut skipped_count)
                });
                counts.err_into().boxed()
            }
            _ => {
                let target = key.map_or(ReadTarget::all(collection), |key| {
                    ReadTarget::key(collection, key.as_bytes())
                });
                let time = timestamp.map_or(ReadTime::Latest, ReadTime::At);
                let scan = self.lease.client().scan(&[target], time).await?;
                let counts = futures::stream::try_unfold(scan, async |mut scan| {
                    Ok(scan.next_chunk().await?.map(|chunk| (chunk.rows.iter().count(), scan)))
                });
                counts.boxed()
            }
        };
        let mut row_count = 0;
        while let Some(count) = counts.try_next().await? {
            row_count += count;
        }
        Ok(row_count)
    }
}

async fn read_body(body: Body) -> Result<Bytes> {
    Ok(axum::body::to_bytes(body, usize::MAX).await?)
}
