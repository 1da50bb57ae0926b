//! A uniformly random order of a list, by Fisher and Yates's method.

use bytemuck::cast_slice;

use crate::Prg;
use crate::simd::{Isa, Line, dispatch, prefetch};

/// The swaps that are drawn at once.
const BATCH: usize = 1024;
const BATCH_LINES: usize = BATCH * size_of::<u32>() / size_of::<Line>();
/// A swap's item is asked for so many swaps before its use.
const AHEAD: usize = 32;
/// Where the words of a stream begin that replace refused ones. Each swap has so many lines there to itself.
const SPARE_LINES: u64 = 1 << 30;

/// Swap `i` exchanges item `i` with a uniformly random one up to it. Each follows from its own words of a key stream, so
/// the swaps can be undone without being kept.
#[derive(Clone, Copy)]
pub struct RandomOrder<'a> {
    /// The key.
    pub prg: &'a Prg,
    /// The stream, which must serve nothing else.
    pub stream: u64,
}

impl RandomOrder<'_> {
    /// Makes the swaps on the numbers below `len`, and appends them to an empty list.
    pub fn numbers(self, len: usize, list: &mut Vec<u32>) {
        assert!(list.is_empty());
        for first in (0..len).step_by(BATCH) {
            let end = len.min(first + BATCH);
            list.extend(first as u32..end as u32);
            let places = self.places(first);
            swap_in_turn(list, &places, first, 0..end - first);
        }
    }

    /// Makes the swaps from the last to the first, which is the inverse order.
    pub fn undo(self, items: &mut [u32]) {
        for first in (0..items.len()).step_by(BATCH).rev() {
            let (count, places) = (BATCH.min(items.len() - first), self.places(first));
            swap_in_turn(items, &places, first, (0..count).rev());
        }
    }

    /// The other item of each swap from number `first` on, by Lemire's method (TOMACS 2019). It refuses the few words that
    /// would make some places likelier than others.
    fn places(self, first: usize) -> [u32; BATCH] {
        assert!(first < 1 << 31);
        let (mut lines, mut places) = ([Line::ZERO; BATCH_LINES], [0; BATCH]);
        self.prg.fill(self.stream, (first / BATCH * BATCH_LINES) as u64, &mut lines);
        let runs = places.as_chunks_mut::<64>().0.iter_mut().zip(cast_slice::<Line, [u32; 64]>(&lines));
        dispatch!(Isa::best(), _V => for (run, (places, words)) in runs.enumerate() {
            let (least_bound, mut is_doubtful) = ((first + 64 * run + 1) as u32, false);
            for at in 0..64 {
                let bound = least_bound + at as u32;
                let product = u64::from(words[at]) * u64::from(bound);
                places[at] = (product >> 32) as u32;
                is_doubtful |= (product as u32) < bound;
            }
            if is_doubtful {
                self.redraw(least_bound, words, places);
            }
        });
        places
    }

    #[cold]
    fn redraw(self, least_bound: u32, words: &[u32], places: &mut [u32]) {
        for ((place, &word), bound) in places.iter_mut().zip(words).zip(least_bound..) {
            if scaled_below(word, bound).is_none() {
                let spare = |line| {
                    let mut words = [Line::ZERO];
                    self.prg.fill(self.stream, u64::from(bound) * SPARE_LINES + line, &mut words);
                    cast_slice(&words).iter().find_map(|&word| scaled_below(word, bound))
                };
                *place = (0..SPARE_LINES).find_map(spare).expect("most words are taken");
            }
        }
    }
}

fn scaled_below(word: u32, bound: u32) -> Option<u32> {
    let product = u64::from(word) * u64::from(bound);
    (product as u32 >= bound || product as u32 >= bound.wrapping_neg() % bound)
        .then_some((product >> 32) as u32)
}

/// For each of `turns`, swaps item `first + turn` with item `places[turn]`.
#[inline(always)]
fn swap_in_turn(
    items: &mut [u32],
    places: &[u32; BATCH],
    first: usize,
    turns: impl Iterator<Item = usize> + Clone,
) {
    let start = items.as_ptr();
    let fetch = |turn: usize| prefetch(start.wrapping_add(places[turn] as usize).cast());
    let (mut ahead, mut turns) = (turns.clone(), turns);
    ahead.by_ref().take(AHEAD).for_each(fetch);
    for (later, turn) in ahead.zip(turns.by_ref()) {
        fetch(later);
        items.swap(first + turn, places[turn] as usize);
    }
    turns.for_each(|turn| items.swap(first + turn, places[turn] as usize));
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_swaps_are_undone_in_reverse() {
        let order = RandomOrder { prg: &Prg::new(&[5; 16]), stream: 1 };
        for len in [0, 1, 2, 33, BATCH, BATCH + 1, 300_000] {
            let mut numbers = Vec::new();
            order.numbers(len, &mut numbers);
            assert!(len < 33 || !numbers.is_sorted());
            order.undo(&mut numbers);
            assert!(numbers.into_iter().eq(0..len as u32));
        }
    }

    /// With a bound of 3 * 2^29 and no refusals, one residue of the places would have only a quarter of the words.
    #[test]
    fn places_are_uniform_where_many_words_are_refused() {
        let (prg, first, mut residues) = (Prg::new(&[5; 16]), 3 << 29, [0i32; 3]);
        let places = |stream| RandomOrder { prg: &prg, stream }.places(first - BATCH);
        assert!(Isa::available().into_iter().all(|isa| isa.as_best(|| places(0)) == places(0)));
        (0..6000).for_each(|stream| residues[places(stream)[BATCH - 1] as usize % 3] += 1);
        assert!(residues.iter().all(|count| (count - 2000).abs() < 180), "{residues:?}");
    }
}
