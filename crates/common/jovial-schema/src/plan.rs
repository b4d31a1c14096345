//! Compiles two schemas into the steps of a conversion.

use indexmap::IndexMap;

use crate::schema::{Format, Members, Schema};

/// An exception for the field that is named `Type.field` in the schema that has it.
#[derive(Clone, Copy, Debug)]
pub enum FieldRule {
    /// A conversion may discard any value of the field: it is retired, or only a hint.
    Discardable,
    /// The encoded value that the field has in versions without it, in place of the zero value.
    Default(&'static [u8]),
}

/// The index of a [`Step`].
pub(crate) type StepIndex = usize;

/// How to convert one value.
#[derive(Debug)]
pub(crate) enum Step {
    Varint,
    Fixed(usize),
    /// A length and as many bytes.
    Bytes,
    Option(StepIndex),
    Sequence(StepIndex),
    Fields(Vec<FieldStep>),
    /// By the variant's index in the source.
    Enum(Vec<VariantStep>),
}

#[derive(Debug)]
pub(crate) enum FieldStep {
    Keep(StepIndex),
    Insert(Vec<u8>),
    /// `step` changes nothing. `required` is `None` if the field is discardable.
    Remove {
        step: StepIndex,
        name: String,
        required: Option<Vec<u8>>,
    },
}

#[derive(Debug)]
pub(crate) enum VariantStep {
    Keep { index: u32, step: StepIndex },
    Refuse { name: String },
}

pub(crate) struct Planner<'a> {
    from: &'a Schema,
    to: &'a Schema,
    rules: &'a [(&'a str, FieldRule)],
    /// By the source format and the target format. The target is `None` for a removed value.
    steps: IndexMap<(&'a Format, Option<&'a Format>), Step>,
}

fn get_primitive_step(name: &str) -> Option<Step> {
    Some(match name {
        "bool" | "u8" | "i8" => Step::Fixed(1),
        "f32" => Step::Fixed(4),
        "f64" => Step::Fixed(8),
        "u16" | "u32" | "u64" | "u128" | "i16" | "i32" | "i64" | "i128" => Step::Varint,
        "string" | "bytes" => Step::Bytes,
        _ => return None,
    })
}

/// Returns the length of the zero value, all of whose bytes are 0.
fn get_zero_size(schema: &Schema, format: &Format) -> usize {
    let get_size = |format| get_zero_size(schema, format);
    match format {
        Format::Tuple(formats) => formats.iter().map(get_size).sum(),
        Format::Option { .. } | Format::Sequence { .. } => 1,
        Format::Named(name) => match (get_primitive_step(name), schema.structs.get(name)) {
            (Some(Step::Fixed(byte_count)), _) => byte_count,
            (Some(_), _) => 1,
            (None, Some(fields)) => fields.values().map(get_size).sum(),
            (None, None) => 1 + get_size(&schema.enums[name][0]),
        },
    }
}

