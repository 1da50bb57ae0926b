//! Rewrites a syntax tree into a small, explicit dialect, and refuses whatever is not supported.
//!
//! DataFusion's planner strays from PostgreSQL in ways that change answers (journal/sql-front-end.md has
//! the queries). None of them can arise in this dialect:
//!
//! - every column is qualified, and `*`, USING and NATURAL are written out (`from`, `scope`);
//! - every selected column has a name of its own, which nothing but ORDER BY mentions (this file);
//! - every operator is a function call, so that different expressions never print alike (`expr`).
//!
//! Each of the parser's structures that is accepted is taken apart in full, with no `..`. So a field that nothing here
//! handles is refused, and one that a new parser adds does not compile.

mod arrays;
mod constants;
mod expr;
mod from;
mod function;
mod group_by_all;
mod heading;
mod keywords;
mod known;
mod make_interval;
mod parameters;
mod scope;
mod series;
mod synonyms;
mod syntax;
mod window;

use std::cmp::Ordering;
use std::collections::{BTreeMap, BTreeSet, HashMap, HashSet};
use std::ops::ControlFlow;

use datafusion_sql::sqlparser::ast::*;
use datafusion_sql::sqlparser::{dialect::PostgreSqlDialect, parser::Parser, tokenizer::Span};
use trefoil_schema::Schema;

use crate::{MAX_DEPTH, SqlError};
pub use arrays::array_elements;
use expr::{bare, call, number};
pub(crate) use function::plain_argument;
pub use keywords::is_reserved;
pub(crate) use parameters::{ELEMENT_OF, SERIES_OF};
pub(crate) use scope::fold;
use scope::{Scope, quoted};
pub(crate) use syntax::check_syntax;

type Result<T> = std::result::Result<T, SqlError>;

/// The most nodes that a query may have once its small CTEs and its aliases are copied to where they are used.
const MAX_WEIGHT: usize = 750 * TABLE_WEIGHT;
/// What a table counts as.
const TABLE_WEIGHT: usize = 400;
/// A list that is read from the vocabulary is gone before the planners run, so it counts for so many times less.
const LIST_DISCOUNT: usize = 8;
/// A CTE of more nodes is not copied.
const MAX_COPIED_WEIGHT: usize = 16 * TABLE_WEIGHT;
/// Nor is any, once the query has so many. Its copies would use up the rest.
const LONG_WEIGHT: usize = 125 * TABLE_WEIGHT;

/// PostgreSQL's own bound on a select list.
const MAX_COLUMNS: usize = 1664;
/// A literal counts as one node more for so many of its bytes.
const BYTES_PER_WEIGHT: usize = 64;
/// Each grouping set reads the input once more.
const MAX_GROUPING_SETS: usize = 64;

/// The calls that PostgreSQL may work out only while it runs, though their operands be constant.
pub(crate) const LATE_CALLS: [&str; 8] =
    ["||", "age", "as text", "concat", "date_trunc", "joined interval", "to_char", "to_date"];

/// What is known of a query once it is bound.
pub(crate) struct BoundQuery {
    /// The headings of its columns.
    pub headings: Vec<String>,
    /// What DataFusion calls the CTEs that PostgreSQL plans apart: those that are `MATERIALIZED`, or are used twice.
    pub materialized: BTreeSet<String>,
    /// Which of its columns are known to have no time zone, if that was asked and some may have one.
    pub plain: Option<Vec<bool>>,
    /// The name of each table in a FROM clause, with what qualifies its columns there.
    pub qualifiers: BTreeSet<(String, String)>,
}

/// How a column that USING merges gets the common type, where the one that it would keep is narrower.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Merge {
    /// An inner join keeps the other column.
    TakesOther,
    /// It reads only the column that it keeps, so a query can group by that.
    AsInteger,
    AsCommonType,
}

/// Those columns, numbered in the order in which they are bound.
pub(crate) type Merges = BTreeMap<usize, Merge>;

