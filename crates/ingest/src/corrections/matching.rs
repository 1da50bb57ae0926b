//! Which rows a tombstone names. Only their keys are sorted, and one bit for each row comes back.

use std::collections::{BTreeMap, BTreeSet};

use trefoil_bits::bits_for;
use trefoil_circuits::compact::prefix_sum;
use trefoil_circuits::compare::{equal, equal_constant, less_than_constant};
use trefoil_circuits::scan::{Direction, any_so_far};
use trefoil_circuits::scattering::Scattering;
use trefoil_circuits::sort::{Rows, sort_stably, unsort};
use trefoil_circuits::word;
use trefoil_gates::{Circuit, Shape, Wire};
use trefoil_schema::{Extent, Field, Schema};

use super::keys::{KeyColumn, comparable};
use super::select;
use crate::stored::Stored;

/// It pays to cut out the rows that are to be sorted if all are at least so many times as many.
const LEAST_THINNING: usize = 2;

/// Rows and tombstones, in their table group's order.
pub(super) struct Stamped<'a> {
    pub stored: &'a Stored<'a>,
    pub owner: &'a [Wire],
    pub time: &'a [Wire],
}

impl Stamped<'_> {
    /// For each row, whether a tombstone has its table, owner and key, and no earlier time. If the job may shuffle, `most`
    /// can bound the rows and tombstones of the pass's tables. Only those are then sorted.
    pub fn are_named(
        &self,
        c: &mut Circuit,
        schema: &Schema,
        pass: &BTreeMap<usize, Vec<KeyColumn>>,
        is_tombstone: Wire,
        most: Option<usize>,
    ) -> Wire {
        let shape = self.stored.shape;
        let of_table = |((&table, columns), number): ((&usize, &Vec<KeyColumn>), u128)| {
            let tag = self.stored.planes[self.stored.layout.member(table).tag];
            // The other tables' rows, and padding, have the number 0.
            let number = word::constant(number, bits_for(pass.len() as u128));
            (tag, [number, self.key_of(c, schema, table, columns)].concat())
        };
        let keys = Vec::from_iter(pass.iter().zip(1..).map(of_table));
        let key = [self.owner, &select(c, &keys)].concat();
        let Some(most) = most.filter(|most| LEAST_THINNING * most <= shape.rows()) else {
            return is_followed_by_tombstone(c, shape, is_tombstone, self.time, &key);
        };
        let len = Extent::usual_len(most).min(shape.len);
        let (to, is_own) =
            (Shape::new(most.div_ceil(len), len), c.xor_all(&Vec::from_iter(keys.iter().map(|it| it.0))));
        let planes = Vec::from_iter([is_tombstone].iter().chain(self.time).chain(&key).map(|&wire| [wire]));
        let way = Scattering::to_front(c, shape, is_own, to);
        let wires = way.forward(c, &planes, is_own, Wire::ZERO);
        let (time, key) = wires[1..].split_at(self.time.len());
        let are_named = is_followed_by_tombstone(c, to, wires[0], time, key);
        way.back(c, &[are_named])[0]
    }

    /// For each row, whether a tombstone has its owner and its table group's key, and no earlier time. Each pair of an
    /// owner and a time that tombstones can have takes two scans.
    pub fn have_named_key(
        &self,
        c: &mut Circuit,
        senders: &BTreeSet<(u32, usize)>,
        is_tombstone: Wire,
    ) -> Wire {
        let Stored { layout, shape, .. } = *self.stored;
        let key = self.stored.wires(layout.key.iter().flat_map(Field::sort_planes));
        let is_padding = !c.xor_all(&self.stored.tags());
        let is_first = differs_from(c, shape, &[&key[..], &[is_padding]].concat(), 1);
        let is_last = !c.shift_rows(shape, !is_first, -1);
        let mut named = Vec::new();
        for &(hospital, time) in senders {
            let is_own = equal_constant(c, self.owner, hospital.into());
            let is_its = [is_tombstone, is_own, equal_constant(c, self.time, time as u128)];
            let is_its = word::all(c, &is_its);
            let [earlier, later] = [(Direction::Forward, is_first), (Direction::Backward, is_last)]
                .map(|(direction, boundary)| any_so_far(c, shape, direction, boundary, is_its).through[0]);
            let is_named = [is_own, less_than_constant(c, self.time, time as u128 + 1), c.or(earlier, later)];
            named.push(word::all(c, &is_named));
        }
        word::any(c, &named)
    }

    /// Rows are in order of the group's key and order. So one short number stands for those, where they are in the key.
    /// But equal values with unequal padding need not lie together.
    fn key_of(&self, c: &mut Circuit, schema: &Schema, table: usize, columns: &[KeyColumn]) -> Vec<Wire> {
        let (fields, table) = (&self.stored.layout.member(table).columns, &schema.tables[table]);
        let index = [table.key_column, table.order_column].into_iter();
        let is_sorted = |&number: &usize| {
            columns.iter().any(|it| it.number == number && !it.of(table).may_have_padding())
        };
        let (sorted, mut others) = (Vec::from_iter(index.map_while(|it| it.filter(is_sorted))), Vec::new());
        for &column in columns.iter().filter(|column| !sorted.contains(&column.number)) {
            let Field { value, null, .. } = &fields[column.number];
            others.extend(comparable(c, &self.stored.wires(value.clone()), &column.of(table)));
            others.extend(self.stored.wires(*null));
        }
        let shape = self.stored.shape;
        let mut key = self.stored.wires(sorted.iter().flat_map(|&column| fields[column].sort_planes()));
        let number_bits = bits_for(shape.rows() as u128);
        if key.len() > number_bits {
            let is_first = differs_from(c, shape, &key, 1);
            key = prefix_sum(c, shape, &[is_first], number_bits).through;
        }
        [others, key].concat()
    }
}

/// For each row, whether a tombstone has the same `key`, and no earlier `time`.
pub(super) fn is_followed_by_tombstone(
    c: &mut Circuit,
    shape: Shape,
    is_tombstone: Wire,
    time: &[Wire],
    key: &[Wire],
) -> Wire {
    is_followed_by_each(c, shape, is_tombstone, Vec::new(), time, key)[0]
}

/// The same for each of some `subsets` of the tombstones, and then for all.
pub(super) fn is_followed_by_each(
    c: &mut Circuit,
    shape: Shape,
    is_tombstone: Wire,
    subsets: Vec<Wire>,
    time: &[Wire],
    key: &[Wire],
) -> Vec<Wire> {
    let key = [&[is_tombstone], time, key].concat();
    let (sorted, origins) = sort_stably(c, &Rows { shape, key, payload: subsets });
    let is_last = differs_from(c, shape, &sorted.key[1 + time.len()..], -1);
    let is_named = |&flag: &Wire| any_so_far(c, shape, Direction::Backward, is_last, flag).through[0];
    let are_named = Vec::from_iter(sorted.payload.iter().chain(&sorted.key[..1]).map(is_named));
    unsort(c, shape, &origins, &are_named)
}

/// Whether a row's `word` is not that of the row so many places before it.
pub(super) fn differs_from(c: &mut Circuit, shape: Shape, word: &[Wire], before: isize) -> Wire {
    let word = Vec::from_iter(word.iter().copied().filter(|bit| bit.as_constant().is_none()));
    let other = Vec::from_iter(word.iter().map(|&bit| c.shift_rows(shape, bit, before)));
    !equal(c, &word, &other)
}
