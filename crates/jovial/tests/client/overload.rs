use std::task::Poll;

use jovial_client::{Error, Row, Rows};
use tokio::task::JoinSet;

use super::*;

/// Makes each turn of this single-threaded runtime take at least 1 s, until the result is dropped.
fn saturate_runtime() -> JoinSet<()> {
    let block_repeatedly = |_| {
        std::future::poll_fn(|context| {
            std::thread::sleep(Duration::from_millis(5));
            context.waker().wake_by_ref();
            Poll::Pending
        })
    };
    (0..200).map(block_repeatedly).collect()
}

#[tokio::test]
async fn refuse_writes_whose_answers_a_starved_client_would_not_read_in_time() {
    let fixture = Fixture::start().await;
    let table = fixture.create_table("a/table").await;
    let source = fixture.create(CollectionSpec::source("a/source")).await;
    commit_key(&fixture.lease, &[&table], "before").await.unwrap();
    let writer = fixture.lease.open_writer(&source).await.unwrap();
    let (lease, written) = (fixture.lease.with_timeout(Duration::from_millis(500)), table.clone());
    let load = saturate_runtime();
    let write = tokio::spawn(async move {
        // A connection's task that a timer has queued already may read an answer early in a turn, so
        // the number of calls until two consecutive answers are late varies.
        for early_count in 1.. {
            let result = commit_key(&lease, &[&written], "early").await;
            if result.is_err_and(|error| error.message.contains("every request waits in queues")) {
                break;
            }
            assert!(early_count < 20, "no write is refused: early_count={early_count}");
        }
        let mut results = Vec::new();
        for _ in 0..4 {
            results.push(commit_key(&lease, &[&written], "refused").await.map_err(|it| it.kind));
        }
        results
    });
    assert_eq!(write.await.unwrap(), [Err(ErrorKind::Overloaded); 4]);
    // A call with enough time succeeds.
    let (upper, rows) = (writer.upper(), Rows::from_iter([Row { key: b"", value: b"", diff: 1 }]));
    let append = writer.compare_and_append(upper, upper.next(), vec![(upper, rows)]).await;
    append.map_err(Error::from).unwrap();
    drop(load);
    commit_key(&fixture.lease, &[&table], "after").await.unwrap();
    let keys = fixture.read_keys(&table, ReadTime::Latest).await.unwrap();
    assert!(!keys.contains(&"refused".into()), "{keys:?}");
}

#[tokio::test]
async fn send_no_refused_append_in_second_half_of_timeout() {
    let fixture = Fixture::start().await;
    fixture.cluster.run(&["tenant", "set-quota", "a", "--write-rate", "1000"]);
    let source = &fixture.create(CollectionSpec::source("a/source")).await;
    let writer = fixture.lease.open_writer(source).await.unwrap();
    // The first append delays the second by almost its whole timeout.
    let value = &vec![0; (TIMEOUT.as_secs() as usize - 1) * 1000];
    let started_at = Instant::now();
    for expected in [Ok(()), Err(ErrorKind::Overloaded)] {
        let (upper, rows) = (writer.upper(), Rows::from_iter([Row { key: b"", value, diff: 1 }]));
        let result = writer.compare_and_append(upper, upper.next(), vec![(upper, rows)]).await;
        assert_eq!(result.map_err(|error| Error::from(error).kind), expected);
    }
    assert!(started_at.elapsed() < TIMEOUT / 2, "the refusal was late");
}

#[tokio::test]
async fn refuse_no_read_of_source_that_falls_behind() {
    let fixture = Fixture::start().await;
    let source = fixture.create(CollectionSpec::source("a/source")).await;
    let table = fixture.create_table("a/table").await;
    let writer = fixture.lease.open_writer(&source).await.unwrap();
    let timestamp = commit_key(&fixture.lease, &[&table], "key").await.unwrap();
    let read = |_| fixture.read_keys(&source, ReadTime::At(timestamp));
    let advance_source = async {
        // These queue behind the waiting reads, so they end only if those return their credits.
        for _ in 0..10 {
            fixture.read_keys(&table, ReadTime::Latest).await.unwrap();
        }
        writer.compare_and_append(Timestamp::MIN, timestamp.next(), Vec::new()).await.unwrap();
    };
    let (results, ()) =
        tokio::join!(futures::future::join_all((0..1000).map(read)), advance_source);
    assert_eq!(results.into_iter().find_map(Result::err), None);
}
