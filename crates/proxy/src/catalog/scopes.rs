//! Where PostgreSQL finds the columns that a query names.

use std::collections::{HashMap, HashSet};
use std::ops::ControlFlow::{self, Continue};

use sqlparser::ast::{
    Expr, Query, Select, SelectItem, SelectItemQualifiedWildcardKind, SetExpr, TableFactor, Visit, Visitor,
};

use super::clauses::{column_name, columns_of, keys_of, name_of, order_of, selected, tables_of};
use super::translate::last_part;

/// The columns of each CTE.
#[derive(Default)]
pub struct Ctes(HashMap<String, Vec<String>>);

impl Visitor for Ctes {
    type Break = ();

    fn pre_visit_query(&mut self, query: &Query) -> ControlFlow<()> {
        for cte in query.with.iter().flat_map(|with| &with.cte_tables) {
            let mut columns = self.outputs(&cte.query.body);
            // Of two with one name, only what both have is certain.
            columns.retain(|it| self.0.get(&cte.alias.name.value).is_none_or(|other| other.contains(it)));
            self.0.insert(cte.alias.name.value.clone(), columns);
        }
        Continue(())
    }
}

impl Ctes {
    fn outputs(&self, body: &SetExpr) -> Vec<String> {
        let select = match body {
            SetExpr::Select(select) => select,
            SetExpr::Query(query) => return self.outputs(&query.body),
            SetExpr::SetOperation { left, .. } => return self.outputs(left),
            _ => return Vec::new(),
        };
        let (mut names, mut starred) = (Vec::new(), Vec::new());
        for item in &select.projection {
            match item {
                SelectItem::ExprWithAlias { alias, .. } => names.push(alias.value.clone()),
                SelectItem::UnnamedExpr(value) => names.extend(column_name(value).map(str::to_owned)),
                SelectItem::QualifiedWildcard(SelectItemQualifiedWildcardKind::ObjectName(name), _) => {
                    starred.push(Some(last_part(name)));
                }
                _ => starred.extend(tables_of(select).map(name_of)),
            }
        }
        let starred = tables_of(select).filter(|table| starred.contains(&name_of(table)));
        names.extend(starred.flat_map(|table| self.columns(table)));
        names.sort();
        names.dedup();
        names
    }

    fn columns(&self, table: &TableFactor) -> Vec<String> {
        match table {
            TableFactor::Derived { subquery, .. } => self.outputs(&subquery.body),
            TableFactor::Table { name, .. } if name.0.len() == 1 && self.0.contains_key(&last_part(name)) => {
                self.0[&last_part(name)].clone()
            }
            _ => columns_of(table).into_iter().map(str::to_owned).collect(),
        }
    }

    /// The names of these tables, each with a point, and of the columns that they are known to have, with that and without.
    pub fn scope<'a>(&self, tables: impl Iterator<Item = &'a TableFactor>) -> HashSet<String> {
        let mut names = HashSet::new();
        for table in tables {
            let prefix = name_of(table).unwrap_or_default() + ".";
            names.extend(self.columns(table).into_iter().flat_map(|it| [format!("{prefix}{it}"), it]));
            names.insert(prefix);
        }
        names
    }

    pub fn references(&self, part: &impl Visit) -> References<'_> {
        let mut references = References {
            ctes: self,
            scopes: Vec::new(),
            keys: Vec::new(),
            outer: Vec::new(),
            free: Vec::new(),
            shadowed: Vec::new(),
        };
        _ = part.visit(&mut references);
        references
    }
}

/// What must be in a scope that has this column.
pub fn sought(column: &Expr) -> String {
    match column {
        Expr::CompoundIdentifier(parts) => format!("{}.", parts[parts.len() - 2].value),
        _ => column_name(column).unwrap_or_default().to_owned(),
    }
}

/// The columns that are named in a part of a query.
pub struct References<'a> {
    ctes: &'a Ctes,
    scopes: Vec<HashSet<String>>,
    /// The keys of groups and orders that are aliases, and so name no column.
    keys: Vec<*const Expr>,
    /// Those that are not found in the tables of their own query.
    pub outer: Vec<Expr>,
    /// Those that are found nowhere in the part.
    pub free: Vec<Expr>,
    /// Those that the nearest table of their name lacks here, and that SQLite would find in another.
    pub shadowed: Vec<Expr>,
}

impl References<'_> {
    fn pass_over<'a>(&mut self, select: &Select, keys: impl IntoIterator<Item = &'a Expr>) {
        self.keys
            .extend(keys.into_iter().filter(|key| selected(select, key).is_some()).map(std::ptr::from_ref));
    }
}

impl Visitor for References<'_> {
    type Break = ();

    /// This scope is for its order.
    fn pre_visit_query(&mut self, query: &Query) -> ControlFlow<()> {
        let scope = match query.body.as_select() {
            Some(select) => {
                self.pass_over(select, order_of(query));
                self.ctes.scope(tables_of(select))
            }
            None => self.ctes.outputs(&query.body).into_iter().filter(|_| query.order_by.is_some()).collect(),
        };
        self.scopes.push(scope);
        Continue(())
    }

    fn post_visit_query(&mut self, _: &Query) -> ControlFlow<()> {
        self.scopes.pop();
        Continue(())
    }

    fn pre_visit_select(&mut self, select: &Select) -> ControlFlow<()> {
        self.pass_over(select, keys_of(select));
        self.scopes.push(self.ctes.scope(tables_of(select)));
        Continue(())
    }

    fn post_visit_select(&mut self, _: &Select) -> ControlFlow<()> {
        self.scopes.pop();
        Continue(())
    }

    fn pre_visit_expr(&mut self, value: &Expr) -> ControlFlow<()> {
        if column_name(value).is_some() && !self.keys.contains(&std::ptr::from_ref(value)) {
            let name = sought(value);
            if self.scopes.last().is_none_or(|own| !own.contains(&name)) {
                self.outer.push(value.clone());
            }
            let Some(nearest) = self.scopes.iter().rfind(|scope| scope.contains(&name)) else {
                self.free.push(value.clone());
                return Continue(());
            };
            let full_name = name + column_name(value).unwrap_or_default();
            let is_elsewhere =
                !nearest.contains(&full_name) && self.scopes.iter().any(|it| it.contains(&full_name));
            if is_elsewhere && matches!(value, Expr::CompoundIdentifier(_)) {
                self.shadowed.push(value.clone());
            }
        }
        Continue(())
    }
}
