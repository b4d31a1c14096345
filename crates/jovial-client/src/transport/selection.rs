//! Chooses the nodes that a client connects to. It has no I/O.
//!
//! Nodes are ranked by tier of distance, and within a tier by a priority that is random for each
//! client (rendezvous hashing). The gateways are the first that work. So clients spread evenly
//! over equally near nodes, and a node that fails, returns or joins moves only its own share. The last
//! gateway is in another zone than the rest, so that the loss of a zone leaves a witness and needs no handshake.
//!
//! On a grid, equally near gateways are in different columns, so that one of them has a link to any leader.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use std::time::Duration;

use tokio::time::Instant;

/// Round trips that differ by less than this, or by less than a quarter, are equally near.
const DISTANCE_TOLERANCE: Duration = Duration::from_millis(2);
/// A new client compares this many nodes at once.
const MAX_SURVEY_COUNT: usize = 5;
/// This many further nodes of the ranking are searched for the columns.
const COLUMN_SEARCH_COUNT: usize = 16;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Phase {
    Closed,
    Connecting,
    Open,
}

/// What the selection knows about one node.
#[derive(Clone, Debug)]
pub struct Candidate<'a> {
    pub zone: &'a str,
    pub column: Option<usize>,
    /// Lower is better.
    pub priority: u64,
    pub is_draining: bool,
    /// The bounds of the round trip without queueing.
    pub distance: Option<RangeInclusive<Duration>>,
    pub phase: Phase,
    /// Its latest connection was lost, or its latest handshake has failed or is overdue.
    pub has_failed: bool,
    pub attempted_at: Option<Instant>,
}

/// Indexes of candidates.
#[derive(Debug, Default, PartialEq, Eq)]
pub struct Plan {
    /// Every candidate and its tier, best first.
    pub ranking: Vec<(usize, u32)>,
    /// The nodes to be connected to, best first.
    pub members: Vec<usize>,
    /// The next node to connect to: one of `members`, or a failed node that would be one.
    pub dial: Option<usize>,
    /// A node to measure, because it may be nearer than a gateway.
    pub exploration: Option<usize>,
}

/// Returns each index with its tier, best first. An unmeasured node counts as the nearest of its zone,
/// and a node is in a later tier than another only if queueing cannot explain their difference.
fn rank_candidates(candidates: &[Candidate]) -> Vec<(usize, u32)> {
    let get_bounds = |candidate: &Candidate| candidate.distance.clone().map(|it| it.into_inner());
    let mut zone_bounds = BTreeMap::<_, (Duration, Duration)>::new();
    for candidate in candidates {
        if let Some((lower, upper)) = get_bounds(candidate) {
            let bounds = zone_bounds.entry(candidate.zone).or_insert((lower, upper));
            *bounds = (lower.min(bounds.0), upper.min(bounds.1));
        }
    }
    let estimate_bounds = |candidate: &Candidate| {
        let bounds = get_bounds(candidate).or_else(|| zone_bounds.get(candidate.zone).copied());
        bounds.filter(|_| !candidate.is_draining).unwrap_or((Duration::MAX, Duration::MAX))
    };
    let mut remaining: Vec<_> = candidates.iter().map(estimate_bounds).zip(0..).collect();
    let (mut ranking, mut tier) = (Vec::new(), 0);
    while let Some(nearest) = remaining.iter().map(|((_, upper), _)| *upper).min() {
        let limit = nearest.saturating_add(DISTANCE_TOLERANCE.max(nearest / 4));
        let equals = remaining.extract_if(.., |((lower, _), _)| *lower <= limit);
        ranking.extend(equals.map(|(_, index)| (index, tier)));
        tier += 1;
    }
    ranking.sort_by_key(|&(index, tier): &(usize, u32)| {
        (candidates[index].is_draining, tier, candidates[index].priority)
    });
    ranking
}

/// Returns the nodes that a new client connects to in order to compare them: one of each zone first.
pub fn plan_survey(candidates: &[Candidate]) -> Vec<usize> {
    let is_closed = |index: &usize| candidates[*index].phase == Phase::Closed;
    let mut indexes: Vec<_> = (0..candidates.len()).collect();
    indexes.retain(|index| !candidates[*index].has_failed && !candidates[*index].is_draining);
    indexes.sort_by_key(|index| (is_closed(index), candidates[*index].priority));
    let mut zone_counts = BTreeMap::<_, usize>::new();
    let count_in_zone = |index: usize| {
        let count = zone_counts.entry(candidates[index].zone).or_default();
        *count += 1;
        (is_closed(&index), *count, index)
    };
    let mut ordered: Vec<_> = indexes.into_iter().map(count_in_zone).collect();
    ordered.sort_by_key(|(is_closed, count, _)| (*is_closed, *count));
    ordered.into_iter().take(MAX_SURVEY_COUNT).map(|(.., index)| index).filter(is_closed).collect()
}

