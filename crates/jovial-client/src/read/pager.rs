//! The position of a read among the targets that one partition has.

use std::time::Duration;

use jovial_proto::data::{DataRequest, DataResponse};
use jovial_proto::read::{
    self, Cursor, Query, QueryOptions, ReadChunk, ReadPage, ReadRequest, ReadTime,
};
use jovial_proto::{Refusal, Request, Response};
use jovial_types::limits::{MAX_READ_TARGETS, MAX_REQUEST_ROW_BYTES};
use jovial_types::{GroupId, Result, Timestamp};
use tokio::time::Instant;

use super::ReadTarget;
use crate::backoff::Backoff;
use crate::collection::group_by_partition;
use crate::retry::Effect;
use crate::transport::{Call, Failure, OverloadPolicy, extract_response};
use crate::{Client, Collection};

/// How long a replica waits for a timestamp to become readable before the client asks again.
const MAX_UPPER_WAIT: Duration = Duration::from_millis(500);

#[derive(Clone, Debug)]
pub(super) struct Pager {
    partition: GroupId,
    /// Each with its index among the targets of the whole read.
    targets: Vec<(u32, ReadTarget)>,
    /// Everything at or below this has been fetched. `None` in a snapshot that is not complete.
    after: Option<Timestamp>,
    /// The timestamp of a read that has more pages, and where they start.
    continuation: Option<(Timestamp, Cursor)>,
    options: QueryOptions,
}

impl Pager {
    /// Returns pagers for a snapshot, or for the updates above `after`: one per partition, unless its
    /// targets exceed a request.
    pub fn partition_targets(
        targets: &[ReadTarget],
        after: Option<Timestamp>,
        options: QueryOptions,
    ) -> Result<Vec<Self>> {
        targets.iter().try_for_each(ReadTarget::validate)?;
        Ok(Self::group_targets((0..).zip(targets.iter().cloned()), after, options))
    }

    fn group_targets(
        targets: impl IntoIterator<Item = (u32, ReadTarget)>,
        after: Option<Timestamp>,
        options: QueryOptions,
    ) -> Vec<Self> {
        let groups =
            group_by_partition(targets, |(_, target)| target.collection.partition()).into_iter();
        groups
            .flat_map(|(partition, targets)| {
                split_targets(targets).into_iter().map(move |targets| (partition, targets))
            })
            .map(|(partition, targets)| Self {
                partition,
                targets,
                after,
                continuation: None,
                options,
            })
            .collect()
    }

    pub fn collections(&self) -> impl Iterator<Item = &Collection> {
        self.targets.iter().map(|(_, target)| &target.collection)
    }

    pub fn fetched_through(&self) -> Option<Timestamp> {
        self.after
    }

    pub fn has_more_pages(&self) -> bool {
        self.continuation.is_some()
    }

    pub fn is_complete_through(&self, timestamp: Timestamp) -> bool {
        self.after >= Some(timestamp)
    }

    /// Returns the timestamp of a read at `time` that a later rename need not end. It ends a listen.
    fn get_past_timestamp(&self, time: ReadTime) -> Option<Timestamp> {
        match time {
            ReadTime::At(timestamp) if !self.options.is_listen => Some(timestamp),
            _ => None,
        }
    }

    /// Returns the call and the request for the next page. A continuation overrides `time`.
    pub fn build_request(
        &self,
        time: ReadTime,
        max_wait: Duration,
        deadline: Instant,
    ) -> (Call, ReadRequest) {
        let time =
            self.continuation.as_ref().map_or(time, |(timestamp, _)| ReadTime::At(*timestamp));
        let past_timestamp = self.get_past_timestamp(time);
        let convert = |(_, target): &(u32, ReadTarget)| read::ReadTarget {
            collection: target.collection.id(),
            range: target.range.clone(),
            shard: target.shard,
            history_version: target.collection.history_version(),
            is_version_implicit: target.collection.has_implicit_version(),
            name_version: target.collection.get_name_version_at(past_timestamp),
        };
        let cursor = self.continuation.as_ref().map(|(_, cursor)| cursor.clone());
        let query = Query {
            targets: self.targets.iter().map(convert).collect(),
            updates_after: self.after,
            cursor,
            options: self.options,
        };
        let call = Call::new(self.partition, Effect::Query, deadline)
            .for_collection(&self.targets[0].1.collection);
        (call, ReadRequest { max_wait, ..ReadRequest::new(self.partition, time, query) })
    }

