//! `trefoil console`, in a real Chromium. `scripts/test` installs it.

use std::io::{BufRead, BufReader, Write};
use std::net::TcpStream;
use std::path::Path;
use std::process::{Child, Command, Stdio};

use crate::support::{Ended, Network, trefoil};
use rustix::process::{Pid, Signal, kill_process};

const ROOT: &str = env!("CARGO_MANIFEST_DIR");

fn browser(script: &str) -> Command {
    let mut python = Command::new("python3");
    python.arg(format!("{ROOT}/tests/clients/{script}"));
    python
}

struct Console {
    process: Child,
    link: String,
}

impl Console {
    fn start(network: &Network, profile: &str) -> Console {
        let mut command = network.client("console", profile);
        command.env("TREFOIL_VOCABULARIES", network.path().join("fetched"));
        let mut process = command.stdout(Stdio::piped()).spawn().unwrap();
        let link = BufReader::new(process.stdout.take().unwrap()).lines().next().unwrap().unwrap();
        Console { process, link }
    }
}

impl Drop for Console {
    fn drop(&mut self) {
        _ = self.process.kill().and_then(|()| self.process.wait());
    }
}

/// One synthetic hospital under the default policy. `names` is the source of the vocabulary, in the network's folder.
fn start_synthetic(network: &Network, ddl: &str, population: &str, names: &str) {
    let call =
        |words: &str| Ended::of(trefoil().current_dir(network.path()).args(words.split(' '))).succeeds();
    network.write("schema.sql", ddl);
    call(&format!("synth --dir files --hospitals 1 --csv {population}"));
    call(&format!("vocabulary build --schema schema.sql --out names {names}"));
    call("dev up --dir . --hospitals 1 --workers 1 --schema schema.sql --vocabulary names");
    let files = std::fs::read_dir(network.path().join("files/hospital-1/night-0")).unwrap();
    let table = |file: &Path| format!("{}={}", file.file_stem().unwrap().display(), file.display());
    Ended::of(
        network.client("upload --batch all", "hospital-1").args(files.map(|it| table(&it.unwrap().path()))),
    )
    .succeeds();
}

fn with_named_drugs() -> Network {
    let network = Network::stopped();
    let drugs = "CREATE TABLE drugs (drug_id SMALLINT NOT NULL, name VARCHAR(60) NOT NULL);
        COMMENT ON TABLE drugs IS 'trefoil: vocabulary'; CREATE INDEX ON drugs (drug_id);";
    network.write(
        "drugs.csv",
        "drug_id,name\n7,Lisinopril\n14,Amlodipine\n21,Lisinopril <i>and</i> a diuretic\n",
    );
    let ddl = include_str!("../../../workload/schema.sql").to_owned() + drugs;
    start_synthetic(&network, &ddl, "--encounters 70000", "drugs.csv");
    network
}

#[test]
fn a_researcher_without_a_study_refines_a_cohort_and_gets_its_strata() {
    let network = with_named_drugs();
    Ended::of(browser("self_service.py").arg(&Console::start(&network, "researcher").link)).succeeds();
}

#[test]
fn a_comparison_gives_the_numbers_of_r() {
    let network = with_named_drugs();
    let consoles = ["approved", "researcher"].map(|profile| Console::start(&network, profile));
    Ended::of(
        browser("comparison.py").args(consoles.iter().map(|it| &it.link)).arg(network.path().join("files")),
    )
    .succeeds();
}

#[test]
fn a_definition_from_atlas_gives_its_attrition_and_a_saved_cohort() {
    let network = Network::stopped();
    let ddl = trefoil_client::synth::omop::SCHEMA.to_owned() + include_str!("../../../presets/omop/lean.sql");
    start_synthetic(&network, &ddl, "--omop 600 --rows-each 40", "files/vocabulary");
    let definition = format!("{ROOT}/../../presets/omop/cohorts/new_users.json");
    let attrition = Ended::of(network.client("cohort --format csv", "approved").arg(&definition)).succeeds();
    let [study, without] = ["approved", "researcher"].map(|profile| Console::start(&network, profile));
    Ended::of(
        browser("atlas.py")
            .args([&study.link, &without.link, &definition, &attrition])
            .arg(network.path().join("files")),
    )
    .succeeds();
}

