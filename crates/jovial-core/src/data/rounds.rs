//! Lets the leaders of a congested node propose together, so that their entries share messages.

use std::time::Duration;

use crate::Monotonic;
use crate::timeline::FloorTicket;

/// A round starts when a floor read completes, since that releases a batch of requests. Commands
/// that need no floor, such as votes and decisions, wait for that, or for one interval at most.
#[derive(Debug, Default)]
pub struct Rounds {
    started_at: Monotonic,
    completed_floor: FloorTicket,
}

impl Rounds {
    /// Returns until when proposals wait, or `None` if they may be made now.
    pub fn get_wait_deadline(
        &mut self,
        now: Monotonic,
        completed_floor: FloorTicket,
        interval: Duration,
    ) -> Option<Monotonic> {
        let deadline = self.started_at + interval;
        if now >= deadline || completed_floor != self.completed_floor {
            *self = Self { started_at: now, completed_floor };
        }
        (now != self.started_at).then_some(deadline)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn wait_for_a_floor_read_or_the_interval() {
        let (mut rounds, millis) = (Rounds::default(), Duration::from_millis);
        let mut get_deadline = |now, ticket, interval| {
            rounds.get_wait_deadline(millis(now), FloorTicket(ticket), millis(interval))
        };
        assert_eq!(get_deadline(10, 1, 5), None);
        assert_eq!(get_deadline(10, 1, 5), None);
        assert_eq!(get_deadline(11, 1, 5), Some(millis(15)));
        assert_eq!(get_deadline(12, 2, 5), None);
        assert_eq!(get_deadline(16, 2, 5), Some(millis(17)));
        assert_eq!(get_deadline(17, 2, 5), None);
        assert_eq!(get_deadline(18, 2, 0), None);
    }
}
