//! Why a collection's upper and since are where they are.

use std::time::Duration;

use jovial_proto::data::CollectionDescription;
use jovial_types::{CollectionKind, ErrorKind, GroupId, LeaseId, Result, Timestamp};
use serde::Serialize;

use super::{
    HoldReport, LeaseReport, QUERY_TIMEOUT, SavepointReport, format_duration, join_values,
};
use crate::{Client, Collection, name_group};

/// An upper within this of the present is current.
pub const CURRENT_UPPER_LAG: Duration = Duration::from_secs(2);
/// How far compaction may trail its bound before that is worth a remark.
const NORMAL_COMPACTION_LAG: Duration = Duration::from_secs(10);

/// See [`Client::explain_collection`].
#[derive(Clone, Debug, Serialize)]
pub struct Explanation {
    /// `TENANT/NAME`.
    pub name: String,
    /// How the collection is written.
    pub kind: CollectionKind,
    /// The partition that has it.
    pub partition: GroupId,
    /// `None` if the partition does not answer.
    pub upper: Option<Timestamp>,
    /// The upper is within 2 s of the present, and not at the end of a gap.
    pub is_upper_current: bool,
    /// What the upper waits for.
    pub upper_reason: String,
    /// `None` if the partition does not answer.
    pub since: Option<Timestamp>,
    /// What keeps the since from advancing.
    pub since_reason: String,
    /// The owner of a source's write handle, or of the undecided transaction on a table.
    pub writer: Option<LeaseReport>,
    /// The holds by lease, lowest first.
    pub holds: Vec<HoldReport>,
    /// The savepoints that the credential may see, lowest first. Empty if the catalog does not answer.
    pub savepoints: Vec<SavepointReport>,
}

impl Client {
    /// Says why the upper and the since of `collection` are behind the present. It also answers
    /// while the collection's partition is unavailable.
    pub async fn explain_collection(&self, collection: &Collection) -> Result<Explanation> {
        let client = self.with_timeout(self.timeout().min(QUERY_TIMEOUT));
        let mut explanation = Explanation {
            name: collection.to_string(),
            kind: collection.kind(),
            partition: collection.partition(),
            upper: None,
            is_upper_current: false,
            upper_reason: String::new(),
            since: None,
            since_reason: "unknown while its partition is unavailable".into(),
            writer: None,
            holds: Vec::new(),
            savepoints: Vec::new(),
        };
        let (description, present) = match tokio::try_join!(
            client.describe_collection(collection),
            client.get_timestamp()
        ) {
            Err(error) if error.kind == ErrorKind::Unavailable => {
                explanation.upper_reason =
                    format!("its partition is unavailable: {}", error.message);
                return Ok(explanation);
            }
            result => result?,
        };
        let transaction_lease = description.undecided.as_ref().map(|(lease, _)| *lease);
        let writer_lease = transaction_lease.or(get_handle_lease(&description));
        let (writer, writer_name) = client.find_lease(writer_lease).await;
        let holds = self.report_holds(std::slice::from_ref(collection)).await?;
        let savepoints = match description.savepoint_since {
            Some(_) => client.report_collection_savepoints(std::slice::from_ref(collection)).await,
            None => Ok(Vec::new()),
        };
        let savepoints = savepoints.unwrap_or_default();
        let lowest_savepoint = description.savepoint_since.map(|since| {
            let report = savepoints.iter().find(|report| report.since == since);
            (
                since,
                report.map_or_else(|| format!("a savepoint is at {since}"), ToString::to_string),
            )
        });
        let holders = holds.iter().map(|hold| (hold.since, hold.to_string()));
        let lowest_holder =
            lowest_savepoint.into_iter().chain(holders).min_by_key(|(since, _)| *since);
        Ok(Explanation {
            upper: Some(description.upper),
            is_upper_current: present.duration_since(description.upper) <= CURRENT_UPPER_LAG
                && !is_upper_in_gap(&description),
            upper_reason: explain_upper(collection.kind(), &description, present, &writer_name),
            since: Some(description.since),
            since_reason: explain_since(&description, present, lowest_holder),
            writer,
            holds,
            savepoints,
            ..explanation
        })
    }

    /// Returns the owner of `lease` if it is known, and a phrase for it in any case.
    async fn find_lease(&self, lease: Option<LeaseId>) -> (Option<LeaseReport>, String) {
        let Some(lease) = lease else { return (None, String::new()) };
        match self.list_leases(&[lease]).await.map(|mut leases| leases.pop().map(LeaseReport::from))
        {
            Ok(Some(report)) => (Some(report.clone()), report.to_string()),
            Ok(None) => (None, format!("lease {lease}, which has ended")),
            Err(error) => (None, format!("lease {lease}, whose owner is unknown ({error})")),
        }
    }
}

/// Returns whether the timestamp just below the upper is in a gap, so that its reads are refused.
pub fn is_upper_in_gap(description: &CollectionDescription) -> bool {
    description.gaps.iter().any(|(_, end)| *end == description.upper)
}

/// Returns the lease of a source's valid write handle. A rename, a swap or a forced recovery fences
/// the handle by recording the id 0, which no lease has.
fn get_handle_lease(description: &CollectionDescription) -> Option<LeaseId> {
    description.writer.map(|(_, lease)| lease).filter(|lease| *lease != LeaseId(0))
}

fn explain_upper(
    kind: CollectionKind,
    description: &CollectionDescription,
    present: Timestamp,
    writer: &str,
) -> String {
    let lag = present.duration_since(description.upper);
    let position = match lag {
        _ if description.upper == Timestamp::MIN => "never advanced".into(),
        _ if is_upper_in_gap(description) => {
            "at the end of a gap, in which reads are refused".into()
        }
        _ if lag <= CURRENT_UPPER_LAG => format!("current ({} behind)", format_duration(lag)),
        _ => format!("{} behind", format_duration(lag)),
    };
    let cause = match (kind, &description.undecided) {
        _ if description.is_dropped => "the collection is dropped".into(),
        (_, Some((_, participants))) => {
            let participants = join_values(participants.iter().copied().map(name_group));
            format!("a transaction of {writer} is undecided among {participants}")
        }
        (CollectionKind::Source, _) if description.writer.is_none() => {
            "no write handle has been opened".into()
        }
        (CollectionKind::Source, _) if get_handle_lease(description).is_none() => {
            "no write handle has been opened since its rename, swap or forced recovery".into()
        }
        (CollectionKind::Source, _) => format!("it advances when its writer appends: {writer}"),
        (CollectionKind::Table, _) if lag <= CURRENT_UPPER_LAG => return position,
        (CollectionKind::Table, _) => {
            "its partition is not closing timestamps; see `jovial status`".into()
        }
    };
    format!("{position}: {cause}")
}

fn explain_since(
    description: &CollectionDescription,
    present: Timestamp,
    lowest_holder: Option<(Timestamp, String)>,
) -> String {
    let retention_bound = present - description.retention;
    let last_readable = description.upper.previous();
    let (bound, cause) = match lowest_holder {
        Some((since, holder)) if since <= retention_bound.min(last_readable) => (since, holder),
        _ if last_readable < retention_bound => (last_readable, "it cannot pass the upper".into()),
        _ => (
            retention_bound,
            format!("the retention is {}", format_duration(description.retention)),
        ),
    };
    match bound.duration_since(description.since) {
        lag if lag > NORMAL_COMPACTION_LAG && description.since > Timestamp::MIN => {
            format!("{cause}, and compaction is {} behind that", format_duration(lag))
        }
        _ => cause,
    }
}
