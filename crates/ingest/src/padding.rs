//! All that a batch tells about its rows, unless the schema has partitions: roughly how many each table has.

use trefoil_schema::{Schema, Sizes};

/// Padmé leaves the smallest counts exact, so they are first rounded up to a multiple of this.
const LEAST_STEP: usize = 16;
/// A bound on the rows of a batch, so that a lying hospital cannot make a party plan without end.
pub(crate) const MAX_ROWS: usize = 1 << 30;

/// Why the row counts that a hospital declared are not those of any batch.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum BadSizes {
    #[error("the batch declares {declared} tables, but the schema has {expected}")]
    Tables { declared: usize, expected: usize },
    #[error("{0} is not a padded row count")]
    NotPadded(usize),
    #[error("a batch may have at most {MAX_ROWS} rows; send it in several parts")]
    TooLarge,
    #[error("the batch declares counts of its partitions that are not padded as they must be")]
    Counts,
    #[error("the batch declares a bound on its keys that does not follow from its padded rows")]
    Keys,
}

/// A row count rounded up as by Padmé (Nikitin et al., PETS 2019). It keeps only
/// `log2(log2(rows)) + 1` leading bits, which adds at most 6% above 256 rows and 3% above 65,536.
pub fn padded(rows: usize) -> usize {
    let rows = rows.next_multiple_of(LEAST_STEP);
    let Some(exponent) = rows.checked_ilog2() else { return 0 };
    rows.next_multiple_of(1 << (exponent - exponent.ilog2() - 1))
}

/// The sizes of a batch, from the padded row count that it declares for each table.
pub fn batch_sizes(schema: &Schema, table_rows: &[usize]) -> Result<Sizes, BadSizes> {
    if table_rows.len() != schema.tables.len() {
        return Err(BadSizes::Tables { declared: table_rows.len(), expected: schema.tables.len() });
    }
    if table_rows.iter().fold(0, |sum, &rows| rows.saturating_add(sum)) > MAX_ROWS {
        return Err(BadSizes::TooLarge);
    }
    match table_rows.iter().find(|&&rows| padded(rows) != rows) {
        Some(&rows) => Err(BadSizes::NotPadded(rows)),
        None => Ok(Sizes::new(schema, table_rows.to_vec()).without_derived_structures()),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn padding_is_small_and_stable() {
        assert_eq!([0, 1, 17, 1000, 4_000_000].map(padded), [0, 16, 32, 1024, 4_063_232]);
        for rows in (256..1 << 22).step_by(97) {
            assert!(padded(rows) >= rows && padded(rows) <= rows + rows / 16);
            assert_eq!(padded(padded(rows)), padded(rows));
        }
    }

    #[test]
    fn declared_counts_are_not_trusted() {
        let schema = Schema::parse("CREATE TABLE t (a INT)", 1).unwrap();
        assert_eq!(batch_sizes(&schema, &[17]), Err(BadSizes::NotPadded(17)));
        assert_eq!(batch_sizes(&schema, &[usize::MAX]), Err(BadSizes::TooLarge));
        assert_eq!(batch_sizes(&schema, &[]), Err(BadSizes::Tables { declared: 0, expected: 1 }));
    }
}
