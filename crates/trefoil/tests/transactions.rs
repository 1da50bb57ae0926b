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
        ("CREATE TEMP TABLE IF NOT EXISTS codes (n INT); DROP TABLE codes", "already exists"),
        ("ANALYZE codes DELETE FROM codes", "syntax error"),
        (&format!("BEGIN; {long} {long} COMMIT"), "too long"),
    ] {
        run(&network, sql).fails(2, &[why]);
    }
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

#[test]
#[should_panic(expected = "already exists")]
fn known_issue_a_temporary_table_cannot_hide_one_of_the_schema() {
    run(&Network::loaded(&[]), "CREATE TEMP TABLE visits AS SELECT 1 AS n").succeeds();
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
    let (shell, mut python) = (network.client("shell", "researcher"), Command::new("python3"));
    python.arg(concat!(env!("CARGO_MANIFEST_DIR"), "/tests/clients/terminal.py"));
    Ended::of(python.arg(shell.get_program()).args(shell.get_args()).current_dir(network.path())).succeeds();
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
