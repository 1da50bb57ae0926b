//! Products with a factor in common. `x y + x y'` is `x (y + y')`, with any weights on `y` and `y'`, so the
//! second round takes a whole family as one product. The families follow from the program alone.

use std::hash::Hash;

use rustc_hash::FxHashMap;

/// A product's place in its segment, and which of its two factors is the family's.
pub(super) type Member = (usize, usize);

/// Given the names of each product's factors, puts it with the factor that more products have. Returns the members
/// family by family.
pub(super) fn families<Name: Copy + Eq + Hash>(products: &[[Name; 2]]) -> impl Iterator<Item = Member> {
    // For each factor, its uses and the first product of its family.
    let mut factors = FxHashMap::with_capacity_and_hasher(2 * products.len(), Default::default());
    for &name in products.as_flattened() {
        factors.entry(name).or_insert((0usize, None)).0 += 1;
    }
    let join = |(product, names @ [x, y]): (usize, &[Name; 2])| {
        let common = usize::from(factors[y].0 > factors[x].0);
        let (_, first) = factors.get_mut(&names[common]).expect("it was counted");
        (*first.get_or_insert(product), (product, common))
    };
    let mut members: Vec<(usize, Member)> = products.iter().enumerate().map(join).collect();
    members.sort_by_key(|&(family, _)| family);
    members.into_iter().map(|(_, member)| member)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn products_join_their_commoner_factor_on_either_side() {
        let products = [['x', 'f'], ['a', 'b'], ['f', 'y'], ['x', 'z'], ['c', 'd'], ['z', 'f']];
        assert_eq!(Vec::from_iter(families(&products)), [(0, 1), (2, 0), (5, 1), (1, 0), (3, 0), (4, 0)]);
    }
}
