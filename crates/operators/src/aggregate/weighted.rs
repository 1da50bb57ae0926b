//! Percentiles of rows that each count some number of times, as a row of a join does once for each match.
//!
//! The rows are sorted by group and value. A running sum of the weights then gives each row a stretch of ranks, and
//! the row whose stretch holds the wanted rank has the value. Tables that differ only in their weights share the sort.

use trefoil_circuits::add::add;
use trefoil_circuits::compact::prefix_sum;
use trefoil_circuits::compare::less;
use trefoil_circuits::histogram::sums_by_class;
use trefoil_circuits::word;
use trefoil_gates::{Circuit, Wire};
use trefoil_sql::{Aggregate, AggregateFunction, ColumnId};

use super::Grouping;
use super::percentile::{interpolated, ranks};
use crate::segments::Regrouped;
use crate::{Number, Table, Value};

/// Each row is told its group's rank by a product for each group and bit.
const MAX_GROUPS: usize = 256;

/// The groups that have a value for any of the `calls`, which are percentiles of columns. `None` if they are too many.
pub fn weighted_percentiles(
    c: &mut Circuit,
    table: &Table,
    keys: &[ColumnId],
    weight: ColumnId,
    calls: &[(ColumnId, Aggregate)],
) -> Option<Table> {
    let values = Vec::from_iter(keys.iter().map(|key| table.columns[key].clone()));
    let grouping = Grouping::new(c, &values).filter(|grouping| grouping.size() <= MAX_GROUPS)?;
    let columns = keys.iter().copied().zip(grouping.keys(c)).collect();
    let mut groups = Table { shape: grouping.shape(), valid: Wire::ZERO, columns };
    for (id, call) in calls {
        let value = percentile(
            c,
            table,
            &grouping,
            [&table.columns[&call.argument.as_column()?], &table.columns[&weight]],
            call.function,
        );
        groups.valid = c.or(groups.valid, !value.null);
        groups.columns.insert(*id, value);
    }
    Some(groups)
}

fn percentile(
    c: &mut Circuit,
    &Table { shape, valid, .. }: &Table,
    grouping: &Grouping,
    [value, weight]: [&Value; 2],
    function: AggregateFunction,
) -> Value {
    let ((bits, kind), present) = (value.ordered(c), word::all(c, &[valid, !value.null, !weight.null]));
    let weight = weight.number(c).binary(c);
    let (width, weight) =
        (weight.len() + word::bits_for(shape.rows() as u128), word::mask(c, present, &weight));
    let total =
        sums_by_class(c, shape, present, grouping.code(), grouping.size(), std::slice::from_ref(&weight))
            .remove(0)
            .bits;
    let (count, start) = (Number::unsigned(&total), prefix_sum(c, grouping.shape(), &total, width).before);

    let sorted = Regrouped::new(c, shape, &[&bits, grouping.code()].concat(), &weight);
    let [bits, code, weight] = [&bits, grouping.code(), &weight]
        .map(|wires| Vec::from_iter(wires.iter().map(|&wire| sorted.wire(wire))));
    let (stretches, grouping) = (prefix_sum(c, shape, &weight, width), grouping.with_code(code));
    let mut found = Vec::new();
    for rank in ranks(c, &count, function) {
        let rank = rank.binary(c);
        let rank = add(c, &start, &rank, width);
        let rank = grouping.broadcast(c, shape, &rank);
        let [is_earlier, is_no_later] =
            [&stretches.before, &stretches.through].map(|end| less(c, &rank, end));
        let has_rank = c.xor(is_earlier, is_no_later);
        let picked =
            sums_by_class(c, shape, has_rank, grouping.code(), grouping.size(), std::slice::from_ref(&bits))
                .remove(0)
                .bits;
        found.push(kind.with_wires(&[word::resize(&picked, bits.len()), vec![Wire::ZERO]].concat()));
    }
    let value = match function {
        AggregateFunction::PercentileCont { fraction } => {
            interpolated(c, &count, fraction, [found.remove(0), found.remove(0)])
        }
        _ => found.remove(0),
    };
    value.with_null(!word::any(c, &total))
}
