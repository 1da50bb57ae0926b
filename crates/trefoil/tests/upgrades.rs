//! Running nodes switch between two programs, as `docs/upgrades.md` says.
//!
//! The later release is a copy of this build with other numbers in its stamp. So the two refuse each other's nodes, and
//! give each job another name, as real releases do. Clients and the nodes' first program are always the earlier one.

mod new_keys;
mod restored;

use std::fs;
use std::os::unix::fs::{PermissionsExt, symlink};
use std::path::{Path, PathBuf};
use std::process::Command;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::SeqCst};
use std::time::{Duration, Instant};

use serde_json::Value;
use trefoil_wire::Release;

use crate::support::{Ended, Network, SCHEMA, eventually, trefoil};

const COUNT: &str = "SELECT COUNT(*) AS n FROM visits";
const MAX_PAUSE: Duration = Duration::from_secs(30);
/// In each node's own folder, as if that were its machine.
const RELEASES: &str = "releases";

struct Upgrade {
    network: Network,
    old: String,
    new: String,
}

/// `TREFOIL_LATER_RELEASE` can name a program that was really built from other sources.
fn later_program(folder: &Path) -> PathBuf {
    if let Some(program) = std::env::var_os("TREFOIL_LATER_RELEASE") {
        return program.into();
    }
    let Release { engine, stored, .. } = Release::own();
    let stamp = |more| {
        [&b"trefoil's release stamp:"[..], &u32::to_ne_bytes(engine + more), &u32::to_ne_bytes(stored + more)]
            .concat()
    };
    let (mut bytes, program) = (fs::read(env!("CARGO_BIN_EXE_trefoil")).unwrap(), folder.join("later"));
    let [at] = Vec::from_iter(memchr::memmem::find_iter(&bytes, &stamp(0)))[..] else {
        panic!("not one stamp")
    };
    bytes[at..][..stamp(1).len()].copy_from_slice(&stamp(1));
    fs::write(&program, bytes).unwrap();
    fs::set_permissions(&program, fs::Permissions::from_mode(0o700)).unwrap();
    program
}

impl Upgrade {
    /// A network with one row, whose nodes all have both releases.
    fn prepared(options: &[&str]) -> Self {
        let network = Network::stopped();
        let [old, new] = [trefoil(), Command::new(later_program(network.path()))].map(|mut program| {
            let install =
                program.args(["upgrade", "install", "--releases"]).arg(network.path().join(RELEASES));
            Ended::of(install).succeeds().trim().to_owned()
        });
        let (schema, this) = (network.write("schema.sql", SCHEMA), Self { network, old, new });
        this.up(&[&["--policy", "open", "--hospitals", "2", "--schema", schema.to_str().unwrap()], options]
            .concat());
        for node in this.nodes() {
            symlink(
                this.network.path().join(RELEASES),
                Path::new(node["dir"].as_str().unwrap()).join(RELEASES),
            )
            .unwrap();
        }
        this.upload(0).succeeds();
        this
    }

    fn up(&self, options: &[&str]) {
        Ended::of(self.network.dev("up").args(options).env("TREFOIL_RELEASES", RELEASES)).succeeds();
    }

    fn nodes(&self) -> Vec<Value> {
        serde_json::from_str(&Ended::of(self.network.dev("ps").arg("--json")).succeeds()).unwrap()
    }

    fn upload(&self, number: u64) -> Ended {
        self.network.upload(1, &format!("batch-{number}"), &format!("{number},1,2021-03-01,a,1.00\n"))
    }

    fn ask(&self, verb: &str, words: &[&str]) -> String {
        Ended::of(self.network.client(verb, "researcher").args(words)).succeeds()
    }

    fn count(&self) -> u64 {
        number_in(&self.ask("query", &["--format", "csv", COUNT]))
    }

    /// Repeats an operator's command while it is unavailable.
    fn operate(&self, party: usize, words: &[&str]) -> Ended {
        let config = self.network.path().join(format!("party-{party}/config/coordinator-0.toml"));
        let began = Instant::now();
        loop {
            let ended = Ended::of(trefoil().arg("upgrade").args(words).arg("--config").arg(&config));
            if ended.code != Some(3) || began.elapsed() > 4 * MAX_PAUSE {
                return ended;
            }
            std::thread::sleep(Duration::from_millis(100));
        }
    }

    fn agree(&self, words: &[&str]) {
        (0..3).for_each(|party| _ = self.operate(party, words).succeeds());
    }

    /// By the kernel's word.
    fn all_run(&self, release: &str) -> bool {
        let program = |node: &Value| fs::read_link(format!("/proc/{}/exe", node["pid"])).unwrap_or_default();
        self.nodes().iter().all(|node| program(node).ends_with(format!("{release}/trefoil")))
    }

    fn switch_to(&self, release: &str) {
        self.agree(&["activate", release]);
        eventually(|| self.all_run(release));
    }
}

fn number_in(csv: &str) -> u64 {
    csv.lines().nth(1).unwrap().parse().unwrap()
}

