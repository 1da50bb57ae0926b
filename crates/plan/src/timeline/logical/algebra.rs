//! Making folds, in the simplest form that takes no choice.
//!
//! Conditions move out of a fold that they do not depend on, and rows that no condition relates
//! are folded apart. So an aggregate over a many-to-many join never sees the pairs.

use trefoil_circuits::scan::Direction;
use trefoil_sql::{
    AggregateFunction, Arithmetic, Comparison, Constant, Function, Scalar, Type, WindowFunction, simplify,
};

use super::choices::with_choice_outside;
use super::duplicates::implies;
use super::form::{Candidates, Definition, Fold, Form, Kind, Ordering, Row, Rows, Select, Window};
use super::linear::Linear;
use super::one_sided::between_two_rows;
use super::scalars::{
    as_is_true, guarded, is_null, is_true, not_null, or_zero, replaced, rises_with, times, unguarded, zero,
};
use super::sides::with_sides_apart;

/// The way through rows whose order is left open. This way, a first row is a gate cheaper to find.
pub const UNORDERED: Direction = Direction::Backward;

impl Form {
    /// The conditions, each in its plainest form. If they cannot all be true, just `FALSE`.
    pub fn conjuncts(&self, conditions: impl IntoIterator<Item = Scalar>) -> Vec<Scalar> {
        let mut terms = Vec::new();
        conditions.into_iter().for_each(|condition| self.add_conjuncts(condition, &mut terms));
        if terms.contains(&Scalar::FALSE) || compares_a_null(&terms) { vec![Scalar::FALSE] } else { terms }
    }

    fn add_conjuncts(&self, condition: Scalar, terms: &mut Vec<Scalar>) {
        if let Some(inner) = as_is_true(&condition) {
            return self.add_conjuncts(inner.clone(), terms);
        }
        let (mut parts, bare) = unguarded(condition);
        match bare {
            Scalar::And(more) => parts.extend(more),
            Scalar::Or(ref choices) if choices.contains(&Scalar::TRUE) && !bare.can_fail() => {}
            Scalar::Or(ref choices) if let Some(factors) = factored(choices) => parts.extend(factors),
            Scalar::InList(ref tested, ref list)
                if let Some(range) = as_range(tested, list)
                    && self.free(tested).len() > 1 =>
            {
                parts.extend(range)
            }
            Scalar::Compare(Comparison::Eq, a, b) if a == b => parts.push(not_null(*a)),
            Scalar::Compare(Comparison::NotDistinct, a, b) if a == b => {}
            Scalar::Compare(..) if let Some(apart) = with_sides_apart(self, &bare) => parts.push(apart),
            Scalar::IsNull(of) if is_null(&of) => {}
            Scalar::IsNull(of) if self.is_never_null(&of) => parts.push(Scalar::FALSE),
            Scalar::Not(opposite) => match *opposite {
                Scalar::Not(same) => parts.push(*same),
                Scalar::IsNull(of) => {
                    let (guard, of) = unguarded(*of);
                    parts.extend(guard);
                    let term = not_null(of.clone());
                    if matches!(of, Scalar::Arithmetic(..)) && !of.can_fail() && self.free(&of).len() > 1 {
                        parts.extend(of.children().into_iter().cloned().map(not_null));
                    } else if !self.is_never_null(&of) && !terms.contains(&term) {
                        terms.push(term);
                    }
                }
                other => terms.push(!other),
            },
            _ if bare == Scalar::TRUE || terms.contains(&bare) => {}
            _ => terms.push(bare),
        }
        parts.into_iter().for_each(|part| self.add_conjuncts(part, terms));
    }

    /// Whether the expression is known never to be NULL.
    pub fn is_never_null(&self, scalar: &Scalar) -> bool {
        match self.definition_of(scalar) {
            Some(Definition::OfAnyKey { value, .. }) => self.is_never_null(value),
            Some(Definition::Key | Definition::Token) => !self.is_key_nullable,
            Some(Definition::Date(_)) => !self.is_date_nullable,
            Some(Definition::Stored { is_nullable, .. }) => !is_nullable,
            Some(definition) => self.is_row_number(definition),
            None => match scalar {
                Scalar::Literal(..) => !is_null(scalar),
                // Whoever asks would drop the value, and its error with it.
                _ if scalar.can_fail_unguarded() => false,
                Scalar::IsNull(_) => true,
                Scalar::Case { branches, otherwise } => {
                    branches.iter().all(|(_, then)| self.is_never_null(then)) && self.is_never_null(otherwise)
                }
                Scalar::Call(Function::Coalesce, choices) => choices.iter().any(|x| self.is_never_null(x)),
                _ => scalar.children().into_iter().all(|child| self.is_never_null(child)),
            },
        }
    }

