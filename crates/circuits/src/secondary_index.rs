//! A second order for the rows of each chunk, by up to three bits of a stored key.
//!
//! A chunk is cut into nine blocks, and each block is sorted by the key into *parts*: one butterfly for
//! each bit. Dummy rows fill every part up to whole *runs*, 64 to a block, so that all rows of a run
//! have the same key. A merge works out the butterflies' switches and stores them, with copies of some
//! columns in the new order. A query then moves a bit there for half a gate a layer, and counts it run by
//! run, where it would otherwise count it once for each value of the key.
//!
//! The switches are secret like any other stored bit, and only the AND gate touches them.

use std::collections::BTreeMap;

use trefoil_gates::{Circuit, Shape, Wire};

use crate::add::add_rippled;
use crate::butterfly::exchange;
use crate::compact::thermometer;
use crate::histogram::ones_in_runs;
use crate::word;

/// The blocks in a chunk. They hold an eighth more rows than it does.
const BLOCKS: usize = 9;
const RUNS_IN_BLOCK: usize = 64;
/// Each part but one has a run of dummies to draw on. That one then fills whole runs by itself.
const DUMMY_RUNS: usize = 7;

/// The order, as wires. Chunks are a power of two long, and at least 512.
#[derive(Clone, Debug)]
pub struct SecondaryIndex {
    /// The shape of the rows in their first order.
    from: Shape,
    key: Vec<Wire>,
    /// For each bit of the key, a layer for each bit of a place in a block.
    switches: Vec<Wire>,
    /// The key of each run.
    run_key: Vec<Wire>,
    copies: Vec<Copied>,
}

/// A stored wire that is also stored in the new order.
#[derive(Clone, Debug)]
pub(crate) struct Copied {
    pub original: Wire,
    pub moved: Wire,
    /// How many of its bits are set in each run.
    pub ones: Vec<Wire>,
}

/// The rows of an index, in runs that each have one key.
#[derive(Clone, Copy)]
pub struct IndexRuns<'a> {
    pub(crate) shape: Shape,
    pub(crate) run: usize,
    pub(crate) copies: &'a [Copied],
    /// For each run its key, or any function of that.
    pub key: &'a [Wire],
}

impl<'a> IndexRuns<'a> {
    /// The same runs, told apart by another `key`.
    pub fn by(self, key: &'a [Wire]) -> IndexRuns<'a> {
        IndexRuns { key, ..self }
    }

    /// For a stored copy, how many of its bits are set in each run.
    pub(crate) fn ones_of(self, moved: Wire) -> Option<&'a [Wire]> {
        self.copies.iter().find(|copy| copy.moved == moved).map(|copy| &copy.ones[..])
    }
}

impl SecondaryIndex {
    /// Works out the order by `key`, and copies of the wires `copied`.
    pub fn new(c: &mut Circuit, from: Shape, key: &[Wire], copied: &[Wire]) -> SecondaryIndex {
        let mut partition = SecondaryIndex::blank(from, key);
        let mut key = partition.key_with_dummies(c);
        for place in 0..key.len() {
            let switches = partition.switches_for(c, key[place]);
            key = key.iter().map(|&bit| partition.through(c, &switches, bit)).collect();
            partition.switches.extend(switches);
        }
        let first_of_run = |bit| (0..partition.run().ilog2()).fold(bit, |bit, _| c.unzip(bit, 1).0);
        partition.run_key = key.into_iter().map(first_of_run).collect();
        for &original in copied {
            let moved = partition.moved_by_switches(c, original);
            let ones = ones_in_runs(c, partition.shape(), partition.run(), moved);
            partition.copies.push(Copied { original, moved, ones });
        }
        partition
    }

    /// All that [`SecondaryIndex::new`] made, end to end in so many `planes` of the first shape.
    pub fn store(&self, c: &mut Circuit, planes: usize) -> Vec<Wire> {
        let (half, runs) = (self.shape().len / 2, self.shape().len / self.run());
        let mut pieces: Vec<(Wire, usize)> = self.switches.iter().map(|&wire| (wire, half)).collect();
        pieces.extend(self.copies.iter().map(|copy| (copy.moved, 2 * half)));
        let of_runs = self.copies.iter().flat_map(|copy| &copy.ones).chain(&self.run_key);
        pieces.extend(of_runs.map(|&wire| (wire, runs)));
        let used: usize = pieces.iter().map(|piece| piece.1).sum();
        let spare = (planes * self.from.len).checked_sub(used).expect("a partition fits in its planes");
        pieces.push((Wire::ZERO, spare));
        let mut cursor = PlaneCursor::new(self.from.chunks, pieces);
        (0..planes).map(|_| cursor.take(c, self.from.len)).collect()
    }

