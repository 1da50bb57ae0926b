//! Sums by group in a secondary index, when a key of the grouping begins with that order's key.

use trefoil_circuits::histogram::{Total, gates_per_row, sums_by_part_and_class};
use trefoil_circuits::secondary_index::SecondaryIndex;
use trefoil_gates::{Circuit, Shape, Wire};
use trefoil_schema::{Schema, Sizes};

use super::digit::{Digit, picked, picking};

/// What a partition must save in each row to be worth its fifty rounds.
const LEAST_SAVED_GATES: usize = 16;

/// The partitions of the timelines that have this shape.
pub fn stored_indexes(c: &mut Circuit, schema: &Schema, sizes: &Sizes, shape: Shape) -> Vec<SecondaryIndex> {
    let mut partitions = Vec::new();
    for (table_group, extent) in sizes.table_groups.iter().enumerate() {
        let is_kept = Shape::new(extent.chunks, extent.len) == shape && sizes.indexed.contains(&table_group);
        for layout in schema.table_groups[table_group]
            .layout
            .partitions
            .iter()
            .filter(|it| is_kept && !it.is_clustered())
        {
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
    // Moves that an earlier try has built are not free.
    let mark = c.mark_after(&[&[valid], &numbers.concat()[..]].concat());
    let (key_bits, values) = (partition.key().len(), digits[place].values);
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

    let parts = (partition.runs(), values.min(1 << key_bits));
    let totals = sums_by_part_and_class(c, parts, valid, (&class.code, class.values), &moved);
    let below: usize = digits[place + 1..].iter().map(|digit| digit.values).product();
    let lane = |group: usize| {
        let (above, own) = (group / below / values, group / below % values);
        let class = (above * high_values + (own >> key_bits)) * below + group % below;
        (class << key_bits) + own % (1 << key_bits)
    };
    let route = picking(class.values << key_bits, (0..groups).map(lane));
    Some(totals.iter().map(|total| picked(c, &route, total)).collect())
}
