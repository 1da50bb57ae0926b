//! A self-join on row numbers, which is how `LEAD` and `LAG` were written before there were any.

use trefoil_sql::{Scalar, WindowFunction};

use super::{Because, Context, NotApplicable, OtherShape, Rule};
use crate::timeline::logical::cases::find_pieces;
use crate::timeline::logical::form::{Definition, Form, Kind, Row, Select, Window};
use crate::timeline::logical::linear::Linear;
use crate::timeline::logical::lookup::Lookup;
use crate::timeline::logical::scalars::{guarded, is_true, not_null, replaced, size};

/// Each step takes a scan of all that is read.
const MAX_STEPS: i128 = 8;

/// `Fold(s.x of s: number(s) = number(t) + k AND p(s, t))` is `LEAD(x, k)`, if `p` is true of that row. Both must be
/// numbered by the same window, and have the same partition of it. With `k = 0` they are one row.
pub struct NeighbourByNumber;

impl Rule for NeighbourByNumber {
    fn name(&self) -> &'static str {
        "neighbour by its number"
    }

    fn apply(&self, cx: &mut Context<'_>, lookup: &Lookup) -> Result<Scalar, NotApplicable> {
        let (form, &Lookup { source, target, .. }) = (&mut *cx.form, lookup);
        let numbered = |(place, term)| Some((place, numbering(form, lookup, term)?));
        let (place, neighbour) = lookup.residual.iter().enumerate().find_map(numbered).ok_or(OtherShape)?;
        let window = &neighbour.window;
        let mut others = lookup.clone();
        others.residual.remove(place);
        let (equalities, mut conditions) = others.equalities(form);
        let mut unmatched = window.partition.clone();
        for equality in equalities {
            let is_shared = |form: &mut Form, value: &Scalar| {
                let value = said_of(form, value.clone(), window.row, target);
                are_alike(form, (target, &value), (source, &equality.theirs))
                    && are_alike(form, (target, &value), (target, &equality.own))
            };
            match window.partition.iter().find(|value| is_shared(form, value)) {
                Some(value) => {
                    unmatched.retain(|other| other != value);
                    conditions.extend(equality.precondition());
                }
                None => conditions.push(equality.term),
            }
        }
        if !unmatched.is_empty() {
            return Err(Because("the rows are numbered within a partition that the join does not name"));
        }
        let Select { mut filter, .. } = lookup.select(form, lookup.days, &conditions);
        filter.push(form.range(source).member.clone());
        filter.retain(|term| !neighbour.known.contains(term));
        let read = || filter.iter().chain([&lookup.argument]);
        let is_told_apart =
            |keys: &Vec<Scalar>| !read().all(|value| form.follows_from(value, source, &Vec::from_iter(keys)));
        if read().any(Scalar::can_fail) || neighbour.fewer_keys.as_ref().is_some_and(is_told_apart) {
            return Err(OtherShape);
        }
        let (own, between): (Vec<_>, Vec<_>) =
            filter.into_iter().partition(|term| form.reads_only(term, source));
        let mut counts = vec![neighbour.value(form, is_true(Scalar::all(own)))];
        for term in between {
            counts.push(neighbour.said_at_target(form, term)?);
        }
        Ok(match lookup.kind {
            Kind::Exists => Scalar::all(counts),
            _ => guarded(counts, neighbour.said_at_target(form, lookup.argument.clone())?),
        })
    }
}

/// The source, if `term` says that its number is the target's and so many more.
fn numbering(form: &mut Form, lookup: &Lookup, term: &Scalar) -> Option<Neighbour> {
    let zero = Linear::equation(term)?;
    let (a, b) = zero.as_difference()?;
    let (theirs, own, offset) =
        if form.reads(a, lookup.source) { (a, b, -zero.constant) } else { (b, a, zero.constant) };
    let &Lookup { source, target, .. } = lookup;
    let (of_source, window) = (numbered_by(form, theirs, source)?, numbered_by(form, own, target)?);
    // A tie-breaker is left out of a window if nothing reads it there.
    let order = window.order.get(..of_source.order.len())?.to_vec();
    let has_fewer_keys = order.len() < window.order.len();
    let number = form.define(Definition::Window(Window { order, ..window.clone() }), own.ty());
    let number = said_of(form, number, window.row, target);
    if offset.abs() > MAX_STEPS || !are_alike(form, (source, theirs), (target, &number)) {
        return None;
    }
    let mut known = vec![not_null(theirs.clone())];
    if of_source.row == source {
        known.extend(of_source.filter.into_iter().chain([form.range(source).member.clone()]));
    }
    let keys = of_source.partition.into_iter().chain(of_source.order.into_iter().map(|key| key.value));
    let fewer_keys = has_fewer_keys.then(|| keys.collect());
    Some(Neighbour { window, offset: offset as i64, source, target, known, fewer_keys })
}

/// The window, if `number` is a row number at `row`.
fn numbered_by(form: &Form, number: &Scalar, row: Row) -> Option<Window> {
    if form.free(number) != [row].into() {
        return None;
    }
    let mut number = number;
    while let Definition::Moved { value, .. } = form.definition_of(number)? {
        number = value;
    }
    match form.definition_of(number)? {
        Definition::Window(window @ Window { function: WindowFunction::RowNumber, cap: None, .. }) => {
            Some(window.clone())
        }
        _ => None,
    }
}

/// An expression about `from`, said of `row`, which is the very same row and may be the same variable.
fn said_of(form: &mut Form, value: Scalar, from: Row, row: Row) -> Scalar {
    if from == row { value } else { form.moved(value, from, row) }
}

/// Whether two variables range over the same rows, and two values are the same in each. Then their folds are one.
fn are_alike(form: &mut Form, a: (Row, &Scalar), b: (Row, &Scalar)) -> bool {
    let [a, b] =
        [a, b].map(|(row, value)| form.define_fold(Select::of(row, Vec::new()), Kind::Last, value.clone()));
    a == b
}

/// The one source that a target can match.
struct Neighbour {
    /// The target's window.
    window: Window,
    offset: i64,
    source: Row,
    target: Row,
    /// What is true of any row of the window, said of the source.
    known: Vec<Scalar>,
    /// If the source's order lacks some of the target's last keys, those that it has. Nothing else of it may be read.
    fewer_keys: Option<Vec<Scalar>>,
}

impl Neighbour {
    /// A value of the source, at the target. It is NULL if there is none.
    fn value(&self, form: &mut Form, value: Scalar) -> Scalar {
        if self.offset == 0 {
            return form.moved(value, self.source, self.target);
        }
        let Window { row, filter, partition, order, .. } = self.window.clone();
        let default = Scalar::null(value.ty());
        let argument = form.moved(value, self.source, row);
        let shifted = form.window(
            row,
            &filter,
            partition,
            order,
            WindowFunction::Shift { argument, offset: self.offset, default },
        );
        said_of(form, shifted, row, self.target)
    }

    /// An expression over both rows, at the target.
    fn said_at_target(&self, form: &mut Form, scalar: Scalar) -> Result<Scalar, NotApplicable> {
        let mut pieces = Vec::new();
        find_pieces(form, &scalar, self.source, &mut pieces).ok_or(OtherShape)?;
        // A piece may be part of another, which must still be whole when its turn comes.
        pieces.sort_by_key(|piece| std::cmp::Reverse(size(piece)));
        Ok(pieces
            .iter()
            .fold(scalar, |scalar, piece| replaced(scalar, piece, &self.value(form, piece.clone()))))
    }
}
