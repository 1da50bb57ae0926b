//! Where to cut a computation that is wanted in only a few of a table's rows.
//!
//! A gate works on each row alone, so it gives the same bits before a move of the rows as after it. After a move to fewer
//! rows it costs next to nothing, but each wire that moves has its price. The cheapest wires to move are a minimum cut.

use std::collections::BTreeMap;

use rustc_hash::FxHashMap;
use trefoil_budget as budget;

use crate::circuit::{Definition, Op};
use crate::{Circuit, Linear, Shape, Wire};

/// The capacity of an edge that no cut may cross.
const UNBOUNDED: u32 = u32::MAX / 2;

/// What a wire is in the fewer rows, if that takes no move.
#[derive(Clone, Copy)]
pub enum Image {
    /// The wire is at hand in both tables.
    Copy(Wire),
    /// The wire was made from this one, by a move that is saved if nothing else reads it.
    Origin(Wire),
}

/// The wires from which [`Circuit::row_by_row`] can make some others. None is inverted.
#[derive(Default)]
pub struct Waist {
    /// Those that have to move.
    pub moved: Vec<Wire>,
    /// Those that need not, each with its image.
    pub images: BTreeMap<Wire, Wire>,
}

impl Circuit {
    /// The waist of `wires` that costs least, if to move a wire costs as much as so many `gates`.
    /// `image_of` is asked about each wire before any that it is made from.
    pub fn waist(
        &mut self,
        wires: &[Wire],
        gates: u32,
        mut image_of: impl FnMut(&mut Circuit, Wire) -> Option<Image>,
    ) -> Waist {
        // For each node, whether a gate that could move reads it, and whether anything does that must stay.
        let mut readers = vec![[false; 2]; wires.iter().map(|wire| wire.node() + 1).max().unwrap_or(0)];
        let (mut network, mut waist, mut sources) = (Network::default(), Waist::default(), Vec::new());
        for wire in wires.iter().filter(|wire| wire.as_constant().is_none()) {
            readers[wire.node()][0] = true;
            let [_, read] = network.vertices(wire.node());
            network.to_sink[read] = UNBOUNDED;
        }
        let (mut open, mut node) = (network.places.len(), readers.len());
        let mut movable = Vec::new();
        while open > 0 {
            node -= 1;
            let ([is_wanted, mut stays], wire) = (readers[node], Wire::of_node(node));
            if is_wanted {
                open -= 1;
                let ([made, read], image) = (network.vertices(node), image_of(self, wire));
                let Definition { op, operands, .. } = &self.nodes[node].definition;
                if let Some(Image::Copy(own) | Image::Origin(own)) = image {
                    waist.images.insert(wire, own);
                    let is_saved = matches!(image, Some(Image::Origin(_))) && !stays;
                    network.to_sink[made] = if is_saved { UNBOUNDED } else { 0 };
                } else {
                    network.connect(made, read, gates);
                    movable.push((wire, [made, read]));
                    stays |= !is_row_by_row(op);
                    sources.extend(stays.then_some(made));
                    network.to_sink[made] = u32::from(*op == Op::Dot && !stays);
                    for operand in operands.iter().filter(|_| !stays) {
                        open += usize::from(!std::mem::replace(&mut readers[operand.node()][0], true));
                        let [made_before, read_before] = network.vertices(operand.node());
                        network.connect(made, made_before, UNBOUNDED);
                        network.connect(read_before, made, UNBOUNDED);
                    }
                }
            }
            if stays {
                self.nodes[node].definition.operands.iter().for_each(|it| readers[it.node()][1] = true);
            }
        }
        budget::spend((readers.len() - node) / 8);
        let stays = network.side_of(&sources);
        let moved = movable.into_iter().rev().filter(|(_, [made, read])| stays[*made] && !stays[*read]);
        Waist { moved: moved.map(|(wire, _)| wire).collect(), ..waist }
    }

    /// The wire of shape `from` that `wire` was [spread](Circuit::spread) from, if the circuit knows of one.
    pub fn before_spread(&self, wire: Wire, from: Shape) -> Option<Wire> {
        self.repeated(wire).map(|(once, _)| once).filter(|&once| self.shape(once) == Some(from))
    }

    /// If the circuit knows `wire` to have the same bit in all its rows: that bit in every row of `to`.
    pub fn in_other_rows(&mut self, wire: Wire, to: Shape) -> Option<Wire> {
        let (once, _) =
            self.repeated(wire).filter(|&(once, _)| self.shape(once).is_some_and(|it| it.len == 1))?;
        let from = self.shape(once)?;
        let (mut pending, mut seen) = (vec![once.node()], rustc_hash::FxHashSet::default());
        while let Some(node) = pending.pop().filter(|_| from.chunks > 1) {
            budget::spend(1);
            match &self.nodes[node].definition {
                Definition { op: Op::Route(route), .. } if route.sources() == [Shape::single(1)] => {
                    (1..from.chunks).all(|chunk| route.pieces(chunk).eq(route.pieces(0))).then_some(())?
                }
                Definition { op, operands, .. } if is_row_by_row(op) => {
                    pending.extend(operands.iter().map(|it| it.node()).filter(|&it| seen.insert(it)))
                }
                _ => return None,
            }
        }
        let bit = self.rechunk(from, once, Shape::single(1));
        let copies = self.replicate(bit, to.with_len(1));
        Some(self.spread(copies, to.len))
    }
}

