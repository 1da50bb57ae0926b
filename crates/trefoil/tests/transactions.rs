//! A transaction changes nothing until it commits, and a confirmed statement leaves its table readable.

use std::io::{BufRead, BufReader};
use std::process::{Command, Stdio};

use rustix::process::{Pid, Signal, kill_process};

use crate::support::{Ended, Network};

fn run(network: &Network, sql: &str) -> Ended {
    let file = network.write("script.sql", sql);
    Ended::of(network.client("query --format csv", "researcher").arg("--file").arg(file))
}

#[test]
fn a_script_that_is_refused_or_never_commits_leaves_the_earlier_rows() {
    let network = Network::loaded(&[]);
    run(
        &network,
        "CREATE TABLE codes (code TEXT NOT NULL, n INT); INSERT INTO codes VALUES ('250', 1), ('V10', 0)",
    )
    .succeeds();
    let unfinished = run(&network, "BEGIN; DROP TABLE codes");
    assert!(unfinished.stderr.contains("had no COMMIT"), "{unfinished:?}");
    let long = format!("INSERT INTO codes VALUES ('a' /* {} */ || 'b', 1);", "x".repeat(500_000));
    for (sql, why) in [
        ("BEGIN; DROP TABLE codes; CREATE TABLE codes AS SELECT mistyped FROM visits; COMMIT", "mistyped"),
        ("BEGIN READ ONLY; DROP TABLE codes; COMMIT", "read-only"),
        ("SET default_transaction_read_only = true; TRUNCATE codes", "read-only"),
        ("DELETE FROM codes WHERE code::int > 300", "invalid input"),
        ("INSERT INTO codes SELECT 'a', 1 / n FROM codes", "division by zero"),
        ("INSERT INTO codes VALUES ('a', 1 / 0)", "exact constants"),
        ("INSERT INTO codes (n) VALUES (1)", "NOT NULL"),
        ("CREATE TEMP TABLE codes (n INT); DROP TABLE public.codes", "read-only"),
        ("ANALYZE codes DELETE FROM codes", "syntax error"),
        (&format!("BEGIN; {long} {long} COMMIT"), "too long"),
    ] {
        run(&network, sql).fails(2, &[why]);
    }
    let hiding =
        "CREATE TEMP TABLE IF NOT EXISTS codes (n INT); TRUNCATE codes; INSERT INTO codes VALUES (5), (6);
        DELETE FROM codes WHERE n < 6; SELECT * FROM codes; DROP TABLE codes";
    assert_eq!(run(&network, hiding).succeeds(), "n\n6\n");
    assert_eq!(run(&network, "SELECT * FROM codes ORDER BY 1").succeeds(), "code,n\n250,1\nV10,0\n");
}

#[test]
fn a_statement_that_fails_on_the_secret_rows_can_be_taken_back() {
    let network = Network::loaded(&[]);
    let count = "SELECT COUNT(*) AS n, SUM(person) AS s FROM cohort";
    let before =
        run(&network, &format!("CREATE TABLE cohort AS SELECT person FROM visits; {count}")).succeeds();
    run(&network, "DELETE FROM cohort WHERE 1 / (person - 1) > 0; INSERT INTO cohort VALUES (8); INSERT INTO cohort VALUES (9)").succeeds();
    run(&network, count).fails(2, &["division by zero"]);
    assert_eq!(run(&network, &("REVERT TABLE cohort; ".repeat(3) + count)).succeeds(), before);
    run(&network, "REVERT TABLE cohort").fails(2, &["taken back"]);
}

#[test]
fn a_stored_table_is_read_after_many_deletions_and_after_it_was_too_full() {
    let network = Network::loaded(&[]);
    let script = "CREATE TABLE cohort WITH (max_rows = 1024) AS SELECT person FROM visits;
        INSERT INTO cohort SELECT n FROM generate_series(100, 1200) AS s(n); DELETE FROM cohort WHERE person > 99;";
    let deletions = String::from_iter((50..66).map(|n| format!("DELETE FROM cohort WHERE person = {n};")));
    let counted = run(&network, &format!("{script} {deletions} SELECT COUNT(*) AS n FROM cohort"));
    assert_eq!(counted.succeeds(), "n\n4\n");
}

