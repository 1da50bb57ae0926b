//! Gives each value of a tape a place, which a later one takes over after its last use. That also gives the memory
//! of an attempt.

use std::sync::Arc;

use trefoil_bits::Line;
use trefoil_bits::kernels::PAGE_LINES;

use super::arena::{Home, Layout, Place, SLAB_LINES};
use super::draft::{Draft, Life};
use super::space::Space;
use super::{Cost, Instruction, Operand, Sides, Tape, Value};

/// A longer share would waste much of a slab, and is a plane of its own.
const MAX_SHARE_LINES: usize = SLAB_LINES / 7;
/// After each long share, so that they do not all begin in one set of the cache.
const SKEW_LINES: usize = 5;
/// The next party can have sent so many rounds that this one has not taken.
const ROUNDS_AHEAD: usize = 3;

/// What a value holds until its last use.
#[derive(Clone, Copy, Default)]
struct Held {
    /// The length of its block in the slabs.
    block_lines: u32,
    /// For a gate, the message that its second share lies in.
    message: Option<u32>,
}

struct Placing<'a> {
    lives: &'a [Life],
    homes: Vec<Home>,
    held: Vec<Held>,
    space: Space,
    planes: u32,
    free_planes: Vec<u32>,
    /// For each message received, its gates that are alive, and its lines.
    messages: Vec<(usize, usize)>,
    /// Of the live planes and messages.
    apart_lines: usize,
}

pub(super) fn lay_out(Draft { instructions: drafted, operands, values, outputs, cost, .. }: Draft) -> Tape {
    let mut placing = Placing::new(&values);
    let mut dying = by_last_use(&values).into_iter().peekable();
    let mut incoming = incoming_lines(&drafted, &operands, &values);
    let (mut instructions, mut round, mut peak_bytes) = (Vec::with_capacity(drafted.len()), 0, 0);
    let mut was_receiving = false;
    for (at, instruction) in (0..).zip(drafted) {
        let is_receiving = matches!(instruction, Instruction::Receive(_));
        round += usize::from(std::mem::replace(&mut was_receiving, is_receiving) && !is_receiving);
        let mut working_bytes = 0;
        match instruction {
            Instruction::Input { to, .. }
            | Instruction::Public { to, .. }
            | Instruction::Random { to }
            | Instruction::Learn { to, .. } => placing.place(to, 2, true),
            Instruction::Linear { sides: Sides::Second, .. }
            | Instruction::Pack { sides: Sides::Second, .. } => {}
            Instruction::Linear { to, .. } | Instruction::Pack { to, .. } => placing.place(to, 2, false),
            Instruction::Gate { to, .. } => placing.place(to, 1, false),
            Instruction::Receive(gates) => incoming[round] -= placing.receive(&operands[gates.range()]),
            Instruction::Rows(ref rows) => {
                rows.to.iter().for_each(|&to| placing.place(to, 2, true));
                working_bytes = rows.memory_bytes;
            }
            Instruction::Expect(_)
            | Instruction::Show(_)
            | Instruction::Send(_)
            | Instruction::Prove
            | Instruction::Close(_)
            | Instruction::Free(_) => {}
        }
        let waiting_lines: usize = incoming.iter().skip(round).take(ROUNDS_AHEAD).sum();
        let lines = placing.space.touched_lines + placing.apart_lines + waiting_lines;
        peak_bytes = peak_bytes.max(lines * size_of::<Line>() + working_bytes);
        instructions.push(instruction);
        while let Some((_, value)) = dying.next_if(|&(last_use, _)| last_use == at) {
            placing.free(Value(value), &mut instructions);
        }
    }
    let cost = Cost { peak_memory_bytes: cost.peak_memory_bytes + peak_bytes as u64, ..cost };
    Tape { instructions, operands, outputs, layout: Arc::new(placing.finish()), cost }
}

/// The last use and the number of each value that has memory of its own, in order.
fn by_last_use(lives: &[Life]) -> Vec<(u32, u32)> {
    let whole = lives.iter().zip(0..).filter(|(life, _)| life.within.is_none());
    let mut ends: Vec<_> = whole.map(|(life, value)| (life.last_use, value)).collect();
    ends.sort_unstable_by_key(|&(last_use, value)| u64::from(last_use) << 32 | u64::from(value));
    ends
}

