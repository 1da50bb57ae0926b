//! A researcher's own tables, against real processes.

mod support;

use std::path::PathBuf;

use support::{Ended, Network, eventually};

fn ask(network: &Network, sql: &str) -> Ended {
    Ended::of(network.client("query", "researcher").args(["--format", "csv", sql]))
}

#[test]
fn a_table_belongs_to_its_snapshot_until_it_is_refreshed() {
    let network = Network::loaded(&[]);
    let script =
        "CREATE TEMP TABLE firsts AS SELECT person, MIN(day) AS day FROM visits GROUP BY 1; ANALYZE firsts;
        CREATE TABLE results.cohort (id INT NOT NULL, person BIGINT, day DATE);
        INSERT INTO results.cohort SELECT 1, person, day FROM firsts;
        DROP TABLE firsts;
        SELECT COUNT(*) AS n FROM results.cohort";
    assert_eq!(ask(&network, script).succeeds(), "n\n3\n");
    ask(&network, "SELECT COUNT(*) FROM firsts").fails(2, &["no table firsts"]);
    ask(&network, "SELECT 1 FROM results.cohort WHERE nought = 0").fails(2, &["no column nought", "───┬──"]);
    ask(&network, "DELETE FROM visits").fails(2, &["read-only"]);

    let visits_of = |id| {
        format!("SELECT COUNT(*) AS n FROM results.cohort JOIN visits USING (person) WHERE id IN ({id})")
    };
    network.upload(1, "second", "4,1,2022-01-01,a,1\n1,1,2022-01-01,a,1\n").succeeds();
    ask(&network, "INSERT INTO results.cohort (id, person) SELECT DISTINCT 2, person FROM visits").succeeds();
    assert_eq!(ask(&network, &visits_of("1")).succeeds(), "n\n4\n");
    assert_eq!(ask(&network, &visits_of("2")).succeeds(), "n\n6\n");
    ask(&network, &visits_of("1, 2")).fails(2, &["snapshot 2", "snapshot 3", "REFRESH TABLE results.cohort"]);
    assert!(
        ask(&network, "SHOW TABLES")
            .succeeds()
            .contains("results.cohort,lasting,\"id, person, day\",\"2, 3\"")
    );

    Ended::of(network.client("withdraw", "hospital-2").args(["--batch", "first"])).succeeds();
    ask(&network, &visits_of("1")).fails(2, &["erased", "REFRESH TABLE results.cohort"]);
    ask(&network, "REFRESH TABLE results.cohort").succeeds();
    assert_eq!(ask(&network, &visits_of("1, 2")).succeeds(), "n\n8\n");

    ask(&network, "BEGIN; TRUNCATE results.cohort; SELECT 1 / 0").fails(2, &["zero"]);
    assert_eq!(ask(&network, &visits_of("1")).succeeds(), "n\n4\n", "the transaction was rolled back");
    ask(&network, "DROP TABLE results.cohort; DROP TABLE results.cohort").fails(2, &["does not exist"]);
}

const COHORT: &str = "CREATE TABLE cohort AS SELECT person, MIN(day) AS since FROM visits WHERE ward IN ('a', 'icu') GROUP BY 1";
const OTHERS: &str =
    "CREATE TABLE others AS SELECT person, MAX(day) AS since FROM visits WHERE cost < 1 GROUP BY 1";
const SINCE: &str = "SELECT COUNT(*) AS n, MIN(since) AS first FROM cohort";
const ANSWER: &str = "n,first\n1,2021-03-01\n";

/// The folders of a party's stored tables.
fn stored(network: &Network, party: usize) -> Vec<PathBuf> {
    let folders = std::fs::read_dir(network.path().join(format!("party-{party}/store/tables")));
    folders.into_iter().flatten().map(|folder| folder.unwrap().path()).collect()
}

fn files_in(folder: &PathBuf) -> Vec<PathBuf> {
    std::fs::read_dir(folder).unwrap().map(|file| file.unwrap().path()).collect()
}

fn restart(network: &Network, party: usize, meanwhile: impl FnOnce()) {
    network.kill(|node| node["party"] == party);
    meanwhile();
    Ended::of(&mut network.dev("up")).succeeds();
}

