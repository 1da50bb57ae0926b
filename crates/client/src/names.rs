//! Puts names in place of the codes in an answer, where the parties have left that to the client.
//!
//! The whole vocabulary is fetched, once, so the parties do not learn which of its rows are wanted.

use std::cmp::Ordering;
use std::sync::Arc;

use trefoil_operators::{DataError, Kind, ResultLayout, Rows};
use trefoil_protocol::vocabulary::obtain;
use trefoil_schema::Datum;
use trefoil_schema::vocabulary::{IfMissing, Lookup, LookupOrder};
use trefoil_store::upload::Failure;
use trefoil_vocabulary::{Library, VocabularyFile};
use trefoil_wire::{Endpoint, PARTIES};

use crate::error::QueryError;

/// The vocabulary that an answer with this `layout` needs, if it needs one.
pub(crate) async fn vocabulary_for(
    layout: &ResultLayout,
    endpoint: &Endpoint,
) -> Result<Option<Arc<VocabularyFile>>, Failure> {
    let Some((_, lookup)) = layout.lookups().next() else { return Ok(None) };
    let library = Arc::new(Library::of_user());
    match library.open_unchecked(lookup.vocabulary) {
        Some(file) => Ok(Some(file)),
        None => obtain(endpoint, 0..PARTIES, &library, lookup.vocabulary).await.map(Some),
    }
}

/// The `rows` that have this `layout`, as their query asked for them.
pub(crate) async fn complete(
    mut rows: Rows,
    layout: &ResultLayout,
    file: Arc<VocabularyFile>,
) -> Result<Rows, QueryError> {
    let layout = layout.clone();
    let named = tokio::task::spawn_blocking(move || look_up(&mut rows, &layout, &file).map(|()| rows));
    named.await.unwrap_or_else(|error| std::panic::resume_unwind(error.into_panic()))
}

/// Does the lookups of a `layout` in the rows that were decoded by it.
pub fn look_up(rows: &mut Rows, layout: &ResultLayout, file: &VocabularyFile) -> Result<(), QueryError> {
    for (place, lookup) in layout.lookups() {
        let codes = rows.rows.iter().map(|row| &row[place]);
        let names = file.look_up(lookup, codes).map_err(|error| Failure::Unavailable(error.to_string()))?;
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
        rows.columns[place].kind = Kind::of_stored(lookup.ty);
    }
    let mut keys: Vec<_> =
        layout.lookups().filter_map(|(place, lookup)| Some((place, lookup.order?))).collect();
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
