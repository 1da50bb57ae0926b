//! Routes that need not be taken one after the other.
//!
//! The bits of a route are fetched by every stage that reads them. So a second route, or a thin slice, reads the first
//! route's sources instead. Routes only copy bits, so this holds for each term of a XOR too. These are identities, like the
//! folding of constants, and no caller has to know of them.

use rustc_hash::FxHashMap;
use smallvec::{SmallVec, smallvec};

use crate::circuit::{Definition, Op};
use crate::{Circuit, Linear, Route, Run, Shape, Wire};

/// A slice is thin if it has at most such a part of its chunk.
const THIN_PART: usize = 64;
/// A sort lays its buckets out in up to so many layers.
const MAX_TERMS: usize = 4;

/// What reads some wires.
#[derive(Clone, PartialEq, Eq, Hash)]
enum Reader {
    Route(Route),
    Slice { of: Shape, start: usize, len: usize },
}

/// For a reader and the route of each of its wires that has one: their one route, and which of all sources it reads.
#[derive(Default)]
struct Joined(FxHashMap<Chain, (Route, Vec<usize>)>);

type Chain = (Reader, Vec<Option<Route>>);

impl Circuit {
    /// The result of a route, if some of its `sources` have been routed and it can read theirs.
    pub(crate) fn rerouted(&mut self, route: &Route, sources: &[Wire]) -> Option<Wire> {
        let reader = route.is_plain().then(|| Reader::Route(route.clone()))?;
        match *sources {
            [only] => self.read_by_terms(&reader, only),
            _ => {
                sources.iter().any(|&wire| self.route_of(wire).is_some()).then(|| self.read(&reader, sources))
            }
        }
    }

    /// The same for a slice.
    pub(crate) fn rerouted_slice(&mut self, wire: Wire, start: usize, len: usize) -> Option<Wire> {
        let of = self.shape(wire).filter(|shape| len > 0 && len * THIN_PART <= shape.len)?;
        let slice = self.read_by_terms(&Reader::Slice { of, start, len }, wire.upright())?;
        Some(slice.inverted_if(wire.is_inverted()))
    }

    /// Whether the wire is made of the results of routes alone, so that each stage that reads it fetches it again.
    pub fn is_fetched(&self, wire: Wire) -> bool {
        self.routed_terms(wire.upright()).is_some()
    }

    fn read_by_terms(&mut self, reader: &Reader, wire: Wire) -> Option<Wire> {
        let terms = self.routed_terms(wire)?;
        let read = Vec::from_iter(terms.into_iter().map(|term| self.read(reader, &[term])));
        Some(self.xor_all(&read))
    }

    /// The results of routes that a wire is the XOR of, if it has no other term.
    fn routed_terms(&self, wire: Wire) -> Option<SmallVec<[Wire; MAX_TERMS]>> {
        let mut terms: SmallVec<[Wire; MAX_TERMS]> = smallvec![wire];
        while let Some(at) = terms.iter().position(|&term| self.route_of(term).is_none()) {
            let sum = terms.swap_remove(at);
            let can_split = !sum.is_inverted() && terms.len() + 2 <= MAX_TERMS;
            terms.extend_from_slice(self.operands_if(sum, Linear::Xor).filter(|_| can_split)?);
        }
        Some(terms)
    }

    /// The route that makes a wire, and its sources, if a reader may go round it.
    ///
    /// It may not go round a [cut](Circuit::cut), nor to the store, which is read in whole chunks. An exchange would become
    /// a list of as many runs as the square of the chunks.
    fn route_of(&self, wire: Wire) -> Option<(&Route, &[Wire])> {
        let Definition { op: Op::Route(route), operands, .. } = &self.nodes[wire.node()].definition else {
            return None;
        };
        let may_skip = route.is_plain()
            && !route.is_identity()
            && !operands.iter().any(|&source| self.is_stored(source));
        (may_skip && !wire.is_inverted()).then_some((route, operands))
    }

    fn read(&mut self, reader: &Reader, wires: &[Wire]) -> Wire {
        let (mut routes, mut sources) = (Vec::new(), Vec::new());
        for wire in wires {
            let known = self.route_of(*wire);
            routes.push(known.map(|(route, _)| route.clone()));
            sources.extend_from_slice(known.map_or(std::slice::from_ref(wire), |(_, sources)| sources));
        }
        let joined = self.notes::<Joined>().0.entry((reader.clone(), routes));
        let (route, read) =
            joined.or_insert_with_key(|(reader, routes)| reader.route().after(routes)).clone();
        self.route(&route, &Vec::from_iter(read.into_iter().map(|source| sources[source])))
    }
}

impl Reader {
    fn route(&self) -> Route {
        match *self {
            Reader::Route(ref route) => route.clone(),
            Reader::Slice { of, start, len } => {
                let runs =
                    (0..of.chunks).map(|chunk| Run::Rows { source: 0, start: chunk * of.len + start, len });
                Route::of_runs(vec![of], runs, of.with_len(len))
            }
        }
    }
}

