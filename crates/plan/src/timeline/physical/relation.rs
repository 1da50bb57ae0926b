//! The gates of the tables that leave the timeline.

use trefoil_gates::{Shape, Wire};
use trefoil_operators::segments::Segments;
use trefoil_operators::{KeyCounts, Number, Table, Value, weighted_percentiles};
use trefoil_sql::{ColumnId, Constant, Scalar, Type};

use super::emit::last_in_blocks;
use super::pairs::{Choice, fold_pairs};
use super::scan::is_one;
use super::{Emitter, NodeId, PerKey, Relation, SMALL_KEY_ROWS, Totals, cases};
use crate::explain::Purpose;
use crate::general::{General, Input, LeastCounts, Placed, is_expensive};
use crate::timeline::logical::layers::AccessPath;
use crate::timeline::logical::scalars::or_zero;
use crate::timeline::{Obstacle, Planned};

impl Emitter<'_, '_> {
    /// A relation's rows.
    pub fn relation(&mut self, relation: &Relation) -> Planned<Table> {
        Ok(match relation {
            Relation::Rows { valid, columns, min_distance, marks, per_key } => {
                let marks = marks.map(|marks| self.flag(marks)).transpose()?;
                let choice = marks.map(|marks| Choice::new(&mut self.lowering.circuit, marks));
                let table = self.choosing(choice, |emitter| emitter.rows(*valid, columns))?;
                if let (Some(PerKey { which, .. }), None) = (per_key, marks) {
                    self.lowering.general().note_one_row_per_key(
                        self.emitted.table_group,
                        table.valid,
                        *which,
                    );
                }
                table.with_one_row_of_each_run(&mut self.lowering.circuit, *min_distance)
            }
            Relation::FoldPairs { input, folds } => {
                let table = self.relation(input)?;
                fold_pairs(&mut self.lowering.circuit, &mut self.lowering.faults, &table, folds)
            }
            Relation::Empty(columns) => Table::literal(&mut self.lowering.circuit, columns, &[]),
            Relation::Append(inputs) => {
                let tables = inputs.iter().map(|input| self.relation(input)).collect::<Planned<Vec<_>>>()?;
                let tables = self.lowering.general().all_on_keys(tables);
                self.lowering.general().append(&tables)
            }
            Relation::Aggregate { input, max_rows, totals } => {
                self.aggregate(input, *max_rows, totals, LeastCounts::new())?
            }
            Relation::AggregateEach { cases, totals } => self.aggregate_each(cases, totals)?,
            Relation::PairTotals(plan) => self.pair_totals(plan)?,
            Relation::Percentiles { input, keys, weight, calls } => {
                let inputs = self.layers(input)?;
                let step = self.lowering.begin("percentiles of weighted rows".to_owned(), Purpose::Group);
                self.lowering.steps.blame(&step, Obstacle::PercentileOfPairs);
                let groups = self.lowering.general().in_cheaper_rows(&inputs, true, |general, rows| {
                    let table = appended(general, rows);
                    weighted_percentiles(general.c, &table, keys, *weight, calls)
                });
                self.lowering.end(step, groups.iter().flat_map(Table::wires));
                groups.ok_or(Obstacle::PercentileOfPairs)?
            }
            Relation::Finish { input, results, dropped, means } => {
                let mut table = self.last_totals(input, results)?;
                let results = table.project(&mut self.lowering.circuit, &mut self.lowering.faults, results);
                table.columns.retain(|id, _| !dropped.contains(id));
                table.columns.extend(results.columns);
                means.iter().try_for_each(|(mean, of)| self.bound_mean(&mut table, *mean, of))?;
                table
            }
            Relation::WithNulls { input, columns } => {
                let mut table = self.relation(input)?;
                table
                    .columns
                    .extend(columns.iter().map(|&id| (id, Value::constant(&Constant::Null, id.ty()))));
                table
            }
        })
    }

    /// The tables that a relation is, or that it appends.
    fn layers(&mut self, relation: &Relation) -> Planned<Vec<Input>> {
        match relation {
            Relation::Append(inputs) => inputs.iter().map(|input| self.layer(input)).collect(),
            _ => Ok(vec![self.layer(relation)?]),
        }
    }

