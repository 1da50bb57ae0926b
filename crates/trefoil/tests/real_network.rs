//! Sets up a network by the steps of `docs/operators.md`, with the real binary, and then works it.

use std::collections::BTreeMap;
use std::fs;
use std::net::TcpListener;
use std::process::{Child, Command, Stdio};
use std::time::{Duration, Instant};

use tempfile::TempDir;

const COUNT: &str = "query --format csv --file count.sql --profile";

struct Site {
    folder: TempDir,
    ports: [u16; 3],
    nodes: BTreeMap<String, Child>,
}

impl Drop for Site {
    fn drop(&mut self) {
        self.nodes.values_mut().for_each(stop);
    }
}

fn stop(node: &mut Child) {
    let _ = node.kill().and_then(|()| node.wait());
}

impl Site {
    fn command(&self, line: &str) -> Command {
        let mut command = Command::new(env!("CARGO_BIN_EXE_trefoil"));
        command.args(line.split_whitespace()).current_dir(&self.folder);
        command
    }

    /// Runs a command until it is no longer unavailable. Returns its exit code, and all that it printed.
    fn run(&self, line: &str) -> (i32, String) {
        let deadline = Instant::now() + Duration::from_secs(120);
        loop {
            let output = self.command(line).output().unwrap();
            if output.status.code() != Some(3) || Instant::now() > deadline {
                let printed = String::from_utf8([output.stdout, output.stderr].concat()).unwrap();
                return (output.status.code().unwrap(), printed);
            }
        }
    }

    #[track_caller]
    fn expect(&self, line: &str, code: i32, words: &str) -> String {
        let (actual, printed) = self.run(line);
        assert!(actual == code && printed.contains(words), "{line}: exit {actual}: {printed}");
        printed
    }

    #[track_caller]
    fn ok(&self, line: &str) -> String {
        self.expect(line, 0, "")
    }

    fn write(&self, name: &str, text: &str) {
        fs::write(self.folder.path().join(name), text).unwrap();
    }

    fn sign_network(&self) {
        for (p, port) in self.ports.iter().enumerate() {
            self.ok(&format!(
                "party init --party {p} --coordinator 127.0.0.1:{port} --keys keys-{p} --out party-{p}"
            ));
            self.write(&format!("revoked-{p}"), "");
        }
        self.expect("party init --party 0 --coordinator a:1 --keys keys-0 --out x", 2, "would be lost");
        self.ok("network draft --schema schema.sql --hospitals 2 --min-cell 0 --out swapped party-1 party-0 party-2");
        self.expect("network sign --keys keys-0 swapped", 2, "other keys");
        self.ok("network draft --schema schema.sql --hospitals 2 --min-cell 0 --out network party-0 party-1 party-2");
        for p in 0..3 {
            self.expect("network verify network", 2, &format!("party {p} has not signed"));
            self.ok(&format!("network sign --keys keys-{p} network"));
        }
        self.ok("network verify network");
        let signed = fs::read_to_string(self.folder.path().join("network")).unwrap();
        self.write("edited", &signed.replace("visits", "visitors"));
        self.expect("network verify edited", 2, "has not signed");
        self.expect("network sign --keys keys-0 --replaces network edited", 2, "visits is dropped");
        self.write("wider", &signed.replace("CREATE TABLE", "CREATE TABLE labs (a INT); CREATE TABLE"));
        self.expect("network sign --keys keys-0 --replaces network wider", 0, "labs is a new table");
    }

    /// Starts a node with a fresh key, in place of the one that was running. Returns the key.
    fn start(&mut self, p: usize, role: &str) -> String {
        let own = match role {
            "worker" => "--host 127.0.0.1 --cores 2 --memory-mib 256".into(),
            _ => format!(
                "--name a --listen 127.0.0.1:{} --catalog catalog-{p} --queries-per-day 20",
                self.ports[p]
            ),
        };
        let (name, shared) = (format!("{role}-{p}"), format!("--store store-{p} --revoked revoked-{p}"));
        let issued =
            self.ok(&format!("party {role} --keys keys-{p} --network network {shared} {own} --out {name}"));
        self.nodes.get_mut(&name).map(stop);
        let node = self.command(&format!("node --config {name}")).stderr(Stdio::null()).spawn().unwrap();
        self.nodes.insert(name, node);
        issued[..64].to_owned()
    }

