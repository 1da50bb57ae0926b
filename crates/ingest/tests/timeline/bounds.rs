//! Caps and the bound on keys: what a batch pads and claims, that a lie fails, and how the bounds add up.

use std::convert::Infallible;

use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use trefoil_gates::plain::evaluate;
use trefoil_ingest::{
    BadSizes, Batch, BatchBuilder, Corrections, Extra, Padding, Source, Stamp, batch_sizes, check_graph,
    claimed_keys, corrected_graph, declared_padding, with_declared,
};
use trefoil_schema::{Cells, Datum, Definition, Schema, SchemaVersion, Sizes, Years, calendar};

use crate::merging::Snapshot;

const TABLES: &str = "
    CREATE TABLE people (person INT CHECK (person BETWEEN 0 AND 65535), is_alive BOOLEAN);
    CREATE TABLE visits (
        person INT CHECK (person BETWEEN 0 AND 65535),
        day DATE NOT NULL CHECK (day BETWEEN '2024-01-01' AND '2026-12-31'),
        kind VARCHAR(2) CHECK (kind IN ('AV', 'ED', 'IP')),
        site INT CHECK (site BETWEEN 0 AND 3));
    CREATE INDEX ON people (person); CREATE INDEX by_person ON visits (person, day);";
const CAPS: &str = "COMMENT ON TABLE visits IS 'trefoil: cap kind (IP 10%, ED 25%)';";
const SET: &str = "COMMENT ON INDEX by_person IS 'trefoil: store people, visits WHERE kind = ''IP''';";
const YEAR: i32 = 2026;

/// A batch has the first `people`. Its visits go round the first `visitors`, and `strays` more name nobody.
#[derive(Clone, Copy, Default)]
struct Rows {
    people: usize,
    visitors: usize,
    strays: usize,
    /// Those of the kinds AV, ED and IP.
    visits: [usize; 3],
}

const NIGHT: Rows = Rows { people: 100, visitors: 1900, strays: 0, visits: [1500, 400, 100] };
const LARGE: Rows = Rows { people: 1000, visitors: 2048, strays: 0, visits: [80_000, 20_000, 9000] };

fn parse(ddl: &str) -> Schema {
    let schema = Schema::parse(ddl, 2).unwrap();
    schema.check_declarations().unwrap();
    schema
}

fn capped() -> Schema {
    parse(&format!("{TABLES}{CAPS}"))
}

impl Rows {
    fn builder(self, schema: &Schema) -> BatchBuilder<'_> {
        let (mut builder, number) = (BatchBuilder::new(schema, 1), |it: usize| Datum::Integer(it as i64));
        (0..self.people).for_each(|it| builder.push(0, &[number(it), Datum::Boolean(true)]).unwrap());
        let kinds = ["AV", "ED", "IP"].into_iter().zip(self.visits);
        let kinds = kinds.flat_map(|(kind, rows)| std::iter::repeat_n(Datum::Text(kind.into()), rows));
        let visits = kinds.enumerate().map(|(nth, kind)| (number(nth % self.visitors), kind));
        for (person, kind) in visits.chain(std::iter::repeat_n((Datum::Null, Datum::Null), self.strays)) {
            let day = Datum::Date(calendar::day_of(YEAR, 1, 1).unwrap());
            builder.push(1, &[person, day, kind, Datum::Null]).unwrap();
        }
        builder
    }

    fn extra(self, schema: &Schema) -> Vec<Extra> {
        let keys = self.builder(schema).held()[0].distinct_keys();
        self.builder(schema).extra_padding(|_| Ok::<_, Infallible>(keys)).unwrap()
    }

    fn sizes(self, schema: &Schema) -> Sizes {
        self.builder(schema).bounded_sizes_in(YEAR, &self.extra(schema)).unwrap()
    }

    /// As the uploader of a release without bounds makes them.
    fn plain_sizes(self, schema: &Schema) -> Sizes {
        self.builder(schema).sizes_in(YEAR).unwrap()
    }

    fn batch(self, schema: &Schema, sizes: &Sizes) -> Batch {
        self.builder(schema).finish_as(sizes.clone())
    }

    fn pass_as(self, schema: &Schema, sizes: &Sizes) -> bool {
        let planes = self.batch(schema, sizes).planes;
        let read = |group: usize, plane: usize, chunk: usize| planes[group][chunk][plane].clone();
        evaluate(&check_graph(schema, 1, sizes), read)[0][0].get(0)
    }
}

