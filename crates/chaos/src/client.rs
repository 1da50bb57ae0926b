//! One call of the `trefoil` command, as a hospital or a researcher would make it.

use std::fs::{self, File};
use std::path::{Path, PathBuf};
use std::process::{Command, ExitStatus, Stdio};
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use serde::Deserialize;

use crate::data::{TABLES, csv};
use crate::record::{Answer, Call, Name, Outcome, Receipt, Reply};

const POLL: Duration = Duration::from_millis(5);
/// The file for a call's receipt or statistics.
const REPORT: &str = "report.json";

/// The command, and the folder with the clients' credentials.
pub struct Client {
    pub trefoil: PathBuf,
    pub profiles: PathBuf,
}

impl Client {
    /// Makes the call. Returns `None` if it had to be killed at `limit`.
    pub fn call(&self, call: &Call, limit: Duration) -> Result<Option<Outcome>> {
        let scratch = tempfile::tempdir()?;
        let file = |name| scratch.path().join(name);
        let mut command = self.command(call, scratch.path())?;
        command.stdin(Stdio::null()).stdout(File::create(file("out"))?).stderr(File::create(file("err"))?);
        let Some(status) = run_within(command, limit)? else { return Ok(None) };
        let stdout = fs::read_to_string(file("out"))?;
        Ok(Some(if status.success() {
            Outcome::Done(reply(call, &stdout, &file(REPORT)).with_context(|| format!("after {call:?}"))?)
        } else {
            Outcome::Failed { code: status.code(), stdout, stderr: fs::read_to_string(file("err"))? }
        }))
    }

    fn command(&self, call: &Call, scratch: &Path) -> Result<Command> {
        let mut command = Command::new(&self.trefoil);
        let hospital = |number: u32| self.profiles.join(format!("hospital-{number}.toml"));
        let profile = match call {
            Call::Upload(name, content) => {
                command.args(["upload", "--batch", &name.name, "--receipt"]).arg(scratch.join(REPORT));
                for (table, rows) in TABLES.iter().zip(content.tables(name.hospital)) {
                    let path = scratch.join(format!("{table}.csv"));
                    fs::write(&path, csv(&rows))?;
                    command.arg(format!("{table}={}", path.display()));
                }
                hospital(name.hospital)
            }
            Call::Withdraw(name) => {
                command.args(["withdraw", "--batch", &name.name]);
                hospital(name.hospital)
            }
            Call::List(number) => {
                command.args(["batches", "--json"]);
                hospital(*number)
            }
            Call::Query(question) => {
                command.args(["query", &question.sql(), "--format=csv", "--stats"]).arg(scratch.join(REPORT));
                self.profiles.join("researcher.toml")
            }
            Call::Fault(..) => unreachable!("clients cause no faults"),
        };
        command.arg("--profile").arg(profile);
        Ok(command)
    }
}

fn run_within(mut command: Command, limit: Duration) -> Result<Option<ExitStatus>> {
    let deadline = Instant::now() + limit;
    let mut child = command.spawn().with_context(|| format!("cannot run {:?}", command.get_program()))?;
    while Instant::now() < deadline {
        if let Some(status) = child.try_wait()? {
            return Ok(Some(status));
        }
        std::thread::sleep(POLL);
    }
    child.kill()?;
    child.wait()?;
    Ok(None)
}

fn reply(call: &Call, stdout: &str, report: &Path) -> Result<Reply> {
    Ok(match call {
        Call::Upload(..) => Reply::Acknowledged(serde_json::from_slice::<Signed>(&fs::read(report)?)?.into()),
        Call::List(_) => Reply::Receipts(
            serde_json::from_str::<Vec<Signed>>(stdout)?.into_iter().map(Into::into).collect(),
        ),
        Call::Query(_) => {
            let lines = stdout.lines().map(str::to_owned).collect();
            Reply::Answer(Answer { lines, ..serde_json::from_slice(&fs::read(report)?)? })
        }
        Call::Withdraw(_) | Call::Fault(..) => Reply::Nothing,
    })
}

/// An acknowledgment, as the command writes it.
#[derive(Deserialize)]
struct Signed {
    receipt: Body,
}

#[derive(Deserialize)]
struct Body {
    name: Name,
    table_rows: Vec<u64>,
    fate: Fate,
}

#[derive(Deserialize)]
struct Fate {
    added: Position,
    withdrawn: Option<Position>,
}

#[derive(Deserialize)]
struct Position {
    number: u64,
}

impl From<Signed> for Receipt {
    fn from(Signed { receipt: Body { name, table_rows, fate } }: Signed) -> Receipt {
        Receipt { name, table_rows, added: fate.added.number, withdrawn: fate.withdrawn.map(|at| at.number) }
    }
}