impl<'a> Planner<'a> {
    /// Returns the steps, the first of which converts `root`, or what is incompatible.
    pub fn plan_root(
        root: &str,
        (from, to): (&'a Schema, &'a Schema),
        rules: &'a [(&'a str, FieldRule)],
    ) -> Result<Vec<Step>, String> {
        let formats = from.roots.get(root).zip(to.roots.get(root));
        let (source, target) = formats.ok_or_else(|| format!("a schema lacks the root {root}"))?;
        let mut planner = Self { from, to, rules, steps: IndexMap::new() };
        planner.plan_value(source, Some(target))?;
        Ok(planner.steps.into_values().collect())
    }

    fn plan_value(
        &mut self,
        source: &'a Format,
        target: Option<&'a Format>,
    ) -> Result<StepIndex, String> {
        if let Some(index) = self.steps.get_index_of(&(source, target)) {
            return Ok(index);
        }
        // The placeholder ends the recursion of a recursive type.
        let (index, _) = self.steps.insert_full((source, target), Step::Fixed(0));
        let (to, is_kept) = (if target.is_some() { self.to } else { self.from }, target.is_some());
        let mut plan = |source, target| self.plan_value(source, is_kept.then_some(target));
        let step = match (source, target.unwrap_or(source)) {
            (Format::Option { option: source }, Format::Option { option: target }) => {
                Some(Step::Option(plan(source, target)?))
            }
            (Format::Sequence { sequence: source }, Format::Sequence { sequence: target }) => {
                Some(Step::Sequence(plan(source, target)?))
            }
            (Format::Tuple(sources), Format::Tuple(targets)) if sources.len() == targets.len() => {
                let plan_field = |(source, target)| plan(source, target).map(FieldStep::Keep);
                let steps: Result<_, _> = sources.iter().zip(targets).map(plan_field).collect();
                Some(Step::Fields(steps?))
            }
            (Format::Named(source), Format::Named(target)) => {
                let structs = self.from.structs.get(source).zip(to.structs.get(target));
                let enums = self.from.enums.get(source).zip(to.enums.get(target));
                match (structs, enums) {
                    (Some(fields), _) => {
                        Some(self.plan_struct((source, target), fields, is_kept)?)
                    }
                    (_, Some(variants)) => Some(self.plan_enum(source, variants, is_kept)?),
                    _ => get_primitive_step(source).filter(|_| source == target),
                }
            }
            _ => None,
        };
        self.steps[index] = step.ok_or_else(|| {
            format!("the type changed: from={source}, to={}", target.unwrap_or(source))
        })?;
        Ok(index)
    }

    fn plan_struct(
        &mut self,
        (source_name, target_name): (&str, &str),
        (sources, targets): (&'a Members, &'a Members),
        is_kept: bool,
    ) -> Result<Step, String> {
        let (mut steps, mut remaining) = (Vec::new(), targets.iter().peekable());
        for source in sources.iter().map(Some).chain([None]) {
            while let Some((field, format)) = remaining.next_if(|it| !sources.contains_key(it.0)) {
                let name = format!("{target_name}.{field}");
                steps.push(FieldStep::Insert(self.get_default(self.to, &name, format)));
            }
            let Some((field, format)) = source else { break };
            let name = format!("{source_name}.{field}");
            if let Some((_, target)) = remaining.next_if(|it| it.0 == field) {
                let step = self.plan_value(format, is_kept.then_some(target));
                steps.push(FieldStep::Keep(step.map_err(|error| format!("{name}: {error}"))?));
            } else if targets.contains_key(field) {
                return Err(format!("{name}: the order of the fields changed"));
            } else {
                let is_discardable =
                    |it: &(_, _)| it.0 == name && matches!(it.1, FieldRule::Discardable);
                let required = (!self.rules.iter().any(is_discardable))
                    .then(|| self.get_default(self.from, &name, format));
                steps.push(FieldStep::Remove {
                    step: self.plan_value(format, None)?,
                    name,
                    required,
                });
            }
        }
        Ok(Step::Fields(steps))
    }

    fn plan_enum(
        &mut self,
        enum_name: &str,
        (sources, targets): (&'a Members, &'a Members),
        is_kept: bool,
    ) -> Result<Step, String> {
        let plan_variant = |(variant, source): (&String, _)| {
            let name = format!("{enum_name}::{variant}");
            let Some((index, _, target)) = targets.get_full(variant) else {
                return Ok(VariantStep::Refuse { name });
            };
            let step = self.plan_value(source, is_kept.then_some(target));
            let step = step.map_err(|error| format!("{name}: {error}"))?;
            Ok(VariantStep::Keep { index: index as u32, step })
        };
        sources.iter().map(plan_variant).collect::<Result<_, _>>().map(Step::Enum)
    }

    /// Returns the encoded value that the field `name` of `schema` has in versions without it.
    fn get_default(&self, schema: &Schema, name: &str, format: &Format) -> Vec<u8> {
        let default = self.rules.iter().find_map(|rule| match rule {
            (field, FieldRule::Default(bytes)) if *field == name => Some(bytes.to_vec()),
            _ => None,
        });
        default.unwrap_or_else(|| vec![0; get_zero_size(schema, format)])
    }
}
