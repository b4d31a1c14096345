//! The JSON form of the fields that `serde` does not derive well.
//!
//! A byte string is a JSON string if it is UTF-8, and `{"base64": "..."}` otherwise. Both forms are
//! accepted for any value. An enumeration is its name in snake case.

use std::fmt;
use std::marker::PhantomData;

use base64::prelude::{BASE64_STANDARD, Engine};
use bytes::Bytes;
use serde::de::value::MapAccessDeserializer;
use serde::de::{DeserializeOwned, Error, MapAccess, Visitor};
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::{Operation, Write};

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct Binary {
    base64: String,
}

#[derive(Serialize, Deserialize)]
#[serde(transparent)]
struct Text(#[serde(with = "text")] Bytes);

/// A [`Write`] as JSON has it, in which the operation decides which fields must be present.
#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct WriteFields {
    table: String,
    #[serde(default, with = "non_null")]
    op: Option<Operation>,
    #[serde(default, with = "non_null_text")]
    key: Option<Bytes>,
    #[serde(default, with = "non_null_text")]
    value: Option<Bytes>,
    #[serde(default, with = "non_null")]
    diff: Option<i64>,
}

impl TryFrom<WriteFields> for Write {
    type Error = String;

    fn try_from(WriteFields { table, op, key, value, diff }: WriteFields) -> Result<Self, String> {
        let op = op.unwrap_or(Operation::Write);
        let [takes_key, takes_value, _] = op.list_taken_fields();
        for (field, is_present, is_taken) in
            [("key", key.is_some(), takes_key), ("value", value.is_some(), takes_value)]
        {
            match (is_present, is_taken) {
                (false, true) => return Err(format!("missing field `{field}`")),
                (true, false) => {
                    return Err(format!("the operation takes no `{field}`: op={op:?}"));
                }
                _ => {}
            }
        }
        let (key, value) = (key.unwrap_or_default(), value.unwrap_or_default());
        Ok(Self { table, key, value, diff, op: op.into() })
    }
}

pub fn is_default<T: Default + PartialEq>(value: &T) -> bool {
    *value == T::default()
}

struct TextVisitor;

impl<'de> Visitor<'de> for TextVisitor {
    type Value = Bytes;

    fn expecting(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(r#"a string or {"base64": "..."}"#)
    }

    fn visit_str<E: Error>(self, text: &str) -> Result<Bytes, E> {
        Ok(Bytes::copy_from_slice(text.as_bytes()))
    }

    fn visit_map<A: MapAccess<'de>>(self, map: A) -> Result<Bytes, A::Error> {
        let binary = Binary::deserialize(MapAccessDeserializer::new(map))?;
        let decoded = BASE64_STANDARD.decode(binary.base64);
        decoded.map(Bytes::from).map_err(|error| Error::custom(format!("invalid base64: {error}")))
    }
}

pub mod text {
    use super::*;

    pub fn serialize<S: Serializer>(bytes: &Bytes, serializer: S) -> Result<S::Ok, S::Error> {
        match str::from_utf8(bytes) {
            Ok(text) => serializer.serialize_str(text),
            Err(_) => Binary { base64: BASE64_STANDARD.encode(bytes) }.serialize(serializer),
        }
    }

    pub fn deserialize<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Bytes, D::Error> {
        deserializer.deserialize_any(TextVisitor)
    }
}

pub mod optional_text {
    use super::*;

    pub fn serialize<S: Serializer>(
        bytes: &Option<Bytes>,
        serializer: S,
    ) -> Result<S::Ok, S::Error> {
        bytes.clone().map(Text).serialize(serializer)
    }

    pub fn deserialize<'de, D: Deserializer<'de>>(
        deserializer: D,
    ) -> Result<Option<Bytes>, D::Error> {
        Ok(Option::<Text>::deserialize(deserializer)?.map(|text| text.0))
    }
}

/// An optional field that may be absent, but not `null`.
pub mod non_null {
    use super::*;

    pub fn serialize<S: Serializer, T: Serialize>(
        value: &Option<T>,
        serializer: S,
    ) -> Result<S::Ok, S::Error> {
        value.serialize(serializer)
    }

