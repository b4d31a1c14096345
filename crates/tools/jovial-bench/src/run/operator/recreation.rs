//! Drops and re-creates a few scratch tables, while it writes and reads them through current and
//! outdated handles.

use std::slice::from_ref;

use anyhow::Result;
use jovial_check::history::{self, Call, Reply};
use jovial_client::{
    Collection, CollectionSpec, ErrorKind, ReadTarget, ReadTime, Snapshot, Timestamp,
};

use super::Operator;
use crate::generator::{GeneratedRow, encode_rows};
use crate::history::{Contents, convert_rows};
use crate::process::retry_until_available;
use crate::workload::Bounds;

pub const SCRATCH_TENANT: &str = "scratch";
const NAME_COUNT: usize = 3;

/// One collection that has had a scratch name.
#[derive(Clone)]
struct Incarnation {
    number: u32,
    table: Collection,
}

#[derive(Default)]
struct ScratchName {
    /// The current collection is the last one, and its predecessor comes before it.
    incarnations: Vec<Incarnation>,
    /// The latest commit to the name, and the latest one to an earlier incarnation.
    timestamps: [Option<Timestamp>; 2],
}

pub struct Scratch {
    /// The number in the history of the next collection.
    next_number: u32,
    names: [ScratchName; NAME_COUNT],
}

impl Scratch {
    pub fn new(next_number: u32) -> Self {
        Self { next_number, names: Default::default() }
    }
}

impl Operator<'_> {
    pub(super) fn draw_scratch_table(&self) -> Option<Collection> {
        let names = &self.scratch.borrow().names;
        Some(names[self.draw_index(NAME_COUNT)].incarnations.last()?.table.clone())
    }

    pub(super) async fn recreate_table(&self) -> Result<()> {
        let (client, history) = (&self.launcher.client, &self.launcher.history);
        let index = self.draw_index(NAME_COUNT);
        let current = self.scratch.borrow().names[index].incarnations.last().cloned();
        if let Some(Incarnation { number, table }) = &current {
            let drop_table = || {
                let call = Call::DropCollection { collection: *number };
                history.record(call, client.drop_collections(from_ref(table)), |()| Reply::Done)
            };
            match retry_until_available(drop_table).await {
                // An attempt with an unknown outcome took effect.
                Err(error) if error.kind == ErrorKind::NotFound => {}
                result => result?,
            }
        }
        let name = format!("{SCRATCH_TENANT}/table{index}");
        let specs = [CollectionSpec::table(&name)];
        let call_id = history.record_call(Call::CreateCollection { name });
        let table = retry_until_available(|| client.ensure_collections(&specs)).await?.remove(0);

        let Scratch { next_number, names } = &mut *self.scratch.borrow_mut();
        let number = std::mem::replace(next_number, *next_number + 1);
        history.record_reply(call_id, Ok(Reply::Created { collection: number }));
        names[index].incarnations =
            current.into_iter().chain([Incarnation { number, table }]).collect();
        names[index].timestamps[1] = names[index].timestamps[0];
        Ok(())
    }

    /// Writes or reads a scratch table. The checker decides which calls had to be refused.
    pub(super) async fn access_scratch_table(&self) -> Result<()> {
        let index = self.draw_index(NAME_COUNT);
        let (incarnations, timestamps) = {
            let name = &self.scratch.borrow().names[index];
            (name.incarnations.clone(), name.timestamps)
        };
        let is_outdated = self.draw_index(8) == 0;
        let Some(incarnation) = incarnations.iter().rev().nth(is_outdated.into()) else {
            return Ok(());
        };
        let result = match self.draw_index(6) {
            0 => self.read_scratch_table(incarnation, None).await,
            choice @ (1 | 2) => {
                let timestamp = timestamps[choice - 1].map(Timestamp::previous);
                self.read_scratch_table(incarnation, timestamp).await
            }
            _ => self.write_scratch_table(incarnation).await.map(|timestamp| {
                self.scratch.borrow_mut().names[index].timestamps[0] = Some(timestamp);
            }),
        };
        let is_refusal = |error: &anyhow::Error| {
            let kind = error.downcast_ref::<jovial_client::Error>().map(|error| error.kind);
            matches!(kind, Some(ErrorKind::NotFound | ErrorKind::Compacted))
        };
        result.or_else(|error| if is_refusal(&error) { Ok(()) } else { Err(error) })
    }

    async fn write_scratch_table(&self, incarnation: &Incarnation) -> Result<Timestamp> {
        let (lease, key_index) = (self.get_lease().await?, self.draw_index(100) as u32);
        let row = GeneratedRow::draw(key_index, Bounds(8, 64), &mut self.rng.borrow_mut());
        let (rows, mut transaction) = (encode_rows(&[row]), lease.begin_transaction());
        transaction.write_rows(&incarnation.table, &rows);
        let writes =
            vec![history::Write { collection: incarnation.number, rows: convert_rows(&rows) }];
        let call = Call::Commit { lease: lease.id().0, writes, preconditions: Vec::new() };
        let build_reply = |timestamp: &Timestamp| Reply::Committed { timestamp: timestamp.0 };
        Ok(self.launcher.history.record(call, transaction.commit(), build_reply).await?)
    }

    async fn read_scratch_table(
        &self,
        Incarnation { number, table }: &Incarnation,
        timestamp: Option<Timestamp>,
    ) -> Result<()> {
        let call = Call::Read { collections: vec![*number], timestamp: timestamp.map(|it| it.0) };
        let build_reply = |snapshot: &Snapshot| Reply::Read {
            timestamp: snapshot.timestamp().0,
            slices: Contents::from_rows(snapshot.rows(0)).build_slices(*number),
        };
        let targets = [ReadTarget::all(table)];
        let read =
            self.launcher.client.read(&targets, timestamp.map_or(ReadTime::Latest, ReadTime::At));
        self.launcher.history.record(call, read, build_reply).await?;
        Ok(())
    }
}
