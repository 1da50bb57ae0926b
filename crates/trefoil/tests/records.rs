//! What a researcher or a steward has been told outlasts lost disks and restarts, and the audit tells it truly.

use std::fs;
use std::process::Command;

use crate::support::{Ended, Network, eventually};

pub const COUNT: &str = "SELECT COUNT(*) AS n FROM visits";
pub const MOST: &str = "SELECT MAX(cost) AS most FROM visits";

/// Thirty people, under the default policy.
pub fn guarded() -> Network {
    let network = Network::guarded();
    let rows: String = (1..=30).map(|person| format!("{person},1,2021-03-01,a,{person}\n")).collect();
    network.upload(1, "first", &rows).succeeds();
    network
}

pub fn run(network: &Network, profile: &str, verb: &str, arguments: &[&str]) -> Ended {
    Ended::of(network.client(verb, profile).current_dir(network.path()).args(arguments))
}

pub fn ask(network: &Network, verb: &str, arguments: &[&str]) -> Ended {
    run(network, "researcher", verb, &[&["--format", "csv"], arguments].concat())
}

pub fn detach(network: &Network, arguments: &[&str]) -> String {
    run(network, "researcher", "query", arguments).succeeds().trim().to_owned()
}

fn audit(network: &Network) -> Ended {
    run(network, "auditor", "audit", &["--heads", "heads.toml"])
}

pub fn approve(network: &Network, study: &str, more: &[&str]) {
    let terms = ["--study", study, "--researcher", "researcher", "--out", "approval.toml"];
    run(network, "steward", "steward approve", &[&terms, more].concat()).succeeds();
    run(network, "researcher", "approvals add", &["approval.toml"]).succeeds();
}

/// Approves a study with the budget for one query, and spends that.
pub fn spend_a_budget(network: &Network) {
    run(network, "approved", "query", &[MOST]).succeeds();
    let report = run(network, "auditor", "audit", &["--json"]).succeeds();
    let report: serde_json::Value = serde_json::from_str(&report).unwrap();
    let is_it = |query: &&serde_json::Value| query["sql"] == MOST;
    let bits = report["queries"].as_array().unwrap().iter().find(is_it).unwrap()["output_bits"].to_string();
    approve(network, "small", &["--query-bits", &bits, "--day-bits", &bits]);
    ask(network, "query", &[MOST]).succeeds();
}

fn restart_without(network: &Network, parties: &[usize], folders: &[&str]) {
    network.kill(|node| parties.iter().any(|&party| node["party"] == party));
    for (party, folder) in parties.iter().flat_map(|party| folders.iter().map(move |folder| (party, folder)))
    {
        _ = fs::remove_dir_all(network.path().join(format!("party-{party}/{folder}")));
    }
    Ended::of(&mut network.dev("up")).succeeds();
}

/// Runs a script in the folder of each of these parties, while they are down.
fn offline(network: &Network, parties: &[usize], script: &str) {
    network.kill(|node| parties.iter().any(|&party| node["party"] == party));
    for party in parties {
        let folder = network.path().join(format!("party-{party}"));
        Ended::of(Command::new("sh").args(["-ec", script]).current_dir(folder)).succeeds();
    }
    Ended::of(&mut network.dev("up")).succeeds();
}

const BACK_UP: &str = "mkdir backup; cp -a store catalog backup";
const GO_BACK: &str = "rm -r store catalog; cp -a backup/store backup/catalog .";

#[test]
fn a_release_and_a_fetch_stay_in_the_audit_while_the_parties_go_back_in_turn() {
    let network = guarded();
    let ticket = detach(&network, &["--for-release", MOST]);
    eventually(|| run(&network, "researcher", "tickets", &[]).succeeds().contains("waits"));
    offline(&network, &[0, 1, 2], BACK_UP);
    let waiting = run(&network, "steward", "steward waiting", &[]).succeeds();
    run(&network, "steward", "steward release", &[waiting.split(' ').next().unwrap()]).succeeds();
    ask(&network, "fetch", &[&ticket]).succeeds();
    let shown = || run(&network, "auditor", "audit", &["--json"]).stdout;
    // In the end, the only witness is a party that had it from another.
    for parties in [&[0][..], &[1], &[2], &[0, 1], &[1, 2]] {
        offline(&network, parties, GO_BACK);
        eventually(|| shown().matches("Answered").count() == 3);
    }
    assert!(run(&network, "auditor", "audit", &[]).succeeds().contains("released by steward"));
}

#[test]
fn a_discard_comes_back_from_the_one_party_that_has_it() {
    let network = Network::loaded(&[]);
    let [discarded, other] = [(); 2].map(|()| detach(&network, &["--detach", COUNT]));
    ask(&network, "fetch", &[&discarded]).succeeds();
    ask(&network, "fetch", &[&other]).succeeds();
    offline(&network, &[0, 1, 2], BACK_UP);
    run(&network, "researcher", "discard", &[&discarded]).succeeds();
    // The second time, the witness is a party that had it from another.
    for parties in [[0, 1], [1, 2]] {
        offline(&network, &parties, GO_BACK);
        eventually(|| !run(&network, "researcher", "tickets", &[]).succeeds().contains(&discarded));
        ask(&network, "fetch", &[&discarded]).fails(2, &["no query with the ticket"]);
    }
    assert_eq!(ask(&network, "fetch", &[&other]).succeeds(), "n\n4\n");
}