struct SetOnDrop<'a>(&'a AtomicBool);

impl Drop for SetOnDrop<'_> {
    fn drop(&mut self) {
        self.0.store(true, SeqCst);
    }
}

#[test]
fn alone_an_upgrade_and_its_rollback_under_load_lose_nothing_and_fail_no_client() {
    let site = Upgrade::prepared(&["--workers", "2", "--standby"]);
    let (nodes, acknowledged, is_over) = (site.nodes(), AtomicU64::new(1), AtomicBool::new(false));
    let checked = |count: &dyn Fn() -> u64| {
        let (before, counted, after) = (acknowledged.load(SeqCst), count(), acknowledged.load(SeqCst));
        assert!((before..=after + 1).contains(&counted), "{counted} rows of {before} to {after}");
    };
    let upload =
        || (site.upload(acknowledged.load(SeqCst)).succeeds(), _ = acknowledged.fetch_add(1, SeqCst)).1;
    let query = || checked(&|| site.count());
    let detached = || {
        checked(&|| {
            let ticket = site.ask("query", &["--detach", COUNT]);
            let answer = site.ask("fetch", &["--format", "csv", ticket.trim()]);
            site.ask("discard", &[ticket.trim()]);
            number_in(&answer)
        })
    };
    let clients: [&(dyn Fn() + Sync); _] = [&upload, &query, &query, &detached];
    std::thread::scope(|scope| {
        let clients = clients.map(|client| {
            let is_over = &is_over;
            scope.spawn(move || {
                let (_stop, mut waits) = (SetOnDrop(is_over), Vec::new());
                while !is_over.load(SeqCst) {
                    let began = Instant::now();
                    client();
                    waits.push(began.elapsed());
                }
                waits
            })
        });
        let stop = SetOnDrop(&is_over);
        for release in [&site.new, &site.old] {
            site.switch_to(release);
            let enough = acknowledged.load(SeqCst) + 2;
            eventually(|| acknowledged.load(SeqCst) >= enough || is_over.load(SeqCst));
            assert_eq!(site.ask("explain", &[COUNT]).contains("This is an estimate"), *release == site.new);
        }
        drop(stop);
        for waits in clients.map(|client| client.join().unwrap()) {
            let longest = *waits.iter().max().unwrap();
            println!("{} calls, of which the longest took {longest:.1?}", waits.len());
            assert!(longest < MAX_PAUSE);
        }
    });
    assert_eq!((site.count(), site.nodes()), (acknowledged.load(SeqCst), nodes));
    Ended::of(&mut site.network.client("audit", "auditor")).succeeds();
}

#[test]
fn a_query_that_outlasts_the_drain_is_answered_by_the_new_release() {
    switch_under_queries(false);
}

/// See journal/bugs/K1680.
#[test]
fn so_is_one_whose_snapshot_has_been_replaced_and_it_is_charged_once() {
    switch_under_queries(true);
}

/// See journal/bugs/K1682.
#[test]
fn a_result_that_is_lost_after_a_switch_comes_back() {
    let site = Upgrade::prepared(&["--workers", "1"]);
    let ticket = site.ask("query", &["--detach", COUNT]);
    let fetch = || site.ask("fetch", &["--format", "csv", ticket.trim()]);
    let answer = fetch();
    site.switch_to(&site.new);
    assert_eq!(site.count(), 1);
    site.network.harm(|| {
        fs::rename(site.network.path().join("party-1/store/results"), site.network.path().join("lost"))
            .unwrap()
    });
    assert_eq!(fetch(), answer);
}

fn switch_under_queries(with_upload: bool) {
    let site = Upgrade::prepared(&["--workers", "1", "--delay-ms", "50"]);
    // Each division takes some 35 rounds, and an upload 60.
    let divisions =
        String::from_iter((2..if with_upload { 9 } else { 6 }).map(|n| format!(" / (person + {n})")));
    let slow = &format!("SELECT SUM(person{divisions}) + 41 + COUNT(*) AS n FROM visits");
    (0..2).for_each(|party| _ = site.operate(party, &["activate", &site.new]).succeeds());
    let ticket = site.ask("query", &["--detach", slow]);
    std::thread::scope(|scope| {
        let attached = scope.spawn(|| site.ask("query", &["--format", "csv", slow]));
        let log = || fs::read_to_string(site.network.path().join("party-0/logs/coordinator-0.log")).unwrap();
        eventually(|| log().matches(" asked ").count() == 2);
        if with_upload {
            site.upload(1).succeeds();
        }
        // Without the check of the nodes, which would take a part of the queries' time.
        let votes = site.network.path().join("votes");
        site.operate(2, &["activate", &site.new, "--offline", votes.to_str().unwrap()]).succeeds();
        // A coordinator that restarts has nothing to drain, and the others then wait no longer.
        eventually(|| log().contains("draining for a switch"));
        site.network.kill(|node| node["party"] == 2);
        site.up(&[]);
        assert_eq!(number_in(&attached.join().unwrap()), 42);
        assert!(
            log().split_once("switching releases").unwrap().1.matches("class=Query").count() >= 2,
            "{}",
            log()
        );
    });
    assert_eq!(number_in(&site.ask("fetch", &["--format", "csv", ticket.trim()])), 42);
    let audit = Ended::of(&mut site.network.client("audit --json", "auditor")).succeeds();
    assert_eq!(
        serde_json::from_str::<Value>(&audit).unwrap()["queries"].as_array().unwrap().len(),
        2,
        "{audit}"
    );
}

