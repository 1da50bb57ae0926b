//! Joins. Each side of one that is not on the patient is counted by itself; or one patient's value, copied to a
//! thousand rows, would pass for a thousand patients'.

use trefoil_sql::{
    Aggregate, Arithmetic, ColumnId, ColumnSet, Comparison, Function, JoinKind, Rel, Scalar, Type,
};

use crate::counting::or_zero;
use crate::support::{Set, Support, Supports, coalesced};
use crate::{Guard, Place, Side, coalesce, refusal};

impl Guard<'_> {
    pub(crate) fn joined(&mut self, kind: JoinKind, mut sides: [Side; 2], on: Scalar, place: Place) -> Side {
        let is_optional = [kind == JoinKind::Full, kind != JoinKind::Inner];
        let filters = [matches!(kind, JoinKind::Inner | JoinKind::Full), true];
        // Whether each side can have several matches for a row of the other.
        let repeats = [0, 1].map(|at| {
            kind.keeps_right_columns()
                && can_repeat(&sides[at].0, &on)
                && (at, &kind) != (1, &JoinKind::Single)
        });
        let (mut joined, is_cells) = (Supports::default(), sides.iter().all(|side| !side.1.is_personal));
        let has_public = sides.iter().any(|side| side.1.own.is_empty());
        let read = sides[0].1.of_value(&on);
        for at in [0, 1] {
            let is_beside_personal = sides[1 - at].1.is_personal;
            let (rel, rows) = &mut sides[at];
            let place = if at == 1 { place.on_the_right(&kind, repeats[1]) } else { place };
            if filters[at] {
                self.decide(rel, rows, &rows.of_value(&on), place);
                rows.members.clear();
            }
            if repeats[1 - at] {
                (rows.additive, rows.members) = Default::default();
            }
            if !rows.is_personal && kind.keeps_right_columns() {
                self.as_subquery(rel, rows, &kind, is_beside_personal, place);
            }
            let is_copied = repeats[1 - at] && (!is_optional[at] || repeats[at]);
            if is_cells && (is_copied || kind == JoinKind::Full) {
                joined.counted_by.extend(self.mixed(rel, rows, has_public && kind == JoinKind::Full));
            }
            // A short page would tell how often a small row has been copied.
            if is_cells
                && repeats[1 - at]
                && !is_optional[at]
                && self.is_paged
                && self.is_self_service()
                && place < Place::Grouped
            {
                self.findings.hides_no_rows |= !rows.own.is_empty();
                rows.chosen_by.append(&mut rows.own);
            }
        }
        if !kind.keeps_right_columns() {
            return self.group_join(kind, sides, on, place);
        }
        let owners =
            if is_cells && kind == JoinKind::Inner { self.looked_up(&sides, &on, place) } else { None };
        let is_padded = kind == JoinKind::Full && sides[0].1.is_personal != sides[1].1.is_personal;
        let padded = sides.iter().find(|side| is_padded && side.1.is_personal).map(|side| side.1.own.clone());
        let mut is_thinned = [false; 2];
        for at in (0..2).filter(|&at| is_optional[at] && repeats[at]) {
            is_thinned[at] = self.without_small_matches(&mut sides[at], place);
        }
        let is_there = (kind == JoinKind::Full).then(|| sides.each_mut().map(|side| self.own_support(side)));
        let links = links(&sides, &on);
        let [(ours, mut left), (theirs, mut right)] = sides;
        let (columns, merged_keys) =
            ([ours.columns(), theirs.columns()], merged_keys(&on, &theirs.columns()));
        let mut node = ours.join(kind.clone(), theirs, on);
        if let Some(is_there) = is_there {
            let same = links.into_iter().find(|link| link.map(Support::Patient) == is_there);
            let either = self.either(&mut node, is_there, same.is_some());
            // The two sides' few could add up to enough, which would leave a row in doubt.
            if !self.is_self_service()
                && matches!(either, Support::Count { witness, .. } if witness.is_some() || !is_cells)
            {
                let why = "no GROUP BY may read a full join that is not on the patient";
                self.refuse_if_zeros_are_hidden(place, why, "write a LEFT JOIN");
            }
            if let (Some([a, b]), Support::Patient(id)) = (same, either) {
                left.identify(a, id);
                right.identify(b, id);
            }
            (joined.own, joined.merged_keys) = ([either].into(), merged_keys.into_iter().collect());
        } else {
            links.into_iter().for_each(|[a, b]| right.identify(b, a));
        }
        for (at, mut rows) in [left, right].into_iter().enumerate() {
            joined.is_personal |= rows.is_personal;
            joined.copies.append(&mut rows.copies);
            joined.additive.append(&mut rows.additive);
            if !is_optional[at] || repeats[at] || kind == JoinKind::Full {
                joined.counted_by.append(&mut rows.counted_by);
                joined.padded.append(&mut rows.padded);
            }
            if !is_optional[at] || kind == JoinKind::Full {
                joined.chosen_by.extend(&rows.chosen_by);
            }
            if !is_optional[at] {
                joined.own.append(&mut rows.own);
                joined.columns.append(&mut rows.columns);
                joined.members.append(&mut rows.members);
                joined.merged_keys.append(&mut rows.merged_keys);
                continue;
            }
            // A row is there whoever matches it. They are behind what they add to it, and behind how often it is there.
            let matches = &(&rows.presence() | &read) - &joined.own;
            if repeats[at] {
                joined.counted_by.extend(&matches);
                joined.chosen_by.extend(matches.iter().filter(|_| place < Place::Grouped));
            }
            let mut zeros = Vec::new();
            for &id in &columns[at] {
                let supports =
                    (&matches | &(&rows.of(&[id].into()) - &joined.own)).into_iter().map(|it| match it {
                        Support::Count { low, high, witness }
                            if is_thinned[at] || !self.disclosure.shows_zeros =>
                        {
                            Support::Count {
                                low: self.find_or_add(&mut zeros, or_zero(low.into()), Type::Integer),
                                high,
                                witness,
                            }
                        }
                        _ => it,
                    });
                joined.columns.insert(id, supports.collect());
            }
            node = node.extend(zeros);
        }
        if let Some(patients) = padded {
            self.note_padding(&node, &mut joined, patients);
        }
        if let Some(owners) = owners {
            self.owned_by_any(&mut node, &mut joined, owners, place);
        }
        if (0..2).any(|at| is_optional[at] && repeats[at]) {
            self.check(&mut node, &mut joined, place);
        }
        (node, joined)
    }

    /// Cells that are joined to personal rows, and a single cell that is joined to any, filter those as a subquery does.
    fn as_subquery(
        &mut self,
        rel: &Rel,
        cells: &mut Supports,
        kind: &JoinKind,
        is_beside_personal: bool,
        place: Place,
    ) {
        let is_single = rel.is_unique_on(&ColumnSet::new());
        if *kind == JoinKind::Inner && (is_single || is_beside_personal) {
            if !is_single && !cells.own.is_empty() {
                self.refuse_if_zeros_are_hidden(
                    place,
                    "rows may not be filtered by a join to groups",
                    "write a LEFT JOIN",
                );
            }
            let totals = self.totals(rel, cells, &cells.own, false);
            self.decide_all(cells, totals, place);
            cells.chosen_by.append(&mut cells.own);
        }
        if *kind != JoinKind::Full && is_single && is_beside_personal {
            let rows = cells.clone();
            cells.replace(|it| self.totals(rel, &rows, &[it].into(), false).pop_first().expect("it has one"));
        }
    }

    /// A union or a join can give a small row the keys of any other, where a mask or a rank would show them. So whatever
    /// counts the rows rests on all of `rel`.
    pub(crate) fn mixed(&mut self, rel: &Rel, rows: &Supports, is_with_constants: bool) -> Set {
        if !self.is_strict() && !is_with_constants {
            return Set::new();
        }
        self.totals(rel, rows, &(&rows.presence() | &rows.counted_by), self.is_strict())
    }

    /// Where nothing counts the rows of an outer join, small matches are left out before it. A row that has no other then
    /// comes once, with their columns masked. Says whether they were.
    fn without_small_matches(&mut self, (rel, rows): &mut Side, place: Place) -> bool {
        if rows.is_personal || rows.own.is_empty() || !self.disclosure.suppresses {
            return false;
        }
        if place == Place::Shown && !self.is_paged {
            *rel = rel.take().filter(!self.is_left_out(rows));
            return true;
        }
        let why = "no LIMIT, window or GROUP BY may read an outer join that can match several groups";
        self.refuse_if_zeros_are_hidden(place, why, "join on all the keys of those groups");
        false
    }

    /// Refuses a query that a small match would fail, and none would not.
    pub(crate) fn refuse_if_zeros_are_hidden(&mut self, place: Place, why: &str, help: &str) {
        if self.disclosure.suppresses && !self.disclosure.shows_zeros && place < Place::Value {
            self.findings.refusal = Some(refusal(format!("where zeros are hidden, {why}"), help));
        }
    }

    /// One support for a side's own patients. A row of constants is as good as a large one.
    fn own_support(&mut self, (rel, rows): &mut Side) -> Support {
        let enough = [self.least_cell(), self.least_cell()];
        self.weakest(rel, &rows.own).unwrap_or_else(|| self.between(rel, enough, None))
    }

    /// Adds to a full `join` those for whom its rows are there: the patients of either of its `sides`.
    fn either(&mut self, join: &mut Rel, sides: [Support; 2], are_one_patient: bool) -> Support {
        let names = sides[0].witness().zip(sides[1].witness()).filter(|(a, b)| a.ty() == b.ty());
        let witness = names.map(|(a, b)| join.materialize(coalesce(a.into(), b.into()), self.ids));
        let [low, mut high] = [Support::low, Support::high]
            .map(|bound| Scalar::Call(Function::Greatest, sides.map(bound).into()));
        match witness {
            Some(patient) if are_one_patient => return Support::Patient(patient),
            Some(_) => high = or_zero(sides[0].high()).arithmetic(Arithmetic::Add, or_zero(sides[1].high())),
            None => {}
        }
        self.between(join, [low, high], witness)
    }

    /// A join that sums up each row's matches, or tests for any.
    fn group_join(&mut self, kind: JoinKind, sides: [Side; 2], on: Scalar, place: Place) -> Side {
        let links = links(&sides, &on);
        let [(mut ours, mut left), (theirs, mut right)] = sides;
        links.into_iter().for_each(|[a, b]| right.identify(b, a));
        if let JoinKind::Group(_) = kind {
            return (self.matched(ours.join(kind, theirs, on), &mut left, right, false), left);
        }
        let read = left.of_value(&on);
        if !matches!(kind, JoinKind::Mark(_)) {
            self.decide(&mut ours, &mut left, &read, place);
            left.members.clear();
        }
        // Rows that have no patients of their own are all there, or are all in doubt.
        if right.own.is_empty() && self.is_self_service() {
            right.chosen_by = self.totals(&theirs, &right, &right.chosen_by, true);
        }
        let is_ours = |it: &Support| {
            it.is_total() || matches!(it, Support::Patient(id) if left.copies.contains_key(id))
        };
        // No match needs counting, so the join stays as it is.
        if right.presence().iter().all(is_ours) {
            let others = &right.presence() - &left.own;
            match kind {
                JoinKind::Mark(mark) => _ = left.columns.insert(mark, &others | &read),
                _ => self.decide_all(&mut left, others, place),
            }
            return (ours.join(kind, theirs, on), left);
        }
        let matches = self.ids.fresh(Type::Integer);
        let counted = ours.join(JoinKind::Group(vec![(matches, Aggregate::count_rows())]), theirs, on);
        let node = self.matched(counted, &mut left, right, true);
        let has_match = Scalar::from(matches).compare(Comparison::Gt, Scalar::integer(0));
        let node = match kind {
            JoinKind::Mark(mark) => {
                left.columns.insert(mark, left.of_value(&has_match));
                node.extend(vec![(mark, has_match)])
            }
            // Each row that stays has its matches behind it, and an answer from none is a zero.
            JoinKind::Semi if left.is_personal && self.disclosure.shows_zeros => {
                let (totals, mut others) =
                    left.of_value(&has_match).into_iter().partition(|it| it.is_total());
                self.decide_all(&mut left, totals, place);
                left.chosen_by.append(&mut others);
                node.filter(has_match)
            }
            JoinKind::Semi => self.filtered(node, &mut left, has_match, place),
            _ => self.filtered(node, &mut left, !has_match, place),
        };
        (node, left)
    }
}

