//! Read holds. Each hold set has one collection.

use jovial_check::history::{self, Call, Reply};
use jovial_proto::CollectionTimes;
use jovial_proto::data::{DataRequest, DataResponse, Mutation, Outcome};
use jovial_types::{CollectionId, Timestamp};

use super::Client;
use super::lease::Lease;
use super::transport::Failure;

#[derive(Clone, Copy)]
pub struct Hold {
    id: u64,
    pub collection: CollectionId,
    pub since: Timestamp,
}

impl Hold {
    fn to_sinces(self) -> CollectionTimes {
        CollectionTimes::new(vec![(self.collection, self.since)])
    }

    fn to_history(self) -> history::CollectionTimes {
        history::CollectionTimes(vec![(self.collection.0, self.since.0)])
    }
}

/// A change to a collection that has moved away is not confirmed.
fn build_reply(outcome: &Outcome) -> Reply {
    match outcome {
        Outcome::Missing(missing) if missing.is_empty() => Reply::Done,
        _ => Reply::Failed(history::Failure::Indeterminate),
    }
}

impl Client {
    /// Holds `collection` at its since.
    pub(super) async fn acquire_hold(
        &self,
        lease: &Lease,
        collection: CollectionId,
    ) -> Result<Hold, Failure> {
        let requested = Hold { id: self.take_number(), collection, since: Timestamp::MIN };
        let acquire = async {
            let mutation = Mutation::AcquireHolds {
                hold: requested.id,
                sinces: requested.to_sinces(),
                is_exact: false,
            };
            match self.mutate(lease, collection, mutation).await? {
                Outcome::Sinces(sinces) => Ok(Hold { since: sinces[0].1, ..requested }),
                other => panic!("unexpected outcome={other:?}"),
            }
        };
        let call = Call::AcquireHolds { lease: lease.id().0, hold: requested.id };
        self.record_operation(call, acquire, |hold| Reply::Held(hold.to_history())).await
    }

    pub(super) async fn downgrade_hold(
        &self,
        lease: &Lease,
        hold: Hold,
    ) -> Result<Outcome, Failure> {
        let call =
            Call::DowngradeHolds { lease: lease.id().0, hold: hold.id, sinces: hold.to_history() };
        let mutation = if self.simulation.draw_bool(0.3) {
            Mutation::DowngradeHolds { hold: hold.id, sinces: hold.to_sinces() }
        } else {
            Mutation::DowngradeHoldsUnlogged { hold: hold.id, sinces: hold.to_sinces() }
        };
        self.record_operation(call, self.mutate(lease, hold.collection, mutation), build_reply)
            .await
    }

    pub(super) async fn release_hold(&self, lease: &Lease, hold: Hold) -> Result<Outcome, Failure> {
        let call = Call::ReleaseHolds { lease: lease.id().0, hold: hold.id };
        let mutation = Mutation::ReleaseHolds { hold: hold.id, collections: vec![hold.collection] };
        self.record_operation(call, self.mutate(lease, hold.collection, mutation), build_reply)
            .await
    }

    /// Lists the leases that hold `collection`.
    pub(super) async fn list_hold_owners(
        &self,
        collection: CollectionId,
    ) -> Result<Vec<u64>, Failure> {
        self.resolve_collections().await;
        let partition = self.get_partition(collection);
        let list = async {
            match self
                .query_partition(
                    partition,
                    DataRequest::ListHolds {
                        partition,
                        collections: vec![collection],
                        after: None,
                    },
                )
                .await?
            {
                DataResponse::Holds(holds) => {
                    Ok(holds.sets.iter().map(|hold| hold.lease.0).collect::<Vec<_>>())
                }
                other => panic!("unexpected response={other:?}"),
            }
        };
        self.record_operation(Call::ListHolds, list, |owners| Reply::HoldOwners(owners.clone()))
            .await
    }
}
