//! Steps on long planes that are taken together: all of them on the first *tile* of their planes, then on the second, and
//! so on. What only the sweep needs never leaves the cache, and the rest goes straight to memory. With all cores busy,
//! the traffic to memory is what gates wait for.

use smallvec::SmallVec;
use trefoil_bits::{Assembly, Bits, Line, Plane, Room, lines};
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

/// What a step carries from tile to tile.
struct Progress {
    gate: Option<GateNumber>,
    /// For each share, the parity so far, or the bit that was taken.
    bits: [bool; 2],
    kept: SmallVec<[Assembly; 2]>,
}

impl Sweep {
    pub fn run(&self, arena: &mut Arena, masker: &mut Masker) {
        let mut slots = std::mem::take(&mut arena.tiles);
        slots.resize(slots.len().max(self.slots), Vec::new());
        let mut progress: Vec<Progress> = self.steps.iter().map(|step| step.begin(arena, masker)).collect();
        for tile in 0..self.tiles {
            for (step, progress) in self.steps.iter().zip(&mut progress) {
                let mut out = std::mem::take(&mut slots[step.slot]);
                let lines = 2 * (arena.home(step.to).len / self.tiles / Line::BITS);
                out.resize(out.len().max(lines), Line::ZERO);
                Tile { arena, slots: &slots, number: tile, count: self.tiles }.take(
                    step,
                    progress,
                    &mut out[..lines],
                    masker,
                );
                slots[step.slot] = out;
            }
        }
        for (step, Progress { bits, kept, .. }) in
            self.steps.iter().zip(progress).filter(|(step, _)| step.is_kept)
        {
            let len = arena.home(step.to).len;
            let taken = bits.into_iter().filter(|_| len == 1).map(|bit| Plane::filled(1, bit));
            let shares = kept.into_iter().map(|share| share.into_plane(len)).chain(taken);
            shares.enumerate().for_each(|(side, share)| arena.put(step.to, side, share));
        }
        arena.tiles = slots;
    }
}

impl TileStep {
    /// The shares that it makes.
    pub fn shares(&self) -> usize {
        if self.action == Action::Gate { 1 } else { 2 }
    }

    fn begin(&self, arena: &Arena, masker: &mut Masker) -> Progress {
        let written = if self.is_kept && !matches!(self.action, Action::Bit(_)) { self.shares() } else { 0 };
        Progress {
            gate: (self.action == Action::Gate).then(|| masker.next_number()),
            bits: [false; 2],
            kept: (0..written).map(|_| Assembly::new(arena.home(self.to).len / 8)).collect(),
        }
    }
}

struct Tile<'a> {
    arena: &'a Arena,
    slots: &'a [Vec<Line>],
    number: usize,
    count: usize,
}

impl<'a> Tile<'a> {
    fn len_of(&self, value: Value) -> usize {
        self.arena.home(value).len >> self.count.trailing_zeros()
    }

    /// This tile of one share. A single bit is in every tile.
    fn share(&self, source: &Source, side: usize) -> Bits<'a> {
        match (source.slot, self.len_of(source.value)) {
            (Some(slot), len) => Bits::new(&self.slots[slot][side * len / Line::BITS..], len),
            (None, len) => {
                let whole = self.arena.reader().share(source.value, side);
                Bits::new(&whole.lines()[self.number * len / Line::BITS..], len.max(1))
            }
        }
    }

    fn take(&self, step: &TileStep, progress: &mut Progress, out: &mut [Line], masker: &mut Masker) {
        let (len, from) = (self.len_of(step.to), &step.from);
        let shares: [&mut [Line]; 2] = out.split_at_mut(len / Line::BITS).into();
        for (side, lines) in shares.into_iter().enumerate().take(step.shares()) {
            let room = Room { lines: &mut *lines, len };
            match step.action {
                Action::Bit(at) if at / self.len_of(from[0].value) != self.number => {}
                Action::Bit(at) => {
                    progress.bits[side] = self.share(&from[0], side).get(at % self.len_of(from[0].value))
                }
                Action::Linear(Linear::PrefixXor) => {
                    lines::prefix_xor(room, self.share(&from[0], side).lines(), progress.bits[side]);
                    progress.bits[side] = Bits::new(lines, len).get(len - 1);
                }
                Action::Linear(op) => op.write(room, from.iter().map(|source| self.share(source, side))),
                Action::Gate => {
                    let factor = |source: &Source| {
                        ([0, 1].map(|side| self.share(source, side).lines()), source.is_flipped)
                    };
                    let factors: SmallVec<[_; 8]> = from.iter().map(factor).collect();
                    let number = progress.gate.as_ref().expect("it is a gate");
                    masker.write(number, self.number * lines.len(), lines, &factors, 0);
                }
            }
            if let Some(kept) = progress.kept.get_mut(side) {
                kept.push(bytemuck::cast_slice(lines));
            }
        }
    }
}
