//! Splitting a contribution whose group depends on two rows, or has too many values.

use std::collections::BTreeSet;

use trefoil_sql::{Comparison, Function, Scalar, Type, simplify};

use super::{MAX_BRANCHES, Translator};
use crate::timeline::logical::algebra::unguarded_total;
use crate::timeline::logical::bands::bands;
use crate::timeline::logical::cases::{Case, cases, cases_of};
use crate::timeline::logical::choices::{Extremes, as_case};
use crate::timeline::logical::duplicates::apart;
use crate::timeline::logical::form::{Definition, Form, Kind, Row, Select};
use crate::timeline::logical::layers::Contribution;
use crate::timeline::logical::scalars::{guarded, is_true, not_null, replaced};
use crate::timeline::{Obstacle, Planned};

/// A lookup for each of so many values costs less than the sorts that count them all at once.
const FEW_VALUES: usize = 24;

/// Each takes a count through the sort of a small table. For more, the counts had better go the other way.
const MAX_CASES_AT_SMALL_TABLE: usize = 12;

/// Keys with fewer rows than this are counted by their number without a sort.
const MANY_ROWS: usize = 256;

impl Translator<'_, '_> {
    /// The same contribution in pieces, the keys of each of which read at most one row.
    pub fn split_keys(&mut self, contribution: Contribution) -> Planned<Vec<Contribution>> {
        let read = self.form.free_in(&contribution.keys);
        if !read.is_subset(&contribution.select.rows) {
            return Err(Obstacle::ListsPairs);
        }
        if let Some(pieces) = self.at_small_table(&contribution) {
            return Ok(pieces);
        }
        if read.len() <= 1 && !read.iter().any(|&row| self.form.is_of_any_key(row)) {
            return Ok(vec![contribution]);
        }
        let pieces = self
            .by_equal_keys(&contribution)
            .or_else(|| self.by_branches(&contribution, Extremes::OfDates))
            .or_else(|| self.by_bands_or_values(&contribution))
            .or_else(|| self.by_branches(&contribution, Extremes::All))
            .ok_or(Obstacle::ListsPairs)?;
        let mut contributions = Vec::new();
        for piece in pieces {
            contributions.extend(self.split_keys(piece)?);
            if contributions.len() > MAX_BRANCHES {
                return Err(Obstacle::TooExpensive);
            }
        }
        Ok(contributions)
    }

    /// Finer pieces, so that a key that is a constant in some is one in all. Failing that, any key in which they differ is
    /// made one. A row that goes to several groups is then in a different lot for each.
    pub(super) fn with_like_constants(&mut self, pieces: &[Contribution]) -> Option<Vec<Contribution>> {
        let has_constants = |&place: &usize| {
            let keys = pieces.iter().map(|piece| &piece.keys[place]);
            BTreeSet::from_iter(keys.filter(|key| matches!(key, Scalar::Literal(..)))).len() > 1
        };
        let all = 0..pieces.first().map_or(0, |it| it.keys.len());
        let mut places = Vec::from_iter(all.clone().filter(has_constants));
        if places.is_empty() {
            places
                .extend(all.filter(|&place| pieces.iter().any(|it| it.keys[place] != pieces[0].keys[place])));
        }
        let split = |piece: &Contribution| {
            let mut keys = Vec::from_iter(places.iter().map(|&place| piece.keys[place].clone()));
            keys.retain(|key| !matches!(key, Scalar::Literal(..)));
            if keys.is_empty() {
                return Some(vec![piece.clone()]);
            }
            self.by_values(piece, &keys).filter(|it| it.len() <= FEW_VALUES)
        };
        let finer = pieces.iter().map(split).collect::<Option<Vec<_>>>()?.concat();
        (pieces.len() < finer.len() && finer.len() <= MAX_BRANCHES).then_some(finer)
    }

    /// If a range ties a row of a small table to another: few pieces whose keys do not read that other, so that they can be
    /// gathered in the small table.
    fn at_small_table(&mut self, whole: &Contribution) -> Option<Vec<Contribution>> {
        let Select { rows, filter } = &whole.select;
        let (small, large): (Vec<Row>, Vec<Row>) =
            rows.iter().partition(|&&row| self.optimizer().has_projection(row));
        let (&[small], &[large]) = (&small[..], &large[..]) else { return None };
        let form = &self.form;
        let is_range = |term: &Scalar| {
            !matches!(term, Scalar::Compare(Comparison::Eq | Comparison::NotDistinct | Comparison::Ne, ..))
                && form.free(term) == *rows
        };
        let is_plain = !form.is_pick(small) && !form.is_pick(large) && !form.is_of_any_key(large);
        (is_plain && form.free_in(&whole.keys).contains(&large) && filter.iter().any(is_range))
            .then_some(())?;
        let whole =
            Contribution { keys: with_equal_values(form, whole, large, |it| it == small), ..whole.clone() };
        let cases = self.optimizer().with_context(|cx| {
            cases_of(cx.form, cx.domains, &whole.keys, filter, large, MAX_CASES_AT_SMALL_TABLE)
        })?;
        self.weights.avoid().then(|| cases.iter().map(|case| in_case(&whole, case, &self.form)).collect())
    }

