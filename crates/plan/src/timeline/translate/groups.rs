//! GROUP BY the key, alone or beside other columns.
//!
//! By the key alone, each aggregate is a fold. Beside other columns, each group is stood for by its
//! first row, and the aggregates are window functions there.

use std::collections::BTreeMap;

use trefoil_sql::{Aggregate, ColumnId, Comparison, Function, Scalar, Type, WindowFunction, simplify};

use super::{Branch, Translator};
use crate::demand::Demand;
use crate::timeline::logical::algebra::function_of;
use crate::timeline::logical::duplicates::{apart, is_one_group, lots, with_duplicates, without_halves};
use crate::timeline::logical::form::{Definition, Kind, ONWARD, Ordering, Row, Select};
use crate::timeline::logical::intervals::first_that_holds;
use crate::timeline::logical::layers::{self, Contribution, Layer};
use crate::timeline::logical::parts::{Part, Parts};
use crate::timeline::logical::scalars::{is_null, joined_numbers, not_null, replaced, unguarded};
use crate::timeline::logical::thresholds::as_existence;
use crate::timeline::{Obstacle, Planned};

impl Translator<'_, '_> {
    /// One row for each value of `keys`, of which one must be the key.
    pub fn group(
        &mut self,
        branches: Vec<Branch>,
        keys: &[ColumnId],
        aggregates: &[(ColumnId, Aggregate)],
    ) -> Planned<Vec<Branch>> {
        let are_across_keys = !self.has_key(&branches, keys);
        if are_across_keys && !self.may_group_across_keys(&branches, keys) {
            return Err(Obstacle::GroupOffKey);
        }
        let parts = Parts { are_across_keys, ..self.parts(aggregates)? };
        self.groups(&branches, keys, &parts)
    }

    /// The rows of a DISTINCT that the `demand` has no use for. If it reads only the key's own values, each key keeps one row.
    pub fn distinct_if_free(
        &mut self,
        branches: Vec<Branch>,
        keys: &[ColumnId],
        demand: &Demand,
    ) -> Planned<Vec<Branch>> {
        if branches.iter().any(|branch| keys.iter().any(|key| branch.columns[key].can_fail_unguarded())) {
            return self.group(branches, keys, &[]);
        }
        let is_read = |id: ColumnId| demand.columns.contains(&id) || self.has_key(&branches, &[id]);
        let columns = Vec::from_iter(
            keys.iter().map(|&id| (id, if is_read(id) { id.into() } else { Scalar::null(id.ty()) })),
        );
        let branches: Vec<Branch> = branches.into_iter().map(|branch| branch.project(&columns)).collect();
        let is_free = branches.iter().all(|branch| {
            branch.columns == branches[0].columns && self.form.free_in(branch.columns.values()).is_empty()
        });
        if is_free && self.has_key(&branches, keys) {
            return self.group(branches, keys, &[]);
        }
        // A union of dates is one set of rows, and a join with it then takes one scan.
        let is_date = |value: &Scalar| self.form.date_of(value).is_some() || self.form.free(value).is_empty();
        let has_dates = |branch: &Branch| {
            branch.columns.values().all(is_date)
                && !self.has_pairs(branch)
                && !branch.select.filter.iter().any(Scalar::can_fail)
        };
        let as_one = if branches.len() > 1 && branches.iter().all(has_dates) {
            self.overlaid(&branches)
        } else {
            None
        };
        Ok(as_one.map_or(branches, |(_, branch)| vec![branch]))
    }

    /// The aggregates over all rows of `branches` that have one key. They may read free rows.
    pub fn aggregates(
        &mut self,
        branches: Vec<Branch>,
        aggregates: &[(ColumnId, Aggregate)],
    ) -> Planned<Vec<(ColumnId, Scalar)>> {
        let parts = self.parts(aggregates)?;
        let contributions = self.contributions(&branches, &[], &parts)?;
        let totals = self.fold_parts(&contributions, &parts);
        Ok(results(&parts, totals))
    }

    fn parts(&mut self, aggregates: &[(ColumnId, Aggregate)]) -> Planned<Parts> {
        let mut parts = Parts::default();
        let all_added =
            aggregates.iter().all(|(id, aggregate)| parts.add(&mut self.search.lowering.ids, *id, aggregate));
        if all_added { Ok(parts) } else { Err(Obstacle::Holistic) }
    }

