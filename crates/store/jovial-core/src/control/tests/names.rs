//! The order of a name's owners, and the age of savepoints. This cluster reports drops, and no rename.

use jovial_proto::control::CollectionEntry;

use super::*;

impl Cluster {
    fn get_entries(&mut self, ids: &[u32]) -> Vec<CollectionEntry> {
        let request = CatalogRequest::ResolveIds(ids.iter().copied().map(CollectionId).collect());
        match self.call(ControlRequest::Catalog(request)) {
            Ok(ControlResponse::Collections { collections, .. }) => {
                collections.into_iter().flatten().collect()
            }
            other => panic!("{other:?}"),
        }
    }

    /// Sends `mutations` together, and runs until the leader has applied or refused them.
    fn send_mutations(&mut self, mutations: impl IntoIterator<Item = CatalogMutation>) {
        for (index, mutation) in (0..).zip(mutations) {
            let token = create_catalog_token(0, self.now.as_micros() as u64 + index);
            let name_versions = Default::default();
            self.send(ControlRequest::Catalog(CatalogRequest::Mutate {
                token,
                mutation,
                name_versions,
            }));
        }
        self.run_for(SECOND);
    }

    fn count_savepoints(&mut self) -> usize {
        let (prefix, after) = Default::default();
        let request = CatalogRequest::ListSavepoints { prefix, after, limit: 10 };
        match self.call(ControlRequest::Catalog(request)) {
            Ok(ControlResponse::Savepoints(page)) => page.len(),
            other => panic!("{other:?}"),
        }
    }
}

/// Runs `first` and then `second` on the tables 1 and 2, in one step of the leader or in two.
fn run_in_order(first: &CatalogMutation, second: &CatalogMutation) -> [Vec<CollectionEntry>; 2] {
    [1, 2].map(|batch_size| {
        let mut cluster = Cluster::start(3);
        cluster.create_table("t/a");
        cluster.create_table("t/b");
        for batch in [first.clone(), second.clone()].chunks(batch_size) {
            cluster.send_mutations(batch.to_vec());
        }
        cluster.get_entries(&[1, 2])
    })
}

#[test]
fn begin_no_rename_before_the_drop_of_the_previous_owner_is_applied() {
    let drop = CatalogMutation::DropCollections(vec![CollectionId(1)]);
    let rename =
        CatalogMutation::RenameCollection { collection: CollectionId(2), name: "t/a".into() };
    let [after_report, before_report] = run_in_order(&drop, &rename);
    assert!(after_report[1].get_pending_name().is_some());
    assert_eq!((before_report[0].is_dropped, &before_report[1].naming), (true, &None));
}

#[test]
fn drop_no_half_of_a_pending_swap() {
    let swap = CatalogMutation::SwapCollections(vec![CollectionId(1), CollectionId(2)]);
    let drop = CatalogMutation::DropCollections(vec![CollectionId(1)]);
    for entries in run_in_order(&swap, &drop) {
        assert!(entries.iter().all(|entry| entry.get_pending_name().is_some()), "{entries:?}");
    }
}

#[test]
fn count_no_pause_of_the_store_against_a_savepoint() {
    let mut cluster = Cluster::start(3);
    cluster.create_table("t/a");
    cluster.mutate_catalog(CatalogMutation::CreateSavepoint {
        name: "t/s".into(),
        collections: vec![CollectionId(1)],
        history_versions: vec![1],
        since: Timestamp(1),
        ttl: 10 * SECOND,
    });
    cluster.now += 60 * SECOND;
    cluster.run_for(3 * SECOND);
    assert_eq!(cluster.count_savepoints(), 1);
    cluster.run_for(10 * SECOND);
    assert_eq!(cluster.count_savepoints(), 0);
}
