//! Calls by name, with their FILTER, WITHIN GROUP and OVER.

use super::scope::suggest;
use super::*;
use crate::catalog::{AGGREGATES, SCALARS, WINDOWS};

/// What looks like a function, but is part of PostgreSQL's grammar.
pub(super) const IN_GRAMMAR: [&str; 5] = ["coalesce", "greatest", "grouping", "least", "nullif"];

impl Binder<'_> {
    pub(super) fn function(&mut self, mut function: Function) -> Result<Expr> {
        let (name, span) = (self.simple_name(&function.name, "pg_catalog")?, function.name.span());
        self.check_clauses(&name, &function)?;
        let FunctionArguments::List(list) = &mut function.args else {
            return self.refuse(format!("this call of {name}"), span);
        };
        if name == "count" && matches!(list.args[..], [FunctionArg::Unnamed(FunctionArgExpr::Wildcard)]) {
            list.args = vec![FunctionArg::Unnamed(Expr::value(Value::Boolean(true)).into())];
        }
        // `COUNT(DISTINCT (a, b))` becomes `COUNT(DISTINCT true, a, b)`.
        match &list.args[..] {
            [FunctionArg::Unnamed(FunctionArgExpr::Expr(Expr::Tuple(members)))] if name == "count" => {
                let arguments = [Expr::value(Value::Boolean(true))].into_iter().chain(members.clone());
                list.args = arguments.map(|argument| FunctionArg::Unnamed(argument.into())).collect();
            }
            [FunctionArg::Unnamed(FunctionArgExpr::QualifiedWildcard(table))] if name == "count" => {
                list.args = vec![FunctionArg::Unnamed(self.presence(table)?.into())];
            }
            [_, _, ..] if name == "count" => {
                return self.reject("COUNT takes one argument, or a row: (a, b)", span);
            }
            _ => {}
        }
        // `STRING_AGG(x, s ORDER BY k DESC)` becomes `STRING_AGG(x, s, k, true, true)`.
        if name == "string_agg" && list.args.len() != 2 {
            return self.reject("STRING_AGG takes a text and a separator", span);
        }
        if let Some(FunctionArgumentClause::OrderBy(order)) = list.clauses.pop() {
            self.check_order(&order)?;
            for OrderByExpr { expr, options, with_fill: _ } in order {
                let descends = options.sort == Some(OrderBySort::Desc);
                let flags = [descends, options.nulls_first.unwrap_or(descends)];
                let arguments = [expr].into_iter().chain(flags.map(|flag| Expr::value(Value::Boolean(flag))));
                list.args.extend(arguments.map(|argument| FunctionArg::Unnamed(argument.into())));
            }
        }
        // `f(p) WITHIN GROUP (ORDER BY x DESC)` becomes `f(p, x, true)`.
        for key in std::mem::take(&mut function.within_group) {
            let descending = Expr::value(Value::Boolean(key.options.sort == Some(OrderBySort::Desc)));
            list.args.extend([key.expr, descending].map(|argument| FunctionArg::Unnamed(argument.into())));
        }
        let ((), levels) = self.noting_levels(|this| {
            for argument in &mut list.args {
                match argument {
                    FunctionArg::Unnamed(FunctionArgExpr::Expr(argument)) => {
                        *argument = this.take_expr(argument)?
                    }
                    other => return this.refuse(format!("the argument `{other}`"), span),
                }
            }
            this.exprs(function.filter.as_deref_mut())
        })?;
        if function.filter.as_deref().is_some_and(group_by_all::reads_many_rows) {
            return self.reject("an aggregate or a window function cannot stand in FILTER", span);
        }
        // It would belong to that query, and make one row of it.
        let reads_only_outer = levels.last().is_some_and(|innermost| innermost + 1 < self.scopes.len());
        if reads_only_outer && AGGREGATES.contains(&name.as_str()) && function.over.is_none() {
            return self.refuse("an aggregate, inside a subquery, of the enclosing query's columns", span);
        }
        function.over =
            function.over.take().map(|window| self.over(window)).transpose()?.map(WindowType::WindowSpec);
        function.name = ObjectName::from(vec![quoted(&name, span)]);
        Ok(Expr::Function(function))
    }

    fn check_clauses(&self, name: &str, function: &Function) -> Result<()> {
        let span = function.name.span();
        let known = || [SCALARS, AGGREGATES, WINDOWS].into_iter().flatten().copied();
        if !known().any(|known| known == name) {
            let error = SqlError::unsupported(format!("the function {name}")).at(span, self.text);
            return Err(if name == "now" || name.starts_with("current_") {
                error.help("write the date out, since the three parties must agree on it")
            } else {
                suggest(error, name, known())
            });
        }
        let Function {
            name: place,
            uses_odbc_syntax,
            parameters,
            args,
            within_group,
            filter,
            null_treatment,
            over,
        } = function;
        let (distinct, ordered) = match args {
            FunctionArguments::List(FunctionArgumentList { duplicate_treatment, args: _, clauses }) => {
                let is_its_order =
                    name == "string_agg" && matches!(clauses[..], [FunctionArgumentClause::OrderBy(_)]);
                (
                    *duplicate_treatment == Some(DuplicateTreatment::Distinct),
                    !clauses.is_empty() && !is_its_order,
                )
            }
            FunctionArguments::None | FunctionArguments::Subquery(_) => (false, false),
        };
        let is_aggregate = AGGREGATES.contains(&name) && name != "grouping";
        let has_star = matches!(args, FunctionArguments::List(list) if list.args.iter().any(|it| plain_argument(it).is_none()));
        let has_all = matches!(args, FunctionArguments::List(list) if list.duplicate_treatment == Some(DuplicateTreatment::All));
        let clauses = [
            (has_all && (has_star || IN_GRAMMAR.contains(&name)), "ALL here"),
            (*uses_odbc_syntax, "ODBC's spelling of a call"),
            (ordered || *parameters != FunctionArguments::None, "a clause among a function's arguments"),
            (*null_treatment == Some(NullTreatment::IgnoreNulls), "IGNORE NULLS"),
            (!is_aggregate && (distinct || filter.is_some()), "DISTINCT or FILTER on this function"),
            (distinct && (has_star || !within_group.is_empty()), "DISTINCT here"),
            (SCALARS.contains(&name) && over.is_some(), "OVER on this function"),
            (WINDOWS.contains(&name) && over.is_none(), "a window function without OVER"),
            (
                within_group.len() != usize::from(name.starts_with("percentile_") || name == "mode"),
                "this use of WITHIN GROUP",
            ),
        ];
        self.refuse_any(&clauses, place)?;
        self.check_order(within_group)
    }
}

/// The expression, if the argument is nothing else.
pub(crate) fn plain_argument(argument: &FunctionArg) -> Option<&Expr> {
    match argument {
        FunctionArg::Unnamed(FunctionArgExpr::Expr(argument)) => Some(argument),
        _ => None,
    }
}
