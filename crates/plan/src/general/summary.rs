//! Joins that ask only for aggregates of a row's matches, and so never list the pairs.
//!
//! Both sides are sorted by the keys and, where there is a band, by its value and its end. Merged,
//! each probe follows all its matches, and a running total over the source has its answer. A band
//! with two ends is the difference of two such totals.

use trefoil_circuits::add::subtract;
use trefoil_circuits::compact::prefix_sum;
use trefoil_circuits::compare::less;
use trefoil_circuits::scan::Direction;
use trefoil_circuits::word::{self, bits_for};
use trefoil_gates::{Circuit, Wire};
use trefoil_operators::segments::Segments;
use trefoil_operators::{Fold, Merged, Ordered, Part, Partial, Table, Value};
use trefoil_sql::{Aggregate, AggregateFunction, ColumnId, Comparison, JoinKind, Scalar, SortKey, Type};

use super::condition::{Band, Condition, Term};
use super::group::so_far;
use super::keys::agree;
use super::{General, Side, unsigned};

/// What [`General::summarise`] found.
pub struct Summary {
    /// The probes, with the aggregates of their matches.
    pub probes: Table,
    /// For each probe, how many rows of `source` come before the end of its matches.
    pub end_rank: Vec<Wire>,
    /// The source in order. The probes may lie among its rows.
    pub source: Ordered,
    pub source_keys: Vec<SortKey>,
}

/// What both ends of a band have in common.
struct Sweep<'a> {
    /// A bound on the rows of the source.
    source_rows: usize,
    /// How many of its keys are equalities.
    depth: usize,
    aggregates: &'a [(ColumnId, Aggregate)],
    probe_rows: usize,
    /// Whether the band has two ends.
    is_subtracted: bool,
}

/// The probes at one end of their bands.
struct End {
    probes: Table,
    partials: Vec<Partial>,
    /// The columns that hold each part of each partial, totalled up to this end.
    totals: Vec<Vec<ColumnId>>,
    /// The column that holds the number of source rows before this end.
    rank: ColumnId,
}