    fn groups(&mut self, branches: &[Branch], keys: &[ColumnId], parts: &Parts) -> Planned<Vec<Branch>> {
        let mut contributions = self.contributions(branches, keys, parts)?;
        if parts.parts.iter().all(|part| part.kind != Kind::Total) {
            contributions = contributions.into_iter().map(|each| with_duplicates(&self.form, each)).collect();
            contributions = without_halves(&mut self.form, contributions);
        }
        contributions.iter_mut().for_each(|contribution| self.fix_constant_keys(contribution));
        if parts.are_across_keys {
            return self.groups_across_keys(contributions, keys, parts);
        }
        if let [whole] = &contributions[..] {
            contributions = self.by_values_if_correlated(whole).unwrap_or(contributions);
        }
        let mut grouped = Vec::new();
        for contributions in lots(&self.form, contributions) {
            if is_one_group(&self.form, &contributions) {
                grouped.push(self.one_group(&contributions, keys, parts));
                continue;
            }
            if let ([contribution], []) = (&contributions[..], &parts.parts[..])
                && let Some(branch) = self.distinct_dates(contribution, keys)
            {
                grouped.push(branch);
                continue;
            }
            let pieces = contributions.into_iter().map(|contribution| self.split_keys(contribution));
            let pieces = pieces.collect::<Planned<Vec<_>>>()?.concat();
            grouped.extend(self.groups_of_pieces(pieces.clone(), keys, parts).or_else(|obstacle| {
                let pieces = self.with_like_constants(&pieces).ok_or(obstacle)?;
                self.groups_of_pieces(pieces, keys, parts)
            })?);
        }
        Ok(grouped)
    }

    /// The groups of contributions whose keys read at most one row each.
    fn groups_of_pieces(
        &mut self,
        pieces: Vec<Contribution>,
        keys: &[ColumnId],
        parts: &Parts,
    ) -> Planned<Vec<Branch>> {
        let (mut grouped, mut layers) = (Vec::new(), Vec::new());
        for pieces in apart(pieces, |piece| &piece.keys) {
            if is_one_group(&self.form, &pieces) {
                grouped.push(self.one_group(&pieces, keys, parts));
                continue;
            }
            for piece in &pieces {
                let root = self.root_among_others(piece);
                layers.push(layers::layer(&mut self.form, piece, root, parts));
            }
        }
        for layers in apart(layers, |layer| &layer.keys) {
            let layer = layers::merge(&mut self.form, layers, parts).ok_or(Obstacle::ListsPairs)?;
            grouped.push(self.many_groups(layer, keys, parts)?);
        }
        Ok(grouped)
    }

    /// Where a contribution is gathered. One that is grouped by a pick's date meets that day's others only at the pick.
    pub(super) fn root_among_others(&self, contribution: &Contribution) -> Row {
        let roots = layers::roots(&self.form, contribution);
        let picked = contribution.keys.iter().filter_map(|key| self.form.as_picked(key));
        let mut dated = picked.filter_map(|(_, value)| self.form.date_of(value));
        dated.find(|pick| roots.contains(pick)).unwrap_or(roots[0])
    }

    /// A value that the filter leaves one possibility for, as `year = 2024` does, makes no further groups.
    fn fix_constant_keys(&mut self, contribution: &mut Contribution) {
        let Contribution { select, keys, .. } = contribution;
        for key in keys.iter_mut().filter(|key| !key.can_fail()) {
            let [row] = Vec::from_iter(self.form.free(key))[..] else { continue };
            let is_plain = |term: &&Scalar| {
                self.form.reads_only(term, row)
                    && !term.can_fail()
                    && !term.columns().is_disjoint(&key.columns())
            };
            let own: Vec<Scalar> = select.filter.iter().filter(is_plain).cloned().collect();
            let is_stored =
                |id| matches!(self.form.definition(id), Definition::Stored { .. } | Definition::Date(_));
            if own.is_empty() || !own.iter().chain([&*key]).flat_map(Scalar::columns).all(is_stored) {
                continue;
            }
            let values = self.optimizer().with_context(|cx| {
                cx.domains.domain(cx.form, row, &own, key).filter(|domain| domain.size == Some(1))?;
                cx.domains.values(cx.form, row, &own, key)
            });
            if let Some([only]) = values.as_deref() {
                *key = Scalar::Literal(only.clone(), key.ty());
            }
        }
    }

    /// The distinct combinations of several rows' dates, and of whatever else is a key. If the rows are related
    /// by nothing but keys, each can be made distinct before they are joined.
    fn distinct_dates(&mut self, contribution: &Contribution, keys: &[ColumnId]) -> Option<Branch> {
        let Select { rows, filter } = &contribution.select;
        let are_apart = contribution.keys.iter().all(|key| self.form.free(key).len() <= 1);
        if rows.len() < 2 || !are_apart || filter.iter().chain(&contribution.keys).any(Scalar::can_fail) {
            return None;
        }
        let mut firsts = Vec::new();
        for &row in rows {
            let values: Vec<&Scalar> =
                contribution.keys.iter().filter(|key| self.form.reads(key, row)).collect();
            let (own, residual): (Vec<_>, Vec<_>) =
                filter.iter().cloned().partition(|term| self.form.reads_only(term, row));
            values.iter().find(|value| self.form.date_of(value).is_some())?;
            residual.iter().all(|term| self.form.follows_from(term, row, &values)).then_some(())?;
            let values = values.into_iter().cloned().collect();
            let number = self.form.window(row, &own, values, Vec::new(), WindowFunction::RowNumber);
            firsts.push(number.compare(Comparison::Eq, Scalar::integer(1)));
        }
        Some(Branch {
            select: contribution.select.and(firsts),
            columns: keys.iter().copied().zip(contribution.keys.clone()).collect(),
        })
    }

