//! Reads a workload from TOML and applies `--set` overrides.

use std::path::Path;

use anyhow::{Context, Result, anyhow, bail};
use toml::{Table, Value};

use super::Workload;

impl Workload {
    /// Reads the file at `path`, applies `overrides` (`KEY=VALUE`) and validates the result.
    pub fn load(path: &Path, overrides: &[String]) -> Result<Self> {
        let text = std::fs::read_to_string(path)
            .with_context(|| format!("cannot read workload {}", path.display()))?;
        Self::parse(&text, overrides)
            .with_context(|| format!("invalid workload {}", path.display()))
    }

    /// Parses `text`, applies `overrides` (`KEY=VALUE`) and validates the result.
    pub fn parse(text: &str, overrides: &[String]) -> Result<Self> {
        // Deserializing the text itself gives errors a line number.
        let mut workload: Self = toml::from_str(text)?;
        let mut document = Value::Table(text.parse()?);
        for assignment in overrides {
            workload = apply_override(&mut document, assignment)
                .with_context(|| format!("invalid --set {assignment}"))?;
        }
        workload.validate()?;
        Ok(workload)
    }
}

/// Sets one dotted key. A number selects an element of an array, and its length appends one.
fn apply_override(document: &mut Value, assignment: &str) -> Result<Workload> {
    let (key, text) = assignment.split_once('=').context("expected KEY=VALUE")?;
    let mut target = &mut *document;
    for segment in key.trim().split('.') {
        target = select_child(target, segment)?;
    }
    let text = text.trim();
    // Text that is not a TOML value is a string, so that `action=kill` needs no quotes.
    *target = text.parse().unwrap_or_else(|_| Value::String(text.into()));
    document.clone().try_into().map_err(|error| anyhow!("{}", error.to_string().trim_end()))
}

fn select_child<'a>(parent: &'a mut Value, segment: &str) -> Result<&'a mut Value> {
    let index = segment.parse::<usize>();
    if index.is_ok() && parent.as_table().is_some_and(Table::is_empty) {
        *parent = Value::Array(Vec::new());
    }
    match (parent, index) {
        (Value::Table(table), _) => Ok(table.entry(segment).or_insert(Table::new().into())),
        (Value::Array(array), Ok(index)) => {
            let length = array.len();
            if index == length {
                array.push(Table::new().into());
            }
            array.get_mut(index).with_context(|| format!("index {index} is past length {length}"))
        }
        (Value::Array(_), Err(_)) => bail!("expected an array index, found `{segment}`"),
        (value, _) => bail!("a value of type {} has no key `{segment}`", value.type_str()),
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::workload::{Action, Bounds};

    const BRIEF: &str = include_str!("../../../../../workloads/brief.toml");

    fn parse_with(text: &str, overrides: &[&str]) -> Result<Workload> {
        Workload::parse(text, &overrides.iter().map(ToString::to_string).collect::<Vec<_>>())
    }

    #[test]
    fn match_defaults_with_brief() {
        assert_eq!(parse_with(BRIEF, &[]).unwrap(), Workload::default());
    }

    #[test]
    fn accept_byte_order_mark_and_crlf() {
        let text = format!("\u{feff}{}\r\n\r\n", BRIEF.replace('\n', "\r\n"));
        assert_eq!(parse_with(&text, &["seed=1"]).unwrap(), Workload::default());
    }

    #[test]
    fn load_every_bundled_workload() {
        let directory = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../../workloads");
        let entries = walkdir::WalkDir::new(directory).into_iter().map(Result::unwrap);
        for entry in entries.filter(|entry| entry.file_type().is_file()) {
            let workload = Workload::load(entry.path(), &[]).unwrap();
            assert_eq!(entry.path().file_stem().unwrap(), workload.name.as_str());
        }
    }

    #[test]
    fn apply_dotted_overrides() {
        let overrides =
            ["name=größe", "holds.lag_ms=[5, 6]", "faults.0.action=pause", "faults.0.at_secs=1.5"];
        let workload = parse_with("", &overrides).unwrap();
        assert_eq!(workload.name, "größe");
        assert_eq!(workload.holds.lag_ms, Bounds(5, 6));
        assert_eq!((workload.faults[0].action, workload.faults[0].at_secs), (Action::Pause, 1.5));
    }

    #[test]
    fn name_cause_of_each_error() {
        let cases: [(&str, &[&str], &str); 12] = [
            ("[reads]\nper_second = 1", &[], "unknown field `per_second`"),
            ("[reads]\nper_sec = \"many\"", &[], "line 2"),
            ("[holds]\nlag_ms = [2, 1]", &[], "min <= max, found [2, 1]"),
            ("[[faults]]\naction = \"explode\"", &[], "unknown variant `explode`"),
            ("[[faults]]\naction = \"wipe_disk\"\nrole = \"worker\"", &[], "faults.0.action"),
            ("[[faults]]\ncount = 6", &[], "faults.0.count=6"),
            ("duration_secs = nan", &[], "duration_secs=NaN"),
            ("", &["topology.nodes=3"], "unknown field `nodes`"),
            ("", &["seed"], "expected KEY=VALUE"),
            ("", &["faults.3.count=1"], "index 3 is past length 0"),
            ("", &["reads.historical_fraction=1.5"], "reads.historical_fraction=1.5"),
            ("", &["collections.tables=1000"], "at least 2 tables"),
        ];
        for (text, overrides, expected) in cases {
            let message = format!("{:#}", parse_with(text, overrides).unwrap_err());
            assert!(message.contains(expected), "expected {expected:?} in {message:?}");
        }
    }
}
