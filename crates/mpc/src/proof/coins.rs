//! Random values that all three parties learn, each only once it is bound by its messages.
//!
//! A coin has three shares, one from each key, so a party lacks one. Its left verifier releases that
//! share, and its right verifier, who has it too, vouches for it with a hash.

use trefoil_bits::Prg;

use super::REJECT;
use crate::Peer::{self, Next, Previous};
use crate::keys::{Keys, Purpose};
use crate::link::Lane;
use crate::{Error, Tampering};

const SHARE_BYTES: usize = 32;
/// What a party sends for one coin: a hash and a share.
pub(super) const COIN_BYTES: usize = blake3::OUT_LEN + SHARE_BYTES;

/// This party's shares of a coin, from its first key and its second.
pub(super) struct Coin([[u8; SHARE_BYTES]; 2]);

impl Coin {
    /// Releases a coin to the next party, which must be bound by now, and vouches for the share that the previous party
    /// lacks. A hash tells that one nothing.
    pub fn release(lane: &Lane, keys: &Keys, purpose: Purpose, segment: u64) -> Result<Coin, Error> {
        let shares = [&keys.first, &keys.second].map(|key| key.bytes(purpose, segment));
        lane.send(Previous, hash_of(&shares[1]))?;
        lane.send(Next, shares[0])?;
        Ok(Coin(shares))
    }

    /// Learns the coin from the previous party.
    pub fn learn(self, lane: &Lane) -> Result<Prg, Error> {
        let Coin([first, second]) = self;
        // The share comes first: in its place the previous party may have rejected the last coin.
        let third = lane.recv_array(Previous)?;
        let vouched = lane.recv_array(Next)?;
        if hash_of(&third) != vouched {
            // Out of its place this is malformed, so the honest peer raises the alarm too.
            Peer::BOTH.into_iter().for_each(|peer| _ = lane.send(peer, REJECT));
            return Err(Tampering::FalseCoin.into());
        }
        let sum: [u8; SHARE_BYTES] = std::array::from_fn(|i| first[i] ^ second[i] ^ third[i]);
        let key = blake3::derive_key("trefoil mpc v2 coin", &sum);
        Ok(Prg::new(key.first_chunk().expect("a hash is longer than a key")))
    }
}

fn hash_of(share: &[u8; SHARE_BYTES]) -> [u8; blake3::OUT_LEN] {
    blake3::derive_key("trefoil mpc v2 share of a coin", share)
}
