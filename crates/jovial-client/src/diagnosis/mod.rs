//! Reports for operators, which `jovial status`, `jovial top`, `jovial explain` and the web console present.
//! Each serializes to the JSON that those commands print.

mod explain;
mod holds;
mod links;
mod savepoints;
mod status;
mod top;
mod upgrade;

use std::time::Duration;

use jovial_proto::control::{LeaseDescription, LeaseState};
use serde::{Serialize, Serializer};

pub use self::explain::{CURRENT_UPPER_LAG, Explanation, is_upper_in_gap};
pub use self::holds::HoldReport;
pub use self::links::CutLinks;
pub use self::savepoints::SavepointReport;
pub use self::status::{
    Availability, GroupReport, NodeReport, RoleReport, StatusReport, ViewReport,
};
pub use self::top::{Grouping, MAX_TOP_ROWS, SortKey, TopOptions, TopReport, TopRow};
pub use self::upgrade::{ProcessReport, UpgradeReport};

/// How long a report waits for a query that needs a quorum.
pub const QUERY_TIMEOUT: Duration = Duration::from_secs(2);

/// A lease and its owner.
#[derive(Clone, Debug, Serialize)]
pub struct LeaseReport {
    /// The id.
    pub lease: crate::LeaseId,
    /// The role of the process.
    pub kind: crate::OwnerKind,
    /// The name of the process.
    pub name: String,
    /// Its compute cluster.
    pub cluster: Option<String>,
    /// Its machine.
    pub host: String,
    /// Its process id.
    pub pid: u32,
    /// The release of its binary, or of the library that it embeds.
    pub version: String,
    /// The credential that opened the lease.
    pub principal: String,
    /// Whether it is renewed, waits for its expiry, or waits for its holds to be released.
    pub state: LeaseState,
    /// The lease may act below this.
    pub expiry: crate::Timestamp,
    /// The time since its last renewal.
    #[serde(rename = "silence_secs", serialize_with = "serialize_seconds")]
    pub silence: Duration,
    /// For the child lease of an election: the role.
    pub role: Option<String>,
    /// For the child lease of an election: the epoch.
    pub epoch: Option<crate::Epoch>,
}

impl From<LeaseDescription> for LeaseReport {
    fn from(description: LeaseDescription) -> Self {
        let LeaseDescription { lease, owner, principal, state, expiry, silence, election, .. } =
            description;
        let (role, epoch) = election.map(|(_, role, epoch)| (role, epoch)).unzip();
        let jovial_proto::control::Owner { kind, name, cluster, host, pid, version, .. } = owner;
        Self {
            lease,
            kind,
            name,
            cluster,
            host,
            pid,
            version: version.release,
            principal,
            state,
            expiry,
            silence,
            role,
            epoch,
        }
    }
}

/// Formats as `KIND NAME (lease N, pid N on HOST)`, with the role and the state if notable.
impl std::fmt::Display for LeaseReport {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        let Self { lease, name, host, pid, .. } = self;
        write!(
            formatter,
            "{} {name} (lease {lease}, pid {pid} on {host}",
            format_variant(&self.kind)
        )?;
        if let (Some(role), Some(epoch)) = (&self.role, self.epoch) {
            write!(formatter, ", epoch {epoch} of {role}")?;
        }
        if self.state != LeaseState::Active {
            let (state, silence) = (format_variant(&self.state), format_duration(self.silence));
            write!(formatter, ", {state}, not renewed for {silence}")?;
        }
        formatter.write_str(")")
    }
}

/// Returns the name of a variant without fields, in lower case.
pub fn format_variant(variant: &impl std::fmt::Debug) -> String {
    format!("{variant:?}").to_lowercase()
}

/// Formats `duration` to the millisecond below 10 s, and to the second above.
pub fn format_duration(duration: Duration) -> String {
    let rounded = match duration.as_secs() {
        0..10 => Duration::new(duration.as_secs(), duration.subsec_millis() * 1_000_000),
        seconds => Duration::from_secs(seconds),
    };
    humantime::format_duration(rounded).to_string()
}

/// Serializes `duration` as a number of seconds.
pub fn serialize_seconds<S: Serializer>(
    duration: &Duration,
    serializer: S,
) -> Result<S::Ok, S::Error> {
    serializer.serialize_f64(duration.as_secs_f64())
}

/// Separates `values` with commas.
pub fn join_values(values: impl IntoIterator<Item = impl ToString>) -> String {
    values.into_iter().map(|value| value.to_string()).collect::<Vec<_>>().join(", ")
}
