//! Four bytes that stand for a key in a search for a key range.
//!
//! A *code* says where a key first differs from a *reference*, and has the key's next three bytes.
//! Keys near the reference are thus told apart however long their shared prefix is.

use crate::update::load_prefix;

/// The bytes of a reference that count.
const MAX_REFERENCE_BYTES: usize = 127;

/// Never decreases with `key`.
#[inline]
pub(crate) fn compute_key_code(key: &[u8], reference: &[u8]) -> u32 {
    let reference = &reference[..reference.len().min(MAX_REFERENCE_BYTES)];
    let shared_bytes = key.iter().zip(reference).take_while(|(left, right)| left == right).count();
    let is_below = key.get(shared_bytes) < reference.get(shared_bytes);
    let rank = if is_below { shared_bytes } else { 2 * MAX_REFERENCE_BYTES - shared_bytes };
    (rank as u32) << 24 | (load_prefix(&key[shared_bytes..]) >> 40) as u32
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn keep_the_order_of_keys_with_any_reference() {
        let mut keys = Vec::new();
        for prefix_bytes in [0, 1, 125, 126, 127, 128] {
            for suffix in [&[][..], &[0], &[0, 0], &[0, 9], &[7], &[7, 0, 0, 0, 1], &[255, 255]] {
                keys.push([&vec![7; prefix_bytes], suffix].concat());
            }
        }
        keys.sort();
        for reference in &keys {
            let codes = keys.iter().map(|key| compute_key_code(key, reference));
            assert!(codes.is_sorted(), "reference={reference:?}");
        }
    }

    #[test]
    fn distinguish_keys_after_a_long_prefix() {
        let [first, reference, third, fourth] =
            ["0000", "0100", "0101", "0900"].map(|suffix| format!("tenant/42/orders/{suffix}"));
        let codes = [&first, &reference, &third, &fourth]
            .map(|key| compute_key_code(key.as_bytes(), reference.as_bytes()));
        assert!(codes.is_sorted_by(|left, right| left < right), "codes={codes:x?}");
    }
}
