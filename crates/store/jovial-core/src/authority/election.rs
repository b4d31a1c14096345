//! Roles, their queues of candidates, and the child leases of their leaders.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use jovial_proto::control::{CampaignState, EventKind, Leadership, LeaseState};
use jovial_types::{Epoch, Error, LeaseId, Result};
use serde::{Deserialize, Serialize};

use super::AuthorityState;
use super::lease::{EndCause, Lease};
use crate::control::StoredVersion;

/// The most roles under stored version 1, which never forgot one.
const MAX_V1_ROLES: usize = 100_000;
/// The vacant roles are forgotten when the roles outnumber the leases and campaigns by this many.
pub(super) const MAX_VACANT_ROLES: usize = 10_000;
/// The most campaigns of one lease that are waiting or elected.
const MAX_OPEN_CAMPAIGNS: usize = 1024;
/// The ended campaigns of one lease that are remembered individually.
const MAX_ENDED_CAMPAIGNS: usize = 64;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(super) struct Role {
    pub epoch: Epoch,
    /// The child lease of `epoch`, until it has ended.
    pub leader: Option<LeaseId>,
    /// Active leases with their campaign numbers. Empty unless there is a leader.
    pub candidates: VecDeque<(LeaseId, u64)>,
}

impl Role {
    /// Returns a vacant role whose next epoch follows `epoch`.
    pub fn new(epoch: Epoch) -> Self {
        Self { epoch, leader: None, candidates: VecDeque::new() }
    }
}

/// What a child lease won.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(super) struct Election {
    pub parent: LeaseId,
    pub campaign: u64,
    pub role: Arc<str>,
    pub epoch: Epoch,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
enum Campaign {
    Waiting {
        role: Arc<str>,
    },
    Elected {
        child: LeaseId,
    },
    /// Kept so that a late copy of the request does not join the queue again.
    Ended,
}

/// The campaigns of one lease, by number.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct Campaigns {
    entries: BTreeMap<u64, Campaign>,
    /// A number at or below it that is not in `entries` has ended.
    forgotten: Option<u64>,
}

impl Campaigns {
    /// Returns the number and the child lease of each elected campaign.
    pub fn list_children(&self) -> Vec<(u64, LeaseId)> {
        let children = self.entries.iter().filter_map(|(&number, campaign)| match campaign {
            Campaign::Elected { child } => Some((number, *child)),
            _ => None,
        });
        children.collect()
    }

    pub fn count_waiting(&self) -> usize {
        self.entries.values().filter(|it| matches!(it, Campaign::Waiting { .. })).count()
    }

    fn iter_ended(&self) -> impl Iterator<Item = u64> {
        self.entries.iter().filter(|(_, it)| **it == Campaign::Ended).map(|(&number, _)| number)
    }

    fn mark_ended(&mut self, campaign: u64) {
        self.entries.insert(campaign, Campaign::Ended);
        if self.iter_ended().count() > MAX_ENDED_CAMPAIGNS {
            let oldest = self.iter_ended().next().expect("a campaign has ended");
            self.entries.remove(&oldest);
            self.forgotten = self.forgotten.max(Some(oldest));
        }
    }
}

impl AuthorityState {
    pub(super) fn start_campaign(
        &mut self,
        version: StoredVersion,
        principal: &Arc<str>,
        lease: LeaseId,
        campaign: u64,
        role: &str,
    ) -> Result<()> {
        let Lease { campaigns, state, .. } = self.check_owner(principal, lease)?;
        let is_known =
            campaigns.entries.contains_key(&campaign) || Some(campaign) <= campaigns.forgotten;
        if is_known || *state != LeaseState::Active {
            return Ok(());
        }
        if campaigns.entries.len() - campaigns.iter_ended().count() >= MAX_OPEN_CAMPAIGNS {
            return Err(Error::invalid(format!(
                "lease has too many campaigns: lease={lease}, limit={MAX_OPEN_CAMPAIGNS}"
            )));
        }
        if version > StoredVersion::V1 {
            self.check_share(principal)?;
            if self.roles.len() >= self.shares.total() + MAX_VACANT_ROLES {
                self.forget_vacant_roles();
            }
        } else if self.roles.len() >= MAX_V1_ROLES && !self.roles.contains_key(role) {
            return Err(Error::invalid(format!("too many roles: limit={MAX_V1_ROLES}")));
        }
        self.shares.acquire(principal, 1);
        let role: Arc<str> = role.into();
        let vacant = Role::new(self.epoch_floor);
        self.roles.entry(role.clone()).or_insert(vacant).candidates.push_back((lease, campaign));
        let waiting = Campaign::Waiting { role: role.clone() };
        self.get_lease_mut(lease).campaigns.entries.insert(campaign, waiting);
        self.membership.record_role(&role);
        self.elect_next_candidate(&role);
        Ok(())
    }

