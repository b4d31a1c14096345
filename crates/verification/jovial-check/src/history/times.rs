use serde::{Deserialize, Deserializer, Serialize, Serializer};

/// (collection, timestamp) pairs, in any order. Each is encoded as its difference from the previous
/// one, which takes about 5 bytes when the collections ascend.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct CollectionTimes(pub Vec<(u32, u64)>);

impl FromIterator<(u32, u64)> for CollectionTimes {
    fn from_iter<I: IntoIterator<Item = (u32, u64)>>(entries: I) -> Self {
        Self(entries.into_iter().collect())
    }
}

impl Serialize for CollectionTimes {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let mut last = (0, 0);
        serializer.collect_seq(self.0.iter().map(|&entry| {
            let (collection, timestamp) = std::mem::replace(&mut last, entry);
            (entry.0.wrapping_sub(collection) as i32, entry.1.wrapping_sub(timestamp) as i64)
        }))
    }
}

impl<'de> Deserialize<'de> for CollectionTimes {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let steps = Vec::<(i32, i64)>::deserialize(deserializer)?;
        let entries = steps.into_iter().scan((0u32, 0u64), |last, step| {
            *last = (last.0.wrapping_add_signed(step.0), last.1.wrapping_add_signed(step.1));
            Some(*last)
        });
        Ok(entries.collect())
    }
}
