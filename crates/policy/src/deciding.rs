//! Rule 4: a row is left out only for want of its own patients. If too few others would decide whether a large row is
//! there, the query fails.

use std::rc::Rc;

use trefoil_sql::{Aggregate, AggregateFunction, Comparison, Rel, Scalar, Type};

use crate::support::{Set, Support, Supports};
use crate::{Guard, Place, coalesce};

impl Guard<'_> {
    /// The rows of `rel` that meet a `condition`.
    pub(crate) fn filtered(
        &mut self,
        mut rel: Rel,
        rows: &mut Supports,
        condition: Scalar,
        place: Place,
    ) -> Rel {
        let read = Set::from_iter(condition.conjuncts().iter().flat_map(|term| self.deciding(rows, term)));
        rows.members.clear();
        self.findings.has_loose_bound |= place < Place::Grouped;
        // A doubtful row stays, and fails the query in the end. That takes no copy.
        if place == Place::Shown && self.disclosure.suppresses {
            rows.chosen_by.extend(&read - &rows.own);
            let is_doubtful = self.is_doubtful(&mut rel, rows);
            return rel.filter(Scalar::any([condition, is_doubtful]));
        }
        self.decide(&mut rel, rows, &read, place);
        rel.filter(condition)
    }

    /// An inner `LIMIT` or `OFFSET`.
    pub(crate) fn paged(&mut self, mut node: Rel, rows: &mut Supports, place: Place) -> Rel {
        let read = &rows.of(&node.columns_read()) | &rows.counted_by;
        let Rel::Sort { input, .. } = &mut node else { unreachable!("it is a sort") };
        self.decide(input, rows, &read, place);
        rows.members.clear();
        // Each row is on the page because of the others. Once all are large, none has anything to hide.
        if self.is_self_service() {
            let smallest = self.totals(&node, rows, &rows.own, true);
            let own = std::mem::take(&mut rows.own);
            rows.columns.values_mut().for_each(|supports| *supports = &*supports - &own);
            self.decide_all(rows, smallest, place);
        }
        node
    }

    /// Notes that what is `read` decides which of some `rows` stay. It is checked before it does, so that no error
    /// tells the outcome.
    pub(crate) fn decide(&mut self, rel: &mut Rel, rows: &mut Supports, read: &Set, place: Place) {
        let others = read - &rows.own;
        if others.is_empty() {
            return;
        }
        rows.chosen_by.extend(&others);
        if place < Place::Grouped {
            return self.check(rel, rows, Place::Listed);
        }
        // Many small supports can make a large one, so the aggregate above checks them. But it sees only the rows that stay.
        let totals = self.totals(
            rel,
            rows,
            &others,
            self.is_strict() && (!rows.is_personal || place == Place::Grouped),
        );
        self.decide_all(rows, totals, place);
    }

    /// Notes that some `totals` decide whether there are any `rows`.
    pub(crate) fn decide_all(&mut self, rows: &mut Supports, totals: Set, place: Place) {
        for &total in totals.iter().filter(|_| place < Place::Value) {
            if let (Support::Total(at), true) = (total, self.disclosure.suppresses) {
                let (rel, count) = self.totals[at].clone();
                self.withhold_if_any(&rel, self.is_small(count.into()));
            }
        }
        rows.chosen_by.extend(totals);
    }

    /// Fails the query if one of some `rows` is doubtful, unless the answer or an aggregate will see to that.
    pub(crate) fn check(&mut self, rel: &mut Rel, rows: &mut Supports, place: Place) {
        if place == Place::Listed && self.disclosure.suppresses && !rows.chosen_by.is_subset(&rows.own) {
            let is_doubtful = self.is_doubtful(rel, rows);
            self.withhold_if_any(rel, is_doubtful);
        }
    }

    /// Where a row that may be large has been chosen by too few.
    fn is_doubtful(&mut self, rel: &mut Rel, rows: &mut Supports) -> Scalar {
        self.put_totals_beside(rel, rows);
        match &rows.chosen_by - &rows.own {
            others if others.is_empty() => Scalar::FALSE,
            others => Scalar::all([self.any_is_small(&others), !self.is_left_out(rows)]),
        }
    }

    pub(crate) fn withhold_if_any(&mut self, rows: &Rel, condition: Scalar) {
        let (found, any) = (self.ids.fresh(Type::Boolean), Aggregate::new(AggregateFunction::Max, condition));
        let (copy, names) = self.copy(&rows.clone().aggregate(Vec::new(), vec![(found, any)]));
        self.findings.withholding.push((copy, names[&found]));
    }

    /// Some `supports` over all of some `rows`: their patients together, or the `smallest` in any row.
    pub(crate) fn totals(&mut self, rel: &Rel, rows: &Supports, supports: &Set, smallest: bool) -> Set {
        if supports.iter().all(|it| it.is_total()) {
            return supports.clone();
        }
        let mut across = self.across(rel.clone().aggregate(Vec::new(), Vec::new()), rows.clone());
        let combined = match smallest {
            true => self.extreme(&mut across, AggregateFunction::Min, supports),
            false => supports.iter().map(|&it| self.combined(&mut across, it, Scalar::TRUE)).collect(),
        };
        let counted = Rc::new(across.finish());
        combined.into_iter().map(|it| self.total(&counted, it)).collect()
    }

    /// A `support` in the one row of `rel`, for any other rows to rest on.
    pub(crate) fn total(&mut self, rel: &Rc<Rel>, support: Support) -> Support {
        let Support::Count { low, .. } = support else { return support };
        self.totals.push((rel.clone(), low));
        Support::Total(self.totals.len() - 1)
    }

    /// Makes a column of each total that some `rows` rest on.
    pub(crate) fn put_totals_beside(&mut self, rel: &mut Rel, rows: &mut Supports) {
        rows.replace(|support| {
            let Support::Total(at) = support else { return support };
            let (total, count) = self.totals[at].clone();
            Support::exactly(self.look_up(rel, &[], &total, count))
        });
    }

    /// Whether a row's own patients are surely too few.
    pub(crate) fn is_left_out(&self, rows: &Supports) -> Scalar {
        Scalar::any(rows.own.iter().map(|it| self.is_small(it.high())))
    }

    /// Whether any of some `supports` may be too few.
    pub(crate) fn any_is_small(&self, supports: &Set) -> Scalar {
        Scalar::any(supports.iter().map(|it| self.is_small(it.low())))
    }

    fn is_small(&self, count: Scalar) -> Scalar {
        coalesce(count.compare(Comparison::Lt, self.least_cell()), Scalar::FALSE)
    }
}
