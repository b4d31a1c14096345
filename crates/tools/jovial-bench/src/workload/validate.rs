//! Checks the values of a workload, so that no generator can panic or loop on them.

use std::ops::RangeInclusive;

use anyhow::{Result, ensure};
use jovial_types::limits::{MAX_ROW_BYTES, MAX_TRANSACTION_COLLECTIONS};

use super::{Action, Direction, Fault, FaultRole, Selection, Workload};
use crate::generator::KEY_BYTES;

type Limits = RangeInclusive<f64>;

const FRACTION: Limits = 0.0..=1.0;
const SKEW: Limits = 0.0..=20.0;
const RATE: Limits = 0.0..=1e8;
const SECONDS: Limits = 0.0..=1e6;
const POSITIVE_SECONDS: Limits = 0.01..=1e6;
const POSITIVE: Limits = 1.0..=u32::MAX as f64;
const PROCESS_COUNT: Limits = 0.0..=100_000.0;
const COLLECTION_COUNT: Limits = 0.0..=1e7;
const ROW_COUNT: Limits = 1.0..=1e6;
const TABLE_COUNT: Limits = 1.0..=MAX_TRANSACTION_COLLECTIONS as f64;
const VALUE_BYTES: Limits = 0.0..=(MAX_ROW_BYTES - KEY_BYTES) as f64;

fn check_range(key: &str, value: impl Into<f64>, limits: &Limits) -> Result<()> {
    let (value, min, max) = (value.into(), limits.start(), limits.end());
    ensure!(limits.contains(&value), "{key}={value} is out of range: min={min}, max={max}");
    Ok(())
}

/// Checks fields of `$table`, whose keys start with `$prefix`. `[field]` is a pair.
macro_rules! check_fields {
    ($table:expr, $prefix:expr; $($($field:ident).+ in $limits:expr,)* $([$($pair:ident).+] in $pair_limits:expr,)*) => {
        $(check_range(&format!("{}{}", $prefix, stringify!($($field).+)), $table.$($field).+, &$limits)?;)*
        $(for value in [$table.$($pair).+.0, $table.$($pair).+.1] {
            check_range(&format!("{}{}", $prefix, stringify!($($pair).+)), value, &$pair_limits)?;
        })*
    };
}

impl Workload {
    /// Returns an error that names the first key with an unusable value.
    pub fn validate(&self) -> Result<()> {
        self.validate_ranges()?;
        self.validate_topology()?;
        for (index, burst) in self.bursts.iter().enumerate() {
            check_fields!(burst, format!("bursts.{index}.");
                at_secs in SECONDS,
                duration_secs in SECONDS,
                rate_multiplier in 0.0..=1e4,
                hot_tenant_table_writes_per_sec in RATE,
            );
        }
        for (index, fault) in self.faults.iter().enumerate() {
            self.validate_fault(fault, &format!("faults.{index}."))?;
        }
        if let Some(random_faults) = &self.random_faults {
            check_fields!(random_faults, "random_faults."; [gap_ms] in POSITIVE,);
            ensure!(
                !random_faults.list_combinations().is_empty(),
                "no action in random_faults.actions applies to a role in random_faults.roles"
            );
        }
        Ok(())
    }

