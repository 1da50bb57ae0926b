//! Gathers neighbouring instructions on long planes into [sweeps](super::sweep).
//!
//! An instruction that cannot be tiled goes before the open sweep, or after it if it needs a result of it.

use std::mem::take;

use rustc_hash::FxHashMap;
use trefoil_bits::Line;
use trefoil_gates::Linear;

use super::draft::{Draft, Life};
use super::sweep::{Action, Source, Sweep, TileStep};
use super::{Instruction, Operand, Sides, Value};

/// Shorter planes stay in the cache as they are.
const MIN_BITS: usize = 1 << 16;
const MAX_TILES: usize = 32;
/// One tile of all that a sweep touches, in both shares, should fill about a quarter of a second-level cache.
const TILE_BITS: usize = 1 << 20;
/// Tiles that are shorter on average are all overhead.
const MIN_MEAN_TILE_BITS: usize = 32 * Line::BITS;

/// How a value stands to the open sweep.
#[derive(Clone, Copy, PartialEq)]
enum Role {
    Read,
    Made,
    /// It is there only once the sweep has ended.
    Late,
}

struct Tiling<'a> {
    operands: &'a [Operand],
    lives: &'a [Life],
    /// Each instruction of the new tape, as the numbers of those that it is made of, and its tiles if it is a sweep.
    order: Vec<(smallvec::SmallVec<[usize; 1]>, usize)>,
    open: Vec<usize>,
    after: Vec<usize>,
    roles: FxHashMap<Value, Role>,
    /// The long planes that the open sweep touches, and their bits.
    planes: usize,
    bits: usize,
}

pub(super) fn tile(mut draft: Draft) -> Draft {
    let (order, open, after, roles, planes, bits) = Default::default();
    let mut tiling =
        Tiling { operands: &draft.operands, lives: &draft.values, order, open, after, roles, planes, bits };
    draft.instructions.iter().enumerate().for_each(|(at, instruction)| tiling.add(at, instruction));
    tiling.close();
    let order = tiling.order;

    // The outputs' last use is one past the end.
    let mut places = vec![order.len() as u32; draft.instructions.len() + 1];
    order.iter().zip(0..).for_each(|((old, _), new)| old.iter().for_each(|&old| places[old] = new));
    draft.values.iter_mut().for_each(|life| life.last_use = places[life.last_use as usize]);
    for (instruction, &place) in draft.instructions.iter().zip(&places) {
        for &(value, _) in movable(instruction, &draft.operands).map_or(&[][..], |(_, from)| from) {
            let whole = whole_of(&draft.values, value);
            let last_use = &mut draft.values[whole.index()].last_use;
            *last_use = place.max(*last_use);
        }
    }
    let mut old: Vec<_> = take(&mut draft.instructions).into_iter().map(Some).collect();
    for (members, tiles) in order {
        let mut members = members.into_iter().filter_map(|at| old[at].take());
        let instruction =
            if tiles > 1 { Some(sweep(&mut draft, members.collect(), tiles)) } else { members.next() };
        draft.instructions.extend(instruction);
    }
    draft
}

/// What an instruction makes and reads, unless nothing may pass it.
fn movable<'a>(instruction: &Instruction, operands: &'a [Operand]) -> Option<(Option<Value>, &'a [Operand])> {
    match *instruction {
        Instruction::Input { to, .. } | Instruction::Public { to, .. } => Some((Some(to), &[])),
        Instruction::Linear { to, from, .. }
        | Instruction::Pack { to, from, .. }
        | Instruction::Gate { to, from } => Some((Some(to), &operands[from.range()])),
        Instruction::Send(gates) => Some((None, &operands[gates.range()])),
        _ => None,
    }
}

fn whole_of(lives: &[Life], value: Value) -> Value {
    lives[value.index()].within.map_or(value, |(whole, _)| whole)
}

/// What a sweep would do for an instruction, if a tile of its result follows from the same tile of its operands.
fn action(instruction: &Instruction, operands: &[Operand], lives: &[Life]) -> Option<Action> {
    let (to, from) = movable(instruction, operands)?;
    let [len, from_len] = [to?, from.first()?.0].map(|value| lives[value.index()].len);
    let fits = |len: usize, block: usize| {
        [block, Line::BITS].iter().all(|unit| len.is_multiple_of(MAX_TILES * unit))
    };
    let op = match *instruction {
        _ if len.max(from_len) < MIN_BITS => return None,
        Instruction::Gate { .. } => return fits(len, 1).then_some(Action::Gate),
        Instruction::Linear { op, sides: Sides::Both, .. } => op,
        _ => return None,
    };
    let is_tiled = match op {
        Linear::Slice { start, len: 1 } => return fits(from_len, 1).then_some(Action::Bit(start)),
        Linear::Xor | Linear::Not | Linear::Mask | Linear::PrefixXor => true,
        Linear::Spread { .. } => from_len == 1 || fits(from_len, 1),
        Linear::Unzip { block, .. } => fits(from_len, 2 * block),
        Linear::Zip { block } | Linear::Parity { block } => fits(from_len, block),
        _ => false,
    };
    (is_tiled && fits(len, 1)).then_some(Action::Linear(op))
}

