//! The commands `view` and `cluster`.

use std::collections::BTreeMap;

use clap::{Args, Subcommand};
use jovial_client::{Client, Error, ErrorKind, Lease, LeaseOptions, OwnerKind};
use jovial_services::{
    ExternalWorkload, OperatorWorkload, ViewSpec, Workload, create_views, drop_view, list_clusters,
    list_view_statuses, list_views, replace_view, set_replica_count,
};
use serde_json::json;

use crate::options::GlobalOptions;
use crate::output::escape_control_characters;

/// A table shows at most this many bytes of a custom plan.
const MAX_SHOWN_PLAN_BYTES: usize = 40;

#[derive(Debug, Subcommand)]
pub enum ViewCommand {
    /// Have a cluster maintain a view as the new source NAME
    Create {
        /// TENANT/NAME
        name: String,
        /// The compute cluster
        #[arg(long, value_name = "NAME")]
        cluster: String,
        #[command(flatten)]
        definition: DefinitionArguments,
    },
    /// Change a view's definition once the new one has hydrated; dependent views and listeners go on
    Replace {
        /// TENANT/NAME
        name: String,
        #[command(flatten)]
        definition: DefinitionArguments,
    },
    /// List the views
    List {
        /// Only those of this compute cluster
        #[arg(long, value_name = "NAME")]
        cluster: Option<String>,
    },
    /// Drop views and their sources, in the order given
    Drop {
        #[arg(value_name = "NAME", required = true)]
        names: Vec<String>,
    },
}

#[derive(Debug, Args)]
pub struct DefinitionArguments {
    /// The operator: count, sum, union or join
    #[arg(long, required_unless_present = "plan", conflicts_with = "plan")]
    op: Option<String>,
    /// In place of --op: the computation of a custom workload, which only its workers check
    #[arg(long, value_name = "TEXT", allow_hyphen_values = true)]
    plan: Option<String>,
    /// Tables, sources or other views
    #[arg(long, value_name = "NAME", num_args = 1.., required = true)]
    input: Vec<String>,
}

impl DefinitionArguments {
    /// Returns the plan, the workload that checks it, and the inputs.
    fn into_parts(self) -> (String, &'static dyn Workload, Vec<String>) {
        match self.op {
            Some(op) => (op, &OperatorWorkload, self.input),
            None => (self.plan.unwrap_or_default(), &ExternalWorkload, self.input),
        }
    }
}

#[derive(Debug, Subcommand)]
pub enum ClusterCommand {
    /// Have N workers maintain each of a cluster's views
    SetReplicas {
        /// The compute cluster, which need not be running
        cluster: String,
        /// From 1 to 16
        #[arg(value_name = "N")]
        replica_count: usize,
    },
    /// List the compute clusters
    List,
}

impl ClusterCommand {
    pub async fn run(self, options: &GlobalOptions) -> anyhow::Result<()> {
        let client = Client::connect(options.client_config()?).await?;
        let Self::SetReplicas { cluster, replica_count } = self else {
            return print_clusters(&client, options).await;
        };
        run_under_lease(&client, async |lease| {
            set_replica_count(lease, &cluster, replica_count).await?;
            warn_unless_controlled(&client, &cluster).await;
            let name = escape_control_characters(&cluster);
            let text = format!("set the replicas of {name} to {replica_count}");
            Ok(options
                .output()
                .print(&json!({"name": cluster, "replica_count": replica_count}), text)?)
        })
        .await
    }
}

async fn print_clusters(client: &Client, options: &GlobalOptions) -> anyhow::Result<()> {
    let header = [
        "NAME",
        "REPLICAS",
        "CONTROLLERS",
        "WORKERS",
        "VIEWS",
        "HYDRATING",
        "FAILED",
        "UNDER-REPLICATED",
    ];
    Ok(options.output().print_table(&list_clusters(client).await?, header, |cluster| {
        [
            cluster.name.clone(),
            cluster.replica_count.to_string(),
            cluster.controller_count.to_string(),
            cluster.worker_count.to_string(),
            cluster.view_count.to_string(),
            cluster.hydrating_view_count.to_string(),
            cluster.failed_view_count.to_string(),
            cluster.under_replicated_view_count.to_string(),
        ]
    })?)
}

