//! Suppression, said in the answer's own cells. A notice beside an answer does not reach a data frame or a file.

use trefoil_schema::Datum;

use super::{Heading, Kind, Rows};

/// The columns that `SET small_cells = 'mark'` adds to an answer.
pub fn mark_headings() -> [Heading; 2] {
    ["masked_cells", "rows_left_out"].map(|name| Heading { name: name.to_owned(), kind: Kind::Text })
}

/// Adds those columns. `masks` has the names of each row's masked columns. An answer with no rows gets one, of NULLs.
pub(super) fn add(answer: &mut Rows, masks: &[Vec<&str>], min_cell: u32) {
    let left_out = |rows: &str| Datum::Text(format!("{rows} on fewer than {min_cell} patients"));
    for (row, names) in answer.rows.iter_mut().zip(masks) {
        let masked = if names.is_empty() { Datum::Null } else { Datum::Text(names.join(", ")) };
        row.extend([masked, left_out("any that rest")]);
    }
    if answer.rows.is_empty() {
        let nulls = std::iter::repeat_n(Datum::Null, answer.columns.len() + 1);
        answer.rows.push(nulls.chain([left_out("all, if there are any: each rests")]).collect());
    }
    answer.columns.extend(mark_headings());
}
