//! Collects the clients' events in memory, and passes them to the history checker.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::rc::Rc;
use std::time::Duration;

use jovial_check::Coverage;
use jovial_check::history::{CallId, Event, FILE_EXTENSION, Header, Recorder};

/// A memory file system.
pub const TEMPORARY_DIRECTORY: &str = "/dev/shm";

type Events = Vec<(Duration, Event)>;

/// The events of each process, by name.
#[derive(Clone, Default)]
pub struct History(Rc<RefCell<BTreeMap<Rc<str>, Events>>>);

impl History {
    /// Appends the event that `build_event` makes from an id, which is unique in `process`.
    pub fn add_event(
        &self,
        process: &Rc<str>,
        time: Duration,
        build_event: impl FnOnce(CallId) -> Event,
    ) -> CallId {
        let mut processes = self.0.borrow_mut();
        let events = processes.entry(process.clone()).or_default();
        let id = CallId(events.len() as u64);
        let event = build_event(id);
        tracing::debug!(?time, %process, ?event);
        events.push((time, event));
        id
    }

    /// Completes an event whose details were not known when it was added.
    pub fn update_event(&self, process: &str, id: CallId, update: impl FnOnce(&mut Event)) {
        let mut processes = self.0.borrow_mut();
        update(&mut processes.get_mut(process).expect("it has an event")[id.0 as usize].1);
    }

    /// Panics if the events break a promise.
    pub fn check(&self) -> Coverage {
        if self.0.borrow().is_empty() {
            return Coverage::default();
        }
        let directory = tempfile::TempDir::with_prefix_in("jovial-sim-", TEMPORARY_DIRECTORY)
            .expect("the temporary directory is writable");
        for (process, events) in self.0.borrow().iter() {
            let path = directory.path().join(format!("{process}.{FILE_EXTENSION}"));
            let write_events = || {
                let recorder = Recorder::create(path, Header::new(&**process))?;
                let events = events.iter().map(|(time, event)| (time.as_micros() as u64, event));
                recorder.record_all(events)
            };
            write_events().expect("the history is writable");
        }
        let report = jovial_check::check_files(&[directory.path().to_owned()])
            .expect("the histories are readable");
        assert!(report.violations.is_empty(), "a promise is broken: {}", report.violations[0]);
        report.coverage
    }
}
