//! What clients sent and got, and what was done to the network meanwhile: one line of JSON for each.

use std::fs::{self, File};
use std::io::Write;
use std::path::Path;
use std::sync::Mutex;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use serde::{Deserialize, Serialize};

use crate::data::Content;
use crate::questions::Question;

/// One thing that happened. All times are read from one clock, which never goes back.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Entry {
    pub began_ms: u64,
    pub ended_ms: u64,
    /// The phase in which it began.
    pub phase: Phase,
    pub call: Call,
    pub outcome: Outcome,
}

/// The parts of a run, in order.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Phase {
    /// Each hospital sends its first, large batch.
    Loading,
    /// Full load, and no faults.
    Calm,
    /// Full load, and faults.
    Storm,
    /// The faults are over, so every call has to succeed in the end.
    After,
    /// Full load again, while nodes are drained and started one at a time. No query may fail.
    Drains,
}

/// A batch's name, which is the hospital's own.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Name {
    pub hospital: u32,
    pub name: String,
}

impl Name {
    /// A batch whose name ends in this replaces the one whose name lacks it.
    pub const REPLACES: char = '+';

    /// The batch that it replaces.
    pub fn replaced(&self) -> Option<Name> {
        Some(Name { hospital: self.hospital, name: self.name.strip_suffix(Self::REPLACES)?.into() })
    }
}

impl Call {
    /// The batch that it withdraws or replaces.
    pub fn withdrawn(&self) -> Option<Name> {
        match self {
            Call::Withdraw(name) => Some(name.clone()),
            Call::Upload(name, _) => name.replaced(),
            _ => None,
        }
    }
}

/// What was asked for.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Call {
    Upload(Name, Content),
    Withdraw(Name),
    /// This hospital's list of its batches.
    List(u32),
    Query(Question),
    /// A hold on the snapshot with this number.
    Keep(u64),
    Release(u64),
    /// A query on the retained snapshot with this number.
    Pinned(u64, Question),
    Detach(Question),
    /// By its ticket.
    Fetch(String),
    Discard(String),
    /// How many queries the parties are running.
    Status,
    /// A fault, by its kind and its victim. It is done when the network is ready again.
    Fault(String, String),
}

/// What came of it.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Outcome {
    /// Exit code 0.
    Done(Reply),
    /// Any other exit code, or none after a signal.
    Failed { code: Option<i32>, stdout: String, stderr: String },
    /// The client was killed on purpose.
    Abandoned,
    /// The call did not end in time, or was still unavailable long after the last fault.
    Hung,
}

impl Outcome {
    /// The number under which a snapshot lives on, if this is a refusal that names it.
    pub fn new_number(&self) -> Option<u64> {
        let Outcome::Failed { stderr, .. } = self else { return None };
        stderr
            .split_once("lives on without them as snapshot ")?
            .1
            .split(|c: char| !c.is_ascii_digit())
            .next()?
            .parse()
            .ok()
    }
}

/// What a call that succeeded gave.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Reply {
    Nothing,
    Acknowledged(Receipt),
    Receipts(Vec<Receipt>),
    Answer(Answer),
    Ticket(String),
    /// Queries, added up over the parties.
    Running(usize),
}

/// The three parties' word on a batch.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Receipt {
    pub name: Name,
    /// The public, padded size of each table.
    pub table_rows: Vec<u64>,
    /// The first snapshot that has it.
    pub added: u64,
    /// The first later snapshot that lacks it.
    pub withdrawn: Option<u64>,
}

/// A query's output and statistics.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Answer {
    #[serde(default)]
    pub lines: Vec<String>,
    pub snapshot: u64,
    /// Without the saved tables that had to be stored again first, which depends on the faults.
    pub bytes_sent: [u64; 3],
}

/// Writes a record as it happens, so that a run which is cut off still leaves one.
pub struct Recorder {
    file: Mutex<File>,
    start: Instant,
    phase: Mutex<(Phase, Instant)>,
    newest_snapshot: AtomicU64,
}

impl Recorder {
    /// Begins an empty record.
    pub fn create(path: &Path) -> Result<Self> {
        let file = File::create(path).with_context(|| format!("cannot write {}", path.display()))?;
        let start = Instant::now();
        Ok(Self {
            file: Mutex::new(file),
            start,
            phase: Mutex::new((Phase::Loading, start)),
            newest_snapshot: 0.into(),
        })
    }

    /// The present phase, and when it began.
    pub fn phase(&self) -> (Phase, Instant) {
        *self.phase.lock().expect("no holder panics")
    }

    /// The newest snapshot that a hospital has a receipt for.
    pub fn newest_snapshot(&self) -> u64 {
        self.newest_snapshot.load(Ordering::Relaxed)
    }

    /// Begins the next phase.
    pub fn enter(&self, phase: Phase) {
        *self.phase.lock().expect("no holder panics") = (phase, Instant::now());
    }

    /// Notes `call`, which `make` makes. The times are taken outside it, so they err on the wide side.
    pub fn note(&self, call: &Call, make: impl FnOnce() -> Result<Outcome>) -> Result<Outcome> {
        let now_ms = || self.start.elapsed().as_millis() as u64;
        let (phase, began_ms) = (self.phase().0, now_ms());
        let outcome = make()?;
        if let Outcome::Done(Reply::Acknowledged(receipt)) = &outcome {
            self.newest_snapshot.fetch_max(receipt.added, Ordering::Relaxed);
        }
        let entry = Entry { began_ms, ended_ms: now_ms(), phase, call: call.clone(), outcome };
        let line = serde_json::to_string(&entry)? + "\n";
        self.file.lock().expect("no holder panics").write_all(line.as_bytes())?;
        // A call that began in the same millisecond would not count as later, and that is the one that matters most.
        std::thread::sleep(Duration::from_millis(1));
        Ok(entry.outcome)
    }
}

/// Reads a record. Its entries are in the order in which they ended, or nearly.
pub fn read(path: &Path) -> Result<Vec<Entry>> {
    let text = fs::read_to_string(path).with_context(|| format!("cannot read {}", path.display()))?;
    let entry = |(index, line)| {
        serde_json::from_str(line).with_context(|| format!("line {} of {}", index + 1usize, path.display()))
    };
    text.lines().enumerate().map(entry).collect()
}