    fn is_row_number(&self, definition: &Definition) -> bool {
        match definition {
            Definition::Window(window) => window.function == WindowFunction::RowNumber,
            Definition::Moved { value, .. } => {
                self.definition_of(value).is_some_and(|it| self.is_row_number(it))
            }
            _ => false,
        }
    }

    /// `condition IS NOT TRUE`, as a plain comparison if it can be.
    pub fn not_true(&self, condition: Scalar) -> Scalar {
        match condition {
            Scalar::Compare(how, a, b)
                if let Some(how) = how.negated()
                    && self.is_never_null(&a)
                    && self.is_never_null(&b) =>
            {
                Scalar::Compare(how, a, b)
            }
            _ => !is_true(condition),
        }
    }

    /// The conditions that are all true just when `select` has a combination.
    pub fn exists(&mut self, select: Select) -> Vec<Scalar> {
        if let Some((_, all)) = self.before_distinct(&select) {
            return self.exists(all);
        }
        if let Some(terms) = self.has_dense_rank(&select) {
            return terms;
        }
        let (mut terms, parts) = self.factor(select, &Rows::new());
        for select in parts {
            let presence = select.only_row().and_then(|row| self.range(row).presence.clone());
            match presence.filter(|_| select.filter.is_empty()) {
                Some(presence) => terms.extend(presence),
                None if let Some(test) = self.as_simpler_tests(&select) => {
                    terms.extend(self.conjuncts([test]))
                }
                None => terms.push(self.define_fold(select, Kind::Exists, Scalar::TRUE)),
            }
        }
        terms
    }

    /// Whether `select` has a combination, if it reads two other rows and that can be asked of one at a time.
    fn as_simpler_tests(&mut self, select: &Select) -> Option<Scalar> {
        let exists = |form: &mut Form, select, _| is_true(Scalar::all(form.exists(select)));
        with_choice_outside(self, select, &Scalar::TRUE, exists).or_else(|| between_two_rows(self, select))
    }

    /// Some row has a `DENSE_RANK` of `n`, or of at least `n`, just if there are `n` different values in its order.
    fn has_dense_rank(&mut self, select: &Select) -> Option<Vec<Scalar>> {
        let row = select.only_row()?;
        let (own, mut terms): (Vec<_>, Vec<_>) =
            select.filter.iter().cloned().partition(|term| self.reads(term, row));
        let (test, window, least) = own.iter().find_map(|term| {
            let Scalar::Compare(how @ (Comparison::Eq | Comparison::Ge | Comparison::Gt), rank, bound) = term
            else {
                return None;
            };
            let Definition::Window(window) = self.definition_of(rank)? else { return None };
            let least = bound.as_number().filter(|_| bound.ty() == Type::Integer)?
                + i128::from(*how == Comparison::Gt);
            (window.function == WindowFunction::DenseRank && least >= 1)
                .then(|| (term, window.clone(), least))
        })?;
        let is_whole = own.iter().all(|term| term == test || window.filter.contains(term));
        if !is_whole
            || window.row != row
            || !window.partition.is_empty()
            || select.filter.iter().any(Scalar::can_fail)
        {
            return None;
        }
        let values = window.order.into_iter().map(|key| key.value).collect();
        let number = self.window(row, &window.filter, values, Vec::new(), WindowFunction::RowNumber);
        terms.extend(self.exists(Select::of(row, window.filter.clone())));
        let firsts = Select::of(row, window.filter).and([number.compare(Comparison::Eq, Scalar::integer(1))]);
        let count = self.fold(firsts, Kind::Total, Scalar::integer(1));
        terms.push(or_zero(count).compare(Comparison::Ge, Scalar::integer(least)));
        Some(self.conjuncts(terms))
    }

