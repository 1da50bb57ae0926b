//! Three operators and their clients, who take the steps of `docs/operators.md` in one folder.

use std::collections::BTreeMap;
use std::fs;
use std::process::{Child, Command};
use std::time::{Duration, Instant};

use tempfile::TempDir;

pub const COUNT: &str = "query --format csv --file count.sql --profile";

pub const DRAFT: &str = "network draft --schema schema.sql --hospitals 2";

pub struct Site {
    pub folder: TempDir,
    pub ports: [u16; 3],
    pub nodes: BTreeMap<String, Child>,
    /// What each operator has last told the others about its entry.
    pub fingerprints: [String; 3],
    /// Whether party 1 still issues certificates with the keys that it is replacing.
    pub uses_earlier_keys: bool,
    /// Variables that every node and client is given.
    pub environment: Vec<(&'static str, String)>,
    /// Otherwise a panic in any node's log fails the test.
    pub expects_panics: bool,
}

impl Drop for Site {
    fn drop(&mut self) {
        for (name, node) in self.nodes.iter_mut().filter(|_| std::thread::panicking()) {
            node.try_wait().ok().flatten().inspect(|status| eprintln!("{name} had ended with {status}."));
        }
        self.nodes.values_mut().for_each(stop);
        for name in self.nodes.keys().filter(|_| std::thread::panicking()) {
            let log = fs::read_to_string(self.folder.path().join(format!("{name}.log"))).unwrap_or_default();
            let lines: Vec<_> = log.lines().collect();
            eprintln!("The end of {name}'s log:\n{}", lines[lines.len().saturating_sub(15)..].join("\n"));
        }
        if !self.expects_panics {
            trefoil_chaos::assert_no_panic(self.folder.path());
        }
    }
}

pub fn stop(node: &mut Child) {
    let _ = node.kill().and_then(|()| node.wait());
}

impl Site {
    /// Each party has made its keys and its entry.
    pub fn new() -> Self {
        let ports = [(); 3].map(|()| trefoil_node::dev::free_port().unwrap());
        let (nodes, fingerprints, environment) = Default::default();
        let mut site = Site {
            folder: TempDir::new().unwrap(),
            ports,
            nodes,
            fingerprints,
            uses_earlier_keys: false,
            environment,
            expects_panics: false,
        };
        site.write(
            "schema.sql",
            "CREATE TABLE visits (person INT NOT NULL); CREATE INDEX ON visits (person);",
        );
        site.write("visits.csv", "person\n1\n2\n3\n");
        site.write("count.sql", "SELECT COUNT(*) AS n FROM visits");
        for p in 0..3 {
            site.publish(p, &format!("init --party {p} {} --keys keys-{p}", site.addresses(p)));
            site.write(&format!("revoked-{p}"), "");
        }
        site
    }

    pub fn addresses(&self, p: usize) -> String {
        format!("--coordinator 127.0.0.1:{} --workers 127.0.0.0/8", self.ports[p])
    }

    /// Runs a command that makes a party's entry.
    pub fn publish(&mut self, p: usize, line: &str) {
        self.fingerprints[p] = self.ok(&format!("party {line} --out party-{p}"))[..64].to_owned();
    }

    /// Drafts the next network file, and has all three sign it.
    pub fn agree(&self, policy: &str) {
        let replaces = if self.folder.path().join("network").exists() { "--replaces network" } else { "" };
        self.ok(&format!("{DRAFT} {policy} {replaces} --out network party-0 party-1 party-2"));
        for keys in ["keys-0", "keys-1", "keys-2"] {
            self.sign(keys, "network");
        }
    }

    /// The command by which an operator reads a file, having been told the true fingerprints.
    pub fn review(&self, keys: &str, file: &str) -> String {
        format!("network sign --keys {keys} {file} --confirm {}", self.fingerprints.join(" --confirm "))
    }

