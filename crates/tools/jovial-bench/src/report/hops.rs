//! Merges the trace events of [`jovial_proto::hops`] in the logs of a run, and reports how long
//! after its send a commit reached each hop.

use std::collections::BTreeMap;
use std::io::{BufRead, BufReader};
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::time::SystemTime;

use anyhow::{Context, Result};
use jovial_proto::hops::{
    ACKNOWLEDGED, APPENDED, APPLIED, PROPOSED, PUBLISHED, RECEIVED, REPLIED, SENT, SYNCED, TARGET,
};
use rayon::prelude::*;
use serde::Serialize;

use super::latency::{Latency, Percentiles, Sample, convert_to_sample};
use super::phases::{HOPS, TracedAttempt};
use crate::clock::Micros;
use crate::record::RunRecord;

/// The commits that took one kind of path.
#[derive(Clone, Debug, Serialize)]
pub struct PathReport {
    pub name: &'static str,
    /// In order of their medians.
    pub hops: Vec<HopReport>,
}

/// The time from the client's send until one hop.
#[derive(Clone, Debug, Serialize)]
pub struct HopReport {
    pub hop: String,
    /// `gateway`, `leader`, `other node`, `session`, or the name of a controller.
    pub process: String,
    pub elapsed_ms: Latency,
    /// In the one commit whose acknowledgement took the median time.
    pub median_commit_ms: Option<f64>,
    pub p99_commit_ms: Option<f64>,
}

#[derive(Debug, Default, PartialEq)]
struct Event {
    /// On the wall clock when it is parsed, and on the run's clock in a `Trace`.
    time: Micros,
    hop: String,
    lease: Option<u64>,
    sequence: Option<u64>,
    partition: Option<u64>,
    index: Option<u64>,
    timestamp: Option<u64>,
}

/// Parses a line such as `2030-01-31T12:00:00.000001Z TRACE hop: synced partition=2 index=7`.
fn parse_event(line: &str) -> Option<Event> {
    let mut words = line.split_whitespace();
    let time = words.next()?;
    words.find(|word| word.strip_suffix(':') == Some(TARGET))?;
    let time = humantime::parse_rfc3339(time).ok()?.duration_since(SystemTime::UNIX_EPOCH).ok()?;
    let (time, hop) = (time.as_micros() as Micros, words.next()?.into());
    let mut event = Event { time, hop, ..Event::default() };
    for (name, value) in words.filter_map(|word| word.split_once('=')) {
        *match name {
            "lease" => &mut event.lease,
            "sequence" => &mut event.sequence,
            "partition" => &mut event.partition,
            "index" => &mut event.index,
            "timestamp" => &mut event.timestamp,
            _ => continue,
        } = value.parse().ok();
    }
    Some(event)
}

/// The progress of one hop in one process.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
struct SeriesKey<'a> {
    partition: Option<u64>,
    is_index: bool,
    process: &'a str,
    hop: String,
}

/// The time from the send of one commit until each pair of a hop and a process's role.
type Timeline = BTreeMap<(String, String), Sample>;

#[derive(Default)]
struct Trace<'a> {
    /// By lease and sequence.
    attempts: BTreeMap<(u64, u64), Vec<(&'a str, Event)>>,
    /// Rising indexes or timestamps, each with the time at which it was reached.
    series: BTreeMap<SeriesKey<'a>, Vec<(u64, Micros)>>,
}

/// Returns when `series` reached `value`.
fn find_time(series: &[(u64, Micros)], value: u64) -> Option<Micros> {
    Some(series.get(series.partition_point(|(reached, _)| *reached < value))?.1)
}

impl<'a> Trace<'a> {
    fn add_event(&mut self, process: &'a str, event: Event) {
        if let Some(attempt) = event.lease.zip(event.sequence) {
            return self.attempts.entry(attempt).or_default().push((process, event));
        }
        let Event { time, hop, partition, index, timestamp, .. } = event;
        let Some(value) = index.or(timestamp) else { return };
        let key = SeriesKey { partition, is_index: index.is_some(), process, hop };
        let series = self.series.entry(key).or_default();
        if series.last().is_none_or(|(last, _)| *last < value) {
            series.push((value, time));
        }
    }

    fn merge(mut self, other: Self) -> Self {
        for (attempt, events) in other.attempts {
            self.attempts.entry(attempt).or_default().extend(events);
        }
        self.series.extend(other.series);
        self
    }

    fn list_series(
        &self,
        partition: Option<u64>,
    ) -> impl Iterator<Item = (&SeriesKey<'a>, &Vec<(u64, Micros)>)> {
        let first = SeriesKey { partition, is_index: false, process: "", hop: String::new() };
        self.series.range(first..).take_while(move |(key, _)| key.partition == partition)
    }

