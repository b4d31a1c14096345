//! The control session of a leader: it fences earlier leaders, owns the slot, and supervises the
//! leader's other sessions.
//!
//! Each session's `application_name` is `jovial SLOT OWNER TIMESTAMP`, with hashes of the slot's name
//! and of the cluster and tenant. The timestamp is from a moment at which the process led. A session
//! acts only after it has connected and found no later one, and a control session ends all earlier
//! ones. So once a successor has connected, no predecessor can drop or hold the slot.

use std::pin::pin;
use std::time::Duration;

use anyhow::Context;
use jovial_client::{Lease, LeaseState};
use pgwire_replication::{Lsn, QueryRow};
use serde::Deserialize;
use tokio::time::{Instant, timeout};
use xxhash_rust::xxh3::xxh3_64;

use crate::catalog::{self, CatalogState};
use crate::session::{QUERY_TIMEOUT, Session, get_sql_state, quote_literal};
use crate::{Options, build_refusal, claims};

const MIN_SERVER_VERSION: u32 = 150_000;
/// How often a long query's process is examined.
const SUPERVISION_INTERVAL: Duration = Duration::from_secs(5);
const INSUFFICIENT_PRIVILEGE: &str = "42501";

const SERVER_QUERY: &str = "
SELECT json_build_array(current_setting('server_version_num')::int, pg_is_in_recovery(), current_setting('wal_level'))";

pub struct Origin {
    session: Session,
    options: Options,
    /// `jovial SLOT `, `jovial SLOT OWNER `, and the whole name.
    slot_prefix: String,
    owner_prefix: String,
    application_name: String,
}

#[derive(Deserialize)]
pub struct Slot {
    /// It is of this database, and of the kind that the replicator creates.
    is_compatible: bool,
    database: Option<String>,
    plugin: Option<String>,
    /// The process that uses it, unless that is a session of this tenant's replicator.
    other_process_id: Option<i32>,
    confirmed_lsn: Option<String>,
}

impl Slot {
    pub fn get_confirmed_lsn(&self) -> Option<Lsn> {
        Lsn::parse(self.confirmed_lsn.as_ref()?).ok()
    }
}

impl Origin {
    /// Connects, and ends the sessions of earlier calls in any process. Refuses a server or a slot that
    /// the replicator must not use.
    pub async fn connect(lease: &Lease, options: &Options) -> anyhow::Result<Self> {
        let timestamp = lease.client().get_timestamp().await?;
        anyhow::ensure!(lease.state() == LeaseState::Active, "the lease is not active");
        let hash_text = |text: &str| format!("{:012x}", xxh3_64(text.as_bytes()) >> 16);
        let owner = format!("{} {}", lease.client().get_cluster_id(), options.tenant);
        let slot_prefix = format!("jovial {} ", hash_text(&options.slot));
        let owner_prefix = format!("{slot_prefix}{} ", hash_text(&owner));
        let application_name = format!("{owner_prefix}{:020}", timestamp.0);
        let session = Session::connect(options, &application_name, Lsn::ZERO).await?;
        let mut origin =
            Self { session, options: options.clone(), slot_prefix, owner_prefix, application_name };
        origin.check_server().await?;
        origin.fence_predecessors().await?;
        if origin.get_slot().await?.is_some()
            && !claims::is_slot_known(lease.client(), options).await?
        {
            return Err(build_refusal(format!(
                "slot {} exists, and tenant {} has never used it; choose another with --slot, or drop it if its consumer is retired",
                options.slot, options.tenant
            )));
        }
        catalog::prepare_query(&mut origin.session).await?;
        Ok(origin)
    }

    async fn check_server(&mut self) -> anyhow::Result<()> {
        let (version, is_standby, wal_level): (u32, bool, String) =
            self.session.query_json(SERVER_QUERY).await?;
        // A restored server accepts connections before it is promoted.
        anyhow::ensure!(
            !is_standby,
            "the server is in recovery, and the replicator needs a primary"
        );
        if version >= MIN_SERVER_VERSION && wal_level == "logical" {
            return Ok(());
        }
        Err(build_refusal(format!(
            "the server must be PostgreSQL 15 or later with wal_level = logical: server_version_num={version}, wal_level={wal_level}"
        )))
    }

    async fn fence_predecessors(&mut self) -> anyhow::Result<()> {
        let Self { slot_prefix, owner_prefix, application_name, .. } = self;
        let query = format!(
            "SELECT coalesce(json_agg(json_build_array(pid, application_name)), '[]')
            FROM pg_stat_activity WHERE starts_with(application_name, '{slot_prefix}')"
        );
        let sessions: Vec<(i32, String)> = self.session.query_json(&query).await?;
        for (process_id, name) in &sessions {
            if !name.starts_with(owner_prefix.as_str()) {
                return Err(build_refusal(format!(
                    "the replicator of another tenant or cluster uses slot {}; choose another with --slot: process_id={process_id}",
                    self.options.slot
                )));
            }
            anyhow::ensure!(name <= application_name, "a later leader has connected as {name:?}");
        }
        // The timeout is in milliseconds. The process may also have ended by itself.
        let earlier = format!(
            "FROM pg_stat_activity WHERE starts_with(application_name, '{owner_prefix}')
              AND application_name COLLATE \"C\" < '{application_name}'"
        );
        self.session
            .run_query(&format!("SELECT pg_terminate_backend(pid, 5000) {earlier}"))
            .await?;
        let remaining = self.session.run_query(&format!("SELECT {earlier}")).await?;
        anyhow::ensure!(remaining.is_empty(), "a session of an earlier leader has not ended");
        Ok(())
    }

