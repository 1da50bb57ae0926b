//! The last table that was dropped under each name. A driver commits its `DROP TABLE` before the new columns or rows can be
//! refused, so `REVERT TABLE` must be able to bring the table back, in any session and any process.
//!
//! A lasting table leaves the file of the views only after it has been written here, under the same lock. It is replaced
//! only by a later table of its name that has had rows.

use std::io;
use std::time::Duration;

use trefoil_client::notes::{Locked, Notes};

use super::quoted;
use crate::error::Error;
use crate::view_file;
use crate::views::{View, Views, named};

const PREFIX: &str = "dropped-";
/// The parties keep a dropped table's snapshot for as long.
const TERM: Duration = Duration::from_secs(2 * 24 * 3600);

/// The table's file, and the one that an earlier release would have written. A table's name may have any character.
fn files_of(name: &str) -> [String; 2] {
    let name = String::from_iter(name.bytes().map(|byte| format!("{byte:02x}")));
    [format!("{PREFIX}table-{name}.json"), format!("{PREFIX}{name}.json")]
}

/// The table in the later of those files.
fn read(notes: &Notes, name: &str) -> io::Result<Option<View>> {
    let [own, earlier] = files_of(name);
    let age = |file: &str| notes.age(file).map(|age| age.unwrap_or(Duration::MAX));
    Ok(match age(&earlier)? < age(&own)? {
        true => notes.read_with(&earlier, super::legacy::dropped_table)?,
        false => notes.read_with(&own, view_file::decode)?.and_then(|mut tables| tables.pop()),
    })
}

/// Whether it is a table that has never had rows, as a driver's overwrite leaves one when it fails.
pub(super) fn is_blank(view: &View) -> bool {
    view.table.as_ref().is_some_and(|table| table.is_blank)
}

/// The table whose place a blank one has taken.
fn replaced_by_blank(view: &View) -> Option<View> {
    view.table.as_ref().filter(|table| table.is_blank)?.replaced()
}

/// Adds a table to those that a transaction has `dropped`.
pub(super) fn add(dropped: &mut Vec<View>, table: View) {
    let table = replaced_by_blank(&table).unwrap_or(table);
    if !is_blank(&table) || named(dropped, &table.name).is_none() {
        dropped.retain(|earlier| earlier.name != table.name);
        dropped.push(table);
    }
}

/// Writes the tables that a commit has `dropped`, and deletes those whose term has ended. A table stays beyond its term
/// while a blank one of its name is among the `standing` views.
pub(crate) fn keep(notes: &Locked<'_>, dropped: &[View], standing: &[View]) -> io::Result<()> {
    if dropped.is_empty() {
        return Ok(());
    }
    for table in dropped {
        let earlier = if is_blank(table) { read(notes, &table.name)? } else { None };
        let [file, _] = files_of(&table.name);
        notes.write_bytes(
            &file,
            &view_file::encode(std::slice::from_ref(earlier.as_ref().unwrap_or(table)))?,
        )?;
    }
    let awaited = Vec::from_iter(standing.iter().filter(|it| is_blank(it)).flat_map(|it| files_of(&it.name)));
    for file in notes.names(PREFIX)? {
        if !awaited.contains(&file) && notes.age(&file)?.is_some_and(|age| age > TERM) {
            notes.remove(&file)?;
        }
    }
    Ok(())
}

/// The table that was last dropped under this name, as one session sees it.
pub(super) fn last(notes: &Notes, views: &Views, name: &str) -> Result<Option<View>, Error> {
    let own = named(&views.draft().dropped, name).cloned();
    let own = named(&views.lasting()?, name).and_then(replaced_by_blank).or(own);
    Ok(match own {
        Some(table) if !is_blank(&table) => Some(table),
        blank => read(notes, name)?.or(blank),
    })
}

/// Adds the way back to the error of a statement that was to make or fill the table `name`. The error may roll back any
/// part of the transaction, so `REVERT TABLE` is advised only if it brings back the same table in each case.
pub(crate) fn with_way_back(notes: &Notes, views: &Views, name: &str, error: Error) -> Error {
    let leads_back = || {
        let is_vacant = |views: Vec<View>| named(&views, name).is_none_or(is_blank);
        Ok::<_, Error>(
            !views.is_temporary(name)
                && named(&views.draft().dropped, name).is_none()
                && is_vacant(View::lasting(notes)?)
                && is_vacant(views.lasting()?)
                && last(notes, views, name)?.is_some_and(|table| !is_blank(&table)),
        )
    };
    let way =
        format!("REVERT TABLE {} brings back the table that was last dropped under this name", quoted(name));
    match error.hint.clone() {
        _ if !leads_back().unwrap_or(false) => error,
        // A `COPY` passes on the error of its `INSERT`.
        Some(hint) if hint.ends_with(&way) => error,
        Some(hint) => error.with_hint(format!("{hint}. {way}")),
        None => error.with_hint(way),
    }
}
