//! `trefoil upload --refresh`, against real processes.

use std::collections::BTreeSet;
use std::fs;
use std::io::{BufRead, BufReader, Write};
use std::path::PathBuf;
use std::process::{Child, Command, Stdio};

use rustix::process::{Pid, Signal, kill_process};

use crate::backup::back_up;
use crate::corrections::{SCHEMA, assert_holds, rows, upload, visits, withdraw};
use crate::lists::alter;
use crate::releases::{finalize, unpack};
use crate::support::aged::{await_status, start_all};
use crate::support::{Ended, Network, eventually};

/// Hospital 1 has the people 1 and 2 in the batch `a`. Hospital 2 has the person 1.
fn loaded() -> Network {
    let network = Network::with_schema(SCHEMA, &["--hospitals", "2"]);
    upload(&network, 2, "a", &[("", "visits", &visits("1,2,10,5"))]).succeeds();
    let people = ("", "people", "person,hospital_id 1,1 2,1");
    upload(&network, 1, "a", &[("", "visits", &visits("1,1,10,1 2,1,11,2")), people]).succeeds();
    network
}

/// A refresh of hospital 1 with a row in `people`, and a visit, for each of `people`.
fn command(network: &Network, options: &str, people: &[u32], opt_outs: Option<&str>) -> Command {
    let mut command = network.client(&format!("upload --refresh --batch {options}"), "hospital-1");
    let lines = |line: fn(&u32) -> String| String::from_iter(people.iter().map(line));
    for (table, text) in [
        ("visits", format!("person,hospital_id,id,cost\n{}", lines(|it| format!("{it},1,{it}0,7\n")))),
        ("people", format!("person,hospital_id\n{}", lines(|it| format!("{it},1\n")))),
        ("notes", "person,id\n".into()),
    ] {
        command.arg(format!("{table}={}", network.write(&format!("{table}.csv"), &text).display()));
    }
    if let Some(lines) = opt_outs {
        command.arg("--opt-outs").arg(network.write("opt-outs.csv", &lines.replace(' ', "\n")));
    }
    command
}

fn refresh(network: &Network, options: &str, people: &[u32], opt_outs: Option<&str>) -> Ended {
    Ended::of(&mut command(network, options, people, opt_outs))
}

fn run(network: &Network, profile: &str, line: &str) -> Ended {
    Ended::of(&mut network.client(line, profile))
}

fn people_in(network: &Network, snapshot: &str) -> Ended {
    let mut query = network.client(&format!("query --format csv --snapshot {snapshot}"), "researcher");
    Ended::of(query.arg("SELECT person FROM people ORDER BY person"))
}

/// The number under which a kept snapshot lives on, once patients have left it.
fn revision_of(network: &Network, snapshot: &str) -> String {
    crate::support::first_of(|| {
        let said = people_in(network, snapshot).stderr;
        Some(said.split_once("as snapshot ")?.1.chars().take_while(char::is_ascii_digit).collect())
    })
}

/// The folders of raw shares at all three parties.
fn raw_folders(network: &Network) -> BTreeSet<PathBuf> {
    let runtime = tokio::runtime::Runtime::new().unwrap();
    let of_party = |party| {
        let store = network.path().join(format!("party-{party}/store"));
        let folders =
            runtime.block_on(trefoil_store::Shares::open(store.to_str().unwrap()).unwrap().folders());
        folders.unwrap().into_iter().filter(|it| it.is_raw()).map(move |it| store.join(it.to_string()))
    };
    (0..3).flat_map(of_party).collect()
}

