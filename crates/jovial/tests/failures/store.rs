//! A cluster whose links, clocks and disks a test can break, and helpers for using it.

use std::os::unix::fs::{FileExt, symlink};
use std::path::{Path, PathBuf};
use std::process::Command;
use std::time::{Duration, Instant};

use jovial_bench::workload::{Direction, Role};
use jovial_bench::{Network, Slot, Target};
use jovial_client::*;
use jovial_proto::control::{AuthorityRequest, ControlRequest, ControlResponse, Owner};
use jovial_proto::data::{Attempt, DataRequest, DataResponse, Outcome, TransactionPart};
use jovial_proto::{LeaseToken, Rejection, Request, Response};
use tokio::time::sleep;

use crate::common::{EXECUTABLE, TIMEOUT, TestCluster};

pub const SHORT_LEASE: Duration = Duration::from_millis(500);
pub const RELEASE_DEADLINE: Duration = Duration::from_secs(30);
pub const POLL_INTERVAL: Duration = Duration::from_millis(20);

/// The fields of `struct faults` in shim.c.
#[derive(Clone, Copy)]
pub enum Fault {
    ClockOffsetSecs,
    SyncDelayMs,
    SyncCountdown,
    SyncErrno,
    IsDiskFull,
    AreReadsBlocked,
}

pub struct Store {
    pub cluster: TestCluster,
    pub network: Network,
    /// A client that no cut affects.
    pub client: Client,
    client_count: u32,
}

fn install_shim(directory: &Path) -> PathBuf {
    let sources = Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/failures");
    let mut compile = Command::new("cc");
    compile.args(["-shared", "-fPIC", "-o"]).arg(directory.join("shim.so"));
    assert!(compile.arg(sources.join("shim.c")).arg("-ldl").status().unwrap().success());
    symlink(EXECUTABLE, directory.join("jovial")).unwrap();
    symlink(sources.join("launch.sh"), directory.join("launch.sh")).unwrap();
    directory.join("launch.sh")
}

pub async fn connect_client(addresses: &[String], entries: Vec<(String, String)>) -> Client {
    let mut config = ClientConfig::new(addresses);
    (config.timeout, config.address_map) = (TIMEOUT, AddressMap { entries });
    Client::connect(config).await.unwrap()
}

impl Store {
    /// Starts three nodes, so that each has a replica of every group.
    pub async fn start() -> Self {
        let mut cluster = TestCluster::prepare(3, |options| {
            options.executable = install_shim(&options.directory);
        });
        let (mut network, mut arguments) = (Network::default(), Vec::new());
        for index in 0..3 {
            let (source, direct) = (Target::Store(index), AddressMap::default());
            let links = network.open_links(source, cluster.addresses(), &direct).await.unwrap();
            let options = links.iter().map(|(node, proxy)| format!("--address-map={node}={proxy}"));
            arguments.push(options.collect::<Vec<_>>());
        }
        cluster.start_nodes(|index| arguments[index].clone()).unwrap();
        Self::new(cluster, network).await
    }

    /// `cluster` is started, and `network` has its links, if any.
    pub async fn new(cluster: TestCluster, network: Network) -> Self {
        let client = connect_client(cluster.addresses(), Vec::new()).await;
        Self { cluster, network, client, client_count: 0 }
    }

    /// Returns a client whose links can be cut.
    pub async fn connect(&mut self) -> (Client, Target) {
        self.client_count += 1;
        let target = Target::Client(Slot { role: Role::Controller, index: self.client_count });
        let (addresses, direct) = (self.cluster.addresses(), AddressMap::default());
        let links = self.network.open_links(target, addresses, &direct).await.unwrap();
        (connect_client(addresses, links).await, target)
    }

    pub fn cut_off(&self, victims: &[Target]) {
        self.network.cut(0, victims.to_vec(), Direction::Both);
    }

    pub fn heal(&self) {
        self.network.heal(0);
    }

    fn open_fault_file(&self, index: usize) -> std::fs::File {
        let name = format!("{}.faults", self.cluster.addresses()[index]);
        let path = self.cluster.directory().join(name);
        std::fs::File::options().read(true).write(true).open(path).unwrap()
    }