/// What the next party sends in each round of gates.
fn incoming_lines(instructions: &[Instruction], operands: &[Operand], lives: &[Life]) -> Vec<usize> {
    let gates = |instruction: &Instruction| match *instruction {
        Instruction::Receive(gates) => &operands[gates.range()],
        _ => &[],
    };
    let rounds =
        instructions.split(|instruction| gates(instruction).is_empty()).filter(|round| !round.is_empty());
    rounds
        .map(|round| round.iter().flat_map(gates).map(|(gate, _)| lines_of(&lives[gate.index()])).sum())
        .collect()
}

fn lines_of(life: &Life) -> usize {
    life.len.div_ceil(Line::BITS).max(1)
}

impl<'a> Placing<'a> {
    fn new(lives: &'a [Life]) -> Self {
        let homes = lives.iter().map(|life| Home { shares: [Place::Slabs(0); 2], len: life.len }).collect();
        let (held, space) = (vec![Held::default(); lives.len()], Space::new());
        let (planes, free_planes, messages, apart_lines) = Default::default();
        Placing { lives, homes, held, space, planes, free_planes, messages, apart_lines }
    }

    /// Places the first share of `value`, or both. Planes that the attempt `is_given` stay where they are.
    fn place(&mut self, value: Value, shares: usize, is_given: bool) {
        let life = &self.lives[value.index()];
        let (lines, shares) = (lines_of(life), if life.is_public { 1 } else { shares });
        self.homes[value.index()].shares = if is_given || life.is_apart || lines > MAX_SHARE_LINES {
            self.apart_lines += shares * lines;
            let first = self.plane();
            [first, if shares == 1 { first } else { self.plane() }]
        } else {
            let stride = if lines < PAGE_LINES { lines } else { lines + SKEW_LINES };
            let start = self.space.take(shares * stride);
            self.held[value.index()].block_lines = (shares * stride) as u32;
            let line = |share: usize| (start + share * stride).try_into().expect("no task has 256 GiB");
            [0, shares - 1].map(|share| Place::Slabs(line(share)))
        };
    }

    /// The second shares of `gates` stay in their message. Returns its lines.
    fn receive(&mut self, gates: &[Operand]) -> usize {
        for &(gate, _) in gates {
            self.homes[gate.index()].shares[1] = self.plane();
            self.held[gate.index()].message = Some(self.messages.len() as u32);
        }
        let lines = gates.iter().map(|(gate, _)| lines_of(&self.lives[gate.index()])).sum();
        self.messages.push((gates.len(), lines));
        self.apart_lines += lines;
        lines
    }

    fn plane(&mut self) -> Place {
        let number = self.free_planes.pop().unwrap_or(self.planes);
        self.planes = self.planes.max(number + 1);
        Place::Plane { number, line: 0 }
    }

    fn free(&mut self, value: Value, instructions: &mut Vec<Instruction>) {
        let (life, Held { block_lines, message }) = (&self.lives[value.index()], self.held[value.index()]);
        let places = self.homes[value.index()].shares.into_iter().take(if life.is_public { 1 } else { 2 });
        for (side, place) in places.enumerate() {
            match place {
                Place::Slabs(start) if side == 0 => {
                    self.space.give_back(start as usize, block_lines as usize)
                }
                Place::Slabs(_) => {}
                Place::Plane { number, .. } => {
                    instructions.push(Instruction::Free(number));
                    self.free_planes.push(number);
                    self.apart_lines -= message.filter(|_| side == 1).map_or(lines_of(life), |message| {
                        let (alive, lines) = &mut self.messages[message as usize];
                        *alive -= 1;
                        if *alive == 0 { *lines } else { 0 }
                    });
                }
            }
        }
    }

    fn finish(mut self) -> Layout {
        for (part, life) in self.lives.iter().enumerate() {
            if let Some((whole, line)) = life.within {
                self.homes[part].shares = self.homes[whole.index()].shares.map(|place| place.after(line));
            }
        }
        Layout { homes: self.homes, slab_lines: self.space.slab_lines, planes: self.planes as usize }
    }
}
