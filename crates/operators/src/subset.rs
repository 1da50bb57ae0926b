//! Whether a query's rows are among those of a partial index.

use num_bigint::BigInt;
use trefoil_schema::{Column, Encoding, Subset};
use trefoil_sql::{ColumnId, Constant, Scalar};

use crate::expression::restrictions;
use crate::value::Set;

/// Whether `condition` is true only of rows in the `subset`, by what it says of `id`. That is the subset's `column`.
pub fn implies_subset(condition: &Scalar, id: ColumnId, column: &Column, subset: &Subset) -> bool {
    let own = restrictions(condition).into_iter().filter(|(restricted, _)| *restricted == id);
    let sets: Vec<Set> = own.map(|(_, set)| set).collect();
    if sets.is_empty() {
        return false;
    }
    let (possible, flips) = (Set::shared_by(&sets, sets.len()), &subset.flips);
    let wanted = match &column.encoding {
        &Encoding::Offset { min, max } => possible.flips_among_numbers(&min.into(), &max.into()),
        &Encoding::Bytes(len) => possible.flips_among_texts(len),
        Encoding::Dictionary(texts) => {
            let codes = (0_usize..).zip(texts);
            let codes = codes.filter(|(_, text)| possible.contains(&Constant::Text(text.to_string())));
            codes.flat_map(|(code, _)| [code.into(), (code + 1).into()]).collect()
        }
    };
    wanted.chunks(2).all(|range| {
        let passed = flips.partition_point(|&flip| BigInt::from(flip) <= range[0]);
        let ends_in_time = |&flip: &u128| range.get(1).is_some_and(|end| *end <= BigInt::from(flip));
        passed % 2 == 1 && flips.get(passed).is_none_or(ends_in_time)
    })
}
