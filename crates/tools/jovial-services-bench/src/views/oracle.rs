//! Recomputes views from their inputs, with no code in common with the workers.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use jovial_client::{Collection, Lease, ReadTarget, ReadTime, Result, Snapshot};
use rand::SeedableRng;
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;

use super::layout::Layout;

const SAMPLE_INTERVAL: Duration = Duration::from_millis(20);

type Contents = BTreeMap<(String, String), i64>;

/// Checks random views at their freshest timestamps until `end`.
pub async fn sample_views(
    lease: &Lease,
    layout: &Layout,
    seed: u64,
    end: Instant,
) -> Vec<Result<Option<String>>> {
    let mut random = StdRng::seed_from_u64(seed);
    let mut checks = Vec::new();
    while Instant::now() < end {
        let view = layout.views.choose(&mut random).expect("there is a view");
        let check =
            check_view(lease, &view.output, view.operator, &view.inputs, ReadTime::Freshest);
        checks.push(check.await);
        tokio::time::sleep(SAMPLE_INTERVAL).await;
    }
    checks
}

/// Reads a view and its inputs at one timestamp. Describes the difference from a recomputation, if
/// there is one. The values that `sum` reads must be integers.
pub async fn check_view(
    lease: &Lease,
    output: &Collection,
    operator: &str,
    inputs: &[Collection],
    time: ReadTime,
) -> Result<Option<String>> {
    let collections: Vec<_> = inputs.iter().chain([output]).cloned().collect();
    let (timestamp, _hold) = lease.hold_timestamp(&collections, time).await?;
    let targets: Vec<_> = collections.iter().map(ReadTarget::all).collect();
    let snapshot = lease.client().read(&targets, ReadTime::At(timestamp)).await?;
    let inputs: Vec<_> = (0..inputs.len()).map(|index| decode_rows(&snapshot, index)).collect();
    let (actual, expected) =
        (decode_rows(&snapshot, inputs.len()), recompute_view(operator, &inputs));
    let row = actual.keys().chain(expected.keys()).find(|row| actual.get(row) != expected.get(row));
    Ok(row.map(|row| {
        format!(
            "view differs: view={}, timestamp={timestamp}, row={row:?}, actual={:?}, expected={:?}",
            output.name(),
            actual.get(row),
            expected.get(row),
        )
    }))
}

fn decode_rows(snapshot: &Snapshot, target_index: usize) -> Contents {
    let decode = |bytes| String::from_utf8_lossy(bytes).into_owned();
    snapshot
        .rows(target_index)
        .map(|row| ((decode(row.key), decode(row.value)), row.diff))
        .collect()
}

fn recompute_view(operator: &str, inputs: &[Contents]) -> Contents {
    let mut output = Contents::new();
    let mut add_row = |key: &str, value: String, count: i64| {
        *output.entry((key.to_owned(), value)).or_default() += count;
    };
    match operator {
        "union" => {
            for ((key, value), count) in inputs.iter().flatten() {
                add_row(key, value.clone(), *count);
            }
        }
        "join" => {
            for ((key, left), left_count) in &inputs[0] {
                let matches = inputs[1].range((key.clone(), String::new())..);
                for ((_, right), right_count) in matches.take_while(|(row, _)| row.0 == *key) {
                    add_row(key, format!("{left},{right}"), left_count * right_count);
                }
            }
        }
        _ => {
            let mut totals = BTreeMap::<&str, (i64, i64)>::new();
            for ((key, value), count) in inputs.iter().flatten() {
                let term = if operator == "sum" { value.parse().expect("an integer") } else { 1 };
                let (row_count, total) = totals.entry(key).or_default();
                (*row_count, *total) = (*row_count + count, *total + count * term);
            }
            for (key, (_, total)) in totals.into_iter().filter(|(_, totals)| *totals != (0, 0)) {
                add_row(key, total.to_string(), 1);
            }
        }
    }
    output.retain(|_, count| *count != 0);
    output
}