    fn layer(&mut self, relation: &Relation) -> Planned<Input> {
        let table = self.relation(relation)?;
        let Some(per_key) = relation.per_key() else { return Ok(table.into()) };
        // Those are the same formulas of the same rows, whose faults have been raised.
        let faults = std::mem::take(&mut self.lowering.faults);
        let tables = self.rows_to_move(per_key);
        self.lowering.faults = faults;
        let (rows, large_keys) = tables?;
        self.lowering.general().note_one_row_per_key(self.emitted.table_group, rows.valid, per_key.which);
        Ok(Input { table, unshortened: Some(rows), large_keys })
    }

    /// The rows that would move to the timeline of keys, and the [rest](Input::large_keys).
    fn rows_to_move(&mut self, PerKey { rows, by_width, .. }: &PerKey) -> Planned<(Table, Option<Table>)> {
        let Some([narrow, full]) = by_width else { return Ok((self.rows(rows.valid, &rows.columns)?, None)) };
        let (small, large) =
            (self.rows(narrow.valid, &narrow.columns)?, self.rows(full.valid, &full.columns)?);
        let (heads, c) = (self.timeline(AccessPath::Timeline).keys.first, &mut self.lowering.circuit);
        let (is_last, block) = last_in_blocks(c, small.shape, heads, SMALL_KEY_ROWS);
        let small = Table { valid: c.and(small.valid, !is_last), ..small };
        Ok((small, Some(large.remade_for_each_run(c, is_last, block))))
    }

    fn rows(&mut self, valid: NodeId, columns: &[(ColumnId, NodeId)]) -> Planned<Table> {
        let (shape, valid) = (self.shape(self.nodes[valid].path), self.flag(valid)?);
        let columns = columns.iter().map(|&(id, node)| Ok((id, self.value(node)?)));
        Ok(Table { shape, valid, columns: columns.collect::<Planned<_>>()? })
    }

    /// The groups from which the query's aggregates are these `results`. Only here are their counts whole.
    fn last_totals(&mut self, groups: &Relation, results: &[(ColumnId, Scalar)]) -> Planned<Table> {
        let Relation::Aggregate { input, max_rows, totals } = groups else { return self.relation(groups) };
        let total_of = |count: ColumnId| {
            let is_count = |&sum: &ColumnId| results.contains(&(count, or_zero(sum.into())));
            totals.sums.iter().copied().find(is_count).unwrap_or(count)
        };
        let least = self.lowering.least_counts.iter().map(|(&id, &least)| (total_of(id), least)).collect();
        self.aggregate(input, *max_rows, totals, least)
    }

    fn aggregate_each(&mut self, cases: &[(Relation, usize)], totals: &Totals) -> Planned<Table> {
        let inputs = cases.iter().map(|(input, _)| self.layer(input)).collect::<Planned<Vec<_>>>()?;
        let counts = Vec::from_iter(inputs.iter().map(|input| self.count_keys(&input.table, totals)));
        let (Totals { keys, calls, .. }, table) = (totals, &inputs[0].table);
        let step =
            self.lowering.begin(format!("total over all keys, in {} cases", cases.len()), Purpose::Group);
        self.lowering.steps.blame(&step, Obstacle::of_groups(table, keys, calls));
        let groups = self.lowering.general().in_cheaper_rows(
            &inputs,
            is_expensive(table, keys, calls),
            |general, rows| {
                let tables = Vec::from_iter(rows.iter().map(|rows| rows.table.clone()));
                let groups = cases::totals_together(general, &tables, totals).unwrap_or_else(|| {
                    let alone = |((table, (_, max_rows)), count): ((_, &(_, usize)), &Option<Table>)| {
                        count
                            .clone()
                            .unwrap_or_else(|| general.aggregate_table(table, *max_rows, keys, calls))
                    };
                    tables.into_iter().zip(cases).zip(&counts).map(alone).collect()
                });
                let groups = groups.into_iter().map(|groups| with_sums_of_nothing(groups, totals));
                Some(general.append(&Vec::from_iter(groups)))
            },
        );
        self.lowering.end(step, groups.iter().flat_map(Table::wires));
        groups.ok_or(Obstacle::ManyGroups)
    }

