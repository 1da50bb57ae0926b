//! Eras over a union whose branches can have the same row, as two tests of one table can.
//!
//! SQL finds eras with two windows and a GROUP BY. A row begins an era unless an earlier one ends on its first day or
//! later. The running sum of those beginnings numbers the eras, and each has its least start and its greatest end. Two
//! rows with one start are then in the same era, if neither ends before it starts. So one row can stand for both:
//!
//! ```text
//! eras({(s, a), (s, b), ...}) = eras({(s, GREATEST(a, b)), ...})     where a >= s and b >= s
//! ```

use trefoil_sql::{
    Aggregate, AggregateFunction, Bound, ColumnId, Comparison, Frame, FrameUnit, Function, Rel, Scalar,
    WindowFunction,
};

use super::{Branch, Translator};
use crate::timeline::logical::form::Select;
use crate::timeline::logical::layers::overlay;
use crate::timeline::logical::scalars::{guarded, is_true, unguarded};

const UP_TO_HERE: Frame = Frame { unit: FrameUnit::Rows, start: Bound::Unbounded, end: Bound::Offset(0) };
const BEFORE: Frame = Frame { end: Bound::Offset(-1), ..UP_TO_HERE };

/// The columns of the rows that eras are made of.
#[derive(Clone, Copy)]
pub struct Eras {
    key: ColumnId,
    start: ColumnId,
    end: ColumnId,
    /// The era that a row is in.
    number: ColumnId,
}

impl Eras {
    /// If `rel` finds eras: the column of its first window, and what that reads.
    pub fn of(rel: &Rel) -> Option<(ColumnId, Eras)> {
        let Rel::Aggregate { input, keys, aggregates } = rel else { return None };
        let Rel::Window { input, partition, order, functions } = &**input else { return None };
        let (&[key], [first, second], [(number, sum)]) = (&partition[..], &order[..], &functions[..]) else {
            return None;
        };
        let Rel::Project { input, columns } = &**input else { return None };
        let Rel::Window { partition: same, order: by_start, functions, .. } = &**input else { return None };
        let [(latest, WindowFunction::Aggregate(greatest, BEFORE))] = &functions[..] else { return None };
        let (start, end, begins) = (first.column, greatest.argument.as_column()?, second.column);

        let of = |function, column: ColumnId| Aggregate::new(function, column.into());
        let is_covered = |test: &Scalar| {
            *test == Scalar::from(*latest).compare(Comparison::Ge, start.into())
                || *test == Scalar::from(start).compare(Comparison::Le, (*latest).into())
        };
        let marks_beginnings = |(id, value): &(ColumnId, Scalar)| {
            matches!(value, Scalar::Case { branches, otherwise } if *id == begins && **otherwise == Scalar::integer(1)
                && matches!(&branches[..], [(test, then)] if is_covered(test) && *then == Scalar::integer(0)))
        };
        let ends = [of(AggregateFunction::Min, start), of(AggregateFunction::Max, end)];
        let is_eras = (same, &by_start[..]) == (partition, &[*first])
            && !first.descending
            && second.descending
            && *greatest == ends[1]
            && columns.iter().any(marks_beginnings)
            && *sum == WindowFunction::Aggregate(of(AggregateFunction::Sum, begins), UP_TO_HERE)
            && (keys[..] == [key, *number] || keys[..] == [*number, key])
            && aggregates.iter().all(|(_, aggregate)| ends.contains(aggregate));
        is_eras.then_some((*latest, Eras { key, start, end, number: *number }))
    }
}

impl Translator<'_, '_> {
    /// Whether `functions` number eras that start on their rows' dates. Their order then needs no second key: once one of a day's rows is covered by
    /// those before it, so are the rest, and so the rows that begin eras already come first.
    pub(super) fn numbers_eras(&self, branches: &[Branch], functions: &[(ColumnId, WindowFunction)]) -> bool {
        let is_by_date =
            |eras: &Eras| branches.iter().all(|it| self.form.date_of(&it.columns[&eras.start]).is_some());
        self.eras.values().any(|eras| functions.iter().any(|(id, _)| *id == eras.number) && is_by_date(eras))
    }

    /// The branches as one, if each starts on its row's date. It assumes that no row of two ends before it starts.
    pub(super) fn merged_for_eras(
        &mut self,
        branches: &[Branch],
        Eras { key, start, end, .. }: Eras,
    ) -> Option<Branch> {
        let rows = branches.iter().map(|branch| branch.select.only_row()).collect::<Option<Vec<_>>>()?;
        let starts_on_date =
            |(branch, &row): (&Branch, _)| self.form.date_of(&branch.columns[&start]) == Some(row);
        let can_fail = branches.iter().any(|branch| branch.columns[&end].can_fail());
        if !self.may_assume() || can_fail || !branches.iter().zip(&rows).all(starts_on_date) {
            return None;
        }
        let parts =
            rows.iter().zip(branches).map(|(&row, branch)| (row, &branch.select.filter[..])).collect();
        let all = overlay(&mut self.form, parts);
        let day = self.form.date(all.row)?;
        let (mut ends, mut violations) = (Vec::new(), Vec::new());
        for (place, (branch, &row)) in branches.iter().zip(&rows).enumerate() {
            let own_end = self.form.moved(branch.columns[&end].clone(), row, all.row);
            let tags = self.form.range(row).tags;
            let may_share =
                |&other: &usize| other != place && !self.form.range(rows[other]).tags.is_apart_from(tags);
            let is_in_another =
                Scalar::any((0..rows.len()).filter(may_share).map(|other| all.is_in[other].clone()));
            let ends_too_early = !is_true(own_end.clone().compare(Comparison::Ge, day.clone()));
            violations.push(Scalar::all([all.is_in[place].clone(), is_in_another, ends_too_early]));
            ends.push(guarded(vec![all.is_in[place].clone()], own_end));
        }
        self.assumptions.violations.push((all.row, vec![Scalar::any(violations)]));
        let unread = branches[0].columns.keys().map(|&id| (id, Scalar::null(id.ty()))).collect();
        let key_value = unguarded(branches[0].columns[&key].clone()).1;
        let read = [(key, key_value), (start, day), (end, Scalar::Call(Function::Greatest, ends))];
        Some(Branch { select: Select::of(all.row, Vec::new()), columns: unread }.with(read))
    }
}