#[test]
fn a_refresh_leaves_exactly_its_rows_less_the_patients_of_lists_in_force() {
    let network = loaded();
    withdraw(&network, "--name early", "person 3").succeeds();
    upload(&network, 1, "fix", &[("--delete", "people", "person 2"), ("", "notes", "person,id 1,1")])
        .succeeds();

    let said = refresh(&network, "q1 --rows notes=0", &[2, 3, 4, 5], Some("person 4")).succeeds();
    assert!(said.contains("q1.opt-outs"), "{said}");
    assert_holds(&network, "visits", "1,2,10,5 2,1,20,7 5,1,50,7");
    assert_eq!([rows(&network, "people"), rows(&network, "notes")], ["2,1 5,1", ""]);
    assert!(run(&network, "hospital-1", "totals").succeeds().contains("people: 2 rows"));
    let listed = run(&network, "hospital-1", "batches --json").succeeds();
    let listed: Vec<serde_json::Value> = serde_json::from_str(&listed).unwrap();
    let superseded =
        listed.iter().filter(|it| it["superseded_in"].is_u64()).map(|it| &it["receipt"]["name"]["name"]);
    assert_eq!(Vec::from_iter(superseded), ["a", "fix"]);

    // Unchanged files are taken, and an empty list ends no earlier one.
    for (name, nobody) in [("q2", None), ("q4", Some("person"))] {
        refresh(&network, name, &[2, 3, 4, 5], nobody).succeeds();
        assert_eq!(rows(&network, "people"), "2,1 5,1");
    }
    // See journal/bugs/S5355.
    refresh(&network, "q5 --end-list q1.opt-outs", &[3], Some(""))
        .fails(2, &["opt-outs.csv", "needs a header"]);
    refresh(&network, "q5 --end-list nothing", &[3], Some("person"))
        .fails(2, &["no opt-out list \"nothing\""]);
    refresh(&network, "q5 --end-list early", &[2, 3, 4, 5], Some("person 5")).succeeds();
    assert_holds(&network, "people", "2,1 3,1");
}

#[test]
fn a_bad_or_partial_refresh_changes_nothing() {
    let network = loaded();
    let partial = [("", "visits", &*visits("1,1,10,1"))];
    upload(&network, 1, "q --refresh", &partial).fails(2, &["names every table", "people, notes"]);
    upload(&network, 1, "q --refresh --check", &partial).fails(2, &["names every table"]);
    refresh(&network, "q", &[3, 3], Some("person 1")).fails(2, &["person"]);
    refresh(&network, "q", &[3], Some("person 1 x")).fails(2, &["opt-outs.csv"]);
    refresh(&network, "q --replaces a", &[3], None).fails(2, &["--replaces"]);
    refresh(&network, "a", &[1, 2], Some("person 1")).fails(2, &["no part of this refresh", "another name"]);
    assert_eq!(rows(&network, "people"), "1,1 2,1");

    // The refresh has begun once it opens its list, which is a pipe.
    let (mut slow, pipe) = (command(&network, "q", &[3], None), network.path().join("pipe"));
    Ended::of(Command::new("mkfifo").arg(&pipe)).succeeds();
    let slow = slow.arg("--opt-outs").arg(&pipe).stderr(Stdio::piped()).spawn().unwrap();
    let mut list = fs::OpenOptions::new().write(true).open(&pipe).unwrap();
    // A merge would wait for a hospital that still says that it is reading.
    kill_process(Pid::from_child(&slow), Signal::STOP).unwrap();
    let night = upload(&network, 1, "night", &[("", "people", "person,hospital_id 9,1")]);
    kill_process(Pid::from_child(&slow), Signal::CONT).unwrap();
    night.succeeds();
    list.write_all(b"person\n1\n").unwrap();
    drop(list);
    let ended = slow.wait_with_output().unwrap();
    let said = String::from_utf8_lossy(&ended.stderr);
    assert!(ended.status.code() == Some(2) && said.contains("went in after the refresh began"), "{said}");
    assert_holds(&network, "people", "1,1 2,1 9,1");
    // Its only try was refused, so its name is free.
    refresh(&network, "q", &[1, 3], None).succeeds();
    assert_eq!(rows(&network, "people"), "1,1 3,1");
}

/// Kills a command once it has shared its rows. Without workers its batch passes no check, so the parties forget it at their
/// restart.
fn interrupt(network: &Network, interrupted: &mut Command) {
    network.kill(|node| node["role"] == "worker");
    let mut interrupted = interrupted.spawn().unwrap();
    let is_token = |file: fs::DirEntry| file.path().extension().is_some_and(|it| it == "ticket");
    eventually(|| {
        fs::read_dir(network.path().join("uploads-work")).into_iter().flatten().flatten().any(is_token)
    });
    interrupted.kill().and_then(|()| interrupted.wait()).unwrap();
    network.kill(|_| true);
    Ended::of(&mut network.dev("up")).succeeds();
}

