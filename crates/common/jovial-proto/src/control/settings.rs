//! The settings that an operator changes while the cluster runs.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use std::time::Duration;

use bytesize::ByteSize;
use jovial_types::{Error, Result};
use serde::{Deserialize, Serialize};

const MAX_VALUE_BYTES: usize = 512;
/// A node is not even suspected before the minimum.
const REBUILD_DELAYS: RangeInclusive<Duration> =
    Duration::from_secs(2)..=Duration::from_secs(30 * 24 * 3600);
/// At a lower rate, the receivers of concurrent snapshots could time out between two chunks.
const MIN_SNAPSHOT_RATE: ByteSize = ByteSize::mib(1);
const LOG_LEVELS: [&str; 6] = ["off", "error", "warn", "info", "debug", "trace"];

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Setting {
    Balancer,
    Log,
    RebuildDelay,
    SnapshotRate,
}

impl Setting {
    /// In order of key.
    pub const ALL: [Self; 4] = [Self::Balancer, Self::Log, Self::RebuildDelay, Self::SnapshotRate];

    /// Fails with `Invalid` unless `key` names a setting.
    pub fn parse_key(key: &str) -> Result<Self> {
        Self::ALL.into_iter().find(|setting| setting.key() == key).ok_or_else(|| {
            let keys = Self::ALL.map(Self::key).join(", ");
            Error::invalid(format!("unknown setting {:?}: expected one of {keys}", truncate(key)))
        })
    }

    pub fn key(self) -> &'static str {
        match self {
            Self::Balancer => "balancer",
            Self::Log => "log",
            Self::RebuildDelay => "rebuild-delay",
            Self::SnapshotRate => "snapshot-rate",
        }
    }

    /// Returns what applies while it is not set.
    pub fn describe_default(self) -> &'static str {
        match self {
            Self::Balancer => "on",
            Self::Log => "each node's --log",
            Self::RebuildDelay => "each node's --rebuild-delay",
            Self::SnapshotRate => "each node's --snapshot-rate",
        }
    }

    pub fn describe_effect(self) -> &'static str {
        match self {
            Self::Balancer => "Whether replicas, leaders and collections move for balance",
            Self::Log => "The log filter of the store nodes",
            Self::RebuildDelay => "How long a node may be silent before its replicas are rebuilt",
            Self::SnapshotRate => "The bytes per second of a node's outgoing snapshots",
        }
    }

    /// Fails with `Invalid` unless `value` is one of this setting.
    pub fn validate_value(self, value: &str) -> Result<()> {
        let (is_valid, expected) = match self {
            Self::Balancer => (matches!(value, "on" | "off"), "`on` or `off`"),
            Self::Log => (
                value.split(',').all(is_log_directive),
                "LEVEL or MODULE=LEVEL, separated by commas, as in `info,jovial_core=debug`",
            ),
            Self::RebuildDelay => {
                (parse_rebuild_delay(value).is_some(), "a duration from 2s to 30days")
            }
            Self::SnapshotRate => {
                (parse_snapshot_rate(value).is_some(), "a size of at least 1MiB, such as `200MiB`")
            }
        };
        if is_valid && value.len() <= MAX_VALUE_BYTES {
            return Ok(());
        }
        let (key, value) = (self.key(), truncate(value));
        Err(Error::invalid(match is_valid {
            true => format!("the value of {key} is too long: max_bytes={MAX_VALUE_BYTES}"),
            false => format!("invalid value of {key}: value={value:?}, expected {expected}"),
        }))
    }
}

/// Returns the start of `text`, for an error message.
fn truncate(text: &str) -> &str {
    &text[..text.floor_char_boundary(64)]
}

fn is_log_directive(directive: &str) -> bool {
    let is_module = |module: &str| {
        let is_valid = |byte: u8| byte.is_ascii_alphanumeric() || b"_:".contains(&byte);
        module.starts_with(|it: char| it.is_ascii_alphabetic()) && module.bytes().all(is_valid)
    };
    match directive.split_once('=') {
        Some((module, level)) => is_module(module) && LOG_LEVELS.contains(&level),
        None => LOG_LEVELS.contains(&directive),
    }
}

fn parse_rebuild_delay(value: &str) -> Option<Duration> {
    humantime::parse_duration(value).ok().filter(|delay| REBUILD_DELAYS.contains(delay))
}

fn parse_snapshot_rate(value: &str) -> Option<u64> {
    value.parse::<ByteSize>().ok().filter(|rate| *rate >= MIN_SNAPSHOT_RATE).map(|rate| rate.0)
}

/// The value of each [`Setting`] that is set, by key. They are text, so a new one changes no format.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(transparent)]
pub struct Settings(BTreeMap<String, String>);

impl Settings {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Iterates over the keys and values, in order of key.
    pub fn iter(&self) -> impl Iterator<Item = (&str, &str)> {
        self.0.iter().map(|(key, value)| (&key[..], &value[..]))
    }

    pub fn get_value(&self, key: &str) -> Option<&str> {
        self.0.get(key).map(String::as_str)
    }

    /// Does not validate. `None` removes the value.
    pub fn set_value(&mut self, key: &str, value: Option<&str>) {
        match value {
            Some(value) => self.0.insert(key.into(), value.into()),
            None => self.0.remove(key),
        };
    }

    pub fn is_balancer_enabled(&self) -> bool {
        self.get_value(Setting::Balancer.key()) != Some("off")
    }

    pub fn get_log_filter(&self) -> Option<&str> {
        self.get_value(Setting::Log.key())
    }

    pub fn get_rebuild_delay(&self) -> Option<Duration> {
        self.get_value(Setting::RebuildDelay.key()).and_then(parse_rebuild_delay)
    }

    /// Returns bytes per second.
    pub fn get_snapshot_rate(&self) -> Option<u64> {
        self.get_value(Setting::SnapshotRate.key()).and_then(parse_snapshot_rate)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn accept_only_the_values_of_each_setting() {
        let long_filter = ["info"; 200].join(",");
        for (key, valid, invalid) in [
            ("balancer", &["on", "off"][..], &["true", "OFF"][..]),
            (
                "log",
                &["debug", "warn,jovial_core::catalog=trace"],
                &["loud", "=info", &long_filter],
            ),
            ("rebuild-delay", &["2s", "1h 30m", "30days"], &["1s", "60", "31days", "-5s"]),
            ("snapshot-rate", &["1MiB", "2 GB"], &["0", "1MB", "fast", "-1GB", "NaN"]),
        ] {
            let setting = Setting::parse_key(key).unwrap();
            valid.iter().for_each(|value| setting.validate_value(value).unwrap());
            for value in invalid.iter().chain(&["", &"€".repeat(1000)]) {
                let message = setting.validate_value(value).unwrap_err().message;
                assert!(message.contains(key) && message.len() < 300, "{message}");
            }
        }
        assert!(Setting::parse_key("Balancer").unwrap_err().message.contains("balancer, log"));
    }
}
