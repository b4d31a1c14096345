//! Writes histories with given times.

use std::collections::BTreeMap;
use std::ops::Range;

use jovial_check::history::*;
use jovial_check::{Promise, Report, check_files};

#[derive(Clone, Default)]
pub struct History {
    events_by_process: BTreeMap<String, Vec<(u64, Event)>>,
    pub clock_error_micros: u64,
}

impl History {
    pub fn call(&mut self, process: &str, time: Range<u64>, call: Call, reply: Reply) -> &mut Self {
        let call_id = self.call_without_reply(process, time.start, call);
        self.add_event(process, time.end, Event::Reply(call_id, reply))
    }

    pub fn call_without_reply(&mut self, process: &str, time: u64, call: Call) -> CallId {
        let call_id = CallId(self.events_by_process.get(process).map_or(0, Vec::len) as u64);
        self.add_event(process, time, Event::Call(call_id, call));
        call_id
    }

    pub fn observe(&mut self, process: &str, time: u64, observation: Observation) -> &mut Self {
        self.add_event(process, time, Event::Observation(observation))
    }

    fn add_event(&mut self, process: &str, time: u64, event: Event) -> &mut Self {
        self.events_by_process.entry(process.to_owned()).or_default().push((time, event));
        self
    }

    pub fn check(&self) -> Report {
        let directory = tempfile::tempdir().unwrap();
        for (process, events) in &self.events_by_process {
            let path = directory.path().join(format!("{process}.history"));
            let clock_error_micros = self.clock_error_micros;
            let recorder =
                Recorder::create(path, Header { clock_error_micros, ..Header::new(process) })
                    .unwrap();
            let mut events: Vec<_> = events.iter().collect();
            events.sort_by_key(|(time, _)| *time);
            events.iter().for_each(|(time, event)| recorder.record_at(*time, event).unwrap());
        }
        check_files(&[directory.path().to_owned()]).unwrap()
    }

    #[track_caller]
    pub fn assert_valid(&self) -> Report {
        let report = self.check();
        assert_eq!(report.violation_count, 0, "{report}");
        report
    }

    #[track_caller]
    pub fn assert_violation(&self, promise: Promise, expected_text: &str) {
        let report = self.check();
        let mut violations = report.violations.iter();
        assert!(
            violations
                .any(|found| found.promise == promise && found.message.contains(expected_text)),
            "expected a violation of {promise:?} with {expected_text:?}:\n{report}"
        );
    }
}

pub fn build_row(key: u64, value: &str) -> Row {
    Row::new(key, value.as_bytes(), 1)
}

pub fn build_commit(lease: u64, rows: &[(u32, Row)]) -> Call {
    build_conditional_commit(lease, rows, Vec::new())
}

pub fn build_conditional_commit(
    lease: u64,
    rows: &[(u32, Row)],
    preconditions: Vec<Precondition>,
) -> Call {
    let writes = rows.iter().map(|&(collection, row)| Write { collection, rows: vec![row] });
    Call::Commit { lease, writes: writes.collect(), preconditions }
}

pub fn build_slices(collection: u32, range: KeyRange, rows: &[Row]) -> Vec<Slice> {
    let mut builder = SliceBuilder::new(collection, range);
    rows.iter().for_each(|row| builder.push(*row));
    builder.finish()
}
