//! The production controller and workers maintain two chained views. Each view is the union of its
//! inputs, and a row names the table that it came from, so a read of a view is recorded as a read of
//! those tables. The second view is replaced again and again. Each definition appends its plan to the
//! values, so a read shows rows that a replacement has left behind.

use std::collections::BTreeSet;
use std::convert::Infallible;
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use futures::future::RemoteHandle;
use jovial_check::history::KeyRange;
use jovial_client::{
    Collection, CollectionId, ReadTarget, ReadTime, Result, Row, Rows, RowsBuilder, Timestamp,
};
use jovial_proto::Role;
use jovial_proto::control::DEFAULT_LEASE_DURATION;
use jovial_reconciler::{
    CancellationToken, Dataflow, DataflowTask, ProcessOptions, ViewDefinition, ViewSpec, Workload,
    create_views, replace_view, run_controller, run_worker, set_replica_count,
};

use super::process::{Fleet, Process};
use super::reads::Contents;

const CLUSTER: &str = "c";
const LEASE_DURATION: Duration = Duration::from_secs(1);
/// The first view reads the first two, and the second view reads the first view and the third.
const TABLE_NAMES: [&str; 3] = ["t0/a", "t1/a", "t2/a"];
/// A latest read waits for the workers, whose listens report progress every 250 ms.
const READ_TIMEOUT: Duration = Duration::from_secs(1);
const READ_INTERVAL: Duration = Duration::from_millis(200);
const CHANGE_INTERVAL: Duration = Duration::from_secs(2);
/// The length of a value in a table.
const VALUE_BYTES: usize = 8;

struct Union;

impl Workload for Union {
    fn validate_plan(&self, _: &str, _: usize) -> Result<()> {
        Ok(())
    }

    fn build_dataflow(&self, view: &ViewDefinition) -> Result<Box<dyn Dataflow>> {
        Ok(Box::new(UnionDataflow { suffix: view.plan.clone(), updates: Vec::new() }))
    }

    fn spawn_dataflow(&self, task: DataflowTask) -> std::io::Result<()> {
        tokio::task::spawn_local(task());
        Ok(())
    }
}

struct UnionDataflow {
    suffix: String,
    updates: Vec<(Timestamp, Rows)>,
}

impl Dataflow for UnionDataflow {
    fn insert_rows(&mut self, _: usize, timestamp: Timestamp, rows: &Rows) {
        let mut output = RowsBuilder::default();
        for row in rows.iter() {
            output.push(row.key, &[row.value, self.suffix.as_bytes()].concat(), row.diff);
        }
        self.updates.push((timestamp, output.finish()));
    }

    fn advance_to(&mut self, upper: Timestamp) -> Vec<(Timestamp, Rows)> {
        self.updates.sort_by_key(|(timestamp, _)| *timestamp);
        self.updates.extract_if(.., |(timestamp, _)| *timestamp < upper).collect()
    }
}

/// Starts a controller and two workers, which run until the handles are dropped.
pub async fn start_services(fleet: &Rc<Fleet>) -> Vec<RemoteHandle<()>> {
    let build_options = |process: &Process| ProcessOptions {
        cluster: CLUSTER.into(),
        name: process.name.to_string(),
        lease_duration: LEASE_DURATION,
    };
    let controller =
        fleet.start_process("controller", Role::Controller { cluster: CLUSTER.into() }).await;
    let mut tasks = vec![controller.spawn(async move |it| {
        let result = run_controller(
            &it.client,
            &build_options(it),
            Arc::new(Union),
            &CancellationToken::new(),
        )
        .await;
        panic!("the controller has stopped: result={result:?}");
    })];
    for _ in 0..2 {
        tasks.push(fleet.start_process("worker", Role::Worker).await.spawn(async move |it| {
            let result = run_worker(
                &it.client,
                &build_options(it),
                Arc::new(Union),
                &CancellationToken::new(),
            )
            .await;
            panic!("a worker has stopped: result={result:?}");
        }));
    }
    tasks
}

