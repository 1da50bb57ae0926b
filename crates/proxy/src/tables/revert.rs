//! `REVERT TABLE` points a name at its previous version. Whether a statement fails on the secret rows, or gives too many,
//! shows only when its table is read.
//!
//! It also brings back a [`dropped`] table.

use serde::{Deserialize, Serialize};
use tokio::task::block_in_place;
use trefoil_client::retention::RetentionClient;

use super::replay::Day;
use super::version::{Link, Rows};
use super::{Table, Tables, dropped, leases};
use crate::error::{BAD_QUERY, Error, NOT_SUPPORTED, UNDEFINED_TABLE};
use crate::views::View;

/// Of the SQL in one table's way back. The oldest is forgotten. A table's whole text fits twice.
const MAX_BYTES: usize = 2_000_000;
/// A script may replace a table every night, and every query reads the notes.
const MAX_REPLACEMENTS: usize = 4;
/// Each version has a copy of the statements whose rows are all deleted, since a refresh may give them rows again.
/// This bounds those copies, but for the newest versions' own.
const MAX_DELETED_BYTES: usize = 250_000;
const SURE_VERSIONS: usize = 4;

/// What gives a table the rows that it had before one statement.
#[derive(Clone, Serialize, Deserialize)]
pub(super) enum Undo {
    /// The table without its last statement. If that has joined a list, the list was so long.
    Insertion { had_snapshot: bool, list_bytes: Option<usize> },
    /// The version before a `DELETE` or a change of sources, which comes back on the table's present snapshot and day.
    Version(Link),
    /// The table that was replaced, which comes back on its own snapshot.
    Replacement(Link),
}

impl Undo {
    pub fn version(&self) -> Option<&Link> {
        if let Undo::Version(link) | Undo::Replacement(link) = self { Some(link) } else { None }
    }

    pub fn version_mut(&mut self) -> Option<&mut Link> {
        if let Undo::Version(link) | Undo::Replacement(link) = self { Some(link) } else { None }
    }

    fn bytes(&self) -> usize {
        size_of::<Undo>() + self.version().map_or(0, |earlier| size_of::<View>() + earlier.definition.len())
    }

    /// The bytes of the statements that its version keeps beside its text.
    fn deleted_bytes(&self) -> usize {
        let changes =
            self.version().and_then(|earlier| earlier.table.as_ref()).map_or(&[][..], |it| &it.changes);
        let deleted = changes.iter().filter(|change| change.rows == Rows::Absent);
        deleted.map(|change| serde_json::to_vec(change).expect("all keys are strings").len()).sum()
    }
}

impl Table {
    pub(super) fn note_insertion(&mut self, had_snapshot: bool, list_bytes: Option<usize>) {
        if self.needs_way_back() {
            self.note(Undo::Insertion { had_snapshot, list_bytes });
        }
    }

    pub(super) fn note_deletion(&mut self, old: &View) {
        if self.needs_way_back() {
            self.note(Undo::Version(Link::to(old)));
        }
    }

    /// The `old` version may be all that is left of what its sources were.
    pub(super) fn note_new_sources(&mut self, old: &View) {
        if !self.is_extract {
            self.note(Undo::Version(Link::to(old)));
        }
    }

    /// For a new table that takes the place of an `old` one. To a table that never had rows, no way leads back.
    pub(super) fn note_replacement(&mut self, old: &View) {
        let Some(earlier) = old.table.as_ref().filter(|table| !table.is_extract) else { return };
        self.way_back.clone_from(&earlier.way_back);
        if !earlier.is_blank {
            self.note(Undo::Replacement(Link::to(old)));
        }
    }

    /// A table of constants is computed before its statement is confirmed. But a way back has no gaps.
    fn needs_way_back(&self) -> bool {
        self.snapshot.is_some() || !self.way_back.is_empty()
    }

    fn note(&mut self, undo: Undo) {
        self.way_back.push(undo);
        let (mut bytes, mut replacements, mut versions, mut deleted_bytes) = (0, 0, 0, 0);
        let forgotten = self.way_back.iter().rposition(|undo| {
            bytes += undo.bytes();
            replacements += usize::from(matches!(undo, Undo::Replacement(_)));
            versions += usize::from(undo.version().is_some());
            deleted_bytes += undo.deleted_bytes();
            bytes > MAX_BYTES
                || replacements > MAX_REPLACEMENTS
                || versions > SURE_VERSIONS && deleted_bytes > MAX_DELETED_BYTES
        });
        self.way_back.drain(..forgotten.map_or(0, |place| place + 1));
    }

