//! A long query that loses what its workers hold.

use std::process::Stdio;

use serde_json::Value;

use crate::support::{Ended, Network, eventually};

const ROWS: u32 = 2000;
const SORTS: usize = 12;

/// The number of tasks of the query that party 1 runs, and the last of them that is in its store.
fn last_saved(network: &Network) -> Option<(usize, usize)> {
    let log = std::fs::read_to_string(network.path().join("party-1/logs/coordinator-0.log")).ok()?;
    let opened = log.lines().filter(|line| line.contains("opened") && line.contains("Query"));
    let field = |line: &str, name| Some(line.split_once(name)?.1.split(' ').next()?.to_owned());
    let jobs = opened.filter_map(|line| Some((field(line, "tasks=")?.parse().ok()?, field(line, "job=")?)));
    let (tasks, job): (usize, _) = jobs.max()?;
    let folders = std::fs::read_dir(network.path().join("party-1/store/scratch")).ok()?.flatten();
    let own = folders.filter(|folder| folder.file_name().to_string_lossy().starts_with(&job));
    let files = own.flat_map(|folder| std::fs::read_dir(folder.path())).flatten().flatten();
    let task = |name: String| name.strip_suffix(".record")?.split_once('-')?.0.parse().ok();
    Some((tasks, files.filter_map(|file| task(file.file_name().into_string().ok()?)).max()?))
}

/// See journal/bugs/K4662.
#[test]
fn a_worker_that_is_lost_late_in_a_sort_costs_little_and_no_cut_outlasts_the_query() {
    let network =
        Network::with_schema("CREATE TABLE t (a INT NOT NULL)", &["--hospitals=1", "--delay-ms=25"]);
    let rows = String::from_iter((0..ROWS).map(|row| format!("{row}\n")));
    network.upload_files(1, "all", &[("t", &format!("a\n{rows}"))]).succeeds();
    let regroup = |rows, _| format!("SELECT MAX(b) AS a, a AS b FROM ({rows}) t GROUP BY a");
    let sorted = (0..SORTS).fold("SELECT a, 2 * a AS b FROM t".to_owned(), regroup);
    let stats = network.path().join("stats.json");
    let mut query = network.client("query --format csv", "researcher");
    query.arg(format!("SELECT SUM(a) AS a, SUM(b) AS b FROM ({sorted}) t")).arg("--stats").arg(&stats);
    let query = query.stdout(Stdio::piped()).spawn().unwrap();

    eventually(|| last_saved(&network).is_some_and(|(tasks, saved)| 2 * saved >= tasks));
    network.kill(|node| node["party"] == 1 && node["role"] == "worker");
    Ended::of(&mut network.dev("up")).succeeds();
    let (answer, sum) = (query.wait_with_output().unwrap(), ROWS * (ROWS - 1) / 2);
    assert_eq!(String::from_utf8(answer.stdout).unwrap(), format!("a,b\n{sum},{}\n", 2 * sum));
    let stats: Value = serde_json::from_slice(&std::fs::read(stats).unwrap()).unwrap();
    let sent: u64 = stats["bytes_sent"].as_array().unwrap().iter().filter_map(Value::as_u64).sum();
    assert!(stats["bytes_wasted"].as_u64().unwrap() < sent / 3, "{stats}");
    eventually(|| last_saved(&network).is_none());
}
