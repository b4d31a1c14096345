//! `jovial node`, and the moving of collections.

mod collection_move;
mod safe_to_stop;

use std::time::Duration;

use anyhow::Result;
use clap::{Args, Subcommand};
use jovial_client::Client;
use jovial_proto::control::{
    CatalogMutation, Liveness, NodeEntry, NodeHealth, NodeState, check_remaining_nodes,
};
use jovial_types::{Error, ErrorKind};
use serde_json::{Value, json};

pub use self::collection_move::{MoveArgs, move_collections};
use crate::options::GlobalOptions;
use crate::output::Output;
use crate::runtime;

const POLL_INTERVAL: Duration = Duration::from_millis(250);

#[derive(Debug, Subcommand)]
pub enum Command {
    /// List, drain and remove store nodes. To add one, run `jovial store --join`
    #[command(subcommand)]
    Node(NodeCommand),
}

#[derive(Debug, Subcommand)]
pub enum NodeCommand {
    /// List the store nodes
    List,
    /// Move every replica off the nodes, which stay in the cluster
    Drain(LeaveArgs),
    /// Let drained nodes receive replicas again. Also cancels a removal that has not finished
    Undrain(NodeArgs),
    /// Move every replica off the nodes, running or not, and delete them from the cluster
    Remove(LeaveArgs),
    /// Succeed only if every group keeps a healthy majority without the nodes
    SafeToStop {
        #[command(flatten)]
        nodes: NodeArgs,
        /// Wait until it is safe, instead of failing
        #[arg(long)]
        wait: bool,
    },
}

#[derive(Debug, Args)]
pub struct NodeArgs {
    /// Node ids or advertised addresses
    #[arg(value_name = "NODE", required = true)]
    nodes: Vec<String>,
}

#[derive(Debug, Args)]
pub struct LeaveArgs {
    #[command(flatten)]
    nodes: NodeArgs,
    /// Return at once. The store finishes the work either way
    #[arg(long)]
    no_wait: bool,
}

impl Command {
    pub fn run(self, options: &GlobalOptions) -> Result<()> {
        let Self::Node(command) = self;
        runtime::block_on(async {
            let (client, output) =
                (Client::connect(options.client_config()?).await?, options.output());
            match command {
                NodeCommand::List => list_nodes(&client, output).await,
                NodeCommand::Drain(LeaveArgs { nodes, no_wait }) => {
                    change_state(&client, output, &nodes, NodeState::Draining, !no_wait).await
                }
                NodeCommand::Undrain(nodes) => {
                    change_state(&client, output, &nodes, NodeState::Active, false).await
                }
                NodeCommand::Remove(LeaveArgs { nodes, no_wait }) => {
                    change_state(&client, output, &nodes, NodeState::Removing, !no_wait).await
                }
                NodeCommand::SafeToStop { nodes, wait } => {
                    safe_to_stop::check_nodes(&client, output, &nodes, wait).await
                }
            }
        })
    }
}

impl NodeArgs {
    fn find_entries(&self, nodes: &[NodeHealth]) -> Result<Vec<NodeEntry>, Error> {
        let find_entry = |name: &String| {
            let mut entries = nodes.iter().map(|node| &node.entry);
            let entry = entries.find(|it| it.address == *name || name.parse() == Ok(it.id.0));
            entry.cloned().ok_or_else(|| {
                let message = format!(
                    "no node has this id or address; see `jovial node list`: node={name:?}"
                );
                Error::new(ErrorKind::NotFound, message)
            })
        };
        self.nodes.iter().map(find_entry).collect()
    }
}

