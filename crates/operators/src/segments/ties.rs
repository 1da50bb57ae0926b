//! Window functions whose order goes on among peers, where the rows do not.

use trefoil_circuits::compare::equal;
use trefoil_circuits::word;
use trefoil_gates::{Circuit, Wire};
use trefoil_sql::{Type, WindowFunction};

use super::values::carried;
use super::{Op, Partitions, aggregate, one_row};
use crate::{Number, Partial, Value};

impl Partitions {
    /// Set in one valid row of each run of peers: the first by the unsigned number `key`.
    fn first_of_peers(&self, c: &mut Circuit, key: &[Wire]) -> Wire {
        self.peers.greatest_row(c, self.direction, self.valid, &word::not(key))
    }

    /// Greater for a lesser `key`, and zero in rows that do not count.
    fn score(&self, c: &mut Circuit, key: &[Wire]) -> Vec<Wire> {
        [word::mask(c, self.valid, &word::not(key)), vec![self.valid]].concat()
    }

    /// Set in the first row of each partition, where peers are in the order of `key`.
    pub fn first_by(&self, c: &mut Circuit, key: &[Wire]) -> Wire {
        let firsts = self.first_of_peers(c, key);
        self.whole.first_with(c, self.direction, firsts)
    }

    /// Among the valid rows, set in those that tie with [`Partitions::first_by`].
    pub fn all_first_by(&self, c: &mut Circuit, key: &[Wire]) -> Wire {
        let met = self.whole.before(c, self.direction, Op::Max, &[self.valid]);
        let is_late = self.peers.spread(c, self.direction, &met)[0];
        let score = self.score(c, key);
        let best = self.peers.whole(c, Op::Max, &score);
        let is_best = equal(c, &score, &best);
        c.and(is_best, !is_late)
    }

    /// The row's number in that order, or `cap` if that is less. The first row is taken out again and again.
    pub fn number_by(&self, c: &mut Circuit, key: &[Wire], cap: u128) -> Value {
        let width = word::bits_for(cap - 1);
        let (mut rest, mut number) = (*self, word::constant(cap - 1, width));
        for place in 0..cap - 1 {
            let first = rest.first_by(c, key);
            let change = word::mask(c, first, &word::constant(place ^ (cap - 1), width));
            (rest.valid, number) = (c.xor(rest.valid, first), word::xor(c, &number, &change));
        }
        Value::exact(Type::Integer, Number::new(&number, 1, cap))
    }

    /// `value` in the row before, or if `is_lead` the row after, for a value that all peers share.
    /// Only one of them has to look further than itself.
    pub fn shared_neighbour(
        &self,
        c: &mut Circuit,
        key: &[Wire],
        is_lead: bool,
        [value, default]: [&Value; 2],
    ) -> Option<Value> {
        let (rows, key) = if is_lead { (self.reversed(), word::not(key)) } else { (*self, key.to_vec()) };
        let firsts = rows.first_of_peers(c, &key);
        let further = Partitions { valid: firsts, is_dense: false, ..rows }.shift(c, -1, value, default)?;
        Some(Value::choose(c, firsts, &further, value))
    }

    /// LAG, LEAD, or an extreme of all earlier rows, in the one row of each run of peers that looks beyond them. The
    /// others get their own argument.
    pub fn skipping_peers(
        &self,
        c: &mut Circuit,
        key: &[Wire],
        function: &WindowFunction,
        values: &[Value],
    ) -> Option<Value> {
        let is_lead = matches!(function, WindowFunction::Shift { offset: 1, .. });
        let (rows, key) = if is_lead { (self.reversed(), word::not(key)) } else { (*self, key.to_vec()) };
        let before_peers = |c: &mut Circuit, op: Op, bits: &[Wire]| {
            let met = rows.whole.before(c, rows.direction, op, bits);
            Some(rows.peers.spread(c, rows.direction, &met))
        };
        let beyond = if let WindowFunction::Aggregate(call, _) = function {
            let partial = Partial::of_rows(c, call.function, &values[0], Wire::ONE)?;
            aggregate(c, &partial, rows.valid, rows.max_rows, &before_peers)?.finish(c)
        } else {
            let lasts = rows.reversed().first_of_peers(c, &word::not(&key));
            let has_neighbour = before_peers(c, Op::Max, &[lasts])?[0];
            let neighbour = one_row(c, &values[0], lasts, Op::nearest(rows.direction), &before_peers)?;
            if values[1].null == Wire::ONE {
                neighbour
            } else {
                Value::choose(c, has_neighbour, &neighbour, &values[1])
            }
        };
        let firsts = rows.first_of_peers(c, &key);
        Some(Value::choose(c, firsts, &beyond, &values[0]))
    }

    /// LAG or LEAD of any value, where the valid rows fall into a few `classes` that come in this order.
    pub fn neighbour_by_classes(
        &self,
        c: &mut Circuit,
        classes: &[Wire],
        is_lead: bool,
        [value, default]: [&Value; 2],
    ) -> Option<Value> {
        let (rows, classes) = match is_lead {
            true => (self.reversed(), classes.iter().rev().copied().collect()),
            false => (*self, classes.to_vec()),
        };
        let mut arrived = Wire::ZERO;
        let moved = carried(c, value, |c, bits| {
            let moved = rows.before_by_classes(c, &classes, bits);
            arrived = moved[0];
            Some(moved)
        })?;
        Some(if default.null == Wire::ONE { moved } else { Value::choose(c, arrived, &moved, default) })
    }

    /// Whether there is a row before, and its `bits`. It is a peer of the same class, or else of the
    /// nearest lower class, or else the last of some earlier peers.
    fn before_by_classes(&self, c: &mut Circuit, classes: &[Wire], bits: &[Wire]) -> Vec<Wire> {
        let (direction, nearest) = (self.direction, Op::nearest(self.direction));
        let mut last_of_lower = word::resize(&[], bits.len() + 1);
        let mut among_peers = Vec::new();
        for &class in classes {
            let own = [&[class], bits].concat();
            let met = self.peers.so_far(c, direction, nearest, &own).before;
            among_peers.push(Op::Last.combine(c, &last_of_lower, &met));
            let last = self.peers.whole(c, nearest, &own);
            last_of_lower = Op::Last.combine(c, &last_of_lower, &last);
        }
        let choices: Vec<_> = classes.iter().copied().zip(among_peers.iter().map(Vec::as_slice)).collect();
        let among_peers = word::select(c, &choices);

        let exit = self.peers.entry(c, direction.opposite());
        let passed_on = nearest.mask(c, exit, &last_of_lower);
        let earlier = self.whole.before(c, direction, nearest, &passed_on);
        Op::Last.combine(c, &earlier, &among_peers)
    }

    fn reversed(&self) -> Partitions {
        Partitions { direction: self.direction.opposite(), ..*self }
    }
}
