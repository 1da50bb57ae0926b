//! The totals of a join of two rows that only have to share some values, without a count of each row's matches.

use trefoil_operators::dated::Interval;
use trefoil_sql::{ColumnId, Scalar, Type};

use super::{Optimizer, sorted};
use crate::timeline::Planned;
use crate::timeline::logical::algebra::unguarded_total;
use crate::timeline::logical::form::{Fold, Form, Kind, Row, Select};
use crate::timeline::logical::layers::Contribution;
use crate::timeline::logical::linear::Linear;
use crate::timeline::logical::lookup::{Equality, Lookup};
use crate::timeline::logical::parts::{Part, Parts};
use crate::timeline::logical::scalars::{guarded, is_null, not_null, unguarded};
use crate::timeline::physical::{PairSide, PairTotals, Relation};

/// Each group of both sides together costs about a gate a row. To count the matches of each row costs less than more would.
const MAX_GROUPS: usize = 4096;

/// A contribution, taken apart by its two rows.
pub struct Separated {
    sides: [Side; 2],
    equalities: Vec<Equality>,
    is_on_one_day: bool,
    /// For each part of the aggregates, unless it cannot be taken apart or has no term: the products that its term is the sum of.
    pub terms: Vec<Option<Vec<[Scalar; 2]>>>,
}

struct Side {
    row: Row,
    filter: Vec<Scalar>,
    /// The keys that read the row, each with its place among all.
    keys: Vec<(usize, Scalar)>,
}

impl Optimizer<'_, '_> {
    /// `None` unless each row may have many matches, the groups are few, and some total can be taken apart.
    pub fn separated(&mut self, whole: &Contribution, parts: &Parts) -> Option<Separated> {
        let (form, Contribution { select, keys, terms, .. }) = (&mut *self.form, whole);
        let mut rows = <[Row; 2]>::try_from(Vec::from_iter(select.rows.iter().copied())).ok()?;
        // Whatever is said of the key goes with the second row, which has one.
        rows.sort_by_key(|&row| !form.is_of_any_key(row));
        let all = || select.filter.iter().chain(keys).chain(terms);
        let is_plain = form.free_in(all()).is_subset(&select.rows) && !all().any(Scalar::can_fail);
        (is_plain && !form.is_of_any_key(rows[1]) && !rows.iter().any(|&row| form.is_pick(row)))
            .then_some(())?;

        let (mut sides, mut between) =
            (rows.map(|row| Side { row, filter: Vec::new(), keys: Vec::new() }), Vec::new());
        for term in form.conjuncts(select.filter.iter().cloned()) {
            side_of(form, rows, &term).map_or(&mut between, |side| &mut sides[side].filter).push(term);
        }
        for (place, key) in keys.iter().enumerate() {
            sides[side_of(form, rows, key)?].keys.push((place, key.clone()));
        }
        let fold = Fold { select: Select::of(rows[0], between), kind: Kind::Exists, argument: Scalar::TRUE };
        let lookup = Lookup::new(form, &fold, rows[0], rows[1]);
        let ((equalities, others), is_on_one_day) = (lookup.equalities(form), lookup.days == Interval::TODAY);
        let is_linked = !form.is_of_any_key(rows[0]) || !equalities.is_empty() && !is_on_one_day;
        let is_all =
            others.is_empty() && lookup.own.is_empty() && (is_on_one_day || lookup.days == Interval::ALL);
        (is_linked && is_all).then_some(())?;
        for (at, side) in sides.iter_mut().enumerate() {
            let compared =
                equalities.iter().filter(|it| it.precondition().is_some()).map(|it| it.sides()[at].clone());
            side.filter.extend(compared.chain(form.date(side.row).filter(|_| is_on_one_day)).map(not_null));
        }

        let terms = Vec::from_iter(
            parts.parts.iter().zip(terms).map(|(part, term)| products(form, rows, part, term)),
        );
        parts.parts.iter().zip(&terms).find(|(part, term)| part.kind == Kind::Total && term.is_some())?;
        let groups = self.with_context(|cx| {
            let mut keys = sides.iter().flat_map(|side| side.keys.iter().map(move |(_, key)| (side, key)));
            keys.try_fold(1, |groups: usize, (side, key)| {
                groups.checked_mul(cx.domains.domain(cx.form, side.row, &side.filter, key)?.size?)
            })
        })?;
        (groups <= MAX_GROUPS).then_some(Separated { sides, equalities, is_on_one_day, terms })
    }

