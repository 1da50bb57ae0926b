//! Short runs of the fault suite on the real program: every kind of fault once, under load.

use std::num::NonZero;
use std::path::Path;

use trefoil_chaos::{check, load, nemesis, record, summary};

#[test]
fn alone_every_promise_is_kept_when_the_faults_never_let_up() {
    run(None);
}

#[test]
fn every_promise_is_kept_when_the_faults_aim_at_commits() {
    run(NonZero::new(3));
}

fn run(burst: Option<NonZero<usize>>) {
    let dir = tempfile::Builder::new().prefix("chaos-").tempdir().unwrap().keep();
    println!("The record and the logs stay in {} if this fails.", dir.display());
    // No call may take longer than is promised.
    let load = load::Options { seed: 1, hospitals: 3, researchers: 1, rows: 1500, calm_s: 1, timeout_s: 120 };
    let faults = nemesis::Options {
        faults: nemesis::KINDS,
        burst,
        workers: 2,
        standby: true,
        pace_ms: 2000,
        drains: Some(3),
    };
    let path = nemesis::run(&faults, &load, Path::new(env!("CARGO_BIN_EXE_trefoil")), &dir).unwrap();
    let record = record::read(&path).unwrap();
    println!("{}", summary::summary(&record));
    let verdict = check::check(&record);
    assert!(verdict.violations.is_empty(), "{:#?}", verdict.violations);
    assert!(verdict.twins_compared > 0);
    std::fs::remove_dir_all(dir).unwrap();
}