    /// The inverse of [`SecondaryIndex::store`].
    pub fn load(
        c: &mut Circuit,
        from: Shape,
        key: &[Wire],
        copied: &[Wire],
        planes: &[Wire],
    ) -> SecondaryIndex {
        let mut partition = SecondaryIndex::blank(from, key);
        let (len, run) = (partition.shape().len, partition.run());
        let mut cursor =
            PlaneCursor::new(from.chunks, planes.iter().map(|&plane| (plane, from.len)).collect());
        let mut take = |count: usize, len: usize| (0..count).map(|_| cursor.take(c, len)).collect::<Vec<_>>();
        partition.switches = take(key.len() * partition.layers(), len / 2);
        for (&original, moved) in copied.iter().zip(take(copied.len(), len)) {
            partition.copies.push(Copied {
                original,
                moved,
                ones: take(run.ilog2() as usize + 1, len / run),
            });
        }
        partition.run_key = take(key.len(), len / run);
        partition
    }

    fn blank(from: Shape, key: &[Wire]) -> SecondaryIndex {
        assert!(
            from.len.is_power_of_two() && from.len >= 8 * RUNS_IN_BLOCK && 1 << key.len() <= DUMMY_RUNS + 1
        );
        SecondaryIndex {
            from,
            key: key.to_vec(),
            switches: Vec::new(),
            run_key: Vec::new(),
            copies: Vec::new(),
        }
    }

    /// The bits that the rows are ordered by, in their first order.
    pub fn key(&self) -> &[Wire] {
        &self.key
    }

    /// The shape of the rows in the new order.
    pub fn shape(&self) -> Shape {
        self.from.with_len(BLOCKS * self.block())
    }

    /// The rows in a run.
    fn run(&self) -> usize {
        self.block() / RUNS_IN_BLOCK
    }

