//! DISTINCT aggregates and percentiles, which have to see a group's values in order.
//!
//! The rows are sorted by the keys and the argument. Each then learns whether it repeats a value, and
//! its place among the group's values, and plain aggregates with filters do the rest.

use std::collections::BTreeMap;

use trefoil_circuits::scan::Direction;
use trefoil_circuits::word::{bits_for, resize};
use trefoil_operators::segments::Op;
use trefoil_operators::{Table, Value};
use trefoil_sql::{
    Aggregate, AggregateFunction, Arithmetic, ColumnId, Comparison, Fraction, Function, Scalar, Type,
};

use super::keys::ascending;
use super::{General, Side, is_holistic, unsigned};

/// While the rows times a fraction's denominator are fewer, rounding moves a percentile's place by less than one such part.
const MAX_EXACT_PARTS: u128 = 1 << 50;

/// Where a row's value stands in its group.
struct Place {
    value: Scalar,
    /// How many values come before it, and after.
    below: Scalar,
    above: Scalar,
}

impl General<'_> {
    /// Each aggregate is of a column, and has no filter.
    pub(super) fn aggregate_holistic(
        &mut self,
        mut input: Side<'_>,
        keys: &[ColumnId],
        aggregates: Vec<(ColumnId, Aggregate)>,
    ) -> Table {
        let (mut holistic, mut plain): (Vec<_>, Vec<_>) =
            aggregates.into_iter().partition(|(_, it)| is_holistic(it));
        // Places are wide. So the sorts for percentiles come last, and no other has to move them.
        let percentiles = holistic.iter().filter(|(_, it)| !it.distinct);
        let placed = Vec::from_iter(percentiles.map(|(_, it)| it.argument.clone()));
        holistic.sort_by_key(|(_, it)| (placed.contains(&it.argument), it.argument.as_column()));
        let (mut results, mut places) = (Vec::new(), BTreeMap::new());
        for (id, aggregate) in holistic {
            let place = places
                .entry((aggregate.argument.as_column(), aggregate.distinct))
                .or_insert_with(|| self.place_values(&mut input, keys, &aggregate));
            let mut add = |function, argument: &Scalar, filter| {
                let aggregate = Aggregate { filter, ..Aggregate::new(function, argument.clone()) };
                plain.push((self.ids.fresh(aggregate.ty()), aggregate));
                Scalar::from(plain[plain.len() - 1].0)
            };
            let result = match aggregate.function {
                AggregateFunction::PercentileDisc { fraction, descending } => {
                    place.nearest(fraction, descending, &mut add)
                }
                AggregateFunction::PercentileCont { fraction } => {
                    place.interpolated(fraction, input.rows, &mut add)
                }
                other => add(other, &place.value, Scalar::TRUE),
            };
            results.push((id, result));
        }
        let mut table = self.aggregate(input, keys, &plain);
        table.columns.extend(table.project(self.c, self.faults, &results).columns);
        table
    }

    /// Sorts `input` by the keys and the aggregate's argument, and gives it the columns of a [`Place`].
    fn place_values(&mut self, input: &mut Side<'_>, keys: &[ColumnId], aggregate: &Aggregate) -> Place {
        let argument = aggregate.argument.as_column().expect("the argument is a column");
        let order = [self.orders.arrange(&input.table, keys), vec![ascending(argument)]].concat();
        let sorted = self.order(input, &order);
        let groups = sorted.runs(self.c, keys.len());
        let mut value = sorted.table.columns[&argument].clone();
        if aggregate.distinct {
            let peers = sorted.runs(self.c, order.len());
            let is_repeated =
                peers.so_far(self.c, Direction::Forward, Op::Max, &[sorted.table.valid]).before[0];
            value = value.or_null(self.c, is_repeated);
        }
        let counted = resize(&[self.c.and(sorted.table.valid, !value.null)], bits_for(input.rows as u128));
        let [below, above] = [Direction::Forward, Direction::Backward]
            .map(|direction| unsigned(&groups.so_far(self.c, direction, Op::Sum, &counted).before));
        input.table = sorted.table;
        let [value, below, above] = [value, below, above].map(|value: Value| {
            let id = self.ids.fresh(value.ty());
            input.table.columns.insert(id, value);
            Scalar::from(id)
        });
        Place { value, below, above }
    }
}

