//! Holds on the inputs of a cluster's views.
//!
//! A view resumes from its inputs at `upper - 1`, or at its creation, so each input is held at the
//! lowest such timestamp among the views that read it. A view with a dropped input or output cannot
//! resume, and holds nothing. An error about one collection does not delay the holds on the others.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use futures::future::join_all;
use jovial_client::{
    Collection, CollectionId, ErrorKind, FrontierOptions, FrontierWatch, HoldMode, Lease, ReadHold,
    Result, Timestamp,
};
use tokio::time::Instant;

use crate::ViewDefinition;
use crate::catalog::{ignore_not_found, select_live_ids};
use crate::definition::DefinitionId;

pub(super) const DOWNGRADE_INTERVAL: Duration = Duration::from_secs(1);

/// How often the controller looks for dropped collections, with one request for all its views.
const DROP_CHECK_INTERVAL: Duration = Duration::from_secs(5);

/// Bounds the delay that an unavailable partition adds to one round of downgrades.
const CALL_TIMEOUT: Duration = Duration::from_secs(2);

struct HeldView {
    output: Collection,
    inputs: Vec<Collection>,
    upper: Timestamp,
    created_at: Timestamp,
    discovered_at: Instant,
}

pub(super) struct InputHolds {
    lease: Lease,
    frontiers: FrontierWatch,
    /// `None` for a definition that has a dropped collection.
    views: BTreeMap<DefinitionId, Option<HeldView>>,
    hold: Option<ReadHold>,
    /// The timestamps that `hold` was last asked for. The store may have granted higher ones.
    requested_sinces: BTreeMap<Collection, Timestamp>,
    dropped_outputs: BTreeSet<CollectionId>,
    drops_checked_at: Instant,
}

impl InputHolds {
    pub fn new(lease: &Lease) -> Self {
        let frontiers = lease.client().watch_frontiers(&[], FrontierOptions::default());
        let lease = lease.with_timeout(CALL_TIMEOUT);
        Self {
            lease,
            frontiers,
            views: BTreeMap::new(),
            hold: None,
            requested_sinces: BTreeMap::new(),
            dropped_outputs: BTreeSet::new(),
            drops_checked_at: Instant::now(),
        }
    }

    /// Acquires, downgrades and releases holds for `definitions`. Fails only with `denied` or
    /// `fenced`. The next call repeats whatever else failed.
    pub async fn reconcile(&mut self, definitions: &[ViewDefinition]) -> Result<()> {
        self.track_views(definitions).await?;
        if self.drops_checked_at.elapsed() > DROP_CHECK_INTERVAL {
            self.drops_checked_at = Instant::now();
            tolerate_failure(self.release_stopped_views(definitions).await)?;
        }
        let mut sinces = BTreeMap::<Collection, Timestamp>::new();
        for view in self.views.values_mut().flatten() {
            view.upper = view.upper.max(self.frontiers.get_upper(&view.output));
            for input in &view.inputs {
                let since = sinces.entry(input.clone()).or_insert(Timestamp::MAX);
                *since = view.upper.previous().max(view.created_at).min(*since);
            }
        }
        tolerate_failure(self.update_hold(sinces).await).map(|_| ())
    }

    /// Returns the outputs that have a definition, and were dropped before the latest check.
    pub fn dropped_outputs(&self) -> &BTreeSet<CollectionId> {
        &self.dropped_outputs
    }

    /// Returns how far the slowest view is behind. An upper of 0 counts from the view's discovery.
    pub fn get_view_lag(&self) -> Duration {
        let present = self.lease.client().estimate_timestamp();
        let lags = self.views.values().flatten().map(|view| match view.upper {
            Timestamp::MIN => view.discovered_at.elapsed(),
            upper => present.duration_since(upper),
        });
        lags.max().unwrap_or_default()
    }

