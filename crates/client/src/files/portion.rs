//! The parts of an export that can be stale by themselves.

use trefoil_ingest::TableTally;
use trefoil_schema::{Schema, Table};

use super::Action;

/// The rows of one file or query, or of all that have one action.
#[derive(Clone, Debug)]
pub(crate) struct Portion {
    /// With the table's name as the schema spells it.
    pub action: Action,
    /// The table or list that gets the rows.
    pub destination: String,
    pub tally: TableTally,
    /// The file or query, unless it is a sum.
    pub source: Option<String>,
    /// Whether the export corrects this table, and no two of its sources for it have a key in common.
    pub has_own_keys: bool,
}

impl Portion {
    pub(super) fn empty(schema: &Schema, action: &Action, destination: &Table, source: &str) -> Self {
        let destination = destination.name.clone();
        let listed = schema.tables.iter().find(|it| it.deletions_name() == destination);
        let action = match action {
            Action::Insert(_) => Action::Insert(destination.clone()),
            Action::Update(_) => Action::Update(destination.clone()),
            Action::Delete(_) => Action::Delete(listed.expect("deletions are from a table").name.clone()),
            Action::Withdraw => Action::Withdraw,
        };
        Self {
            action,
            destination,
            tally: TableTally::default(),
            source: Some(source.to_owned()),
            has_own_keys: false,
        }
    }

    /// The sum for each action, and then the `sources` themselves. None is empty.
    pub(super) fn all(mut sources: Vec<Self>) -> Vec<Self> {
        sources.retain(|it| it.tally.rows > 0);
        let mut sums = Vec::<Self>::new();
        for source in &sources {
            match sums.iter_mut().find(|sum| sum.action == source.action) {
                Some(sum) => sum.tally += source.tally,
                None => sums.push(Self { source: None, ..source.clone() }),
            }
        }
        [sums, sources].concat()
    }
}
