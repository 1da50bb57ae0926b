//! Planning cannot harm a node, or a client: it is done in a child process, which has limits and ends with its query.

#![cfg(target_os = "linux")]

use std::process::{Child, Stdio};

use crate::support::{Ended, Network, SCHEMA, eventually};
use rustix::process::{Pid, Signal, kill_process};
use serde_json::Value;
use trefoil_sandbox::planning::Describe;
use trefoil_sandbox::{self as sandbox, Limits, Stopped};
use trefoil_schema::Schema;

const COUNT: &str = "SELECT COUNT(*) FROM visits";

/// DataFusion compares each aggregate with every other, for a quarter of a minute, and nothing counts that.
fn slow() -> String {
    let sums: Vec<String> = (0..19_000).map(|number| format!("SUM({number})")).collect();
    format!("SELECT 1 FROM visits HAVING 1 IN ({})", sums.join(","))
}

/// The processor time that a process has had, in hundredths of a second.
fn ticks(pid: u32) -> Option<u64> {
    let stat = std::fs::read_to_string(format!("/proc/{pid}/stat")).ok()?;
    stat.rsplit_once(')')?.1.split_whitespace().nth(11)?.parse().ok()
}

pub fn status_field(pid: u32, name: &str) -> Option<u64> {
    let status = std::fs::read_to_string(format!("/proc/{pid}/status")).ok()?;
    status.lines().find_map(|line| line.strip_prefix(name))?.split_whitespace().next()?.parse().ok()
}

/// An ended process that nobody has reaped has no memory.
fn is_running(pid: u32) -> bool {
    status_field(pid, "VmRSS:").is_some_and(|kib| kib > 0)
}

fn children(parent: u32) -> Vec<u32> {
    let pids = std::fs::read_dir("/proc")
        .unwrap()
        .filter_map(|entry| entry.ok()?.file_name().to_str()?.parse().ok());
    pids.filter(|&pid| status_field(pid, "PPid:") == Some(parent.into()) && is_running(pid)).collect()
}

fn mib_with_children(pid: u32) -> u64 {
    children(pid).into_iter().chain([pid]).filter_map(|pid| status_field(pid, "VmRSS:")).sum::<u64>() >> 10
}

pub fn nodes(network: &Network, role: &str) -> Vec<u32> {
    let nodes: Vec<Value> =
        serde_json::from_str(&Ended::of(network.dev("ps").arg("--json")).succeeds()).unwrap();
    nodes
        .iter()
        .filter(|node| node["role"] == role)
        .map(|node| node["pid"].as_u64().unwrap() as u32)
        .collect()
}

fn signal(pid: u32, signal: Signal) {
    kill_process(Pid::from_raw(pid as i32).unwrap(), signal).unwrap();
}

/// The child of `parent`, once it is at work.
fn planner_of(parent: u32) -> u32 {
    let working = || children(parent).into_iter().find(|&child| ticks(child) > Some(10));
    eventually(|| working().is_some());
    working().unwrap()
}

fn ask(network: &Network, sql: &str) -> Ended {
    Ended::of(network.client("query", "researcher").arg(sql))
}

/// A client in the background, which is killed when this is dropped.
struct Client(Child);

impl Client {
    fn asking_slowly(network: &Network, verb: &str) -> Client {
        let mut command = network.client(verb, "researcher");
        command.arg("--file").arg(network.write(&format!("{verb}.sql"), &slow()));
        Client(command.stdout(Stdio::null()).stderr(Stdio::null()).spawn().unwrap())
    }
}

impl Drop for Client {
    fn drop(&mut self) {
        _ = self.0.kill();
        _ = self.0.wait();
    }
}

#[tokio::test]
async fn a_child_is_stopped_at_its_limits() {
    sandbox::enable(env!("CARGO_BIN_EXE_trefoil").into());
    let describe = |sql: String| Describe {
        schema: Schema::parse(SCHEMA, 2).unwrap().into(),
        sql,
        marks_suppression: false,
    };
    let (brief, small) =
        (Limits { processor_s: 1, ..Limits::FULL }, Limits { memory_bytes: 32 << 20, ..Limits::FULL });
    let doubling = "SELECT x || x AS x FROM (".repeat(40) + "SELECT 'a' AS x" + &") t".repeat(40);
    for (sql, limits) in [(slow(), brief), (doubling, small)] {
        let ended = sandbox::run_within(&describe(sql), limits).await;
        assert!(matches!(ended, Err(Stopped::OverLimit)), "{ended:?}");
    }
    assert_eq!(sandbox::run(&describe(COUNT.into())).await.unwrap().unwrap().0[0].name, "count");
}

