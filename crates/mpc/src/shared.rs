//! Replicated shares: a secret is the XOR of three shares, of which each party holds two.

use trefoil_bits::{Plane, Prg};

use crate::keys::random_bytes;

/// One party's two shares of a secret plane. It cannot be printed or compared.
#[derive(Clone)]
pub struct Shared {
    /// At party `i`, share `i`.
    pub(crate) first: Plane,
    /// At party `i`, share `i + 1`.
    pub(crate) second: Plane,
}

impl Shared {
    /// Party `i`'s shares `i` and `i + 1`, which must be equally long.
    pub fn new([first, second]: [Plane; 2]) -> Shared {
        assert_eq!(first.len(), second.len());
        Shared { first, second }
    }

    /// The sharing `(p, p, p)` of a plane `p` that everyone knows.
    pub fn public(plane: Plane) -> Shared {
        Shared { first: plane.clone(), second: plane }
    }

    /// The inverse of [`Shared::new`], for storing or moving shares inside their party.
    pub fn shares(&self) -> [&Plane; 2] {
        [&self.first, &self.second]
    }

    /// The number of secret bits.
    #[inline]
    pub fn len(&self) -> usize {
        self.first.len()
    }

    /// Whether there are no bits.
    pub fn is_empty(&self) -> bool {
        self.first.is_empty()
    }

    /// Bits `start..start + len`.
    pub fn slice(&self, start: usize, len: usize) -> Shared {
        Shared::new(self.shares().map(|share| share.slice(start, len)))
    }

    /// The parts one after another.
    pub fn concat(parts: &[&Shared]) -> Shared {
        let share =
            |side: usize| Plane::concat(&Vec::from_iter(parts.iter().map(|part| part.shares()[side])));
        Shared::new([0, 1].map(share))
    }
}

/// Splits `secret` with fresh randomness into what each party holds.
pub fn split(secret: &Plane) -> [Shared; 3] {
    let prg = Prg::new(&random_bytes());
    let [a, b] = [0, 1].map(|stream| prg.plane(stream, secret.len()));
    let shares = [&a, &b, &Plane::xor_all(&[secret, &a, &b])];
    [0, 1, 2].map(|party| Shared::new([shares[party].clone(), shares[(party + 1) % 3].clone()]))
}
