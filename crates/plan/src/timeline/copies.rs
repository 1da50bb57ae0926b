//! Working in the projection of a table, where its rows are not spread among all the others.
//!
//! A copy is a timeline of one table, so every rule holds there as it is. Only what reads another table,
//! or a column that the copy lacks, is worked out on the whole timeline and moved. A move costs about 12
//! gates a row for each bit, so as much as possible is boiled down to one bit first.

use std::rc::Rc;

use trefoil_gates::{Shape, Wire};
use trefoil_ingest::Projection;
use trefoil_operators::Value;
use trefoil_operators::dated::Timeline;
use trefoil_sql::{ColumnId, Scalar, Type};

use super::evaluate::At;
use super::form::{Definition, Kind, Row};
use super::layers::Layer;
use super::{Planned, Planner};

/// Where gates are made: in the copy of this table, or else on the whole timeline.
pub(super) type Site = Option<usize>;

impl Planner<'_, '_> {
    /// Does `work` at another site.
    pub(super) fn on<T>(&mut self, site: Site, work: impl FnOnce(&mut Self) -> T) -> T {
        let outer = std::mem::replace(&mut self.site, site);
        let timeline = self.timelines.get(&site).cloned().unwrap_or_else(|| {
            let (layout, copy) =
                (&self.lowering.schema.table_groups[self.table_group].layout, self.copy().clone());
            let timeline = Timeline::new(&mut self.lowering.circuit, layout, copy.shape, |c, plane| {
                copy.plane(c, plane)
            });
            self.timelines
                .entry(site)
                .or_insert(Rc::new(timeline.expect("a family with copies has a key")))
                .clone()
        });
        let outer_timeline = std::mem::replace(&mut self.timeline, timeline);
        let done = work(self);
        (self.site, self.timeline) = (outer, outer_timeline);
        done
    }

    /// The copy that is the present site.
    pub(super) fn copy(&self) -> &Rc<Projection> {
        self.copies.iter().find(|copy| Some(copy.table) == self.site).expect("the site is a copy")
    }

    /// The copies that hold all the rows of a layer. At the first row of a key, those whose table the key must have.
    pub(super) fn copies_for(&self, layer: &Layer) -> Vec<Site> {
        // The key would be expensive to move, and rows that keep it are known to be in its order.
        let is_key = |id| *self.form.definition(id) == Definition::Key;
        if layer.keys.iter().flat_map(Scalar::columns).any(is_key) {
            return Vec::new();
        }
        let holds_all = |&table: &usize| match Some(layer.row) == self.head {
            true => layer.filter.iter().any(|term| self.requires(term, table)),
            false => self.is_of(layer.row, table),
        };
        self.copies.iter().map(|copy| copy.table).filter(holds_all).map(Some).collect()
    }

    /// Whether `term` is true only of keys that have a row in the table.
    pub(super) fn requires(&self, term: &Scalar, table: usize) -> bool {
        matches!(self.form.definition_of(term), Some(Definition::Fold(fold))
            if fold.kind == Kind::Exists && fold.select.rows.iter().any(|&row| self.is_of(row, table)))
    }

    /// Whether all the rows `row` are the table's.
    pub(super) fn is_of(&self, row: Row, table: usize) -> bool {
        self.form.range(row).seat == self.timeline.seat_of(table)
    }

    /// Whether the present site cannot make a column from its own rows.
    pub(super) fn is_foreign(&self, column: ColumnId) -> bool {
        self.site.is_some() && !self.is_native(column, self.copy())
    }

    /// Whether a copy has the rows that a column is made from. Its conditions may still have to be moved there.
    pub(super) fn is_native(&self, column: ColumnId, copy: &Projection) -> bool {
        let table = copy.table;
        let is_here = |row: Row| self.is_of(row, table) || Some(row) == self.head;
        match self.form.definition(column) {
            Definition::Key => false,
            Definition::Global(_) => true,
            &Definition::Date(row) => {
                self.is_of(row, table) && self.lowering.schema.tables[table].order_column.is_some()
            }
            &Definition::Stored { table: of, column, .. } => {
                let field = &self.lowering.schema.table_layout(of).columns[column];
                of == table && field.planes().all(|plane| copy.has_plane(plane))
            }
            &Definition::Tag { table: of, .. } => of == table,
            &Definition::Flag(row, plane) => is_here(row) && copy.has_plane(plane),
            &Definition::Moved { from, .. } => is_here(from),
            Definition::Fold(fold) => fold.select.rows.iter().all(|&row| self.is_of(row, table)),
            Definition::Window(window) | Definition::Gap { window, .. } => self.is_of(window.row, table),
        }
    }

