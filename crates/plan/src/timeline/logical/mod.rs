//! The logical form of a query whose joins are all on the key, and the identities that take no choice.
//!
//! Nothing here knows of gates or costs.

pub mod algebra;
pub mod bands;
pub mod cases;
mod ceilings;
pub mod choices;
pub mod chronology;
pub mod display;
pub mod duplicates;
pub mod failures;
pub mod form;
pub mod intervals;
pub mod layers;
pub mod linear;
pub mod lookup;
pub mod one_sided;
pub mod pairs;
pub mod parts;
pub mod scalars;
mod sides;
mod signature;
pub mod strength;
pub mod thresholds;
pub mod totals;

use form::Row;
use trefoil_sql::{Constant, Scalar};

use form::Form;

/// What is publicly known of an expression's values.
#[derive(Clone, Copy, Debug)]
pub struct Domain {
    /// The least and the greatest, of an exact number or a date.
    pub bounds: Option<(i128, i128)>,
    /// How many there are, with NULL, if they are few enough to list.
    pub size: Option<usize>,
    pub is_nullable: bool,
}

/// Tells the domains of expressions over one row. The answer is `None` where scans cannot compute one.
pub trait Domains {
    /// The domain of `value` at the rows `row` that pass `filter`.
    fn domain(&mut self, form: &mut Form, row: Row, filter: &[Scalar], value: &Scalar) -> Option<Domain>;

    /// The values of that domain in ascending order, with NULL last, if they can be listed.
    fn values(
        &mut self,
        form: &mut Form,
        row: Row,
        filter: &[Scalar],
        value: &Scalar,
    ) -> Option<Vec<Constant>>;
}
