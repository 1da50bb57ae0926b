//! The normal form to gates: the value of an expression at some rows of the timeline.

use std::collections::BTreeMap;

use trefoil_circuits::tradeoff::weighted_cost_of;
use trefoil_gates::Wire;
use trefoil_operators::{Table, Value};
use trefoil_schema::{Column, Domain, Encoding};
use trefoil_sql::{ColumnId, Scalar, Type};

use super::form::{Definition, Row};
use super::scalars::{replaced, size};
use super::{NoRule, Planned, Planner};

/// The rows of a variable that pass a filter, and the columns that have been read there so far.
pub(super) struct At {
    pub row: Row,
    pub table: Table,
    /// What is known to be true there. It narrows the columns' domains.
    pub known: Scalar,
}

impl Planner<'_, '_> {
    /// The rows `row` for which all of `filter` is true.
    pub(super) fn at(&mut self, row: Row, filter: &[Scalar]) -> Planned<At> {
        let terms = self
            .form
            .conjuncts([self.form.range(row).member.clone()].into_iter().chain(filter.iter().cloned()));
        let (risky, safe): (Vec<_>, Vec<_>) =
            self.sharpen_filter(terms.clone(), row).into_iter().partition(Scalar::can_fail);
        let (imported, safe): (Vec<_>, Vec<_>) = safe.into_iter().partition(|term| self.is_imported(term));
        let safe = self.with_exports(row, safe)?;
        let mut at = self.anywhere(row);
        at.table.valid = self.import_filter(row, imported)?;
        // What can fail comes last, and only for the rows that are left.
        for condition in [Scalar::all(safe)].into_iter().chain(risky) {
            self.read_columns(&mut at, &condition)?;
            at.table = at.table.filter(&mut self.lowering.circuit, &mut self.lowering.faults, &condition);
        }
        Ok(At { known: Scalar::all(terms.into_iter().chain(self.known_of(row))), ..at })
    }

    /// The conditions that made `row` a subset of another, said of `row`.
    fn known_of(&mut self, row: Row) -> Vec<Scalar> {
        let Some(Definition::Moved { from, value, .. }) =
            self.form.definition_of(&self.form.range(row).member).cloned()
        else {
            return Vec::new();
        };
        let terms = value.into_conjuncts().into_iter().chain(self.known_of(from));
        terms.map(|term| self.form.moved(term, from, row)).collect()
    }

    /// All rows, read as `row`. Only for expressions that cannot fail.
    pub(super) fn anywhere(&self, row: Row) -> At {
        At {
            row,
            table: Table { shape: self.timeline.keys.shape, valid: Wire::ONE, columns: BTreeMap::new() },
            known: Scalar::TRUE,
        }
    }

    /// The value of an expression that reads no row but that of `at`.
    pub(super) fn value(&mut self, at: &mut At, scalar: &Scalar) -> Planned<Value> {
        let sharpened = self.sharpen(scalar.clone(), at.row);
        let sharpened = self.with_imports(at, sharpened)?;
        self.read_columns(at, &sharpened)?;
        let value = at.table.assuming(&at.known).evaluate(
            &mut self.lowering.circuit,
            &mut self.lowering.faults,
            &sharpened,
        );
        if at.known == Scalar::TRUE || scalar.children().is_empty() {
            return Ok(value);
        }
        // What is known may be of the whole expression, as of `age` in `WHERE age < 18 GROUP BY age`.
        let named = self
            .form
            .define(Definition::Moved { row: at.row, from: at.row, value: scalar.clone() }, scalar.ty());
        let id = named.as_column().expect("a definition makes a column");
        let alone = Table { columns: [(id, value)].into(), ..at.table };
        Ok(alone.assuming(&replaced(at.known.clone(), scalar, &named)).columns[&id].clone())
    }

    /// The value of an expression in all rows `row`.
    pub(super) fn value_at(&mut self, row: Row, scalar: &Scalar) -> Planned<Value> {
        let mut at = if scalar.can_fail() { self.at(row, &[])? } else { self.anywhere(row) };
        self.value(&mut at, scalar)
    }

    fn read_columns(&mut self, at: &mut At, scalar: &Scalar) -> Planned<()> {
        // Over an empty timeline all gates fold away, so an expression counts as work too.
        self.max_operations = self.max_operations.saturating_sub(size(scalar));
        if !self.form.reads_only(scalar, at.row) || self.lowering.circuit.size() > self.max_operations {
            return Err(NoRule);
        }
        for id in scalar.columns() {
            if !at.table.columns.contains_key(&id) {
                let value = self.remembered(id, at.row)?;
                at.table.columns.insert(id, value);
            }
        }
        Ok(())
    }

    fn remembered(&mut self, id: ColumnId, row: Row) -> Planned<Value> {
        if let Some(value) = self.values.get(&(id, row, self.site)) {
            return Ok(value.clone());
        }
        let value = match self.is_foreign(id) {
            true => self.import(row, |planner, row| planner.remembered(id, row))?,
            false => self.column(id, row)?,
        };
        self.values.insert((id, row, self.site), value.clone());
        Ok(value)
    }

    fn column(&mut self, id: ColumnId, row: Row) -> Planned<Value> {
        let definition = self.form.definition(id).clone();
        let Some(description) = self.describe(&definition) else {
            return self.compute(&definition, id.ty(), row);
        };
        let step = self.lowering.begin(description);
        let value = self.compute(&definition, id.ty(), row);
        self.lowering.end(step, value.iter().flat_map(Value::wires));
        value
    }