impl Route {
    /// One route that does what this does to the results of the `earlier` routes, which some of its sources have. Also
    /// gives its sources, as places among all of theirs.
    fn after(&self, earlier: &[Option<Route>]) -> (Route, Vec<usize>) {
        let of_source = |(route, &shape): (&Option<Route>, &Shape)| {
            route.clone().unwrap_or_else(|| Route::append(&[shape], shape))
        };
        let earlier = Vec::from_iter(earlier.iter().zip(self.sources()).map(of_source));
        let shapes = Vec::from_iter(earlier.iter().flat_map(Route::sources));
        let (mut runs, mut read) = (Vec::new(), Vec::new());
        for run in self.runs_within(0..self.shape().rows()) {
            let Run::Rows { source, start, len } = run else {
                runs.push(run);
                continue;
            };
            let first: usize = earlier[..source].iter().map(|route| route.sources().len()).sum();
            runs.extend(earlier[source].runs_within(start..start + len).map(|run| {
                let Run::Rows { source, start, len } = run else { return run };
                let known = read.iter().position(|&other| other == first + source);
                read.extend(known.is_none().then_some(first + source));
                Run::Rows { source: known.unwrap_or(read.len() - 1), start, len }
            }));
        }
        (Route::of_runs(read.iter().map(|&source| *shapes[source]).collect(), runs, self.shape()), read)
    }
}

#[cfg(test)]
mod tests {
    use rand::rngs::StdRng;
    use rand::{RngExt, SeedableRng};

    use super::*;
    use crate::Piece;
    use crate::plain::Bench;

    /// A wire, and the bits that it should have.
    type Known = (Shape, Wire, Vec<bool>);

    fn by_definition(route: &Route, sources: &[&Known]) -> Vec<bool> {
        let bits = |piece| match piece {
            Piece::Zeros(len) => vec![false; len],
            Piece::Range { source, chunk, start, len } => {
                let (shape, _, bits) = sources[source];
                bits[chunk * shape.len + start..][..len].to_vec()
            }
        };
        (0..route.shape().chunks).flat_map(|chunk| route.pieces(chunk)).flat_map(bits).collect()
    }

    #[test]
    fn any_routes_slices_and_sums_of_each_other_give_the_bits_that_they_would_in_turn() {
        let (mut random, shapes) = (StdRng::seed_from_u64(84), [(1, 130), (2, 64), (3, 70), (3, 1), (2, 2)]);
        for _ in 0..3000 {
            let (mut bench, mut known) = (Bench::default(), Vec::<Known>::new());
            for (chunks, len) in shapes {
                let shape = Shape::new(chunks, len);
                let bits = Vec::from_iter((0..shape.rows()).map(|_| random.random()));
                let [stored, ones] = [bench.bit(shape, |row| bits[row]), bench.bit(shape, |_| true)];
                known.push((
                    shape,
                    if random.random() { bench.circuit.and(stored, ones) } else { stored },
                    bits,
                ));
            }
            let (c, mut below) = (&mut bench.circuit, |end: usize| random.random_range(0..end));
            for _ in 0..12 {
                let [a, b] = [3, known.len()].map(|among| &known[known.len() - 1 - below(among)]);
                let (shape, wire, ref bits) = *a;
                known.push(match below(8) {
                    0 => (shape, !wire, bits.iter().map(|bit| !bit).collect()),
                    1 => (shape, c.cut(wire), bits.clone()),
                    2 => {
                        let start = below(shape.len);
                        (
                            shape.with_len(1),
                            c.slice(wire, start, 1),
                            bits[start..].iter().step_by(shape.len).copied().collect(),
                        )
                    }
                    3 | 4 if b.0 == shape => {
                        (shape, c.xor(wire, b.1), bits.iter().zip(&b.2).map(|(a, b)| a ^ b).collect())
                    }
                    _ => {
                        let (sources, to) = (&[a, b][..1 + below(2)], known[below(known.len())].0);
                        let runs = Vec::from_iter((0..1 + below(4)).map(|_| {
                            let source = below(sources.len());
                            let rows = sources[source].0.rows();
                            let (start, len) = (below(2) * below(rows + 2), 1 + below(2 * rows));
                            if below(4) == 0 { Run::Zeros(len) } else { Run::Rows { source, start, len } }
                        }));
                        let route = Route::of_runs(sources.iter().map(|it| it.0).collect(), runs, to);
                        let wire = c.route(&route, &Vec::from_iter(sources.iter().map(|it| it.1)));
                        (to, wire, by_definition(&route, sources))
                    }
                });
            }
            let found = bench.run(&Vec::from_iter(known.iter().map(|&(shape, wire, _)| (shape, vec![wire]))));
            for (found, (.., bits)) in found.iter().zip(&known) {
                assert!(found.iter().map(|&bit| bit == 1).eq(bits.iter().copied()));
            }
        }
    }

    #[test]
    fn rows_that_change_their_chunks_twice_and_are_shifted_are_fetched_once() {
        let (mut c, shapes) = (Circuit::new(), [8, 2, 4].map(|chunks| Shape::new(chunks, 4096 / chunks)));
        let [a, b] = [0, 1].map(|plane| c.stored(0, plane, shapes[0]));
        let product = c.and(a, b);
        let moved = shapes.windows(2).fold(product, |wire, step| c.rechunk(step[0], wire, step[1]));
        let shifted = c.shift_rows(shapes[2], moved, 1);
        let both = c.and(moved, shifted);
        let graph = c.finish(&[(shapes[2], vec![both])]);
        let read: u64 = (0..4).map(graph.reads(1, |_| 1)).flat_map(|bits| bits.into_values()).sum();
        assert_eq!((graph.stages.len(), read), (2, 4096 + 3));
    }
}
