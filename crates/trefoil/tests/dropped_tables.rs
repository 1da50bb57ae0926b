//! `REVERT TABLE` brings back the table that was last dropped under a name.

use std::fs::File;
use std::time::{Duration, SystemTime};

use serde_json::{Value, json};

use crate::support::{Ended, Network};

const REFUSED: &str = "CREATE TABLE t (at TIMESTAMPTZ)";

fn run(network: &Network, sql: &str) -> Ended {
    Ended::of(network.client("query --format csv", "researcher").arg(sql))
}

fn reverted(network: &Network) -> String {
    run(network, "REVERT TABLE t; SELECT SUM(n) AS n FROM t").succeeds()
}

#[test]
fn revert_is_advised_only_after_a_drop_that_stands() {
    let network = Network::loaded(&[]);
    run(&network, "CREATE TABLE t AS SELECT 1 AS n; DROP TABLE t").succeeds();
    run(&network, "CREATE TABLE t AS SELECT person AS n FROM visits; INSERT INTO t VALUES (100)").succeeds();
    let sum = run(&network, "SELECT SUM(n) AS n FROM t").succeeds();
    for rest in [REFUSED, "CREATE TABLE t (n INT); INSERT INTO t VALUES ('x')"] {
        let refused = run(&network, &format!("BEGIN; DROP TABLE t; {rest}; COMMIT"));
        assert!(refused.code == Some(2) && !refused.stderr.contains("REVERT"), "{refused:?}");
    }
    for rest in [REFUSED, "CREATE TABLE t (n INT); INSERT INTO t VALUES ('x')"] {
        run(&network, &format!("DROP TABLE t; {rest}")).fails(2, &["REVERT TABLE"]);
        assert_eq!(reverted(&network), sum);
    }
}

#[test]
fn only_a_table_that_has_had_rows_takes_the_place_of_a_dropped_one() {
    let network = Network::loaded(&[]);
    for (script, sum) in [
        ("CREATE TABLE t AS SELECT 1 AS n; DROP TABLE t; CREATE TABLE t (n INT); DROP TABLE t", "1"),
        ("DROP TABLE t; BEGIN; CREATE TABLE t AS SELECT 2 AS n; DROP TABLE t; COMMIT", "2"),
        ("DROP TABLE t; BEGIN; CREATE TABLE t AS SELECT 3 AS n; DROP TABLE t; ROLLBACK", "2"),
        ("DROP TABLE t; CREATE TEMP TABLE t AS SELECT 4 AS n; DROP TABLE t", "2"),
        ("BEGIN; INSERT INTO t VALUES (3); DROP TABLE t; CREATE TABLE t (n INT); DROP TABLE t; COMMIT", "5"),
        ("DROP TABLE t; CREATE TABLE t AS SELECT 6 AS n; TRUNCATE t; DROP TABLE t", ""),
    ] {
        run(&network, script).succeeds();
        assert_eq!(reverted(&network).lines().nth(1).unwrap().trim_matches('"'), sum, "{script}");
    }
    let refill = "DROP TABLE t; CREATE TABLE t (n INT); INSERT INTO t VALUES (7); TRUNCATE t; REVERT TABLE t";
    run(&network, refill).fails(2, &["taken back"]);
    run(&network, "DROP TABLE t; CREATE TEMP TABLE t (n INT); REVERT TABLE t").fails(2, &["taken back"]);
}

#[test]
fn a_dropped_table_stays_for_two_days_or_while_a_blank_one_has_its_name() {
    let network = Network::loaded(&[]);
    let drop = |name: &str| {
        run(&network, &format!("CREATE TABLE {name} AS SELECT 1 AS n; DROP TABLE {name}")).succeeds()
    };
    let age_all = |hours: u64| {
        for entry in std::fs::read_dir(network.path().join("profiles/researcher.notes")).unwrap() {
            let file = File::open(entry.unwrap().path()).unwrap();
            file.set_modified(SystemTime::now() - Duration::from_hours(hours)).unwrap();
        }
    };
    for name in ["t", "\"../young\"", "old"] {
        drop(name);
    }
    run(&network, "CREATE TABLE t (n INT)").succeeds();
    age_all(47);
    drop("other");
    run(&network, "REVERT TABLE \"../young\"").succeeds();
    age_all(49);
    drop("other");
    run(&network, "REVERT TABLE old").fails(2, &["does not exist"]);
    assert_eq!(reverted(&network), "n\n1\n");
}