impl General<'_> {
    /// The join, if it can be done by [`General::summarise`].
    pub(super) fn summarised_join<'r>(
        &mut self,
        kind: &JoinKind,
        left: &Side<'r>,
        right: &Side<'r>,
        mut on: Condition,
    ) -> Option<Table> {
        let terms = Scalar::all(on.keys.iter().map(Term::to_scalar).chain([on.residual()]));
        let (band, aggregates, exists) = match kind {
            JoinKind::Group(aggregates) => (on.take_band(), aggregates.clone(), Scalar::TRUE),
            JoinKind::Semi | JoinKind::Anti | JoinKind::Mark(_) => {
                let band = if on.bounds.len() > 1 { on.take_open_band() } else { None };
                let (aggregates, exists) = self.extremes(on.bounds.pop());
                (band, aggregates, exists)
            }
            _ => return None,
        };
        let has_two_ends = band.as_ref().is_some_and(|band| band.near.is_some());
        let can_total = |(_, aggregate): &(ColumnId, Aggregate)| {
            let is_extreme = matches!(aggregate.function, AggregateFunction::Min | AggregateFunction::Max);
            aggregate.scalars().iter().all(|scalar| scalar.reads_only(&right.columns()))
                && !(has_two_ends && is_extreme && aggregate.ty() != Type::Boolean)
        };
        if on.residual() != Scalar::TRUE || !aggregates.iter().all(can_total) {
            return None;
        }
        // An argument that can fail must not meet the rows that match nothing.
        let can_fail = aggregates.iter().flat_map(|(_, it)| it.scalars()).any(Scalar::can_fail_unguarded);
        // The bound that an extreme stands for would ask the same of the other side, and so on without end.
        let is_group = matches!(kind, JoinKind::Group(_));
        let terms = Scalar::all(
            terms.into_conjuncts().into_iter().filter(|term| is_group || !term.can_fail_unguarded()),
        );
        let right = &if can_fail { self.matched(right, left, &terms) } else { right.clone() };
        let counted =
            if band.is_none() { self.look_up_counted(left, right, &on.keys, &aggregates) } else { None };
        let table = counted.unwrap_or_else(|| {
            self.summarise(right.clone(), left.clone(), &on.keys, band, &aggregates).probes
        });
        let exists = table.predicate(self.c, self.faults, &exists);
        Some(self.by_existence(kind, table, exists))
    }

    /// The rows of `side` that match a row of `other`.
    fn matched<'r>(&mut self, side: &Side<'r>, other: &Side<'r>, on: &Scalar) -> Side<'r> {
        let mut table = self.join(&JoinKind::Semi, side.clone(), other.clone(), on);
        table.columns.retain(|id, _| side.table.columns.contains_key(id));
        Side { rows: side.rows.min(table.shape.rows()), table, ..*side }
    }

    /// The left rows with the aggregates of their matches, if the right side's keys have few values.
    fn look_up_counted(
        &mut self,
        left: &Side<'_>,
        right: &Side<'_>,
        keys: &[Term],
        aggregates: &[(ColumnId, Aggregate)],
    ) -> Option<Table> {
        let (mut table, mut keys) = (right.table.clone(), keys.to_vec());
        let mut columns = Vec::new();
        for key in &mut keys {
            let column = self.ids.fresh(key.source.ty());
            table.columns.insert(column, right.table.evaluate(self.c, self.faults, &key.source));
            key.source = column.into();
            columns.push(column);
        }
        let groups = self.count_groups((&table, usize::MAX), &columns, aggregates, None)?;
        Some(self.look_up_groups(Side::of(groups), left.clone(), &keys, aggregates))
    }

    /// The result of a semi, anti or mark join, given which left rows have a match.
    pub(super) fn by_existence(&mut self, kind: &JoinKind, mut table: Table, exists: Wire) -> Table {
        match kind {
            JoinKind::Semi => table.valid = self.c.and(table.valid, exists),
            JoinKind::Anti => table.valid = self.c.and(table.valid, !exists),
            JoinKind::Mark(mark) => table.columns.extend([(*mark, Value::boolean(exists))]),
            _ => {}
        }
        table
    }

    /// Some row meets a bound just if the least or the greatest does. Returns those, and the test.
    fn extremes(&mut self, bound: Option<Term>) -> (Vec<(ColumnId, Aggregate)>, Scalar) {
        let bound = bound.unwrap_or(Term { source: Scalar::TRUE, how: Comparison::Ge, probe: Scalar::TRUE });
        let (mut aggregates, mut tests) = (Vec::new(), Vec::new());
        for (function, is_useless) in [
            (AggregateFunction::Min, bound.is_lower_bound()),
            (AggregateFunction::Max, bound.is_upper_bound()),
        ] {
            if !is_useless {
                let id = self.ids.fresh(bound.source.ty());
                aggregates.push((id, Aggregate::new(function, bound.source.clone())));
                tests.push(Scalar::from(id).compare(bound.how, bound.probe.clone()));
            }
        }
        (aggregates, Scalar::any(tests))
    }

    /// Gives each row of `probe` the aggregates of the rows of `source` that have its keys and lie in
    /// its band. One side must have no valid row whose key is NULL and must not match.
    pub(super) fn summarise<'r>(
        &mut self,
        mut source: Side<'r>,
        probe: Side<'r>,
        keys: &[Term],
        band: Option<Band>,
        aggregates: &[(ColumnId, Aggregate)],
    ) -> Summary {
        let aggregates = self.with_arguments(&mut source.table, aggregates);
        let (mut source, mut probe) = self.keyed(source, probe, keys);
        let ends: Vec<&Term> = band.iter().flat_map(|band| band.near.iter().chain([&band.far])).collect();
        let mut limits = Vec::new();
        if let Some(Band { far, .. }) = &band {
            let choices: Vec<&Scalar> = ends.iter().map(|end| &end.probe).collect();
            limits = self.add_key((&mut source, &far.source), (&mut probe, &choices), far.is_lower_bound());
        }
        let sweep = Sweep {
            source_rows: source.side.rows,
            depth: keys.len(),
            aggregates: &aggregates,
            probe_rows: probe.side.rows,
            is_subtracted: ends.len() == 2,
        };
        let takes_ties = ends.last().is_none_or(|far| !far.is_strict());
        let together = if sweep.is_subtracted {
            None
        } else {
            self.sorted_together(in_turn(&source, &probe, takes_ties))
        };
        let mut near = None;
        let mut sorted_source = together.as_ref().map(|merged| {
            let table = if takes_ties { &merged.earlier } else { &merged.later };
            Ordered { table: table.clone(), keys: merged.keys.clone() }
        });
        let merged = together.unwrap_or_else(|| {
            let (sorted, mut probes) =
                (&*sorted_source.insert(self.order_keyed(&source)), self.order_keyed(&probe));
            if let ([near_end, _], [(_, near_limit), (far_key, far_limit)]) = (&ends[..], &limits[..]) {
                let [earlier, later] = in_turn(sorted, &probes, near_end.is_strict());
                let merged = self.merge(earlier, later);
                let end = near.insert(self.total_up_to(&sweep, merged, near_end.is_strict()));
                probe.keys[keys.len()] = *far_key;
                let depth = keys.len() + usize::from(agree(near_limit, far_limit));
                probes = self.order_from(depth, &Side::of(end.probes.clone()), &probe.keys);
            }
            let [earlier, later] = in_turn(sorted, &probes, takes_ties);
            self.merge(earlier, later)
        });
        let far = self.total_up_to(&sweep, merged, takes_ties);
        let nulls: Vec<Wire> = limits.iter().map(|(key, _)| far.probes.columns[&key.column].null).collect();
        let values = between(self.c, near.as_ref(), &far, &nulls);
        let (end_rank, mut probes) = (far.bits(self.c, far.rank), far.probes);
        probes.columns.extend(aggregates.iter().map(|(id, _)| *id).zip(values));
        self.orders.note(&probes, &probe.order());
        Summary {
            probes,
            end_rank,
            source: sorted_source.expect("it was sorted one way or the other"),
            source_keys: source.order(),
        }
    }

    /// Totals the source's rows that have a probe's keys and come before it, or also tie with it.
    fn total_up_to(&mut self, sweep: &Sweep<'_>, merged: Merged, takes_ties: bool) -> End {
        let (Merged { earlier, later, keys }, source_rows) = (merged, sweep.source_rows);
        let [source, mut probes] = in_turn(earlier, later, takes_ties);
        let shape = source.shape;
        let runs = Segments::of_equal(self.c, shape, &keys[..sweep.depth].concat());

        let rank = self.ids.fresh(Type::Integer);
        let ranks = prefix_sum(self.c, shape, &[source.valid], bits_for(source_rows as u128)).before;
        probes.columns.insert(rank, unsigned(&ranks));
        let (mut partials, mut totals) = (Vec::new(), Vec::new());
        for (_, aggregate) in sweep.aggregates {
            let partial = self.partial(&source, aggregate);
            let mut folded = partial.clone();
            if sweep.is_subtracted {
                // A flag cannot be subtracted, but a count can.
                folded.parts.iter_mut().for_each(|part| part.fold = Fold::Sum);
            }
            let parts = so_far(self.c, runs, Direction::Forward, source_rows, &folded).parts;
            let ids: Vec<ColumnId> = parts.iter().map(|_| self.ids.fresh(Type::Integer)).collect();
            probes.columns.extend(ids.iter().zip(&parts).map(|(&id, part)| (id, unsigned(&part.bits))));
            partials.push(partial);
            totals.push(ids);
        }
        End { probes: self.tighten(probes, sweep.probe_rows), partials, totals, rank }
    }
}

