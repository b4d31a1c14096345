//! Where a view continues after a gap of its inputs.
//!
//! It is rebuilt at the end of each gap, so that it has the same gaps as its inputs. If they leave gaps
//! faster than it is rebuilt, it would never catch up, and skips to the end of the last instead.

use jovial_client::{Client, Collection, Result, Timestamp};

use super::output::has_contents;

/// By how many gaps the backlog may grow while the view works through it.
const MAX_BACKLOG_GROWTH: usize = 16;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct GapEnd {
    pub timestamp: Timestamp,
    /// An input has no contents after its gap yet, as a view that has failed.
    pub is_open: bool,
}

#[derive(Default)]
pub(super) struct GapBacklog {
    /// The lowest number of gaps ahead, since the view last had none beyond the current one.
    min_gap_count: Option<usize>,
}

impl GapBacklog {
    /// If `timestamp` is in a past gap of one of `inputs`, returns where the view continues.
    pub async fn find_gap_end(
        &mut self,
        client: &Client,
        inputs: &[Collection],
        timestamp: Timestamp,
    ) -> Result<Option<GapEnd>> {
        let descriptions = client.describe_collections(inputs).await?;
        let present = client.get_timestamp().await?;
        let gaps = descriptions.iter().flat_map(|it| it.gaps.iter().copied());
        let end = self.choose_end(gaps.filter(|(_, end)| *end <= present).collect(), timestamp);
        Ok(end.map(|timestamp| {
            let is_open = descriptions.iter().any(|it| it.upper == timestamp && !has_contents(it));
            GapEnd { timestamp, is_open }
        }))
    }

    fn choose_end(
        &mut self,
        mut gaps: Vec<(Timestamp, Timestamp)>,
        timestamp: Timestamp,
    ) -> Option<Timestamp> {
        gaps.retain(|(_, end)| *end > timestamp);
        gaps.sort();
        gaps.dedup_by(|next, previous| {
            let is_contiguous = next.0 <= previous.1;
            if is_contiguous {
                previous.1 = previous.1.max(next.1);
            }
            is_contiguous
        });
        let min_gap_count = self.min_gap_count.take().unwrap_or(usize::MAX).min(gaps.len());
        let (_, first_end) = *gaps.first().filter(|(start, _)| *start <= timestamp)?;
        if gaps.len() > min_gap_count + MAX_BACKLOG_GROWTH {
            return gaps.last().map(|(_, end)| *end);
        }
        self.min_gap_count = Some(min_gap_count).filter(|_| gaps.len() > 1);
        Some(first_end)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn choose_end(backlog: &mut GapBacklog, gaps: &[(u64, u64)], timestamp: u64) -> Option<u64> {
        let gaps = gaps.iter().map(|(start, end)| (Timestamp(*start), Timestamp(*end))).collect();
        backlog.choose_end(gaps, Timestamp(timestamp)).map(|end| end.0)
    }

    #[test]
    fn stop_at_first_timestamp_that_every_input_has() {
        let gaps = [(9, 12), (2, 5), (5, 7), (3, 4), (8, 10)];
        for timestamp in 0..14 {
            let is_in_gap = |it: &u64| gaps.iter().any(|(start, end)| (start..end).contains(&it));
            let expected = (timestamp..).find(|it| !is_in_gap(it)).filter(|it| *it != timestamp);
            assert_eq!(choose_end(&mut GapBacklog::default(), &gaps, timestamp), expected);
        }
    }

    #[test]
    fn skip_to_last_gap_only_if_backlog_grows() {
        for (new_gaps_per_rebuild, expected_skip) in [(0, false), (1, false), (2, true)] {
            let (mut backlog, mut has_skipped) = (GapBacklog::default(), false);
            for index in 0..100 {
                let indexes = 0..100 + index * new_gaps_per_rebuild;
                let gaps = Vec::from_iter(indexes.map(|it| (2 * it, 2 * it + 1)));
                has_skipped |= choose_end(&mut backlog, &gaps, 2 * index) != Some(2 * index + 1);
            }
            assert_eq!(has_skipped, expected_skip, "new_gaps_per_rebuild={new_gaps_per_rebuild}");
        }
    }
}
