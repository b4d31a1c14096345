//! Changes the catalog: creates, moves, drops and re-creates collections, changes their retention,
//! and adds, drains and removes nodes.

mod source_names;

use std::slice::from_ref;
use std::time::Duration;

use jovial_check::history::{Call, Reply};
use jovial_client::{
    Collection, CollectionKind, CollectionSpec, ErrorKind, Lease, ReadTime, Result,
};
use jovial_proto::control::{CatalogMutation, DEFAULT_LEASE_DURATION, NodeAddress};

use super::process::Process;
use super::writes::Writer;
use super::{COLLECTIONS, DROPPABLE_NAMES};
use crate::network::{MessageClass, MessageStall};

const MAX_NODE_COUNT: usize = 6;
/// The mean interval between two changes of one kind.
const CHANGE_INTERVAL: Duration = Duration::from_millis(500);

impl Process {
    fn build_spec(&self, name: &str) -> CollectionSpec {
        let spec = match COLLECTIONS.iter().find(|(other, _)| *other == name) {
            Some((_, CollectionKind::Source)) => CollectionSpec::source(name),
            _ => CollectionSpec::table(name),
        };
        spec.with_retention(self.simulation.scenario.retention)
    }

    /// Creates `names`, which do not exist, however many attempts that takes.
    pub async fn create_collections(&self, names: &[&str]) {
        let specs = Vec::from_iter(names.iter().map(|name| self.build_spec(name)));
        let record_call =
            |name: &&str| self.record_call(Call::CreateCollection { name: (*name).into() });
        let call_ids = Vec::from_iter(names.iter().map(record_call));
        let collections = match self.client.create_collections(&specs).await {
            Ok(collections) => collections,
            Err(error) => {
                // A creation that was left indeterminate may take effect after a later drop.
                let had_failure = self.fleet.has_failed_creation.replace(true);
                assert!(
                    had_failure || error.kind != ErrorKind::AlreadyExists,
                    "a dropped name exists: {error}"
                );
                self.retry_call(async || self.client.ensure_collections(&specs).await).await
            }
        };
        for (call_id, collection) in call_ids.into_iter().zip(collections) {
            self.record_reply(call_id, Reply::Created { collection: collection.id().0 });
        }
    }

    async fn recreate_collection(&self, name: &str) {
        let collection = self.resolve_name(name).await;
        let drop_once = async || {
            let call = Call::DropCollection { collection: collection.id().0 };
            let drop = self.client.drop_collections(from_ref(&collection));
            match self.record_operation(call, drop, |()| Reply::Done).await {
                Err(error) if error.kind == ErrorKind::NotFound => Ok(()),
                result => result,
            }
        };
        self.retry_call(drop_once).await;
        // So many names are looked up in a node's copy of the catalog.
        if self.simulation.draw_bool(0.3)
            && let Ok(found) = self.client.resolve_collections(&[name; 1000]).await
        {
            assert!(found[0] != collection, "a dropped collection has a name: {collection:?}");
        }
        // With a second partition, the client takes the latest time before it asks for the pages.
        let collections = [self.resolve_name(COLLECTIONS[0].0).await, collection];
        let _ = self.read_snapshot(&collections, ReadTime::Latest).await;
        self.simulation.sleep_about(self.simulation.choose_millis(&[0, 200])).await;
        self.create_collections(&[name]).await;
        self.simulation.record_coverage("re-created collections");
        let successor = self.resolve_name(name).await;
        if successor.kind() == CollectionKind::Table {
            let _ = self.read_snapshot(&[successor], ReadTime::Latest).await;
        }
    }

    /// Commits to all tables while one node gets its votes late, and re-creates `name` meanwhile.
    async fn recreate_during_commit(&self, lease: &Lease, name: &str) {
        let simulation = &self.simulation;
        let commit = async {
            let names = self.list_names(Some(CollectionKind::Table));
            let tables = self.client.resolve_collections(&names).await?;
            let nodes = simulation.world().environment.topology.nodes.clone();
            let to = simulation.choose(&nodes).map(|node| node.id);
            let until = simulation.now() + simulation.draw_delay(Duration::from_millis(200));
            let stall = MessageStall { class: MessageClass::Data, from: None, to, until };
            simulation.world().environment.network.message_stalls.push(stall);
            Writer::new(self, lease).insert_into_all(tables).await
        };
        let (result, ()) = futures::join!(commit, self.recreate_collection(name));
        if result.is_ok() {
            simulation.record_coverage("commits during a re-creation");
        }
    }

