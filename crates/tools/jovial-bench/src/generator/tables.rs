//! Chooses the tables of a transaction or a read.

use std::ops::Range;

use rand::distr::weighted::WeightedIndex;
use rand::prelude::*;
use rand_distr::Zipf;

use super::{Layout, compute_zipf_weight};
use crate::workload::{Bounds, Transactions};

/// How often a repeated draw is redrawn before the next unused index is taken instead.
const MAX_REDRAWS: usize = 32;

struct Tenant {
    tables: Range<u32>,
    table_distribution: Zipf<f64>,
    weight: f64,
}

impl Tenant {
    fn sample_table_index(&self, rng: &mut SmallRng) -> usize {
        (self.table_distribution.sample(rng) as usize).min(self.tables.len()) - 1
    }
}

/// Draws distinct tables from a set of tenants, with the workload's skews.
pub struct TableSampler {
    tenants: Vec<Tenant>,
    tenant_distribution: WeightedIndex<f64>,
    cross_tenant_fraction: f64,
}

impl TableSampler {
    /// Draws from `tenants`, which must not be empty. The tenant `rotation` has the first rank.
    pub fn new(layout: &Layout, settings: &Transactions, tenants: &[u32], rotation: u32) -> Self {
        let create_tenant = |tenant: &u32| {
            let tables = layout.get_tenant_tables(*tenant);
            let rank = (tenant + layout.tenant_count() - rotation) % layout.tenant_count();
            Tenant {
                table_distribution: Zipf::new(tables.len() as f64, settings.table_skew)
                    .expect("table_skew is validated"),
                tables,
                weight: compute_zipf_weight(rank, settings.tenant_skew),
            }
        };
        let tenants: Vec<Tenant> = tenants.iter().map(create_tenant).collect();
        let tenant_distribution = WeightedIndex::new(tenants.iter().map(|tenant| tenant.weight))
            .expect("tenants is not empty and tenant_skew is validated");
        let cross_tenant_fraction =
            if tenants.len() > 1 { settings.cross_tenant_fraction } else { 0.0 };
        Self { tenants, tenant_distribution, cross_tenant_fraction }
    }

    /// Draws a number of tables in `table_count`, capped by the number available.
    pub fn sample_tables(&self, table_count: Bounds, rng: &mut SmallRng) -> Vec<u32> {
        let count = table_count.sample(rng) as usize;
        if rng.random_bool(self.cross_tenant_fraction) {
            let draw = || self.tenant_distribution.sample(rng);
            let indexes = sample_distinct(count, self.tenants.len(), draw).into_iter();
            let tenants = indexes.map(|index| &self.tenants[index]);
            tenants.map(|t| t.tables.start + t.sample_table_index(rng) as u32).collect()
        } else {
            let tenant = &self.tenants[self.tenant_distribution.sample(rng)];
            let indexes =
                sample_distinct(count, tenant.tables.len(), || tenant.sample_table_index(rng));
            indexes.into_iter().map(|index| tenant.tables.start + index as u32).collect()
        }
    }

    /// Returns the expected length of [`TableSampler::sample_tables`].
    pub fn compute_mean_table_count(&self, Bounds(min, max): Bounds) -> f64 {
        let compute_capped_mean = |cap: usize| {
            f64::from((min..=max).map(|count| count.min(cap as u32)).sum::<u32>())
                / f64::from(max - min + 1)
        };
        let weighted_sum: f64 =
            self.tenants.iter().map(|t| t.weight * compute_capped_mean(t.tables.len())).sum();
        self.cross_tenant_fraction * compute_capped_mean(self.tenants.len())
            + (1.0 - self.cross_tenant_fraction) * weighted_sum
                / self.tenant_distribution.total_weight()
    }
}

/// Returns `count` distinct results of `draw`, which are below `limit`, or all `limit` of them.
fn sample_distinct(count: usize, limit: usize, mut draw: impl FnMut() -> usize) -> Vec<usize> {
    let mut indexes = Vec::with_capacity(count);
    while indexes.len() < count.min(limit) {
        let mut candidates = std::iter::repeat_with(&mut draw).take(MAX_REDRAWS).chain(0..limit);
        indexes.extend(candidates.find(|index| !indexes.contains(index)));
    }
    indexes
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;
    use crate::generator::create_rng;
    use crate::workload::Workload;

    fn sample_many(workload: &Workload, rotation: u32) -> (Layout, f64, Vec<Vec<u32>>) {
        let (layout, settings) = (Layout::new(workload), &workload.transactions);
        let sampler = TableSampler::new(&layout, settings, &Vec::from_iter(0..600), rotation);
        let (bounds, mut rng) = (settings.tables_per_transaction, create_rng(1, "test", 0));
        let samples = (0..20_000).map(|_| sampler.sample_tables(bounds, &mut rng)).collect();
        (layout, sampler.compute_mean_table_count(bounds), samples)
    }

    #[test]
    fn draw_distinct_tables_with_computed_mean() {
        let extreme =
            "[transactions]\ntenant_skew = 5\ntable_skew = 20\ntables_per_transaction = [1, 12]";
        for text in ["", extreme] {
            let (_, mean, samples) = sample_many(&Workload::parse(text, &[]).unwrap(), 300);
            assert!(samples.iter().all(|tables| BTreeSet::from_iter(tables).len() == tables.len()));
            let sample_mean = samples.concat().len() as f64 / samples.len() as f64;
            assert!((sample_mean / mean - 1.0).abs() < 0.01, "{sample_mean} != {mean}");
        }
    }

    #[test]
    fn apply_tenant_skew_rotation_and_cross_tenant_fraction() {
        let (layout, _, samples) = sample_many(&Workload::default(), 7);
        let count = |predicate: &dyn Fn(u32, u32) -> bool| {
            let tenants =
                samples.iter().map(|s| (layout.find_tenant(s[0]), layout.find_tenant(s[1])));
            tenants.filter(|(first, second)| predicate(*first, *second)).count()
        };
        // The first of 600 ranks has a share of 1 / H(600) = 14.3%.
        assert!(count(&|first, _| first == 7).abs_diff(2867) < 200);
        assert!(count(&|first, second| first != second).abs_diff(1000) < 120);
    }
}