    /// Bands come first, unless one row's values are fewer and have no group in common, as some years beside an age do.
    fn by_bands_or_values(&mut self, whole: &Contribution) -> Option<Vec<Contribution>> {
        let (bands, values) = (self.by_bands(whole), self.by_values(whole, &whole.keys));
        let Some(bands) = bands else { return values };
        if bands.len() > FEW_VALUES && self.sorts_in_each_band(whole) {
            return values.filter(|values| values.len() <= FEW_VALUES);
        }
        let are_apart =
            |it: &[Contribution]| apart(Vec::from_iter(it), |piece| &piece.keys).len() == it.len();
        values.filter(|values| values.len() < bands.len() && are_apart(values)).or(Some(bands))
    }

    /// Whether the combinations are counted, or share a value beside the key. A band is then no longer one scan of a flag.
    fn sorts_in_each_band(&self, whole: &Contribution) -> bool {
        let is_shared = |term: &Scalar| {
            matches!(term, Scalar::Compare(Comparison::Eq, ..)) && self.form.free(term).len() > 1
        };
        whole.terms.contains(&Scalar::integer(1)) || whole.select.filter.iter().any(is_shared)
    }

    /// A contribution for each value of one row's part in some of its `keys`.
    fn by_values(&mut self, whole: &Contribution, keys: &[Scalar]) -> Option<Vec<Contribution>> {
        let cases = self.optimizer().cases(keys, &whole.select.filter).ok()?;
        Some(cases.iter().map(|case| in_case(whole, case, &self.form)).collect())
    }

    /// If the comparisons between two rows read at `most` so many values of one, as an age at the visit does in a range of a
    /// few years: a contribution for each value, in which they read only the other row.
    pub(super) fn by_compared_values(
        &mut self,
        whole: &Contribution,
        most: usize,
    ) -> Option<Vec<Contribution>> {
        let (form, Contribution { select, keys, terms, .. }) = (&self.form, whole);
        let all = || select.filter.iter().chain(keys).chain(terms);
        let is_plain = select.rows.len() == 2 && form.free_in(all()).is_subset(&select.rows);
        (is_plain && !all().any(Scalar::can_fail)).then_some(())?;
        let mut compared = Vec::from_iter(keys.iter().filter(|key| form.free(key).len() > 1).cloned());
        for scalar in select.filter.iter().chain(terms) {
            scalar.walk(&mut |part| compared.extend(compares_rows(form, part).then(|| part.clone())));
        }
        (!compared.is_empty()).then_some(())?;
        let cases = self
            .optimizer()
            .with_context(|cx| cases(cx.form, cx.domains, &compared, &select.filter, most))?;
        let piece = |case: &Case| {
            let mut piece = in_case(whole, case, &self.form);
            // The filter has seen to the conditions of an only case.
            piece.select.filter.truncate(if cases.len() == 1 { select.filter.len() } else { usize::MAX });
            piece
        };
        Some(cases.iter().map(piece).collect())
    }

    /// If the groups are few, and an enclosing query's row decides which rows are in them: a contribution for each. To
    /// count such groups is then to ask of each whether it has a row.
    pub(super) fn by_values_if_correlated(&mut self, whole: &Contribution) -> Option<Vec<Contribution>> {
        let (form, Contribution { select, keys, .. }) = (&self.form, whole);
        let [row] = Vec::from_iter(form.free_in(keys))[..] else { return None };
        let known = Vec::from_iter(keys);
        let decides =
            |term: &Scalar| !form.free(term).is_subset(&select.rows) && !form.follows_from(term, row, &known);
        (select.rows.contains(&row) && select.filter.iter().any(decides)).then_some(())?;
        self.by_values(whole, keys).filter(|it| it.len() <= FEW_VALUES)
    }

    /// If keys are grouped by their number of rows, the keys with few and those with many. The former
    /// make few groups. Of the latter there can be only few, so they are quickly sorted.
    pub fn by_size(&mut self, contribution: Contribution) -> Vec<Contribution> {
        let counted_rows = |key: &Scalar| {
            let Definition::Fold(fold) = self.form.definition_of(&unguarded_total(key.clone()).1)?.clone()
            else {
                return None;
            };
            let is_count = fold.kind == Kind::Total
                && fold.argument == Scalar::integer(1)
                && contribution.select.rows.is_empty();
            let row = fold.select.only_row().filter(|_| is_count && self.form.free(key).is_empty())?;
            (self.optimizer().max_rows_of_key(row, &fold.select.filter) >= MANY_ROWS)
                .then(|| self.form.range(row).max_rows)
        };
        let ([count], Some(rows)) =
            (&contribution.keys[..], contribution.keys.first().and_then(counted_rows))
        else {
            return vec![contribution];
        };
        let is_many = count.clone().compare(Comparison::Ge, Scalar::integer(MANY_ROWS as i128));
        let with_many = self.form.new_subset(Row::HEAD, vec![is_many.clone()]);
        self.form.bound(with_many, rows / MANY_ROWS, MANY_ROWS);
        let bounded =
            Scalar::Call(Function::Least, vec![count.clone(), Scalar::integer(MANY_ROWS as i128 - 1)]);
        let few = Contribution {
            select: contribution.select.and([!is_true(is_many)]),
            keys: vec![guarded(vec![not_null(count.clone())], bounded)],
            ..contribution.clone()
        };
        vec![few, Contribution { select: Select::of(with_many, contribution.select.filter), ..contribution }]
    }

