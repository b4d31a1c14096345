//! The rows of the system tables. The key of a definition or an assignment is the name that the view
//! was created with, which several views can share after a rename. Each value is versioned JSON.

use std::time::Duration;

use jovial_client::{
    Client, Collection, CollectionId, CollectionSpec, Epoch, Error, LeaseId, Result, Row,
    Timestamp, validate_name,
};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

/// The tenant of the tables that have view definitions and assignments.
pub const SYSTEM_TENANT: &str = "system";

const ASSIGNMENTS_PREFIX: &str = "assignments.";

const FORMAT_VERSION: u32 = 1;

/// Lets a follower that has no hold continue after an outage without another snapshot.
const SYSTEM_TABLE_RETENTION: Duration = Duration::from_secs(60);

/// Names one collection for good: a collection that is created later with `name` has another `id`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CollectionReference {
    /// The identifier, by which the collection is resolved.
    pub id: CollectionId,
    /// `TENANT/NAME`. In a stored row, a rename may have made it outdated.
    pub name: String,
}

impl From<&Collection> for CollectionReference {
    fn from(collection: &Collection) -> Self {
        Self { id: collection.id(), name: collection.name().to_owned() }
    }
}

/// What a view computes. A replacement is another definition with the same `output` and `cluster`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ViewDefinition {
    /// The source that has the view's contents.
    pub output: CollectionReference,
    /// The compute cluster that maintains the view.
    pub cluster: String,
    /// The computation, in the language of the [`Workload`](crate::Workload).
    pub plan: String,
    /// Tables, sources or other views. There is at least one.
    pub inputs: Vec<CollectionReference>,
    /// The first timestamp to compute, so that one picked after the view's creation is readable.
    pub created_at: Timestamp,
    /// Distinguishes the definitions of one view. The first has 0. The output's contents follow the
    /// definition that has the `revision` of its description.
    #[serde(default)]
    pub revision: u64,
}

/// The output and the revision of a definition.
pub(crate) type DefinitionId = (CollectionId, u64);

impl ViewDefinition {
    pub(crate) fn get_id(&self) -> DefinitionId {
        (self.output.id, self.revision)
    }

    /// Iterates over the inputs, and then the output.
    pub(crate) fn iter_collections(&self) -> impl Iterator<Item = &CollectionReference> {
        self.inputs.iter().chain([&self.output])
    }

    /// Returns the output and the inputs.
    pub(crate) async fn resolve_collections(
        &self,
        client: &Client,
    ) -> Result<(Collection, Vec<Collection>)> {
        let ids: Vec<_> = self.iter_collections().map(|collection| collection.id).collect();
        let mut inputs = client.resolve_collection_ids(&ids).await?;
        Ok((inputs.pop().expect("each identifier has a collection"), inputs))
    }
}

/// A row of the table of views. Readers that only need the definition decode that alone.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct DefinitionRecord {
    #[serde(flatten)]
    pub view: ViewDefinition,
    /// A drop has found that no view reads this one, and none may from then on.
    #[serde(default)]
    pub is_dropping: bool,
    /// With `is_dropping`, if the drop named a collection: the view is dropped only together with that.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub drop_target: Option<DropTarget>,
    /// The definition that `view` replaces, which is maintained until `view` has taken effect.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub predecessor: Option<ViewDefinition>,
    /// With `predecessor`: no replica of `view` may begin to replace that. See [`crate::succession`].
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_withdrawn: bool,
    /// Above the issue time of every call that began before the latest one to request or cancel a
    /// replacement. It never decreases, also when `predecessor` is restored.
    #[serde(default)]
    pub changed_at: Timestamp,
}

/// A collection that a drop has named, which is the marked view or one that the view depends on.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct DropTarget {
    pub id: CollectionId,
    /// The catalog refuses the drop once the collection has another.
    pub name_version: u64,
}

impl DefinitionRecord {
    #[cfg(test)]
    pub fn new(view: ViewDefinition) -> Self {
        Self {
            view,
            is_dropping: false,
            drop_target: None,
            predecessor: None,
            is_withdrawn: false,
            changed_at: Timestamp::MIN,
        }
    }

    /// Returns the record with `view` as its only definition.
    pub fn keep_definition(&self, view: &ViewDefinition) -> Self {
        Self { view: view.clone(), predecessor: None, is_withdrawn: false, ..*self }
    }

    /// Returns whether the record has a successor that an output with `revision` does not follow.
    pub fn is_pending(&self, revision: u64) -> bool {
        self.predecessor.is_some() && self.view.revision != revision
    }

    pub fn iter_definitions(&self) -> impl Iterator<Item = &ViewDefinition> {
        self.predecessor.iter().chain([&self.view])
    }

    pub fn iter_definitions_mut(&mut self) -> impl Iterator<Item = &mut ViewDefinition> {
        self.predecessor.iter_mut().chain([&mut self.view])
    }

    pub fn iter_inputs(&self) -> impl Iterator<Item = &CollectionReference> {
        self.iter_definitions().flat_map(|view| &view.inputs)
    }

    /// Returns the definition that is in effect while the output has `revision`.
    pub fn select_definition(&self, revision: Option<u64>) -> &ViewDefinition {
        let predecessor = self.predecessor.as_ref();
        predecessor.filter(|_| revision != Some(self.view.revision)).unwrap_or(&self.view)
    }

    pub fn get_succession(&self, view: &ViewDefinition) -> Succession {
        match &self.predecessor {
            None => Succession::None,
            Some(_) if view.revision == self.view.revision => Succession::Successor,
            Some(_) => Succession::Predecessor,
        }
    }
}