fn taken(schema: &Schema, declared: &Sizes) -> Result<Sizes, BadSizes> {
    with_declared(schema, batch_sizes(schema, &declared.table_rows)?, declared)
}

fn most_stays(schema: &Schema, sizes: &Sizes) -> usize {
    let years = |value: &Datum| if *value == Datum::Text("IP".into()) { Years::ALL } else { Years::NONE };
    sizes.rows_in(schema, 1, &Cells(schema.tables[1].partition_values().iter().map(years).collect()))
}

fn sum(schema: &Schema, sources: &[(&Schema, &Sizes)]) -> Sizes {
    let rows_of =
        |name: &str| sources.iter().map(|&(schema, sizes)| Source { schema, sizes }.rows_of(name)).sum();
    Sizes::sum(schema, schema.tables.iter().map(|table| rows_of(&table.name)).collect(), sources)
}

#[test]
fn a_batch_is_padded_only_as_far_as_a_bound_asks_and_is_told_which() {
    let schema = capped();
    let told = |rows: Rows| Vec::from_iter(rows.extra(&schema).iter().map(|it| it.describe(&schema)));
    assert_eq!((told(NIGHT).len(), NIGHT.sizes(&schema).table_rows), (0, vec![112, 2048]));
    assert_eq!(
        told(Rows { visits: [1000, 700, 300], ..NIGHT }),
        [
            "visits is padded to 3072 rows instead of 2048, which is 50% more, since 300 rows fall under the cap on kind (IP 10%)."
        ]
    );
    assert_eq!(
        told(LARGE),
        [
            "people is padded to 2048 rows instead of 1024, which is 100% more, since the batch has 2048 distinct values of person."
        ]
    );
}

#[test]
fn a_claim_follows_from_the_padded_rows_alone() {
    let schema = capped();
    let others = [
        (NIGHT, Rows { visitors: 1, visits: [2040, 0, 0], ..NIGHT }),
        (NIGHT, Rows { visits: [896, 0, 204], ..NIGHT }),
        (LARGE, Rows { people: 2040, visitors: 1, visits: [109_000, 0, 0], ..LARGE }),
    ];
    for (one, other) in others {
        assert_eq!(one.sizes(&schema), other.sizes(&schema));
    }
}

#[test]
fn a_small_or_old_batch_is_taken_and_counts_in_full() {
    let (schema, small) = (capped(), Rows { visits: [0, 0, 990], ..NIGHT });
    let before_format_4 = Definition { ddl: format!("{TABLES}{CAPS}"), hospitals: 2, capacities: Vec::new() };
    let before_format_4 = SchemaVersion::first(before_format_4).unwrap().in_format(3).schema;
    let stays = Rows { visits: [0, 0, 109_000], ..LARGE };
    for (schema, rows, sizes) in [
        (&schema, small, small.sizes(&schema)),
        (&schema, stays, stays.plain_sizes(&schema)),
        (&before_format_4, stays, stays.sizes(&before_format_4)),
    ] {
        assert_eq!((taken(schema, &sizes).as_ref(), &sizes), (Ok(&sizes), &rows.plain_sizes(schema)));
        assert!(rows.pass_as(schema, &sizes) && declared_padding(schema, &sizes) == Padding::Plain);
        let all = sum(schema, &[(schema, &sizes)]);
        assert_eq!(
            [most_stays(schema, &all), all.most_keys(0)],
            [sizes.table_rows[1], sizes.table_groups[0].rows]
        );
    }
    assert_eq!(taken(&before_format_4, &LARGE.sizes(&schema)), Err(BadSizes::Counts));
    // Neither a night nor a batch without people is padded to its keys.
    assert!([NIGHT, Rows { people: 0, ..LARGE }].iter().all(|rows| rows.sizes(&schema).keys.is_empty()));
}

