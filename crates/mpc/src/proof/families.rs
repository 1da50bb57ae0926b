//! Products with a factor in common. `x y + x y'` is `x (y + y')`, with any weights on `y` and `y'`, so the
//! second round takes a whole family as one product. The families follow from the program alone.

use std::collections::HashMap;
use std::hash::Hash;

/// A product's place in its segment, and which of its two factors is the family's.
pub(super) type Member = (usize, usize);

/// Given the names of each product's factors, puts it with the factor that more products have.
/// A product without names stays alone.
pub(super) fn families<Name: Copy + Eq + Hash>(products: &[Option<[Name; 2]>]) -> Vec<Vec<Member>> {
    let mut uses = HashMap::new();
    for name in products.iter().flatten().flatten() {
        *uses.entry(name).or_insert(0usize) += 1;
    }
    let (mut families, mut places) = (Vec::<Vec<Member>>::new(), HashMap::new());
    for (product, names) in products.iter().enumerate() {
        let common = names.as_ref().map_or(0, |[x, y]| usize::from(uses[y] > uses[x]));
        let place =
            names.map_or(families.len(), |names| *places.entry(names[common]).or_insert(families.len()));
        match families.get_mut(place) {
            Some(family) => family.push((product, common)),
            None => families.push(vec![(product, common)]),
        }
    }
    families
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn products_join_their_commoner_factor_on_either_side() {
        let products = [Some(['x', 'f']), None, Some(['f', 'y']), Some(['x', 'z']), None, Some(['z', 'f'])];
        assert_eq!(
            families(&products),
            [vec![(0, 1), (2, 0), (5, 1)], vec![(1, 0)], vec![(3, 0)], vec![(4, 0)]]
        );
    }
}