#[test]
fn a_scripts_last_query_has_its_snapshot_and_its_time_zone() {
    let network = Network::loaded(&[]);
    Ended::of(&mut network.client("snapshots keep", "researcher")).succeeds();
    network.upload(1, "second", "4,1,2022-01-01,a,1\n").succeeds();
    let script = "RESET ALL; CREATE TEMP VIEW w AS SELECT * FROM visits; SELECT COUNT(*) AS n FROM w";
    let mut pinned = network.client("query --format csv --snapshot 2", "researcher");
    assert_eq!(Ended::of(pinned.arg(script)).succeeds(), "n\n4\n");
    let hours = "SELECT EXTRACT(EPOCH FROM DATE_TRUNC('month', DATE '2020-12-05') - DATE_TRUNC('month', DATE '2020-11-05'))";
    run(&network, &format!("ANALYZE; SET TIME ZONE 'America/New_York'; {hours}")).fails(2, &["zone"]);
    run(&network, "ANALYZE; SET statement_timeout = 1; SELECT COUNT(*) FROM visits").fails(2, &["timeout"]);
}

/// See journal/bugs/W5522.
#[test]
fn no_ticket_shows_a_midnight_that_its_script_s_zone_skips() {
    let network = Network::loaded(&[]);
    let detach = |option: &str, zone: &str| {
        let script = format!("SET TIME ZONE '{zone}'; SELECT MIN(DATE_TRUNC('month', day)) FROM visits");
        Ended::of(network.client(&format!("query {option}"), "researcher").arg(script))
    };
    for option in ["--detach", "--for-release"] {
        detach(option, "America/Asuncion").fails(2, &["time zone"]);
    }
    detach("--detach", "America/New_York").succeeds();
}

#[test]
fn a_lasting_table_is_read_while_it_is_hidden() {
    let network = Network::loaded(&[]);
    run(&network, "CREATE TABLE t AS SELECT person FROM visits; CREATE VIEW v AS WITH w AS (SELECT * FROM public.t) SELECT * FROM w").succeeds();
    network.upload(1, "second", "4,1,2022-01-01,a,1\n").succeeds();
    let hide = "CREATE TEMP VIEW early AS SELECT * FROM t; CREATE TEMP TABLE t AS SELECT 2 AS n";
    for (rows, count) in [
        ("t", 1),
        ("v", 4),
        ("early", 4),
        ("public.t", 4),
        ("public.t WHERE t.person = 1 AND public.t.person > 0", 2),
        ("public.t old JOIN t ON old.person = t.n", 1),
    ] {
        let query = format!("SELECT COUNT(*) AS n FROM {rows}");
        for last in [query.clone(), format!("CREATE TEMP TABLE u AS {query}; SELECT * FROM u")] {
            assert_eq!(
                run(&network, &format!("{hide}; {last}")).succeeds(),
                format!("n\n{count}\n"),
                "{last}"
            );
        }
    }
}

#[test]
fn a_column_with_a_schema_is_not_read_from_another_table_of_that_name() {
    let network = Network::loaded(&[]);
    run(&network, "CREATE TABLE t (n INT); INSERT INTO t VALUES (1), (2), (3)").succeeds();
    let others = |alias: &str, column: &str| {
        let query =
            format!("SELECT n FROM public.t {alias} WHERE NOT EXISTS (SELECT 1 FROM t WHERE t.n = {column})");
        run(&network, &format!("CREATE TEMP TABLE t AS SELECT 2 AS n; {query} ORDER BY 1"))
    };
    assert_eq!(others("o", "o.n").succeeds(), "n\n1\n3\n");
    others("", "public.t.n").fails(2, &["schema"]);
    run(&network, "SELECT (SELECT public.t.n FROM (SELECT 5 AS n) t) FROM t").fails(2, &["schema"]);
    assert_eq!(run(&network, "SELECT public.t.n FROM t WHERE public.t.n = 1").succeeds(), "n\n1\n");
}

