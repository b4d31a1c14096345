//! The schemas of all frames, between nodes too.

use jovial_types::schema::{FieldRule, FormatHistory};

/// Its versions are cluster versions. Only the two that this binary supports are listed.
pub static WIRE_FORMAT: FormatHistory = FormatHistory::new(
    &[(5, include_str!("../schemas/5.toml")), (6, include_str!("../schemas/6.toml"))],
    &[
        ("Chunk.version", FieldRule::Default(&[5])),
        // No collection is renamed under cluster version 5.
        ("CatalogRequest.Mutate.name_versions", FieldRule::Discardable),
    ],
);
