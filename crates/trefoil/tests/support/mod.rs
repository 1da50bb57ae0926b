//! A real local network, driven through the binary as a user would.

pub mod aged;
mod harm;
pub mod link;
pub mod relays;
pub mod site;

use std::path::{Path, PathBuf};
use std::process::{Command, Output};
use std::time::{Duration, Instant};

use rustix::process::Signal;
use serde_json::Value;
use tempfile::TempDir;

/// Nothing in the engine knows the Tidewater tables, so these tests use others.
pub const SCHEMA: &str = "
    CREATE TABLE visits (
        person INTEGER NOT NULL,
        hospital_id SMALLINT NOT NULL,
        day DATE NOT NULL CHECK (day BETWEEN DATE '2020-01-01' AND DATE '2029-12-31'),
        ward VARCHAR(3) CHECK (ward IN ('a', 'b,c', 'icu')),
        cost DECIMAL(6, 2) CHECK (cost >= 0)
    );
    CREATE INDEX visits_by_person ON visits (person, day);";

pub const HEADER: &str = "person,hospital_id,day,ward,cost\n";

/// Many tests leave a party down, and read what an upload then says. So none waits for it, unless it gives `--patience-s`.
pub fn trefoil() -> Command {
    let mut command = Command::new(env!("CARGO_BIN_EXE_trefoil"));
    command.env("TREFOIL_PATIENCE_S", "0");
    // Many tests list a patient before there are rows. `matches.rs` tests the default.
    command.env("TREFOIL_ALLOW_UNMATCHED", "true");
    command
}

/// A fault must be noticed in the time that users get.
#[track_caller]
fn assert_real_deadlines() {
    let second = std::time::Duration::from_secs(1);
    assert_eq!(
        trefoil_wire::stretched(second),
        second,
        ".config/nextest.toml stretches a test that causes faults"
    );
}

/// The program, for the network in `folder`. Uploads that share a work folder take turns, so each network has its own.
pub fn trefoil_for(folder: &Path) -> Command {
    let mut command = trefoil();
    command.env("TREFOIL_WORK_DIR", folder.join("uploads-work"));
    command
}

#[track_caller]
pub fn eventually(holds: impl Fn() -> bool) {
    first_of(|| holds().then_some(()));
}

/// The first thing that `look` finds. A second look might find nothing, if another party answers it first.
#[track_caller]
pub fn first_of<T>(mut look: impl FnMut() -> Option<T>) -> T {
    let deadline = Instant::now() + Duration::from_secs(120);
    loop {
        if let Some(found) = look() {
            return found;
        }
        assert!(Instant::now() < deadline, "it never happened");
        std::thread::sleep(Duration::from_millis(50));
    }
}

/// How a command ended.
#[derive(Debug)]
pub struct Ended {
    pub code: Option<i32>,
    pub stdout: String,
    pub stderr: String,
}

impl Ended {
    pub fn of(command: &mut Command) -> Ended {
        let Output { status, stdout, stderr } =
            command.output().unwrap_or_else(|error| panic!("{command:?}: {error}"));
        let text = |bytes: Vec<u8>| String::from_utf8_lossy(&bytes).into_owned();
        Ended { code: status.code(), stdout: text(stdout), stderr: text(stderr) }
    }

    #[track_caller]
    pub fn succeeds(self) -> String {
        assert_eq!(self.code, Some(0), "{}\n{}", self.stdout, self.stderr);
        self.stdout
    }

    #[track_caller]
    pub fn fails(self, code: i32, words: &[&str]) {
        assert_eq!((self.code, self.stdout.as_str()), (Some(code), ""), "{}", self.stderr);
        assert!(words.iter().all(|word| self.stderr.contains(word)), "{words:?} in {}", self.stderr);
    }
}

pub struct Network(TempDir);

