//! What each role may do. Anything not allowed here is denied.

use jovial_proto::admin::AdminRequest;
use jovial_proto::control::{
    AuthorityRequest, CatalogMutation, CatalogRequest, ControlRequest, ControlResponse, Owner,
    OwnerKind,
};
use jovial_proto::data::{DataRequest, Mutation};
use jovial_proto::{Principal, Refusal, Rejection, Role};
use jovial_types::limits::MAX_NAME_BYTES;
use jovial_types::{ClusterVersion, CollectionId, CollectionKind, Error, ErrorKind};

use super::access_set::AccessSet;
use super::tenants::TenantIndex;
use crate::partition::KEY_TABLE_SUFFIX;

/// The tenant of the tables that sessions, controllers and workers coordinate through.
pub(crate) const SYSTEM_TENANT: &str = "system";
const VIEWS_TABLE: &str = "views";
/// Lists the views that may have rows of another tenant.
pub(super) const COPIES_TABLE: &str = "copies";
/// Has the numbers of replicas.
const CLUSTERS_TABLE: &str = "clusters";
/// Has the ages by which sessions expire idempotency keys.
const IDEMPOTENCY_TABLE: &str = "idempotency";
/// Followed by the name of a compute cluster.
pub(super) const ASSIGNMENTS_TABLE_PREFIX: &str = "assignments.";
/// Also followed by the name of a compute cluster. Workers record the states of their views there.
pub(super) const REPLICAS_TABLE_PREFIX: &str = "replicas.";

type Verdict = Result<(), Rejection>;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Access {
    /// Resolve, describe, list or watch the frontiers.
    Inspect,
    /// Read or hold.
    Read,
    /// Reserve keys or commit a precondition, which makes writers wait.
    Lock,
    /// Commit, append or set metadata.
    Write,
    Create,
    /// Reveal a hidden collection.
    Publish,
    /// Drop or change the retention.
    Alter,
}

pub fn deny(principal: &Principal, action: &str) -> Rejection {
    Rejection::Failed(Error::new(ErrorKind::Denied, format!("{principal} may not {action}")))
}

fn require(
    is_allowed: bool,
    principal: &Principal,
    describe_action: impl FnOnce() -> String,
) -> Verdict {
    if is_allowed { Ok(()) } else { Err(deny(principal, &describe_action())) }
}

fn is_unrestricted(role: &Role) -> bool {
    matches!(role, Role::Local | Role::Operator | Role::Store)
}

fn can_inspect_all(role: &Role) -> bool {
    role.get_tenant().is_none() && *role != Role::Relay
}

fn can_monitor(role: &Role) -> bool {
    is_unrestricted(role) || *role == Role::Monitor
}

/// Returns whether `role` is limited to `tenant`, which is not that of the services' tables.
fn is_own_tenant(role: &Role, tenant: Option<&str>) -> bool {
    role.get_tenant().is_some_and(|own| tenant == Some(own) && own != SYSTEM_TENANT)
}

/// Bounds the length of a caller's text in a message.
fn quote(text: &str) -> String {
    format!("{:?}", &text[..text.floor_char_boundary(2 * MAX_NAME_BYTES + 1)])
}

/// Returns whether `role` has `access` to the collection named `TENANT/NAME`.
fn is_allowed(role: &Role, access: Access, name: &str, kind: CollectionKind) -> bool {
    let (owner, name) = name.split_once('/').unwrap_or((name, ""));
    let is_system = owner == SYSTEM_TENANT;
    let is_read = matches!(access, Access::Inspect | Access::Read);
    match role {
        Role::Local | Role::Operator | Role::Store => true,
        // Sessions, backups and restores act on these records with their own rights.
        Role::Tenant { .. } if name == &KEY_TABLE_SUFFIX[1..] && !is_read => false,
        Role::Tenant { .. } => is_own_tenant(role, Some(owner)),
        Role::Reader { tenant } => {
            is_read && (tenant.is_none() || is_own_tenant(role, Some(owner)))
        }
        // The states of the views are rows of the system tables.
        Role::Monitor => access == Access::Inspect || (is_read && is_system),
        Role::Relay => false,
        _ if is_read => true,
        Role::Session => {
            !is_system
                || ([VIEWS_TABLE, COPIES_TABLE, CLUSTERS_TABLE, IDEMPOTENCY_TABLE].contains(&name)
                    && access != Access::Alter)
        }
        Role::Controller { cluster } => {
            let is_own = [ASSIGNMENTS_TABLE_PREFIX, REPLICAS_TABLE_PREFIX]
                .iter()
                .any(|prefix| name.strip_prefix(prefix) == Some(cluster));
            is_system && (is_own || (name == VIEWS_TABLE && access == Access::Create))
        }
        // A worker records a view's failure on the precondition that its assignment is unchanged.
        Role::Worker | Role::ClusterWorker { .. } if is_system => {
            let is_own = |prefix| match (name.strip_prefix(prefix), role) {
                (suffix, Role::ClusterWorker { cluster }) => suffix == Some(cluster),
                (suffix, _) => suffix.is_some(),
            };
            match access {
                Access::Write => is_own(REPLICAS_TABLE_PREFIX),
                Access::Lock => is_own(REPLICAS_TABLE_PREFIX) || is_own(ASSIGNMENTS_TABLE_PREFIX),
                _ => false,
            }
        }
        Role::Worker | Role::ClusterWorker { .. } => {
            access == Access::Write && kind == CollectionKind::Source
        }
    }
}

