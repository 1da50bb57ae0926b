//! Saved tables, from the command line.

use std::collections::BTreeSet;
use std::path::PathBuf;

use crate::support::{Ended, Network, eventually};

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
    Ended::of(&mut network.client("snapshots release 2 --tables", "researcher")).succeeds();
    count("old").fails(2, &["snapshot 2", "not kept"]);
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

const STORE: &str =
    "CREATE TABLE stays WITH (max_rows = 100) AS SELECT ward, day, cost FROM visits WHERE cost > 0";
const BY_WARD: &str = "SET small_cells = 'suppress'; SELECT ward, COUNT(*) AS n FROM stays GROUP BY 1";

/// Ward a has 30 patients, and the ICU has 30 visits of 3.
fn with_stored_table() -> Network {
    let network = Network::guarded();
    let visits =
        (0..30).map(|person| format!("{person},1,2021-03-01,a,1\n{},1,2021-04-01,icu,2\n", person % 3));
    network.upload(1, "first", &String::from_iter(visits)).succeeds();
    study(&network, STORE).succeeds();
    network
}

pub(crate) fn study(network: &Network, sql: &str) -> Ended {
    Ended::of(network.client("query --format csv", "approved").arg(sql))
}

/// The files of a party's stored tables.
pub(crate) fn files(network: &Network, party: usize) -> BTreeSet<PathBuf> {
    let inside =
        |folder: PathBuf| folder.read_dir().into_iter().flatten().flatten().map(|entry| entry.path());
    inside(network.path().join(format!("party-{party}/store/tables"))).flat_map(inside).collect()
}

pub(crate) fn restart(network: &Network, meanwhile: impl FnOnce()) {
    network.kill(|_| true);
    meanwhile();
    Ended::of(&mut network.dev("up")).succeeds();
}

#[test]
fn max_rows_needs_a_study_and_a_dropped_table_leaves_no_shares() {
    let network = with_stored_table();
    run(&network, STORE).fails(2, &["needs a study"]);
    run(&network, "SELECT COUNT(*) FROM stays").fails(2, &["no table stays"]);
    let explain = |sql: &str| Ended::of(network.client("explain", "approved").arg(sql)).succeeds();
    assert!(explain(&STORE.replace("stays", "again")).contains("store again in 1024 rows"));
    assert!(!explain(BY_WARD).contains("visits"));

    let stored = files(&network, 0);
    assert_eq!(study(&network, BY_WARD).succeeds(), "ward,n\na,30\n");
    let ticket = Ended::of(network.client("query --detach", "approved").arg(BY_WARD)).succeeds();
    assert_eq!(
        Ended::of(network.client("fetch --format csv", "approved").arg(ticket.trim())).succeeds(),
        "ward,n\na,30\n"
    );
    study(&network, "SELECT * FROM stays").fails(2, &["only aggregates"]);
    assert!(stored.len() == 2 && files(&network, 0) == stored);

    study(&network, "CREATE TABLE pairs WITH (max_rows = 1024) AS SELECT a.ward FROM stays a, stays b")
        .succeeds();
    study(&network, "SELECT COUNT(*) FROM pairs").fails(2, &["pairs has more than 1024 rows"]);
    study(&network, "DROP TABLE stays, pairs").succeeds();
    eventually(|| (0..3).all(|party| files(&network, party).is_empty()));
}

#[test]
fn shares_outlast_a_restart_and_lost_ones_are_made_again_from_the_same_snapshot() {
    let network = with_stored_table();
    study(&network, "CREATE TABLE all_stays WITH (max_rows = 9) AS SELECT * FROM stays").succeeds();
    network.upload(1, "second", "99,1,2022-01-01,a,1\n").succeeds();
    let assert_right =
        || assert_eq!(study(&network, &BY_WARD.replace("stays", "all_stays")).succeeds(), "ward,n\na,30\n");
    let stored = files(&network, 0);
    restart(&network, || ());
    assert_right();
    assert_eq!(files(&network, 0), stored);

    restart(&network, || std::fs::remove_dir_all(network.path().join("party-1/store/tables")).unwrap());
    assert_right();
    eventually(|| files(&network, 0).is_disjoint(&stored));

    restart(&network, || files(&network, 2).iter().for_each(|file| std::fs::write(file, "rot").unwrap()));
    study(&network, "SELECT COUNT(*) FROM all_stays").fails(3, &[]);
    study(&network, "SELECT COUNT(*) FROM stays").fails(3, &[]);
    assert_right();
}

