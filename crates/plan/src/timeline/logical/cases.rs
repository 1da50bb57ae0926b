//! Going through the values of a small domain one by one.
//!
//! An expression over two rows reads just one of them once the other's part in it is a constant. That costs a
//! scan for each value, which is far less than a sort if the values are few.

use trefoil_sql::{Comparison, Constant, Scalar};

use super::Domains;
use super::form::{Form, Row, Select};

/// More cases than this cost more than a sort.
pub const MAX_CASES: usize = 600;

/// Likewise if each case is moved through a sort.
const MAX_CASES_ACROSS_KEYS: usize = 40;

/// One value for each of some expressions.
#[derive(Clone, Default, PartialEq, Eq)]
pub struct Case(Vec<(Scalar, Scalar)>);

impl Case {
    /// The conditions that the expressions have these values.
    pub fn conditions(&self) -> impl Iterator<Item = Scalar> {
        self.0.iter().map(|(piece, value)| match value {
            Scalar::Literal(Constant::Null, _) => piece.clone().is_null(),
            _ => piece.clone().compare(Comparison::Eq, value.clone()),
        })
    }

    /// The combinations of `select` that are of this case.
    pub fn narrow(&self, select: &Select, form: &Form) -> Select {
        // A condition on one row stays as it is: the list of values may rely on it.
        let narrow = |term: &Scalar| if form.free(term).len() > 1 { self.apply(term) } else { term.clone() };
        Select {
            rows: select.rows.clone(),
            filter: select.filter.iter().map(narrow).chain(self.conditions()).collect(),
        }
    }

    /// What `scalar` is in this case. No row may be of the case, so an operator that could then fail keeps its operands.
    pub fn apply(&self, scalar: &Scalar) -> Scalar {
        if let Some((_, value)) = self.0.iter().find(|(piece, _)| piece == scalar) {
            return value.clone();
        }
        let applied = scalar.clone().map_children(&mut |child| self.apply(&child));
        if applied.can_fail_itself() && applied.can_fail_unguarded() { scalar.clone() } else { applied }
    }

    fn with(&self, piece: &Scalar, value: &Constant) -> Case {
        let mut case = self.clone();
        case.0.push((piece.clone(), Scalar::Literal(value.clone(), piece.ty())));
        case
    }
}

/// The fewest cases in each of which `scalars` no longer read one of their rows. They cover the rows that
/// pass `filter`. `None` if they are more than `most`.
pub fn cases(
    form: &mut Form,
    domains: &mut dyn Domains,
    scalars: &[Scalar],
    filter: &[Scalar],
    most: usize,
) -> Option<Vec<Case>> {
    let rows = form.free_in(scalars);
    // Nothing can be gathered at a row of any key, so that is the one to be rid of.
    if let Some(&row) = rows.iter().find(|&&row| form.is_of_any_key(row)) {
        return cases_of(form, domains, scalars, filter, row, most.min(MAX_CASES_ACROSS_KEYS));
    }
    rows.into_iter()
        .filter_map(|row| cases_of(form, domains, scalars, filter, row, most))
        .min_by_key(Vec::len)
}

/// The same for one `row`.
pub fn cases_of(
    form: &mut Form,
    domains: &mut dyn Domains,
    scalars: &[Scalar],
    filter: &[Scalar],
    row: Row,
    most: usize,
) -> Option<Vec<Case>> {
    // A case may have no rows, and what fails on its values would fail all the same.
    let mut fails_by_row = false;
    for scalar in scalars {
        scalar.walk(&mut |part| fails_by_row |= part.can_fail_itself() && form.reads(part, row));
    }
    if fails_by_row {
        return None;
    }
    let mut pieces = Vec::new();
    scalars.iter().try_for_each(|scalar| find_pieces(form, scalar, row, &mut pieces))?;
    let is_own = |term: &&Scalar| form.free(term) == [row].into() && !term.can_fail();
    let own: Vec<Scalar> = filter.iter().filter(is_own).cloned().collect();
    let mut cases = vec![Case::default()];
    for piece in pieces {
        if domains.domain(form, row, &own, &piece)?.size? * cases.len() > most {
            return None;
        }
        let values = domains.values(form, row, &own, &piece)?;
        cases = cases.iter().flat_map(|case| values.iter().map(|value| case.with(&piece, value))).collect();
    }
    let is_rid_of_row = |scalar: &Scalar| cases.iter().all(|case| !form.reads(&case.apply(scalar), row));
    scalars.iter().filter(|scalar| scalar.can_fail()).all(is_rid_of_row).then_some(cases)
}

/// Adds the largest parts of `scalar` that read `row` and no other. `None` if a column reads both.
pub fn find_pieces(form: &Form, scalar: &Scalar, row: Row, pieces: &mut Vec<Scalar>) -> Option<()> {
    if !form.reads(scalar, row) || pieces.contains(scalar) {
        Some(())
    } else if form.reads_only(scalar, row) && !scalar.can_fail() {
        pieces.push(scalar.clone());
        Some(())
    } else if scalar.as_column().is_some() {
        None
    } else {
        scalar.children().into_iter().try_for_each(|child| find_pieces(form, child, row, pieces))
    }
}