impl Access {
    fn get_verb(self) -> &'static str {
        match self {
            Self::Inspect | Self::Read => "read",
            Self::Lock => "lock or commit a precondition on",
            Self::Write => "write",
            Self::Create => "create",
            Self::Publish => "publish",
            Self::Alter => "drop or alter",
        }
    }
}

fn authorize_name(
    principal: &Principal,
    access: Access,
    name: &str,
    kind: CollectionKind,
) -> Verdict {
    require(is_allowed(&principal.role, access, name, kind), principal, || {
        format!("{} {}", access.get_verb(), quote(name))
    })
}

/// Returns whether the `access` of `role` depends on a collection's catalog entry.
pub(super) fn needs_entry(role: &Role, access: Access) -> bool {
    match access {
        Access::Inspect => !can_inspect_all(role),
        Access::Read => !can_inspect_all(role) || *role == Role::Monitor,
        _ => !is_unrestricted(role),
    }
}

/// Allows a removed `collection`, which the caller must then mask: see [`super::masking`].
pub fn authorize_collection(
    principal: &Principal,
    access: Access,
    collection: CollectionId,
    tenants: &TenantIndex,
) -> Verdict {
    let role = &principal.role;
    if !needs_entry(role, access) {
        return Ok(());
    }
    // The catalog may lack a live collection, or have an uncommitted creation with the same id.
    if tenants.is_recovering() {
        let reason = format!(
            "the recovered catalog cannot authorize access to collection {collection} until every \
             partition has reported"
        );
        return Err(Rejection::NotReady { reason });
    }
    match tenants.get_collection(collection) {
        // A tenant's client must not learn another tenant's names from the message.
        Some(entry) if !can_inspect_all(role) => {
            require(is_allowed(role, access, &entry.name, entry.kind), principal, || {
                format!("{} collection {collection}", access.get_verb())
            })
        }
        Some(entry) => match (role, entry.cluster.as_deref()) {
            (Role::ClusterWorker { cluster }, Some(owner)) if owner != cluster => {
                let action = format!("write {}, a view of cluster {owner:?}", quote(&entry.name));
                Err(deny(principal, &action))
            }
            // Until the finalization, a view of release 0.5.0 has no cluster.
            (Role::ClusterWorker { .. }, None)
                if entry.kind == CollectionKind::Source
                    && tenants.cluster_version() >= ClusterVersion::V7 =>
            {
                let action =
                    format!("write {}, which is no view of its cluster", quote(&entry.name));
                Err(deny(principal, &action))
            }
            _ => authorize_name(principal, access, &entry.name, entry.kind),
        },
        None if tenants.is_removed(collection) => Ok(()),
        None => Err(Rejection::NotReady {
            reason: format!("the node does not know collection {collection} yet"),
        }),
    }
}

fn authorize_names(principal: &Principal, names: &[String]) -> Verdict {
    names.iter().try_for_each(|name| {
        authorize_name(principal, Access::Inspect, name, CollectionKind::Table)
    })
}

/// Returns whether `request` leaves the rows and the write handle of a view alone, or `role` maintains those.
fn can_write_views(role: &Role, request: &DataRequest) -> bool {
    let DataRequest::Mutate { mutation, .. } = request else { return true };
    match mutation {
        _ if matches!(role, Role::Worker | Role::ClusterWorker { .. }) => true,
        // A session supersedes the handle to cancel a replacement.
        Mutation::OpenWriters(_) => *role == Role::Session,
        Mutation::ShareWriter { .. }
        | Mutation::Append(_)
        | Mutation::AdvanceSources(_)
        | Mutation::StageUpdates { .. } => false,
        _ => true,
    }
}

