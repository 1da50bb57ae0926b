//! Aggregation with no keys, or with keys whose possibilities can be listed. Every possible group gets a row.
//!
//! The groups are counted side by side, at a cost that grows with their number. Where that is more, each chunk's rows
//! are first [clustered](Clustered) by their groups, or are read in an index that has them so. Few valid
//! rows may be [compacted] before either.

mod compacted;
mod digit;
mod grouping;
mod in_index;
mod method;
mod partial;
mod percentile;
mod weighted;

use std::collections::{BTreeMap, BTreeSet};

use trefoil_circuits::scan::Direction;
use trefoil_circuits::word;
use trefoil_gates::{Circuit, Shape, Wire};
use trefoil_sql::{Aggregate, AggregateFunction, ColumnId, Type};

use crate::clustered::{Clustered, Unclustered};
use crate::segments::Segments;
use crate::{Faults, Number, Table, Value};
pub use grouping::Grouping;
pub use in_index::gates_to_count_keys_in_index;
use in_index::{Fit, InIndex};
use method::{Method, Work};
pub use partial::{Fold, Part, Partial};
use percentile::{Groups, Sample};
pub(crate) use percentile::{Search, search_all_rows};
pub use weighted::weighted_percentiles;

/// Counts of the distinct keys of the timeline in each group, for a table whose rows are in its order.
#[derive(Clone, Copy)]
pub struct KeyCounts<'a> {
    /// Set only in the first row of a key.
    pub starts: Wire,
    pub counts: &'a [KeyCount],
}

/// One of the [`KeyCounts`].
#[derive(Clone, Copy, Debug)]
pub struct KeyCount {
    pub id: ColumnId,
    /// The Boolean column that is true in the rows that it counts.
    pub flag: ColumnId,
}

/// The aggregates of each group, and a column for each of the `key_counts`. `None` if the keys have so many
/// possibilities that sorting the table is better. With no keys, that is so only for a `DISTINCT` aggregate of a wide value.
/// At most `max_rows` of the table's rows are valid.
pub fn aggregate_listed_groups(
    c: &mut Circuit,
    faults: &mut Faults,
    (table, max_rows): (&Table, usize),
    keys: &[ColumnId],
    aggregates: &[(ColumnId, Aggregate)],
    key_counts: Option<KeyCounts<'_>>,
) -> Option<Table> {
    let KeyCounts { starts: key_starts, counts } =
        key_counts.unwrap_or(KeyCounts { starts: Wire::ZERO, counts: &[] });
    let counted_keys = Vec::from_iter(counts.iter().map(|count| table.columns[&count.flag].is_true(c)));
    let key_values: Vec<Value> = keys.iter().map(|key| table.columns[key].clone()).collect();
    let grouping = Grouping::new(c, &key_values)?;
    let measures: Vec<Measure> =
        aggregates.iter().map(|(_, aggregate)| Measure::new(c, faults, table, aggregate)).collect();
    let (shape, valid) = (table.shape, table.valid);
    crate::claim_at_most(c, shape, valid, max_rows);
    let rows = Rows { keys: &key_values, shape, valid, max_rows, key_starts, counted_keys: &counted_keys };
    let (present, values) = rows.aggregate(c, faults, &measures)?;
    let ids = keys
        .iter()
        .copied()
        .chain(aggregates.iter().map(|(id, _)| *id))
        .chain(counts.iter().map(|count| count.id));
    let columns: BTreeMap<ColumnId, Value> = ids.zip(grouping.keys(c).into_iter().chain(values)).collect();
    Some(Table { shape: grouping.shape(), valid: if keys.is_empty() { Wire::ONE } else { present }, columns })
}

/// An aggregate whose expressions have been evaluated.
struct Measure<'a> {
    aggregate: &'a Aggregate,
    argument: Value,
    when: Wire,
}

impl<'a> Measure<'a> {
    fn new(c: &mut Circuit, faults: &mut Faults, table: &Table, aggregate: &'a Aggregate) -> Measure<'a> {
        let when = table.predicate(c, faults, &aggregate.filter);
        let argument = table.filter(c, faults, &aggregate.filter).evaluate(c, faults, &aggregate.argument);
        Measure { aggregate, argument, when }
    }
}

/// The values whose percentiles are wanted.
struct Ranked {
    /// A number in their order.
    bits: Vec<Wire>,
    /// How to read that number.
    kind: Value,
    /// Set in the rows that have one.
    present: Wire,
    function: AggregateFunction,
}

impl Ranked {
    fn has_values_of(&self, other: &Ranked) -> bool {
        (&self.bits, self.present, &self.kind) == (&other.bits, other.present, &other.kind)
    }