/// Respells `query`, with the changes to its `merges` that are known so far.
pub(crate) fn bind(
    query: &mut Query,
    schema: &Schema,
    text: &str,
    after_as: &BTreeSet<Span>,
    merges: &Merges,
) -> Result<BoundQuery> {
    let mut binder = Binder::new(schema, text, after_as, merges);
    let headings = binder.query(query)?;
    Ok(BoundQuery { headings, materialized: binder.materialized, plain: None, qualifiers: binder.qualifiers })
}

struct Binder<'a> {
    schema: &'a Schema,
    text: &'a str,
    /// The places of the words that follow `AS`.
    after_as: &'a BTreeSet<Span>,
    merges: &'a Merges,
    /// How many columns USING has merged so far.
    merged: usize,
    /// The places in `scopes` of the columns that the expression in hand has read so far.
    levels_read: BTreeSet<usize>,
    /// How it has named the columns that USING merges.
    spellings: Spellings,
    /// One for each enclosing SELECT, the innermost last.
    scopes: Vec<Scope>,
    ctes: Vec<CommonTable>,
    /// See [`BoundQuery::materialized`].
    materialized: BTreeSet<String>,
    /// See [`BoundQuery::qualifiers`].
    qualifiers: BTreeSet<(String, String)>,
    /// How often a shared CTE has been named so far.
    shared_uses: usize,
    /// How often a table has been named that is neither the vocabulary's nor a list.
    other_uses: usize,
    depth: usize,
    weight: usize,
}

struct CommonTable {
    name: String,
    bound: String,
    columns: Vec<String>,
    is_shared: bool,
    /// Whether it is written `MATERIALIZED`, and reads the vocabulary alone. It is then read once.
    is_list: bool,
    is_used: bool,
    /// What each use of it adds to the query.
    weight: usize,
}

/// One column of a select list, respelled.
#[derive(Clone)]
struct Item {
    name: String,
    expr: Expr,
    weight: usize,
    levels_read: BTreeSet<usize>,
    spellings: Spellings,
}

/// Names of columns, each with the table that it was qualified by.
type Spellings = BTreeSet<(String, Option<String>)>;

impl<'a> Binder<'a> {
    fn new(schema: &'a Schema, text: &'a str, after_as: &'a BTreeSet<Span>, merges: &'a Merges) -> Self {
        let (scopes, ctes, levels_read) = Default::default();
        Binder {
            schema,
            text,
            after_as,
            merges,
            merged: 0,
            levels_read,
            spellings: Spellings::new(),
            scopes,
            ctes,
            materialized: BTreeSet::new(),
            qualifiers: BTreeSet::new(),
            shared_uses: 0,
            other_uses: 0,
            depth: 0,
            weight: 0,
        }
    }
}