#[test]
fn one_row_or_one_key_too_many_fails_the_check() {
    let schema = capped();
    let night = NIGHT.sizes(&schema);
    let verdicts = [[1300, 512, 204], [1300, 513, 204], [1300, 512, 205]];
    assert_eq!(
        verdicts.map(|visits| Rows { visits, ..NIGHT }.pass_as(&schema, &night)),
        [true, false, false]
    );

    let large = LARGE.sizes(&schema);
    for (rows, is_good) in [
        (LARGE, true),
        (Rows { visitors: 2049, ..LARGE }, false),
        (Rows { strays: 1, ..LARGE }, false),
        (Rows { visitors: 2047, strays: 900, ..LARGE }, true),
        (Rows { people: 2048, visitors: 1, strays: 1, ..LARGE }, false),
    ] {
        assert_eq!(rows.pass_as(&schema, &large), is_good);
    }
}

#[test]
fn no_other_claim_than_the_schema_s_is_taken() {
    let schema = capped();
    let honest = LARGE.sizes(&schema);
    assert_eq!(taken(&schema, &honest).as_ref(), Ok(&honest));
    let forgeries: [fn(&mut Sizes); 8] = [
        |it| it.counts[0].grids[0].bounds[2] -= 1,
        |it| it.counts[0].grids[0].bounds[2] += 1,
        |it| it.counts[0].grids[0].bounds[0] = 80_000,
        |it| it.counts[0].rows += 4096,
        |it| it.counts[0].grids.extend_from_within(..),
        |it| it.keys = [(0, 2047)].into(),
        |it| it.keys = [(0, usize::MAX)].into(),
        |it| _ = it.keys.insert(1, 0),
    ];
    for (number, forge) in forgeries.iter().enumerate() {
        let mut declared = honest.clone();
        forge(&mut declared);
        assert!(taken(&schema, &declared).is_err(), "forgery {number}");
    }
    let night = Sizes { keys: [(0, 112)].into(), ..NIGHT.sizes(&schema) };
    assert_eq!(taken(&schema, &night), Err(BadSizes::Keys));
}

#[test]
fn an_honest_batch_passes_whatever_its_rows_and_its_partitions() {
    let people = "COMMENT ON TABLE people IS 'trefoil: cap is_alive (true 90%, NULL 1%)';";
    let partition = |column| format!("COMMENT ON COLUMN visits.{column} IS 'trefoil: partition';");
    let mut rng = StdRng::seed_from_u64(1);
    for more in [people.to_owned(), partition("day"), partition("kind") + &partition("day")] {
        let schema = parse(&format!("{TABLES}{CAPS}{more}"));
        for most in [400, 400, 700, 700, 3000, 3000, 70_000] {
            let visits = [0; 3].map(|_| rng.random_range(most / 2..most));
            let [people, visitors, strays] = [1000, 3000, 3].map(|most| rng.random_range(1..most));
            let rows = Rows { people, visitors, strays, visits };
            let (sizes, plain) = (rows.sizes(&schema), rows.plain_sizes(&schema));
            assert!(rows.pass_as(&schema, &sizes), "{sizes:?}");
            assert_eq!(
                [taken(&schema, &sizes), taken(&schema, &plain)],
                [Ok(sizes.clone()), Ok(plain.clone())]
            );
            assert_eq!(declared_padding(&schema, &plain), Padding::Plain);
            assert_eq!(declared_padding(&schema, &sizes) == Padding::Plain, sizes == plain);
        }
    }
}

#[test]
fn each_batch_keeps_the_bound_that_it_proved_when_the_caps_change() {
    let (plain, schema) = (parse(TABLES), capped());
    let tighter = parse(&format!("{TABLES}{}", CAPS.replace("10%", "5%")));
    let batches = [&plain, &schema, &tighter].map(|schema| (schema, NIGHT.sizes(schema)));
    let batches = Vec::from_iter(batches.iter().map(|(schema, sizes)| (*schema, sizes)));
    let all = sum(&tighter, &batches);
    assert_eq!(most_stays(&tighter, &all), 2048 + 204 + 102);
    assert_eq!(most_stays(&schema, &sum(&schema, &[(&tighter, &all)])), 2048 + 204 + 102);

    let elsewhere = parse(&format!("{TABLES} COMMENT ON TABLE visits IS 'trefoil: cap site (0 5%)';"));
    for between in [&plain, &elsewhere] {
        let without = sum(between, &[(&tighter, &all)]);
        assert_eq!(without.counts, []);
        assert_eq!(most_stays(&schema, &sum(&schema, &[(between, &without)])), 3 * 2048);
    }
}

