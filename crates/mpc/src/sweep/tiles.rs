//! One sweep: steps that are taken together, on one tile of their planes after another.
//!
//! The planes may differ in length. Each is cut into the same number of *grains*, such that a grain of a result
//! depends on the same grain of the operands. A tile is a few grains.

use std::ops::{Range, RangeInclusive};

use rustc_hash::FxHashMap;
use smallvec::SmallVec;
use trefoil_bits::{Assembly, Line, Plane, lines};
use trefoil_gates::Linear;

use super::agenda::{Op, Step};
use crate::Shared;
use crate::gate::{Masker, is_packed};

/// A step with longer grains would make the tiles of all its sweep too long for the cache.
const MAX_GRAIN_LINES: usize = 2048;
/// All tiles that are alive at once should fit in so many lines, which is half a second-level cache or less.
const SCRATCH_LINES: usize = 8192;
/// The lines in a tile of the longest plane. Shorter tiles are all overhead.
const TILE_LINES: RangeInclusive<usize> = 32..=256;
/// The first lines of a tile are asked for so many reads ahead. The processor fetches the rest by itself.
const AHEAD_READS: usize = 2;
const AHEAD_LINES: usize = 4;

/// The most grains of a step that works line by line on `len` bits, if it is to be swept.
pub(super) fn grains(len: usize) -> Option<usize> {
    (!is_packed(len) && len.is_multiple_of(Line::BITS)).then_some(len / Line::BITS)
}

/// The same for a free step whose result has `len` bits.
pub(super) fn linear_grains(op: Linear, operand_lens: &[usize], len: usize) -> Option<usize> {
    let lines = grains(len)?;
    let grain_lines = match op {
        Linear::Xor | Linear::Not | Linear::Mask | Linear::PrefixXor => 1,
        Linear::Spread { times } if times.is_multiple_of(Line::BITS) => 1,
        Linear::Concat if operand_lens.iter().all(|len| len.is_multiple_of(Line::BITS)) => 1,
        Linear::Unzip { block, .. } if lines::is_fast_block(block) => block.div_ceil(Line::BITS),
        Linear::Parity { block: 2 } => 1,
        Linear::Zip { block } if lines::is_fast_block(block) => 2 * block.div_ceil(Line::BITS),
        _ => return None,
    };
    (grain_lines <= MAX_GRAIN_LINES && lines.is_multiple_of(grain_lines)).then_some(lines / grain_lines)
}

/// A spread or a parity over short blocks is swept as a chain of steps that each double or halve the length. This is all of
/// `op` but the last such step, if it is one of those and has a result of `len` bits.
pub(super) fn halfway(op: Linear, len: usize) -> Option<Linear> {
    let is_short = |block: usize| block < 64 && block.is_multiple_of(2);
    match op {
        _ if grains(len).is_none() => None,
        Linear::Spread { times } if is_short(times) => Some(Linear::Spread { times: times / 2 }),
        Linear::Parity { block } if is_short(block) && block > 2 => Some(Linear::Parity { block: block / 2 }),
        _ => None,
    }
}

/// Runs the steps numbered in `group`. Returns the lines of each result that are to be kept.
pub(super) fn sweep(
    steps: &[Step],
    group: &[usize],
    masker: &mut Masker,
    scratch: &mut Vec<Line>,
) -> Vec<Option<Shared>> {
    let grains = group.iter().filter_map(|&step| steps[step].grains).fold(0, gcd);
    let Layout { mut moves, reads, room } = Layout::new(steps, group, grains);
    let widest = moves.iter().map(|step| step.to.width).max().unwrap_or(1);
    let tile_grains =
        (SCRATCH_LINES / room).clamp(TILE_LINES.start() / widest, TILE_LINES.end() / widest).clamp(1, grains);
    if scratch.len() < room * tile_grains {
        *scratch = vec![Line::ZERO; room * tile_grains];
    }

    let tile = |number: usize| (number * tile_grains).min(grains)..((number + 1) * tile_grains).min(grains);
    // The reads of all tiles, in order. They are asked for a little before they are due.
    let tiles = 0..grains.div_ceil(tile_grains);
    let mut coming = tiles.clone().flat_map(|number| reads.iter().map(move |read| read.lines(&tile(number))));
    let mut ask = |count: usize| {
        coming
            .by_ref()
            .take(count)
            .flatten()
            .for_each(|tile| lines::prefetch(&tile[..tile.len().min(AHEAD_LINES)]))
    };
    ask(AHEAD_READS);
    for grains in tiles.map(tile) {
        for step in &mut moves {
            ask(step.first_reads);
            step.run(steps, &grains, masker, scratch);
        }
    }
    moves.into_iter().map(Move::finish).collect()
}