    async fn track_views(&mut self, definitions: &[ViewDefinition]) -> Result<()> {
        let ids: BTreeSet<_> = definitions.iter().map(ViewDefinition::get_id).collect();
        let removed = self.views.extract_if(.., |id, _| !ids.contains(id));
        let removed = removed.filter_map(|(_, view)| Some(view?.output)).collect();
        self.unwatch_outputs(removed);

        let client = self.lease.client();
        let added = definitions.iter().filter(|view| !self.views.contains_key(&view.get_id()));
        let resolved = join_all(added.map(|view| async move {
            (view, ignore_not_found(view.resolve_collections(client).await))
        }));
        let mut added = Vec::new();
        for (definition, result) in resolved.await {
            let Some(collections) = tolerate_failure(result)? else { continue };
            let view = collections.map(|(output, inputs)| {
                added.push(output.clone());
                let (created_at, discovered_at) = (definition.created_at, Instant::now());
                HeldView { output, inputs, upper: Timestamp::MIN, created_at, discovered_at }
            });
            self.views.insert(definition.get_id(), view);
        }
        if !added.is_empty() {
            self.frontiers.add_collections(&added);
        }
        Ok(())
    }

    /// Keeps watching those of `outputs` that have another definition.
    fn unwatch_outputs(&mut self, mut outputs: Vec<Collection>) {
        outputs.retain(|output| {
            let mut others = self.views.range((output.id(), 0)..=(output.id(), u64::MAX));
            others.all(|(_, view)| view.is_none())
        });
        if !outputs.is_empty() {
            self.frontiers.remove_collections(&outputs);
        }
    }

    /// Stops tracking the views that have a dropped input or output.
    async fn release_stopped_views(&mut self, definitions: &[ViewDefinition]) -> Result<()> {
        let ids = definitions.iter().flat_map(ViewDefinition::iter_collections).map(|it| it.id);
        let live_ids =
            select_live_ids(self.lease.client(), Vec::from_iter(ids).into_iter()).await?;
        let outputs = definitions.iter().map(|view| view.output.id);
        self.dropped_outputs = outputs.filter(|output| !live_ids.contains(output)).collect();
        for definition in definitions {
            if definition.iter_collections().any(|it| !live_ids.contains(&it.id))
                && let Some(view) = self.views.get_mut(&definition.get_id()).and_then(Option::take)
            {
                let name = view.output.name();
                tracing::warn!(view = name, "releasing a view that has a dropped collection");
                self.unwatch_outputs(vec![view.output]);
            }
        }
        Ok(())
    }

    async fn update_hold(&mut self, sinces: BTreeMap<Collection, Timestamp>) -> Result<()> {
        let hold = match &mut self.hold {
            Some(hold) => hold,
            None => self.hold.insert(self.lease.acquire_holds(&[], HoldMode::Skippable).await?),
        };
        let is_lowered = |(input, since): &(Collection, Timestamp)| {
            self.requested_sinces.get(input).is_some_and(|requested| since < requested)
        };
        let lowered: Vec<_> = sinces.clone().into_iter().filter(is_lowered).collect();
        // A hold cannot be lowered, so it is acquired again below, while another set covers it.
        let mut covering_hold = None;
        if !lowered.is_empty() {
            let result = self.lease.acquire_holds(&lowered, HoldMode::Skippable).await;
            covering_hold = tolerate_failure(result)?;
        }
        let mut requested_sinces = sinces.clone();
        if covering_hold.is_some() {
            let inputs: Vec<_> = lowered.into_iter().map(|(input, _)| input).collect();
            tolerate_failure(hold.remove(&inputs).await)?;
        } else {
            for (input, _) in lowered {
                requested_sinces.insert(input.clone(), self.requested_sinces[&input]);
            }
        }
        self.requested_sinces = requested_sinces;
        hold.downgrade_each(|input| sinces.get(input).copied().unwrap_or_default());
        let held = hold.list_sinces().into_iter().map(|(input, _)| input);
        let unused: Vec<_> = held.filter(|input| !sinces.contains_key(input)).collect();
        let missing = sinces.into_iter().filter(|(input, _)| hold.get_since(input).is_none());
        let missing: Vec<_> = missing.collect();
        // A batch is all or none, so after a failure each input is acquired by itself.
        if !missing.is_empty() && hold.add(&missing, HoldMode::Skippable).await.is_err() {
            let calls = missing.chunks(1).map(|entry| hold.add(entry, HoldMode::Skippable));
            for result in join_all(calls).await {
                tolerate_failure(result)?;
            }
        }
        if unused.is_empty() { Ok(()) } else { hold.remove(&unused).await }
    }
}

fn tolerate_failure<T>(result: Result<T>) -> Result<Option<T>> {
    match result {
        Err(error) if !matches!(error.kind, ErrorKind::Denied | ErrorKind::Fenced) => {
            tracing::warn!(%error, "retrying to hold the inputs of a view");
            Ok(None)
        }
        result => result.map(Some),
    }
}
