//! Tables and joins.

use super::scope::{Visible, suggest};
use super::series::{elements, series};
use super::*;

impl Binder<'_> {
    /// Respells one member of a FROM list, and adds its columns to the scope.
    pub(super) fn joined_tables(&mut self, tables: &mut TableWithJoins) -> Result<()> {
        let start = self.scope().columns.len();
        self.table(&mut tables.relation)?;
        for join in &mut tables.joins {
            let middle = self.scope().columns.len();
            self.table(&mut join.relation)?;
            use JoinOperator::*;
            let is_cross = matches!(join.join_operator, CrossJoin(_));
            let (constraint, sides) = match &mut join.join_operator {
                Join(on) | Inner(on) | CrossJoin(on) | Left(on) | LeftOuter(on) => (on, [true, false]),
                Right(on) | RightOuter(on) => (on, [false, true]),
                FullOuter(on) => (on, [true, true]),
                _ => return self.refuse("this kind of join", join.relation.span()),
            };
            let span = join.relation.span();
            let shared = match constraint {
                JoinConstraint::On(on) => {
                    // ON sees only the tables that it joins.
                    let earlier: Vec<_> = self.scope().columns.drain(..start).collect();
                    *on = self.take_expr(on)?;
                    self.scope().columns.splice(..0, earlier);
                    continue;
                }
                JoinConstraint::None if is_cross => continue,
                JoinConstraint::None => return self.reject("this join needs ON or USING", span),
                JoinConstraint::Using(names) => {
                    names.iter().map(|name| self.simple_name(name)).collect::<Result<_>>()?
                }
                JoinConstraint::Natural => {
                    let (left, right) = self.scope().columns[start..].split_at(middle - start);
                    let shared =
                        |a: &&Visible| !a.merged && right.iter().any(|b| !b.merged && a.name == b.name);
                    left.iter().filter(shared).map(|column| column.name.clone()).collect()
                }
            };
            *constraint = JoinConstraint::On(self.merge(shared, [start, middle], sides, span)?);
        }
        Ok(())
    }

    /// Makes one column of each pair that USING names, from the `sides` whose rows the join always keeps.
    /// The two tables' columns begin at `starts` in the scope. Returns the join's condition.
    fn merge(
        &mut self,
        names: Vec<String>,
        starts: [usize; 2],
        sides: [bool; 2],
        span: Span,
    ) -> Result<Expr> {
        let (mut merged, mut equalities) = (Vec::new(), vec![Expr::value(Value::Boolean(true))]);
        for name in names {
            let (left, right) = self.scope().columns[starts[0]..].split_at_mut(starts[1] - starts[0]);
            let [Some(left), Some(right)] = [left, right].map(|side| {
                let mut named = side.iter_mut().filter(|column| !column.merged && column.name == name);
                named.next().filter(|_| named.next().is_none())
            }) else {
                return self.reject(format!("each side of this join must have one column {name}"), span);
            };
            (left.merged, right.merged) = (true, true);
            equalities.push(match sides {
                [true, false] => call("using", [left.expr(span), right.expr(span)]),
                [false, true] => call("using", [right.expr(span), left.expr(span)]),
                _ => call("=", [left.expr(span), right.expr(span)]),
            });
            let kept = [left, right].into_iter().zip(sides).filter(|(_, kept)| *kept);
            let sources = kept.flat_map(|(column, _)| column.sources.clone()).collect();
            merged.push(Visible { table: None, name, sources, merged: false });
        }
        self.scope().columns.splice(starts[0]..starts[0], merged);
        Ok(call("and", equalities))
    }

    fn table(&mut self, table: &mut TableFactor) -> Result<()> {
        // A join costs the planners far more than a node of an expression does.
        self.add_weight(TABLE_WEIGHT)?;
        match table {
            TableFactor::Table { name, alias, args: None, sample: None, version: None, .. } => {
                let (own, span) = (self.simple_name(name)?, name.span());
                let (bound, columns) = self.stored_or_common(&own, name.0.len() == 1, span)?;
                *name = ObjectName::from(vec![quoted(&bound, span)]);
                self.bring_in(alias, own, columns)
            }
            TableFactor::Derived { lateral, subquery, alias, sample: None } => {
                let hidden = if *lateral { Vec::new() } else { std::mem::take(&mut self.scope().columns) };
                let columns = self.nested(|this| this.query(subquery))?;
                self.scope().columns.extend(hidden);
                let own = format!("subquery {}", self.scope().columns.len());
                self.bring_in(alias, own, columns)
            }
            TableFactor::Table { name, alias, args: Some(arguments), with_ordinality: false, .. }
                if self.simple_name(name)? == "generate_series" =>
            {
                let Some(rows) = series(&arguments.args) else {
                    return self.refuse(
                        "a series other than of up to 10,000 constant integers or dates",
                        name.span(),
                    );
                };
                self.listed("generate_series", rows, alias.take()).map(|listed| *table = listed)
            }
            TableFactor::UNNEST {
                alias, array_exprs, with_offset: false, with_ordinality: false, ..
            } => {
                let Some(rows) = elements(array_exprs) else {
                    return self.refuse("UNNEST of anything but one ARRAY[...]", table.span());
                };
                self.listed("unnest", rows, alias.take()).map(|listed| *table = listed)
            }
            TableFactor::NestedJoin { table_with_joins, alias: None } => {
                self.nested(|this| this.joined_tables(table_with_joins))
            }
            TableFactor::Table { sample: Some(_), .. } => self.refuse("TABLESAMPLE", table.span()),
            TableFactor::NestedJoin { .. } => self.refuse("an alias for a join", table.span()),
            _ => self.refuse("a table function", table.span()),
        }
    }

    /// A table function's one column of `rows`, which its alias names too.
    fn listed(
        &mut self,
        function: &str,
        mut rows: Box<Query>,
        mut alias: Option<TableAlias>,
    ) -> Result<TableFactor> {
        let hidden = std::mem::take(&mut self.scope().columns);
        self.nested(|this| this.query(&mut rows))?;
        self.scope().columns.extend(hidden);
        let column = alias.as_ref().map_or(function.to_owned(), |alias| fold(&alias.name));
        self.bring_in(&mut alias, function.to_owned(), vec![column])?;
        Ok(TableFactor::Derived { lateral: false, subquery: rows, alias, sample: None })
    }

    /// The name that DataFusion knows a table by, and its columns.
    fn stored_or_common(
        &mut self,
        name: &str,
        may_be_common: bool,
        span: Span,
    ) -> Result<(String, Vec<String>)> {
        if let Some(cte) = self.ctes.iter().rfind(|cte| may_be_common && cte.name == name) {
            let found = (cte.bound.clone(), cte.columns.clone());

            return self.add_weight(cte.weight).map(|()| found);
        }
        let Some(table) = self.schema.all_tables().find(|table| table.name == name) else {
            let known = self
                .schema
                .all_tables()
                .map(|table| &table.name)
                .chain(self.ctes.iter().map(|cte| &cte.name));
            let error = SqlError::new(format!("there is no table {name}")).at(span, self.text);
            return Err(suggest(error, name, known.map(String::as_str)));
        };
        Ok((name.to_owned(), table.columns.iter().map(|column| column.name.clone()).collect()))
    }

    /// Adds a table's columns to the scope, under its alias or else its `own` name.
    fn bring_in(&mut self, alias: &mut Option<TableAlias>, own: String, columns: Vec<String>) -> Result<()> {
        let (table, columns, span) = match alias.take() {
            Some(alias) => (fold(&alias.name), self.renamed(columns, &alias.columns)?, alias.name.span),
            None => (own, columns, Span::empty()),
        };
        if self.scope().columns.iter().any(|column| column.table.as_ref() == Some(&table)) {
            return self.reject(format!("two tables here are both called {table}"), span);
        }
        // The level in the name keeps an inner table from hiding an outer one.
        let qualifier = format!("{table}@{}", self.scopes.len());
        let mut definitions = Vec::new();
        for (place, name) in columns.into_iter().enumerate() {
            let sources = vec![[qualifier.clone(), format!("c{place}")]];
            definitions.push(TableAliasColumnDef::from_name(&sources[0][1]));
            self.scope().columns.push(Visible { table: Some(table.clone()), name, sources, merged: false });
        }
        *alias = Some(TableAlias {
            explicit: true,
            name: quoted(&qualifier, span),
            columns: definitions,
            at: None,
        });
        Ok(())
    }
}
