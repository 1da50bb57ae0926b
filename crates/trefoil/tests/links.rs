//! Links that silently drop packets, and a full disk, on a real local network.
//!
//! Each test runs itself again in namespaces of its own, where it may filter packets and mount a small disk.

use std::io::{Read, Write};
use std::net::{SocketAddr, TcpStream};
use std::process::Command;

use crate::support::{Ended, Network, eventually};
use serde_json::Value;

const INSIDE: &str = "TREFOIL_TEST_IN_NAMESPACE";
const COUNT: &str = "SELECT COUNT(DISTINCT person) AS n FROM visits";

/// Whether this is the run inside the namespaces. If not, that run is made, and has passed.
fn is_inside() -> bool {
    if std::env::var_os(INSIDE).is_some() {
        run("ip link set lo up");
        return true;
    }
    let unshare = || {
        let mut command = Command::new("unshare");
        command.args(["--map-root-user", "--net", "--mount"]);
        command
    };
    let can_filter =
        unshare().args(["nft", "add table ip cuts"]).output().is_ok_and(|it| it.status.success());
    assert!(can_filter, "this machine allows no packet filter in a namespace, so this test cannot be made");
    let name = std::thread::current().name().unwrap().to_owned();
    let mut again = unshare();
    Ended::of(again.arg(std::env::current_exe().unwrap()).args(["--exact", &name]).env(INSIDE, "1"))
        .succeeds();
    false
}

fn run(script: &str) -> String {
    Ended::of(Command::new("sh").args(["-c", script])).succeeds()
}

/// Drops all that is sent to these ports, until [`heal`].
fn cut(ports: impl IntoIterator<Item = u16>) {
    let ports: Vec<_> = ports.into_iter().map(|port| port.to_string()).collect();
    let chain = "add table ip cuts; add chain ip cuts input { type filter hook input priority 0; }";
    run(&format!("nft '{chain}; add rule ip cuts input tcp dport {{ {} }} drop'", ports.join(", ")));
}

/// Drops every other new connection to a port, and a twentieth of all else.
fn lose_packets(port: u16) {
    let chain = "add table ip cuts; add chain ip cuts input { type filter hook input priority 0; }";
    let rule = format!("add rule ip cuts input tcp dport {port}");
    run(&format!(
        "nft '{chain}; {rule} tcp flags syn numgen inc mod 2 0 drop; {rule} numgen inc mod 20 0 drop'"
    ));
}

/// Lets a few small packets a second through to a port.
fn narrow(port: u16) {
    let chain = "add table ip cuts; add chain ip cuts output { type filter hook postrouting priority 0; }";
    run(&format!(
        "tc qdisc add dev lo root handle 1: htb && tc class add dev lo classid 1:1 htb rate 4kbit burst 1 cburst 1 &&
         nft '{chain}; add rule ip cuts output tcp dport {port} meta priority set 1:1'"
    ));
}

fn heal() {
    run("nft delete table ip cuts");
}

fn status(network: &Network) -> Ended {
    Ended::of(&mut network.client("status", "researcher"))
}

fn statuses(network: &Network) -> Value {
    serde_json::from_str(&Ended::of(network.client("status", "researcher").arg("--json")).stdout).unwrap()
}

fn gate_ports(network: &Network, party: usize) -> Vec<u16> {
    let port = |worker: &Value| worker["address"].as_str().unwrap().parse::<SocketAddr>().unwrap().port();
    statuses(network)[party]["workers"].as_array().unwrap().iter().map(port).collect()
}

/// The ports on which a party's nodes of one role listen, in the order of the nodes.
fn ports(network: &Network, party: usize, role: &str) -> Vec<u16> {
    let nodes: Vec<Value> =
        serde_json::from_str(&Ended::of(network.dev("ps").arg("--json")).succeeds()).unwrap();
    let listeners = run("ss --listening --tcp --numeric --processes --no-header");
    let of_node = |node: &Value| {
        let owner = format!("pid={},", node["pid"]);
        let own = listeners.lines().filter(move |line| line.contains(&owner));
        own.map(|line| line.split_whitespace().nth(3).unwrap().parse::<SocketAddr>().unwrap().port())
    };
    nodes.iter().filter(|node| node["party"] == party && node["role"] == role).flat_map(of_node).collect()
}

