//! Holds that follow one frontier, each at its own lag.

use std::time::Duration;

use jovial_types::limits::MAX_HOLD_LAG;
use jovial_types::{CollectionId, CollectionKind, Error, Result, Timestamp};
use rustc_hash::FxHashMap;

use super::{COALESCING_DELAY, ReadHold};
use crate::{Collection, FrontierWatch};

impl ReadHold {
    /// Makes the hold on each collection *trail*: [`Self::advance`] raises it to the frontier less its
    /// lag, which is rounded up to whole milliseconds. This call moves no hold. Fails with `Invalid`,
    /// and changes nothing, if a collection is not held or a lag is above 30 days.
    pub fn set_lags(&self, lags: &[(Collection, Duration)]) -> Result<()> {
        let state = &mut *self.0.state.lock();
        for (collection, lag) in lags {
            if state.find_hold_mut(collection).is_none() {
                return Err(Error::invalid(format!("a lag needs a hold: collection={collection}")));
            }
            if *lag > MAX_HOLD_LAG {
                return Err(Error::invalid(format!(
                    "the lag of the hold on {collection} is too long: lag={lag:?}, limit={MAX_HOLD_LAG:?}"
                )));
            }
        }
        for (collection, lag) in lags {
            let hold = state.holds.get_mut(&collection.id()).expect("it was checked above");
            let lag_ms = Some(lag.as_nanos().div_ceil(1_000_000) as u32);
            if std::mem::replace(&mut hold.lag_ms, lag_ms) != lag_ms {
                state.declarations.remove(&hold.partition);
            }
        }
        Ok(())
    }

    /// Raises each hold that has a lag to `frontier` less that lag, but never above
    ///
    /// - its entry in `limits`, such as the timestamp of a read in flight, or
    /// - for a source, the last readable time that `watch` has seen. So a hold stays readable on a
    ///   source that stalls or counts offsets, and does not move if `watch` lacks the source.
    ///
    /// Returns the holds that those rules keep back. Between calls no hold moves. The change is sent
    /// like a downgrade, but as one timestamp for each partition, with only the holds that differ.
    pub fn advance(
        &self,
        frontier: Timestamp,
        watch: &FrontierWatch,
        limits: &[(Collection, Timestamp)],
    ) -> Vec<(Collection, Timestamp)> {
        let mut lowest_limits = FxHashMap::<CollectionId, Timestamp>::default();
        for (collection, limit) in limits {
            let lowest = lowest_limits.entry(collection.id()).or_insert(*limit);
            *lowest = (*lowest).min(*limit);
        }
        let (mut state, mut kept_back) = (self.0.state.lock(), Vec::new());
        state.frontier = state.frontier.max(frontier);
        for (id, hold) in state.holds.iter_mut().filter(|(_, hold)| hold.lag_ms.is_some()) {
            let target = hold.subtract_lag(frontier);
            let mut since = lowest_limits.get(id).map_or(target, |limit| target.min(*limit));
            if hold.kind == CollectionKind::Source {
                since = since.min(watch.get_upper(&hold.collection).previous());
            }
            hold.since = hold.since.max(since);
            if hold.since < target {
                kept_back.push((hold.collection.clone(), hold.since));
            }
        }
        self.0.schedule_flush(&mut state, COALESCING_DELAY);
        kept_back
    }
}
