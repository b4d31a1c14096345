//! Runs random transactions, DDL, kills and restores. At every timestamp, the store must have what the
//! publication had after one of the transactions.

use std::collections::BTreeMap;

use jovial_cluster::Signal;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use serde_json::Value;

use crate::common::TestCluster;
use crate::server::{Postgres, RowCounts, normalize_row};

const STEP_COUNT: usize = 150;
/// Every name that a table can have in the schema `public`.
const TABLES: [&str; 9] =
    ["clock", "keyed", "whole", "numbers", "parts", "low", "high", "extra", "renamed"];

/// The rows of each published table that has any.
type State = BTreeMap<String, RowCounts>;

/// Each transaction writes its step to `clock`, which is always published. The checker's own function
/// returns the publication's rows.
const SCHEMA: &str = "
CREATE SCHEMA other; CREATE TYPE color AS ENUM ('red', 'green');
CREATE TABLE clock (id int PRIMARY KEY, step int); INSERT INTO clock VALUES (0, 0);
CREATE TABLE keyed (id int PRIMARY KEY, amount int, note text);
CREATE TABLE whole (id int, amount int, color color DEFAULT 'red'); ALTER TABLE whole REPLICA IDENTITY FULL;
CREATE TABLE numbers (id int PRIMARY KEY, amount int);
CREATE TABLE parts (id int PRIMARY KEY, amount int) PARTITION BY RANGE (id);
CREATE TABLE low PARTITION OF parts FOR VALUES FROM (0) TO (10);
CREATE TABLE high PARTITION OF parts FOR VALUES FROM (10) TO (100);
CREATE PUBLICATION everything FOR TABLE clock, keyed, whole, parts WITH (publish_via_partition_root);
CREATE FUNCTION list_rows() RETURNS SETOF text LANGUAGE plpgsql AS $$
DECLARE t record;
BEGIN
  FOR t IN SELECT DISTINCT * FROM pg_publication_tables WHERE schemaname = 'public' LOOP
    RETURN QUERY EXECUTE format(
      'SELECT %L || (SELECT json_object_agg(key, value) FROM json_each_text(to_json(r))) FROM (SELECT %s FROM %I WHERE %s) r',
      t.tablename || ' ', array_to_string(t.attnames, ', '), t.tablename, coalesce(t.rowfilter, 'true'));
  END LOOP;
END $$";

/// `$T` is a table, `$N` a number, and `$W` a write to that table.
const WRITES: &[&str] = &[
    "INSERT INTO $T (id, amount) SELECT g, $N FROM generate_series($N, $N + 3) g ON CONFLICT DO NOTHING",
    "INSERT INTO $T (id, amount) VALUES ($N, 1) ON CONFLICT DO NOTHING",
    "UPDATE $T SET amount = amount + 1 WHERE id < $N",
    "UPDATE $T SET id = $N WHERE id = (SELECT min(id) FROM $T)",
    "DELETE FROM $T WHERE id = (SELECT max(id) FROM $T)",
];
const COMMANDS: &[&str] = &[
    "TRUNCATE $T; $W",
    "ALTER TABLE $T ADD added int DEFAULT $N",
    "ALTER TABLE $T DROP added",
    "ALTER TABLE $T ALTER amount TYPE int USING amount + 1",
    "ALTER TABLE $T REPLICA IDENTITY FULL; $W",
    "ALTER TABLE keyed REPLICA IDENTITY DEFAULT",
    "ALTER TABLE $T SET UNLOGGED; $W; ALTER TABLE $T SET LOGGED",
    "ALTER TABLE $T SET SCHEMA other; SET search_path = public, other; $W; ALTER TABLE $T SET SCHEMA public",
    "ALTER TABLE numbers RENAME TO renamed",
    "ALTER TABLE renamed RENAME TO numbers",
    "UPDATE keyed SET note = (SELECT string_agg(md5(g::text), '') FROM generate_series(1, 300) g) WHERE id = $N",
    "ALTER TYPE color RENAME VALUE 'red' TO 'blue'",
    "ALTER TYPE color RENAME VALUE 'blue' TO 'red'",
    "ALTER TABLE parts DETACH PARTITION low",
    "ALTER TABLE parts ATTACH PARTITION low FOR VALUES FROM (0) TO (10)",
    "ALTER TABLE parts DETACH PARTITION high; $W; ALTER TABLE parts ATTACH PARTITION high FOR VALUES FROM (10) TO (100)",
    "CREATE TABLE extra PARTITION OF parts DEFAULT; INSERT INTO parts (id) VALUES (100 + $N)",
    "DROP TABLE extra",
    "ALTER PUBLICATION everything ADD TABLE $T",
    "ALTER PUBLICATION everything ADD TABLE $T WHERE (id > $N)",
    "ALTER PUBLICATION everything DROP TABLE $T",
    "ALTER PUBLICATION everything DROP TABLE $T; $W; ALTER PUBLICATION everything ADD TABLE $T",
    "ALTER PUBLICATION everything SET TABLES IN SCHEMA public",
    "ALTER PUBLICATION everything SET TABLE clock, keyed (id, amount), whole, parts",
    "ALTER PUBLICATION everything SET (publish_via_partition_root = false)",
    "ALTER PUBLICATION everything SET (publish_via_partition_root = true)",
];

