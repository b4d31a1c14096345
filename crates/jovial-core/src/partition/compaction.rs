//! Advances sinces, and removes dropped collections that nothing holds.

use jovial_types::CollectionKind;

use super::{Effect, Partition};
use crate::storage::StorageCommand;

impl Partition {
    /// Raises each since to the lowest of its holds, its retention window and its last readable time.
    pub(super) fn advance_sinces(&mut self, effects: &mut Vec<Effect>) {
        let mut lowest_holds: Vec<_> = self.collections.keys().map(|id| (*id, None)).collect();
        self.holds.fill_lowest(&mut lowest_holds);
        let held_tables = self.list_held_tables(|_| false);
        let (mut consolidations, mut unheld_dropped) = (Vec::new(), Vec::new());
        for ((id, state), (_, lowest_hold)) in self.collections.iter_mut().zip(lowest_holds) {
            if state.export.is_some() {
                continue;
            }
            if state.is_dropped() && lowest_hold.is_none() {
                unheld_dropped.push(*id);
            }
            let upper = match state.kind {
                CollectionKind::Source => state.source_upper,
                CollectionKind::Table => held_tables.get(id).copied().unwrap_or(self.closed.next()),
            };
            let retained_from = upper.previous().min(self.closed) - state.retention;
            let since =
                lowest_hold.map_or(retained_from, |(_, held_at)| held_at.min(retained_from));
            if since > state.since {
                state.since = since;
                state.gaps.retain(|(_, end)| *end > since);
                if state.has_unconsolidated_updates {
                    state.has_unconsolidated_updates = since < state.last_write;
                    consolidations.push((*id, since));
                }
            }
        }
        if !consolidations.is_empty() {
            effects.push(Effect::Storage(StorageCommand::AdvanceSinces(consolidations)));
        }
        for id in unheld_dropped {
            if !self.has_undecided_on(id) {
                self.remove_collection(id, effects);
                effects.push(Effect::Removed(id));
            }
        }
        effects.push(Effect::SincesAdvanced);
    }
}
