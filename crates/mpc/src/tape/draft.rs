//! A tape in the making: its instructions, and how long each value lives.

use smallvec::SmallVec;
use trefoil_bits::{Line, Plane};
use trefoil_gates::Linear;

use super::{Cost, Instruction, Operand, Operands, Sides, Value};

/// A tape whose values have no places yet.
#[derive(Default)]
pub(super) struct Draft {
    pub instructions: Vec<Instruction>,
    pub operands: Vec<Operand>,
    pub values: Vec<Life>,
    pub outputs: Vec<Value>,
    /// Of memory it has only what the proofs work in.
    pub cost: Cost,
    /// While a round has been sent and not received, the instructions that will make the second shares.
    put_off: Option<Vec<Instruction>>,
}

/// What the layout needs to know of a value.
#[derive(Clone, Copy, Default)]
pub(super) struct Life {
    pub len: usize,
    /// If it is a part of another value, that one and the line at which it begins.
    pub within: Option<(Value, u32)>,
    /// The last instruction that needs it, or any part of it.
    pub last_use: u32,
    /// Every party knows it, so its two shares are one plane.
    pub is_public: bool,
    /// It is wanted as a [`Plane`]: it leaves the attempt, or its rows are moved.
    pub is_apart: bool,
}

impl Draft {
    pub fn life(&self, value: Value) -> &Life {
        &self.values[value.index()]
    }

    /// A value that the next instruction makes.
    pub fn value(&mut self, len: usize, is_public: bool) -> Value {
        self.values.push(Life {
            len,
            is_public,
            last_use: narrow(self.instructions.len()),
            ..Life::default()
        });
        Value(narrow(self.values.len() - 1))
    }

    /// The next instruction needs `value`.
    pub fn keep(&mut self, value: Value) {
        let whole = self.life(value).within.map_or(value, |(whole, _)| whole);
        self.values[whole.index()].last_use = narrow(self.instructions.len());
    }

    /// Those of the next instruction.
    pub fn operands(&mut self, operands: &[Operand]) -> Operands {
        operands.iter().for_each(|&(value, _)| self.keep(value));
        self.operands.extend(operands);
        Operands([self.operands.len() - operands.len(), self.operands.len()].map(narrow))
    }

    pub fn linear(&mut self, op: Linear, operands: &[Operand]) -> Value {
        let (first, _) = operands[0];
        let (whole, first_line) = self.life(first).within.unwrap_or((first, 0));
        match op {
            Linear::After => first,
            Linear::Slice { len, .. } if len == self.life(first).len => first,
            Linear::Slice { start, len } if Plane::is_sliced_in_place(self.life(whole).len, start, len) => {
                let part = self.value(len, self.life(whole).is_public);
                self.values[part.index()].within = Some((whole, first_line + narrow(start / Line::BITS)));
                part
            }
            _ => {
                let lens: SmallVec<[_; 8]> =
                    operands.iter().map(|&(value, _)| self.life(value).len).collect();
                let is_public = operands.iter().all(|&(value, _)| self.life(value).is_public);
                let (to, from) = (self.value(op.result_len(&lens), is_public), self.operands(operands));
                self.push_free(to, |sides| Instruction::Linear { to, op, from, sides });
                to
            }
        }
    }

    pub fn pack(&mut self, factors: &[Operand]) -> Operand {
        let len = factors.iter().map(|&(value, _)| self.life(value).len).sum();
        let (to, from) = (self.value(len, false), self.operands(factors));
        self.push_free(to, |sides| Instruction::Pack { to, from, sides });
        (to, false)
    }

    pub fn halves(&mut self, value: Value) -> [Operand; 2] {
        let len = self.life(value).len / 2;
        [0, len].map(|start| (self.linear(Linear::Slice { start, len }, &[(value, false)]), false))
    }

    fn push_free(&mut self, to: Value, instruction: impl Fn(Sides) -> Instruction) {
        let sides = match &mut self.put_off {
            _ if self.values[to.index()].is_public => Sides::First,
            Some(put_off) => {
                put_off.push(instruction(Sides::Second));
                Sides::First
            }
            None => Sides::Both,
        };
        self.instructions.push(instruction(sides));
    }

    /// From here on, free steps make only the first shares, which need no message.
    pub fn put_off_second_shares(&mut self) {
        self.put_off = Some(Vec::new());
    }

    pub fn make_second_shares(&mut self) {
        for instruction in self.put_off.take().into_iter().flatten() {
            if let Instruction::Linear { to, from, .. } | Instruction::Pack { to, from, .. } = instruction {
                self.keep(to);
                self.keep_all(from);
            }
            self.instructions.push(instruction);
        }
    }

    pub fn keep_all(&mut self, operands: Operands) {
        operands.range().for_each(|at| self.keep(self.operands[at].0));
    }
}

fn narrow(count: usize) -> u32 {
    count.try_into().expect("no plan is so large")
}