    /// If all that the keys read of one row is known to equal values of the others, the contribution with those.
    fn by_equal_keys(&self, whole: &Contribution) -> Option<Vec<Contribution>> {
        let (form, read) = (&self.form, self.form.free_in(&whole.keys));
        let without = |&row: &Row| {
            let is_other = |other| !form.is_of_any_key(other) && (read.contains(&other) || read.len() == 1);
            let keys = with_equal_values(form, whole, row, is_other);
            (!form.free_in(&keys).contains(&row)).then(|| vec![Contribution { keys, ..whole.clone() }])
        };
        read.iter().rev().find_map(without)
    }

    /// If a key depends on two rows only through their difference, as a decade of age does, a contribution for each
    /// run of differences with one value.
    fn by_bands(&mut self, whole: &Contribution) -> Option<Vec<Contribution>> {
        let place = whole.keys.iter().position(|key| self.form.free(key).len() > 1)?;
        let bands = self
            .optimizer()
            .with_context(|cx| bands(cx.form, cx.domains, &whole.keys[place], &whole.select.filter))?;
        let piece = |(conditions, value): (Vec<Scalar>, Scalar)| {
            let mut piece = Contribution { select: whole.select.and(conditions), ..whole.clone() };
            piece.keys[place] = value;
            piece
        };
        Some(bands.into_iter().map(piece).collect())
    }

    /// If a key is a choice that two rows make, such as a band of age at an event, a contribution for each branch.
    fn by_branches(&self, contribution: &Contribution, extremes: Extremes) -> Option<Vec<Contribution>> {
        let place = contribution.keys.iter().position(|key| self.form.free(key).len() > 1)?;
        let (branches, otherwise) = match contribution.keys[place].clone() {
            Scalar::Case { branches, otherwise } => (branches, *otherwise),
            key if key.ty() == Type::Boolean && self.form.is_never_null(&key) => {
                (vec![(key, Scalar::TRUE)], Scalar::FALSE)
            }
            // Bands may do better where a branch still reads both rows, as those of `ABS` do.
            key => as_case(&self.form, &key, extremes).filter(|(branches, otherwise)| {
                let mut values = branches.iter().map(|(_, then)| then).chain([otherwise]);
                extremes == Extremes::All || values.all(|value| self.form.free(value).len() <= 1)
            })?,
        };
        let (key, mut earlier, mut pieces) = (&contribution.keys[place], Vec::new(), Vec::new());
        for (when, then) in branches.into_iter().chain([(Scalar::TRUE, otherwise)]) {
            (!when.can_fail()).then_some(())?;
            let mut piece = contribution.clone();
            // The filter may read the key too, as in `WHERE band IS NOT NULL`.
            for term in piece.select.filter.iter_mut().filter(|term| !term.can_fail()) {
                let known = replaced(term.clone(), key, &then);
                if known != *term {
                    *term = simplify(known);
                }
            }
            piece.select.filter.extend_from_slice(&earlier);
            (piece.select, piece.keys[place]) = (piece.select.and([when.clone()]), then);
            pieces.push(piece);
            earlier.push(self.form.not_true(when));
        }
        Some(pieces)
    }
}

/// Whether an expression tells the order of values of two rows.
fn compares_rows(form: &Form, scalar: &Scalar) -> bool {
    use Comparison::{Ge, Gt, Le, Lt};
    matches!(scalar, Scalar::Compare(Lt | Le | Gt | Ge, ..)) && form.free(scalar).len() > 1
}

/// The keys, with values of other rows in place of those of `row` that are known to equal them.
fn with_equal_values(
    form: &Form,
    whole: &Contribution,
    row: Row,
    is_other: impl Fn(Row) -> bool,
) -> Vec<Scalar> {
    let mut keys = whole.keys.clone();
    for term in whole.select.filter.iter().filter(|term| !term.can_fail()) {
        let Scalar::Compare(Comparison::Eq, a, b) = term else { continue };
        for (own, other) in [(a, b), (b, a)] {
            if own.ty() == other.ty()
                && own.ty() != Type::Double
                && form.reads(own, row)
                && form.free(other).into_iter().all(|other| other != row && is_other(other))
            {
                keys = keys.into_iter().map(|key| replaced(key, own, other)).collect();
            }
        }
    }
    keys
}

/// What is left of a contribution in one case.
fn in_case(whole: &Contribution, case: &Case, form: &Form) -> Contribution {
    let [keys, terms] =
        [&whole.keys, &whole.terms].map(|scalars| scalars.iter().map(|scalar| case.apply(scalar)).collect());
    Contribution { select: case.narrow(&whole.select, form), keys, terms, is_plain: whole.is_plain }
}
