//! The client processes of one simulation, and what must work again after the faults.

use std::cell::{Cell, RefCell};
use std::path::Path;
use std::rc::Rc;
use std::time::Duration;

use futures::FutureExt;
use futures::future::{LocalBoxFuture, join, join_all, try_join};
use jovial_check::history::Observation;
use jovial_proto::control::{AuthorityRequest, DEFAULT_LEASE_DURATION};
use jovial_types::{CollectionId, CollectionKind, ErrorKind, Timestamp};

use super::Client;
use super::holds::Hold;
use super::lease::Lease;
use super::operator::run_operator;
use super::transport::Failure;
use super::watcher::{watch_frontiers, watch_membership};
use super::writes::{Condition, Transaction, Update, Writer};
use crate::scenario::Profile;
use crate::simulation::Simulation;

const SESSION_COUNT: usize = 2;
const CONTROLLER_COUNT: usize = 2;
const RELEASE_DEADLINE: Duration = Duration::from_millis(30_100);
const RETRY_INTERVAL: Duration = Duration::from_millis(100);

/// Random operations under one lease.
struct Actor<'a> {
    client: &'a Client,
    lease: &'a Lease,
    /// The highest timestamp that it has learned.
    present: Cell<Timestamp>,
    retractable: RefCell<Vec<(CollectionId, Update)>>,
    writer: Cell<Option<Writer>>,
    hold: Cell<Option<Hold>>,
}

impl<'a> Actor<'a> {
    fn new(client: &'a Client, lease: &'a Lease) -> Self {
        let (present, retractable, writer, hold) = Default::default();
        Self { client, lease, present, retractable, writer, hold }
    }

    /// Runs two sequences of operations at once, until `end`.
    async fn run_until(&self, end: Duration) {
        let simulation = &self.client.simulation;
        let run_operations = async || {
            while simulation.now() < end && simulation.is_fault_phase() {
                let _ = self.run_operation().await;
                self.client.sleep_about(simulation.scenario.operation_interval).await;
            }
        };
        join(run_operations(), run_operations()).await;
    }

    fn observe_time(&self, timestamp: Timestamp) {
        self.present.set(timestamp.max(self.present.get()));
    }

    async fn run_operation(&self) -> Result<(), Failure> {
        let (client, simulation) = (self.client, &self.client.simulation);
        let choose_table = || client.choose_collection(Some(CollectionKind::Table));
        match simulation.draw(0..20) {
            0..7 => self.commit(None).await?,
            7..9 => {
                let (table, key) = (choose_table(), client.draw_insertion().key);
                let read_timestamp = client.read_snapshot(&[table], None).await?;
                self.commit(Some(Condition { table, key, read_timestamp })).await?;
            }
            9..11 => self
                .observe_time(client.read_snapshot(&[choose_table(), choose_table()], None).await?),
            11 => {
                let timestamp =
                    self.present.get() - simulation.draw_delay(simulation.scenario.retention);
                client.read_snapshot(&[choose_table()], Some(timestamp)).await?;
            }
            12 => client.listen(choose_table()).await?,
            13 => drop(client.describe(client.choose_collection(None)).await?),
            14..17 => self.use_writer().await?,
            _ => self.use_hold().await?,
        }
        Ok(())
    }

    async fn commit(&self, condition: Option<Condition>) -> Result<(), Failure> {
        let (client, simulation) = (self.client, &self.client.simulation);
        let mut transaction = Transaction {
            condition,
            is_staged: simulation.draw_bool(0.1),
            ..Transaction::default()
        };
        for _ in 0..simulation.draw(1..=3) {
            transaction.updates.insert(
                client.choose_collection(Some(CollectionKind::Table)),
                client.draw_insertion(),
            );
        }
        if let Some((table, update)) =
            self.retractable.borrow_mut().pop_if(|_| simulation.draw_bool(0.6))
        {
            transaction.updates.insert(table, Update { diff: -1, ..update });
        }
        self.observe_time(client.commit(self.lease, &transaction).await?);
        self.retractable
            .borrow_mut()
            .extend(transaction.updates.into_iter().filter(|(_, update)| update.diff > 0));
        Ok(())
    }

    async fn use_writer(&self) -> Result<(), Failure> {
        let mut writer = match self.writer.take() {
            Some(writer) => writer,
            None => self.client.open_writer(self.lease).await?,
        };
        if self.client.simulation.draw_bool(0.3) {
            self.append_for_reader(&mut writer).await?;
        } else {
            self.client.append(self.lease, &mut writer, self.present.get()).await?;
        }
        self.writer.set(Some(writer));
        Ok(())
    }