    /// How many ranks are looked for in these values, by all the percentiles.
    fn searches_among(&self, all: &[Ranked]) -> usize {
        let alike = all.iter().filter(|other| self.has_values_of(other));
        alike
            .map(
                |other| {
                    if matches!(other.function, AggregateFunction::PercentileCont { .. }) { 2 } else { 1 }
                },
            )
            .sum()
    }
}

/// What is known of each group.
struct Folded {
    /// Whether it has a row.
    present: Wire,
    partials: Vec<Partial>,
    key_counts: Vec<Vec<Wire>>,
    percentiles: Vec<Value>,
}

impl Folded {
    /// The `partials` after those that were `asked` for count keys.
    fn new(present: Wire, mut partials: Vec<Partial>, asked: usize, percentiles: Vec<Value>) -> Folded {
        let key_counts =
            partials.split_off(asked).into_iter().map(|mut count| count.parts.remove(0).bits).collect();
        Folded { present, partials, key_counts, percentiles }
    }

    /// The same, of the first so many groups alone.
    fn first_groups(self, c: &mut Circuit, groups: usize) -> Folded {
        let mut cut = |number: &Vec<Wire>| Vec::from_iter(number.iter().map(|&bit| c.slice(bit, 0, groups)));
        let partial = |partial: &Partial| {
            partial.with_totals(partial.parts.iter().map(|part| cut(&part.bits)).collect())
        };
        let partials = self.partials.iter().map(partial).collect();
        let key_counts = self.key_counts.iter().map(cut).collect();
        let percentiles =
            self.percentiles.iter().map(|value| value.map_wires(|bit| c.slice(bit, 0, groups))).collect();
        Folded { present: c.slice(self.present, 0, groups), partials, key_counts, percentiles }
    }
}

struct Rows<'a> {
    keys: &'a [Value],
    shape: Shape,
    valid: Wire,
    /// A bound on the valid rows.
    max_rows: usize,
    key_starts: Wire,
    /// For each count of keys, the flag of the rows that it counts.
    counted_keys: &'a [Wire],
}

