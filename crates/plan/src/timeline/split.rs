//! Going through the values of a small domain one by one.
//!
//! An expression over two rows that no rule can take apart reads just one of them once the other's
//! part in it is a constant. That costs a scan for each value, which is far less than a sort.

use trefoil_sql::{Comparison, Constant, Scalar};

use super::form::{Form, Row, Select};
use super::layers::Share;
use super::scalars::replaced;
use super::translate::MOST_BRANCHES;
use super::{NoRule, Planned, Planner};

/// One value for each of some expressions.
#[derive(Clone, Default)]
pub(super) struct Case(Vec<(Scalar, Scalar)>);

impl Case {
    /// The conditions that the expressions have these values.
    fn conditions(&self) -> impl Iterator<Item = Scalar> {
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

    /// What `scalar` is in this case.
    pub fn apply(&self, scalar: &Scalar) -> Scalar {
        self.0.iter().fold(scalar.clone(), |scalar, (piece, value)| replaced(scalar, piece, value))
    }
}

impl Planner<'_, '_> {
    /// The fewest cases in each of which `scalars` no longer read one of their rows.
    /// They cover the rows that pass `filter`.
    pub(super) fn cases(&mut self, scalars: &[Scalar], filter: &[Scalar]) -> Planned<Vec<Case>> {
        let each =
            self.form.free_in(scalars).into_iter().filter_map(|row| self.cases_of(scalars, filter, row).ok());
        each.min_by_key(Vec::len).ok_or(NoRule)
    }

    fn cases_of(&mut self, scalars: &[Scalar], filter: &[Scalar], row: Row) -> Planned<Vec<Case>> {
        let mut pieces = Vec::new();
        scalars.iter().try_for_each(|scalar| self.find_pieces(scalar, row, &mut pieces))?;
        let is_own = |term: &&Scalar| self.form.free(term) == [row].into() && !term.can_fail();
        let mut at = self.at(row, &filter.iter().filter(is_own).cloned().collect::<Vec<_>>())?;
        let mut cases = vec![Case::default()];
        for piece in pieces {
            let value = self.value(&mut at, &piece)?;
            value.domain_size().filter(|size| size * cases.len() <= MOST_BRANCHES).ok_or(NoRule)?;
            let entries = value.listing(&mut self.lowering.circuit).ok_or(NoRule)?.entries;
            let with = |case: &Case, entry: &Constant| {
                Case(
                    case.0
                        .iter()
                        .cloned()
                        .chain([(piece.clone(), Scalar::Literal(entry.clone(), piece.ty()))])
                        .collect(),
                )
            };
            cases = cases.iter().flat_map(|case| entries.iter().map(|entry| with(case, entry))).collect();
        }
        Ok(cases)
    }

    /// The largest parts of `scalar` that read `row` and no other.
    fn find_pieces(&self, scalar: &Scalar, row: Row, pieces: &mut Vec<Scalar>) -> Planned<()> {
        if !self.form.reads(scalar, row) || pieces.contains(scalar) {
            Ok(())
        } else if self.form.reads_only(scalar, row) && !scalar.can_fail() {
            pieces.push(scalar.clone());
            Ok(())
        } else if scalar.as_column().is_some() {
            Err(NoRule)
        } else {
            scalar.children().into_iter().try_for_each(|child| self.find_pieces(child, row, pieces))
        }
    }

    /// The same share in pieces, the keys of each of which read at most one row.
    pub(super) fn split_keys(&mut self, share: Share) -> Planned<Vec<Share>> {
        let read = self.form.free_in(&share.keys);
        if !read.is_subset(&share.select.rows) {
            return Err(NoRule);
        }
        if read.len() <= 1 {
            return Ok(vec![share]);
        }
        let mut shares = Vec::new();
        for case in self.cases(&share.keys, &share.select.filter)? {
            let apply =
                |scalars: &[Scalar]| scalars.iter().map(|scalar| case.apply(scalar)).collect::<Vec<_>>();
            let select = case.narrow(&share.select, &self.form);
            shares.extend(self.split_keys(Share {
                select,
                keys: apply(&share.keys),
                terms: apply(&share.terms),
                ..share
            })?);
            if shares.len() > MOST_BRANCHES {
                return Err(NoRule);
            }
        }
        Ok(shares)
    }
}
