use super::*;

#[tokio::test]
async fn create_all_or_none() {
    let fixture = Fixture::start().await;
    let existing = fixture.create_table("a/existing").await;
    let specs = [CollectionSpec::table("a/new"), CollectionSpec::table("a/existing")];
    assert_error_kind(fixture.client.create_collections(&specs).await, ErrorKind::AlreadyExists);
    assert_error_kind(fixture.client.resolve_collection("a/new").await, ErrorKind::NotFound);
    assert_eq!(fixture.client.ensure_collections(&specs).await.unwrap()[1], existing);
    for name in ["", "a", "a/", "/b", "a/b\n", &format!("a/{}", "x".repeat(256))] {
        assert_error_kind(
            fixture.client.create_collections(&[CollectionSpec::table(name)]).await,
            ErrorKind::Invalid,
        );
    }
}

#[tokio::test]
async fn create_and_list_more_than_one_batch() {
    let fixture = Fixture::start().await;
    let mut names: Vec<_> = (0..17_000).map(|index| format!("t{}/c{index}", index % 100)).collect();
    let specs: Vec<_> = names.iter().map(CollectionSpec::table).collect();
    let created = fixture.client.create_collections(&specs).await.unwrap();
    assert_eq!(fixture.connect().await.resolve_collections(&names).await.unwrap(), created);
    names.sort();
    let mut listed = fixture.client.list_collections(None).await.unwrap();
    listed.sort_by(|left, right| left.name().cmp(right.name()));
    assert!(listed.iter().map(Collection::name).eq(&names));
    assert_eq!(fixture.client.list_collections(Some("t1")).await.unwrap().len(), 170);
}

#[tokio::test]
async fn cache_no_answer_from_before_own_drop() {
    let fixture = Fixture::start().await;
    let (client, table) = (&fixture.client, fixture.create_table("a/table").await);
    let ids = [table.id()];
    // The request is sent, and its answer is taken only after the drop.
    let lookup = loop {
        let mut lookup = Box::pin(client.find_collections(&ids));
        if futures::poll!(&mut lookup).is_pending() {
            break lookup;
        }
    };
    client.get_catalog_entries(&ids).await.unwrap();
    client.drop_collections(std::slice::from_ref(&table)).await.unwrap();
    lookup.await.unwrap();
    assert_error_kind(client.resolve_collection("a/table").await, ErrorKind::NotFound);
}

#[tokio::test]
async fn resolve_successor_after_drop_by_another_client() {
    let fixture = Fixture::start().await;
    let old = fixture.create_table("a/table").await;
    let held_at = commit_key(&fixture.lease, &[&old], "old").await.unwrap();
    let _hold = fixture
        .lease
        .hold_timestamp(std::slice::from_ref(&old), ReadTime::At(held_at))
        .await
        .unwrap();
    let other = fixture.connect().await;
    other.drop_collections(std::slice::from_ref(&old)).await.unwrap();
    let new =
        other.create_collections(&[CollectionSpec::table("a/table")]).await.unwrap().remove(0);

    assert_error_kind(commit_key(&fixture.lease, &[&old], "late").await, ErrorKind::NotFound);
    assert_error_kind(fixture.read_keys(&old, ReadTime::Latest).await, ErrorKind::NotFound);
    assert_eq!(fixture.read_keys(&old, ReadTime::At(held_at)).await.unwrap(), ["old"]);
    assert_eq!(fixture.client.resolve_collection("a/table").await.unwrap(), new);
}

#[tokio::test]
async fn watch_creates_and_drops_of_one_tenant() {
    let fixture = Fixture::start().await;
    let first = vec![fixture.create_table("a/first").await];
    let mut watch = fixture.connect().await.watch_catalog(Some("a"));
    assert_eq!(within_timeout(watch.next_change()).await.unwrap().created, first);
    fixture.create_table("b/other").await;
    let second = fixture.create_table("a/second").await;
    assert_eq!(within_timeout(watch.next_change()).await.unwrap().created, [second]);
    fixture.client.drop_collections(&first).await.unwrap();
    assert_eq!(within_timeout(watch.next_change()).await.unwrap().dropped, first);
}