#[test]
fn a_text_without_its_commit_is_not_reported_as_done() {
    let network = Network::loaded(&[]);
    let console = Console::start(&network, "researcher");
    let (host, token) =
        (console.link.split('/').nth(2).unwrap(), console.link.rsplit(['#', '=']).next().unwrap());
    for (ending, reply) in [("", "had no COMMIT"), ("COMMIT", "answer")] {
        let body = format!(r#"{{"sql": "BEGIN; CREATE TABLE codes (n INT); {ending}"}}"#);
        let mut stream = TcpStream::connect(host).unwrap();
        let head = format!("POST /api/run HTTP/1.0\r\nhost: {host}\r\nauthorization: Bearer {token}");
        write!(stream, "{head}\r\ncontent-length: {}\r\n\r\n{body}", body.len()).unwrap();
        let response = std::io::read_to_string(stream).unwrap();
        assert!(response.contains(reply), "{response}");
    }
}

#[test]
fn a_researcher_builds_a_cohort_and_writes_sql() {
    let mut demo = trefoil();
    demo.args(["demo", "--console", "--encounters", "30000"]).stdout(Stdio::piped());
    let mut demo = demo.spawn().unwrap();
    let mut lines = BufReader::new(demo.stdout.take().unwrap()).lines().map_while(Result::ok);
    let session =
        lines.find(|line| line.starts_with("http://")).map(|link| Ended::of(browser("browser.py").arg(link)));
    _ = kill_process(Pid::from_child(&demo), Signal::INT);
    assert!(demo.wait().unwrap().success());
    session.expect("the demo prints a link").succeeds();
}

#[test]
fn a_masked_count_is_drawn_as_masked_and_an_age_is_the_least() {
    let network = Network::guarded_with(
        "CREATE TABLE patients (patient_id BIGINT NOT NULL, birth_year SMALLINT NOT NULL CHECK (birth_year BETWEEN 1900 AND 2155));
         CREATE TABLE visits (patient_id BIGINT NOT NULL, day DATE NOT NULL CHECK (day BETWEEN '2000-01-01' AND '2030-01-01'),
                              stay SMALLINT NOT NULL CHECK (stay BETWEEN 0 AND 99));
         CREATE TABLE doses (patient_id BIGINT NOT NULL, week SMALLINT NOT NULL CHECK (week BETWEEN 0 AND 19));
         CREATE INDEX ON patients (patient_id); CREATE INDEX ON visits (patient_id, day); CREATE INDEX ON doses (patient_id);",
    );
    // One patient of the 200 is very old, and has a long stay.
    let (mut patients, mut visits) =
        ("patient_id,birth_year\n".to_owned(), "patient_id,day,stay\n1,2020-02-01,50\n".to_owned());
    for id in 1..=200 {
        patients += &format!("{id},{}\n", if id == 1 { 1921 } else { 1950 });
        patients += &if id > 100 { format!("{id},2005\n") } else { String::new() };
        visits += &format!("{id},2020-01-01,2\n");
    }
    // Only three patients have a dose in week 7.
    let doses_in = |week| (1..=if week == 7 { 3 } else { 100 }).map(move |id| format!("{id},{week}\n"));
    let doses = "patient_id,week\n".to_owned() + &(0..20).flat_map(doses_in).collect::<String>();
    let files = [("patients", &*patients), ("visits", &*visits), ("doses", &*doses)];
    network.upload_files(1, "all", &files).succeeds();
    let view = "CREATE VIEW early AS SELECT * FROM doses WHERE week < 2";
    Ended::of(network.client("query", "researcher").arg(view)).succeeds();
    Ended::of(browser("masked.py").arg(&Console::start(&network, "researcher").link)).succeeds();
}

fn in_a_small_console(check: &str) {
    let ddl = "CREATE TABLE visits (patient_id BIGINT NOT NULL, day DATE NOT NULL CHECK (day BETWEEN '2020-01-01' AND '2021-01-01'));
        CREATE INDEX ON visits (patient_id, day);";
    let network = Network::guarded_with(ddl);
    let upload = |batch, ids: std::ops::Range<u32>| {
        let rows = String::from_iter(ids.map(|id| format!("{id},2020-01-01\n{id},2020-02-01\n")));
        network.upload_files(1, batch, &[("visits", &format!("patient_id,day\n{rows}"))]).succeeds();
    };
    upload("first", 0..60);
    Ended::of(&mut network.client("snapshots keep", "researcher")).succeeds();
    upload("second", 60..90);
    for (name, rest) in [("a", 0), ("b", 1), ("c", 2)] {
        let cohort = format!(
            "SELECT patient_id, MIN(day) AS entry FROM visits WHERE patient_id % 3 = {rest} GROUP BY 1"
        );
        Ended::of(network.client("query", "researcher").arg(format!("CREATE TABLE {name} AS {cohort}")))
            .succeeds();
    }
    Ended::of(browser("choices.py").args([&Console::start(&network, "researcher").link, check])).succeeds();
}

#[test]
fn a_second_comparison_asks_before_it_replaces_the_first() {
    in_a_small_console("comparisons");
}

#[test]
fn a_comparison_opens_with_its_last_model_and_names_the_cohorts_that_it_needs() {
    in_a_small_console("forms");
}

#[test]
fn an_earlier_run_s_count_stands_beside_its_own_step() {
    in_a_small_console("runs");
}

/// See journal/bugs/B5703.
#[test]
fn an_earlier_run_keeps_its_strata() {
    in_a_small_console("strata");
}

#[test]
fn a_demo_that_is_terminated_stops_its_network() {
    let mut demo = trefoil();
    let mut demo =
        demo.args(["demo", "--console", "--encounters", "30000"]).stdout(Stdio::piped()).spawn().unwrap();
    let mut lines = BufReader::new(demo.stdout.take().unwrap()).lines().map_while(Result::ok);
    assert!(lines.any(|line| line.starts_with("http://")));
    kill_process(Pid::from_child(&demo), Signal::TERM).unwrap();
    assert!(lines.any(|line| line.starts_with("The network is stopped")));
    assert!(demo.wait().unwrap().success());
}

#[test]
fn a_reload_stays_on_the_chosen_snapshot() {
    in_a_small_console("snapshots");
}