    /// Starts a read ahead of the source's upper, waits to be told of it, and appends past it.
    async fn append_for_reader(&self, writer: &mut Writer) -> Result<(), Failure> {
        let (client, Writer { source, upper, .. }) = (self.client, *writer);
        let timestamp = self.present.get().max(upper);
        // A failed append cancels the read, but not the reverse.
        let read = async { client.read_snapshot(&[source], Some(timestamp)).map(Ok).await };
        let append = async {
            let awaited = client.await_reader(source, upper.previous()).await?;
            client.append(self.lease, writer, awaited.max(timestamp).next()).await
        };
        try_join(read, append).await.map(drop)
    }

    async fn use_hold(&self) -> Result<(), Failure> {
        let client = self.client;
        let Some(mut hold) = self.hold.take() else {
            self.hold
                .set(Some(client.acquire_hold(self.lease, client.choose_collection(None)).await?));
            return Ok(());
        };
        let upper = client
            .describe(hold.collection)
            .await
            .ok()
            .flatten()
            .map_or(Timestamp::MIN, |it| it.upper);
        match client.simulation.draw(0..8) {
            0 => return client.release_hold(self.lease, hold).await.map(drop),
            1 | 2 if hold.since < upper => {
                hold.since = upper.previous();
                let _ = client.downgrade_hold(self.lease, hold).await;
            }
            _ if hold.since < upper => {
                drop(client.read_snapshot(&[hold.collection], Some(hold.since)).await)
            }
            _ => {}
        }
        self.hold.set(Some(hold));
        Ok(())
    }
}

impl Client {
    fn draw_lease_duration(&self) -> Duration {
        Duration::from_millis(
            self.simulation.choose(&[500, 1000, 2000, 10_000]).expect("the list is not empty"),
        )
    }

    /// Acts under `acting`, loses it in a random way, and acts on. `parent` is the lease that renews it.
    async fn act_past_lease(
        &self,
        acting: &Lease,
        parent: &Lease,
        campaign: Option<u64>,
        duration: Duration,
    ) {
        let (simulation, actor) = (&self.simulation, Actor::new(self, acting));
        actor
            .run_until(
                simulation.now() + simulation.draw_delay(simulation.scenario.fault_phase / 4),
            )
            .await;
        let overrun = 2 * duration.min(Duration::from_secs(1));
        let end = simulation.now() + overrun + Duration::from_millis(200);
        let lose_lease = async {
            match (simulation.draw(0..4), campaign) {
                (0, _) => self.paused_until.set(simulation.now() + overrun),
                (1, _) => parent.is_abandoned.set(true),
                (2, Some(campaign)) => {
                    self.give_up_lease(
                        acting,
                        AuthorityRequest::Resign { lease: parent.id(), campaign },
                    )
                    .await
                }
                (2, None) => {
                    self.give_up_lease(acting, AuthorityRequest::CloseLease { lease: acting.id() })
                        .await
                }
                _ => {
                    self.give_up_lease(acting, AuthorityRequest::RevokeLease { lease: acting.id() })
                        .await
                }
            }
        };
        join(actor.run_until(end), lose_lease).await;
        parent.is_abandoned.set(true);
    }

    /// Repeats `operation` until it succeeds, or its collection turns out to be dropped.
    async fn retry_until_success<T>(
        &self,
        operation: impl AsyncFn() -> Result<T, Failure>,
    ) -> Option<T> {
        loop {
            match operation().await {
                Ok(value) => return Some(value),
                Err(failure) if failure.has_kind(ErrorKind::NotFound) => return None,
                Err(failure) => {
                    self.simulation
                        .report_obstacle(format!("{} keeps failing: {failure:?}", self.name));
                    self.sleep_about(RETRY_INTERVAL).await;
                }
            }
        }
    }

    /// Waits for the moves, writes to all tables at once, and reads every collection.
    async fn check_final_state(self: &Rc<Self>) {
        let mut entries = self.fetch_entries().await;
        while let Some(moving) = entries.iter().find(|entry| entry.moving_to.is_some()) {
            self.simulation.report_obstacle(format!("a move has not finished: {moving:?}"));
            self.sleep_about(RETRY_INTERVAL).await;
            entries = self.fetch_entries().await;
        }
        *self.collections.borrow_mut() =
            entries.into_iter().filter(|it| !it.is_dropped).map(|it| (it.id, it)).collect();
        let (tables, lease) = (
            self.list_collections(Some(CollectionKind::Table)),
            self.open_lease(DEFAULT_LEASE_DURATION).await,
        );
        let commit = async || {
            let updates = tables.iter().map(|table| (*table, self.draw_insertion())).collect();
            self.commit(&lease, &Transaction { updates, ..Transaction::default() }).await
        };
        self.retry_until_success(commit).await.expect("the tables are not dropped");
        for collection in self.list_collections(None) {
            let read = async || match self.describe(collection).await? {
                _ if tables.contains(&collection) => self.read_snapshot(&[collection], None).await,
                Some(source) if source.upper == Timestamp::MIN => Ok(Timestamp::MIN),
                source => {
                    self.read_snapshot(&[collection], source.map(|it| it.upper.previous())).await
                }
            };
            self.retry_until_success(read).await.expect("the collection is not dropped");
        }
    }
}

