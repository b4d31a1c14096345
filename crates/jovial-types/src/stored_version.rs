//! Fields that a stored type gained in a later version of its format.
//!
//! `postcard` has no tags, so an older value simply lacks the bytes of such a field.

use std::cell::Cell;

use serde::{Deserialize, Deserializer};

thread_local! {
    static STORED_VERSION: Cell<u8> = const { Cell::new(u8::MAX) };
}

/// Decodes `bytes`, which are a log entry or a checkpoint of `version`, without their header.
pub fn decode_stored<'a, T: Deserialize<'a>>(version: u8, bytes: &'a [u8]) -> Option<T> {
    let previous = STORED_VERSION.replace(version);
    let result = postcard::from_bytes(bytes);
    STORED_VERSION.set(previous);
    result.ok()
}

/// The `deserialize_with` function of a field that version 3 added. Within [`decode_stored`] of an
/// earlier version, it reads nothing and returns the default.
///
/// One replica may decode an old checkpoint while another replays the entries before it. Both must
/// reach the same state, so an entry of an earlier version must leave the field at its default.
pub fn deserialize_since_version_3<'de, D, T>(deserializer: D) -> Result<T, D::Error>
where
    D: Deserializer<'de>,
    T: Deserialize<'de> + Default,
{
    if STORED_VERSION.get() < 3 { Ok(T::default()) } else { T::deserialize(deserializer) }
}

/// Like [`deserialize_since_version_3`], for a field at the end of a checkpoint. The earliest
/// checkpoints of version 3 end before it.
pub fn deserialize_last_field<'de, D, T>(deserializer: D) -> Result<T, D::Error>
where
    D: Deserializer<'de>,
    T: Deserialize<'de> + Default,
{
    Ok(deserialize_since_version_3(deserializer).unwrap_or_default())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[derive(Debug, Deserialize, PartialEq)]
    struct Value(u8, #[serde(deserialize_with = "deserialize_since_version_3")] u8, u8);

    #[test]
    fn read_a_last_field_only_if_it_is_present() {
        #[derive(Debug, Deserialize, PartialEq)]
        struct Checkpoint(u8, #[serde(deserialize_with = "deserialize_last_field")] Vec<u8>);
        assert_eq!(decode_stored(3, &[1, 1, 2]), Some(Checkpoint(1, vec![2])));
        assert_eq!(decode_stored(3, &[1]), Some(Checkpoint(1, vec![])));
    }

    #[test]
    fn read_an_added_field_only_from_its_version_on() {
        assert_eq!(decode_stored(3, &[1, 2, 3]), Some(Value(1, 2, 3)));
        assert_eq!(decode_stored(2, &[1, 3]), Some(Value(1, 0, 3)));
        assert_eq!(postcard::from_bytes(&[1, 2, 3]), Ok(Value(1, 2, 3)));
    }
}
