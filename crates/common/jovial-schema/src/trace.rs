//! Derives a schema from Rust types, by deserializing placeholder values until every variant is known.
//!
//! `serde-reflection` does the same, but confuses types of one name, such as two kinds of `Result`.

use std::any::type_name;
use std::collections::BTreeMap;

use serde::de::value::Error;
use serde::de::{self, Deserialize, DeserializeSeed, IntoDeserializer, Visitor};

use crate::schema::{Format, Members, Schema};

/// Builds a [`Schema`]. The first variant of a recursive enum must not be recursive.
#[derive(Default)]
pub struct Tracer {
    /// Its structs and enums are named by `type_name`, which is unique.
    schema: Schema,
    /// The number of variants of each enum. `schema` has those that are traced.
    variant_counts: BTreeMap<String, usize>,
    /// For each name without paths, the first type that had it.
    short_names: BTreeMap<String, String>,
    /// The types that contain the current value.
    enclosing_types: Vec<String>,
}

impl Tracer {
    /// Panics if `T` refuses a placeholder value, or needs a self-describing encoding.
    pub fn add_root<'de, T: Deserialize<'de>>(mut self, name: &str) -> Self {
        loop {
            let mut format = None;
            let probe = Probe { tracer: &mut self, format: &mut format, is_recording: true };
            if let Err(error) = T::deserialize(probe) {
                panic!("cannot trace {name}: enclosing_types={:?}: {error}", self.enclosing_types);
            }
            let format = format.expect("the root reads a value");
            if self.is_complete(&format, &mut Vec::new()) {
                self.schema.roots.insert(name.into(), format);
                return self;
            }
        }
    }

    /// Returns the schema, in which a type has its path only if an earlier one has its name.
    pub fn finish(self) -> Schema {
        let Schema { mut roots, structs, enums, is_frozen } = self.schema;
        let mut rename = |name: &mut String| {
            let short_name = strip_paths(name);
            if self.short_names.get(&short_name) == Some(name) {
                *name = short_name;
            }
        };
        roots.values_mut().for_each(|format| format.visit_names(&mut rename));
        let [structs, enums] = [structs, enums].map(|types| {
            let rename_type = |(mut name, mut members): (String, Members)| {
                rename(&mut name);
                members.values_mut().for_each(|format| format.visit_names(&mut rename));
                (name, members)
            };
            types.into_iter().map(rename_type).collect()
        });
        Schema { is_frozen, roots, structs, enums }
    }

    /// Returns whether all variants are known that `format` reaches without passing a `visited` type.
    fn is_complete(&self, format: &Format, visited: &mut Vec<String>) -> bool {
        let mut is_complete = true;
        format.clone().visit_names(&mut |name| {
            let members = self.schema.structs.get(name).or(self.schema.enums.get(name));
            if let Some(members) = members.filter(|_| is_complete && !visited.contains(name)) {
                visited.push(name.clone());
                is_complete = self.variant_counts.get(name).is_none_or(|it| *it == members.len())
                    && members.values().all(|format| self.is_complete(format, visited));
            }
        });
        is_complete
    }

    /// Returns the index of a variant of the enum `name` that leads to an unknown variant.
    fn find_incomplete_variant(&self, name: &str) -> Option<usize> {
        let variants = &self.schema.enums[name];
        if variants.len() < self.variant_counts[name] {
            return Some(variants.len());
        }
        variants.values().position(|it| !self.is_complete(it, &mut self.enclosing_types.clone()))
    }
}

/// Turns `a::Result<b::C, D>` into `Result<C, D>`.
fn strip_paths(name: &str) -> String {
    let parts = name.split_inclusive(['<', '(', '[', ' ']);
    parts.map(|part| part.rsplit("::").next().unwrap_or(part)).collect()
}

/// Yields one placeholder value, and stores its format.
struct Probe<'a> {
    tracer: &'a mut Tracer,
    format: &'a mut Option<Format>,
    /// If it is unset, the value is the smallest one, and `format` is meaningless.
    is_recording: bool,
}

