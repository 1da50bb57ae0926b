//! Extracts, from the command line.

use std::collections::BTreeSet;
use std::ffi::OsString;
use std::io::Write;
use std::path::{Path, PathBuf};
use std::process::Stdio;

use rustix::process::Signal;
use serde_json::Value;

use crate::backup::back_up;
use crate::postgres::Proxy;
use crate::saved_tables::{files, restart, study};
use crate::support::{Ended, Network, eventually};

const CREATE: &str =
    "CREATE EXTRACT ill WITH (max_rows = 60) AS SELECT person FROM visits WHERE ward = 'icu'";
const COUNT: &str = "SET extract = 'ill'; SELECT COUNT(*) AS n FROM visits";

/// Each of 60 patients has been in ward a, and the first 30 in the ICU too.
fn with_extract() -> Network {
    let network = Network::guarded();
    let visits = (0..60).map(|person| format!("{person},1,2021-03-01,a,{}\n", person % 7));
    let stays = (0..30).map(|person| format!("{person},1,2021-04-01,icu,{}\n", person % 5));
    network.upload(1, "first", &String::from_iter(visits.chain(stays))).succeeds();
    study(&network, CREATE).succeeds();
    network
}

fn value(network: &Network, sql: &str) -> String {
    study(network, sql).succeeds().lines().last().unwrap().to_owned()
}

/// What the shell writes for these `lines`, as CSV.
fn in_shell(network: &Network, lines: &str) -> String {
    let mut shell = network.client("shell", "approved");
    let mut shell = shell.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn().unwrap();
    writeln!(shell.stdin.take().unwrap(), "\\format csv\n{lines}").unwrap();
    String::from_utf8(shell.wait_with_output().unwrap().stdout).unwrap()
}

fn withdraw(network: &Network, person: u32) {
    let leaving = network.write("leaving.csv", &format!("person\n{person}\n"));
    Ended::of(network.client("withdraw --wait", "hospital-1").arg("--patients").arg(leaving)).succeeds();
}

fn has_no_shares(network: &Network) -> bool {
    (0..3).all(|party| files(network, party).is_empty())
}

#[test]
fn an_extract_is_read_only_where_it_is_set_and_lasts_until_it_is_dropped() {
    let network = with_extract();
    let stored = files(&network, 0);
    network.upload(1, "second", "0,1,2022-01-01,a,1\n").succeeds();
    let counted = study(&network, COUNT);
    assert!(counted.stderr.contains("This answer is of snapshot 1."), "{counted:?}");
    assert_eq!(counted.succeeds(), "n\n60\n");
    assert_eq!(value(&network, &format!("SET snapshot = 1; {COUNT}")), "60");
    assert_eq!(value(&network, "SELECT COUNT(*) AS ill FROM visits ill"), "91");
    assert_eq!(
        value(&network, "SET extract = 'ill'; RESET extract; SELECT COUNT(*) FROM public.visits"),
        "91"
    );
    let ticket = Ended::of(network.client("query --detach", "approved").arg(COUNT)).succeeds();
    assert_eq!(
        Ended::of(network.client("fetch --format csv", "approved").arg(ticket.trim())).succeeds(),
        "n\n60\n"
    );
    let shown = in_shell(&network, &format!("{COUNT};\n\\d"));
    assert!(shown.starts_with("n\n60\n") && shown.contains("extract of snapshot 1, for 60 rows"), "{shown}");
    assert_eq!(files(&network, 0), stored);

    for (sql, why) in [
        (CREATE, "already exists"),
        ("SELECT COUNT(*) FROM ill", "no table ill"),
        ("SET extract = 'ill'; SELECT COUNT(*) FROM ill", "no table ill"),
        ("SET extract = 'ill'; SELECT * FROM visits", "only aggregates"),
        ("SET extract = 'il'; SELECT COUNT(*) FROM visits", "extract \"il\" does not exist"),
        (&format!("SET snapshot = 2; {COUNT}"), "extract \"ill\" is of snapshot 1"),
        ("INSERT INTO ill VALUES (50)", "is an extract"),
        ("DROP TABLE ill", "DROP EXTRACT"),
        ("DROP EXTRACT visits", "does not exist"),
        ("CREATE EXTRACT two WITH (max_rows = 9) AS SELECT person, day FROM visits", "one column"),
        ("CREATE EXTRACT days WITH (max_rows = 9) AS SELECT day FROM visits", "visits.person"),
        (
            "CREATE EXTRACT others WITH (max_rows = 9) AS SELECT person + 1 FROM visits",
            "must give the patients",
        ),
    ] {
        study(&network, sql).fails(2, &[why]);
    }
    Ended::of(network.client("query", "researcher").arg(CREATE)).fails(2, &["needs a study"]);

    study(&network, "REFRESH EXTRACT ill").succeeds();
    study(&network, COUNT).fails(2, &["extract ill has more than 60 rows", "COUNT(*)"]);
    study(&network, "DROP EXTRACT ill; DROP EXTRACT IF EXISTS ill").succeeds();
    study(&network, COUNT).fails(2, &["does not exist"]);
    eventually(|| has_no_shares(&network));
}