    /// The total, the least or the greatest `argument` over `select`. A total of nothing is zero or NULL.
    pub fn fold(&mut self, select: Select, kind: Kind, argument: Scalar) -> Scalar {
        let (guard, argument) =
            if kind == Kind::Total { unguarded_total(argument) } else { unguarded(argument) };
        let select = select.and(guard);
        let fold = |form: &mut Form, select, argument| form.fold(select, kind, argument);
        if let Some(by_cases) = with_choice_outside(self, &select, &argument, fold) {
            return by_cases;
        }
        if kind != Kind::Total
            && let Some(extreme) = self.extreme_of_two(&select, kind, &argument)
        {
            return extreme;
        }
        let read = &self.free(&argument) & &select.rows;
        let (mut guard, parts) = self.factor(select, &read);
        let (own, others): (Vec<_>, Vec<_>) =
            parts.into_iter().partition(|part| !part.rows.is_disjoint(&read));
        let mut value = match own.into_iter().next() {
            // Rows that the rest of the join drops must not raise errors.
            Some(own) if argument.can_fail() => {
                let wanted: Vec<_> = others.iter().flat_map(|other| self.exists(other.clone())).collect();
                self.define_fold(own.and(guard.clone()).and(wanted), kind, argument)
            }
            Some(own) if kind != Kind::Total => self.extreme(own, kind, argument),
            Some(own) => self.define_fold(own, kind, argument),
            None => argument,
        };
        for other in others {
            if kind == Kind::Total && !other.rows.iter().all(|&row| self.is_pick(row)) {
                value = times(value, self.define_fold(other, kind, Scalar::integer(1)));
            } else {
                guard.extend(self.exists(other));
            }
        }
        guarded(guard, value)
    }

    /// `BOOL_OR(c)`, `MAX(CASE WHEN c THEN 1 ELSE 0 END)` and their like only ask whether a row exists.
    fn extreme_of_two(&mut self, select: &Select, kind: Kind, argument: &Scalar) -> Option<Scalar> {
        if argument.ty() == Type::Boolean
            && !self.free(argument).is_disjoint(&select.rows)
            && !argument.can_fail()
        {
            let [has_true, has_false] = [argument.clone(), simplify(!argument.clone())]
                .map(|value| is_true(Scalar::all(self.exists(select.and([value])))));
            let has_value = match self.is_never_null(argument) {
                true => Scalar::all(self.exists(select.clone())),
                false => Scalar::Or(vec![has_true.clone(), has_false.clone()]),
            };
            return Some(guarded(vec![has_value], if kind == Kind::Max { has_true } else { !has_false }));
        }
        let Scalar::Case { branches, otherwise } = argument else { return None };
        let [(condition, value)] = &branches[..] else { return None };
        let value_wins = (value.as_number()? > otherwise.as_number()?) == (kind == Kind::Max);
        let (wins, winner, loser) = match value_wins {
            true => (condition.clone(), value, &**otherwise),
            false => (self.not_true(condition.clone()), &**otherwise, value),
        };
        let has_winner = Scalar::all(self.exists(select.and([wins])));
        Some(guarded(self.exists(select.clone()), has_winner.choose(winner.clone(), loser.clone())))
    }

    /// The least or greatest `argument`. If that goes by one row's date, it is a matter of picking the row.
    fn extreme(&mut self, select: Select, kind: Kind, argument: Scalar) -> Scalar {
        let Some((term, is_rising)) = self.deciding_term(&select, &argument) else {
            return self.define_fold(select, kind, argument);
        };
        let is_max = (kind == Kind::Max) == is_rising;
        let is_correlated = !self.free_in(&select.filter).is_subset(&select.rows);
        let extreme = match self.date_of(&term).filter(|_| !is_correlated) {
            Some(row) => {
                let filter = self.exists(select.given(row).and([not_null(term.clone())]));
                let order = vec![Ordering { value: term.clone(), descending: is_max, nulls_first: is_max }];
                let pick = self.first_by(row, filter, order);
                let date = self.moved(term.clone(), row, pick);
                self.picked(date, pick)
            }
            None => self.define_fold(select, if is_max { Kind::Max } else { Kind::Min }, term.clone()),
        };
        replaced(argument, &term, &extreme)
    }

