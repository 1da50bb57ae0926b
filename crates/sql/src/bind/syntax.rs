//! The checks that need no table, for a query whose tables may not have been made yet.
//!
//! The parser serves many dialects. Only the nodes that [`super::known`] lists pass, so a form that nobody has thought of
//! is refused before any statement of its text runs.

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

    /// The binder refuses each such form too, but only if it gets so far, for which it needs the tables.
    fn foreign_if(&self, is_foreign: bool, what: &str, place: &impl Spanned) -> ControlFlow<SqlError> {
        flow(self.0.refuse_any(&[(is_foreign, what)], place))
    }

    fn set_operations(&self, body: &SetExpr) -> ControlFlow<SqlError> {
        use SetOperator::{Except, Intersect, Union};
        use SetQuantifier::{All, Distinct, None};
        match body {
            SetExpr::SetOperation { left, op, set_quantifier, right } => {
                self.foreign_if(!matches!(op, Union | Intersect | Except), "MINUS", &**right)?;
                self.foreign_if(!matches!(set_quantifier, None | All | Distinct), "BY NAME", &**right)?;
                [left, right].into_iter().try_for_each(|side| self.set_operations(side))
            }
            SetExpr::Select(_) | SetExpr::Query(_) => ControlFlow::Continue(()),
            other => self.foreign_if(!known::is_list(other), "this kind of query", body),
        }
    }

    fn joins(&self, from: &TableWithJoins) -> ControlFlow<SqlError> {
        use JoinOperator::{CrossJoin, FullOuter, Inner, Join, Left, LeftOuter, Right, RightOuter};
        from.joins.iter().try_for_each(|join| match &join.join_operator {
            _ if join.global => self.foreign_if(true, "this kind of join", &join.relation),
            Join(on) | Inner(on) | Left(on) | LeftOuter(on) | Right(on) | RightOuter(on) | FullOuter(on) => {
                self.reject_if(*on == JoinConstraint::None, "this join needs ON or USING", &join.relation)
            }
            other => self.foreign_if(
                *other != CrossJoin(JoinConstraint::None),
                "this kind of join",
                &join.relation,
            ),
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

/// How often a query has each clause that it may have once. Those that follow a query in parentheses are its own.
fn single_clauses(query: &Query) -> [(usize, &'static str); 3] {
    let [orders, limits, offsets] = match &*query.body {
        SetExpr::Query(inner) => single_clauses(inner).map(|(count, _)| count),
        _ => [0; 3],
    };
    let (limit, offset) = match &query.limit_clause {
        Some(LimitClause::LimitOffset { limit, offset, .. }) => (limit.is_some(), offset.is_some()),
        _ => (false, false),
    };
    [
        (orders + usize::from(query.order_by.is_some()), "a second ORDER BY"),
        (limits + usize::from(limit) + usize::from(query.fetch.is_some()), "a second LIMIT"),
        (offsets + usize::from(offset), "a second OFFSET"),
    ]
}

fn flow(checked: Result<()>) -> ControlFlow<SqlError> {
    checked.map_or_else(ControlFlow::Break, ControlFlow::Continue)
}

impl Visitor for Checks<'_> {
    type Break = SqlError;

    fn pre_visit_query(&mut self, query: &Query) -> ControlFlow<SqlError> {
        let has_comma = matches!(query.limit_clause, Some(LimitClause::OffsetCommaLimit { .. }));
        self.reject_if(has_comma, "LIMIT takes one number", query)?;
        self.foreign_if(!known::has_clauses_of_query(query), "this clause", query)?;
        self.foreign_if(query.fetch.as_ref().is_some_and(|it| it.percent), "FETCH ... PERCENT", query)?;
        single_clauses(query)
            .into_iter()
            .try_for_each(|(count, what)| self.foreign_if(count > 1, what, query))?;
        for cte in query.with.iter().flat_map(|with| &with.cte_tables) {
            self.foreign_if(cte.from.is_some(), "FROM after a CTE", &cte.alias)?;
            flow(self.0.check_alias(&cte.alias))?;
        }
        self.set_operations(&query.body)
    }

    fn pre_visit_select(&mut self, select: &Select) -> ControlFlow<SqlError> {
        self.reject_if(select.top.is_some(), "write LIMIT for TOP", select)?;
        flow(self.0.check_select(select))?;
        self.foreign_if(!known::has_clauses_of_select(select), "this clause", select)?;
        select.from.iter().try_for_each(|from| self.joins(from))?;
        for item in &select.projection {
            flow(match item {
                SelectItem::ExprWithAlias { expr, alias } => self.0.label(alias, expr).map(drop),
                SelectItem::Wildcard(options) | SelectItem::QualifiedWildcard(_, options) => {
                    self.0.check_star(options)
                }
                SelectItem::UnnamedExpr(_) => Ok(()),
                other => self.0.refuse("this kind of output", other.span()),
            })?;
        }
        flow(select.named_window.iter().try_for_each(|window| self.0.check_name(&window.0)))
    }

    fn pre_visit_table_factor(&mut self, factor: &TableFactor) -> ControlFlow<SqlError> {
        use TableFactor::{Derived, NestedJoin, Table, UNNEST};
        self.foreign_if(!known::is_table(factor), "this form of a table", factor)?;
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
            _ if !known::is_expr(expr) => self.0.refuse(expr::describe(expr), expr.span()),
            Expr::Identifier(name) => self.0.check_name(name),
            Expr::CompoundIdentifier(parts) => parts.iter().take(1).try_for_each(|it| self.0.check_name(it)),
            other => self.0.check_form(other),
        })
    }
}
