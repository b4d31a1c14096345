//! A session: preloads its share of the rows, commits transactions, reads the latest time and
//! listens to a sample of the tables.

use anyhow::{Context as _, Result, bail};
use futures::future::join_all;
use jovial_client::Timestamp;
use parking_lot::Mutex;
use rand::prelude::*;
use tokio::sync::watch;

use super::context::{Collections, Context};
use super::lease::{call_with_lease, wait_for_lease};
use super::listens::Listener;
use super::load::{Arrival, build_samplers, run_stream};
use super::reads::{ReadPlan, audit_collections, read_snapshot};
use super::retry_until_available;
use super::transaction::{commit_blind, commit_conditional};
use crate::generator::{GeneratedRow, KEY_BYTES, Phase, RowGenerator, TableSampler};
use crate::measurement::{Measurement, OperationKind};
use crate::protocol::Notice;
use crate::workload::Bounds;

/// The size at which a transaction of the preload ends.
const PRELOAD_BATCH_BYTES: u32 = 256 << 10;

struct Session {
    context: &'static Context,
    collections: Collections,
    rows: Mutex<RowGenerator>,
    /// The share of the load that this session offers.
    share: f64,
}

pub async fn run_session(context: &'static Context) -> Result<()> {
    let (workload, layout) = (context.workload(), &context.layout);
    let tables: Vec<u32> = layout.tables().chain(layout.large_table()).collect();
    let session: &Session = Box::leak(Box::new(Session {
        context,
        collections: context.resolve_collections(&tables).await?,
        rows: Mutex::new(RowGenerator::new(&workload.transactions, context.create_rng("rows"))),
        share: 1.0 / f64::from(workload.topology.sessions),
    }));
    let samplers = build_samplers(context, |_| (0..layout.tenant_count()).collect());
    let hot_samplers = build_samplers(context, |phase| vec![phase.rotation]);
    wait_for_lease(context).await;
    if context.incarnation == 0 {
        session.preload_tables().await.context("cannot preload the tables")?;
    }
    let (end_sender, end) = watch::channel(Timestamp::MAX);
    let mut finished = end.clone();
    let listened_tables = session.select_own(layout.list_listened_tables(workload));
    let create_listener = |table| Listener::new(context, table, &session.collections[table]);
    let mut listeners: Vec<_> = listened_tables.map(create_listener).collect();
    context.notify(Notice::Ready).await;

    let run_load = async {
        tokio::try_join!(
            session.run_transactions("transactions", &samplers, |phase| {
                workload.transactions.table_writes_per_sec * phase.rate_multiplier
            }),
            session.run_transactions("hot_transactions", &hot_samplers, |phase| {
                phase.hot_tenant_table_writes_per_sec
            }),
            session.run_reads(&samplers),
            session.scan_large_table(),
        )?;
        context.notify(Notice::Drained).await;
        context.wait_until_finishing().await;
        end_sender.send_replace(retry_until_available(|| context.client.get_timestamp()).await?);
        anyhow::Ok(())
    };
    let listen = join_all(listeners.iter_mut().map(|listener| listener.listen_through(&end)));
    // A failure of the load, or a listen that never catches up, must end the wait.
    let limit_wait = async {
        run_load.await?;
        tokio::time::sleep(workload.get_timeout()).await;
        bail!("a listen has not caught up: timeout_secs={}", workload.timeout_secs)
    };
    tokio::select! {
        result = limit_wait => return result,
        _ = async { tokio::join!(listen, finished.wait_for(|end| *end < Timestamp::MAX)) } => {}
    }

    let own_tables: Vec<u32> = session.select_own(layout.tables()).collect();
    audit_collections(context, &session.collections, &own_tables, None).await;
    Ok(())
}

impl Session {
    /// Returns this session's share of `items`.
    fn select_own<T>(&self, items: impl Iterator<Item = T>) -> impl Iterator<Item = T> {
        let session_count = self.context.workload().topology.sessions as usize;
        items.skip(self.context.slot.index as usize).step_by(session_count)
    }

    /// Commits this session's share of the preloaded rows, which take the keys in turn.
    async fn preload_tables(&self) -> Result<()> {
        let (workload, layout) = (self.context.workload(), &self.context.layout);
        let (settings, large) = (&workload.transactions, &workload.large_table);
        let row_count = workload.collections.preload_rows_per_table;
        let tables =
            layout.tables().map(|t| (t, row_count, settings.keys_per_table, settings.row_bytes));
        let large_table =
            layout.large_table().map(|t| (t, large.rows.into(), large.rows, large.row_bytes));
        let batches =
            tables.chain(large_table).flat_map(|(table, row_count, key_count, row_bytes)| {
                let batch_size =
                    u64::from(PRELOAD_BATCH_BYTES.div_ceil(row_bytes.1 + KEY_BYTES as u32));
                let starts = (0..row_count).step_by(batch_size as usize);
                starts.map(move |start| {
                    (table, start..row_count.min(start + batch_size), key_count, row_bytes)
                })
            });
        let mut rng = self.context.create_rng("preload");
        for (table, row_indexes, key_count, row_bytes) in self.select_own(batches) {
            let key_indexes = row_indexes.map(|index| (index % u64::from(key_count)) as u32);
            let rows =
                key_indexes.map(|key| GeneratedRow::draw(key, row_bytes, &mut rng)).collect();
            let writes = [(table, rows)];
            call_with_lease(self.context, self.context.get_deadline(), |lease| {
                commit_blind(self.context, &self.collections, lease, &writes)
            })
            .await?;
        }
        Ok(())
    }

