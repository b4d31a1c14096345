use jovial_types::{CollectionId, Timestamp};
use serde::{Deserialize, Deserializer, Serialize, Serializer};

/// One timestamp for each of several collections, in increasing order of collection.
///
/// It is encoded as differences from the previous entry, about 5 bytes per entry instead of 11.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct CollectionTimes(Vec<(CollectionId, Timestamp)>);

impl CollectionTimes {
    /// Sorts `entries`. Keeps the lowest timestamp of a repeated collection.
    pub fn new(mut entries: Vec<(CollectionId, Timestamp)>) -> Self {
        entries.sort_unstable();
        entries.dedup_by_key(|(collection, _)| *collection);
        Self(entries)
    }

    /// Raises the timestamp of the entry at `index` to at least `timestamp`.
    pub fn raise_timestamp(&mut self, index: usize, timestamp: Timestamp) {
        self.0[index].1 = self.0[index].1.max(timestamp);
    }

    pub fn retain(&mut self, mut should_keep: impl FnMut(CollectionId) -> bool) {
        self.0.retain(|(collection, _)| should_keep(*collection));
    }

    pub fn into_vec(self) -> Vec<(CollectionId, Timestamp)> {
        self.0
    }
}

impl std::ops::Deref for CollectionTimes {
    type Target = [(CollectionId, Timestamp)];

    fn deref(&self) -> &Self::Target {
        &self.0
    }
}

impl FromIterator<(CollectionId, Timestamp)> for CollectionTimes {
    fn from_iter<I: IntoIterator<Item = (CollectionId, Timestamp)>>(entries: I) -> Self {
        Self::new(entries.into_iter().collect())
    }
}

impl Serialize for CollectionTimes {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let mut previous = (0, 0u64);
        serializer.collect_seq(self.0.iter().map(|(collection, timestamp)| {
            let difference =
                (collection.0 - previous.0, timestamp.0.wrapping_sub(previous.1).cast_signed());
            previous = (collection.0, timestamp.0);
            difference
        }))
    }
}

impl<'de> Deserialize<'de> for CollectionTimes {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let mut previous = (0u32, 0u64);
        let differences = Vec::<(u32, i64)>::deserialize(deserializer)?;
        let entries = differences.into_iter().map(|(collection, timestamp)| {
            previous =
                (previous.0.wrapping_add(collection), previous.1.wrapping_add_signed(timestamp));
            (CollectionId(previous.0), Timestamp(previous.1))
        });
        Ok(entries.collect())
    }
}
