//! Chooses the nodes that a client connects to. It has no I/O.
//!
//! Nodes are ranked by tier of distance, and within a tier by a priority that is random for each
//! client (rendezvous hashing). The gateways are the first healthy ones. So clients spread evenly
//! over equally near nodes, and a node that fails, returns or joins moves only its own share.

use std::collections::BTreeMap;
use std::time::Duration;

use tokio::time::Instant;

/// Round trips that differ by less than this, or by less than a quarter, are equally near.
const DISTANCE_TOLERANCE: Duration = Duration::from_millis(2);
/// The connections that may be open or opening while nodes are compared or replaced.
pub const MAX_SURVEY_COUNT: usize = 5;
/// After this long in a handshake, a node no longer keeps the next one from being tried.
pub const HANDSHAKE_STAGGER: Duration = Duration::from_millis(250);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Phase {
    Closed,
    Connecting { since: Instant },
    Open,
}

/// What the selection knows about one node.
#[derive(Clone, Debug)]
pub struct Candidate<'a> {
    pub zone: &'a str,
    pub priority: u64,
    pub is_draining: bool,
    pub round_trip: Option<Duration>,
    pub phase: Phase,
    /// It is unreachable, silent, or cut off from the cluster.
    pub has_failed: bool,
    pub attempted_at: Option<Instant>,
}

/// Indexes of candidates.
#[derive(Debug, Default, PartialEq, Eq)]
pub struct Plan {
    /// Every candidate and its tier, best first.
    pub ranking: Vec<(usize, u32)>,
    /// How many of `ranking` should keep their connections, besides the gateways.
    pub retained_count: usize,
    /// The nodes to connect to now.
    pub dials: Vec<usize>,
    /// Failed nodes that would be gateways, the least recently tried first.
    pub retries: Vec<usize>,
    /// A node to measure, because it may be nearer than a gateway.
    pub exploration: Option<usize>,
}

/// Returns each index with its tier, best first. An unmeasured node counts as the nearest of its zone.
fn rank_candidates(candidates: &[Candidate]) -> Vec<(usize, u32)> {
    let mut zone_distances = BTreeMap::<_, Duration>::new();
    for candidate in candidates {
        if let Some(round_trip) = candidate.round_trip {
            let distance = zone_distances.entry(candidate.zone).or_insert(round_trip);
            *distance = round_trip.min(*distance);
        }
    }
    let get_distance = |candidate: &Candidate| {
        let distance = candidate.round_trip.or_else(|| zone_distances.get(candidate.zone).copied());
        distance.filter(|_| !candidate.is_draining).unwrap_or(Duration::MAX)
    };
    let mut distances: Vec<_> = candidates.iter().map(get_distance).zip(0..).collect();
    distances.sort_unstable();
    let (mut ranking, mut tier, mut limit) = (Vec::new(), 0, None);
    for (distance, index) in distances {
        if limit.is_none_or(|limit| distance > limit) {
            tier += u32::from(limit.is_some());
            limit = Some(distance.saturating_add(DISTANCE_TOLERANCE.max(distance / 4)));
        }
        ranking.push((index, tier));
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

/// Returns the steps toward connections to the `gateway_count` best nodes that work.
pub fn plan_connections(candidates: &[Candidate], gateway_count: usize, now: Instant) -> Plan {
    let mut plan = Plan { ranking: rank_candidates(candidates), ..Plan::default() };
    let is_in_use =
        |candidate: &&Candidate| candidate.phase != Phase::Closed && !candidate.has_failed;
    let mut free_count =
        MAX_SURVEY_COUNT.saturating_sub(candidates.iter().filter(is_in_use).count());
    let mut filled_count = 0;
    for &(index, _) in &plan.ranking {
        if filled_count == gateway_count {
            break;
        }
        plan.retained_count += 1;
        filled_count += match (candidates[index].phase, candidates[index].has_failed) {
            (Phase::Open, false) => 1,
            (Phase::Connecting { since }, false) => usize::from(now < since + HANDSHAKE_STAGGER),
            (Phase::Closed, false) if free_count > 0 => {
                free_count -= 1;
                plan.dials.push(index);
                1
            }
            (Phase::Closed, true) => {
                plan.retries.push(index);
                0
            }
            _ => 0,
        };
    }
    plan.retries.sort_by_key(|index| candidates[*index].attempted_at);
    let (retained, others) = plan.ranking.split_at(plan.retained_count);
    let is_distant =
        |(index, _): &(usize, u32)| candidates[*index].round_trip > Some(DISTANCE_TOLERANCE);
    if retained.iter().any(is_distant) && free_count > 0 {
        let others = others.iter().map(|(index, _)| *index);
        plan.exploration =
            others.filter(|index| candidates[*index].phase == Phase::Closed).min_by_key(|index| {
                (candidates[*index].attempted_at, candidates[*index].round_trip.is_some())
            });
    }
    plan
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
            priority: generator.random(),
            is_draining: false,
            round_trip: None,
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
                (candidates[index].phase, candidates[index].round_trip) =
                    (Phase::Open, Some(round_trip));
                *dial_count += 1;
            }
            let open_count = candidates.iter().filter(|it| it.is_healthy()).count();
            assert!(open_count <= MAX_SURVEY_COUNT, "open_count={open_count}");
            let ranking = rank_candidates(candidates).into_iter().map(|(index, _)| index);
            let mut gateways: Vec<_> =
                ranking.filter(|index| candidates[*index].is_healthy()).collect();
            for index in gateways.split_off(3.min(gateways.len())) {
                candidates[index].phase = Phase::Closed;
            }
            dials = plan_connections(candidates, 3, Instant::now()).dials;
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
            assert_eq!((gateways.len(), near_count), (3, node_count.div_ceil(3).min(3)));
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
            client_counts.iter().step_by(3).all(|count| (240..360).contains(count)),
            "{client_counts:?}"
        );
    }

    #[test]
    fn replace_only_failed_gateway_and_return_to_it() {
        let mut candidates = build_cluster(48, 1);
        let survey = plan_survey(&candidates);
        let gateways = converge(&mut candidates, survey, &mut 0);
        (candidates[gateways[0]].phase, candidates[gateways[0]].has_failed) = (Phase::Closed, true);
        let mut dial_count = 0;
        assert_eq!(converge(&mut candidates, Vec::new(), &mut dial_count)[..2], gateways[1..]);
        assert_eq!(dial_count, 1);
        let retries = plan_connections(&candidates, 3, Instant::now()).retries;
        assert_eq!(retries, gateways[..1]);
        candidates[gateways[0]].has_failed = false;
        assert_eq!(converge(&mut candidates, retries, &mut 0), gateways);
    }

    #[test]
    fn measure_other_nodes_only_while_a_gateway_is_distant() {
        for (node_count, is_exploring) in [(5, true), (48, false)] {
            let mut candidates = build_cluster(node_count, 1);
            let survey = plan_survey(&candidates);
            converge(&mut candidates, survey, &mut 0);
            let exploration = plan_connections(&candidates, 3, Instant::now()).exploration;
            assert_eq!(exploration.is_some(), is_exploring);
        }
    }
}
