//! The client's copy of the vocabulary. It puts names in place of the codes in an answer, where the parties have left that
//! to it. The whole file is fetched, once, so they do not learn which of its rows are wanted.

use std::cmp::Ordering;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use trefoil_operators::{DataError, ResultLayout, Rows};
use trefoil_protocol::vocabulary::obtain;
use trefoil_schema::vocabulary::{IfMissing, Lookup, LookupOrder};
use trefoil_schema::{Datum, VocabularyId};
use trefoil_store::upload::Failure;
use trefoil_vocabulary::{Library, VocabularyError, VocabularyFile};
use trefoil_wire::{Endpoint, PARTIES, Profile};

use crate::query::QueryError;

/// Where this machine has the vocabulary, once it has.
pub async fn fetched(profile: &Profile, id: VocabularyId) -> Result<PathBuf, Failure> {
    let library = Arc::new(Library::of_user());
    match library.untouched(id) {
        Some(path) => Ok(path),
        None => obtain(&Endpoint::client(profile)?, 0..PARTIES, &library, id).await,
    }
}

/// Does the lookups of a `layout` in the rows that were decoded by it.
pub fn look_up(rows: &mut Rows, layout: &ResultLayout, vocabulary: &Path) -> Result<(), QueryError> {
    let unreadable = |error: VocabularyError| Failure::Unavailable(error.to_string());
    let file = VocabularyFile::open(vocabulary).map_err(unreadable)?;
    for (place, lookup, kind) in layout.lookups() {
        let codes = rows.rows.iter().map(|row| &row[place]);
        let names = file.look_up(lookup, codes).map_err(unreadable)?;
        let mut kept = Vec::new();
        for (mut row, name) in std::mem::take(&mut rows.rows).into_iter().zip(names) {
            row[place] = match (name, lookup.if_missing) {
                (Some(name), _) => name,
                // The policy has masked it.
                (None, _) if row[place] == Datum::Null => Datum::Null,
                (None, IfMissing::Null) => Datum::Null,
                (None, IfMissing::DropRow) => continue,
                (None, IfMissing::Fail) => return Err(unknown(&row[place], lookup).into()),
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
    Ok(())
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
