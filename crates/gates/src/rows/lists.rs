//! What the two holders of a share work out in the clear while a [stored move](super::StoredMove) is made, and how they
//! read it again. **Snapshots store these lists, so a change needs a new [`super::StoredMove::VERSION`].**
//!
//! The last pass of a stored move follows two lists. The *list of chunks* says to which chunk each row goes, and the
//! rows take that chunk's slot in turn. The *list of places* has the count of each slot that arrives, and then the
//! place of each row that arrives.

use serde::{Deserialize, Serialize};
use trefoil_bits::{NOWHERE, Plane, advance, bits_for};

use super::{Overflow, PLACE_BITS, Seed, list, places};
use crate::Shape;

/// The bits of a stored seed, which are those of the generator's key.
pub const SEED_BITS: usize = 128;

/// The sizes of the last pass.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Listing {
    pub(super) from: Shape,
    /// Rows whose numbers lie beyond it are dropped.
    pub(super) to: Shape,
    /// The room for the rows that go from one chunk to one chunk.
    pub(super) slot: usize,
}

/// A rule by which the two holders of a share make a plane that only they know.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum PairRule {
    /// From the job's seed: the seed of the move with this name. Its control only says when to make it.
    Seed { name: [u8; 32] },
    /// From the bits of the rows' numbers: the list of chunks.
    Chunks(Listing),
    /// From the same: for each chunk, the count of its rows and a slot with their places.
    Slots(Listing),
    /// From the slots that have arrived: the list of places.
    Places(Listing),
}

/// Why a pair has no lists for the places that it has opened.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Unlisted {
    /// See [`Overflow`].
    Overflow,
    /// They would lose rows in every use of the move. A splice makes such places if its secret check fails.
    NoPermutation,
}

impl PairRule {
    pub(super) fn result_len(self) -> usize {
        match self {
            PairRule::Seed { .. } => SEED_BITS,
            PairRule::Chunks(listing) => listing.chunks_len(),
            PairRule::Slots(listing) => listing.to.chunks * listing.slot_len(),
            PairRule::Places(listing) => listing.places_len(),
        }
    }

    /// The plane, at a holder of the share whose seed of the job is `seed`.
    pub fn apply(self, seed: Option<&Seed>, chunk: usize, controls: &[&Plane]) -> Result<Plane, Unlisted> {
        let numbers = || spelled_by(controls);
        match self {
            PairRule::Seed { name } => {
                let hash = blake3::keyed_hash(seed.expect("a job that stores a move has seeds"), &name);
                Ok(Plane::from_bytes(SEED_BITS, &hash.as_bytes()[..SEED_BITS / 8]).expect("the length fits"))
            }
            PairRule::Chunks(listing) => Ok(listing.list_of_chunks(places(&numbers()))),
            PairRule::Slots(listing) => {
                listing.slots(places(&numbers())).map_err(|Overflow| Unlisted::Overflow)
            }
            PairRule::Places(listing) => listing.list_of_places(chunk, places(controls[0])),
        }
    }

    /// Panics unless each place that this rule is given is that of a row, and has not been `taken` by another. The pair
    /// checks only those that are kept, but the others would show it how many those are.
    pub(crate) fn assert_distinct_places(self, chunk: usize, controls: &[&Plane], taken: &mut Vec<bool>) {
        let PairRule::Slots(Listing { from, to, .. }) = self else { return };
        if chunk.is_multiple_of(from.chunks) {
            *taken = vec![false; from.rows().max(to.rows())];
        }
        for &place in places(&spelled_by(controls)) {
            let is_free = taken.get_mut(place as usize).is_some_and(|it| !std::mem::replace(it, true));
            assert!(is_free, "the opened places are no permutation");
        }
    }
}

/// The list of the numbers that have these `bits`.
fn spelled_by(bits: &[&Plane]) -> Plane {
    advance(&Plane::zeros(PLACE_BITS * bits[0].len()), bits, 1)
}

impl Listing {
    /// The number after the last chunk's stands for a row that is dropped.
    fn chunk_bits(self) -> usize {
        let greatest = self.to.chunks - usize::from(self.to.rows() >= self.from.rows());
        bits_for(greatest as u128).max(1)
    }

    fn place_bits(self) -> usize {
        bits_for(self.to.len as u128 - 1).max(1)
    }

    pub(super) fn chunks_len(self) -> usize {
        (self.from.len * self.chunk_bits()).next_multiple_of(64)
    }

    pub(super) fn places_len(self) -> usize {
        (self.counts_len() + self.to.len * self.place_bits()).next_multiple_of(64)
    }

    fn counts_len(self) -> usize {
        self.from.chunks * PLACE_BITS
    }

    /// The bits that [`PairRule::Slots`] has for one chunk.
    pub(super) fn slot_len(self) -> usize {
        (1 + self.slot) * PLACE_BITS
    }