#[test]
fn a_withdrawal_reaches_the_shares() {
    let network = with_stored_table();
    let leaving = network.write("leaving.csv", "person\n7\n");
    Ended::of(network.client("withdraw --wait", "hospital-1").arg("--patients").arg(leaving)).succeeds();
    assert!((0..3).all(|party| files(&network, party).is_empty()));
    network.upload(1, "second", "99,1,2022-01-01,a,1\n").succeeds();
    eventually(|| study(&network, BY_WARD).code != Some(3));
    let refused = study(&network, BY_WARD);
    let mut words = refused.stderr.split_whitespace().skip_while(|&word| word != "lives");
    let revision: u64 = words.find_map(|word| word.parse().ok()).unwrap();
    refused.fails(2, &["erased", "REFRESH TABLE"]);
    study(&network, &format!("SET snapshot = {revision}; REFRESH TABLE stays")).succeeds();
    assert_eq!(study(&network, BY_WARD).succeeds(), "ward,n\na,29\n");
    assert_eq!(study(&network, &format!("REFRESH TABLE stays; {BY_WARD}")).succeeds(), "ward,n\na,30\n");

    Ended::of(&mut network.client("withdraw --batch first", "hospital-1")).succeeds();
    study(&network, BY_WARD).fails(2, &["erased"]);
    eventually(|| (0..3).all(|party| files(&network, party).is_empty()));
}

#[test]
fn a_withdrawal_reaches_a_table_whose_snapshot_is_gone_and_one_from_an_old_disk() {
    let network = with_stored_table();
    let old =
        Vec::from_iter(files(&network, 1).into_iter().map(|file| (std::fs::read(&file).unwrap(), file)));
    network.upload(1, "second", "99,1,2022-01-01,a,1\n").succeeds();
    Ended::of(&mut network.client("snapshots release 1 --tables", "approved")).succeeds();
    Ended::of(&mut network.client("withdraw --batch first", "hospital-1")).succeeds();
    eventually(|| (0..3).all(|party| files(&network, party).is_empty()));
    restart(&network, || {
        for (bytes, file) in &old {
            std::fs::create_dir_all(file.parent().unwrap()).unwrap();
            std::fs::write(file, bytes).unwrap();
        }
    });
    eventually(|| files(&network, 1).is_empty());
}

#[test]
fn the_files_of_another_table_give_no_answer() {
    let network = with_stored_table();
    let own = [0, 1, 2].map(|party| files(&network, party));
    study(&network, &format!("{} AND person < 20", STORE.replace("stays", "fewer"))).succeeds();
    restart(&network, || {
        for (party, own) in own.iter().enumerate() {
            let by_size = |files: &BTreeSet<PathBuf>| {
                BTreeSet::from_iter(files.iter().map(|file| (file.metadata().unwrap().len(), file.clone())))
            };
            for ((_, from), (_, to)) in by_size(&(&files(&network, party) - own)).iter().zip(by_size(own)) {
                std::fs::copy(from, to).unwrap();
            }
        }
    });
    study(&network, BY_WARD).fails(3, &[]);
    assert_eq!(study(&network, BY_WARD).succeeds(), "ward,n\na,30\n");
}

#[test]
fn a_request_to_store_that_is_written_by_hand_opens_nothing() {
    let network = with_stored_table();
    let stored = files(&network, 0);
    let text =
        "SET store_table = 0; WITH t AS TABLE WITH (max_rows = 1024) (SELECT * FROM visits) SELECT * FROM t";
    let ask = |verb: &str, profile: &str, text: &str| Ended::of(network.client(verb, profile).arg(text));
    ask("query --detach", "researcher", text).fails(2, &["needs a study"]);
    ask("query --for-release", "researcher", text).fails(2, &["needs a study"]);
    ask("query --detach", "approved", text).fails(2, &["cannot be detached"]);
    eventually(|| files(&network, 0) == stored);
    assert_eq!(ask("query", "approved", text).succeeds().trim(), "(0 rows)");
}