    /// Moves past `page`, and returns its chunks with the target indexes of the whole read.
    pub fn apply_page(&mut self, page: ReadPage) -> Vec<ReadChunk> {
        self.after = match &page.next {
            None => self.after.max(Some(page.timestamp)),
            Some(cursor) => self.after.map(|after| after.max(cursor.timestamp.previous())),
        };
        self.continuation = page.next.map(|cursor| (page.timestamp, cursor));
        let mut chunks = page.chunks;
        chunks.retain(|chunk| !chunk.rows.is_empty());
        for chunk in &mut chunks {
            chunk.target_index = self.targets[chunk.target_index as usize].0;
        }
        chunks
    }

    /// Like [`Self::apply_page`] for the updates below `end`, which is the timestamp of one of the chunks.
    pub fn apply_page_below(&mut self, mut page: ReadPage, end: Timestamp) -> Vec<ReadChunk> {
        // A part of `end` may have been fetched, so the position within it stays.
        if self.is_complete_through(end.previous()) {
            return Vec::new();
        }
        page.chunks.retain(|chunk| chunk.timestamp < end);
        self.apply_page(ReadPage { timestamp: end.previous(), next: None, ..page })
    }

    /// Returns the timestamp and the chunks of the next page, or `None` if a target has moved.
    pub async fn fetch_page(
        &mut self,
        client: &Client,
        time: ReadTime,
        deadline: Instant,
    ) -> Result<Option<(Timestamp, Vec<ReadChunk>)>> {
        // A read that has begun is not abandoned under load.
        let policy =
            if self.has_more_pages() { OverloadPolicy::Wait } else { OverloadPolicy::Fail };
        let (call, request) = self.build_request(time, MAX_UPPER_WAIT, deadline);
        let page = request_page(client, call.with_policy(policy), request).await;
        let page =
            page.map_err(|error| client.shared.names.interpret_error(error, self.collections()))?;
        Ok(page.map(|page| (page.timestamp, self.apply_page(page))))
    }

    /// Fetches one page at `timestamp`, following moves. Returns it and the pagers that continue.
    pub async fn advance(
        self,
        client: &Client,
        timestamp: Timestamp,
        deadline: Instant,
    ) -> Result<(Vec<ReadChunk>, Vec<Self>)> {
        let (mut pagers, backoff) = (vec![self], Backoff::default());
        while let Some(mut pager) = pagers.pop() {
            if pager.is_complete_through(timestamp) {
                continue;
            }
            if let Some((_, chunks)) =
                pager.fetch_page(client, ReadTime::At(timestamp), deadline).await?
            {
                pagers.push(pager);
                return Ok((chunks, pagers));
            }
            pager.follow_moves(client, ReadTime::At(timestamp), &backoff, deadline).await?;
            pagers.extend(pager.regroup());
        }
        Ok((Vec::new(), pagers))
    }

    pub async fn follow_moves(
        &self,
        client: &Client,
        time: ReadTime,
        backoff: &Backoff,
        deadline: Instant,
    ) -> Result<()> {
        let tried: Vec<_> =
            self.collections().map(|collection| (collection, self.partition)).collect();
        client.follow_moves_at(&tried, self.get_past_timestamp(time), backoff, deadline).await
    }

    /// Splits the targets by their current partitions, without losing or repeating a row.
    ///
    /// Rows are in order of (timestamp, target), so the targets before the cursor's are complete
    /// through its timestamp, and those after it have nothing at its timestamp yet.
    pub fn regroup(mut self) -> Vec<Self> {
        if self.collections().all(|collection| collection.partition() == self.partition) {
            return vec![self];
        }
        let Some((timestamp, cursor)) = self.continuation else {
            return Self::group_targets(self.targets, self.after, self.options);
        };
        let later = self.targets.split_off(cursor.target_index as usize + 1);
        let mut pagers = Self::group_targets(self.targets.pop(), self.after, self.options);
        let earlier_after = if self.after.is_some() { cursor.timestamp } else { timestamp };
        pagers[0].continuation = Some((timestamp, Cursor { target_index: 0, ..cursor }));
        pagers.extend(Self::group_targets(self.targets, Some(earlier_after), self.options));
        pagers.extend(Self::group_targets(later, self.after, self.options));
        pagers
    }
}

