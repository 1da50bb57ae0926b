//! EXISTS, IN, ANY and scalar subqueries, as joins.

use super::typed::{compare, comparison};
use super::*;

impl Converter<'_> {
    /// Joins a subquery to `input`, and returns its value. If `only_truth`, false may stand for NULL.
    pub(super) fn subquery(
        &mut self,
        name: &str,
        plan: &LogicalPlan,
        operands: &[Expr],
        input: &mut Input,
        only_truth: bool,
    ) -> Result<Typed> {
        let operands = self.exprs(operands, input)?;
        let mark = self.folding.mark();
        let (rel, values) = self.within(&input.row, |this| this.plan(plan))?.into_parts();
        if name != "exists" || folding::keeps_outputs(plan) {
            self.folding.read(&values);
        }
        self.folding.end_subquery(mark, &values, Planned::Apart);
        let mut values = Vec::from_iter(values.into_iter().map(Typed::settled));
        let rel = match Scalar::all(self.guards.clone()) {
            guard if guard == Scalar::TRUE => rel,
            guard => crate::decorrelate::only_where(rel, &guard, &input.rel, &mut self.ids),
        };
        match name {
            "exists" => Ok(self.mark(input, rel, Scalar::TRUE)?.into()),
            "scalar" => {
                let value = values.swap_remove(0);
                let rel = self.first_as_extreme(rel, &value.scalar);
                let rel = rel.project(value.scalar.columns().into_iter().map(|id| (id, id.into())).collect());
                // Two rows are an error, but not in a branch of a CASE that is not taken.
                let unique = rel.is_unique_on(&ColumnSet::new());
                let taken = if unique { Scalar::TRUE } else { Scalar::all(self.guards.clone()) };
                input.rel = apply(input.rel.take(), JoinKind::Single, rel, taken, &mut self.ids)?;
                Ok(value)
            }
            _ => {
                let symbol = name.trim_start_matches("any ");
                let how = comparison(symbol).filter(|&how| how == Comparison::Eq || operands.len() == 1);
                let how =
                    how.ok_or_else(|| SqlError::unsupported(format!("{symbol} with ANY or ALL here")))?;
                let tests = operands.into_iter().zip(values).map(|(ours, theirs)| compare(how, ours, theirs));
                let tests = tests.collect::<Result<Vec<_>>>()?;
                let unknown = if only_truth { Scalar::FALSE } else { self.any_unknown(input, &rel, &tests)? };
                let found = self.mark(input, rel, Scalar::all(tests))?;
                Ok(Scalar::any([found, Scalar::all([unknown, Scalar::null(Type::Boolean)])]).into())
            }
        }
    }

    /// Whether `rel` has a row for which `on` is true.
    fn mark(&mut self, input: &mut Input, rel: Rel, on: Scalar) -> Result<Scalar> {
        let mark = self.ids.fresh(Type::Boolean);
        input.rel = apply(input.rel.take(), JoinKind::Mark(mark), rel, on, &mut self.ids)?;
        Ok(mark.into())
    }

    /// Given that `tests` are not all true of any row of `rel`: whether they come to NULL for some row.
    fn any_unknown(&mut self, input: &mut Input, rel: &Rel, tests: &[Scalar]) -> Result<Scalar> {
        let not_null = &input.rel.not_null(self.schema) | &rel.not_null(self.schema);
        let null = |x: &Scalar| if x.never_null(&not_null) { Scalar::FALSE } else { x.clone().is_null() };
        let mut mark_copy = |on: Scalar| {
            if on == Scalar::FALSE {
                return Ok(on);
            }
            let (copy, names) = rel.duplicate(&mut self.ids);
            self.mark(input, copy, on.rename(&names))
        };
        match tests {
            _ if tests.iter().all(|test| test.never_null(&not_null)) => Ok(Scalar::FALSE),
            // Two joins that each ask about one side cost far less than one that asks about both.
            [Scalar::Compare(_, ours, theirs)] => {
                let any_row = mark_copy(Scalar::boolean(!ours.never_null(&not_null)))?;
                Ok(Scalar::any([mark_copy(null(theirs))?, Scalar::all([null(ours), any_row])]))
            }
            _ => mark_copy(Scalar::all(tests.iter().map(|test| Scalar::any([test.clone(), null(test)])))),
        }
    }

    /// `SELECT x ... ORDER BY x LIMIT 1` is `SELECT MIN(x) ...`, which needs no sort.
    fn first_as_extreme(&mut self, rel: Rel, value: &Scalar) -> Rel {
        match rel {
            Rel::Sort { input, keys, offset: 0, limit: Some(1) }
                if let Some(key) = keys.first().copied()
                    && value.as_column() == Some(key.column)
                    && (!key.nulls_first || input.not_null(self.schema).contains(&key.column)) =>
            {
                let function = if key.descending { AggregateFunction::Max } else { AggregateFunction::Min };
                let (copy, names) = input.duplicate(&mut self.ids);
                copy.aggregate(
                    Vec::new(),
                    vec![(key.column, Aggregate::new(function, names[&key.column].into()))],
                )
            }
            other => other,
        }
    }
}
