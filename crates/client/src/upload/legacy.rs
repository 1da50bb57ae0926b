//! Receipts that releases up to 0.3.0 have saved. With those, a hospital repeated each lost change, or gave it up.

use serde::Deserialize;
use trefoil_schema::Schema;
use trefoil_store::upload::{Effect, Receipt};

use super::receipts::{self, Details, Saved};

/// What such a file may have beside the acknowledgment.
#[derive(Clone, Debug, Default, Deserialize)]
pub(super) struct Fields {
    options: Option<Options>,
    effect: Option<Effect>,
    #[serde(default)]
    is_given_up: bool,
}

#[derive(Clone, Debug, Deserialize)]
struct Options {
    is_list: bool,
}

impl Fields {
    /// A file without options is judged by its sizes, under the `schema` in force.
    pub(super) fn details(&self, receipt: &Receipt, schema: &Schema) -> Details {
        let by_sizes =
            || self.effect.as_ref().is_some_and(|it| it.stands) || receipts::is_list(receipt, schema);
        Details {
            is_list: self.options.as_ref().map_or_else(by_sizes, |it| it.is_list),
            replaced: self.effect.as_ref().and_then(|it| it.replaced.clone()),
            ended: Vec::new(),
        }
    }
}

/// Whether an earlier release has dealt with the loss of this `change`, as `all` the files and the `logged` batch of its name show.
pub(super) fn was_settled(change: &Saved, all: &[Saved], logged: Option<&Receipt>) -> bool {
    let lost = change.receipt();
    let settles = |file: &Saved| {
        let (other, is_withdrawal) = (file.receipt(), file.receipt().fate.withdrawn.is_some());
        let is_same_step = is_withdrawal == lost.fate.withdrawn.is_some();
        match file.legacy.is_given_up {
            true => other.fate.added == lost.fate.added && (is_same_step || !is_withdrawal),
            // A repeat under another schema or key has other content.
            false => is_same_step && file.is_legacy() && file.is_upheld_by(logged),
        }
    };
    change.is_legacy()
        && (logged.is_some_and(|now| now.upholds(lost))
            || all.iter().any(|file| file.receipt().name == lost.name && settles(file)))
}