/// Whether each row of the result follows from the same row of the operands.
pub(crate) fn is_row_by_row(op: &Op) -> bool {
    matches!(op, Op::Dot | Op::Linear(Linear::Xor | Linear::Not))
}

/// A flow network with two vertices for each node. One is on the side of the sources if the node is made before the move, and
/// the other if all its readers are. So the edge between them is cut just if the wire moves.
#[derive(Default)]
struct Network {
    places: FxHashMap<usize, usize>,
    /// The edges that leave each vertex. An edge and its reverse differ in the lowest bit of their numbers.
    edges_of: Vec<Vec<usize>>,
    /// Where each edge leads, and the capacity that it has left.
    edges: Vec<(usize, u32)>,
    to_sink: Vec<u32>,
}

impl Network {
    fn vertices(&mut self, node: usize) -> [usize; 2] {
        let next = self.to_sink.len();
        let place = *self.places.entry(node).or_insert(next);
        if place == next {
            self.edges_of.extend([Vec::new(), Vec::new()]);
            self.to_sink.extend([0, 0]);
        }
        [place, place + 1]
    }

    fn connect(&mut self, from: usize, to: usize, capacity: u32) {
        for (from, edge) in [(from, (to, capacity)), (to, (from, 0))] {
            self.edges_of[from].push(self.edges.len());
            self.edges.push(edge);
        }
    }

    /// The smallest side that the `sources` have in any minimum cut.
    ///
    /// The flow is small, and most paths to the sink are short. So each search is by breadth, and begins at one source. What a
    /// search reaches without finding the sink can never reach it again, and is passed over from then on.
    fn side_of(mut self, sources: &[usize]) -> Vec<bool> {
        let mut is_inside = vec![false; self.to_sink.len()];
        // The search that last reached each vertex, and the edge by which it did.
        let (mut reached, mut search, mut queue) = (vec![(0, 0); self.to_sink.len()], 0, Vec::new());
        for &source in sources {
            while !is_inside[source] {
                search += 1;
                queue.clear();
                queue.push(source);
                reached[source].0 = search;
                let mut at = 0;
                while let Some(&vertex) = queue.get(at).filter(|&&vertex| self.to_sink[vertex] == 0) {
                    for &edge in &self.edges_of[vertex] {
                        let (next, capacity) = self.edges[edge];
                        if capacity > 0 && !is_inside[next] && reached[next].0 != search {
                            reached[next] = (search, edge);
                            queue.push(next);
                        }
                    }
                    at += 1;
                }
                budget::spend(queue.len());
                let Some(&end) = queue.get(at) else {
                    queue.iter().for_each(|&vertex| is_inside[vertex] = true);
                    break;
                };
                let (mut path, mut vertex) = (Vec::new(), end);
                while vertex != source {
                    vertex = self.edges[*path.push_mut(reached[vertex].1) ^ 1].0;
                }
                let flow = path.iter().map(|&edge| self.edges[edge].1).fold(self.to_sink[end], u32::min);
                self.to_sink[end] -= flow;
                for edge in path {
                    self.edges[edge].1 -= flow;
                    self.edges[edge ^ 1].1 += flow;
                }
            }
        }
        is_inside
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;
    use crate::Mark;

    const LONG: Shape = Shape::new(2, 8);

    /// The gates that make the `moved` wires, and the price of their move. `None` unless `wires` follow from them.
    fn cost(c: &mut Circuit, wires: &[Wire], moved: &[Wire], price: u32) -> Option<u64> {
        let gates = c.cost_since(Mark::default(), moved).gates / LONG.rows() as u64;
        c.are_functions_of(wires, moved).then_some(gates + u64::from(price) * moved.len() as u64)
    }

    proptest! {
        #[test]
        fn no_other_wires_cost_less_to_move(gates: [(u8, u8, u8); 7], price in 1..4_u32) {
            let mut c = Circuit::new();
            let mut made = Vec::from_iter((0..3).map(|plane| c.stored(0, plane, LONG)));
            made.push(c.reverse(made[0]));
            for (a, b, kind) in gates {
                let [a, b] = [a, b].map(|place| made[usize::from(place) % made.len()]);
                let wire = if kind % 3 == 0 { c.xor(a, b) } else { c.and(a, !b) }.upright();
                made.extend((wire != Wire::ZERO && !made.contains(&wire)).then_some(wire));
            }
            let wires = [!made[made.len() - 1], made[made.len() - 2]];
            let waist = c.waist(&wires, price, |_, _| None).moved;
            let subset = |bits: usize| {
                Vec::from_iter((0..made.len()).filter(|at| bits >> at & 1 == 1).map(|at| made[at]))
            };
            let least = (0..1 << made.len()).filter_map(|bits| cost(&mut c, &wires, &subset(bits), price)).min();
            prop_assert_eq!(cost(&mut c, &wires, &waist, price), least);
        }
    }

    #[test]
    fn only_a_bit_that_all_chunks_share_is_the_same_in_other_rows() {
        let (mut c, short) = (Circuit::new(), Shape::single(4));
        let [a, b] = [0, 1].map(|plane| c.stored(0, plane, Shape::single(1)));
        let [a, b] = [a, b].map(|bit| c.replicate(bit, LONG.with_len(1)));
        let of_each_chunk = c.stored(1, 0, LONG.with_len(1));
        let found = [c.and(a, !b), c.and(a, of_each_chunk)].map(|bit| {
            let in_rows = c.spread(bit, LONG.len);
            c.in_other_rows(in_rows, short).and_then(|wire| c.shape(wire))
        });
        assert_eq!(found, [Some(short), None]);
    }
}