    /// The only part of `argument` that varies over `select`, and whether the argument rises with it.
    fn deciding_term(&self, select: &Select, argument: &Scalar) -> Option<(Scalar, bool)> {
        let (varying, _) = Linear::of(argument)?.split(|term| !self.free(term).is_disjoint(&select.rows));
        match varying.terms.iter().collect::<Vec<_>>()[..] {
            [(term, coefficient @ (1 | -1))] => {
                // The values of a fraction of two rows cannot be gone through, as those of its `FLOOR` can.
                let inner = rises_with(term);
                let is_opaque = inner.ty() == Type::Double && self.free(inner).len() > 1;
                Some((if is_opaque { term } else { inner }.clone(), *coefficient == 1))
            }
            _ => None,
        }
    }

    /// A pick of each key's first row in `order`, among the rows `row` that pass `filter`.
    pub fn first_by(&mut self, row: Row, filter: Vec<Scalar>, order: Vec<Ordering>) -> Row {
        let presence = self.exists(Select::of(row, filter.clone()));
        // Rows with no date are a key's last, and in no window of days.
        let by_date = |key: &Ordering| {
            self.date_of(&key.value) == Some(row)
                && !(self.is_date_nullable && (key.descending || key.nulls_first))
        };
        let is_last = if let [key] = &order[..] { by_date(key).then_some(key.descending) } else { None };
        let number = self.window(row, &filter, Vec::new(), order, WindowFunction::RowNumber);
        let is_first = number.compare(Comparison::Eq, Scalar::integer(1));
        let pick = self.new_pick(row, filter.iter().cloned().chain([is_first]).collect(), Some(presence));
        if let Some(is_last) = is_last {
            self.note_candidates(pick, Candidates { row, filter, is_last });
        }
        pick
    }

    /// A window function's column. It is right at the rows that pass `filter`.
    pub fn window(
        &mut self,
        row: Row,
        filter: &[Scalar],
        mut partition: Vec<Scalar>,
        mut order: Vec<Ordering>,
        function: WindowFunction,
    ) -> Scalar {
        // What is the same for all rows of a key makes no difference, and need not be waited for.
        let mut filter = filter.to_vec();
        if !function.scalars().into_iter().chain(&filter).chain(&partition).any(Scalar::can_fail) {
            filter.retain(|term| self.reads(term, row));
        }
        partition.retain(|value| self.reads(value, row));

        order.retain(|key| self.reads(&key.value, row) && !partition.contains(&key.value));
        // Among the rows of one day, `date + x` is the same just where `x` is, and that has fewer values.
        if let Some(date) =
            partition.iter().find(|value| self.date_of(value).is_some() && self.is_never_null(value)).cloned()
        {
            for value in &mut partition {
                *value = days_after(value, &date).unwrap_or(value).clone();
            }
        }
        // Likewise in the order, after the date.
        if let Some(place) =
            order.iter().position(|key| self.date_of(&key.value).is_some() && self.is_never_null(&key.value))
        {
            let date = order[place].value.clone();
            for key in &mut order[place + 1..] {
                key.value = days_after(&key.value, &date).unwrap_or(&key.value).clone();
            }
        }
        let ty = function.ty();
        self.define(
            Definition::Window(Window {
                row,
                filter,
                partition,
                order,
                function,
                cap: None,
                skips_peers: false,
            }),
            ty,
        )
    }

    /// If `order` ends with a row number, and begins as the order of that number does: that order. It meets the rows
    /// in the same turn, since all windows of one order meet those that still tie in the same way.
    pub fn order_of_number(
        &self,
        row: Row,
        partition: &[Scalar],
        order: &[Ordering],
    ) -> Option<Vec<Ordering>> {
        let (last, before) = order.split_last()?;
        let Definition::Window(numbered) = self.definition_of(&last.value)? else { return None };
        let is_same = (numbered.row, &numbered.function, last.descending)
            == (row, &WindowFunction::RowNumber, false)
            && numbered.order.starts_with(before)
            && numbered.partition.iter().all(|value| partition.contains(value))
            && numbered.order.iter().all(|key| !partition.contains(&key.value));
        is_same.then(|| numbered.order.clone())
    }

