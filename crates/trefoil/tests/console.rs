//! `trefoil console`, in a real Chromium. `scripts/test` installs it.

use std::io::{BufRead, BufReader};
use std::process::{Command, Stdio};

use crate::support::{Ended, Network, trefoil};
use rustix::process::{Pid, Signal, kill_process};

#[test]
fn a_researcher_builds_a_cohort_and_writes_sql() {
    let mut demo = trefoil();
    demo.args(["demo", "--console", "--encounters", "30000"]).stdout(Stdio::piped());
    let mut demo = demo.spawn().unwrap();
    let mut lines = BufReader::new(demo.stdout.take().unwrap()).lines().map_while(Result::ok);
    let session = lines.find(|line| line.starts_with("http://")).map(|link| {
        let script = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/clients/browser.py");
        Ended::of(Command::new("python3").args([script, &link]))
    });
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
    let mut console = network.client("console", "researcher").stdout(Stdio::piped()).spawn().unwrap();
    let link = BufReader::new(console.stdout.take().unwrap()).lines().next().unwrap().unwrap();
    let script = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/clients/masked.py");
    let session = Ended::of(Command::new("python3").args([script, &link]).args(std::env::var("SCREENSHOT")));
    _ = console.kill().and_then(|()| console.wait());
    session.succeeds();
}