/// Returns the first `count` indexes of `ranking`, but within a tier those of a new column first. If they share
/// a zone, the last is the first of another, if there is one.
pub fn take_members(
    candidates: &[Candidate],
    mut ranking: impl Iterator<Item = (usize, u32)>,
    count: usize,
) -> Vec<usize> {
    let mut leading: Vec<_> = ranking.by_ref().take(count + COLUMN_SEARCH_COUNT).collect();
    let mut members: Vec<usize> = Vec::new();
    while members.len() < count
        && let Some(&(_, best_tier)) = leading.first()
    {
        let is_new_column =
            |column| members.iter().all(|it| candidates[*it].column != Some(column));
        let adds_column = |(index, tier): &(usize, u32)| {
            let Candidate { column, is_draining, .. } = candidates[*index];
            *tier == best_tier && !is_draining && column.is_some_and(is_new_column)
        };
        let position = leading.iter().position(adds_column).unwrap_or(0);
        members.push(leading.remove(position).0);
    }
    let mut indexes = leading.into_iter().chain(ranking).map(|(index, _)| index);
    if let [first, .., last] = members[..] {
        let is_elsewhere = |index: &usize| {
            candidates[*index].zone != candidates[first].zone && !candidates[*index].is_draining
        };
        if !members.iter().any(is_elsewhere) {
            members.pop();
            members.push(indexes.find(is_elsewhere).unwrap_or(last));
        }
    }
    members
}

/// Returns the steps toward connections to the `gateway_count` best nodes that accept them.
pub fn plan_connections(candidates: &[Candidate], gateway_count: usize) -> Plan {
    let ranking = rank_candidates(candidates);
    let indexes = || ranking.iter().map(|(index, _)| *index);
    let is_closed = |index: &usize| candidates[*index].phase == Phase::Closed;
    let has_failed = |index: &usize| candidates[*index].has_failed;
    let take_members_with = |retried: Option<usize>| {
        let is_included = |(index, _): &(usize, u32)| retried == Some(*index) || !has_failed(index);
        take_members(candidates, ranking.iter().copied().filter(is_included), gateway_count)
    };
    let members = take_members_with(None);
    let would_be_member = |index: &usize| take_members_with(Some(*index)).contains(index);
    let retries = indexes().filter(|it| is_closed(it) && has_failed(it) && would_be_member(it));
    let dial = members.iter().copied().find(is_closed);
    let dial = dial.or_else(|| retries.min_by_key(|index| candidates[*index].attempted_at));
    let is_distant = |index: &usize| {
        candidates[*index].distance.as_ref().is_some_and(|it| *it.start() > DISTANCE_TOLERANCE)
    };
    // The last member may be distant by choice.
    let exploration = members.iter().take(gateway_count - 1).any(is_distant).then(|| {
        indexes().filter(is_closed).min_by_key(|index| {
            (candidates[*index].attempted_at, candidates[*index].distance.is_some())
        })
    });
    Plan { members, dial, exploration: exploration.flatten(), ranking }
}

/// Returns the node to try next while no connected one works. Nodes that have not failed come first,
/// those of zones without a connection before the others.
pub fn plan_search(candidates: &[Candidate], plan: &Plan) -> Option<usize> {
    let is_in_use = |candidate: &&Candidate| candidate.phase != Phase::Closed;
    let used_zones: Vec<_> = candidates.iter().filter(is_in_use).map(|it| it.zone).collect();
    let closed = plan.ranking.iter().map(|(index, _)| (*index, &candidates[*index]));
    let best = closed.filter(|(_, it)| !is_in_use(it)).min_by_key(|(index, it)| {
        let attempted_at = it.attempted_at.filter(|_| !plan.members.contains(index));
        (it.has_failed, !it.has_failed && used_zones.contains(&it.zone), attempted_at)
    });
    best.map(|(index, _)| index)
}

#[cfg(test)]
mod tests {
    use rand::rngs::StdRng;
    use rand::{Rng, SeedableRng};

    use super::*;

    const ZONES: [&str; 3] = ["a", "b", "c"];

