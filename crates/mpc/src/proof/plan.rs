//! The rounds and sizes of a proof. They follow from the program alone.

use trefoil_bits::Line;
use trefoil_bits::kernels::{MASK_ROWS, POSITION_VARS, Row, TILES};

use super::coins::COIN_BYTES;

/// Each more halves the opening, and makes the second round half as expensive again. The soundness bound
/// counts on the upper end.
const ROW_VARS: std::ops::RangeInclusive<usize> = 3..=6;

/// A proof binds a word's positions, and then `row_vars` variables that number the rows in a group.
#[derive(Clone, Copy)]
pub(crate) struct Plan {
    /// The pages of products.
    pub pages: usize,
    /// The pages that are left when each family counts as one product.
    family_pages: usize,
    pub(super) row_vars: usize,
}

impl Plan {
    /// The weights, a message, the challenge, a message with the opening, and the verdict.
    pub const FLIGHTS: u32 = 5;
    /// With so many steps it has made its last pass over the gates. There is one step more than there are flights.
    pub const READING_STEPS: u32 = 4;

    pub(super) fn new(pages: usize, family_pages: usize) -> Plan {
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
