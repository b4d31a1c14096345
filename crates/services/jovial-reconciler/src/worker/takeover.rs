//! How a replica that has hydrated becomes a writer of its view.
//!
//! While a generation of the write handle is shared, all its writers follow one definition and leave
//! no gap, so each may continue from the upper of any other. A replica that finds such a generation
//! *joins* it. Otherwise it opens the exclusive handle, makes the output follow its definition, and
//! shares the handle.

use std::time::Duration;

use jovial_client::{
    Collection, CollectionDescription, Error, ErrorKind, Lease, Result, Timestamp, WriteHandle,
};
use tokio::time::Instant;

use super::computation::Computation;
use super::difference::Difference;
use super::observer::ClusterObserver;
use super::output::{ViewOutput, has_contents, matches_contents};
use super::peers::{Purpose, may_open_writer};
use super::reporter::ReplicaReporter;
use super::retraction_slots::RetractionSlots;
use crate::catalog::ignore_conflict;
use crate::retry::RETRY_DELAY;
use crate::succession::check_definition;
use crate::{ViewDefinition, retry_transient};

const MIN_POLL_INTERVAL: Duration = Duration::from_millis(10);
/// Another replica that has not advanced the upper for this long may never reach the snapshot.
const PEER_PROGRESS_TIMEOUT: Duration = Duration::from_secs(2);

pub(super) struct Takeover<'a> {
    pub lease: &'a Lease,
    pub view: &'a ViewDefinition,
    pub source: &'a Collection,
    /// The description of `source` from which the replica chose its snapshot.
    pub initial: &'a CollectionDescription,
    pub retraction_slots: &'a RetractionSlots,
    pub observer: &'a ClusterObserver,
    pub reporter: &'a ReplicaReporter,
}

/// What the output has just below its upper.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Contents {
    /// Those of this definition, at the snapshot's timestamp or later.
    Own,
    /// Likewise, of another definition.
    Foreign,
    /// A gap, or an earlier timestamp.
    Unusable,
}

