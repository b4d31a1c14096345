//! Decides which live tenants are those of a backup. Any other one of a saved name must inherit nothing.
//!
//! A tenant's *identity* is its cluster's id and its own. A restore that creates a saved tenant again
//! records the saved identity under the new id, in `system/restored_tenants`. A live tenant without
//! such evidence counts as another one, so a lost record causes a refusal, and never a leak.

use std::collections::{BTreeMap, BTreeSet, HashMap};

use jovial_client::{
    Client, Collection, CollectionSpec, Error, ErrorKind, Lease, Quota, ReadTarget, ReadTime,
    Result, TenantId, TenantState,
};
use jovial_proto::control::TenantEntry;
use jovial_reconciler::{SYSTEM_TENANT, ensure_table};

use crate::archive::{Backup, Manifest};
use crate::idempotency::is_idempotency_table;
use crate::import::is_progress_table;
use crate::load::retry_overloaded;

/// Recorded for a tenant that had only a quota before a new cluster's first restore. It matches the
/// first saved tenant that is restored into it.
const PLACEHOLDER: &str = "placeholder";
/// How many of a tenant's oldest collections are asked for their creation time.
const MAX_DESCRIBED_COLLECTIONS: usize = 8;

pub(crate) fn get_tenant(name: &str) -> &str {
    name.split_once('/').unwrap_or_default().0
}

fn get_table_spec() -> CollectionSpec {
    CollectionSpec::table(format!("{SYSTEM_TENANT}/restored_tenants"))
}

type Identities = BTreeSet<String>;

/// The result of comparing the store's tenants with those of one backup.
pub(crate) struct TenantMatches<'a> {
    /// The leadership of the restores, so no other writes the table.
    lease: &'a Lease,
    manifest: &'a Manifest,
    /// The store's tenants at the start.
    live: BTreeMap<String, TenantEntry>,
    /// The rows of `system/restored_tenants`.
    records: BTreeMap<TenantId, Identities>,
    /// The live tenants that are the saved ones of their names.
    matched: BTreeSet<String>,
    /// The live tenants that have yet to be recorded as `PLACEHOLDER`.
    placeholders: BTreeSet<TenantId>,
}

async fn list_tenants(client: &Client) -> Result<BTreeMap<String, TenantEntry>> {
    let entries = client.list_tenants().await?.into_iter().map(|it| it.entry);
    Ok(entries.map(|entry| (entry.name.to_string(), entry)).collect())
}

async fn read_records(client: &Client) -> Result<BTreeMap<TenantId, Identities>> {
    let mut records = BTreeMap::<_, Identities>::new();
    let tables = match client.resolve_current_collections(&[get_table_spec().name]).await {
        Err(error) if error.kind == ErrorKind::NotFound => return Ok(records),
        tables => tables?,
    };
    let snapshot = Box::pin(client.read(&[ReadTarget::all(&tables[0])], ReadTime::Latest)).await?;
    for row in snapshot.rows(0).filter(|row| row.diff > 0) {
        if let Ok(id) = String::from_utf8_lossy(row.key).parse() {
            let identity = String::from_utf8_lossy(row.value).into_owned();
            records.entry(TenantId(id)).or_default().insert(identity);
        }
    }
    Ok(records)
}

impl Manifest {
    /// Returns the tenants that a restore writes under their saved names.
    pub fn list_unrenamed_tenants(&self) -> BTreeSet<&str> {
        let saved_tenant = self.omitted_keys.saved_name.as_deref().map(get_tenant);
        let records = self.collections.iter().map(|it| (get_tenant(&it.name), it.is_renamed));
        let quotas = self.tenants.keys().map(|name| (name.as_str(), self.is_tenant_renamed));
        let is_unrenamed =
            |&(name, is_renamed): &(&str, bool)| !is_renamed || saved_tenant == Some(name);
        records.chain(quotas).filter(is_unrenamed).map(|(name, _)| name).collect()
    }
}