    fn validate_ranges(&self) -> Result<()> {
        check_fields!(self, "";
            warmup_secs in SECONDS,
            duration_secs in POSITIVE_SECONDS,
            timeout_secs in 0.01..=3600.0,
            topology.store_nodes in 1.0..=1000.0,
            topology.sessions in PROCESS_COUNT,
            topology.controllers in PROCESS_COUNT,
            topology.relays in 0.0..=1000.0,
            topology.workers in PROCESS_COUNT,
            network.round_trip_ms in 0.0..=10_000.0,
            network.zone_count in 0.0..=1000.0,
            collections.tenants in 1.0..=1e6,
            collections.tables in COLLECTION_COUNT,
            collections.sources in COLLECTION_COUNT,
            collections.tenant_size_skew in SKEW,
            transactions.table_writes_per_sec in RATE,
            transactions.tenant_skew in SKEW,
            transactions.table_skew in SKEW,
            transactions.cross_tenant_fraction in FRACTION,
            transactions.retraction_fraction in FRACTION,
            transactions.read_write_fraction in FRACTION,
            transactions.keys_per_table in POSITIVE,
            sources.append_interval_ms in POSITIVE,
            sources.nonempty_fraction in FRACTION,
            holds.collection_fraction in FRACTION,
            holds.explicit_fraction in FRACTION,
            holds.downgrade_interval_ms in POSITIVE,
            reads.per_sec in RATE,
            reads.historical_fraction in FRACTION,
            reads.keys_per_range in POSITIVE,
            reads.key_skew in SKEW,
            reads.full_scan_fraction in FRACTION,
            churn.worker_exits_per_sec in 0.0..=1000.0,
            churn.worker_crash_fraction in FRACTION,
            large_table.read_fraction in FRACTION,
            [transactions.tables_per_transaction] in TABLE_COUNT,
            [transactions.rows_per_write] in ROW_COUNT,
            [transactions.row_bytes] in VALUE_BYTES,
            [sources.rows_per_append] in 0.0..=*ROW_COUNT.end(),
            [reads.tables_per_read] in TABLE_COUNT,
            [large_table.row_bytes] in VALUE_BYTES,
        );
        Ok(())
    }

    fn validate_topology(&self) -> Result<()> {
        let (tenants, tables) = (self.collections.tenants, self.collections.tables);
        ensure!(
            tables >= 2 * tenants,
            "every tenant needs at least 2 tables: collections.tables={tables}, \
             collections.tenants={tenants}"
        );
        ensure!(
            self.network.round_trip_ms == 0.0 || self.topology.relays == 0,
            "network.round_trip_ms needs topology.relays=0, because delayed links bypass relays"
        );
        ensure!(
            self.operator.membership_interval_ms == 0 || self.topology.store_nodes > 3,
            "operator.membership_interval_ms needs at least 4 nodes: topology.store_nodes={}",
            self.topology.store_nodes
        );
        let needs_session = self.transactions.table_writes_per_sec > 0.0
            || self.reads.per_sec > 0.0
            || self.collections.preload_rows_per_table > 0
            || self.large_table.rows > 0;
        ensure!(
            self.topology.sessions > 0 || !needs_session,
            "topology.sessions=0, but the workload has transactions, reads or preloaded rows"
        );
        ensure!(
            self.large_table.rows > 0
                || (self.large_table.read_fraction == 0.0 && !self.large_table.scan),
            "large_table.rows=0, but large_table.read_fraction or large_table.scan is set"
        );
        Ok(())
    }

    fn validate_fault(&self, fault: &Fault, prefix: &str) -> Result<()> {
        let is_store = fault.role == FaultRole::Store;
        let client_count =
            fault.role.get_client_roles().iter().map(|r| self.topology.get_count(*r));
        let process_count = match fault.role {
            FaultRole::Store => self.topology.store_nodes,
            FaultRole::Relay => self.topology.relays,
            _ => client_count.sum(),
        };
        check_fields!(fault, prefix;
            at_secs in SECONDS,
            duration_secs in SECONDS,
            count in 0.0..=process_count.into(),
        );
        if let Some(period) = fault.repeat_every_secs {
            check_range(&format!("{prefix}repeat_every_secs"), period, &(0.1..=*SECONDS.end()))?;
        }
        ensure!(
            is_store || !fault.action.is_disk_action(),
            "{prefix}action is a disk action, which needs role=\"store\""
        );
        ensure!(
            fault.role.supports(fault.action),
            "{prefix}action must be \"kill\" or \"pause\" for role=\"relay\""
        );
        ensure!(
            is_store || fault.select != Selection::AuthorityLeader,
            "{prefix}select=\"authority_leader\" needs role=\"store\""
        );
        ensure!(
            fault.action == Action::Partition || fault.direction == Direction::Both,
            "{prefix}direction needs action=\"partition\""
        );
        Ok(())
    }
}
