//! All versions of one format.

use std::sync::OnceLock;

use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::{ConversionError, Converter, FieldRule, Schema, get_encoded_size};

/// The converters of one root, between an earlier version and the latest.
struct RootConverters {
    root: String,
    version: u32,
    upgrade: Converter,
    downgrade: Converter,
}

/// The schema files of a format. They are parsed when an earlier version is first used.
pub struct FormatHistory {
    files: &'static [(u32, &'static str)],
    rules: &'static [(&'static str, FieldRule)],
    converters: OnceLock<Vec<RootConverters>>,
}

impl FormatHistory {
    /// `files` has each version and its schema. The last one describes the Rust types.
    pub const fn new(
        files: &'static [(u32, &'static str)],
        rules: &'static [(&'static str, FieldRule)],
    ) -> Self {
        Self { files, rules, converters: OnceLock::new() }
    }

    pub fn latest_version(&self) -> u32 {
        self.files[self.files.len() - 1].0
    }

    /// Returns the parts of `header`, followed by the encoding of `value` in `version`. Panics if that lacks `root`.
    pub fn encode(
        &self,
        (root, version): (&str, u32),
        header: &[&[u8]],
        value: &impl Serialize,
    ) -> Result<Vec<u8>, ConversionError> {
        let header_bytes: usize = header.iter().map(|part| part.len()).sum();
        let mut output = Vec::with_capacity(header_bytes + get_encoded_size(value));
        header.iter().for_each(|part| output.extend_from_slice(part));
        if version == self.latest_version() {
            postcard::to_io(value, &mut output).expect("the value is serializable");
        } else {
            let input = postcard::to_stdvec(value).expect("the value is serializable");
            let converter = self.find_downgrade(root, version).expect("the version has the root");
            converter.convert_into(&input, &mut output)?;
        }
        Ok(output)
    }

    /// Returns `None` unless `bytes` are exactly one value of a known `version`.
    pub fn decode<T: DeserializeOwned>(
        &self,
        (root, version): (&str, u32),
        bytes: &[u8],
    ) -> Option<T> {
        if version != self.latest_version() {
            let converted = self.find_upgrade(root, version)?.convert(bytes).ok()?;
            return self.decode((root, self.latest_version()), &converted);
        }
        let (value, rest) = postcard::take_from_bytes(bytes).ok()?;
        rest.is_empty().then_some(value)
    }

    /// Returns the converter of `root` from the earlier `version` to the latest, if both have it.
    pub fn find_upgrade(&self, root: &str, version: u32) -> Option<&Converter> {
        self.find_converters(root, version).map(|it| &it.upgrade)
    }

    /// Returns the converter of `root` from the latest version to the earlier `version`.
    pub fn find_downgrade(&self, root: &str, version: u32) -> Option<&Converter> {
        self.find_converters(root, version).map(|it| &it.downgrade)
    }

    fn find_converters(&self, root: &str, version: u32) -> Option<&RootConverters> {
        let build = || self.build_converters(&Schema::parse(self.files[self.files.len() - 1].1));
        self.converters
            .get_or_init(build)
            .iter()
            .find(|it| it.version == version && it.root == root)
    }

    fn build_converters(&self, latest: &Schema) -> Vec<RootConverters> {
        let mut converters = Vec::new();
        for &(version, text) in &self.files[..self.files.len() - 1] {
            let schema = Schema::parse(text);
            for root in schema.roots.keys() {
                let [upgrade, downgrade] =
                    [(&schema, latest), (latest, &schema)].map(|(from, to)| {
                        Converter::new(root, from, to, self.rules).unwrap_or_else(|error| {
                            panic!("version {version} is incompatible with the latest: {error}")
                        })
                    });
                converters.push(RootConverters { root: root.clone(), version, upgrade, downgrade });
            }
        }
        converters
    }

    /// For tests. Panics unless `traced` is the latest version's file in `directory`, and every value
    /// of every earlier version converts to it. See [`Schema::check_file`].
    pub fn check_schema(&self, traced: &Schema, directory: &str) {
        // Nothing reads the only file of a format, so it may be outdated until it is frozen.
        let is_unused = matches!(self.files, [(_, text)] if !Schema::parse(text).is_frozen);
        if is_unused && std::env::var_os(crate::schema::UPDATE_VARIABLE).is_none() {
            return;
        }
        traced.check_file(format!("{directory}/{}.toml", self.latest_version()));
        let earlier = &self.files[..self.files.len() - 1];
        assert!(
            earlier.iter().all(|it| Schema::parse(it.1).is_frozen),
            "an earlier version is not frozen"
        );
        for RootConverters { root, version, upgrade, .. } in self.build_converters(traced) {
            let missing = upgrade.list_unsupported();
            assert!(
                missing.is_empty(),
                "the latest version lacks fields or variants: root={root}, version={version}, \
                 missing={missing:?}. Restore them, or declare a field as FieldRule::Discardable."
            );
        }
    }
}
