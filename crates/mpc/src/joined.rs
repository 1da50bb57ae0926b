//! The messages by which a round needs no flight of its own. `docs/protocol.md` has the argument.
//!
//! Its factors `x` and `y` get fresh masks `p` and `q`, whose product is an ordinary gate of the round before. In that
//! round's flight all parties also learn `x + p` and `y + q`. Then, as with a triple of Beaver's (CRYPTO 1991),
//!
//! ```text
//! x y = (x + p) y + (y + q) p + p q
//! ```
//!
//! A party gets the share that it lacks from the previous party. The next one, which holds it too, can work it out only
//! after the flight. It vouches for it in the flight after.

use trefoil_bits::{Bits, New, Plane, lines};

use crate::link::Lane;
use crate::{Error, Peer, Tampering};

type Voucher = [u8; blake3::OUT_LEN];
pub(crate) const VOUCHER_BYTES: usize = size_of::<Voucher>();

/// The gates' messages, with the vouchers that go with them.
pub(crate) struct Flights {
    lane: Lane,
    /// For the previous party, with the next gates.
    owed: Option<Voucher>,
    /// What must come with the next party's next gates. Until it has, shares may be false, and only gates and masked
    /// factors may be sent.
    awaited: Option<Voucher>,
}

impl Flights {
    pub fn new(lane: Lane) -> Flights {
        Flights { lane, owed: None, awaited: None }
    }

    /// Whether all that this party holds is what its honest peer holds too.
    pub fn is_consistent(&self) -> bool {
        self.awaited.is_none()
    }

    /// Sends this party's shares of some gates, as one message.
    pub fn send<'a>(&mut self, shares: impl Iterator<Item = Bits<'a>>) -> Result<(), Error> {
        let owed = self.owed.take();
        let mut parts: Vec<&[u8]> = shares.map(Bits::bytes).collect();
        parts.extend(owed.as_ref().map(Voucher::as_slice));
        self.lane.send_joined(Peer::Previous, &parts)
    }

    /// The next party's shares of gates of these lengths, which are one message.
    pub fn receive(&mut self, lens: impl Iterator<Item = usize>) -> Result<Vec<Plane>, Error> {
        let lens: Vec<usize> = lens.chain(self.awaited.map(|_| 8 * VOUCHER_BYTES)).collect();
        let mut shares = self.lane.recv_joined(Peer::Next, &lens)?;
        if let Some(awaited) = self.awaited {
            if shares.pop().is_none_or(|voucher| voucher.as_bytes() != awaited) {
                return Err(Tampering::SharesDiffer(self.lane.party.peer(Peer::Previous).index()).into());
            }
            self.awaited = None;
        }
        Ok(shares)
    }

    /// Sends the first share of masked factors to the party that lacks it.
    pub fn show(&self, first: Bits<'_>) -> Result<(), Error> {
        self.lane.send(Peer::Next, first.bytes())
    }

    /// The `len` bits of masked factors of which this party has these two shares.
    pub fn learn(&mut self, [first, second]: [Bits<'_>; 2], len: usize) -> Result<Plane, Error> {
        assert!(
            self.is_consistent() && self.owed.is_none(),
            "an ordinary round lies between two joined ones"
        );
        let third = self.lane.recv_plane(Peer::Previous, len)?;
        (self.owed, self.awaited) = (Some(voucher(second)), Some(voucher(third.bits())));
        Ok(lines::xor(New(len), &[first.lines(), second.lines(), third.lines()]))
    }
}

/// It needs no salt: its receiver has been given the share.
fn voucher(share: Bits<'_>) -> Voucher {
    blake3::derive_key("trefoil mpc v1 masked factors", share.bytes())
}
