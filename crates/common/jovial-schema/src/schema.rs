//! A schema, and its TOML file.

use std::collections::BTreeMap;
use std::fmt::{self, Write};
use std::path::Path;

use indexmap::IndexMap;
use serde::{Deserialize, Serialize};

use crate::Converter;

pub(crate) const UPDATE_VARIABLE: &str = "JOVIAL_UPDATE_SCHEMAS";

/// The encoding of a value. A newtype has that of its field, and a map is a sequence of pairs.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(untagged)]
pub(crate) enum Format {
    /// A primitive, a struct or an enum.
    Named(String),
    Tuple(Vec<Format>),
    Option {
        option: Box<Format>,
    },
    Sequence {
        sequence: Box<Format>,
    },
}

impl Format {
    /// Calls `visit` with each name in this format.
    pub fn visit_names(&mut self, visit: &mut impl FnMut(&mut String)) {
        match self {
            Self::Named(name) => visit(name),
            Self::Tuple(formats) => formats.iter_mut().for_each(|it| it.visit_names(visit)),
            Self::Option { option: inner } | Self::Sequence { sequence: inner } => {
                inner.visit_names(visit)
            }
        }
    }
}

impl fmt::Display for Format {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        toml::Value::try_from(self).expect("a format is a TOML value").fmt(formatter)
    }
}

/// The fields of a struct or the variants of an enum, in the order of their declaration.
pub(crate) type Members = IndexMap<String, Format>;

/// The types of one version of a format.
#[derive(Clone, Debug, Default, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Schema {
    /// Binaries that use this version exist, so it must not change.
    pub(crate) is_frozen: bool,
    /// The values that are encoded by themselves, such as frames and log entries.
    pub(crate) roots: Members,
    pub(crate) structs: BTreeMap<String, Members>,
    pub(crate) enums: BTreeMap<String, Members>,
}

impl Schema {
    /// Panics unless `text` is a schema file.
    pub fn parse(text: &str) -> Self {
        toml::from_str(text).expect("the schema file is valid")
    }

    /// Returns the text of the file, which has one line for each field and variant.
    pub fn format_file(&self) -> String {
        let mut text = format!(
            "# Generated from the Rust types. See docs/formats.md.\nis_frozen = {}\n",
            self.is_frozen
        );
        let mut write_table = |header: String, members: &Members| {
            writeln!(text, "\n[{header}]").unwrap();
            members.iter().for_each(|(name, format)| writeln!(text, "{name} = {format}").unwrap());
        };
        write_table("roots".into(), &self.roots);
        for (kind, types) in [("structs", &self.structs), ("enums", &self.enums)] {
            types.iter().for_each(|(name, it)| write_table(format!("{kind}.{name:?}"), it));
        }
        text
    }

    /// Returns the roots that are missing from either schema, or whose encodings differ.
    fn list_changed_roots(&self, other: &Self) -> Vec<String> {
        let is_equal = |root: &str, from, to| {
            Converter::new(root, from, to, &[]).is_ok_and(|converter| converter.is_identity())
        };
        let roots = indexmap::IndexSet::<_>::from_iter(self.roots.keys().chain(other.roots.keys()));
        let is_changed =
            |root: &&String| !is_equal(root, self, other) || !is_equal(root, other, self);
        roots.into_iter().filter(is_changed).cloned().collect()
    }

    /// For tests. Panics unless the file at `path` has these encodings. If `JOVIAL_UPDATE_SCHEMAS`
    /// is set, it rewrites a file that is not frozen instead. The value `freeze` also freezes it.
    pub fn check_file(&self, path: impl AsRef<Path>) {
        let path = path.as_ref();
        let recorded = Self::parse(&std::fs::read_to_string(path).expect("the schema file exists"));
        if let Some(action) = std::env::var_os(UPDATE_VARIABLE).filter(|_| !recorded.is_frozen) {
            let text = Self { is_frozen: action == "freeze", ..self.clone() }.format_file();
            return std::fs::write(path, text).expect("the schema file is writable");
        }
        let remedy = match recorded.is_frozen {
            true => {
                "The file is frozen, so the change needs a new version: see docs/formats.md".into()
            }
            false => format!("Run this test with {UPDATE_VARIABLE}=1, and review the difference"),
        };
        let roots = self.list_changed_roots(&recorded);
        assert!(
            roots.is_empty(),
            "the types differ from {}: roots={roots:?}. {remedy}.",
            path.display()
        );
    }
}
