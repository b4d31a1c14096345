//! Changes the catalog: creates, moves and drops collections, and adds and removes nodes.

use std::rc::Rc;

use jovial_proto::control::{
    CatalogMutation, CatalogRequest, CollectionEntry, ControlResponse, NewCollection, NodeAddress,
};
use jovial_types::{CollectionKind, ErrorKind};

use super::Client;
use super::transport::Failure;
use crate::node::Node;
use crate::scenario::Profile;

const TENANT_COUNT: usize = 3;
const MAX_NODE_COUNT: usize = 6;

impl Client {
    /// Sends `mutation` until it has a definite result.
    async fn change_catalog(&self, mutation: CatalogMutation) -> Result<ControlResponse, Failure> {
        let request =
            CatalogRequest::Mutate { token: self.simulation.draw(0..u128::MAX), mutation };
        loop {
            match self.call_catalog(request.clone()).await {
                Err(failure)
                    if failure.has_kind(ErrorKind::Indeterminate)
                        || failure.has_kind(ErrorKind::Unavailable) => {}
                result => return result,
            }
        }
    }

    pub(super) async fn create_collections(&self) -> Vec<CollectionEntry> {
        let retention = self.simulation.scenario.retention;
        let kinds = [
            ("a", CollectionKind::Table),
            ("b", CollectionKind::Table),
            ("s", CollectionKind::Source),
        ];
        let collections = (0..TENANT_COUNT).flat_map(|tenant| {
            kinds.map(|(name, kind)| NewCollection {
                name: format!("t{tenant}/{name}"),
                kind,
                retention,
            })
        });
        let mutation = CatalogMutation::CreateCollections {
            collections: collections.collect(),
            allow_existing: false,
        };
        match self.change_catalog(mutation).await {
            Ok(ControlResponse::Collections { collections, .. }) => {
                let entries: Vec<_> = collections.into_iter().flatten().collect();
                self.collections
                    .borrow_mut()
                    .extend(entries.iter().map(|entry| (entry.id, entry.clone())));
                entries
            }
            other => panic!("cannot create the collections: result={other:?}"),
        }
    }

    async fn add_node(&self) {
        let address =
            NodeAddress { address: format!("added-{}:1", self.take_number()), zone: String::new() };
        if let Ok(ControlResponse::Registered { node, topology }) =
            self.change_catalog(CatalogMutation::RegisterNode(address)).await
        {
            let world = &mut *self.simulation.world();
            world
                .nodes
                .entry(node)
                .or_insert(Node::new(node, false, topology))
                .start(&mut world.environment);
        }
    }

    async fn change_membership(&self) {
        let nodes = self.simulation.world().environment.topology.nodes.clone();
        let node = self.simulation.choose(&nodes).expect("a cluster has nodes").id;
        let mutation = match self.simulation.draw(0..4) {
            0 | 1 if nodes.len() < MAX_NODE_COUNT => return self.add_node().await,
            2 => CatalogMutation::DrainNode { node, is_draining: self.simulation.draw_bool(0.7) },
            _ => CatalogMutation::RemoveNode { node },
        };
        let _ = self.change_catalog(mutation).await;
    }

    async fn move_collection(&self) {
        let partitions = self.simulation.world().environment.topology.partitions().to_vec();
        let partition =
            self.simulation.choose(&partitions).expect("a cluster has partitions").group;
        let collections = vec![self.choose_collection(None)];
        let _ =
            self.change_catalog(CatalogMutation::MoveCollections { collections, partition }).await;
    }
}

/// Makes random changes during the fault phase. The catalog may refuse any of them.
pub async fn run_operator(client: Rc<Client>) {
    let (simulation, scenario) = (&client.simulation, &client.simulation.scenario);
    let droppable =
        client.list_collections(Some(CollectionKind::Table)).pop().expect("there are tables");
    while simulation.is_fault_phase() {
        match simulation.draw(0..30) {
            0 if scenario.profile == Profile::Store => {
                drop(client.change_catalog(CatalogMutation::DropCollections(vec![droppable])).await)
            }
            1..8 if scenario.has_membership_changes => client.change_membership().await,
            8.. if scenario.has_moves => client.move_collection().await,
            _ => {}
        }
        client.sleep_about(scenario.fault_phase / 20).await;
    }
}
