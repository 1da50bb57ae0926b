//! Follows a tape's instructions.

use smallvec::SmallVec;
use trefoil_bits::Bits;

use super::arena::{Arena, Target};
use super::{Instruction, OnRows, Operand, Tape, Value};
use crate::gate::Masker;
use crate::protocol::Protocol;
use crate::{Error, Shared};

/// Writes some shares of `$to`, with an expression that can take either kind of output.
macro_rules! each_share {
    ($arena:expr, $to:expr, $sides:expr, |$out:ident, $share:ident| $write:expr) => {{
        for side in $sides.range() {
            $arena.write($to, side, |target, reader| {
                let $share = |value: Value| reader.share(value, side);
                match target {
                    Target::New($out) => return Some($write),
                    Target::Room($out) => $write,
                }
                None
            });
        }
    }};
}

impl Tape {
    /// Runs the gates on one chunk. Returns the outputs, and the arena, which the last proofs have yet to read.
    pub(crate) fn run<E: From<Error>>(
        &self,
        protocol: &mut Protocol,
        chunk: usize,
        mut input: impl FnMut(usize) -> Result<Shared, E>,
    ) -> Result<(Vec<Shared>, Arena), E> {
        let mut arena = Arena::new(self.layout.clone());
        for instruction in &self.instructions {
            match *instruction {
                Instruction::Input { to, index } => arena.put_both(to, input(index)?),
                _ => self.follow(instruction, protocol, chunk, &mut arena)?,
            }
        }
        protocol.assert_consistent();
        Ok((self.outputs.iter().map(|&output| arena.shared(output)).collect(), arena))
    }

    fn follow(
        &self,
        instruction: &Instruction,
        protocol: &mut Protocol,
        chunk: usize,
        arena: &mut Arena,
    ) -> Result<(), Error> {
        match *instruction {
            Instruction::Input { .. } => unreachable!("the caller has the inputs"),
            Instruction::Public { to, ref pattern } => {
                arena.put(to, 0, pattern.plane(chunk, arena.home(to).len))
            }
            Instruction::Linear { to, op, from, sides } => each_share!(arena, to, sides, |out, share| {
                op.write(out, self.operands[from.range()].iter().map(|&(value, _)| share(value)))
            }),
            Instruction::Pack { to, from, sides } => each_share!(arena, to, sides, |out, share| {
                Bits::concat(
                    out,
                    self.operands[from.range()].iter().map(|&(value, flip)| (share(value), flip)),
                )
            }),
            Instruction::Gate { to, from } => {
                gate(arena, &mut protocol.masker, to, &self.operands[from.range()])
            }
            Instruction::Random { to } => arena.put_both(to, protocol.masker.random(arena.home(to).len)),
            Instruction::Show(masked) => protocol.flights.show(arena.reader().share(masked, 0))?,
            Instruction::Learn { to, from } => {
                let shares = [0, 1].map(|side| arena.reader().share(from, side));
                arena.put(to, 0, protocol.flights.learn(shares, arena.home(to).len)?);
            }
            Instruction::Send(gates) => {
                protocol.flights.send(
                    self.operands[gates.range()].iter().map(|&(gate, _)| arena.reader().share(gate, 0)),
                )?;
            }
            Instruction::Prove => protocol.prove(arena)?,
            Instruction::Expect(messages) => protocol.expect(messages)?,
            Instruction::Receive(gates) => {
                let gates = self.operands[gates.range()].iter().map(|&(gate, _)| gate);
                let shares = protocol.receive(gates.clone().map(|gate| arena.home(gate).len))?;
                gates.zip(shares).for_each(|(gate, share)| arena.put(gate, 1, share));
            }
            Instruction::Close(ref segment) => protocol.close(segment.clone()),
            Instruction::Rows(ref rows) => {
                let OnRows { op, draw, controls, planes, to, .. } = &**rows;
                let operands = [controls, planes]
                    .map(|values| Vec::from_iter(values.iter().map(|&it| arena.shared(it))));
                let [controls, planes] = operands.each_ref().map(Vec::from_iter);
                let results = protocol.on_rows(op, draw, chunk, &controls, &planes, arena)?;
                to.iter().zip(results).for_each(|(&to, result)| arena.put_both(to, result));
            }
            Instruction::Free(number) => arena.free(number),
        }
        Ok(())
    }
}

/// Makes this party's share of a gate.
fn gate(arena: &mut Arena, masker: &mut Masker, to: Value, factors: &[Operand]) {
    arena.write(to, 0, |target, reader| {
        let product = |&[(x, flips_x), (y, flips_y)]: &[Operand; 2]| {
            let ([a, c], [b, d]) = (reader.lines(x), reader.lines(y));
            ([a, b, c, d], [flips_x, flips_y])
        };
        let products: SmallVec<[_; 4]> = factors.as_chunks().0.iter().map(product).collect();
        match target {
            Target::New(out) => return Some(masker.write(out, &products)),
            Target::Room(out) => masker.write(out, &products),
        }
        None
    });
}