    /// The groups by the columns `keys`, with those of the `parts` that could be taken apart. The others are NULL.
    pub fn pair_totals(&mut self, pairs: &Separated, keys: &[ColumnId], parts: &Parts) -> Planned<Relation> {
        let [first, second] = &pairs.sides;
        let rows = [self.rows(first.row, &first.filter)?, self.rows(second.row, &second.filter)?];
        let mut side = |at: usize| {
            let Side { row, filter, keys: own } = &pairs.sides[at];
            let key = |(place, key): &(usize, Scalar)| Ok((keys[*place], self.value(&rows[at], key)?));
            Planned::Ok(PairSide {
                keys: own.iter().map(key).collect::<Planned<_>>()?,
                valid: rows[at].valid.expect("a filter has a node"),
                tags: self.form.range(self.form.base_of(*row).unwrap_or(*row)).tags,
                max_rows: self.max_rows_where(*row, filter),
            })
        };
        let (sides, mut totals, mut others) = ([side(0)?, side(1)?], Vec::new(), Vec::new());
        for (part, products) in parts.parts.iter().zip(&pairs.terms) {
            let Some(products) = products else {
                others.push(part.id);
                continue;
            };
            let nodes = |[a, b]: &[Scalar; 2]| Ok([self.value(&rows[0], a)?, self.value(&rows[1], b)?]);
            totals.push((part.id, products.iter().map(nodes).collect::<Planned<_>>()?));
        }
        let equal = Vec::from_iter(pairs.equalities.iter().map(Equality::sides));
        let input = Relation::PairTotals(Box::new(PairTotals {
            sides,
            matching: sorted::matching(self, [first.row, second.row], &equal)?,
            matches_nulls: pairs.equalities.iter().any(|it| it.precondition().is_none()),
            is_on_one_day: pairs.is_on_one_day,
            totals,
        }));
        Ok(Relation::WithNulls { input: Box::new(input), columns: others })
    }
}

/// The place among the two `rows` of the one at which an expression can be computed.
fn side_of(form: &Form, rows: [Row; 2], scalar: &Scalar) -> Option<usize> {
    (0..2).rfind(|&side| form.reads_only(scalar, rows[side]))
}

/// Products of a number of each row, with the sum that `term` has. NULL counts as zero. A flag is true if that sum is not zero.
fn products(form: &Form, rows: [Row; 2], part: &Part, term: &Scalar) -> Option<Vec<[Scalar; 2]>> {
    let (guard, value) = match part.kind {
        _ if is_null(term) => return None,
        Kind::Total if term.ty().scale().is_some() && term.ty() == part.id.ty() => {
            unguarded_total(term.clone())
        }
        Kind::Max if let (guard, Scalar::TRUE) = unguarded(term.clone()) => (guard, Scalar::integer(1)),
        _ => return None,
    };
    let (mut guards, mut values) = ([Vec::new(), Vec::new()], [None, None]);
    for term in form.conjuncts(guard) {
        guards[side_of(form, rows, &term)?].push(term);
    }
    match side_of(form, rows, &value) {
        Some(side) if part.kind == Kind::Max || value.ty() == part.id.ty() => values[side] = Some(value),
        Some(_) => return None,
        None => {
            let sum = Linear::of(&value).filter(|_| value.ty() == Type::Integer)?;
            for (side, half) in
                <[Linear; 2]>::from(sum.split(|term| form.reads(term, rows[0]))).iter().enumerate()
            {
                half.terms.keys().all(|term| side_of(form, rows, term) == Some(side)).then_some(())?;
                guards[side].extend(half.is_present());
                values[side] = Some(half.to_scalar());
            }
        }
    }
    let factor = |side: usize, value: Option<Scalar>| {
        guarded(guards[side].clone(), value.unwrap_or(Scalar::integer(1)))
    };
    let [first, second] = values;
    let products = [first.map(|it| [Some(it), None]), second.map(|it| [None, Some(it)])];
    Some(products.into_iter().flatten().map(|[a, b]| [factor(0, a), factor(1, b)]).collect())
}