    fn compute(&mut self, definition: &Definition, ty: Type, row: Row) -> Planned<Value> {
        match definition {
            Definition::Key => Ok(self.shared_column(|table| table.key_column, ty)),
            Definition::Date(_) => Ok(self.shared_column(|table| table.order_column, ty)),
            &Definition::Stored { table, column, .. } => {
                Ok(self.stored(&self.lowering.schema.tables[table].columns[column], table, column, ty))
            }
            &Definition::Tag { table, .. } => {
                Ok(Value::boolean(self.plane(self.lowering.schema.table_layout(table).tag)))
            }
            Definition::Flag(_, plane) => Ok(Value::boolean(self.plane(*plane))),
            // A condition is a filter, for which there are better rules.
            Definition::Moved { from, value: Scalar::And(terms), .. }
                if terms[0] == self.form.range(*from).member =>
            {
                Ok(Value::boolean(self.at(*from, terms)?.table.valid))
            }
            Definition::Moved { from, value, .. } => self.value_at(*from, value),
            Definition::Fold(fold) => self.fold(fold, row),
            Definition::Window(window) => self.window(window),
            Definition::Gap { window, bits, is_nullable: true } => self.gap(window, *bits),
            Definition::Gap { window, bits, .. } => Ok(self.gap(window, *bits)?.with_null(Wire::ZERO)),
            Definition::Global(number) => {
                let (c, shape) = (&mut self.lowering.circuit, self.timeline.keys.shape);
                Ok(self.globals[*number].map_wires(|wire| {
                    let copies = if wire.as_constant().is_some() {
                        wire
                    } else {
                        c.replicate(wire, shape.with_len(1))
                    };
                    c.spread(copies, shape.len)
                }))
            }
        }
    }

    /// The key or the date, with every value that it has in any table.
    fn shared_column(&mut self, which: fn(&trefoil_schema::Table) -> Option<usize>, ty: Type) -> Value {
        let schema = self.lowering.schema;
        let mut members =
            schema.table_groups[self.table_group].layout.tables.iter().map(|member| member.table);
        let (table, number) =
            members.find_map(|table| Some((table, which(&schema.tables[table])?))).expect("a scan read it");
        let column = &schema.tables[table].columns[number];
        let domain = match &column.encoding {
            &Encoding::Offset { min, max } => Domain::Range { min, max },
            Encoding::Dictionary(strings) => Domain::Strings(strings.clone()),
            &Encoding::Bytes(bytes) => Domain::Text { bytes },
        };
        self.stored(&Column { domain, nullable: true, ..column.clone() }, table, number, ty)
    }

    fn stored(&mut self, column: &Column, table: usize, number: usize, ty: Type) -> Value {
        let field = &self.lowering.schema.table_layout(table).columns[number];
        Value::stored(column, field, ty, |plane| self.plane(plane))
    }

    pub(super) fn plane(&mut self, plane: usize) -> Wire {
        let is_empty = self.lowering.sizes.table_groups[self.table_group].chunks == 0;
        if is_empty {
            Wire::ZERO
        } else if self.site.is_some() {
            self.copy()
                .clone()
                .plane(&mut self.lowering.circuit, plane)
                .expect("what a copy lacks is imported")
        } else {
            self.lowering.circuit.stored(self.table_group, plane, self.timeline.keys.shape)
        }
    }

    /// Builds each option, and keeps the one whose `wires` cost least. The others' gates are never run.
    pub(super) fn cheapest<O, T>(
        &mut self,
        options: Vec<O>,
        build: impl FnMut(&mut Self, O) -> Planned<T>,
        wires: impl Fn(&T) -> Vec<Wire>,
    ) -> Planned<T> {
        self.cheapest_with(options, build, wires, |_| 0)
    }

    /// The same, where each option will take so many `more_gates` that have not been built.
    pub(super) fn cheapest_with<O, T>(
        &mut self,
        options: Vec<O>,
        mut build: impl FnMut(&mut Self, O) -> Planned<T>,
        wires: impl Fn(&T) -> Vec<Wire>,
        more_gates: impl Fn(&T) -> u64,
    ) -> Planned<T> {
        let (mark, is_only) = (self.lowering.circuit.mark(), options.len() == 1);
        let before = (self.lowering.faults.clone(), self.values.clone());
        let mut best = None;
        for option in options {
            let built = build(self, option);
            let faults = std::mem::replace(&mut self.lowering.faults, before.0.clone());
            // Values may be shared between options, unless that would lose the faults that they raise.
            let values = if faults.is_empty() {
                None
            } else {
                Some(std::mem::replace(&mut self.values, before.1.clone()))
            };
            let Ok(built) = built else { continue };
            let price = if is_only {
                0
            } else {
                weighted_cost_of(self.lowering.circuit.cost_since(mark, &wires(&built)))
            };
            let price = price + more_gates(&built);
            if best.as_ref().is_none_or(|(least, _)| price < *least) {
                best = Some((price, (built, faults, values)));
            }
        }
        let (_, (built, faults, values)) = best.ok_or(NoRule)?;
        self.lowering.faults = faults;
        self.values.extend(values.into_iter().flatten());
        Ok(built)
    }

    /// The cheapest of some ways to write one value.
    pub(super) fn cheapest_value(&mut self, row: Row, ways: Vec<Scalar>) -> Planned<Value> {
        self.cheapest(ways, |planner, way| planner.value_at(row, &way), Value::wires)
    }
}