/// Each attempt uses a new name, since a failed one may have taken its name.
async fn create_view(process: &Process, inputs: [&str; 2]) -> Collection {
    let create = async || {
        let spec = ViewSpec {
            name: format!("t0/view-{}", process.allocate_number()),
            cluster: CLUSTER.into(),
            plan: String::new(),
            inputs: inputs.map(String::from).into(),
        };
        let lease = process.open_lease(DEFAULT_LEASE_DURATION).await;
        create_views(&lease, &Union, std::slice::from_ref(&spec)).await.map(|_| spec.name)
    };
    process.resolve_name(&process.retry_call(create).await).await
}

async fn read_view(
    process: &Process,
    view: &Collection,
    tables: &[CollectionId],
    time: ReadTime,
) -> Result<()> {
    let snapshot =
        process.client.with_timeout(READ_TIMEOUT).read(&[ReadTarget::all(view)], time).await?;
    let plans = BTreeSet::from_iter(snapshot.rows(0).map(|row| &row.value[VALUE_BYTES..]));
    assert!(
        plans.len() <= 1,
        "a view has rows of several definitions: view={view}, plans={plans:?}"
    );
    let rows = snapshot.rows(0).map(|row| Row { value: &row.value[..VALUE_BYTES], ..row });
    let contents = Contents::from_rows(rows);
    let stray = contents.iter_updates().find(|it| !tables.contains(&it.get_collection()));
    assert!(stray.is_none(), "a view has a row of no input: view={view}, row={stray:?}");
    let select_rows = |table: &CollectionId| {
        contents.iter_updates().filter(|it| it.get_collection() == *table).collect()
    };
    let parts: Vec<Contents> = tables.iter().map(select_rows).collect();
    process.record_contents(
        snapshot.timestamp(),
        KeyRange::ALL,
        tables.iter().copied().zip(&parts),
    );
    process.observe_timestamp(snapshot.timestamp());
    process.simulation.record_coverage("reads of views");
    Ok(())
}

/// Changes the number of replicas and the definition of `view`. A replacement may outlast its call.
async fn change_views(process: &Process, view: &Collection, inputs: &[String]) -> Infallible {
    let simulation = &process.simulation;
    loop {
        let lease = process.open_lease(DEFAULT_LEASE_DURATION).await;
        let _ = set_replica_count(&lease, CLUSTER, simulation.draw(1..3)).await;
        let plan = process.allocate_number().to_string();
        let replace = replace_view(&lease, &Union, view.name(), &plan, inputs);
        if tokio::time::timeout(CHANGE_INTERVAL, replace).await == Ok(Ok(())) {
            simulation.record_coverage("replacements of views");
        }
        let _ = lease.request_close().await;
        simulation.sleep_about(CHANGE_INTERVAL).await;
    }
}

/// Creates the views and reads them. After the faults, both must catch up.
pub async fn run_view_reader(process: &Process) {
    let simulation = &process.simulation;
    let mut tables = Vec::new();
    for name in TABLE_NAMES {
        tables.push(process.resolve_name(name).await.id());
    }
    let first = create_view(process, [TABLE_NAMES[0], TABLE_NAMES[1]]).await;
    let second = create_view(process, [first.name(), TABLE_NAMES[2]]).await;
    let views = [(&first, &tables[..2]), (&second, &tables[..])];
    let read_views = async {
        while simulation.is_fault_phase() {
            let (view, tables) = views[simulation.draw(0..views.len())];
            let time = match simulation.draw(0..3) {
                1 if process.get_present() > Timestamp::MIN => {
                    ReadTime::At(process.draw_recent_timestamp())
                }
                2 => ReadTime::Freshest,
                _ => ReadTime::Latest,
            };
            let _ = read_view(process, view, tables, time).await;
            simulation.sleep_about(READ_INTERVAL).await;
        }
    };
    let inputs = [first.name(), TABLE_NAMES[2]].map(String::from);
    tokio::select! {
        biased;
        () = read_views => {}
        _ = change_views(process, &second, &inputs) => {}
    }
    for (view, tables) in views {
        process.retry_call(async || read_view(process, view, tables, ReadTime::Latest).await).await;
    }
}