pub fn authorize_data(
    principal: &Principal,
    access_set: &AccessSet<'_>,
    tenants: &TenantIndex,
) -> Verdict {
    // No signature of its lease tokens would be checked.
    if let DataRequest::MutateEach { .. } = access_set.0 {
        return require(false, principal, || "merge mutations, which only a gateway does".into());
    }
    if is_unrestricted(&principal.role) {
        return Ok(());
    }
    if let DataRequest::ResolveNames(names) = access_set.0 {
        return authorize_names(principal, names);
    }
    if let DataRequest::Mutate { mutation: Mutation::DeferDeletions { .. }, .. } = access_set.0 {
        return require(false, principal, || "defer the deletion of collections".into());
    }
    if let DataRequest::Mutate { mutation, .. } = access_set.0
        && let Mutation::AcquireHolds { hold, .. } | Mutation::AcquireSkippableHolds { hold, .. } =
            mutation
        && *hold >= jovial_proto::data::FIRST_BACKUP_HOLD
    {
        return require(false, principal, || "take the holds of an operator's backup".into());
    }
    if let DataRequest::Mutate { mutation: Mutation::RestoreMetadata { .. }, .. } = access_set.0 {
        return require(false, principal, || "restore metadata".into());
    }
    if let DataRequest::Mutate { mutation: Mutation::RestoreLoss { .. }, .. } = access_set.0 {
        return require(false, principal, || "restore a loss".into());
    }
    // Even one that names no collection is logged.
    if let DataRequest::Commit { .. } | DataRequest::Reserve { .. } = access_set.0 {
        require(!principal.role.is_read_only(), principal, || "write or lock".into())?;
    }
    if let DataRequest::ListHolds { collections, .. } = access_set.0 {
        let is_allowed = can_inspect_all(&principal.role) || !collections.is_empty();
        require(is_allowed, principal, || "list the holds of all tenants".into())?;
    }
    // Any other request has no recorded outcome, and its partition would refuse it as a whole.
    let is_maskable = matches!(
        access_set.0,
        DataRequest::Commit { .. } | DataRequest::Mutate { .. } | DataRequest::Describe { .. }
    );
    access_set.try_visit(|touch| {
        let collection = touch.collection;
        authorize_collection(principal, touch.access, collection, tenants)?;
        if !can_write_views(&principal.role, access_set.0) {
            let is_view = tenants.get_collection(collection).is_some_and(|it| it.cluster.is_some());
            require(!is_view, principal, || {
                format!("write collection {collection}, a view that only its workers write")
            })?;
        }
        if !is_maskable
            && needs_entry(&principal.role, touch.access)
            && tenants.is_removed(collection)
        {
            return Err(Rejection::Refused(Refusal::Moved { collection }));
        }
        Ok(())
    })
}

pub fn authorize_admin(principal: &Principal, request: &AdminRequest) -> Verdict {
    let role = &principal.role;
    let is_allowed = match request {
        AdminRequest::Ping => true,
        AdminRequest::ListActivity(query) => {
            let is_allowed = can_monitor(role) || is_own_tenant(role, query.tenant.as_deref());
            return require(is_allowed, principal, || "see the activity of other tenants".into());
        }
        AdminRequest::GetNodeStatus | AdminRequest::GetInstanceId | AdminRequest::ListProcesses => {
            can_monitor(role)
        }
        _ => is_unrestricted(role),
    };
    require(is_allowed, principal, || "administer a node".into())
}

pub fn authorize_control(
    principal: &Principal,
    request: &ControlRequest,
    tenants: &TenantIndex,
) -> Verdict {
    match request {
        _ if is_unrestricted(&principal.role) => Ok(()),
        ControlRequest::GetTopology => Ok(()),
        ControlRequest::Authority(request) => authorize_authority(principal, request),
        ControlRequest::Catalog(request) => authorize_catalog(principal, request, tenants),
    }
}

/// The authority itself checks that a lease belongs to the principal that uses it.
fn authorize_authority(principal: &Principal, request: &AuthorityRequest) -> Verdict {
    let role = &principal.role;
    match request {
        AuthorityRequest::OpenLease { owner, .. } => {
            require(can_register_as(role, owner), principal, || {
                let cluster = owner
                    .cluster
                    .as_deref()
                    .map(|cluster| format!(" of cluster {}", quote(cluster)));
                format!("register as a {:?}{}", owner.kind, cluster.unwrap_or_default())
                    .to_lowercase()
            })
        }
        AuthorityRequest::Campaign { role: name, .. } => {
            require(owns_election(role, name), principal, || {
                format!("campaign for {}", quote(name))
            })
        }
        AuthorityRequest::WatchMembership { filter, .. }
        | AuthorityRequest::ListMembership { filter, .. } => {
            let is_own = filter.members.is_none()
                && filter.role_prefix.iter().all(|prefix| owns_election(role, prefix));
            require(can_inspect_all(role) || is_own, principal, || {
                "watch other tenants' processes".into()
            })
        }
        AuthorityRequest::RenewLease { .. }
        | AuthorityRequest::CloseLease { .. }
        | AuthorityRequest::Resign { .. } => Ok(()),
        AuthorityRequest::ListLeases { .. } => {
            require(can_inspect_all(role), principal, || "list leases".into())
        }
        AuthorityRequest::ListEvents { .. } if can_monitor(role) => Ok(()),
        _ => Err(deny(principal, "administer leases")),
    }
}

