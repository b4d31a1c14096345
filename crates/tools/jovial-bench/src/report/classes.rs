//! The classes of transactions whose latencies the report gives separately.

use serde::Serialize;

use super::latency::{Latency, Percentiles, Sample};
use super::run_data::{RunData, Transaction};
use crate::workload::format_zone;

/// Each transaction is of one of these kinds. The classes of the zones follow them.
const KIND_NAMES: [&str; 3] = ["one_partition", "several_partitions", "read_then_write"];

fn get_kind(transaction: &Transaction) -> usize {
    if transaction.is_conditional { 2 } else { usize::from(transaction.is_multi_partition) }
}

pub fn get_kind_name(transaction: &Transaction) -> &'static str {
    KIND_NAMES[get_kind(transaction)]
}

/// The latencies of one class.
#[derive(Clone, Debug, Serialize)]
pub struct ClassReport {
    pub name: String,
    pub commit_ms: Latency,
    pub commit_to_visible_ms: Latency,
}

/// Samples by class.
pub struct ClassSamples(Vec<Vec<Sample>>);

impl ClassSamples {
    pub fn new(run: &RunData) -> Self {
        Self(vec![Vec::new(); KIND_NAMES.len() + run.record.workload.network.zone_count as usize])
    }

    /// Adds `sample` to the kind of `transaction`, and to the zone of its session.
    pub fn push(&mut self, transaction: &Transaction, sample: Sample) {
        self.0[get_kind(transaction)].push(sample);
        if let Some(zone) = transaction.zone {
            self.0[KIND_NAMES.len() + zone as usize].push(sample);
        }
    }

    pub fn compute_percentiles(self) -> Vec<Percentiles> {
        self.0.into_iter().map(Percentiles::compute).collect()
    }
}

/// `visible` has the commit-to-visible latency of each class.
pub fn build_class_reports(run: &RunData, visible: &[Percentiles]) -> Vec<ClassReport> {
    let mut commits = ClassSamples::new(run);
    for transaction in run.list_transactions(run.schedule().start_time, run.schedule().end_time) {
        commits.push(transaction, transaction.get_commit_sample());
    }
    let names = KIND_NAMES.map(String::from).into_iter().chain((0..).map(format_zone));
    let build_report = |((commit, visible), name): ((Percentiles, &Percentiles), _)| ClassReport {
        name,
        commit_ms: commit.into(),
        commit_to_visible_ms: (*visible).into(),
    };
    commits.compute_percentiles().into_iter().zip(visible).zip(names).map(build_report).collect()
}
