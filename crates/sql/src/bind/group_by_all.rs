//! The keys that `GROUP BY ALL` stands for. DataFusion would take constants too, and so find no group in no rows.

use super::*;
use crate::catalog::AGGREGATES;

impl Binder<'_> {
    /// As in DuckDB, the places of the outputs that read a column of this SELECT, and have no aggregate or window.
    pub(super) fn all_keys(&mut self) -> Vec<Expr> {
        let level = self.scopes.len() - 1;
        let is_key = |item: &Item| item.levels_read.contains(&level) && !reads_many_rows(&item.expr);
        let items = self.scope().items.iter().enumerate();
        items.filter(|(_, item)| is_key(item)).map(|(place, _)| number(place + 1)).collect()
    }
}

/// Whether a bound expression has an aggregate or a window outside its subqueries.
pub(super) fn reads_many_rows(expr: &Expr) -> bool {
    expr.visit(&mut Search { open_subqueries: 0 }).is_break()
}

struct Search {
    open_subqueries: usize,
}

impl Visitor for Search {
    type Break = ();

    fn pre_visit_query(&mut self, _: &Query) -> ControlFlow<()> {
        self.open_subqueries += 1;
        ControlFlow::Continue(())
    }

    fn post_visit_query(&mut self, _: &Query) -> ControlFlow<()> {
        self.open_subqueries -= 1;
        ControlFlow::Continue(())
    }

    fn pre_visit_expr(&mut self, expr: &Expr) -> ControlFlow<()> {
        let is_found = matches!(expr, Expr::Function(call)
            if call.over.is_some() || AGGREGATES.contains(&call.name.to_string().trim_matches('"')));
        if is_found && self.open_subqueries == 0 { ControlFlow::Break(()) } else { ControlFlow::Continue(()) }
    }
}