#[test]
fn a_view_over_a_replaced_view_notices_new_padding() {
    let ddl = |width| format!("CREATE TABLE s (id BIGINT NOT NULL, code CHAR({width}));");
    let network = Network::with_schema(&ddl(2), &["--hospitals", "1"]);
    network.upload_files(1, "first", &[("s", "id,code\n1,ab\n")]).succeeds();
    let inner = "CREATE OR REPLACE VIEW a AS SELECT code AS c FROM s";
    let outer = "CREATE OR REPLACE VIEW b AS SELECT 1 AS n FROM a WHERE c LIKE '%b'";
    run(&network, &format!("{inner}; {outer}; {inner}; SELECT * FROM b")).succeeds();
    alter(&network, &ddl(4));
    run(&network, &format!("{inner}; SELECT * FROM b")).fails(2, &["s.code"]);
    run(&network, &format!("{outer}; SELECT * FROM b")).succeeds();
}

#[test]
fn a_deletion_of_nothing_is_the_statement_that_is_taken_back() {
    let script =
        "CREATE TABLE lists (list INT, person BIGINT); INSERT INTO lists SELECT 1, person FROM visits;
        INSERT INTO lists VALUES (2, 77); DELETE FROM lists WHERE list = 3; REVERT TABLE lists;
        SELECT COUNT(*) AS n FROM lists";
    assert_eq!(run(&Network::loaded(&[]), script).succeeds(), "n\n5\n");
}

#[test]
fn a_terminal_runs_whole_statements_and_none_that_was_typed_behind_a_failure() {
    let network = Network::loaded(&[]);
    run(&network, "CREATE TABLE codes (n INT); INSERT INTO codes VALUES (1), (2), (3)").succeeds();
    // A query of the network's rows waits for it, until Ctrl-C.
    network.kill(|node| node["role"] == "worker" && node["party"] == 1);
    let (shell, mut python) = (network.client("shell", "researcher"), Command::new("python3"));
    python.arg(concat!(env!("CARGO_MANIFEST_DIR"), "/tests/clients/terminal.py"));
    Ended::of(python.arg(shell.get_program()).args(shell.get_args()).current_dir(network.path())).succeeds();
    Ended::of(&mut network.dev("up")).succeeds();
    assert_eq!(run(&network, "SELECT n FROM codes ORDER BY 1").succeeds(), "n\n2\n3\n");
}

#[test]
fn a_script_that_cannot_obey_an_option_is_refused_before_it_runs() {
    let network = Network::loaded(&[]);
    let (count, make) = ("SELECT COUNT(*) FROM visits", "CREATE TABLE made (n INT)");
    for (option, rest, why) in [
        ("--detach", format!("{count}; ANALYZE"), "must end"),
        ("--for-release", format!("{count}; ANALYZE"), "must end"),
        ("--stats stats.json", format!("{count}; ANALYZE"), "must end"),
        ("--detach", format!("{count}; {count}"), "one answer"),
        ("--format parquet", format!("EXPLAIN {count}; {count}"), "one answer"),
        ("--format parquet", format!("SHOW timezone; {count}"), "one answer"),
    ] {
        let mut query = network.client(&format!("query {option}"), "researcher");
        Ended::of(query.arg(format!("{make}; {rest}"))).fails(2, &[why]);
    }
    Ended::of(network.client("query --detach", "researcher").arg(format!("{make}; {count}"))).succeeds();
}

#[test]
fn a_script_goes_on_when_nobody_reads_its_tags() {
    let network = Network::loaded(&[]);
    let mut query = network.client("query", "researcher");
    query.arg("CREATE TABLE a (n INT); CREATE TABLE b (n INT)").stderr(std::io::pipe().unwrap().1);
    assert!(query.status().unwrap().success());
    run(&network, "DROP TABLE a, b").succeeds();
}

