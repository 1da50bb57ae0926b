//! The types of a prepared statement's parameters.
//!
//! PostgreSQL gives a parameter the type of the first place that asks for one, in the order in which it analyses a
//! query. That is not the order of a plan, so this walks the bound query. What a place asks for, and what a call gives,
//! come from the rules that type the plan: each call is made on stand-ins for its arguments.

use datafusion_sql::sqlparser::ast::{
    self, Distinct, FunctionArguments, GroupByExpr, JoinConstraint, JoinOperator, LimitClause, OrderByKind,
    Query, SelectItem, SetExpr, Spanned, TableFactor, TableWithJoins, WindowFrameBound, WindowFrameUnits,
    WindowSpec, WindowType,
};
use datafusion_sql::sqlparser::tokenizer::Span;
use serde::{Deserialize, Serialize};

use super::stand_ins::{self, asked, evaluate, stand_in};
use super::{BTreeMap, BTreeSet, Converter, Result, Schema, SqlError, Typed};
use crate::bind::{ELEMENT_OF, SERIES_OF, plain_argument};

/// What is known of one `$n`.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Parameter {
    /// Its type's name in PostgreSQL's catalog, such as `int4` or `_text`, if that can be told.
    pub ty: Option<String>,
    /// Whether it has one use, so that a quoted constant in its place would mean the same.
    pub has_one_use: bool,
}

/// The parameters of a bound `query`, by their numbers.
pub(crate) fn parameters(
    query: &Query,
    schema: &Schema,
    text: &str,
    definitions: &[crate::saved::Definition],
    declared: &BTreeMap<usize, String>,
) -> Result<BTreeMap<usize, Parameter>> {
    let mut merges = BTreeMap::new();
    let mut walk = Walk::new(Converter::new(schema, text, definitions, &mut merges));
    walk.types.extend(declared.iter().map(|(&number, ty)| (number, Some(ty.clone()))));
    walk.subquery(query)?;
    let parameter = |(number, uses): (usize, BTreeSet<_>)| {
        (number, Parameter { ty: walk.types.remove(&number).flatten(), has_one_use: uses.len() == 1 })
    };
    Ok(walk.uses.into_iter().map(parameter).collect())
}

/// For each column of a bound `query`, whether its type in PostgreSQL is known to be no `timestamptz`.
pub(crate) fn plain_columns(query: &Query, converter: Converter<'_>) -> Vec<bool> {
    let columns = Walk::new(converter).subquery(query).unwrap_or_default();
    columns.iter().map(|column| matches!(column, Value::Known { is_zoned: false, .. })).collect()
}

struct Walk<'a> {
    converter: Converter<'a>,
    /// `None` for a parameter whose first place is beside a value of an unknown type.
    types: BTreeMap<usize, Option<String>>,
    uses: BTreeMap<usize, BTreeSet<Span>>,
    ctes: Vec<(String, Vec<Value>)>,
    /// Those in scope, under the binder's names.
    tables: Vec<(String, Vec<Value>)>,
    /// They are analysed last in their query.
    windows: Vec<&'a WindowSpec>,
}

#[derive(Clone)]
enum Value {
    Known {
        value: Typed,
        /// Whether PostgreSQL's is a `timestamptz`, as `DATE_TRUNC` of a date is.
        is_zoned: bool,
    },
    /// A parameter that has no type yet, or an element of one.
    Open { number: usize, is_element: bool },
    /// Its rule needs more than stand-ins, or the query is wrong. Planning will tell which.
    Unknown,
}

impl Value {
    fn of(ty: &str) -> Value {
        stand_in(ty).map_or(Value::Unknown, |value| Value::Known { value, is_zoned: ty == "timestamptz" })
    }

    fn typed(&self) -> Option<Typed> {
        match self {
            Value::Known { value, .. } => Some(value.clone()),
            Value::Open { .. } => Some(stand_ins::untyped(None)),
            Value::Unknown => None,
        }
    }

    fn reads_column(&self) -> bool {
        self.typed().is_none_or(|value| !value.scalar.columns().is_empty())
    }
}

