//! Finds the tables that a query reads, and what it says of their rows that is plain from its text.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::ops::{ControlFlow, Range};

use sqlparser::ast::*;
use sqlparser::tokenizer::{Location, Token};

use crate::source::{Source, fold, name_of};
use crate::{Name, Part, SqlError};

/// A place where a query names a table that is none of its own CTEs.
pub(crate) struct Reference {
    pub name: Name,
    pub place: Range<usize>,
    pub has_alias: bool,
    /// Only rows that pass these can bear on the answer.
    pub tests: Vec<Test>,
}

/// `column IN (numbers)`.
#[derive(Clone)]
pub(crate) struct Test {
    column: String,
    numbers: Vec<i64>,
}

impl Test {
    /// Whether `table` has the column.
    pub fn is_of(&self, table: &crate::Table) -> bool {
        table.columns.iter().any(|column| column.heading.name == self.column)
    }

    /// Whether the rows of `part` pass, if that is the same for all.
    pub fn verdict(&self, part: &Part) -> Option<bool> {
        part.constants.get(&self.column).map(|number| self.numbers.contains(number))
    }
}

/// What is plain from a query's text.
#[derive(Default)]
pub(crate) struct Outline {
    /// In the order of the text.
    pub references: Vec<Reference>,
    /// For each column of the answer, the whole number that it always holds, if that is known.
    pub constants: Vec<Option<i64>>,
}

/// The tables that a query names, other than its own CTEs.
pub fn tables_read(query: &str) -> Result<Vec<Name>, SqlError> {
    let mut names: Vec<Name> = outline(query)?.references.into_iter().map(|found| found.name).collect();
    names.sort();
    names.dedup();
    Ok(names)
}

/// Fails unless `text` is one query.
pub(crate) fn outline(text: &str) -> Result<Outline, SqlError> {
    trefoil_sql::on_a_deep_stack(|| {
        let source = Source::new(text)?;
        let mut parser = source.parser(0);
        let query = parser.parse_query().map_err(|error| source.error(error))?;
        parser.expect_token(&Token::EOF).map_err(|error| source.error(error))?;
        let mut finder =
            Finder { source: &source, ctes: Vec::new(), tests: BTreeMap::new(), found: Vec::new() };
        _ = query.visit(&mut finder);
        finder.found.sort_by_key(|reference| reference.place.start);
        Ok(Outline { references: finder.found, constants: constants(&query) })
    })
}

/// The terms of a condition on the table `alias`. Each is a test, or something else.
pub(crate) fn terms(condition: &str, alias: &str) -> Result<Vec<Option<Test>>, SqlError> {
    trefoil_sql::on_a_deep_stack(|| {
        let source = Source::new(condition)?;
        let condition = source.parser(0).parse_expr().map_err(|error| source.error(error))?;
        Ok(conjuncts(&condition).into_iter().map(|term| as_test(term, alias)).collect())
    })
}

struct Finder<'a> {
    source: &'a Source<'a>,
    /// For each enclosing query, its CTEs, each with the place from which it can be named.
    ctes: Vec<Vec<(String, Location)>>,
    /// By the place of the table's name.
    tests: BTreeMap<Location, Vec<Test>>,
    found: Vec<Reference>,
}