    impl Candidate<'_> {
        fn is_healthy(&self) -> bool {
            self.phase == Phase::Open && !self.has_failed
        }
    }

    /// Node `index` is in zone `index % 3`.
    fn build_cluster(node_count: usize, seed: u64) -> Vec<Candidate<'static>> {
        let mut generator = StdRng::seed_from_u64(seed);
        let build_candidate = |index: usize| Candidate {
            zone: ZONES[index % 3],
            column: (node_count >= 12).then_some(index % 3),
            priority: generator.random(),
            is_draining: false,
            distance: None,
            phase: Phase::Closed,
            has_failed: false,
            attempted_at: None,
        };
        (0..node_count).map(build_candidate).collect()
    }

    /// Follows the plans of a client in zone `a`. Returns its gateways, and adds to `dial_count`.
    fn converge(
        candidates: &mut [Candidate],
        mut dials: Vec<usize>,
        dial_count: &mut usize,
    ) -> Vec<usize> {
        loop {
            for index in dials {
                let round_trip = Duration::from_millis(if index % 3 == 0 { 1 } else { 20 });
                (candidates[index].phase, candidates[index].distance) =
                    (Phase::Open, Some(round_trip..=round_trip));
                *dial_count += 1;
            }
            let open_count = candidates.iter().filter(|it| it.is_healthy()).count();
            assert!(open_count <= MAX_SURVEY_COUNT, "open_count={open_count}");
            let ranking = rank_candidates(candidates).into_iter();
            let healthy = ranking.filter(|(index, _)| candidates[*index].is_healthy());
            let gateways = take_members(candidates, healthy, 3);
            let plan = plan_connections(candidates, 3);
            for (index, candidate) in candidates.iter_mut().enumerate() {
                if !gateways.contains(&index) && !plan.members.contains(&index) {
                    candidate.phase = Phase::Closed;
                }
            }
            dials = Vec::from_iter(plan.dial.filter(|index| !candidates[*index].has_failed));
            if dials.is_empty() {
                return gateways;
            }
        }
    }

    #[test]
    fn find_own_zone_with_few_handshakes() {
        for (node_count, seed) in
            [3, 4, 5, 48, 1000].into_iter().flat_map(|count| (0..20).map(move |seed| (count, seed)))
        {
            let (mut candidates, mut dial_count) = (build_cluster(node_count, seed), 0);
            let survey = plan_survey(&candidates);
            let gateways = converge(&mut candidates, survey, &mut dial_count);
            let near_count = gateways.iter().take_while(|index| *index % 3 == 0).count();
            assert_eq!((gateways.len(), near_count), (3, node_count.div_ceil(3).min(2)));
            assert!(dial_count <= 7, "dial_count={dial_count}, node_count={node_count}");
        }
    }

    #[test]
    fn spread_clients_evenly_within_zone() {
        let mut client_counts = [0; 48];
        for seed in 0..1600 {
            let mut candidates = build_cluster(48, seed);
            let survey = plan_survey(&candidates);
            converge(&mut candidates, survey, &mut 0)
                .into_iter()
                .for_each(|index| client_counts[index] += 1);
        }
        assert!(
            client_counts.iter().step_by(3).all(|count| (150..250).contains(count)),
            "{client_counts:?}"
        );
    }

    #[test]
    fn take_one_gateway_of_each_equally_near_column() {
        let list_columns = |candidates: &[Candidate]| {
            let members = plan_connections(candidates, 3).members;
            let mut columns = Vec::from_iter(members.iter().flat_map(|it| candidates[*it].column));
            columns.sort_unstable();
            (members, columns)
        };
        for seed in 0..20 {
            let mut candidates = build_cluster(48, seed);
            candidates.iter_mut().for_each(|candidate| candidate.zone = "a");
            let (members, columns) = list_columns(&candidates);
            assert_eq!(columns, [0, 1, 2], "seed={seed}");
            candidates[members[0]].has_failed = true;
            let (replaced, columns) = list_columns(&candidates);
            assert_eq!(columns, [0, 1, 2], "seed={seed}");
            assert!(members[1..].iter().all(|it| replaced.contains(it)), "seed={seed}");
        }
    }

    #[test]
    fn replace_only_failed_gateway_and_return_to_it() {
        let mut candidates = build_cluster(48, 1);
        let survey = plan_survey(&candidates);
        let gateways = converge(&mut candidates, survey, &mut 0);
        (candidates[gateways[0]].phase, candidates[gateways[0]].has_failed) = (Phase::Closed, true);
        let mut dial_count = 0;
        let replaced = converge(&mut candidates, Vec::new(), &mut dial_count);
        assert_eq!([replaced[0], replaced[2]], gateways[1..]);
        assert_eq!(dial_count, 1);
        let retries = Vec::from_iter(plan_connections(&candidates, 3).dial);
        assert_eq!(retries, gateways[..1]);
        candidates[gateways[0]].has_failed = false;
        assert_eq!(converge(&mut candidates, retries, &mut 0), gateways);
    }

    #[test]
    fn measure_other_nodes_only_while_a_gateway_is_distant() {
        for (node_count, is_exploring) in [(5, true), (48, false)] {
            let mut candidates = build_cluster(node_count, 1);
            candidates[3].is_draining = true;
            let survey = plan_survey(&candidates);
            converge(&mut candidates, survey, &mut 0);
            let exploration = plan_connections(&candidates, 3).exploration;
            assert_eq!(exploration.is_some(), is_exploring);
        }
    }
}
