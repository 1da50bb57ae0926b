//! What the researcher opens: a table, or one error.

use trefoil_circuits::word;
use trefoil_gates::{Circuit, Shape, Wire};
use trefoil_operators::{Faults, Finished, Page, Table, Value, finish};
use trefoil_sql::{ColumnIds, Constant, Field, Type};

use crate::fixed::Fixed;
use crate::rows::ONE_ROW;

/// The format of estimates and standard errors.
pub const TOP: i32 = 50;
pub const POINT: i32 = 60;
const DECIMALS: u8 = 18;
/// A standard error is shown to so many bits, and its estimate to the same place. Lower bits would tell only of rounding.
pub const SHOWN_BITS: i32 = 20;

/// Messages, each with one row that says whether it applies. Only the first that does is opened.
pub type Errors = Vec<(String, Wire)>;

/// Vectors with an element for each term.
pub struct Report {
    pub terms: Vec<String>,
    /// Empty, unless the terms are points of curves.
    pub times: Vec<i64>,
    pub is_listed: Wire,
    pub is_null: Wire,
    pub estimates: Fixed,
    pub std_errors: Fixed,
    /// The rows behind it.
    pub rows: Fixed,
    pub errors: Errors,
}

impl Report {
    pub fn finish(self, c: &mut Circuit) -> Finished {
        let (mut faults, mut is_sound) = (Faults::default(), Wire::ONE);
        for (message, applies) in &self.errors {
            faults.raise(ONE_ROW, c.and(is_sound, *applies), message);
            is_sound = c.and(is_sound, !*applies);
        }
        let is_shown =
            Vec::from_iter((-POINT..=TOP).map(|place| !self.std_errors.exceeds(c, place + SHOWN_BITS)));
        let [estimates, std_errors] = [&self.estimates, &self.std_errors].map(|numbers| {
            let shown = Fixed::signed(word::and(c, &numbers.places(TOP + 1, POINT), &is_shown), POINT);
            let units = shown.times(c, &Fixed::of_units(10_u64.pow(DECIMALS.into()), 0), 0).number();
            Value::exact(Type::Decimal { scale: DECIMALS }, units).with_null(self.is_null)
        });
        let terms = Vec::from_iter(self.terms.into_iter().map(Constant::Text));
        let mut columns = vec![
            ("term", Value::public(c, Type::Text, &terms)),
            ("estimate", estimates),
            ("std_error", std_errors),
            ("n", Value::exact(Type::Integer, self.rows.number()).with_null(self.is_null)),
        ];
        if !self.times.is_empty() {
            let times = Vec::from_iter(self.times.iter().map(|&time| Constant::Number(time.into())));
            columns.push(("time", Value::public(c, Type::Integer, &times)));
        }
        let mut table =
            Table { shape: Shape::single(terms.len()), valid: self.is_listed, columns: [].into() };
        let mut ids = ColumnIds::default();
        let fields = columns.into_iter().map(|(name, value)| {
            let column = ids.fresh(value.ty());
            table.columns.insert(column, value);
            Field { name: name.to_owned(), column, declared: None }
        });
        let fields = Vec::from_iter(fields);
        finish(c, &faults, &table, &fields, Page::default(), None)
    }
}