    /// Returns the times of `HOPS` for an acknowledged attempt of a session. Where it has several
    /// partitions or was sent again, a hop counts when the last copy reached it.
    fn follow_attempt(&self, events: &[(&str, Event)]) -> Option<TracedAttempt> {
        let list_events = |hop| events.iter().filter(move |(_, event)| event.hop == hop);
        let (session, acknowledgement) = list_events(ACKNOWLEDGED).next()?;
        let (gateway, _) = list_events(REPLIED).max_by_key(|(_, event)| event.time)?;
        let timestamp = acknowledgement.timestamp.filter(|_| session.starts_with("session-"))?;
        // One follower is enough. The gateway answers from its own replica if it has one.
        let follow_proposal = |(leader, proposal): &'_ (&str, Event)| {
            let find_first = |hop: &str, is_included: &dyn Fn(&str) -> bool| {
                let series = self.list_series(proposal.partition);
                let series = series.filter(|(key, _)| key.hop == hop && is_included(key.process));
                series.filter_map(|(_, series)| find_time(series, proposal.index?)).min()
            };
            let follower_sync = find_first(SYNCED, &|process| process != *leader);
            let own_apply = find_first(APPLIED, &|process| process == *leader);
            let gateway_apply = find_first(APPLIED, &|process| process == *gateway);
            let (apply, answerer) = match gateway_apply {
                Some(time) if own_apply.is_none_or(|own| time < own) => (gateway_apply, *gateway),
                _ => (own_apply, *leader),
            };
            let key = SeriesKey {
                partition: None,
                is_index: false,
                process: answerer,
                hop: PUBLISHED.into(),
            };
            let publication = self.series.get(&key).and_then(|it| find_time(it, timestamp));
            let times = [
                (APPENDED, find_first(APPENDED, &|_| true)),
                (SYNCED, follower_sync.max(find_first(SYNCED, &|process| process == *leader))),
                (APPLIED, apply),
                (PUBLISHED, publication.max(apply)),
            ];
            (apply, leader.to_string(), times)
        };
        let proposals: Vec<_> = list_events(PROPOSED).map(follow_proposal).collect();
        let find_hop_time = |hop| {
            let times = list_events(hop).map(|(_, event)| event.time);
            let progress = proposals.iter().flat_map(|(.., times)| times);
            let progress = progress.filter(|(name, _)| *name == hop).filter_map(|(_, time)| *time);
            times.chain(progress).max()
        };
        Some(TracedAttempt {
            timestamp,
            acknowledgement_time: acknowledgement.time,
            hop_times: HOPS.map(find_hop_time),
            gateway: gateway.to_string(),
            leader: proposals.iter().max()?.1.clone(),
        })
    }

    /// Returns the path and the timeline of an acknowledged attempt that a session sent in `period`.
    fn build_timeline(
        &self,
        events: &[(&str, Event)],
        period: &Range<Micros>,
    ) -> Option<(&'static str, Timeline)> {
        let list_events = |hop| events.iter().filter(move |(_, event)| event.hop == hop);
        let (sender, Event { time: send_time, .. }) = list_events(SENT).next()?;
        if !sender.starts_with("session-") || !period.contains(send_time) {
            return None;
        }
        let timestamp = list_events(ACKNOWLEDGED).next()?.1.timestamp?;
        let proposals: Vec<_> = list_events(PROPOSED).collect();
        let gateway = list_events(RECEIVED).min_by_key(|(_, it)| it.time).map(|(name, _)| *name);
        let is_leader = |process: &str| proposals.iter().any(|(leader, _)| *leader == process);

        let partitions = proposals.iter().map(|(_, event)| event.partition).chain([None]);
        let series = partitions.flat_map(|partition| self.list_series(partition));
        let progress = series.filter_map(|(key, series)| {
            let proposal = proposals.iter().find(|(_, event)| event.partition == key.partition);
            let value = match proposal {
                Some((_, event)) if key.is_index => event.index?,
                _ => timestamp,
            };
            Some((key.process, &key.hop, find_time(series, value)?))
        });
        let mut timeline = Timeline::new();
        for (process, hop, time) in
            events.iter().map(|(process, event)| (*process, &event.hop, event.time)).chain(progress)
        {
            // A commit waits for all of its leaders and frames, but for only one of the followers.
            let (role, select): (_, fn(_, _) -> _) = match process {
                _ if is_leader(process) => ("leader", Sample::max),
                _ if gateway == Some(process) => ("gateway", Sample::max),
                _ if process.starts_with("store-") => ("other node", Sample::min),
                _ if process.starts_with("session-") => ("session", Sample::min),
                _ => (process, Sample::max),
            };
            let sample = convert_to_sample(time.saturating_sub(*send_time));
            let entry = timeline.entry((hop.clone(), role.into())).or_insert(sample);
            *entry = select(*entry, sample);
        }
        let path = match proposals[..] {
            [] => return None,
            [_] if gateway.is_none_or(is_leader) => "one partition, led by the gateway",
            [_] => "one partition, forwarded",
            _ => "several partitions",
        };
        Some((path, timeline))
    }

    fn build_reports(&self, period: &Range<Micros>) -> Vec<PathReport> {
        let mut paths = BTreeMap::<_, Vec<Timeline>>::new();
        let timelines = self.attempts.par_iter().map(|(_, it)| self.build_timeline(it, period));
        for (path, timeline) in timelines.flatten().collect::<Vec<_>>() {
            paths.entry(path).or_default().push(timeline);
        }
        paths.into_iter().map(|(name, it)| PathReport { name, hops: summarize_hops(it) }).collect()
    }
}

