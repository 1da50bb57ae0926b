//! Groups and equality joins by columns that the timeline has a stored order of.
//!
//! The rows go into that order, are scanned there, and the answer comes back. So the result still lies in the timeline's
//! rows, where the rest of the query can scan it.

use trefoil_circuits::scan::Direction;
use trefoil_circuits::word;
use trefoil_gates::{Circuit, Wire};
use trefoil_operators::segments::{self, Gathered, Op, Segments};
use trefoil_operators::{KeyCounts, Part, Partial, Table, Value};
use trefoil_sql::{Aggregate, ColumnId, Comparison, Scalar};

use super::condition::Term;
use super::group::so_far;
use super::{General, Side};

/// The source of a join, gathered by its keys.
struct Matches {
    source: Gathered,
    /// In the timeline, clear in the probes that match nothing, whatever their run has.
    may_match: Wire,
}

impl General<'_> {
    /// GROUP BY, with each group in one of its rows. No aggregate is holistic.
    pub(super) fn aggregate_in_order(
        &mut self,
        input: &Side<'_>,
        keys: &[ColumnId],
        aggregates: &[(ColumnId, Aggregate)],
        key_counts: Option<KeyCounts<'_>>,
    ) -> Option<Table> {
        let mut table = input.table.clone();
        let bits = Vec::from_iter(keys.iter().flat_map(|key| table.columns[key].stored_key(self.c)));
        let mut gathered = Gathered::new(
            self.c,
            &table,
            &bits,
            key_counts.map(|counts| Segments::new(table.shape, counts.starts)),
        )?;
        let counts = key_counts.map_or(&[][..], |counts| counts.counts);
        let counts = self.counts_of_firsts(&mut gathered.table, gathered.runs_of_keys, counts);

        let is_first = gathered.runs.first_with(self.c, Direction::Forward, gathered.table.valid);
        table.valid = gathered.back(self.c, &[is_first])[0];
        table.columns.retain(|id, _| keys.contains(id));
        for (id, aggregate) in aggregates.iter().chain(&counts) {
            let partial = self.partial(&gathered.table, aggregate);
            let total = so_far(self.c, gathered.runs, Direction::Backward, input.rows, &partial);
            table.columns.insert(*id, total_back(self.c, &gathered, &total, Wire::ONE));
        }
        Some(self.tighten(table, input.max_groups(keys)))
    }

    /// Gives each row of `probe` the aggregates of the rows of `source` that have its `keys`.
    pub(super) fn summarise_in_order(
        &mut self,
        source: &Side<'_>,
        probe: &Table,
        keys: &[Term],
        aggregates: &[(ColumnId, Aggregate)],
    ) -> Option<Table> {
        let (mut arguments, mut table) = (source.table.clone(), probe.clone());
        let aggregates = self.with_arguments(&mut arguments, aggregates);
        let matches = self.matches(&arguments, probe, keys)?;
        for (id, aggregate) in &aggregates {
            let partial = self.partial(&matches.source.table, aggregate);
            let total = segments::aggregate(self.c, &partial, Wire::ONE, source.rows, &|c, op, bits| {
                matches.fold(c, op, bits)
            })?;
            table.columns.insert(*id, total_back(self.c, &matches.source, &total, matches.may_match));
        }
        Some(table)
    }

    /// In each row of `probe`, the one row of `source` that has its `keys`. It is valid where there is one.
    pub(super) fn look_up_in_order(&mut self, source: &Table, probe: &Table, keys: &[Term]) -> Option<Table> {
        let matches = self.matches(source, probe, keys)?;
        let (c, gathered) = (&mut *self.c, &matches.source);
        let mut fetch = |value: &Value| {
            let reach = |c: &mut Circuit, op, bits: &[Wire]| matches.fold(c, op, bits);
            let value = segments::one_row(c, value, gathered.table.valid, Op::Last, &reach)?;
            Some(value.with_wires(&gathered.back(c, &value.wires())))
        };
        let columns = gathered.table.columns.iter().map(|(&id, value)| Some((id, fetch(value)?)));
        let columns = columns.collect::<Option<_>>()?;
        let is_found = !fetch(&Value::boolean(Wire::ONE))?.null;
        Some(Table { shape: probe.shape, valid: c.and(is_found, matches.may_match), columns })
    }

    /// `None` unless both sides have their keys in the same planes of a timeline, and an order by those is stored.
    fn matches(&mut self, source: &Table, probe: &Table, keys: &[Term]) -> Option<Matches> {
        let (mut source, mut may_match, mut bits, mut within) = (source.clone(), Wire::ONE, Vec::new(), None);
        for key in keys {
            // So a condition on the probe alone is written.
            if key.source == Scalar::TRUE && !key.probe.can_fail() {
                let holds = probe.predicate(self.c, self.faults, &key.probe);
                may_match = self.c.and(may_match, holds);
                continue;
            }
            let sides = [&source.columns[&key.source.as_column()?], &probe.columns[&key.probe.as_column()?]];
            let nulls = sides.map(|value| value.null);
            let unified = Value::unify(
                self.c,
                &sides.map(|value| value.without_derived_columns().with_null(Wire::ZERO)),
            );
            let [ours, theirs] = [0, 1].map(|side| unified[side].equality_key(self.c));
            if ours != theirs || (key.how != Comparison::Eq && nulls != [Wire::ZERO; 2]) {
                return None;
            }
            match self.orders.runs_of_timeline(sides[0]) {
                Some(runs) => within = Some(runs),
                None => bits.extend(ours),
            }
            (source.valid, may_match) =
                (self.c.and(source.valid, !nulls[0]), self.c.and(may_match, !nulls[1]));
        }
        Some(Matches { source: Gathered::new(self.c, &source, &bits, within)?, may_match })
    }
}

impl Matches {
    /// In each gathered row, the fold of its whole run.
    fn fold(&self, c: &mut Circuit, op: Op, bits: &[Wire]) -> Option<Vec<Wire>> {
        let runs = self.source.runs_of_keys;
        let so_far = runs.through(c, Direction::Forward, op, bits);
        Some(runs.spread(c, Direction::Backward, &so_far))
    }
}

/// An aggregate of the gathered rows, in the timeline. It is that of no rows where `has_rows` is clear.
fn total_back(c: &mut Circuit, gathered: &Gathered, total: &Partial, has_rows: Wire) -> Value {
    let back = |part: &Part| {
        let bits = gathered.back(c, &part.bits);
        word::mask(c, has_rows, &bits)
    };
    total.with_totals(total.parts.iter().map(back).collect()).finish(c)
}
