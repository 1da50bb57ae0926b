//! Tells long integers that a program has rounded from those that are whole.
//!
//! No single value shows that. But rounding puts every value of a column on one coarse grid, and a true identifier lies
//! on a grid only by a chance of one in the grid's step.

use crate::files::RowPlace;

/// A column is refused if true identifiers would all lie on a grid less often than once in so many times.
const ODDS: u128 = 1_000_000;
/// Every grid has all smaller integers.
const FIRST_ROUNDED: u128 = 10_u128.pow(f64::DIGITS);

/// The integers that some program can write.
#[derive(Clone, Copy)]
enum Grid {
    /// Those that a float holds exactly, as R writes them.
    Floats,
    /// Those with so many digits, and then zeros.
    Digits(u32),
}

/// Spreadsheets and casts in SQL keep 15 digits. The shortest spelling of a float has at most 17.
const GRIDS: [Grid; 3] = [Grid::Floats, Grid::Digits(f64::DIGITS), Grid::Digits(17)];

impl Grid {
    /// The distance between its integers of this size.
    fn step(self, size: u128) -> u128 {
        match self {
            Grid::Floats => 1 << (size.ilog2() + 1).saturating_sub(f64::MANTISSA_DIGITS),
            Grid::Digits(kept) => 10_u128.pow((size.ilog10() + 1).saturating_sub(kept)),
        }
    }
}

/// What a column has shown of one grid.
#[derive(Clone, Default)]
struct Evidence {
    is_refuted: bool,
    /// Distinct values on the grid, until they suffice. Each at least doubles the odds, so there are at most 20.
    values: Vec<i128>,
    /// The product of their steps.
    odds: Option<u128>,
    /// The last of them, if it is in the present source.
    last: Option<(RowPlace, i128)>,
}

impl Evidence {
    fn suffices(&self) -> bool {
        self.odds.is_some_and(|odds| odds > ODDS)
    }
}

/// What has been seen of one column's long integers.
#[derive(Clone, Default)]
pub(in crate::files) struct Rounding([Evidence; GRIDS.len()]);

impl Rounding {
    pub(super) fn note(&mut self, row: RowPlace, value: i128) {
        let size = value.unsigned_abs();
        if size < FIRST_ROUNDED {
            return;
        }
        for (grid, evidence) in GRIDS.iter().zip(&mut self.0).filter(|(_, evidence)| !evidence.is_refuted) {
            let step = grid.step(size);
            evidence.is_refuted = !size.is_multiple_of(step);
            if step > 1 && !evidence.suffices() && !evidence.values.contains(&value) {
                evidence.values.push(value);
                evidence.odds = Some(step.saturating_mul(evidence.odds.unwrap_or(1)));
                evidence.last = Some((row, value));
            }
        }
    }

    /// A value of a column that has been rounded.
    pub(super) fn suspect(&self) -> Option<(RowPlace, i128)> {
        self.0.iter().find(|evidence| !evidence.is_refuted && evidence.suffices())?.last
    }

    /// What the column's next source begins with. The parts of a folder may each be too short to show anything, and a
    /// sound file does not vouch for the next.
    pub(in crate::files) fn carried_on(self) -> Self {
        Self(self.0.map(|evidence| match evidence.is_refuted || evidence.suffices() {
            true => Evidence::default(),
            false => Evidence { last: None, ..evidence },
        }))
    }
}