    /// What the branches bring to each group: first for the plain parts, then for each DISTINCT argument.
    pub fn contributions(
        &mut self,
        branches: &[Branch],
        keys: &[ColumnId],
        parts: &Parts,
    ) -> Planned<Vec<Contribution>> {
        let mut contributions: Vec<_> =
            branches.iter().map(|branch| self.contribution(branch, keys, parts, None)).collect();
        for (id, argument) in &parts.distinct {
            let (mut having, mut ids, mut whole) = (Vec::new(), vec![*id], Scalar::from(*id));
            for branch in branches {
                let argument = self.evaluate(branch, argument);
                let (guard, value) = unguarded(as_existence(&mut self.form, argument));
                let values = match joined_numbers(&value).filter(|_| branches.len() == 1) {
                    Some(numbers) => {
                        ids = numbers
                            .iter()
                            .map(|number| self.search.lowering.ids.fresh(number.ty()))
                            .collect();
                        whole = numbers.iter().zip(&ids).fold(value, |text, (number, &id)| {
                            replaced(
                                text,
                                &number.clone().cast(Type::Text),
                                &Scalar::from(id).cast(Type::Text),
                            )
                        });
                        numbers
                    }
                    None => vec![value],
                };
                let conditions =
                    Vec::from_iter(guard.into_iter().chain(values.iter().cloned().map(not_null)));
                having
                    .extend(self.restrict(branch.clone().with(ids.iter().copied().zip(values)), conditions));
            }
            if let (true, &[id]) = (parts.are_across_keys, &ids[..]) {
                having = having
                    .into_iter()
                    .map(|rows| {
                        let nearer = self.matched_rows(&rows, keys, id);
                        nearer.or_else(|| self.at_least_keys(&rows, keys, id)).unwrap_or(rows)
                    })
                    .collect();
            }
            let by = [keys, &ids].concat();
            let are_across_keys = parts.are_across_keys && !self.has_key(&having, &by);
            let values = self.groups(&having, &by, &Parts { are_across_keys, ..Parts::default() })?;
            for branch in values {
                let value = branch.read(&whole);
                contributions.push(self.contribution(&branch.with([(*id, value)]), keys, parts, Some(*id)));
            }
        }
        Ok(contributions)
    }

    fn contribution(
        &mut self,
        branch: &Branch,
        keys: &[ColumnId],
        parts: &Parts,
        once_for: Option<ColumnId>,
    ) -> Contribution {
        let key = |&column: &ColumnId| {
            let value = self.evaluate(branch, &column.into());
            if self.is_key(branch, &column.into()) { unguarded(value).1 } else { without_nulls(value) }
        };
        let keys: Vec<_> = keys.iter().map(key).collect();
        let term = |part: &Part| match part.once_for == once_for {
            true => without_nulls(self.evaluate(branch, &part.term)),
            false => Scalar::null(part.id.ty()),
        };
        let terms: Vec<_> = parts.parts.iter().map(term).collect();
        let [keys, terms] = [keys, terms]
            .map(|values| values.into_iter().map(|value| as_existence(&mut self.form, value)).collect());
        let whole = Contribution { select: branch.select.clone(), keys, terms, is_plain: once_for.is_none() };
        self.by_compared_values(&whole, 1).and_then(|mut only| only.pop()).unwrap_or(whole)
    }

    /// The one row of each key that has any of the contributions.
    fn one_group(&mut self, contributions: &[Contribution], keys: &[ColumnId], parts: &Parts) -> Branch {
        let plain = contributions
            .iter()
            .filter(|contribution| contribution.is_plain)
            .map(|contribution| (contribution.select.clone(), Scalar::TRUE));
        let any = self.form.fold_all(Kind::Exists, Scalar::TRUE.ty(), plain.collect());
        let totals = self.fold_parts(contributions, parts);
        let columns =
            keys.iter().copied().zip(contributions[0].keys.clone()).chain(results(parts, totals)).collect();
        Branch { select: Select::default().and(self.form.conjuncts([any])), columns }
    }