/// The two as they are if the source comes first among equal keys, and otherwise swapped.
fn in_turn<T>(a: T, b: T, takes_ties: bool) -> [T; 2] {
    if takes_ties { [a, b] } else { [b, a] }
}

impl End {
    fn bits(&self, c: &mut Circuit, column: ColumnId) -> Vec<Wire> {
        self.probes.columns[&column].number(c).bits
    }
}

/// The aggregates of the rows between two ends. The probes of `far` have brought the totals of `near`
/// along. There are no such rows where any of `nulls` is set.
fn between(c: &mut Circuit, near: Option<&End>, far: &End, nulls: &[Wire]) -> Vec<Value> {
    let mut has_rows = !word::any(c, nulls);
    if let Some(near) = near {
        let (start, end) = (far.bits(c, near.rank), far.bits(c, far.rank));
        let is_ordered = less(c, &start, &end);
        has_rows = c.and(has_rows, is_ordered);
    }
    let value = |(at, partial): (usize, &Partial)| {
        let total = |(place, part): (usize, &Part)| {
            let mut total = far.bits(c, far.totals[at][place]);
            if let Some(near) = near {
                let before = far.bits(c, near.totals[at][place]);
                total = subtract(c, &total, &before, total.len());
            }
            if part.fold == Fold::Max {
                let greatest = if near.is_some() { vec![word::any(c, &total)] } else { total };
                total = word::resize(&greatest, part.bits.len());
            }
            word::mask(c, has_rows, &total)
        };
        partial.with_totals(partial.parts.iter().enumerate().map(total).collect()).finish(c)
    };
    far.partials.iter().enumerate().map(value).collect()
}
