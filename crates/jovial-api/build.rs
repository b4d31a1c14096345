//! Generates the messages and stubs from `proto/`, with the `serde` attributes of the JSON API.

use std::error::Error;
use std::path::PathBuf;

use prost::Message;
use protox::prost_reflect::{FieldDescriptor, Kind};

const PROTO_DIRECTORY: &str = "../../proto";

fn main() -> Result<(), Box<dyn Error>> {
    println!("cargo::rerun-if-changed={PROTO_DIRECTORY}");
    let mut compiler = protox::Compiler::new([PROTO_DIRECTORY])?;
    compiler.include_source_info(true).open_file("jovial/v1/session.proto")?;
    let descriptors = compiler.file_descriptor_set();
    let output_directory = PathBuf::from(std::env::var("OUT_DIR")?);
    std::fs::write(output_directory.join("descriptors.bin"), descriptors.encode_to_vec())?;

    let mut builder = tonic_prost_build::configure()
        .build_transport(false)
        .bytes(".")
        .type_attribute(".", "#[derive(serde::Serialize, serde::Deserialize)]")
        .enum_attribute(".", r#"#[serde(rename_all = "snake_case")]"#)
        .message_attribute(".", "#[serde(default, deny_unknown_fields)]");
    for message in compiler.descriptor_pool().all_messages() {
        for field in message.fields() {
            if let Some(attribute) = get_serde_attribute(&field) {
                builder = builder.field_attribute(format!(".{}", field.full_name()), attribute);
            }
        }
    }
    Ok(builder.compile_fds(descriptors)?)
}

fn get_serde_attribute(field: &FieldDescriptor) -> Option<String> {
    let module = match field.kind() {
        Kind::Bytes if field.is_list() => "text_list".to_owned(),
        Kind::Bytes if field.supports_presence() => "optional_text".to_owned(),
        Kind::Bytes => "text".to_owned(),
        Kind::Enum(enumeration) => format!("Enumeration::<{}>", enumeration.name()),
        Kind::Message(message) if message.name() == "RowBatch" => {
            return Some(r#"#[serde(skip_serializing_if = "Vec::is_empty")]"#.to_owned());
        }
        _ => return None,
    };
    Some(format!(r#"#[serde(with = "crate::json::{module}")]"#))
}
