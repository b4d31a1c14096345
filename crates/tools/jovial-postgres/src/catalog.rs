//! The version of what PostgreSQL's catalog says about the publication.
//!
//! The log omits changes of the catalog. So a transaction is submitted only after a query that sees it
//! has returned the version of the snapshot. A transaction is in the log before it is visible, for as
//! long as it waits for a synchronous standby. So one that is changing the catalog may have affected the
//! decoding already, and the query does not vouch for anything until that has ended.

use serde::Deserialize;

use crate::session::{Session, quote_literal};
use crate::{Options, build_refusal};

const VERSION_QUERY: &str = include_str!("catalog_version.sql");

/// Changes with each command that changes the published rows or their text and logs no row, even if a
/// later command reverts it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize, serde::Serialize)]
pub struct CatalogVersion {
    pub tables: i64,
    /// The part that a lock on the tables does not protect.
    pub types: i64,
}

#[derive(Debug, Deserialize)]
pub struct CatalogState {
    pub has_publication: bool,
    pub version: CatalogVersion,
    /// Describes a transaction that is changing the version.
    pending_change: Option<String>,
    /// The query saw the transactions with lower ids, except `running_ids`.
    snapshot_end: u64,
    running_ids: Vec<u64>,
    synchronous_standbys: String,
}

impl CatalogState {
    /// Returns why `version` may not be the one with which `transaction_id` was decoded.
    pub fn find_obstacle(&self, transaction_id: u32) -> Option<String> {
        // The log has only the low 32 bits of an id.
        let is_visible = transaction_id.wrapping_sub(self.snapshot_end as u32).cast_signed() < 0
            && self.running_ids.iter().all(|id| *id as u32 != transaction_id);
        let describe =
            || format!("transaction {transaction_id} is in the log, and not yet visible");
        self.pending_change.clone().or_else(|| (!is_visible).then(describe))
    }
}

/// Lets `session` call [`read_state`].
pub async fn prepare_query(session: &mut Session) -> anyhow::Result<()> {
    // Planning takes longer than running the query.
    let query = format!(
        "SET plan_cache_mode = force_generic_plan; PREPARE catalog_state (name) AS {VERSION_QUERY}"
    );
    session.run_query(&query).await.map(drop)
}

pub async fn read_state(session: &mut Session, options: &Options) -> anyhow::Result<CatalogState> {
    let query = format!("EXECUTE catalog_state ({})", quote_literal(&options.publication));
    let state: CatalogState = session.query_json(&query).await?;
    if state.synchronous_standbys.contains('*') {
        return Err(build_refusal(format!(
            "PostgreSQL could choose the replicator as a synchronous standby, and each would wait for the other; name the standbys: synchronous_standby_names={:?}",
            state.synchronous_standbys
        )));
    }
    Ok(state)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn compare_transaction_ids_across_wraparound() {
        let state = CatalogState {
            has_publication: true,
            version: CatalogVersion { tables: 0, types: 0 },
            pending_change: None,
            snapshot_end: (1 << 32) + 10,
            running_ids: vec![(1 << 32) - 2, (1 << 32) + 5],
            synchronous_standbys: String::new(),
        };
        let ids = [u32::MAX - 1, u32::MAX, 5, 9, 10, 11];
        let expected = [false, true, false, true, false, false];
        assert_eq!(ids.map(|id| state.find_obstacle(id).is_none()), expected);
    }
}