impl Rows<'_> {
    /// Which groups have rows, and in each group the value of each measure and each count of keys.
    fn aggregate(
        &self,
        c: &mut Circuit,
        faults: &mut Faults,
        measures: &[Measure<'_>],
    ) -> Option<(Wire, Vec<Value>)> {
        let grouping = Grouping::new(c, self.keys)?;
        let (mut partials, mut ranked, mut has_partial) = (Vec::new(), Vec::new(), Vec::new());
        for &Measure { aggregate, ref argument, when } in measures.iter().filter(|it| !it.aggregate.distinct)
        {
            let partial = Partial::of_rows(c, aggregate.function, argument, when);
            has_partial.push(partial.is_some());
            if partial.is_none() {
                let ((bits, kind), present) =
                    (argument.ordered(c), word::all(c, &[self.valid, when, !argument.null]));
                ranked.push(Ranked { bits, kind, present, function: aggregate.function });
            }
            partials.extend(partial);
        }
        let wires = [self.payload(&partials, &ranked), vec![self.valid]].concat();
        let fits = Fit::all(c, &grouping, self.keys, self.key_starts, &wires);
        let work = Work::new(&partials, &ranked, self.counted_keys.len());
        let shorter = self.shorter_shape().map(|to| (to, wires.len() + grouping.code().len()));
        let method = work.method(c, self.shape, &grouping, &fits, shorter)?;
        let folded = self.fold(c, faults, (&grouping, method), partials, ranked)?;

        let (mut partials, mut percentiles) = (folded.partials.into_iter(), folded.percentiles.into_iter());
        let mut has_partial = has_partial.into_iter();
        let value = |measure: &Measure<'_>| {
            if measure.aggregate.distinct {
                return self.distinct(c, faults, measure);
            }
            if has_partial.next()? { Some(partials.next()?.finish(c)) } else { percentiles.next() }
        };
        let mut values: Vec<Value> = measures.iter().map(value).collect::<Option<_>>()?;
        values.extend(
            folded.key_counts.iter().map(|count| Value::exact(Type::Integer, Number::unsigned(count))),
        );
        Some((folded.present, values))
    }

    fn fold(
        &self,
        c: &mut Circuit,
        faults: &mut Faults,
        (grouping, method): (&Grouping, Method),
        partials: Vec<Partial>,
        ranked: Vec<Ranked>,
    ) -> Option<Folded> {
        Some(match method {
            Method::InIndex(fit) => {
                let wires = [self.payload(&partials, &ranked), vec![self.valid]].concat();
                let groups = InIndex::new(c, grouping, fit, &wires);
                self.in_index(c, &groups, partials, ranked)
            }
            Method::SideBySide => self.side_by_side(c, grouping, partials, &ranked),
            Method::Clustered => self.clustered(c, grouping, &partials, &ranked),
            Method::Compacted(to) => self.compacted(c, faults, (grouping, to), partials, ranked)?,
        })
    }

    fn side_by_side(
        &self,
        c: &mut Circuit,
        grouping: &Grouping,
        mut partials: Vec<Partial>,
        ranked: &[Ranked],
    ) -> Folded {
        let (keys, asked) = (Segments::new(self.shape, self.key_starts), partials.len());
        let says_whether_any = |part: &Part| {
            (part.fold, part.when) == (Fold::Max, Wire::ONE)
                && part.bits.iter().all(|bit| bit.as_constant().is_some())
        };
        let (mut valid, counts_no_rows) =
            (self.valid, partials.iter().flat_map(|partial| &partial.parts).all(says_whether_any));
        for &flag in self.counted_keys {
            let rows = c.and(self.valid, flag);
            let mut firsts =
                keys.first_of_few_kinds(c, Direction::Forward, rows, grouping.code(), grouping.size());
            // Then the other rows need not be counted at all.
            if counts_no_rows && self.counted_keys == [Wire::ONE] {
                (valid, firsts) = (firsts, Wire::ONE);
            }
            partials.extend(Partial::of_rows(
                c,
                AggregateFunction::Count,
                &Value::boolean(Wire::ONE),
                firsts,
            ));
        }
        let (present, partials) = grouping.fold(c, self.shape, valid, &partials);
        Folded::new(
            present,
            partials,
            asked,
            percentiles(c, Groups::SideBySide(grouping, self.shape), ranked),
        )
    }

    /// The wires that are read of each row, besides its group and whether it is valid.
    fn payload(&self, partials: &[Partial], ranked: &[Ranked]) -> Vec<Wire> {
        let parts = partials.iter().flat_map(|partial| &partial.parts).map(|part| (&part.bits, part.when));
        let mut payload: BTreeSet<Wire> = self.counted_keys.iter().copied().chain([Wire::ONE]).collect();
        for (bits, when) in parts.chain(ranked.iter().map(|ranked| (&ranked.bits, ranked.present))) {
            payload.extend(bits.iter().copied().chain([when]));
        }
        payload.into_iter().collect()
    }

    fn in_index(
        &self,
        c: &mut Circuit,
        groups: &InIndex,
        mut partials: Vec<Partial>,
        mut ranked: Vec<Ranked>,
    ) -> Folded {
        let (valid, asked) = (groups.flag(c, self.valid), partials.len());
        let parts = partials.iter_mut().flat_map(|partial| &mut partial.parts);
        let wires = parts.flat_map(|part| part.bits.iter_mut().chain([&mut part.when]));
        wires
            .chain(ranked.iter_mut().flat_map(|it| &mut it.bits))
            .for_each(|wire| *wire = groups.wire(*wire));
        ranked.iter_mut().for_each(|ranked| ranked.present = groups.flag(c, ranked.present));
        for &flag in self.counted_keys {
            let rows = c.and(valid, groups.wire(flag));
            let firsts = groups.first_of_each_key(c, rows);
            partials.extend(Partial::of_rows(
                c,
                AggregateFunction::Count,
                &Value::boolean(Wire::ONE),
                firsts,
            ));
        }
        let sums = |c: &mut Circuit, numbers: &[Vec<Wire>]| groups.sums(c, valid, [&[], &[]], numbers);
        let (present, partials) = grouping::fold_by(c, &partials, sums, |c, when, number| {
            let valid = c.and(valid, when);
            groups.maxima(c, valid, number)
        });
        Folded::new(present, partials, asked, percentiles(c, Groups::InIndex(groups), &ranked))
    }

    fn clustered(
        &self,
        c: &mut Circuit,
        grouping: &Grouping,
        partials: &[Partial],
        ranked: &[Ranked],
    ) -> Folded {
        let payload = self.payload(partials, ranked);
        let Rows { shape, key_starts, .. } = *self;
        let (valid, code, groups) = self.with_invalid_rows_apart(c, grouping);
        let Clustered { rows, clusters } = Clustered::new(
            c,
            Unclustered { shape, valid, code: &code, groups, payload: &payload, key_starts },
        );

        // The rows that were added hold zeros, and need no mask.
        let mask = |flag: Wire| if flag == Wire::ONE { flag } else { rows.wire(flag) };
        let valid = mask(valid);
        let mut total = |part: &Part| {
            let part = Part { bits: rows.wires(&part.bits), when: mask(part.when), ..*part };
            let (number, valid) = (part.masked(c, valid), c.and(valid, part.when));
            match part.fold {
                Fold::Sum => clusters.sums(c, &number),
                Fold::Max if number.len() > 1 => clusters.maxima(c, valid, &part.bits),
                Fold::Max => {
                    let count = clusters.sums(c, &number);
                    vec![word::any(c, &count)]
                }
            }
        };
        let partials = partials
            .iter()
            .map(|partial| partial.with_totals(partial.parts.iter().map(&mut total).collect()));
        let partials = partials.collect();
        let present = total(&Part { fold: Fold::Max, bits: vec![Wire::ONE], when: Wire::ONE })[0];
        let count = |&flag: &Wire| {
            let flag = c.and(valid, rows.wire(flag));
            clusters.count_keys(c, flag)
        };
        let key_counts = self.counted_keys.iter().map(count).collect();
        let moved = |ranked: &Ranked| Ranked {
            bits: rows.wires(&ranked.bits),
            kind: ranked.kind.clone(),
            present: rows.wire(ranked.present),
            ..*ranked
        };
        let ranked: Vec<Ranked> = ranked.iter().map(moved).collect();
        let percentiles = percentiles(c, Groups::Clustered(&clusters), &ranked);
        Folded { present, partials, key_counts, percentiles }.first_groups(c, grouping.size())
    }

    /// The valid rows, their codes and the number of groups. If the code has room for it, the other rows become one more
    /// group, which saves masking their numbers.
    fn with_invalid_rows_apart(&self, c: &mut Circuit, grouping: &Grouping) -> (Wire, Vec<Wire>, usize) {
        let (code, groups) = (grouping.code(), grouping.size());
        if groups.is_power_of_two() {
            return (self.valid, code.to_vec(), groups);
        }
        let apart = word::constant(groups as u128, word::bits_for(groups as u128));
        (Wire::ONE, word::mux(c, self.valid, code, &apart), groups + 1)
    }

    /// Groups by the argument too, and then aggregates the groups that have rows.
    fn distinct(&self, c: &mut Circuit, faults: &mut Faults, measure: &Measure<'_>) -> Option<Value> {
        let present = word::all(c, &[self.valid, measure.when, !measure.argument.null]);
        let keys = [self.keys, &[measure.argument.with_null(Wire::ZERO)]].concat();
        let (valid, _) =
            Rows { keys: &keys, valid: present, counted_keys: &[], ..*self }.aggregate(c, faults, &[])?;
        let grouping = Grouping::new(c, &keys)?;
        let mut keys = grouping.keys(c);
        let once = Aggregate { distinct: false, ..measure.aggregate.clone() };
        let measure = Measure { aggregate: &once, argument: keys.pop()?, when: Wire::ONE };
        Rows {
            keys: &keys,
            shape: grouping.shape(),
            valid,
            key_starts: Wire::ZERO,
            counted_keys: &[],
            ..*self
        }
        .aggregate(c, faults, &[measure])?
        .1
        .pop()
    }
}

/// The percentiles of one sample are looked for together.
fn percentiles(c: &mut Circuit, groups: Groups<'_>, all: &[Ranked]) -> Vec<Value> {
    let mut found: Vec<Option<Value>> = vec![None; all.len()];
    while let Some(first) = found.iter().position(Option::is_none) {
        let (Ranked { bits, kind, present, .. }, is_alike) =
            (&all[first], |at: &usize| all[*at].has_values_of(&all[first]));
        let places: Vec<usize> = (first..all.len()).filter(is_alike).collect();
        let functions: Vec<AggregateFunction> = places.iter().map(|&at| all[at].function).collect();
        let values = Sample { groups, bits, kind, present: *present }.percentiles(c, &functions);
        places.into_iter().zip(values).for_each(|(at, value)| found[at] = Some(value));
    }
    found.into_iter().flatten().collect()
}