    /// The `totals` of the rows of `input`.
    fn aggregate(
        &mut self,
        input: &Relation,
        max_rows: usize,
        totals: &Totals,
        least_counts: LeastCounts,
    ) -> Planned<Table> {
        let inputs = self.layers(input)?;
        let table = inputs[0].table.clone();
        if inputs.len() == 1
            && let Some(count) = self.count_keys(&table, totals)
        {
            return Ok(count);
        }
        let (Totals { keys, calls, .. }, mut counts) = (totals, totals.key_counts.clone());
        let (starts, postponed) = match input {
            _ if counts.is_empty() => (Wire::ZERO, Vec::new()),
            Relation::Rows { valid, marks, .. } => {
                let segments = match marks {
                    // No key has two such rows.
                    Some(_) => Segments::new(table.shape, table.valid),
                    None => self.timeline(self.nodes[*valid].path).keys,
                };
                (segments.first, self.lowering.postpone(&table, segments, keys, &mut counts))
            }
            _ => return Err(Obstacle::ManyGroups),
        };
        let key_counts = (!counts.is_empty()).then_some(KeyCounts { starts, counts: &counts });
        let step = self.lowering.begin("total over all keys".to_owned(), Purpose::Group);
        self.lowering.steps.blame(&step, Obstacle::of_groups(&table, keys, calls));
        let mut general = General { least_counts, ..self.lowering.general() };
        let groups = match key_counts {
            None => general.in_cheaper_rows(&inputs, is_expensive(&table, keys, calls), |general, rows| {
                let table = appended(general, rows);
                Some(general.aggregate_table(table, max_rows, keys, calls))
            }),
            Some(key_counts) => general.aggregate_with_key_counts(table, max_rows, keys, calls, key_counts),
        };
        let groups = groups.ok_or(Obstacle::ManyGroups).map(|mut groups| {
            groups.columns.extend(postponed);
            with_sums_of_nothing(groups, totals)
        });
        self.lowering.end(step, groups.iter().flat_map(Table::wires));
        groups
    }

    /// If the totals only count the keys that have a flagged row, those need not be marked first.
    fn count_keys(&mut self, table: &Table, totals: &Totals) -> Option<Table> {
        let (keys, flag) = *self.emitted.flagged_keys.get(&table.valid)?;
        let c = &mut self.lowering.circuit;
        let are_sums = totals.keys.is_empty() && totals.sums.len() == totals.calls.len();
        if !are_sums || !totals.sums.iter().all(|sum| is_one(c, &table.columns[sum])) {
            return None;
        }
        let step = self.lowering.begin("count the keys".to_owned(), Purpose::Group);
        let count = keys.count_with(&mut self.lowering.circuit, flag);
        self.lowering.end(step, count.iter().copied());
        let count = Value::exact(Type::Integer, Number::new(&count, 0, keys.shape.rows()));
        let columns = totals.sums.iter().map(|&sum| (sum, count.clone())).collect();
        Some(Table { shape: Shape::single(1), valid: Wire::ONE, columns })
    }

    fn bound_mean(&mut self, table: &mut Table, mean: ColumnId, of: &[NodeId]) -> Planned<()> {
        let values = of.iter().map(|&node| self.value(node)).collect::<Planned<Vec<_>>>()?;
        let bounded = table.columns[&mean].as_mean_of(&mut self.lowering.circuit, &values);
        table.columns.insert(mean, bounded);
        Ok(())
    }
}

/// One table with the rows of all.
fn appended(general: &mut General<'_>, layers: &[Placed]) -> Table {
    match layers {
        [only] => only.table.clone(),
        _ => general.append(&Vec::from_iter(layers.iter().map(|layer| layer.table.clone()))),
    }
}

/// The sum of nothing comes out as zero, so nobody need count whether there was anything.
fn with_sums_of_nothing(mut groups: Table, totals: &Totals) -> Table {
    for &sum in &totals.sums {
        groups.columns.entry(sum).and_modify(|total| *total = total.with_null(Wire::ZERO));
    }
    groups
}