    /// Whether an expression should be worked out on the whole timeline, and moved in one piece.
    pub(super) fn is_imported(&self, scalar: &Scalar) -> bool {
        if self.site.is_none() || scalar.can_fail() {
            return false;
        }
        let columns = scalar.columns();
        let foreign = columns.iter().filter(|&&column| self.is_foreign(column)).count();
        // What the copy has found by its own scans should not be found again on the timeline.
        let is_divisible =
            matches!(scalar, Scalar::And(_) | Scalar::Or(_) | Scalar::Not(_) | Scalar::Case { .. })
                && columns.iter().any(|&column| !self.is_foreign(column) && self.is_expensive(column));
        foreign > 0 && (foreign == columns.len() || scalar.ty() == Type::Boolean && !is_divisible)
    }

    /// The expression with a column, which `at` then has, in place of each part that is imported.
    pub(super) fn with_imports(&mut self, at: &mut At, scalar: Scalar) -> Planned<Scalar> {
        if self.site.is_none() || scalar.as_column().is_some() {
            return Ok(scalar);
        }
        if !self.is_imported(&scalar) {
            let mut all_went_well = Ok(());
            let scalar = self.with_imports_together(scalar).map_children(&mut |child| {
                self.with_imports(at, child.clone())
                    .map_err(|error| all_went_well = Err(error))
                    .unwrap_or(child)
            });
            return all_went_well.map(|()| scalar);
        }
        let known = at.known.clone();
        let value = self.import(at.row, |planner, row| {
            planner.value(&mut At { known, ..planner.anywhere(row) }, &scalar)
        })?;
        let ty = scalar.ty();
        let named = self.form.define(Definition::Moved { row: at.row, from: at.row, value: scalar }, ty);
        at.table.columns.insert(named.as_column().expect("a definition makes a column"), value);
        Ok(named)
    }

    /// A conjunction whose imported terms are one, since one bit does for them all.
    fn with_imports_together(&self, scalar: Scalar) -> Scalar {
        let Scalar::And(terms) = &scalar else { return scalar };
        let (imported, others): (Vec<_>, Vec<_>) =
            terms.iter().cloned().partition(|term| self.is_imported(term));
        let together = Scalar::And(imported.clone());
        let is_better = imported.len() > 1 && !scalar.can_fail() && self.is_imported(&together);
        if is_better { Scalar::And([vec![together], others].concat()) } else { scalar }
    }

    /// In the present copy, where all of `terms` are true.
    pub(super) fn import_filter(&mut self, row: Row, terms: Vec<Scalar>) -> Planned<Wire> {
        if terms.is_empty() {
            return Ok(Wire::ONE);
        }
        let holds = self.import(row, |planner, row| {
            let holds = planner.value_at(row, &Scalar::all(terms))?;
            Ok(Value::boolean(holds.is_true(&mut planner.lowering.circuit)))
        })?;
        Ok(holds.is_true(&mut self.lowering.circuit))
    }

    /// In the present copy, the value that `work` gives on the whole timeline at the rows `row`.
    pub(super) fn import(
        &mut self,
        row: Row,
        work: impl FnOnce(&mut Self, Row) -> Planned<Value>,
    ) -> Planned<Value> {
        let copy = self.copy().clone();
        // The first row of a key in the copy need not be its first in the timeline.
        let row = if Some(row) == self.head { self.any_row_of(copy.table) } else { row };
        self.on(None, |planner| {
            let value = work(planner, row)?;
            let name = &planner.lowering.schema.tables[copy.table].name;
            let step = planner.lowering.begin(format!("move to the narrow copy of {name}"));
            let is_secret = |wire: &Wire| wire.as_constant().is_none();
            let secret: Vec<Wire> = value.wires().into_iter().filter(is_secret).collect();
            let mut moved = copy.narrow(&mut planner.lowering.circuit, &secret).into_iter();
            let value =
                value.map_wires(
                    |wire| if is_secret(&wire) { moved.next().expect("each was moved") } else { wire },
                );
            planner.lowering.end(step, value.wires());
            Ok(value)
        })
    }

    fn any_row_of(&mut self, table: usize) -> Row {
        let row = self.table_rows.get(&table).copied().unwrap_or_else(|| self.new_row_of(table));
        *self.table_rows.entry(table).or_insert(row)
    }

    /// The shape of the rows at a site.
    pub(super) fn shape_at(&mut self, site: Site) -> Shape {
        self.on(site, |planner| planner.timeline.keys.shape)
    }
}
