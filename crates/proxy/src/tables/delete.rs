//! What a `DELETE` leaves of a table's text, and of its statements.

use trefoil_sandbox as sandbox;
use trefoil_sandbox::planning::HasNoRows;
use trefoil_schema::Schema;

use super::version::{Action, Change, Rows};
use super::{Table, listed, quoted, with_nulls};
use crate::error::Error;
use crate::text::Text;
use crate::views::View;

/// The query for the rows that stay.
pub(super) fn rows_left(name: &str, condition: &str) -> String {
    format!("SELECT * FROM {} WHERE ({condition}\n) IS NOT TRUE", quoted(name))
}

impl Table {
    /// Takes their rows from the statements before a `deletion`, and says whether that has any of its own. It has none
    /// if the texts alone show that each part loses all its rows or none. A script that deletes what it inserted last
    /// time then leaves the table's text no longer.
    pub(super) async fn delete(
        &mut self,
        subject: &View,
        deletion: &Change,
        condition: &str,
        schema: &Schema,
    ) -> Result<Rows, Error> {
        // The parts are judged without any source. The name of a temporary table could then mean one of the schema's.
        let is_alone = deletion.read().next().is_none()
            && !(self.is_hiding && Text::new(condition)?.words().contains(&subject.name));
        let deleted = match is_alone || self.is_empty() {
            true => self.deleted_whole(&subject.name, condition, schema).await,
            false => None,
        };
        let Some(deleted) = deleted else {
            let standing = self.changes.iter_mut().filter(|change| change.rows == Rows::Own);
            standing.for_each(|change| change.give_up_rows(Rows::Inherited));
            return Ok(Rows::Own);
        };
        for place in deleted {
            // The part of a `DELETE` has the rows of all statements before it.
            let first = if matches!(self.changes[place].action, Action::Delete { .. }) { 0 } else { place };
            self.changes[first..=place].iter_mut().for_each(|change| change.give_up_rows(Rows::Absent));
        }
        Ok(Rows::Absent)
    }

    /// The places of the statements that lose all their rows, if the others lose none.
    async fn deleted_whole(&self, name: &str, condition: &str, schema: &Schema) -> Option<Vec<usize>> {
        let columns = listed(self.columns.iter().map(|column| quoted(&column.name)));
        // The verdict also holds under a later schema, which may allow more.
        let (mut deleted, schema) = (Vec::new(), with_nulls(schema, true));
        for (part, places) in self.parts() {
            let rows = format!("SELECT 1 FROM {} AS {}({columns})", self.operand(&part), quoted(name));
            // A condition that reads the table itself cannot be read here.
            let none_is = async |verdict: &str| {
                let sql = format!("{rows} WHERE ({condition}\n) {verdict}");
                sandbox::run(&HasNoRows { schema: schema.clone(), sql }).await.ok()
            };
            if !none_is("IS TRUE").await? {
                none_is("IS NOT TRUE").await?.then(|| deleted.extend(places))?;
            }
        }
        Some(deleted)
    }

    /// After a `DELETE` on the `old` table has taken only whole parts, forgets the statements that no refresh can give a
    /// row again. That keeps the notes of a nightly script short.
    ///
    /// A verdict on a statement holds for good if neither has a date, and no source can change. A refresh of a lasting
    /// table never takes another temporary source. The `DELETE` itself goes if that is so of every statement that stays.
    pub(super) fn forget_deleted(&mut self, old: &View) {
        let (Some(earlier), Some(deletion)) =
            (&old.table, self.changes.pop_if(|last| last.rows == Rows::Absent && !last.is_dated()))
        else {
            return;
        };
        let is_fixed = |change: &Change| {
            !change.is_dated()
                && !change.copies_own_rows()
                && change.read().all(|source| source.is_temporary && !old.is_temporary)
        };
        let last_copy = self.changes.iter().rposition(Change::copies_own_rows);
        let mut before = earlier.changes.iter().enumerate();
        self.changes.retain(|change| {
            let was_part = before
                .next()
                .is_some_and(|(place, before)| before.rows == Rows::Own && last_copy < Some(place));
            let is_deletion = matches!(change.action, Action::Delete { .. });
            !(was_part && !is_deletion && change.rows == Rows::Absent && is_fixed(change))
        });
        if !self.changes.iter().all(|change| change.rows != Rows::Absent && is_fixed(change)) {
            self.changes.push(deletion);
        }
    }
}