    /// Makes the profile `name`, and returns its key.
    fn enrol(&self, role: &str, name: &str, days: [u32; 3]) -> String {
        let key = self.ok(&format!("enrol apply --{role} {name} --key {name}.key --out {name}.application"));
        self.certify(name, days);
        key.trim().to_owned()
    }

    fn certify(&self, name: &str, days: [u32; 3]) {
        for (p, days) in days.iter().enumerate() {
            self.ok(&format!(
                "party certify --keys keys-{p} --days {days} --out from-{p} {name}.application"
            ));
        }
        self.ok(&format!(
            "enrol finish --key {name}.key --network network --out {name} from-2 from-0 from-1"
        ));
    }
}

#[test]
fn three_strangers_set_up_a_network_and_each_keeps_its_own_door() {
    let listeners = [(); 3].map(|()| TcpListener::bind("127.0.0.1:0").unwrap());
    let ports = listeners.map(|listener| listener.local_addr().unwrap().port());
    let mut site = Site { folder: TempDir::new().unwrap(), ports, nodes: BTreeMap::new() };
    site.write("schema.sql", "CREATE TABLE visits (person INT NOT NULL); CREATE INDEX ON visits (person);");
    site.write("visits.csv", "person\n1\n2\n3\n");
    site.write("count.sql", "SELECT COUNT(*) AS n FROM visits");
    site.sign_network();
    let workers = [0, 1, 2].map(|p| (site.start(p, "coordinator"), site.start(p, "worker")).1);
    site.enrol("researcher", "late", [9, 0, 9]);
    let expiry = Instant::now() + Duration::from_secs(2);
    for (role, name) in [("hospital", "1"), ("researcher", "ada"), ("auditor", "eve")] {
        site.enrol(role, name, [9; 3]);
    }
    site.ok("upload --profile 1 --batch first visits=visits.csv");
    site.expect(&format!("{COUNT} ada"), 0, "n\n3\n");
    for line in [&format!("{COUNT} eve"), &format!("{COUNT} 1"), "audit --profile ada"] {
        site.expect(line, 2, "");
    }

    std::thread::sleep(expiry.saturating_duration_since(Instant::now()));
    site.expect(&format!("{COUNT} late"), 2, "expired");
    site.certify("late", [9; 3]);
    site.ok(&format!("{COUNT} late"));

    let key = site.enrol("researcher", "gone", [9; 3]);
    let detached = site.ok("query --detach --file count.sql --profile gone");
    let ticket = detached.lines().next().unwrap();
    site.expect(&format!("fetch {ticket} --profile late"), 2, "no query with the ticket");
    site.expect(&format!("fetch {ticket} --format csv --profile gone"), 0, "n\n3\n");
    site.ok(&format!("party revoke --revoked revoked-2 {key}"));
    site.expect(&format!("{COUNT} gone"), 2, "revoked");
    site.ok(&format!("party revoke --revoked revoked-1 {}", workers[1]));
    site.start(1, "worker");

    a_party_replaces_its_root_while_queries_go_on(&mut site);
    quota_outlasts_a_restart(&mut site);
    the_audit_log_outlasts_the_loss_of_each_party_in_turn(&mut site);
}

