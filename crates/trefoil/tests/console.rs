//! `trefoil console`, in a real Chromium. `scripts/test` installs it.

mod support;

use std::io::{BufRead, BufReader};
use std::process::{Command, Stdio};

use rustix::process::{Pid, Signal, kill_process};
use support::{Ended, trefoil};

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