#[test]
fn views_tables_models_and_other_extracts_are_made_under_an_extract() {
    let network = with_extract();
    let script = "CREATE VIEW calm AS SELECT * FROM visits WHERE ward = 'a';
        CREATE TABLE everybody WITH (max_rows = 100) AS SELECT DISTINCT person FROM visits;
        SET extract = 'ill';
        CREATE TABLE wards AS VALUES ('a');
        CREATE TABLE stays WITH (max_rows = 100) AS SELECT * FROM calm;
        CREATE TABLE unsaved AS SELECT * FROM calm;
        CREATE EXTRACT few WITH (max_rows = 40) AS SELECT person FROM calm WHERE person >= 10";
    study(&network, script).succeeds();
    network.upload(1, "second", "0,1,2022-01-01,a,1\n").succeeds();
    for (sql, count) in [
        ("SELECT COUNT(*) FROM calm JOIN wards ON ward = column1", "61"),
        ("SELECT COUNT(*) FROM stays JOIN unsaved USING (person)", "30"),
        ("SET extract = 'ill'; SELECT COUNT(*) FROM calm", "30"),
        ("SET extract = 'ill'; SELECT COUNT(*) FROM everybody", "60"),
        ("SET extract = 'ill'; SELECT COUNT(*) FROM everybody JOIN visits USING (person)", "60"),
        ("SET extract = 'few'; SELECT COUNT(*) FROM stays JOIN visits USING (person)", "40"),
        ("DROP EXTRACT ill; SELECT COUNT(*) FROM unsaved", "30"),
        (
            "CREATE TABLE ill AS SELECT person FROM visits; REFRESH TABLE unsaved; SELECT COUNT(*) FROM calm",
            "61",
        ),
    ] {
        assert_eq!(value(&network, sql), count, "{sql}");
    }
    // It is still of the dropped extract's patients, who now have one row too many.
    study(&network, "SELECT COUNT(*) FROM unsaved").fails(2, &["extract ill has more than 60 rows"]);
    study(&network, "CREATE EXTRACT old WITH (max_rows = 99) AS SELECT person FROM stays")
        .fails(2, &["SET snapshot = 1"]);

    let mut fit = network.client("fit --format csv --model linear --table calm --extract few", "approved");
    let fitted = Ended::of(fit.arg("cost ~ 1")).succeeds();
    assert!(fitted.contains("(Intercept),3.050"), "{fitted}");
    let model = "SET extract = 'few';\n-- The mean.\nFIT linear 'cost ~ 1';\nSELECT * FROM calm;";
    assert_eq!(in_shell(&network, model), fitted);
}