#[tokio::test]
async fn compare_and_set_metadata() {
    let Fixture { client, lease, .. } = &Fixture::start().await;
    let table = &client.create_collections(&[CollectionSpec::table("a/table")]).await.unwrap()[0];
    let version = lease.set_metadata(table, 0, "schema 1").await.unwrap();
    assert_error_kind(lease.set_metadata(table, 0, "schema 2").await, ErrorKind::Conflict);
    assert_error_kind(
        lease.set_metadata(table, version, vec![0; 1 << 20]).await,
        ErrorKind::Invalid,
    );
    let description = client.describe_collection(table).await.unwrap();
    assert_eq!(
        (description.metadata_version, &description.metadata[..]),
        (version, &b"schema 1"[..])
    );

    let stale_plan = lease.read_then_write(&[], |_, transaction| {
        transaction.write(table, b"key", b"value", 1);
        transaction.require_metadata_version(table, 0);
        Ok(())
    });
    assert_error_kind(stale_plan.await, ErrorKind::Conflict);
}

#[tokio::test]
async fn reveal_hidden_collections_with_their_rows() {
    let fixture = Fixture::start().await;
    let (client, specs) = (&fixture.client, ["a/t", "b/t"].map(CollectionSpec::table));
    let tables = client.create_hidden_collections(&specs).await.unwrap();
    commit_key(&fixture.lease, &[&tables[0]], "restored").await.unwrap();
    assert_error_kind(client.resolve_collection("a/t").await, ErrorKind::NotFound);
    assert_eq!(client.list_hidden_collections(Some("b")).await.unwrap(), tables[1..]);

    client.publish_collections(&tables).await.unwrap();
    assert_eq!(client.resolve_collections(&["a/t", "b/t"]).await.unwrap(), tables);
    assert_eq!(fixture.read_keys(&tables[0], ReadTime::Latest).await.unwrap(), ["restored"]);
}

#[tokio::test]
async fn evict_stale_name_when_retention_is_refused() {
    let fixture = Fixture::start().await;
    let (old, other) = (fixture.create_table("a/t").await, fixture.connect().await);
    other.drop_collections(std::slice::from_ref(&old)).await.unwrap();
    let new = other.create_collections(&[CollectionSpec::table("a/t")]).await.unwrap().remove(0);
    assert_error_kind(
        fixture.client.set_retention(&old, Duration::ZERO).await,
        ErrorKind::NotFound,
    );
    assert_eq!(fixture.client.resolve_collection("a/t").await.unwrap(), new);
}

#[tokio::test]
async fn list_more_tenants_than_one_page() {
    let fixture = Fixture::start().await;
    let tenant_count = 2 * jovial_proto::control::MAX_LISTED_ENTRIES;
    let names = Vec::from_iter((0..tenant_count).map(|index| format!("t{index:05}")));
    let specs = Vec::from_iter(names.iter().map(|name| CollectionSpec::table(format!("{name}/a"))));
    let tables = fixture.client.create_collections(&specs).await.unwrap();
    fixture.client.drop_collections(&tables[..1]).await.unwrap();
    let tenants = fixture.client.list_tenants().await.unwrap();
    assert!(tenants.iter().map(|tenant| &*tenant.entry.name).eq(&names));
    let counts = tenants.iter().map(|tenant| tenant.collection_count);
    assert!(counts.eq((0..tenant_count).map(|index| u64::from(index > 0))));
}

#[tokio::test]
async fn evict_a_stale_name_when_setting_its_retention() {
    let fixture = Fixture::start().await;
    let stale = fixture.create_table("a/t").await;
    let other = fixture.connect().await;
    other.drop_collections(std::slice::from_ref(&stale)).await.unwrap();
    let current = other.create_collections(&[CollectionSpec::table("a/t")]).await.unwrap();
    assert_error_kind(fixture.client.set_retention(&stale, TIMEOUT).await, ErrorKind::NotFound);
    assert_eq!(fixture.client.resolve_collection("a/t").await.unwrap(), current[0]);
}