async fn run_session(client: Rc<Client>) {
    while client.simulation.is_fault_phase() {
        let duration = client.draw_lease_duration();
        let lease = client.open_lease(duration).await;
        client.act_past_lease(&lease, &lease, None, duration).await;
    }
}

async fn run_controller(client: Rc<Client>) {
    while client.simulation.is_fault_phase() {
        let duration = client.draw_lease_duration().min(Duration::from_secs(1));
        let lease = client.open_lease(duration).await;
        if let Some((campaign, child)) = client.campaign(&lease).await {
            client.act_past_lease(&child, &lease, Some(campaign), duration).await;
        }
        lease.is_abandoned.set(true);
    }
}

/// Takes a hold and falls silent. `observer` lists the holds when they must have been released.
async fn run_silent_owner(owner: Rc<Client>, observer: Rc<Client>) {
    let (lease, collection) =
        (owner.open_lease(DEFAULT_LEASE_DURATION).await, owner.list_collections(None)[0]);
    owner.retry_until_success(async || owner.acquire_hold(&lease, collection).await).await;
    lease.is_abandoned.set(true);
    observer.record_observation(Observation::Silenced { process: owner.name.clone() });
    observer.simulation.sleep(RELEASE_DEADLINE).await;
    observer.retry_until_success(async || observer.list_hold_owners(collection).await).await;
}

/// Commits under a lease of the default duration. Returns the longest wait for a commit.
async fn run_healthy_session(client: Rc<Client>) -> Duration {
    let (simulation, lease) = (&client.simulation, client.open_lease(DEFAULT_LEASE_DURATION).await);
    let (actor, mut longest_wait) = (Actor::new(&client, &lease), Duration::ZERO);
    while simulation.is_fault_phase() {
        let started_at = simulation.now();
        let commit = async || {
            assert!(!lease.has_ended.get(), "a healthy lease expired: lease={}", lease.id());
            actor.commit(None).await
        };
        client.retry_until_success(commit).await;
        longest_wait = longest_wait.max(simulation.now() - started_at);
        client.sleep_about(RETRY_INTERVAL).await;
    }
    longest_wait
}

/// Runs the clients, with their histories in `directory`, and then checks that every collection works.
/// Returns the longest wait for a commit, if the profile measures it.
pub async fn run_workload(simulation: Simulation, directory: &Path) -> Duration {
    let operator = Client::new(&simulation, directory, "operator".into(), &[]);
    let collections = operator.create_collections().await;
    let clients = RefCell::new(vec![operator.clone()]);
    let create_client = |role: &str| {
        let name = format!("{role}-{}", clients.borrow().len());
        let client = Client::new(&simulation, directory, name, &collections);
        clients.borrow_mut().push(client.clone());
        client
    };
    let mut tasks: Vec<LocalBoxFuture<()>> = vec![
        run_operator(operator.clone()).boxed_local(),
        watch_frontiers(create_client("watcher")).boxed_local(),
        watch_membership(create_client("watcher")).boxed_local(),
    ];
    tasks.extend((0..SESSION_COUNT).map(|_| run_session(create_client("session")).boxed_local()));
    tasks.extend(
        (0..CONTROLLER_COUNT).map(|_| run_controller(create_client("controller")).boxed_local()),
    );
    let mut measurement = async { Duration::ZERO }.boxed_local();
    if simulation.scenario.profile == Profile::SingleFault {
        tasks.push(run_silent_owner(create_client("silent"), operator.clone()).boxed_local());
        measurement = run_healthy_session(create_client("healthy")).boxed_local();
    }
    let (longest_wait, _) =
        join(measurement, join_all(tasks.into_iter().map(|task| simulation.spawn(task)))).await;
    operator.check_final_state().await;
    clients
        .borrow()
        .iter()
        .for_each(|client| client.recorder.flush().expect("the history is writable"));
    longest_wait
}
