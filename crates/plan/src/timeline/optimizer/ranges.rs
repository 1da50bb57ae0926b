//! A lookup whose predicates bound one value of the source, beside any equalities. In the order of that value, it is a
//! scan.

use trefoil_circuits::scan::Direction;
use trefoil_sql::{Comparison, Scalar};

use super::{Optimizer, RowSet, sorted};
use crate::timeline::logical::form::{Fold, Form, Kind, Select};
use crate::timeline::logical::layers::AccessPath;
use crate::timeline::logical::linear::Linear;
use crate::timeline::logical::lookup::{Equality, Lookup, ValueRange, terms_of};
use crate::timeline::logical::scalars::{guarded, rises_with};
use crate::timeline::physical::{NodeId, Operator, RangeScan, SmallSide, SortedRows};
use crate::timeline::{Obstacle, Planned};

/// A scan for each value of a band of up to this width costs less than a sort for each of its ends.
const MAX_SCANNED_WIDTH: usize = 8;
/// So does a table of the totals for each value, up to this width.
const MAX_TOTALLED_WIDTH: usize = 32;
/// To bring the rows of more values together takes comparisons, which might as well be those of the range.
const MAX_CLASSES: usize = 1 << 10;

/// Such a lookup, and how its rows are to be sorted.
pub struct Range<'l> {
    lookup: &'l Lookup,
    equalities: Vec<Equality>,
    range: ValueRange,
    /// Forward to sort by the upper bound, and backward for the lower one.
    direction: Direction,
    /// Set if only a projection is sorted: its table, and the one of the lookup's two rows that is in it.
    projection: Option<(usize, Role)>,
    /// See [`RangeScan::width`].
    width: Option<usize>,
}

#[derive(Clone, Copy)]
enum Role {
    Source,
    Target,
}

/// The lookup, by a sort of all rows. Beside equalities, a projection may do.
pub fn look_up(o: &mut Optimizer<'_, '_>, lookup: &Lookup) -> Planned<NodeId> {
    let (equalities, others) = lookup.equalities(o.form);
    if !equalities.is_empty()
        && !o.form.is_of_any_key(lookup.source)
        && sorted::shared_values(o, lookup, &equalities) <= MAX_CLASSES
        && let Some(range) = Range::among_matches(o, lookup, equalities.clone(), others.clone())
        && let Ok(node) = range.plan(o)
    {
        return Ok(node);
    }
    let range = range_of(o.form, lookup, others).ok_or(Obstacle::ListsPairs)?;
    let width = narrow_width(lookup, &range);
    let direction =
        width.map(|_| Direction::Backward).or(directions(o.form, lookup, &range).first().copied());
    let direction = direction.ok_or(Obstacle::ListsPairs)?;
    Range { lookup, equalities, range, direction, projection: None, width }.plan(o)
}

/// The number of values in the range, if those are few, and their order does not matter.
fn narrow_width(lookup: &Lookup, range: &ValueRange) -> Option<usize> {
    let ([low], [high]) = (&range.lows[..], &range.highs[..]) else { return None };
    let is_band = low.terms == high.terms && !matches!(lookup.kind, Kind::First | Kind::Last);
    let most = if lookup.kind == Kind::Total { MAX_TOTALLED_WIDTH } else { MAX_SCANNED_WIDTH };
    usize::try_from(high.constant - low.constant + 1)
        .ok()
        .filter(|width| is_band && (1..=most).contains(width))
}

/// What the lookup's window and these `predicates` say of one value.
fn range_of(form: &mut Form, lookup: &Lookup, predicates: Vec<Scalar>) -> Option<ValueRange> {
    let between = Lookup { own: Vec::new(), residual: predicates, ..lookup.clone() }.to_fold(form);
    ValueRange::of(form, lookup, &between.select.filter)
        .filter(|_| form.reads_only(&lookup.argument, lookup.source))
}

/// The directions in which a scan can do the fold. One bound stops the scan, and only the nearest source can be tested
/// against the other.
fn directions(form: &Form, lookup: &Lookup, range: &ValueRange) -> Vec<Direction> {
    let is_dated = range.value.as_shifted().is_some_and(|(term, _)| form.date_of(term).is_some());
    let can_scan = |&direction: &Direction| {
        let (limits, bounds) = direction.ordered(&range.lows, &range.highs);
        let is_enough = match lookup.kind {
            Kind::Exists | Kind::Total | Kind::CountTo(_) => true,
            Kind::Min | Kind::Max => limits.is_empty() || takes_nearest(lookup, range, direction),
            Kind::First | Kind::Last => is_dated && (limits.is_empty() || lookup.kind == nearest(direction)),
        };
        is_enough && !bounds.is_empty()
    };
    [Direction::Forward, Direction::Backward].into_iter().filter(can_scan).collect()
}

/// Whether the lookup asks for the extreme of the value itself, which is in the source that a scan has met last.
fn takes_nearest(lookup: &Lookup, range: &ValueRange, direction: Direction) -> bool {
    lookup.kind == direction.ordered(Kind::Max, Kind::Min).0
        && Linear::of(&lookup.argument).is_some_and(|argument| argument.terms == range.value.terms)
}

fn nearest(direction: Direction) -> Kind {
    direction.ordered(Kind::Last, Kind::First).0
}

