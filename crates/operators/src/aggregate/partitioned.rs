//! Sums by group in a secondary index, when a key of the grouping begins with that order's key.

use trefoil_circuits::histogram::{Total, gates_per_row, sums_by_part_and_class};
use trefoil_circuits::secondary_index::SecondaryIndex;
use trefoil_gates::{Circuit, Piece, Route, Shape, Wire};
use trefoil_schema::{Schema, Sizes};

use crate::number::{Number, Sum};

/// What a partition must save in each row to be worth its fifty rounds.
const LEAST_SAVED_GATES: usize = 16;

/// A number below `values`.
#[derive(Clone, Debug)]
pub(super) struct Digit {
    pub code: Vec<Wire>,
    pub values: usize,
}

impl Digit {
    /// The number that has these digits, the most significant first.
    pub fn joined(c: &mut Circuit, digits: &[Digit]) -> Digit {
        let (mut code, mut values) = (Sum::default(), 1);
        for digit in digits.iter().rev() {
            code = code.plus(&Number::new(&digit.code, 0, digit.values - 1), values);
            values *= digit.values;
        }
        Digit { code: code.finish(c).bits, values }
    }
}

/// The partitions of the timelines that have this shape.
pub fn stored_indexes(c: &mut Circuit, schema: &Schema, sizes: &Sizes, shape: Shape) -> Vec<SecondaryIndex> {
    let mut partitions = Vec::new();
    for (table_group, extent) in sizes.table_groups.iter().enumerate() {
        let is_kept = Shape::new(extent.chunks, extent.len) == shape && sizes.indexed.contains(&table_group);
        for layout in schema.table_groups[table_group].layout.partitions.iter().filter(|_| is_kept) {
            let [key, copied, planes] =
                [layout.key.clone().collect(), layout.copied.clone(), layout.planes.clone().collect()].map(
                    |planes| {
                        planes.iter().map(|&plane| c.stored(table_group, plane, shape)).collect::<Vec<_>>()
                    },
                );
            partitions.push(SecondaryIndex::load(c, shape, &key, &copied, &planes));
        }
    }
    partitions
}

/// The sum of each number over the valid rows, for each value of the joined `digits`.
/// `None` unless the partition makes that cheaper.
pub(super) fn sums(
    c: &mut Circuit,
    partition: &SecondaryIndex,
    valid: Wire,
    digits: &[Digit],
    numbers: &[Vec<Wire>],
) -> Option<Vec<Total>> {
    let place = digits.iter().position(|digit| digit.code.starts_with(partition.key()))?;
    let (mark, key_bits, values) = (c.mark(), partition.key().len(), digits[place].values);
    let mut inner = digits.to_vec();
    inner[place] =
        Digit { code: inner[place].code.split_off(key_bits), values: values.div_ceil(1 << key_bits) };
    let high_values = inner[place].values;
    inner.iter_mut().for_each(|digit| digit.code = partition.moved(c, &digit.code));
    let (valid, class) = (partition.moved_by_switches(c, valid), Digit::joined(c, &inner));
    let moved: Vec<Vec<Wire>> = numbers.iter().map(|number| partition.moved(c, number)).collect();

    let planes = numbers.iter().flatten().filter(|bit| bit.as_constant().is_none()).count();
    let moving = c.cost_since(mark, &[&[valid], &class.code[..], &moved.concat()].concat()).gates;
    let counting = gates_per_row(class.values, planes) * 5 / 4;
    let groups = digits.iter().map(|digit| digit.values).product();
    if moving as usize / partition.shape().rows() + counting + LEAST_SAVED_GATES
        > gates_per_row(groups, planes)
    {
        return None;
    }

    let parts = (partition, values.min(1 << key_bits));
    let totals = sums_by_part_and_class(c, parts, valid, (&class.code, class.values), &moved);
    let below: usize = digits[place + 1..].iter().map(|digit| digit.values).product();
    let lane = |group: usize| {
        let (above, own) = (group / below / values, group / below % values);
        let class = (above * high_values + (own >> key_bits)) * below + group % below;
        (class << key_bits) + own % (1 << key_bits)
    };
    let route = picking(class.values << key_bits, (0..groups).map(lane));
    let in_groups = |total: Total| Total {
        bits: total.bits.iter().map(|&bit| c.route(&route, &[bit])).collect(),
        is_nonzero: c.route(&route, &[total.is_nonzero]),
    };
    Some(totals.into_iter().map(in_groups).collect())
}

/// These rows, in this order, of a table of one chunk.
fn picking(from_rows: usize, rows: impl Iterator<Item = usize>) -> Route {
    let mut pieces = Vec::new();
    for row in rows {
        match pieces.last_mut() {
            Some(Piece::Range { start, len, .. }) if *start + *len == row => *len += 1,
            _ => pieces.push(Piece::Range { source: 0, chunk: 0, start: row, len: 1 }),
        }
    }
    Route::new(vec![Shape::single(from_rows)], vec![pieces])
}
