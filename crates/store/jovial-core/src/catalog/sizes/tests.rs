use jovial_proto::control::{CatalogMutation, Quota};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::*;
use crate::catalog::state::{Action, Maintenance};
use crate::catalog::tests::TestCatalog;

const TABLE_BYTES: u64 = 100;
const PARTITIONS: [GroupId; 3] = [GroupId(2), GroupId(3), GroupId(4)];

/// One tenant, whose tables each have `TABLE_BYTES`.
struct Fixture {
    catalog: TestCatalog,
    tracker: SizeTracker,
    tenant: TenantId,
    tables: Vec<CollectionId>,
    now: Monotonic,
}

impl Fixture {
    fn new(storage_bytes: u64) -> Self {
        let mut catalog = TestCatalog::with_zones(&[""]);
        let entries = catalog.create(&["t/a", "t/b", "t/c"]).unwrap();
        let quota = Quota { storage_bytes: Some(storage_bytes), write_bytes_per_sec: None };
        catalog.mutate(CatalogMutation::SetQuota { tenant: "t".into(), quota }).unwrap();
        let mut tracker = SizeTracker::default();
        tracker.follow_catalog(&catalog.state);
        let (tenant, tables) = (entries[0].tenant, entries.iter().map(|it| it.id).collect());
        Self { catalog, tracker, tenant, tables, now: Monotonic::ZERO }
    }

    fn measure_partition(&self, partition: GroupId) -> PartitionSizes {
        let view = &self.catalog.state.view;
        let table_count = view.iter_collections().filter(|it| it.partition == partition).count();
        let byte_count = table_count as u64 * TABLE_BYTES;
        let tenants = vec![MeasuredSize::new(self.tenant, byte_count)];
        PartitionSizes { partition, catalog_version: view.version(), tenants }
    }

    fn report_all_partitions(&mut self) {
        for partition in PARTITIONS {
            self.tracker.record_measurement(self.now, self.measure_partition(partition));
        }
    }

    fn maintain_cluster(&mut self, maintenance: Maintenance) {
        self.tracker.save_sums(self.now, &self.catalog.state.view);
        self.catalog.apply(Action::Maintain(maintenance)).unwrap();
        self.tracker.follow_catalog(&self.catalog.state);
    }

    /// Takes the next step of the move of `table`, or starts one to `destination`.
    fn advance_move(&mut self, table: CollectionId, destination: GroupId) {
        let entry = self.catalog.state.view.get_collection(table).unwrap().clone();
        let mut maintenance = Maintenance::default();
        if entry.moving_to.is_some() {
            maintenance.finished_moves.push((table, entry.move_count));
        } else if let Some(move_id) = entry.arrival.filter(|_| entry.former_owner.is_some()) {
            self.catalog.apply(Action::ReleaseFormerOwners(vec![(table, move_id)])).unwrap();
        } else {
            maintenance.started_moves.push((table, destination));
        }
        self.maintain_cluster(maintenance);
    }

    fn get_live_bytes(&self) -> Option<u64> {
        self.tracker.get_live_bytes(self.now, &self.catalog.state.view, self.tenant)
    }

    fn list_flags(&self) -> Vec<(TenantId, bool)> {
        self.tracker.list_quota_flags(self.now, &self.catalog.state.view)
    }
}

#[test]
fn count_each_table_once_under_moves_delayed_reports_and_failovers() {
    let (expected_bytes, mut known_count, mut move_count) = (3 * TABLE_BYTES, 0, 0);
    for seed in 0..100 {
        // A tenant at its quota must not be flagged, and one that is a byte over must stay flagged.
        let (mut random, is_over) = (ChaCha8Rng::seed_from_u64(seed), seed % 2 == 1);
        let mut fixture = Fixture::new(expected_bytes - u64::from(is_over));
        let storage_quota_flags = Vec::from_iter(is_over.then_some((fixture.tenant, true)));
        fixture.maintain_cluster(Maintenance { storage_quota_flags, ..Maintenance::default() });
        let mut in_flight = Vec::new();
        for step in 0..200 {
            fixture.now += Duration::from_millis(random.random_range(0..200));
            let partition = PARTITIONS[random.random_range(0..PARTITIONS.len())];
            match random.random_range(0..40) {
                0 => {
                    fixture.tracker = SizeTracker::default();
                    fixture.tracker.follow_catalog(&fixture.catalog.state);
                }
                1..8 => fixture.advance_move(fixture.tables[random.random_range(0..3)], partition),
                8..22 => in_flight.push(fixture.measure_partition(partition)),
                _ if in_flight.is_empty() => {}
                _ => {
                    let sizes = in_flight.swap_remove(random.random_range(0..in_flight.len()));
                    fixture.tracker.record_measurement(fixture.now, sizes);
                }
            }
            let live_bytes = fixture.get_live_bytes();
            assert_eq!(live_bytes.unwrap_or(expected_bytes), expected_bytes, "{seed}, {step}");
            assert_eq!(fixture.list_flags(), [], "{seed}, {step}");
            known_count += usize::from(live_bytes.is_some());
        }
        fixture.report_all_partitions();
        assert_eq!(fixture.get_live_bytes(), Some(expected_bytes), "{seed}");
        let entries = fixture.catalog.state.view.iter_collections();
        move_count += entries.map(|entry| entry.move_count).sum::<u32>();
    }
    assert!(known_count > 5000 && move_count > 500, "{known_count}, {move_count}");
}

#[test]
fn keep_size_known_across_end_of_move_until_it_expires() {
    let mut fixture = Fixture::new(u64::MAX);
    fixture.report_all_partitions();
    (0..2).for_each(|_| fixture.advance_move(fixture.tables[0], GroupId(4)));
    assert_eq!(fixture.get_live_bytes(), Some(3 * TABLE_BYTES));
    fixture.now += MAX_MEASUREMENT_AGE;
    assert_eq!(fixture.get_live_bytes(), None);
}

#[test]
fn count_unscanned_size_toward_quota_and_report_it_as_unknown() {
    let mut fixture = Fixture::new(1);
    assert_eq!((fixture.get_live_bytes(), fixture.list_flags()), (None, vec![]));
    for partition in PARTITIONS {
        let mut sizes = fixture.measure_partition(partition);
        sizes.tenants[0].is_scanned = false;
        fixture.tracker.record_measurement(fixture.now, sizes);
    }
    let expected_flags = vec![(fixture.tenant, true)];
    assert_eq!((fixture.get_live_bytes(), fixture.list_flags()), (None, expected_flags));
}
