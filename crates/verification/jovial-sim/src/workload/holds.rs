//! Hold sets on several collections, each at its own timestamp.

use std::slice::from_ref;
use std::time::Duration;

use jovial_check::history::{Call, CollectionTimes, Reply};
use jovial_client::{
    Collection, Error, ErrorKind, HoldMode, Lease, LeaseId, ReadHold, ReadTarget, ReadTime, Result,
    Timestamp,
};
use jovial_proto::control::DEFAULT_LEASE_DURATION;

use super::process::Process;

pub struct HoldSet<'a> {
    process: &'a Process,
    lease: Lease,
    number: u64,
    /// `None` until a collection is added.
    hold: Option<ReadHold>,
    pub is_trailing: bool,
}

impl Drop for HoldSet<'_> {
    fn drop(&mut self) {
        if self.hold.is_some() {
            self.process.record_call(self.build_release_call());
        }
    }
}

impl<'a> HoldSet<'a> {
    pub fn new(process: &'a Process, lease: &Lease) -> Self {
        let (lease, number) = (lease.clone(), process.allocate_number());
        Self { process, lease, number, hold: None, is_trailing: false }
    }

    pub fn number(&self) -> u64 {
        self.number
    }

    pub fn get_lease_id(&self) -> LeaseId {
        self.lease.id()
    }

    pub fn get_handle(&self) -> Option<&ReadHold> {
        self.hold.as_ref()
    }

    pub fn list_sinces(&self) -> Vec<(Collection, Timestamp)> {
        self.hold.as_ref().map(ReadHold::list_sinces).unwrap_or_default()
    }

    fn build_release_call(&self) -> Call {
        Call::ReleaseHolds { lease: self.lease.id().0, hold: self.number }
    }

    fn build_downgrade_call(&self, collection: &Collection, since: Timestamp) -> Call {
        let sinces = CollectionTimes(vec![(collection.id().0, since.0)]);
        Call::DowngradeHolds { lease: self.lease.id().0, hold: self.number, sinces }
    }

    /// Runs one random operation.
    pub async fn change_or_read(&mut self) -> Result<()> {
        let (process, simulation) = (self.process, &self.process.simulation);
        let held = self.list_sinces();
        let Some((collection, since)) =
            simulation.choose(&held).filter(|_| simulation.draw_bool(0.8))
        else {
            let mut collections = process.choose_collections(None, 4).await?;
            collections.retain(|collection| held.iter().all(|(other, _)| other != collection));
            return self.add_collections(collections).await;
        };
        match simulation.draw(0..12) {
            0 => self.release().await,
            1 | 2 => {
                self.remove_collection(&collection, simulation.choose_millis(&[5, 100, 10_000]))
                    .await;
                self.add_collections(vec![collection]).await
            }
            3..7 => self.downgrade(&collection, since).await,
            _ => self.read_held_timestamp(&collection, since).await,
        }
    }

    pub async fn add_collections(&mut self, collections: Vec<Collection>) -> Result<()> {
        let (process, simulation) = (self.process, &self.process.simulation);
        if collections.is_empty() {
            return Ok(());
        }
        let mode = if simulation.draw_bool(0.3) { HoldMode::Exact } else { HoldMode::AtLeast };
        let draw_since = |collection| match mode == HoldMode::AtLeast && simulation.draw_bool(0.5) {
            true => (collection, Timestamp::MIN),
            false => (collection, process.draw_recent_timestamp()),
        };
        let requested: Vec<_> = collections.into_iter().map(draw_since).collect();
        let call = Call::AcquireHolds { lease: self.lease.id().0, hold: self.number };
        let acquire = async {
            match &self.hold {
                Some(hold) => hold.add(&requested, mode).await?,
                None => self.hold = Some(self.lease.acquire_holds(&requested, mode).await?),
            }
            let hold = self.hold.as_ref().expect("it was acquired");
            let check_grant = |(collection, requested): &(Collection, Timestamp)| {
                let granted = hold.get_since(collection).expect("an added collection is held");
                assert!(
                    granted == *requested || mode == HoldMode::AtLeast && granted > *requested,
                    "a hold has the wrong timestamp: {collection:?}, mode={mode:?}, requested={requested}, granted={granted}"
                );
                (collection.id().0, granted.0)
            };
            Ok(requested.iter().map(check_grant).collect::<CollectionTimes>())
        };
        process
            .record_operation(call, acquire, |granted| Reply::Held(granted.clone()))
            .await
            .map(drop)
    }

    /// It is recorded as a downgrade to the end of time. A failed removal goes on in the background.
    pub async fn remove_collection(&self, collection: &Collection, timeout: Duration) {
        self.process.record_call(self.build_downgrade_call(collection, Timestamp::MAX));
        let hold = self.hold.as_ref().expect("a collection is held");
        let _ = tokio::time::timeout(timeout, hold.remove(from_ref(collection))).await;
    }

    async fn downgrade(&self, collection: &Collection, since: Timestamp) -> Result<()> {
        let description = self.process.describe_collection(collection).await?;
        let new_since = description.upper.previous();
        if new_since <= since || description.gaps.iter().any(|(_, end)| new_since < *end) {
            return Ok(());
        }
        let hold = self.hold.as_ref().expect("a collection is held");
        let call = self.build_downgrade_call(collection, new_since);
        hold.downgrade(collection, new_since);
        if self.process.simulation.draw_bool(0.3) {
            self.process.record_call(call);
            return Ok(());
        }
        self.process.record_operation(call, hold.flush(), |()| Reply::Done).await
    }

    /// Below the upper, `NotFound` says that the data is gone, as `Compacted` does.
    pub async fn read_held_timestamp(
        &self,
        collection: &Collection,
        since: Timestamp,
    ) -> Result<()> {
        let process = self.process;
        let description = process.describe_collection(collection).await?;
        // A trailing hold may pass through a gap.
        let is_in_gap = description.gaps.iter().any(|(start, end)| (*start..*end).contains(&since));
        if description.upper <= since || self.is_trailing && is_in_gap {
            return Ok(());
        }
        let (targets, time) = ([ReadTarget::all(collection)], ReadTime::At(since));
        let history_version = Some(description.history_version);
        let options = jovial_client::QueryOptions { history_version, ..Default::default() };
        let read = async {
            process.client.read_with(&targets, time, options).await.map_err(|error| {
                match error.kind {
                    ErrorKind::NotFound => Error { kind: ErrorKind::Compacted, ..error },
                    _ => error,
                }
            })
        };
        process.record_read(from_ref(collection), time, history_version, read).await?;
        process.simulation.record_coverage("reads under a hold");
        Ok(())
    }

    async fn release(&mut self) -> Result<()> {
        let (call, hold) =
            (self.build_release_call(), self.hold.take().expect("a collection is held"));
        self.number = self.process.allocate_number();
        self.process.record_operation(call, hold.release(), |()| Reply::Done).await
    }
}

/// Holds every collection now and then, and does nothing else, so its placements are out of date.
pub async fn run_idle_holder(process: &Process) {
    let lease = process.open_lease(DEFAULT_LEASE_DURATION).await;
    loop {
        let _ =
            process.client.get_timestamp().await.map(|present| process.observe_timestamp(present));
        if let Ok(collections) = process.client.resolve_collections(&process.list_names(None)).await
        {
            let _ = HoldSet::new(process, &lease).add_collections(collections).await;
        }
        process.simulation.sleep_about(Duration::from_millis(700)).await;
    }
}