#[test]
fn a_withdrawal_deletes_every_extract_and_one_command_makes_all_again_from_their_sql() {
    let network = with_extract();
    let script = "CREATE TABLE cheapest WITH (max_rows = 20) AS SELECT DISTINCT person FROM visits ORDER BY 1 LIMIT 20;
        CREATE EXTRACT first WITH (max_rows = 40) AS SELECT person FROM cheapest;
        SET extract = 'first';
        CREATE TABLE ages WITH (max_rows = 99) AS SELECT person, cost, CURRENT_DATE - day AS age FROM visits";
    study(&network, script).succeeds();
    let paid = "SELECT COUNT(*), SUM(cost) FROM ages";
    assert_eq!(value(&network, paid), "40,97.00");
    network.upload(1, "second", "1,1,2022-01-01,icu,1\n").succeeds();

    // This patient is in no extract.
    withdraw(&network, 59);
    assert!(has_no_shares(&network));
    eventually(|| study(&network, COUNT).code != Some(3));
    study(&network, COUNT).fails(2, &["erased", "REPAIR TABLES"]);
    study(&network, "SELECT COUNT(*) FROM ages JOIN visits USING (person)").fails(2, &["REPAIR TABLES"]);
    study(&network, "REPAIR TABLES").succeeds();
    assert_eq!([value(&network, COUNT), value(&network, paid)], ["60", "40,97.00"]);

    // Patient 20 takes the place of this one among the first twenty. No query has asked for the snapshot yet.
    withdraw(&network, 0);
    assert!(has_no_shares(&network));
    study(&network, "REPAIR TABLES; REPAIR TABLES").succeeds();
    assert_eq!([value(&network, COUNT), value(&network, paid)], ["58", "40,103.00"]);
    let audited = Ended::of(&mut network.client("audit", "auditor")).succeeds();
    assert!(audited.contains("AS EXTRACT"), "{audited}");
}

/// See journal/bugs/B4460.
#[test]
fn a_repair_names_the_tables_and_extracts_that_stay_unreadable() {
    let network = with_extract();
    network.upload(1, "second", "60,1,2022-01-01,a,1\n").succeeds();
    let table = "CREATE TABLE people AS SELECT person FROM visits";
    study(&network, &format!("{}; {table}", CREATE.replace("ill", "late"))).succeeds();
    let proxy = Proxy::start(&network);
    proxy.psql(table).succeeds();
    assert_eq!(study(&network, "REPAIR TABLES").stderr, "REPAIR TABLES\n");

    // The snapshot of the first extract lacks this batch, so it is only revised.
    Ended::of(&mut network.client("withdraw --batch second", "hospital-1")).succeeds();
    withdraw(&network, 0);
    let steps = ["REFRESH EXTRACT \"late\"", "REFRESH TABLE \"people\""];
    let repaired = study(&network, "REPAIR TABLES");
    assert!(steps.iter().all(|step| repaired.stderr.contains(step)), "{repaired:?}");
    assert!(!repaired.stderr.contains("\"ill\""), "{repaired:?}");
    repaired.fails(2, &["not repaired"]);
    assert_eq!(value(&network, COUNT), "58");
    let repaired = proxy.psql("REPAIR TABLES");
    assert!(repaired.stderr.starts_with("WARNING:") && repaired.stderr.contains(steps[1]), "{repaired:?}");
    assert_eq!(repaired.succeeds(), "REPAIR TABLES\n");

    study(&network, &steps.join("; ")).succeeds();
    assert_eq!(study(&network, "REPAIR TABLES").stderr, "REPAIR TABLES\n");
    assert_eq!(value(&network, &COUNT.replace("ill", "late")), "58");
}

/// See journal/bugs/B4461.
#[test]
fn a_refresh_answers_with_the_tag_that_was_written() {
    let network = with_extract();
    let script = "CREATE TABLE t AS SELECT person FROM visits; REFRESH TABLE t; REFRESH EXTRACT ill";
    assert_eq!(study(&network, script).stderr, "CREATE TABLE AS\nREFRESH TABLE\nREFRESH EXTRACT\n");
}

#[test]
fn an_extract_that_is_being_made_when_a_patient_withdraws_is_deleted_too() {
    let network = with_extract();
    let nodes: Vec<Value> =
        serde_json::from_str(&Ended::of(network.dev("ps").arg("--json")).succeeds()).unwrap();
    let worker = nodes.into_iter().find(|node| node["role"] == "worker").unwrap();
    let worker: trefoil_chaos::Node = serde_json::from_value(worker).unwrap();
    worker.signal(Signal::STOP);
    let ended = std::thread::scope(|scope| {
        let making = scope.spawn(|| study(&network, &CREATE.replace("ill", "late")));
        let audit = || Ended::of(&mut network.client("audit", "auditor")).stdout;
        eventually(|| making.is_finished() || audit().contains("\"late\""));
        let withdrawal = scope.spawn(|| withdraw(&network, 0));
        worker.signal(Signal::CONT);
        withdrawal.join().unwrap();
        making.join().unwrap()
    });
    eventually(|| has_no_shares(&network));
    study(&network, "REPAIR TABLES").succeeds();
    let count = COUNT.replace("ill", "late");
    match ended.code {
        Some(0) => assert_eq!(value(&network, &count), "58"),
        _ => study(&network, &count).fails(2, &["does not exist"]),
    }
}