impl<'a> Walk<'a> {
    fn new(converter: Converter<'a>) -> Walk<'a> {
        let (types, uses, ctes, tables, windows) = Default::default();
        Walk { converter, types, uses, ctes, tables, windows }
    }

    /// The columns of a query, in which what has no type is a text.
    fn subquery(&mut self, query: &'a Query) -> Result<Vec<Value>> {
        self.query(query)?
            .into_iter()
            .map(|value| self.settled(value).map(|value| self.column_like(value)))
            .collect()
    }

    fn query(&mut self, query: &'a Query) -> Result<Vec<Value>> {
        let outer_ctes = self.ctes.len();
        for cte in query.with.iter().flat_map(|with| &with.cte_tables) {
            let columns = self.subquery(&cte.query)?;
            self.ctes.push((cte.alias.name.value.clone(), columns));
        }
        let columns = self.body(&query.body, Some(query));
        self.ctes.truncate(outer_ctes);
        columns
    }

    /// With the order and the limit of the `query` whose whole body it is.
    fn body(&mut self, body: &'a SetExpr, query: Option<&'a Query>) -> Result<Vec<Value>> {
        let (outer_tables, outer_windows) = (self.tables.len(), self.windows.len());
        let columns = match body {
            SetExpr::Select(select) => self.select(select, query)?,
            SetExpr::Query(query) => self.query(query)?,
            SetExpr::SetOperation { left, right, .. } => {
                let sides = vec![self.body(left, None)?, self.body(right, None)?];
                self.united(sides)?
            }
            SetExpr::Values(values) if values.rows[0][0].to_string() == format!("\"same\"({SERIES_OF})") => {
                let arguments = self.exprs(values.rows[1..].iter().map(|row| &row[0]))?;
                vec![self.series(arguments)?]
            }
            SetExpr::Values(values) => {
                let rows = values.rows.iter().map(|row| self.exprs(row.iter())).collect::<Result<_>>()?;
                let mut columns = self.united(rows)?;
                // A series of constants has been written out.
                if let [Value::Known { value, is_zoned }] = &mut columns[..] {
                    *is_zoned |= value.is_timestamp()
                        && self.converter.text.to_lowercase().contains("generate_series");
                }
                columns
            }
            _ => unreachable!("no other kind of query is bound"),
        };
        if let Some(LimitClause::LimitOffset { limit, offset, .. }) =
            query.and_then(|it| it.limit_clause.as_ref())
        {
            self.expect(offset.iter().map(|offset| &offset.value).chain(limit), "int8")?;
        }
        self.windows.split_off(outer_windows).into_iter().try_for_each(|window| self.window(window))?;
        self.tables.truncate(outer_tables);
        Ok(columns)
    }

    fn select(&mut self, select: &'a ast::Select, query: Option<&'a Query>) -> Result<Vec<Value>> {
        select.from.iter().try_for_each(|tables| self.joined_tables(tables))?;
        let item = |item: &'a SelectItem| {
            if let SelectItem::ExprWithAlias { expr, .. } = item { Some(expr) } else { None }
        };
        let columns = self.exprs(select.projection.iter().filter_map(item))?;
        self.expect(select.selection.iter().chain(&select.having).chain(&select.qualify), "bool")?;
        if let Some(OrderByKind::Expressions(keys)) = query.and_then(|it| Some(&it.order_by.as_ref()?.kind)) {
            self.expect(keys.iter().map(|key| &key.expr), "text")?;
        }
        if let GroupByExpr::Expressions(keys, _) = &select.group_by {
            self.expect(keys, "text")?;
        }
        if let Some(Distinct::On(keys)) = &select.distinct {
            self.expect(keys, "text")?;
        }
        Ok(columns)
    }

    fn window(&mut self, window: &'a WindowSpec) -> Result<()> {
        let order = self.expect(window.order_by.iter().map(|key| &key.expr), "text")?;
        self.expect(&window.partition_by, "text")?;
        let Some(frame) = &window.window_frame else { return Ok(()) };
        for bound in [&frame.start_bound].into_iter().chain(&frame.end_bound) {
            if let WindowFrameBound::Preceding(Some(distance)) | WindowFrameBound::Following(Some(distance)) =
                bound
            {
                let distance = self.expr(distance)?;
                self.keep_cast(&distance);
                match order.first().filter(|_| frame.units == WindowFrameUnits::Range) {
                    Some(key) if key.typed().is_some_and(|key| key.is_time()) => {
                        self.give(distance, Some("interval"))
                    }
                    Some(key) => self.apply("+", vec![key.clone(), distance]),
                    None => self.give(distance, Some("int8")),
                }?;
            }
        }
        Ok(())
    }

