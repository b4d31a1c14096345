//! Which tenants a caller may use. The session's own credential serves every tenant, so every name
//! in a request passes through here.

use jovial_client::{Error, ErrorKind, Result, split_collection_name, validate_name};
use jovial_net::{Principal, Role};
use jovial_reconciler::SYSTEM_TENANT;

use crate::idempotency;

/// Starts the message of each refusal by the session itself.
const DENIAL_PREFIX: &str = "the caller";

/// The calls of `monitor`, which show no rows.
const MONITOR_CALLS: &[&str] = &[
    "describe_collection",
    "get_savepoint",
    "list_clusters",
    "list_collections",
    "list_savepoints",
    "list_tenants",
    "list_views",
    "watch_catalog",
    "watch_frontiers",
    "watch_membership",
];
/// The further calls of `reader`: reads, holds, and the leases that own holds.
const READER_CALLS: &[&str] = &[
    "read",
    "split_snapshot",
    "listen",
    "acquire_hold",
    "renew_hold",
    "release_hold",
    "open_lease",
    "renew_lease",
    "close_lease",
    "add_holds",
    "downgrade_holds",
    "set_hold_lags",
    "advance_holds",
    "remove_holds",
];

/// The authenticated other side of a connection.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Caller(pub Principal);

impl Caller {
    /// Returns the tenant whose share of the session's capacities the caller uses, if any.
    pub fn tenant(&self) -> Option<&str> {
        self.0.role.get_tenant()
    }

    /// Refuses the roles that may use nothing, before they take any of the session's capacities.
    pub fn authorize_connection(&self) -> Result<()> {
        self.get_own_tenant().map(drop)
    }

    /// Limits a read-only role to the calls that change nothing.
    pub fn authorize_call(&self, call: &str) -> Result<()> {
        let is_read = self.0.role != Role::Monitor && READER_CALLS.contains(&call);
        match is_read || MONITOR_CALLS.contains(&call) {
            true => Ok(()),
            false => self.authorize_change(call),
        }
    }

    /// Fails if the role is read-only. `subject` names the change.
    pub fn authorize_change(&self, subject: &str) -> Result<()> {
        if self.0.role.is_read_only() { Err(self.deny(subject)) } else { Ok(()) }
    }

    /// Returns the caller's own tenant, or `None` if it may use all.
    fn get_own_tenant(&self) -> Result<Option<&str>> {
        match &self.0.role {
            Role::Local | Role::Operator | Role::Session | Role::Monitor => Ok(None),
            Role::Reader { tenant } => Ok(tenant.as_deref()),
            Role::Tenant { tenant } => Ok(Some(tenant)),
            Role::Store
            | Role::Relay
            | Role::Controller { .. }
            | Role::Worker
            | Role::ClusterWorker { .. } => Err(self.deny("a session")),
        }
    }

    pub fn authorize_tenant(&self, tenant: &str) -> Result<()> {
        if tenant == SYSTEM_TENANT || self.get_own_tenant()?.is_some_and(|own| own != tenant) {
            return Err(self.deny(&format!("tenant {tenant:?} through a session")));
        }
        Ok(())
    }

    pub fn authorize_collection(&self, name: &str) -> Result<()> {
        let (tenant, collection) = split_collection_name(name)?;
        if collection == idempotency::TABLE_NAME {
            return Err(self.deny(&format!("the reserved collection {name:?}")));
        }
        self.authorize_tenant(tenant)
    }

    pub fn authorize_collections(&self, names: &[impl AsRef<str>]) -> Result<()> {
        names.iter().try_for_each(|name| self.authorize_collection(name.as_ref()))
    }

    /// A name without `TENANT/` is for callers of all tenants.
    pub fn authorize_savepoint(&self, name: &str) -> Result<()> {
        match (name.split_once('/'), self.get_own_tenant()?) {
            (Some(_), _) => self.authorize_tenant(split_collection_name(name)?.0),
            (None, None) => Ok(()),
            (None, Some(own)) => {
                Err(self.deny(&format!("a savepoint that is not named {own}/NAME")))
            }
        }
    }

