//! Keeps track of where the rows of a sequence are, as passes move some of them and not others.
//!
//! All tasks of a stage run one program, so a task at the edge of a sequence is filled up with
//! stand-in rows: keys of all zeros before the start, and of all ones after the end. A comparator
//! moves a row only past a strictly greater one, so stand-ins never move, and never displace a
//! real row with the same key.

use std::collections::BTreeMap;
use std::ops::Range;

use trefoil_gates::{Circuit, Piece, Route, Shape, Wire};

use super::Lanes;

/// Some consecutive rows.
#[derive(Clone, Copy, Debug)]
pub(crate) enum Stretch {
    /// Stand-ins that sort first.
    Least(usize),
    /// Stand-ins that sort last.
    Greatest(usize),
    /// Rows of one of the pool's tables, counted across its chunks.
    Real { table: usize, row: usize, len: usize },
}

impl Stretch {
    pub fn len(self) -> usize {
        let (Stretch::Least(len) | Stretch::Greatest(len) | Stretch::Real { len, .. }) = self;
        len
    }
}

/// A sequence of real rows, each of which is in some table of a [`Pool`].
#[derive(Clone, Default)]
pub(crate) struct Run {
    /// From the place in the sequence at which a stretch starts, to its table and first row there.
    starts: BTreeMap<usize, (usize, usize)>,
    len: usize,
}

impl Run {
    pub fn new(table: usize, rows: Range<usize>) -> Run {
        Run { starts: [(0, (table, rows.start))].into(), len: rows.len() }
    }

    pub fn len(&self) -> usize {
        self.len
    }

    pub fn followed_by(mut self, next: &Run) -> Run {
        self.starts.extend(next.starts.iter().map(|(&start, &at)| (self.len + start, at)));
        self.len += next.len;
        self
    }

    /// The rows at `places`, with stand-ins where that is past either end.
    pub fn read(&self, places: Range<isize>) -> Vec<Stretch> {
        let real = self.real_part(places.clone());
        let before = (places.start..places.end.min(0)).len();
        let mut stretches = vec![Stretch::Least(before)];
        let mut ends = self.starts.range(real.start + 1..).map(|(&start, _)| start);
        let mut at = real.start;
        while at < real.end {
            let (table, row) = self.locate(at);
            let end = ends.next().unwrap_or(real.end).min(real.end);
            stretches.push(Stretch::Real { table, row, len: end - at });
            at = end;
        }
        stretches.push(Stretch::Greatest(places.len() - before - real.len()));
        stretches
    }

    /// Records that the rows at `places` are now those of `table` from `row` on. Places past either
    /// end are ignored.
    pub fn moved(&mut self, places: Range<isize>, table: usize, row: usize) {
        let real = self.real_part(places.clone());
        if real.is_empty() {
            return;
        }
        if real.end < self.len {
            self.starts.insert(real.end, self.locate(real.end));
        }
        self.starts.extract_if(real.clone(), |_, _| true).for_each(drop);
        self.starts.insert(real.start, (table, row + real.start.strict_sub_signed(places.start)));
    }

    fn real_part(&self, places: Range<isize>) -> Range<usize> {
        let clamp = |place: isize| place.clamp(0, self.len as isize) as usize;
        clamp(places.start)..clamp(places.end)
    }

    fn locate(&self, place: usize) -> (usize, usize) {
        let (start, &(table, row)) = self.starts.range(..=place).next_back().expect("a stretch starts at 0");
        (table, row + place - start)
    }
}

/// The inputs of a network and the results of its passes, all equally wide.
pub(crate) struct Pool {
    pub tables: Vec<Lanes>,
}

impl Pool {
    /// Adds a table, and returns its number.
    pub fn add(&mut self, table: Lanes) -> usize {
        self.tables.push(table);
        self.tables.len() - 1
    }

    pub fn width(&self) -> usize {
        self.tables[0].wires.len()
    }

    /// The stretches end to end, cut to `shape`. Zeros fill what is left.
    pub fn load(&self, c: &mut Circuit, stretches: &[Stretch], shape: Shape) -> Lanes {
        // `None` is a table of greatest stand-ins. Only what is read becomes a source of the route,
        // since a stage waits for all its sources.
        let mut sources: Vec<Option<usize>> = Vec::new();
        let mut source = |table| {
            sources.iter().position(|&known| known == table).unwrap_or_else(|| {
                sources.push(table);
                sources.len() - 1
            })
        };
        let (mut pieces, mut max_greatest) = (Vec::new(), 0);
        for &stretch in stretches.iter().filter(|stretch| stretch.len() > 0) {
            match stretch {
                Stretch::Least(len) => pieces.push(Piece::Zeros(len)),
                Stretch::Greatest(len) => {
                    max_greatest = len.max(max_greatest);
                    pieces.push(Piece::Range { source: source(None), chunk: 0, start: 0, len });
                }
                Stretch::Real { table, row, len } => {
                    pieces.extend(Route::rows_of(
                        source(Some(table)),
                        self.tables[table].shape,
                        row..row + len,
                    ));
                }
            }
        }

        let key_bits = self.tables[0].key_bits;
        let stand_ins = Lanes {
            shape: Shape::single(max_greatest),
            wires: (0..self.width()).map(|lane| Wire::constant(lane < key_bits)).collect(),
            key_bits,
        };
        let sources: Vec<&Lanes> =
            sources.iter().map(|source| source.map_or(&stand_ins, |t| &self.tables[t])).collect();
        Lanes { shape, wires: route_together(c, &sources, pieces, shape, self.width()), key_bits }
    }
}

/// Routes every lane. Some may be ready stages before others, and gates would start on those at once
/// and split a pass in two. So each also names the last wire to be ready as a source, and reads none of it.
fn route_together(
    c: &mut Circuit,
    sources: &[&Lanes],
    pieces: Vec<Piece>,
    to: Shape,
    lanes: usize,
) -> Vec<Wire> {
    let wires = sources.iter().flat_map(|source| source.wires.iter().map(|&wire| (wire, source.shape)));
    let computed = wires.filter(|&(wire, _)| !c.is_public(wire) && !c.is_stored(wire));
    let last = computed.max_by_key(|&(wire, _)| c.depth(wire));
    let shapes = sources.iter().map(|source| source.shape).chain(last.map(|last| last.1));
    let route = Route::packed(shapes.collect(), pieces, to);
    let routed = |lane: usize| {
        let own = sources.iter().map(|source| source.wires[lane]);
        c.route(&route, &own.chain(last.map(|last| last.0)).collect::<Vec<_>>())
    };
    (0..lanes).map(routed).collect()
}
