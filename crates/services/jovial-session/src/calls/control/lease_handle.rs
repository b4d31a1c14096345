//! The handle of a caller's lease, from which every session can compute the lease's id.

use std::collections::HashMap;
use std::time::Duration;

use jovial_client::LeaseId;
use parking_lot::Mutex;
use tokio::time::Instant;

use crate::access::Caller;
use crate::registry::HANDLE_LIMIT;

/// These are inverse modulo 2^64. The first keeps the handles of consecutive leases far apart.
const FACTOR: u64 = 0x9E37_79B9_7F4A_7C15;
const INVERSE_FACTOR: u64 = 0xF1DE_83E1_9937_733D;
/// Exceeds the time from a lease's close until the authority has ended it.
const ENDED_HANDLE_TIMEOUT: Duration = Duration::from_secs(30);

/// A bijection between lease ids and handles. The handle of another cluster or caller decodes to an
/// id that no lease has. All releases of sessions must compute the same.
pub struct HandleCodec {
    mask: u64,
}

impl HandleCodec {
    pub fn new(cluster_id: u64, caller: &Caller) -> Self {
        let identity = format!("{} {}", caller.0.role, caller.0.name);
        let mix = |hash: u64, byte| (hash ^ u64::from(byte)).wrapping_mul(FACTOR).rotate_left(32);
        Self { mask: identity.bytes().fold(cluster_id, mix) }
    }

    pub fn encode_lease(&self, lease: LeaseId) -> u64 {
        (lease.0 ^ self.mask).wrapping_mul(FACTOR) % HANDLE_LIMIT
    }

    pub fn decode_handle(&self, handle: u64) -> LeaseId {
        LeaseId((handle.wrapping_mul(INVERSE_FACTOR) ^ self.mask) % HANDLE_LIMIT)
    }
}

/// The handles whose leases have ended in this session, although the authority may still list them.
#[derive(Default)]
pub struct EndedHandles(Mutex<HashMap<u64, Instant>>);

impl EndedHandles {
    pub fn insert_handle(&self, handle: u64) {
        self.0.lock().insert(handle, Instant::now() + ENDED_HANDLE_TIMEOUT);
    }

    pub fn has_handle(&self, handle: u64) -> bool {
        self.0.lock().contains_key(&handle)
    }

    pub fn remove_expired(&self, now: Instant) {
        self.0.lock().retain(|_, deadline| *deadline > now);
    }
}

#[cfg(test)]
mod tests {
    use jovial_net::Principal;

    use super::*;

    #[test]
    fn decode_handle_only_for_its_cluster_and_caller() {
        let owner = Caller(Principal::local());
        let other = Caller(Principal { name: "other".into(), ..Principal::local() });
        for lease in [1, 2, 1_800_000_000_000_000].map(LeaseId) {
            let handle = HandleCodec::new(7, &owner).encode_lease(lease);
            assert!(handle < HANDLE_LIMIT);
            assert_eq!(HandleCodec::new(7, &owner).decode_handle(handle), lease);
            for codec in [HandleCodec::new(8, &owner), HandleCodec::new(7, &other)] {
                assert!(codec.decode_handle(handle).0.abs_diff(lease.0) > 1 << 32);
            }
        }
    }
}