/// The bytes that a party sends for the right answer to [`SINCE`].
fn bytes_for_answer(network: &Network) -> u64 {
    let stats = network.path().join("stats.json");
    let mut query = network.client("query", "researcher");
    assert_eq!(Ended::of(query.args(["--format", "csv", SINCE, "--stats"]).arg(&stats)).succeeds(), ANSWER);
    let stats: serde_json::Value = serde_json::from_slice(&std::fs::read(stats).unwrap()).unwrap();
    stats["bytes_sent"][0].as_u64().unwrap()
}

#[test]
fn stored_shares_outlast_kills_are_made_again_if_lost_and_are_erased_with_their_batch() {
    let network = Network::loaded(&[]);
    ask(&network, COHORT).succeeds();
    let (folders, from_shares) = (stored(&network, 1), bytes_for_answer(&network));
    assert_eq!(folders.len(), 1);
    (0..3).for_each(|party| restart(&network, party, || ()));
    assert_eq!((bytes_for_answer(&network), stored(&network, 1)), (from_shares, folders.clone()));

    for lost in [&["store", "catalog"][..], &["catalog"], &["store"]] {
        let remove =
            |name: &&str| std::fs::remove_dir_all(network.path().join("party-1").join(name)).unwrap();
        restart(&network, 1, || lost.iter().for_each(remove));
        eventually(|| bytes_for_answer(&network) == from_shares);
    }
    assert!(!stored(&network, 0).iter().any(|folder| folder.file_name() == folders[0].file_name()));

    Ended::of(network.client("withdraw", "hospital-2").args(["--batch", "first"])).succeeds();
    eventually(|| (0..3).all(|party| stored(&network, party).is_empty()));
    ask(&network, "REFRESH TABLE cohort").succeeds();
    assert_eq!(stored(&network, 2).len(), 1);
    ask(&network, "DROP TABLE cohort").succeeds();
    assert!((0..3).all(|party| stored(&network, party).is_empty()));
}

#[test]
fn a_party_that_puts_other_shares_in_a_tables_place_changes_no_answer() {
    let network = Network::loaded(&[]);
    ask(&network, COHORT).succeeds();
    let cohort = stored(&network, 2).remove(0);
    ask(&network, OTHERS).succeeds();
    let others = stored(&network, 2).into_iter().find(|folder| *folder != cohort).unwrap();
    restart(&network, 2, || {
        for (own, other) in files_in(&cohort).into_iter().zip(files_in(&others).into_iter().cycle()) {
            std::fs::copy(other, own).unwrap();
        }
    });
    bytes_for_answer(&network);
    assert!(!stored(&network, 2).contains(&cohort));
    ask(&network, &format!("SET stored_tables = '{}'; SELECT 1", "0".repeat(64)))
        .fails(3, &["a stored table is gone"]);
}

#[test]
fn a_shared_table_is_read_by_its_owners_name_until_that_is_revoked() {
    let network = Network::loaded(&[]);
    let shared = SINCE.replace("cohort", "researcher.cohort");
    ask(&network, &format!("{COHORT}; GRANT SELECT ON cohort TO somebody")).succeeds();
    ask(&network, &shared).fails(2, &["cohort"]);
    ask(&network, "GRANT SELECT ON cohort TO researcher").succeeds();
    restart(&network, 0, || std::fs::remove_dir_all(network.path().join("party-0/catalog")).unwrap());
    assert_eq!(ask(&network, &shared).succeeds(), ANSWER);
    assert!(ask(&network, "SHOW TABLES").succeeds().contains("researcher.cohort,shared with you"));
    ask(&network, "DELETE FROM cohort WHERE person = 1").succeeds();
    assert_eq!(ask(&network, &shared).succeeds(), "n,first\n0,\n");
    ask(&network, "INSERT INTO researcher.cohort SELECT * FROM researcher.cohort").fails(2, &["read-only"]);
    ask(&network, "REVOKE SELECT ON cohort FROM researcher").succeeds();
    ask(&network, &shared).fails(2, &["cohort"]);
}