impl Probe<'_> {
    /// Passes `length` elements to `visit`, and returns their formats.
    fn trace_elements<T>(
        &mut self,
        length: usize,
        visit: impl FnOnce(&mut Elements) -> Result<T, Error>,
    ) -> Result<(T, Vec<Option<Format>>), Error> {
        let (tracer, is_recording) = (&mut *self.tracer, self.is_recording);
        let mut elements = Elements { tracer, is_recording, length, formats: Vec::new() };
        Ok((visit(&mut elements)?, elements.formats))
    }

    /// Like `trace_elements`, for the contents of a sequence, a map or an option.
    fn trace_contents<T>(
        mut self,
        length: usize,
        visit: impl FnOnce(&mut Elements) -> Result<T, Error>,
        wrap: impl FnOnce(Box<Format>) -> Format,
    ) -> Result<T, Error> {
        let (value, formats) =
            self.trace_elements(length * usize::from(self.is_recording), visit)?;
        let mut formats = Vec::from_iter(formats.into_iter().flatten());
        let inner = if formats.len() == 1 { formats.remove(0) } else { Format::Tuple(formats) };
        *self.format = Some(wrap(Box::new(inner)));
        Ok(value)
    }

    fn enter_type(&mut self, name: &str) {
        *self.format = Some(Format::Named(name.into()));
        self.tracer.short_names.entry(strip_paths(name)).or_insert_with(|| name.into());
        self.is_recording &= !self.tracer.enclosing_types.iter().any(|it| it == name);
        self.tracer.enclosing_types.push(name.into());
    }

    /// Omits the fields that read nothing.
    fn trace_struct<'de, V: Visitor<'de>>(
        mut self,
        name: String,
        fields: &[&str],
        visitor: V,
    ) -> Result<V::Value, Error> {
        self.enter_type(&name);
        let (value, formats) = self.trace_elements(fields.len(), |it| visitor.visit_seq(it))?;
        self.tracer.enclosing_types.pop();
        if self.is_recording {
            let members = fields.iter().zip(formats).flat_map(|it| Some((it.0.to_string(), it.1?)));
            self.tracer.schema.structs.insert(name, members.collect());
        }
        Ok(value)
    }
}

macro_rules! trace_primitives {
    ($($method:ident $name:literal $visit:ident $value:expr;)*) => {$(
        fn $method<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
            *self.format = Some(Format::Named($name.into()));
            visitor.$visit($value)
        }
    )*};
}

impl<'de> de::Deserializer<'de> for Probe<'_> {
    type Error = Error;

    trace_primitives! {
        deserialize_bool "bool" visit_bool false;
        deserialize_u8 "u8" visit_u8 1;
        deserialize_u16 "u16" visit_u16 1;
        deserialize_u32 "u32" visit_u32 1;
        deserialize_u64 "u64" visit_u64 1;
        deserialize_u128 "u128" visit_u128 1;
        deserialize_i8 "i8" visit_i8 1;
        deserialize_i16 "i16" visit_i16 1;
        deserialize_i32 "i32" visit_i32 1;
        deserialize_i64 "i64" visit_i64 1;
        deserialize_i128 "i128" visit_i128 1;
        deserialize_f32 "f32" visit_f32 1.0;
        deserialize_f64 "f64" visit_f64 1.0;
        deserialize_char "string" visit_char 'a';
        deserialize_str "string" visit_borrowed_str "";
        deserialize_string "string" visit_borrowed_str "";
        deserialize_bytes "bytes" visit_borrowed_bytes b"";
        deserialize_byte_buf "bytes" visit_borrowed_bytes b"";
    }

    serde::forward_to_deserialize_any!(identifier ignored_any);

    fn is_human_readable(&self) -> bool {
        false
    }

    fn deserialize_any<V: Visitor<'de>>(self, _: V) -> Result<V::Value, Error> {
        Err(de::Error::custom("postcard is not self-describing"))
    }

    fn deserialize_unit<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        *self.format = Some(Format::Tuple(Vec::new()));
        visitor.visit_unit()
    }

    fn deserialize_unit_struct<V: Visitor<'de>>(
        self,
        _: &str,
        visitor: V,
    ) -> Result<V::Value, Error> {
        self.deserialize_unit(visitor)
    }

    fn deserialize_newtype_struct<V: Visitor<'de>>(
        self,
        _: &str,
        visitor: V,
    ) -> Result<V::Value, Error> {
        visitor.visit_newtype_struct(self)
    }

    fn deserialize_option<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        let visit = |elements: &mut Elements| match elements.take_probe() {
            Some(probe) => visitor.visit_some(probe),
            None => visitor.visit_none(),
        };
        self.trace_contents(1, visit, |option| Format::Option { option })
    }

    fn deserialize_seq<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        self.trace_contents(1, |it| visitor.visit_seq(it), |sequence| Format::Sequence { sequence })
    }

    fn deserialize_map<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        self.trace_contents(2, |it| visitor.visit_map(it), |sequence| Format::Sequence { sequence })
    }

    fn deserialize_tuple<V: Visitor<'de>>(
        mut self,
        length: usize,
        visitor: V,
    ) -> Result<V::Value, Error> {
        let (value, formats) = self.trace_elements(length, |it| visitor.visit_seq(it))?;
        *self.format = Some(Format::Tuple(formats.into_iter().flatten().collect()));
        Ok(value)
    }

    fn deserialize_tuple_struct<V: Visitor<'de>>(
        self,
        _: &str,
        length: usize,
        visitor: V,
    ) -> Result<V::Value, Error> {
        self.deserialize_tuple(length, visitor)
    }

    fn deserialize_struct<V: Visitor<'de>>(
        self,
        name: &str,
        fields: &[&str],
        visitor: V,
    ) -> Result<V::Value, Error> {
        // The visitor of a `Range` yields a pair.
        let name = match type_name::<V::Value>() {
            pair if pair.starts_with('(') => format!("{name}{pair}"),
            path => path.into(),
        };
        self.trace_struct(name, fields, visitor)
    }

    fn deserialize_enum<V: Visitor<'de>>(
        mut self,
        _: &str,
        variants: &[&str],
        visitor: V,
    ) -> Result<V::Value, Error> {
        let name = type_name::<V::Value>();
        self.enter_type(name);
        let tracer = self.tracer;
        tracer.variant_counts.insert(name.into(), variants.len());
        tracer.schema.enums.entry(name.into()).or_default();
        let selected = tracer.find_incomplete_variant(name).filter(|_| self.is_recording);
        let (index, mut format) = (selected.unwrap_or(0), None);
        let probe = Probe { tracer, format: &mut format, is_recording: selected.is_some() };
        let struct_name = format!("{name}.{}", variants[index]);
        let value = visitor.visit_enum(Variant { probe, index, struct_name })?;
        tracer.enclosing_types.pop();
        if let Some(format) = format.filter(|_| selected.is_some()) {
            tracer
                .schema
                .enums
                .entry(name.into())
                .or_default()
                .insert(variants[index].into(), format);
        }
        Ok(value)
    }
}

