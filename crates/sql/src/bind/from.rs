//! Tables and joins.

use super::scope::{Visible, shortened, suggest};
use datafusion_sql::sqlparser::ast;

use super::expr::number;
use super::series::{elements, series};
use super::*;

impl Binder<'_> {
    /// Respells one member of a FROM list, and adds its columns to the scope.
    pub(super) fn joined_tables(&mut self, tables: &mut TableWithJoins) -> Result<()> {
        let (TableWithJoins { relation, joins }, start) = (tables, self.scope().columns.len());
        self.table(relation)?;
        if let (TableFactor::Table { name, .. }, true) = (&*relation, joins.is_empty()) {
            let name = self.simple_name(name, "public")?;
            self.scope().shows_system_columns |= self.ctes.iter().all(|cte| cte.bound != name);
        }
        for ast::Join { relation, global, join_operator } in joins {
            let middle = self.scope().columns.len();
            self.table(relation)?;
            let span = relation.span();
            use JoinOperator::*;
            let (constraint, sides) = match join_operator {
                _ if *global => return self.refuse("this kind of join", span),
                CrossJoin(JoinConstraint::None) => continue,
                Join(on) | Inner(on) => (on, [false, false]),
                Left(on) | LeftOuter(on) => (on, [true, false]),
                Right(on) | RightOuter(on) => (on, [false, true]),
                FullOuter(on) => (on, [true, true]),
                _ => return self.refuse("this kind of join", span),
            };
            let shared = match constraint {
                JoinConstraint::On(on) => {
                    // ON sees only the tables that it joins.
                    let earlier: Vec<_> = self.scope().columns.drain(..start).collect();
                    *on = self.take_expr(on)?;
                    self.scope().columns.splice(..0, earlier);
                    continue;
                }
                JoinConstraint::None => return self.reject("this join needs ON or USING", span),
                JoinConstraint::Using(names) => {
                    names.iter().map(|name| self.unreserved_name(name, "")).collect::<Result<_>>()?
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

    /// Makes one column of each pair that USING names, from the `sides` whose rows the join always keeps, if any.
    /// The two tables' columns begin at `starts` in the scope. Returns the join's condition.
    fn merge(
        &mut self,
        names: Vec<String>,
        starts: [usize; 2],
        sides: [bool; 2],
        span: Span,
    ) -> Result<Expr> {
        let is_inner = sides == [false; 2];
        let sides = if is_inner { [true, false] } else { sides };
        let (mut merged, mut equalities) = (Vec::new(), vec![Expr::value(Value::Boolean(true))]);
        for name in names {
            self.merged += 1;
            let (id, change) = (number(self.merged), self.merges.get(&self.merged).copied());
            let (left, right) = self.scope().columns[starts[0]..].split_at_mut(starts[1] - starts[0]);
            let [Some(left), Some(right)] = [left, right].map(|side| {
                let mut named = side.iter_mut().filter(|column| !column.merged && column.name == name);
                named.next().filter(|_| named.next().is_none())
            }) else {
                return self.reject(format!("each side of this join must have one column {name}"), span);
            };
            (left.merged, right.merged) = (true, true);
            equalities.push(match sides {
                [true, false] if is_inner => {
                    call("using", [left.expr(span), right.expr(span), id.clone(), id])
                }
                [true, false] => call("using", [left.expr(span), right.expr(span), id]),
                [false, true] => call("using", [right.expr(span), left.expr(span), id]),
                _ => call("=", [left.expr(span), right.expr(span)]),
            });
            let (mut sources, mut widened_by) = (Vec::new(), Vec::new());
            let sides = if change == Some(Merge::TakesOther) { [false, true] } else { sides };
            widened_by.extend((change == Some(Merge::AsInteger)).then(|| number(0)));
            for (column, is_kept) in [left, right].into_iter().zip(sides) {
                if is_kept {
                    sources.extend(column.sources.clone());
                    widened_by.extend(column.widened_by.clone());
                } else if change == Some(Merge::AsCommonType) {
                    widened_by.push(column.expr(span));
                }
            }
            merged.push(Visible { table: None, name, sources, widened_by, merged: false });
        }
        self.scope().columns.splice(starts[0]..starts[0], merged);
        Ok(call("and", equalities))
    }

    fn table(&mut self, table: &mut TableFactor) -> Result<()> {
        // A join costs the planners far more than a node of an expression does.
        self.add_weight(TABLE_WEIGHT)?;
        match table {
            TableFactor::Table {
                name,
                alias,
                args,
                with_hints,
                version,
                with_ordinality,
                partitions,
                json_path,
                sample,
                index_hints,
            } => {
                let foreign = !with_hints.is_empty() || !partitions.is_empty() || !index_hints.is_empty();
                let clauses = [
                    (sample.is_some(), "TABLESAMPLE"),
                    (*with_ordinality, "WITH ORDINALITY"),
                    (foreign || version.is_some() || json_path.is_some(), "a clause of this table"),
                ];
                self.refuse_any(&clauses, name)?;
                if let Some(arguments) = args {
                    let rows = self.table_function(name, arguments)?;
                    return self.listed("generate_series", rows, alias.take()).map(|listed| *table = listed);
                }
                let (own, span) = (self.unreserved_name(name, "public")?, name.span());
                let (bound, columns) = self.stored_or_common(&own, name.0.len() == 1, span)?;
                if self.ctes.iter().all(|cte| cte.bound != bound) {
                    let stored = self.schema.all_tables().find(|table| table.name == bound);
                    let place =
                        stored.and_then(|table| table.columns.iter().position(|column| !column.nullable));
                    let here = alias.as_ref().map_or(own.clone(), |alias| fold(&alias.name));
                    self.scope().never_null.extend(place.map(|place| (here, place)));
                    self.scope().unaliased.extend(alias.is_none().then(|| own.clone()));
                }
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
            TableFactor::UNNEST {
                alias,
                array_exprs,
                with_offset: false,
                with_offset_alias: None,
                with_ordinality: false,
            } => {
                let Some(rows) = elements(array_exprs) else {
                    return self.refuse("UNNEST of anything but one ARRAY[...]", table.span());
                };
                self.listed("unnest", rows, alias.take()).map(|listed| *table = listed)
            }
            TableFactor::NestedJoin { table_with_joins, alias: None } => {
                self.nested(|this| this.joined_tables(table_with_joins))
            }
            TableFactor::NestedJoin { .. } => self.refuse("an alias for a join", table.span()),
            _ => self.refuse("a table function", table.span()),
        }
    }

    fn table_function(&self, name: &ObjectName, arguments: &TableFunctionArgs) -> Result<Box<Query>> {
        let TableFunctionArgs { args, settings } = arguments;
        if self.function_name(name)? != "generate_series" || settings.is_some() {
            return self.refuse("a table function", name.span());
        }
        let refusal =
            || self.refuse("a series other than of up to 10,000 constant integers or dates", name.span());
        series(args).map_or_else(refusal, Ok)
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
        if let Some(cte) = self.ctes.iter_mut().rfind(|cte| may_be_common && cte.name == name) {
            let (found, weight) = ((cte.bound.clone(), cte.columns.clone()), cte.weight);
            self.materialized.extend(cte.is_used.then(|| cte.bound.clone()));
            cte.is_used = true;
            if cte.is_list {
                self.weight -= TABLE_WEIGHT - TABLE_WEIGHT / LIST_DISCOUNT;
                return Ok(found);
            }
            self.other_uses += 1;
            self.shared_uses += usize::from(cte.is_shared);
            return self.add_weight(weight).map(|()| found);
        }
        self.scope().has_stored_table = true;
        let Some(table) = self.schema.all_tables().find(|table| shortened(&table.name) == name) else {
            let known = self
                .schema
                .all_tables()
                .map(|table| &table.name)
                .chain(self.ctes.iter().map(|cte| &cte.name));
            let error = SqlError::new(format!("there is no table {name}")).at(span, self.text);
            return Err(suggest(error, name, known.map(String::as_str)));
        };
        self.other_uses += usize::from(self.schema.vocabulary_tables().all(|it| it.name != table.name));
        Ok((
            table.name.clone(),
            table.columns.iter().map(|column| shortened(&column.name).to_owned()).collect(),
        ))
    }

    /// Adds a table's columns to the scope, under its alias or else its `own` name.
    fn bring_in(&mut self, alias: &mut Option<TableAlias>, own: String, columns: Vec<String>) -> Result<()> {
        alias.iter().try_for_each(|alias| self.check_alias(alias))?;
        let (table, columns, span) = match alias.take() {
            Some(alias) => (fold(&alias.name), self.renamed(columns, &alias.columns)?, alias.name.span),
            None => (own.clone(), columns, Span::empty()),
        };
        if self.scope().columns.iter().any(|column| column.table.as_ref() == Some(&table)) {
            return self.reject(format!("two tables here are both called {table}"), span);
        }
        // The level in the name keeps an inner table from hiding an outer one.
        let qualifier = format!("{table}@{}", self.scopes.len());
        self.qualifiers.insert((own, qualifier.clone()));
        let mut definitions = Vec::new();
        for (place, name) in columns.into_iter().enumerate() {
            let sources = vec![[qualifier.clone(), format!("c{place}")]];
            definitions.push(TableAliasColumnDef::from_name(&sources[0][1]));
            let (table, widened_by) = (Some(table.clone()), Vec::new());
            self.scope().columns.push(Visible { table, name, sources, widened_by, merged: false });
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
