//! The holds of one controller epoch. Each has its own lag.
//!
//! An *explicit* controller downgrades each hold to its collection's upper less the lag. The others
//! declare the lags, and advance to the highest of their uppers. They leave a hold at its own upper
//! less the lag if it would otherwise become unreadable.

use std::sync::Arc;
use std::time::Duration;

use jovial_check::history::{Call, CallId, Reply};
use jovial_client::{Collection, FrontierWatch, HoldMode, Lease, ReadHold, Result, Timestamp};
use parking_lot::Mutex;
use rustc_hash::FxHashMap;

use super::context::{Collections, Context};
use crate::measurement::Measurement;

/// The collections that a controller holds, in increasing order of number.
pub struct HeldCollections {
    pub numbers: Vec<u32>,
    pub handles: Vec<Collection>,
    lags: Vec<Duration>,
    /// The indexes in order of collection id, which is that of the library's passes.
    id_order: Vec<usize>,
    is_explicit: bool,
    pub watch: FrontierWatch,
}

impl HeldCollections {
    /// Draws the lags, and subscribes to the frontiers.
    pub fn new(context: &Context, collections: &Collections, numbers: Vec<u32>) -> Self {
        let handles: Vec<Collection> = numbers.iter().map(|n| collections[*n].clone()).collect();
        let (lag_ms, mut rng) = (context.workload().holds.lag_ms, context.create_rng("lags"));
        let mut id_order = Vec::from_iter(0..handles.len());
        id_order.sort_unstable_by_key(|index| handles[*index].id());
        let count_explicit =
            |count: u32| (f64::from(count) * context.workload().holds.explicit_fraction).ceil();
        Self {
            is_explicit: count_explicit(context.slot.index + 1)
                > count_explicit(context.slot.index),
            lags: numbers
                .iter()
                .map(|_| Duration::from_millis(lag_ms.sample(&mut rng).into()))
                .collect(),
            id_order,
            watch: context.client.watch_frontiers(&handles, Default::default()),
            numbers,
            handles,
        }
    }

    fn compute_since(&self, index: usize) -> Timestamp {
        self.watch.get_upper(&self.handles[index]) - self.lags[index]
    }

    fn find_index(&self, number: u32) -> usize {
        self.numbers.binary_search(&number).expect("a controller reads only what it holds")
    }
}

struct HoldState {
    /// The requested since of each held collection.
    sinces: Vec<Timestamp>,
    /// By index, the timestamps of the reads in flight, which a downgrade must not pass.
    read_timestamps: FxHashMap<usize, Vec<Timestamp>>,
}

pub struct Holds {
    context: &'static Context,
    held: &'static HeldCollections,
    lease: u64,
    /// The number of the set in the history.
    set: u64,
    handle: ReadHold,
    state: Mutex<HoldState>,
}

/// Keeps the holds on some collections at or below `timestamp` until it is dropped.
pub struct HeldRead {
    holds: Arc<Holds>,
    indexes: Vec<usize>,
    pub timestamp: Timestamp,
}

impl Holds {
    pub async fn acquire(
        context: &'static Context,
        held: &'static HeldCollections,
        lease: &Lease,
        set: u64,
    ) -> Result<Arc<Self>> {
        let requested =
            held.handles.iter().enumerate().map(|(i, h)| (h.clone(), held.compute_since(i)));
        let requested: Vec<_> = requested.collect();
        let mut sinces = Vec::new();
        let build_reply = |handle: &ReadHold| {
            sinces.extend(held.handles.iter().map(|c| handle.get_since(c).unwrap_or_default()));
            Reply::Held(held.numbers.iter().zip(&sinces).map(|(n, since)| (*n, since.0)).collect())
        };
        let call = Call::AcquireHolds { lease: lease.id().0, hold: set };
        let acquisition = lease.acquire_holds(&requested, HoldMode::AtLeast);
        let handle = context.history.record(call, acquisition, build_reply).await?;
        if !held.is_explicit {
            let lags = held.numbers.iter().zip(&held.lags);
            let lags = lags.map(|(number, lag)| (*number, lag.as_micros() as u64)).collect();
            context.history.record_call(Call::SetHoldLags { hold: set, lags });
            handle
                .set_lags(&Vec::from_iter(held.handles.iter().cloned().zip(held.lags.clone())))?;
        }
        let (lease, hold_count) = (lease.id().0, sinces.len() as u64);
        context.measure(&Measurement::HoldsAcquired { time: context.now(), lease, hold_count });
        let state = Mutex::new(HoldState { sinces, read_timestamps: FxHashMap::default() });
        let holds = Self { context, held, lease, set, handle, state };
        holds.measure_sinces(&holds.state.lock().sinces);
        Ok(Arc::new(holds))
    }

