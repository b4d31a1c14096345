//! Rewrites an encoded value for another version.

use crate::plan::{FieldStep, Planner, Step, StepIndex, VariantStep};
use crate::{FieldRule, Schema};

/// The deepest nesting of enums, options and sequences. It bounds the stack for a recursive type.
const MAX_DEPTH: u32 = 128;

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ConversionError {
    #[error("the value is truncated or malformed: offset={offset}")]
    Malformed { offset: usize },
    /// The value uses the field or the variant `name`.
    #[error("the version lacks {name}")]
    Unsupported { name: String },
}

/// Converts one root from one schema to another. It checks the structure of its input, and leaves
/// the ranges of integers and the encoding of strings to the decoder.
#[derive(Debug)]
pub struct Converter {
    steps: Vec<Step>,
}

impl Converter {
    /// Fails if a field has another type or position in `to` than in `from`.
    pub fn new(
        root: &str,
        from: &Schema,
        to: &Schema,
        rules: &[(&str, FieldRule)],
    ) -> Result<Self, String> {
        Ok(Self { steps: Planner::plan_root(root, (from, to), rules)? })
    }

    pub fn convert(&self, input: &[u8]) -> Result<Vec<u8>, ConversionError> {
        let mut output = Vec::with_capacity(input.len() + input.len() / 16 + 16);
        self.convert_into(input, &mut output).map(|()| output)
    }

    /// Appends the result to `output`, and part of it on a failure.
    pub fn convert_into(&self, input: &[u8], output: &mut Vec<u8>) -> Result<(), ConversionError> {
        let mut cursor = Cursor { steps: &self.steps, input, offset: 0, copied_offset: 0, output };
        match cursor.convert_value(0, MAX_DEPTH) {
            Ok(()) if cursor.offset == input.len() => {
                cursor.replace_input(input.len(), &[]);
                Ok(())
            }
            Err(Some(name)) => Err(ConversionError::Unsupported { name: name.clone() }),
            _ => Err(ConversionError::Malformed { offset: cursor.offset }),
        }
    }

    /// Returns the fields and the variants that can make a conversion fail.
    pub fn list_unsupported(&self) -> Vec<&str> {
        let fields = self.iter_fields().filter_map(|field| match field {
            FieldStep::Remove { name, required: Some(_), .. } => Some(&name[..]),
            _ => None,
        });
        let variants = self.iter_variants().filter_map(|(_, variant)| match variant {
            VariantStep::Refuse { name } => Some(&name[..]),
            VariantStep::Keep { .. } => None,
        });
        fields.chain(variants).collect()
    }

    /// Returns whether every value converts to itself.
    pub fn is_identity(&self) -> bool {
        self.iter_fields().all(|field| matches!(field, FieldStep::Keep(_)))
            && self.iter_variants().all(|(source_index, variant)| {
                matches!(variant, VariantStep::Keep { index, .. } if *index as usize == source_index)
            })
    }

    fn iter_fields(&self) -> impl Iterator<Item = &FieldStep> {
        self.steps.iter().flat_map(|step| if let Step::Fields(it) = step { &it[..] } else { &[] })
    }

    fn iter_variants(&self) -> impl Iterator<Item = (usize, &VariantStep)> {
        self.steps.iter().flat_map(|step| {
            if let Step::Enum(it) = step { &it[..] } else { &[] }.iter().enumerate()
        })
    }
}

/// The error is the name of what is unsupported, or `None` for malformed input.
type StepResult<'a, T = ()> = Result<T, Option<&'a String>>;

/// Passes over the input, and copies each run of unchanged bytes at once.
struct Cursor<'a, 'b> {
    steps: &'a [Step],
    input: &'b [u8],
    offset: usize,
    /// `output` has the conversion of the input up to here.
    copied_offset: usize,
    output: &'b mut Vec<u8>,
}

impl<'a> Cursor<'a, '_> {
    #[inline(always)]
    fn convert_value(&mut self, step: StepIndex, depth: u32) -> StepResult<'a> {
        match &self.steps[step] {
            Step::Varint => self.read_varint().map(drop),
            Step::Fixed(byte_count) => self.skip_bytes(*byte_count),
            Step::Bytes => self.read_varint().and_then(|byte_count| self.skip_bytes(byte_count)),
            step => self.convert_compound(step, depth.checked_sub(1).ok_or(None)?),
        }
    }

    fn convert_compound(&mut self, step: &'a Step, depth: u32) -> StepResult<'a> {
        let start = self.offset;
        match step {
            Step::Fields(fields) => fields.iter().try_for_each(|it| self.convert_field(it, depth)),
            Step::Option(step) => match self.read_varint()? {
                0 => Ok(()),
                1 => self.convert_value(*step, depth),
                _ => Err(None),
            },
            Step::Sequence(step) => match self.read_varint()? {
                // Elements without bytes would otherwise allow a loop of any length.
                length if length > self.input.len() => Err(None),
                length => (0..length).try_for_each(|_| self.convert_value(*step, depth)),
            },
            Step::Enum(variants) => {
                let source_index = self.read_varint()?;
                match variants.get(source_index).ok_or(None)? {
                    VariantStep::Refuse { name } => Err(Some(name)),
                    VariantStep::Keep { index, step } => {
                        if *index as usize != source_index {
                            let buffer = &mut [0; 5];
                            let tag = postcard::to_slice(index, buffer).expect("a u32 has 5 bytes");
                            self.replace_input(start, tag);
                        }
                        self.convert_value(*step, depth)
                    }
                }
            }
            Step::Varint | Step::Fixed(_) | Step::Bytes => unreachable!("the step is primitive"),
        }
    }

    #[inline(always)]
    fn convert_field(&mut self, field: &'a FieldStep, depth: u32) -> StepResult<'a> {
        let start = self.offset;
        match field {
            FieldStep::Keep(step) => return self.convert_value(*step, depth),
            FieldStep::Insert(bytes) => self.replace_input(start, bytes),
            FieldStep::Remove { step, name, required } => {
                self.convert_value(*step, depth)?;
                if required.as_ref().is_some_and(|it| *it != self.input[start..self.offset]) {
                    return Err(Some(name));
                }
                self.replace_input(start, &[]);
            }
        }
        Ok(())
    }

    /// Writes `bytes` in place of the input from `start` to the current offset.
    fn replace_input(&mut self, start: usize, bytes: &[u8]) {
        self.output.extend_from_slice(&self.input[self.copied_offset..start]);
        self.output.extend_from_slice(bytes);
        self.copied_offset = self.offset;
    }

    fn skip_bytes(&mut self, byte_count: usize) -> StepResult<'a> {
        let end = self.offset.checked_add(byte_count).filter(|end| *end <= self.input.len());
        self.offset = end.ok_or(None)?;
        Ok(())
    }

    /// The result is exact only for a value that fits. The decoder refuses any other length or tag.
    #[inline(always)]
    fn read_varint(&mut self) -> StepResult<'a, usize> {
        let (mut value, mut shift) = (0, 0_u32);
        loop {
            let byte = *self.input.get(self.offset).ok_or(None)?;
            self.offset += 1;
            value |= usize::from(byte & 0x7f).wrapping_shl(shift);
            if byte < 0x80 {
                return Ok(value);
            }
            shift = shift.wrapping_add(7);
        }
    }
}
