//! Suppression, said in the answer's own cells. A notice beside an answer does not reach a data frame or a file.

use std::collections::HashSet;

use trefoil_schema::Datum;

use super::{Heading, Kind, Rows};

/// The columns that `SET small_cells = 'mark'` adds to an answer.
pub fn mark_headings() -> [Heading; 2] {
    ["masked_cells", "rows_left_out"].map(|name| Heading { name: name.to_owned(), kind: Kind::Text })
}

impl Heading {
    /// Readers of JSON and Parquet keep one column of each name. So a second `sum` becomes `sum_2`, or the next that is free.
    pub fn distinct_names(columns: &[Heading]) -> Vec<String> {
        let (mut taken, mut seen): (HashSet<_>, HashSet<_>) =
            (columns.iter().map(|column| column.name.clone()).collect(), HashSet::new());
        let mut distinct = Vec::new();
        for Heading { name, .. } in columns {
            let mut numbered = (2..).map(|number| format!("{name}_{number}"));
            let other = if seen.insert(name) { None } else { numbered.find(|it| taken.insert(it.clone())) };
            distinct.push(other.unwrap_or_else(|| name.clone()));
        }
        distinct
    }
}

/// Adds the columns of marks. `masks` has the places of each row's masked columns. An answer with no rows gets one, of NULLs.
pub(super) fn add(answer: &mut Rows, masks: &[Vec<usize>], min_cell: u32) {
    let distinct = Heading::distinct_names(&answer.columns);
    let left_out = |rows: &str| Datum::Text(format!("{rows} on fewer than {min_cell} patients"));
    for (row, places) in answer.rows.iter_mut().zip(masks) {
        let names = Vec::from_iter(places.iter().map(|&place| distinct[place].as_str()));
        let masked = if names.is_empty() { Datum::Null } else { Datum::Text(names.join(", ")) };
        row.extend([masked, left_out("any that rest")]);
    }
    if answer.rows.is_empty() {
        let nulls = std::iter::repeat_n(Datum::Null, answer.columns.len() + 1);
        answer.rows.push(nulls.chain([left_out("all, if there are any: each rests")]).collect());
    }
    answer.columns.extend(mark_headings());
}
