//! Which lines of an arena's slabs are free, while a tape is laid out.

use std::collections::{BTreeMap, BTreeSet};

use super::arena::SLAB_LINES;

/// Shorter blocks are cut from ones of this length. They are never joined, and the one freed last is taken first.
const SHORT_LINES: usize = 256;

/// Lines are numbered through all slabs.
pub(super) struct Space {
    /// The free blocks: their lengths by their starts, and both by length.
    by_start: BTreeMap<usize, usize>,
    by_len: BTreeSet<(usize, usize)>,
    /// For each length, the starts of the free short blocks.
    short: Vec<Vec<usize>>,
    /// For each slab, the lines up to the last that was ever taken.
    pub slab_lines: Vec<usize>,
    /// Their sum.
    pub touched_lines: usize,
}

impl Space {
    pub fn new() -> Space {
        let (by_start, by_len, slab_lines, touched_lines) = Default::default();
        Space { by_start, by_len, short: vec![Vec::new(); SHORT_LINES], slab_lines, touched_lines }
    }

    /// The start of a block of so many lines, within one slab.
    pub fn take(&mut self, lines: usize) -> usize {
        if lines >= SHORT_LINES {
            return self.take_best_fit(lines);
        }
        self.short[lines].pop().unwrap_or_else(|| {
            let count = SHORT_LINES.div_ceil(lines);
            let start = self.take_best_fit(count * lines);
            self.short[lines].extend((1..count).rev().map(|block| start + block * lines));
            start
        })
    }

    fn take_best_fit(&mut self, lines: usize) -> usize {
        let (found, start) = self.by_len.range((lines, 0)..).next().copied().unwrap_or_else(|| {
            self.slab_lines.push(0);
            // The last line is left out, so that no two slabs are joined.
            (SLAB_LINES - 1, (self.slab_lines.len() - 1) * SLAB_LINES)
        });
        self.unlist(start);
        if found > lines {
            self.list(start + lines, found - lines);
        }
        let touched = &mut self.slab_lines[start / SLAB_LINES];
        let more = (start % SLAB_LINES + lines).saturating_sub(*touched);
        *touched += more;
        self.touched_lines += more;
        start
    }

    pub fn give_back(&mut self, start: usize, lines: usize) {
        if lines < SHORT_LINES {
            return self.short[lines].push(start);
        }
        let lines = lines + self.unlist(start + lines);
        match self.by_start.range(..start).next_back() {
            Some((&before, &len)) if before + len == start => {
                self.unlist(before);
                self.list(before, len + lines);
            }
            _ => self.list(start, lines),
        }
    }

    fn list(&mut self, start: usize, lines: usize) {
        self.by_start.insert(start, lines);
        self.by_len.insert((lines, start));
    }

    /// Returns the length of the free block at `start`, or zero.
    fn unlist(&mut self, start: usize) -> usize {
        self.by_start.remove(&start).inspect(|&lines| _ = self.by_len.remove(&(lines, start))).unwrap_or(0)
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn blocks_in_use_never_overlap_or_leave_their_slab(
            steps in prop::collection::vec((prop_oneof![1..600usize, 1..SLAB_LINES / 2], any::<Option<usize>>()), 1..200),
        ) {
            let (mut space, mut taken) = (Space::new(), Vec::<(usize, usize)>::new());
            for (lines, freed) in steps {
                let start = space.take(lines);
                prop_assert!(start % SLAB_LINES + lines <= space.slab_lines[start / SLAB_LINES].min(SLAB_LINES));
                prop_assert!(taken.iter().all(|&(other, len)| other + len <= start || start + lines <= other));
                taken.push((start, lines));
                if let Some(choice) = freed {
                    let (start, lines) = taken.swap_remove(choice % taken.len());
                    space.give_back(start, lines);
                }
            }
        }
    }
}