/// See journal/bugs/W4265.
#[test]
fn the_repeat_of_an_interrupted_upload_adds_nothing_after_a_refresh() {
    let network = loaded();
    let file = network.write("night.csv", "person,hospital_id,id,cost\n3,1,30,7\n");
    let mut night = network.client("upload --batch night", "hospital-1");
    interrupt(&network, night.arg(format!("visits={}", file.display())));
    refresh(&network, "q", &[1, 3], None).succeeds();
    Ended::of(&mut night).fails(2, &["before your refresh"]);
    assert_eq!(rows(&network, "visits"), "1,1,10,7 1,2,10,5 3,1,30,7");
}

/// See journal/bugs/B4267.
#[test]
fn a_refresh_that_is_in_can_be_repeated_after_a_table_is_added() {
    let network = loaded();
    refresh(&network, "q", &[3], None).succeeds();
    alter(&network, &format!("{SCHEMA} CREATE TABLE labs (person BIGINT);")).succeeds();
    refresh(&network, "q", &[3], None).succeeds();
    refresh(&network, "next", &[3], None).fails(2, &["lacks labs"]);
}

/// See journal/bugs/L4261.
#[test]
fn the_repeat_of_an_interrupted_refresh_undoes_no_change_that_came_between() {
    let network = loaded();
    interrupt(&network, &mut command(&network, "q", &[1, 2], None));
    upload(&network, 1, "night", &[("", "people", "person,hospital_id 9,1")]).succeeds();
    refresh(&network, "q", &[1, 2], None).fails(2, &["went in after the refresh began"]);
    assert_eq!(rows(&network, "people"), "1,1 2,1 9,1");
    refresh(&network, "q", &[1, 2], None).fails(2, &["under a new name"]);
    refresh(&network, "q2", &[1, 2, 9], None).succeeds();
}

/// See journal/bugs/L5000 and W5001.
#[test]
fn no_repeat_after_a_party_s_absence_removes_or_doubles_rows_on_any_machine() {
    let network = loaded();
    let night = |name: &str| upload(&network, 1, name, &[("", "visits", &visits("3,1,30,7"))]);
    network.kill(|node| node["party"] == 2);
    std::thread::scope(|threads| {
        threads.spawn(|| night("monday").fails(3, &[]));
        refresh(&network, "q", &[1], None).fails(3, &[]);
    });
    Ended::of(&mut network.dev("up")).succeeds();
    upload(&network, 1, "tuesday", &[("", "people", "person,hospital_id 9,1")]).succeeds();

    let forget_the_machine = || {
        fs::remove_dir_all(network.path().join("profiles/hospital-1.notes")).unwrap();
    };
    refresh(&network, "q", &[1], Some("person 2")).fails(2, &["after the refresh began", "new name"]);
    forget_the_machine();
    refresh(&network, "q", &[1], None).fails(2, &["after the refresh began", "new name"]);
    assert_eq!(rows(&network, "people"), "1,1 2,1 9,1");

    refresh(&network, "q2", &[3, 9], None).succeeds();
    for _machine in 0..2 {
        forget_the_machine();
        night("monday --allow-duplicates").fails(2, &["before your refresh", "new name"]);
    }
    assert_eq!(rows(&network, "visits"), "1,2,10,5 3,1,30,7 9,1,90,7");
}

/// See journal/bugs/W5002.
#[test]
fn changes_that_wait_for_a_party_keep_the_order_of_their_starts() {
    let network = loaded();
    let start = |name: &str, file: PathBuf| {
        let mut command = network.client(&format!("upload --patience-s 900 --batch {name}"), "hospital-1");
        command.arg("--update").arg(format!("visits={}", file.display()));
        let mut waiting = command.stderr(Stdio::piped()).spawn().unwrap();
        await_its_wait(&mut waiting);
        waiting
    };
    let (pipe, header) = (network.path().join("pipe"), "person,hospital_id,id,cost\n");
    Ended::of(Command::new("mkfifo").arg(&pipe)).succeeds();
    network.kill(|node| node["party"] == 2);
    let night = start("night", pipe.clone());
    let fix = start("fix", network.write("fix.csv", &format!("{header}1,1,10,99\n")));
    Ended::of(&mut network.dev("up")).succeeds();
    // The night's file is read only once the correction's shares have come.
    let uploads = || network.path().join("party-2/store/uploads").read_dir().unwrap().count();
    eventually(|| uploads() > 2);
    fs::write(pipe, format!("{header}1,1,10,9999\n2,1,11,9999\n")).unwrap();
    for ended in [night, fix].map(|it| it.wait_with_output().unwrap()) {
        assert!(ended.status.success(), "{ended:?}");
    }
    assert_eq!(rows(&network, "visits"), "1,1,10,99 1,2,10,5 2,1,11,9999");
}

