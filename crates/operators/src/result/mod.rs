//! The end of a query: planes that hold its answer and nothing else.
//!
//! Padding rows are zero, and so is whatever lies under a NULL. A fraction has a public unit. The place
//! of a row follows from what the researcher may see. A fault zeroes everything but its own flag.

mod charge;
mod checks;
mod layout;
mod marks;
mod order;

use std::collections::BTreeSet;

use trefoil_circuits::word;
use trefoil_gates::{Circuit, Shape, Wire};
use trefoil_sql::{ColumnId, Field, SortKey, Type};

use crate::value::{Encoding, numbers_of};
use crate::{Faults, Table};
pub use charge::{Room, Tariff};
pub use checks::{CellChecks, OnSmall};
use layout::{ColumnLayout, Direction, SmallCells};
pub use layout::{DataError, Heading, Kind, ResultLayout, Rows, Suppression};
pub use marks::mark_headings;
pub use order::{Page, first_rows};

/// A query's one group of outputs, which has one chunk, and how to read it.
#[derive(Clone, Debug)]
pub struct Finished {
    pub shape: Shape,
    pub wires: Vec<Wire>,
    pub layout: ResultLayout,
    /// What it takes of a budget.
    pub charged_bits: u64,
}

/// Makes the result that shows `fields` of the rows of `table` that are on `page`.
pub fn finish(
    c: &mut Circuit,
    faults: &Faults,
    table: &Table,
    fields: &[Field],
    mut page: Page<'_>,
    checks: Option<&CellChecks>,
) -> Finished {
    let masks = checks.map(CellChecks::masks).unwrap_or_default();
    let shown: BTreeSet<ColumnId> =
        fields.iter().map(|field| field.column).chain(masks.values().copied()).collect();
    let small_row = checks.and_then(|checks| checks.small_row).map(|id| (id, table.columns[&id].clone()));
    let mut table = needed_columns(table, &shown, page.keys);
    table.columns.extend(small_row);
    // Before the rows are ordered, or ties would be broken by what is masked.
    for (id, mask) in &masks {
        let mask = table.columns[mask].is_true(c);
        table.columns.insert(*id, table.columns[id].or_null(c, mask));
    }
    let direction = |key: &SortKey| {
        let column = fields.iter().position(|field| field.column == key.column)?;
        Some(Direction { column, descending: key.descending, nulls_first: key.nulls_first })
    };
    let client_order: Option<Vec<Direction>> = page.keys.iter().map(direction).collect();
    let telling = telling_columns(c, &table, &shown);
    let (tariff, mut faults) = (checks.and_then(|checks| checks.tariff.as_ref()), faults.clone());
    let is_order_shown = client_order.is_some();
    if let Some(tariff) = tariff.filter(|_| page.limit.is_none()) {
        page.limit = tariff.limit(c, &mut faults, &table, fields, is_order_shown);
    }
    let is_whole = page.places(table.shape.rows()) == (0..table.shape.rows());
    let is_sorted = !(is_whole && is_order_shown && telling.is_some());
    let (mut table, order) = match client_order {
        Some(order) if !is_sorted => (table, order),
        _ => {
            // Rows that tie must not keep their places, which would tell where they came from.
            let ascending = |column| SortKey { column, descending: false, nulls_first: false };
            let last = checks.and_then(|checks| checks.small_row).filter(|_| telling.is_none());
            let keys = page
                .keys
                .iter()
                .copied()
                .chain(telling.unwrap_or(shown).into_iter().chain(last).map(ascending));
            (first_rows(c, &table, Page { keys: &keys.collect::<Vec<_>>(), ..page }), Vec::new())
        }
    };

    let on_page = table.valid;
    let flags = checks.map_or_else(|| faults.clone(), |checks| checks.apply(c, &faults, &mut table)).flags(c);
    // A gap would show that a row was suppressed, and where it sorts.
    if is_sorted && table.valid != on_page {
        table = table.compact(c, table.shape);
    }
    let shape = Shape::single(table.shape.rows());
    let (messages, flags): (Vec<String>, Vec<Wire>) = flags.into_iter().unzip();
    let has_failed = word::any(c, &flags);
    let (valid, has_failed) = (c.gather(table.shape, table.valid), c.spread(has_failed, shape.len));
    let valid = c.and(valid, !has_failed);
    let mut wires: Vec<Wire> = flags.iter().map(|&flag| c.spread(flag, shape.len)).chain([valid]).collect();
    let mut columns = Vec::new();
    for field in fields {
        let value = table.columns[&field.column].map_wires(|wire| c.gather(table.shape, wire));
        let (bits, is_known) = (value.ordered(c).0, c.and(valid, !value.null));
        wires.extend(word::mask(c, is_known, &bits));
        wires.push(is_known);
        let mask = masks.get(&field.column).map(|mask| table.columns[mask].is_true(c));
        if let Some(mask) = mask {
            let mask = c.gather(table.shape, mask);
            wires.push(c.and(valid, mask));
        }
        columns.push(ColumnLayout {
            heading: Heading::of(field),
            width: bits.len(),
            encoding: Encoding::of(&value),
            unit: value.unit(),
            has_mask: mask.is_some(),
            counts_days: value.ty() == Type::Date,
        });
    }
    let small_cells = checks
        .and_then(CellChecks::suppressed_below)
        .map_or(SmallCells::NotSuppressed, SmallCells::Suppressed);
    let layout = ResultLayout { rows: shape.len, faults: messages, columns, order, small_cells };
    let charged_bits =
        tariff.map_or(layout.output_bits(), |tariff| tariff.bits(c, &table, fields, is_order_shown));
    Finished { shape, wires, layout, charged_bits }
}

/// The columns that are shown or sorted by.
fn needed_columns(table: &Table, shown: &BTreeSet<ColumnId>, keys: &[SortKey]) -> Table {
    let ids = shown.iter().copied().chain(keys.iter().map(|key| key.column));
    Table { columns: ids.map(|id| (id, table.columns[&id].without_derived_columns())).collect(), ..*table }
}

/// The shown columns that are public, if they tell every row from every other, as the keys of small
/// groups do. A row's place then says nothing that the row itself does not.
fn telling_columns(c: &mut Circuit, table: &Table, shown: &BTreeSet<ColumnId>) -> Option<BTreeSet<ColumnId>> {
    let rows = table.shape.rows();
    let (mut public, mut planes) = (BTreeSet::new(), Vec::new());
    for id in shown.iter().filter(|_| table.shape.chunks == 1) {
        let Some(mut own) = c.public_planes(&table.columns[id].wires(), rows) else { continue };
        let null = own.pop()?;
        planes.extend(own.iter().map(|plane| plane & &!&null));
        planes.push(null);
        public.insert(*id);
    }
    let has_room = word::bits_for(rows as u128 - 1) <= planes.len();
    (has_room && numbers_of(&planes, 0..rows).iter().collect::<BTreeSet<_>>().len() == rows).then_some(public)
}