impl Tiling<'_> {
    fn add(&mut self, at: usize, instruction: &Instruction) {
        let Some((to, from)) = movable(instruction, self.operands) else {
            self.close();
            return self.push_alone(at);
        };
        let role = |&(value, _): &Operand| match self.roles.get(&whole_of(self.lives, value)) {
            Some(Role::Made) if whole_of(self.lives, value) != value => Role::Late,
            role => role.copied().unwrap_or(Role::Read),
        };
        let [reads_made, reads_late] =
            [Role::Made, Role::Late].map(|wanted| from.iter().any(|it| role(it) == wanted));
        match action(instruction, self.operands, self.lives) {
            Some(Action::Bit(_)) if reads_made => self.open.push(at),
            Some(action @ (Action::Gate | Action::Linear(_))) => {
                if reads_late {
                    self.close();
                }
                self.open.push(at);
                from.iter().for_each(|&(value, _)| self.touch(value, Role::Read));
                to.into_iter().for_each(|to| self.touch(to, Role::Made));
                // It ends with a gate if it can, since less is then left to be written out.
                if self.bits >= MAX_TILES * TILE_BITS * if action == Action::Gate { 1 } else { 2 } {
                    self.close();
                }
                return;
            }
            // Messages keep their order.
            _ if reads_made || reads_late || (to.is_none() && !self.open.is_empty()) => self.after.push(at),
            _ => return self.push_alone(at),
        }
        self.roles.extend(to.map(|to| (to, Role::Late)));
    }

    fn touch(&mut self, value: Value, role: Role) {
        let len = self.lives[value.index()].len;
        if len > 1 && !self.roles.contains_key(&value) {
            self.roles.insert(value, role);
            (self.planes, self.bits) = (self.planes + 1, self.bits + len);
        }
    }

    fn push_alone(&mut self, at: usize) {
        self.order.push(([at].into(), 1));
    }

    fn close(&mut self) {
        let (bits, planes) = (take(&mut self.bits), take(&mut self.planes));
        let tiles = (2 * bits / TILE_BITS).min(bits / planes.max(1) / MIN_MEAN_TILE_BITS).min(MAX_TILES);
        if tiles > 1 {
            self.order.push((take(&mut self.open).into(), 1 << tiles.ilog2()));
        }
        take(&mut self.open).into_iter().chain(take(&mut self.after)).for_each(|at| self.push_alone(at));
        self.roles.clear();
    }
}

/// The draft's next instruction. Each result gets the slot that was freed last, which is the likeliest to be in the cache.
fn sweep(draft: &mut Draft, members: Vec<Instruction>, tiles: usize) -> Instruction {
    let Draft { operands, values, instructions, .. } = draft;
    let parts = || {
        members
            .iter()
            .filter_map(|member| movable(member, operands))
            .filter_map(|(to, from)| Some((to?, from)))
    };
    let touched = |(to, from): (Value, &[Operand])| {
        from.iter().map(|&(value, _)| value).chain([to]).collect::<Vec<_>>()
    };
    let last_steps: FxHashMap<Value, usize> = parts()
        .enumerate()
        .flat_map(|(at, part)| touched(part).into_iter().map(move |value| (value, at)))
        .collect();
    let (mut slots, mut free, mut sweep) =
        (FxHashMap::default(), Vec::new(), Sweep { tiles, slots: 0, steps: Vec::new() });
    for (at, (member, (to, from))) in members.iter().zip(parts()).enumerate() {
        let action = action(member, operands, values).expect("it has joined a sweep");
        let sources = from.iter().map(|&(value, is_flipped)| Source {
            value,
            is_flipped,
            slot: slots.get(&value).copied(),
        });
        let slot = free.pop().unwrap_or(sweep.slots);
        sweep.slots = sweep.slots.max(slot + 1);
        let life = &mut values[to.index()];
        life.is_fleeting = life.last_use as usize == instructions.len();
        sweep.steps.push(TileStep { action, from: sources.collect(), to, slot, is_kept: !life.is_fleeting });
        slots.insert(to, slot);
        free.extend(
            touched((to, from))
                .iter()
                .filter(|value| last_steps[value] == at)
                .filter_map(|value| slots.remove(value)),
        );
    }
    Instruction::Sweep(Box::new(sweep))
}