/// Divides `targets` into lists that each fit in a request.
fn split_targets(mut targets: Vec<(u32, ReadTarget)>) -> Vec<Vec<(u32, ReadTarget)>> {
    let (mut lists, mut byte_count) = (Vec::new(), 0);
    for index in (1..targets.len()).rev() {
        let range = &targets[index].1.range;
        byte_count += range.start.len() + range.end.as_ref().map_or(0, |end| end.len());
        if targets.len() - index == MAX_READ_TARGETS || byte_count >= MAX_REQUEST_ROW_BYTES {
            lists.push(targets.split_off(index));
            byte_count = 0;
        }
    }
    lists.push(targets);
    lists.reverse();
    lists
}

/// Returns `None` if a target has moved.
pub(super) async fn request_page(
    client: &Client,
    call: Call,
    request: ReadRequest,
) -> Result<Option<ReadPage>> {
    let (request, staleness) =
        (&mut Request::Data(DataRequest::Read(request)), &client.shared.staleness);
    let mut is_resend = false;
    let update_request = |request: &mut Request| {
        let Request::Data(DataRequest::Read(read)) = request else { return };
        let is_resend = std::mem::replace(&mut is_resend, true);
        // The first send may have failed on a follower's disk or links, so the others go to the leader.
        read.max_staleness = (!is_resend).then(|| staleness.get_max_staleness(call.group));
        // Each send gets a new floor, so the wait must grow until it covers the lag of the upper.
        if is_resend && read.needs_floor() {
            read.max_wait =
                read.max_wait.saturating_mul(2).min(read::MAX_READ_WAIT).max(read.max_wait);
        }
    };
    let result = client.router().call(call, request, update_request).await;
    if result.is_err() {
        staleness.record_observation(call.group);
    }
    match result {
        Err(Failure::Refused(Refusal::Moved { .. })) => Ok(None),
        result => {
            extract_response!(result?, Response::Data(DataResponse::Page(page)) => Some(page))
        }
    }
}

#[cfg(test)]
mod tests {
    use jovial_types::{CollectionId, CollectionKind};

    use super::*;

    /// Reads one page that ends inside the second of three targets, and moves the third.
    fn regroup_after_move(
        after: Option<Timestamp>,
        cursor_timestamp: Timestamp,
    ) -> Vec<(u32, Option<Timestamp>, bool)> {
        let build_table =
            |id| Collection::new(CollectionId(id), "a/b".into(), CollectionKind::Table, GroupId(2));
        let targets = [1, 2, 3].map(|id| ReadTarget::all(&build_table(id)));
        let mut pager =
            Pager::partition_targets(&targets, after, QueryOptions::default()).unwrap().remove(0);
        let cursor = Cursor {
            timestamp: cursor_timestamp,
            target_index: 1,
            key: "k".into(),
            value: "v".into(),
        };
        pager.apply_page(ReadPage {
            timestamp: Timestamp(90),
            next: Some(cursor),
            ..ReadPage::default()
        });
        targets[2].collection.set_partition(GroupId(3));
        let pagers = pager.regroup();
        let mut positions: Vec<_> = pagers
            .iter()
            .map(|pager| (pager.targets[0].0, pager.after, pager.has_more_pages()))
            .collect();
        positions.sort();
        positions
    }

    #[test]
    fn split_snapshot_at_cursor() {
        let expected = [(0, Some(Timestamp(90)), false), (1, None, true), (2, None, false)];
        assert_eq!(regroup_after_move(None, Timestamp(90)), expected);
    }

    #[test]
    fn split_updates_at_cursor() {
        let (complete, partial) = (Some(Timestamp(50)), Some(Timestamp(49)));
        let expected = [(0, complete, false), (1, partial, true), (2, partial, false)];
        assert_eq!(regroup_after_move(Some(Timestamp(10)), Timestamp(50)), expected);
    }
}
