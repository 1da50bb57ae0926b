//! `REFRESH TABLE` keeps a table's types, and reads its sources as they are now.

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
fn the_command_line_minds_a_table_s_zone() {
    let network = Network::loaded(&[]);
    let (months, in_new_york) = (
        "AS SELECT DATE_TRUNC('month', day) AS m, day::timestamp AS plain FROM visits",
        "SET TIME ZONE 'America/New_York'",
    );
    run(&network, &format!("CREATE TABLE earlier {months}")).succeeds();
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

/// See journal/bugs/B4169.
#[test]
fn a_word_that_only_has_the_name_of_a_zoned_column_does_not_read_it() {
    let (network, in_new_york) = (Network::loaded(&[]), "SET TIME ZONE 'America/New_York'");
    let months = "AS SELECT DATE_TRUNC('month', day) AS m FROM visits";
    run(&network, &format!("CREATE TABLE m {months}")).succeeds();
    assert_eq!(
        value(&network, &format!("{in_new_york}; CREATE TABLE east {months}; SELECT COUNT(*) AS m FROM m")),
        "4"
    );
    run(&network, &format!("{in_new_york}; SELECT MIN(m) FROM east")).succeeds();
    run(&network, &format!("{in_new_york}; SELECT MIN(m) FROM m")).fails(2, &["time zone UTC"]);
}

/// See journal/bugs/B4169.
#[test]
fn nor_does_another_table_s_column_of_that_name() {
    let network = Network::loaded(&[]);
    let script = "CREATE TABLE months AS SELECT person, DATE_TRUNC('month', day) AS day FROM visits;
                  CREATE VIEW whole AS SELECT * FROM months; CREATE VIEW people AS SELECT person FROM months";
    run(&network, script).succeeds();
    let in_new_york = |sql: &str| run(&network, &format!("SET TIME ZONE 'America/New_York'; {sql}"));
    for sql in [
        "SELECT (SELECT COUNT(*) FROM months), (SELECT COUNT(visits.day) FROM visits)",
        "SELECT MIN(day) FROM (SELECT * FROM visits) AS v JOIN people USING (person)",
    ] {
        in_new_york(sql).succeeds();
    }
    for sql in [
        "SELECT MIN(day) FROM whole",
        "SELECT MIN(b) FROM months AS m (a, b)",
        "SELECT COUNT(*) FROM visits NATURAL JOIN months",
        "SELECT COUNT(*) FROM visits JOIN months USING (day)",
        "SELECT COUNT(*) FROM visits WHERE EXISTS (SELECT 1 FROM months WHERE EXTRACT(HOUR FROM day) = 19)",
        "SELECT COUNT(*) OVER w FROM months WINDOW w AS (PARTITION BY day)",
        "SELECT COUNT(*) FILTER (WHERE day > DATE '2020-01-01') FROM months",
        "SELECT * FROM months",
    ] {
        in_new_york(sql).fails(2, &["time zone UTC"]);
    }
}

/// See journal/bugs/W5151.
#[test]
fn a_refresh_repeats_a_deletion_that_its_earlier_sources_or_its_day_decided() {
    let network = usual();
    let script = "CREATE VIEW v AS SELECT id, 1 AS wave FROM s;
        CREATE TABLE none AS SELECT * FROM v; DELETE FROM none WHERE wave = 2;
        CREATE TABLE every AS SELECT * FROM v; DELETE FROM every WHERE wave = 1;
        CREATE OR REPLACE VIEW v AS SELECT id, CASE WHEN id > 1 THEN 2 ELSE 1 END AS wave FROM s;
        REFRESH TABLE none, every; SELECT (SELECT SUM(id) FROM none), (SELECT SUM(id) FROM every)";
    assert_eq!(value(&network, script), "1,9");
    // These two zones never share a date.
    let first = value(&network, "SET TIME ZONE 'Pacific/Pago_Pago'; SELECT CURRENT_DATE");
    let script = format!(
        "SET TIME ZONE 'Pacific/Pago_Pago'; CREATE TABLE t AS SELECT id, CURRENT_DATE AS made FROM s;
         DELETE FROM t WHERE made > DATE '{first}'; CREATE TABLE u AS SELECT * FROM t;
         SET TIME ZONE 'Pacific/Kiritimati'; REFRESH TABLE u; SELECT COUNT(*) FROM u"
    );
    assert_eq!(value(&network, &script), "0");
}

#[test]
fn a_script_that_deletes_what_it_inserted_last_time_leaves_the_notes_no_longer() {
    let network = usual();
    run(&network, "CREATE TABLE t (list INT, n INT); INSERT INTO t SELECT 0, 100").succeeds();
    let night = "CREATE TEMP TABLE step AS SELECT 5 AS n; DELETE FROM t WHERE list = 1; INSERT INTO t SELECT 1, n FROM step;
        DELETE FROM t WHERE list = 2; INSERT INTO t VALUES (2, 1), (2, 2); SELECT SUM(n) FROM t";
    let bytes = [(); 3].map(|()| {
        assert_eq!(value(&network, night), "108");
        network.path().join("profiles/researcher.notes/views.json").metadata().unwrap().len()
    });
    assert_eq!(bytes, [bytes[0]; 3]);
}

/// See journal/bugs/W5152.
#[test]
fn a_chain_is_refreshed_in_the_order_in_which_it_now_reads() {
    let network = usual();
    let script = "CREATE VIEW v AS SELECT id FROM s; CREATE TABLE analytic AS SELECT id FROM v;
        CREATE TABLE codes AS SELECT 1 AS id; CREATE TABLE exposed AS SELECT id FROM s JOIN codes USING (id);
        DROP VIEW v; CREATE VIEW v AS SELECT id FROM exposed; INSERT INTO codes VALUES (2);
        REFRESH TABLE analytic, exposed; SELECT SUM(id) FROM analytic";
    assert_eq!(value(&network, script), "3");
}

/// See journal/bugs/W5153.
#[test]
fn a_refresh_reads_no_view_that_is_refused() {
    let network = usual();
    let script = "CREATE TABLE a AS SELECT id, days::bigint FROM s; CREATE TABLE b AS SELECT * FROM a;
        CREATE VIEW v AS SELECT * FROM a UNION ALL SELECT * FROM b; CREATE TABLE t AS SELECT id, days FROM v;
        CREATE OR REPLACE TABLE b AS SELECT days, id FROM a; REFRESH TABLE t";
    run(&network, script).fails(2, &["takes all columns of b", "KEEP SOURCES"]);
    assert_eq!(value(&network, "REFRESH TABLE t KEEP SOURCES; SELECT SUM(id) FROM t"), "20");
}

/// See journal/bugs/W5160.
#[test]
fn a_table_that_was_made_under_an_extract_reads_no_other_patient() {
    let network = Network::loaded(&[]);
    let script = "CREATE TABLE pilot AS SELECT 1 AS person; CREATE VIEW v AS SELECT person FROM pilot;
        CREATE EXTRACT e WITH (max_rows = 9) AS SELECT 3; SET extract = 'e'; CREATE TABLE t AS SELECT person FROM v;
        RESET extract; CREATE OR REPLACE VIEW v AS SELECT person FROM visits; REFRESH TABLE t;
        SELECT SUM(person) FROM t";
    assert_eq!(value(&network, script), "3");
}

/// See journal/bugs/B5154.
#[test]
fn a_table_keeps_no_table_that_it_only_mentions() {
    let network = usual();
    let both = "CREATE OR REPLACE TABLE cohort AS WITH cohort AS (SELECT id FROM s) SELECT id, 0 AS outcome FROM cohort;
        CREATE OR REPLACE TABLE outcome AS SELECT id, 1 AS outcome FROM s JOIN cohort USING (id);";
    let edit = "DELETE FROM cohort WHERE id = 4; REFRESH TABLE outcome; SELECT SUM(id) FROM outcome";
    assert_eq!(value(&network, &(both.repeat(12) + edit)), "6");
}

/// See journal/bugs/B5155.
#[test]
fn the_snapshots_that_a_statement_leaves_do_not_count_against_the_limit() {
    let network = usual();
    let night = |id: u32| {
        network.upload_files(1, &format!("n{id}"), &[("s", &format!("id,days\n{id},0\n"))]).succeeds()
    };
    for (table, id) in [("a", 5), ("b", 6)] {
        run(&network, &format!("CREATE TABLE {table} AS SELECT id FROM s")).succeeds();
        night(id);
    }
    assert_eq!(value(&network, "REFRESH TABLE a, b; SELECT COUNT(*) FROM a JOIN b USING (id)"), "6");
    night(7);
    run(&network, "REFRESH TABLE a").succeeds();
    night(8);
    assert_eq!(value(&network, "CREATE OR REPLACE TABLE a AS SELECT id FROM s; SELECT COUNT(*) FROM a"), "8");
    night(9);
    run(&network, "CREATE TABLE c AS SELECT id FROM s").fails(2, &["cannot be kept"]);
}

/// See journal/bugs/B5157.
#[test]
fn a_repair_reaches_a_table_that_a_temporary_one_hides() {
    let network = usual();
    run(&network, "CREATE TABLE t AS SELECT days FROM s").succeeds();
    let list = network.write("list.csv", "id\n1\n");
    Ended::of(network.client("withdraw --wait", "hospital-1").arg("--patients").arg(list)).succeeds();
    let script = "CREATE TEMP TABLE t AS SELECT 100 AS days; REPAIR TABLES;
        SELECT SUM(days) FROM (SELECT * FROM t UNION ALL SELECT * FROM public.t) both_tables";
    assert_eq!(value(&network, script), "114");
}

#[test]
fn a_replacement_that_cannot_be_read_is_taken_back() {
    let network = usual();
    run(&network, "CREATE TABLE t AS SELECT days FROM s; INSERT INTO t VALUES (100)").succeeds();
    for (rows, why) in [
        ("WITH (max_rows = 9) AS SELECT days FROM s, generate_series(1, 300)", "more than 1024 rows"),
        ("AS SELECT 1 / (days - 1) AS days FROM s", "division by zero"),
    ] {
        run(&network, &format!("CREATE OR REPLACE TABLE t {rows}")).succeeds();
        run(&network, "SELECT SUM(days) FROM t").fails(2, &[why]);
    }
    assert_eq!(value(&network, "REVERT TABLE t; REVERT TABLE t; SELECT SUM(days) FROM t"), "115");
    assert_eq!(value(&network, "REVERT TABLE t; SELECT SUM(days) FROM t"), "15");
}

/// See journal/bugs/B5156.
#[test]
fn an_extract_is_not_replaced_under_itself() {
    let network = Network::loaded(&[]);
    let create =
        |rows| format!("CREATE OR REPLACE EXTRACT e WITH (max_rows = {rows}) AS SELECT person FROM visits");
    run(&network, &format!("{}; SET extract = 'e'; {}", create(1), create(9))).fails(2, &["RESET extract"]);
    assert_eq!(
        value(&network, &format!("{}; SET extract = 'e'; SELECT COUNT(*) FROM visits", create(9))),
        "4"
    );
}

/// See journal/bugs/B5158.
#[test]
fn the_last_of_a_long_chain_of_stored_tables_is_stored_again() {
    let network = usual();
    let source = |step| if step == 0 { "s".to_owned() } else { format!("t{}", step - 1) };
    let chain = (0..17).map(|step| {
        format!("CREATE TABLE t{step} WITH (max_rows = 9) AS SELECT id + 1 AS id FROM {};", source(step))
    });
    run(&network, &String::from_iter(chain)).succeeds();
    network.upload_files(1, "second", &[("s", "id,days\n5,16\n")]).succeeds();
    assert_eq!(value(&network, "REFRESH TABLE t16; SELECT SUM(id) FROM t16"), "100");
}

/// See journal/bugs/X5004.
#[test]
fn a_repair_names_what_keeps_its_snapshot_from_being_made_again() {
    let network = Network::loaded(&[]);
    run(&network, "CREATE TABLE t AS SELECT person FROM visits").succeeds();
    let list = network.write("list.csv", "person\n3\n");
    Ended::of(network.client("withdraw --wait", "hospital-2").arg("--patients").arg(list)).succeeds();
    crate::obstacles::lose_at_two_parties(&network, &["uploads"]);
    run(&network, "REPAIR TABLES").fails(3, &["not yet been made again", "lost"]);
}

/// See journal/bugs/B5680.
#[test]
fn a_deleted_statement_that_the_schema_has_outdated_holds_up_no_refresh() {
    let network = usual();
    let script = "CREATE VIEW v AS SELECT * FROM s; CREATE TABLE t (list INT, id BIGINT, days INT);
        INSERT INTO t SELECT 1, * FROM v; DELETE FROM t WHERE t.list = 1";
    run(&network, script).succeeds();
    alter(&network, "id BIGINT NOT NULL, days INT NOT NULL, dose INT");
    run(&network, "INSERT INTO t SELECT 2, id, days FROM s").succeeds();
    let list = network.write("list.csv", "id\n1\n");
    Ended::of(network.client("withdraw --wait", "hospital-1").arg("--patients").arg(list)).succeeds();
    for statement in ["REPAIR TABLES", "REFRESH TABLE t"] {
        assert_eq!(value(&network, &format!("{statement}; SELECT SUM(days) FROM t")), "14");
    }
}

/// See journal/bugs/W5780.
#[test]
fn a_source_that_differs_only_in_its_columns_or_in_its_sources_names_is_read_anew() {
    let network = usual();
    let list = "CREATE TABLE band (low INT, high INT); INSERT INTO band (high, low) VALUES (2, 4);
        CREATE TABLE t AS SELECT id FROM s, band WHERE days BETWEEN low AND high;
        TRUNCATE band; INSERT INTO band (low, high) VALUES (2, 4); REFRESH TABLE t; SELECT COUNT(*) FROM t";
    assert_eq!(value(&network, list), "2");

    let arms = |few: &str, many: &str| {
        format!(
            "DROP TABLE IF EXISTS a, b, arms; CREATE TABLE {few} AS SELECT id FROM s WHERE id = 1;
             CREATE TABLE {many} AS SELECT id FROM s WHERE id > 1;
             CREATE TABLE arms AS SELECT 1 AS arm, id FROM a UNION ALL SELECT 2, id FROM b"
        )
    };
    run(&network, &format!("{}; CREATE TABLE u AS SELECT id FROM arms WHERE arm = 1", arms("a", "b")))
        .succeeds();
    assert_eq!(value(&network, &format!("{}; REFRESH TABLE u; SELECT COUNT(*) FROM u", arms("b", "a"))), "3");
}

/// See journal/bugs/W5782.
#[test]
fn a_refresh_repeats_deleted_rows_that_a_deletion_has_read() {
    let script = "CREATE VIEW w AS SELECT 1 AS wave, id FROM s;
        CREATE TABLE t AS SELECT 0 AS wave, id FROM s WHERE id = 1; INSERT INTO t SELECT * FROM w;
        DELETE FROM t WHERE id IN (SELECT id FROM t WHERE wave = 0); DELETE FROM t WHERE wave < 2;
        CREATE OR REPLACE VIEW w AS SELECT 2 AS wave, id FROM s; REFRESH TABLE t; SELECT SUM(id) FROM t";
    assert_eq!(value(&usual(), script), "9");
}

/// See journal/bugs/W5783.
#[test]
fn a_refresh_reads_no_temporary_view_on_a_table_that_it_no_longer_reads() {
    let (network, view) = (usual(), "CREATE TEMP VIEW v AS SELECT id FROM s JOIN codes USING (days)");
    for (first, second) in [("TEMP", ""), ("", "TEMP")] {
        let script = format!(
            "DROP TABLE IF EXISTS codes; CREATE {first} TABLE codes AS SELECT 1 AS days; {view};
             CREATE TEMP TABLE t AS SELECT * FROM v; DROP VIEW v; DROP TABLE codes;
             CREATE {second} TABLE codes AS SELECT 2 AS days; {view}; REFRESH TABLE t; SELECT id FROM t"
        );
        run(&network, &script).fails(2, &["read another \"codes\""]);
    }
}