    fn list_of_chunks(self, numbers: &[u32]) -> Plane {
        let chunks = numbers.iter().map(|number| (number / self.to.len as u32).min(self.to.chunks as u32));
        packed(chunks, self.chunk_bits(), self.chunks_len())
    }

    fn slots(self, numbers: &[u32]) -> Result<Plane, Overflow> {
        let (mut slots, len) = (vec![0; self.to.chunks * (1 + self.slot)], self.to.len as u32);
        for &number in numbers.iter().filter(|&&number| (number as usize) < self.to.rows()) {
            let slot = &mut slots[(number / len) as usize * (1 + self.slot)..][..1 + self.slot];
            slot[0] += 1;
            let last = slot[0] as usize;
            *slot.get_mut(last).ok_or(Overflow)? = number % len;
        }
        Ok(list(&slots))
    }

    fn list_of_places(self, chunk: usize, slots: &[u32]) -> Result<Plane, Unlisted> {
        let slots = || slots.chunks(1 + self.slot);
        let arrived = Vec::from_iter(slots().flat_map(|slot| &slot[1..=slot[0] as usize]).copied());
        let rows = self.from.rows().saturating_sub(chunk % self.to.chunks * self.to.len).min(self.to.len);
        let mut is_free = vec![true; rows];
        let take = |&place: &u32| is_free.get_mut(place as usize).is_some_and(std::mem::take);
        if arrived.len() != rows || !arrived.iter().all(take) {
            return Err(Unlisted::NoPermutation);
        }
        let counts = list(&Vec::from_iter(slots().map(|slot| slot[0])));
        let places = packed(arrived.into_iter(), self.place_bits(), self.places_len() - self.counts_len());
        Ok(Plane::concat(&[&counts, &places]))
    }

    /// For each row, its place in the slots, by a list of chunks.
    pub(super) fn dealt(self, chunks: &Plane) -> Vec<u32> {
        let (mut next, dropped) =
            (Vec::from_iter((0..=self.to.chunks).map(|to| to * self.slot)), self.to.chunks);
        let place = |chunk: u32| {
            let next = &mut next[chunk as usize];
            *next += 1;
            if chunk as usize == dropped { NOWHERE } else { *next as u32 - 1 }
        };
        unpacked(chunks, 0, self.chunk_bits(), self.from.len).map(place).collect()
    }

    /// For each place in the slots that arrive, where its row goes, by a list of places.
    pub(super) fn collected(self, list: &Plane) -> Vec<u32> {
        let (mut destinations, mut start) = (vec![NOWHERE; self.from.chunks * self.slot], self.counts_len());
        for (slot, &count) in destinations.chunks_mut(self.slot).zip(&places(list)[..self.from.chunks]) {
            let places = unpacked(list, start, self.place_bits(), count as usize);
            slot[..count as usize].iter_mut().zip(places).for_each(|(to, place)| *to = place);
            start += count as usize * self.place_bits();
        }
        destinations
    }
}

/// Numbers of `width` bits, end to end in a plane of `len` bits.
fn packed(numbers: impl Iterator<Item = u32>, width: usize, len: usize) -> Plane {
    let mut words = vec![0; len.div_ceil(64) + 1];
    for (number, at) in numbers.zip((0..).step_by(width)) {
        let shifted = u128::from(number) << (at % 64);
        words[at / 64] |= shifted as u64;
        words[at / 64 + 1] |= (shifted >> 64) as u64;
    }
    Plane::from_word_fn(len, |word| words[word])
}

/// So many of those numbers, from the bit `start` on.
fn unpacked(plane: &Plane, start: usize, width: usize, count: usize) -> impl Iterator<Item = u32> {
    assert!(start + count * width <= plane.len(), "a list is shorter than its counts");
    let (bytes, mask) = (bytemuck::cast_slice::<_, u8>(plane.lines()), (1 << width) - 1);
    (0..count).map(move |index| {
        let at = start + index * width;
        let byte = (at / 8).min(bytes.len() - 8);
        let word = u64::from_le_bytes(*bytes[byte..].first_chunk().expect("it ends within the plane"));
        (word >> (at - 8 * byte) & mask) as u32
    })
}

#[cfg(test)]
mod tests {
    use crate::Shape;
    use crate::plain::Bench;
    use crate::rows::{Across, MoveLayout, StoredMove};

    /// See journal/bugs/T6240.
    #[test]
    #[should_panic(expected = "no permutation")]
    fn places_that_repeat_among_the_dropped_rows_are_noticed() {
        let (mut bench, from, to) = (Bench::default(), Shape::new(2, 64), Shape::single(64));
        let places = bench.number(from, 7, &Vec::from_iter((0..128).map(|row| row.min(126))));
        let layout = MoveLayout { across: Some(Across::new(from, to)), ..MoveLayout::in_chunks(from) };
        let moved =
            StoredMove::make(&mut bench.circuit, layout, 0, &places).forward(&mut bench.circuit, &places);
        bench.run(&[(to, moved)]);
    }
}
