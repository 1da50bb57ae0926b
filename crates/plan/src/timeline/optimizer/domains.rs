//! The domains of expressions, for the rules. They are those of the values in the scratch circuit.

use std::collections::BTreeMap;

use trefoil_operators::{Faults, Table, Value};
use trefoil_schema::Cells;
use trefoil_sql::{Constant, Scalar};

use super::{Memo, Optimizer, RowSet};
use crate::lower::Lowering;
use crate::reads::cells_where;
use crate::timeline::logical::cases::{Case, MAX_CASES, cases};
use crate::timeline::logical::form::{Definition, Form, Row, Window};
use crate::timeline::logical::layers::AccessPath;
use crate::timeline::logical::lookup::Lookup;
use crate::timeline::logical::{Domain, Domains};
use crate::timeline::rules::Context;
use crate::timeline::{Obstacle, Planned};

/// A memo, as the source of domains on one access path.
struct Probe<'p, 'a> {
    memo: &'p mut Memo<'a>,
    path: AccessPath,
}

impl Probe<'_, '_> {
    fn value(&mut self, form: &mut Form, row: Row, filter: &[Scalar], value: &Scalar) -> Planned<Value> {
        let mut optimizer = Optimizer { form, memo: self.memo, path: self.path };
        let node = optimizer.tentatively(|o| o.rows(row, filter).and_then(|rows| o.value(&rows, value)))?;
        self.memo.value(node)
    }
}

impl Domains for Probe<'_, '_> {
    fn domain(&mut self, form: &mut Form, row: Row, filter: &[Scalar], value: &Scalar) -> Option<Domain> {
        let value = self.value(form, row, filter, value).ok()?;
        let bounds = value.bounds(self.memo.circuit()).map(|(low, high)| (low.into(), high.into()));
        Some(Domain {
            bounds,
            size: value.domain_size(),
            is_nullable: value.null.as_constant() != Some(false),
        })
    }

    fn values(
        &mut self,
        form: &mut Form,
        row: Row,
        filter: &[Scalar],
        value: &Scalar,
    ) -> Option<Vec<Constant>> {
        let value = self.value(form, row, filter, value).ok()?;
        Some(value.listing(self.memo.circuit())?.entries)
    }
}

impl Optimizer<'_, '_> {
    /// Calls `work` with what a rule may use.
    pub fn with_context<T>(&mut self, work: impl FnOnce(&mut Context<'_>) -> T) -> T {
        work(&mut Context { form: self.form, domains: &mut Probe { memo: self.memo, path: self.path } })
    }

    /// In the scratch circuit, the columns that an expression over one row reads.
    pub(super) fn inputs_of(&mut self, row: Row, scalar: &Scalar) -> Planned<Table> {
        let expression =
            self.tentatively(|o| o.expression(&RowSet::all(row), scalar.clone(), BTreeMap::new()))?;
        self.memo.emitter().inputs(self.path, &expression)
    }

    /// Whether the domains of the columns keep an expression over one row from ever raising an error.
    pub fn never_fails(&mut self, row: Row, scalar: &Scalar) -> bool {
        let Ok(rows) = self.inputs_of(row, scalar) else { return false };
        let mut faults = Faults::default();
        rows.evaluate(self.memo.circuit(), &mut faults, scalar);
        faults.is_empty()
    }

    /// See [`cases`].
    pub fn cases(&mut self, scalars: &[Scalar], filter: &[Scalar]) -> Planned<Vec<Case>> {
        self.with_context(|cx| cases(cx.form, cx.domains, scalars, filter, MAX_CASES))
            .ok_or(Obstacle::ListsPairs)
    }

    /// A bound on the rows of all keys that pass `filter`, by what it says of their table's partitions.
    pub fn max_rows_where(&self, row: Row, filter: &[Scalar]) -> usize {
        let (form, Lowering { schema, sizes, .. }) = (&*self.form, &self.memo.scratch);
        let mut tables = sizes.counts.iter().map(|counts| counts.table);
        let is_own = |&table: &usize| {
            schema.tables[table].table_group == self.memo.table_group() && form.is_of(row, table)
        };
        let Some(table) = tables.find(is_own) else { return form.range(row).max_rows };
        let cells = Some(self.cells_where(table, row, filter)).filter(|cells| !cells.is_all());
        cells.map_or(usize::MAX, |cells| sizes.rows_in(schema, table, &cells)).min(form.range(row).max_rows)
    }

    /// The cells in which the rows `row` of a table can pass `filter`, or make it fail.
    pub(super) fn cells_where(&self, table: usize, row: Row, filter: &[Scalar]) -> Cells {
        let schema = self.memo.scratch.schema;
        let own_column = |id| match *self.form.definition(id) {
            Definition::Stored { row: at, table: of, column, .. } if (at, of) == (row, table) => {
                Some((id, column))
            }
            Definition::Date(at) if at == row => Some((id, schema.tables[table].order_column?)),
            _ => None,
        };
        let columns = Vec::from_iter(filter.iter().flat_map(Scalar::columns).filter_map(own_column));
        cells_where(filter, &schema.tables[table], &columns)
    }

    /// A bound on one key's rows that pass `filter`. If no two of them are alike in some values, they are no more
    /// than those values, and a sum over them needs few bits.
    pub fn max_rows_of_key(&mut self, row: Row, filter: &[Scalar]) -> usize {
        self.max_rows_alike(row, filter, &[])
    }

    /// Likewise for the sources that one target can match, which are alike in what they share with it.
    pub fn max_matches(&mut self, lookup: &Lookup) -> usize {
        let (equalities, _) = lookup.equalities(self.form);
        let mut shared: Vec<Scalar> = equalities.into_iter().map(|equality| equality.theirs).collect();
        if lookup.days.low.is_some() && lookup.days.low == lookup.days.high {
            shared.extend(self.form.date(lookup.source));
        }
        self.max_rows_alike(lookup.source, &lookup.own, &shared)
    }

    fn max_rows_alike(&mut self, row: Row, filter: &[Scalar], shared: &[Scalar]) -> usize {
        let all_rows = self.form.range(row).max_rows;
        let (mut filter, shared) = (filter.to_vec(), Vec::from_iter(shared));
        filter.retain(|term| self.form.reads(term, row));
        let is_whole =
            |groups: &&Window| groups.row == row && groups.filter.iter().all(|term| filter.contains(term));
        let groups = filter.iter().filter_map(|term| self.form.first_of_groups(term)).find(is_whole);
        let Some(Window { mut partition, .. }) = groups.cloned() else { return all_rows };
        partition.retain(|value| !self.form.follows_from(value, row, &shared));
        filter.retain(|term| self.form.first_of_groups(term).is_none() && !term.can_fail());
        let groups = self.with_context(|cx| {
            let mut sizes =
                partition.iter().map(|value| cx.domains.domain(cx.form, row, &filter, value)?.size);
            sizes.try_fold(1, |groups: usize, size| groups.checked_mul(size?))
        });
        groups.map_or(all_rows, |groups| groups.clamp(1, all_rows.max(1)))
    }
}
