//! Which work is done in a table's projection, where its rows are not spread among all the others.
//!
//! A projection is a timeline of one table, so every rule holds there as it is. What reads another table, or a
//! column that the projection lacks, is *imported*: computed on the whole timeline, and moved. An expensive condition
//! on one table is *exported*: computed in its projection, and moved back. A move costs about 12 gates a row for each
//! bit, so as much as possible is reduced to one bit first.

use std::collections::BTreeMap;

use trefoil_sql::{ColumnId, Scalar, Type, WindowFunction};

use super::{Optimizer, RowSet};
use crate::timeline::Planned;
use crate::timeline::logical::form::{Definition, Form, Kind, Row};
use crate::timeline::logical::layers::AccessPath;
use crate::timeline::logical::scalars::is_true;
use crate::timeline::physical::{NodeId, Operator};

/// A condition that takes fewer gates a row than this cannot pay for a move.
const GATES_TO_MOVE: u64 = 16;

/// For conditions that cannot fail: a node for those that are imported, and the others, in which those that are
/// exported are one column.
pub fn place_filter(
    o: &mut Optimizer<'_, '_>,
    row: Row,
    terms: Vec<Scalar>,
) -> Planned<(Option<NodeId>, Vec<Scalar>)> {
    if o.path == AccessPath::Timeline {
        return Ok((None, with_exports(o, row, terms)?));
    }
    let (imported, native): (Vec<_>, Vec<_>) = terms.into_iter().partition(|term| is_imported(o, term));
    if imported.is_empty() {
        return Ok((None, native));
    }
    let holds = import(o, row, |timeline, row| timeline.value_at(row, &is_true(Scalar::all(imported))))?;
    Ok((Some(holds), native))
}

/// Whether `term` is true only of keys that have a row in the table.
pub fn requires(form: &Form, term: &Scalar, table: usize) -> bool {
    matches!(form.definition_of(term), Some(Definition::Fold(fold))
        if fold.kind == Kind::Exists && fold.select.rows.iter().any(|&row| form.is_of(row, table)))
}

/// Whether the optimizer's access path cannot make a column from its own rows.
pub fn is_foreign(o: &Optimizer<'_, '_>, column: ColumnId) -> bool {
    match o.path {
        AccessPath::Timeline => false,
        AccessPath::Projection(table) => !is_native(o, column, table),
        AccessPath::Set(set) => !o.is_native_to_set(column, set),
    }
}

/// Whether a table's projection has the rows that a column is made from. Its conditions may still be imported.
fn is_native(o: &Optimizer<'_, '_>, column: ColumnId, table: usize) -> bool {
    let (form, schema, projection) =
        (&*o.form, o.memo.scratch.schema, &o.memo.emitted.projections[&table].structure);
    let is_here = |row: Row| form.is_of(row, table) || row == Row::HEAD;
    match *form.definition(column) {
        Definition::Key | Definition::Token | Definition::OfKey(_) | Definition::OfAnyKey { .. } => false,
        Definition::Global(_) => true,
        Definition::Date(row) => form.is_of(row, table) && schema.tables[table].order_column.is_some(),
        Definition::Stored { table: of, column, .. } => {
            of == table && projection.has_planes(schema.table_layout(of).columns[column].planes())
        }
        Definition::Tag { table: of, .. } => of == table,
        Definition::Flag(row, plane) => is_here(row) && projection.has_planes([plane]),
        Definition::Moved { from, .. } => is_here(from),
        Definition::Fold(ref fold) => fold.select.rows.iter().all(|&row| form.is_of(row, table)),
        // Only the timeline has stored orders.
        Definition::AcrossKeys(ref window) if window.partition.iter().any(|it| form.is_ordered(it)) => false,
        Definition::AcrossKeys(ref window) if window.row == Row::HEAD => {
            window.filter.iter().any(|term| requires(form, term, table))
        }
        Definition::Window(ref window)
        | Definition::AcrossKeys(ref window)
        | Definition::Gap { ref window, .. } => form.is_of(window.row, table),
        Definition::AnyInBand(ref band) => form.is_of(band.source, table) && form.is_of(band.row, table),
    }
}

/// Whether a column takes more than a filter and one scan of a flag.
fn is_expensive(form: &Form, column: ColumnId) -> bool {
    match form.definition(column) {
        Definition::Fold(fold) => {
            let filter = &fold.select.filter;
            fold.kind != Kind::Exists
                || form.free_in(filter).len() > 1
                || filter.iter().any(|term| reads_expensive(form, term))
        }
        Definition::Window(_)
        | Definition::AcrossKeys(_)
        | Definition::Gap { .. }
        | Definition::AnyInBand(_) => true,
        Definition::Moved { value, .. } => reads_expensive(form, value),
        _ => false,
    }
}