/// The part of a definition in a replacement.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Succession {
    /// The view has no other definition.
    #[default]
    None,
    /// It is being replaced, and may not take effect again once it has been.
    Predecessor,
    /// It takes effect once it has hydrated.
    Successor,
}

/// A controller's command to a worker, for one replica of a view.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Assignment {
    /// The epoch of the controller. A new controller rewrites every assignment under its own.
    pub epoch: Epoch,
    /// The lease of the worker.
    pub worker: LeaseId,
    /// The view to maintain.
    pub view: ViewDefinition,
    /// Whether the view has another definition.
    #[serde(default)]
    pub succession: Succession,
    /// The replica is moving, and stays only until the view's other replicas are current.
    #[serde(default)]
    pub is_outgoing: bool,
}

pub(crate) fn get_views_table_spec() -> CollectionSpec {
    CollectionSpec::table(format!("{SYSTEM_TENANT}/views")).with_retention(SYSTEM_TABLE_RETENTION)
}

pub(crate) fn get_clusters_table_spec() -> CollectionSpec {
    CollectionSpec::table(format!("{SYSTEM_TENANT}/clusters"))
        .with_retention(SYSTEM_TABLE_RETENTION)
}

pub(crate) fn get_assignments_table_spec(cluster: &str) -> CollectionSpec {
    CollectionSpec::table(format!("{SYSTEM_TENANT}/{ASSIGNMENTS_PREFIX}{cluster}"))
        .with_retention(SYSTEM_TABLE_RETENTION)
}

pub(crate) fn get_replicas_table_spec(cluster: &str) -> CollectionSpec {
    CollectionSpec::table(format!("{SYSTEM_TENANT}/replicas.{cluster}"))
}

/// Fails with `invalid` unless `cluster` is a name that also fits in that of its table.
pub(crate) fn validate_cluster_name(cluster: &str) -> Result<()> {
    validate_name("cluster", cluster)?;
    validate_name("assignment table", &format!("{ASSIGNMENTS_PREFIX}{cluster}")).map_err(|error| {
        let name_bytes = cluster.len();
        Error::invalid(format!(
            "cluster name is too long: name_bytes={name_bytes}; {}",
            error.message
        ))
    })
}

#[derive(Serialize, Deserialize)]
struct Versioned<T> {
    version: u32,
    #[serde(flatten)]
    record: T,
}

pub(crate) fn encode_record(record: &impl Serialize) -> Vec<u8> {
    serde_json::to_vec(&Versioned { version: FORMAT_VERSION, record })
        .expect("a record has only strings and integers")
}

fn decode_record<T: DeserializeOwned>(value: &[u8]) -> Result<T> {
    let reject = |error| Error::invalid(format!("malformed record: {error}"));
    let Versioned { version, record: () } = serde_json::from_slice(value).map_err(reject)?;
    if version != FORMAT_VERSION {
        return Err(Error::invalid(format!(
            "unknown record format: version={version}, supported_version={FORMAT_VERSION}"
        )));
    }
    serde_json::from_slice(value).map_err(reject)
}

/// Decodes rows of the table `system/views`. A view that is being replaced has its old definition,
/// unless `has_taken_effect` is true for the new one.
pub fn decode_definitions<'a>(
    rows: impl IntoIterator<Item = Row<'a>>,
    has_taken_effect: impl Fn(&ViewDefinition) -> bool,
) -> Vec<ViewDefinition> {
    let select_effective = |DefinitionRecord { view, predecessor, .. }| {
        predecessor.filter(|_| !has_taken_effect(&view)).unwrap_or(view)
    };
    decode_records(rows).into_iter().map(select_effective).collect()
}

/// Decodes the rows of a system table. Logs and skips those that it cannot decode, so that one of
/// them does not stop the other views.
pub(crate) fn decode_records<'a, T: DeserializeOwned>(
    rows: impl IntoIterator<Item = Row<'a>>,
) -> Vec<T> {
    let records = rows.into_iter().filter(|row| row.diff > 0).filter_map(|row| {
        let view = String::from_utf8_lossy(row.key);
        decode_record(row.value)
            .inspect_err(|error| tracing::error!(?view, %error, "ignoring a system table row"))
            .ok()
    });
    records.collect()
}

#[cfg(test)]
pub(crate) mod tests {
    use super::*;

    pub(crate) fn create_definition(output: u32, inputs: &[u32]) -> ViewDefinition {
        let to_reference =
            |id| CollectionReference { id: CollectionId(id), name: format!("t/{id}") };
        ViewDefinition {
            output: to_reference(output),
            cluster: "c1".into(),
            plan: "union".into(),
            inputs: inputs.iter().copied().map(to_reference).collect(),
            created_at: Timestamp(1),
            revision: 0,
        }
    }

    #[test]
    fn decode_encoded_definition() {
        let definition = create_definition(3, &[1, 2]);
        assert_eq!(decode_record(&encode_record(&definition)), Ok(definition));
    }

    #[test]
    fn reject_cluster_name_that_exceeds_its_table_name() {
        assert_eq!(validate_cluster_name(&"c".repeat(243)), Ok(()));
        assert!(validate_cluster_name(&"c".repeat(244)).is_err());
    }

    #[test]
    fn reject_unknown_format_version() {
        let error = decode_record::<ViewDefinition>(br#"{"version": 2, "x": 1}"#).unwrap_err();
        assert!(error.message.contains("version=2"), "{error}");
    }
}