#[test]
fn a_shortened_hold_stays_short_while_each_party_in_turn_goes_back() {
    let network = Network::loaded(&[]);
    let keep = |days| run(&network, "researcher", "snapshots keep", &["2", "--days", days]).succeeds();
    let last_month = || {
        let list = run(&network, "researcher", "snapshots list", &[]).succeeds();
        let row = list.lines().find(|row| row.contains("researcher")).unwrap();
        row.split_whitespace().rfind(|word| word.matches('-').count() == 2).unwrap()[..7].to_owned()
    };
    keep("100");
    let between = last_month();
    keep("300");
    offline(&network, &[0, 1, 2], BACK_UP);
    keep("1");
    for party in 0..3 {
        offline(&network, &[party], GO_BACK);
        // It waits until all three have caught up.
        ask(&network, "query", &[COUNT]).succeeds();
    }
    assert!(last_month() < between, "the hold has grown back");
}

#[test]
fn a_hold_comes_back_to_two_parties_that_must_repair_its_timeline() {
    let network = Network::loaded(&[]);
    offline(&network, &[0, 2], BACK_UP);
    run(&network, "researcher", "snapshots keep", &["2"]).succeeds();
    // A later snapshot that moves no share, so that none is lost with the two disks.
    let ddl =
        format!("{} CREATE TABLE notes (n SMALLINT); INSERT INTO notes VALUES (1);", crate::support::SCHEMA);
    Ended::of(network.dev("alter").arg("--schema").arg(network.write("schema.sql", &ddl))).succeeds();
    run(&network, "researcher", "snapshots release", &["3"]).succeeds();
    let lose_one = "for folder in store/timelines/*; do for object in $folder/*; do
        if [ -e ../party-1/$object ]; then rm $object; break; fi; done; done";
    offline(&network, &[0, 2], &format!("{GO_BACK}; {lose_one}"));
    assert_eq!(ask(&network, "query", &["--snapshot", "2", COUNT]).succeeds(), "n\n4\n");
}

#[test]
fn nothing_that_a_client_was_told_is_lost_with_all_three_catalogs() {
    let network = guarded();
    let kept = run(&network, "researcher", "snapshots keep", &[]).succeeds();
    network.upload(1, "second", "31,1,2021-03-01,a,1\n").succeeds();
    let [ticket, discarded] = [(); 2].map(|()| detach(&network, &["--detach", COUNT]));
    run(&network, "researcher", "discard", &[&discarded]).succeeds();
    run(&network, "steward", "steward withdraw", &["ended"]).succeeds();
    spend_a_budget(&network);
    audit(&network).succeeds();

    restart_without(&network, &[0, 1, 2], &["catalog"]);
    assert!(audit(&network).succeeds().contains("study small"));
    ask(&network, "query", &[MOST]).fails(2, &["left of the budget"]);
    run(&network, "researcher", "approvals remove", &["small"]).succeeds();
    assert_eq!(ask(&network, "query", &["--snapshot", kept.trim(), COUNT]).succeeds(), "n\n30\n");
    assert_eq!(ask(&network, "fetch", &[&ticket]).succeeds(), "n\n31\n");
    ask(&network, "fetch", &[&discarded]).fails(2, &["no query with the ticket"]);
    approve(&network, "ended", &[]);
    ask(&network, "query", &[MOST]).fails(2, &["withdrawn the study ended"]);
}

#[test]
fn a_hold_and_its_release_come_back_from_the_one_party_that_has_them() {
    let network = Network::loaded(&[]);
    run(&network, "researcher", "snapshots keep", &["2"]).succeeds();
    network.upload(1, "second", "4,1,2022-01-01,a,1\n").succeeds();
    // The second time, the witness is a party that had the hold from another.
    for parties in [[0, 1], [1, 2]] {
        restart_without(&network, &parties, &["catalog", "store/records/certified"]);
        assert_eq!(ask(&network, "query", &["--snapshot", "2", COUNT]).succeeds(), "n\n4\n");
    }

    let holds = |party| network.path().join(format!("party-{party}/store/records/certified"));
    let files = [0, 1].into_iter().flat_map(|party| fs::read_dir(holds(party)).unwrap());
    let backup: Vec<_> =
        files.map(|file| file.unwrap().path()).map(|path| (fs::read(&path).unwrap(), path)).collect();
    run(&network, "researcher", "snapshots release", &["2"]).succeeds();
    network.kill(|node| node["party"] != 2);
    for party in [0, 1] {
        for lost in ["catalog", "store/records/certified"] {
            fs::remove_dir_all(network.path().join(format!("party-{party}/{lost}"))).unwrap();
        }
        fs::create_dir(holds(party)).unwrap();
    }
    backup.iter().for_each(|(bytes, path)| fs::write(path, bytes).unwrap());
    Ended::of(&mut network.dev("up")).succeeds();
    ask(&network, "query", &["--snapshot", "2", COUNT]).fails(2, &["not kept"]);
    assert!(!run(&network, "researcher", "snapshots list", &[]).succeeds().contains("researcher"));
}