/// Those of a party's only coordinator.
fn metrics(network: &Network, party: usize) -> String {
    let log = std::fs::read_to_string(network.path().join(format!("party-{party}/logs/coordinator-0.log")))
        .unwrap();
    let address = log.rsplit_once("serving health and metrics address=").unwrap().1.lines().next().unwrap();
    let (mut stream, mut page) = (TcpStream::connect(address).unwrap(), String::new());
    stream.write_all(b"GET /metrics HTTP/1.1\r\n\r\n").unwrap();
    stream.read_to_string(&mut page).unwrap();
    page
}

/// A call that hangs is ended, and so fails the test.
fn count(network: &Network) -> Ended {
    let query = network.client("query", "researcher");
    let mut bounded = Command::new("timeout");
    Ended::of(
        bounded.arg("120").arg(query.get_program()).args(query.get_args()).args(["--format", "csv", COUNT]),
    )
}

fn assert_works(network: &Network, batch: &str) {
    assert_eq!(count(network).succeeds(), "n\n3\n");
    network.upload(1, batch, "1,1,2022-01-01,a,1\n").succeeds();
    assert_eq!(count(network).succeeds(), "n\n3\n");
}

fn two_workers(more: &[&str]) -> Network {
    let network = Network::loaded(more);
    Ended::of(network.dev("up").args(["--workers", "2"])).succeeds();
    network
}

