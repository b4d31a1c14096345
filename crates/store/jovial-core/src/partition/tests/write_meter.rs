use super::*;

impl Fixture {
    /// Returns the number of rows in the seal that follows the one at `billed_at`, and its timestamp.
    fn apply_seal(&mut self, billed_at: Timestamp) -> (u64, Timestamp) {
        self.apply(0, Command::SealWrites { billed_at });
        let meter = self.partition.write_meter();
        let byte_count: u64 = meter.sealed["tenant"];
        (byte_count / create_rows("a").byte_count() as u64, meter.sealed_at)
    }
}

#[test]
fn count_each_applied_write_in_one_seal() {
    let mut fixture = Fixture::new();
    for _ in 0..2 {
        fixture.apply(100, Command::Transaction(create_write(1, "a")));
    }
    let mut refused = create_write(2, "a");
    refused.part.writes.push((SOURCE, create_rows("a")));
    assert_error_kind(fixture.apply(110, Command::Transaction(refused)), ErrorKind::Invalid);
    fixture.mutate(120, Mutation::Stage { collection: TABLE, stage: 1, rows: create_rows("b") });
    let (row_count, sealed_at) = fixture.apply_seal(Timestamp::MIN);
    assert_eq!(row_count, 2);

    fixture.apply(130, Command::Transaction(create_write(3, "c")));
    fixture.apply(140, Command::ApplyCatalog { version: 2, placements: vec![(TABLE, None)] });
    assert_eq!(fixture.apply_seal(Timestamp::MIN), (2, sealed_at));
    let (row_count, next_sealed_at) = fixture.apply_seal(sealed_at);
    assert!(row_count == 1 && next_sealed_at > sealed_at, "{row_count}, {next_sealed_at}");
}
