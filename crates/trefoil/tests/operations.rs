//! What an operator sees of a real local network, and its drain under load.

use std::io::{Read, Write};
use std::net::TcpStream;
use std::process::{Command, Stdio};
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};
use std::time::Duration;

use crate::support::{Ended, Network, eventually};
use serde_json::Value;

const COUNT: &str = "SELECT COUNT(DISTINCT person) AS n FROM visits";
const ALERTS: &str = include_str!("../../../deploy/prometheus/alerts.yml");

fn up(network: &Network) {
    let watched = [("TREFOIL_MONITOR", "127.0.0.1:0"), ("TREFOIL_LOG_FORMAT", "json")];
    Ended::of(network.dev("up").args(["--workers", "2"]).envs(watched)).succeeds();
}

/// A network with standbys, whose nodes serve metrics and have logged nothing but JSON.
fn watched() -> Network {
    let network = Network::loaded(&["--standby"]);
    Ended::of(&mut network.dev("down")).succeeds();
    (0..3).for_each(|party| {
        std::fs::remove_dir_all(network.path().join(format!("party-{party}/logs"))).unwrap()
    });
    up(&network);
    network
}

fn log(network: &Network, party: usize, node: &str) -> Vec<Value> {
    let text =
        std::fs::read_to_string(network.path().join(format!("party-{party}/logs/{node}.log"))).unwrap();
    let whole_lines = text.split_inclusive('\n').filter(|line| line.ends_with('\n'));
    whole_lines.map(|line| serde_json::from_str(line).unwrap()).collect()
}

/// The status code and the body.
fn get(network: &Network, party: usize, node: &str, path: &str) -> (u16, String) {
    let serving = || {
        log(network, party, node).into_iter().rfind(|line| line["message"] == "serving health and metrics")
    };
    eventually(|| serving().is_some());
    let mut stream = TcpStream::connect(serving().unwrap()["address"].as_str().unwrap()).unwrap();
    let mut response = String::new();
    write!(stream, "GET {path} HTTP/1.1\r\nHost: node\r\n\r\n").unwrap();
    stream.read_to_string(&mut response).unwrap();
    (response[9..12].parse().unwrap(), response.split_once("\r\n\r\n").unwrap().1.to_owned())
}

fn in_charge(network: &Network, party: usize) -> &'static str {
    let says_so = |node: &&str| get(network, party, node, "/readyz") == (200, "in charge\n".into());
    let find = || ["coordinator-0", "coordinator-1"].into_iter().find(says_so);
    (0..100).find_map(|_| find().or_else(|| (std::thread::sleep(Duration::from_secs(1)), None).1)).unwrap()
}

fn count(network: &Network) -> Ended {
    Ended::of(network.client("query", "researcher").args(["--format", "csv", COUNT]))
}

#[test]
fn metrics_are_well_formed_feed_every_alert_and_name_nobody() {
    let network = watched();
    count(&network).succeeds();
    let coordinator = in_charge(&network, 1);
    let metrics = |node| get(&network, 1, node, "/metrics").1;
    eventually(|| metrics(coordinator).contains("trefoil_probe_seconds{target=\"party-2\"}"));
    eventually(|| metrics(coordinator).contains("trefoil_self_test_passed{step=\"query\"} 1"));
    eventually(|| get(&network, 1, "worker-0", "/readyz").0 == 200);
    assert_eq!(get(&network, 1, "worker-0", "/healthz").0, 200);
    assert_eq!(get(&network, 1, "worker-0", "/").0, 404);

    let pages = [metrics(coordinator), metrics("worker-0")];
    assert!(
        pages[0].contains("trefoil_queries_total{ending=\"answered\"}")
            && pages[0].contains("trefoil_snapshot 2")
    );
    for page in &pages {
        assert!(
            !["researcher", "visits", "first", "hospital"].iter().any(|word| page.contains(word)),
            "{page}"
        );
        let file = std::fs::File::open(network.write("metrics", page)).unwrap();
        Ended::of(Command::new("promtool").args(["check", "metrics"]).stdin(Stdio::from(file))).succeeds();
    }
    let words = ALERTS.split(|letter: char| letter != '_' && !letter.is_alphanumeric());
    // So little work tells no pace, and no link is impaired.
    let is_due = |word: &&str| !word.ends_with("pace_ratio") && *word != "trefoil_impaired_link";
    for name in words.filter(|word| word.starts_with("trefoil_")).filter(is_due) {
        assert!(pages.concat().contains(&format!("# TYPE {name} ")), "no node gives {name}");
    }
}

#[test]
fn draining_fails_no_query() {
    let (network, over, answers) = (watched(), AtomicBool::new(false), AtomicUsize::new(0));
    let drain = |party: usize, node: &str| {
        let config = network.path().join(format!("party-{party}/config/{node}.toml"));
        Ended::of(crate::support::trefoil().args(["drain", "--config"]).arg(config)).succeeds();
        assert!(log(&network, party, node).iter().any(|line| line["message"] == "drained"));
        // The network goes on without it.
        let before = answers.load(Ordering::Relaxed);
        eventually(|| answers.load(Ordering::Relaxed) > before + 3);
    };
    std::thread::scope(|scope| {
        let draining = scope.spawn(|| {
            eventually(|| answers.load(Ordering::Relaxed) > 0);
            for party in [0, 2] {
                drain(party, "worker-0");
                drain(party, in_charge(&network, party));
            }
        });
        for _ in 0..2 {
            scope.spawn(|| {
                while !over.load(Ordering::Relaxed) {
                    assert_eq!(count(&network).succeeds(), "n\n3\n");
                    answers.fetch_add(1, Ordering::Relaxed);
                }
            });
        }
        for (command, words) in [("explain", &["SELECT COUNT(*) FROM visits"][..]), ("snapshots keep", &[])] {
            let (network, over) = (&network, &over);
            scope.spawn(move || {
                while !over.load(Ordering::Relaxed) {
                    crate::records::run(network, "researcher", command, words).succeeds();
                }
            });
        }
        let drained = draining.join();
        over.store(true, Ordering::Relaxed);
        drained.unwrap();
    });
}