    /// The table that it has replaced, with the rest of the way back, if no statement has followed.
    pub(super) fn replaced(&self) -> Option<View> {
        let (Undo::Replacement(link), rest) = self.way_back.split_last()? else { return None };
        Some(View {
            table: Some(Table { way_back: rest.to_vec(), ..link.table.clone()? }),
            ..View::clone(link)
        })
    }
}

impl Tables<'_> {
    /// A table whose snapshot is gone comes back without a lease, so that `REFRESH TABLE` can make it again.
    async fn brought_back(&self, earlier: View) -> Result<View, Error> {
        let Some(mut table) = earlier.table.clone() else { return Ok(earlier) };
        if let Some(number) = table.snapshot {
            let profile = &self.network.profile;
            let has_its_snapshot = match leases::verify_table(profile, "the earlier table", &table).await {
                Err(lost) if lost.code == NOT_SUPPORTED => false,
                Err(error) => return Err(error),
                Ok(()) => {
                    // Until the parties have made an erased snapshot again, they would only say to wait.
                    let parties = RetentionClient::new(profile)?;
                    let is_erased =
                        parties.identify(number).await?.is_some_and(|it| it.is_erased == Some(true));
                    !is_erased && parties.is_retained(number).await?
                }
            };
            if has_its_snapshot {
                self.keep(&mut table, number, false, std::slice::from_ref(&earlier)).await?;
            } else if !earlier.columns.is_empty() {
                return Ok(earlier);
            }
        }
        self.view_of(&earlier, table).await
    }

    pub(super) async fn revert(&self, name: &str) -> Result<(), Error> {
        let standing = self.own(name);
        let earlier = match &standing {
            Ok((_, table)) if let Some(replaced) = table.replaced() => Some(replaced),
            Ok((view, _)) if !dropped::is_blank(view) || view.is_temporary => None,
            Err(error) if error.code != UNDEFINED_TABLE => None,
            _ => dropped::last(&self.network.notes, self.views, name)?,
        };
        if let Some(earlier) = earlier {
            let earlier = self.brought_back(earlier).await?;
            let Ok((old, _)) = standing else { return self.views.add_table(earlier) };
            // It may have other columns than the views on it need.
            block_in_place(|| self.views.replace_table(&old, earlier, Some(&self.schema)))?;
            self.shares.doubt(&old);
            return Ok(());
        }
        let (old, mut table) = standing?;
        let new = match table.way_back.pop() {
            Some(Undo::Insertion { had_snapshot, list_bytes }) => {
                match table.changes.last_mut().zip(list_bytes) {
                    Some((list, bytes)) => list.part.query.truncate(bytes),
                    None => drop(table.changes.pop()),
                }
                let has_snapshot = had_snapshot || table.reads_network();
                self.view_of(&old, if has_snapshot { table } else { table.without_snapshot() }).await?
            }
            Some(Undo::Version(earlier)) => self.caught_up(&earlier, table).await?,
            _ => {
                let why = "has no INSERT, DELETE, replacement or change of sources that can be taken back";
                return Err(Error::new(BAD_QUERY, format!("\"{name}\" {why}")));
            }
        };
        self.replace(&old, new)
    }

    /// An `earlier` version on the snapshot and the day to which refreshes have since moved the `present` one.
    async fn caught_up(&self, earlier: &View, present: Table) -> Result<View, Error> {
        let own = earlier.table.clone().unwrap_or_default();
        let Table { way_back, refreshed_on, snapshot, digest, .. } = present;
        let day = if own.refreshed_on == refreshed_on { Day::Stays } else { Day::MovesTo(refreshed_on) };
        let mut table = Table { way_back, refreshed_on, ..own };
        if table.snapshot.is_some() && snapshot.is_none() {
            return self.brought_back(View { table: Some(table), ..earlier.clone() }).await;
        } else if table.snapshot.is_some() {
            (table.snapshot, table.digest) = (snapshot, digest);
        }
        if table.snapshot != earlier.snapshot() || table.is_dated && !matches!(day, Day::Stays) {
            let mut repeated = self.repeat(earlier, table, day, None).await;
            if let Err(error @ Error { code: NOT_SUPPORTED, .. }) = &mut repeated {
                error.message = format!("the statement cannot be taken back: {}", error.message);
            }
            table = repeated?;
            // On another day, rows of the network may stay that were all deleted.
            if table.snapshot.is_none() && table.reads_network() {
                (table.snapshot, table.digest) = (snapshot, digest);
            }
        }
        self.view_of(earlier, table).await
    }
}
