//! Replaces the crate `protobuf-build`, through `[patch]`, for the build script of `raft-proto`.
//!
//! That crate runs the `protoc` of the environment, and panics on versions that it does not know.
//! This one has the calls that `raft-proto` makes, and compiles with `protox`, as `jovial-api` does.

use std::error::Error;
use std::path::PathBuf;

use protobuf::Message;
use protobuf::descriptor::FileDescriptorSet;

/// Writes a module for each `.proto` file, and a `mod.rs`, to `$OUT_DIR/protos`.
#[derive(Default)]
pub struct Builder {
    source_directory: PathBuf,
    include_directories: Vec<PathBuf>,
}

impl Builder {
    pub fn new() -> Self {
        Self::default()
    }

    pub fn search_dir_for_protos(&mut self, directory: &str) -> &mut Self {
        self.source_directory = directory.into();
        self
    }

    pub fn includes(&mut self, directories: &[String]) -> &mut Self {
        self.include_directories.extend(directories.iter().map(PathBuf::from));
        self
    }

    /// Adds `rustproto.proto`. `protox` has the `google.protobuf` files itself.
    pub fn include_google_protos(&mut self) -> &mut Self {
        self.includes(&[concat!(env!("CARGO_MANIFEST_DIR"), "/include").to_owned()])
    }

    /// Panics on failure, which fails the build script.
    pub fn generate(&self) {
        self.write_modules().expect("cannot generate the protobuf messages");
    }

    fn write_modules(&self) -> Result<(), Box<dyn Error>> {
        let mut file_names = Vec::new();
        for entry in std::fs::read_dir(&self.source_directory)? {
            file_names.push(entry?.file_name().to_string_lossy().into_owned());
        }
        let mut compiler = protox::Compiler::new(&self.include_directories)?;
        compiler.include_imports(true).open_files(&file_names)?;
        let descriptors =
            FileDescriptorSet::parse_from_bytes(&compiler.encode_file_descriptor_set())?;
        let output_directory = PathBuf::from(std::env::var("OUT_DIR")?).join("protos");
        std::fs::create_dir_all(&output_directory)?;
        let options = protobuf_codegen::Customize { gen_mod_rs: Some(true), ..Default::default() };
        let files = descriptors.get_file();
        Ok(protobuf_codegen::gen_and_write(files, &file_names, &output_directory, &options)?)
    }
}