    fn united(&mut self, rows: Vec<Vec<Value>>) -> Result<Vec<Value>> {
        let column =
            |place| rows.iter().filter_map(|row: &Vec<Value>| row.get::<usize>(place).cloned()).collect();
        (0..rows[0].len()).map(|place| self.apply("coalesce", column(place))).collect()
    }

    fn series(&mut self, mut arguments: Vec<Value>) -> Result<Value> {
        if !arguments
            .iter()
            .any(|it| it.typed().is_some_and(|it| it.is_time() || it.type_name() == "interval"))
        {
            return self.apply("coalesce", arguments);
        }
        for (argument, ty) in arguments.drain(..).zip(["timestamptz", "timestamptz", "interval"]) {
            self.give(argument, Some(ty))?;
        }
        Ok(Value::of("timestamptz"))
    }

    fn joined_tables(&mut self, tables: &'a TableWithJoins) -> Result<()> {
        use JoinOperator::{FullOuter, Inner, Join, Left, LeftOuter, Right, RightOuter};
        self.table(&tables.relation)?;
        for join in &tables.joins {
            self.table(&join.relation)?;
            if let Join(on) | Inner(on) | Left(on) | LeftOuter(on) | Right(on) | RightOuter(on)
            | FullOuter(on) = &join.join_operator
                && let JoinConstraint::On(condition) = on
            {
                self.expect([condition], "bool")?;
            }
        }
        Ok(())
    }

    fn table(&mut self, table: &'a TableFactor) -> Result<()> {
        let (alias, columns) = match table {
            TableFactor::Table { name, alias: Some(alias), .. } if let Some(name) = name.0[0].as_ident() => {
                match self.ctes.iter().rfind(|(known, _)| *known == name.value) {
                    Some((_, columns)) => (alias, columns.clone()),
                    None => (alias, self.scan(&name.value)?),
                }
            }
            TableFactor::Derived { subquery, alias: Some(alias), .. } => (alias, self.subquery(subquery)?),
            TableFactor::NestedJoin { table_with_joins, .. } => return self.joined_tables(table_with_joins),
            _ => unreachable!("no other kind of table is bound"),
        };
        self.tables.push((alias.name.value.clone(), columns));
        Ok(())
    }

    fn scan(&mut self, name: &str) -> Result<Vec<Value>> {
        let zoned = self.converter.definition(name).map_or(&[][..], |table| &table.relation.zoned);
        let known = |(place, value)| Value::Known { value, is_zoned: zoned.get(place) == Some(&true) };
        Ok(self.converter.scan(name)?.1.into_iter().enumerate().map(known).collect())
    }

    fn exprs(&mut self, exprs: impl IntoIterator<Item = &'a ast::Expr>) -> Result<Vec<Value>> {
        exprs.into_iter().map(|expr| self.expr(expr)).collect()
    }

    /// Each in turn gets the type `ty`, if it is a parameter that has none.
    fn expect(&mut self, exprs: impl IntoIterator<Item = &'a ast::Expr>, ty: &str) -> Result<Vec<Value>> {
        exprs.into_iter().map(|expr| self.expr(expr).and_then(|value| self.give(value, Some(ty)))).collect()
    }

