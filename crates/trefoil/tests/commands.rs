//! The command line, against real processes.

use crate::support::{Ended, Network, trefoil};
use serde_json::Value;

const COUNT: &str = "SELECT COUNT(*) AS n FROM visits";

fn query(network: &Network, sql: &str) -> Ended {
    Ended::of(network.client("query", "researcher").args(["--format", "csv", sql]))
}

fn json(text: &str) -> Value {
    serde_json::from_str(text).unwrap()
}

#[test]
fn the_demo_checks_its_own_answer() {
    let shown = Ended::of(trefoil().args(["demo", "--encounters", "20000", "--delay-ms", "0"])).succeeds();
    assert!(shown.contains("The answer equals the one computed in the clear"), "{shown}");
}

#[test]
fn a_query_joins_hospitals_and_costs_what_explain_says() {
    let network = Network::loaded(&[]);
    let sql = "SELECT a.ward, b.ward AS next, b.cost - a.cost AS rise FROM visits a
               LEFT JOIN visits b ON b.person = a.person AND b.day > a.day WHERE a.hospital_id = 1 ORDER BY 1";
    let stats = network.path().join("stats.json");
    let answer = Ended::of(
        network.client("query", "researcher").args(["--format", "csv", sql, "--stats"]).arg(&stats),
    );
    assert_eq!(answer.succeeds(), "ward,next,rise\na,icu,88.50\n\"b,c\",,\n");

    let stats = json(&std::fs::read_to_string(stats).unwrap());
    let plan = json(&Ended::of(network.client("explain", "researcher").args(["--json", sql])).succeeds());
    assert_eq!(stats["bytes_sent"], Value::Array(vec![plan["bytes_sent"].clone(); 3]));
    assert_eq!(stats["snapshot"], 2);
}

#[test]
fn each_node_of_a_local_network_has_a_session_of_its_own() {
    let network = Network::stopped();
    Ended::of(network.dev("up").args(["--workers", "1"]).env_remove("TREFOIL_OWN_SESSION")).succeeds();
    let nodes = json(&Ended::of(network.dev("ps").arg("--json")).succeeds());
    let leads_its_session = |node: &&Value| {
        let pid = rustix::process::Pid::from_raw(node["pid"].as_i64().unwrap() as i32);
        rustix::process::getsid(pid).ok() == pid
    };
    assert_eq!(nodes.as_array().unwrap().iter().filter(leads_its_session).count(), 6);
}

#[test]
fn a_reader_that_has_left_is_no_error() {
    let (network, (reader, writer)) = (Network::loaded(&[]), std::io::pipe().unwrap());
    drop(reader);
    Ended::of(network.dev("ps").stdout(writer)).succeeds();
}

#[test]
fn bad_input_is_refused_and_changes_nothing() {
    let network = Network::loaded(&[]);
    let good = "4,1,2022-01-01,a,1\n";
    network
        .upload(1, "second", &format!("{good}5,1,1999-01-01,a,1\n"))
        .fails(2, &["visits.csv", "row 2", "day", "2020-01-01"]);
    network.upload(2, "second", good).fails(2, &["hospital_id"]);
    network.upload(1, "first", good).fails(2, &["another name"]);
    network.upload(1, "first", "2,1,2021-03-02,\"b,c\",\n1,1,2021-03-01,a,10.50\n").succeeds();
    query(&network, "SELECT wards FROM visits").fails(2, &["wards", "here"]);
    query(&network, "SELECT SUM(1 / (person - 3)) FROM visits").fails(2, &["division by zero"]);
    Ended::of(network.client("query", "hospital-1").arg(COUNT)).fails(2, &[]);
    Ended::of(network.dev("up").args(["--hospitals", "3"])).fails(2, &["--hospitals"]);
    assert_eq!(query(&network, COUNT).succeeds(), "n\n4\n");
}

#[test]
fn a_party_that_is_down_gives_exit_3_and_loses_nothing() {
    let network = Network::loaded(&[]);
    network.kill(|node| node["party"] == 1);
    let row = "4,1,2022-01-01,a,1\n";
    assert_eq!(Ended::of(&mut network.client("status", "researcher")).code, Some(3));
    query(&network, COUNT).fails(3, &["party 1"]);
    network.upload(1, "second", row).fails(3, &[]);

    Ended::of(&mut network.dev("up")).succeeds();
    Ended::of(&mut network.client("status", "researcher")).succeeds();
    network.upload(1, "second", row).succeeds();
    Ended::of(network.client("withdraw", "hospital-2").args(["--batch", "first"])).succeeds();
    assert_eq!(query(&network, COUNT).succeeds(), "n\n3\n");
}

#[test]
fn timelines_are_merged_anew_on_request_and_when_all_copies_are_lost() {
    let network = Network::loaded(&[]);
    Ended::of(&mut network.client("remerge", "researcher")).fails(2, &["may not"]);
    assert!(Ended::of(&mut network.client("remerge", "auditor")).succeeds().contains("Snapshot 3"));
    assert_eq!(query(&network, COUNT).succeeds(), "n\n4\n");

    Ended::of(&mut network.dev("down")).succeeds();
    for party in 0..3 {
        std::fs::remove_dir_all(network.path().join(format!("party-{party}/store/timelines"))).unwrap();
    }
    Ended::of(&mut network.dev("up")).succeeds();
    crate::support::eventually(|| Ended::of(&mut network.client("status", "researcher")).code == Some(0));
    assert_eq!(query(&network, COUNT).succeeds(), "n\n4\n");
}
