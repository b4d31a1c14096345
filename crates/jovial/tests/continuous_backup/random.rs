//! Random changes, outages and failed requests, with every reported upper restored and compared to a model.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::ops::ControlFlow;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use jovial_backup::{
    BackupLocation, ContinuousBackup, ContinuousOptions, Progress, Scope, run_continuous_backup,
};
use jovial_client::{Collection, CollectionKind, CollectionSpec, Lease, Timestamp};
use jovial_services::CancellationToken;
use rand::seq::{IndexedRandom, IteratorRandom};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::common::{TIMEOUT, TestCluster};
use crate::faulty_store::{Fault, FaultyObjectStore};
use crate::{open_lease, overflow_change_feed, revoke_holders};

const NAMES: [&str; 6] = ["t/a", "t/b", "t/c", "t/d", "t/e", "t/f"];

#[derive(Clone, Debug, Default, PartialEq)]
struct ModelCollection {
    /// A source has offsets.
    source_upper: Option<Timestamp>,
    retention: Duration,
    metadata: Bytes,
    counts: BTreeMap<Vec<u8>, i64>,
}

type Model = BTreeMap<String, ModelCollection>;

struct Workload<'a> {
    cluster: &'a TestCluster,
    lease: &'a Lease,
    random: ChaCha8Rng,
    model: Model,
    /// The model after each step, with a timestamp from then and before the next step.
    history: Vec<(Timestamp, Model)>,
}

impl Workload<'_> {
    async fn resolve(&self, name: &str) -> Collection {
        self.lease.client().resolve_current_collections(&[name]).await.unwrap().remove(0)
    }

    async fn create_collection(&mut self, name: &str) {
        let is_source = self.random.random_ratio(1, 3);
        let spec =
            if is_source { CollectionSpec::source(name) } else { CollectionSpec::table(name) };
        self.lease
            .client()
            .create_collections(&[spec.with_retention(Duration::ZERO)])
            .await
            .unwrap();
        let source_upper = is_source.then_some(Timestamp::MIN);
        self.model.insert(name.into(), ModelCollection { source_upper, ..Default::default() });
    }

    async fn write_row(&mut self, collection: &Collection) {
        let expected = self.model.get_mut(collection.name()).unwrap();
        let (key, diff) =
            ([self.random.random_range(0..4)], *[-1, 1, 2].choose(&mut self.random).unwrap());
        if let Some(upper) = &mut expected.source_upper {
            let writer = self.lease.open_writer(collection).await.unwrap();
            let mut append = writer.begin_append();
            append.write(*upper, &key, b"", diff);
            append.compare_and_append(*upper, upper.next()).await.unwrap();
            *upper = upper.next();
        } else {
            let mut transaction = self.lease.begin_transaction();
            transaction.write(collection, &key, b"", diff);
            transaction.commit().await.unwrap();
        }
        *expected.counts.entry(key.into()).or_default() += diff;
        expected.counts.retain(|_, count| *count != 0);
    }

    async fn change_collection(&mut self, name: &str) {
        let (client, collection) = (self.lease.client(), self.resolve(name).await);
        let other_name = *NAMES.iter().filter(|it| **it != name).choose(&mut self.random).unwrap();
        match self.random.random_range(0..14) {
            0 => {
                client.drop_collections(&[collection]).await.unwrap();
                self.model.remove(name);
            }
            1..=3 => {
                let renamed = self.model.remove(name).unwrap();
                match self.model.insert(other_name.into(), renamed) {
                    None => client.rename_collection(&collection, other_name).await.unwrap(),
                    Some(other) => {
                        self.model.insert(name.into(), other);
                        let other = self.resolve(other_name).await;
                        client.swap_collections(&collection, &other).await.unwrap();
                    }
                }
            }
            4..=6 => {
                let version =
                    client.describe_collection(&collection).await.unwrap().metadata_version;
                let metadata = Bytes::from(self.history.len().to_string());
                self.lease.set_metadata(&collection, version, metadata.clone()).await.unwrap();
                self.model.get_mut(name).unwrap().metadata = metadata;
            }
            7 => {
                let retention = Duration::from_millis(self.random.random_range(0..10));
                client.set_retention(&collection, retention).await.unwrap();
                self.model.get_mut(name).unwrap().retention = retention;
            }
            8 => {
                let destination = self.random.random_range(2..4).to_string();
                let arguments = ["collection", "move", name, "--to", &destination];
                tokio::task::block_in_place(|| self.cluster.run(&arguments));
            }
            _ => self.write_row(&collection).await,
        }
    }

    async fn run_steps(&mut self, step_count: usize) {
        for _ in 0..step_count {
            match *NAMES.choose(&mut self.random).unwrap() {
                name if self.model.contains_key(name) => self.change_collection(name).await,
                name => self.create_collection(name).await,
            }
            // A commit is above every change that has returned, and below every later one.
            let (clock, mut transaction) =
                (self.resolve("other/clock").await, self.lease.begin_transaction());
            transaction.write(&clock, b"", b"", 1);
            self.history.push((transaction.commit().await.unwrap(), self.model.clone()));
        }
    }

    /// Returns once the store has compacted whatever the backup's savepoint does not hold.
    async fn compact_collections(&self) {
        let client = self.lease.client();
        let (collections, clock) =
            (client.list_collections(Some("t")).await.unwrap(), self.resolve("other/clock").await);
        let last = self.history.last().unwrap().0;
        loop {
            client.describe_collections(&collections).await.unwrap();
            let description = client.describe_collection(&clock).await.unwrap();
            if description.since > last || description.savepoint_since.is_some() {
                return;
            }
            tokio::time::sleep(Duration::from_millis(20)).await;
        }
    }
}