#[test]
fn a_switch_needs_all_three_and_stragglers_follow_it_until_finalizing_ends_the_way_back() {
    let site = Upgrade::prepared(&["--workers", "1"]);
    let (Upgrade { network, old, new }, party) = (&site, site.network.path().join("party-2"));
    let (machine, aside) = (party.join("worker-0").join(RELEASES), network.path().join("aside"));
    let status = |party| site.operate(party, &["status"]).succeeds();
    fs::rename(&machine, &aside).unwrap();
    site.operate(2, &["activate", new]).fails(2, &["is not installed at worker"]);
    site.operate(2, &["finalize", new]).fails(2, &["activate", "first"]);
    (0..2).for_each(|party| _ = site.operate(party, &["activate", new]).succeeds());
    eventually(|| status(2).matches("votes for").count() == 2);
    assert!(status(2).contains("No release has been activated") && site.count() == 1);
    fs::rename(&aside, &machine).unwrap();

    network.kill(|node| node["party"] == 2);
    Ended::of(Command::new("cp").arg("-a").args([&party, &aside])).succeeds();
    site.up(&[]);
    site.switch_to(new);
    site.upload(1).succeeds();
    site.operate(0, &["activate", &format!("9{new}")]).fails(2, &["needs no vote"]);
    let by_old_program = Ended::of(
        trefoil().args(["log", "compare", "--config"]).arg(party.join("config/coordinator-0.toml")),
    );
    assert!((by_old_program.stdout + &by_old_program.stderr).contains("must upgrade"));
    site.operate(0, &["activate", old]).succeeds();
    eventually(|| status(1).contains(&format!("Party 0 votes for {old}")));

    // Party 2 comes back with the disks and the program from before its vote.
    network.kill(|node| node["party"] == 2);
    fs::remove_dir_all(&party).unwrap();
    fs::rename(&aside, &party).unwrap();
    site.up(&[]);
    assert!(site.all_run(new) && site.count() == 2);

    // Party 0's vote has taken a number, so the others may have to vote twice.
    eventually(|| {
        (site.agree(&["finalize", new]), status(1)).1.contains(&format!("In force: {new}, storing format 6"))
    });
    site.operate(1, &["activate", old]).fails(2, &["cannot read format 6"]);
    assert!(site.all_run(new) && site.count() == 2);
}

#[test]
fn a_release_that_does_not_start_is_rolled_back_with_no_coordinator_running() {
    let site = Upgrade::prepared(&["--workers", "1"]);
    fs::write(site.network.path().join(format!("{RELEASES}/{}/trefoil", site.new)), "#!/bin/sh\nexit 1\n")
        .unwrap();
    let mut again = Command::new(later_program(site.network.path()));
    Ended::of(again.args(["upgrade", "install", "--releases"]).arg(site.network.path().join(RELEASES)))
        .fails(2, &["another program"]);
    site.agree(&["activate", &site.new]);
    eventually(|| site.nodes().len() < 6);
    site.network.kill(|node| node["role"] == "coordinator");

    let file = site.network.write("votes", "\u{7f}");
    let words = ["activate", &site.old, "--offline", file.to_str().unwrap()];
    site.operate(0, &words).fails(2, &["not a file of votes"]);
    fs::remove_file(&file).unwrap();
    (0..3).for_each(|_| site.agree(&words));
    site.up(&[]);
    assert_eq!(site.count(), 1);
}

/// See journal/bugs/K1823.
#[test]
fn a_network_that_began_in_a_later_format_says_so_and_votes_for_no_release_that_cannot_read_it() {
    let ddl =
        "CREATE TABLE visits (person INT, day DATE, code SMALLINT NOT NULL CHECK (code BETWEEN 1 AND 530));
        CREATE INDEX ON visits (person, day);";
    let network = Network::with_schema(ddl, &["--hospitals", "2"]);
    network.write("visits.csv", "person,day,code\n1,2024-02-29,530\n");
    crate::records::run(&network, "hospital-1", "upload", &["--batch", "a", "visits=visits.csv"]).succeeds();
    let operate = |line: &str| crate::backup::operate(&network, 1, &format!("upgrade {line}"));
    assert!(operate("status").succeeds().contains("Format 5 is stored"));
    operate("activate 0.1.0-e30-s2 --offline votes").fails(2, &["cannot read format 5"]);
    assert!(
        operate("activate 9.0.0-e99-s5 --offline votes").succeeds().contains("storing format 5 (step 1)")
    );
}