impl Network {
    /// Two hospitals have each uploaded one batch, and share the person 1. `more` goes to `dev up`.
    pub fn loaded(more: &[&str]) -> Network {
        let network = Network::with_schema(SCHEMA, &[&["--hospitals", "2"], more].concat());
        network.upload(1, "first", "1,1,2021-03-01,a,10.50\n2,1,2021-03-02,\"b,c\",\n").succeeds();
        network.upload(2, "first", "1,2,2021-03-09,icu,99.00\n3,2,2024-02-29,,0.25\n").succeeds();
        network
    }

    /// The same tables under the default policy, with no rows yet.
    pub fn guarded() -> Network {
        Network::guarded_with(SCHEMA)
    }

    /// These tables under the default policy, with no rows yet.
    pub fn guarded_with(ddl: &str) -> Network {
        let network = Network(tempfile::tempdir().unwrap());
        let schema = network.write("schema.sql", ddl);
        Ended::of(network.dev("up").args(["--hospitals", "1", "--workers", "1", "--schema"]).arg(schema))
            .succeeds();
        network
    }

    /// It holds nothing yet. `more` goes to `dev up`.
    pub fn with_schema(ddl: &str, more: &[&str]) -> Network {
        let network = Network(tempfile::tempdir().unwrap());
        let schema = network.write("schema.sql", ddl);
        let options = ["--workers", "1", "--policy", "open", "--schema"];
        Ended::of(network.dev("up").args(options).arg(schema).args(more)).succeeds();
        network
    }

    /// Only its folder is there yet.
    pub fn stopped() -> Network {
        Network(tempfile::tempdir().unwrap())
    }

    pub fn path(&self) -> &Path {
        self.0.path()
    }

    pub fn write(&self, name: &str, text: &str) -> PathBuf {
        std::fs::write(self.path().join(name), text).unwrap();
        self.path().join(name)
    }

    pub fn dev(&self, verb: &str) -> Command {
        let mut command = trefoil();
        command.args(["dev", verb, "--dir"]).arg(self.path());
        command
    }

    pub fn client(&self, verb: &str, profile: &str) -> Command {
        let mut command = trefoil_for(self.path());
        command
            .args(verb.split(' '))
            .arg("--profile")
            .arg(self.path().join(format!("profiles/{profile}.toml")));
        command
    }

    /// Kills the nodes that `dev ps` lists and `is_doomed` picks, and waits until they are gone.
    pub fn kill(&self, is_doomed: impl Fn(&Value) -> bool) {
        assert_real_deadlines();
        loop {
            let nodes = Ended::of(self.dev("ps").arg("--json")).succeeds();
            let mut nodes: Vec<Value> = serde_json::from_str(&nodes).unwrap();
            nodes.retain(&is_doomed);
            if nodes.is_empty() {
                return;
            }
            for node in nodes {
                serde_json::from_value::<trefoil_chaos::Node>(node).unwrap().signal(Signal::KILL);
            }
        }
    }

    pub fn upload(&self, hospital: u32, batch: &str, rows: &str) -> Ended {
        self.upload_files(hospital, batch, &[("visits", &format!("{HEADER}{rows}"))])
    }

    /// Uploads a CSV text for each of some tables, even if an earlier batch had the same rows.
    pub fn upload_files(&self, hospital: u32, batch: &str, tables: &[(&str, &str)]) -> Ended {
        Ended::of(self.upload_command(hospital, batch, tables).arg("--allow-duplicates"))
    }

    pub fn upload_command(&self, hospital: u32, batch: &str, tables: &[(&str, &str)]) -> Command {
        let mut upload = self.client("upload", &format!("hospital-{hospital}"));
        for (table, text) in tables {
            upload.arg(format!("{table}={}", self.write(&format!("{table}.csv"), text).display()));
        }
        upload.args(["--batch", batch]);
        upload
    }
}

impl Drop for Network {
    fn drop(&mut self) {
        _ = self.dev("down").output();
        (0..3).for_each(|party| {
            trefoil_chaos::assert_no_panic(&self.path().join(format!("party-{party}/logs")))
        });
    }
}
