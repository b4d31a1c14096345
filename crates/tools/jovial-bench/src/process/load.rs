//! Starts operations at their scheduled times.

use std::sync::Arc;

use anyhow::Result;
use futures::FutureExt;
use jovial_client::{Error, ErrorKind};
use tokio::sync::Semaphore;

use super::context::Context;
use crate::clock::{Micros, PreciseTimer, convert_to_micros, convert_to_secs};
use crate::generator::{Arrivals, Phase, TableSampler, list_phases};

/// The most operations of one stream in flight. A further one fails as `overloaded`, unsent.
const MAX_IN_FLIGHT: u32 = 50_000;

/// Returns each phase, with a sampler of the tables of `select_tenants(phase)`.
pub fn build_samplers(
    context: &Context,
    select_tenants: impl Fn(&Phase) -> Vec<u32>,
) -> Vec<(Phase, TableSampler)> {
    let settings = &context.workload().transactions;
    let build_sampler = |phase: Phase| {
        (
            phase,
            TableSampler::new(&context.layout, settings, &select_tenants(&phase), phase.rotation),
        )
    };
    list_phases(context.workload()).into_iter().map(build_sampler).collect()
}

/// One arrival of a stream.
pub struct Arrival<'a> {
    pub scheduled_time: Micros,
    pub sampler: &'a TableSampler,
    /// An error if too many operations are in flight.
    pub admission: Result<(), Error>,
}

/// Spawns `start(arrival)` for each arrival of the Poisson stream `purpose`, from now until the
/// run ends. Returns when all have completed. `get_rate` gives a phase's arrivals per second.
pub async fn run_stream<F: Future<Output = ()> + Send + 'static>(
    context: &Context,
    purpose: &str,
    samplers: &[(Phase, TableSampler)],
    get_rate: impl Fn(&Phase, &TableSampler) -> f64,
    mut start: impl FnMut(Arrival<'_>) -> F,
) -> Result<()> {
    let warmup_time = context.wait_for_schedule().await.warmup_time;
    let rates = samplers.iter().map(|(phase, sampler)| (phase.end_secs, get_rate(phase, sampler)));
    let start_secs = convert_to_secs(context.now().saturating_sub(warmup_time));
    let arrivals = Arrivals::new(rates.collect(), start_secs, context.create_rng(purpose));
    let in_flight = Arc::new(Semaphore::new(MAX_IN_FLIGHT as usize));
    let mut timer = PreciseTimer::new(context.settings.clock)?;
    for (time_secs, phase_index) in arrivals {
        let scheduled_time = warmup_time + convert_to_micros(time_secs);
        timer.sleep_until(scheduled_time).await?;
        let permit = in_flight.clone().try_acquire_owned();
        let admission = permit.as_ref().map(drop).map_err(|_| {
            Error::new(ErrorKind::Overloaded, format!("{MAX_IN_FLIGHT} operations are in flight"))
        });
        let operation =
            start(Arrival { scheduled_time, sampler: &samplers[phase_index].1, admission });
        // An async block would hold two copies of `operation`, which is several KiB.
        tokio::spawn(operation.map(|()| drop(permit)));
    }
    drop(in_flight.acquire_many(MAX_IN_FLIGHT).await?);
    Ok(())
}