/// `timelines` must not be empty.
fn summarize_hops(mut timelines: Vec<Timeline>) -> Vec<HopReport> {
    timelines.sort_by_cached_key(|timeline| {
        timeline.iter().find(|((hop, _), _)| hop == ACKNOWLEDGED).map(|(_, sample)| *sample)
    });
    let [median, p99] = [50, 99].map(|percent| &timelines[timelines.len() * percent / 100]);
    let mut samples = BTreeMap::<_, Vec<Sample>>::new();
    for (key, sample) in timelines.iter().flatten() {
        samples.entry(key).or_default().push(*sample);
    }
    let build_report = |(key, samples): (&(String, String), _)| {
        let get_millis = |timeline: &Timeline| Some(f64::from(*timeline.get(key)?) / 1000.0);
        HopReport {
            hop: key.0.clone(),
            process: key.1.clone(),
            elapsed_ms: Percentiles::compute(samples).into(),
            median_commit_ms: get_millis(median),
            p99_commit_ms: get_millis(p99),
        }
    };
    let mut hops: Vec<HopReport> = samples.into_iter().map(build_report).collect();
    let get_median = |hop: &HopReport| hop.elapsed_ms.p50.unwrap_or(f64::INFINITY);
    hops.sort_by(|left, right| get_median(left).total_cmp(&get_median(right)));
    hops
}

/// `wall_clock_offset` is what the wall clock of the log's machine is ahead of the run's clock.
fn read_log(path: &Path, wall_clock_offset: Micros) -> Result<Trace<'_>> {
    let process = path.file_stem().and_then(|name| name.to_str()).unwrap_or_default();
    let file = std::fs::File::open(path);
    let file = file.with_context(|| format!("cannot read {}", path.display()))?;
    let mut trace = Trace::default();
    for line in BufReader::new(file).split(b'\n') {
        if let Some(event) = parse_event(&String::from_utf8_lossy(&line?)) {
            let time = event.time.saturating_sub(wall_clock_offset);
            trace.add_event(process, Event { time, ..event });
        }
    }
    Ok(trace)
}

/// Reads each log in the `logs` of the parts' `directories`. Returns the paths of the commits that were
/// sent in `period`, and all traced attempts.
pub fn analyze_logs(
    directories: &[PathBuf],
    period: Range<Micros>,
) -> Result<(Vec<PathReport>, Vec<TracedAttempt>)> {
    let mut logs = Vec::new();
    for directory in directories {
        let wall_clock_offset = RunRecord::load(directory)?.wall_clock_offset;
        for entry in directory.join("logs").read_dir()? {
            logs.push((entry?.path(), wall_clock_offset));
        }
    }
    let traces = logs.par_iter().map(|(path, offset)| read_log(path, *offset));
    let trace = traces.try_reduce(Trace::default, |left, right| Ok(left.merge(right)))?;
    let attempts = trace.attempts.par_iter().filter_map(|(_, it)| trace.follow_attempt(it));
    Ok((trace.build_reports(&period), attempts.collect()))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn tie_progress_to_attempt_by_index_and_timestamp() {
        let mut trace = Trace::default();
        for (process, millis, text) in [
            ("session-1", 10, "sent lease=1 sequence=8"),
            ("store-1", 11, "received lease=1 sequence=8"),
            ("store-2", 12, "proposed lease=1 sequence=8 partition=3 index=7"),
            ("store-3", 13, "synced partition=3 index=6"),
            ("store-3", 13, "synced partition=4 index=9"),
            ("store-3", 14, "synced partition=3 index=8"),
            ("store-4", 19, "synced partition=3 index=7"),
            ("store-1", 14, "published timestamp=99"),
            ("store-1", 15, "published timestamp=100"),
            ("session-1", 16, "acknowledged lease=1 sequence=8 timestamp=100"),
            ("controller-1", 17, "frame partition=3 timestamp=120"),
            ("session-1", 20, "sent lease=1 sequence=16"),
        ] {
            let line = format!("1970-01-01T00:00:00.0{millis}000Z TRACE hop: {text}");
            trace.add_event(process, parse_event(&line).unwrap());
        }
        assert_eq!(parse_event("1970-01-01T00:00:00.000000Z INFO node: listening"), None);
        let [report] = &trace.build_reports(&(0..Micros::MAX))[..] else { panic!() };
        assert_eq!(report.name, "one partition, forwarded");
        let hops = report.hops.iter().map(|it| (&*it.hop, &*it.process, it.p99_commit_ms.unwrap()));
        let expected = [
            ("sent", "session", 0.0),
            ("received", "gateway", 1.0),
            ("proposed", "leader", 2.0),
            ("synced", "other node", 4.0),
            ("published", "gateway", 5.0),
            ("acknowledged", "session", 6.0),
            ("frame", "controller-1", 7.0),
        ];
        assert_eq!(Vec::from_iter(hops), expected);
    }
}