    fn fold_parts(&mut self, contributions: &[Contribution], parts: &Parts) -> Vec<Scalar> {
        let fold = |(place, part): (usize, &Part)| {
            let terms = contributions
                .iter()
                .map(|contribution| (contribution.select.clone(), contribution.terms[place].clone()));
            let mut terms: Vec<_> = terms.filter(|(_, term)| !is_null(term)).collect();
            if part.kind != Kind::Total
                && let Some(dates) = layers::dates_as_one(&mut self.form, &terms)
            {
                terms = vec![dates];
            }
            self.form.fold_all(part.kind, part.id.ty(), terms)
        };
        parts.parts.iter().enumerate().map(fold).collect()
    }

    /// The first row of each group in a layer.
    fn many_groups(&mut self, layer: Layer, keys: &[ColumnId], parts: &Parts) -> Planned<Branch> {
        let Layer { row, filter, keys: values, terms, .. } = layer;
        // A window is worked out once, so only what keeps or drops whole groups may read a row outside it.
        let known: Vec<&Scalar> = values.iter().collect();
        let is_outside =
            |term: &Scalar| !self.form.reads_only(term, row) && self.form.follows_from(term, row, &known);
        let (outside, filter): (Vec<_>, Vec<_>) = filter.into_iter().partition(is_outside);
        if terms.is_empty()
            && let Some(select) = first_that_holds(&mut self.form, row, &filter, &values)
        {
            return Ok(Branch {
                select: select.and(outside),
                columns: keys.iter().copied().zip(values).collect(),
            });
        }
        if !filter.iter().chain(&values).chain(&terms).all(|scalar| self.form.reads_only(scalar, row)) {
            return Err(Obstacle::ListsPairs);
        }
        if self.form.is_unique_on(row, &filter, &values) {
            let columns = keys.iter().copied().zip(values).chain(results(parts, terms)).collect();
            return Ok(Branch { select: Select::of(row, filter).and(outside), columns });
        }
        // If the earliest date is asked for, the earliest row stands for its group; otherwise the latest.
        let is_date = |term: &Scalar| self.form.date_of(term).is_some() && self.form.is_never_null(term);
        let dates: Vec<bool> = terms
            .iter()
            .zip(&parts.parts)
            .map(|(term, part)| is_date(term) && part.kind != Kind::Total)
            .collect();
        let earliest = (0..terms.len()).find(|&place| dates[place] && parts.parts[place].kind == Kind::Min);
        let order = Vec::from_iter(earliest.map(|place| Ordering {
            value: terms[place].clone(),
            descending: false,
            nulls_first: false,
        }));
        let is_shared = |(term, part): (&Scalar, &Part)| {
            part.kind != Kind::Total && self.form.follows_from(term, row, &known)
        };
        let are_shared: Vec<bool> = terms.iter().zip(&parts.parts).map(is_shared).collect();
        let mut over = |function| self.form.window(row, &filter, values.clone(), order.clone(), function);
        let is_first = over(WindowFunction::RowNumber).compare(Comparison::Eq, Scalar::integer(1));
        let total = |(((term, part), is_date), is_shared): (((Scalar, &Part), bool), bool)| match is_date {
            _ if is_shared => term,
            true if (part.kind == Kind::Min) == earliest.is_some() => term,
            true => over(WindowFunction::LastValue(term, ONWARD)),
            false => over(WindowFunction::Aggregate(taking(part.kind, term), ONWARD)),
        };
        let totals = terms.into_iter().zip(&parts.parts).zip(dates).zip(are_shared).map(total).collect();
        let columns = keys.iter().copied().zip(values).chain(results(parts, totals)).collect();
        Ok(Branch { select: Select::of(row, filter).and([is_first]).and(outside), columns })
    }
}

/// A key or a term of an unmatched row of an outer join, whose NULLs may decide its conditions.
fn without_nulls(term: Scalar) -> Scalar {
    let mut has_null_operand = term.columns().is_empty();
    let passes_on = |node: &Scalar| node.is_strict() || matches!(node, Scalar::Call(Function::Coalesce, _));
    term.walk(&mut |node| has_null_operand |= passes_on(node) && node.children().into_iter().any(is_null));
    if has_null_operand { simplify(term) } else { term }
}

/// The aggregate that takes a part's `term`. A total of ones is a count, which can be capped.
pub(super) fn taking(kind: Kind, term: Scalar) -> Aggregate {
    match unguarded(term.clone()) {
        (guard, one) if kind == Kind::Total && one == Scalar::integer(1) => {
            Aggregate { filter: Scalar::all(guard), ..Aggregate::count_rows() }
        }
        _ => Aggregate::new(function_of(kind), term),
    }
}

/// The aggregates, given the value of each part.
pub(super) fn results(parts: &Parts, values: Vec<Scalar>) -> Vec<(ColumnId, Scalar)> {
    let values: BTreeMap<_, _> = parts.parts.iter().map(|part| part.id).zip(values).collect();
    parts
        .results
        .iter()
        .map(|(id, result)| (*id, result.clone().substitute(&|part| values.get(&part).cloned())))
        .collect()
}
