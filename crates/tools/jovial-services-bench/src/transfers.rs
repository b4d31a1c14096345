//! Read-then-write transfers among a few accounts, while sessions and store nodes are killed.
//!
//! Each session has one caller. A transfer also writes a ledger row, so one that applies twice has
//! a count of 2. After an unknown outcome, the caller turns to another session, and alternately
//! repeats the commit with the same idempotency key or asks for the key's outcome.

use std::collections::BTreeMap;
use std::path::Path;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use clap::Args;
use jovial_api as api;
use jovial_client::{
    Client, Collection, CollectionSpec, ReadTarget, ReadTime, Snapshot, Timestamp,
};
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use serde::Serialize;
use tokio::task::JoinSet;
use tonic::{Code, Status};

use crate::{Fleet, Latency, SessionStub};

const ACCOUNTS: &str = "bank/accounts";
/// In another tenant, so that a transfer can span partitions.
const LEDGER: &str = "audit/ledger";
const INITIAL_BALANCE: i64 = 1000;
const RETRY_DELAY: Duration = Duration::from_millis(10);
const SNAPSHOT_INTERVAL: Duration = Duration::from_millis(5);
const TRANSFER_TIMEOUT: Duration = Duration::from_secs(120);

#[derive(Clone, Debug, Args)]
pub struct Options {
    #[arg(long, default_value_t = 3)]
    pub nodes: usize,
    #[arg(long, default_value_t = 30)]
    pub sessions: usize,
    #[arg(long, default_value_t = 5)]
    pub accounts: usize,
    #[arg(long, default_value = "60s", value_parser = humantime::parse_duration)]
    pub duration: Duration,
    /// How often a session is killed and restarted
    #[arg(long, default_value = "250ms", value_parser = humantime::parse_duration)]
    pub session_kill_interval: Duration,
    /// How often a store node is killed, for half of this time
    #[arg(long, default_value = "10s", value_parser = humantime::parse_duration)]
    pub node_kill_interval: Duration,
    #[arg(long, default_value_t = 1)]
    pub seed: u64,
}

#[derive(Debug, Default, Serialize)]
pub struct Counts {
    pub conflicts: usize,
    pub unknown_outcomes: usize,
    /// Unknown outcomes that a repeated commit, or a query, showed to be committed.
    pub recovered_commits: usize,
}

#[derive(Debug, Serialize)]
pub struct Report {
    pub transfers_per_sec: f64,
    /// From a transfer's first read until its commit is known.
    pub transfer_ms: Latency,
    pub min_transfers_per_session: usize,
    pub max_transfers_per_session: usize,
    #[serde(flatten)]
    pub counts: Counts,
    pub killed_session_count: usize,
    pub killed_node_count: usize,
    pub checked_snapshot_count: usize,
    pub violations: Vec<String>,
}

struct Transfer {
    id: String,
    /// The source and the destination.
    accounts: [usize; 2],
    amount: i64,
}

struct Caller {
    sessions: Vec<SessionStub>,
    own_index: usize,
    current_index: usize,
    counts: Counts,
    transfers: Vec<(Transfer, Timestamp, Duration)>,
}

pub async fn run_scenario(executable: &Path, options: &Options) -> Result<Report> {
    ensure!(options.accounts >= 2 && options.sessions >= 2, "needs 2 accounts and 2 sessions");
    let mut fleet = Fleet::start(executable, options.nodes).await?;
    let history = 2 * options.duration + TRANSFER_TIMEOUT;
    let specs =
        [CollectionSpec::table(ACCOUNTS), CollectionSpec::table(LEDGER).with_retention(history)];
    let tables = fleet.client.create_collections(&specs).await?;
    let mut transaction = fleet.lease.begin_transaction();
    for account in 0..options.accounts {
        let balance = INITIAL_BALANCE.to_string();
        transaction.write(&tables[0], account.to_string().as_bytes(), balance.as_bytes(), 1);
    }
    let initial_timestamp = transaction.commit().await?;
    let mut sessions = Vec::new();
    for _ in 0..options.sessions {
        sessions.push(fleet.spawn_session(&[]).await?.1);
    }

    let (client, end) = (fleet.client.clone(), Instant::now() + options.duration);
    let callers: JoinSet<_> = (0..options.sessions)
        .map(|index| Caller::new(sessions.clone(), index).run_transfers(options.clone(), end))
        .collect();
    let (kill_counts, (checked_snapshot_count, mut violations), callers) = tokio::join!(
        kill_processes(&mut fleet, options, end),
        check_totals(&client, &tables[0], options.accounts, end),
        callers.join_all(),
    );
    let callers = callers.into_iter().collect::<Result<Vec<_>>>()?;
    let transfers: Vec<_> = callers.iter().flat_map(|caller| &caller.transfers).collect();
    violations.extend(check_history(&client, &tables, initial_timestamp, &transfers).await?);

    let transfer_counts = callers.iter().map(|caller| caller.transfers.len());
    let sum_counts = |get: fn(&Counts) -> usize| callers.iter().map(|c| get(&c.counts)).sum();
    let (killed_session_count, killed_node_count) = kill_counts?;
    Ok(Report {
        transfers_per_sec: transfers.len() as f64 / options.duration.as_secs_f64(),
        transfer_ms: transfers.iter().map(|transfer| Some(transfer.2)).collect(),
        min_transfers_per_session: transfer_counts.clone().min().unwrap_or(0),
        max_transfers_per_session: transfer_counts.max().unwrap_or(0),
        counts: Counts {
            conflicts: sum_counts(|counts| counts.conflicts),
            unknown_outcomes: sum_counts(|counts| counts.unknown_outcomes),
            recovered_commits: sum_counts(|counts| counts.recovered_commits),
        },
        killed_session_count,
        killed_node_count,
        checked_snapshot_count,
        violations,
    })
}