    async fn change_membership(&self) -> Result<()> {
        let simulation = &self.simulation;
        let nodes = simulation.world().environment.topology.nodes.clone();
        let node = simulation.choose(&nodes).expect("a cluster has nodes").id;
        let mutation = match simulation.draw(0..4) {
            0 | 1 if nodes.len() < MAX_NODE_COUNT => {
                let number = simulation.world().nodes.len() as u32 + 1;
                let (address, zone) =
                    (format!("added-{number}:1"), simulation.scenario.get_zone(number));
                CatalogMutation::RegisterNode(NodeAddress { address, zone })
            }
            2 => CatalogMutation::DrainNode { node, is_draining: simulation.draw_bool(0.7) },
            _ => CatalogMutation::RemoveNode { node },
        };
        self.client.change_catalog(mutation).await?;
        simulation.record_coverage("membership changes");
        Ok(())
    }

    /// Moves collections among few partitions, so that one often returns to a partition that it has left.
    pub(super) async fn move_collections(&self, names: &[&str]) -> Result<()> {
        let simulation = &self.simulation;
        let mut partitions = simulation.world().environment.topology.partitions().to_vec();
        partitions.truncate(if simulation.draw_bool(0.7) { 2 } else { usize::MAX });
        let partition = simulation.choose(&partitions).expect("a cluster has partitions").group;
        let collections =
            self.client.resolve_collections(names).await?.iter().map(Collection::id).collect();
        self.client
            .change_catalog(CatalogMutation::MoveCollections { collections, partition })
            .await?;
        simulation.record_coverage("moves");
        Ok(())
    }

    async fn cancel_moves(&self, names: &[&str]) -> Result<()> {
        self.client.cancel_moves(&self.client.resolve_collections(names).await?).await?;
        self.simulation.record_coverage("cancellations of moves");
        Ok(())
    }
}

/// Re-creates collections, and meanwhile reads the sources by name.
pub async fn run_drops(process: &Process) {
    let (simulation, reader) =
        (&process.simulation, Box::pin(source_names::run_source_reader(process)));
    futures::join!(
        run_recreations(process),
        simulation.run_until(simulation.scenario.fault_phase, reader)
    );
}

/// Finishes the re-creation that it has begun, so that every name exists afterwards.
async fn run_recreations(process: &Process) {
    let (simulation, lease) =
        (&process.simulation, process.open_lease(DEFAULT_LEASE_DURATION).await);
    loop {
        simulation.sleep_about(2 * CHANGE_INTERVAL).await;
        if !simulation.is_fault_phase() {
            return;
        }
        let name = simulation.choose(&DROPPABLE_NAMES).expect("the list is not empty");
        if simulation.scenario.has_moves && simulation.draw_bool(0.5) {
            let _ = process.move_collections(&[name]).await;
            simulation.sleep_about(simulation.choose_millis(&[0, 5, 50])).await;
        }
        if simulation.draw_bool(0.5) {
            process.recreate_collection(name).await;
        } else {
            process.recreate_during_commit(&lease, name).await;
        }
    }
}

pub async fn run_moves(process: &Process) {
    let (simulation, names) = (&process.simulation, process.list_names(None));
    let mut moved = vec![names[0]];
    loop {
        if simulation.draw_bool(0.4) {
            moved = Vec::from_iter(
                (0..simulation.draw(1..=3)).filter_map(|_| simulation.choose(&names)),
            );
            moved.sort_unstable();
            moved.dedup();
        }
        if process.move_collections(&moved).await.is_ok() && simulation.draw_bool(0.2) {
            simulation.sleep_about(simulation.choose_millis(&[5, 30, 150])).await;
            let _ = process.cancel_moves(&moved).await;
        }
        simulation.sleep_about(CHANGE_INTERVAL * 2 / 3).await;
    }
}

pub async fn run_membership_changes(process: &Process) {
    loop {
        process.simulation.sleep_about(3 * CHANGE_INTERVAL).await;
        let _ = process.change_membership().await;
        process.simulation.sleep_about(CHANGE_INTERVAL / 10).await;
        process.simulation.world().start_registered_nodes();
    }
}

/// Gives one table ever longer retentions. A value that was acknowledged and then replaced must
/// never return, as it would if a late copy of its request were applied again.
pub async fn run_retention_changes(process: &Process) {
    let (client, simulation) = (&process.client, &process.simulation);
    let table = process.resolve_name(COLLECTIONS[0].0).await;
    let mut acknowledged = Vec::new();
    for number in 1.. {
        let retention = simulation.scenario.retention + Duration::from_micros(number);
        acknowledged.extend(client.set_retention(&table, retention).await.map(|()| retention));
        simulation.sleep_about(CHANGE_INTERVAL / 2).await;
        if let Ok(entries) = client.get_catalog_entries(&[table.id()]).await {
            let retention = entries[0].as_ref().expect("the table is never dropped").retention;
            let replaced = acknowledged.split_last().map_or(&[][..], |(_, replaced)| replaced);
            assert!(
                !replaced.contains(&retention),
                "a catalog mutation was repeated or lost: retention={retention:?}, expected={:?}",
                acknowledged.last()
            );
        }
    }
}
