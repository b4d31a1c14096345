//! An owner whose holds on every collection trail one frontier, with limits that come and go.

use std::time::Duration;

use jovial_check::history::{Call, Reply};
use jovial_client::{Collection, FrontierWatch, LeaseState, Result, Timestamp};
use jovial_proto::control::DEFAULT_LEASE_DURATION;

use super::holds::HoldSet;
use super::process::Process;

const OPERATION_INTERVAL: Duration = Duration::from_millis(60);

struct Owner<'a> {
    process: &'a Process,
    holds: HoldSet<'a>,
    watch: FrontierWatch,
    /// The timestamps of imaginary reads in flight.
    limits: Vec<(Collection, Timestamp)>,
}

pub async fn run_trailing_holder(process: &Process) {
    let simulation = &process.simulation;
    loop {
        let lease = process.open_lease(DEFAULT_LEASE_DURATION).await;
        let watch = process.client.watch_frontiers(&[], Default::default());
        let mut owner =
            Owner { process, holds: HoldSet::new(process, &lease), watch, limits: Vec::new() };
        owner.holds.is_trailing = true;
        while lease.state() != LeaseState::Fenced {
            // A cancelled call leaves its requests in flight.
            let timeout = simulation.choose_millis(&[2, 20, 500, 500, 500]);
            let _ = tokio::time::timeout(timeout, Box::pin(owner.run_operation())).await;
            simulation.sleep_about(OPERATION_INTERVAL).await;
        }
        process.record_lease_end(lease.id());
    }
}

impl Owner<'_> {
    async fn run_operation(&mut self) -> Result<()> {
        let simulation = &self.process.simulation;
        let held = self.holds.list_sinces();
        let Some((collection, since)) = simulation.choose(&held) else {
            return self.add_missing_holds().await;
        };
        match simulation.draw(0..20) {
            0 => {
                self.holds.remove_collection(&collection, Duration::from_millis(100)).await;
                self.add_missing_holds().await
            }
            1 => self.add_missing_holds().await,
            2 => self.set_lags(&[collection]),
            3 | 4 => {
                self.limits = vec![(collection, since)];
                Ok(())
            }
            5..8 => self.holds.read_held_timestamp(&collection, since).await,
            8..10 => self.check_stored_holds().await,
            _ => self.advance().await,
        }
    }

    async fn add_missing_holds(&mut self) -> Result<()> {
        let (process, held) = (self.process, self.holds.list_sinces());
        process.observe_timestamp(process.client.get_timestamp().await?);
        let mut added = process.client.resolve_collections(&process.list_names(None)).await?;
        added.retain(|collection| held.iter().all(|(other, _)| other != collection));
        self.holds.add_collections(added.clone()).await?;
        self.watch.add_collections(&added);
        self.set_lags(&added)
    }

    fn set_lags(&self, collections: &[Collection]) -> Result<()> {
        let (process, Some(hold)) = (self.process, self.holds.get_handle()) else { return Ok(()) };
        let draw_lag =
            |it: &Collection| (it.clone(), process.simulation.choose_millis(&[0, 30, 400]));
        let lags = Vec::from_iter(collections.iter().map(draw_lag));
        process.record_call(Call::SetHoldLags {
            hold: self.holds.number(),
            lags: lags.iter().map(|(it, lag)| (it.id().0, lag.as_micros() as u64)).collect(),
        });
        hold.set_lags(&lags)
    }

    async fn advance(&self) -> Result<()> {
        let (process, hold) = (self.process, self.holds.get_handle().expect("it has a hold"));
        let frontier = process.client.get_timestamp().await?;
        process.observe_timestamp(frontier);
        let previous = hold.list_sinces();
        let kept_back = hold.advance(frontier, &self.watch, &self.limits);
        let limits = kept_back.iter().chain(&self.limits);
        let call = Call::AdvanceHolds {
            lease: self.holds.get_lease_id().0,
            hold: self.holds.number(),
            frontier: frontier.0,
            limits: limits.map(|(collection, limit)| (collection.id().0, limit.0)).collect(),
        };
        // A flush that has nothing to send does not show that the lease is live.
        if hold.list_sinces() == previous {
            process.record_call(call);
            return Ok(());
        }
        process.record_operation(call, hold.flush(), |()| Reply::Done).await
    }

    /// Finds a hold that is too high before any since has followed it.
    async fn check_stored_holds(&self) -> Result<()> {
        let (process, held) = (self.process, self.holds.list_sinces());
        let sets = process.client.list_holds(&[]).await?;
        // The lease may still have the set of a cancelled first acquire too.
        let hold = self.holds.get_handle().expect("it has a hold");
        let own_sets = sets
            .iter()
            .filter(|set| (set.lease, set.hold) == (self.holds.get_lease_id(), hold.id()));
        for (id, stored) in own_sets.flat_map(|set| set.sinces.iter()) {
            if let Some((collection, since)) = held.iter().find(|(it, _)| it.id() == *id) {
                assert!(
                    stored <= since,
                    "a trailing hold is above its owner's timestamp: {collection:?}, stored={stored}, since={since}"
                );
                process.simulation.record_coverage("checked trailing holds");
            }
        }
        Ok(())
    }
}
