//! Moves money between two accounts with read-then-write, and reads both at one timestamp.
//!
//! Start `jovial up`, and run `cargo run --example transfer [HOST:PORT]`.

use jovial_client::{
    Client, ClientConfig, CollectionSpec, Error, LeaseOptions, OwnerKind, ReadTarget, ReadTime,
    Result, Snapshot,
};

#[tokio::main(flavor = "current_thread")]
async fn main() -> Result<()> {
    let address = std::env::args().nth(1).unwrap_or("127.0.0.1:7400".into());
    run_example(ClientConfig::new([address])).await
}

/// The end-to-end tests call this too.
pub async fn run_example(config: ClientConfig) -> Result<()> {
    let client = Client::connect(config).await?;
    let accounts = &client.ensure_collections(&[CollectionSpec::table("bank/accounts")]).await?[0];
    let lease = client.open_lease(LeaseOptions::new(OwnerKind::Session, "transfer")).await?;
    let transfers: [(&[u8], i64); 2] = [(b"checking", -30), (b"savings", 30)];
    let targets = transfers.map(|(account, _)| ReadTarget::key(accounts, account));

    // The closure runs again if another transaction changes either account first.
    let (timestamp, ()) = lease
        .read_then_write(&targets, |snapshot, transaction| {
            for (index, (account, amount)) in transfers.into_iter().enumerate() {
                for row in snapshot.rows(index) {
                    transaction.write(accounts, row.key, row.value, -row.diff);
                }
                let balance = get_balance(snapshot, index)? + amount;
                transaction.write(accounts, account, balance.to_string().as_bytes(), 1);
            }
            Ok(())
        })
        .await?;

    let snapshot = client.read(&targets, ReadTime::At(timestamp)).await?;
    let (checking, savings) = (get_balance(&snapshot, 0)?, get_balance(&snapshot, 1)?);
    println!("at {timestamp}: checking={checking}, savings={savings}");
    assert_eq!(checking + savings, 0);
    lease.close().await
}

fn get_balance(snapshot: &Snapshot, target_index: usize) -> Result<i64> {
    let Some(row) = snapshot.rows(target_index).next() else { return Ok(0) };
    let text = String::from_utf8_lossy(row.value);
    text.parse().map_err(|_| Error::invalid(format!("balance is not a number: value={text:?}")))
}
