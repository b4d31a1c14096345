//! Keeps several long polls of a busy listen outstanding, so that its replica can push each update
//! without waiting for the next request.
//!
//! The window grows with each page of updates and shrinks with each empty one, so an idle listen has
//! one plain poll. Anything unexpected ends the pushing, and a plain poll repeats it. A refusal thus
//! never overtakes a lost page.

use std::task::{Context, Poll, ready};

use futures::StreamExt;
use futures::future::BoxFuture;
use futures::stream::FuturesOrdered;
use jovial_proto::read::{PAGE_BYTES, ReadPage};
use jovial_types::{Result, Timestamp};

const MIN_WINDOW: usize = 2;
const MAX_WINDOW: usize = 4;
/// After a larger page, a listen polls once at a time, which bounds the memory of a slow consumer.
const MAX_PUSHED_PAGE_BYTES: usize = PAGE_BYTES / 16;

/// `None` if a target has moved.
pub(super) type PageFuture = BoxFuture<'static, Result<Option<ReadPage>>>;

pub(super) struct PushedPolls {
    listen_id: u64,
    window: usize,
    polls: FuturesOrdered<PageFuture>,
}

fn count_page_bytes(page: &ReadPage) -> usize {
    page.chunks.iter().map(|chunk| chunk.rows.byte_count()).sum()
}

fn is_small_page(page: &ReadPage) -> bool {
    page.next.is_none() && count_page_bytes(page) <= MAX_PUSHED_PAGE_BYTES
}

impl PushedPolls {
    /// Starts to push if `page`, the answer to a plain poll, has a few updates.
    pub fn start_after(page: &ReadPage) -> Option<Self> {
        (is_small_page(page) && count_page_bytes(page) > 0).then(|| Self {
            listen_id: crate::random::draw(),
            window: MIN_WINDOW,
            polls: FuturesOrdered::new(),
        })
    }

    /// Adds polls with the id of this listen until the window is full. Returns `false` once it has closed.
    pub fn fill_window(&mut self, mut start_poll: impl FnMut(u64) -> PageFuture) -> bool {
        while self.window >= MIN_WINDOW && self.polls.len() < self.window {
            self.polls.push_back(start_poll(self.listen_id));
        }
        !self.polls.is_empty()
    }

    /// Returns the answer to the oldest poll, if it is a page that starts at `position`.
    pub fn poll_page(
        &mut self,
        context: &mut Context<'_>,
        position: Option<Timestamp>,
    ) -> Poll<Option<ReadPage>> {
        let page = ready!(self.polls.poll_next_unpin(context)).and_then(|it| it.ok().flatten());
        let page = page.filter(|page| page.updates_after == position);
        self.window = match page.as_ref().filter(|page| is_small_page(page)) {
            Some(page) if count_page_bytes(page) > 0 => MAX_WINDOW.min(self.window + 1),
            Some(_) => self.window.saturating_sub(1),
            None => {
                self.polls = FuturesOrdered::new();
                0
            }
        };
        Poll::Ready(page)
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;
    use jovial_proto::read::ReadChunk;
    use jovial_types::{Error, ErrorKind, Row, Rows};

    use super::*;

    fn build_page(after: u64, row_count: usize) -> ReadPage {
        let rows = Rows::from_iter(vec![Row { key: b"key", value: b"", diff: 1 }; row_count]);
        let timestamp = Timestamp(after + 1);
        let chunks = vec![ReadChunk { target_index: 0, timestamp, rows }];
        ReadPage { timestamp, chunks, next: None, updates_after: Some(Timestamp(after)) }
    }

    /// Answers the polls with `answers` in order. Returns the last position and the number of polls.
    fn run_listen(answers: Vec<Result<Option<ReadPage>>>) -> (u64, usize) {
        let mut pushed = PushedPolls::start_after(&build_page(0, 1)).unwrap();
        let (mut answers, mut position, mut poll_count) = (answers.into_iter(), Timestamp(1), 0);
        let mut start_poll = |_| {
            poll_count += 1;
            std::future::ready(answers.next().unwrap_or(Ok(None))).boxed()
        };
        while pushed.fill_window(&mut start_poll) {
            let page = std::future::poll_fn(|context| pushed.poll_page(context, Some(position)));
            position = page.now_or_never().unwrap().map_or(position, |page| page.timestamp);
        }
        (position.0, poll_count)
    }

    #[test]
    fn return_to_one_poll_when_updates_stop() {
        let pages = [1, 0, 0, 0, 0, 0].into_iter().zip(1..);
        let answers = pages.map(|(row_count, after)| Ok(Some(build_page(after, row_count))));
        assert_eq!(run_listen(answers.collect()), (5, 4));
    }

    #[test]
    fn ignore_everything_after_a_lost_page_or_a_refusal() {
        let refusal = Err(Error::new(ErrorKind::NotFound, "the table was dropped"));
        for second in [Ok(Some(build_page(3, 1))), refusal] {
            let answers = vec![Ok(Some(build_page(1, 1))), second, Ok(Some(build_page(2, 1)))];
            assert_eq!(run_listen(answers).0, 2);
        }
    }
}
