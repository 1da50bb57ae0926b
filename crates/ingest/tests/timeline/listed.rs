//! The count of a list's patients, against rows in the clear.

use std::collections::BTreeSet;

use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use trefoil_gates::plain::evaluate;
use trefoil_gates::rows::Shuffles;
use trefoil_ingest::{COUNT_BITS, ListCount, RECENT_LISTS, Source, batch_sizes};
use trefoil_schema::{Datum, Domain, Schema};

use crate::correcting::{KEYED, Sent, send_lists};
use crate::{HOSPITALS, TIDEWATER};

/// Few patients, so that they repeat. The tables lie in several groups, and their patients have unlike domains.
const UNLIKE: &str = "
    CREATE TABLE a (p SMALLINT NOT NULL CHECK (p BETWEEN 0 AND 40), n INT);
    CREATE TABLE b (p INT CHECK (p BETWEEN 30 AND 60), n INT);
    CREATE TABLE c (n INT);
    CREATE INDEX ON a (p); COMMENT ON COLUMN a.p IS 'trefoil: patient'; COMMENT ON COLUMN b.p IS 'trefoil: patient';";
const LATER_TABLE: &str =
    "CREATE TABLE d (p BIGINT CHECK (p BETWEEN 0 AND 70)); COMMENT ON COLUMN d.p IS 'trefoil: patient';";
const PADDED: &str = "CREATE TABLE a (p CHAR(3), n INT); CREATE INDEX ON a (p);";

fn patient(value: &Datum, is_padded: bool) -> Option<String> {
    let text = value.to_string();
    (*value != Datum::Null).then(|| if is_padded { text.trim_end_matches(' ').to_owned() } else { text })
}

/// A patient whom no table can hold matches nothing, not even an earlier list.
fn fits(schema: &Schema, patient: &str) -> bool {
    let mut columns = schema.tables.iter().filter_map(|table| Some(&table.columns[table.patient_column()?]));
    columns.any(|column| match column.domain {
        Domain::Range { min, max } => (min..=max).contains(&patient.parse().unwrap()),
        _ => true,
    })
}

fn with_rows(sent: &Sent) -> impl Iterator<Item = String> {
    sent.schema.tables.iter().zip(&sent.tables).flat_map(|(table, rows)| {
        let of_row = |row: &Vec<Datum>| {
            table.patient_column().and_then(|at| patient(&row[at], table.columns[at].is_padded))
        };
        rows.iter().filter_map(of_row)
    })
}

fn listed(sent: &Sent) -> impl Iterator<Item = String> {
    let is_padded = sent.schema.lists().last().unwrap().columns(&sent.schema)[0].is_padded;
    sent.tables.last().unwrap().iter().filter_map(move |entry| patient(&entry[0], is_padded))
}

#[test]
fn a_list_s_patients_are_counted_once_each_by_what_names_them() {
    let (mut rng, mut totals) = (StdRng::seed_from_u64(5350), [0; 3]);
    let evolving = [UNLIKE.to_owned(), format!("{UNLIKE} {LATER_TABLE}")];
    for ddls in [&[TIDEWATER.to_owned()][..], &[KEYED.to_owned()], &[PADDED.to_owned()], &evolving] {
        let schemas = Vec::from_iter(ddls.iter().map(|ddl| Schema::parse(ddl, HOSPITALS).unwrap()));
        let mut sent = Vec::<Sent>::new();
        for turn in 0..16 {
            let schema = &schemas[turn * schemas.len() / 16];
            let (size, is_list) = (rng.random_range(1..40), turn % 3 != 1);
            let new =
                send_lists(&mut rng, schema, &sent, 1, if is_list { [0, 0, size] } else { [size, 2, 0] });
            if is_list {
                let source = |sent: &'_ Sent| {
                    schemas.iter().position(|it| it.tables.len() == sent.schema.tables.len())
                };
                let earlier = sent
                    .iter()
                    .map(|it| Source { schema: &schemas[source(it).unwrap()], sizes: &it.batch.sizes });
                // The first two lists count as older ones.
                let mut recent = Vec::from_iter((3..turn).map(|at| (at % 3 != 1).then_some(at)));
                recent.splice(..0, vec![None; (RECENT_LISTS - recent.len()) * (turn % 2)]);
                let (list, earlier) = (new.stamped().0, earlier.collect());
                let count = ListCount { schema, list, earlier, recent: recent.clone() };
                let raw = Vec::from_iter([&new].into_iter().chain(&sent).flat_map(|it| &it.batch.planes));
                let read = |dataset: usize, plane: usize, chunk: usize| raw[dataset][chunk][plane].clone();
                let bits = evaluate(&count.graph(Shuffles::Never), read).remove(0);
                let (bits, flags) = bits.split_at(3 * COUNT_BITS);
                let numbers = bits
                    .chunks(COUNT_BITS)
                    .map(|bits| bits.iter().rev().fold(0, |sum, bit| 2 * sum + usize::from(bit.get(0))));

                let (all, before) =
                    (BTreeSet::from_iter(listed(&new)), sent.iter().flat_map(listed).collect());
                let fresh = &(&all - &before) & &sent.iter().flat_map(with_rows).collect();
                let right =
                    [all.len(), fresh.len(), (&all & &before).iter().filter(|it| fits(schema, it)).count()];
                assert_eq!(Vec::from_iter(numbers), right, "turn {turn} of {ddls:?}");
                let first_list =
                    |patient: &String| sent.iter().position(|it| listed(it).any(|it| it == *patient));
                let firsts = all.iter().filter(|it| fits(schema, it)).filter_map(first_list);
                let right_flags =
                    firsts.map(|at| recent.iter().position(|&it| it == Some(at)).map_or(0, |it| it + 1));
                let set = BTreeSet::from_iter((0..=RECENT_LISTS).filter(|&at| flags[at].get(0)));
                assert_eq!(set, right_flags.collect(), "turn {turn} of {ddls:?}");
                totals = [0, 1, 2].map(|at| totals[at] + right[at]);
            }
            sent.push(new);
        }
    }
    assert!(totals.iter().all(|&total| total > 20), "{totals:?}");
}

#[test]
fn the_plan_of_three_years_of_nights_in_many_tables_stays_small() {
    let table = |number| {
        format!(
            "CREATE TABLE t{number} (p BIGINT, n INT); COMMENT ON COLUMN t{number}.p IS 'trefoil: patient';"
        )
    };
    let schema = &Schema::parse(&String::from_iter((0..10).map(table)), HOSPITALS).unwrap();
    let night = batch_sizes(schema, &[48; 10]).unwrap();
    let list = batch_sizes(&schema.with_lists(), &[&[0; 10][..], &[16]].concat()).unwrap();
    let count = ListCount {
        schema,
        list: Source { schema, sizes: &list },
        earlier: vec![Source { schema, sizes: &night }; 1100],
        recent: Vec::new(),
    };
    let bytes = count.graph(Shuffles::WhereCheaper).memory_bytes();
    assert!(bytes < 30 << 20, "the plan takes {bytes} bytes");
}
