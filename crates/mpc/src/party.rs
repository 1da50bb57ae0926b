//! The three parties, who sit in a ring.

use std::fmt;

use serde::{Deserialize, Serialize};

/// One of the three parties. Party `i` holds shares `i` and `i + 1`, modulo 3.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Party {
    /// Holds shares 0 and 1.
    Zero,
    /// Holds shares 1 and 2.
    One,
    /// Holds shares 2 and 0.
    Two,
}

/// Another party, as party `i` sees it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Peer {
    /// Party `i - 1`, which also holds share `i`.
    Previous,
    /// Party `i + 1`, which also holds share `i + 1`.
    Next,
}

impl Party {
    /// All three, in order.
    pub const ALL: [Party; 3] = [Party::Zero, Party::One, Party::Two];

    /// 0, 1 or 2: its place in [`Party::ALL`].
    pub fn index(self) -> usize {
        self as usize
    }

    /// The party on the given side of this one.
    pub fn peer(self, peer: Peer) -> Party {
        let steps = match peer {
            Peer::Previous => 2,
            Peer::Next => 1,
        };
        Party::ALL[(self.index() + steps) % 3]
    }
}

impl Peer {
    /// Both peers, in the order of the shares that a party has in common with them.
    pub const BOTH: [Peer; 2] = [Peer::Previous, Peer::Next];
}

impl fmt::Display for Party {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "party {}", self.index())
    }
}
