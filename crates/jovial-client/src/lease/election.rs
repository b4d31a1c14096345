//! Elections. The winner gets a child lease with the role's next epoch.

use std::sync::Arc;

use jovial_proto::control::{
    self, AuthorityRequest, CampaignState, ControlRequest, ControlResponse, validate_name,
};
use jovial_types::{Epoch, Error, ErrorKind, Result};

use super::{Lease, LeaseState, Ownership};
use crate::backoff::Backoff;
use crate::client::LONG_POLL_WAIT;
use crate::transport::extract_response;

/// The election of one role, such as `controller/c7`. See [`Lease::open_election`].
#[derive(Clone, Debug)]
pub struct Election {
    lease: Lease,
    role: Arc<str>,
}

/// A won election. It dereferences to the child lease: the writes and holds made through it are
/// rejected once the next epoch has begun.
///
/// Dropping the last clone, and the last handle made from it, resigns.
#[derive(Clone, Debug)]
pub struct Leadership {
    lease: Lease,
    role: Arc<str>,
    epoch: Epoch,
}

/// A campaign that is withdrawn when this is dropped, unless it was won.
struct Candidacy<'a> {
    lease: &'a Lease,
    campaign: u64,
    is_won: bool,
}

impl Drop for Candidacy<'_> {
    fn drop(&mut self) {
        if !self.is_won {
            self.lease.resign_in_background(self.campaign);
        }
    }
}

impl Lease {
    /// Returns the election of `role`. On a child lease, the process's lease is the candidate.
    pub fn open_election(&self, role: &str) -> Election {
        let lease = match &self.owner.parent {
            None => self.clone(),
            Some((parent, _)) => {
                let renewal = self.renewal.as_ref().and_then(|guard| guard.parent.clone());
                Self { renewal, ..parent.clone() }
            }
        };
        Election { lease, role: role.into() }
    }

    pub(super) fn resign_in_background(&self, campaign: u64) {
        self.owner.heartbeat.record_resignation(campaign);
        self.spawn_cleanup(move |lease| async move {
            lease.owner.heartbeat.send_resignation(campaign, lease.client.get_deadline()).await
        });
    }
}

impl Election {
    /// Waits, without a deadline, until this process leads the role. Candidates win in order of
    /// arrival. Fails with `Fenced` if the lease ends first. Cancelling the call withdraws.
    /// The result is active: an epoch that ends before this process learns of it is skipped.
    pub async fn campaign(&self) -> Result<Leadership> {
        validate_name("role", &self.role)?;
        self.lease.owner.heartbeat.reset_watchdog_during(self.repeat_campaigns()).await
    }

    async fn repeat_campaigns(&self) -> Result<Leadership> {
        let (lease, backoff) = (&self.lease, Backoff::default());
        loop {
            lease.get_lease_token()?;
            let mut candidacy =
                Candidacy { lease, campaign: lease.allocate_handle_id(), is_won: false };
            tokio::select! {
                () = lease.record().wait_until_ended() => {}
                victory = self.wait_for_victory(candidacy.campaign) => {
                    if let Some(victory) = victory.map_err(|error| lease.interpret_denial(error))? {
                        candidacy.is_won = true;
                        // The answer may have waited, in a paused process, until its epoch ended.
                        let leadership = self.assume_leadership(&victory);
                        if leadership.wait_for_state_change(LeaseState::Stale).await == LeaseState::Active {
                            return Ok(leadership);
                        }
                    }
                    backoff.wait().await;
                }
            }
        }
    }

    /// Returns `None` if the campaign ended before this process learned of a victory.
    async fn wait_for_victory(&self, campaign: u64) -> Result<Option<control::Leadership>> {
        let (lease, role) = (self.lease.id(), self.role.to_string());
        let request =
            AuthorityRequest::Campaign { lease, campaign, role, max_wait: LONG_POLL_WAIT };
        loop {
            let response =
                self.lease.client.poll_control(ControlRequest::Authority(request.clone())).await?;
            match extract_response!(response, ControlResponse::Campaign(state) => state)? {
                CampaignState::Waiting { .. } => {}
                CampaignState::Elected(victory) => return Ok(Some(victory)),
                CampaignState::Ended => return Ok(None),
            }
        }
    }

    fn assume_leadership(&self, victory: &control::Leadership) -> Leadership {
        let (client, heartbeat) = (self.lease.client.clone(), self.lease.owner.heartbeat.clone());
        let record = heartbeat.add_child(victory.campaign, victory.lease_token);
        let parent = Some((self.lease.clone_for_background(), victory.campaign));
        let owner = Ownership { client, record, heartbeat, parent };
        let lease = Lease::new(owner, self.lease.renewal.clone());
        Leadership { lease, role: self.role.clone(), epoch: victory.epoch }
    }
}

impl Leadership {
    /// Returns the epoch, which is above that of every earlier leader of the role.
    pub fn epoch(&self) -> Epoch {
        self.epoch
    }

    /// Returns the role.
    pub fn role(&self) -> &str {
        &self.role
    }

    /// Stops renewing the epoch, and returns when it is fenced, about one lease duration later.
    /// The leader can act until then and its successor acts from then, so there is no gap.
    ///
    /// Fails with `Indeterminate` if the store has not confirmed the end within the timeout after that.
    pub async fn hand_over(&self) -> Result<()> {
        if let Some((parent, campaign)) = &self.lease.owner.parent {
            parent.resign_in_background(*campaign);
        }
        let heartbeat = &self.lease.owner.heartbeat;
        let deadline = self.client.get_deadline() + heartbeat.lease_duration();
        let end = tokio::time::timeout_at(deadline, self.wait_until_ended());
        heartbeat.reset_watchdog_during(end).await.map_err(|_| {
            let (role, epoch) = (&self.role, self.epoch);
            let message = format!(
                "timed out: the store has not confirmed the end of the epoch: role={role:?}, epoch={epoch}"
            );
            Error::new(ErrorKind::Indeterminate, message)
        })
    }
}

impl std::ops::Deref for Leadership {
    type Target = Lease;

    fn deref(&self) -> &Lease {
        &self.lease
    }
}
