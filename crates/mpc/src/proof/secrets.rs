//! What a party draws from its keys for one proof, apart from the coins.

use bytemuck::cast_slice_mut;
use trefoil_bits::kernels::{MASK_ROWS, Row, add_to};
use trefoil_bits::{Element, Isa, Line, Prg};

use crate::keys::{Keys, Purpose};
use crate::{Party, Peer};

pub(super) struct Secrets<'a> {
    pub party: Party,
    pub keys: &'a Keys,
    pub segment: u64,
}

impl Secrets<'_> {
    /// `message` under a pad from each key. The three parties' pads cancel, and a receiver lacks one key.
    pub fn pad(&self, round: usize, message: &[Element]) -> Vec<Element> {
        let [first, second] = [&self.keys.first, &self.keys.second]
            .map(|key| key.elements(Purpose::Pads, self.segment, &[round as u8], message.len()));
        message.iter().zip(first).zip(second).map(|((&element, a), b)| element + a + b).collect()
    }

    /// Writes the masks of a group. Like the rows of data, the three parties' masks sum to zero.
    pub fn masks(&self) -> impl FnMut(usize, &mut [Row]) {
        let [first, second] = [&self.keys.first, &self.keys.second]
            .map(|key| Prg::new(&key.bytes(Purpose::RowMasks, self.segment)));
        move |group, rows| {
            let (rows, mut other) =
                (cast_slice_mut(rows), [Line::ZERO; size_of::<[Row; MASK_ROWS]>() / size_of::<Line>()]);
            first.fill(group as u64, 0, rows);
            second.fill(group as u64, 0, &mut other);
            add_to(Isa::best(), rows, &other);
        }
    }

    /// The point at which this party and `peer` check the third party.
    ///
    /// The third party knows the two other such points, and could search for keys that suit it. The masks
    /// hide both openings if no coordinate is zero and the last ones differ, so that is not left to chance.
    pub fn second_challenge(&self, peer: Peer, vars: usize) -> Vec<Element> {
        let (key, key_number) = match peer {
            Peer::Previous => (&self.keys.first, self.party.index()),
            Peer::Next => (&self.keys.second, self.party.peer(peer).index()),
        };
        // Five zeros are beyond any search.
        let elements = key.elements(Purpose::SecondChallenge, self.segment, &[], vars + 4);
        let mut point: Vec<_> =
            elements.into_iter().filter(|&element| element != Element::ZERO).take(vars).collect();
        point[vars - 1].0 = point[vars - 1].0 & !3 | key_number as u64;
        point
    }
}

#[cfg(test)]
mod tests {
    use bytemuck::Zeroable;

    use super::*;
    use crate::keys::Key;

    /// The keys of the three parties. Key `i` is made of the byte `seeds[i]`.
    fn ring(seeds: [u8; 3]) -> [Keys; 3] {
        let key = |i: usize| Key::new(&[0; 32], [&[seeds[i % 3]; 32]; 2]);
        [0, 1, 2].map(|i| Keys { first: key(i), second: key(i + 1) })
    }

    fn secrets(keys: &[Keys; 3]) -> [Secrets<'_>; 3] {
        Party::ALL.map(|party| Secrets { party, keys: &keys[party.index()], segment: 0 })
    }

    /// What party 1 hides from party 0, and party 2 from party 0.
    fn hidden(seeds: [u8; 3]) -> Vec<Element> {
        let keys = ring(seeds);
        let [_, next, previous] = secrets(&keys);
        let mut rows = [[Row::zeroed(); MASK_ROWS]; 2];
        previous.masks()(0, &mut rows[0]);
        previous.masks()(1, &mut rows[1]);
        let pads = [0, 1].map(|round| next.pad(round, &[Element::ZERO; 30]));
        [bytemuck::cast_slice(&rows), &pads.concat()[..]].concat()
    }

    #[test]
    fn pads_and_masks_never_repeat_and_depend_on_the_key_that_their_receiver_lacks() {
        let mut all: Vec<u64> = [hidden([0, 1, 2]), hidden([0, 1, 3])].concat().iter().map(|x| x.0).collect();
        let count = all.len();
        all.sort_unstable();
        all.dedup();
        assert_eq!(all.len(), count);
    }

    #[test]
    fn second_challenges_end_differently_even_if_the_keys_are_equal() {
        let keys = ring([5; 3]);
        let points = secrets(&keys).map(|secrets| Peer::BOTH.map(|peer| secrets.second_challenge(peer, 4)));
        for (party, [as_left, as_right]) in points.iter().enumerate() {
            assert_ne!(as_left[3], as_right[3]);
            assert_eq!(as_right, &points[(party + 1) % 3][0]);
        }
    }
}