impl Binder<'_> {
    fn refuse<T>(&self, what: impl std::fmt::Display, span: Span) -> Result<T> {
        Err(SqlError::unsupported(what).at(span, self.text))
    }

    fn reject<T>(&self, message: impl Into<String>, span: Span) -> Result<T> {
        Err(SqlError::new(message).at(span, self.text))
    }

    /// Refuses the first of `clauses` that is present.
    fn refuse_any(&self, clauses: &[(bool, &str)], place: &impl Spanned) -> Result<()> {
        clauses
            .iter()
            .find(|(present, _)| *present)
            .map_or(Ok(()), |(_, name)| self.refuse(name, place.span()))
    }

    fn add_weight(&mut self, weight: usize) -> Result<()> {
        self.weight += weight;
        if self.weight > MAX_WEIGHT || self.depth > MAX_DEPTH { Err(SqlError::too_complex()) } else { Ok(()) }
    }

    /// Does `work` one level deeper.
    fn nested<T>(&mut self, work: impl FnOnce(&mut Self) -> Result<T>) -> Result<T> {
        self.depth += 1;
        let result = self.add_weight(1).and_then(|()| work(self));
        self.depth -= 1;
        result
    }

    /// Does `work`, and says which of the present scopes it has read columns of.
    fn noting_levels<T>(
        &mut self,
        work: impl FnOnce(&mut Self) -> Result<T>,
    ) -> Result<(T, BTreeSet<usize>)> {
        let earlier = std::mem::take(&mut self.levels_read);
        let result = work(self)?;
        self.levels_read.split_off(&self.scopes.len());
        let read = self.levels_read.clone();
        self.levels_read.extend(earlier);
        Ok((result, read))
    }

    fn query(&mut self, query: &mut Query) -> Result<Vec<String>> {
        let Query {
            with,
            body,
            order_by,
            limit_clause,
            fetch,
            locks,
            for_clause,
            settings,
            format_clause,
            pipe_operators,
        } = query;
        let foreign = for_clause.is_some() || settings.is_some() || format_clause.is_some();
        let clauses =
            [(!locks.is_empty(), "locking rows"), (foreign || !pipe_operators.is_empty(), "this clause")];
        self.refuse_any(&clauses, &**body)?;
        let mut page = self.page(limit_clause.take(), fetch.take(), body)?;
        if let SetExpr::Query(inner) = &mut **body {
            self.move_inside(order_by.take(), std::mem::take(&mut page), inner)?;
        }
        let [limit, offset] = page;
        *limit_clause = limit_clause_of([self.row_count(limit)?, self.row_count(offset)?]);

        let outer_ctes = self.ctes.len();
        if let Some(With { with_token, recursive, cte_tables }) = with {
            self.refuse_any(&[(*recursive, "WITH RECURSIVE")], &with_token.0)?;
            let mut names = HashSet::new();
            for cte in cte_tables {
                if !names.insert(fold(&cte.alias.name)) {
                    return self.reject("this WITH has two queries of this name", cte.alias.name.span);
                }
                self.common_table(cte)?;
            }
        }
        let order = match order_by {
            Some(OrderBy { kind: OrderByKind::Expressions(order), interpolate: None }) => {
                order.as_mut_slice()
            }
            Some(other) => return self.refuse("this ORDER BY", other.span()),
            None => &mut [],
        };
        self.check_order(order)?;
        let names = self.body(body, order)?;
        let unused = self.ctes.drain(outer_ctes..).filter(|cte| !cte.is_used);
        mention(body, unused.map(|cte| unused_table(&cte.bound)).collect());
        Ok(names)
    }

    /// The limit and the offset of a query's `body`, as they are written.
    fn page(
        &self,
        clause: Option<LimitClause>,
        fetch: Option<Fetch>,
        body: &SetExpr,
    ) -> Result<[Option<Expr>; 2]> {
        let (limit, offset) = match clause {
            Some(LimitClause::LimitOffset { limit, offset, limit_by }) if limit_by.is_empty() => {
                (limit, offset.map(|Offset { value, rows: _ }| value))
            }
            Some(other) => return self.refuse("this LIMIT", other.span()),
            None => (None, None),
        };
        let Some(Fetch { with_ties, percent, quantity }) = fetch else { return Ok([limit, offset]) };
        let clauses = [
            (with_ties, "FETCH ... WITH TIES"),
            (percent, "FETCH ... PERCENT"),
            (limit.is_some(), "LIMIT with FETCH"),
        ];
        self.refuse_any(&clauses, body)?;
        Ok([Some(quantity.unwrap_or_else(|| number(1))), offset])
    }

    /// PostgreSQL adds the clauses that follow a query in parentheses to that query's own.
    fn move_inside(&self, order: Option<OrderBy>, page: [Option<Expr>; 2], inner: &mut Query) -> Result<()> {
        let [limit, offset] = page;
        let [own_limit, own_offset] =
            self.page(inner.limit_clause.take(), inner.fetch.take(), &inner.body)?;
        let clauses = [
            (order.is_some() && inner.order_by.is_some(), "a second ORDER BY"),
            (limit.is_some() && own_limit.is_some(), "a second LIMIT"),
            (offset.is_some() && own_offset.is_some(), "a second OFFSET"),
        ];
        self.refuse_any(&clauses, &*inner.body)?;
        inner.order_by = inner.order_by.take().or(order);
        inner.limit_clause = limit_clause_of([limit.or(own_limit), offset.or(own_offset)]);
        Ok(())
    }

    fn check_order(&self, order: &[OrderByExpr]) -> Result<()> {
        order.iter().try_for_each(
            |OrderByExpr { expr, options: OrderByOptions { sort, nulls_first: _ }, with_fill }| {
                let has_operator = match sort {
                    None | Some(OrderBySort::Asc | OrderBySort::Desc) => false,
                    Some(OrderBySort::Using(_)) => true,
                };
                self.refuse_any(
                    &[(has_operator, "ORDER BY ... USING"), (with_fill.is_some(), "WITH FILL")],
                    expr,
                )
            },
        )
    }

    fn common_table(&mut self, cte: &mut Cte) -> Result<()> {
        // Whether it is materialized changes no answer.
        let Cte { alias: _, query: _, from, materialized, closing_paren_token: _ } = cte;
        let (is_materialized, others_before) =
            (*materialized == Some(CteAsMaterialized::Materialized), self.other_uses);
        self.refuse_any(&[(from.is_some(), "FROM after a CTE")], &cte.alias)?;
        self.check_alias(&cte.alias)?;
        let (weight_before, uses_before) = (self.weight, self.shared_uses);
        let columns = self.nested(|this| this.query(&mut cte.query))?;
        let columns = self.renamed(columns, &std::mem::take(&mut cte.alias.columns))?;
        // DataFusion does not let one CTE hide another.
        let (name, bound) = (fold(&cte.alias.name), format!("with {}", self.ctes.len()));
        let weight = self.weight - weight_before;
        // Copies of one that joins shared CTEs would double the joins at each step of a chain.
        let is_large =
            weight >= MAX_COPIED_WEIGHT || self.weight >= LONG_WEIGHT || self.shared_uses > uses_before + 1;
        // One inside a SELECT may read its row.
        let is_list = is_materialized
            && self.scopes.is_empty()
            && self.other_uses == others_before
            && self.schema.vocabulary_tables().next().is_some();
        let is_shared = is_list || is_large && self.scopes.is_empty();
        if is_list {
            self.weight = weight_before + weight / LIST_DISCOUNT;
        }
        // Each use of it is then a leaf of DataFusion's plan.
        cte.materialized = is_shared.then_some(CteAsMaterialized::Materialized);
        cte.alias.name = quoted(&bound, cte.alias.name.span);
        self.materialized.extend(is_materialized.then(|| bound.clone()));
        self.ctes.push(CommonTable {
            name,
            bound,
            columns,
            is_shared,
            is_list,
            is_used: false,
            weight: if is_shared { TABLE_WEIGHT } else { weight },
        });
        Ok(())
    }

    fn body(&mut self, body: &mut SetExpr, order: &mut [OrderByExpr]) -> Result<Vec<String>> {
        let names = self.nested(|this| match &mut *body {
            SetExpr::Select(select) => this.select(select, order),
            SetExpr::Query(query) => this.query(query),
            SetExpr::SetOperation { left, op, set_quantifier, right } => {
                use SetQuantifier::*;
                let clauses = [
                    (!matches!(set_quantifier, None | All | Distinct), "BY NAME"),
                    (
                        !matches!(op, SetOperator::Union | SetOperator::Intersect | SetOperator::Except),
                        "MINUS",
                    ),
                ];
                this.refuse_any(&clauses, &**right)?;
                this.body(right, &mut []).and(this.body(left, &mut []))
            }
            SetExpr::Values(Values { explicit_row: false, value_keyword: false, rows }) => {
                for value in rows.iter_mut().flat_map(|row| row.iter_mut()) {
                    *value = call("same", [this.take_expr(value)?]);
                }
                let width = rows.first().map_or(0, |row| row.len());
                Ok((1..=width).map(|number| format!("column{number}")).collect())
            }
            other => this.refuse("this kind of query", other.span()),
        })?;
        for key in order.iter_mut().filter(|_| !matches!(body, SetExpr::Select(_))) {
            let place = self.output_named(&key.expr, names.iter().map(|name| (name, None)))?;
            let Some(place) = place else {
                return self.reject("this ORDER BY may only name or number an output column", key.span());
            };
            key.expr = number(place + 1);
        }
        Ok(names)
    }

    /// Refuses all of a SELECT that [`Binder::select`] does not read. PostgreSQL's grammar has none of it.
    fn check_select(&self, select: &Select) -> Result<()> {
        #[rustfmt::skip]
        let Select {
            projection: _, into: _,
            distinct: _, from: _, selection: _, group_by: _, having: _, named_window: _, qualify: _,
            // These say only how it was written. A hint is a comment.
            select_token: _, optimizer_hints: _, top_before_distinct: _, window_before_qualify: _,
            top, select_modifiers, exclude, lateral_views, prewhere, connect_by, cluster_by,
            distribute_by, sort_by, value_table_mode, flavor,
        } = select;
        let clauses = [
            (top.is_some(), "TOP"),
            (select_modifiers.is_some() || value_table_mode.is_some(), "this kind of SELECT"),
            (*flavor != SelectFlavor::Standard, "FROM before SELECT"),
            (exclude.is_some(), "EXCLUDE"),
            (!lateral_views.is_empty(), "LATERAL VIEW"),
            (prewhere.is_some(), "PREWHERE"),
            (!connect_by.is_empty(), "CONNECT BY"),
            (!cluster_by.is_empty(), "CLUSTER BY"),
            (!distribute_by.is_empty(), "DISTRIBUTE BY"),
            (!sort_by.is_empty(), "SORT BY"),
        ];
        self.refuse_any(&clauses, select)
    }

    fn select(&mut self, select: &mut Select, order: &mut [OrderByExpr]) -> Result<Vec<String>> {
        self.check_select(select)?;
        let clauses =
            [(select.into.is_some(), "SELECT INTO"), (select.projection.is_empty(), "an empty select list")];
        self.refuse_any(&clauses, select)?;
        self.move_series_to_from(select)?;
        self.scopes.push(Scope::default());
        select.from.iter_mut().try_for_each(|table| self.joined_tables(table))?;
        self.exprs(&mut select.selection)?;
        std::mem::take(&mut select.named_window).into_iter().try_for_each(|it| self.define_window(it))?;
        for item in std::mem::take(&mut select.projection) {
            let columns = self.item(item)?;
            self.scope().items.extend(columns);
            if self.scope().items.len() > MAX_COLUMNS {
                let what = format!("a select list of more than {MAX_COLUMNS} columns");
                return self.refuse(what, select.select_token.0.span);
            }
        }
        self.group_by(&mut select.group_by)?;
        let items = self.scope().items.clone();
        self.exprs(select.having.iter_mut().chain(&mut select.qualify))?;
        let distinct_on = match &mut select.distinct {
            Some(Distinct::On(keys)) => &mut keys[..],
            Some(Distinct::All | Distinct::Distinct) | None => &mut [],
        };
        for key in distinct_on.iter_mut().chain(order.iter_mut().map(|key| &mut key.expr)) {
            *key = self.sort_key(key, &items)?;
        }
        let formulas = items.iter().map(|item| &item.expr).chain(&select.having).chain(&select.qualify);
        self.check_constant_keys(formulas.chain(&*distinct_on).chain(order.iter().map(|key| &key.expr)))?;
        // The keys may come in any order, but DataFusion wants that of ORDER BY.
        distinct_on.sort_by_key(|key| order.iter().position(|sorted| sorted.expr == *key));
        let mut unused = self.scopes.pop().expect("it was pushed above").keys_of_unused_windows();

        // The call hides which columns are keys of a subquery's groups. DataFusion would otherwise add the
        // columns that depend on them to any later GROUP BY.
        for (place, item) in items.iter().enumerate() {
            let expr = call("same", [item.expr.clone()].into_iter().chain(unused.drain(..)));
            select.projection.push(SelectItem::ExprWithAlias { expr, alias: output_name(place) });
        }
        Ok(items.into_iter().map(|item| item.name).collect())
    }

    fn item(&mut self, item: SelectItem) -> Result<Vec<Item>> {
        let (name, expr) = match item {
            SelectItem::UnnamedExpr(expr) => (self.heading(&expr)?, expr),
            SelectItem::ExprWithAlias { expr, alias } => (self.label(&alias, &expr)?, expr),
            SelectItem::Wildcard(options) => return self.star(None, &options),
            SelectItem::QualifiedWildcard(SelectItemQualifiedWildcardKind::ObjectName(table), options) => {
                return self.star(Some(&table), &options);
            }
            other => return self.refuse("this kind of column", other.span()),
        };
        let before = self.weight;
        let earlier = std::mem::take(&mut self.spellings);
        let (expr, levels_read) = self.noting_levels(|this| this.expr(expr))?;
        let spellings = std::mem::replace(&mut self.spellings, earlier);
        Ok(vec![Item { name, expr, weight: self.weight - before, levels_read, spellings }])
    }

    fn group_by(&mut self, group_by: &mut GroupByExpr) -> Result<()> {
        if matches!(group_by, GroupByExpr::All(modifiers) if modifiers.is_empty()) {
            *group_by = GroupByExpr::Expressions(self.all_keys(), Vec::new());
        }
        let keys = match group_by {
            GroupByExpr::Expressions(keys, modifiers) if modifiers.is_empty() => keys,
            other => return self.refuse(&other, other.span()),
        };
        for key in std::mem::take(keys) {
            match key {
                Expr::Tuple(members) if members.is_empty() => keys.push(Expr::GroupingSets(vec![members])),
                Expr::Tuple(members) => keys.extend(members),
                other => keys.push(other),
            }
        }
        let has_sets =
            keys.iter().any(|key| matches!(key, Expr::Rollup(_) | Expr::Cube(_) | Expr::GroupingSets(_)));
        let (before, mut members) = (self.weight, Vec::new());
        for key in keys.iter_mut() {
            match key {
                Expr::Rollup(sets) | Expr::Cube(sets) | Expr::GroupingSets(sets) => {
                    members.extend(sets.iter_mut().flatten().map(|key| (key, true)))
                }
                _ => members.push((key, false)),
            }
        }
        let (mut bound, earlier) = (Vec::new(), std::mem::take(&mut self.spellings));
        for (key, is_in_set) in members {
            let (place, read) = self.noting_levels(|this| this.group_key(key))?;
            if is_in_set && read.is_empty() {
                self.scope().constant_keys.push(key.clone());
            }
            bound.push((key, place, read.is_empty()));
        }
        let spellings = Vec::from_iter(std::mem::replace(&mut self.spellings, earlier));
        if has_sets {
            // PostgreSQL may take them for one key or for two, by details of their types that we do not keep.
            if let Some(pair) = spellings.windows(2).find(|pair| pair[0].0 == pair[1].0) {
                let what = format!("{}, which USING merges, under two names in grouping sets", pair[0].0);
                return Err(SqlError::unsupported(what).help("write the condition with ON"));
            }
            self.tell_equal_outputs_apart(bound.into_iter())?;
        }
        let weight = self.weight - before;
        keys.iter_mut().try_for_each(|key| self.list_grouping_sets(key, weight))?;
        let count = |key: &Expr| if let Expr::GroupingSets(sets) = key { sets.len() } else { 1 };
        if keys.iter().map(count).fold(1, usize::saturating_mul) > MAX_GROUPING_SETS {
            return Err(too_many_grouping_sets());
        }
        // DataFusion would keep a repeated key but make one column of it. Repeated sets do repeat rows.
        let mut seen = HashSet::new();
        keys.retain(|key| matches!(key, Expr::GroupingSets(_)) || seen.insert(key.clone()));
        Ok(())
    }

    /// Lists the sets of a ROLLUP or a CUBE, which DataFusion cannot do if a member has several columns.
    /// Its members together have at most `weight`.
    fn list_grouping_sets(&mut self, key: &mut Expr, weight: usize) -> Result<()> {
        let count = match &*key {
            Expr::Rollup(members) => members.len() + 1,
            Expr::Cube(members) => members.iter().fold(1, |count: usize, _| count.saturating_mul(2)),
            _ => return Ok(()),
        };
        if count > MAX_GROUPING_SETS {
            return Err(too_many_grouping_sets());
        }
        self.add_weight(weight * count / 2)?;
        let sets = match &*key {
            Expr::Rollup(members) => {
                (0..=members.len()).rev().map(|count| members[..count].concat()).collect()
            }
            Expr::Cube(members) => members.iter().fold(vec![Vec::new()], |sets: Vec<Vec<Expr>>, member| {
                sets.into_iter().flat_map(|set| [[&set[..], member].concat(), set]).collect()
            }),
            _ => return Ok(()),
        };
        *key = Expr::GroupingSets(sets);
        Ok(())
    }

    /// In GROUP BY, a number is a place in the select list, and a name is first an input's. Returns the place.
    fn group_key(&mut self, key: &mut Expr) -> Result<Option<usize>> {
        let scope = self.scopes.last().expect("a SELECT is being read");
        let is_input = matches!(bare(key), Expr::Identifier(name) if scope.has_column(&fold(name)));
        let place =
            if is_input { None } else { self.output_named(key, scope.items.iter().map(Item::entry))? };
        *key = match place.map(|place| scope.items[place].clone()) {
            Some(item) => self.copy(&item)?,
            None => self.take_expr(key)?,
        };
        if matches!(key, Expr::Value(_)) {
            *key = call("same", [key.clone()]);
        }
        Ok(place)
    }

    /// To PostgreSQL, two equal outputs that are each grouped by are two keys, and a set can leave out either.
    /// A key that has no place stands for the first such output. A constant is a key only in its own place.
    fn tell_equal_outputs_apart<'k>(
        &mut self,
        keys: impl Iterator<Item = (&'k mut Expr, Option<usize>, bool)>,
    ) -> Result<()> {
        let items = &mut self.scope().items;
        let originals: Vec<Expr> = items.iter().map(|item| item.expr.clone()).collect();
        let mut first_places = HashMap::new();
        for (key, place, is_constant) in keys {
            let Some(place) = place.or_else(|| originals.iter().position(|output| output == key)) else {
                if is_constant {
                    *key = call("copy", [key.clone()]);
                }
                continue;
            };
            match place.cmp(first_places.entry(&originals[place]).or_insert(place)) {
                Ordering::Equal if !is_constant => {}
                Ordering::Equal | Ordering::Greater => {
                    *key = call("copy", [originals[place].clone(), number(place)]);
                    items[place].expr = key.clone();
                }
                // PostgreSQL has no one rule for which of the two another expression then reads.
                Ordering::Less => {
                    return Err(SqlError::unsupported("grouping sets by two equal outputs, the later first"));
                }
            }
        }
        Ok(())
    }

    /// Here only its own output reads a constant key of a grouping set. In PostgreSQL a window's key does too, and so
    /// does any of these `formulas` if the constant is worked out late, as `CONCAT('a', 'b')` is.
    fn check_constant_keys<'e>(&mut self, formulas: impl Iterator<Item = &'e Expr>) -> Result<()> {
        let Scope { constant_keys, has_window_by_constant, .. } = self.scope();
        if *has_window_by_constant && !constant_keys.is_empty() {
            return Err(SqlError::unsupported("a constant key in both grouping sets and a window"));
        }
        constant_keys.retain(|key| !expr::is_plain_constant(key));
        let is_own_output =
            |it: &Expr| matches!(it, Expr::Function(call) if call.name.to_string() == "\"copy\"");
        // PostgreSQL compares them with their operands worked out, so such a key has many spellings.
        let is_late = |it: &Expr| matches!(it, Expr::Function(call) if LATE_CALLS.contains(&call.name.to_string().trim_matches('"')));
        let has_late_key = constant_keys.iter().any(|key| has_part(key, is_late));
        let reads_key = |formula: &Expr| {
            has_part(formula, |part| constant_keys.contains(part) || has_late_key && is_late(part))
        };
        if !constant_keys.is_empty() && formulas.filter(|it| !is_own_output(it)).any(reads_key) {
            let what = "a formula of a key of grouping sets that is a function of constants";
            return Err(SqlError::unsupported(what).help("write the key's value"));
        }
        Ok(())
    }

    /// In ORDER BY and DISTINCT ON, a name is first an output's.
    fn sort_key(&mut self, key: &mut Expr, items: &[Item]) -> Result<Expr> {
        let place = match self.output_named(key, items.iter().map(Item::entry))? {
            Some(place) => items.iter().position(|item| item.expr == items[place].expr),
            None => {
                *key = self.take_expr(key)?;
                items.iter().position(|item| item.expr == *key)
            }
        };
        Ok(place.map_or_else(|| key.clone(), |place| Expr::Identifier(output_name(place))))
    }

    /// The output column that `key` names or numbers, if it does.
    fn output_named<'o>(
        &self,
        key: &Expr,
        outputs: impl ExactSizeIterator<Item = (&'o String, Option<&'o Expr>)>,
    ) -> Result<Option<usize>> {
        match expr::signed_literal(key).as_ref().unwrap_or(bare(key)) {
            Expr::Value(ValueWithSpan { value: Value::Number(number, false), span }) => {
                match number.parse::<usize>() {
                    Ok(number) if (1..=outputs.len()).contains(&number) => Ok(Some(number - 1)),
                    _ => self.reject(format!("there is no column number {number} in the select list"), *span),
                }
            }
            Expr::Value(ValueWithSpan { value, span }) if constants::quoted_text(value).is_some() => {
                self.reject("a quoted text names no column; use double quotes", *span)
            }
            Expr::Value(ValueWithSpan { value: Value::Null | Value::Boolean(_), span }) => {
                self.reject("this constant names no column", *span)
            }
            _ if expr::is_signed_number(key) => self.reject("this constant names no column", key.span()),
            Expr::Identifier(ident) => {
                let name = fold(ident);
                let mut named = outputs.enumerate().filter(|(_, (other, _))| **other == name);
                let Some((place, (_, first))) = named.next() else { return Ok(None) };
                if named.any(|(_, (_, other))| other.is_none() || other != first) {
                    return self.reject(format!("more than one output column is named {name}"), ident.span);
                }
                Ok(Some(place))
            }
            _ => Ok(None),
        }
    }

    fn copy(&mut self, item: &Item) -> Result<Expr> {
        self.levels_read.extend(&item.levels_read);
        self.spellings.extend(item.spellings.iter().cloned());
        self.add_weight(item.weight).map(|()| item.expr.clone())
    }
}