    pub fn get_fault(&self, index: usize, fault: Fault) -> i64 {
        let mut bytes = [0; 8];
        self.open_fault_file(index).read_exact_at(&mut bytes, fault as u64 * 8).unwrap();
        i64::from_ne_bytes(bytes)
    }

    pub fn set_fault(&self, index: usize, fault: Fault, value: i64) {
        self.open_fault_file(index).write_all_at(&value.to_ne_bytes(), fault as u64 * 8).unwrap();
    }

    pub fn set_fault_on_all(&self, fault: Fault, value: i64) {
        (0..3).for_each(|index| self.set_fault(index, fault, value));
    }

    /// Restarts a node, and waits until all are ready.
    pub fn restart_node(&mut self, index: usize) {
        self.cluster.nodes[index].restart().unwrap();
        self.wait_until_ready();
    }

    pub fn restart_all(&mut self) {
        self.cluster.nodes.iter_mut().for_each(|node| node.kill());
        self.cluster.nodes.iter_mut().for_each(|node| node.restart().unwrap());
        self.wait_until_ready();
    }

    pub fn wait_until_ready(&mut self) {
        self.cluster.wait_until_ready().unwrap();
        self.cluster.nodes.iter_mut().for_each(|node| node.ensure_running().unwrap());
    }

    /// Waits until a node that is not in `excluded` leads `group`, and returns its index.
    pub async fn find_leader(&self, group: GroupId, excluded: &[usize]) -> usize {
        wait_for("a leader", async || {
            (0..3).filter(|index| !excluded.contains(index)).find(|index| {
                let status = self.cluster.get_node_status(*index);
                status.is_ok_and(|status| status.led_groups.contains(&group))
            })
        })
        .await
    }

    /// Creates `count` tables named `name`, one for each of as many tenants.
    pub async fn create_tables(
        &self,
        name: &str,
        count: usize,
        retention: Duration,
    ) -> Vec<Collection> {
        let create_spec = |index| CollectionSpec::table(format!("{name}{index}/{name}"));
        let specs: Vec<_> =
            (0..count).map(|index| create_spec(index).with_retention(retention)).collect();
        self.client.create_collections(&specs).await.unwrap()
    }

    /// Creates two tables without retention, on different partitions.
    pub async fn create_table_pair(&self, name: &str) -> [Collection; 2] {
        let tables = self.create_tables(name, 4, Duration::ZERO).await;
        let second = tables.iter().find(|table| table.partition() != tables[0].partition());
        [tables[0].clone(), second.expect("tenants are spread over partitions").clone()]
    }

    /// Creates 15,000 tables of 600 tenants.
    pub async fn create_wide_catalog(&self) -> Vec<Collection> {
        let names = (0..15_000).map(|index| format!("wide{}/table{index}", index / 25));
        let specs: Vec<_> = names.map(CollectionSpec::table).collect();
        self.client.create_collections(&specs).await.unwrap()
    }

    pub async fn assert_keys(&self, tables: &[Collection], expected_keys: &[u64]) {
        for table in tables {
            let keys = read_keys(&self.client, table, ReadTime::Latest).await.unwrap();
            assert_eq!(keys, expected_keys, "table={}", table.name());
        }
    }

    pub async fn get_since(&self, collection: &Collection) -> Timestamp {
        self.client.describe_collection(collection).await.unwrap().since
    }

    pub async fn wait_for_since(&self, collection: &Collection, since: Timestamp) {
        wait_until("compaction", async || self.get_since(collection).await >= since).await;
    }

    pub async fn count_holds(&self) -> usize {
        self.client.list_holds(&[]).await.unwrap().iter().map(|set| set.sinces.len()).sum()
    }

    pub async fn wait_for_release(&self) {
        wait_until("the release of all holds", async || self.count_holds().await == 0).await;
    }

    /// Sends `request` to one node after another, until one gives a final answer.
    pub async fn send_request(&self, request: Request) -> Result<Response, Rejection> {
        let mut addresses = self.cluster.addresses().iter().cycle();
        wait_for("a final answer", async || {
            let address = addresses.next().unwrap();
            let answer = self.cluster.admin().send_request(address, request.clone()).await.ok();
            use Rejection::{NotLeader, NotReady, Unknown};
            answer.filter(|it| !matches!(it, Err(NotLeader { .. } | NotReady { .. } | Unknown)))
        })
        .await
    }

