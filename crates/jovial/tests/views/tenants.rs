//! Drops of tenants and of collections that another tenant's view reads.

use jovial_services::{DropMode, begin_replacement, drop_collections, drop_tenant, replace_view};

use super::*;

#[tokio::test]
async fn refuse_drop_of_tenant_whose_dropped_table_a_foreign_view_has_read() {
    let fixture = Fixture::start().await;
    let (client, lease) = (&fixture.fleet.client, &fixture.fleet.lease);
    create_view(&fixture.fleet, "other/view", "c1", &["t/input"]).await;
    client.drop_collections(std::slice::from_ref(&fixture.input)).await.unwrap();
    assert_eq!(drop_tenant(client, "t", false).await.unwrap_err().kind, ErrorKind::Conflict);
    drop_view(lease, "other/view").await.unwrap();
    drop_tenant(client, "t", false).await.unwrap();
}

#[tokio::test]
async fn fail_either_drop_of_tenant_or_concurrent_creation_of_foreign_view() {
    let fixture = Fixture::start().await;
    let (client, lease) = (&fixture.fleet.client, &fixture.fleet.lease);
    for index in 0..20 {
        let (tenant, name) = (format!("t{index}"), format!("other/view{index}"));
        let inputs = vec![format!("{tenant}/input")];
        client.create_collections(&[CollectionSpec::table(&inputs[0])]).await.unwrap();
        let specs = [ViewSpec { name, cluster: "c1".into(), plan: "count".into(), inputs }];
        let remove = async {
            tokio::time::sleep(Duration::from_millis(index)).await;
            drop_tenant(client, &tenant, false).await
        };
        let results = tokio::join!(create_views(lease, &OperatorWorkload, &specs), remove);
        assert!(results.0.is_err() || results.1.is_err(), "index={index}");
    }
}

#[tokio::test]
async fn refuse_drop_of_tenant_until_every_view_that_has_had_its_rows_is_deleted() {
    let mut fixture = Fixture::start().await;
    fixture.start_cluster().await;
    let (client, lease) = (&fixture.fleet.client, &fixture.fleet.lease);
    let expect_conflict = async |text: &str| {
        let client = client.with_timeout(Duration::from_secs(2));
        let attempt = async || drop_tenant(&client, "t", false).await.unwrap_err();
        wait_until("a conflict", async || attempt().await.message.contains(text)).await;
    };
    client.create_collections(&[CollectionSpec::table("other/input")]).await.unwrap();
    create_view(&fixture.fleet, "other/view", "c1", &["t/input"]).await;
    let reader = create_view(&fixture.fleet, "third/view", "c1", &["other/view"]).await;
    for name in ["third/view", "other/view"] {
        let inputs = ["other/input".to_owned()];
        replace_view(lease, &OperatorWorkload, name, "count", &inputs).await.unwrap();
    }
    expect_conflict("other/view").await;
    drop_view(lease, "other/view").await.unwrap();
    expect_conflict("third/view").await;
    let hold = lease.acquire_holds(&[(reader, Timestamp::MIN)], HoldMode::AtLeast).await.unwrap();
    drop_view(lease, "third/view").await.unwrap();
    expect_conflict("still held").await;
    hold.release().await.unwrap();
    drop_tenant(client, "t", false).await.unwrap();
}

#[tokio::test]
async fn fail_either_drop_of_table_or_concurrent_definition_of_its_reader() {
    let mut fixture = Fixture::start().await;
    fixture.start_cluster().await;
    let (client, lease) = (&fixture.fleet.client, &fixture.fleet.lease);
    for index in 0..30 {
        let (name, inputs) = (format!("other/view{index}"), vec![format!("t/input{index}")]);
        let tables = client.create_collections(&[CollectionSpec::table(&inputs[0])]).await.unwrap();
        let is_replacement = index % 3 == 0;
        if is_replacement {
            create_view(&fixture.fleet, &name, "c1", &["t/input"]).await;
        }
        let spec = ViewSpec { name, cluster: "c1".into(), plan: "count".into(), inputs };
        let define = async {
            let ViewSpec { name, plan, inputs, .. } = &spec;
            match is_replacement {
                true => {
                    begin_replacement(lease, &OperatorWorkload, name, plan, inputs).await.is_ok()
                }
                false => create_views(lease, &OperatorWorkload, std::slice::from_ref(&spec))
                    .await
                    .is_ok(),
            }
        };
        let remove = async {
            tokio::time::sleep(Duration::from_millis(index)).await;
            drop_collections(client, &tables, DropMode::Restrict, |_| true).await
        };
        let (is_defined, result) = tokio::join!(define, remove);
        assert!(!is_defined || result.is_err(), "index={index}");
    }
}

#[tokio::test]
async fn create_savepoints_beside_drops_that_close_their_leases() {
    let fixture = Fixture::start().await;
    let (client, input) = (&fixture.fleet.client, std::slice::from_ref(&fixture.input));
    let drop_repeatedly = async {
        loop {
            let result = drop_collections(client, input, DropMode::Restrict, |_| true).await;
            assert_eq!(result.unwrap_err().kind, ErrorKind::Conflict);
        }
    };
    let create_savepoints = async {
        for index in 0..100 {
            let name = format!("t/savepoint{index}");
            client.create_savepoint(&name, input, ReadTime::Latest, TIMEOUT).await.unwrap();
        }
    };
    tokio::select! {
        () = drop_repeatedly => {}
        () = create_savepoints => {}
    }
}