    fn expr(&mut self, expr: &'a ast::Expr) -> Result<Value> {
        Ok(match expr {
            ast::Expr::CompoundIdentifier(parts) => {
                let table = self.tables.iter().rfind(|(name, _)| *name == parts[0].value);
                let column = table
                    .zip(parts[1].value[1..].parse::<usize>().ok())
                    .and_then(|(table, at)| table.1.get(at));
                column.cloned().unwrap_or(Value::Unknown)
            }
            ast::Expr::Value(ast::ValueWithSpan { value: ast::Value::Placeholder(name), span }) => {
                let number =
                    name.trim_start_matches(ELEMENT_OF).strip_prefix('$').and_then(|it| it.parse().ok());
                let number = number.ok_or_else(|| SqlError::new(format!("there is no parameter {name}")))?;
                self.uses.entry(number).or_default().insert(*span);
                match self.types.get(&number) {
                    Some(ty) => {
                        ty.as_ref().map_or(Value::Unknown, |ty| Value::of(ty.trim_start_matches('_')))
                    }
                    None => Value::Open { number, is_element: name.starts_with(ELEMENT_OF) },
                }
            }
            ast::Expr::Value(constant) => stand_ins::literal(&constant.value)
                .map_or(Value::Unknown, |value| Value::Known { value, is_zoned: false }),
            ast::Expr::Function(call) => self.call(call)?,
            ast::Expr::GroupingSets(sets) => {
                self.expect(sets.iter().flatten(), "text").map(|_| Value::Unknown)?
            }
            _ => Value::Unknown,
        })
    }

    fn call(&mut self, call: &'a ast::Function) -> Result<Value> {
        let (Some(name), FunctionArguments::List(list)) = (call.name.0[0].as_ident(), &call.args) else {
            unreachable!("the binder writes a call so")
        };
        let arguments: Vec<&ast::Expr> = list.args.iter().filter_map(plain_argument).collect();
        let value = match (name.value.as_str(), &arguments[..]) {
            // It only names a CTE, which has been walked where it is defined.
            ("unused", _) => self.column_like(Value::of("bool")),
            (name, [ast::Expr::Exists { subquery, .. }, rest @ ..]) => {
                let mut columns = self.subquery(subquery)?;
                for (operand, column) in self.exprs(rest.iter().skip(1).copied())?.into_iter().zip(&columns) {
                    self.apply("=", vec![operand, column.clone()])?;
                }
                if name == "scalar" { columns.swap_remove(0) } else { self.column_like(Value::of("bool")) }
            }
            ("same" | "copy" | "of width", _) => self.exprs(arguments)?.swap_remove(0),
            ("typed", [parameter, ast::Expr::Identifier(ty)]) => {
                self.expect([*parameter], &ty.value)?.remove(0)
            }
            (name @ ("and" | "or"), _) => {
                self.expect(arguments, "bool").and_then(|terms| self.apply(name, terms))?
            }
            // The function, and not the cast.
            ("date", _) if call.name.span() != Span::empty() => {
                self.expect(arguments, "timestamptz").and_then(|time| self.apply("date", time))?
            }
            ("between", &[value, low, high]) => {
                let sides = self.exprs([value, low])?;
                self.keep_cast(&sides[0]);
                self.apply(">=", sides)?;
                self.exprs([value, high]).and_then(|sides| self.apply("<=", sides))?
            }
            ("case", branches) => self.case(None, branches)?,
            ("case of", [operand, branches @ ..]) => {
                self.expect([*operand], "text").and_then(|mut operand| self.case(operand.pop(), branches))?
            }
            ("in", _) => self.exprs(arguments).and_then(|values| self.in_list(values))?,
            ("in array", _) => {
                let mut values = self.exprs(arguments)?;
                let element = self.apply("coalesce", values.split_off(1))?;
                self.apply("=", vec![values.remove(0), element])?
            }
            (name, _) => self.exprs(arguments).and_then(|values| self.apply(name, values))?,
        };
        self.expect(call.filter.as_deref(), "bool")?;
        if let Some(WindowType::WindowSpec(window)) = &call.over {
            self.windows.push(window);
        }
        Ok(value)
    }