impl Visitor for Finder<'_> {
    type Break = Infallible;

    fn pre_visit_query(&mut self, query: &Query) -> ControlFlow<Infallible> {
        let ctes = query.with.iter().flat_map(|with| &with.cte_tables);
        self.ctes.push(ctes.map(|cte| (fold(&cte.alias.name), cte.closing_paren_token.0.span.end)).collect());
        ControlFlow::Continue(())
    }

    fn post_visit_query(&mut self, _: &Query) -> ControlFlow<Infallible> {
        self.ctes.pop();
        ControlFlow::Continue(())
    }

    /// A test in WHERE is false of NULLs, so it holds for a table on either side of an outer join.
    fn pre_visit_select(&mut self, select: &Select) -> ControlFlow<Infallible> {
        for tables in &select.from {
            self.note_tests(&tables.relation, select.selection.iter());
            for join in &tables.joins {
                use JoinOperator::*;
                let on = match &join.join_operator {
                    Join(on) | Inner(on) | Left(on) | LeftOuter(on) if let JoinConstraint::On(on) = on => {
                        Some(on)
                    }
                    _ => None,
                };
                self.note_tests(&join.relation, select.selection.iter().chain(on));
            }
        }
        ControlFlow::Continue(())
    }

    fn pre_visit_table_factor(&mut self, table: &TableFactor) -> ControlFlow<Infallible> {
        if let TableFactor::Table { name: written, alias, args: None, .. } = table {
            let (name, span) = (name_of(written), written.span());
            let hides = |(cte, from): &(String, Location)| *cte == name.table && *from <= span.start;
            if written.0.len() > 1 || !self.ctes.iter().flatten().any(hides) {
                let (place, tests) =
                    (self.source.range(span), self.tests.remove(&span.start).unwrap_or_default());
                self.found.push(Reference { name, place, has_alias: alias.is_some(), tests });
            }
        }
        ControlFlow::Continue(())
    }
}

impl Finder<'_> {
    fn note_tests<'e>(&mut self, table: &TableFactor, conditions: impl Iterator<Item = &'e Expr>) {
        let TableFactor::Table { name, alias, .. } = table else { return };
        if alias.as_ref().is_none_or(|alias| alias.columns.is_empty()) {
            let alias = alias.as_ref().map_or_else(|| name_of(name).table, |alias| fold(&alias.name));
            let tests = conditions.flat_map(conjuncts).filter_map(|term| as_test(term, &alias));
            self.tests.insert(name.span().start, tests.collect());
        }
    }
}

fn conjuncts(condition: &Expr) -> Vec<&Expr> {
    let (mut terms, mut unseen) = (Vec::new(), vec![condition]);
    while let Some(term) = unseen.pop() {
        match term {
            Expr::Nested(inner) => unseen.push(inner),
            Expr::BinaryOp { left, op: BinaryOperator::And, right } => unseen.extend([&**right, left]),
            _ => terms.push(term),
        }
    }
    terms
}

/// A column that is not qualified is taken for the table's. If the table has none of that name, no test of it has a verdict.
fn as_test(term: &Expr, alias: &str) -> Option<Test> {
    let (column, values) = match term {
        Expr::BinaryOp { left, op: BinaryOperator::Eq, right } => (left, std::slice::from_ref(&**right)),
        Expr::InList { expr, list, negated: false } => (expr, &list[..]),
        _ => return None,
    };
    let column = match &**column {
        Expr::Identifier(column) => column,
        Expr::CompoundIdentifier(parts) => match &parts[..] {
            [.., table, column] if fold(table) == alias => column,
            _ => return None,
        },
        _ => return None,
    };
    Some(Test { column: fold(column), numbers: values.iter().map(whole_number).collect::<Option<_>>()? })
}

fn whole_number(value: &Expr) -> Option<i64> {
    use DataType::{BigInt, Int, Integer};
    match value {
        Expr::Value(ValueWithSpan { value: Value::Number(digits, _), .. }) => digits.parse().ok(),
        Expr::Nested(inner) | Expr::Cast { expr: inner, data_type: Int(_) | Integer(_) | BigInt(_), .. } => {
            whole_number(inner)
        }
        _ => None,
    }
}

fn constants(query: &Query) -> Vec<Option<i64>> {
    let select = match &*query.body {
        SetExpr::Query(inner) => return constants(inner),
        SetExpr::Select(select) => select,
        _ => return Vec::new(),
    };
    // A ROLLUP can put NULL in place of a constant.
    if !matches!(&select.group_by, GroupByExpr::Expressions(keys, _) if keys.is_empty()) {
        return Vec::new();
    }
    let before_any_star = select.projection.iter().map_while(|item| match item {
        SelectItem::UnnamedExpr(expr) | SelectItem::ExprWithAlias { expr, .. } => Some(whole_number(expr)),
        _ => None,
    });
    before_any_star.collect()
}