impl Item {
    fn entry(&self) -> (&String, Option<&Expr>) {
        (&self.name, Some(&self.expr))
    }
}

/// A condition that is always true, and has the types of a CTE checked. DataFusion would drop one that nothing names.
fn unused_table(name: &str) -> Expr {
    let parser = Parser::new(&PostgreSqlDialect {}).try_with_sql(&format!("SELECT 1 FROM \"{name}\""));
    let subquery = parser.and_then(|mut parser| parser.parse_query()).expect("the name is the binder's own");
    call("unused", [Expr::Exists { subquery, negated: false }])
}

/// Adds `conditions` that are always true to the first operand of a bound `body`.
fn mention(body: &mut SetExpr, conditions: Vec<Expr>) {
    match body {
        _ if conditions.is_empty() => {}
        SetExpr::Select(select) => {
            select.selection = Some(call("and", select.selection.take().into_iter().chain(conditions)));
        }
        SetExpr::Values(values) => {
            if let Some(cell) = values.rows.iter_mut().flat_map(|row| row.iter_mut()).next() {
                *cell = call("same", [cell.clone()].into_iter().chain(conditions));
            }
        }
        SetExpr::Query(query) => mention(&mut query.body, conditions),
        SetExpr::SetOperation { left, .. } => mention(left, conditions),
        _ => unreachable!("no other kind of query is bound"),
    }
}

fn has_part(expr: &Expr, test: impl Fn(&Expr) -> bool) -> bool {
    visit_expressions(
        expr,
        |part| if test(part) { ControlFlow::Break(()) } else { ControlFlow::Continue(()) },
    )
    .is_break()
}

fn output_name(place: usize) -> Ident {
    quoted(&format!("#{}", place + 1), Span::empty())
}

fn too_many_grouping_sets() -> SqlError {
    SqlError::unsupported(format!("more than {MAX_GROUPING_SETS} grouping sets"))
}

fn limit_clause_of([limit, offset]: [Option<Expr>; 2]) -> Option<LimitClause> {
    let offset = offset.map(|value| Offset { value, rows: OffsetRows::None });
    (limit.is_some() || offset.is_some()).then_some(LimitClause::LimitOffset {
        limit,
        offset,
        limit_by: Vec::new(),
    })
}