    /// `value` at the row `offset` rows later in the timeline, among the rows `row` that pass `filter`.
    pub fn neighbour(&mut self, row: Row, filter: &[Scalar], value: &Scalar, offset: i64) -> Scalar {
        self.neighbour_within(row, filter, Vec::new(), value, offset)
    }

    /// Likewise among the rows that have the same `partition` too.
    pub fn neighbour_within(
        &mut self,
        row: Row,
        filter: &[Scalar],
        partition: Vec<Scalar>,
        value: &Scalar,
        offset: i64,
    ) -> Scalar {
        let (offset, default) = (offset * UNORDERED.step() as i64, Scalar::null(value.ty()));
        self.window(
            row,
            filter,
            partition,
            Vec::new(),
            WindowFunction::Shift { argument: value.clone(), offset, default },
        )
    }

    /// The window, if `term` says that a row is the first of its partition.
    pub fn first_of_groups(&self, term: &Scalar) -> Option<&Window> {
        let Scalar::Compare(Comparison::Eq, number, one) = term else { return None };
        let Definition::Window(window) = self.definition_of(number)? else { return None };
        (window.function == WindowFunction::RowNumber && one.as_number() == Some(1)).then_some(window)
    }

    /// If `select` keeps one row of each group, and asks nothing that differs within a group: the window
    /// that makes the groups, and the select of all their rows.
    pub fn before_distinct(&self, select: &Select) -> Option<(Window, Select)> {
        select.filter.iter().enumerate().find_map(|(place, term)| {
            let window = self.first_of_groups(term)?;
            let mut all = select.clone();
            all.filter.remove(place);
            let partition: Vec<&Scalar> = window.partition.iter().collect();
            let is_alike = |term: &Scalar| {
                window.filter.contains(term) || self.follows_from(term, window.row, &partition)
            };
            let is_whole = select.rows.contains(&window.row)
                && window.filter.iter().all(|term| all.filter.contains(term));
            (is_whole && all.filter.iter().all(is_alike)).then(|| (window.clone(), all))
        })
    }

    /// Whether no two rows `row` of a key that pass `filter` agree in `values`, since they are the first of such groups.
    pub fn is_unique_on(&self, row: Row, filter: &[Scalar], values: &[Scalar]) -> bool {
        let mut known: Vec<&Scalar> = values.iter().collect();
        if let Some(date) =
            values.iter().find(|value| self.date_of(value) == Some(row) && self.is_never_null(value))
        {
            known.extend(values.iter().filter_map(|value| days_after(value, date)));
        }
        filter.iter().filter_map(|term| self.first_of_groups(term)).any(|groups| {
            groups.row == row
                && groups.filter.iter().all(|term| filter.contains(term))
                && groups.partition.iter().all(|value| self.follows_from(value, row, &known))
        })
    }

    /// Whether `scalar` reads `row` only through the expressions `known`.
    pub fn follows_from(&self, scalar: &Scalar, row: Row, known: &[&Scalar]) -> bool {
        known.contains(&scalar)
            || match scalar {
                Scalar::Column(_) if !self.reads(scalar, row) => true,
                Scalar::Column(id) => match self.definition(*id) {
                    Definition::Fold(Fold { select, argument, .. }) => {
                        select.filter.iter().chain([argument]).all(|part| self.follows_from(part, row, known))
                    }
                    _ => false,
                },
                _ => scalar.children().into_iter().all(|child| self.follows_from(child, row, known)),
            }
    }

    /// The column for a fold, as it is.
    pub fn define_fold(&mut self, select: Select, kind: Kind, argument: Scalar) -> Scalar {
        let ty = if kind == Kind::Exists { Type::Boolean } else { argument.ty() };
        if select.filter.contains(&Scalar::FALSE) {
            return if kind == Kind::Exists { Scalar::FALSE } else { Scalar::null(ty) };
        }
        self.define(Definition::Fold(Fold { select, kind, argument }), ty)
    }

