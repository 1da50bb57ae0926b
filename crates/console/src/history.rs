//! The queries that were run from the page. Their texts are kept on the disk; their answers never are.

use std::io;
use std::time::SystemTime;

use serde::{Deserialize, Serialize};
use serde_json::Value;
use trefoil_client::notes::Notes;
use trefoil_client::query::Answer;

use crate::problem::Problem;

const FILE: &str = "console-history.json";
const MAX_ENTRIES: usize = 200;

#[derive(Serialize, Deserialize)]
pub struct Entry {
    /// Seconds since 1970.
    time_s: u64,
    sql: String,
    cohort: Option<Value>,
    seconds: f64,
    snapshot: Option<u64>,
    /// Why there was no answer.
    problem: Option<String>,
}

impl Entry {
    pub fn new(
        sql: String,
        cohort: Option<Value>,
        seconds: f64,
        ending: &Result<Option<Answer>, Problem>,
    ) -> Entry {
        let time_s = SystemTime::UNIX_EPOCH.elapsed().map_or(0, |elapsed| elapsed.as_secs());
        let snapshot = ending.as_ref().ok().and_then(Option::as_ref).map(|answer| answer.stats.snapshot);
        let problem = ending.as_ref().err().map(|problem| problem.message.clone());
        Entry { time_s, sql, cohort, seconds, snapshot, problem }
    }
}

pub struct History(Notes);

impl History {
    pub fn new(notes: Notes) -> History {
        History(notes)
    }

    /// Newest first.
    pub fn entries(&self) -> io::Result<Vec<Entry>> {
        self.0.read(FILE)
    }

    pub fn add(&self, entry: Entry) -> io::Result<()> {
        self.0.change(FILE, |entries: &mut Vec<Entry>| {
            entries.insert(0, entry);
            entries.truncate(MAX_ENTRIES);
        })
    }

    pub fn clear(&self) -> io::Result<()> {
        self.0.change(FILE, Vec::<Entry>::clear)
    }
}