#[test]
fn planning_ends_with_its_query_or_its_parent_and_holds_up_no_other() {
    let network = Network::loaded(&[]);
    let coordinators = nodes(&network, "coordinator");
    let is_idle = || coordinators.iter().all(|&pid| children(pid).is_empty());

    // A planner that is paused never ends by itself.
    let client = Client::asking_slowly(&network, "query");
    coordinators.iter().for_each(|&pid| signal(planner_of(pid), Signal::STOP));
    ask(&network, COUNT).succeeds();
    drop(client);
    eventually(is_idle);

    // What befalls one party's planner is no sign of cheating.
    let mut client = Client::asking_slowly(&network, "query");
    signal(planner_of(coordinators[1]), Signal::KILL);
    assert_eq!(client.0.wait().unwrap().code(), Some(3));
    eventually(is_idle);

    for verb in ["explain", "query"] {
        let client = Client::asking_slowly(&network, verb);
        let parent = if verb == "explain" { client.0.id() } else { coordinators[2] };
        let orphan = planner_of(parent);
        let most = ticks(orphan).unwrap() + 300;
        signal(parent, Signal::KILL);
        eventually(|| {
            assert!(ticks(orphan) < Some(most), "it plans on without its parent");
            !is_running(orphan)
        });
    }
}

/// The most memory that any of `pids` has, with its children, while `work` goes on.
fn peak_mib(pids: &[u32], work: impl FnOnce() + Send) -> u64 {
    let mut peak = 0;
    std::thread::scope(|scope| {
        let working = scope.spawn(work);
        while !working.is_finished() {
            peak = pids.iter().map(|&pid| mib_with_children(pid)).fold(peak, u64::max);
            std::thread::sleep(std::time::Duration::from_millis(20));
        }
    });
    peak
}

const LARGE_PLANS: usize = 8;

/// Each takes 600 MB to plan.
fn detach_large_plans(network: &Network) {
    let sums: Vec<String> = (0..60).map(|more| format!("SUM(cost * person * (person + {more}))")).collect();
    let sql = format!("SELECT {} FROM visits", sums.join(", "));
    for _ in 0..LARGE_PLANS {
        Ended::of(network.client("query", "researcher").args(["--detach", &sql])).succeeds();
    }
}

#[test]
fn open_queries_with_large_plans_take_little_memory() {
    // The links are narrow so that the queries stay open.
    let network = Network::loaded(&["--memory-mib", "256"]);
    Ended::of(&mut network.dev("down")).succeeds();
    Ended::of(network.dev("up").args(["--delay-ms", "100", "--bandwidth-mbit", "1"])).succeeds();
    detach_large_plans(&network);
    for role in ["coordinator", "worker"] {
        let mib = nodes(&network, role).into_iter().map(mib_with_children).max().unwrap();
        assert!(mib < 700, "a {role} holds {mib} MiB");
    }
}

#[test]
fn a_new_coordinator_plans_its_detached_queries_in_turn() {
    // The queries stay open while a party has no worker.
    let network = Network::loaded(&[]);
    network.kill(|node| node["party"] == 2 && node["role"] == "worker");
    detach_large_plans(&network);
    network.kill(|node| node["party"] == 1 && node["role"] == "coordinator");
    let (settings, log) =
        (network.path().join("party-1/config/coordinator-0.toml"), network.write("log", ""));
    let mut start = crate::support::trefoil();
    start.args(["node", "--config"]).arg(settings).stderr(std::fs::File::create(&log).unwrap());
    let coordinator = Client(start.spawn().unwrap());
    let opened = || std::fs::read_to_string(&log).unwrap().matches("class=Query(\"researcher").count();
    let peak = peak_mib(&[coordinator.0.id()], || {
        (1..=LARGE_PLANS).for_each(|count| eventually(|| opened() >= count));
    });
    assert!(peak < 2048, "{peak} MiB");
}

#[test]
fn a_short_text_takes_little_memory_and_is_refused_by_counting() {
    let network = Network::loaded(&[]);
    let coordinators = nodes(&network, "coordinator");
    let concatenation =
        "SELECT x || x || x || x AS x FROM (".repeat(18) + "SELECT 'aaaaaaaa' AS x" + &") t".repeat(18);
    let join =
        "SET join_rows = 4294967296; SELECT COUNT(*) FROM visits a JOIN visits b ON a.cost * b.cost > 5
        AND a.person = b.person JOIN visits c ON c.person = a.person AND c.cost * a.cost > b.cost";
    let rows: String = (0..2048).map(|row| format!("{},1,2021-03-01,a,1.00\n", row / 2)).collect();
    network.upload(1, "more", &rows).succeeds();
    let peak = peak_mib(&coordinators, || {
        ask(&network, &concatenation).fails(2, &["too long"]);
        ask(&network, join).fails(2, &["too large to plan"]);
        ask(&network, COUNT).succeeds();
    });
    assert!(peak < 1024, "{peak} MiB");
    assert_eq!(nodes(&network, "coordinator"), coordinators);
}
