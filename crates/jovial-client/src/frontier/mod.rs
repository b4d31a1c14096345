//! A cache of uppers and sinces that the store keeps current.

mod cache;
mod drops;
mod subscriber;

use std::sync::Arc;
use std::time::Instant;

use jovial_types::{CollectionId, Error, ErrorKind, GroupId, Result, Timestamp};
use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio_util::task::AbortOnDropHandle;

use self::cache::FrontierCache;
use crate::{Client, Collection};

/// What a [`FrontierWatch`] receives besides uppers.
#[derive(Clone, Copy, Debug, Default)]
pub struct FrontierOptions {
    /// Also receives sinces, about once a second.
    pub include_sinces: bool,
}

/// The state of one partition, and what changed on it since its previous change. No frontier of a
/// collection is below one that an earlier change reported.
#[derive(Clone, Debug)]
pub struct FrontierChange {
    /// The partition.
    pub partition: GroupId,
    /// When the latest frame in this change arrived.
    pub received_at: Instant,
    /// The watched tables of the partition, sorted. It is the same allocation until the set changes.
    pub tables: Arc<[CollectionId]>,
    /// The upper of each of `tables` that is not in `lagging_tables`.
    pub table_upper: Timestamp,
    /// The tables that an undecided transaction keeps back, sorted.
    pub lagging_tables: Vec<(CollectionId, Timestamp)>,
    /// The source uppers that changed.
    pub source_uppers: Vec<(CollectionId, Timestamp)>,
    /// The sinces that changed.
    pub sinces: Vec<(CollectionId, Timestamp)>,
}

/// The frontiers of a set of collections. None ever decreases, or runs ahead of the data.
///
/// It survives leader changes, moves and reconnections by itself. It is cheap to clone, and
/// dropping the last clone unsubscribes.
#[derive(Clone)]
pub struct FrontierWatch {
    client: Client,
    shared: Arc<Shared>,
    _task: Arc<AbortOnDropHandle<()>>,
}

#[derive(Default)]
struct Shared {
    cache: Mutex<FrontierCache>,
    /// Why the store refuses a subscription for good.
    error: Mutex<Option<Error>>,
    /// Signals a change in `cache` or `error` to the callers that wait.
    updated: Notify,
    /// Tells the subscriber that the partitions or their members changed.
    membership_changed: Notify,
    /// Tells the subscriber that a collection departed.
    departure: Notify,
}

impl Client {
    /// Subscribes to the frontiers of `collections`, in the background.
    pub fn watch_frontiers(
        &self,
        collections: &[Collection],
        options: FrontierOptions,
    ) -> FrontierWatch {
        let shared = Arc::<Shared>::default();
        let task =
            self.router().runtime().spawn(subscriber::run(self.clone(), shared.clone(), options));
        let watch = FrontierWatch {
            client: self.clone(),
            shared,
            _task: Arc::new(AbortOnDropHandle::new(task)),
        };
        watch.add_collections(collections);
        watch
    }
}

impl FrontierWatch {
    /// Returns the highest upper received for `collection`, or `Timestamp::MIN`.
    pub fn get_upper(&self, collection: &Collection) -> Timestamp {
        self.shared.cache.lock().get_upper(collection.id()).unwrap_or_default()
    }

    /// Returns the highest since received for `collection`, or `Timestamp::MIN`.
    pub fn get_since(&self, collection: &Collection) -> Timestamp {
        self.shared.cache.lock().get_since(collection.id()).unwrap_or_default()
    }

    /// Returns whether `collection` was dropped and removed, so that its frontiers are final.
    pub fn is_dropped(&self, collection: &Collection) -> bool {
        self.shared.cache.lock().is_dropped(collection.id())
    }

    /// Also watches `collections`. Each call subscribes to their partitions again, so add in batches.
    pub fn add_collections(&self, collections: &[Collection]) {
        collections.iter().for_each(Collection::mark_observed);
        let mut cache = self.shared.cache.lock();
        collections.iter().for_each(|collection| cache.add_collection(collection));
        self.shared.membership_changed.notify_one();
    }

    /// Stops watching `collections`, and forgets their frontiers.
    pub fn remove_collections(&self, collections: &[Collection]) {
        let mut cache = self.shared.cache.lock();
        collections.iter().for_each(|collection| cache.remove_collection(collection.id()));
        self.shared.membership_changed.notify_one();
        self.shared.updated.notify_waiters();
    }

    /// Waits until the upper of `collection` is above `timestamp`, and returns it. Fails with
    /// `NotFound` if the collection is dropped before that.
    pub async fn wait_for_upper(
        &self,
        collection: &Collection,
        timestamp: Timestamp,
    ) -> Result<Timestamp> {
        let upper = self.wait_until(|cache| match cache.get_upper(collection.id()) {
            None => Some(Err(Error::invalid(format!("collection {collection} is not watched")))),
            Some(upper) if upper > timestamp => Some(Ok(upper)),
            Some(_) => {
                cache.is_dropped(collection.id()).then(|| Err(collection.build_dropped_error()))
            }
        });
        let upper = async {
            tokio::select! {
                biased;
                upper = upper => upper,
                error = self.client.wait_for_drop(std::slice::from_ref(collection)) => Err(error),
            }
        };
        tokio::time::timeout(self.client.timeout(), upper).await.unwrap_or_else(|_| {
            let upper = self.get_upper(collection);
            let message =
                format!("timed out: {collection} is behind: upper={upper}, timestamp={timestamp}");
            Err(Error::new(ErrorKind::Unavailable, message))
        })
    }

    /// Waits, without a deadline, for a change on any partition. Changes are conflated, so a slow
    /// consumer gets the newest state. Clones share one stream. Cancelling the call loses nothing.
    pub async fn next_change(&self) -> Result<FrontierChange> {
        self.wait_until(|cache| cache.take_change().map(Ok)).await
    }

    async fn wait_until<T>(
        &self,
        check: impl Fn(&mut FrontierCache) -> Option<Result<T>>,
    ) -> Result<T> {
        loop {
            let updated = self.shared.updated.notified();
            if let Some(error) = self.shared.error.lock().clone() {
                return Err(error);
            }
            if let Some(result) = check(&mut self.shared.cache.lock()) {
                return result;
            }
            updated.await;
        }
    }
}

impl std::fmt::Debug for FrontierWatch {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.debug_struct("FrontierWatch").finish_non_exhaustive()
    }
}