impl Takeover<'_> {
    /// Returns a shared handle. `computation` then has or will compute every update from its upper on.
    pub async fn open_output(&self, computation: &mut Computation) -> Result<ViewOutput> {
        let snapshot_timestamp = computation.inputs.snapshot_timestamp();
        let (mut exclusive, mut difference) = (None::<ViewOutput>, None::<Difference>);
        let (mut has_snapshot, mut is_compared) = (true, false);
        let (mut poll_interval, mut catch_up_duration) = (MIN_POLL_INTERVAL, Duration::MAX);
        let mut last_progress = (Timestamp::MIN, Instant::now());
        loop {
            let description = self.describe_output().await?;
            let (upper, generation) = (description.upper, description.writer.map_or(0, |it| it.0));
            exclusive.take_if(|output| output.writer().generation() != generation);
            let contents = self.classify_contents(&description, snapshot_timestamp);
            match (contents, &mut difference) {
                (Contents::Own, _) => {
                    // A worker that has advanced the upper has made this check itself.
                    if has_snapshot && !is_compared && upper == snapshot_timestamp.next() {
                        self.compare_contents(computation).await?;
                        is_compared = true;
                    }
                    if description.is_writer_shared {
                        let join = || self.lease.join_writer(self.source, generation);
                        match ignore_conflict(retry_transient("join the writers", join).await)? {
                            Some(writer) => {
                                tracing::info!(upper = %writer.upper(), "resumed");
                                return Ok(self.build_output(writer));
                            }
                            None => continue,
                        }
                    }
                }
                (Contents::Foreign, Some(_)) if exclusive.is_some() => {}
                (Contents::Foreign, Some(difference)) => {
                    // The view stands still for the last round, so repeat while they get shorter.
                    let started_at = Instant::now();
                    difference.catch_up(computation, upper, upper).await?;
                    let previous = std::mem::replace(&mut catch_up_duration, started_at.elapsed());
                    if catch_up_duration < previous {
                        continue;
                    }
                }
                _ if !has_snapshot => {
                    let message =
                        format!("another worker has replaced the contents: upper={upper}");
                    return Err(Error::new(ErrorKind::Conflict, message));
                }
                (Contents::Foreign, None) => {
                    // This fails if the other definition is this one's successor.
                    self.may_open_writer(&description, Purpose::Continue).await?;
                    let stage = Difference::stage_snapshot(self.lease, self.source, computation);
                    (difference, has_snapshot) = (Some(stage.await?), false);
                    continue;
                }
                (Contents::Unusable, _) => {}
            }

            // The upper may have moved between the description and the opening of the handle.
            if exclusive.is_some() && self.is_gap_avoidable(&description, snapshot_timestamp) {
                let message = format!("another worker has ended the gap: upper={upper}");
                return Err(Error::new(ErrorKind::Conflict, message));
            }
            if let Some(mut output) = exclusive.take() {
                let check =
                    || check_definition(self.lease.client(), self.view, description.revision);
                retry_transient("check the definition", check).await?;
                match (contents, difference.take()) {
                    (Contents::Foreign, Some(difference)) => {
                        difference.append(computation, output.writer()).await?;
                        tracing::info!(timestamp = %upper, "replaced the definition");
                    }
                    (Contents::Own, _) => tracing::info!(%upper, "resumed"),
                    _ => {
                        tracing::info!(%upper, %snapshot_timestamp, "computed from a snapshot");
                        output.replace_contents(computation).await?;
                    }
                }
                has_snapshot &= contents == Contents::Own;
                let share = retry_transient("share the write handle", || output.writer().share());
                if ignore_conflict(share.await)?.is_some() {
                    return Ok(output);
                }
                continue;
            }

            self.reporter.report_needs_writer();
            let purpose =
                if upper < snapshot_timestamp { Purpose::Recompute } else { Purpose::Continue };
            if last_progress.0 != upper {
                last_progress = (upper, Instant::now());
            }
            let is_resumable = self.is_gap_avoidable(&description, snapshot_timestamp);
            let may_open = self.may_open_writer(&description, purpose).await?;
            if may_open && is_resumable && last_progress.1.elapsed() > PEER_PROGRESS_TIMEOUT {
                let message =
                    format!("another worker has stopped below the snapshot: upper={upper}");
                return Err(Error::new(ErrorKind::Conflict, message));
            } else if may_open && !is_resumable {
                let writer = self.lease.open_writer_if(self.source, generation).await;
                exclusive = ignore_conflict(writer)?.map(|writer| self.build_output(writer));
            }
            if exclusive.is_none() {
                tokio::time::sleep(poll_interval).await;
                poll_interval = RETRY_DELAY.min(poll_interval * 2);
            }
        }
    }

    /// Fails with `conflict` after a forced recovery, which may have lowered the upper.
    async fn describe_output(&self) -> Result<CollectionDescription> {
        let describe = || self.lease.client().describe_collection(self.source);
        let description = retry_transient("describe the output", describe).await?;
        if description.history_version != self.initial.history_version {
            return Err(Error::new(ErrorKind::Conflict, "the output has lost history"));
        }
        Ok(description)
    }

    /// Returns whether `snapshot` would leave a gap above contents that another replica has appended
    /// since this one chose it. A new run can resume from those.
    fn is_gap_avoidable(&self, output: &CollectionDescription, snapshot: Timestamp) -> bool {
        output.upper < snapshot && output.upper != self.initial.upper && has_contents(output)
    }

    fn classify_contents(&self, output: &CollectionDescription, snapshot: Timestamp) -> Contents {
        if output.upper <= snapshot || !has_contents(output) {
            Contents::Unusable
        } else if output.revision == self.view.revision {
            Contents::Own
        } else {
            Contents::Foreign
        }
    }

    /// Fails with `compacted` if the output has other rows, as an earlier release may have computed.
    async fn compare_contents(&self, computation: &mut Computation) -> Result<()> {
        let timestamp = computation.inputs.snapshot_timestamp();
        let contents = Vec::from_iter(computation.iter_contents());
        let compare = || matches_contents(self.lease.client(), self.source, timestamp, &contents);
        if retry_transient("compare the output", compare).await? {
            return Ok(());
        }
        let message =
            format!("the stored rows differ from the computed ones: timestamp={timestamp}");
        Err(Error::new(ErrorKind::Compacted, message))
    }

    async fn may_open_writer(
        &self,
        output: &CollectionDescription,
        purpose: Purpose,
    ) -> Result<bool> {
        let check = || may_open_writer(self.lease, self.observer, self.view, output, purpose);
        retry_transient("list the view's replicas", check).await
    }

    fn build_output(&self, writer: WriteHandle) -> ViewOutput {
        ViewOutput::new(self.lease, writer.with_revision(self.view.revision), self.retraction_slots)
    }
}
