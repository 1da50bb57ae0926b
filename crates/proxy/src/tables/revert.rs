//! Takes back an `INSERT` or a `DELETE`. Whether one fails on the secret rows shows only when its table is read.
//!
//! It also takes back the sources that a refresh has changed, and brings back a [`dropped`] table.

use std::sync::Arc;

use serde::{Deserialize, Serialize};
use trefoil_client::retention::RetentionClient;
use trefoil_schema::Schema;
use trefoil_wire::Profile;

use super::{Part, Table, Tables, dropped, leases, meaning};
use crate::error::{BAD_QUERY, Error, NOT_SUPPORTED, UNDEFINED_TABLE};
use crate::sources::Sources;
use crate::text::Text;
use crate::views::View;

/// Of one table's steps. The oldest are forgotten. A table's whole text fits twice.
const MAX_BYTES: usize = 2_000_000;

/// What gives a table the rows that it had before one statement.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub(super) struct Step {
    had_snapshot: bool,
    parts: Earlier,
}

#[derive(Clone, PartialEq, Serialize, Deserialize)]
enum Earlier {
    Same,
    WithoutLast,
    /// The list in this place was so long.
    Shorter {
        place: usize,
        bytes: usize,
    },
    Others(Vec<Part>),
}

impl Step {
    pub(super) fn parts_mut(&mut self) -> &mut [Part] {
        if let Earlier::Others(parts) = &mut self.parts { parts } else { &mut [] }
    }

    fn bytes(&self) -> usize {
        let Earlier::Others(parts) = &self.parts else { return size_of::<Step>() };
        size_of::<Step>() + parts.iter().map(|part| part.query.len()).sum::<usize>()
    }
}

impl Table {
    /// Gives it the `parts` with which a refresh has read a changed source, and notes the way back. The earlier parts may
    /// be the only copy of what that source was.
    pub(super) fn take_renewed(&mut self, parts: Vec<Part>, had_snapshot: bool) {
        let earlier = std::mem::replace(&mut self.parts, parts);
        self.push_step(Step { had_snapshot, parts: Earlier::Others(earlier) });
    }

    /// Forgets the steps that would bring back parts which mean something else under `schema` than on the snapshot of `old`.
    pub(super) async fn forget_changed_steps(
        &mut self,
        profile: &Profile,
        old: &View,
        (earlier, schema): (Option<&Arc<Schema>>, &Arc<Schema>),
    ) -> Result<(), Error> {
        if earlier == Some(schema) {
            return Ok(());
        }
        let bare = Table { steps: Vec::new(), ..self.clone() };
        for place in (0..self.steps.len()).rev() {
            let Earlier::Others(parts) = &self.steps[place].parts else { continue };
            let definition = Table { parts: parts.clone(), ..bare.clone() }.definition(&old.name);
            let sources = match earlier {
                Some(earlier) => Sources::of(&old.name, &Text::new(&definition)?, earlier, &[]),
                None => old.sources.clone(),
            };
            match meaning::check(profile, &View { definition, sources, ..old.clone() }, schema).await {
                Err(changed) if changed.code == NOT_SUPPORTED => {
                    self.steps.drain(..=place);
                    break;
                }
                checked => checked?,
            }
        }
        Ok(())
    }

    /// Notes the way back to the table as it was `before` an `INSERT`.
    pub(super) fn note_insertion(&mut self, before: &Table) {
        let grown =
            before.parts.iter().zip(&self.parts).position(|(old, new)| old.query.len() != new.query.len());
        let shorter = |place: usize| Earlier::Shorter { place, bytes: before.parts[place].query.len() };
        self.note(before, grown.map_or(Earlier::WithoutLast, shorter));
    }

    /// The same for a `DELETE`.
    pub(super) fn note_deletion(&mut self, before: &Table) {
        let is_same = self.parts == before.parts;
        self.note(before, if is_same { Earlier::Same } else { Earlier::Others(before.parts.clone()) });
    }

    fn note(&mut self, before: &Table, parts: Earlier) {
        // A table of constants is computed before its statement is confirmed. But the way back to a refresh has no gaps.
        if self.snapshot.is_some() || !self.steps.is_empty() {
            self.push_step(Step { had_snapshot: before.snapshot.is_some(), parts });
        }
    }

    fn push_step(&mut self, step: Step) {
        self.steps.push(step);
        while self.steps.iter().map(Step::bytes).sum::<usize>() > MAX_BYTES {
            self.steps.remove(0);
        }
    }
}

impl Tables<'_> {
    /// A table whose snapshot is gone comes back without a lease, so that `REFRESH TABLE` can make it again.
    async fn brought_back(&self, dropped: View) -> Result<View, Error> {
        let Some(mut table) = dropped.table.clone() else { return Ok(dropped) };
        if let Some(number) = table.snapshot {
            let profile = &self.network.profile;
            let has_its_snapshot = match leases::verify_table(profile, "the dropped table", &table).await {
                Err(lost) if lost.code == NOT_SUPPORTED => false,
                verified => verified.and(Ok(RetentionClient::new(profile)?.is_retained(number).await?))?,
            };
            if has_its_snapshot {
                self.keep(&mut table, number, false, false).await?;
            } else if !dropped.columns.is_empty() {
                return Ok(dropped);
            }
        }
        self.view_of(&dropped.name, table).await
    }

    pub(super) async fn revert(&self, name: &str) -> Result<(), Error> {
        let standing = self.own(name);
        let is_vacant = match &standing {
            Ok((view, _)) => dropped::is_blank(view) && !self.views.is_temporary(name),
            Err(error) => error.code == UNDEFINED_TABLE,
        };
        if is_vacant && let Some(dropped) = dropped::last(&self.network.notes, self.views, name)? {
            let table = self.brought_back(dropped).await?;
            return match standing {
                Ok((blank, _)) => self.replace(&blank, table),
                Err(_) => self.views.add_table(table, false),
            };
        }
        let (old, mut table) = standing?;
        let none = || {
            Error::new(
                BAD_QUERY,
                format!("\"{name}\" has no INSERT, DELETE or change of sources that can be taken back"),
            )
        };
        let Step { had_snapshot, parts } = table.steps.pop().ok_or_else(none)?;
        match parts {
            Earlier::Same => {}
            Earlier::WithoutLast => drop(table.parts.pop()),
            Earlier::Shorter { place, bytes } => {
                table.parts.get_mut(place).ok_or_else(none)?.query.truncate(bytes)
            }
            Earlier::Others(parts) => table.parts = parts,
        }
        let table = if had_snapshot { table } else { Table { snapshot: None, digest: None, ..table } };
        self.replace(&old, self.view_of(name, table).await?)
    }
}