fn reads_expensive(form: &Form, scalar: &Scalar) -> bool {
    scalar.columns().into_iter().any(|column| is_expensive(form, column))
}

/// Whether an expression should be computed on the whole timeline, and moved in one piece.
fn is_imported(o: &Optimizer<'_, '_>, scalar: &Scalar) -> bool {
    if scalar.can_fail() {
        return false;
    }
    let (foreign, native): (Vec<_>, Vec<_>) =
        scalar.columns().into_iter().partition(|&column| is_foreign(o, column));
    // What the projection has found by its own scans should not be found again on the timeline.
    let is_divisible =
        matches!(scalar, Scalar::And(_) | Scalar::Or(_) | Scalar::Not(_) | Scalar::Case { .. })
            && native.iter().any(|&column| is_expensive(o.form, column));
    !foreign.is_empty() && (native.is_empty() || scalar.ty() == Type::Boolean && !is_divisible)
}

/// The expression with a column, which is added to `inputs`, in place of each part that is imported.
pub fn with_imports(
    o: &mut Optimizer<'_, '_>,
    rows: &RowSet,
    scalar: Scalar,
    inputs: &mut BTreeMap<ColumnId, NodeId>,
) -> Planned<Scalar> {
    if o.path == AccessPath::Timeline || scalar.as_column().is_some() {
        return Ok(scalar);
    }
    if is_imported(o, &scalar) {
        let known = rows.known.clone();
        let value = import(o, rows.row, |timeline, row| {
            timeline.value(&RowSet { row, valid: None, known }, &scalar)
        })?;
        let named = o.form.name(rows.row, scalar);
        inputs.insert(named, value);
        return Ok(named.into());
    }
    let mut obstacle = None;
    let scalar = with_imports_together(o, scalar).map_children(&mut |child| {
        with_imports(o, rows, child.clone(), inputs).unwrap_or_else(|error| {
            obstacle = Some(error);
            child
        })
    });
    obstacle.map_or(Ok(scalar), Err)
}

/// A conjunction whose imported terms are one, since one bit does for them all.
fn with_imports_together(o: &Optimizer<'_, '_>, scalar: Scalar) -> Scalar {
    let Scalar::And(terms) = &scalar else { return scalar };
    let (imported, others): (Vec<_>, Vec<_>) = terms.iter().cloned().partition(|term| is_imported(o, term));
    let together = Scalar::And(imported.clone());
    let is_better = imported.len() > 1 && !scalar.can_fail() && is_imported(o, &together);
    if is_better { Scalar::And([vec![together], others].concat()) } else { scalar }
}

/// In the optimizer's projection, the value that `plan` gives on the whole timeline at the rows `row`.
pub fn import<'a>(
    o: &mut Optimizer<'_, 'a>,
    row: Row,
    plan: impl FnOnce(&mut Optimizer<'_, 'a>, Row) -> Planned<NodeId>,
) -> Planned<NodeId> {
    // The first row of a key in the projection need not be its first in the timeline.
    let row = match (row, o.path) {
        (Row::HEAD, AccessPath::Projection(table)) => {
            *o.memo.table_rows.entry(table).or_insert_with(|| o.form.new_row_of(table))
        }
        _ => row,
    };
    let value = plan(&mut o.on(AccessPath::Timeline), row)?;
    let input = o.add(Operator::ToProjection(value))?;
    let description = format!("move to {}", name(o, o.path));
    o.add(Operator::Step { description, input })
}

/// A column that the optimizer's access path can make. A window function that takes a scan for each of many classes,
/// or a sort of the keys, may cost less in a projection, although its whole value has to be moved back.
pub fn here_or_exported(o: &mut Optimizer<'_, '_>, column: ColumnId, row: Row) -> Planned<NodeId> {
    let may_gain = o.path == AccessPath::Timeline
        && matches!(o.form.definition(column), Definition::Window(window)
    if !window.partition.is_empty() && (window.function != WindowFunction::RowNumber || window.cap == Some(2)));
    // Where there is a timeline of keys, such a sort goes there, and so may all that reads it.
    let is_of_keys = o.path == AccessPath::Timeline
        && o.memo.scratch.whole.keys_of(o.memo.table_group()).is_none()
        && matches!(o.form.definition(column), Definition::AcrossKeys(window) if window.row == Row::HEAD);
    let may_gain = |table| may_gain || is_of_keys && o.memo.emitted.whole().leads_its_keys(table);
    let tables = o.memo.emitted.projections.keys().copied();
    let tables = tables.filter(|&table| may_gain(table) && is_native(o, column, table));
    let mut paths = Vec::from_iter([o.path].into_iter().chain(tables.map(AccessPath::Projection)));
    let beside = o.beside_sets(column);
    paths.retain(|&path| path != AccessPath::Timeline || beside.is_empty() || !o.insists_on_sets());
    o.cheapest([paths, beside].concat(), |o, path| match path {
        _ if path == o.path => o.native_column(column, row),
        AccessPath::Timeline => import(o, row, |timeline, row| timeline.native_column(column, row)),
        _ => {
            let value = o.on(path).native_column(column, row)?;
            moved_back(o, path, Operator::ValueFromProjection(value))
        }
    })
}