    /// Raises the epoch floor to the epochs that it forgets, so that none repeats.
    fn forget_vacant_roles(&mut self) {
        let vacant = self.roles.extract_if(.., |_, role| role.leader.is_none());
        self.epoch_floor = vacant.map(|(_, role)| role.epoch).fold(self.epoch_floor, Ord::max);
        self.membership.skip_to_version(self.membership.version() + 1);
    }

    pub(super) fn raise_epoch_floor(&mut self, principal: &str, floor: Epoch) -> Result<()> {
        if floor.0 >= 1 << 53 {
            return Err(Error::invalid(format!("epoch floor must be below 2^53: floor={floor}")));
        }
        if floor > self.epoch_floor {
            self.epoch_floor = floor;
            let message = format!("raised the epoch floor to {floor}");
            self.events.record_event(self.present, EventKind::Election, Some(principal), message);
        }
        Ok(())
    }

    pub(super) fn resign_campaign(
        &mut self,
        principal: &str,
        lease: LeaseId,
        campaign: u64,
    ) -> Result<()> {
        match self.check_owner(principal, lease)?.campaigns.entries.get(&campaign) {
            Some(&Campaign::Elected { child }) => self.stop_renewing(child, EndCause::Closed),
            _ => self.withdraw_campaign(lease, campaign),
        }
        Ok(())
    }

    /// Withdraws the waiting campaigns of `lease`.
    pub(super) fn withdraw_campaigns(&mut self, lease: LeaseId) {
        let entries = self.leases[&lease].campaigns.entries.iter();
        let waiting = entries.filter(|(_, campaign)| matches!(campaign, Campaign::Waiting { .. }));
        for campaign in waiting.map(|(&number, _)| number).collect::<Vec<_>>() {
            self.withdraw_campaign(lease, campaign);
        }
    }

    fn withdraw_campaign(&mut self, lease: LeaseId, campaign: u64) {
        let campaigns = &mut self.get_lease_mut(lease).campaigns;
        let previous = campaigns.entries.get(&campaign).cloned();
        campaigns.mark_ended(campaign);
        if let Some(Campaign::Waiting { role }) = previous {
            self.shares.release(&self.leases[&lease].principal, 1);
            self.get_role_mut(&role).candidates.retain(|&candidate| candidate != (lease, campaign));
            self.membership.record_role(&role);
        }
    }

    /// Passes the role of a child lease that has ended to the next candidate.
    pub(super) fn finish_election(&mut self, election: &Election) {
        self.get_lease_mut(election.parent).campaigns.mark_ended(election.campaign);
        self.get_role_mut(&election.role).leader = None;
        self.elect_next_candidate(&election.role);
    }

    fn get_role_mut(&mut self, role: &str) -> &mut Role {
        self.roles.get_mut(role).expect("a role with a leader or a candidate is kept")
    }

    /// The child starts with its parent's expiry, so a dead candidate delays the next one by no
    /// more than the rest of its own lease.
    fn elect_next_candidate(&mut self, name: &Arc<str>) {
        let floor = self.epoch_floor;
        let role = self.get_role_mut(name);
        if role.leader.is_some() {
            return;
        }
        let Some((parent, campaign)) = role.candidates.pop_front() else { return };
        role.epoch = Epoch(role.epoch.max(floor).0 + 1);
        let election = Election { parent, campaign, role: name.clone(), epoch: role.epoch };
        self.shares.release(&self.leases[&parent].principal, 1);
        let child = self.insert_lease(Lease {
            opened_at: self.present,
            election: Some(election),
            campaigns: Campaigns::default(),
            token: None,
            ..self.leases[&parent].clone()
        });
        self.get_role_mut(name).leader = Some(child);
        self.get_lease_mut(parent).campaigns.entries.insert(campaign, Campaign::Elected { child });
        let message = format!("elected {}", self.leases[&child].format_subject(child));
        self.events.record_event(self.present, EventKind::Election, None, message);
    }

    pub(super) fn get_leadership(&self, child: LeaseId) -> Leadership {
        let entry = &self.leases[&child];
        let election = entry.election.as_ref().expect("a child lease has an election");
        Leadership {
            campaign: election.campaign,
            epoch: election.epoch,
            lease_token: entry.create_lease_token(child),
            is_ending: entry.state != LeaseState::Active,
        }
    }

    pub(super) fn get_campaign_state(
        &self,
        lease: LeaseId,
        campaign: u64,
    ) -> Result<CampaignState> {
        Ok(match self.get_unfenced_lease(lease)?.campaigns.entries.get(&campaign) {
            Some(Campaign::Waiting { role }) => {
                let candidates = self.roles[role].candidates.iter();
                let position = candidates.take_while(|&&it| it != (lease, campaign)).count();
                CampaignState::Waiting { position: position as u32 }
            }
            Some(&Campaign::Elected { child }) => {
                CampaignState::Elected(self.get_leadership(child))
            }
            Some(Campaign::Ended) | None => CampaignState::Ended,
        })
    }
}
