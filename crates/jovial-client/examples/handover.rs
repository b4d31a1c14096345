//! Two controllers of one cluster: the leader hands over to the standby, and is fenced.
//!
//! Start `jovial up`, and run `cargo run --example handover [HOST:PORT]`.

use std::time::Duration;

use jovial_client::{
    Client, ClientConfig, Collection, CollectionSpec, Election, ErrorKind, Leadership,
    LeaseOptions, OwnerKind, Result, Timestamp,
};

#[tokio::main(flavor = "current_thread")]
async fn main() -> Result<()> {
    let address = std::env::args().nth(1).unwrap_or("127.0.0.1:7400".into());
    run_example(ClientConfig::new([address])).await
}

/// The end-to-end tests call this too.
pub async fn run_example(config: ClientConfig) -> Result<()> {
    let client = Client::connect(config).await?;
    let log = &client.ensure_collections(&[CollectionSpec::table("example/leaders")]).await?[0];
    let leader = open_election(&client, "first").await?.campaign().await?;
    record_epoch(&leader, log).await?;

    let standby = open_election(&client, "second").await?;
    let (successor, ()) = tokio::try_join!(standby.campaign(), leader.hand_over())?;
    record_epoch(&successor, log).await?;
    println!("epoch {} succeeded epoch {}", successor.epoch(), leader.epoch());

    let refusal = record_epoch(&leader, log).await.expect_err("the old epoch is fenced");
    assert_eq!(refusal.kind, ErrorKind::Fenced);
    drop((leader, standby, successor));
    client.finish_cleanup().await;
    Ok(())
}

async fn open_election(client: &Client, name: &str) -> Result<Election> {
    let mut options = LeaseOptions::new(OwnerKind::Controller, name);
    options.duration = Duration::from_secs(3);
    Ok(client.open_lease(options).await?.open_election("controller/example"))
}

async fn record_epoch(leadership: &Leadership, log: &Collection) -> Result<Timestamp> {
    let mut transaction = leadership.begin_transaction();
    transaction.write(log, b"epoch", leadership.epoch().to_string().as_bytes(), 1);
    transaction.commit().await
}
