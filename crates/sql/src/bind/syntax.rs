//! The checks that need no table, for a query whose tables may not have been made yet.

use super::*;

/// Rejects what the parser takes, and PostgreSQL's grammar does not.
pub(crate) fn check_syntax(
    query: &Query,
    schema: &Schema,
    text: &str,
    after_as: &BTreeSet<Span>,
) -> Result<()> {
    let checked = query.visit(&mut Checks(Binder::new(schema, text, after_as, &Merges::new())));
    checked.break_value().map_or(Ok(()), Err)
}

struct Checks<'a>(Binder<'a>);

impl Checks<'_> {
    fn reject_if(&self, is_wrong: bool, what: &str, place: &impl Spanned) -> ControlFlow<SqlError> {
        flow(if is_wrong { self.0.reject(format!("syntax error: {what}"), place.span()) } else { Ok(()) })
    }

    fn joins(&self, from: &TableWithJoins) -> ControlFlow<SqlError> {
        use JoinOperator::{FullOuter, Inner, Join, Left, LeftOuter, Right, RightOuter};
        from.joins.iter().try_for_each(|join| match &join.join_operator {
            Join(on) | Inner(on) | Left(on) | LeftOuter(on) | Right(on) | RightOuter(on) | FullOuter(on) => {
                self.reject_if(*on == JoinConstraint::None, "this join needs ON or USING", &join.relation)
            }
            _ => ControlFlow::Continue(()),
        })
    }
}

/// The left side, if `expr` is a comparison.
fn compared(expr: &Expr) -> Option<&Expr> {
    use BinaryOperator::{Eq, Gt, GtEq, Lt, LtEq, NotEq};
    match expr {
        Expr::BinaryOp { left, op: Eq | NotEq | Lt | LtEq | Gt | GtEq, right: _ } => Some(left),
        _ => None,
    }
}

fn flow(checked: Result<()>) -> ControlFlow<SqlError> {
    checked.map_or_else(ControlFlow::Break, ControlFlow::Continue)
}

impl Visitor for Checks<'_> {
    type Break = SqlError;

    fn pre_visit_query(&mut self, query: &Query) -> ControlFlow<SqlError> {
        let has_comma = matches!(query.limit_clause, Some(LimitClause::OffsetCommaLimit { .. }));
        self.reject_if(has_comma, "LIMIT takes one number", query)?;
        let mut ctes = query.with.iter().flat_map(|with| &with.cte_tables);
        flow(ctes.try_for_each(|cte| self.0.check_alias(&cte.alias)))
    }

    fn pre_visit_select(&mut self, select: &Select) -> ControlFlow<SqlError> {
        self.reject_if(select.top.is_some(), "write LIMIT for TOP", select)?;
        select.from.iter().try_for_each(|from| self.joins(from))?;
        for item in &select.projection {
            if let SelectItem::ExprWithAlias { expr, alias } = item {
                flow(self.0.label(alias, expr).map(drop))?;
            }
        }
        flow(select.named_window.iter().try_for_each(|window| self.0.check_name(&window.0)))
    }

    fn pre_visit_table_factor(&mut self, factor: &TableFactor) -> ControlFlow<SqlError> {
        use TableFactor::{Derived, NestedJoin, Table, UNNEST};
        if let Table { name, args: None, .. } = factor {
            flow(
                name.0.iter().take(1).filter_map(|it| it.as_ident()).try_for_each(|it| self.0.check_name(it)),
            )?;
        } else if let NestedJoin { table_with_joins, .. } = factor {
            self.joins(table_with_joins)?;
        }
        match factor {
            Table { alias, .. } | Derived { alias, .. } | NestedJoin { alias, .. } | UNNEST { alias, .. } => {
                flow(alias.iter().try_for_each(|alias| self.0.check_alias(alias)))
            }
            _ => ControlFlow::Continue(()),
        }
    }

    fn pre_visit_expr(&mut self, expr: &Expr) -> ControlFlow<SqlError> {
        self.reject_if(compared(expr).and_then(compared).is_some(), "one comparison follows another", expr)?;
        flow(match expr {
            Expr::Identifier(name) => self.0.check_name(name),
            Expr::CompoundIdentifier(parts) => parts.iter().take(1).try_for_each(|it| self.0.check_name(it)),
            other => self.0.check_form(other),
        })
    }
}
