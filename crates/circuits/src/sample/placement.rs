//! Moving rows to secret places, and back.

use trefoil_gates::rows::{Steer, surely_at_most};
use trefoil_gates::{Circuit, Route, Shape, Wire};

use super::{List, as_numbers, open_bits, tags};
use crate::network::Lanes;
use crate::word;

/// The places of a table's rows, shuffled and opened. That takes about five gates for each bit of a place. Each wire then
/// takes four, either way, and nothing more is opened.
#[derive(Clone, Debug)]
pub struct Placement {
    table: Shape,
    /// Of the shuffled table, which has a few more rows.
    shuffled: Shape,
    /// The places before the shuffle, which is named after them.
    numbers: Vec<Wire>,
    /// How the shuffled rows get to their chunks, if there are several.
    dealing: Option<Dealing>,
    /// The opened places of the rows that have arrived in each chunk.
    arrived: List,
}

#[derive(Clone, Debug)]
struct Dealing {
    /// The chunk that each shuffled row goes to.
    chunks: List,
    slot: usize,
    exchange: Route,
}

impl Placement {
    /// **The `places` must be the rows' numbers in some order, whatever the data.**
    pub(crate) fn within(c: &mut Circuit, table: Shape, places: &[Wire], shuffled: Shape) -> Placement {
        let places = routed(c, &Route::append(&[table], shuffled), places);
        let (is_added, own_numbers) = (!c.rows_below(shuffled, table.rows()), tags(c, shuffled));
        let added_numbers = word::mask(c, is_added, &own_numbers);
        let numbers = word::xor(c, &places, &added_numbers);
        let rows =
            Lanes { shape: shuffled, wires: c.shuffle(shuffled, &numbers, &[]), key_bits: numbers.len() };
        let bits = open_bits(c, &rows);
        let mut arrived = as_numbers(c, shuffled, &bits);
        let dealing = (shuffled.chunks > 1).then(|| {
            let Shape { chunks: count, len } = shuffled;
            let slot = surely_at_most(len.div_ceil(count)).next_multiple_of(64).min(len);
            let chunks = c.steer(Steer::Chunk { len }, &[arrived]);
            let dealing = Dealing { chunks, slot, exchange: Route::exchange(count, slot, slot) };
            let bits = dealing.forward(c, shuffled, &bits);
            arrived = as_numbers(c, dealing.exchange.shape(), &bits);
            dealing
        });
        Placement { table, shuffled, numbers, dealing, arrived }
    }

    /// The places that it was made from.
    pub(crate) fn places(&self, c: &mut Circuit) -> Vec<Wire> {
        self.in_table(c, self.numbers.clone())
    }

    /// The wires, with each row at its place.
    pub fn forward(&self, c: &mut Circuit, wires: &[Wire]) -> Vec<Wire> {
        unless_constant(wires, |wires| {
            let wires = routed(c, &Route::append(&[self.table], self.shuffled), wires);
            let mut wires = c.shuffle(self.shuffled, &self.numbers, &wires).split_off(self.numbers.len());
            let mut shape = self.shuffled;
            if let Some(dealing) = &self.dealing {
                (wires, shape) = (dealing.forward(c, shape, &wires), dealing.exchange.shape());
            }
            let places = c.steer(Steer::Place { len: self.shuffled.len }, &[self.arrived]);
            let placed = c.pick(places, 0, shape, &wires);
            self.in_table(c, placed)
        })
    }

    /// The inverse of [`Placement::forward`].
    pub fn back(&self, c: &mut Circuit, wires: &[Wire]) -> Vec<Wire> {
        unless_constant(wires, |wires| {
            let wires = routed(c, &Route::append(&[self.table], self.shuffled), wires);
            let places = c.steer(Steer::Offset { len: self.shuffled.len }, &[self.arrived]);
            let mut wires = c.pick(places, 0, self.shuffled, &wires);
            if let Some(Dealing { chunks, slot, exchange }) = &self.dealing {
                let places = c.steer(Steer::Undeal { gaps: self.shuffled.chunks, slot: *slot }, &[*chunks]);
                wires = routed(c, exchange, &wires);
                wires = c.pick(places, 0, exchange.shape(), &wires);
            }
            let wires = c.unshuffle(self.shuffled, &self.numbers, &wires);
            self.in_table(c, wires)
        })
    }

    fn in_table(&self, c: &mut Circuit, wires: Vec<Wire>) -> Vec<Wire> {
        wires.into_iter().map(|wire| c.rechunk(self.shuffled, wire, self.table)).collect()
    }
}

impl Dealing {
    fn forward(&self, c: &mut Circuit, shape: Shape, wires: &[Wire]) -> Vec<Wire> {
        let places = c.steer(Steer::Deal { gaps: shape.chunks, slot: self.slot }, &[self.chunks]);
        let dealt = c.pick(places, 0, shape, wires);
        routed(c, &self.exchange, &dealt)
    }
}

pub(super) fn routed(c: &mut Circuit, route: &Route, wires: &[Wire]) -> Vec<Wire> {
    wires.iter().map(|&wire| c.route(route, &[wire])).collect()
}

/// A constant is the same in any order.
pub(crate) fn unless_constant(wires: &[Wire], moved: impl FnOnce(&[Wire]) -> Vec<Wire>) -> Vec<Wire> {
    let is_secret = |wire: &Wire| wire.as_constant().is_none();
    let mut moved = moved(&Vec::from_iter(wires.iter().copied().filter(is_secret))).into_iter();
    wires
        .iter()
        .map(|wire| if is_secret(wire) { moved.next().expect("it was moved") } else { *wire })
        .collect()
}
