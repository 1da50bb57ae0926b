//! `REFRESH TABLE` keeps a table's types, and reads its sources as they are now.

use std::process::Command;

use crate::support::{Ended, Network, eventually};

const ROWS: &str = "id,days\n1,1\n2,2\n3,4\n4,8\n";

fn ddl(columns: &str) -> String {
    format!("CREATE TABLE s ({columns}); COMMENT ON COLUMN s.id IS 'trefoil: patient';")
}

fn usual() -> Network {
    let network = Network::with_schema(&ddl("id BIGINT NOT NULL, days INT NOT NULL"), &["--hospitals", "1"]);
    network.upload_files(1, "first", &[("s", ROWS)]).succeeds();
    network
}

fn alter(network: &Network, columns: &str) {
    Ended::of(network.dev("alter").arg("--schema").arg(network.write("new.sql", &ddl(columns)))).succeeds();
}

fn run(network: &Network, sql: &str) -> Ended {
    Ended::of(network.client("query --format csv", "researcher").arg(sql))
}

/// The one value that a script gives.
fn value(network: &Network, sql: &str) -> String {
    run(network, sql).succeeds().lines().nth(1).unwrap().to_owned()
}

fn remake(name: &str, rows: &str) -> String {
    format!("DROP TABLE IF EXISTS {name}; CREATE TABLE {name} AS SELECT {rows}")
}

#[test]
fn a_refresh_onto_an_older_snapshot_keeps_a_wide_column() {
    let network = usual();
    let kept = Ended::of(&mut network.client("snapshots keep", "researcher")).succeeds();
    alter(&network, "id BIGINT NOT NULL, days BIGINT NOT NULL");
    run(&network, "CREATE TABLE t AS SELECT days FROM s; CREATE TABLE u AS SELECT * FROM t").succeeds();
    let refresh = format!("SET snapshot = {}; REFRESH TABLE t, u", kept.split_whitespace().next().unwrap());
    run(&network, &refresh).succeeds();
    for table in ["t", "u"] {
        assert_eq!(value(&network, &format!("SELECT SUM(days) / COUNT(*) = 3.75 FROM {table}")), "t");
    }
}

#[test]
fn a_refresh_is_not_refused_for_a_change_that_cannot_show() {
    let network = usual();
    alter(&network, "id BIGINT NOT NULL, days INT NOT NULL, dose INT");
    let tables = [
        ("summed", "SELECT days, SUM(id) AS n FROM s GROUP BY 1", "10"),
        ("total", "SELECT SUM(days) AS n FROM s", "15"),
        ("derived", "SELECT * FROM summed", "10"),
        ("tested", "SELECT id AS n FROM s WHERE EXISTS (SELECT * FROM s later WHERE later.id > s.id)", "6"),
        ("thinned", "SELECT id AS n FROM s; DELETE FROM thinned WHERE n = 1", "9"),
    ];
    for (name, query, _) in tables {
        run(&network, &format!("CREATE TABLE {name} AS {query}")).succeeds();
    }
    alter(&network, "id BIGINT NOT NULL, days BIGINT NOT NULL, dose DECIMAL(12, 1), more INT");
    for (name, _, sum) in tables {
        assert_eq!(value(&network, &format!("REFRESH TABLE {name}; SELECT SUM(n) FROM {name}")), sum);
    }
    assert_eq!(value(&network, "SELECT (SUM(n) / 2)::text LIKE '7.5%' FROM (SELECT n FROM total) t"), "t");
}

#[test]
fn a_refresh_reads_the_present_tables_and_views() {
    let network = usual();
    let script = "CREATE TABLE cohort AS SELECT * FROM s; CREATE VIEW v AS SELECT days FROM s;
        CREATE TABLE child WITH (max_rows = 9) AS SELECT days FROM cohort; INSERT INTO child VALUES (100), (200);
        DELETE FROM child WHERE days IN (2, 200); CREATE TABLE grandchild AS SELECT * FROM child;
        CREATE TABLE viewed AS SELECT * FROM v";
    run(&network, script).succeeds();
    let sum =
        |script: &str, table: &str| value(&network, &format!("{script}; SELECT SUM(days) FROM {table}"));
    assert_eq!(sum(&remake("cohort", "*, 1 AS more FROM s WHERE id > 1"), "child"), "113");
    assert_eq!(sum("REFRESH TABLE child KEEP SOURCES", "child"), "113");
    assert_eq!(sum("REFRESH TABLE grandchild", "grandchild"), "113");
    assert_eq!(sum("REFRESH TABLE grandchild, child", "grandchild"), "112");
    assert_eq!(sum("DELETE FROM cohort WHERE id = 4; SET snapshot = 1; REFRESH TABLE child", "child"), "104");
    assert_eq!(sum("DROP TABLE cohort; REFRESH TABLE child", "child"), "104");
    let edit = "DROP VIEW v; CREATE VIEW w AS SELECT days FROM child; CREATE VIEW v AS SELECT * FROM w WHERE days < 9";
    assert_eq!(sum(&format!("{edit}; REFRESH TABLE viewed"), "viewed"), "4");
    assert_eq!(
        sum("INSERT INTO child VALUES (1); REFRESH TABLE viewed; REFRESH TABLE viewed", "viewed"),
        "5"
    );
    let constants = format!("{}; {}", remake("a", "1 AS days"), remake("b", "* FROM a"));
    assert_eq!(sum(&format!("{constants}; {}; REFRESH TABLE b", remake("a", "days FROM s")), "b"), "15");
    network.upload_files(1, "second", &[("s", "id,days\n5,16\n")]).succeeds();
    assert_eq!(sum("ANALYZE", "b"), "15");
}