#[test]
fn ctrl_c_ends_a_script_between_any_two_statements_and_commits_nothing() {
    let network = Network::loaded(&[]);
    // The last query waits for this worker, so the script cannot end before the signal.
    network.kill(|node| node["role"] == "worker" && node["party"] == 1);
    let views = String::from_iter((0..30).map(|n| format!("CREATE VIEW v{n} AS SELECT * FROM visits;")));
    for tags in 2..12 {
        let mut query = network.client("query", "researcher");
        query.arg(format!("BEGIN; {views} SELECT SUM(cost) FROM visits; COMMIT"));
        let mut script = query.stderr(Stdio::piped()).spawn().unwrap();
        let mut lines = BufReader::new(script.stderr.take().unwrap()).lines();
        assert_eq!(lines.nth(tags).unwrap().unwrap(), "CREATE VIEW");
        kill_process(Pid::from_child(&script), Signal::INT).unwrap();
        assert_eq!(script.wait().unwrap().code(), Some(130));
    }
}

fn alter(network: &Network, ddl: &str) {
    Ended::of(network.dev("alter").arg("--schema").arg(network.write("new.sql", ddl))).succeeds();
}

#[test]
fn a_column_that_becomes_a_bigint_or_nullable_changes_no_view_s_or_table_s_meaning() {
    let ddl = |ty| format!("CREATE TABLE stays (id BIGINT NOT NULL, days {ty});");
    let network = Network::with_schema(&ddl("SMALLINT NOT NULL"), &["--hospitals", "1"]);
    network.upload_files(1, "first", &[("stays", "id,days\n1,1\n1,2\n")]).succeeds();
    let script = "CREATE VIEW plain AS SELECT days AS n FROM stays; CREATE VIEW mean AS SELECT SUM(n) / COUNT(*) FROM plain;
        CREATE TABLE means AS SELECT * FROM mean; CREATE TABLE copied AS SELECT days FROM stays;
        CREATE TABLE known (days INT NOT NULL); INSERT INTO known SELECT days FROM stays;
        CREATE TABLE ids (id INT NOT NULL); INSERT INTO ids SELECT id FROM stays; INSERT INTO ids VALUES (8), (9);
        DELETE FROM ids WHERE id = 8";
    run(&network, script).succeeds();
    alter(&network, &ddl("INT NOT NULL"));
    run(&network, "REFRESH TABLE means, known, copied, ids; SELECT * FROM mean").succeeds();
    alter(&network, &ddl("BIGINT"));
    network.upload_files(1, "second", &[("stays", "id,days\n3,\n")]).succeeds();
    run(&network, "SELECT * FROM mean").fails(2, &["from integer to bigint"]);
    run(&network, "REFRESH TABLE means").fails(2, &["from integer to bigint"]);
    run(&network, "REFRESH TABLE known").fails(2, &["NOT NULL"]);
    assert_eq!(run(&network, "SELECT COUNT(n) AS n FROM plain").succeeds(), "n\n2\n");
    let mean = "REFRESH TABLE ids, copied; SELECT SUM(days) / COUNT(days) AS n FROM copied";
    assert_eq!(run(&network, mean).succeeds(), "n\n1\n");
}

#[test]
fn no_view_and_no_refresh_reads_a_column_as_another_type() {
    let ddl = |ty| format!("CREATE TABLE people (id BIGINT NOT NULL, age {ty});");
    let network = Network::with_schema(&ddl("SMALLINT"), &["--hospitals", "1"]);
    network.upload_files(1, "first", &[("people", "id,age\n1,60\n2,64\n")]).succeeds();
    let sixties = "AS SELECT id FROM people WHERE age / 10 = 6";
    let (inner, outer) = ("everyone AS SELECT * FROM people", "decades AS SELECT age / 10 FROM everyone");
    run(
        &network,
        &format!(
            "CREATE VIEW v {sixties}; CREATE TABLE t {sixties}; CREATE VIEW {inner}; CREATE VIEW {outer}"
        ),
    )
    .succeeds();
    run(&network, "CREATE VIEW ids AS SELECT id FROM people").succeeds();
    alter(&network, &ddl("INTEGER"));
    run(&network, "REFRESH TABLE t; SELECT * FROM v").succeeds();
    alter(&network, &ddl("DECIMAL(12, 1)"));
    run(&network, &format!("CREATE OR REPLACE VIEW {inner}; SELECT * FROM ids")).succeeds();
    for sql in
        ["SELECT * FROM v", "CREATE TABLE u AS SELECT * FROM v", "REFRESH TABLE t", "SELECT * FROM decades"]
    {
        run(&network, sql).fails(2, &[".age", "numeric"]);
    }
    assert_eq!(run(&network, "SELECT COUNT(*) AS n FROM t").succeeds(), "n\n2\n");
}

