//! Takes a view across a gap of its inputs.
//!
//! A collection's contents at the end of a gap are the sum of its updates, including those inside
//! the gap. So a view can keep its state: it processes those updates too, and appends their output at
//! the gap's end. With a rebuild for each gap, it might never catch up.
//! A gap that loses updates raises the history version, which ends every listen of the view.

use jovial_client::{
    Client, Collection, CollectionDescription, Error, ErrorKind, Result, Timestamp,
};

use super::dataflow_thread::DataflowThread;
use super::inputs::ViewInputs;
use super::output::{ViewOutput, has_contents};

/// Gaps of several inputs can overlap without end, and a view that waited would hold them for good.
const MAX_EXTENSION_COUNT: usize = 16;

/// If `timestamp` is in a past gap of one of `inputs`, returns the next timestamp that is in none.
pub(super) async fn find_gap_end(
    client: &Client,
    inputs: &[Collection],
    timestamp: Timestamp,
) -> Result<Option<Timestamp>> {
    let mut gaps = list_gaps(&client.describe_collections(inputs).await?);
    let present = client.get_timestamp().await?;
    gaps.retain(|(_, end)| *end <= present);
    Ok(Some(skip_gaps(gaps, timestamp)).filter(|end| *end > timestamp))
}

fn list_gaps(descriptions: &[CollectionDescription]) -> Vec<(Timestamp, Timestamp)> {
    descriptions.iter().flat_map(|description| &description.gaps).copied().collect()
}

/// Returns the first time from `timestamp` on that is in none of `gaps`, which may overlap.
fn skip_gaps(mut gaps: Vec<(Timestamp, Timestamp)>, timestamp: Timestamp) -> Timestamp {
    gaps.sort_unstable();
    gaps.into_iter()
        .fold(timestamp, |time, (start, end)| if start <= time { time.max(end) } else { time })
}

/// Continues after `inputs` have failed with `compacted`, and returns the view's new upper. After an
/// error, `dataflow` is unusable, and the view must be rebuilt.
pub(super) async fn cross_gap(
    client: &Client,
    collections: &[Collection],
    inputs: &mut ViewInputs,
    dataflow: &mut DataflowThread,
    output: &mut ViewOutput,
) -> Result<Timestamp> {
    let mut upper = output.upper();
    let gap_end = find_gap_end(client, collections, upper).await?;
    // Another listen would repeat the updates that the dataflow has at `upper`.
    let Some(mut gap_end) = gap_end.filter(|_| inputs.complete_upper() == Some(upper)) else {
        let message = format!("the inputs did not stop exactly at a past gap: upper={upper}");
        return Err(Error::new(ErrorKind::Compacted, message));
    };
    let mut append = output.begin_gap();
    for _ in 0..=MAX_EXTENSION_COUNT {
        inputs.resume_listen(upper, Some(gap_end)).await?;
        while upper <= gap_end {
            let mut batch = inputs.next_batch().await?;
            batch.updates.retain(|chunk| chunk.timestamp <= gap_end);
            batch.upper = batch.upper.min(gap_end.next());
            let updates;
            (updates, upper) = dataflow.process_batch(batch).await?;
            append.write_updates(gap_end, &updates).await?;
        }
        // Only now are the gaps final through `gap_end`, since every input has passed it.
        let descriptions = client.describe_collections(collections).await?;
        let extended_end = skip_gaps(list_gaps(&descriptions), gap_end);
        if extended_end == gap_end {
            append.commit_gap(gap_end).await?;
            inputs.resume_listen(upper, None).await?;
            return Ok(upper);
        }
        // The view must refuse reads for as long as an input does.
        if !descriptions.iter().all(has_contents) || extended_end > client.get_timestamp().await? {
            break;
        }
        gap_end = extended_end;
    }
    let message = format!("the inputs keep extending the gap: gap_end={gap_end}");
    Err(Error::new(ErrorKind::Compacted, message))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn skip_only_overlapping_and_adjacent_gaps() {
        let gaps = [(31, 40), (20, 30), (10, 20), (12, 15)];
        let gaps = gaps.map(|(start, end)| (Timestamp(start), Timestamp(end)));
        for (timestamp, expected) in [(9, 9), (10, 30), (13, 30), (30, 30), (31, 40)] {
            assert_eq!(skip_gaps(gaps.to_vec(), Timestamp(timestamp)), Timestamp(expected));
        }
    }
}
