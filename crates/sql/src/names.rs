//! The names that a query takes from outside itself.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::ControlFlow;

use datafusion_sql::sqlparser::ast::{
    Expr, Query, Select, SelectItem, TableFactor, Visit, Visitor, visit_expressions,
};
use datafusion_sql::sqlparser::tokenizer::{Span, Token};
use serde::{Deserialize, Serialize};
use trefoil_schema::Schema;

use crate::bind::{self, fold};
use crate::{Reader, SqlError, names_in, on_large_stack, query_of, saved, tokens};

/// What a query may read.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Names {
    /// The tables that it names without a schema, and does not define in a `WITH`.
    pub tables: BTreeSet<String>,
    /// Whether it also names a table with a schema.
    pub has_qualified_table: bool,
    /// Its words, but for those that only name a table or give an alias. Each column that it names is among them.
    pub columns: BTreeSet<String>,
}

/// Finds the names that a query reads, with no schema.
pub fn names_read(text: &str) -> Result<Names, SqlError> {
    on_large_stack(|| {
        let tokens = saved::as_plain_ctes(tokens::read(text)?);
        let mut walk = Walk::default();
        _ = query_of(tokens.clone(), text)?.visit(&mut walk);
        let columns = tokens.iter().filter_map(|token| match &token.token {
            Token::Word(word) if !walk.labels.contains(&token.span) => Some(fold(&word.to_ident(token.span))),
            _ => None,
        });
        Ok(Names { columns: columns.collect(), ..walk.found })
    })
}

/// For each table that a query names outside the saved ones' definitions, the places of the columns that it reads.
/// Tables with one name, or with one alias at the same depth, have those of each other too.
pub fn columns_read(schema: &Schema, text: &str) -> Result<BTreeMap<String, BTreeSet<usize>>, SqlError> {
    on_large_stack(|| {
        let mut tokens = tokens::read(text)?;
        let definitions = Reader::new(schema, text, false).take_definitions(&mut tokens)?;
        let (after_as, mut query) = (tokens::after_as(&tokens::words(&tokens)), query_of(tokens, text)?);
        let bound =
            bind::bind(&mut query, &names_in(schema, &definitions), text, &after_as, &bind::Merges::new())?;
        // The binder has spelled out each `*` and each USING, and has named each column by its place.
        let mut places = BTreeMap::<String, BTreeSet<usize>>::new();
        _ = visit_expressions(&query, |expr| {
            if let Expr::CompoundIdentifier(parts) = expr
                && let [qualifier, column] = &parts[..]
            {
                let place = column.value.strip_prefix('c').and_then(|place| place.parse::<usize>().ok());
                places.entry(qualifier.value.clone()).or_default().extend(place);
            }
            ControlFlow::<()>::Continue(())
        });
        let mut read = BTreeMap::<String, BTreeSet<usize>>::new();
        for (table, qualifier) in bound.qualifiers {
            read.entry(table).or_default().extend(places.get(&qualifier).into_iter().flatten());
        }
        Ok(read)
    })
}

#[derive(Default)]
struct Walk {
    found: Names,
    /// One for each enclosing query.
    scopes: Vec<Scope>,
    /// The places of the words that are known to name no column.
    labels: BTreeSet<Span>,
}

/// The queries of one `WITH`. Each can be named once it has ended.
struct Scope {
    ctes: Vec<(String, *const Query)>,
    ended: usize,
}

impl Visitor for Walk {
    type Break = ();

    fn pre_visit_query(&mut self, query: &Query) -> ControlFlow<()> {
        let ctes = query.with.iter().flat_map(|with| &with.cte_tables);
        self.labels.extend(ctes.clone().map(|cte| cte.alias.name.span));
        let ctes = ctes.map(|cte| (fold(&cte.alias.name), std::ptr::from_ref(&*cte.query))).collect();
        self.scopes.push(Scope { ctes, ended: 0 });
        ControlFlow::Continue(())
    }

    fn post_visit_query(&mut self, query: &Query) -> ControlFlow<()> {
        self.scopes.pop();
        if let Some(Scope { ctes, ended }) = self.scopes.last_mut() {
            *ended += usize::from(ctes.get(*ended).is_some_and(|&(_, next)| std::ptr::eq(next, query)));
        }
        ControlFlow::Continue(())
    }

    fn pre_visit_select(&mut self, select: &Select) -> ControlFlow<()> {
        for item in &select.projection {
            if let SelectItem::ExprWithAlias { alias, .. } = item {
                self.labels.insert(alias.span);
            }
        }
        ControlFlow::Continue(())
    }

    fn pre_visit_table_factor(&mut self, factor: &TableFactor) -> ControlFlow<()> {
        if let TableFactor::Table { alias, .. } | TableFactor::Derived { alias, .. } = factor {
            self.labels.extend(alias.iter().map(|alias| alias.name.span));
        }
        if let TableFactor::Table { name, args: None, .. } = factor {
            let parts = Vec::from_iter(name.0.iter().filter_map(|part| part.as_ident()));
            self.labels.extend(parts.iter().map(|part| part.span));
            if let [only] = parts[..] {
                let name = fold(only);
                let mut defined = self.scopes.iter().flat_map(|scope| &scope.ctes[..scope.ended]);
                if !defined.any(|(cte, _)| *cte == name) {
                    self.found.tables.insert(name);
                }
            } else {
                self.found.has_qualified_table = true;
            }
        }
        ControlFlow::Continue(())
    }

    fn pre_visit_expr(&mut self, expr: &Expr) -> ControlFlow<()> {
        if let Expr::CompoundIdentifier(parts) = expr {
            self.labels.extend(parts.iter().rev().skip(1).map(|qualifier| qualifier.span));
        }
        ControlFlow::Continue(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_table_is_read_only_where_no_common_table_expression_has_its_name() {
        for (query, tables) in [
            ("SELECT a AS b, c.d FROM E c JOIN \"F\" USING (g)", "F e"),
            (
                "WITH a AS (SELECT * FROM a), b AS (SELECT * FROM c), c AS (SELECT * FROM b) SELECT * FROM c",
                "a c",
            ),
            ("SELECT (WITH a AS (SELECT 1) SELECT * FROM a) FROM b WHERE EXISTS (SELECT FROM a)", "a b"),
            ("WITH a AS (SELECT (SELECT 1), (SELECT * FROM a)) SELECT 1 ORDER BY (SELECT * FROM b)", "a b"),
            ("WITH a AS (SELECT 1) SELECT * FROM a, public.b, generate_series(1, 2)", ""),
            ("VALUES ((SELECT 1 FROM (a CROSS JOIN LATERAL (SELECT * FROM b) c)))", "a b"),
        ] {
            assert_eq!(Vec::from_iter(names_read(query).unwrap().tables).join(" "), tables, "{query}");
        }
    }

    #[test]
    fn only_a_table_s_name_and_an_alias_are_no_column() {
        for (query, is_named) in [
            ("WITH m AS (SELECT 1 AS m FROM m) SELECT m.a FROM m, (SELECT 1) m", false),
            ("SELECT m.m FROM m", true),
            ("SELECT 1 FROM a JOIN b USING (m)", true),
            ("SELECT 1 AS m FROM a ORDER BY M", true),
        ] {
            assert_eq!(names_read(query).unwrap().columns.contains("m"), is_named, "{query}");
        }
    }
}
