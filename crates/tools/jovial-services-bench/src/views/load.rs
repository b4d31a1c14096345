//! Poisson arrivals of transactions over two tables of one tenant, with a Zipf skew of tenants.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use anyhow::Result;
use jovial_api::{CommitRequest, Write};
use jovial_client::Timestamp;
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rand_distr::{Exp1, Zipf};
use tokio::task::JoinSet;

use super::Options;
use super::layout::TABLES_PER_TENANT;
use crate::SessionStub;

const KEYS_PER_TABLE: u32 = 100;

/// A write to a table of this size also retracts its oldest row.
const ROWS_PER_TABLE: usize = 200;

pub struct Commit {
    pub scheduled_at: Instant,
    /// Indexes into the layout's tables.
    pub tables: [usize; 2],
    /// The timestamp and the latency, or `None` if the commit failed.
    pub outcome: Option<(Timestamp, Duration)>,
}

pub async fn run_load(
    sessions: Vec<SessionStub>,
    table_names: Vec<String>,
    options: Options,
    start: Instant,
) -> Result<Vec<Commit>> {
    let mut random = StdRng::seed_from_u64(options.seed);
    let tenants = Zipf::new((table_names.len() / TABLES_PER_TENANT) as f64, 1.0)?;
    let mut contents = vec![VecDeque::new(); table_names.len()];
    let mut commits = JoinSet::new();
    let mut elapsed_secs = 0.0;
    loop {
        elapsed_secs += random.sample::<f64, _>(Exp1) * 2.0 / options.writes_per_sec;
        if elapsed_secs >= options.duration.as_secs_f64() {
            tokio::time::sleep_until((start + options.duration).into()).await;
            return Ok(commits.join_all().await);
        }
        let first_table = (random.sample(tenants) as usize - 1) * TABLES_PER_TENANT;
        let offsets = rand::seq::index::sample(&mut random, TABLES_PER_TENANT, 2);
        let tables = [0, 1].map(|index| first_table + offsets.index(index));
        let mut request = CommitRequest::default();
        for table in tables {
            let write = Write {
                table: table_names[table].clone(),
                key: format!("key{}", random.random_range(0..KEYS_PER_TABLE)).into(),
                value: random.random_range(-1000..1000).to_string().into(),
                ..Default::default()
            };
            contents[table].push_back(Write { diff: Some(-1), ..write.clone() });
            request.writes.push(write);
            if contents[table].len() > ROWS_PER_TABLE {
                request.writes.extend(contents[table].pop_front());
            }
        }
        let mut session = sessions.choose(&mut random).expect("there is a session").clone();
        let scheduled_at = start + Duration::from_secs_f64(elapsed_secs);
        tokio::time::sleep_until(scheduled_at.into()).await;
        commits.spawn(async move {
            let response = session.commit(request).await.ok();
            let outcome =
                response.map(|r| (Timestamp(r.get_ref().timestamp), scheduled_at.elapsed()));
            Commit { scheduled_at, tables, outcome }
        });
    }
}
