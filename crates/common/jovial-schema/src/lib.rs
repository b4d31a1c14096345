//! Schemas of `postcard` values, and conversion between their versions.
//!
//! `postcard` writes no names or tags, so a reader must know the writer's types. A [`Schema`] file
//! records them for one version of a format. Code has only the types of the latest version, which it
//! encodes and decodes directly. For any other version, a [`Converter`] rewrites the bytes, and matches
//! fields and variants by name, as Avro's schema resolution does:
//!
//! - A field that the source lacks gets its zero value: 0, `false`, `None`, empty or the first variant.
//! - A field that the target lacks must have its zero value, or the conversion fails.
//! - A variant that the target lacks fails the conversion.
//!
//! A [`FieldRule`] makes an exception for one field. Types may be renamed and variants reordered. Fields
//! keep their names, their types and their order.
//!
//! ```
//! use jovial_schema::{Converter, Tracer};
//!
//! #[derive(serde::Deserialize)]
//! struct Old { id: u8 }
//! #[derive(serde::Deserialize)]
//! struct New { deadline: Option<u8>, id: u8 }
//!
//! let old = Tracer::default().add_root::<Old>("Request").finish();
//! let new = Tracer::default().add_root::<New>("Request").finish();
//! let converter = Converter::new("Request", &new, &old, &[]).unwrap();
//! assert_eq!(converter.convert(&[0, 7]).unwrap(), [7]);
//! assert!(converter.convert(&[1, 50, 7]).is_err());
//! ```

mod convert;
mod history;
mod plan;
mod schema;
#[cfg(test)]
mod tests;
mod trace;

pub use convert::{ConversionError, Converter};
pub use history::FormatHistory;
pub use plan::FieldRule;
pub use schema::Schema;
pub use trace::Tracer;

/// Returns the length of the `postcard` encoding of `value`.
pub fn get_encoded_size(value: &(impl serde::Serialize + ?Sized)) -> usize {
    postcard::serialize_with_flavor(value, postcard::ser_flavors::Size::default())
        .expect("the value is serializable")
}

/// Passes the encoding of `value` to `visit`, without the integers, lengths and tags that are 0. A hash
/// of these bytes stays the same when a later version adds fields, while those have their zero values.
pub fn visit_nonzero_bytes(value: &(impl serde::Serialize + ?Sized), visit: impl FnMut(&[u8])) {
    struct NonzeroBytes<F>(F);

    impl<F: FnMut(&[u8])> postcard::ser_flavors::Flavor for NonzeroBytes<F> {
        type Output = ();

        fn try_extend(&mut self, bytes: &[u8]) -> postcard::Result<()> {
            if bytes != [0] {
                self.0(bytes);
            }
            Ok(())
        }

        fn try_push(&mut self, byte: u8) -> postcard::Result<()> {
            self.try_extend(&[byte])
        }

        fn finalize(self) -> postcard::Result<()> {
            Ok(())
        }
    }

    postcard::serialize_with_flavor(value, NonzeroBytes(visit)).expect("the value is serializable")
}
