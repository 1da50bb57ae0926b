//! Free moves inside a chunk. Every chunk of a wire moves in the same way.
//!
//! A move takes a shape only where it could not otherwise tell what to do with a constant.

use crate::{Circuit, Linear, Shape, Wire};

impl Circuit {
    /// Places `start..start + len` of each chunk.
    pub fn slice(&mut self, wire: Wire, start: usize, len: usize) -> Wire {
        match self.shape(wire) {
            Some(shape) if (start, len) != (0, shape.len) => {
                assert!(start + len <= shape.len, "a slice passes the end of its chunk");
                self.rerouted_slice(wire, start, len)
                    .unwrap_or_else(|| self.rearrange(Linear::Slice { start, len }, wire))
            }
            _ => wire,
        }
    }

    /// In each of `chunks` chunks, the parts one after another. Each comes with its length.
    pub fn concat(&mut self, chunks: usize, parts: &[(Wire, usize)]) -> Wire {
        let parts: Vec<_> = parts
            .iter()
            .filter(|part| part.1 > 0)
            .map(|&(wire, len)| (wire, Shape::new(chunks, len)))
            .collect();
        match parts[..] {
            [] => Wire::ZERO,
            [(only, _)] => only,
            _ => self.join(Linear::Concat, &parts),
        }
    }

    /// Moves each chunk's bits `by` places towards its end, or its start if negative. Zeros come in.
    /// [`Circuit::shift_rows`] crosses chunks.
    pub fn shift(&mut self, shape: Shape, wire: Wire, by: isize) -> Wire {
        let gap = by.unsigned_abs().min(shape.len);
        let kept = (self.slice(wire, if by < 0 { gap } else { 0 }, shape.len - gap), shape.len - gap);
        let parts = if by < 0 { [kept, (Wire::ZERO, gap)] } else { [(Wire::ZERO, gap), kept] };
        self.concat(shape.chunks, &parts)
    }

    /// Cuts each chunk into an even number of blocks, and returns the even and the odd ones.
    /// Fast when `block` is a power of two or a multiple of 64.
    pub fn unzip(&mut self, wire: Wire, block: usize) -> (Wire, Wire) {
        if let Some(halves) = self.sparse_halves(wire).filter(|_| block == 1) {
            return halves;
        }
        if let Some((once, times)) = self.repeated(wire).filter(|(_, times)| times.is_multiple_of(2 * block))
        {
            return [self.spread(once, times / 2); 2].into();
        }
        if let Some(&[even, odd]) = self.operands_if(wire, Linear::Zip { block }) {
            return (even.inverted_if(wire.is_inverted()), odd.inverted_if(wire.is_inverted()));
        }
        assert!(self.shape(wire).is_none_or(|shape| shape.len.is_multiple_of(2 * block)));
        [false, true].map(|odd| self.rearrange(Linear::Unzip { block, odd }, wire)).into()
    }

    /// The inverse of [`Circuit::unzip`]. `half` is the shape of `even` and of `odd`.
    pub fn zip(&mut self, half: Shape, even: Wire, odd: Wire, block: usize) -> Wire {
        assert!(half.len.is_multiple_of(block));
        if even == odd && block == 1 {
            return self.spread(even, 2);
        }
        self.join(Linear::Zip { block }, &[(even, half), (odd, half)])
    }

    /// Each bit `times` times over: `abc` becomes `aabbcc`.
    pub fn spread(&mut self, wire: Wire, times: usize) -> Wire {
        if times == 1 {
            return wire;
        }
        let (once, already) = self.repeated(wire).unwrap_or((wire, 1));
        self.rearrange(Linear::Spread { times: already * times }, once)
    }

    /// Each chunk `times` times over: `abc` becomes `abcabc`.
    pub fn tile(&mut self, wire: Wire, times: usize) -> Wire {
        if times == 1 { wire } else { self.rearrange(Linear::Tile { times }, wire) }
    }

    /// Each chunk from last to first. [`Circuit::reverse_rows`] crosses chunks.
    pub fn reverse(&mut self, wire: Wire) -> Wire {
        match self.operands_if(wire, Linear::Reverse) {
            Some(original) => original[0].inverted_if(wire.is_inverted()),
            None => self.rearrange(Linear::Reverse, wire),
        }
    }

    /// Each bit becomes the XOR of itself and all before it in its chunk.
    pub fn prefix_xor(&mut self, shape: Shape, wire: Wire) -> Wire {
        if wire == Wire::ZERO || shape.len == 1 {
            wire
        } else {
            self.linear(Linear::PrefixXor, &[(wire, shape)])
        }
    }

    /// The XOR of each `block` neighbours: a chunk becomes `block` times shorter.
    pub fn parity(&mut self, wire: Wire, block: usize) -> Wire {
        let sum = match self.shape(wire) {
            Some(shape) if block > 1 => {
                assert!(shape.len.is_multiple_of(block));
                self.linear(Linear::Parity { block }, &[(wire.upright(), shape)])
            }
            _ => wire.upright(),
        };
        sum.inverted_if(wire.is_inverted() && block % 2 == 1)
    }

    /// The same bits, but no sooner than `other`, which has the same shape. A gate runs as early as it
    /// can, so this is how to keep its result from waiting between stages.
    pub fn after(&mut self, wire: Wire, other: Wire) -> Wire {
        let Some((shape, _)) = self.shape(wire).zip(self.shape(other)) else { return wire };
        let operands = [(wire.upright(), shape), (other.upright(), shape)];
        self.linear(Linear::After, &operands).inverted_if(wire.is_inverted())
    }

    /// A move that only copies bits commutes with NOT, and leaves a constant as it is.
    fn rearrange(&mut self, op: Linear, wire: Wire) -> Wire {
        let Some(shape) = self.shape(wire) else { return wire };
        self.linear(op, &[(wire.upright(), shape)]).inverted_if(wire.is_inverted())
    }

    /// Like [`Circuit::rearrange`], for several operands.
    fn join(&mut self, op: Linear, parts: &[(Wire, Shape)]) -> Wire {
        let first = parts[0].0;
        if first.as_constant().is_some() && parts.iter().all(|part| part.0 == first) {
            return first;
        }
        let invert = parts.iter().any(|(wire, _)| wire.as_constant().is_none() && wire.is_inverted());
        let parts: Vec<_> = parts.iter().map(|&(wire, shape)| (wire.inverted_if(invert), shape)).collect();
        self.linear(op, &parts).inverted_if(invert)
    }
}