#[test]
fn an_earlier_release_s_view_reads_no_column_as_another_type() {
    let ddl = |ty| format!("CREATE TABLE people (id BIGINT NOT NULL, age {ty});");
    let network = Network::with_schema(&ddl("INT"), &["--hospitals", "1"]);
    network.upload_files(1, "first", &[("people", "id,age\n1,64\n")]).succeeds();
    run(&network, "CREATE VIEW v AS SELECT id FROM people WHERE age / 10 = 6").succeeds();
    // An earlier release noted no types.
    let forget = "sed -i s/column_types/unread/g $(grep -rl --include='*.json' column_types .)";
    Ended::of(Command::new("sh").args(["-c", forget]).current_dir(network.path())).succeeds();
    let count = || run(&network, "SELECT COUNT(*) AS n FROM v");
    assert_eq!(count().succeeds(), "n\n1\n");
    alter(&network, &ddl("DECIMAL(12, 1)"));
    count().fails(2, &[".age"]);
}

/// See journal/bugs/U15.
#[test]
fn a_view_that_has_noted_no_widths_is_refused_where_a_bigint_would_show() {
    let ddl = |ty| format!("CREATE TABLE s (id BIGINT NOT NULL, days {ty});");
    let network = Network::with_schema(&ddl("INT"), &["--hospitals", "1"]);
    network.upload_files(1, "first", &[("s", "id,days\n1,1\n2,2\n")]).succeeds();
    let mean = "CREATE OR REPLACE VIEW mean AS SELECT SUM(n) / COUNT(id) AS n FROM plain";
    let script = "CREATE VIEW plain AS SELECT id, days AS n FROM s; CREATE VIEW sums AS SELECT id, SUM(days) FROM s GROUP BY 1";
    run(&network, &format!("{script}; {mean}")).succeeds();
    // As 0.3.0 has noted them.
    let forget = "sed -i s/text_types/unread/g profiles/researcher.notes/views.json";
    Ended::of(Command::new("sh").args(["-c", forget]).current_dir(network.path())).succeeds();
    assert_eq!(run(&network, "SELECT * FROM mean").succeeds(), "n\n1\n");
    alter(&network, &ddl("BIGINT"));
    run(&network, "SELECT * FROM mean").fails(2, &["s.days", "CREATE OR REPLACE"]);
    run(&network, &format!("SELECT * FROM sums; {mean}; SELECT * FROM mean")).succeeds();
}

#[test]
fn an_integer_column_takes_no_boolean() {
    run(&Network::loaded(&[]), "CREATE TABLE t (n INT); INSERT INTO t VALUES (true)").fails(2, &[]);
}

#[test]
fn a_drop_in_public_takes_no_temporary_table() {
    let script =
        "CREATE TEMP TABLE scratch (n INT); DROP TABLE IF EXISTS public.scratch; SELECT n FROM scratch";
    run(&Network::loaded(&[]), script).succeeds();
}

#[test]
fn a_name_that_a_drop_repeats_does_not_take_the_hidden_table() {
    let script =
        "CREATE TABLE t (n INT); INSERT INTO t VALUES (1); CREATE TEMP TABLE t (n INT); DROP TABLE t, t;
        CREATE TEMP TABLE t (n INT); DROP TABLE IF EXISTS t, other, t; SELECT n FROM t";
    assert_eq!(run(&Network::loaded(&[]), script).succeeds(), "n\n1\n");
}