impl<'l> Range<'l> {
    /// The lookup, if the rows on one side have a projection, and those on the other are compared by their dates.
    pub fn in_projection(o: &mut Optimizer<'_, '_>, lookup: &'l Lookup) -> Option<Range<'l>> {
        Range::among_matches(o, lookup, Vec::new(), lookup.residual.clone())
    }

    /// The same, where the residual predicates are these `equalities` and `others`.
    fn among_matches(
        o: &mut Optimizer<'_, '_>,
        lookup: &'l Lookup,
        equalities: Vec<Equality>,
        others: Vec<Scalar>,
    ) -> Option<Range<'l>> {
        let [of_sources, of_targets] = [lookup.source, lookup.target].map(|row| {
            let mut tables = o.memo.emitted.projections.keys().copied();
            tables.find(|&table| o.path == AccessPath::Timeline && o.form.is_of(row, table))
        });
        of_sources.or(of_targets)?;
        let range = range_of(o.form, lookup, others)?;
        let follows_date = |sum: &Linear| {
            sum.as_shifted().is_some_and(|(term, _)| o.form.date_of(rises_with(term)).is_some())
        };
        let with_few_sources =
            |&direction: &Direction| match &direction.ordered(&range.lows, &range.highs).1[..] {
                [bound] if follows_date(bound) => Some((direction, (of_sources?, Role::Source))),
                _ => None,
            };
        let directions = directions(o.form, lookup, &range);
        let (direction, projection) = match directions.iter().find_map(with_few_sources) {
            None if follows_date(&range.value) => (*directions.first()?, (of_targets?, Role::Target)),
            found => found?,
        };
        Some(Range { lookup, equalities, range, direction, projection: Some(projection), width: None })
    }

    /// What it sorts, and by what.
    pub fn key(&self) -> sorted::SortKey {
        sorted::SortKey::Range(
            self.projection.map_or(AccessPath::Timeline, |it| AccessPath::Projection(it.0)),
        )
    }

    /// The lookup's value at its targets.
    pub fn plan(&self, o: &mut Optimizer<'_, '_>) -> Planned<NodeId> {
        let (lookup, [low, high]) = (self.lookup, self.range.tightest());
        if let (Kind::Total | Kind::CountTo(_), Some(low), Some(high), None) =
            (lookup.kind, &low, &high, self.width)
        {
            let total = self.difference(o.form, low, high);
            return o.value_at(lookup.target, &total);
        }
        let (limit, bound) = self.direction.ordered(low, high.filter(|_| self.width.is_none()));
        let scan = self.scan(o, &bound.expect("the direction has a bound"), limit)?;
        let found = o.add(Operator::RangeScan(scan))?;

        // A bound that is NULL admits no source.
        let has_bounds = Scalar::all(self.range.has_bounds());
        let Fold { select, kind, argument } = lookup.to_fold(o.form);
        let whole = o.form.define_fold(select, kind, argument);
        let named = o.form.name(lookup.target, whole);
        let result = match kind {
            Kind::Exists => Scalar::all([has_bounds, named.into()]),
            _ => guarded(vec![has_bounds], named.into()),
        };
        o.compute(&RowSet::all(lookup.target), result, [(named, found)].into())
    }

    /// `Total(s: low <= v <= high) = Total(s: v <= high) - Total(s: v < low)`, unless the range is empty.
    fn difference(&self, form: &mut Form, low: &Scalar, high: &Scalar) -> Scalar {
        let sources =
            Select::of(self.lookup.source, [self.lookup.own.clone(), terms_of(&self.equalities)].concat());
        let [through, before] = [(Comparison::Le, high), (Comparison::Lt, low)]
            .map(|(how, bound)| sources.and([self.range.value.to_scalar().compare(how, bound.clone())]));
        let is_open = low.clone().compare(Comparison::Le, high.clone());
        guarded(
            [self.range.has_bounds(), vec![is_open]].concat(),
            self.lookup.as_difference(form, through, before),
        )
    }

    fn scan(&self, o: &mut Optimizer<'_, '_>, bound: &Scalar, limit: Option<Scalar>) -> Planned<RangeScan> {
        let Range { lookup, ref range, direction, .. } = *self;
        let &Lookup { source, target, .. } = lookup;
        let equal: Vec<[Scalar; 2]> = self.equalities.iter().map(Equality::sides).collect();
        let matching = sorted::matching(o, [source, target], &equal)?;
        let (sorted, path, target_path) = match self.projection {
            None => (SortedRows::All(matching), o.path, o.path),
            Some((table, role)) => {
                let (there, row) = (AccessPath::Projection(table), [source, target][role as usize]);
                let shared = equal.iter().map(|sides| o.on(there).value_at(row, &sides[role as usize]));
                let side = SmallSide { table, matching, shared: shared.collect::<Planned<_>>()? };
                match role {
                    Role::Source => (SortedRows::Sources(side), there, o.path),
                    Role::Target => (SortedRows::Targets(side), o.path, there),
                }
            }
        };
        let preconditions = self.equalities.iter().filter_map(Equality::precondition).collect();
        let mut there = o.on(path);
        let rows =
            there.rows(source, &[lookup.own.clone(), range.value.is_present(), preconditions].concat())?;
        let (argument, value) =
            (there.value(&rows, &lookup.argument)?, there.value_at(source, &range.value.to_scalar())?);
        Ok(RangeScan {
            kind: if takes_nearest(lookup, range, direction) { nearest(direction) } else { lookup.kind },
            argument,
            sources: rows.valid.expect("a filter has a node"),
            value,
            bound: o.on(target_path).value_at(target, bound)?,
            direction,
            limit: limit.map(|limit| o.on(target_path).value_at(target, &limit)).transpose()?,
            width: self.width,
            sorted,
            max_rows: o.max_matches(lookup),
        })
    }
}