#[test]
fn a_refresh_reads_a_source_that_a_temporary_table_had_hidden() {
    let network = usual();
    let script = "CREATE TABLE c AS SELECT days FROM s; CREATE VIEW v AS SELECT * FROM c; CREATE TEMP TABLE c AS SELECT 100 AS days;
        CREATE TABLE t AS SELECT * FROM v UNION ALL SELECT * FROM c";
    for (script, sum) in [(script, "115"), ("DELETE FROM c WHERE days = 8", "107")] {
        assert_eq!(value(&network, &format!("{script}; REFRESH TABLE t; SELECT SUM(days) FROM t")), sum);
    }
}

#[test]
fn a_refresh_is_refused_if_the_present_sources_may_not_be_meant() {
    let network = usual();
    let (cohort, edit) = (remake("cohort", "* FROM s"), remake("cohort", "* FROM s WHERE id > 1"));
    let make = remake("t", "* FROM cohort");
    for (script, why) in [
        (format!("{make}; {}", remake("cohort", "days, id FROM s")), "other columns"),
        (
            format!(
                "{make}; DELETE FROM t WHERE id = 9; {}",
                remake("cohort", "id, days / 2.0 AS days FROM s")
            ),
            "other columns",
        ),
        (format!("{}; {}", remake("t", "days FROM cohort"), remake("cohort", "id FROM s")), "days"),
        (
            format!(
                "{make}; {}; INSERT INTO t SELECT * FROM cohort",
                remake("cohort", "* FROM s WHERE id > 9")
            ),
            "before and after",
        ),
        (
            format!(
                "{}; {}; DROP TABLE step; {edit}",
                remake("step", "* FROM cohort"),
                remake("t", "* FROM step")
            ),
            "is gone",
        ),
        (
            format!("CREATE TEMP TABLE x AS SELECT * FROM s; {}; TRUNCATE x", remake("t", "* FROM x")),
            "temporary",
        ),
        (
            format!(
                "DROP TABLE t; CREATE TABLE t (days INT NOT NULL); INSERT INTO t SELECT days FROM cohort; {}",
                remake("cohort", "NULLIF(days, 1) AS days FROM s")
            ),
            "other columns",
        ),
    ] {
        run(&network, &format!("{cohort}; {script}; REFRESH TABLE t")).fails(2, &[why, "KEEP SOURCES"]);
        assert_eq!(
            value(&network, "REFRESH TABLE t KEEP SOURCES; SELECT SUM(days) FROM t"),
            "15",
            "{script}"
        );
    }
    // A lasting table does not stand for a temporary one of its name, nor a table for its own earlier rows.
    run(&network, &format!("CREATE TEMP TABLE cohort AS SELECT * FROM s; {make}")).succeeds();
    assert_eq!(value(&network, &format!("{edit}; REFRESH TABLE t; SELECT SUM(days) FROM t")), "15");
    let swap = format!("{}; {}", remake("next", "days + 1 AS days FROM t"), remake("t", "* FROM next"));
    assert_eq!(value(&network, &format!("{swap}; REFRESH TABLE t; SELECT SUM(days) FROM t")), "19");
}

