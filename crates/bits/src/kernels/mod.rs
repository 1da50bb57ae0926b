//! The inner loops of the AND gate and its proof. `docs/protocol.md` says what they are for.
//!
//! They work on pages of 32,768 bits. Bit `b` of byte `p` of line `8 T + k` of a page is *position*
//! `8 k + b` of the *word* `(T, p)`: a page has 8 *tiles* `T` of 64 words of 64 positions. A page's
//! weights come from one random line `rho`: word `(T, p)` weighs `rho[p / 8] X^(8 (p % 8) + T)`.

mod fold;
mod gate;
mod grid;
#[cfg(test)]
mod tests;

pub use fold::{Fold, Weights, combine};
pub use gate::{add_product, add_product_share, add_to};
pub use grid::{BitGrid, FieldGrid, Row};

use crate::simd::Line;

/// Lines in a page.
pub const PAGE_LINES: usize = 64;
/// Bits in a page.
pub const PAGE_BITS: usize = PAGE_LINES * Line::BITS;
/// Variables that number the positions of a word.
pub const POSITION_VARS: usize = 6;
/// Variables that number the tiles of a page.
pub const TILE_VARS: usize = 3;

/// The unit of the proof's work.
pub type Page = [Line; PAGE_LINES];