    /// Returns the tenant to list for the request field `tenant`, or `None` for all.
    pub fn authorize_listing<'a>(&'a self, tenant: &'a str) -> Result<Option<&'a str>> {
        if tenant.is_empty() {
            return self.get_own_tenant();
        }
        self.authorize_tenant(tenant).map(|()| Some(tenant))
    }

    /// Compute clusters serve several tenants.
    pub fn authorize_compute_clusters(&self) -> Result<()> {
        self.get_own_tenant()?.map_or(Ok(()), |_| Err(self.deny("the compute clusters' settings")))
    }

    /// A tenant's credential may not drop its tenant, which would also end its quota and its usage.
    pub fn authorize_tenant_drop(&self, tenant: &str) -> Result<()> {
        self.get_own_tenant()?.map_or(Ok(()), |_| Err(self.deny("the drop of a tenant")))?;
        self.authorize_tenant(tenant)
    }

    /// Returns what the roles and the clusters of a tenant's credential start with.
    pub fn get_tenant_prefix(&self) -> Option<String> {
        self.tenant().map(|tenant| format!("tenant/{tenant}/"))
    }

    /// Authorizes a lease or a membership watch, in `cluster` if there is one.
    pub fn authorize_cluster(&self, cluster: Option<&str>) -> Result<()> {
        match cluster.zip(self.get_tenant_prefix()) {
            Some((cluster, prefix)) if !cluster.starts_with(&prefix) => {
                Err(self.deny(&format!("a cluster that does not start with {prefix:?}")))
            }
            _ => Ok(()),
        }
    }

    /// The roles of the product's own processes, such as `controller/c1`, are open to no caller.
    pub fn authorize_election(&self, role: &str) -> Result<()> {
        validate_name("role", role)?;
        match role.split_once('/').map(|(scope, name)| (scope, name.split_once('/'))) {
            Some(("tenant", Some((tenant, _)))) => self.authorize_tenant(tenant),
            Some(("service", _)) if self.get_own_tenant()?.is_none() => Ok(()),
            _ => Err(self.deny(&format!(
                "the role {role:?}: a role is tenant/TENANT/NAME, or service/NAME for a caller of all tenants"
            ))),
        }
    }

    pub fn deny(&self, subject: &str) -> Error {
        Error::new(ErrorKind::Denied, format!("{DENIAL_PREFIX} {} may not use {subject}", self.0))
    }
}

/// A refusal of the session's own credential by the store is no fault of the caller's, and another
/// session can serve it.
pub fn translate_store_denial(error: Error) -> Error {
    if error.kind != ErrorKind::Denied || error.message.starts_with(DENIAL_PREFIX) {
        return error;
    }
    let message = format!("the store refuses the session's credential: {}", error.message);
    Error::new(ErrorKind::Unavailable, message)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn is_authorized(role: &str, name: &str) -> bool {
        let caller = Caller(Principal { name: "test".into(), role: role.parse().unwrap() });
        caller.authorize_collection(name).is_ok()
    }

    #[test]
    fn restrict_tenant_to_own_collections() {
        assert!(is_authorized("tenant:a", "a/orders"));
        assert!(!is_authorized("tenant:a", "ab/orders"));
        assert!(is_authorized("operator", "b/orders"));
    }

    #[test]
    fn deny_reserved_collections_and_service_roles() {
        assert!(!is_authorized("operator", "system/views"));
        assert!(!is_authorized("tenant:system", "system/views"));
        assert!(!is_authorized("tenant:a", "a/_idempotency"));
        for role in ["store", "worker", "controller:c1"] {
            assert!(!is_authorized(role, "a/orders"), "role={role}");
        }
    }
}
