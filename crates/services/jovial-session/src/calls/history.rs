//! History versions by the name of their collection.

use std::collections::BTreeMap;

use jovial_client::Collection;

pub type HistoryVersions = BTreeMap<String, u64>;

/// Gives each of `collections` the version that its name has in `versions`.
pub fn apply_history_versions(
    mut collections: Vec<Collection>,
    versions: &HistoryVersions,
) -> Vec<Collection> {
    for collection in &mut collections {
        if let Some(version) = versions.get(collection.name()) {
            *collection = collection.with_history_version(Some(*version));
        }
    }
    collections
}

/// If a rename has reused the name of a dropped one of `collections`, the name has that one's version.
pub fn list_history_versions(collections: &[Collection]) -> HistoryVersions {
    let mut collections = Vec::from_iter(collections);
    collections.sort_by_key(|it| std::cmp::Reverse(it.get_name_version()));
    let versions = collections.iter().filter_map(|it| Some((it.name(), it.history_version()?)));
    versions.map(|(name, version)| (name.to_owned(), version)).collect()
}
