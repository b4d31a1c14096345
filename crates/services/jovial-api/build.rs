//! Generates the messages and stubs from `proto/`, with the `serde` attributes of the JSON API.

use std::error::Error;
use std::path::PathBuf;

use prost::Message;
use protox::prost_reflect::{FieldDescriptor, Kind};

const PROTO_DIRECTORY: &str = "../../../proto";

/// The fields that JSON must have, by message. Any other field defaults as in protobuf.
const REQUIRED_FIELDS: &[(&str, &[&str])] = &[
    ("WriteBatch", &["table", "keys"]),
    ("Shard", &["index", "count"]),
    ("Target", &["collection"]),
    ("Precondition", &["table"]),
    ("MetadataVersion", &["collection", "version"]),
    ("GetOutcomeRequest", &["idempotency_key"]),
    ("SplitSnapshotRequest", &["collection", "count"]),
    ("ExtendReservationRequest", &["reservation", "duration_ms"]),
    ("ReleaseReservationRequest", &["reservation"]),
    ("RenewHoldRequest", &["hold"]),
    ("ReleaseHoldRequest", &["hold"]),
    ("CreateSavepointRequest", &["name", "collections", "ttl_ms"]),
    ("SetMetadataRequest", &["name", "metadata"]),
    ("DropTenantRequest", &["tenant"]),
    ("GetErasureRequest", &["tenant", "tenant_id"]),
    ("OpenLeaseRequest", &["name"]),
    ("RenewLeaseRequest", &["lease"]),
    ("CloseLeaseRequest", &["lease"]),
    ("CampaignRequest", &["lease", "role"]),
    ("AddHoldsRequest", &["lease", "sinces"]),
    ("DowngradeHoldsRequest", &["lease", "sinces"]),
    ("SetHoldLagsRequest", &["lease", "lags_ms"]),
    ("AdvanceHoldsRequest", &["lease", "frontier"]),
    ("RemoveHoldsRequest", &["lease", "collections"]),
    ("OpenWriterRequest", &["lease", "source"]),
    ("CloseWriterRequest", &["lease", "source_id", "generation"]),
    ("AppendRequest", &["lease", "source_id", "generation", "expected_upper", "new_upper"]),
    ("AdvanceSourcesRequest", &["lease", "writers", "new_upper"]),
    ("WriterId", &["source_id", "generation"]),
    ("UpdateBatch", &["timestamp", "keys"]),
];

/// The optional fields for which `null` is refused, since their absence changes what is read,
/// written or checked. They are omitted when they are absent.
const NON_NULL_FIELDS: &[&str] = &[
    "diff",
    "key",
    "attempt_id",
    "history_version",
    "is_timestamp_inexact",
    "timestamp",
    "from_timestamp",
    "updates_after",
    "retention_ms",
    "value",
    "lease",
    "token",
    "name",
    "position",
    "expected_generation",
    "expected_epoch",
    "issued_at",
    "readable_from",
];

/// The fields that are omitted when they have their default, which earlier releases then accept.
const OMITTED_DEFAULT_FIELDS: &[&str] = &[
    "jovial.v1.Write.op",
    "jovial.v1.WriteBatch.op",
    "jovial.v1.Precondition.absent",
    "jovial.v1.CommitRequest.is_continued",
    "jovial.v1.CommitRequest.key_created_at",
    "jovial.v1.CloseLeaseResponse.ended_lease_id",
    "jovial.v1.Savepoint.advance_id",
    "jovial.v1.AdvanceSavepointRequest.advance_id",
];

/// The field for which `""` is refused: protobuf would take an unset variable for no key.
const NON_EMPTY_FIELD: &str = "jovial.v1.CommitRequest.idempotency_key";

fn main() -> Result<(), Box<dyn Error>> {
    println!("cargo::rerun-if-changed={PROTO_DIRECTORY}");
    let mut compiler = protox::Compiler::new([PROTO_DIRECTORY])?;
    compiler
        .include_source_info(true)
        .open_files(["jovial/v1/session.proto", "jovial/v1/control.proto"])?;
    let descriptors = compiler.file_descriptor_set();
    let output_directory = PathBuf::from(std::env::var("OUT_DIR")?);
    std::fs::write(output_directory.join("descriptors.bin"), descriptors.encode_to_vec())?;

    let mut builder = tonic_prost_build::configure()
        .build_transport(false)
        .codec_path("crate::codec::BoundedCodec")
        .bytes(".")
        .btree_map(".")
        .type_attribute(".", "#[derive(serde::Serialize, serde::Deserialize)]")
        .enum_attribute(".", r#"#[serde(rename_all = "snake_case")]"#)
        .message_attribute(".", "#[serde(deny_unknown_fields)]")
        .message_attribute(
            ".jovial.v1.Write",
            r#"#[serde(try_from = "crate::json::WriteFields")]"#,
        );
    for message in compiler.descriptor_pool().all_messages() {
        for field in message.fields() {
            let attribute = format!("#[serde({})]", list_serde_options(&field).join(", "));
            builder = builder.field_attribute(format!(".{}", field.full_name()), attribute);
        }
    }
    Ok(builder.compile_fds(descriptors)?)
}

fn list_serde_options(field: &FieldDescriptor) -> Vec<String> {
    let is_required = REQUIRED_FIELDS.iter().any(|(message, fields)| {
        *message == field.parent_message().name() && fields.contains(&field.name())
    });
    let is_non_null = field.supports_presence() && NON_NULL_FIELDS.contains(&field.name());
    let is_row_batch = field.kind().as_message().is_some_and(|kind| kind.name() == "RowBatch");
    let is_non_empty = field.full_name() == NON_EMPTY_FIELD;
    let module = match field.kind() {
        _ if is_non_empty => Some("idempotency_key".to_owned()),
        Kind::Bytes if field.is_list() => Some("text_list".to_owned()),
        Kind::Bytes if is_non_null => Some("non_null_text".to_owned()),
        Kind::Bytes if field.supports_presence() => Some("optional_text".to_owned()),
        Kind::Bytes => Some("text".to_owned()),
        Kind::Enum(enumeration) => Some(format!("Enumeration::<{}>", enumeration.name())),
        _ => is_non_null.then(|| "non_null".to_owned()),
    };
    let options = [
        (!is_required).then(|| "default".to_owned()),
        is_non_null.then(|| r#"skip_serializing_if = "Option::is_none""#.to_owned()),
        OMITTED_DEFAULT_FIELDS
            .contains(&field.full_name())
            .then(|| r#"skip_serializing_if = "crate::json::is_default""#.to_owned()),
        is_non_empty.then(|| r#"skip_serializing_if = "String::is_empty""#.to_owned()),
        field
            .is_map()
            .then(|| r#"skip_serializing_if = "std::collections::BTreeMap::is_empty""#.to_owned()),
        is_row_batch.then(|| r#"skip_serializing_if = "Vec::is_empty""#.to_owned()),
        module.map(|module| format!(r#"with = "crate::json::{module}""#)),
    ];
    options.into_iter().flatten().collect()
}
