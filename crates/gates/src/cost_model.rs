//! The one exchange rate between bytes, products and rounds, by which plans and circuits choose their form.

use crate::{Cost, Moves};

/// To take a row through one pass of a shuffle, and to prove that, is as much work as so many products. It was measured
/// on narrow rows: 9.5 ns a row, and 0.43 ns for half of a gate. See `journal/a-bit-at-full-size.md`.
pub const PRODUCTS_PER_MOVED_ROW: u64 = 22;

/// A party of the default size has memory for tasks that move so many bits at once: 3 bytes for each, and 6 GB beside the
/// outputs that wait.
const BITS_IN_A_WAVE: u64 = 1 << 31;

/// What a network takes for each of the three. Costs are counted in *gates*: the time of one bit and one product.
///
/// A round is worth millions of gates. So circuits over whole large tables are lean and deep, and those over a few
/// rows are wide and shallow.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct CostModel {
    /// The delay between two parties, each way.
    pub delay_us: u64,
    /// The time in which a party sends one bit.
    pub bit_ps: u64,
    /// The time in which all of a party's processors compute and prove one product.
    pub product_ps: u64,
}

impl Default for CostModel {
    /// 5 ms each way, and links that keep up with the processors: 6.7 thousand million bits or products a second.
    fn default() -> CostModel {
        CostModel { delay_us: 5000, bit_ps: 149, product_ps: 149 }
    }
}

impl CostModel {
    /// The same, with links of this speed.
    pub fn with_mbit_s(self, mbit_s: u64) -> CostModel {
        CostModel { bit_ps: 1_000_000_u64.div_ceil(mbit_s), ..self }
    }

    /// How many gates are worth spending to save one round, in whole planes of 2^16 rows.
    pub fn gates_per_round(self) -> u64 {
        ((self.delay_us * 1_000_000 / (self.bit_ps + self.product_ps)) >> 16).max(1) << 16
    }

    /// Gates and rounds as one number.
    pub fn weigh(self, gates: u64, rounds: u64) -> u64 {
        gates + rounds * self.gates_per_round()
    }

    /// What it weighs at least to take so many `rows` through so many `passes` of a shuffle.
    pub fn weigh_moves(self, rows: usize, passes: u64) -> u64 {
        self.weigh_counted(Cost {
            moves: Moves { rows: rows as u64 * passes, most_bits: 0 },
            ..Cost::default()
        })
    }

    /// The place of the alternative to take. Of equal ones it is the first.
    ///
    /// Moves cost processor time and memory, which a party can add to more easily than to its links. So an alternative does not
    /// win by its fewer moves if it sends over 2% more than the one that would win without them.
    pub fn cheapest(self, costs: &[Cost]) -> Option<usize> {
        let by_gates =
            costs.iter().min_by_key(|&&cost| self.weigh_counted(Cost { moves: Moves::default(), ..cost }))?;
        let allowed = (0..costs.len()).filter(|&at| costs[at].gates <= by_gates.gates + by_gates.gates / 50);
        allowed.min_by_key(|&at| self.weigh_counted(costs[at]))
    }

    /// In how many waves the tasks of the largest pass run, because they do not fit in memory together. Each wave waits for all
    /// the rounds again. A party with more processors is taken to have as much more memory.
    fn waves(self, moves: Moves) -> u64 {
        let bits = BITS_IN_A_WAVE * CostModel::default().product_ps / self.product_ps.max(1);
        moves.most_bits.div_ceil(bits.max(1)).max(1)
    }

    /// A counted cost as one number.
    pub fn weigh_counted(self, cost: Cost) -> u64 {
        let products =
            u128::from(cost.products) + u128::from(cost.moves.rows) * u128::from(PRODUCTS_PER_MOVED_ROW);
        let time_ps =
            u128::from(cost.gates) * u128::from(self.bit_ps) + products * u128::from(self.product_ps);
        self.weigh(
            (time_ps / u128::from(self.bit_ps + self.product_ps)) as u64,
            u64::from(cost.rounds) * self.waves(cost.moves),
        )
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn slow_links_favour_fewer_bits() {
        let (usual, slow) = (CostModel::default(), CostModel::default().with_mbit_s(1000));
        assert_eq!(usual.gates_per_round(), 16 << 20);
        let few_bits = Cost { gates: 1 << 30, products: 5 << 30, rounds: 200, ..Cost::default() };
        let few_products = Cost { gates: 2 << 30, products: 2 << 30, rounds: 150, ..Cost::default() };
        assert!(usual.weigh_counted(few_products) < usual.weigh_counted(few_bits));
        assert!(slow.weigh_counted(few_bits) < slow.weigh_counted(few_products));
    }

    #[test]
    fn fewer_moves_win_only_for_about_the_same_bits() {
        let cost =
            |gates, rows| Cost { gates, products: gates, rounds: 0, moves: Moves { rows, most_bits: 0 } };
        let cheapest = |other| CostModel::default().cheapest(&[cost(1000, 10), other]);
        assert_eq!([cost(1010, 0), cost(1100, 0), cost(1000, 10)].map(cheapest), [Some(1), Some(0), Some(0)]);
    }

    #[test]
    fn each_wave_waits_for_the_rounds_again() {
        let weigh = |costs: CostModel, most_bits| {
            let cost = Cost { rounds: 10, moves: Moves { rows: 0, most_bits }, ..Cost::default() };
            costs.weigh_counted(cost) / costs.gates_per_round()
        };
        let (usual, larger) = (CostModel::default(), CostModel { product_ps: 37, ..CostModel::default() });
        assert_eq!([0, BITS_IN_A_WAVE, 4 * BITS_IN_A_WAVE].map(|bits| weigh(usual, bits)), [10, 10, 40]);
        assert_eq!(weigh(larger, 4 * BITS_IN_A_WAVE), 10);
    }
}
