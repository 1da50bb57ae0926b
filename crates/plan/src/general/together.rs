//! Bringing the two sides of a join into one order.
//!
//! The network sorts each side and merges them, since a merge costs it far less than a sort. After a shuffle a merge
//! costs nearly as much as a sort, so there both sides are sorted at once.

use trefoil_circuits::sort::would_shuffle;
use trefoil_gates::{Shape, Wire};
use trefoil_operators::{Merged, Ordered, Table};

use super::General;
use super::keys::Keyed;

impl General<'_> {
    /// The rows of both sides in the order of their keys. Among equal keys the first side's come first.
    pub(super) fn merged(&mut self, sides: [&Keyed<'_>; 2]) -> Merged {
        self.sorted_together(sides).unwrap_or_else(|| {
            let [earlier, later] = sides.map(|side| self.order_keyed(side));
            self.merge(&earlier, &later)
        })
    }

    pub(super) fn merge(&mut self, earlier: &Ordered, later: &Ordered) -> Merged {
        let to = self.shape_for(earlier.table.shape.rows() + later.table.shape.rows());
        Ordered::merge(self.c, earlier, later, to)
    }

    /// The rows of `earlier`, and those of a table in no order whose `keys` are as wide.
    pub(super) fn sorted_into(&mut self, earlier: &Ordered, later: &Table, keys: &[Vec<Wire>]) -> Merged {
        if !self.is_shuffled(later.shape) {
            let later = Ordered::sort(self.c, later, keys);
            return self.merge(earlier, &later);
        }
        let to = self.shape_for(earlier.table.shape.rows() + later.shape.rows());
        Merged::sort_appended(self.c, [(&earlier.table, &earlier.keys), (later, keys)], to)
    }

    /// As [`General::merged`], if the larger side would have to be shuffled anyway.
    pub(super) fn sorted_together(&mut self, sides: [&Keyed<'_>; 2]) -> Option<Merged> {
        let larger = sides.into_iter().max_by_key(|keyed| keyed.side.rows)?;
        let table = &larger.side.table;
        let key_bits = larger
            .keys
            .iter()
            .map(|key| table.columns[&key.column].without_derived_columns().wires().len())
            .sum();
        let is_shuffled = would_shuffle(self.c, self.shape_for(larger.side.rows), key_bits, key_bits);
        (is_shuffled && self.known_depth(larger) < larger.keys.len()).then_some(())?;

        // Two tables of one timeline need not be taken out of it, if they make up most of it.
        let rows: usize = sides.iter().map(|keyed| keyed.side.rows).sum();
        let is_overlaid = self.orders.are_disjoint(self.c, sides.map(|keyed| &keyed.side.table))
            && !self.is_worth_compacting(table.shape, self.shape_for(rows));
        let [earlier, later] = sides.map(|Keyed { side, keys, .. }| {
            let mut table =
                if is_overlaid { side.without_derived_columns() } else { self.ready_to_move(side) };
            let keys = self.sort_keys(&mut table, keys);
            (table, keys)
        });
        let to = self.shape_for([&earlier, &later].map(|side| side.0.shape).map(Shape::rows).iter().sum());
        let sides = [&earlier, &later].map(|(table, keys)| (table, &keys[..]));
        Some(if is_overlaid {
            Merged::sort_overlaid(self.c, sides)
        } else {
            Merged::sort_appended(self.c, sides, to)
        })
    }
}