    pub fn deserialize<'de, D: Deserializer<'de>, T: Deserialize<'de>>(
        deserializer: D,
    ) -> Result<Option<T>, D::Error> {
        T::deserialize(deserializer).map(Some)
    }
}

/// Like [`non_null`], for a byte string.
pub mod non_null_text {
    pub use super::optional_text::serialize;
    use super::*;

    pub fn deserialize<'de, D: Deserializer<'de>>(
        deserializer: D,
    ) -> Result<Option<Bytes>, D::Error> {
        text::deserialize(deserializer).map(Some)
    }
}

/// A key that may be absent, but not empty.
pub mod idempotency_key {
    use super::*;

    pub fn serialize<S: Serializer>(key: &str, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.serialize_str(key)
    }

    pub fn deserialize<'de, D: Deserializer<'de>>(deserializer: D) -> Result<String, D::Error> {
        let message = "idempotency_key is empty: give TENANT/KEY, or omit the field";
        let key = String::deserialize(deserializer)?;
        if key.is_empty() { Err(Error::custom(message)) } else { Ok(key) }
    }
}

pub mod text_list {
    use super::*;

    pub fn serialize<S: Serializer>(list: &[Bytes], serializer: S) -> Result<S::Ok, S::Error> {
        serializer.collect_seq(list.iter().cloned().map(Text))
    }

    pub fn deserialize<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Vec<Bytes>, D::Error> {
        Ok(Vec::<Text>::deserialize(deserializer)?.into_iter().map(|text| text.0).collect())
    }
}

/// Converts the `i32` in which `prost` stores an enumeration `T`.
pub struct Enumeration<T>(PhantomData<T>);

impl<T> Enumeration<T>
where
    T: Serialize + DeserializeOwned + Into<i32> + TryFrom<i32, Error = prost::UnknownEnumValue>,
{
    pub fn serialize<S: Serializer>(number: &i32, serializer: S) -> Result<S::Ok, S::Error> {
        T::try_from(*number).map_err(serde::ser::Error::custom)?.serialize(serializer)
    }

    pub fn deserialize<'de, D: Deserializer<'de>>(deserializer: D) -> Result<i32, D::Error> {
        T::deserialize(deserializer).map(Into::into)
    }
}

#[cfg(test)]
mod tests {
    use serde_json::{from_value, json, to_value};

    use crate::{Freshness, ReadRequest, Row, Write};

    #[test]
    fn encode_non_utf8_bytes_as_base64() {
        let row = Row { key: "é".into(), value: vec![0xff, 0].into(), ..Row::default() };
        let encoded = to_value(&row).unwrap();
        assert_eq!(encoded["key"], json!("é"));
        assert_eq!(encoded["value"], json!({"base64": "/wA="}));
        assert_eq!(from_value::<Row>(encoded).unwrap(), row);
    }

    #[test]
    fn decode_enumerations_and_optional_bytes() {
        let targets = json!([{"collection": "a/b", "key": ""}, {"collection": "a/b"}]);
        let request = json!({"freshness": "available", "targets": targets});
        let request: ReadRequest = from_value(request).unwrap();
        assert_eq!(request.freshness(), Freshness::Available);
        assert_eq!(request.targets[0].key, Some("".into()));
        assert_eq!(request.targets[1].key, None);
    }

    #[test]
    fn reject_missing_and_null_fields_of_write() {
        let complete = json!({"table": "a/b", "key": "", "value": "", "diff": -1});
        assert_eq!(from_value::<Write>(complete.clone()).unwrap().diff, Some(-1));
        for field in ["table", "key", "value", "diff"] {
            let mut write = complete.clone();
            write[field].take();
            assert!(from_value::<Write>(write.clone()).is_err(), "null field={field}");
            write.as_object_mut().unwrap().remove(field);
            assert_eq!(from_value::<Write>(write).is_ok(), field == "diff", "field={field}");
        }
    }

    #[test]
    fn reject_unknown_field() {
        let error = from_value::<Write>(json!({"tabel": "a/b"})).unwrap_err();
        assert!(error.to_string().contains("unknown field `tabel`"), "{error}");
    }
}