#[test]
fn lost_shares_are_made_again_and_explain_and_the_statistics_count_that() {
    let network = with_extract();
    let explained = || -> Value {
        serde_json::from_str(&Ended::of(network.client("explain --json", "approved").arg(COUNT)).succeeds())
            .unwrap()
    };
    let sent = || {
        let file = network.path().join("stats.json");
        let asked =
            Ended::of(network.client("query --format csv", "approved").arg("--stats").arg(&file).arg(COUNT));
        assert_eq!(asked.succeeds(), "n\n60\n");
        serde_json::from_slice::<Value>(&std::fs::read(file).unwrap()).unwrap()["bytes_sent"][0]
            .as_u64()
            .unwrap()
    };
    let usual = explained();
    assert!(
        usual["stored_first"] == Value::Array(Vec::new()) && usual["bytes_by_party"][0] == sent(),
        "{usual}"
    );

    network.upload(1, "second", "0,1,2022-01-01,a,1\n").succeeds();
    restart(&network, || std::fs::remove_dir_all(network.path().join("party-1/store/tables")).unwrap());
    let first = explained();
    let [planned, alone] = [&first, &usual].map(|plan| plan["bytes_by_party"][0].as_u64().unwrap());
    assert!(first["stored_first"][0] == "ill" && planned > 2 * alone, "{first}");
    assert!((planned..planned + planned / 20).contains(&sent()));
    assert_eq!(explained(), usual);

    let beside = "CREATE TABLE t WITH (max_rows = 9) AS SELECT * FROM visits; SELECT COUNT(*) FROM t JOIN visits USING (person)";
    let advice = Ended::of(network.client("explain", "approved").arg(beside)).succeeds();
    assert!(advice.contains("CREATE EXTRACT") && advice.contains("must first store t"), "{advice}");
}

/// The names of all files in a folder, however deep.
fn names_in(folder: &Path) -> BTreeSet<OsString> {
    let of_entry = |path: PathBuf| {
        if path.is_dir() { names_in(&path) } else { [path.file_name().unwrap().into()].into() }
    };
    folder.read_dir().unwrap().flat_map(|entry| of_entry(entry.unwrap().path())).collect()
}

#[test]
fn no_backup_has_an_extract_and_no_party_lends_one() {
    let network = with_extract();
    let shares = names_in(&network.path().join("party-0/store/tables"));
    back_up(&network, 0);
    let backed_up = names_in(&network.path().join("backup-0"));
    assert!(shares.len() == 2 && backed_up.len() > 2 && backed_up.is_disjoint(&shares));

    // A share that was lent would have its old name, which is its commitment.
    restart(&network, || std::fs::remove_dir_all(network.path().join("party-0/store/tables")).unwrap());
    assert_eq!(value(&network, COUNT), "60");
    assert!(names_in(&network.path().join("party-0/store/tables")).is_disjoint(&shares));
}

#[test]
fn a_replacement_is_all_or_nothing() {
    let network = with_extract();
    let replace =
        |kind: &str, rows: &str| format!("CREATE OR REPLACE {kind} WITH (max_rows = 99) AS SELECT {rows}");
    let script = [
        replace("TABLE t", "person FROM visits WHERE ward = 'a'"),
        "CREATE VIEW people AS SELECT person FROM t".into(),
        replace("TABLE t", "* FROM t WHERE person < 40"),
        replace("EXTRACT ill", "person FROM people"),
    ];
    study(&network, &script.join("; ")).succeeds();
    for (sql, why) in [
        (replace("EXTRACT ill", "person + 1 FROM visits"), "must give the patients"),
        (replace("TABLE t", "persons FROM visits"), "no column persons"),
        (replace("TABLE t", "ward FROM visits"), "no column person"),
        (replace("TABLE ill", "person FROM visits"), "already exists"),
        (replace("EXTRACT t", "person FROM visits"), "already exists"),
        (replace("TABLE people", "person FROM visits"), "already exists"),
        (replace("TEMP TABLE IF NOT EXISTS t", "person FROM visits"), "IF NOT EXISTS"),
    ] {
        study(&network, &sql).fails(2, &[why]);
    }
    assert_eq!([value(&network, COUNT), value(&network, "SELECT COUNT(*) FROM people")], ["70", "40"]);
}
