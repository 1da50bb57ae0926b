//! The client's copy of the vocabulary. It puts names in place of the codes in an answer, where the parties have left that
//! to it. The whole file is fetched, once, so they do not learn which of its rows are wanted.

use std::cmp::Ordering;
use std::path::PathBuf;
use std::sync::Arc;

use tokio::runtime::Handle;
use trefoil_operators::{DataError, Kind, ResultLayout, Rows};
use trefoil_protocol::vocabulary::obtain;
use trefoil_schema::calendar::MICROS_PER_DAY;
use trefoil_schema::vocabulary::{IfMissing, Lookup, LookupOrder};
use trefoil_schema::{Datum, VocabularyId};
use trefoil_store::upload::Failure;
use trefoil_vocabulary::{Library, VocabularyError, VocabularyFile};
use trefoil_wire::{Endpoint, PARTIES, Profile};

use crate::query::QueryError;

/// Where this machine has the vocabulary, once that has been checked anew, and fetched if need be.
pub(crate) async fn repaired(profile: &Profile, id: VocabularyId) -> Result<PathBuf, Failure> {
    obtain(&Endpoint::client(profile)?, 0..PARTIES, &Arc::new(Library::of_user()), id).await
}

/// This machine's copy of a vocabulary.
pub struct OwnCopy {
    profile: Profile,
    id: VocabularyId,
}

/// Fetches the file if it cannot be opened here.
pub async fn fetched(profile: &Profile, id: VocabularyId) -> Result<OwnCopy, Failure> {
    if VocabularyFile::open(&Library::of_user().path(id)).is_err() {
        repaired(profile, id).await?;
    }
    Ok(OwnCopy { profile: profile.clone(), id })
}

impl OwnCopy {
    /// What `read` makes of the file, which is fetched again if a page proves to be damaged. It blocks.
    pub fn read<T>(
        &self,
        read: impl Fn(&VocabularyFile) -> Result<T, VocabularyError>,
    ) -> Result<T, Failure> {
        let attempt = |path: PathBuf| read(&VocabularyFile::open(&path)?);
        match attempt(Library::of_user().path(self.id)) {
            Err(VocabularyError::Unreadable(_)) => {
                attempt(Handle::current().block_on(repaired(&self.profile, self.id))?)
            }
            outcome => outcome,
        }
        .map_err(|error| Failure::Unavailable(error.to_string()))
    }
}

/// Does the lookups of a `layout` in the rows that were decoded by it.
pub fn look_up(rows: &mut Rows, layout: &ResultLayout, copy: &OwnCopy) -> Result<(), QueryError> {
    *rows = copy.read(|file| with_names(rows.clone(), layout, file))??;
    Ok(())
}

/// The same in any file.
pub fn with_names(
    mut rows: Rows,
    layout: &ResultLayout,
    file: &VocabularyFile,
) -> Result<Result<Rows, DataError>, VocabularyError> {
    for (place, lookup, kind) in layout.lookups() {
        let codes = rows.rows.iter().map(|row| &row[place]);
        let names = file.look_up(lookup, codes)?;
        let mut kept = Vec::new();
        for (mut row, name) in std::mem::take(&mut rows.rows).into_iter().zip(names) {
            row[place] = match (name, lookup.if_missing) {
                (Some(Datum::Date(days)), _) if kind == Kind::Timestamp => {
                    Datum::Timestamp(i64::from(days) * MICROS_PER_DAY)
                }
                (Some(name), _) => name,
                // The policy has masked it.
                (None, _) if row[place] == Datum::Null => Datum::Null,
                (None, IfMissing::Null) => Datum::Null,
                (None, IfMissing::DropRow) => continue,
                (None, IfMissing::Fail) => return Ok(Err(unknown(&row[place], lookup))),
            };
            kept.push(row);
        }
        rows.rows = kept;
        rows.columns[place].kind = kind;
    }
    let mut keys: Vec<_> =
        layout.lookups().filter_map(|(place, lookup, _)| Some((place, lookup.order?))).collect();
    keys.sort_by_key(|(_, order)| order.rank);
    rows.rows.sort_by(|a, b| {
        keys.iter().fold(Ordering::Equal, |so_far, &(place, order)| {
            so_far.then_with(|| compare(&a[place], &b[place], order))
        })
    });
    Ok(Ok(rows))
}

fn unknown(code: &Datum, Lookup { table, key, .. }: &Lookup) -> DataError {
    DataError::Fault(format!(
        "{table} has no {key} {code}, and another row would have taken its place under the LIMIT; use LEFT JOIN"
    ))
}

/// NULL is the greatest value.
fn compare(a: &Datum, b: &Datum, order: LookupOrder) -> Ordering {
    let is_reversed = if [a, b].contains(&&Datum::Null) { order.nulls_first } else { order.descending };
    if is_reversed { b.cmp(a) } else { a.cmp(b) }
}
