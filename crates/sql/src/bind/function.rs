//! Calls by name, with their FILTER, WITHIN GROUP and OVER.

use super::scope::suggest;
use super::*;
use crate::catalog::{AGGREGATES, SCALARS, WINDOWS};

impl Binder<'_> {
    pub(super) fn function(&mut self, mut function: Function) -> Result<Expr> {
        let (name, span) = (self.simple_name(&function.name)?, function.name.span());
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
            [_, _, ..] if name == "count" => {
                return self.reject("COUNT takes one argument, or a row: (a, b)", span);
            }
            _ => {}
        }
        // `f(p) WITHIN GROUP (ORDER BY x DESC)` becomes `f(p, x, true)`.
        for key in std::mem::take(&mut function.within_group) {
            let descending = Expr::value(Value::Boolean(key.options.sort == Some(OrderBySort::Desc)));
            list.args.extend([key.expr, descending].map(|argument| FunctionArg::Unnamed(argument.into())));
        }
        for argument in &mut list.args {
            match argument {
                FunctionArg::Unnamed(FunctionArgExpr::Expr(argument)) => {
                    *argument = self.take_expr(argument)?
                }
                other => return self.refuse(format!("the argument `{other}`"), span),
            }
        }
        self.exprs(function.filter.as_deref_mut())?;
        if let Some(WindowType::WindowSpec(window)) = &mut function.over {
            self.window(window)?;
        }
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
        let (distinct, ordered) = match &function.args {
            FunctionArguments::List(list) => {
                (list.duplicate_treatment == Some(DuplicateTreatment::Distinct), !list.clauses.is_empty())
            }
            _ => (false, false),
        };
        let is_aggregate = AGGREGATES.contains(&name);
        let clauses = [
            (
                ordered || function.parameters != FunctionArguments::None,
                "a clause among a function's arguments",
            ),
            (function.null_treatment == Some(NullTreatment::IgnoreNulls), "IGNORE NULLS"),
            (!is_aggregate && (distinct || function.filter.is_some()), "DISTINCT or FILTER on this function"),
            (SCALARS.contains(&name) && function.over.is_some(), "OVER on this function"),
            (WINDOWS.contains(&name) && function.over.is_none(), "a window function without OVER"),
            (
                function.within_group.len() != usize::from(name.starts_with("percentile_")),
                "this use of WITHIN GROUP",
            ),
        ];
        self.refuse_any(&clauses, &function.name)
    }

    pub(super) fn window(&mut self, window: &mut WindowSpec) -> Result<()> {
        self.exprs(window.partition_by.iter_mut().chain(window.order_by.iter_mut().map(|key| &mut key.expr)))
    }
}
