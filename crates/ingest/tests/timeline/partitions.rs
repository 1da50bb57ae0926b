//! What batches declare of their partitions: how little it says, that it is checked, and how it adds up.

use trefoil_gates::plain::evaluate;
use trefoil_ingest::{BadSizes, Batch, BatchBuilder, batch_sizes, check_graph, with_declared};
use trefoil_schema::{Cells, Counts, Datum, Schema, Sizes, Years, calendar};

use crate::merging::Snapshot;

const TABLES: &str = "
    CREATE TABLE people (person SMALLINT NOT NULL, is_alive BOOLEAN);
    CREATE TABLE visits (
        person SMALLINT NOT NULL,
        day DATE CHECK (day BETWEEN '2000-01-01' AND '2030-12-31'),
        kind VARCHAR(2) CHECK (kind IN ('AV', 'IP')));
    CREATE INDEX ON people (person); CREATE INDEX by_person ON visits (person, day);";
const PARTITIONS: &str = "
    COMMENT ON COLUMN visits.day IS 'trefoil: partition'; COMMENT ON COLUMN visits.kind IS 'trefoil: partition';
    COMMENT ON INDEX by_person IS 'trefoil: store people, visits WHERE kind = ''IP''; store visits WHERE kind = ''IP'' AND day >= ''2025-01-01''';";
const YEAR: i32 = 2026;