#[test]
fn work_goes_round_dead_links_between_workers_and_status_names_them() {
    if !is_inside() {
        return;
    }
    let network = Network::loaded(&[]);
    Ended::of(&mut network.dev("down")).succeeds();
    Ended::of(network.dev("up").args(["--workers", "2"]).env("TREFOIL_MONITOR", "127.0.0.1:0")).succeeds();
    let gates = gate_ports(&network, 1);
    cut(ports(&network, 1, "worker").into_iter().filter(|port| !gates.contains(port)));
    assert_works(&network, "with no fetches");
    let [a, b] = gates[..] else { panic!("there are two workers") };
    let names_both =
        |line: &str| [format!(":{a}"), format!(":{b}"), "is dead".into()].iter().all(|it| line.contains(it));
    eventually(|| status(&network).stdout.lines().any(names_both));
    status(&network).succeeds();
    let is_dead_link =
        |line: &str| line.starts_with("trefoil_impaired_link{") && line.contains(r#"impairment="dead""#);
    eventually(|| metrics(&network, 1).lines().any(is_dead_link));

    for port in gates {
        heal();
        cut([port]);
        assert_works(&network, &format!("without {port}"));
    }
    heal();
    eventually(|| !status(&network).stdout.contains("The link between"));
}

#[test]
fn a_cut_between_parties_gives_exit_3_from_queries_and_from_status() {
    if !is_inside() {
        return;
    }
    let network = two_workers(&[]);
    cut(gate_ports(&network, 2));
    let down = status(&network);
    assert_eq!(down.code, Some(3), "{}", down.stdout);
    let ticket = Ended::of(network.client("query", "researcher").args(["--detach", COUNT])).succeeds();
    // It began later, so the detached query has by then waited for longer than one that is not detached.
    count(&network).fails(3, &[]);
    assert!(status(&network).stdout.contains("No worker of party 1 has a link to a worker of party 2."));
    heal();
    let fetched = Ended::of(network.client("fetch", "researcher").args(["--format", "csv", ticket.trim()]));
    assert_eq!(fetched.succeeds(), "n\n3\n");
    assert_works(&network, "healed");
    status(&network).succeeds();
}

#[test]
fn a_standby_takes_over_from_a_coordinator_that_nobody_can_reach() {
    if !is_inside() {
        return;
    }
    let network = Network::loaded(&["--standby"]);
    for party in [0, 2] {
        let before = statuses(&network)[party]["coordinator"].clone();
        cut(ports(&network, party, "coordinator"));
        eventually(|| status(&network).code == Some(0));
        assert_ne!(statuses(&network)[party]["coordinator"], before);
        assert_works(&network, &format!("after party {party}'s takeover"));
        heal();
    }
}

#[test]
fn a_standby_that_has_just_taken_over_outlasts_a_stall_of_its_catalog() {
    if !is_inside() {
        return;
    }
    let network = Network::loaded(&["--standby"]);
    let before = statuses(&network)[2]["coordinator"].clone();
    cut(ports(&network, 2, "coordinator"));
    let logs = network.path().join("party-2/logs").display().to_string();
    eventually(|| run(&format!("cat {logs}/coordinator*")).contains("has taken over"));

    let lock = "import sqlite3, sys, time; c = sqlite3.connect(sys.argv[1]); c.execute('BEGIN IMMEDIATE'); time.sleep(3.5)";
    let catalog = network.path().join("party-2/catalog/catalog.db");
    Ended::of(Command::new("python3").args(["-c", lock]).arg(catalog)).succeeds();
    assert_works(&network, "after the stall");
    assert_ne!(statuses(&network)[2]["coordinator"], before);
}

#[test]
fn a_full_disk_refuses_uploads_and_shows_in_status_while_queries_go_on() {
    if !is_inside() {
        return;
    }
    let network = Network::loaded(&[]);
    Ended::of(&mut network.dev("down")).succeeds();
    let store = network.path().join("party-1/store").display().to_string();
    run(&format!(
        "mv {store} {store}.old; mkdir {store}; mount -t tmpfs -o size=8m disk {store}; cp -a {store}.old/. {store}"
    ));
    Ended::of(&mut network.dev("up")).succeeds();
    eventually(|| status(&network).stdout.contains("Party 1's store may lose data: its folder is on tmpfs"));

    // A small batch still fits, and the timeline that it makes does not.
    run(&format!("cat /dev/zero >{store}/ballast; truncate --size=-12K {store}/ballast"));
    let full = status(&network);
    assert!(full.code == Some(3) && full.stdout.contains("Party 1 cannot write to its store"), "{full:?}");
    assert_eq!(count(&network).succeeds(), "n\n3\n");
    network.upload(1, "second", "1,1,2022-01-01,a,1\n").fails(3, &["party 1", "its store"]);

    run(&format!("rm {store}/ballast"));
    assert_works(&network, "second");
    status(&network).succeeds();
    Ended::of(&mut network.dev("down")).succeeds();
    run(&format!("umount {store}"));
}

/// See journal/bugs/X2605.
#[test]
fn a_catalog_on_a_full_disk_takes_a_long_text_and_outlasts_a_restart() {
    if !is_inside() {
        return;
    }
    let network = Network::loaded(&[]);
    let catalog = network.path().join("party-1/catalog").display().to_string();
    let stop = || {
        Ended::of(&mut network.dev("down")).succeeds();
        // As after a clean end, there is then no journal.
        run(&format!(
            "python3 -c \"import sqlite3; c = sqlite3.connect('{catalog}/catalog.db'); c.execute('PRAGMA wal_checkpoint'); c.close()\""
        ));
    };
    let fill = || run(&format!("cat /dev/zero >>{catalog}/ballast || true"));
    stop();
    run(&format!(
        "mv {catalog} {catalog}.old; mkdir {catalog}; mount -t tmpfs -o size=16m disk {catalog}; cp -a --sparse=never {catalog}.old/. {catalog}"
    ));
    for _ in 0..2 {
        fill();
        Ended::of(&mut network.dev("up")).succeeds();
        fill();
        let long = format!("SELECT COUNT(*) FROM visits -- {}", "x".repeat(100_000));
        Ended::of(network.client("query", "researcher").arg(long)).succeeds();
        assert_eq!(count(&network).succeeds(), "n\n3\n");
        stop();
    }
    run(&format!("umount {catalog}"));
}

/// See journal/bugs/X2606.
#[test]
fn fetch_and_remerge_say_which_store_refuses_writes() {
    if !is_inside() {
        return;
    }
    let network = Network::loaded(&[]);
    let store = network.path().join("party-1/store").display().to_string();
    let make_read_only =
        |it: &str| run(&format!("mkdir -p {it}; mount --bind {it} {it}; mount -o remount,bind,ro {it}"));

    make_read_only(&format!("{store}/results"));
    let ticket =
        Ended::of(network.client("query --detach", "researcher").arg("SELECT SUM(cost) FROM visits"))
            .succeeds();
    let fetch = || Ended::of(network.client("fetch", "researcher").arg(ticket.trim()));
    fetch().fails(3, &["party 1", "fetch it later"]);
    run(&format!("umount --lazy {store}/results"));
    eventually(|| fetch().stdout.contains("109.75"));

    make_read_only(&store);
    let remerge = || Ended::of(&mut network.client("remerge", "auditor"));
    remerge().fails(3, &["party 1", "its store refuses writes"]);
    run(&format!("umount --lazy {store}"));
    remerge().succeeds();
}

#[test]
fn a_long_log_outlasts_dead_links_and_a_full_disk() {
    use crate::support::aged::*;

    if !is_inside() {
        return;
    }
    let (mut site, standbys) = aged();
    site.write("spare", &site.read("worker-1"));
    site.spawn("spare");
    let workers = || {
        let statuses: Value =
            serde_json::from_str(&once(&site, "status --json --profile eve").stdout).unwrap();
        statuses[1]["workers"].as_array().cloned().unwrap_or_default()
    };
    eventually(|| workers().len() == 2);
    cut([workers()[0]["address"].as_str().unwrap().parse::<SocketAddr>().unwrap().port()]);
    await_status(&site, Some(0), "is dead");
    assert_recovered(&site, NIGHTS + 1);
    heal();

    site.spawn(&make_standby(&site, 2, standbys[2]));
    cut([site.ports[2]]);
    assert_recovered(&site, NIGHTS + 2);
    heal();

    offline(
        &mut site,
        "mv store-1 old; mkdir store-1; mount -t tmpfs -o size=32m disk store-1; cp -a old/. store-1",
    );
    assert_recovered(&site, NIGHTS + 3);
    shell(&site, "cat /dev/zero >store-1/ballast || true");
    await_status(&site, Some(3), "Party 1 cannot write to its store");
    assert_batches(&site, NIGHTS + 3);
    once(&site, &upload_line(&format!("check-{}", NIGHTS + 4))).fails(3, &["party 1"]);
    shell(&site, "rm store-1/ballast");
    assert_recovered(&site, NIGHTS + 4);
    shell(&site, "umount --lazy store-1");
}

#[test]
fn a_long_log_outlasts_lossy_and_slow_links_between_workers() {
    use crate::support::aged::*;

    if !is_inside() {
        return;
    }
    let (mut site, _) = aged();
    site.write("spare", &site.read("worker-1"));
    site.spawn("spare");
    let workers = || status_of(&site, 1)["workers"].as_array().cloned().unwrap_or_default();
    eventually(|| workers().len() == 2);
    let ports =
        workers().into_iter().map(|it| it["address"].as_str().unwrap().parse::<SocketAddr>().unwrap().port());
    for (done, (impair, port)) in [lose_packets, narrow].into_iter().zip(ports).enumerate() {
        eventually(|| !once(&site, "status --profile eve").stdout.contains("The link between"));
        impair(port);
        let is_named = |line: &str| line.contains("The link between") && line.contains(&format!(":{port}"));
        eventually(|| once(&site, "status --profile eve").stdout.lines().any(is_named));
        once(&site, &format!("{} ada", crate::support::site::COUNT)).succeeds();
        assert_recovered(&site, NIGHTS + done + 1);
        heal();
    }
}