/// Whether a `side` of a join can have several matches for a row of the other.
pub(crate) fn can_repeat(side: &Rel, on: &Scalar) -> bool {
    let as_equality = |term: &Scalar| match term.clone() {
        Scalar::Compare(Comparison::NotDistinct, a, b) => Scalar::Compare(Comparison::Eq, a, b),
        term => term,
    };
    !side.matches_once(&Scalar::all(on.conjuncts().iter().map(as_equality)))
}

/// The patients, one of each side, that a join equates.
fn links([left, right]: &[Side; 2], on: &Scalar) -> Vec<[ColumnId; 2]> {
    let theirs = right.0.columns();
    let equalities = on.conjuncts().iter().filter_map(|term| term.as_equality_with(&theirs));
    equalities.filter_map(|(a, b)| Some([left.1.patient_in(a)?, right.1.patient_in(b)?])).collect()
}

/// See [`Supports::merged_keys`].
fn merged_keys(on: &Scalar, right: &ColumnSet) -> Vec<Vec<ColumnId>> {
    let equalities = on.conjuncts().iter().filter_map(|term| term.as_equality_with(right));
    let keys = equalities.filter_map(|(a, b)| coalesced(a).zip(coalesced(b)));
    keys.flat_map(|(a, b)| [[&a[..], &b].concat(), [b, a].concat()]).collect()
}