#[test]
fn later_changes_apply_to_a_refresh_and_bring_no_superseded_row_back() {
    let network = loaded();
    let again = |people, opt_outs| refresh(&network, "q", people, opt_outs);
    again(&[2, 3, 4], Some("person 4")).succeeds();
    upload(&network, 1, "fix", &[("--update", "visits", &visits("3,1,30,8"))]).succeeds();
    again(&[2, 3, 4], Some("person 4")).succeeds();
    again(&[2, 3], Some("person 4")).fails(2, &["other rows"]);
    again(&[2, 3, 4], Some("person 3")).fails(2, &["other rows"]);
    again(&[2, 3, 4], None).fails(2, &["another --opt-outs"]);

    let old = [("", "visits", &*visits("1,1,10,1 2,1,11,2"))];
    upload(&network, 1, "a", &old).fails(2, &["superseded", "used once"]);
    upload(&network, 1, "stale", &old).fails(2, &["stale", "\"a\""]);
    upload(&network, 1, "b --replaces a", &old).fails(2, &["superseded"]);
    upload(&network, 1, "b", &[("", "people", "person,hospital_id 3,1")]).fails(2, &["PRIMARY KEY"]);
    upload(&network, 1, "b", &[("", "people", "person,hospital_id 1,1")]).succeeds();
    run(&network, "hospital-1", "withdraw --batch a").succeeds();
    assert_holds(&network, "visits", "1,2,10,5 2,1,20,7 3,1,30,8");

    let replacement =
        [("", "visits", &*visits("3,1,30,9 6,1,60,9")), ("", "people", "person,hospital_id 6,1")];
    upload(&network, 1, "c --replaces q", &replacement).succeeds();
    assert_holds(&network, "visits", "1,2,10,5 3,1,30,8 6,1,60,9");
    refresh(&network, "last", &[7], None).succeeds();
    run(&network, "hospital-1", "withdraw --batch last").succeeds();
    assert_holds(&network, "visits", "1,2,10,5");
}

#[test]
fn a_kept_snapshot_outlives_a_refresh_and_loses_only_withdrawn_patients() {
    let network = loaded();
    upload(&network, 1, "b", &[("", "people", "person,hospital_id 3,1 4,1")]).succeeds();
    run(&network, "researcher", "snapshots keep 3").succeeds();
    refresh(&network, "q1", &[1, 5], None).succeeds();
    assert_eq!(people_in(&network, "3").succeeds(), "person\n1\n2\n3\n4\n");

    refresh(&network, "q2", &[1, 2, 5], Some("person 2")).succeeds();
    assert_eq!(people_in(&network, &revision_of(&network, "3")).succeeds(), "person\n1\n3\n4\n");

    // The patient consents again, and stays out of the kept snapshot, also under a later schema.
    alter(&network, &SCHEMA.replace("cost INT", "cost BIGINT")).succeeds();
    refresh(&network, "q3 --end-list q2.opt-outs", &[2, 5], Some("person")).succeeds();
    withdraw(&network, "--name late --wait", "person 3").succeeds();
    run(&network, "hospital-1", "withdraw --batch late").succeeds();
    assert_eq!(people_in(&network, &revision_of(&network, "3")).succeeds(), "person\n1\n4\n");
    assert_holds(&network, "people", "2,1 5,1");

    run(&network, "hospital-1", "withdraw --batch b").succeeds();
    people_in(&network, "3").fails(2, &["erased", "\"b\""]);
    assert_eq!(rows(&network, "people"), "2,1 5,1");
    // Hospital 2's batch and the last refresh are left.
    eventually(|| raw_folders(&network).len() == 2 * 3);
}