async fn list_nodes(client: &Client, output: Output) -> Result<()> {
    let create_record = |node: &NodeHealth| {
        json!({
            "id": node.entry.id,
            "address": node.entry.address,
            "zone": node.entry.zone,
            "state": node.entry.state,
            "liveness": node.liveness,
            "silence_secs": if node.liveness == Liveness::Live { 0 } else { node.silence.as_secs() },
            "replicas": node.replica_count,
            "leaders": node.leader_count,
            "load_per_sec": node.load_per_sec,
        })
    };
    let records: Vec<Value> =
        client.get_cluster_status().await?.nodes.iter().map(create_record).collect();
    let header = ["ID", "ADDRESS", "ZONE", "STATE", "LIVENESS", "REPLICAS", "LEADERS", "LOAD/S"];
    let keys =
        ["id", "address", "zone", "state", "liveness", "replicas", "leaders", "load_per_sec"];
    let format_cell =
        |value: &Value| value.as_str().map_or_else(|| value.to_string(), str::to_owned);
    Ok(output.print_table(&records, header, |record| keys.map(|key| format_cell(&record[key])))?)
}

async fn change_state(
    client: &Client,
    output: Output,
    arguments: &NodeArgs,
    state: NodeState,
    should_wait: bool,
) -> Result<()> {
    let nodes = client.get_cluster_status().await?.nodes;
    let entries = arguments.find_entries(&nodes)?;
    // The catalog checks each change by itself, which would leave the earlier ones in effect.
    if state != NodeState::Active && entries.iter().skip(1).any(|entry| entry.state != state) {
        let nodes = Vec::from_iter(nodes.into_iter().map(|node| node.entry));
        check_remaining_nodes(&nodes, &Vec::from_iter(entries.iter().map(|entry| entry.id)))?;
    }
    let print_state = |entry: &NodeEntry, state: &str| {
        let record = json!({"id": entry.id, "address": entry.address, "state": state});
        output.print(&record, format_args!("node {} at {}: {state}", entry.id, entry.address))
    };
    for (index, entry) in entries.iter().enumerate() {
        let (mutation, name) = match state {
            NodeState::Active => {
                (CatalogMutation::DrainNode { node: entry.id, is_draining: false }, "active")
            }
            NodeState::Draining => {
                (CatalogMutation::DrainNode { node: entry.id, is_draining: true }, "draining")
            }
            NodeState::Removing => (CatalogMutation::RemoveNode { node: entry.id }, "removing"),
        };
        client
            .change_catalog(mutation)
            .await
            .map_err(|error| if index == 0 { error } else { mark_partial(error) })?;
        print_state(entry, name)?;
    }
    for entry in entries.iter().filter(|_| should_wait) {
        print_state(entry, wait_until_empty(client, entry, state).await?)?;
    }
    Ok(())
}

/// Converts an error that follows a change of a node's state.
fn mark_partial(error: Error) -> Error {
    let message = format!("the change is incomplete; see `jovial node list`: {error}");
    Error::new(ErrorKind::Indeterminate, message)
}

/// Returns `drained` or `removed`.
async fn wait_until_empty(
    client: &Client,
    entry: &NodeEntry,
    state: NodeState,
) -> Result<&'static str> {
    let mut logged_count = None;
    loop {
        let status = client.get_cluster_status().await.map_err(mark_partial)?;
        let Some(node) = status.nodes.iter().find(|node| node.entry.id == entry.id) else {
            return Ok("removed");
        };
        if ![state, NodeState::Removing].contains(&node.entry.state) {
            let message = format!("another operator cancelled the change: node={}", entry.id);
            return Err(Error::new(ErrorKind::Conflict, message).into());
        }
        let is_reported = status.groups.iter().all(|group| group.leader.is_some());
        let is_empty = node.replica_count == 0 && !status.timeline_replicas.contains(&entry.id);
        if state == NodeState::Draining && is_reported && is_empty {
            return Ok("drained");
        }
        if logged_count.replace(node.replica_count) != Some(node.replica_count) {
            tracing::info!(node = %entry.id, replica_count = node.replica_count, "waiting for replicas to move");
        }
        tokio::time::sleep(POLL_INTERVAL).await;
    }
}
