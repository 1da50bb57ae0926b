//! Extracts, which a client spells out as `name AS EXTRACT WITH (max_rows = N) (query)` in a `WITH`.
//!
//! The query gives the *cohort*. Wherever the rest of the text reads a table that has a patient column, it reads a semi
//! join of that table with the cohort. A saved table is a text of its own, so it is read under its own extract or none.
//! crates/coordinator/README.md has the argument.

use std::sync::Arc;

use trefoil_schema::Schema;

use crate::convert::Relation;
use crate::*;

/// The bounds of an extract's `max_rows`. The commitments of more chunks would not fit in its record.
pub const MAX_EXTRACT_ROWS: std::ops::RangeInclusive<usize> = 1..=1 << 26;

/// The `relation` of an extract's query, with each of its patients once. Returns that column.
pub(crate) fn distinct_patients(relation: &mut Relation, schema: &Schema) -> Result<ColumnId, SqlError> {
    let [patient] = Vec::from_iter(relation.scalars().cloned()).try_into().map_err(|_| {
        SqlError::new("an extract's query must give one column, the patient").help("select only the patient")
    })?;
    if schema.extracted_tables().is_empty() {
        return Err(SqlError::new(
            "an extract needs a table whose first index begins with its patient column",
        )
        .help("that column may not be a CHAR(n). Ask the network's operators"));
    }
    for table in &schema.tables {
        if let Some(column) = table.patient_column().map(|place| &table.columns[place])
            && Type::of(column.ty) != patient.ty()
        {
            let why =
                format!("an extract's query must give values of the type of {}.{}", table.name, column.name);
            return Err(SqlError::new(why).help("select the patient"));
        }
    }
    let Relation { rel, ids, .. } = relation;
    let column = ids.fresh(patient.ty());
    *rel = rel.take().project(vec![(column, patient)]).aggregate(vec![column], Vec::new());
    Ok(column)
}

/// The rows of a `table` whose `patient` is in the `cohort`, as one relation that no rewrite looks into. Its ids are those
/// of `rows`, and of the `cohort` under one more.
pub(crate) fn rows_of(
    cohort: &Arc<SharedRel>,
    (table, rows, patient): (usize, Rel, Scalar),
    ids: &mut ColumnIds,
) -> Arc<SharedRel> {
    let extract = cohort.stored.as_ref().expect("a cohort is stored");
    let (member, columns) = (ids.fresh(patient.ty()), Vec::from_iter(rows.columns()));
    let members = Rel::Shared { source: cohort.clone(), columns: vec![(member, extract.columns[0])] };
    let stored = Stored {
        kind: StoredKind::ExtractedRows,
        place: extract.place + 1 + table,
        columns,
        made_from: vec![cohort.clone()],
        ..extract.clone()
    };
    SharedRel::stored(
        rows.join(JoinKind::Semi, members, patient.compare(Comparison::Eq, member.into())),
        stored,
    )
}