    /// The conditions that read none of the rows, and the groups of rows that conditions relate.
    /// The rows `together` stay in one group.
    pub fn factor(&self, select: Select, together: &Rows) -> (Vec<Scalar>, Vec<Select>) {
        let mut parts: Vec<_> =
            (&select.rows - together).into_iter().map(|row| Select::of(row, Vec::new())).collect();
        parts.extend((!together.is_empty()).then(|| Select { rows: together.clone(), filter: Vec::new() }));
        let mut outer = Vec::new();
        for term in self.with_fixed_dates(self.conjuncts(select.filter), &select.rows) {
            let read = self.free(&term);
            let mut joined = Select::default();
            for part in parts.extract_if(.., |part| !part.rows.is_disjoint(&read)) {
                joined.rows.extend(part.rows);
                joined.filter.extend(part.filter);
            }
            if joined.rows.is_empty() {
                outer.push(term);
            } else {
                joined.filter.push(term);
                parts.push(joined);
            }
        }
        // What can fail must stay behind the conditions on its key, which may be all that keeps it from
        // failing.
        for part in parts.iter_mut().filter(|part| part.filter.iter().any(Scalar::can_fail)) {
            part.filter.splice(0..0, outer.iter().filter(|term| self.free(term).is_empty()).cloned());
        }
        (outer, parts)
    }

    /// If a condition says that a row's date is one of the key's own, as in a join back to an index visit, the other
    /// `rows` are compared with that date instead. The conditions then no longer relate them to the row.
    fn with_fixed_dates(&self, mut terms: Vec<Scalar>, rows: &Rows) -> Vec<Scalar> {
        let fixing = |term: &Scalar| {
            let Scalar::Compare(Comparison::Eq, a, b) = term else { return None };
            let is_fixed = |(date, value): &(&Scalar, &Scalar)| {
                self.date_of(date).is_some_and(|row| rows.contains(&row))
                    && self.free(value).is_empty()
                    && !value.can_fail()
            };
            [(&**a, &**b), (b, a)]
                .into_iter()
                .find(is_fixed)
                .map(|(date, value)| (date.clone(), value.clone()))
        };
        for (date, value) in Vec::from_iter(terms.iter().filter(|_| rows.len() > 1).filter_map(fixing)) {
            for term in
                terms.iter_mut().filter(|term| !term.can_fail() && (&self.free(term) & rows).len() > 1)
            {
                *term = replaced(term.clone(), &date, &value);
            }
        }
        terms
    }

    /// The extreme over the matched rows of a left join and over its unmatched one, if those are its two `values`. A key
    /// has only one of the two, and a flag that needs a match need not ask whether there is any.
    fn over_left_join(&self, values: &[Scalar]) -> Option<Scalar> {
        let [(matched, flag), (unmatched, default)] =
            <[Scalar; 2]>::try_from(values.to_vec()).ok()?.map(unguarded);
        let [mut matched, mut unmatched] = [matched, unmatched].map(|guard| self.conjuncts(guard));
        let is_matched =
            matched.remove(matched.iter().position(|term| unmatched.contains(&!is_true(term.clone())))?);
        unmatched.retain(|term| *term != !is_true(is_matched.clone()));
        let Scalar::Case { branches, otherwise } = &flag else { return None };
        let [(condition, _)] = &branches[..] else { return None };
        let needs_match =
            implies(self, &Select::default().and(self.conjuncts([condition.clone()])), &is_matched);
        (needs_match && matched == unmatched && **otherwise == default && !flag.can_fail())
            .then(|| guarded(matched, flag.clone()))
    }

    /// One fold over all the combinations of several selects, each with its own argument.
    pub fn fold_all(&mut self, kind: Kind, ty: Type, parts: Vec<(Select, Scalar)>) -> Scalar {
        let fold = |(select, argument)| match kind {
            Kind::Exists => Scalar::all(self.exists(select)),
            Kind::CountTo(_) => self.fold(select, Kind::Total, argument),
            _ => self.fold(select, kind, argument),
        };
        let values: Vec<Scalar> = parts.into_iter().map(fold).collect();
        let as_one = if matches!(kind, Kind::Min | Kind::Max) { self.over_left_join(&values) } else { None };
        as_one.unwrap_or_else(|| combined(kind, ty, values))
    }
}