/// The same conditions, with one column in place of those on each table that has a projection.
fn with_exports(o: &mut Optimizer<'_, '_>, row: Row, mut terms: Vec<Scalar>) -> Planned<Vec<Scalar>> {
    if !terms.iter().any(|term| reads_expensive(o.form, term)) {
        return Ok(terms);
    }
    for table in Vec::from_iter(o.memo.emitted.projections.keys().copied()) {
        let is_at_own_rows = o.form.is_of(row, table);
        let is_own = |term: &Scalar| {
            let is_wanted =
                if is_at_own_rows { reads_expensive(o.form, term) } else { o.form.free(term).is_empty() };
            is_wanted && term.columns().into_iter().all(|column| is_native(o, column, table))
        };
        let (own, others): (Vec<_>, Vec<_>) = terms.iter().cloned().partition(is_own);
        // A key with no row in the projection gets no word from it, so the conditions must be false there.
        let is_covered = is_at_own_rows || own.iter().any(|term| requires(o.form, term, table));
        if is_covered && own.iter().any(|term| reads_expensive(o.form, term)) {
            terms = [others, vec![on_cheapest_path(o, row, own, table)?]].concat();
        }
    }
    Ok(terms)
}

/// A column that says at the rows `row` whether all `terms` are true, made on the timeline or in the projection.
fn on_cheapest_path(
    o: &mut Optimizer<'_, '_>,
    row: Row,
    terms: Vec<Scalar>,
    table: usize,
) -> Planned<Scalar> {
    let all = is_true(Scalar::all(terms.clone()));
    let named = o.form.name(row, all.clone());
    if o.memo.best.contains_key(&(named, row, AccessPath::Timeline)) {
        return Ok(named.into());
    }
    let (here, mut best) = o.costed(|o| o.value_at(row, &all))?;
    let is_forced = o.memo.scratch.options.prefers_projections;
    if (is_forced || here.gates > GATES_TO_MOVE * o.form.range(Row::HEAD).max_rows as u64)
        && let Ok((there, exported)) = o.costed(|o| export(o, row, terms, table))
        && (is_forced || o.weigh(there) < o.weigh(here))
    {
        best = exported;
    }
    o.memo.best.insert((named, row, AccessPath::Timeline), Ok(best));
    Ok(named.into())
}

/// At the rows `row` of the timeline, whether all `terms` are true in the projection. If those are its table's rows,
/// it is false in all others, since a term may be what says that a row is one of them.
fn export(o: &mut Optimizer<'_, '_>, row: Row, terms: Vec<Scalar>, table: usize) -> Planned<NodeId> {
    let (is_at_own_rows, tags) = (o.form.is_of(row, table), o.form.range(row).tags);
    let mut projection = o.on(AccessPath::Projection(table));
    let (flag, targets) = match is_at_own_rows {
        true => (projection.value_at(row, &Scalar::all(terms))?, None),
        false => (projection.filter(Row::HEAD, &terms)?, Some(tags)),
    };
    moved_back(o, AccessPath::Projection(table), Operator::FromProjection { flag, targets })
}

fn moved_back(o: &mut Optimizer<'_, '_>, path: AccessPath, operator: Operator) -> Planned<NodeId> {
    let input = o.add(operator)?;
    let description = format!("move from {}", name(o, path));
    o.add(Operator::Step { description, input })
}

fn name(o: &Optimizer<'_, '_>, path: AccessPath) -> String {
    let schema = o.memo.scratch.schema;
    match path {
        AccessPath::Timeline => unreachable!("the timeline has every column"),
        AccessPath::Projection(table) => format!("the projection of {}", schema.tables[table].name),
        AccessPath::Set(set) => {
            format!("the stored set of {}", o.memo.emitted.sets[set].rows.set.describe(schema))
        }
    }
}
