//! The first part of the demo: a view stays right while its cluster's controller fails over.

use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use jovial_client::{
    Client, ClientConfig, Collection, CollectionSpec, Epoch, Lease, LeaseOptions, OwnerKind,
    ReadTarget, ReadTime,
};
use jovial_cluster::{ClusterOptions, LocalCluster, Signal};
use jovial_net::Role;
use jovial_services::{OperatorWorkload, ViewSpec, create_views, list_assignments};

const CLUSTER: &str = "c1";
const SALE_INTERVAL: Duration = Duration::from_millis(700);
const STEP_TIMEOUT: Duration = Duration::from_secs(60);

struct ViewDemo {
    lease: Lease,
    sales: Collection,
    revenue: Collection,
    /// The sum of the committed sales.
    expected_revenue: u64,
}

/// Commits sales, compares their sum with the view after each, and pauses the leading controller.
pub async fn show_view_failover() -> Result<()> {
    let directory = tempfile::TempDir::with_prefix("jovial-demo-")?;
    let mut cluster =
        LocalCluster::start(ClusterOptions::new(std::env::current_exe()?, directory.path()), 3)?;
    let controller = Role::Controller { cluster: CLUSTER.into() };
    for (name, subcommand, role) in [
        ("controller-1", "controller", &controller),
        ("controller-2", "controller", &controller),
        ("worker-1", "worker", &Role::Worker),
    ] {
        let arguments = [subcommand, "--cluster", CLUSTER, "--lease", "3s"].map(String::from);
        cluster.spawn_service(name, role, None, arguments.into())?;
    }
    let client =
        Client::connect(ClientConfig::new(cluster.addresses())).await?.with_timeout(STEP_TIMEOUT);
    let mut demo = ViewDemo::create(&client).await?;
    demo.check_sale().await?;
    let first_epoch = demo.check_sale().await?;

    let membership = client.watch_membership(Some(CLUSTER)).next_membership().await?;
    let leader_pid =
        membership.leaders.first().context("the cluster has no controller")?.member.pid;
    let leader = cluster.services.iter_mut().find(|process| process.pid() == leader_pid);
    let leader = leader.context("the leader is not one of the demo's controllers")?;
    leader.send_signal(Signal::SIGSTOP);
    eprintln!("  SIGSTOP pauses {}, the leader of epoch {first_epoch}", leader.spec.name);

    let pause_instant = Instant::now();
    while demo.check_sale().await? == first_epoch {
        ensure!(pause_instant.elapsed() < STEP_TIMEOUT, "no standby took over in {STEP_TIMEOUT:?}");
    }
    eprintln!("  The standby took over, and the view was right at every step.\n");
    Ok(demo.lease.close().await?)
}

impl ViewDemo {
    async fn create(client: &Client) -> Result<Self> {
        let lease = client.open_lease(LeaseOptions::new(OwnerKind::Client, "demo")).await?;
        let sales =
            client.create_collections(&[CollectionSpec::table("cafe/sales")]).await?.remove(0);
        let view = ViewSpec {
            name: "cafe/revenue".into(),
            cluster: CLUSTER.into(),
            plan: "sum".into(),
            inputs: vec![sales.name().into()],
        };
        create_views(&lease, &OperatorWorkload, std::slice::from_ref(&view)).await?;
        let revenue = client.resolve_collection(&view.name).await?;
        Ok(Self { lease, sales, revenue, expected_revenue: 0 })
    }

    /// Commits a sale and reads the view. Returns the epoch under which the view is assigned.
    async fn check_sale(&mut self) -> Result<Epoch> {
        tokio::time::sleep(SALE_INTERVAL).await;
        let (client, price) = (self.lease.client(), 2 + self.expected_revenue % 7);
        let mut transaction = self.lease.begin_transaction();
        transaction.write(&self.sales, b"tea", price.to_string().as_bytes(), 1);
        transaction.commit().await?;
        self.expected_revenue += price;

        let snapshot = client.read(&[ReadTarget::all(&self.revenue)], ReadTime::Latest).await?;
        let values: Vec<_> =
            snapshot.rows(0).map(|row| String::from_utf8_lossy(row.value)).collect();
        let expected = self.expected_revenue.to_string();
        ensure!(
            values == [expected.as_str()],
            "the view is wrong: values={values:?}, expected={expected}"
        );
        let assignments = list_assignments(client, CLUSTER).await?;
        let epoch = assignments.first().context("the view is not assigned")?.epoch;
        eprintln!(
            "  sale of {price}: cafe/revenue is {expected:>2}, as expected (controller epoch {epoch})"
        );
        Ok(epoch)
    }
}
