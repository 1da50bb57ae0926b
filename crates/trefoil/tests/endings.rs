//! How the program's processes end, and what must not end them.

use std::fs::{self, File};
use std::net::TcpListener;
use std::process::Child;

use crate::support::{Ended, Network, eventually, trefoil};
use rustix::process::{Pid, Signal, kill_process};

/// It is killed when the test ends.
struct Node(Child);

impl Node {
    /// Runs one of party 1's nodes in place of the one that `dev up` has started.
    fn replace(network: &Network, role: &str, log: File) -> Node {
        network.kill(|node| node["party"] == 1 && node["role"] == role);
        let settings = network.path().join(format!("party-1/config/{role}-0.toml"));
        Node(trefoil().args(["node", "--config"]).arg(settings).stderr(log).spawn().unwrap())
    }
}

impl Drop for Node {
    fn drop(&mut self) {
        _ = self.0.kill().and_then(|()| self.0.wait());
    }
}

fn full_disk() -> File {
    File::options().write(true).open("/dev/full").unwrap()
}

#[test]
fn nodes_and_clients_work_with_their_logs_on_a_full_disk() {
    let network = Network::loaded(&[]);
    let _nodes = ["coordinator", "worker"].map(|role| Node::replace(&network, role, full_disk()));
    eventually(|| Ended::of(&mut network.client("status", "researcher")).code == Some(0));
    network.upload(1, "second", "1,1,2022-01-01,a,1\n").succeeds();
    let ask = |sql| {
        Ended::of(network.client("query", "researcher").args(["--format", "csv", sql]).stderr(full_disk()))
    };
    assert_eq!(ask("SELECT COUNT(*) AS n FROM visits").succeeds(), "n\n5\n");
    ask("SELECT nothing").fails(2, &[]);
}

#[test]
fn a_coordinator_that_waits_for_its_store_can_be_drained() {
    let (network, silent) = (Network::loaded(&[]), TcpListener::bind("127.0.0.1:0").unwrap());
    let (settings, log) =
        (network.path().join("party-1/config/coordinator-0.toml"), network.path().join("log"));
    let mut table: toml::Table = fs::read_to_string(&settings).unwrap().parse().unwrap();
    table["store"] = format!("http://key:secret@{}/shares", silent.local_addr().unwrap()).into();
    fs::write(&settings, table.to_string()).unwrap();
    let node = std::cell::RefCell::new(Node::replace(&network, "coordinator", File::create(&log).unwrap()));
    eventually(|| fs::read_to_string(&log).unwrap().contains("store"));
    kill_process(Pid::from_child(&node.borrow().0), Signal::TERM).unwrap();
    eventually(|| node.borrow_mut().0.try_wait().unwrap().is_some());
    assert!(node.borrow_mut().0.wait().unwrap().success());
}

/// Other threads run on meanwhile, and one that then began a TLS handshake would abort the process.
#[cfg(target_env = "gnu")]
#[test]
fn the_program_ends_without_running_the_destructors_of_its_libraries() {
    let ended = Ended::of(trefoil().args(["completions", "bash"]).env("LD_DEBUG", "libs"));
    assert!(
        ended.stderr.contains("calling init") && !ended.stderr.contains("calling fini"),
        "{}",
        ended.stderr
    );
    assert!(ended.succeeds().contains("trefoil"));
}