#[test]
fn superseded_batches_go_once_the_backups_have_the_refresh_and_then_leave_those_too() {
    let network = loaded();
    (0..3).for_each(|party| _ = back_up(&network, party));
    let before = raw_folders(&network);
    refresh(&network, "q", &[3], None).succeeds();
    (0..2).for_each(|party| _ = back_up(&network, party));
    // The proposer has looked for batches to discard before each of these entries.
    for name in ["b", "c"] {
        upload(&network, 2, name, &[("", "notes", &format!("person,id 1,{}", name.as_bytes()[0]))])
            .succeeds();
    }
    assert!(before.is_subset(&raw_folders(&network)));

    back_up(&network, 2);
    eventually(|| (&before - &raw_folders(&network)).len() == 3);
    let gone = &before - &raw_folders(&network);
    let in_backup = |folder: &PathBuf| {
        PathBuf::from((0..3).fold(folder.display().to_string(), |path, party| {
            path.replace(&format!("party-{party}/store"), &format!("backup-{party}"))
        }))
    };
    assert!(gone.iter().all(|it| in_backup(it).exists()));
    (0..6).for_each(|run| _ = back_up(&network, run % 3));
    assert!(gone.iter().all(|it| !in_backup(it).exists()));
    assert_holds(&network, "people", "3,1");
}

#[test]
fn a_refresh_takes_the_place_of_batches_and_lists_that_two_parties_have_lost() {
    let network = Network::with_schema(SCHEMA, &["--hospitals", "2"]);
    upload(&network, 2, "a", &[("", "visits", &visits("1,2,10,5"))]).succeeds();
    let others = raw_folders(&network);
    upload(&network, 1, "a", &[("", "people", "person,hospital_id 1,1 2,1")]).succeeds();
    withdraw(&network, "--name out --wait", "person 1").succeeds();
    let lost = &raw_folders(&network) - &others;
    network.kill(|_| true);
    lost.iter().for_each(|folder| fs::remove_dir_all(folder).unwrap());
    for party in 0..3 {
        fs::remove_dir_all(network.path().join(format!("party-{party}/store/timelines"))).unwrap();
    }
    let mut up = network.dev("up").stderr(Stdio::null()).spawn().unwrap();
    eventually(|| run(&network, "hospital-1", "batches").stderr.contains("lost shares of \"a\", \"out\""));

    refresh(&network, "q --end-list out", &[1, 2, 3], Some("person 1")).succeeds();
    assert_holds(&network, "visits", "1,2,10,5 2,1,20,7 3,1,30,7");
    run(&network, "hospital-1", "batches").succeeds();
    eventually(|| run(&network, "auditor", "status").code == Some(0));
    withdraw(&network, "--name q.opt-outs --wait", "person 1").succeeds();
    up.wait().unwrap();
}

/// See journal/bugs/B4266.
#[test]
fn a_superseded_batch_that_is_lost_is_named_with_the_step_that_works() {
    let network = Network::with_schema(SCHEMA, &["--hospitals", "1"]);
    upload(&network, 1, "a", &[("", "people", "person,hospital_id 1,1 2,1")]).succeeds();
    let lost = raw_folders(&network);
    run(&network, "researcher", "snapshots keep 1").succeeds();
    refresh(&network, "q", &[2, 3], None).succeeds();
    let is_shown_lost =
        || run(&network, "hospital-1", "batches").succeeds().contains("2 (lost, and can only be withdrawn)");
    assert!(!is_shown_lost());
    network.kill(|_| true);
    lost.iter().for_each(|folder| fs::remove_dir_all(folder).unwrap());
    let mut up = network.dev("up").stderr(Stdio::null()).spawn().unwrap();
    eventually(|| run(&network, "auditor", "status").stdout.matches("lost shares of batch").count() == 3);

    assert!(is_shown_lost());
    run(&network, "hospital-1", "withdraw --batch=a").succeeds();
    assert!(!is_shown_lost());
    withdraw(&network, "--name out --wait", "person 2").succeeds();
    assert_eq!(rows(&network, "people"), "3,1");
    up.wait().unwrap();
}

#[test]
fn a_list_reaches_superseded_rows_whose_table_is_given_a_patient_column() {
    let ddl = "CREATE TABLE people (person INT); CREATE TABLE labs (who INT, n INT);
        COMMENT ON COLUMN people.person IS 'trefoil: patient';";
    let network = Network::with_schema(ddl, &["--hospitals", "1"]);
    withdraw(&network, "--name out", "person 1").succeeds();
    upload(&network, 1, "a", &[("", "people", "person 2"), ("", "labs", "who,n 1,1 2,2")]).succeeds();
    withdraw(&network, "--name out --wait", "person 1").succeeds();
    run(&network, "researcher", "snapshots keep 3").succeeds();
    upload(&network, 1, "q --refresh --rows labs=0", &[("", "people", "person 2"), ("", "labs", "who,n")])
        .succeeds();

    alter(&network, &format!("{ddl} COMMENT ON COLUMN labs.who IS 'trefoil: patient';")).succeeds();
    assert!(people_in(&network, "3").stderr.contains("is erased"));
    let revision = revision_of(&network, "3");
    let mut query = network.client(&format!("query --format csv --snapshot {revision}"), "researcher");
    assert_eq!(Ended::of(query.arg("SELECT n FROM labs")).succeeds(), "n\n2\n");
}