/// Conditions that are all true just where one of the `choices` is, if those have a term in common or leave nothing
/// out: `(a AND b) OR (a AND b IS NOT TRUE)` = `a`. The two halves of a left join are such.
fn factored(choices: &[Scalar]) -> Option<Vec<Scalar>> {
    if choices.iter().any(Scalar::can_fail) {
        return None;
    }
    if choices.iter().any(|choice| choices.contains(&!is_true(choice.clone()))) {
        return Some(Vec::new());
    }
    let is_common = |term: &&Scalar| choices.iter().all(|choice| choice.conjuncts().contains(term));
    let mut common: Vec<Scalar> = choices.first()?.conjuncts().iter().filter(is_common).cloned().collect();
    if common.is_empty() {
        return None;
    }
    let rest = |choice: &Scalar| {
        Scalar::all(choice.conjuncts().iter().filter(|term| !common.contains(term)).cloned())
    };
    let rests: Vec<Scalar> = choices.iter().map(rest).collect();
    common.extend((!rests.contains(&Scalar::TRUE)).then(|| Scalar::any(rests)));
    Some(common)
}

/// `x`, if `value` is `date + x`.
fn days_after<'s>(value: &'s Scalar, date: &Scalar) -> Option<&'s Scalar> {
    match value {
        Scalar::Arithmetic(Arithmetic::Add, day, days) if **day == *date => Some(days),
        _ => None,
    }
}

/// The fold of the results of some folds.
pub fn combined(kind: Kind, ty: Type, mut values: Vec<Scalar>) -> Scalar {
    values.retain(|value| !is_null(value));
    match kind {
        Kind::Exists => Scalar::any(values),
        _ if values.len() <= 1 => values.pop().unwrap_or(Scalar::null(ty)),
        Kind::First | Kind::Last => unreachable!("the rows of several selects have no order"),
        Kind::Min => Scalar::Call(Function::Least, values),
        Kind::Max => Scalar::Call(Function::Greatest, values),
        Kind::Total | Kind::CountTo(_) => {
            let later = values.split_off(values.len() / 2);
            let [a, b] = [values, later].map(|half| or_zero(combined(kind, ty, half)));
            a.arithmetic(Arithmetic::Add, b)
        }
    }
}

/// As [`unguarded`], for a term of a total, to which zero and NULL are alike.
pub fn unguarded_total(term: Scalar) -> (Vec<Scalar>, Scalar) {
    let zero = zero(term.ty());
    let (mut guard, inner) = match unguarded(term) {
        (guard, value) if value.can_fail() => return (guard, value),
        (guard, Scalar::Call(Function::Coalesce, values)) if values[1..] == [zero.clone()] => {
            (guard, values[0].clone())
        }
        (mut guard, Scalar::Case { mut branches, otherwise })
            if branches.len() == 1 && *otherwise == zero =>
        {
            let (condition, value) = branches.remove(0);
            guard.push(condition);
            (guard, value)
        }
        bare => return bare,
    };
    let (more, bare) = unguarded_total(inner);
    guard.extend(more);
    (guard, bare)
}

/// The function that takes a part.
pub fn function_of(kind: Kind) -> AggregateFunction {
    match kind {
        Kind::Total | Kind::CountTo(_) => AggregateFunction::Sum,
        Kind::Min => AggregateFunction::Min,
        Kind::Max | Kind::Exists => AggregateFunction::Max,
        Kind::First | Kind::Last => unreachable!("no aggregate goes by the order of the rows"),
    }
}

/// `tested IN list` as two bounds, if the list is of consecutive integers.
fn as_range(tested: &Scalar, list: &[Constant]) -> Option<[Scalar; 2]> {
    let &[Constant::Number(low), .., Constant::Number(high)] = list else { return None };
    let bound = |(how, end)| tested.clone().compare(how, Scalar::integer(end));
    (tested.ty() == Type::Integer && high.abs_diff(low) < list.len() as u128)
        .then(|| [(Comparison::Ge, low), (Comparison::Le, high)].map(bound))
}

/// Whether one of the `terms` says that a value is NULL, and another needs it not to be. None of them can fail.
fn compares_a_null(terms: &[Scalar]) -> bool {
    let needs = |term: &Scalar, value: &Scalar| match term {
        Scalar::Compare(how, a, b) => {
            *how != Comparison::NotDistinct && [a, b].iter().any(|it| ***it == *value)
        }
        _ => *term == not_null(value.clone()),
    };
    let is_denied =
        |term: &Scalar| matches!(term, Scalar::IsNull(value) if terms.iter().any(|it| needs(it, value)));
    terms.iter().any(is_denied) && !terms.iter().any(Scalar::can_fail)
}