    async fn run_transactions(
        &'static self,
        purpose: &str,
        samplers: &[(Phase, TableSampler)],
        get_table_writes_per_sec: impl Fn(&Phase) -> f64,
    ) -> Result<()> {
        let settings = &self.context.workload().transactions;
        let table_count: Bounds = settings.tables_per_transaction;
        let get_rate = |phase: &Phase, sampler: &TableSampler| {
            self.share * get_table_writes_per_sec(phase)
                / sampler.compute_mean_table_count(table_count)
        };
        let mut rng = self.context.create_rng(&format!("{purpose}/tables"));
        let start = |Arrival { scheduled_time, sampler, admission }: Arrival<'_>| {
            let tables = sampler.sample_tables(table_count, &mut rng);
            let is_conditional = rng.random_bool(settings.read_write_fraction);
            let get_partition = |table: &u32| self.collections[*table].partition();
            let is_multi_partition =
                tables.iter().any(|table| get_partition(table) != get_partition(&tables[0]));
            async move {
                let result = match admission {
                    Ok(()) => self.commit(&tables, is_conditional).await,
                    Err(error) => Err(error),
                };
                let latency = self.context.now().saturating_sub(scheduled_time);
                let result = result.inspect_err(|error| self.context.log_failure(&"commit", error));
                let result = result.map_err(|error| error.kind);
                self.context.measure(&Measurement::Transaction {
                    scheduled_time,
                    latency,
                    result,
                    tables,
                    is_conditional,
                    is_multi_partition,
                });
            }
        };
        run_stream(self.context, purpose, samplers, get_rate, start).await
    }

    /// Commits a write to each of `tables`, and returns the timestamp.
    async fn commit(&self, tables: &[u32], is_conditional: bool) -> jovial_client::Result<u64> {
        let (context, collections) = (self.context, &self.collections);
        let writes: Vec<_> = tables.iter().map(|t| (*t, self.rows.lock().draw_write(*t))).collect();
        let timestamp = if is_conditional {
            Box::pin(call_with_lease(context, context.get_deadline(), |l| {
                commit_conditional(context, collections, l, &writes)
            }))
            .await?
        } else {
            call_with_lease(context, context.get_deadline(), |l| {
                commit_blind(context, collections, l, &writes)
            })
            .await?
        };
        writes.iter().for_each(|(table, rows)| self.rows.lock().remember_committed(*table, rows));
        Ok(timestamp.0)
    }

    async fn run_reads(&'static self, samplers: &[(Phase, TableSampler)]) -> Result<()> {
        let (context, workload) = (self.context, self.context.workload());
        let latest_per_sec = workload.reads.per_sec * (1.0 - workload.get_historical_fraction());
        let get_rate = |phase: &Phase, _: &_| self.share * latest_per_sec * phase.rate_multiplier;
        let mut rng = context.create_rng("reads/tables");
        let start = |Arrival { scheduled_time, sampler, admission }: Arrival<'_>| {
            let (kind, plan) = if rng.random_bool(workload.large_table.read_fraction) {
                let tables = Vec::from_iter(context.layout.large_table());
                let plan =
                    ReadPlan::draw_range(context, tables, workload.large_table.rows, &mut rng);
                (OperationKind::LargeTableRangeRead, plan)
            } else {
                ReadPlan::draw(context, sampler, OperationKind::LatestRangeRead, &mut rng)
            };
            async move {
                let read = async {
                    admission?;
                    read_snapshot(context, &self.collections, &plan, None).await
                };
                context.measure_read(kind, scheduled_time, &read.await);
            }
        };
        run_stream(context, "reads", samplers, get_rate, start).await
    }

    /// In the first session, scans the large table repeatedly during the measured period.
    async fn scan_large_table(&self) -> Result<()> {
        let context = self.context;
        if !context.workload().large_table.scan || context.slot.index != 0 {
            return Ok(());
        }
        let schedule = context.wait_for_schedule().await;
        let plan = ReadPlan::cover_all_keys(Vec::from_iter(context.layout.large_table()));
        context.settings.clock.sleep_until(schedule.start_time).await;
        while let start_time = context.now()
            && start_time < schedule.end_time
        {
            let result = read_snapshot(context, &self.collections, &plan, None).await;
            context.measure_operation(OperationKind::LargeTableScan, start_time, &result);
            tokio::time::sleep(super::RETRY_INTERVAL).await;
        }
        Ok(())
    }
}