struct Elements<'a> {
    tracer: &'a mut Tracer,
    is_recording: bool,
    length: usize,
    formats: Vec<Option<Format>>,
}

impl Elements<'_> {
    fn take_probe(&mut self) -> Option<Probe<'_>> {
        (self.formats.len() < self.length).then(|| self.formats.push(None))?;
        let format = self.formats.last_mut()?;
        Some(Probe { tracer: self.tracer, format, is_recording: self.is_recording })
    }
}

impl<'de> de::SeqAccess<'de> for Elements<'_> {
    type Error = Error;

    fn next_element_seed<S: DeserializeSeed<'de>>(
        &mut self,
        seed: S,
    ) -> Result<Option<S::Value>, Error> {
        self.take_probe().map(|probe| seed.deserialize(probe)).transpose()
    }
}

impl<'de> de::MapAccess<'de> for Elements<'_> {
    type Error = Error;

    fn next_key_seed<S: DeserializeSeed<'de>>(
        &mut self,
        seed: S,
    ) -> Result<Option<S::Value>, Error> {
        de::SeqAccess::next_element_seed(self, seed)
    }

    fn next_value_seed<S: DeserializeSeed<'de>>(&mut self, seed: S) -> Result<S::Value, Error> {
        seed.deserialize(self.take_probe().expect("each key has a value"))
    }
}

struct Variant<'a> {
    probe: Probe<'a>,
    index: usize,
    /// The name of the struct that has the fields of a struct variant.
    struct_name: String,
}

impl<'de> de::EnumAccess<'de> for Variant<'_> {
    type Error = Error;
    type Variant = Self;

    fn variant_seed<S: DeserializeSeed<'de>>(self, seed: S) -> Result<(S::Value, Self), Error> {
        Ok((seed.deserialize(self.index.into_deserializer())?, self))
    }
}

impl<'de> de::VariantAccess<'de> for Variant<'_> {
    type Error = Error;

    fn unit_variant(self) -> Result<(), Error> {
        <()>::deserialize(self.probe)
    }

    fn newtype_variant_seed<S: DeserializeSeed<'de>>(self, seed: S) -> Result<S::Value, Error> {
        seed.deserialize(self.probe)
    }

    fn tuple_variant<V: Visitor<'de>>(self, length: usize, visitor: V) -> Result<V::Value, Error> {
        de::Deserializer::deserialize_tuple(self.probe, length, visitor)
    }

    fn struct_variant<V: Visitor<'de>>(
        self,
        fields: &[&str],
        visitor: V,
    ) -> Result<V::Value, Error> {
        self.probe.trace_struct(self.struct_name, fields, visitor)
    }
}