impl Caller {
    fn new(sessions: Vec<SessionStub>, index: usize) -> Self {
        let (counts, transfers) = (Counts::default(), Vec::new());
        Self { sessions, own_index: index, current_index: index, counts, transfers }
    }

    async fn run_transfers(mut self, options: Options, end: Instant) -> Result<Self> {
        let mut random = StdRng::seed_from_u64(options.seed << 16 | self.own_index as u64);
        while Instant::now() < end {
            let accounts = rand::seq::index::sample(&mut random, options.accounts, 2);
            let transfer = Transfer {
                id: format!("{}-{}", self.own_index, self.transfers.len()),
                accounts: [accounts.index(0), accounts.index(1)],
                amount: random.random_range(1..100),
            };
            let started_at = Instant::now();
            self.current_index = self.own_index;
            let commit = tokio::time::timeout(TRANSFER_TIMEOUT, self.commit_transfer(&transfer));
            let timestamp = commit.await.with_context(|| format!("starved: {}", transfer.id))??;
            self.transfers.push((transfer, timestamp, started_at.elapsed()));
        }
        Ok(self)
    }

    async fn commit_transfer(&mut self, transfer: &Transfer) -> Result<Timestamp> {
        let (mut key_index, mut reserve) = (0, false);
        loop {
            let idempotency_key = format!("bank/{}.{key_index}", transfer.id);
            let mut request = match self.plan_transfer(transfer, reserve).await {
                Ok(request) => request,
                Err(status) => {
                    self.fail_over(status).await?;
                    continue;
                }
            };
            request.idempotency_key = idempotency_key.clone();
            match self.sessions[self.current_index].commit(request).await.map(|r| r.into_inner()) {
                Ok(response) => {
                    self.counts.recovered_commits += usize::from(response.is_duplicate);
                    return Ok(Timestamp(response.timestamp));
                }
                Err(status) if status.code() == Code::Aborted => {
                    self.counts.conflicts += 1;
                    reserve = true;
                }
                Err(status) => {
                    self.fail_over(status).await?;
                    self.counts.unknown_outcomes += 1;
                    if self.counts.unknown_outcomes.is_multiple_of(2) {
                        continue;
                    }
                    if let Some(timestamp) = self.get_outcome(idempotency_key).await? {
                        self.counts.recovered_commits += 1;
                        return Ok(timestamp);
                    }
                    key_index += 1;
                }
            }
        }
    }

    async fn plan_transfer(
        &mut self,
        transfer: &Transfer,
        reserve: bool,
    ) -> Result<api::CommitRequest, Status> {
        let targets = transfer.accounts.map(|account| api::Target {
            collection: ACCOUNTS.into(),
            key: Some(account.to_string().into()),
            ..Default::default()
        });
        let read = api::ReadRequest { targets: targets.into(), reserve, ..Default::default() };
        let mut pages = self.sessions[self.current_index].read(read).await?.into_inner();
        let page = pages.message().await?.ok_or_else(|| Status::invalid_argument("no page"))?;
        let mut request =
            api::CommitRequest { reservation: page.reservation, ..Default::default() };
        for api::Row { collection: table, key, value, .. } in page.rows {
            let is_source = key == transfer.accounts[0].to_string();
            let balance = parse_number(&value) + transfer.amount * if is_source { -1 } else { 1 };
            request.preconditions.push(api::Precondition {
                table: table.clone(),
                key: Some(key.clone()),
                read_timestamp: page.timestamp,
                ..Default::default()
            });
            let retraction = api::Write { table, key, value, diff: Some(-1), ..Default::default() };
            let value = balance.to_string().into();
            request
                .writes
                .extend([retraction.clone(), api::Write { value, diff: None, ..retraction }]);
        }
        let key = transfer.id.clone().into();
        request.writes.push(api::Write { table: LEDGER.into(), key, ..Default::default() });
        Ok(request)
    }

    async fn get_outcome(&mut self, idempotency_key: String) -> Result<Option<Timestamp>> {
        let request = api::GetOutcomeRequest { idempotency_key, attempt_id: None };
        loop {
            match self.sessions[self.current_index].get_outcome(request.clone()).await {
                Ok(response) => {
                    let api::GetOutcomeResponse { is_committed, timestamp, .. } =
                        response.into_inner();
                    return Ok(is_committed.then_some(Timestamp(timestamp)));
                }
                Err(status) => self.fail_over(status).await?,
            }
        }
    }