/// Only party 2 has it from the earlier release, so no signature proves it.
#[test]
fn a_hold_that_two_parties_have_lost_twice_over_is_shown_and_can_be_renewed() {
    let network = Network::loaded(&[]);
    network.kill(|_| true);
    tokio::runtime::Runtime::new().unwrap().block_on(async {
        let catalog = trefoil_store::catalog::open(network.path().join("party-2/catalog").to_str().unwrap())
            .await
            .unwrap();
        let (_, newest) = catalog.list("log/").await.unwrap().pop().unwrap();
        let made_s = trefoil_store::decode::<trefoil_store::Entry>(&newest).unwrap().snapshot.time_s;
        let holds = (vec![(2_u64, made_s, "researcher", made_s + 86_400)], vec![("researcher", 1_u64)]);
        assert!(catalog.swap(&[], &[("kept/holds", Some(&trefoil_store::encode(&holds)))]).await.unwrap());
    });
    restart_without(&network, &[], &[]);
    network.upload(1, "second", "4,1,2022-01-01,a,1\n").succeeds();
    assert!(run(&network, "researcher", "snapshots list", &[]).stderr.contains("snapshots keep 2"));
    run(&network, "researcher", "snapshots keep", &["2"]).succeeds();
    assert_eq!(ask(&network, "query", &["--snapshot", "2", COUNT]).succeeds(), "n\n4\n");
}

#[test]
fn one_party_s_log_is_enough_to_keep_a_budget_spent() {
    let network = guarded();
    spend_a_budget(&network);
    for parties in [&[0, 1][..], &[2]] {
        restart_without(&network, parties, &["catalog", "store/audit"]);
        eventually(|| run(&network, "auditor", "audit", &[]).code == Some(0));
    }
    ask(&network, "query", &[MOST]).fails(2, &["left of the budget"]);
}

#[test]
fn a_result_stays_in_shares_once_its_study_is_withdrawn_and_the_audit_says_what_has_left() {
    let network = guarded();
    let for_release = detach(&network, &["--for-release", MOST]);
    let shown = || run(&network, "auditor", "audit", &["--study", "for release"]).succeeds();
    let waiting = || run(&network, "steward", "steward waiting", &[]).succeeds();
    eventually(|| run(&network, "researcher", "tickets", &[]).succeeds().contains("waits"));
    assert_eq!(shown().matches("stored, not fetched").count(), 3);
    run(&network, "steward", "steward release", &[waiting().split(' ').next().unwrap()]).succeeds();
    restart_without(&network, &[0, 1, 2], &[]);
    ask(&network, "fetch", &[&for_release]).succeeds();
    assert!(shown().contains("released by steward") && shown().matches(": answered").count() == 3);

    approve(&network, "costs", &[]);
    let ticket = detach(&network, &["--detach", MOST]);
    eventually(|| run(&network, "researcher", "tickets", &[]).succeeds().matches("ready").count() == 2);
    run(&network, "steward", "steward withdraw", &["costs"]).succeeds();
    ask(&network, "fetch", &[&ticket]).fails(2, &["withdrawn the study costs"]);
}

#[test]
fn a_detached_query_that_two_parties_have_stored_outlasts_a_withdrawal_and_a_power_cut() {
    let network = Network::loaded(&[]);
    let results = |party: usize| network.path().join(format!("party-{party}/store/results"));
    // No file can be made below a file.
    fs::write(results(1), "").unwrap();
    let ticket = detach(&network, &["--detach", COUNT]);
    eventually(|| [0, 2].iter().all(|&party| results(party).exists()));
    run(&network, "hospital-2", "withdraw", &["--batch", "first"]).succeeds();

    network.kill(|_| true);
    fs::remove_file(results(1)).unwrap();
    Ended::of(&mut network.dev("up")).succeeds();
    assert_eq!(ask(&network, "fetch", &[&ticket]).succeeds(), "n\n4\n");
    assert_eq!(audit(&network).succeeds().matches(COUNT).count(), 1);
}

#[test]
fn texts_stay_out_of_the_nodes_logs_and_are_audited_as_they_are_parsed() {
    let network = Network::loaded(&[]);
    let sql = format!("{COUNT} -- no longer:\rWHERE person = 1 -- \u{202e}");
    assert_eq!(ask(&network, "query", &[&sql]).succeeds(), "n\n2\n");
    let shown = audit(&network).succeeds();
    assert!(shown.contains("no longer:\n    | WHERE person = 1 -- \\u{202e}\n"), "{shown}");
    let log = fs::read_to_string(network.path().join("party-0/logs/coordinator-0.log")).unwrap();
    assert!(log.contains("asked") && !log.contains("no longer:"));
}
