//! The positions of the listens that a replica pushes to.
//!
//! A listener keeps a few long polls outstanding, as *credits*. The replica answers one with each
//! page, and starts the next page where that one ended, with no word from the listener. Every poll is
//! authorized, admitted and forwarded like any read, and a listener without polls has no queue here.
//!
//! A page says where it starts, and the listener checks that. So a position that is lost, or is ahead
//! of the listener's, costs only a repeated poll.

use std::collections::VecDeque;
use std::time::Duration;

use jovial_types::{NodeId, Timestamp};
use rustc_hash::FxHashMap;

use super::waiting::WaitingRead;
use crate::{ConnectionId, Monotonic};

/// How long a position is kept for the polls that were sent before its page arrived.
const POSITION_TIMEOUT: Duration = Duration::from_secs(1);

/// The gateway, the connection and the id of a listen.
pub type ListenKey = (Option<NodeId>, ConnectionId, u64);

pub fn get_listen_key(read: &WaitingRead) -> Option<ListenKey> {
    let id = read.request.listen_id.filter(|_| read.request.is_long_poll())?;
    Some((read.caller.gateway, read.caller.connection, id))
}

#[derive(Debug, Default)]
struct Listen {
    /// The end of its latest page.
    position: Option<Timestamp>,
    /// When its latest poll ended, unless one is waiting.
    idle_since: Option<Monotonic>,
    /// The polls behind the one that is waiting. They cost nothing at a write.
    later_polls: VecDeque<WaitingRead>,
}

impl Listen {
    fn start_poll(&mut self, mut read: WaitingRead) -> WaitingRead {
        let after = &mut read.request.query.updates_after;
        (*after, self.idle_since) = (self.position.max(*after), None);
        read
    }
}

#[derive(Debug, Default)]
pub struct Listens {
    by_key: FxHashMap<ListenKey, Listen>,
    next_expiry_at: Monotonic,
}

impl Listens {
    /// Returns `read`, unless it must wait for an earlier poll of its listen.
    pub fn admit_read(&mut self, now: Monotonic, read: WaitingRead) -> Option<WaitingRead> {
        let Some(key) = get_listen_key(&read) else { return Some(read) };
        if now >= self.next_expiry_at {
            self.next_expiry_at = now + POSITION_TIMEOUT;
            self.by_key.retain(|_, it| it.idle_since.is_none_or(|it| now < it + POSITION_TIMEOUT));
        }
        let listen =
            self.by_key.entry(key).or_insert(Listen { idle_since: Some(now), ..Listen::default() });
        if listen.idle_since.is_some() {
            return Some(listen.start_poll(read));
        }
        listen.later_polls.push_back(read);
        None
    }

    /// Ends the waiting poll of `key`, with a page through `end` if it got one. Returns the next poll.
    pub fn finish_poll(
        &mut self,
        now: Monotonic,
        key: ListenKey,
        end: Option<Timestamp>,
    ) -> Option<WaitingRead> {
        let listen = self.by_key.get_mut(&key).expect("a listen with a waiting poll is kept");
        (listen.position, listen.idle_since) = (listen.position.max(end), Some(now));
        let next = listen.later_polls.pop_front()?;
        Some(listen.start_poll(next))
    }
}