fn can_register_as(role: &Role, owner: &Owner) -> bool {
    match (owner.kind, role) {
        (OwnerKind::Controller, Role::Controller { cluster })
        | (OwnerKind::Worker, Role::ClusterWorker { cluster }) => {
            owner.cluster.as_ref() == Some(cluster)
        }
        (OwnerKind::Worker, Role::Worker) | (OwnerKind::Session, Role::Session) => true,
        // A session keeps the leases of its callers, and authorizes their clusters and roles.
        (OwnerKind::Client, Role::Session) => true,
        (kind, _) => kind == OwnerKind::Client && owner.cluster.is_none(),
    }
}

/// Returns whether the election `name` is in the namespace of `role`.
fn owns_election(role: &Role, name: &str) -> bool {
    match (role, name.split_once('/')) {
        (Role::Controller { cluster }, Some(("controller", rest))) => rest == cluster,
        (Role::Session, Some(("session" | "service" | "tenant", _)))
        | (Role::Worker, Some(("worker", _))) => true,
        (Role::Tenant { tenant: own }, Some(("tenant", rest)))
        | (Role::ClusterWorker { cluster: own }, Some(("worker", rest))) => {
            rest.split_once('/').is_some_and(|(owner, _)| owner == own)
        }
        _ => false,
    }
}

fn authorize_catalog(
    principal: &Principal,
    request: &CatalogRequest,
    tenants: &TenantIndex,
) -> Verdict {
    let role = &principal.role;
    match request {
        CatalogRequest::Mutate { .. } if role.is_read_only() => {
            Err(deny(principal, "change the catalog"))
        }
        CatalogRequest::Mutate {
            mutation:
                CatalogMutation::CreateCollections { collections, .. }
                | CatalogMutation::CreateHiddenCollections(collections),
            ..
        } => collections
            .iter()
            .try_for_each(|new| authorize_name(principal, Access::Create, &new.name, new.kind)),
        CatalogRequest::Mutate {
            mutation:
                CatalogMutation::DropCollections(collections)
                | CatalogMutation::SwapCollections(collections)
                | CatalogMutation::AssignSources { collections, .. }
                | CatalogMutation::SetRetention { collections, .. },
            ..
        } => collections
            .iter()
            .try_for_each(|id| authorize_collection(principal, Access::Alter, *id, tenants)),
        CatalogRequest::Mutate {
            mutation: CatalogMutation::PublishCollections(collections),
            ..
        } => collections
            .iter()
            .try_for_each(|id| authorize_collection(principal, Access::Publish, *id, tenants)),
        // The catalog accepts only a name of the collection's tenant.
        CatalogRequest::Mutate {
            mutation: CatalogMutation::RenameCollection { collection, name },
            ..
        } => {
            authorize_name(principal, Access::Alter, name, CollectionKind::Table)?;
            authorize_collection(principal, Access::Alter, *collection, tenants)
        }
        CatalogRequest::ListHiddenCollections { .. } => {
            require(can_inspect_all(role), principal, || "list other tenants' collections".into())
        }
        CatalogRequest::ResolveNames(names) => authorize_names(principal, names),
        CatalogRequest::ResolveDroppedNames(names) => names
            .iter()
            .try_for_each(|(name, _)| authorize_names(principal, std::slice::from_ref(name))),
        // See `redact_response`.
        CatalogRequest::ResolveIds(_) => Ok(()),
        CatalogRequest::ListCollections { tenant, .. }
        | CatalogRequest::WatchCollections { tenant, .. } => require(
            can_inspect_all(role) || is_own_tenant(role, tenant.as_deref()),
            principal,
            || "list other tenants' collections".into(),
        ),
        CatalogRequest::ListTenants { .. } => {
            require(can_inspect_all(role), principal, || "list tenants".into())
        }
        CatalogRequest::DescribeTenant(tenant) => {
            let is_allowed = can_inspect_all(role) || is_own_tenant(role, Some(tenant));
            require(is_allowed, principal, || format!("describe tenant {}", quote(tenant)))
        }
        CatalogRequest::Mutate { mutation: CatalogMutation::DropTenant(_), .. } => {
            require(*role == Role::Session, principal, || "drop a tenant".into())
        }
        CatalogRequest::GetSettings => {
            require(can_inspect_all(role), principal, || "read the cluster's settings".into())
        }
        // The catalog accepts only the collections of the tenant in the savepoint's name.
        CatalogRequest::Mutate {
            mutation:
                mutation @ (CatalogMutation::CreateSavepoint { name, .. }
                | CatalogMutation::AdvanceSavepoint { name, .. }
                | CatalogMutation::DropSavepoint { name }),
            ..
        } => {
            require(*role == Role::Session || owns_savepoint(role, name), principal, || {
                format!(
                    "change savepoint {}: a tenant's savepoint is named TENANT/NAME",
                    quote(name)
                )
            })?;
            let mut ids = mutation.get_collection_ids().iter();
            ids.try_for_each(|id| authorize_collection(principal, Access::Read, *id, tenants))
        }
        CatalogRequest::ListSavepoints { prefix, .. } => {
            require(can_inspect_all(role) || owns_savepoint(role, prefix), principal, || {
                "list savepoints whose names do not start with its TENANT/".into()
            })
        }
        CatalogRequest::GetClusterStatus | CatalogRequest::ListEvents { .. }
            if can_monitor(role) =>
        {
            Ok(())
        }
        _ => Err(deny(principal, "administer the cluster")),
    }
}