#[test]
fn a_refresh_minds_only_the_columns_that_it_reads() {
    let ddl = |ty| format!("CREATE TABLE s (id BIGINT NOT NULL, dose {ty});");
    let network = Network::with_schema(&ddl("INT"), &["--hospitals", "1"]);
    network.upload_files(1, "first", &[("s", "id,dose\n1,5\n")]).succeeds();
    let script = "CREATE TABLE a AS SELECT id FROM s; CREATE TABLE b WITH (max_rows = 9) AS SELECT id FROM s;
        CREATE TABLE c AS SELECT * FROM s";
    run(&network, script).succeeds();
    alter(&network, &ddl("DECIMAL(12, 1)"));
    run(&network, "REFRESH TABLE a; REFRESH TABLE b").succeeds();
    run(&network, "REFRESH TABLE c").fails(2, &["s.dose"]);
}

#[test]
fn a_refresh_repeats_a_deletion_that_the_earlier_schema_ruled_out() {
    let ddl = |rule, codes| {
        format!(
            "CREATE TABLE stays (id BIGINT NOT NULL, days INT {rule});
             CREATE TABLE odd (n INT); INSERT INTO odd VALUES {codes};"
        )
    };
    let network = Network::with_schema(&ddl("NOT NULL", "(0)"), &["--hospitals", "1"]);
    network.upload_files(1, "first", &[("stays", "id,days\n1,1\n")]).succeeds();
    let script = "CREATE TABLE t AS SELECT * FROM stays; DELETE FROM t WHERE days IS NULL;
        DELETE FROM t WHERE days IN (SELECT n FROM odd WHERE n > 0)";
    run(&network, script).succeeds();
    alter(&network, &ddl("", "(0), (99)"));
    network.upload_files(1, "second", &[("stays", "id,days\n2,2\n3,\n4,99\n")]).succeeds();
    assert_eq!(run(&network, "REFRESH TABLE t; SELECT id FROM t ORDER BY 1").succeeds(), "id\n1\n2\n");
}

#[test]
fn a_refresh_takes_the_new_date_unless_it_names_the_table_s_snapshot() {
    let network = Network::loaded(&[]);
    // These two zones never share a date.
    let script = "SET TIME ZONE 'Pacific/Pago_Pago';
        CREATE TABLE a AS SELECT DISTINCT CURRENT_DATE AS made, DATE '2020-01-01' AS fixed FROM visits WHERE day<=CURRENT_DATE;
        CREATE TABLE b AS SELECT * FROM a; DELETE FROM b WHERE made = fixed";
    run(&network, script).succeeds();
    for (change, is_today) in
        [("SET snapshot = 2; REFRESH TABLE b", 0), ("REFRESH TABLE b", 1), ("REVERT TABLE b", 1)]
    {
        let query = "SELECT (made > (SELECT MAX(made) FROM a))::int AS later, fixed FROM b";
        let answer = run(&network, &format!("SET TIME ZONE 'Pacific/Kiritimati'; {change}; {query}"));
        assert_eq!(answer.succeeds(), format!("later,fixed\n{is_today},2020-01-01\n"));
    }
}

#[test]
fn a_temporary_table_hides_one_of_the_schema_but_not_from_what_was_made_before() {
    let network = Network::loaded(&[]);
    run(&network, "CREATE VIEW v AS SELECT * FROM visits").succeeds();
    let hide = "SET snapshot = 2; CREATE TEMP TABLE visits AS SELECT person FROM visits WHERE person = 2";
    let counts =
        ["visits", "public.visits", "v", "later"].map(|name| format!("(SELECT COUNT(*) FROM {name})"));
    let query = format!("{hide}; CREATE TEMP TABLE later AS SELECT * FROM v; SELECT {}", counts.join(", "));
    for script in [query.clone(), query + "; DROP TABLE visits"] {
        assert!(run(&network, &script).succeeds().ends_with("\n1,4,4,4\n"));
    }
    for (sql, why) in [
        ("DROP TABLE public.visits", "read-only"),
        ("INSERT INTO public.visits VALUES (1)", "read-only"),
        ("CREATE VIEW w AS SELECT * FROM visits", "hides"),
    ] {
        run(&network, &format!("{hide}; {sql}")).fails(2, &[why]);
    }
}

