//! Patients that are counted only for the groups on a page give the answer that counting them in all groups gives.

use super::*;

const QUERIES: &[&str] = &[
    "SELECT dx_group, COUNT(*) AS n FROM encounters GROUP BY 1 ORDER BY n DESC, 1 LIMIT 4",
    "SELECT dx_group, COUNT(*) AS n FROM encounters WHERE enc_type <> 'ED' GROUP BY 1 ORDER BY n LIMIT 30",
    "SELECT dx_group, COUNT(DISTINCT patient_id) + 1, SUM(length_of_stay) FILTER (WHERE enc_type = 'IP') FROM encounters
     GROUP BY 1 HAVING COUNT(*) > 1 ORDER BY COUNT(*) DESC, 1 DESC LIMIT 3 OFFSET 2",
    "SELECT zip3, COUNT(*), COUNT(death_date) FROM patients GROUP BY 1 ORDER BY 2 DESC LIMIT 5",
    "SELECT birth_year, sex, COUNT(*) FROM patients WHERE patient_id IN (SELECT patient_id FROM medications) GROUP BY 1, 2 ORDER BY 3 DESC, 2, 1 LIMIT 6",
];

#[test]
fn a_page_is_the_same_whenever_its_patients_are_counted() {
    let schema = Schema::parse(SCHEMA, 18).unwrap();
    let mut shown = 0;
    for seed in 0..3 {
        let plain = Plain::new(&schema, &Data::hostile(&schema, seed, 3)).unwrap();
        for (sql, min_cell) in QUERIES.iter().flat_map(|sql| [(sql, 2), (sql, 5)]) {
            let [early, late] = [false, true].map(|prefers_projections| {
                let options = Options {
                    disclosure: Some(Disclosure::approved(min_cell)),
                    prefers_projections,
                    ..Options::default()
                };
                let run = plain.run_with(&format!("{SUPPRESS} {sql}"), &options);
                run.map(|run| run.rows).map_err(|error| error.to_string())
            });
            assert_eq!(early, late, "{sql}");
            shown += late.map_or(0, |rows| rows.len());
        }
    }
    assert!(shown > 40, "{shown}");
}
