//! A run of the fault suite with small pages and short timers, in which copies are lost at all three parties in turn.

use std::path::Path;

use trefoil_chaos::{check, load, nemesis, record, summary};

#[test]
fn every_promise_is_kept_when_copies_are_lost_in_turn_and_sweeps_meet_uploads() {
    let dir = tempfile::Builder::new().prefix("chaos-").tempdir().unwrap().keep();
    println!("The record and the logs stay in {} if this fails.", dir.display());
    let load = load::Options { seed: 1, hospitals: 3, researchers: 1, rows: 1500, calm_s: 1, timeout_s: 120 };
    let faults = nemesis::Options {
        faults: 0,
        burst: None,
        workers: 1,
        standby: false,
        pace_ms: 2000,
        drains: Some(0),
    };
    let path = nemesis::run_in_turn(&faults, &load, Path::new(env!("CARGO_BIN_EXE_trefoil")), &dir).unwrap();
    let record = record::read(&path).unwrap();
    println!("{}", summary::summary(&record));
    let verdict = check::check(&record);
    assert!(verdict.violations.is_empty(), "{:#?}", verdict.violations);
    assert!(dir.join("network/party-0/store/log-pages").exists(), "the short timers were not in force");
    std::fs::remove_dir_all(dir).unwrap();
}