#[test]
fn a_refresh_after_a_withdrawal_takes_no_other_source_unasked() {
    let network = usual();
    let script = "CREATE TABLE cohort AS SELECT * FROM s; CREATE TABLE t AS SELECT * FROM cohort; CREATE TABLE edited AS SELECT * FROM s;
        CREATE TABLE u AS SELECT * FROM edited; DELETE FROM edited WHERE id = 2;
        CREATE TABLE known (days INT NOT NULL); INSERT INTO known SELECT days FROM s; INSERT INTO known VALUES (20), (30);
        DELETE FROM known WHERE days = 30";
    run(&network, script).succeeds();
    let list = network.write("list.csv", "id\n1\n");
    Ended::of(network.client("withdraw --wait", "hospital-1").arg("--patients").arg(list)).succeeds();
    eventually(|| run(&network, "SELECT COUNT(*) FROM t").code != Some(3));
    let refused = run(&network, "SELECT COUNT(*) FROM t").stderr;
    let mut words = refused.split_whitespace().skip_while(|&word| word != "lives");
    let revision: u64 = words.find_map(|word| word.parse().ok()).unwrap();
    let sum = |script: &str, table: &str| {
        value(&network, &format!("SET snapshot = {revision}; {script}; SELECT SUM(days) FROM {table}"))
    };
    assert_eq!(sum("REFRESH TABLE cohort, t", "t"), "14");
    assert_eq!(sum("REFRESH TABLE known", "known"), "34");
    run(&network, &format!("SET snapshot = {revision}; REFRESH TABLE u"))
        .fails(2, &["edited", "KEEP SOURCES"]);
    assert_eq!(sum("REFRESH TABLE u KEEP SOURCES", "u"), "14");
    assert_eq!(sum("REFRESH TABLE u", "u"), "12");
}

#[test]
fn the_command_line_minds_a_table_s_zone_and_takes_an_earlier_release_s_for_utc() {
    let network = Network::loaded(&[]);
    let (months, in_new_york) = (
        "AS SELECT DATE_TRUNC('month', day) AS m, day::timestamp AS plain FROM visits",
        "SET TIME ZONE 'America/New_York'",
    );
    run(&network, &format!("CREATE TABLE earlier {months}")).succeeds();
    rewrite_without_zones(&network);
    run(&network, &format!("{in_new_york}; CREATE TABLE eastern {months}")).succeeds();
    let first = value(&network, "SELECT MIN(m) FROM earlier");
    assert_eq!(value(&network, &format!("{in_new_york}; SELECT MIN(m) FROM eastern")), first);
    run(&network, "SELECT MIN(m) FROM eastern").fails(2, &["time zone", "SET TIME ZONE"]);
    for change in ["ANALYZE", "DELETE FROM earlier WHERE m < DATE '2000-01-01'", "REFRESH TABLE earlier"] {
        run(&network, &format!("{change}; {in_new_york}; SELECT MIN(m) FROM earlier"))
            .fails(2, &["time zone UTC"]);
        run(&network, &format!("{in_new_york}; SELECT MIN(plain) FROM earlier")).succeeds();
    }
}

#[test]
fn a_refresh_does_not_feed_a_table_its_own_rows() {
    let network = usual();
    let script = "CREATE TABLE cohort AS SELECT * FROM s; CREATE TABLE excluded AS SELECT id FROM cohort WHERE days > 3;
        DELETE FROM cohort WHERE id IN (SELECT id FROM excluded);
        CREATE TABLE a AS SELECT days FROM s; CREATE TABLE b AS SELECT * FROM a; INSERT INTO a SELECT * FROM b;
        CREATE VIEW v AS SELECT days FROM s; CREATE TABLE t AS SELECT days + 1 AS days FROM v;
        DROP VIEW v; CREATE VIEW v AS SELECT days FROM t";
    run(&network, script).succeeds();
    for (names, table, sum) in [("cohort, excluded", "cohort", "3"), ("a, b", "a", "30"), ("t", "t", "19")] {
        for _ in 0..2 {
            run(&network, &format!("REFRESH TABLE {names}")).fails(2, &["in turn", "KEEP SOURCES"]);
            let kept = format!("REFRESH TABLE {names} KEEP SOURCES; SELECT SUM(days) FROM {table}");
            assert_eq!(value(&network, &kept), sum);
        }
    }
    assert_eq!(value(&network, "REFRESH TABLE cohort; SELECT SUM(days) FROM cohort"), "3");
}

#[test]
fn a_refresh_takes_no_common_table_expression_for_a_source() {
    let network = usual();
    run(&network, "CREATE TABLE t AS WITH x AS (SELECT days FROM s\n) (SELECT * FROM x\n)").succeeds();
    let sum =
        value(&network, "CREATE TABLE x AS SELECT 100 AS days; REFRESH TABLE t; SELECT SUM(days) FROM t");
    assert_eq!(sum, "15", "the table has taken the place of the query's own");
}

