//! With suppression, patients are counted from below. That must show no small cell, and mask no plainly large one.

use trefoil_judge::{Choices, Class, query};
use trefoil_schema::Datum;

use super::*;

/// Enough rows to be counted in blocks. Each of 30,000 patients has two encounters of group 9. Besides, 14 patients
/// who lie far apart have one of group 1; ten have 20 each of group 2; and one has 9,000 of group 3, in several blocks.
fn many_rows(schema: &Schema) -> Data {
    let mut tables = vec![Vec::new(); 3];
    let mut add = |table: usize, row: String| {
        let cells = row.split(',').zip(&schema.tables[table].columns);
        tables[table]
            .push(cells.map(|(cell, column)| column.ty.parse(cell).unwrap_or(Datum::Null)).collect());
    };
    for number in 0..30_000_u64 {
        let (group, rows) = match (number / 2100, number % 2100) {
            (..14, 0) => (1, 1),
            (..10, 1000) => (2, 20),
            (14, 500) => (3, 9000),
            _ => (9, 0),
        };
        // In the order of their numbers, and unlike in their low bits.
        let patient = 32 * number + number / 2100;
        for (visit, group) in [9, 9].into_iter().chain(std::iter::repeat_n(group, rows)).enumerate() {
            let id = number << 16 | visit as u64;
            add(1, format!("{patient},1,{id},2020-01-01,1,IP,{group},E041,7,1.00"));
        }
    }
    Data { tables, padding: 330_000, chunk_len: 1 << 17 }
}

#[test]
fn blocks_of_a_large_timeline_count_each_patient_once_at_most() {
    let schema = Schema::parse(SCHEMA, 18).unwrap();
    let plain = Plain::new(&schema, &many_rows(&schema)).unwrap();
    let network =
        Network { plain, postgres: Postgres::start().unwrap(), disclosure: Disclosure::approved(11) };
    let each = "COUNT(*) FILTER (WHERE dx_group = 1), COUNT(*) FILTER (WHERE dx_group = 2),
                COUNT(*) FILTER (WHERE dx_group = 3), COUNT(*) FILTER (WHERE dx_group = 4)";
    network.shows(&[
        ("SELECT dx_group, COUNT(*) FROM encounters WHERE dx_group < 10 GROUP BY 1 ORDER BY 1", "1 14; 9 60000"),
        (&format!("SELECT {each} FROM encounters"), "14 ? ? 0"),
        (&format!("SELECT enc_type, {each} FROM encounters GROUP BY 1"), "IP 14 ? ? 0"),
        (
            "SELECT dx_group, COUNT(*) FROM encounters JOIN (SELECT enc_type, COUNT(*) AS n FROM encounters GROUP BY 1) AS t
             USING (enc_type) WHERE dx_group < 10 AND n > 0 GROUP BY 1 ORDER BY 1",
            "1 14; 9 60000",
        ),
    ]);
}

#[test]
fn buckets_that_are_folded_through_a_join_count_each_patient_once_at_most() {
    Network::new(Disclosure::approved(11)).shows(&[(
        "SELECT g, COUNT(*), SUM(length_of_stay) FROM (VALUES (3), (3), (4), (99)) AS v (g)
         LEFT JOIN encounters ON dx_group = g GROUP BY 1 ORDER BY 1",
        "3 160 0; 4 40 40",
    )]);
}

/// Whether each shown row is a row of the whole answer, but for masked cells.
fn is_part_of(mut shown: Rows, mut whole: Rows) -> bool {
    shown.sort_by_key(|row| row.iter().filter(|cell| cell.is_none()).count());
    shown.iter().all(|row| {
        let fits = |wanted: &Vec<Option<String>>| row.iter().zip(wanted).all(|(a, b)| a.is_none() || a == b);
        whole.iter().position(fits).map(|place| whole.remove(place)).is_some()
    })
}

#[test]
fn whatever_suppression_shows_of_a_random_aggregate_is_right() {
    let schema = Schema::parse(SCHEMA, 18).unwrap();
    let count = std::env::var("POLICY_QUERIES").map_or(40, |count| count.parse().unwrap());
    let mut cells_shown = 0;
    for seed in 0..count {
        let plain = Plain::new(&schema, &Data::hostile(&schema, seed / 10, 2)).unwrap();
        let sql =
            query(&mut Choices::random(seed), if seed % 3 == 0 { Class::General } else { Class::Cohort });
        let Ok(whole) = plain.run_with(&sql, &plain.options) else { continue };
        let options = Options { disclosure: Some(Disclosure::approved(2)), ..plain.options.clone() };
        match plain.run_with(&format!("{SUPPRESS} {sql}"), &options) {
            Ok(shown) => {
                cells_shown += shown.rows.iter().flatten().flatten().count();
                assert!(is_part_of(shown.rows, whole.rows), "seed {seed}: {sql}");
            }
            Err(error) => {
                assert!(error.to_string().contains("this query returns rows"), "seed {seed}: {sql}: {error}")
            }
        }
    }
    assert!(cells_shown > 0);
}
