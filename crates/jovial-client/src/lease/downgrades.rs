//! Sends the downgrades of many partitions as one request, which its gateway splits.

use std::borrow::Cow;

use futures::future::join_all;
use jovial_proto::data::{
    Attempt, DataRequest, DataResponse, MAX_DOWNGRADE_PARTITIONS, Mutation, Outcome,
};
use jovial_proto::{Request, Response};
use jovial_types::schema::get_encoded_size;
use jovial_types::{ClusterVersion, Error, ErrorKind, GroupId};
use tokio::time::Instant;

use super::{Lease, OpenAttempt};
use crate::retry::Effect;
use crate::transport::{Call, Failure};

/// A larger mutation costs more than a request does, and is sent alone.
const MAX_SHARED_MUTATION_BYTES: usize = 1 << 10;
/// A request ends with the mutation that passes this size, and so is no bulk data.
const MAX_REQUEST_BYTES: usize = 32 << 10;

type Downgrades = Vec<(GroupId, Mutation)>;
type Results = Vec<(GroupId, Result<Outcome, Failure>)>;

/// Returns the mutations of each request. Those of one request have distinct partitions.
fn plan_requests(downgrades: Downgrades, can_share: bool) -> Vec<Downgrades> {
    let (mut requests, mut shared, mut shared_bytes) = (Vec::new(), Downgrades::new(), 0);
    for (partition, mutation) in downgrades {
        let byte_count = get_encoded_size(&mutation);
        let is_repeated = shared.last().is_some_and(|(last, _)| *last >= partition);
        if !can_share || is_repeated || byte_count > MAX_SHARED_MUTATION_BYTES {
            requests.push(vec![(partition, mutation)]);
            continue;
        }
        shared.push((partition, mutation));
        shared_bytes += byte_count;
        if shared_bytes > MAX_REQUEST_BYTES || shared.len() == MAX_DOWNGRADE_PARTITIONS {
            requests.push(std::mem::take(&mut shared));
            shared_bytes = 0;
        }
    }
    requests.extend((!shared.is_empty()).then_some(shared));
    requests
}

impl Lease {
    /// Like [`Self::mutate_partition`] for each of `downgrades`, which are in order of partition. Returns
    /// their results in any order.
    pub(crate) async fn send_downgrades(
        &self,
        downgrades: Downgrades,
        deadline: Instant,
    ) -> impl Iterator<Item = (GroupId, Result<Outcome, Failure>)> + use<> {
        let version = self.client.router().get_topology().get_cluster_version();
        let send = async |mut downgrades: Downgrades| {
            if downgrades.len() > 1 {
                return self.send_together(downgrades, deadline).await;
            }
            let (partition, mutation) = downgrades.remove(0);
            vec![(partition, self.mutate_partition(partition, mutation, deadline).await)]
        };
        let requests = plan_requests(downgrades, version >= ClusterVersion::V7);
        join_all(requests.into_iter().map(send)).await.into_iter().flatten()
    }

    async fn send_together(&self, mutations: Downgrades, deadline: Instant) -> Results {
        let fail_all = |mutations: &Downgrades, error: Error| {
            Vec::from_iter(mutations.iter().map(|(it, _)| (*it, Err(error.clone().into()))))
        };
        let lease_token = match self.get_lease_token() {
            Ok(lease_token) => lease_token,
            Err(error) => return fail_all(&mutations, error),
        };
        let open = OpenAttempt::begin(Cow::Borrowed(self));
        let attempt = Attempt { lease_token, sequence: 0, watermark: 0 };
        let call = Call::new(mutations[0].0, Effect::Sequenced, deadline);
        let mut request = Request::Data(DataRequest::DowngradeEach { attempt, mutations });
        let response = self.client.router().call(call, &mut request, |it| open.stamp_request(it));
        let response = response.await;
        let Request::Data(DataRequest::DowngradeEach { mutations, .. }) = request else {
            unreachable!("a send changes only the attempt")
        };
        let mut outcomes = match response {
            Ok(Response::Data(DataResponse::Outcomes(outcomes))) => outcomes.into_iter(),
            Err(Failure::Error(error)) if Instant::now() >= deadline => {
                return fail_all(&mutations, error);
            }
            _ => Vec::new().into_iter(),
        };
        let (mut results, mut resends) = (Results::with_capacity(mutations.len()), Vec::new());
        for (partition, mutation) in mutations {
            match outcomes.next() {
                Some(Ok(outcome)) => results.push((partition, Ok(outcome))),
                _ => resends.push((partition, mutation)),
            }
        }
        // They keep the attempt, so that no late copy of the first request takes effect after them.
        let resend = async |(partition, mutation): (GroupId, Mutation)| {
            let single = DataRequest::Mutate { partition, attempt, mutation: mutation.clone() };
            let call = Call { group: partition, ..call };
            let result =
                match open.send_request(call, lease_token, &mut Request::Data(single)).await {
                    Err(
                        Failure::Refused(_) | Failure::Error(Error { kind: ErrorKind::Denied, .. }),
                    ) => self.mutate_partition(partition, mutation, deadline).await,
                    result => result,
                };
            (partition, result)
        };
        results.extend(join_all(resends.into_iter().map(resend)).await);
        results
    }
}

#[cfg(test)]
mod tests {
    use jovial_types::{CollectionId, Timestamp};

    use super::*;

    /// Each of `downgrades` is a partition and a number of holds.
    fn plan_partitions(downgrades: &[(u32, u32)], can_share: bool) -> Vec<Vec<u32>> {
        let build_downgrade = |&(partition, hold_count): &(u32, u32)| {
            let sinces = (0..hold_count).map(|id| (CollectionId(id), Timestamp(1))).collect();
            (GroupId(partition), Mutation::DowngradeHolds { hold: 1, sinces })
        };
        let requests = plan_requests(downgrades.iter().map(build_downgrade).collect(), can_share);
        requests.iter().map(|it| it.iter().map(|(partition, _)| partition.0).collect()).collect()
    }

    #[test]
    fn share_request_among_small_downgrades_of_distinct_partitions() {
        let downgrades = [(2, 1), (3, 1000), (3, 1), (4, 1), (4, 1)];
        assert_eq!(plan_partitions(&downgrades, true), [&[3][..], &[4], &[2, 3, 4]]);
        assert_eq!(plan_partitions(&downgrades, false), [[2], [3], [3], [4], [4]]);
    }

    #[test]
    fn limit_size_and_partitions_of_request() {
        for (hold_count, expected) in [(1, MAX_DOWNGRADE_PARTITIONS), (500, 33)] {
            let downgrades = Vec::from_iter((2..2000).map(|partition| (partition, hold_count)));
            let requests = plan_partitions(&downgrades, true);
            assert_eq!(requests[0].len(), expected);
            assert_eq!(requests.concat(), Vec::from_iter(2..2000));
        }
    }
}