#[test]
fn a_refresh_from_a_changed_source_can_be_taken_back() {
    let network = usual();
    let script = "CREATE TABLE stage (n INT); INSERT INTO stage VALUES (7), (8); CREATE TABLE codes AS SELECT * FROM stage;
        TRUNCATE stage";
    run(&network, script).succeeds();
    let follow = |table: &str, steps: &[(&str, &str)]| {
        for (script, sum) in steps {
            let sql = format!("{script}; SELECT COALESCE(SUM(n), 0) FROM {table}");
            assert_eq!(value(&network, &sql), *sum, "{script}");
        }
    };
    let back = "REVERT TABLE codes";
    follow(
        "codes",
        &[
            ("REFRESH TABLE codes", "0"),
            ("INSERT INTO codes VALUES (100)", "100"),
            (
                "INSERT INTO stage SELECT days FROM s WHERE id < 3; REFRESH TABLE codes; REFRESH TABLE codes",
                "103",
            ),
            (back, "100"),
            (back, "0"),
            (back, "15"),
        ],
    );
    run(&network, back).fails(2, &["taken back"]);
    run(&network, "CREATE TABLE t AS SELECT * FROM stage; DELETE FROM t WHERE n = 1; TRUNCATE stage")
        .succeeds();
    network.upload_files(1, "second", &[("s", "id,days\n0,16\n")]).succeeds();
    follow("t", &[("REFRESH TABLE t", "0"), ("REVERT TABLE t", "18"), ("REVERT TABLE t", "19")]);
}

#[test]
fn no_source_comes_back_that_a_change_of_the_schema_has_given_another_meaning() {
    let network = usual();
    for (table, column) in [("halves", "days / 2"), ("ids", "id")] {
        let (source, edit) = (remake("x", &format!("{column} AS n FROM s")), remake("x", "0 AS n FROM s"));
        let script = format!("{source}; {}; {edit}; REFRESH TABLE {table}", remake(table, "* FROM x"));
        run(&network, &script).succeeds();
    }
    alter(&network, "id BIGINT NOT NULL, days DECIMAL(12, 1) NOT NULL");
    run(&network, "REFRESH TABLE halves, ids; REVERT TABLE halves").fails(2, &["taken back"]);
    assert_eq!(value(&network, "REVERT TABLE ids; SELECT SUM(n) FROM ids"), "10");
}

/// Leaves the notes as release 0.3.0 writes them.
fn rewrite_without_zones(network: &Network) {
    let forget = r#"sed -i -E 's/"(is_zoned|zone|is_blank|marks_temporary_sources)":/"unread":/; s/"timestamptz"/"timestamp"/' profiles/researcher.notes/views*.json"#;
    Ended::of(Command::new("sh").args(["-c", forget]).current_dir(network.path())).succeeds();
}

/// See journal/bugs/W4166.
#[test]
#[should_panic(expected = "New York's midnight is read as that of UTC")]
fn known_issue_an_earlier_release_s_table_of_another_zone_is_read_as_utc() {
    let network = Network::loaded(&[]);
    let months = "CREATE TABLE t AS SELECT DATE_TRUNC('month', day) AS m FROM visits";
    run(&network, &format!("SET TIME ZONE 'America/New_York'; {months}")).succeeds();
    rewrite_without_zones(&network);
    let read = run(&network, "SELECT MIN(m) FROM t");
    assert!(!read.stdout.contains("00:00:00"), "New York's midnight is read as that of UTC");
}

#[test]
fn an_earlier_release_s_table_takes_no_changed_source() {
    let network = usual();
    run(&network, "CREATE TEMP TABLE x AS SELECT days FROM s; CREATE TABLE t AS SELECT * FROM x").succeeds();
    let unmark = r"sed -i 's|/\* TEMPORARY \*/\\n||g' profiles/researcher.notes/views*.json";
    Ended::of(Command::new("sh").args(["-c", unmark]).current_dir(network.path())).succeeds();
    rewrite_without_zones(&network);
    run(&network, "REFRESH TABLE t; CREATE TABLE x AS SELECT 100 AS days").succeeds();
    for _ in 0..2 {
        run(&network, "REFRESH TABLE t").fails(2, &["earlier release", "KEEP SOURCES"]);
        assert_eq!(value(&network, "REFRESH TABLE t KEEP SOURCES; SELECT SUM(days) FROM t"), "15");
    }
}

/// See journal/bugs/L4168.
#[test]
#[should_panic(expected = "the dropped table is gone")]
fn known_issue_a_blank_table_that_an_earlier_release_has_noted_replaces_a_dropped_one() {
    let network = usual();
    run(&network, "CREATE TABLE t AS SELECT days FROM s; DROP TABLE t; CREATE TABLE t (days INT)").succeeds();
    rewrite_without_zones(&network);
    let count = value(&network, "DROP TABLE t; REVERT TABLE t; SELECT COUNT(*) FROM t");
    assert_eq!(count, "4", "the dropped table is gone");
}

/// See journal/bugs/B4169.
#[test]
#[should_panic(expected = "has the times of the time zone UTC")]
fn known_issue_a_table_with_the_name_of_its_zoned_column_is_not_counted_in_another_zone() {
    let network = Network::loaded(&[]);
    run(&network, "CREATE TABLE m AS SELECT DATE_TRUNC('month', day) AS m FROM visits").succeeds();
    run(&network, "SET TIME ZONE 'America/New_York'; SELECT COUNT(*) FROM m").succeeds();
}
