//! Reads sources by name, and repeats the reads after the name has passed to a new source. A read of
//! a name, with the history version that came with its timestamp, must never contradict that answer.

use std::collections::BTreeMap;
use std::time::Duration;

use jovial_client::{
    CollectionId, CollectionKind, QueryOptions, ReadTarget, ReadTime, Result, Timestamp,
};

use crate::workload::process::Process;
use crate::workload::reads::Contents;

const READ_INTERVAL: Duration = Duration::from_millis(60);
const READ_TIMEOUT: Duration = Duration::from_millis(150);

/// The first answer for each name, timestamp and history version, with the source that gave it.
type Answers = BTreeMap<(&'static str, Timestamp, Option<u64>), (CollectionId, Contents)>;

async fn read_or_repeat(process: &Process, answers: &mut Answers) -> Result<()> {
    let (client, simulation) = (process.client.with_timeout(READ_TIMEOUT), &process.simulation);
    let repeated = simulation.choose(&Vec::from_iter(answers.keys().copied()));
    let (name, time, history_version) = match repeated.filter(|_| simulation.draw_bool(0.6)) {
        Some((name, timestamp, version)) => (name, ReadTime::At(timestamp), version),
        None => {
            let names = process.list_names(Some(CollectionKind::Source));
            (simulation.choose(&names).expect("the fleet has sources"), ReadTime::Freshest, None)
        }
    };
    let source = client.resolve_collection(name).await?;
    let time = match time {
        ReadTime::Freshest if simulation.draw_bool(0.7) => {
            ReadTime::At(client.describe_collection(&source).await?.upper.previous())
        }
        time => time,
    };
    // A new handle stands for the name, so it adds no version.
    let targets = [ReadTarget::all(&source.with_history_version(None))];
    let options = QueryOptions { history_version, ..QueryOptions::default() };
    let snapshot = client.read_with(&targets, time, options).await?;
    let (timestamp, contents) = (snapshot.timestamp(), Contents::from_rows(snapshot.rows(0)));
    let key = (name, timestamp, snapshot.history_version());
    let (first_id, first) = answers.entry(key).or_insert_with(|| (source.id(), contents.clone()));
    assert!(
        *first == contents,
        "a source's name gave two answers: name={name}, timestamp={timestamp}, first_collection={first_id}, first={first:?}, second_collection={}, second={contents:?}",
        source.id()
    );
    Ok(())
}

pub async fn run_source_reader(process: &Process) {
    let mut answers = Answers::new();
    loop {
        let _ = read_or_repeat(process, &mut answers).await;
        process.simulation.sleep_about(READ_INTERVAL).await;
    }
}
