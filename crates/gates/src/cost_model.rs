//! The one exchange rate between bytes, products and rounds, by which plans and circuits choose their form.

use crate::Cost;

/// What a network takes for each of the three. Costs are counted in *gates*: the time of one bit and one product.
///
/// A round is worth millions of gates. So circuits over whole large tables are lean and deep, and those over a few
/// rows are wide and shallow.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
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

    /// A counted cost as one number.
    pub fn weigh_counted(self, cost: Cost) -> u64 {
        let time_ps = u128::from(cost.gates) * u128::from(self.bit_ps)
            + u128::from(cost.products) * u128::from(self.product_ps);
        self.weigh((time_ps / u128::from(self.bit_ps + self.product_ps)) as u64, cost.rounds.into())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn slow_links_favour_fewer_bits() {
        let (usual, slow) = (CostModel::default(), CostModel::default().with_mbit_s(1000));
        assert_eq!(usual.gates_per_round(), 16 << 20);
        let few_bits = Cost { gates: 1 << 30, products: 5 << 30, rounds: 200 };
        let few_products = Cost { gates: 2 << 30, products: 2 << 30, rounds: 150 };
        assert!(usual.weigh_counted(few_products) < usual.weigh_counted(few_bits));
        assert!(slow.weigh_counted(few_bits) < slow.weigh_counted(few_products));
    }
}
