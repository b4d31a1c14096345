//! Which of a view's replicas may open its exclusive write handle, which fences the others.
//!
//! Each replica decides from the assignments and the reports, so none waits for the controller. No
//! answer of the view depends on the decision. It keeps one worker's failure from leaving a gap in a
//! view that another can compute, and two large appends from fencing each other in turn.

use std::cmp::Reverse;

use jovial_client::{CollectionDescription, Error, ErrorKind, Lease, LeaseId, OwnerKind, Result};

use super::observer::{ClusterObserver, ClusterState};
use crate::catalog::read_view_assignments;
use crate::succession::{DefinitionState, Definitions};
use crate::{Assignment, ViewDefinition};

/// What a replica needs the handle for.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Purpose {
    /// It can compute the output's next timestamp.
    Continue,
    /// It can compute only a later timestamp, and leaves a gap before that.
    Recompute,
    /// It has failed, and extends a gap to the present.
    RefuseReads,
}

/// Returns whether the replica of `view` under `lease` may supersede the writer of `output`. Fails
/// with `fenced` if it is not assigned or its definition has ended, and with `invalid` if that is a
/// replacement that has failed.
///
/// A worker that is paused cannot supersede its successor if it describes `output`, then calls this,
/// and then opens by compare-and-set. If the successor opened before the first step, the second
/// sees the new assignment; otherwise the third fails.
pub(super) async fn may_open_writer(
    lease: &Lease,
    observer: &ClusterObserver,
    view: &ViewDefinition,
    output: &CollectionDescription,
    purpose: Purpose,
) -> Result<bool> {
    let client = lease.client();
    let mut peers = read_view_assignments(client, view).await?;
    let is_own = |it: &mut Assignment| it.worker == lease.id() && it.view.revision == view.revision;
    if peers.extract_if(.., is_own).next().is_none() {
        return Err(Error::new(ErrorKind::Fenced, "the view is assigned to another worker"));
    }
    // The assignments follow the record only while the cluster has a controller.
    let mut pending_revision = None;
    let revisions = || peers.iter().map(|it| it.view.revision).chain([view.revision]);
    if revisions().any(|revision| revision != output.revision) {
        let definitions = Definitions::read(client, view, output.revision).await?;
        definitions.get_state(view.revision).check_writable()?;
        pending_revision =
            revisions().find(|it| definitions.get_state(*it) == DefinitionState::Pending);
        peers.retain(|it| definitions.get_state(it.view.revision).check_writable().is_ok());
    }
    let is_pending = pending_revision == Some(view.revision);
    if is_pending && purpose == Purpose::RefuseReads {
        return Ok(false);
    } else if peers.is_empty() {
        return Ok(true);
    }

    let state = observer.read_state(client, &view.cluster).await?;
    let ClusterState { reports, membership } = &*state;
    let members = || membership.members.iter().filter(|it| !it.is_leaving);
    let is_lost = |peer: &Assignment| members().all(|it| it.lease != peer.worker);
    let has_lost_replica = peers.iter().any(|it| it.view.revision == view.revision && is_lost(it));
    peers.retain(|peer| !is_lost(peer));
    // The controller is about to give a lost replica to another worker, which may resume it.
    let has_controller = members().any(|it| it.kind == OwnerKind::Controller);
    if purpose == Purpose::RefuseReads && has_lost_replica && has_controller {
        return Ok(false);
    }
    let owner = output.writer.filter(|_| !output.is_writer_shared).map(|(_, lease)| lease);
    let get_priority = |worker: LeaseId| (owner == Some(worker), Reverse(worker));
    let is_stalled = output.upper <= view.created_at;
    let has_precedence = |peer: &Assignment| {
        let replica = reports.get_replica(&peer.view, peer.worker);
        let is_same_definition = peer.view.revision == view.revision;
        let wins_tie = is_same_definition && get_priority(peer.worker) > get_priority(lease.id());
        // A successor takes the handle from its predecessor, and keeps it.
        let is_taking_over = !is_same_definition && !is_pending && owner == Some(peer.worker);
        match purpose {
            // A successor may hydrate for ever, as if one of its inputs is not written.
            Purpose::RefuseReads if !is_same_definition => replica.needs_writer,
            Purpose::RefuseReads => !replica.has_failed() || replica.needs_writer || wins_tie,
            // A replacement begins below its `created_at` only if the predecessor has an abandoned input.
            Purpose::Recompute if is_pending && !is_same_definition && is_stalled => false,
            Purpose::Recompute if replica.is_current() => true,
            // The predecessor has other inputs, so it may resume where this definition cannot.
            // It cannot while it waits for the handle that this successor has taken.
            Purpose::Recompute if is_pending && !is_same_definition && !replica.has_failed() => {
                !(replica.needs_writer && owner == Some(lease.id()))
            }
            _ => replica.needs_writer && (wins_tie || is_taking_over),
        }
    };
    Ok(!peers.iter().any(has_precedence))
}
