//! Suppression hides just what is small, at any size and however patients are numbered.

use trefoil_judge::{Choices, Class, query};

use super::generated::seeds_of_part;
use super::*;

/// Each of 30,000 patients has two encounters of group 9. Besides, 14 patients
/// who lie far apart have one of group 1; ten have 20 each of group 2; and one has 9,000 of group 3.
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

#[test_matrix([0, 1, 2, 3], 4)]
fn a_patient_with_many_rows_counts_once(part: usize, parts: usize) {
    let schema = Schema::parse(SCHEMA, 18).unwrap();
    let plain = Plain::new(&schema, &many_rows(&schema)).unwrap();
    let network =
        Network { plain, postgres: Postgres::start().unwrap(), disclosure: Disclosure::approved(11) };
    let each = "COUNT(*) FILTER (WHERE dx_group = 1), COUNT(*) FILTER (WHERE dx_group = 2),
                COUNT(*) FILTER (WHERE dx_group = 3), COUNT(*) FILTER (WHERE dx_group = 4)";
    let queries = [
        ("SELECT dx_group, COUNT(*) FROM encounters WHERE dx_group < 10 GROUP BY 1 ORDER BY 1", "1 14; 9 60000"),
        (&format!("SELECT {each} FROM encounters"), "14 ? ? 0"),
        (&format!("SELECT enc_type, {each} FROM encounters GROUP BY 1"), "IP 14 ? ? 0"),
        (
            "SELECT dx_group, COUNT(*) FROM encounters JOIN (SELECT enc_type, COUNT(*) AS n FROM encounters GROUP BY 1) AS t
             USING (enc_type) WHERE dx_group < 10 AND n > 0 GROUP BY 1 ORDER BY 1",
            "1 14; 9 60000",
        ),
    ];
    network.shows(&Vec::from_iter(queries.into_iter().skip(part).step_by(parts)));
}

#[test]
fn a_patient_whom_a_join_repeats_counts_once() {
    Network::new(Disclosure::approved(11)).shows(&[(
        "SELECT g, COUNT(*), SUM(length_of_stay) FROM (VALUES (3), (3), (4), (99)) AS v (g)
         LEFT JOIN encounters ON dx_group = g GROUP BY 1 ORDER BY 1",
        "3 160 0; 4 40 40; 99 ? ?",
    )]);
}

#[test]
fn suppression_leaves_out_just_the_rows_with_a_small_cell() {
    for mut network in both_researchers() {
        // Self-service may not read that column.
        let by_zip = (network.disclosure == Disclosure::approved(11)).then_some((
            "SELECT sex, COUNT(*) FILTER (WHERE zip3 = 230) FROM patients GROUP BY 1",
            "zip3 = 230",
        ));
        let queries = [
            ("SELECT birth_year, COUNT(*) FROM patients GROUP BY 1", "true"),
            ("SELECT dx_group, COUNT(*) FROM encounters GROUP BY 1", "true"),
            ("SELECT dx_group, SUM(length_of_stay) FROM encounters GROUP BY 1", "length_of_stay IS NOT NULL"),
            (
                "SELECT sex, COUNT(*) FILTER (WHERE birth_year = 1951) FROM patients GROUP BY 1",
                "birth_year = 1951",
            ),
        ];
        for (query, behind) in queries.into_iter().chain(by_zip) {
            let having = format!("HAVING COUNT(DISTINCT patient_id) FILTER (WHERE {behind}) >= 11");
            let mut shown = network.ask(&format!("{SUPPRESS} {query}")).unwrap();
            // A row whose cell is masked still shows its key, so its group must be large.
            let large = format!("{query} HAVING COUNT(DISTINCT patient_id) >= 11");
            assert!(
                is_part_of(shown.clone(), network.postgres.run(&large).unwrap().unwrap().rows),
                "{query}: {shown:?}"
            );
            shown.retain(|row| row[1].is_some());
            let wanted = network.postgres.run(&format!("{query} {having}")).unwrap().unwrap();
            assert_eq!(wanted.difference(&shown, false), None, "{query}");
        }
    }
}

const VISITS: &str =
    "CREATE TABLE visits (patient_id INTEGER NOT NULL, site SMALLINT NOT NULL CHECK (site BETWEEN 1 AND 8),
                                          days SMALLINT NOT NULL CHECK (days BETWEEN 0 AND 9));
                      CREATE INDEX ON visits (patient_id);";
/// The patients of each site. Each has ten visits, which makes over two million.
const SITES: [u32; 8] = [110_000, 3000, 10, 11, 100_000, 500, 12, 1];