    /// Opens another session on the same server. `start_lsn` applies if it is started.
    pub async fn open_session(&mut self, start_lsn: Lsn) -> anyhow::Result<Session> {
        let session = Session::connect(&self.options, &self.application_name, start_lsn).await?;
        anyhow::ensure!(
            session.server_identity == self.session.server_identity,
            "two sessions have different servers or settings: first={:?}, second={:?}",
            self.session.server_identity,
            session.server_identity
        );
        // A successor that connected before `session` has ended the control session.
        self.fence_predecessors().await?;
        Ok(session)
    }

    /// Returns the slot if it exists. Refuses one that belongs to something else.
    pub async fn get_slot(&mut self) -> anyhow::Result<Option<Slot>> {
        let (name, owner_prefix) = (&self.options.slot, &self.owner_prefix);
        let query = format!(
            "SELECT coalesce((SELECT to_json(slot) FROM (
              SELECT database, plugin, confirmed_flush_lsn AS confirmed_lsn,
                (database = current_database() AND plugin = 'pgoutput' AND NOT two_phase) IS TRUE AS is_compatible,
                (SELECT pid FROM pg_stat_activity
                  WHERE pid = active_pid AND NOT starts_with(application_name, '{owner_prefix}')) AS other_process_id
              FROM pg_replication_slots WHERE slot_name = '{name}'
            ) slot), 'null')"
        );
        match self.session.query_json::<Option<Slot>>(&query).await? {
            Some(slot) if !slot.is_compatible || slot.other_process_id.is_some() => {
                Err(build_refusal(format!(
                    "slot {name} belongs to another consumer; choose another with --slot: database={}, plugin={}, process_id={}",
                    slot.database.as_deref().unwrap_or("none"),
                    slot.plugin.as_deref().unwrap_or("none"),
                    slot.other_process_id.map_or("none".into(), |id| id.to_string())
                )))
            }
            slot => Ok(slot),
        }
    }

    pub async fn drop_slot(&mut self) -> anyhow::Result<()> {
        if self.get_slot().await?.is_some() {
            let query = format!("SELECT pg_drop_replication_slot('{}')", self.options.slot);
            self.session.run_query(&query).await?;
        }
        Ok(())
    }

    pub async fn get_flushed_lsn(&mut self) -> anyhow::Result<Lsn> {
        let text: String =
            self.session.query_json("SELECT to_json(pg_current_wal_flush_lsn())").await?;
        Ok(Lsn::parse(&text)?)
    }

    pub async fn read_catalog(&mut self) -> anyhow::Result<CatalogState> {
        catalog::read_state(&mut self.session, &self.options).await
    }

    /// Commits a transaction that the stream receives, and that changes no table.
    pub async fn write_heartbeat(&mut self) -> anyhow::Result<()> {
        let slot = quote_literal(&self.options.slot);
        let query = format!("SELECT pg_logical_emit_message(true, 'jovial', {slot}::text)");
        match self.session.run_query(&query).await {
            Err(error) if get_sql_state(&error) == Some(INSUFFICIENT_PRIVILEGE) => {
                Err(build_refusal(format!("cannot write a heartbeat: {error}")))
            }
            result => result.map(drop),
        }
    }

    /// Runs a query that may take long on `session`, and logs which transactions it waits for. Fails if
    /// the server has not worked on it for [`QUERY_TIMEOUT`], as on a half-open connection.
    pub async fn supervise_query(
        &mut self,
        session: &mut Session,
        query: &str,
    ) -> anyhow::Result<Vec<QueryRow>> {
        let process_id = session.process_id;
        let (mut result, mut worked_at) =
            (pin!(session.run_without_timeout(query)), Instant::now());
        loop {
            if let Ok(result) = timeout(SUPERVISION_INTERVAL, &mut result).await {
                return result;
            }
            let status_query = format!(
                "SELECT json_build_array(
                  EXISTS (SELECT FROM pg_stat_activity
                    WHERE pid = {process_id} AND wait_event_type IS DISTINCT FROM 'Client'),
                  pg_blocking_pids({process_id}),
                  (SELECT min(relation::regclass::text) FROM pg_locks WHERE pid = {process_id} AND NOT granted))"
            );
            let (is_working, blocking_ids, table): (bool, Vec<i32>, Option<String>) = self
                .session
                .query_json(&status_query)
                .await
                .context("the control session failed")?;
            if !blocking_ids.is_empty() {
                let subject =
                    table.map_or("the end of a transaction".into(), |it| format!("a lock on {it}"));
                eprintln!("waiting for {subject}: blocking_process_ids={blocking_ids:?}");
            }
            if is_working {
                worked_at = Instant::now();
            }
            anyhow::ensure!(
                worked_at.elapsed() < QUERY_TIMEOUT,
                "the result of a query has not arrived for {QUERY_TIMEOUT:?}"
            );
        }
    }
}