fn draw_sql(random: &mut ChaCha8Rng, templates: &[&str]) -> String {
    let sql = templates.choose(random).unwrap().replace("$W", WRITES.choose(random).unwrap());
    let table = TABLES[1..7].choose(random).unwrap();
    sql.replace("$T", table).replace("$N", &random.random_range(0..20).to_string())
}

fn read_origin_state(postgres: &Postgres) -> State {
    let mut state = State::new();
    for line in postgres.run_sql("SELECT list_rows()").lines() {
        let (table, row) = line.split_once(' ').unwrap();
        add_row(&mut state, table, row, 1);
    }
    state
}

fn add_row(state: &mut State, table: &str, row: &str, diff: i64) {
    let rows = state.entry(table.into()).or_default();
    *rows.entry(normalize_row(row)).or_default() += diff;
    rows.retain(|_, count| *count != 0);
    state.retain(|_, rows| !rows.is_empty());
}

/// Returns the state that the store had at each timestamp of a change after `start`.
fn list_store_states(cluster: &TestCluster, names: &[&str], start: u64) -> Vec<State> {
    let end = cluster.run(&[&["read"], names].concat())[0]["timestamp"].as_u64().unwrap() + 1;
    let (start, end) = (start.to_string(), end.to_string());
    let lines = cluster.run(&[&["listen", "--after", &start, "--until", &end], names].concat());
    let mut updates = BTreeMap::<u64, Vec<&Value>>::new();
    for line in lines.iter().filter(|line| line.get("diff").is_some()) {
        updates.entry(line["timestamp"].as_u64().unwrap()).or_default().push(line);
    }
    let mut state = State::new();
    let apply_updates = |updates: Vec<&Value>| {
        for update in updates {
            let table = update["collection"].as_str().unwrap().strip_prefix("pg/public.").unwrap();
            let (row, diff) = (update["value"].as_str().unwrap(), update["diff"].as_i64().unwrap());
            add_row(&mut state, table, row, diff);
        }
        state.clone()
    };
    updates.into_values().map(apply_updates).collect()
}

/// A store, and a server whose states are recorded.
pub struct History {
    pub cluster: TestCluster,
    pub postgres: Postgres,
    start: u64,
    /// Each transaction that has committed, with the state after it.
    steps: Vec<(String, State)>,
}

impl History {
    pub fn start() -> Self {
        let (cluster, postgres) = (TestCluster::start(1), Postgres::start());
        let names = TABLES.map(|table| format!("pg/public.{table}"));
        let names = names.each_ref().map(String::as_str);
        cluster.run(&[&["collection", "create", "--retention", "1h"], &names[..]].concat());
        let start =
            cluster.run(&[&["read"], &names[..]].concat())[0]["timestamp"].as_u64().unwrap();
        postgres.run_sql(SCHEMA);
        let steps = vec![(String::new(), read_origin_state(&postgres))];
        Self { cluster, postgres, start, steps }
    }

    /// Returns whether the server has accepted `sql`.
    pub fn run_step(&mut self, sql: &str) -> bool {
        let step = self.steps.len();
        let has_committed =
            self.postgres.try_sql(&format!("{sql}; UPDATE clock SET step = {step}"));
        if has_committed {
            self.steps.push((sql.into(), read_origin_state(&self.postgres)));
        }
        has_committed
    }

