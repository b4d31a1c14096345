//! Snapshots, reads of updates and descriptions.

use std::collections::BTreeMap;

use jovial_check::history::{self, Call, Event, Reply, SliceBuilder};
use jovial_proto::data::{CollectionDescription, DataRequest, DataResponse};
use jovial_proto::read::{Query, ReadRequest, ReadTarget, ReadTime};
use jovial_types::{CollectionId, Timestamp};

use super::Client;
use super::transport::{Failure, MAX_WAIT};
use super::writes::Update;

/// The count of each (key, value).
type Contents = BTreeMap<(u64, u64), i64>;

fn build_reply(timestamp: Timestamp, snapshots: &[(CollectionId, Contents)]) -> Reply {
    let build_slices = |(collection, contents): &(CollectionId, Contents)| {
        let mut builder = SliceBuilder::new(collection.0, history::KeyRange::ALL);
        for (&(key, value), &diff) in contents.iter().filter(|(_, diff)| **diff != 0) {
            builder.push(Update { key, value, diff }.to_history());
        }
        builder.finish()
    };
    Reply::Read {
        timestamp: timestamp.0,
        slices: snapshots.iter().flat_map(build_slices).collect(),
    }
}

impl Client {
    /// Reads all pages of `collection`, and adds their rows to `contents`. Returns the read's timestamp.
    async fn read_pages(
        &self,
        collection: CollectionId,
        mut time: ReadTime,
        updates_after: Option<Timestamp>,
        contents: &mut Contents,
    ) -> Result<Timestamp, Failure> {
        if let ReadTime::At(timestamp) = time {
            self.simulation
                .world()
                .environment
                .invariants
                .record_read_request(collection, timestamp);
        }
        let mut query = Query {
            targets: vec![ReadTarget { collection, ..ReadTarget::default() }],
            updates_after,
            cursor: None,
        };
        loop {
            let read_page = async || {
                let partition = self.get_partition(collection);
                let request =
                    ReadRequest { partition, time, query: query.clone(), max_wait: MAX_WAIT };
                self.query_partition(partition, DataRequest::Read(request)).await
            };
            let DataResponse::Page(page) = self.follow_moves(read_page).await? else {
                panic!("expected a page")
            };
            self.simulation.world().environment.invariants.record_read(collection, page.timestamp);
            let decode = |bytes: &[u8]| {
                u64::from_be_bytes(bytes.try_into().expect("a key or value has 8 bytes"))
            };
            for row in page.chunks.iter().flat_map(|chunk| chunk.rows.iter()) {
                *contents.entry((decode(row.key), decode(row.value))).or_default() += row.diff;
            }
            if page.next.is_none() {
                return Ok(page.timestamp);
            }
            (time, query.cursor) = (ReadTime::At(page.timestamp), page.next);
        }
    }

    /// Reads `collections` at one timestamp: `timestamp`, or else the latest.
    pub(super) async fn read_snapshot(
        &self,
        collections: &[CollectionId],
        timestamp: Option<Timestamp>,
    ) -> Result<Timestamp, Failure> {
        let read = async {
            let (mut chosen, mut snapshots) = (timestamp, Vec::new());
            for collection in collections {
                let (time, mut contents) =
                    (chosen.map_or(ReadTime::Latest, ReadTime::At), Contents::new());
                chosen = Some(self.read_pages(*collection, time, None, &mut contents).await?);
                snapshots.push((*collection, contents));
            }
            Ok((chosen.expect("collections is not empty"), snapshots))
        };
        let call = Call::Read {
            collections: collections.iter().map(|id| id.0).collect(),
            timestamp: timestamp.map(|it| it.0),
        };
        let result = self
            .record_operation(call, read, |(timestamp, snapshots)| {
                build_reply(*timestamp, snapshots)
            })
            .await;
        result.map(|(timestamp, _)| timestamp)
    }

    /// Reads the freshest snapshot and then its updates, as a listen does. Records each step as a snapshot.
    pub(super) async fn listen(&self, collection: CollectionId) -> Result<(), Failure> {
        let (mut snapshot, mut after) = ([(collection, Contents::new())], None);
        for _ in 0..3 {
            let timestamp =
                self.read_pages(collection, ReadTime::Freshest, after, &mut snapshot[0].1).await?;
            let call_id = self.record_call(Call::Read {
                collections: vec![collection.0],
                timestamp: Some(timestamp.0),
            });
            self.record_event(&Event::Reply(call_id, build_reply(timestamp, &snapshot)));
            after = Some(timestamp);
        }
        Ok(())
    }

    /// Returns `None` if the collection is dropped, or is not where the client expects it.
    pub(super) async fn describe(
        &self,
        collection: CollectionId,
    ) -> Result<Option<CollectionDescription>, Failure> {
        let describe = async {
            let partition = self.get_partition(collection);
            let request = DataRequest::Describe {
                partition,
                collections: vec![collection],
                catalog_version: 0,
            };
            match self.query_partition(partition, request).await? {
                DataResponse::Descriptions(mut descriptions) => {
                    Ok(descriptions.remove(0).filter(|it| !it.is_dropped))
                }
                other => panic!("unexpected response={other:?}"),
            }
        };
        let build_reply = |description: &Option<CollectionDescription>| {
            if let Some(description) = description {
                self.simulation
                    .world()
                    .environment
                    .invariants
                    .record_upper(collection, description.upper);
            }
            Reply::Described {
                sinces: description.iter().map(|it| (collection.0, it.since.0)).collect(),
                uppers: description.iter().map(|it| (collection.0, it.upper.0)).collect(),
            }
        };
        self.record_operation(Call::Describe, describe, build_reply).await
    }
}
