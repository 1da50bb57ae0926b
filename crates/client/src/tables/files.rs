//! The lineages of a researcher's lasting tables, one to a file, beside the profile.

use std::io;

use trefoil_store::Digest;
use trefoil_store::upload::Failure;
use trefoil_tables::{Name, Table};

use super::Error;
use crate::notes::Notes;

const PREFIX: &str = "table-";
/// The most lasting tables of one researcher.
const MAX_TABLES: usize = 4096;

pub(super) struct TableFiles(Notes);

impl TableFiles {
    pub fn new(notes: Notes) -> TableFiles {
        TableFiles(notes)
    }

    pub fn read(&self, name: &Name) -> io::Result<Option<Table>> {
        self.0.read(&file_name(name))
    }

    pub fn all(&self) -> io::Result<Vec<Table>> {
        self.0.names(PREFIX)?.iter().filter_map(|file| self.0.read(file).transpose()).collect()
    }

    /// Puts `new` in place of `old`, unless another session has changed the table since that was read.
    pub fn replace(&self, name: &Name, old: Option<&Table>, new: Option<&Table>) -> Result<(), Error> {
        if old.is_none() && self.0.names(PREFIX)?.len() >= MAX_TABLES {
            return Err(Failure::Refused(format!("you have {MAX_TABLES} tables, which is the most")).into());
        }
        if self.0.replace(&file_name(name), old, new)? {
            return Ok(());
        }
        Err(Failure::Unavailable(format!("another session has just changed the table {name}")).into())
    }
}

fn file_name(name: &Name) -> String {
    format!("{PREFIX}{:.32}.json", Digest::of("trefoil table's file", name).to_string())
}