impl<'a> TenantMatches<'a> {
    /// List `visible` first, so that it has no collection of a successor of a matched tenant.
    pub async fn find(
        lease: &'a Lease,
        backup: &'a Backup,
        visible: &HashMap<String, Collection>,
    ) -> Result<Self> {
        let (client, manifest) = (lease.client(), &backup.manifest);
        let (live, records) = (list_tenants(client).await?, read_records(client).await?);
        let (matched, placeholders) = Default::default();
        let mut matches = Self { lease, manifest, live, records, matched, placeholders };
        let mut collections = BTreeMap::<_, Vec<_>>::new();
        for collection in visible.values() {
            collections.entry(get_tenant(collection.name())).or_default().push(collection);
        }
        // A session or an earlier restore may have created a table of keys or of progress.
        let is_data = |it: &&Collection| !is_idempotency_table(it) && !is_progress_table(it);
        let is_empty = |name: &str| !collections.get(name).is_some_and(|it| it.iter().any(is_data));
        let others = matches.live.iter().filter(|(name, _)| *name != SYSTEM_TENANT);
        if !matches.is_same_cluster()
            && matches.records.is_empty()
            && others.clone().all(|(name, _)| is_empty(name))
        {
            matches.placeholders.extend(others.map(|(_, entry)| entry.id));
        }

        // A restore records a tenant just after it has created its hidden collections.
        let hidden = client.list_hidden_collections(None).await?;
        let hidden = BTreeSet::from_iter(hidden.iter().map(Collection::name));
        let interrupted = manifest.collections.iter().filter(|it| hidden.contains(&*it.name));
        let interrupted = BTreeSet::from_iter(interrupted.map(|it| get_tenant(&it.name)));
        let unrenamed = manifest.list_unrenamed_tenants();
        let inputs = manifest.views.iter().flat_map(|view| &view.inputs);
        let names = inputs.chain(manifest.omitted_keys.tables.iter().map(|it| &it.name));
        let names = names.map(|name| get_tenant(name)).chain(unrenamed.iter().copied());
        for name in BTreeSet::from_iter(names) {
            let entry = matches.live.get(name).filter(|it| it.state == TenantState::Active);
            let Some(&TenantEntry { id, .. }) = entry else { continue };
            let is_unclaimed = match matches.records.get(&id) {
                Some(identities) => identities.iter().all(|it| it == PLACEHOLDER),
                None => matches.placeholders.contains(&id) || interrupted.contains(name),
            };
            let own = collections.get(name).map_or(&[][..], Vec::as_slice);
            if name == SYSTEM_TENANT
                || manifest.accepted_tenants.contains(name)
                || !matches.list_identities(id).is_disjoint(&matches.list_saved_identities(name))
                || (is_unclaimed && is_empty(name) && unrenamed.contains(name))
                || matches.has_preceded_backup(name, id, own).await?
            {
                matches.matched.insert(name.to_owned());
            }
        }
        Ok(matches)
    }

    fn is_same_cluster(&self) -> bool {
        self.manifest.cluster_id == Some(self.lease.client().get_cluster_id())
    }

    /// Returns the identity of this cluster's tenant `id`, and those that it was restored from.
    fn list_identities(&self, id: TenantId) -> Identities {
        let mut identities = self.records.get(&id).cloned().unwrap_or_default();
        identities.remove(PLACEHOLDER);
        identities.insert(format!("{}/{}", self.lease.client().get_cluster_id(), id.0));
        identities
    }

    /// Like [`Self::list_identities`], for the backup's tenant `name`.
    fn list_saved_identities(&self, name: &str) -> Identities {
        let cluster_id = self.manifest.cluster_id.unwrap_or_default();
        match self.manifest.tenant_ids.get(name) {
            Some(&id) if self.is_same_cluster() => self.list_identities(id),
            Some(id) => [format!("{cluster_id}/{}", id.0)].into(),
            None => [format!("{cluster_id}@{}", self.manifest.timestamp)].into(),
        }
    }

    /// Returns whether the live tenant `id`, which has `collections`, had `name` at the backup's timestamp.
    /// That is the evidence if the backup has no id, or if a forced recovery has given the tenant another.
    async fn has_preceded_backup(
        &self,
        name: &str,
        id: TenantId,
        collections: &[&Collection],
    ) -> Result<bool> {
        if !self.is_same_cluster() {
            return Ok(false);
        }
        // Ids count from 1, so it has no predecessor if every lower id is in use.
        let count = self.live.values().filter(|it| it.id <= id).count();
        if count == id.0 as usize && !self.manifest.tenant_ids.contains_key(name) {
            return Ok(true);
        }
        for collection in BTreeSet::from_iter(collections).iter().take(MAX_DESCRIBED_COLLECTIONS) {
            match self.lease.client().describe_collection(collection).await {
                Ok(it) if it.created_at <= self.manifest.timestamp => return Ok(true),
                Err(error) if !matches!(error.kind, ErrorKind::NotFound | ErrorKind::Compacted) => {
                    return Err(error);
                }
                _ => {}
            }
        }
        Ok(false)
    }

    /// Returns whether the saved tenant `name` existed in the store at the start.
    pub fn is_matched(&self, name: &str) -> bool {
        self.matched.contains(name)
    }

    /// Returns whether a tenant has `name`, and is not known to be the saved one.
    pub fn is_unmatched(&self, name: &str) -> bool {
        self.live.contains_key(name) && !self.is_matched(name)
    }

