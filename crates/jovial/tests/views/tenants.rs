//! The drop of a tenant that another tenant's view reads.

use jovial_services::drop_tenant;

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