impl ViewCommand {
    pub async fn run(self, options: &GlobalOptions) -> anyhow::Result<()> {
        let client = Client::connect(options.client_config()?).await?;
        let print_result = |verb: &str, name: &str| {
            let text = format!("{verb} {}", escape_control_characters(name));
            options.output().print(&json!({"name": name}), text)
        };
        match self {
            Self::Create { name, cluster, definition } => {
                let (plan, workload, inputs) = definition.into_parts();
                let specs = [ViewSpec { name, cluster, plan, inputs }];
                run_under_lease(&client, async |lease| {
                    create_views(lease, workload, &specs).await?;
                    warn_unless_controlled(&client, &specs[0].cluster).await;
                    Ok(print_result("created", &specs[0].name)?)
                })
                .await
            }
            Self::Replace { name, definition } => {
                let (plan, workload, inputs) = definition.into_parts();
                run_under_lease(&client, async |lease| {
                    replace_view(lease, workload, &name, &plan, &inputs).await?;
                    Ok(print_result("replaced", &name)?)
                })
                .await
            }
            Self::List { cluster } => print_views(&client, cluster, options).await,
            Self::Drop { names } => {
                run_under_lease(&client, async |lease| {
                    for (index, name) in names.iter().enumerate() {
                        drop_view(lease, name).await.map_err(|error| match index {
                            0 => error,
                            _ => Error::new(
                                ErrorKind::Indeterminate,
                                format!("only the views before {name} were dropped: {error}"),
                            ),
                        })?;
                        print_result("dropped", name)?;
                    }
                    Ok(())
                })
                .await
            }
        }
    }
}

/// A view may be created before its cluster starts, but a mistyped name looks the same.
async fn warn_unless_controlled(client: &Client, cluster: &str) {
    let Ok(leases) = client.list_leases(&[]).await else { return };
    let mut owners = leases.iter().map(|lease| &lease.owner);
    if !owners.any(|it| it.kind == OwnerKind::Controller && it.cluster.as_deref() == Some(cluster))
    {
        tracing::warn!(cluster, "the cluster has no controller, so its views wait for one");
    }
}

async fn run_under_lease(
    client: &Client,
    run: impl AsyncFnOnce(&Lease) -> anyhow::Result<()>,
) -> anyhow::Result<()> {
    let lease = client.open_lease(LeaseOptions::new(OwnerKind::Client, "jovial view")).await?;
    let result = run(&lease).await;
    // A lease that is not closed expires by itself.
    let _ = lease.close().await;
    result
}

async fn print_views(
    client: &Client,
    cluster: Option<String>,
    options: &GlobalOptions,
) -> anyhow::Result<()> {
    #[derive(serde::Serialize)]
    struct Record {
        #[serde(flatten)]
        report: jovial_client::diagnosis::ViewReport,
        op: String,
        inputs: Vec<String>,
        current_replica_count: usize,
    }
    let mut views = list_view_statuses(client).await?;
    views.retain(|view| cluster.as_ref().is_none_or(|cluster| view.definition.cluster == *cluster));
    let records = views.into_iter().map(|view| Record {
        report: view.to_report(),
        current_replica_count: view.current_replica_count,
        op: view.definition.plan,
        inputs: view.definition.inputs.into_iter().map(|input| input.name).collect(),
    });
    let header = ["NAME", "CLUSTER", "OP", "INPUTS", "STATE", "CAUSE"];
    Ok(options.output().print_table(&records.collect::<Vec<_>>(), header, |view| {
        let report = view.report.clone();
        let (inputs, cause) = (view.inputs.join(" "), report.cause.unwrap_or_default());
        let mut op = view.op[..view.op.floor_char_boundary(MAX_SHOWN_PLAN_BYTES)].to_owned();
        if op.len() < view.op.len() {
            op += "...";
        }
        [report.name, report.cluster, op, inputs, report.state, cause]
    })?)
}

/// Records each view's cluster in the catalog, without which a `worker:CLUSTER` credential cannot write
/// it. A view of release 0.5.0 lacks the record, and a forced recovery of the catalog can lose it.
pub async fn assign_view_outputs(client: &Client) -> jovial_client::Result<()> {
    let mut outputs = BTreeMap::<_, Vec<_>>::new();
    for view in list_views(client).await? {
        outputs.entry(view.cluster).or_default().push(view.output.id);
    }
    for (cluster, ids) in outputs {
        client.assign_sources(&ids, &cluster).await?;
    }
    Ok(())
}
