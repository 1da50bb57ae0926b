//! Where segments end, and the rounds and sizes of their proofs. All follow from the program alone.

use std::mem::take;

use trefoil_bits::Line;
use trefoil_bits::kernels::{PAGE_BITS, PAGE_LINES, POSITION_VARS, TILE_VARS};

/// A segment is closed once it has this many pages of products: 2^25 products.
const SEGMENT_PAGES: usize = 1024;
/// A round is a lull if the open segment is this many times as large.
const LULL_RATIO: usize = 64;
/// Up to this many pages, a proof saves two flights by skipping the round that binds the tiles.
const SMALL_PAGES: usize = 256;
/// The soundness bound counts on the upper end.
const LAST_VARS: std::ops::RangeInclusive<usize> = 3..=8;
/// The length of the seed of the weights.
pub(super) const SEED_BYTES: usize = 16;

/// The pages of a gate's products.
pub(super) fn pages_of(len: usize, products: usize) -> usize {
    len.div_ceil(PAGE_BITS) * products
}

/// Decides where segments end. Each method returns the pages of the segment that ends there, if one does.
#[derive(Default)]
pub(crate) struct Cutter {
    open_pages: usize,
    round_pages: usize,
}

impl Cutter {
    pub fn after_gate(&mut self, len: usize, products: usize) -> Option<usize> {
        self.open_pages += pages_of(len, products);
        self.round_pages += pages_of(len, products);
        if self.open_pages >= SEGMENT_PAGES { self.cut() } else { None }
    }

    /// In a lull, such as the top of a tree, the gates mostly wait for the network: the time to prove.
    pub fn after_round(&mut self) -> Option<usize> {
        let is_lull = take(&mut self.round_pages) * LULL_RATIO <= self.open_pages;
        if is_lull && self.open_pages > SMALL_PAGES { self.cut() } else { None }
    }

    pub fn cut(&mut self) -> Option<usize> {
        Some(take(&mut self.open_pages)).filter(|&pages| pages > 0)
    }
}

/// A proof binds a word's positions, then (unless it is small) a page's tiles, and then `last_vars`
/// variables that number the rows in a group.
#[derive(Clone, Copy)]
pub(crate) struct Plan {
    pub(super) pages: usize,
    pub(super) binds_tiles: bool,
    pub(super) last_vars: usize,
}

impl Plan {
    pub fn new(pages: usize) -> Plan {
        let plans = LAST_VARS.map(|last_vars| Plan { pages, binds_tiles: pages > SMALL_PAGES, last_vars });
        plans.min_by_key(Plan::bytes).expect("the range is not empty")
    }

    /// The lines that a page of one operand has been folded to when the last round begins.
    pub(super) fn rows_per_page(&self) -> usize {
        if self.binds_tiles { PAGE_LINES >> TILE_VARS } else { PAGE_LINES }
    }

    /// The rows of operands in a group. One more row, the last, holds the group's masks.
    pub(super) fn group_rows(&self) -> usize {
        (1 << self.last_vars) - 1
    }

    pub(super) fn groups(&self) -> usize {
        (self.pages * self.rows_per_page()).div_ceil(self.group_rows())
    }

    /// The elements on each side of the last inner product: two lines for each group.
    pub(super) fn side_len(&self) -> usize {
        2 * 8 * self.groups()
    }

    /// The variables that each round binds.
    pub(super) fn rounds(&self) -> Vec<usize> {
        let tiles = self.binds_tiles.then_some(TILE_VARS);
        [POSITION_VARS].into_iter().chain(tiles).chain([self.last_vars]).collect()
    }

    /// The elements of the prover's message in `round`: the grid, less what the verifiers can work out.
    pub(super) fn message_len(&self, round: usize) -> usize {
        let vars = self.rounds()[round] as u32;
        3usize.pow(vars) - if round == 0 { 2usize.pow(vars) } else { 1 }
    }

    /// The bytes that each party sends, in its three roles together.
    pub fn bytes(&self) -> u64 {
        let rounds = self.rounds();
        let messages: usize = (0..rounds.len()).map(|round| self.message_len(round)).sum();
        let challenges: usize = rounds[..rounds.len() - 1].iter().sum();
        let (opening, verdicts) = (self.side_len() + 1, 2);
        (SEED_BYTES + 8 * (messages + challenges + opening) + verdicts) as u64
    }

    /// The seed, a message for each round with a challenge between every two, and the verdict.
    pub fn flights(&self) -> u32 {
        2 * self.rounds().len() as u32 + 1
    }

    /// The memory of the folded rows (four operands as prover, two as each verifier), weights and grids.
    pub fn memory_bytes(&self) -> u64 {
        let grid = |vars: usize| 3usize.pow(vars as u32) + (8 << vars);
        let lines =
            self.pages * (8 * self.rows_per_page() + 3) + self.rounds().into_iter().map(grid).sum::<usize>();
        (lines * size_of::<Line>()) as u64
    }
}
