//! Joins with a table of a few rows. Each of those is shown to every row of the other table, which
//! stays where it is. Whether that is cheaper than a sort is known from the sizes.

use trefoil_circuits::compare::equal;
use trefoil_circuits::word::{self, bits_for};
use trefoil_gates::{Circuit, Shape, Wire};
use trefoil_operators::Table;
use trefoil_sql::Scalar;

use super::keys::Keyed;
use super::{General, Side};
use crate::CostModel;

/// The most planes that all rows together are spread into. It bounds the size of the plan.
const MAX_PLANES: usize = 1 << 16;

impl General<'_> {
    /// For each row of `probe`, the one row of `source` that has its keys. It is valid if there is one.
    pub(super) fn look_up_few(&mut self, source: &Keyed<'_>, probe: &Keyed<'_>) -> Option<Table> {
        let few = self.gathered(&source.side)?;
        let [theirs, ours] = [(&few, source), (&probe.side.table, probe)].map(|(table, keyed)| {
            keyed
                .keys
                .iter()
                .flat_map(|key| table.columns[&key.column].equality_key(self.c))
                .collect::<Vec<_>>()
        });
        let payload: Vec<Wire> = few.payload().into_iter().filter(|wire| !theirs.contains(wire)).collect();
        // Comparisons with constants share nearly all their gates.
        let to_compare = if theirs.iter().all(|&bit| self.c.is_public(bit)) { 2 } else { theirs.len() };
        let (gates, most) = (
            few.shape.len * (to_compare + payload.len()),
            gates_to_sort(self.c.costs, &probe.side, ours.len()),
        );
        if self
            .gates_to_look_up_listed(&source.side.table, &probe.side)
            .is_some_and(|listed| listed <= gates.min(most))
            && let Some(table) = self.look_up_listed(source, probe)
        {
            return Some(table);
        }
        if gates > most {
            return None;
        }
        let shape = probe.side.table.shape;
        let keys = each_row(self.c, few.shape, &theirs, shape);
        let rows = each_row(self.c, few.shape, &[&[few.valid], &payload[..]].concat(), shape);
        let choices: Vec<(Wire, &[Wire])> =
            keys.iter().zip(&rows).map(|(key, row)| (equal(self.c, &ours, key), &row[..])).collect();
        // A row that is not valid may repeat the key of one that is.
        let choices: Vec<_> =
            choices.into_iter().map(|(is_equal, row)| (self.c.and(is_equal, row[0]), &row[1..])).collect();
        let found = self.c.xor_all(&choices.iter().map(|choice| choice.0).collect::<Vec<_>>());
        let chosen = word::resize(&word::select(self.c, &choices), payload.len());
        Some(few.rewired(shape, found, &[theirs, payload].concat(), &[ours, chosen].concat()))
    }

    /// Whether each row of `left` has a match in `right`, on any condition.
    pub(super) fn has_match_among_few(
        &mut self,
        left: &Side<'_>,
        right: &Side<'_>,
        on: &Scalar,
    ) -> Option<Wire> {
        let mut few = self.gathered(right)?;
        let read = on.columns();
        few.columns.retain(|id, _| read.contains(id));
        let payload = few.payload();
        if 2 * few.shape.len * payload.len() > gates_to_sort(self.c.costs, left, payload.len()) {
            return None;
        }
        let shape = left.table.shape;
        let mut matches = Vec::new();
        for row in each_row(self.c, few.shape, &[&[few.valid], &payload[..]].concat(), shape) {
            let mut pairs = few.rewired(shape, self.c.and(left.table.valid, row[0]), &payload, &row[1..]);
            pairs.columns.extend(left.table.columns.clone());
            matches.push(pairs.filter(self.c, self.faults, on).valid);
        }
        Some(word::any(self.c, &matches))
    }

    /// The side's rows in one chunk, if they are few.
    fn gathered(&mut self, side: &Side<'_>) -> Option<Table> {
        if side.rows > self.options.few_rows || side.rows * side.table.payload().len() > MAX_PLANES {
            return None;
        }
        let is_tight = side.table.shape == Shape::single(side.rows);
        Some(if is_tight { side.table.clone() } else { side.table.compact(self.c, Shape::single(side.rows)) })
    }
}

/// For each row of one chunk, its `wires` in every row of the shape `to`. Public bits become constants.
fn each_row(c: &mut Circuit, from: Shape, wires: &[Wire], to: Shape) -> Vec<Vec<Wire>> {
    let mut rows = vec![Vec::new(); from.len];
    for &wire in wires {
        let known = c.public_planes(&[wire], from.len);
        let everywhere = c.replicate(wire, to.with_len(from.len));
        for (place, row) in rows.iter_mut().enumerate() {
            row.push(if let Some(planes) = &known {
                Wire::constant(planes[0].get(place))
            } else {
                let bit = c.slice(everywhere, place, 1);
                c.spread(bit, to.len)
            });
        }
    }
    rows
}

/// About what each row pays to be sorted by so many bits, with its share of the rounds.
pub fn gates_to_sort(costs: CostModel, side: &Side<'_>, key_bits: usize) -> usize {
    let levels = bits_for(side.rows as u128);
    let layers = levels * (levels + 1) / 2;
    let gates = side.rows * layers * (key_bits + side.table.payload().len()) / 2;
    costs.weigh(gates as u64, (layers * bits_for(key_bits as u128 + 2)) as u64) as usize
        / side.table.shape.rows()
}
