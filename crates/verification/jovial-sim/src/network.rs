//! A network that loses, delays, reorders and duplicates messages.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use jovial_core::{ConnectionId, Input, PeerMessage, PlaneKind};
use jovial_types::NodeId;
use rand::Rng;
use serde::Serialize;

use crate::connection::{Connection, ConnectionFilter};
use crate::world::{Environment, Event};

pub const ZONE_COUNT: u32 = 3;
/// The mean extra delay of a late message. It can outlast an election or a restart.
const LATE_DELAY: Duration = Duration::from_millis(700);
const THROTTLED_BYTES_PER_SEC: u32 = 50_000;

/// Returns the size of `value` when it is encoded.
pub fn count_bytes(value: &impl Serialize) -> usize {
    postcard::serialize_with_flavor(value, postcard::ser_flavors::Size::default())
        .expect("the value encodes")
}

/// A direction between two nodes that carries nothing for a while.
#[derive(Clone, Copy)]
pub struct Cut {
    pub until: Duration,
    pub mode: CutMode,
}

#[derive(Clone, Copy)]
pub enum CutMode {
    /// Messages arrive when the cut ends, as over TCP.
    Buffer,
    Drop,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum MessageClass {
    ControlReplication,
    DataReplication,
    Timeline,
    Control,
    Data,
}

impl MessageClass {
    pub const ALL: [Self; 5] = [
        Self::ControlReplication,
        Self::DataReplication,
        Self::Timeline,
        Self::Control,
        Self::Data,
    ];

    fn of(plane: PlaneKind, message: &PeerMessage) -> Self {
        match (plane, message.get_contents()) {
            (PlaneKind::Control, PeerMessage::Replica(_)) => Self::ControlReplication,
            (PlaneKind::Data, PeerMessage::Replica(_)) => Self::DataReplication,
            (_, PeerMessage::Timeline(_)) => Self::Timeline,
            (_, PeerMessage::Control(_)) => Self::Control,
            _ => Self::Data,
        }
    }
}

/// Delays one class of messages. `None` stands for every node.
#[derive(Clone, Copy)]
pub struct MessageStall {
    pub class: MessageClass,
    pub from: Option<NodeId>,
    pub to: Option<NodeId>,
    pub until: Duration,
}

#[derive(Default)]
pub struct Network {
    pub cuts: BTreeMap<(NodeId, NodeId), Cut>,
    /// The extra delay of each slow direction between two nodes.
    pub link_delays: BTreeMap<(NodeId, NodeId), Duration>,
    /// The directions whose data plane has low bandwidth.
    pub throttled_links: BTreeSet<(NodeId, NodeId)>,
    /// When each direction with a limited bandwidth has sent what it was given.
    idle_times: BTreeMap<(NodeId, NodeId), Duration>,
    /// When the latest message of each direction arrives, if the scenario keeps them in order.
    arrival_times: BTreeMap<(NodeId, NodeId), Duration>,
    pub message_stalls: Vec<MessageStall>,
    /// The probability of each of loss, duplication and lateness.
    pub fault_probability: f64,
    pub connections: BTreeMap<ConnectionId, Connection>,
    /// The client whose mutations of partitions go to `intercepted_requests`.
    pub intercepted_client: Option<u32>,
    pub intercepted_requests: Vec<Event>,
    pub connection_count: u64,
    /// The client connections that carry nothing, and until when.
    pub stalls: Vec<(ConnectionFilter, Duration)>,
}

impl Network {
    pub fn is_cut(&self, from: NodeId, to: NodeId) -> bool {
        self.cuts.contains_key(&(from, to))
    }
}

impl Environment {
    pub fn draw_fault(&mut self) -> bool {
        self.network.fault_probability > 0.0
            && self.random.random_bool(self.network.fault_probability)
    }

    /// Returns the delay between two nodes or clients. An endpoint's number selects its zone.
    pub fn draw_latency(&mut self, from: u32, to: u32) -> Duration {
        let mean = if self.draw_fault() { LATE_DELAY } else { self.scenario.network_latency / 2 };
        let is_remote = from % ZONE_COUNT != to % ZONE_COUNT;
        let distance = self.scenario.zone_round_trip / 2 * u32::from(is_remote);
        distance + self.scenario.network_latency / 2 + self.draw_delay(mean)
    }

    /// Returns the delay of one message, or `None` if it is lost.
    pub fn draw_transit(&mut self, from: NodeId, to: NodeId) -> Option<Duration> {
        let delay = (!self.draw_fault()).then(|| self.draw_latency(from.0, to.0))?;
        if !self.scenario.has_ordered_links {
            return Some(delay);
        }
        let arrival = self.network.arrival_times.entry((from, to)).or_default();
        *arrival = (self.now + delay).max(*arrival);
        Some(*arrival - self.now)
    }

    /// Queues `message` between two data planes. Returns the time until its last byte is sent.
    fn queue_message(&mut self, link: (NodeId, NodeId), message: &PeerMessage) -> Duration {
        let is_throttled = self.network.throttled_links.contains(&link);
        let throttled_rate = is_throttled.then_some(THROTTLED_BYTES_PER_SEC);
        let Some(rate) = throttled_rate.or(self.scenario.link_bytes_per_sec) else {
            return Duration::ZERO;
        };
        let idle_at = self.network.idle_times.entry(link).or_default();
        *idle_at = self.now.max(*idle_at) + Duration::from_secs(count_bytes(message) as u64) / rate;
        *idle_at - self.now
    }

    pub fn send_peer_message(
        &mut self,
        (from, source): (NodeId, PlaneKind),
        (to, plane): (NodeId, PlaneKind),
        message: PeerMessage,
    ) {
        let buffered = match self.network.cuts.get(&(from, to)) {
            Some(Cut { until, mode: CutMode::Buffer }) => until.saturating_sub(self.now),
            Some(_) => return,
            None => self.network.link_delays.get(&(from, to)).copied().unwrap_or_default(),
        };
        let is_data_link = [source, plane] == [PlaneKind::Data; 2];
        let buffered = buffered
            + if is_data_link { self.queue_message((from, to), &message) } else { Duration::ZERO };
        let class = MessageClass::of(plane, &message);
        let stalls = self.network.message_stalls.iter().filter(|stall| {
            stall.class == class
                && stall.from.is_none_or(|node| node == from)
                && stall.to.is_none_or(|node| node == to)
        });
        let buffered =
            stalls.map(|stall| stall.until.saturating_sub(self.now)).fold(buffered, Duration::max);
        if self.draw_fault() && !message.is_at_most_once() {
            let encoded = postcard::to_stdvec(&message).expect("a message encodes");
            let message = postcard::from_bytes(&encoded).expect("a message decodes");
            let delay = buffered + self.draw_delay(LATE_DELAY);
            self.schedule(delay, Event::Peer { to, plane, input: Input::Peer { from, message } });
        }
        if let Some(delay) = self.draw_transit(from, to) {
            self.schedule(
                buffered + delay,
                Event::Peer { to, plane, input: Input::Peer { from, message } },
            );
        }
    }
}
