//! A total over the sources that bound a value of the target, if that has few possibilities, as a year has.

use trefoil_operators::dated::Interval;

use super::{Optimizer, sorted};
use crate::timeline::logical::form::Kind;
use crate::timeline::logical::lookup::{Lookup, ValueRange};
use crate::timeline::physical::{NodeId, Operator, ScanInRange};

/// For fewer values, a scan for each costs less. For more, a sort does.
const VALUES: std::ops::RangeInclusive<i128> = 8..=128;

/// The lookup without a sort by that value, if all its sources lie on one side of its targets.
pub fn look_up(o: &mut Optimizer<'_, '_>, lookup: &Lookup) -> Option<NodeId> {
    let &Lookup { source, target, .. } = lookup;
    let ([theirs, own], timeline) =
        ([source, target].map(|row| o.form.range(row).tags), o.memo.emitted.whole());
    let is_on_one_side =
        theirs.is_apart_from(own) && (timeline.precedes(theirs, own) || timeline.precedes(own, theirs));
    let is_total = lookup.kind == Kind::Total && o.form.reads_only(&lookup.argument, source);
    (is_on_one_side && is_total && lookup.days == Interval::ALL).then_some(())?;

    let (equalities, others) = lookup.equalities(o.form);
    let range =
        ValueRange::of(o.form, &Lookup { source: target, target: source, ..lookup.clone() }, &others)?;
    let value = range.value.to_scalar();
    let (least, most) = o.with_context(|cx| cx.domains.domain(cx.form, target, &[], &value))?.bounds?;
    VALUES.contains(&(most - least + 1)).then_some(())?;

    let lookup = Lookup { own: [lookup.own.clone(), range.has_bounds()].concat(), ..lookup.clone() };
    let matches = *sorted::matching_scan(o, &lookup, &equalities).ok()?;
    let [low, high] = range.tightest().map(|bound| bound.map(|bound| o.value_at(source, &bound)).transpose());
    let (value, low, high) = (o.value_at(target, &value).ok()?, low.ok()?, high.ok()?);
    o.add(Operator::ScanInRange(Box::new(ScanInRange { matches, value, low, high }))).ok()
}
