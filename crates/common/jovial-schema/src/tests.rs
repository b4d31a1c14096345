use std::collections::BTreeMap;
use std::time::Duration;

use proptest::prelude::*;
use proptest::test_runner::RngSeed;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use super::*;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
enum OldMessage {
    Ping,
    Write { id: u64, retired: Vec<i32>, rows: BTreeMap<String, Result<u8, String>> },
    Envelope(Option<Box<OldMessage>>, Result<(), f32>),
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
enum NewMessage {
    Truncate(u32),
    Envelope(Option<Box<NewMessage>>, Result<(), f32>),
    Ping,
    Write { timeout: Duration, id: u64, rows: BTreeMap<String, Result<u8, String>>, hint: u8 },
}

const RULES: [(&str, FieldRule); 3] = [
    ("OldMessage.Write.retired", FieldRule::Discardable),
    ("NewMessage.Write.hint", FieldRule::Discardable),
    ("NewMessage.Write.hint", FieldRule::Default(&[9])),
];

/// Passes the schema through its file.
fn trace_schema<T: DeserializeOwned>() -> Schema {
    Schema::parse(&Tracer::default().add_root::<T>("Root").finish().format_file())
}

fn create_converter<From: DeserializeOwned, To: DeserializeOwned>() -> Result<Converter, String> {
    Converter::new("Root", &trace_schema::<From>(), &trace_schema::<To>(), &RULES)
}

fn encode_value(value: &impl Serialize) -> Vec<u8> {
    postcard::to_stdvec(value).unwrap()
}

/// Generates a message of each version with the same meaning.
fn generate_messages() -> impl Strategy<Value = (OldMessage, NewMessage)> {
    let write = any::<(u64, BTreeMap<String, Result<u8, String>>)>().prop_map(|(id, rows)| {
        let old = OldMessage::Write { id, retired: Vec::new(), rows: rows.clone() };
        (old, NewMessage::Write { timeout: Duration::ZERO, id, rows, hint: 9 })
    });
    prop_oneof![Just((OldMessage::Ping, NewMessage::Ping)), write].prop_recursive(
        3,
        3,
        1,
        |inner| {
            inner.prop_map(|(old, new)| {
                let old = OldMessage::Envelope(Some(Box::new(old)), Err(0.5));
                (old, NewMessage::Envelope(Some(Box::new(new)), Err(0.5)))
            })
        },
    )
}

proptest! {
    #![proptest_config(ProptestConfig { cases: 64, rng_seed: RngSeed::Fixed(1), ..<_>::default() })]

    #[test]
    fn convert_whole_values_in_both_directions((old, new) in generate_messages()) {
        let (old, new) = (encode_value(&old), encode_value(&new));
        for (converter, input, expected) in [
            (create_converter::<OldMessage, NewMessage>().unwrap(), &old, &new),
            (create_converter::<NewMessage, OldMessage>().unwrap(), &new, &old),
        ] {
            prop_assert_eq!(&converter.convert(input).unwrap(), expected);
            prop_assert!((0..input.len()).all(|length| converter.convert(&input[..length]).is_err()));
            prop_assert!(converter.convert(&[input, &[0][..]].concat()).is_err());
        }
    }
}

#[test]
fn refuse_to_lose_a_value_unless_it_is_discardable() {
    let converter = create_converter::<NewMessage, OldMessage>().unwrap();
    let convert = |message| converter.convert(&encode_value(&message));
    let create_write = |timeout| NewMessage::Write { timeout, id: 1, rows: [].into(), hint: 3 };
    let expected = OldMessage::Write { id: 1, retired: Vec::new(), rows: [].into() };
    assert_eq!(convert(create_write(Duration::ZERO)), Ok(encode_value(&expected)));
    let names = ["NewMessage.Write.timeout", "NewMessage::Truncate"];
    let messages = [create_write(Duration::from_nanos(1)), NewMessage::Truncate(0)];
    for (message, name) in messages.into_iter().zip(names) {
        assert_eq!(convert(message), Err(ConversionError::Unsupported { name: name.into() }));
    }
    assert_eq!(converter.list_unsupported(), names);
}

#[test]
fn refuse_changed_types_and_reordered_fields() {
    #[derive(Serialize, Deserialize)]
    struct Original {
        start: u32,
        end: u32,
    }
    #[derive(Serialize, Deserialize)]
    struct Reordered {
        end: u32,
        start: u32,
    }
    #[derive(Serialize, Deserialize)]
    struct Signed {
        start: u32,
        end: i32,
    }
    let errors =
        [create_converter::<Original, Reordered>(), create_converter::<Original, Signed>()];
    let expected = [
        "Original.start: the order of the fields changed",
        r#"Original.end: the type changed: from="u32", to="i32""#,
    ];
    assert_eq!(errors.map(Result::unwrap_err), expected);
    assert!(create_converter::<Original, std::ops::Range<u32>>().unwrap().is_identity());
}

#[test]
fn bound_the_work_for_malformed_input() {
    let endless_sequence = encode_value(&u64::MAX);
    assert!(create_converter::<Vec<()>, Vec<()>>().unwrap().convert(&endless_sequence).is_err());
    let deep_nesting = [2, 1].repeat(1 << 20);
    assert!(create_converter::<OldMessage, NewMessage>().unwrap().convert(&deep_nesting).is_err());
}

#[test]
#[should_panic(expected = "The file is frozen")]
fn refuse_a_change_to_a_frozen_file() {
    let file = tempfile::NamedTempFile::new().unwrap();
    let schema = Schema { is_frozen: true, ..trace_schema::<OldMessage>() };
    std::fs::write(&file, schema.format_file()).unwrap();
    trace_schema::<NewMessage>().check_file(&file);
}

#[test]
fn visit_the_same_bytes_after_zero_fields_are_added() {
    fn list_bytes(value: impl Serialize) -> Vec<u8> {
        let mut bytes = Vec::new();
        visit_nonzero_bytes(&value, |part| bytes.extend(part));
        bytes
    }
    let original = list_bytes((256_u64, "a\0"));
    assert_eq!(list_bytes((None::<u8>, 256_u64, Duration::ZERO, "a\0", "", false)), original);
    assert_ne!(list_bytes((256_u64, "a\0", true)), original);
    assert_ne!(list_bytes((256_u64, "\0a")), original);
}
