//! Passes clients' requests through the production request filter to the planes, and their results
//! back. It stands for `client.rs` and `responder.rs` of `jovial-store`, and has no policy.

use std::rc::Rc;
use std::time::Duration;

use jovial_core::gateway::{Permit, RequestFilter, Requester, VerifiedTokens, authorize_admin};
use jovial_core::{Caller, ConnectionId, Input, PlaneKind};
use jovial_proto::admin::{AdminRequest, AdminResponse};
use jovial_proto::{Rejection, Request, RequestFrame, Response, ResponseFrame};
use jovial_types::{Error, ErrorKind};
use rustc_hash::FxHashMap;

use super::{Lane, Node};
use crate::connection::InboundRequest;
use crate::world::Environment;

const MAX_REQUEST_BYTES_IN_FLIGHT: usize = 16 << 20;

/// An admitted request that awaits its result.
struct Responder {
    requester: Rc<Requester>,
    frame_id: u64,
    /// When it stopped waiting for load.
    started_at: Duration,
    _permit: Permit,
}

pub struct Requests {
    pub filter: RequestFilter,
    responders: FxHashMap<u64, Responder>,
    last_request_id: u64,
}

impl Requests {
    pub fn new() -> Self {
        Self {
            filter: RequestFilter::new(MAX_REQUEST_BYTES_IN_FLIGHT),
            responders: FxHashMap::default(),
            last_request_id: 0,
        }
    }

    fn register_caller(
        &mut self,
        requester: &Rc<Requester>,
        (frame_id, started_at): (u64, Duration),
        permit: Permit,
    ) -> Caller {
        self.last_request_id += 1;
        let responder =
            Responder { requester: requester.clone(), frame_id, started_at, _permit: permit };
        self.responders.insert(self.last_request_id, responder);
        Caller::new(requester.connection, self.last_request_id)
    }

    pub fn record_start(&mut self, now: Duration, caller: Caller) {
        self.responders.entry(caller.request_id).and_modify(|responder| responder.started_at = now);
    }

    pub fn respond(
        &mut self,
        environment: &mut Environment,
        caller: Caller,
        mut result: Result<Response, Rejection>,
    ) {
        let Some(Responder { requester, frame_id, started_at, .. }) =
            self.responders.remove(&caller.request_id)
        else {
            return;
        };
        if let Ok(Response::Control(response)) = &mut result {
            self.filter.prepare_response(&requester, response);
        }
        let frame = ResponseFrame::new(frame_id, result)
            .with_service_time(environment.now.saturating_sub(started_at));
        environment.send_response(requester.connection, frame);
    }
}

impl Node {
    pub fn handle_request(&mut self, environment: &mut Environment, request: InboundRequest) {
        let (connection, id) = (request.requester.connection, request.frame.id);
        environment.observe_request(self.id, &request.frame.request);
        if let Some(result) = self.route_request(environment, request).transpose() {
            let process = self.process.as_mut().expect("the node is running");
            process.get_thread(PlaneKind::Data).charge_response(environment.now);
            environment.send_response(connection, ResponseFrame::new(id, result));
        }
    }

    /// Returns the result, if the request has one at once.
    fn route_request(
        &mut self,
        environment: &mut Environment,
        InboundRequest { requester, frame, frame_bytes }: InboundRequest,
    ) -> Result<Option<Response>, Rejection> {
        let RequestFrame { id, timeout_ms, request } = frame;
        let process = self.process.as_mut().expect("the node is running");
        let (requests, publisher) = (&mut process.requests, &mut process.publisher);
        match request {
            Request::Data(mut request) => {
                let verified = &mut VerifiedTokens::default();
                let permit = requests.filter.check_data_request(
                    &requester,
                    verified,
                    &mut request,
                    frame_bytes,
                )?;
                let caller = requests.register_caller(&requester, (id, environment.now), permit);
                let timeout = Duration::from_millis(timeout_ms.into());
                self.add_to_batch(
                    environment,
                    PlaneKind::Data,
                    Input::DataRequest { caller, request, timeout },
                );
            }
            Request::Control(mut request) => {
                let permit =
                    requests.filter.check_control_request(&requester, &mut request, frame_bytes)?;
                let caller = requests.register_caller(&requester, (id, environment.now), permit);
                let input = Input::ControlRequest {
                    caller,
                    principal: requester.identity.clone(),
                    request,
                };
                self.add_to_batch(environment, PlaneKind::Control, input);
            }
            Request::Frontier(request) => {
                let masked =
                    requests.filter.check_subscription(&requester, request.partitions())?;
                publisher.handle_request(
                    Caller::new(requester.connection, id),
                    request,
                    &masked,
                )?;
                self.schedule_poll(environment, Lane::Publisher, Duration::ZERO);
            }
            Request::Admin(request) => {
                authorize_admin(&requester.principal, &request)?;
                return match request {
                    AdminRequest::Ping => Ok(Some(Response::Admin(AdminResponse::Pong))),
                    _ => {
                        Err(Rejection::Failed(Error::new(ErrorKind::Unavailable, "not simulated")))
                    }
                };
            }
        }
        Ok(None)
    }

    pub fn handle_closed_connection(
        &mut self,
        environment: &mut Environment,
        connection: ConnectionId,
    ) {
        self.process.as_mut().expect("the node is running").publisher.close_connection(connection);
        self.add_to_batch(environment, PlaneKind::Data, Input::ClientDisconnected { connection });
    }
}