    /// Fails if the restore would put a collection into a tenant that is being erased, or into an unmatched
    /// one that has the saved tenant's name.
    pub fn check_destinations(&self) -> Result<()> {
        let (unrenamed, mut unmatched) = (self.manifest.list_unrenamed_tenants(), BTreeSet::new());
        for record in &self.manifest.collections {
            let name = get_tenant(&record.name);
            if self.live.get(name).is_some_and(|it| it.state != TenantState::Active) {
                let message = format!(
                    "nothing was restored, because the tenant is dropped and not erased yet: tenant={name:?}"
                );
                return Err(Error::new(ErrorKind::Conflict, message));
            } else if unrenamed.contains(name) && self.is_unmatched(name) {
                unmatched.insert(name);
            }
        }
        if unmatched.is_empty() {
            return Ok(());
        }
        let message = format!(
            "nothing was restored, because tenants of the store have saved names and are not known to be the \
             saved tenants, which may have been erased since. For one that is, pass `--accept-tenant TENANT`. \
             Otherwise restore each tenant with `--tenant TENANT`, and these with `--as NEW`: \
             tenants={unmatched:?}"
        );
        Err(Error::new(ErrorKind::AlreadyExists, message))
    }

    /// Fails if a tenant of the `hidden` collections is not the one that [`Self::check_destinations`] has seen,
    /// and was not created with them. It first drops that tenant's, so that no repeat continues them.
    pub async fn check_hidden_collections(&self, hidden: &[Collection]) -> Result<()> {
        let client = self.lease.client();
        let (current, visible) =
            (list_tenants(client).await?, client.list_collections(None).await?);
        let first_id = hidden.iter().map(Collection::id).min();
        let earlier = visible.iter().filter(|it| Some(it.id()) < first_id);
        let earlier = BTreeSet::from_iter(earlier.map(|it| get_tenant(it.name())));
        let unrenamed = self.manifest.list_unrenamed_tenants();
        let is_other = |name: &str| match (self.live.get(name), current.get(name)) {
            (Some(live), Some(entry)) if live.id == entry.id => false,
            (Some(_), _) => true,
            (None, entry) => {
                earlier.contains(name) || entry.is_some_and(|it| it.quota != Quota::default())
            }
        };
        let mut misplaced = hidden.to_vec();
        misplaced.retain(|it| {
            let name = get_tenant(it.name());
            name != SYSTEM_TENANT && unrenamed.contains(name) && is_other(name)
        });
        let Some(first) = misplaced.first() else { return Ok(()) };
        client.drop_collections(&misplaced).await?;
        let message = format!(
            "a tenant was created or erased as the restore began: tenant={:?}",
            get_tenant(first.name())
        );
        Err(Error::new(ErrorKind::AlreadyExists, message))
    }

    /// Records the saved identity of the matched tenants that the restore writes, and of `created`,
    /// which it may have created under their saved names. Call it before a tenant's collections are published.
    pub async fn record_identities(&mut self, created: impl Iterator<Item = &str>) -> Result<()> {
        let (client, unrenamed) = (self.lease.client(), self.manifest.list_unrenamed_tenants());
        let created = created.filter(|it| !self.live.contains_key(*it) && unrenamed.contains(it));
        let created = BTreeSet::from_iter(created);
        let current =
            if created.is_empty() { BTreeMap::new() } else { list_tenants(client).await? };
        let matched = self.matched.iter().map(String::as_str);
        let matched = matched
            .filter(|it| unrenamed.contains(it) || self.manifest.accepted_tenants.contains(*it));
        let entries = created.iter().filter_map(|name| current.get(*name));
        let placeholders = std::mem::take(&mut self.placeholders).into_iter();
        let mut rows = BTreeSet::from_iter(placeholders.map(|id| (id, PLACEHOLDER.to_owned())));
        for entry in entries.chain(matched.map(|name| &self.live[name])) {
            let (known, saved) =
                (self.list_identities(entry.id), self.list_saved_identities(&entry.name));
            if &*entry.name != SYSTEM_TENANT {
                rows.extend(saved.difference(&known).map(|it| (entry.id, it.clone())));
            }
        }
        if rows.is_empty() {
            return Ok(());
        }
        let table = ensure_table(client, get_table_spec()).await?;
        let commit_rows = async || {
            let mut transaction = self.lease.begin_transaction();
            for (id, identity) in &rows {
                transaction.write(&table, id.0.to_string().as_bytes(), identity.as_bytes(), 1);
            }
            transaction.commit().await
        };
        Box::pin(retry_overloaded(commit_rows)).await?;
        for (id, identity) in rows {
            self.records.entry(id).or_default().insert(identity);
        }
        Ok(())
    }
}
