//! Going through the values of a small domain one by one.
//!
//! An expression over two rows that no rule can take apart reads just one of them once the other's
//! part in it is a constant. That costs a scan for each value, which is far less than a sort.

use trefoil_gates::Wire;
use trefoil_sql::{Comparison, Constant, Function, Scalar, Type};

use super::algebra::unguarded_total;
use super::form::{Definition, Form, Kind, Row, Select};
use super::layers::Share;
use super::scalars::{guarded, is_true, not_null, replaced};
use super::translate::MAX_BRANCHES;
use super::{NoRule, Planned, Planner};

/// About what it costs to sort a large table by the key and one more column, in gates a row.
const GATES_TO_SORT: u64 = 25_000;
/// Keys with fewer rows than this are counted by their number without a sort.
const MANY_ROWS: usize = 512;
/// So many cases are always worth it.
pub(super) const FEW_CASES: usize = 4;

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

    fn of_share(&self, share: &Share, form: &Form) -> Share {
        let [keys, terms] = [&share.keys, &share.terms]
            .map(|scalars| scalars.iter().map(|scalar| self.apply(scalar)).collect());
        Share { select: self.narrow(&share.select, form), keys, terms, is_plain: share.is_plain }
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

    /// Builds two of many alike `cases`, to see whether all of them would be more expensive than a sort.
    pub(super) fn try_out<T>(
        &mut self,
        cases: &[T],
        mut build: impl FnMut(&mut Self, &T) -> Planned<Vec<Wire>>,
    ) -> Planned<()> {
        if cases.len() <= FEW_CASES {
            return Ok(());
        }
        // The first pays for what all of them share.
        build(self, &cases[0])?;
        let (size, mark) = (self.lowering.circuit.size(), self.lowering.circuit.mark());
        let wires = build(self, &cases[cases.len() / 2])?;
        let c = &self.lowering.circuit;
        let gates =
            c.cost_since(mark, &wires).products * cases.len() as u64 / self.timeline.keys.shape.rows() as u64;
        let operations = size + (c.size() - size) * cases.len();
        (gates <= GATES_TO_SORT && operations <= self.max_operations).then_some(()).ok_or(NoRule)
    }

    fn cases_of(&mut self, scalars: &[Scalar], filter: &[Scalar], row: Row) -> Planned<Vec<Case>> {
        let mut pieces = Vec::new();
        scalars.iter().try_for_each(|scalar| self.find_pieces(scalar, row, &mut pieces))?;
        let is_own = |term: &&Scalar| self.form.free(term) == [row].into() && !term.can_fail();
        let mut at = self.at(row, &filter.iter().filter(is_own).cloned().collect::<Vec<_>>())?;
        let mut cases = vec![Case::default()];
        for piece in pieces {
            let value = self.value(&mut at, &piece)?;
            value.domain_size().filter(|size| size * cases.len() <= MAX_BRANCHES).ok_or(NoRule)?;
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
        let pieces = match self.by_branches(&share) {
            Some(pieces) => pieces,
            None => self
                .cases(&share.keys, &share.select.filter)?
                .iter()
                .map(|case| case.of_share(&share, &self.form))
                .collect(),
        };
        let mut shares = Vec::new();
        for piece in pieces {
            shares.extend(self.split_keys(piece)?);
            (shares.len() <= MAX_BRANCHES).then_some(()).ok_or(NoRule)?;
        }
        Ok(shares)
    }

    /// If keys are grouped by their number of rows, the keys with few and those with many. The former
    /// make few groups. Of the latter there can be only few, so they are quickly sorted.
    pub(super) fn by_size(&mut self, share: Share) -> Vec<Share> {
        let counted_rows = |key: &Scalar| {
            let Definition::Fold(fold) = self.form.definition_of(&unguarded_total(key.clone()).1)?.clone()
            else {
                return None;
            };
            let is_count = fold.kind == Kind::Total
                && fold.argument == Scalar::integer(1)
                && share.select.rows.is_empty();
            let row = fold.select.only_row().filter(|_| is_count && self.form.free(key).is_empty())?;
            (self.max_rows_of_key(row, &fold.select.filter) >= MANY_ROWS)
                .then(|| self.form.range(row).max_rows)
        };
        let ([count], Some(rows)) = (&share.keys[..], share.keys.first().and_then(counted_rows)) else {
            return vec![share];
        };
        let is_many = count.clone().compare(Comparison::Ge, Scalar::integer(MANY_ROWS as i128));
        let head = self.head();
        let with_many = self.form.new_subset(head, vec![is_many.clone()]);
        self.form.bound(with_many, rows / MANY_ROWS);
        let bounded =
            Scalar::Call(Function::Least, vec![count.clone(), Scalar::integer(MANY_ROWS as i128 - 1)]);
        let few = Share {
            select: share.select.and([!is_true(is_many)]),
            keys: vec![guarded(vec![not_null(count.clone())], bounded)],
            ..share.clone()
        };
        vec![few, Share { select: Select::of(with_many, share.select.filter), ..share }]
    }

    /// If a key is a choice that two rows make, such as a band of age at an event, a share for each branch.
    fn by_branches(&self, share: &Share) -> Option<Vec<Share>> {
        let place = share.keys.iter().position(|key| self.form.free(key).len() > 1)?;
        let (branches, otherwise) = match share.keys[place].clone() {
            Scalar::Case { branches, otherwise } => (branches, *otherwise),
            key if key.ty() == Type::Boolean && self.form.is_never_null(&key) => {
                (vec![(key, Scalar::TRUE)], Scalar::FALSE)
            }
            _ => return None,
        };
        let mut rest = share.clone();
        let mut pieces = Vec::new();
        for (when, then) in branches.into_iter().chain([(Scalar::TRUE, otherwise)]) {
            (!when.can_fail()).then_some(())?;
            rest.keys[place] = then;
            pieces.push(Share { select: rest.select.and([when.clone()]), ..rest.clone() });
            rest.select.filter.push(self.form.not_true(when));
        }
        Some(pieces)
    }
}
