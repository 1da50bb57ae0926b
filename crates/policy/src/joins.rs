//! Joins of cells. A row of an outer join is there whoever matches it, so a few on one side leave no large row out.

use std::collections::BTreeMap;

use trefoil_sql::{
    Aggregate, ColumnId, ColumnSet, Comparison, Function, JoinKind, Rel, Scalar, SortKey, Type,
    WindowFunction,
};

use crate::cells::{Cells, weakest};
use crate::subqueries::Shared;
use crate::{Guard, Place, coalesce};

/// An outer join that can repeat rows. See [`Guard::either_side`] and [`Cells::repeating`].
pub(crate) struct Matches {
    join: Rel,
    supports: [ColumnSet; 2],
    is_once: [bool; 2],
    repeating: ColumnSet,
}

impl Guard<'_> {
    pub(crate) fn join_of_cells(
        &mut self,
        mut node: Rel,
        mut left: Cells,
        mut right: Cells,
        place: Place,
    ) -> (Rel, Cells) {
        let Rel::Join { kind, left: ours, right: theirs, on } = node.clone() else {
            unreachable!("it is a join")
        };
        // Whether a row of each side is in one row of the join at most.
        let is_once = [theirs.matches_once(&on), ours.matches_once(&on)];
        // A row that may have one match or none is there either way.
        let is_lookup = kind == JoinKind::Single || kind == JoinKind::Left && is_once[0];
        // Under a study, whatever counts the rows would rest on the largest alone.
        let keeps_first = self.disclosure.suppresses && (place <= Place::Joined || self.is_self_service);
        let (mut row, mut repeating) = (ColumnSet::new(), ColumnSet::new());
        let read = [&left, &right].map(|side| self.supports_of_value(side, &on));
        if self.disclosure.suppresses && kind != JoinKind::Inner && !is_lookup {
            self.check_condition(&ours, &left.row, &read[0]);
            if kind == JoinKind::Full {
                self.check_condition(&theirs, &right.row, &read[1]);
            }
        }
        let is_alone = [is_once[0] || is_lookup || right.is_public(), is_once[1] || left.is_public()];
        for (side, (rows, cells)) in [(&ours, &left), (&theirs, &right)].into_iter().enumerate() {
            if kind == JoinKind::Inner {
                self.check_deciding(rows, cells, &read[side]);
            }
        }
        let keeps_own = [
            is_alone[0] && kind != JoinKind::Full || right.is_public(),
            is_alone[1] && kind == JoinKind::Inner || left.is_public(),
        ];
        // A cell that the condition reads counts as its row's keys do. If it left out just the rows that it matches, the
        // gap would show its value. A lookup's condition decides only what is added.
        let [read, theirs_read] = read;
        right.row.extend(theirs_read);
        left.row.extend(read.iter().filter(|_| !is_lookup));
        let can_hide_other = !right.row.is_empty() || kind == JoinKind::Full && !left.row.is_empty();
        if kind == JoinKind::Inner || is_lookup || !can_hide_other {
            row.extend(left.row.iter().chain(right.row.iter().filter(|_| !is_lookup)));
        } else if keeps_first || is_once == [true; 2] {
            let either = self.either_side(&mut node, [&left.row, &right.row], is_once);
            row.insert(either);
            // Only a side that is repeated can leave out many rows for one small cell.
            let sides = [&left.row, &right.row].into_iter().zip(is_once);
            let repeated: ColumnSet = sides
                .flat_map(|(own, is_once)| if is_once { own & &self.repeated } else { own.clone() })
                .collect();
            if self.is_self_service && !repeated.is_empty() {
                let least =
                    self.is_small(either.into()).choose(weakest(&repeated), Scalar::null(Type::Integer));
                let least = node.materialize(least, self.ids);
                self.repeated.insert(least);
                row.insert(least);
            }
        } else {
            let (both, join) = (&left.row | &right.row, node.clone());
            row.extend(match kind {
                JoinKind::Full => [self.either_side(&mut node, [&left.row, &right.row], [true; 2])].into(),
                _ => left.row.clone(),
            });
            repeating = &both - &row;
            if self.disclosure.suppresses {
                let supports = [left.row.clone(), right.row.clone()];
                self.unchecked.push(Matches { join, supports, is_once, repeating: repeating.clone() });
            }
            row.extend(both);
        }
        let (mut columns, mut supports) = (BTreeMap::new(), Vec::new());
        let is_mixed = left.is_mixed
            || !is_lookup && (right.is_mixed || kind != JoinKind::Inner || is_once != [true; 2]);
        let mut unmixed = ColumnSet::new();
        if is_lookup || kind == JoinKind::Inner && is_once[0] {
            unmixed.extend(left.unmixed());
        }
        if kind == JoinKind::Inner && is_once[1] {
            unmixed.extend(right.unmixed());
        }
        let members = left.members.clone().into_iter().chain(right.members.clone()).collect();
        let can_be_shared = self.disclosure.suppresses && !left.is_public() && !right.is_public();
        let sides = [(&ours, left, kind == JoinKind::Full), (&theirs, right, kind != JoinKind::Inner)];
        let mut own = ColumnSet::new();
        for (((side, cells, may_be_absent), is_once), keeps_own) in
            sides.into_iter().zip(is_once).zip(keeps_own)
        {
            let all = cells.all();
            for id in (&all - &cells.of_others(&all)).into_iter().filter(|_| keeps_own) {
                own.insert(if may_be_absent { self.or_nobody(&mut supports, id) } else { id });
            }
            self.repeated.extend(cells.all().into_iter().filter(|_| !is_once));
            if can_be_shared && side.is_unique_on(&ColumnSet::new()) {
                let mut names = BTreeMap::from_iter(cells.all().into_iter().map(|id| (id, id)));
                for id in cells.all().into_iter().filter(|_| may_be_absent) {
                    names.insert(self.or_nobody(&mut supports, id), id);
                }
                self.shared.push(Shared { rel: (**side).clone(), supports: names });
            }
            for id in side.columns() {
                let mut own = cells.columns.get(&id).cloned().unwrap_or_default();
                if may_be_absent {
                    own =
                        (&own | &cells.row).into_iter().map(|it| self.or_nobody(&mut supports, it)).collect();
                    // A key now tells that its side is there.
                    self.merged_keys.retain(|keys, _| !keys.contains(&id));
                }
                columns.insert(id, own);
            }
        }
        for id in theirs.columns().into_iter().filter(|_| is_lookup) {
            columns.entry(id).or_default().extend(&read);
        }
        let additive = ColumnSet::new();
        let cells = Cells { row, repeating, columns, own, additive, members, is_mixed, unmixed };
        for [a, b] in equal_keys(&on, &theirs.columns()).into_iter().filter(|_| kind == JoinKind::Full) {
            self.merge_keys([&a, &b], cells.supports_of(&a.iter().chain(&b).copied().collect()));
        }
        (node.extend(supports), cells)
    }

    /// Withholds the answer if a condition has `read` a small cell in one of the `kept` rows of an outer join, whose `own`
    /// supports are large. That row can neither be shown nor left out. Whether it has a match plays no part.
    pub(crate) fn check_condition(&mut self, kept: &Rel, own: &ColumnSet, read: &ColumnSet) {
        if !read.is_subset(own) {
            self.withhold_if_any(
                kept,
                Scalar::all([self.is_small(weakest(read)), !self.is_small(weakest(own))]),
            );
        }
    }

    /// Withholds the answer if a large row has only small matches in an outer join with some of the `repeating` supports.
    /// The join itself is checked, so nothing that follows it decides the error, or can count the matches by it.
    pub(crate) fn check_matches(&mut self, repeating: &ColumnSet) {
        let joins = Vec::from_iter(self.unchecked.extract_if(.., |it| !it.repeating.is_disjoint(repeating)));
        for Matches { mut join, supports, is_once, repeating } in joins {
            let either = self.either_side(&mut join, supports.each_ref(), is_once);
            let is_few = |&support: &ColumnId| self.is_few(support.into());
            let is_large = !self.is_small(self.at_most(either.into()));
            self.withhold_if_any(&join, Scalar::all([Scalar::any(repeating.iter().map(is_few)), is_large]));
        }
    }

    /// Whether a `support` is small; or missing, if none must look like a few.
    pub(crate) fn is_few(&self, support: Scalar) -> Scalar {
        match self.disclosure.shows_zeros {
            true => self.is_small(support),
            false => self.is_small(coalesce(support, Scalar::integer(0))),
        }
    }

    /// Withholds the answer if any of some `rows` passes a `filter`.
    pub(crate) fn withhold_if_any(&mut self, rows: &Rel, filter: Scalar) {
        let (count, found) = (self.ids.fresh(Type::Integer), Aggregate { filter, ..Aggregate::count_rows() });
        let (mut counted, names) =
            rows.clone().aggregate(Vec::new(), vec![(count, found)]).duplicate(self.ids);
        let is_found = Scalar::from(names[&count]).compare(Comparison::Gt, Scalar::integer(0));
        let is_found = counted.materialize(is_found, self.ids);
        self.copies_ties |= rows.has_open_ties();
        self.small_filters.push((counted, is_found));
    }

    /// Withholds the answer if none of some `rows` passes a `filter`.
    pub(crate) fn withhold_unless_any(&mut self, rows: &Rel, filter: Scalar) {
        let (count, found) = (self.ids.fresh(Type::Integer), Aggregate { filter, ..Aggregate::count_rows() });
        let counted = rows.clone().aggregate(Vec::new(), vec![(count, found)]);
        self.withhold_if_any(&counted, Scalar::from(count).compare(Comparison::Eq, Scalar::integer(0)));
    }

    /// Adds to an outer `join` the support of its rows, from the `supports` of each side's. A row that a side keeps
    /// whatever matches it needs only that side's patients: once, with its largest match. Its other rows need both sides'.
    fn either_side(&mut self, join: &mut Rel, supports: [&ColumnSet; 2], is_once: [bool; 2]) -> ColumnId {
        let Rel::Join { kind, left, right, .. } = join else { unreachable!("it is a join") };
        let kept_sides = if *kind == JoinKind::Full { 2 } else { 1 };
        let sides = [(left, 0), (right, 1)].map(|(input, side)| {
            let support = input.materialize(weakest(supports[side]), self.ids);
            // After the join, that cannot be told from a side that is absent.
            let is_public = input.materialize(Scalar::from(support).is_null(), self.ids);
            let is_numbered = side < kept_sides && !is_once[side];
            (support, is_public, is_numbered.then(|| self.numbered(input, Vec::new(), Vec::new())))
        });
        let (mut choices, mut are_public) = (vec![weakest(&sides.map(|side| side.0).into())], Vec::new());
        for (side, &(support, is_public, number)) in sides.iter().enumerate().take(kept_sides) {
            let is_first = number.map_or(Scalar::TRUE, |number| {
                let largest = SortKey { column: sides[1 - side].0, descending: true, nulls_first: true };
                let place = self.numbered(join, vec![number], vec![largest]);
                Scalar::from(place).compare(Comparison::Eq, Scalar::integer(1))
            });
            choices.push(is_first.clone().choose(support.into(), Scalar::null(Type::Integer)));
            are_public.push(Scalar::all([is_first, is_public.into()]));
        }
        let largest = Scalar::from(join.materialize(self.largest(choices), self.ids));
        let has_nothing_to_hide = Scalar::all([Scalar::any(are_public), self.is_small(largest.clone())]);
        join.materialize(has_nothing_to_hide.choose(Scalar::null(Type::Integer), largest), self.ids)
    }

    /// Adds to some `rows` their numbers.
    pub(crate) fn numbered(
        &mut self,
        rows: &mut Rel,
        partition: Vec<ColumnId>,
        order: Vec<SortKey>,
    ) -> ColumnId {
        let number = self.ids.fresh(Type::Integer);
        let (input, functions) = (Box::new(rows.take()), vec![(number, WindowFunction::RowNumber)]);
        *rows = Rel::Window { input, partition, order, functions };
        number
    }

    /// What a `value` rests on. The keys of a full join rest on their own sides, unless they are merged into one.
    pub(crate) fn supports_of_value(&self, cells: &Cells, value: &Scalar) -> ColumnSet {
        match self.apart_from(value) {
            Some(apart) => &cells.supports_of(&value.columns()) - apart,
            None if value.as_column().is_some() => cells.supports_of(&value.columns()),
            None => {
                value.children().into_iter().flat_map(|child| self.supports_of_value(cells, child)).collect()
            }
        }
    }

    /// If `value` merges the keys of a full join, what only the keys themselves need.
    pub(crate) fn apart_from(&self, value: &Scalar) -> Option<&ColumnSet> {
        self.merged_keys.get(&as_key(value)?)
    }

    /// Notes that the first of two equal keys that is not NULL does not need what they do `apart`.
    pub(crate) fn merge_keys(&mut self, [a, b]: [&[ColumnId]; 2], apart: ColumnSet) {
        self.merged_keys.extend([[a, b], [b, a]].map(|keys| (keys.concat(), apart.clone())));
    }
}

/// The keys that a join equates, on its left and on its `right`.
pub(crate) fn equal_keys(on: &Scalar, right: &ColumnSet) -> Vec<[Vec<ColumnId>; 2]> {
    let equalities = on.conjuncts().iter().filter_map(|term| term.as_equality_with(right));
    equalities.filter_map(|(a, b)| Some([as_key(a)?, as_key(b)?])).collect()
}

/// The columns of which `value` is the first that is not NULL.
fn as_key(value: &Scalar) -> Option<Vec<ColumnId>> {
    match value {
        Scalar::Column(id) => Some(vec![*id]),
        Scalar::Call(Function::Coalesce, keys) => {
            Some(keys.iter().map(as_key).collect::<Option<Vec<_>>>()?.concat())
        }
        _ => None,
    }
}