#[test]
fn a_refresh_reads_its_tables_and_its_list_from_postgresql() {
    let (network, mut database) = (loaded(), trefoil_judge::Postgres::start().unwrap());
    database.load("CREATE TABLE p AS SELECT generate_series(2, 4) AS person, 1 AS hospital_id").unwrap();
    for (name, opt_outs, right) in [("q1", "false", "2,1 3,1 4,1"), ("q2", "person = 3", "2,1 4,1")] {
        let mut command = network.client(&format!("upload --refresh --batch {name}"), "hospital-1");
        command.args(["--postgresql", database.address(), "people=TABLE p"]);
        command.args([
            "visits=SELECT *, 1 AS id, 1 AS cost FROM p",
            "notes=SELECT 1 AS person, 1 AS id WHERE false",
        ]);
        Ended::of(command.arg("--opt-outs").arg(format!("SELECT person FROM p WHERE {opt_outs}"))).succeeds();
        assert_eq!(rows(&network, "people"), right);
    }
}

#[test]
fn a_network_of_stored_format_3_says_how_a_refresh_becomes_possible() {
    let mut site = unpack("2fc72f49");
    site.environment.push(("TREFOIL_RELEASES", "releases".to_owned()));
    site.ok("upgrade install");
    start_all(&mut site);
    await_status(&site, Some(0), "");
    let header = site.read("first.csv").lines().next().unwrap().to_owned();
    site.write("nothing.csv", &(header + "\n"));
    let refresh =
        "upload --profile 1 --work-dir work-1 --batch all --refresh --rows visits=0 visits=nothing.csv";
    site.expect(refresh, 2, &trefoil_wire::Release::own().to_string());
    finalize(&site);
    site.ok(refresh);
    let wards = "query --format csv --file wards.sql --profile ada";
    site.expect(wards, 0, "a,20,1200.00\nicu,20,1220.00\n");
    site.expect(&format!("{wards} --snapshot 1"), 0, "a,20,400.00\nicu,20,420.00\n");
}

#[test]
fn a_refresh_whose_own_shares_are_lost_is_sent_again_and_supersedes_nothing_more() {
    let network = loaded();
    let before = raw_folders(&network);
    refresh(&network, "q", &[2, 3], Some("person 3")).succeeds();
    withdraw(&network, "--name q.opt-outs --wait", "person 3").succeeds();
    let lost = &raw_folders(&network) - &before;
    upload(&network, 1, "later", &[("", "people", "person,hospital_id 9,1")]).succeeds();
    network.kill(|_| true);
    lost.iter().for_each(|folder| fs::remove_dir_all(folder).unwrap());
    let mut up = network.dev("up").stderr(Stdio::null()).spawn().unwrap();
    eventually(|| {
        run(&network, "hospital-1", "batches").stderr.contains("lost shares of \"q\", \"q.opt-outs\"")
    });

    refresh(&network, "q", &[2, 3], Some("person 3")).succeeds();
    assert_holds(&network, "people", "2,1 9,1");
    up.wait().unwrap();
}

/// See journal/bugs/B5005. A list asks for the schema first, which only one party can give here.
#[test]
fn a_list_waits_for_two_parties_that_are_away() {
    let network = loaded();
    network.kill(|node| node["party"] != 0);
    let mut command = network.client("withdraw --patience-s 900", "hospital-1");
    command.arg("--patients");
    let mut waiting =
        command.arg(network.write("out.csv", "person\n1\n")).stderr(Stdio::piped()).spawn().unwrap();
    await_its_wait(&mut waiting);
    Ended::of(&mut network.dev("up")).succeeds();
    assert!(waiting.wait_with_output().unwrap().status.success());
    assert_eq!(rows(&network, "people"), "2,1");
}

/// Reads what a command says, until it says that it waits for a party.
fn await_its_wait(command: &mut Child) {
    let mut said = BufReader::new(command.stderr.as_mut().unwrap()).lines().map(Result::unwrap);
    assert!(said.any(|line| line.contains("Waiting for up to")));
}
