//! The inner loops of the AND gate and its proof. `docs/protocol.md` says what they are for.
//!
//! They work on pages of 32,768 bits. Bit `T` of byte `p` of line `s` of a page is *position* `s` of the
//! *word* `(T, p)`: a page has 8 *tiles* `T` of 64 words of 64 positions. A page's weights come from one
//! random line `rho`: word `(T, p)` weighs `rho[p / 8] X^(8 (p % 8) + T)`.
//!
//! A party's shares of a product's factors are `(a, c)` and `(b, d)`. The proof is about `u = a + c`
//! and `v = b + d`.

mod ahead;
mod first_round;
mod fold;
mod gate;
mod grid;
mod second_round;
#[cfg(test)]
mod tests;

pub use ahead::Lookahead;
pub use first_round::FirstRound;
pub use gate::{Product, add_to, gate_share};
pub use grid::{ProductGrid, ROW_LINES, Row};
pub use second_round::{MASK_ROWS, SecondRound};

use crate::simd::Line;

/// Lines in a page.
pub const PAGE_LINES: usize = 1 << POSITION_VARS;
/// Bits in a page.
pub const PAGE_BITS: usize = PAGE_LINES * Line::BITS;
/// Variables that number the positions of a word.
pub const POSITION_VARS: usize = 6;
/// Tiles in a page.
pub const TILES: usize = 8;

/// The unit of the proof's work.
pub type Page = [Line; PAGE_LINES];

/// One page of one product of a gate.
pub struct ProductPage<'a> {
    /// a, b, c and d.
    pub operands: [&'a Page; 4],
    /// Whether each factor is complemented.
    pub flips: [bool; 2],
    /// The party's two shares of the gate's result, for one of its products; zeros for the others.
    pub results: [&'a Page; 2],
}