/// So many visits of a kind and a year.
type Visits<'a> = &'a [(usize, Option<&'a str>, Option<i32>)];

fn schema() -> Schema {
    Schema::parse(&format!("{TABLES}{PARTITIONS}"), 1).unwrap()
}

fn rows(visits: Visits<'_>) -> Vec<Vec<Datum>> {
    let each =
        visits.iter().flat_map(|&(count, kind, year)| (0..count as i64).map(move |nth| (nth, kind, year)));
    let row = |(nth, kind, year): (i64, Option<&str>, Option<i32>)| {
        let day = year.map(|year| Datum::Date(calendar::day_of(year, 1, 1).unwrap() + (nth % 365) as i32));
        vec![
            Datum::Integer(nth % 9001),
            day.unwrap_or(Datum::Null),
            kind.map_or(Datum::Null, |it| Datum::Text(it.into())),
        ]
    };
    each.map(row).collect()
}

fn batch(schema: &Schema, visits: Visits<'_>) -> Batch {
    let mut builder = BatchBuilder::new(schema, 1);
    rows(visits).iter().for_each(|row| builder.push(1, row).unwrap());
    let sizes = builder.sizes_in(YEAR).unwrap();
    builder.finish_as(sizes)
}

fn bounds(sizes: &Sizes) -> Vec<&[usize]> {
    sizes.counts.iter().flat_map(|counts| &counts.grids).map(|grid| &grid.bounds[..]).collect()
}

fn passes(schema: &Schema, batch: &Batch, sizes: &Sizes) -> bool {
    evaluate(&check_graph(schema, 1, sizes), |group, plane, chunk| batch.planes[group][chunk][plane].clone())
        [0][0]
        .get(0)
}

fn inpatient(schema: &Schema, first: i32) -> Cells {
    let years = |value: &Datum| {
        if *value == Datum::Text("IP".into()) { Years { first, last: i32::MAX } } else { Years::NONE }
    };
    Cells(schema.tables[1].partition_values().iter().map(years).collect())
}

#[test]
fn no_count_shows_whether_a_cell_has_a_row() {
    let schema = schema();
    for (rows, expected) in [(900, 0), (2000, 2), (120_000, 1)] {
        let usual = (rows, Some("AV"), Some(YEAR));
        let [without, with] = [&[usual][..], &[usual, (1, Some("IP"), Some(2003)), (1, None, None)]]
            .map(|it| batch(&schema, it).sizes);
        assert_eq!((&without, bounds(&with).len()), (&with, expected));
    }
    let night = batch(&schema, &[(1700, Some("AV"), Some(YEAR - 1)), (300, Some("IP"), Some(YEAR - 2))]);
    assert_eq!(bounds(&night.sizes), [&[1792, 384, 128][..], &[512, 2048]]);
}

#[test]
fn a_batch_with_one_row_more_than_a_box_allows_fails_its_check() {
    let schema = schema();
    let odd = [(1024, Some("IP"), Some(2020)), (1024, None, Some(2030)), (1024, Some("AV"), None)];
    let honest = batch(&schema, &[&[(110_000, Some("AV"), Some(2025))], &odd[..]].concat());
    assert!(passes(&schema, &honest, &honest.sizes));
    for extra in [(1, Some("IP"), Some(2020)), (1, None, Some(YEAR)), (1, Some("AV"), Some(2000))] {
        let fuller = batch(&schema, &[&[(110_000, Some("AV"), Some(2025)), extra], &odd[..]].concat());
        assert!(!passes(&schema, &fuller, &honest.sizes), "{extra:?}");
    }
    let night = |inpatient, old| {
        batch(
            &schema,
            &[(1400, Some("AV"), Some(YEAR)), (inpatient, Some("IP"), Some(YEAR)), (old, Some("AV"), None)],
        )
    };
    let declared = night(128, 512).sizes;
    let verdicts = [(128, 512), (129, 512), (128, 513)]
        .map(|(inpatient, old)| passes(&schema, &night(inpatient, old), &declared));
    assert_eq!(verdicts, [true, false, false]);
}

#[test]
fn only_counts_that_an_uploader_could_declare_are_taken() {
    let schema = schema();
    for rows in [2000, 120_000] {
        let honest = batch(&schema, &[(rows, Some("AV"), Some(2020))]).sizes;
        let taken = |counts: &[Counts]| {
            let declared = Sizes { counts: counts.to_vec(), ..honest.clone() };
            with_declared(&schema, batch_sizes(&schema, &honest.table_rows).unwrap(), &declared)
        };
        assert_eq!(taken(&honest.counts).as_ref(), Ok(&honest));
        assert!(taken(&[]).is_ok());
        let forgeries: [fn(&mut Vec<Counts>); 11] = [
            |it| it[0].grids[0].bounds[1] = 0,
            |it| it[0].grids[0].bounds[1] += 1,
            |it| it[0].grids[0].bounds[1] = usize::MAX,
            |it| _ = it[0].grids[0].bounds.pop(),
            |it| it[0].grids[0].starts.push(i32::MIN),
            |it| it[0].grids.last_mut().unwrap().starts[0] = i32::MAX,
            |it| it[0].grids.clear(),
            |it| it[0].rows -= 16,
            |it| it[0].table = 0,
            |it| it[0].table = 2,
            |it| it.push(it[0].clone()),
        ];
        for (number, forge) in forgeries.iter().enumerate() {
            let mut counts = honest.counts.clone();
            forge(&mut counts);
            assert_eq!(taken(&counts), Err(BadSizes::Counts), "forgery {number}");
        }
    }
}

#[test]
fn counts_add_up_across_batches_and_versions_of_the_schema() {
    let (plain, schema) = (Schema::parse(TABLES, 1).unwrap(), schema());
    let visits: Visits<'_> = &[(118_000, Some("AV"), Some(2025)), (2000, Some("IP"), Some(2020))];
    let (large, old) = (batch(&schema, visits).sizes, batch(&plain, &[(500, Some("AV"), None)]).sizes);
    let night = batch(&schema, &[(2000, Some("AV"), Some(YEAR))]).sizes;
    let under = |target: &Schema, sources: &[(&Schema, &Sizes)]| {
        let rows = sources.iter().map(|it| it.1.table_rows[1]).sum();
        Sizes::new(target, vec![0, rows]).with_counts(target, Counts::sum(target, &[0, rows], sources))
    };
    let sum = under(&schema, &[(&schema, &large), (&plain, &old), (&schema, &night), (&schema, &night)]);
    assert_eq!(sum.rows_in(&schema, 1, &inpatient(&schema, i32::MIN)), 18 * 1024 + 512 + 2 * 128);
    assert_eq!(sum.rows_in(&schema, 1, &inpatient(&schema, 2025)), 2 * 1024 + 512 + 2 * 128);

    let wider = Schema::parse(&format!("{TABLES}{PARTITIONS}").replace("'AV', ", "'AV', 'ED', "), 1).unwrap();
    assert_eq!(
        under(&wider, &[(&schema, &sum)]).rows_in(&wider, 1, &inpatient(&wider, 2025)),
        2 * 1024 + 512 + 2 * 128
    );
    assert_eq!(under(&plain, &[(&schema, &sum)]).counts, []);
}

#[test]
fn each_merge_stores_the_declared_sets() {
    let (schema, mut all) = (schema(), vec![Vec::new(); 2]);
    let mut snapshot = Snapshot::empty(&schema);
    let history: Visits<'_> =
        &[(255_000, Some("AV"), Some(2025)), (9000, Some("IP"), Some(2024)), (500, Some("IP"), Some(2025))];
    for visits in
        [history, &[(1500, None, Some(YEAR)), (300, Some("IP"), None), (200, Some("IP"), Some(YEAR))], &[]]
    {
        snapshot.merge(&[batch(&schema, visits)]);
        all[1].extend(rows(visits));
        assert_eq!(snapshot.sizes.sets_of(0).count(), 2);
        snapshot.assert_holds(&all);
    }
    snapshot.merge_under(&Schema::parse(TABLES, 1).unwrap(), &[]);
    assert_eq!(snapshot.sizes.sets_of(0).count(), 0);
    snapshot.assert_holds(&all);
}
