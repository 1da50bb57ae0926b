//! A researcher's stored table, to the logical form and from it.

use std::collections::BTreeMap;

use trefoil_operators::Value;
use trefoil_sql::{ColumnId, ColumnSet, Materialization, Scalar, SharedRel, Type};

use super::{Branch, Translator};
use crate::stored::{Level, StoredBranch, StoredColumn};
use crate::timeline::logical::form::{Definition, Row, Saved, Select};
use crate::timeline::logical::layers::{self, AccessPath, Contribution, Layer};
use crate::timeline::logical::parts::Parts;
use crate::timeline::physical::{Plan, Relation};
use crate::timeline::{Obstacle, Planned};

/// Each branch takes as much room as the timeline has rows.
const MAX_STORED_BRANCHES: usize = 8;

impl Translator<'_, '_> {
    /// One use of `source`, if it is stored with all the `columns` that are read.
    pub fn stored(&mut self, source: &SharedRel, columns: &[(ColumnId, ColumnId)]) -> Option<Vec<Branch>> {
        let Materialization::Stored { table, places } = &source.mode else { return None };
        let stored = self.lowering.options.stored_tables.get(*table)?;
        let places =
            columns.iter().map(|(id, own)| Some((*id, *places.get(own)?))).collect::<Option<Vec<_>>>()?;
        let has_assumed = stored.layout.faults.iter().any(|(message, _)| message == crate::SECOND_MATCH);
        if stored.layout.table_group != self.memo.table_group() || has_assumed && !self.may_assume() {
            return None;
        }
        // The flags are those of all the columns, but the policy has seen only the ones that are read.
        if self.lowering.options.is_self_service() && !stored.layout.faults.is_empty() {
            return None;
        }
        for (message, flag) in &stored.layout.faults {
            let flag = flag.read(&mut self.lowering.circuit, stored).is_true(&mut self.lowering.circuit);
            self.lowering.faults.raise(trefoil_gates::Shape::single(1), flag, message);
        }
        stored.layout.branches.iter().map(|branch| self.stored_branch(*table, branch, &places)).collect()
    }

    fn stored_branch(
        &mut self,
        table: usize,
        stored: &StoredBranch,
        places: &[(ColumnId, usize)],
    ) -> Option<Branch> {
        let values = &self.lowering.options.stored_tables[table].layout.values;
        let saved = |row, value: usize, within| {
            let (projection, is_nullable) =
                (values[value].in_projection.as_ref().map(|it| it.0), values[value].is_nullable());
            Definition::Saved(Saved { row, table, value, projection, within, is_nullable })
        };
        let (row, select) = match stored.level {
            Level::Key { within } => (
                None,
                Select::default().and([self.form.define(saved(None, stored.flag, within), Type::Boolean)]),
            ),
            Level::Row { tags, max_rows } | Level::Pick { tags, max_rows } => {
                let member = |form: &mut super::Form, row| {
                    form.define(saved(Some(row), stored.flag, None), Type::Boolean)
                };
                let row = self.form.new_row(tags, max_rows, member);
                (Some(row), Select::of(row, Vec::new()))
            }
        };
        let mut columns = BTreeMap::new();
        for &(id, place) in places {
            let definition = match *stored.columns.get(&place)? {
                StoredColumn::Key => Definition::Key,
                StoredColumn::Date => Definition::Date(row?),
                StoredColumn::Value(value) => saved(row, value, None),
            };
            columns.insert(id, self.form.define(definition, id.ty()));
        }
        match (stored.level, row) {
            (Level::Pick { .. }, Some(row)) => Some(self.of_picked(row, columns)),
            _ => Some(Branch { select, columns }),
        }
    }

    /// The keys that have a row `row`, of which none has two, with that row's columns.
    fn of_picked(&mut self, row: Row, mut columns: BTreeMap<ColumnId, Scalar>) -> Branch {
        let pick = self.form.new_pick(row, Vec::new(), None);
        for value in columns.values_mut() {
            let moved = self.form.moved(value.clone(), row, pick);
            *value = self.form.picked(moved, pick);
        }
        Branch {
            select: Select::default().and(self.form.range(pick).presence.clone().unwrap_or_default()),
            columns,
        }
    }