    pub async fn send_attempt(&self, request: &DataRequest) -> Result<Outcome, Rejection> {
        match self.send_request(Request::Data(request.clone())).await? {
            Response::Data(DataResponse::Outcome(outcome)) => Ok(outcome),
            other => panic!("expected an outcome: {other:?}"),
        }
    }

    pub async fn call_authority(&self, request: AuthorityRequest) -> ControlResponse {
        match self.send_request(Request::Control(ControlRequest::Authority(request))).await {
            Ok(Response::Control(response)) => response,
            other => panic!("expected an answer of the authority: {other:?}"),
        }
    }

    /// Opens a lease without the client library, so that nothing renews it or checks its state.
    pub async fn open_raw_lease(&self, token: u128) -> LeaseToken {
        let (owner, duration) = (Owner::default(), Duration::from_secs(10));
        match self.call_authority(AuthorityRequest::OpenLease { token, owner, duration }).await {
            ControlResponse::Lease(grant) => grant.lease_token,
            other => panic!("expected a lease: {other:?}"),
        }
    }
}

pub async fn open_lease(client: &Client, name: &str) -> Lease {
    client.open_lease(LeaseOptions::new(OwnerKind::Client, name)).await.unwrap()
}

/// Opens a lease that ends soon after it is revoked.
pub async fn open_short_lease(client: &Client) -> Lease {
    let mut options = LeaseOptions::new(OwnerKind::Client, "short");
    options.duration = Duration::from_secs(3);
    client.open_lease(options).await.unwrap()
}

pub async fn commit_key(lease: &Lease, tables: &[Collection], key: u64) -> Result<Timestamp> {
    let mut transaction = lease.begin_transaction();
    tables.iter().for_each(|table| transaction.write(table, &key.to_be_bytes(), b"", 1));
    transaction.commit().await
}

/// Returns a commit that writes `key` to `tables`, which are on different partitions.
pub fn build_commit(attempt: Attempt, tables: &[Collection], key: u64) -> DataRequest {
    let rows: Rows = [Row { key: &key.to_be_bytes(), value: b"", diff: 1 }].into_iter().collect();
    let parts = tables.iter().map(|table| TransactionPart {
        partition: table.partition(),
        writes: vec![(table.id(), rows.clone())],
        ..TransactionPart::default()
    });
    DataRequest::Commit { attempt, parts: parts.collect() }
}

pub fn decode_key(row: Row<'_>) -> u64 {
    u64::from_be_bytes(row.key.try_into().unwrap())
}

/// Returns the keys of `table`. Each must have a count of 1.
pub async fn read_keys(client: &Client, table: &Collection, time: ReadTime) -> Result<Vec<u64>> {
    let snapshot = client.read(&[ReadTarget::all(table)], time).await?;
    Ok(snapshot.rows(0).inspect(|row| assert_eq!(row.diff, 1, "{row:?}")).map(decode_key).collect())
}

pub async fn hold_all(
    lease: &Lease,
    tables: &[Collection],
    since: Timestamp,
    mode: HoldMode,
) -> Result<ReadHold> {
    let sinces: Vec<_> = tables.iter().map(|table| (table.clone(), since)).collect();
    lease.acquire_holds(&sinces, mode).await
}

/// Holds each of `tables` at its since.
pub async fn hold_history(lease: &Lease, tables: &[Collection]) -> ReadHold {
    hold_all(lease, tables, Timestamp::MIN, HoldMode::AtLeast).await.unwrap()
}

pub async fn wait_for<T>(description: &str, mut get_value: impl AsyncFnMut() -> Option<T>) -> T {
    let deadline = Instant::now() + TIMEOUT;
    loop {
        if let Some(value) = get_value().await {
            return value;
        }
        assert!(Instant::now() < deadline, "timed out waiting for {description}");
        sleep(POLL_INTERVAL).await;
    }
}

pub async fn wait_until(description: &str, mut condition: impl AsyncFnMut() -> bool) {
    wait_for(description, async || condition().await.then_some(())).await;
}