async fn restore_model(backup: &ContinuousBackup, timestamp: Timestamp) -> Model {
    let directory = tempfile::tempdir().unwrap();
    let extracted = backup.extract_backup(Some(timestamp), Scope::Tenant("t"), directory.path());
    let (extracted, mut model) = (extracted.await.unwrap(), Model::new());
    for saved in extracted.list_collections() {
        let mut counts = BTreeMap::new();
        for (_, rows) in extracted.read_updates(&saved.name).await.unwrap() {
            counts.extend(rows.iter().map(|row| (row.key.to_vec(), row.diff)));
        }
        let source_upper = (saved.kind == CollectionKind::Source).then_some(saved.upper);
        let (retention, metadata) = (saved.retention, saved.metadata);
        model.insert(saved.name, ModelCollection { source_upper, retention, metadata, counts });
    }
    model
}

async fn check_seed(seed: u64, tenant: Option<&str>) {
    let cluster = TestCluster::start(1);
    let lease = open_lease(&cluster).await;
    cluster.run(&["collection", "create", "other/clock", "--retention", "0s"]);
    let mut fault_random = ChaCha8Rng::seed_from_u64(seed);
    let store = Arc::new(FaultyObjectStore::with_faults(move |_, _| {
        match fault_random.random_range(0..10) {
            0 => Fault::FailBefore,
            1 => Fault::FailAfter,
            _ => Fault::None,
        }
    }));
    let location = BackupLocation::new(Arc::clone(&store) as _, "memory");
    let options = ContinuousOptions {
        tenant: tenant.map(Into::into),
        min_bytes_between_bases: 200_000,
        ..Default::default()
    };
    let (random, (model, history)) = (ChaCha8Rng::seed_from_u64(seed), Default::default());
    let mut workload = Workload { cluster: &cluster, lease: &lease, random, model, history };
    workload.run_steps(8).await;
    let (uppers, latest) = (RefCell::new(Vec::new()), Cell::new(Timestamp::MIN));
    let wait_for_upper = async || {
        let present = lease.client().get_timestamp().await.unwrap();
        while latest.get() <= present {
            tokio::time::sleep(Duration::from_millis(20)).await;
        }
    };
    for round in 0..5 {
        if round > 0 {
            revoke_holders(lease.client()).await;
            workload.run_steps(15).await;
            if round % 2 == 0 {
                overflow_change_feed(lease.client()).await;
            }
            workload.compact_collections().await;
        }
        let shutdown = CancellationToken::new();
        let record_upper = |Progress { upper, uncovered }| {
            assert_eq!(uncovered, [], "seed={seed}");
            uppers.borrow_mut().push(upper);
            latest.set(upper);
            Ok(ControlFlow::Continue(()))
        };
        let backup =
            run_continuous_backup(lease.client(), &location, &options, &shutdown, record_upper);
        let run_workload = async {
            wait_for_upper().await;
            workload.run_steps(15).await;
            if round == 4 {
                wait_for_upper().await;
            }
        };
        // The backup is killed at whatever it is doing.
        tokio::select! {
            result = backup => panic!("the backup stopped: seed={seed}, result={result:?}"),
            result = tokio::time::timeout(2 * TIMEOUT, run_workload) => result.unwrap(),
        }
    }

    let location = BackupLocation::new(store.get_objects(), "memory");
    let backup = ContinuousBackup::open(&location).await.unwrap().unwrap();
    let (history, uppers) = (workload.history, uppers.into_inner());
    for (timestamp, expected) in &history[8..] {
        assert_eq!(
            restore_model(&backup, *timestamp).await,
            *expected,
            "seed={seed}, timestamp={timestamp}"
        );
    }
    for upper in uppers {
        // A step may be in progress there.
        let index = history.partition_point(|(timestamp, _)| *timestamp < upper);
        let (actual, candidates) =
            (restore_model(&backup, upper.previous()).await, &history[index - 1..]);
        assert!(
            candidates.iter().take(2).any(|(_, expected)| actual == *expected),
            "seed={seed}, upper={upper}, actual={actual:?}, previous={:?}",
            candidates[0]
        );
    }
}

/// `JOVIAL_BACKUP_SEEDS` sets the number of seeds.
async fn check_seeds(tenant: Option<&str>) {
    let count = std::env::var("JOVIAL_BACKUP_SEEDS").map_or(1, |it| it.parse().unwrap());
    for index in 0..count {
        Box::pin(check_seed(2 * index + u64::from(tenant.is_some()), tenant)).await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn equal_the_model_at_every_step_in_a_backup_of_the_store() {
    check_seeds(None).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn equal_the_model_at_every_step_in_a_backup_of_a_tenant() {
    check_seeds(Some("t")).await;
}
