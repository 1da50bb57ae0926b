//! Totals of a table that has few valid rows by a public bound. Only their groups and their terms move to a shorter table.

use std::collections::BTreeMap;

use trefoil_circuits::compare::less_than_constant;
use trefoil_circuits::reduce::count_rows;
use trefoil_circuits::scan::Direction;
use trefoil_circuits::sort::compact;
use trefoil_gates::{Circuit, Shape, Wire};

use super::{Folded, Grouping, Partial, Ranked, Rows, Work};
use crate::Faults;
use crate::segments::Segments;

impl Rows<'_> {
    /// The shape that has room for the valid rows, if that is shorter.
    pub(super) fn shorter_shape(&self) -> Option<Shape> {
        let rows = self.max_rows.min(self.shape.rows()).max(1);
        let len = self.shape.len.clamp(1, rows.next_power_of_two());
        Some(Shape::new(rows.div_ceil(len), len)).filter(|to| to.rows() < self.shape.rows())
    }

    /// What is known of each group, found in the shape `to`. The query fails if the valid rows do not fit there.
    pub(super) fn compacted(
        &self,
        c: &mut Circuit,
        faults: &mut Faults,
        (grouping, to): (&Grouping, Shape),
        mut partials: Vec<Partial>,
        mut ranked: Vec<Ranked>,
    ) -> Option<Folded> {
        let count = count_rows(c, self.shape, &[self.valid]);
        let has_overflowed = !less_than_constant(c, &count, to.rows() as u128 + 1);
        faults.raise_false_bound(c, has_overflowed);

        let key_starts = match self.counted_keys {
            [] => Wire::ZERO,
            _ => Segments::new(self.shape, self.key_starts).first_with(c, Direction::Forward, self.valid),
        };
        let mut wires = [&self.payload(&partials, &ranked), grouping.code(), &[key_starts]].concat();
        wires.retain(|wire| wire.as_constant().is_none());
        let packed = compact(c, self.shape, self.valid, &wires, to);
        let moved = BTreeMap::from_iter(wires.into_iter().zip(packed.wires));
        let moved = |wire: Wire| moved.get(&wire).copied().unwrap_or(wire);

        let parts = partials.iter_mut().flat_map(|partial| &mut partial.parts);
        parts
            .flat_map(|part| part.bits.iter_mut().chain([&mut part.when]))
            .chain(ranked.iter_mut().flat_map(|it| it.bits.iter_mut().chain([&mut it.present])))
            .for_each(|wire| *wire = moved(*wire));
        let counted_keys = Vec::from_iter(self.counted_keys.iter().copied().map(moved));
        let grouping = grouping.with_code(grouping.code().iter().copied().map(moved).collect());
        let key_starts = moved(key_starts);
        let rows = Rows { shape: to, valid: packed.valid, key_starts, counted_keys: &counted_keys, ..*self };
        let (_, method) =
            Work::new(&partials, &ranked, counted_keys.len()).in_place(c, to, grouping.size())?;
        rows.fold(c, faults, (&grouping, method), partials, ranked)
    }
}
