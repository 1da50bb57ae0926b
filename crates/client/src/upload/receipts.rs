//! The receipts that a machine has saved, a file for each change that it has made.

use std::io;

use serde::{Deserialize, Serialize};
use trefoil_schema::Schema;
use trefoil_store::recovery::{Loss, Lost};
use trefoil_store::upload::{Failure, Receipt};

use super::{Acknowledgment, legacy};
use crate::notes::Notes;

const PREFIX: &str = "receipt-";

/// What a change has done, and its receipt does not say.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct Details {
    /// True if the receipt is for a list of patients, or for the end of one.
    pub(super) is_list: bool,
    /// The batch whose place the new one has taken.
    pub(super) replaced: Option<String>,
    /// The lists that a refresh has ended.
    pub(super) ended: Vec<String>,
}

/// One file.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct Saved {
    #[serde(flatten)]
    pub(super) acknowledgment: Acknowledgment,
    /// An earlier release's file has none.
    details: Option<Details>,
    #[serde(flatten, skip_serializing)]
    pub(super) legacy: legacy::Fields,
}

impl Saved {
    pub(super) fn new(acknowledgment: Acknowledgment, details: Details) -> Self {
        Self { acknowledgment, details: Some(details), legacy: Default::default() }
    }

    pub(super) fn receipt(&self) -> &Receipt {
        &self.acknowledgment.receipt
    }

    /// Whether a log that says this of the batch has the very snapshot that acknowledged the change.
    pub(super) fn is_upheld_by(&self, logged: Option<&Receipt>) -> bool {
        logged.is_some_and(|now| [now.fate.added, now.fate.latest()].contains(&self.receipt().fate.latest()))
    }

    pub(super) fn is_legacy(&self) -> bool {
        self.details.is_none()
    }

    /// What the parties must know if the change is lost. The `schema` is the one in force.
    pub(super) fn losses(&self, schema: &Schema) -> Vec<Loss> {
        let Receipt { name, time_s, fate, .. } = self.receipt();
        let details = self.details.clone().unwrap_or_else(|| self.legacy.details(self.receipt(), schema));
        let withdrawn = fate.withdrawn.map(|_| name.name.clone()).into_iter().chain(details.replaced);
        let mut lost = Vec::from_iter(withdrawn.chain(details.ended.clone()).map(Lost::Withdrawal));
        lost.push(if details.is_list { Lost::List(name.name.clone()) } else { Lost::Batch });
        lost.extend(details.ended.into_iter().map(Lost::List));
        lost.into_iter().map(|change| Loss { time_s: *time_s, change, snapshot: fate.latest() }).collect()
    }

    /// A repeated command leaves the file as it is. A log that has gone back can give the same rows the same number again.
    pub(super) fn save(self, notes: &Notes) -> io::Result<()> {
        let latest = self.receipt().fate.latest();
        let stem = format!("{PREFIX}{:08}-{:?}", latest.number, self.receipt().content);
        let name = match notes.read::<Option<Self>>(&format!("{stem}.json"))? {
            Some(other) if other.receipt().fate.latest() != latest => {
                format!("{stem}-{:?}.json", latest.digest)
            }
            _ => format!("{stem}.json"),
        };
        let new = serde_json::to_value(self)?;
        notes.change(&name, |file: &mut Option<serde_json::Value>| _ = file.get_or_insert(new))
    }
}

/// Whether a batch that was encoded under `schema` is a list of patients. Its sizes end with those of the schema's lists.
pub(super) fn is_list(receipt: &Receipt, schema: &Schema) -> bool {
    receipt.table_rows.len() > schema.tables.len()
        && receipt.table_rows.last() > Some(&0)
        && schema.lists().last().is_some_and(|list| list.name == trefoil_schema::WITHDRAWN_PATIENTS)
}

/// All of one hospital's files. They were checked when they were saved, so a key that is retired since changes nothing.
pub(super) fn read(notes: &Notes, hospital: u32) -> Result<Vec<Saved>, Failure> {
    let files = |names: Vec<String>| -> io::Result<Vec<Saved>> {
        names.iter().filter_map(|name| notes.read::<Option<_>>(name).transpose()).collect()
    };
    match notes.names(PREFIX).and_then(files) {
        Ok(all) => Ok(all.into_iter().filter(|it| it.receipt().name.hospital == hospital).collect()),
        Err(error) if error.kind() == io::ErrorKind::NotADirectory => Ok(Vec::new()),
        Err(error) => Err(Failure::Refused(format!(
            "the saved receipts: {error}. Restore that file, or move it away. Without it, this machine cannot notice a \
             loss of its change"
        ))),
    }
}