#[test]
fn a_dropped_table_whose_snapshot_is_erased_comes_back_for_a_refresh() {
    let network = Network::loaded(&[]);
    network.upload(1, "second", "4,1,2022-01-01,a,1\n").succeeds();
    run(&network, "CREATE TABLE t AS SELECT person FROM visits; DROP TABLE t").succeeds();
    Ended::of(&mut network.client("withdraw --batch second", "hospital-1")).succeeds();
    run(&network, "REVERT TABLE t").succeeds();
    run(&network, "SELECT COUNT(*) FROM t").fails(2, &["snapshot"]);
    assert_eq!(run(&network, "REFRESH TABLE t; SELECT COUNT(*) AS n FROM t").succeeds(), "n\n4\n");
}

/// See journal/bugs/B5784.
#[test]
fn a_table_comes_back_after_a_patient_has_left_its_snapshot() {
    let network = Network::loaded(&[]);
    run(&network, "CREATE TABLE t AS SELECT person FROM visits; DROP TABLE t").succeeds();
    let list = network.write("list.csv", "person\n2\n");
    Ended::of(network.client("withdraw --wait", "hospital-1").arg("--patients").arg(list)).succeeds();
    run(&network, "REVERT TABLE t").succeeds();
    let people = run(
        &network,
        "REPAIR TABLES; SELECT COUNT(*) > 0 AS has_rows, BOOL_OR(person = 2) AS has_left FROM t",
    );
    assert_eq!(people.succeeds().lines().last(), Some("t,f"));
}

#[test]
fn a_table_that_the_last_release_kept_inside_its_successor_comes_back() {
    let network = Network::loaded(&[]);
    let column = json!({"name": "n", "ty": "integer", "is_never_null": false});
    let table = |parts: Value| json!({"snapshot": null, "max_rows": null, "join_rows": null, "columns": [column], "is_declared": true, "parts": parts});
    let mut blank = table(json!([]));
    blank["dropped"] = table(
        json!([{"query": "VALUES (CAST(7 AS integer))", "targets": [[0, "integer"]], "is_list": true}]),
    );
    blank["sources"] = json!({});
    let definition = "\"t\"(\"n\") AS TABLE (SELECT CAST(NULL AS integer) WHERE false\n)";
    run(&network, "CREATE VIEW v AS SELECT 1").succeeds();
    for first in ["ANALYZE", "DROP TABLE t"] {
        network.write(
            "profiles/researcher.notes/views.json",
            &json!([["t", definition, [], {}, blank]]).to_string(),
        );
        run(&network, first).succeeds();
        assert_eq!(reverted(&network), "n\n7\n");
    }
}

/// See journal/bugs/X6541.
#[test]
fn the_notes_do_not_grow_with_the_square_of_repeated_deletions() {
    let network = Network::loaded(&[]);
    let script = "CREATE VIEW people AS SELECT person FROM visits; CREATE TABLE t AS SELECT 0 AS n, person FROM visits";
    run(&network, script).succeeds();
    let codes = Vec::from_iter((1000..2500).map(|code| code.to_string())).join(", ");
    let repeat = format!(
        "DELETE FROM t WHERE n = 1; INSERT INTO t SELECT 1, person FROM people WHERE person NOT IN ({codes});"
    );
    let [earlier, later] = [(); 2].map(|()| {
        run(&network, &repeat.repeat(10)).succeeds();
        std::fs::metadata(network.path().join("profiles/researcher.notes/views.json")).unwrap().len()
    });
    assert!(later < 3 * earlier, "{earlier} bytes have become {later}");
    let undone = run(&network, &format!("{}SELECT SUM(n) FROM t", "REVERT TABLE t; ".repeat(8)));
    assert_eq!(undone.succeeds().lines().last(), Some("4"));
}