/// At each step, nodes and clients with the last network file work with those that have the next.
fn a_party_replaces_its_root_while_queries_go_on(site: &mut Site) {
    let agree = |site: &Site| {
        site.ok("network draft --schema schema.sql --hospitals 2 --min-cell 0 --out network party-0 party-1 party-2");
        let new_keys = if site.folder.path().join("new-keys").exists() { "new-keys" } else { "keys-1" };
        for keys in ["keys-0", new_keys, "keys-2"] {
            site.ok(&format!("network sign --keys {keys} network"));
        }
    };
    let roll = |site: &mut Site, parties: &[usize], asker: &str| {
        for &party in parties {
            for role in ["coordinator", "worker"] {
                site.start(party, role);
                site.ok(&format!("{COUNT} {asker}"));
            }
        }
    };
    let renew = |site: &Site| ["1", "ada", "eve", "late", "rota"].map(|name| site.certify(name, [9; 3]));
    site.enrol("researcher", "rota", [9; 3]);
    let port = site.ports[1];
    site.ok(&format!(
        "party init --party 1 --coordinator 127.0.0.1:{port} --keys new-keys --replaces party-1 --out party-1"
    ));
    agree(site);
    roll(site, &[0, 1, 2], "rota");
    renew(site);
    let folder = site.folder.path().to_owned();
    fs::copy(folder.join("rota"), folder.join("stale")).unwrap();
    fs::rename(folder.join("new-keys"), folder.join("keys-1")).unwrap();
    roll(site, &[1], "stale");
    site.write("none.csv", "person\n");
    site.ok("upload --profile 1 --batch second visits=none.csv");

    renew(site);
    site.ok("party retire --last-snapshot 1 party-1");
    agree(site);
    roll(site, &[1, 2], "late");
    site.expect(&format!("{COUNT} stale"), 2, "party 1");
    site.expect("batches --profile 1", 0, "first");
}

fn quota_outlasts_a_restart(site: &mut Site) {
    site.write("wrong.sql", "SELECT nothing FROM visits");
    let is_over = |site: &Site| site.run("query --file wrong.sql --profile ada").1.contains("quota of 20");
    assert!((0..40).any(|_| is_over(site)));
    site.ok(&format!("{COUNT} late"));
    (0..3).for_each(|p| drop(site.start(p, "coordinator")));
    site.expect(&format!("{COUNT} ada"), 2, "quota of 20");
    site.ok(&format!("{COUNT} late"));
}

fn the_audit_log_outlasts_the_loss_of_each_party_in_turn(site: &mut Site) {
    let long = format!("SELECT COUNT(*) AS n FROM visits -- {} the end", "and so on ".repeat(30));
    site.write("long.sql", &long);
    // Enough for some pages to go to the store.
    for name in ["bo", "cy", "di"] {
        site.enrol("researcher", name, [9; 3]);
        (0..10).for_each(|_| drop(site.ok(&format!("query --file long.sql --profile {name}"))));
    }
    let report = site.expect("audit --profile eve --heads heads", 0, &long);
    assert!(report.contains("not answered") && report.contains("bits of output"), "{report}");
    let shown =
        |site: &Site, filter: &str| site.ok(&format!("audit --profile eve {filter}")).matches(&long).count();
    assert_eq!(shown(site, "--researcher cy --since 2020-01-01"), 10);
    for filter in ["--researcher ada", "--until 2020-01-01", "--study none"] {
        assert_eq!(shown(site, filter), 0);
    }

    for party in 0..3 {
        site.nodes.get_mut(&format!("coordinator-{party}")).map(stop);
        site.expect("audit --profile eve", 0, &format!("party {party}'s log cannot be read"));
        fs::remove_dir_all(site.folder.path().join(format!("catalog-{party}"))).unwrap();
        // Party 0 keeps the pages in its store.
        if party > 0 {
            fs::remove_dir_all(site.folder.path().join(format!("store-{party}/audit"))).unwrap();
        }
        site.start(party, "coordinator");
        let deadline = Instant::now() + Duration::from_secs(120);
        let is_whole = |name| {
            let (code, report) = site.run(&format!("audit --profile eve --researcher {name}"));
            code == 0 && !report.contains("cannot be read") && !report.contains("no record")
        };
        while !["bo", "cy", "di"].into_iter().all(is_whole) {
            assert!(Instant::now() < deadline, "party {party}'s log was not restored");
            std::thread::sleep(Duration::from_millis(200));
        }
    }
    site.expect("audit --profile eve --heads heads", 0, "it has restored queries");
    assert_eq!(shown(site, "--heads heads"), 30);

    // If all three lose their logs at once, nothing restores them, and the auditor's own file shows that.
    for party in 0..3 {
        site.nodes.get_mut(&format!("coordinator-{party}")).map(stop);
        for folder in [format!("catalog-{party}"), format!("store-{party}/audit")] {
            _ = fs::remove_dir_all(site.folder.path().join(folder));
        }
    }
    (0..3).for_each(|party| drop(site.start(party, "coordinator")));
    site.ok(&format!("{COUNT} late"));
    site.expect("audit --profile eve --heads heads", 4, "party 0");
}
