//! Maintains a source as a copy of a table: a listen feeds a write handle. A frontier watch then
//! shows when a commit has reached the copy.
//!
//! Start `jovial up`, and run `cargo run --example copy_table [HOST:PORT]`.

use jovial_client::{
    Client, ClientConfig, Collection, CollectionSpec, FrontierOptions, Lease, LeaseOptions,
    ListenStart, OwnerKind, ReadTarget, ReadTime, Result, Timestamp,
};

#[tokio::main(flavor = "current_thread")]
async fn main() -> Result<()> {
    let address = std::env::args().nth(1).unwrap_or("127.0.0.1:7400".into());
    run_example(ClientConfig::new([address])).await
}

/// The end-to-end tests call this too.
pub async fn run_example(config: ClientConfig) -> Result<()> {
    let client = Client::connect(config).await?;
    let specs = [CollectionSpec::table("shop/orders"), CollectionSpec::source("shop/orders_copy")];
    let collections = client.create_collections(&specs).await?;
    let (table, copy) = (&collections[0], &collections[1]);
    let lease = client.open_lease(LeaseOptions::new(OwnerKind::Worker, "copy")).await?;

    let commit_and_read = async {
        let frontiers = client.watch_frontiers(&collections, FrontierOptions::default());
        let mut transaction = lease.begin_transaction();
        transaction.write(table, b"1001", b"paid", 1);
        let timestamp = transaction.commit().await?;
        let upper = frontiers.wait_for_upper(copy, timestamp).await?;
        let snapshot = client.read(&[ReadTarget::all(copy)], ReadTime::Freshest).await?;
        println!("committed at {timestamp}; the copy is complete below {upper}");
        assert_eq!(snapshot.rows(0).count(), 1);
        Result::<()>::Ok(())
    };
    tokio::select! {
        result = maintain_copy(&lease, table, copy) => result?,
        result = commit_and_read => result?,
    }
    client.drop_collections(&collections).await?;
    lease.close().await
}

/// Runs until it fails, for example with `Fenced` because another process has opened the copy.
async fn maintain_copy(lease: &Lease, table: &Collection, copy: &Collection) -> Result<()> {
    let writer = lease.open_writer(copy).await?;
    let start = ListenStart::resume_at(writer.upper());
    let mut listen = lease.listen(&[ReadTarget::all(table)], start).await?;
    let mut pending = Vec::new();
    loop {
        let batch = listen.next_batch().await?;
        let progress = batch.get_progress();
        pending.extend(batch.updates);
        // A large snapshot or transaction spans batches.
        let Some(upper) = progress else { continue };
        let mut append = writer.begin_append();
        if writer.upper() == Timestamp::MIN {
            // The copy has no history before the snapshot, so reads there must be refused.
            append.set_readable_from(listen.start_timestamp());
        }
        for chunk in pending.drain(..) {
            for row in chunk.rows.iter() {
                append.write(chunk.timestamp, row.key, row.value, row.diff);
            }
        }
        append.compare_and_append(writer.upper(), upper).await?;
    }
}
