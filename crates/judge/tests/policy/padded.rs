//! A `CHAR(n)` is the same value with any number of spaces at its end, for the policy too.

use super::*;

const DDL: &str = "
    CREATE TABLE people (person CHAR(8) NOT NULL, ward CHAR(4) NOT NULL);
    CREATE TABLE visits (person CHAR(8) NOT NULL, visit CHAR(12) NOT NULL, days SMALLINT NOT NULL CHECK (days BETWEEN 0 AND 9));
    CREATE INDEX ON people (person); CREATE INDEX ON visits (person);";

/// Thirty patients have two visits each, under two spellings of their key. The visits of six last nine days.
fn networks() -> [Network; 2] {
    let data = |_: &Schema| {
        let text = |text: String| Datum::Text(text);
        let person =
            |at: i64| vec![text(format!("p{at}")), text(["a", "b ", "a ", "b"][at as usize % 4].into())];
        let visit = |at: i64| {
            let key = format!("p{}{}", at / 2, " ".repeat(at as usize % 2));
            vec![text(key), text(format!("v{at}")), Datum::Integer(if at < 12 { 9 } else { 1 + at / 36 })]
        };
        let tables = vec![(0..30).map(person).collect(), (0..60).map(visit).collect()];
        Data { tables, padding: 3, chunk_len: 64 }
    };
    [Disclosure::self_service(11), Disclosure::approved(11)].map(|it| Network::of(it, DDL, data))
}

#[test]
fn a_patient_counts_once_however_the_key_is_padded() {
    for network in networks() {
        network.shows(&[("SELECT days, COUNT(*) FROM visits GROUP BY 1 ORDER BY 1", "1 24; 2 24")]);
        network.hides(&["SELECT COUNT(*) FROM visits WHERE days = 9"]);
    }
}

#[test]
fn a_padded_key_is_the_patient() {
    for mut network in networks() {
        network.answers(&[
            "SELECT COUNT(DISTINCT person), COUNT(DISTINCT visit) FROM visits",
            "SELECT AVG(n) FROM (SELECT COUNT(*) AS n FROM visits GROUP BY person) AS t",
            "SELECT COUNT(*) FROM people WHERE person IN (SELECT person FROM visits WHERE days = 2)",
            "SELECT COUNT(*) FROM (SELECT ROW_NUMBER() OVER (PARTITION BY person ORDER BY days) AS n FROM visits) AS t WHERE n = 2",
            "SELECT ward, COUNT(*) FROM people WHERE ward IN ('a', 'b') GROUP BY 1",
            "SELECT SUM(days) FROM visits JOIN people USING (person)",
        ]);
    }
}

#[test]
fn a_padded_key_does_not_leave() {
    let networks = networks();
    for network in &networks {
        network.declines(
            "refused by the disclosure policy",
            &[
                "SELECT person, COUNT(*) FROM visits GROUP BY 1",
                "SELECT MAX(person) FROM visits",
                "SELECT MIN(visit::text) FROM visits",
            ],
        );
    }
    networks[0].declines(
        "the identifier person",
        &[
            "SELECT COUNT(*) FROM visits WHERE person < 'p2'",
            "SELECT COUNT(*) FROM visits WHERE person LIKE 'p1%'",
        ],
    );
}