    pub fn sign(&self, keys: &str, file: &str) {
        let review = self.review(keys, file);
        let shown = self.expect(&review, 2, "--accept ");
        self.ok(&format!("{review} --accept {}", &shown.split_once("--accept ").unwrap().1[..64]));
    }

    fn issuer(&self, p: usize) -> String {
        format!(
            "--keys keys-{p} {}",
            if p == 1 && self.uses_earlier_keys { "--with-earlier-keys" } else { "" }
        )
    }

    /// Party 1 makes new keys, beside which the old ones count for now.
    pub fn replace_keys(&mut self) {
        self.publish(1, &format!("init --party 1 {} --keys new-keys --replaces keys-1", self.addresses(1)));
        fs::rename(self.folder.path().join("new-keys"), self.folder.path().join("keys-1")).unwrap();
    }

    pub fn read(&self, name: &str) -> String {
        fs::read_to_string(self.folder.path().join(name)).unwrap()
    }

    pub fn copy(&self, from: &str, to: &str) {
        self.write(to, &self.read(from));
    }

    /// Runs the node with these settings, in place of the one of that name.
    pub fn spawn(&mut self, name: &str) {
        self.nodes.get_mut(name).map(stop);
        let log = fs::File::options()
            .create(true)
            .append(true)
            .open(self.folder.path().join(format!("{name}.log")));
        let node = self.command(&format!("node --config {name}")).stderr(log.unwrap()).spawn().unwrap();
        self.nodes.insert(name.to_owned(), node);
    }

    pub fn command(&self, line: &str) -> Command {
        let mut command = super::trefoil_for(self.folder.path());
        command.args(line.split_whitespace()).current_dir(&self.folder).envs(self.environment.clone());
        command
    }

    /// Runs a command until it is no longer unavailable. Returns its exit code, and all that it printed.
    pub fn run(&self, line: &str) -> (i32, String) {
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
    pub fn expect(&self, line: &str, code: i32, words: &str) -> String {
        let (actual, printed) = self.run(line);
        assert!(actual == code && printed.contains(words), "{line}: exit {actual}: {printed}");
        printed
    }

    #[track_caller]
    pub fn ok(&self, line: &str) -> String {
        self.expect(line, 0, "")
    }

    pub fn write(&self, name: &str, text: &str) {
        fs::write(self.folder.path().join(name), text).unwrap();
    }

    /// Starts a node with a fresh key, in place of the one that was running. Returns the key.
    pub fn start(&mut self, p: usize, role: &str) -> String {
        let own = match role {
            "worker" => "--host 127.0.0.1 --cores 2 --memory-mib 256".into(),
            _ => format!(
                "--name a --listen 127.0.0.1:{} --catalog catalog-{p} --queries-per-day 20",
                self.ports[p]
            ),
        };
        let (name, shared) = (format!("{role}-{p}"), format!("--store store-{p} --revoked revoked-{p}"));
        let issued = self
            .ok(&format!("party {role} {} --network network {shared} {own} --out {name}", self.issuer(p)));
        self.spawn(&name);
        issued[..64].to_owned()
    }

    /// Makes the profile `name`, and returns its key.
    pub fn enrol(&self, role: &str, name: &str, days: [u32; 3]) -> String {
        let key = self.ok(&format!("enrol apply --{role} {name} --key {name}.key --out {name}.application"));
        self.write(&format!("{name}.role"), &format!("--{role} {name}"));
        self.certify(name, days);
        key.trim().to_owned()
    }

    pub fn certify(&self, name: &str, days: [u32; 3]) {
        let role = self.read(&format!("{name}.role"));
        for (p, days) in days.iter().enumerate() {
            self.ok(&format!(
                "party certify {} --days {days} {role} --out from-{p} {name}.application",
                self.issuer(p)
            ));
        }
        self.ok(&format!(
            "enrol finish --key {name}.key --network network --out {name} from-2 from-0 from-1"
        ));
    }
}