    /// Raises every hold, and waits until the store accepts.
    pub async fn downgrade(self: &Arc<Self>) -> Result<()> {
        // Computing and recording 15,000 sinces takes milliseconds, during which frames must be received.
        let holds = self.clone();
        let request = tokio::task::spawn_blocking(move || match holds.held.is_explicit {
            true => holds.request_downgrade(),
            false => holds.request_advance(),
        });
        let call_id = request.await.expect("requesting a downgrade does not panic");
        let result = self.handle.flush().await;
        let reply = result.as_ref().map(|()| Reply::Done).map_err(|error| error.kind);
        self.context.history.record_reply(call_id, reply);
        result
    }

    fn request_downgrade(&self) -> CallId {
        let held = self.held;
        let HoldState { sinces, read_timestamps } = &mut *self.state.lock();
        let mut changes = Vec::with_capacity(sinces.len());
        for (index, since) in sinces.iter_mut().enumerate() {
            let limits = read_timestamps.get(&index).into_iter().flatten();
            let target = limits.fold(held.compute_since(index), |target, limit| target.min(*limit));
            if target > *since {
                *since = target;
                changes.push((held.numbers[index], target.0));
            }
        }
        let changes = changes.into_iter().collect();
        let call = Call::DowngradeHolds { lease: self.lease, hold: self.set, sinces: changes };
        let call_id = self.context.history.record_call(call);
        let mut indexes = held.id_order.iter();
        self.handle.downgrade_each(|collection| {
            let index = indexes.find(|index| held.handles[**index] == *collection);
            sinces[*index.expect("the library visits the holds in order of collection")]
        });
        self.measure_sinces(sinces);
        call_id
    }

    fn request_advance(&self) -> CallId {
        let held = self.held;
        let HoldState { sinces, read_timestamps } = &mut *self.state.lock();
        let uppers = Vec::from_iter(held.handles.iter().map(|it| held.watch.get_upper(it)));
        let frontier = uppers.iter().copied().max().unwrap_or_default();
        let mut limits = Vec::new();
        for (index, since) in sinces.iter_mut().enumerate() {
            let target = frontier - held.lags[index];
            let stall_limit = (target >= uppers[index])
                .then(|| (uppers[index] - held.lags[index]).min(uppers[index].previous()));
            let reads = read_timestamps.get(&index).into_iter().flatten().copied();
            let limit = reads.chain(stall_limit).min();
            limits.extend(limit.map(|limit| (index, limit)));
            *since = limit.map_or(target, |limit| limit.min(target)).max(*since);
        }
        let call_id = self.context.history.record_call(Call::AdvanceHolds {
            lease: self.lease,
            hold: self.set,
            frontier: frontier.0,
            limits: limits.iter().map(|(index, limit)| (held.numbers[*index], limit.0)).collect(),
        });
        let limits = limits.iter().map(|(index, limit)| (held.handles[*index].clone(), *limit));
        self.handle.advance(frontier, &held.watch, &Vec::from_iter(limits));
        self.measure_sinces(sinces);
        call_id
    }

    fn measure_sinces(&self, sinces: &[Timestamp]) {
        let entries =
            self.held.numbers.iter().zip(sinces).map(|(number, since)| (*number, since.0));
        let sinces =
            entries.filter(|(number, _)| self.context.layout.is_sampled(*number)).collect();
        let (time, lease) = (self.context.now(), self.lease);
        self.context.measure(&Measurement::HoldSinces { time, lease, sinces });
    }

    /// Picks the earliest time at which all of `tables` are held.
    pub fn begin_read(self: &Arc<Self>, tables: &[u32]) -> HeldRead {
        let indexes: Vec<usize> = tables.iter().map(|table| self.held.find_index(*table)).collect();
        let mut state = self.state.lock();
        let timestamp = indexes.iter().map(|index| state.sinces[*index]).max().unwrap_or_default();
        for index in &indexes {
            state.read_timestamps.entry(*index).or_default().push(timestamp);
        }
        HeldRead { holds: self.clone(), indexes, timestamp }
    }
}

impl Drop for HeldRead {
    fn drop(&mut self) {
        let read_timestamps = &mut self.holds.state.lock().read_timestamps;
        for index in &self.indexes {
            let timestamps = read_timestamps.get_mut(index).expect("begin_read added the entry");
            let position = timestamps.iter().position(|timestamp| *timestamp == self.timestamp);
            timestamps.swap_remove(position.expect("begin_read added the timestamp"));
            if timestamps.is_empty() {
                read_timestamps.remove(index);
            }
        }
    }
}

impl Drop for Holds {
    /// Dropping the handle releases the holds in the background, so the call has no reply.
    fn drop(&mut self) {
        self.context.history.record_call(Call::ReleaseHolds { lease: self.lease, hold: self.set });
    }
}