    /// Its runs.
    pub fn runs(&self) -> IndexRuns<'_> {
        IndexRuns { shape: self.shape(), run: self.run(), copies: &self.copies, key: &self.run_key }
    }

    /// Whether a wire is in the new order without being moved.
    pub fn has_copy(&self, wire: Wire) -> bool {
        self.copies.iter().any(|copy| copy.original == wire.upright())
    }

    /// `valid` in the new order, where it is clear in the dummy rows.
    pub fn moved_by_switches(&self, c: &mut Circuit, valid: Wire) -> Wire {
        let spaced = self.spaced(c, valid, Wire::ZERO);
        self.through(c, &self.switches, spaced)
    }

    /// `wires` in the new order, with anything in the dummy rows. A product with a copied factor is taken
    /// again there, so that a flag that masks a whole column is moved once.
    pub fn moved(&self, c: &mut Circuit, wires: &[Wire]) -> Vec<Wire> {
        let mut known: BTreeMap<Wire, Wire> =
            self.copies.iter().map(|copy| (copy.original, copy.moved)).collect();
        known.extend(
            self.key.iter().zip(&self.run_key).map(|(&bit, &of_run)| (bit, c.spread(of_run, self.run()))),
        );
        known.insert(Wire::ZERO, Wire::ZERO);
        wires.iter().map(|&wire| self.moved_once(c, &known, wire)).collect()
    }

    fn moved_once(&self, c: &mut Circuit, known: &BTreeMap<Wire, Wire>, wire: Wire) -> Wire {
        let upright = wire.upright();
        let moved = match (known.get(&upright), c.factors(upright)) {
            (Some(&copy), _) => copy,
            (None, Some(factors)) if factors.iter().any(|factor| known.contains_key(&factor.upright())) => {
                let [a, b] = factors.map(|factor| self.moved_once(c, known, factor));
                c.and(a, b)
            }
            _ => self.moved_by_switches(c, upright),
        };
        moved.inverted_if(wire.is_inverted())
    }

    fn block(&self) -> usize {
        self.from.len / 8
    }

    fn layers(&self) -> usize {
        self.block().ilog2() as usize
    }

    /// The rows dealt out to the blocks. Each block ends in its share of `dummies`.
    pub(crate) fn spaced(&self, c: &mut Circuit, wire: Wire, dummies: Wire) -> Wire {
        let spare = DUMMY_RUNS * self.run();
        let real = self.block() - spare;
        let block = |number: usize| {
            let len = real.min(self.from.len - number * real);
            let rows = (c.slice(wire, number * real, len), len);
            [rows, (Wire::ZERO, real - len), (c.slice(dummies, number * spare, spare), spare)]
        };
        let pieces: Vec<_> = (0..BLOCKS).flat_map(block).collect();
        c.concat(self.from.chunks, &pieces)
    }

    /// The spaced key, with as many dummies in each part as make it whole runs. The rest are in part 0.
    fn key_with_dummies(&self, c: &mut Circuit) -> Vec<Wire> {
        let (run, blocks) = (self.run(), self.from.with_len(BLOCKS));
        let is_in_part = word::one_hot(c, Wire::ONE, &self.key, 1 << self.key.len());
        let joining = |flag: &Wire| {
            let spaced = self.spaced(c, *flag, Wire::ZERO);
            let (_, rows) = self.halves_and_total(c, spaced);
            thermometer(c, blocks, &rows[..run.ilog2() as usize], Wire::ONE)
        };
        let joining: Vec<Wire> = is_in_part[1..].iter().map(joining).collect();
        let bit = |(place, &bit): (usize, &Wire)| {
            let piece = |at: usize| {
                let (block, part) = (at / DUMMY_RUNS, at % DUMMY_RUNS + 1);
                let flags = joining.get(part - 1).filter(|_| part >> place & 1 == 1);
                (flags.map_or(Wire::ZERO, |&flags| c.slice(flags, block * run, run)), run)
            };
            let pieces: Vec<_> = (0..BLOCKS * DUMMY_RUNS).map(piece).collect();
            let dummies = c.concat(self.from.chunks, &pieces);
            self.spaced(c, bit, dummies)
        };
        self.key.iter().enumerate().map(bit).collect()
    }

    /// Counts the marked rows up a tree: for each layer those in the lower half of each node, and at last
    /// those in each block.
    fn halves_and_total(&self, c: &mut Circuit, marked: Wire) -> (Vec<Vec<Wire>>, Vec<Wire>) {
        let (mut lower_halves, mut total) = (Vec::new(), vec![marked]);
        for layer in 0..self.layers() {
            let (lower, upper): (Vec<_>, Vec<_>) = total.iter().map(|&bit| c.unzip(bit, 1)).unzip();
            total = add_rippled(c, &lower, &upper, Wire::ZERO, layer + 2);
            lower_halves.push(lower);
        }
        (lower_halves, total)
    }

    /// The switches of [`compact`](crate::compact), in each block. They also leave the other rows in
    /// reverse order, so rows that an earlier bit brought together stay together.
    fn switches_for(&self, c: &mut Circuit, marked: Wire) -> Vec<Wire> {
        let (mut switches, mut before) = (Vec::new(), Vec::new());
        for (layer, lower) in self.halves_and_total(c, marked).0.iter().enumerate().rev() {
            let nodes = self.from.with_len(self.shape().len >> (layer + 1));
            let middle = add_rippled(c, &before, lower, Wire::ZERO, layer + 1);
            let (reached, top) =
                (thermometer(c, nodes, &middle[..layer], Wire::ONE), c.spread(middle[layer], 1 << layer));
            switches.insert(0, c.xor(reached, top));
            before =
                word::pairs(&before, &middle)[..layer].iter().map(|&(a, b)| c.zip(nodes, a, b, 1)).collect();
        }
        switches
    }

    fn through(&self, c: &mut Circuit, switches: &[Wire], wire: Wire) -> Wire {
        let half = self.from.with_len(self.shape().len / 2);
        switches.iter().zip((0..self.layers()).cycle()).fold(wire, |wire, (&swap, layer)| {
            let (low, high) = c.unzip(wire, 1 << layer);
            let (low, high) = exchange(c, swap, low, high);
            c.zip(half, low, high, 1 << layer)
        })
    }
}

/// Wires end to end, to be cut up in other lengths.
pub(crate) struct PlaneCursor {
    chunks: usize,
    /// The last comes first.
    pieces: Vec<(Wire, usize)>,
    /// How much of the next piece is gone.
    taken: usize,
}

impl PlaneCursor {
    pub fn new(chunks: usize, mut pieces: Vec<(Wire, usize)>) -> PlaneCursor {
        pieces.reverse();
        PlaneCursor { chunks, pieces, taken: 0 }
    }

    pub fn take(&mut self, c: &mut Circuit, mut len: usize) -> Wire {
        let mut parts = Vec::new();
        while len > 0 {
            let &(wire, whole) = self.pieces.last().expect("a partition fits in its planes");
            let part = len.min(whole - self.taken);
            parts.push((c.slice(wire, self.taken, part), part));
            (len, self.taken) = (len - part, self.taken + part);
            if self.taken == whole {
                self.pieces.pop();
                self.taken = 0;
            }
        }
        c.concat(self.chunks, &parts)
    }
}