#[test]
fn the_bound_on_keys_holds_only_for_tables_that_keep_their_key() {
    let schema = capped();
    let (large, night) = (LARGE.sizes(&schema), NIGHT.sizes(&schema));
    let all = sum(&schema, &[(&schema, &large), (&schema, &night), (&schema, &large)]);
    let (rows, keys) = (all.table_groups[0].rows, 2 * 2048 + 112 + 2048);
    let under = |ddl: &str| {
        let later = parse(ddl);
        let sizes = sum(&later, &[(&schema, &all)]);
        sizes.most_keys(later.table("visits").unwrap().table_group)
    };
    assert_eq!(under(&TABLES.replace("65535", "1000000")), keys);
    assert_eq!(
        under(&format!("CREATE TABLE labs (person INT); CREATE INDEX ON labs (person); {TABLES}")),
        keys
    );
    assert_eq!(under(&TABLES.replace("(person, day)", "(site, day)")), all.table_rows[1]);
    let by_site = TABLES.replace("is_alive BOOLEAN", "is_alive BOOLEAN, site INT");
    assert_eq!(under(&by_site.replace("(person, day)", "(site, day)").replace("(person)", "(site)")), rows);

    // The rows of a table that joins the timeline were never compared with the others.
    let apart = format!("{TABLES} CREATE TABLE labs (person INT);");
    let (earlier, later) = (parse(&apart), parse(&format!("{apart} CREATE INDEX ON labs (person);")));
    let table_rows = [&large.table_rows[..], &[512]].concat();
    let batch = Sizes { keys: claimed_keys(&earlier, &table_rows), ..Sizes::new(&earlier, table_rows) };
    assert_eq!(sum(&later, &[(&earlier, &batch)]).most_keys(0), 2048 + 512);
}

#[test]
fn a_deletion_lowers_no_bound_and_a_withdrawal_adds_up_the_batches_that_stay() {
    let ddl = format!("{TABLES}{CAPS} COMMENT ON TABLE visits IS 'trefoil: key (day)';");
    let schema =
        parse(&ddl.replace("site INT", "hospital_id INT").replace("CHECK (site BETWEEN 0 AND 3)", ""));
    let (large, night) = (LARGE.sizes(&capped()), NIGHT.sizes(&capped()));
    let claiming = |like: &Sizes| Sizes {
        counts: like.counts.clone(),
        keys: like.keys.clone(),
        ..batch_sizes(&schema, &like.table_rows).unwrap()
    };
    let (large, night) = (claiming(&large), claiming(&night));
    let (source, stamp) = (|sizes| Source { schema: &schema, sizes }, Stamp { hospital: 1, turn: 1 });
    let old = sum(&schema, &[(&schema, &large), (&schema, &night)]);
    let after =
        |corrections: Corrections<'_>| corrected_graph(&schema, Some(source(&old)), &[], &corrections).sizes;

    let deletions = batch_sizes(&schema.with_lists(), &[0, 0, 1024, 16]).unwrap();
    assert_eq!(
        after(Corrections { lists: vec![(source(&deletions), stamp)], ..Corrections::default() }),
        old
    );
    for (leaves, stays) in [(&large, &night), (&night, &large)] {
        let (leaving, staying) = (vec![(source(leaves), stamp)], vec![source(stays)]);
        assert_eq!(
            after(Corrections { leaving, staying, ..Corrections::default() }),
            sum(&schema, &[(&schema, stays)])
        );
    }
}

/// No check would let this batch in.
#[test]
fn a_merge_marks_a_set_whose_bound_is_false() {
    let schema = parse(&format!("{TABLES}{CAPS}{SET}"));
    let sizes = Rows { visits: [262_000, 0, 0], ..LARGE }.sizes(&schema);
    let room = most_stays(&schema, &sizes) + 2048 - LARGE.people;
    for (stays, is_marked) in [(room, false), (room + 1, true)] {
        let mut snapshot = Snapshot::empty(&schema);
        snapshot.merge(&[Rows { visits: [200_000, 0, stays], ..LARGE }.batch(&schema, &sizes)]);
        let (set, rows) = snapshot.sizes.sets_of(0).next().unwrap();
        let plane = set.planes.binary_search(&schema.table_groups[0].layout.overflow_plane()).unwrap();
        assert!(
            (0..rows.extent.chunks)
                .all(|chunk| snapshot.chunk(set.dataset, plane, chunk).get(0) == is_marked)
        );
    }
}
