//! Where scans in the timeline's order cost too much or cannot do it: a sort within each key, and a move back.

use trefoil_circuits::tradeoff::weighted_cost_of;
use trefoil_operators::dated::TagRange;
use trefoil_sql::{Comparison, Scalar, Type};

use super::{Optimizer, folds};
use crate::timeline::logical::lookup::Lookup;
use crate::timeline::logical::scalars::not_null;
use crate::timeline::physical::{NodeId, Operator, SortedScan};
use crate::timeline::{Obstacle, Planned};

/// No sort takes fewer gates for each row, so none is planned beside scans that do.
const LEAST_GATES_TO_SORT: u64 = 1500;
/// A sort also moves rows in memory and proves the moves, so each of its gates takes the time of two or three others.
const SORT_GATE_WEIGHT: u64 = 2;

/// The cheaper of what `by_scans` and `by_sorting` plan. If neither has a plan, the former says why.
pub fn unless_scans_are_cheaper<'o, 'a>(
    o: &mut Optimizer<'o, 'a>,
    by_scans: impl FnOnce(&mut Optimizer<'o, 'a>) -> Planned<NodeId>,
    by_sorting: impl FnOnce(&mut Optimizer<'o, 'a>) -> Planned<NodeId>,
) -> Planned<NodeId> {
    let (of_scans, scans) = match o.costed(by_scans) {
        Ok(costed) => costed,
        Err(obstacle) => return by_sorting(o).map_err(|_| obstacle),
    };
    let rows = o.memo.emitter().timeline(o.path).keys.shape.rows() as u64;
    if !o.memo.scratch.options.prefers_sorts && of_scans.products < LEAST_GATES_TO_SORT * rows {
        return Ok(scans);
    }
    let Ok((of_sorted, sorted)) = o.costed(by_sorting) else { return Ok(scans) };
    let is_cheaper = o.memo.scratch.options.prefers_sorts
        || SORT_GATE_WEIGHT * weighted_cost_of(of_sorted) < weighted_cost_of(of_scans);
    Ok(if is_cheaper { sorted } else { scans })
}

/// A lookup whose residual predicates are all equalities. With those values in the key, it has none.
pub fn scan(o: &mut Optimizer<'_, '_>, lookup: &Lookup) -> Planned<NodeId> {
    // A key's first row, or its one picked row, need not be so for its part of the key.
    let is_single = |row| o.form.is_pick(row) || o.form.range(row).tags == TagRange::HEAD;
    let is_of_source = o.form.reads_only(&lookup.argument, lookup.source);
    if lookup.residual.is_empty() || !is_of_source || is_single(lookup.source) || is_single(lookup.target) {
        return Err(Obstacle::ListsPairs);
    }
    let (mut plain, mut equal) = (Lookup { residual: Vec::new(), ..lookup.clone() }, Vec::new());
    for term in &lookup.residual {
        let Scalar::Compare(how @ (Comparison::Eq | Comparison::NotDistinct), a, b) = term else {
            return Err(Obstacle::ListsPairs);
        };
        let (theirs, own) = if o.form.reads(a, lookup.source) { (a, b) } else { (b, a) };
        if term.can_fail() || a.ty() == Type::Double {
            return Err(Obstacle::ListsPairs);
        }
        if *how == Comparison::Eq {
            plain.own.push(not_null((**theirs).clone()));
        }
        equal.push([o.value_at(lookup.source, theirs)?, o.value_at(lookup.target, own)?]);
    }
    let is_source = o.filter(lookup.source, &[])?;
    let scan = folds::scan_of(o, &plain, None)?;
    o.add(Operator::SortedScan(Box::new(SortedScan { equal, is_source, scan })))
}