#[test]
fn views_that_a_new_column_has_broken_block_no_other_statement() {
    let ddl =
        |more| format!("CREATE TABLE t (id INT NOT NULL, code INT); CREATE TABLE u (id INT NOT NULL{more});");
    let network = Network::with_schema(&ddl(""), &["--hospitals", "1"]);
    let query = "code FROM t JOIN u USING (id)";
    run(
        &network,
        &format!("CREATE VIEW a AS SELECT {query}; CREATE VIEW b AS SELECT {query}; CREATE TABLE c (n INT)"),
    )
    .succeeds();
    alter(&network, &ddl(", code INT"));
    run(&network, &format!("DROP TABLE c; CREATE VIEW d AS SELECT 1; CREATE OR REPLACE VIEW a AS SELECT t.{query}; DROP VIEW b")).succeeds();
}

#[test]
#[should_panic(expected = "Some(0)")]
fn known_issue_a_smallint_column_takes_a_larger_number_from_a_query() {
    let script =
        "CREATE TABLE t (n SMALLINT); INSERT INTO t SELECT person + 50000 FROM visits; SELECT n FROM t";
    run(&Network::loaded(&[]), script).fails(2, &["range"]);
}

#[test]
#[should_panic(expected = "underflow")]
fn known_issue_a_tiny_exponential_is_an_error() {
    run(&Network::loaded(&[]), "SELECT EXP(-740::float8)").succeeds();
}

#[test]
fn a_smallint_column_takes_no_larger_constant() {
    run(&Network::loaded(&[]), "CREATE TABLE t (n SMALLINT); INSERT INTO t SELECT 50000")
        .fails(2, &["range"]);
}

#[test]
fn a_withdrawal_beside_a_create_is_not_blamed_on_the_statement() {
    let network = Network::loaded(&[]);
    std::thread::scope(|scope| {
        let hospital = scope.spawn(|| {
            for night in 0..25 {
                network.upload(1, &format!("n{night}"), &format!("{night},1,2022-01-01,a,1\n")).succeeds();
                Ended::of(&mut network.client(&format!("withdraw --batch n{night}"), "hospital-1"))
                    .succeeds();
            }
        });
        while !hospital.is_finished() {
            let made = run(
                &network,
                "DROP TABLE IF EXISTS t; CREATE TABLE t WITH (max_rows = 9) AS SELECT person FROM visits",
            );
            assert!(matches!(made.code, Some(0 | 3)), "{made:?}");
        }
    });
}

#[test]
fn a_table_that_a_withdrawal_has_deleted_during_the_planning_is_not_taken_for_damaged() {
    let network = Network::loaded(&[]);
    for lead_ms in [300, 1000] {
        network.upload(1, &format!("n{lead_ms}"), &format!("{lead_ms},1,2022-01-01,a,1\n")).succeeds();
        let rows = "SELECT person % 90 AS days, person % 2 AS event, cost FROM visits";
        run(&network, &format!("DROP TABLE IF EXISTS t; CREATE TABLE t WITH (max_rows = 9) AS {rows}"))
            .succeeds();
        // This model takes seconds to plan.
        let mut fit = network.client("fit --model cox --table t", "researcher");
        let fit = std::thread::spawn(move || Ended::of(fit.arg("Surv(days, event) ~ cost + I(cost > 5)")));
        std::thread::sleep(std::time::Duration::from_millis(lead_ms));
        Ended::of(&mut network.client(&format!("withdraw --batch n{lead_ms}"), "hospital-1")).succeeds();
        let fitted = fit.join().unwrap();
        assert!(matches!(fitted.code, Some(0 | 2)), "{fitted:?}");
    }
}
