//! Single commands against a simulated network, for the scenarios that are written out step by step.

use std::fs;
use std::io::{Read, Seek};
use std::path::Path;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use serde_json::Value;
use trefoil_chaos::client::{Invocation, Launcher};
use trefoil_chaos::data::{Content, TABLES, csv};
use trefoil_node::Duty;

use crate::cluster::{Cluster, Shape, SimulatedCommand};

/// No command waits so long, even for a party that is away.
const LIMIT: Duration = Duration::from_secs(3600);
const PEOPLE: u32 = 50;

/// How a command has ended.
#[derive(Debug)]
pub struct Ended {
    pub code: i32,
    pub stdout: String,
    pub stderr: String,
    pub taken: Duration,
}

impl Ended {
    pub fn succeeds(self) -> Result<Self> {
        ensure!(self.code == 0, "it should have succeeded: {self:?}");
        Ok(self)
    }

    /// With exit code 3, within `limit_s`, and for a reason that has these words.
    pub fn is_unavailable(&self, limit_s: u64, words: &str) -> Result<()> {
        let is_right = self.code == 3 && self.taken.as_secs() < limit_s && self.stderr.contains(words);
        ensure!(is_right, "it should have said {words:?} within {limit_s} s: {self:?}");
        Ok(())
    }
}

#[derive(Clone, Copy)]
pub struct Session {
    pub cluster: &'static Cluster,
}

impl Session {
    /// Starts a network, and waits until it is ready.
    pub fn start(shape: Shape, folder: &Path, adjust: fn(&mut Duty)) -> Result<Self> {
        let session = Self { cluster: Cluster::start(shape, folder, adjust)? };
        session.await_status(60, |status| status.code == 0)?;
        Ok(session)
    }

    pub fn profile_option(&self, client: &str) -> String {
        format!("--profile={}/{client}.toml", self.cluster.profiles.display())
    }

    /// Runs `trefoil` with the profile of `client`.
    pub fn run(&self, client: &str, arguments: &[&str]) -> Result<Ended> {
        let profile = self.profile_option(client);
        let arguments = arguments.iter().chain([&profile.as_str()]).map(Into::into).collect();
        let (files, began) = ([tempfile::tempfile()?, tempfile::tempfile()?], Instant::now());
        let invocation =
            Invocation { arguments, stdout: files[0].try_clone()?, stderr: files[1].try_clone()? };
        let code =
            SimulatedCommand.run(invocation, LIMIT)?.and_then(|status| status.code()).context("it hung")?;
        let [stdout, stderr] = files.map(|mut file| {
            let mut text = String::new();
            file.rewind().and_then(|()| file.read_to_string(&mut text)).map(|_| text)
        });
        Ok(Ended { code, stdout: stdout?, stderr: stderr?, taken: began.elapsed() })
    }

    pub fn query(&self, sql: &str) -> Result<Ended> {
        self.run("researcher", &["query", "--format=csv", sql])
    }

    /// Uploads a batch that is named by `number`, and whose rows follow from it.
    pub fn upload(&self, hospital: u32, number: u64, rows: usize) -> Result<Ended> {
        self.upload_with(&[], hospital, number, rows)
    }

    pub fn upload_with(&self, options: &[&str], hospital: u32, number: u64, rows: usize) -> Result<Ended> {
        let folder = tempfile::tempdir()?;
        let arguments = upload_arguments(folder.path(), hospital, number, rows)?;
        let arguments = Vec::from_iter(arguments.iter().map(String::as_str).chain(options.iter().copied()));
        self.run(&format!("hospital-{hospital}"), &arguments)
    }

    /// The report of an audit that finds nothing wrong, and agrees with the audits before it.
    pub fn audit(&self) -> Result<Value> {
        let audit = |option| {
            let audited = self.run("auditor", &["audit", option, "--heads=heads.toml"])?;
            ensure!(
                audited.code == 0,
                "the audit has failed: {}",
                audited.stderr.trim_end().replace('\n', " ")
            );
            Ok(audited.stdout)
        };
        // This one goes on from the last agreed point, and the whole audit then checks what it has noted.
        audit("--since=2999-01-01")?;
        Ok(serde_json::from_str(&audit("--json")?)?)
    }

    /// Asks for the status until it is as wanted, for at most `limit_s`.
    pub fn await_status(&self, limit_s: u64, is_wanted: impl Fn(&Ended) -> bool) -> Result<Duration> {
        let began = Instant::now();
        loop {
            let status = self.run("researcher", &["status"])?;
            if is_wanted(&status) {
                return Ok(began.elapsed());
            }
            ensure!(began.elapsed().as_secs() < limit_s, "after {limit_s} s the status is still {status:?}");
            std::thread::sleep(Duration::from_millis(500));
        }
    }
}

/// What the batch with this number has.
pub fn content(number: u64, rows: usize) -> Content {
    Content { seed: number, rows, people: PEOPLE, kind: Default::default() }
}

/// Writes a batch's files to `folder`, which is also the upload's work folder.
pub fn upload_arguments(folder: &Path, hospital: u32, number: u64, rows: usize) -> Result<Vec<String>> {
    let mut arguments =
        vec!["upload".into(), format!("--batch={number}"), format!("--work-dir={}", folder.display())];
    for (table, rows) in TABLES.iter().zip(content(number, rows).tables(hospital)) {
        let path = folder.join(format!("{table}.csv"));
        fs::write(&path, csv(&rows))?;
        arguments.push(format!("{table}={}", path.display()));
    }
    Ok(arguments)
}
