//! Where segments end, and the rounds and sizes of their proofs. All follow from the program alone.

use std::hash::Hash;
use std::mem::take;

use trefoil_bits::Line;
use trefoil_bits::kernels::{MASK_ROWS, PAGE_BITS, POSITION_VARS, Row, TILES};

use super::coins::COIN_BYTES;
use super::families::{Member, families};

/// A segment is closed once it has this many pages of products: 2^25 products.
const SEGMENT_PAGES: usize = 1024;
/// A round is a lull if the open segment is this many times as large.
const LULL_RATIO: usize = 64;
/// A lull closes only a segment of more pages than this, because each proof has a fixed cost.
const SMALL_PAGES: usize = 256;
/// Each more halves the opening, and makes the second round half as expensive again. The soundness bound
/// counts on the upper end.
const ROW_VARS: std::ops::RangeInclusive<usize> = 3..=7;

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

/// A proof binds a word's positions, and then `row_vars` variables that number the rows in a group.
#[derive(Clone, Copy)]
pub(crate) struct Plan {
    pub(super) pages: usize,
    /// The pages that are left when each family counts as one product.
    family_pages: usize,
    pub(super) row_vars: usize,
}

impl Plan {
    /// The weights, a message, the challenge, a message with the opening, and the verdict.
    pub const FLIGHTS: u32 = 5;

    /// For products of these lengths, whose factors have these names.
    pub fn of_products<Name: Copy + Eq + Hash>(lens: &[usize], names: &[Option<[Name; 2]>]) -> Plan {
        Plan::of_families(lens, &families(names))
    }

    pub(super) fn of_families(lens: &[usize], families: &[Vec<Member>]) -> Plan {
        let pages = lens.iter().map(|&len| pages_of(len, 1)).sum();
        let family_pages = families.iter().map(|family| pages_of(lens[family[0].0], 1)).sum();
        let plans = ROW_VARS.map(|row_vars| Plan { pages, family_pages, row_vars });
        plans.min_by_key(Plan::bytes).expect("the range is not empty")
    }

    /// An opening has one row for each group.
    pub(super) fn opening_bytes(&self) -> usize {
        (self.family_pages * TILES).div_ceil((1 << self.row_vars) - MASK_ROWS) * size_of::<Row>()
    }

    /// The elements of a party's message in `round`: the grid, less what the verifiers can work out.
    pub(super) fn message_len(&self, round: usize) -> usize {
        match round {
            0 => grid_points(POSITION_VARS) - (1 << POSITION_VARS),
            _ => grid_points(self.row_vars) - 1,
        }
    }

    /// The bytes that each party sends, in its three roles together.
    pub fn bytes(&self) -> u64 {
        let (coins, claims, verdicts) = (2, 1, 2);
        let elements = self.message_len(0) + self.message_len(1) + claims;
        (coins * COIN_BYTES + 8 * elements + self.opening_bytes() + verdicts) as u64
    }

    /// The memory of the weights, the lists of pages, the larger grid, and the openings with their copies.
    pub fn memory_bytes(&self) -> u64 {
        let vars = self.row_vars.max(POSITION_VARS);
        let lines = 4 * self.pages + grid_points(vars);
        (lines * size_of::<Line>() + (2 << vars) * size_of::<Row>() + 6 * self.opening_bytes()) as u64
    }
}

fn grid_points(vars: usize) -> usize {
    3usize.pow(vars as u32)
}