fn owns_savepoint(role: &Role, name: &str) -> bool {
    is_own_tenant(role, name.split_once('/').map(|(owner, _)| owner))
}

/// Reports the collections that `principal` may not read as absent.
pub fn redact_response(principal: &Principal, response: &mut ControlResponse) {
    if let ControlResponse::Collections { collections, .. } = response {
        for entry in collections {
            entry.take_if(|entry| {
                !is_allowed(&principal.role, Access::Inspect, &entry.name, entry.kind)
            });
        }
    }
}

#[cfg(test)]
mod role_tests;

#[cfg(test)]
mod tests {
    use jovial_proto::control::CollectionEntry;
    use jovial_types::GroupId;

    use super::*;
    use crate::catalog::CatalogDelta;

    #[test]
    fn deny_merged_mutations_to_every_client() {
        let principal = Principal { name: "admin".into(), role: Role::Operator };
        let request = DataRequest::MutateEach { partition: GroupId(2), mutations: Vec::new() };
        let result = authorize_data(&principal, &AccessSet(&request), &TenantIndex::default());
        assert!(matches!(result, Err(Rejection::Failed(Error { kind: ErrorKind::Denied, .. }))));
    }

    #[test]
    fn refuse_ids_of_other_tenants_in_every_state() {
        let build_entry = |id, name: &str, is_dropped, is_hidden| CollectionEntry {
            id: CollectionId(id),
            name: name.into(),
            is_dropped,
            is_hidden,
            tenant: Default::default(),
            kind: CollectionKind::Table,
            retention: Default::default(),
            partition: Default::default(),
            moving_to: Default::default(),
            move_count: Default::default(),
            arrival: Default::default(),
            former_owner: None,
            savepoint_since: None,
            cluster: None,
            predecessor: Default::default(),
            naming: None,
        };
        let mut tenants = TenantIndex::default();
        tenants.apply_delta(&CatalogDelta {
            collections: vec![
                build_entry(1, "rival/dropped", true, false),
                build_entry(2, "rival/hidden", false, true),
                build_entry(3, "rival/removed", true, false),
                build_entry(4, "acme/dropped", true, false),
            ],
            removed_collections: vec![CollectionId(3)],
            ..CatalogDelta::default()
        });
        let principal = Principal { name: "shop".into(), role: "tenant:acme".parse().unwrap() };
        let authorize_id = |id| {
            let collections = vec![CollectionId(id)];
            let request =
                DataRequest::ListHolds { partition: GroupId(2), collections, after: None };
            authorize_data(&principal, &AccessSet(&request), &tenants)
        };
        for id in [1, 2] {
            assert_eq!(authorize_id(id), Err(deny(&principal, &format!("read collection {id}"))));
        }
        let collection = CollectionId(3);
        assert_eq!(authorize_id(3), Err(Rejection::Refused(Refusal::Moved { collection })));
        assert_eq!(authorize_id(4), Ok(()));
        assert!(matches!(authorize_id(5), Err(Rejection::NotReady { .. })));
    }
}