    pub fn wait_until_replicated(&self) {
        self.postgres.wait_until_replicated(&self.cluster, &["clock"]);
    }

    /// Checks every state that the store has had, and returns their number.
    pub fn check_states(&self) -> usize {
        self.wait_until_replicated();
        let names = TABLES.map(|table| format!("pg/public.{table}"));
        let states =
            list_store_states(&self.cluster, &names.each_ref().map(String::as_str), self.start);
        for state in &states {
            let step = self.steps.iter().position(|it| it.1.get("clock") == state.get("clock"));
            let step = step.unwrap_or_else(|| panic!("the origin never had this clock: {state:?}"));
            let latest = Vec::from_iter(self.steps[..=step].iter().rev().take(12).map(|it| &it.0));
            assert_eq!(
                *state, self.steps[step].1,
                "the origin never had this state, after {latest:#?}"
            );
        }
        states.len()
    }
}

fn run_random_history(seed: u64) {
    let (mut random, mut history) = (ChaCha8Rng::seed_from_u64(seed), History::start());
    let (mut replicator, mut has_copy) = (None, false);
    for _ in 0..STEP_COUNT {
        match random.random_range(0..100) {
            0..2 => replicator = None,
            2..12 => {
                replicator
                    .get_or_insert_with(|| history.postgres.start_replicator(&history.cluster));
                history.wait_until_replicated();
            }
            12..14 if has_copy => history.postgres.copy_volume("copy", "data"),
            12..15 => {
                history.postgres.copy_volume("data", "copy");
                has_copy = true;
            }
            15 => {
                history.postgres.stop_server(Signal::SIGQUIT);
                history.postgres.start_server();
            }
            16..36 => drop(history.run_step(&draw_sql(&mut random, COMMANDS))),
            _ => {
                let writes = [draw_sql(&mut random, WRITES), draw_sql(&mut random, WRITES)];
                history.run_step(&writes.join("; "));
            }
        }
    }
    replicator.get_or_insert_with(|| history.postgres.start_replicator(&history.cluster));
    let state_count = history.check_states();
    eprintln!("seed={seed}, step_count={}, state_count={state_count}", history.steps.len());
    assert!(state_count >= 10, "too few states were checked: state_count={state_count}");
}

/// `POSTGRES_SEED` selects another history.
#[test]
#[ignore = "needs Debian's postgresql package"]
fn show_only_states_of_origin_in_random_history() {
    run_random_history(std::env::var("POSTGRES_SEED").map_or(1, |seed| seed.parse().unwrap()));
}

/// Runs `steps` while no replicator runs, and checks the states that one then shows.
fn check_steps_while_stopped(preparation: &str, steps: &[&str]) {
    let mut history = History::start();
    assert!(history.run_step(preparation));
    let replicator = history.postgres.start_replicator(&history.cluster);
    history.wait_until_replicated();
    drop(replicator);
    assert!(steps.iter().all(|sql| history.run_step(sql)));
    let _replicator = history.postgres.start_replicator(&history.cluster);
    history.check_states();
}

#[test]
#[ignore = "needs Debian's postgresql package"]
fn show_only_states_of_origin_after_table_is_attached_and_detached() {
    check_steps_while_stopped(
        "CREATE TABLE extra (LIKE parts); INSERT INTO extra VALUES (100, 1)",
        &[
            "ALTER TABLE parts ATTACH PARTITION extra DEFAULT",
            "ALTER TABLE parts DETACH PARTITION extra",
        ],
    );
}

/// Neither the log nor the catalog keeps a trace of the table.
#[test]
#[ignore = "needs Debian's postgresql package"]
#[should_panic(expected = "the origin never had this state")]
fn show_only_states_of_origin_after_table_is_created_attached_and_dropped() {
    check_steps_while_stopped(
        "SELECT",
        &[
            "CREATE TABLE extra (LIKE parts); INSERT INTO extra VALUES (100, 1)",
            "ALTER TABLE parts ATTACH PARTITION extra DEFAULT",
            "DROP TABLE extra",
        ],
    );
}