    /// The plan for all that is stored of `source`, the values of its parameters, and what each of its relations is.
    /// The values are numbered in the order of those relations, each with its flag and then its columns.
    pub fn plan_storage(
        mut self,
        source: &SharedRel,
        places: &BTreeMap<ColumnId, usize>,
    ) -> Planned<(Plan, Vec<Value>, Vec<StoredBranch>)> {
        let branches = self.translate(&source.rel, &source.outputs)?;
        if branches.len() > MAX_STORED_BRANCHES {
            return Err(Obstacle::TooExpensive);
        }
        let (mut relations, mut stored, mut numbers) = (Vec::new(), Vec::new(), 0..);
        for branch in branches {
            let (layer, level) = self.layer_to_store(&branch, &source.outputs)?;
            let flag = numbers.next().expect("numbers do not end");
            let (mut columns, mut ids, mut keys) = (BTreeMap::new(), Vec::new(), Vec::new());
            for (&id, value) in source.outputs.iter().zip(&layer.keys) {
                let column = if self.is_key(&branch, &id.into()) {
                    StoredColumn::Key
                } else if self.form.date_of(value) == Some(layer.row) {
                    StoredColumn::Date
                } else {
                    ids.push(id);
                    keys.push(value.clone());
                    StoredColumn::Value(numbers.next().expect("numbers do not end"))
                };
                columns.insert(places[&id], column);
            }
            relations.push(self.optimizer().layer(&Layer { keys, ..layer }, &ids, &Parts::default())?);
            stored.push(StoredBranch { level, flag, columns });
        }
        self.finish(Relation::Append(relations)).map(|(plan, parameters)| (plan, parameters, stored))
    }

    /// Where a branch is stored, with its `outputs` as the layer's keys.
    fn layer_to_store(&mut self, branch: &Branch, outputs: &ColumnSet) -> Planned<(Layer, Level)> {
        let (row, level) = self.level_of(&branch.select)?;
        if let Some(in_projection) = self.layer_in_projection(branch, outputs) {
            return Ok(in_projection);
        }
        let keys = outputs.iter().map(|id| branch.columns[id].clone()).collect();
        let filter = branch.select.filter.clone();
        Ok((Layer { row, path: AccessPath::Timeline, filter, keys, terms: Vec::new() }, level))
    }

    /// The same in a projection that has the branch's rows and also describes their keys, if there is one. Most questions
    /// about the table are then answered there.
    fn layer_in_projection(&mut self, branch: &Branch, outputs: &ColumnSet) -> Option<(Layer, Level)> {
        let (paths, parts) = (self.optimizer().projections_that_describe_keys(), Parts::default());
        // The key itself is not stored.
        let value = |id: &ColumnId| {
            if self.is_key(branch, &(*id).into()) {
                Scalar::null(id.ty())
            } else {
                branch.columns[id].clone()
            }
        };
        let keys = outputs.iter().map(value).collect();
        let contribution =
            Contribution { select: branch.select.clone(), keys, terms: Vec::new(), is_plain: true };
        let mut options = Vec::new();
        for root in layers::roots(&self.form, &contribution).into_iter().filter(|&root| root != Row::HEAD) {
            let layer = layers::layer(&mut self.form, &contribution, root, &parts);
            let path = self.optimizer().projections_for(&layer).into_iter().find(|path| paths.contains(path));
            options.extend(path.map(|path| Layer { path, ..layer }));
        }
        options.first()?;
        let layer = self
            .optimizer()
            .cheapest_layer(options, &Vec::from_iter(outputs.iter().copied()), &parts)
            .ok()?;
        let (tags, max_rows) = (self.form.range(layer.row).tags, self.form.range(layer.row).max_rows);
        Some((
            layer,
            if branch.select.rows.is_empty() {
                Level::Pick { tags, max_rows }
            } else {
                Level::Row { tags, max_rows }
            },
        ))
    }

    /// The rows at which a select's values are stored in the timeline.
    fn level_of(&mut self, select: &Select) -> Planned<(Row, Level)> {
        if let Some(row) = select.only_row() {
            let range = self.form.range(row);
            return Ok((row, Level::Row { tags: range.tags, max_rows: range.max_rows }));
        }
        if !select.rows.is_empty() {
            return Err(Obstacle::ListsPairs);
        }
        let (row, filter) = (Row::HEAD, select.filter.clone());
        let layer = Layer { row, path: AccessPath::Timeline, filter, keys: Vec::new(), terms: Vec::new() };
        let within = self.optimizer().projections_for(&layer).into_iter().find_map(|path| match path {
            AccessPath::Projection(table) if self.lowering.schema.tables[table].order_column.is_none() => {
                Some(table)
            }
            _ => None,
        });
        let storage = self.memo.storage();
        let tags = storage.tables.values().fold(self.form.range(row).tags, |all, (tags, _)| all.or(*tags));
        Ok((self.form.new_row(tags, storage.rows, |_, _| Scalar::TRUE), Level::Key { within }))
    }
}
