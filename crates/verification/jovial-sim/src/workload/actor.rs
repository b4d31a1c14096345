//! Sessions and elected leaders. Each runs random operations under a lease, loses the lease, and
//! goes on using it. Its heartbeats are stalled meanwhile, so the library does not learn of the end,
//! and only the store can refuse the writes.

use std::time::Duration;

use futures::future::{join, join_all};
use jovial_check::history::{Call, Reply};
use jovial_client::{CollectionKind, Leadership, Lease, LeaseState, ReadTime, Result};
use jovial_proto::control::DEFAULT_LEASE_DURATION;

use super::holds::HoldSet;
use super::process::Process;
use super::writes::Writer;

const ROLE: &str = "session/leader";
const BUSY_SEQUENCE_COUNT: usize = 8;
const BUSY_INTERVAL: Duration = Duration::from_millis(30);
/// A latest read of a source waits for an append, unless a writer is ahead of the timeline.
const SOURCE_READ_TIMEOUT: Duration = Duration::from_millis(150);
const MEAN_LEASE_USE: Duration = Duration::from_millis(1500);
/// A write under an ended lease waits for a renewal until its deadline.
const STALE_LEASE_TIMEOUT: Duration = Duration::from_millis(150);

async fn run_operation(
    process: &Process,
    writer: &Writer<'_>,
    holds: &mut HoldSet<'_>,
) -> Result<()> {
    let simulation = &process.simulation;
    let read_tables = async |max_count, time| {
        let tables = process.choose_collections(Some(CollectionKind::Table), max_count).await?;
        process.read_snapshot(&tables, time).await.map(drop)
    };
    match simulation.draw(0..23) {
        0..6 => writer.commit_blind().await,
        6..8 => writer.commit_conditional().await,
        8 => writer.read_then_write().await,
        9..11 => read_tables(2, ReadTime::Latest).await,
        11 => read_tables(1, ReadTime::At(process.draw_recent_timestamp())).await,
        12 => read_tables(2, ReadTime::Freshest).await,
        13 => process.describe_collection(&process.choose_collection(None).await?).await.map(drop),
        14..18 if !process.has_sources() => Ok(()),
        14..17 => writer.write_source().await,
        17 => {
            let source = process.choose_collection(Some(CollectionKind::Source)).await?;
            let read = process.read_snapshot(std::slice::from_ref(&source), ReadTime::Latest);
            tokio::time::timeout(SOURCE_READ_TIMEOUT, read).await.map_or(Ok(()), |it| it.map(drop))
        }
        _ => holds.change_or_read().await,
    }
}

/// Runs two sequences of operations at once, and cancels a few of them. From `loss_time` on, it
/// waits only briefly for each.
async fn run_operations(process: &Process, lease: &Lease, loss_time: Duration) {
    let (simulation, writer) = (&process.simulation, Writer::new(process, lease));
    let run_sequence = async || {
        let mut holds = HoldSet::new(process, lease);
        while lease.state() != LeaseState::Fenced {
            let timeout = match simulation.draw(0..40) {
                0 => simulation.draw_delay(simulation.choose_millis(&[1, 10, 50])),
                _ if simulation.now() >= loss_time => STALE_LEASE_TIMEOUT,
                _ => loss_time + STALE_LEASE_TIMEOUT - simulation.now(),
            };
            let operation = Box::pin(run_operation(process, &writer, &mut holds));
            let _ = tokio::time::timeout(timeout, operation).await;
            simulation.sleep_about(simulation.scenario.operation_interval).await;
        }
        process.record_lease_end(lease.id());
    };
    join(run_sequence(), run_sequence()).await;
}

/// Acts under `lease`, loses it in a random way, and acts on until it must have ended.
async fn act_past_lease(
    process: &Process,
    operator: &Process,
    lease: &Lease,
    leadership: Option<&Leadership>,
    lease_duration: Duration,
) {
    let simulation = &process.simulation;
    let loss_time = simulation.now() + simulation.draw_delay(MEAN_LEASE_USE);
    let end = loss_time + lease_duration.min(Duration::from_secs(1)) + Duration::from_millis(600);
    let end_call = || Call::EndLease { lease: lease.id().0 };
    // A lease stays valid until its expiry, so a request to end it gets no reply in the history.
    let lose_lease = async {
        simulation.sleep_until(loss_time).await;
        match (simulation.draw(0..5), leadership) {
            (0, _) => process.stall_connections(false, end - Duration::from_millis(200)),
            (1, Some(leadership)) => {
                let hand_over = leadership.hand_over();
                let _ = process.record_operation(end_call(), hand_over, |()| Reply::Done).await;
            }
            (2, _) => {
                process.record_call(end_call());
                process.stall_connections(true, end);
                let _ = operator.client.revoke_lease(lease.id()).await;
            }
            _ => process.stall_connections(true, end),
        }
    };
    simulation.run_until(end, join(run_operations(process, lease, loss_time), lose_lease)).await;
    process.record_call(end_call());
}

pub async fn run_session(process: &Process, operator: &Process) {
    loop {
        let duration = process.simulation.choose_millis(&[500, 1000, 2000, 10_000]);
        let lease = process.open_lease(duration).await;
        act_past_lease(process, operator, &lease, None, duration).await;
    }
}

pub async fn run_candidate(process: &Process, operator: &Process) {
    loop {
        let duration = process.simulation.choose_millis(&[500, 1000]);
        let election = process.open_lease(duration).await.open_election(ROLE);
        let describe = |it: &Leadership| Reply::Elected { epoch: it.epoch().0, lease: it.id().0 };
        let call = Call::Campaign { role: ROLE.into() };
        if let Ok(leadership) = process.record_operation(call, election.campaign(), describe).await
        {
            act_past_lease(process, operator, &leadership, Some(&leadership), duration).await;
        }
    }
}

/// Commits, reads and describes tables with short pauses, to hit windows of a few milliseconds.
pub async fn run_busy_session(process: &Process) {
    let (simulation, lease) =
        (&process.simulation, process.open_lease(DEFAULT_LEASE_DURATION).await);
    let writer = Writer::new(process, &lease);
    let run_operation = async || {
        let table = process.choose_collection(Some(CollectionKind::Table)).await?;
        match simulation.draw(0..3) {
            0 => writer.commit_blind().await,
            1 => process.read_snapshot(&[table], ReadTime::Latest).await.map(drop),
            _ => process.describe_collection(&table).await.map(drop),
        }
    };
    let run_sequence = async |_| loop {
        let _ = Box::pin(run_operation()).await;
        simulation.sleep_about(BUSY_INTERVAL).await;
    };
    join_all((0..BUSY_SEQUENCE_COUNT).map(run_sequence)).await;
}