fn gcd(a: usize, b: usize) -> usize {
    if b == 0 { a } else { gcd(b, a % b) }
}

/// Where a result's tiles lie in the scratch memory, for tiles of one grain. Longer ones scale it.
#[derive(Clone, Copy)]
struct Slot {
    start: usize,
    /// The lines in a grain of one share. The other share follows it.
    width: usize,
}

impl Slot {
    fn lines(self, grains: usize) -> Range<usize> {
        self.start * grains..(self.start + 2 * self.width) * grains
    }
}

/// An operand that was made before the sweep.
#[derive(Clone, Copy)]
struct Read<'a> {
    shares: [&'a [Line]; 2],
    width: usize,
}

impl<'a> Read<'a> {
    fn lines(&self, grains: &Range<usize>) -> [&'a [Line]; 2] {
        self.shares.map(|lines| &lines[grains.start * self.width..grains.end * self.width])
    }
}

#[derive(Clone, Copy)]
enum Source<'a> {
    Scratch(Slot),
    Memory(Read<'a>),
}

struct Layout<'a> {
    moves: Vec<Move<'a>>,
    /// In the order of their first use.
    reads: Vec<Read<'a>>,
    /// The end of the last slot.
    room: usize,
}

impl<'a> Layout<'a> {
    /// Gives each result the slot that was freed last, which is the likeliest to be in the cache.
    fn new(steps: &'a [Step], group: &[usize], grains: usize) -> Layout<'a> {
        let touched = |step: usize| steps[step].tiled_operands().iter().copied().chain([step]);
        let last_use: FxHashMap<usize, usize> =
            group.iter().flat_map(|&step| touched(step).map(move |plane| (plane, step))).collect();
        let (mut sources, mut free) = (FxHashMap::default(), Vec::<Slot>::new());
        let mut layout = Layout { moves: Vec::with_capacity(group.len()), reads: Vec::new(), room: 0 };
        for &step in group {
            let known_reads = layout.reads.len();
            let source = |&operand: &usize| {
                *sources.entry(operand).or_insert_with(|| layout.read(&steps[operand], grains))
            };
            let from = steps[step].tiled_operands().iter().map(source).collect();
            let to = layout.slot(steps[step].lines() / grains, &mut free);
            layout.moves.push(Move::new(&steps[step], from, to, layout.reads.len() - known_reads));
            sources.insert(step, Source::Scratch(to));
            for plane in touched(step).filter(|plane| last_use[plane] == step) {
                if let Some(Source::Scratch(slot)) = sources.remove(&plane) {
                    free.push(slot);
                }
            }
        }
        layout
    }

    fn read(&mut self, operand: &'a Step, grains: usize) -> Source<'a> {
        let read =
            Read { shares: operand.whole().shares().map(Plane::lines), width: operand.lines() / grains };
        self.reads.push(read);
        Source::Memory(read)
    }

    fn slot(&mut self, width: usize, free: &mut Vec<Slot>) -> Slot {
        if let Some(at) = free.iter().rposition(|slot| slot.width == width) {
            return free.remove(at);
        }
        self.room += 2 * width;
        Slot { start: self.room - 2 * width, width }
    }
}

/// A step, as the sweep takes it.
struct Move<'a> {
    step: &'a Step,
    from: SmallVec<[Source<'a>; 2]>,
    to: Slot,
    /// How many of its operands no earlier move has fetched from memory.
    first_reads: usize,
    /// For a prefix XOR, each share's parity so far.
    parities: [bool; 2],
    /// For a concatenation, each share's next operand, and the lines of it that have been read.
    cursors: [(usize, usize); 2],
    /// The kept lines: of both shares, of a gate's one, or of none.
    kept: Vec<Assembly>,
}

impl<'a> Move<'a> {
    fn new(step: &'a Step, from: SmallVec<[Source<'a>; 2]>, to: Slot, first_reads: usize) -> Move<'a> {
        let shares = match step.op {
            _ if step.kept.is_empty() => 0,
            Op::Gate { .. } => 1,
            _ => 2,
        };
        let kept = (0..shares).map(|_| Assembly::new(step.kept.len() * size_of::<Line>())).collect();
        Move { step, from, to, first_reads, parities: [false; 2], cursors: [(0, 0); 2], kept }
    }

