//! What a session has that no other sees: its temporary views, and its changes of the lasting ones until it commits.
//!
//! A draft is in memory alone. So a transaction that ends in any other way than by [`Draft::commit`] has changed nothing.

use std::sync::Arc;

use trefoil_schema::Schema;

use crate::error::{Error, SERIALIZATION_FAILURE};
use crate::views::{self, View};

#[derive(Clone, Default)]
pub struct Draft {
    pub temporary: Vec<View>,
    /// The lasting tables that the transaction has dropped, at most one for each name.
    pub dropped: Vec<View>,
    /// How many cursors have been declared `WITH HOLD`, and not rolled back.
    pub held_cursors: u64,
    /// At most one for each name.
    changes: Vec<Change>,
}

/// All that a transaction has done to one lasting view or table.
#[derive(Clone)]
struct Change {
    name: String,
    /// What was committed when the transaction first changed it.
    before: Option<View>,
    after: Option<View>,
    /// Whether it was made anew, and so comes after all that it may use.
    is_new: bool,
    /// Set if the change could break a view: the schema under which it broke none.
    checked_under: Option<Arc<Schema>>,
}

pub fn conflict(name: &str) -> Error {
    Error::new(SERIALIZATION_FAILURE, format!("another session has just changed \"{name}\"; try again"))
}

impl Draft {
    pub fn has_changes(&self) -> bool {
        !self.changes.is_empty() || !self.dropped.is_empty()
    }

    /// What is left of it after a commit.
    pub fn committed(&self) -> Draft {
        Draft { temporary: self.temporary.clone(), dropped: Vec::new(), changes: Vec::new(), ..*self }
    }

    /// Notes a statement's change of the lasting view `name`.
    pub fn record(
        &mut self,
        name: &str,
        (before, after): (Option<View>, Option<View>),
        checked_under: Option<Arc<Schema>>,
    ) {
        let is_new = before.is_none();
        let mut change = Change { name: name.to_owned(), before, after, is_new, checked_under };
        let Some(place) = self.changes.iter().position(|change| change.name == name) else {
            return self.changes.push(change);
        };
        let earlier = self.changes.remove(place);
        (change.before, change.is_new) = (earlier.before, is_new || earlier.is_new);
        change.checked_under = change.checked_under.or(earlier.checked_under);
        if change.before.is_some() || change.after.is_some() {
            self.changes.insert(if is_new { self.changes.len() } else { place }, change);
        }
    }

    /// The lasting views as this session sees them.
    pub fn over(&self, mut committed: Vec<View>) -> Vec<View> {
        for Change { name, after, is_new, .. } in &self.changes {
            let place = committed.iter().position(|view| view.name == *name).filter(|_| !is_new);
            committed.retain(|view| view.name != *name);
            if let Some(view) = after {
                committed.insert(place.unwrap_or(committed.len()), view.clone());
            }
        }
        committed
    }

    /// Makes all its changes, or none if another session's are in the way. The caller has the file locked.
    pub fn commit(&self, committed: &mut Vec<View>) -> Result<(), Error> {
        for Change { name, before, .. } in &self.changes {
            match (before, views::named(committed, name)) {
                (None, None) => {}
                (Some(before), Some(now)) if before.is_same(now) => {}
                _ => return Err(conflict(name)),
            }
        }
        let mut merged = self.over(committed.clone());
        for Change { name, checked_under, .. } in &self.changes {
            let Some(schema) = checked_under else { continue };
            views::describe_users(name, committed, &mut merged, schema).map_err(|error| {
                let why = format!("another session has just changed what goes with \"{name}\"; try again");
                Error::new(SERIALIZATION_FAILURE, why).with_hint(error.message)
            })?;
        }
        *committed = merged;
        Ok(())
    }
}
