//! Which cluster a list of seed addresses means, when one of them may belong to another.
//!
//! A seed *supports* a cluster if it answers as one of its nodes, or has not answered and is listed
//! in its topology. A cluster that most seeds support is the one that was meant, so usually the
//! first answer decides. Otherwise every seed is asked. Half of them then suffice, if they are at
//! least two and no other cluster answers, as in a list of old nodes and their replacements.

use std::collections::{BTreeMap, BTreeSet};

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use jovial_proto::control::Topology;
use jovial_types::{Error, ErrorKind, Result};

/// The topologies that seeds have sent.
pub struct SeedAnswers<'a> {
    seeds: BTreeSet<&'a str>,
    answers: BTreeMap<String, Topology>,
}

impl<'a> SeedAnswers<'a> {
    pub fn new(seeds: impl IntoIterator<Item = &'a String>) -> Self {
        Self { seeds: seeds.into_iter().map(String::as_str).collect(), answers: BTreeMap::new() }
    }

    pub fn record_answer(&mut self, seed: &str, topology: Topology) {
        self.answers.insert(seed.into(), topology);
    }

    /// Asks the seeds that have not answered, concurrently, until a cluster has a majority.
    /// `fetch_topology` must have a timeout.
    pub async fn ask_until_majority<F: Future<Output = Option<Topology>>>(
        &mut self,
        fetch_topology: impl Fn(String) -> F,
    ) {
        let mut pending = FuturesUnordered::new();
        for seed in self.seeds.iter().filter(|seed| !self.answers.contains_key(**seed)) {
            let (seed, answer) = (seed.to_string(), fetch_topology(seed.to_string()));
            pending.push(async move { (seed, answer.await) });
        }
        while self.find_majority().is_none()
            && let Some((seed, topology)) = pending.next().await
        {
            self.answers.extend(topology.map(|topology| (seed, topology)));
        }
    }

    /// Returns the newest topology that satisfies `predicate`.
    pub fn find_newest(&self, predicate: impl Fn(&Topology) -> bool) -> Option<&Topology> {
        self.answers.values().filter(|it| predicate(it)).max_by_key(|topology| topology.version)
    }

    /// Returns the newest topology of the cluster that more than half of the seeds support.
    pub fn find_majority(&self) -> Option<&Topology> {
        self.find_newest(|topology| 2 * self.count_supporters(topology) > self.seeds.len())
    }

    fn count_supporters(&self, topology: &Topology) -> usize {
        let supporters = self.seeds.iter().filter(|seed| match self.answers.get(**seed) {
            Some(answer) => answer.cluster_id == topology.cluster_id,
            None => topology.find_node(seed).is_some(),
        });
        supporters.count()
    }

    /// Returns the topology of the cluster that was meant, or `None` if no seed has answered. Fails with
    /// `Unavailable` if one cluster answered with too little support, and with `Invalid` if several did.
    pub fn choose_topology(&self) -> Result<Option<&Topology>> {
        if let Some(topology) = self.find_majority() {
            return Ok(Some(topology));
        }
        let Some(newest) = self.find_newest(|_| true) else { return Ok(None) };
        if self.answers.values().all(|topology| topology.cluster_id == newest.cluster_id) {
            if self.count_supporters(newest) >= self.seeds.len().div_ceil(2).max(2) {
                return Ok(Some(newest));
            }
            let answered = Vec::from_iter(self.answers.keys().map(String::as_str));
            let message = format!(
                "too many addresses do not answer and are not nodes of cluster {}, which answers at {}. \
                 Correct them, or pass --cluster-id",
                newest.cluster_id,
                answered.join(", ")
            );
            return Err(Error::new(ErrorKind::Unavailable, message));
        }
        let describe_answer = |(seed, topology): (_, &Topology)| {
            format!("{seed} has cluster_id={}", topology.cluster_id)
        };
        let answers: Vec<_> = self.answers.iter().map(describe_answer).collect();
        Err(Error::invalid(format!(
            "the addresses belong to different clusters: {}. Correct them, or pass --cluster-id",
            answers.join(", ")
        )))
    }
}
