//! Saved tables, from the command line.

use crate::support::{Ended, Network};

fn run(network: &Network, sql: &str) -> Ended {
    Ended::of(network.client("query --format csv", "researcher").arg(sql))
}

#[test]
fn a_script_makes_fills_and_drops_tables() {
    let network = Network::loaded(&[]);
    let script = "
        CREATE TEMP VIEW paid AS SELECT * FROM visits WHERE cost > 1;
        CREATE TEMP TABLE firsts AS SELECT person, MIN(day) AS day FROM paid GROUP BY 1;
        CREATE TABLE cohort (id BIGINT NOT NULL, since DATE, score NUMERIC(4, 1));
        INSERT INTO cohort SELECT * FROM firsts;
        INSERT INTO public.cohort (score, id) SELECT cost, person FROM visits WHERE person = 3;
        INSERT INTO cohort VALUES (7, '2020-02-02', 1);
        INSERT INTO cohort VALUES (8, NULL, 2);
        INSERT INTO cohort (SELECT id + 10, since + 1 FROM cohort WHERE id = 1);
        TRUNCATE firsts; ANALYZE cohort;
        SELECT COUNT(*) AS n FROM firsts;
        DROP TABLE firsts; DROP VIEW paid;
        SELECT * FROM cohort ORDER BY id";
    let rows = "id,since,score\n1,2021-03-01,\n3,,0.3\n7,2020-02-02,1.0\n8,,2.0\n11,2021-03-02,\n";
    let explained = Ended::of(network.client("explain", "researcher").arg(script)).succeeds();
    assert!(explained.contains("Each party sends"));
    assert_eq!(run(&network, script).succeeds(), format!("n\n0\n{rows}"));
    assert_eq!(run(&network, "SELECT * FROM cohort ORDER BY id").succeeds(), rows);

    run(&network, "CREATE VIEW late AS SELECT * FROM cohort; CREATE TABLE IF NOT EXISTS cohort (a INT)")
        .succeeds();
    for (sql, why) in [
        ("CREATE TABLE cohort AS SELECT 1", "already exists"),
        ("CREATE OR REPLACE VIEW cohort AS SELECT 1", "already exists"),
        ("CREATE TABLE visits AS SELECT 1", "already exists"),
        ("CREATE TABLE t AS SELECT wards FROM visits", "here"),
        ("CREATE TABLE t AS SELECT day, day FROM visits", "more than once"),
        ("INSERT INTO cohort SELECT cost FROM visits", "NOT NULL"),
        ("INSERT INTO cohort (id) VALUES (1, 2)", "2 values for 1 columns"),
        ("INSERT INTO visits SELECT * FROM visits", "read-only"),
        ("DROP TABLE visits", "read-only"),
        ("DROP TABLE cohort", "depends"),
        ("DROP VIEW cohort", "DROP TABLE"),
        ("DROP TABLE late", "is a view"),
        ("SELECT * FROM firsts", "no table firsts"),
    ] {
        run(&network, sql).fails(2, &[why]);
    }
    run(&network, "DROP VIEW late; DROP TABLE IF EXISTS none, cohort; SELECT * FROM cohort")
        .fails(2, &["no table cohort"]);
}

#[test]
fn a_table_keeps_its_rows_and_no_query_mixes_two_snapshots() {
    let network = Network::loaded(&[]);
    run(&network, "CREATE TABLE old AS SELECT * FROM visits; CREATE TABLE wards AS VALUES ('a')").succeeds();
    network.upload(1, "second", "4,1,2022-01-01,a,1\n").succeeds();
    let count = |from: &str| run(&network, &format!("SELECT COUNT(*) AS old FROM {from}"));
    assert_eq!(count("old").succeeds(), "old\n4\n");
    assert_eq!(count("visits").succeeds(), "old\n5\n");
    assert_eq!(
        count("(WITH old AS (SELECT * FROM visits) SELECT * FROM old) o JOIN wards ON ward = column1")
            .succeeds(),
        "old\n2\n"
    );

    let both = "SELECT COUNT(*) AS n FROM visits WHERE ward IN (SELECT ward FROM old)";
    run(&network, both).fails(2, &["is of snapshot 2", "SET snapshot = 2"]);
    assert_eq!(run(&network, &format!("SET snapshot = 2; {both}")).succeeds(), "n\n3\n");
    run(&network, "INSERT INTO old SELECT * FROM visits").fails(2, &["of snapshot 2", "of snapshot 3"]);
    run(&network, "CREATE TABLE new AS SELECT * FROM visits; SELECT * FROM new, old")
        .fails(2, &["of snapshot 3"]);

    // A researcher keeps two snapshots at most, and a dropped table's makes room.
    network.upload(1, "third", "5,1,2022-01-01,a,1\n").succeeds();
    let third = "CREATE TABLE newest AS SELECT * FROM visits";
    run(&network, third).fails(2, &["cannot be kept"]);
    run(&network, &format!("DROP TABLE new; {third}")).succeeds();
    assert_eq!([count("old").succeeds(), count("newest").succeeds()], ["old\n4\n", "old\n6\n"]);
}

#[test]
fn every_query_sees_the_same_choice_among_ties() {
    let network = Network::loaded(&[]);
    network.upload(1, "ties", "9,1,2022-01-01,a,7\n9,1,2022-01-01,icu,3\n9,1,2022-01-01,a,5\n").succeeds();
    let first =
        "SELECT DISTINCT ON (person) person, ward, cost FROM visits WHERE person = 9 ORDER BY person, day";
    run(&network, &format!("CREATE TABLE first AS {first}")).succeeds();
    let value = |sql: &str| run(&network, sql).succeeds().lines().nth(1).unwrap().to_owned();
    let twice = |column| value(&format!("SELECT {column} FROM first INTERSECT SELECT {column} FROM first"));
    assert_eq!(value("SELECT ward, cost FROM first"), format!("{},{}", twice("ward"), twice("cost")));
}