/// Asks for `function(argument) FILTER (WHERE filter)`, and gives its column.
type Add<'a> = &'a mut dyn FnMut(AggregateFunction, &Scalar, Scalar) -> Scalar;

impl Place {
    /// The first value whose place, from 1, is at least `fraction` of the count.
    fn nearest(&self, fraction: Fraction, descending: bool, add: Add<'_>) -> Scalar {
        let from_one = |count: Scalar| count.arithmetic(Arithmetic::Add, Scalar::integer(1));
        let (first, before) = match descending {
            false => (AggregateFunction::Min, &self.below),
            true => (AggregateFunction::Max, &self.above),
        };
        let wanted = times(from_one(self.others()), fraction.numerator);
        add(
            first,
            &self.value,
            times(from_one(before.clone()), fraction.denominator).compare(Comparison::Ge, wanted),
        )
    }

    /// The point between the two values whose places, from 0, are nearest to `fraction` of the last.
    fn interpolated(&self, fraction: Fraction, max_rows: usize, add: Add<'_>) -> Scalar {
        let count = add(AggregateFunction::Count, &self.value, Scalar::TRUE);
        let last = Scalar::Call(Function::Greatest, vec![count, Scalar::integer(1)])
            .arithmetic(Arithmetic::Subtract, Scalar::integer(1));
        let sides = if max_rows as u128 * u128::from(fraction.denominator) < MAX_EXACT_PARTS {
            self.sides_by_integers(fraction, &last, add)
        } else {
            let (wanted, own) = (fraction.position(self.others()), self.below.clone().cast(Type::Double));
            [(AggregateFunction::Max, Comparison::Le), (AggregateFunction::Min, Comparison::Ge)]
                .map(|(function, how)| add(function, &self.value, own.clone().compare(how, wanted.clone())))
        };
        fraction.interpolated(last, sides)
    }

    /// The values on either side of [`Fraction::position`]. Each row compares its place with the exact position, and only the
    /// group works out the float. Where the former is whole, the latter may lie just before it or just after.
    fn sides_by_integers(&self, fraction: Fraction, last: &Scalar, add: Add<'_>) -> [Scalar; 2] {
        use AggregateFunction::{Max, Min};
        let Fraction { numerator, denominator } = fraction;
        let (own, wanted) =
            (times(self.below.clone(), denominator - numerator), times(self.above.clone(), numerator));
        let mut nearest =
            |function, how| add(function, &self.value, own.clone().compare(how, wanted.clone()));
        let reached = nearest(Min, Comparison::Ge);
        let is_exact_as_float = numerator.is_multiple_of(denominator >> denominator.trailing_zeros());
        if is_exact_as_float {
            return [nearest(Max, Comparison::Le), reached];
        }
        let before = nearest(Max, Comparison::Lt);
        let after = Scalar::Call(Function::Coalesce, vec![nearest(Min, Comparison::Gt), reached.clone()]);
        let floor = Scalar::Call(Function::Floor, vec![fraction.position(last.clone())]);
        let falls_short = times(floor, denominator).compare(Comparison::Lt, times(last.clone(), numerator));
        [falls_short.clone().choose(before, reached.clone()), falls_short.choose(reached, after)]
    }

    fn others(&self) -> Scalar {
        self.below.clone().arithmetic(Arithmetic::Add, self.above.clone())
    }
}

fn times(number: Scalar, factor: u64) -> Scalar {
    number.arithmetic(Arithmetic::Multiply, Scalar::integer(factor.into()))
}