    /// `branches` are `when, then, when, then, ..., otherwise`.
    fn case(&mut self, operand: Option<Value>, branches: &[&'a ast::Expr]) -> Result<Value> {
        let mut results = Vec::new();
        for branch in branches.chunks(2) {
            if let [when, _] = branch {
                let when = self.expr(when)?;
                self.apply("=", vec![operand.clone().unwrap_or(Value::of("bool")), when])?;
            }
            results.push(self.expr(branch[branch.len() - 1])?);
        }
        self.apply("coalesce", results)
    }

    /// PostgreSQL finds a common type for what is tested and the constants, if there are several, and compares each of
    /// the others by itself.
    fn in_list(&mut self, mut values: Vec<Value>) -> Result<Value> {
        let mut tested = values.remove(0);
        if values.iter().filter(|value| !value.reads_column()).count() > 1 {
            let constants = [tested].into_iter().chain(values.extract_if(.., |value| !value.reads_column()));
            tested = self.with_types("coalesce", constants.collect())?.swap_remove(0);
        }
        values.into_iter().try_for_each(|value| self.apply("=", vec![tested.clone(), value]).map(drop))?;
        Ok(self.column_like(Value::of("bool")))
    }

    fn apply(&mut self, name: &str, arguments: Vec<Value>) -> Result<Value> {
        let arguments = self.with_types(name, arguments)?;
        let Some(typed) = arguments.iter().map(Value::typed).collect::<Option<Vec<_>>>() else {
            return Ok(if name == "as timestamp" {
                self.column_like(Value::of("timestamp"))
            } else {
                Value::Unknown
            });
        };
        let is_zoned = has_zoned(&arguments) && name != "as timestamp"
            || name == "date_trunc" && !typed.iter().any(Typed::is_timestamp);
        let known = |value: Typed| Value::Known { is_zoned: is_zoned && value.is_timestamp(), value };
        let value = evaluate(name, typed).map_or(Value::Unknown, known);
        Ok(if arguments.iter().any(Value::reads_column) { self.column_like(value) } else { value })
    }

    /// The `arguments` of a call, once it has given types to the parameters among them.
    fn with_types(&mut self, name: &str, arguments: Vec<Value>) -> Result<Vec<Value>> {
        let (typed, is_zoned) =
            (arguments.iter().map(Value::typed).collect::<Option<Vec<_>>>(), has_zoned(&arguments));
        let mut ty = None;
        let with_type = |(place, argument): (usize, Value)| {
            let (Value::Open { number, .. }, Some(typed)) = (&argument, &typed) else {
                return self.give(argument, None);
            };
            // A list may have thousands, which all get one type.
            if name != "coalesce" || ty.is_none() {
                ty = Some(asked(name, typed.clone(), place).ok_or_else(|| {
                    SqlError::new(format!("could not determine data type of parameter ${number}"))
                        .help("cast it")
                })?);
            }
            let gets_zone = ty == Some("timestamp")
                && (is_zoned || name == "age" && !typed.iter().any(Typed::is_timestamp));
            self.give(argument, if gets_zone { Some("timestamptz") } else { ty })
        };
        arguments.into_iter().enumerate().map(with_type).collect()
    }

    /// Gives `value` the type `ty`, if it is a parameter that had none when it was met.
    fn give(&mut self, value: Value, ty: Option<&str>) -> Result<Value> {
        let Value::Open { number, is_element } = value else { return Ok(value) };
        let whole = ty.map(|ty| format!("{}{ty}", if is_element { "_" } else { "" }));
        if self
            .types
            .entry(number)
            .or_insert(whole.clone())
            .clone()
            .zip(whole)
            .is_some_and(|(first, this)| first != this)
        {
            return Err(SqlError::new(format!("inconsistent types deduced for parameter ${number}"))
                .help(format!("declare its type, or write the same cast after each ${number}")));
        }
        Ok(ty.map_or(Value::Unknown, Value::of))
    }

    /// Counts a second use. `BETWEEN` compares twice, and the parser takes a quoted constant in a frame for an interval.
    fn keep_cast(&mut self, value: &Value) {
        if let Value::Open { number, .. } = value {
            self.uses.entry(*number).or_default().insert(Span::empty());
        }
    }

    fn settled(&mut self, value: Value) -> Result<Value> {
        match value {
            Value::Known { value, is_zoned } => Ok(Value::Known { value: value.settled(), is_zoned }),
            other => self.give(other, Some("text")),
        }
    }

    /// Only its type is kept, so that no stand-in grows.
    fn column_like(&mut self, mut value: Value) -> Value {
        if let Value::Known { value: Typed { scalar, .. }, .. } = &mut value {
            *scalar = self.converter.ids.fresh(scalar.ty()).into();
        }
        value
    }
}

fn has_zoned(values: &[Value]) -> bool {
    values.iter().any(|value| matches!(value, Value::Known { is_zoned: true, .. }))
}