    fn run(&mut self, steps: &[Step], grains: &Range<usize>, masker: &mut Masker, scratch: &mut [Line]) {
        let own = self.to.lines(grains.len());
        let (below, rest) = scratch.split_at_mut(own.start);
        let (out, above) = rest.split_at_mut(own.len());
        let operand = |source: &Source<'a>| match source {
            Source::Memory(read) => read.lines(grains),
            Source::Scratch(slot) => {
                let Range { start, end } = slot.lines(grains.len());
                let both = if start < own.start {
                    &below[start..end]
                } else {
                    &above[start - own.end..end - own.end]
                };
                both.split_at(both.len() / 2).into()
            }
        };
        let (first, len) = (grains.start * self.to.width, own.len() / 2);
        match &self.step.op {
            Op::Gate { number, flips } => {
                let products = self.from.as_chunks().0.iter().map(|[x, y]| {
                    let ([a, c], [b, d]) = (operand(x), operand(y));
                    [a, b, c, d]
                });
                masker.write(number, first, &mut out[..len], products.zip(flips.iter().copied()));
            }
            &Op::Linear(op) => {
                for (side, out) in out.chunks_exact_mut(len).enumerate() {
                    let whole = |index: usize| steps[self.step.operands[index]].whole().shares()[side];
                    let tile = |index: usize| operand(&self.from[index])[side];
                    match op {
                        Linear::Xor if self.from.len() == 2 => lines::xor(out, &[tile(0), tile(1)]),
                        Linear::Xor => {
                            lines::xor(out, &(0..self.from.len()).map(tile).collect::<SmallVec<[_; 8]>>())
                        }
                        Linear::Not => lines::not(out, tile(0)),
                        Linear::Mask => lines::and(out, tile(0), tile(1)),
                        Linear::PrefixXor => lines::prefix_xor(out, tile(0), &mut self.parities[side]),
                        Linear::Unzip { block, odd } => lines::unzip(out, tile(0), block, odd),
                        Linear::Parity { .. } => lines::pair_parities(out, tile(0)),
                        Linear::Zip { block } => lines::zip(out, tile(0), tile(1), block),
                        Linear::Spread { times } => lines::spread(out, whole(0), times / Line::BITS, first),
                        Linear::Concat => copy_next(out, &mut self.cursors[side], whole),
                        _ => unreachable!("it has no grains"),
                    }
                }
            }
            Op::Given => unreachable!("it has no grains"),
        }
        self.keep(first, out);
    }

    /// Writes out what is to be kept of a tile that begins at line `first`.
    fn keep(&mut self, first: usize, both: &[Line]) {
        let len = both.len() / 2;
        let [start, end] =
            [self.step.kept.start, self.step.kept.end].map(|line| line.clamp(first, first + len) - first);
        for (kept, share) in self.kept.iter_mut().zip([&both[..len], &both[len..]]) {
            kept.push(bytemuck::cast_slice(&share[start..end]));
        }
    }

    fn finish(self) -> Option<Shared> {
        let mut shares = self.kept.into_iter().map(|kept| kept.into_plane(self.step.kept.len() * Line::BITS));
        let first = shares.next()?;
        Some(Shared::new([first.clone(), shares.next().unwrap_or(first)]))
    }
}

/// Fills `out` with the next lines of the parts.
fn copy_next<'a>(
    mut out: &mut [Line],
    (index, read): &mut (usize, usize),
    part: impl Fn(usize) -> &'a Plane,
) {
    while !out.is_empty() {
        let rest = &part(*index).lines()[*read..];
        let (now, later) = out.split_at_mut(out.len().min(rest.len()));
        now.copy_from_slice(&rest[..now.len()]);
        (*index, *read) = if now.len() == rest.len() { (*index + 1, 0) } else { (*index, *read + now.len()) };
        out = later;
    }
}