    async fn fail_over(&mut self, status: Status) -> Result<()> {
        if matches!(
            status.code(),
            Code::InvalidArgument | Code::NotFound | Code::FailedPrecondition
        ) {
            bail!("unexpected failure: {status}");
        }
        self.current_index = (self.current_index + 1) % self.sessions.len();
        tokio::time::sleep(RETRY_DELAY).await;
        Ok(())
    }
}

fn parse_number(text: &[u8]) -> i64 {
    String::from_utf8_lossy(text).parse().expect("the callers write only integers")
}

/// Returns the numbers of killed sessions and store nodes.
async fn kill_processes(
    fleet: &mut Fleet,
    options: &Options,
    end: Instant,
) -> Result<(usize, usize)> {
    let mut random = StdRng::seed_from_u64(options.seed);
    let create_interval = |period: Duration| {
        let period = period.max(Duration::from_millis(1));
        tokio::time::interval_at(tokio::time::Instant::now() + period, period)
    };
    let mut session_ticks = create_interval(options.session_kill_interval);
    let mut node_ticks = create_interval(options.node_kill_interval / 2);
    let (mut session_count, mut node_count, mut dead_node) = (0, 0, None::<usize>);
    loop {
        tokio::select! {
            () = tokio::time::sleep_until(end.into()) => return Ok((session_count, node_count)),
            _ = session_ticks.tick() => {
                fleet.cluster.services[random.random_range(0..options.sessions)].restart()?;
                session_count += 1;
            }
            _ = node_ticks.tick() => match dead_node.take() {
                Some(index) => fleet.cluster.nodes[index].restart()?,
                None => {
                    fleet.cluster.nodes[*dead_node.insert(node_count % options.nodes)].kill();
                    node_count += 1;
                }
            }
        }
    }
}

fn decode_balances(snapshot: &Snapshot) -> Vec<(i64, i64, i64)> {
    snapshot.rows(0).map(|row| (parse_number(row.key), parse_number(row.value), row.diff)).collect()
}

/// Returns the number of snapshots read, and those that lack one row per account or the total.
async fn check_totals(
    client: &Client,
    accounts: &Collection,
    account_count: usize,
    end: Instant,
) -> (usize, Vec<String>) {
    let (mut snapshot_count, mut violations) = (0, Vec::new());
    while Instant::now() < end {
        if let Ok(snapshot) = client.read(&[ReadTarget::all(accounts)], ReadTime::Latest).await {
            snapshot_count += 1;
            let balances = decode_balances(&snapshot);
            let total: i64 = balances.iter().map(|(_, balance, count)| balance * count).sum();
            if balances.len() != account_count || total != INITIAL_BALANCE * account_count as i64 {
                let timestamp = snapshot.timestamp();
                violations.push(format!("wrong total: timestamp={timestamp}, rows={balances:?}"));
            }
        }
        tokio::time::sleep(SNAPSHOT_INTERVAL).await;
    }
    (snapshot_count, violations)
}

/// Checks that the ledger has each transfer once, at the timestamp that its caller was told, and
/// nothing else, and that the balances are the sum of the transfers.
async fn check_history(
    client: &Client,
    tables: &[Collection],
    initial_timestamp: Timestamp,
    transfers: &[&(Transfer, Timestamp, Duration)],
) -> Result<Vec<String>> {
    let mut ledger = BTreeMap::<(String, Timestamp), i64>::new();
    let targets = [ReadTarget::all(&tables[1])];
    let mut updates = client.scan_updates(&targets, initial_timestamp, ReadTime::Latest).await?;
    while let Some(chunk) = updates.next_chunk().await? {
        for row in chunk.rows.iter() {
            let id = String::from_utf8_lossy(row.key).into_owned();
            *ledger.entry((id, chunk.timestamp)).or_default() += row.diff;
        }
    }
    let snapshot = client.read(&[ReadTarget::all(&tables[0])], ReadTime::Latest).await?;
    let mut balances: BTreeMap<_, _> =
        decode_balances(&snapshot).into_iter().map(|row| (row.0 as usize, row.1)).collect();
    for (transfer, timestamp, _) in transfers {
        *ledger.entry((transfer.id.clone(), *timestamp)).or_default() -= 1;
        *balances.entry(transfer.accounts[0]).or_default() += transfer.amount;
        *balances.entry(transfer.accounts[1]).or_default() -= transfer.amount;
    }
    let wrong_entries = ledger.iter().filter(|(_, excess)| **excess != 0);
    let wrong_balances = balances.iter().filter(|(_, balance)| **balance != INITIAL_BALANCE);
    Ok(wrong_entries
        .map(|(entry, excess)| format!("ledger differs: entry={entry:?}, excess_count={excess}"))
        .chain(wrong_balances.map(|(account, balance)| {
            format!("balance differs: account={account}, excess={}", balance - INITIAL_BALANCE)
        }))
        .collect())
}