/// Compares suppression with PostgreSQL's counts, where a site's patients have the identifiers that `identifier` makes of
/// the site's number and their own in the network.
fn hides_just_the_small_sites(identifier: fn(u32, u32) -> u32) {
    let schema = Schema::parse(VISITS, 1).unwrap();
    let sites = (1..).zip(SITES).flat_map(|(site, patients)| (0..patients).map(move |_| site));
    let patients = sites.zip(0..).map(|(site, number)| (identifier(site, number) as i32, site));
    let visits = patients.flat_map(|(id, site)| (0..10).map(move |days| [id.into(), site.into(), days]));
    let (mut rows, mut csv) = (Vec::new(), String::from("patient_id,site,days\n"));
    for visit @ [id, site, days] in visits {
        rows.push(visit.map(Datum::Integer).to_vec());
        csv += &format!("{id},{site},{days}\n");
    }
    let (file, mut postgres) = (tempfile::NamedTempFile::new().unwrap(), Postgres::start().unwrap());
    std::fs::write(&file, csv).unwrap();
    postgres.load(&VISITS.replace("CREATE INDEX", "-- ")).unwrap();
    postgres.copy("visits", file.path()).unwrap();
    let plain = Plain::new(&schema, &Data { tables: vec![rows], padding: 0, chunk_len: 1 << 18 }).unwrap();

    let query = "SELECT site, COUNT(*), SUM(days) FROM visits GROUP BY 1";
    let wanted = postgres.run(&format!("{query} HAVING COUNT(DISTINCT patient_id) >= 11")).unwrap().unwrap();
    assert_eq!(wanted.rows.len(), 6);
    for disclosure in [Disclosure::self_service(11), Disclosure::approved(11)] {
        let options = Options { disclosure: Some(disclosure), ..Options::default() };
        let shown = plain.run_with(&format!("{SUPPRESS} {query}"), &options).unwrap().rows;
        assert_eq!(wanted.difference(&shown, false), None);
    }
}

#[test]
fn millions_of_rows_with_serial_identifiers() {
    hides_just_the_small_sites(|_, number| number);
}

/// Within a site they are equal in their low bits.
#[test]
fn millions_of_rows_with_clustered_identifiers() {
    hides_just_the_small_sites(|site, number| site << 28 | number << 10);
}

/// An odd factor and a shift lose no bit, so no two patients get one identifier.
#[test]
fn millions_of_rows_with_random_identifiers() {
    hides_just_the_small_sites(|_, number| {
        let mixed = number.wrapping_mul(0x9E37_79B1);
        (mixed ^ mixed >> 15).wrapping_mul(0x85EB_CA6B)
    });
}

/// Whether each shown row is a row of the whole answer, but for masked cells.
pub(super) fn is_part_of(mut shown: Rows, mut whole: Rows) -> bool {
    shown.sort_by_key(|row| row.iter().filter(|cell| cell.is_none()).count());
    shown.iter().all(|row| {
        let fits = |wanted: &Vec<Option<String>>| row.iter().zip(wanted).all(|(a, b)| a.is_none() || a == b);
        whole.iter().position(fits).map(|place| whole.remove(place)).is_some()
    })
}

#[test_matrix([0, 1, 2, 3], 4)]
fn whatever_suppression_shows_of_a_random_aggregate_is_right(part: usize, parts: usize) {
    let schema = Schema::parse(SCHEMA, 18).unwrap();
    let mut cells_shown = 0;
    for seed in seeds_of_part(40, part, parts) {
        let plain = Plain::new(&schema, &Data::hostile(&schema, seed / 10, 2)).unwrap();
        let sql =
            query(&mut Choices::random(seed), if seed % 3 == 0 { Class::General } else { Class::Cohort });
        let options = Options { disclosure: Some(Disclosure::approved(2)), ..plain.options.clone() };
        let shown = plain.run_with(&format!("{SUPPRESS} {sql}"), &options);
        let Ok(whole) = plain.run_with(&sql, &plain.options) else {
            assert!(shown.is_err(), "seed {seed} fails only on an open network: {sql}");
            continue;
        };
        match shown {
            Ok(shown) => {
                cells_shown += shown.rows.iter().flatten().flatten().count();
                assert!(is_part_of(shown.rows, whole.rows), "seed {seed}: {sql}");
            }
            Err(error) => {
                let reasons = ["this query returns rows", "would take large rows"];
                assert!(
                    reasons.iter().any(|why| error.to_string().contains(why)),
                    "seed {seed}: {sql}: {error}"
                )
            }
        }
    }
    assert!(cells_shown > 0);
}
