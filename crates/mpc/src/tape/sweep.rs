//! Steps on long planes that are taken together: all of them on the first *tile* of their planes, then on the second, and
//! so on. What only the sweep needs never leaves the cache, and the rest goes straight to memory. With all cores busy,
//! the traffic to memory is what gates wait for.

use std::mem::take;

use smallvec::SmallVec;
use trefoil_bits::{Assembly, Bits, Line, Plane, Slab, lines};
use trefoil_gates::Linear;

use super::Value;
use super::arena::Arena;
use crate::gate::{GateNumber, Masker};

pub(super) struct Sweep {
    pub tiles: usize,
    /// A slot holds both shares of one tile.
    pub slots: usize,
    pub steps: Vec<TileStep>,
}

pub(super) struct TileStep {
    pub action: Action,
    pub from: Vec<Source>,
    pub to: Value,
    pub slot: usize,
    /// Whether anything after the sweep needs the result.
    pub is_kept: bool,
}

#[derive(Clone, Copy, PartialEq)]
pub(super) enum Action {
    Linear(Linear),
    /// Makes this party's share of a sum of products.
    Gate,
    /// Takes this one bit. A counter wants only the last of its running sums.
    Bit(usize),
}

pub(super) struct Source {
    pub value: Value,
    pub is_flipped: bool,
    /// If the sweep itself makes it.
    pub slot: Option<usize>,
}

/// One step under way.
struct Progress<'a> {
    step: &'a TileStep,
    /// The bits in a tile of the result.
    len: usize,
    from: SmallVec<[Operand<'a>; 2]>,
    gate: Option<GateNumber>,
    /// For each share, the parity so far, or the bit that was taken.
    bits: [bool; 2],
    kept: SmallVec<[Assembly; 2]>,
}

/// A source, and the bits in a tile of it. A single bit has none, and is in every tile.
enum Operand<'a> {
    Made { slot: usize, len: usize },
    Read { shares: [&'a [Line]; 2], len: usize },
}

impl Sweep {
    pub fn run(&self, arena: &mut Arena, masker: &mut Masker) {
        let mut slots = take(&mut arena.tiles);
        slots.resize_with(slots.len().max(self.slots), Default::default);
        let mut steps = Vec::from_iter(self.steps.iter().map(|step| self.begin(step, arena, masker)));
        for tile in 0..self.tiles {
            for step in &mut steps {
                let mut out = take(&mut slots[step.step.slot]);
                step.take_tile(tile, &slots, &mut out, masker);
                slots[step.step.slot] = out;
            }
        }
        let kept = steps.into_iter().filter(|progress| progress.step.is_kept);
        for (to, bits, kept) in Vec::from_iter(kept.map(|it| (it.step.to, it.bits, it.kept))) {
            let len = arena.home(to).len;
            let taken = bits.into_iter().filter(|_| len == 1).map(|bit| Plane::filled(1, bit));
            let shares = kept.into_iter().map(|share| share.into_plane(len)).chain(taken);
            shares.enumerate().for_each(|(side, share)| arena.put(to, side, share));
        }
        arena.tiles = slots;
    }

    fn begin<'a>(&self, step: &'a TileStep, arena: &'a Arena, masker: &mut Masker) -> Progress<'a> {
        let tile_len = |value| arena.home(value).len >> self.tiles.trailing_zeros();
        let operand = |&Source { value, slot, .. }: &Source| match slot {
            Some(slot) => Operand::Made { slot, len: tile_len(value) },
            None => Operand::Read { shares: arena.reader().lines(value), len: tile_len(value) },
        };
        let written = if step.is_kept && !matches!(step.action, Action::Bit(_)) { step.shares() } else { 0 };
        Progress {
            step,
            len: tile_len(step.to),
            from: step.from.iter().map(operand).collect(),
            gate: (step.action == Action::Gate).then(|| masker.next_number()),
            bits: [false; 2],
            kept: (0..written).map(|_| Assembly::new(arena.home(step.to).len / 8)).collect(),
        }
    }
}

impl TileStep {
    /// The shares that it makes.
    pub fn shares(&self) -> usize {
        if self.action == Action::Gate { 1 } else { 2 }
    }
}

impl Operand<'_> {
    /// One tile of one share.
    #[inline]
    fn share<'a>(&'a self, tile: usize, side: usize, slots: &'a [[Slab; 2]]) -> Bits<'a> {
        match *self {
            Operand::Made { slot, len } => Bits::new(slots[slot][side].lines(), len),
            Operand::Read { shares, len } => Bits::new(&shares[side][tile * len / Line::BITS..], len.max(1)),
        }
    }
}

impl Progress<'_> {
    fn take_tile(&mut self, tile: usize, slots: &[[Slab; 2]], out: &mut [Slab; 2], masker: &mut Masker) {
        let (len, Progress { step, from, gate, bits, kept, .. }) = (self.len, self);
        let count = len / Line::BITS;
        for (side, slab) in out.iter_mut().enumerate().take(step.shares()) {
            if slab.capacity() < count {
                *slab = Slab::new(count);
            }
            let (room, first) = (slab.room(0, len).1, from[0].share(tile, side, slots));
            match step.action {
                Action::Bit(at) if at / (first.lines().len() * Line::BITS) != tile => {}
                Action::Bit(at) => bits[side] = first.get(at % (first.lines().len() * Line::BITS)),
                Action::Linear(Linear::PrefixXor) => {
                    lines::prefix_xor(room, first.lines(), bits[side]);
                    bits[side] = Bits::new(slab.lines(), len).get(len - 1);
                }
                Action::Linear(op) => {
                    op.write(room, from.iter().map(|operand| operand.share(tile, side, slots)))
                }
                Action::Gate => {
                    let lines = |at: usize, side: usize| from[at].share(tile, side, slots).lines();
                    let product = |at: usize| {
                        let operands = [lines(at, 0), lines(at + 1, 0), lines(at, 1), lines(at + 1, 1)];
                        (operands, [step.from[at].is_flipped, step.from[at + 1].is_flipped])
                    };
                    let products: SmallVec<[_; 4]> = (0..from.len()).step_by(2).map(product).collect();
                    masker.write(room, gate.as_ref().expect("it is a gate"), tile * count, &products);
                }
            }
            if let Some(kept) = kept.get_mut(side) {
                kept.push(bytemuck::cast_slice(&slab.lines()[..count]));
            }
        }
    }
}
