//! Poisson arrivals whose rate follows the bursts of a workload.

use rand::prelude::*;
use rand_distr::Exp1;

use crate::workload::Workload;

/// A period in which the load is constant. It starts where the previous one ends.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Phase {
    /// Counted from the start of the warm-up.
    pub end_secs: f64,
    pub rate_multiplier: f64,
    /// The tenant that is busiest.
    pub rotation: u32,
    pub hot_tenant_table_writes_per_sec: f64,
}

/// Returns the phases from the start of the warm-up to the end of the run.
pub fn list_phases(workload: &Workload) -> Vec<Phase> {
    let bounds = workload.bursts.iter().flat_map(|b| [b.at_secs, b.at_secs + b.duration_secs]);
    let mut ends: Vec<f64> = bounds.filter(|end| *end < workload.duration_secs).collect();
    ends.push(workload.duration_secs);
    ends.sort_by(f64::total_cmp);
    ends.dedup();
    let tenant_count = i64::from(workload.collections.tenants);
    let create_phase = |end: f64| {
        let bursts = workload.bursts.iter();
        let bursts = bursts.filter(|b| b.at_secs < end && end <= b.at_secs + b.duration_secs);
        let rotations = bursts.clone().map(|b| b.hot_tenant_rotation.rem_euclid(tenant_count));
        Phase {
            end_secs: workload.warmup_secs + end,
            rate_multiplier: bursts.clone().map(|b| b.rate_multiplier).product(),
            rotation: (rotations.sum::<i64>() % tenant_count) as u32,
            hot_tenant_table_writes_per_sec: bursts
                .map(|b| b.hot_tenant_table_writes_per_sec)
                .sum(),
        }
    };
    ends.into_iter().map(create_phase).collect()
}

/// Yields each arrival's time, in seconds from the start of the warm-up, and its phase's index.
pub struct Arrivals {
    /// The end of each phase, and its arrivals per second.
    rates: Vec<(f64, f64)>,
    phase_index: usize,
    time_secs: f64,
    rng: SmallRng,
}

impl Arrivals {
    /// Starts at `start_secs`. `rates` has the end of each phase and its arrivals per second.
    pub fn new(rates: Vec<(f64, f64)>, start_secs: f64, rng: SmallRng) -> Self {
        Self { rates, phase_index: 0, time_secs: start_secs, rng }
    }
}

impl Iterator for Arrivals {
    type Item = (f64, usize);

    fn next(&mut self) -> Option<Self::Item> {
        loop {
            let (end_secs, rate) = *self.rates.get(self.phase_index)?;
            let time_secs = self.time_secs + self.rng.sample::<f64, _>(Exp1) / rate.abs();
            if time_secs < end_secs {
                self.time_secs = time_secs;
                return Some((time_secs, self.phase_index));
            }
            // The process has no memory, so it restarts at the boundary with the next rate.
            self.time_secs = self.time_secs.max(end_secs);
            self.phase_index += 1;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::generator::create_rng;

    #[test]
    fn combine_overlapping_bursts() {
        let text = "[[bursts]]\nhot_tenant_rotation = -1\n[[bursts]]\nat_secs = 25\nduration_secs = 99\nrate_multiplier = 0.5";
        let phases = list_phases(&Workload::parse(text, &[]).unwrap());
        let phases: Vec<_> =
            phases.iter().map(|p| (p.end_secs, p.rate_multiplier, p.rotation)).collect();
        assert_eq!(phases, [(30.0, 1.0, 0), (35.0, 4.0, 599), (40.0, 2.0, 599), (70.0, 0.5, 0)]);
    }

    #[test]
    fn follow_rate_of_each_phase() {
        let rates = vec![(10.0, 1000.0), (20.0, 0.0), (30.0, 4000.0)];
        let mut counts = [0usize; 3];
        for (time_secs, phase_index) in Arrivals::new(rates, 5.0, create_rng(1, "test", 0)) {
            assert_eq!((time_secs / 10.0) as usize, phase_index);
            counts[phase_index] += 1;
        }
        assert!(counts[0].abs_diff(5000) < 300 && counts[2].abs_diff(40000) < 800, "{counts:?}");
        assert_eq!(counts[1], 0);
    }
}
