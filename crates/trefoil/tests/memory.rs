//! Nodes stay within the memory that docs/performance.md states. See journal/bugs/U25 and X2610.

#![cfg(target_os = "linux")]

use crate::planning::{nodes, status_field};
use crate::support::{Ended, Network};

const MEMORY_MIB: u64 = 64;
const WORKER_BOUND_MIB: u64 = worker_bound_mib(MEMORY_MIB);

const fn worker_bound_mib(memory_mib: u64) -> u64 {
    memory_mib * 5 / 4 + 512
}

/// The most that any node of this role has ever had. A cap on its memory would have ended it there.
fn peak_mib(network: &Network, role: &str) -> u64 {
    nodes(network, role).into_iter().map(|pid| status_field(pid, "VmHWM:").unwrap() >> 10).max().unwrap()
}

fn start(ddl: &str, hospitals: u32) -> Network {
    Network::with_schema(
        ddl,
        &["--hospitals", &hospitals.to_string(), "--memory-mib", &MEMORY_MIB.to_string()],
    )
}

fn ask(network: &Network, sql: &str) -> Ended {
    Ended::of(network.client("query", "researcher").args(["--format", "csv", sql]))
}

fn all_at_once(count: u32, work: impl Fn(u32) + Sync) {
    let work = &work;
    std::thread::scope(|scope| (1..=count).for_each(|number| _ = scope.spawn(move || work(number))));
}

#[test]
fn the_chart_s_limit_is_the_bound_of_the_worker_in_the_guide() {
    let (_, setting) = include_str!("../../../deploy/README.md").split_once("--memory-mib ").unwrap();
    let bound_mib = worker_bound_mib(setting.split(' ').next().unwrap().parse().unwrap());
    let values = include_str!("../../../deploy/helm/trefoil-party/values.yaml");
    assert!(values.contains(&format!("limits: {{memory: {bound_mib}Mi}}")));
}

#[test]
fn wide_rows_are_checked_and_merged_within_the_bounds() {
    const HOSPITALS: u32 = 8;
    let ddl = "CREATE TABLE notes (person INT NOT NULL, title VARCHAR(200), body VARCHAR(1000)); CREATE INDEX ON notes (person);";
    let network = start(ddl, HOSPITALS);
    all_at_once(HOSPITALS, |hospital| {
        let rows =
            String::from_iter((0..40 * hospital).map(|person| format!("{person},a title,note {hospital}\n")));
        let file = network.write(&format!("{hospital}.csv"), &format!("person,title,body\n{rows}"));
        let mut upload = network.client("upload", &format!("hospital-{hospital}"));
        Ended::of(upload.args(["--batch", "first", &format!("notes={}", file.display())])).succeeds();
    });
    let sql = "SELECT COUNT(*) AS n, SUM(person) AS s FROM notes WHERE body = 'note 3'";
    assert_eq!(ask(&network, sql).succeeds(), "n,s\n120,7140\n");
    let [worker, coordinator] = ["worker", "coordinator"].map(|role| peak_mib(&network, role));
    assert!(worker <= WORKER_BOUND_MIB && coordinator <= 768, "{worker} and {coordinator} MiB");
}

#[test]
fn sorts_that_fit_only_one_by_one_all_end_and_a_larger_one_is_refused() {
    const ROWS: u32 = 60_000;
    let network = start("CREATE TABLE visits (score INT NOT NULL, note VARCHAR(24) NOT NULL);", 1);
    let rows = String::from_iter((0..ROWS).map(|row| format!("{row},note {}\n", row % 1000)));
    network.upload_files(1, "first", &[("visits", &format!("score,note\n{rows}"))]).succeeds();
    all_at_once(4, |number| {
        let sql = format!("SELECT COUNT(DISTINCT note) AS n FROM visits WHERE score < {}", 100 * number);
        assert_eq!(ask(&network, &sql).succeeds(), format!("n\n{}\n", 100 * number));
    });
    let window = |number| format!("SELECT LAG(note) OVER (ORDER BY score % {number}, note) AS a FROM visits");
    let union = Vec::from_iter((1000..1004).map(window)).join(" UNION ALL ");
    ask(&network, &format!("SELECT COUNT(a) FROM ({union}) u"))
        .fails(2, &["one task takes", "split the query"]);
    let worker = peak_mib(&network, "worker");
    assert!(worker <= WORKER_BOUND_MIB, "{worker} MiB");
}

/// See journal/bugs/B6705.
#[test]
#[ignore = "it takes minutes, and 8 GB"]
#[should_panic(expected = "a worker has had")]
fn known_issue_a_night_on_wide_rows_passes_the_bound_of_a_small_worker() {
    let ddl = "CREATE TABLE t (patient_id INT NOT NULL, hospital_id SMALLINT NOT NULL, a INT NOT NULL, note VARCHAR(1000));
        CREATE INDEX ON t (patient_id);";
    let network = Network::with_schema(ddl, &["--hospitals", "2", "--memory-mib", "450"]);
    for (hospital, numbers) in [(1, 0..62_000), (2, 62_000..62_500)] {
        let rows =
            String::from_iter(numbers.map(|it| format!("{},{hospital},{it},note {}\n", it / 3, it % 1000)));
        network
            .upload_files(hospital, "first", &[("t", &format!("patient_id,hospital_id,a,note\n{rows}"))])
            .succeeds();
    }
    let worker = peak_mib(&network, "worker");
    assert!(worker <= worker_bound_mib(450), "a worker has had {worker} MiB");
}
