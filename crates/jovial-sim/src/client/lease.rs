//! Leases, elections and exactly-once attempts. Unlike the library, these clients keep using a
//! lease after it has ended, so that only the store can stop them.

use std::cell::{Cell, RefCell};
use std::rc::Rc;
use std::time::Duration;

use jovial_check::history::{Call, Event, Observation, Reply};
use jovial_client::retry::{Effect, Sequencer};
use jovial_proto::control::{AuthorityRequest, CampaignState, ControlResponse, Owner};
use jovial_proto::data::{Attempt, DataRequest, DataResponse, Mutation, Outcome};
use jovial_proto::{LeaseToken, Refusal, Request, Response};
use jovial_types::{CollectionId, ErrorKind, GroupId, LeaseId};

use super::Client;
use super::transport::{Failure, MAX_WAIT};

const ROLE: &str = "controller";

pub struct Lease {
    lease_token: Cell<LeaseToken>,
    sequencer: RefCell<Sequencer>,
    /// A child lease is renewed through its parent only.
    is_renewable: bool,
    /// The store has reported that the lease is over.
    pub has_ended: Cell<bool>,
    /// The owner no longer renews it.
    pub is_abandoned: Cell<bool>,
    /// The lease of the election that it won last.
    child: RefCell<Option<Rc<Lease>>>,
}

impl Lease {
    fn new(lease_token: LeaseToken, is_renewable: bool) -> Rc<Self> {
        let (sequencer, has_ended, is_abandoned, child) = Default::default();
        Rc::new(Self {
            lease_token: Cell::new(lease_token),
            is_renewable,
            sequencer,
            has_ended,
            is_abandoned,
            child,
        })
    }

    pub fn id(&self) -> LeaseId {
        self.lease_token.get().lease
    }

    fn update_lease_token(&self, lease_token: LeaseToken) {
        if lease_token.expiry > self.lease_token.get().expiry {
            self.lease_token.set(lease_token);
        }
    }
}

impl Client {
    /// Opens a lease, and renews it until it ends or is abandoned.
    pub(super) async fn open_lease(self: &Rc<Self>, duration: Duration) -> Rc<Lease> {
        loop {
            let owner = Owner { name: self.name.clone(), ..Owner::default() };
            let request = AuthorityRequest::OpenLease {
                token: self.simulation.draw(0..u128::MAX),
                owner,
                duration,
            };
            if let Ok(ControlResponse::Lease(grant)) = self.call_authority(request).await {
                let (client, lease) = (self.clone(), Lease::new(grant.lease_token, true));
                let renewed = lease.clone();
                self.simulation.spawn_detached(async move {
                    while !renewed.has_ended.get() && !renewed.is_abandoned.get() {
                        client.renew_lease(&renewed).await;
                        client.sleep_about(duration / 5).await;
                    }
                });
                return lease;
            }
        }
    }

    fn record_end(&self, lease: &Lease) {
        lease.has_ended.set(true);
        self.record_observation(Observation::LeaseEnded { lease: lease.id().0 });
    }

    async fn renew_lease(&self, lease: &Lease) {
        let child = lease.child.borrow().clone();
        let leaderships = match self
            .call_authority(AuthorityRequest::RenewLease {
                lease: lease.id(),
                number: self.take_number(),
            })
            .await
        {
            Ok(ControlResponse::Lease(grant)) => {
                lease.update_lease_token(grant.lease_token);
                grant.leaderships
            }
            Err(failure) if failure.has_kind(ErrorKind::Fenced) => {
                self.record_end(lease);
                Vec::new()
            }
            _ => return,
        };
        let Some(child) = child else { return };
        match leaderships.iter().find(|leadership| leadership.lease_token.lease == child.id()) {
            Some(leadership) => child.update_lease_token(leadership.lease_token),
            None => self.record_end(&child),
        }
    }

    /// Campaigns until it wins, or its lease or the fault phase ends. Returns the campaign and the child lease.
    pub(super) async fn campaign(&self, lease: &Lease) -> Option<(u64, Rc<Lease>)> {
        let (campaign, call_id) =
            (self.take_number(), self.record_call(Call::Campaign { role: ROLE.into() }));
        while !lease.has_ended.get() && self.simulation.is_fault_phase() {
            let request = AuthorityRequest::Campaign {
                lease: lease.id(),
                campaign,
                role: ROLE.into(),
                max_wait: MAX_WAIT,
            };
            match self.call_authority(request).await {
                Ok(ControlResponse::Campaign(CampaignState::Elected(leadership))) => {
                    let child = Lease::new(leadership.lease_token, false);
                    let reply = Reply::Elected { epoch: leadership.epoch.0, lease: child.id().0 };
                    self.record_event(&Event::Reply(call_id, reply));
                    lease.child.replace(Some(child.clone()));
                    return Some((campaign, child));
                }
                Ok(ControlResponse::Campaign(CampaignState::Waiting { .. })) => {}
                Ok(_) => break,
                Err(_) => self.sleep_about(MAX_WAIT).await,
            }
        }
        None
    }

    /// Asks the authority to end `lease`. It stays valid until its expiry, so no reply is recorded.
    pub(super) async fn give_up_lease(&self, lease: &Lease, request: AuthorityRequest) {
        self.record_call(Call::EndLease { lease: lease.id().0 });
        let _ = self.call_authority(request).await;
    }

    /// Runs attempts until one is neither aborted nor refused for a lease token that has since been renewed.
    pub(super) async fn run_attempts(
        &self,
        lease: &Lease,
        group: GroupId,
        build_request: impl Fn(Attempt) -> DataRequest,
    ) -> Result<Outcome, Failure> {
        for retry_count in 0.. {
            let (first_lease_token, sequence) =
                (lease.lease_token.get(), lease.sequencer.borrow_mut().begin_attempt());
            let build_send = || {
                let watermark = lease.sequencer.borrow().watermark();
                Request::Data(build_request(Attempt {
                    lease_token: lease.lease_token.get(),
                    sequence,
                    watermark,
                }))
            };
            let result = self.call(group, Effect::Sequenced, build_send).await;
            lease.sequencer.borrow_mut().end_attempt(sequence);
            match result {
                Ok(Response::Data(DataResponse::Outcome(outcome))) => return Ok(outcome),
                Ok(other) => panic!("unexpected response={other:?}"),
                Err(Failure::Refused(Refusal::Aborted)) if retry_count < 4 => {}
                Err(stale @ Failure::Refused(Refusal::StaleLeaseToken)) => {
                    if lease.is_renewable
                        && !lease.is_abandoned.get()
                        && lease.lease_token.get() == first_lease_token
                    {
                        self.renew_lease(lease).await;
                    }
                    if lease.lease_token.get() == first_lease_token {
                        return Err(stale);
                    }
                }
                Err(failure) => return Err(failure),
            }
        }
        unreachable!("the loop has no end")
    }

    /// Applies `mutation` on the partition of `collection`, following it if it moves.
    pub(super) async fn mutate(
        &self,
        lease: &Lease,
        collection: CollectionId,
        mutation: Mutation,
    ) -> Result<Outcome, Failure> {
        self.follow_moves(async || {
            let partition = self.get_partition(collection);
            let build_request =
                |attempt| DataRequest::Mutate { partition, attempt, mutation: mutation.clone() };
            self.run_attempts(lease, partition, build_request).await
        })
        .await
    }
}
