//! Tables, joins, and the columns that they bring in. A join is a nested loop, which moves a cursor on each table.

use std::cell::RefCell;
use std::rc::Rc;

use postgres_types::Type;
use sqlparser::ast::{Ident, JoinConstraint, JoinOperator, TableAlias, TableFactor, TableWithJoins};

use super::expression::{Typed, connective};
use super::select::Read;
use super::value::{Row, Value};
use super::{Binder, Result, Table, fold, full_name, plain_name, refuse_if};

/// The row at which a table stands. An empty row is all NULLs.
pub type Cursor = Rc<RefCell<Row>>;
/// Moves cursors to each of some rows in turn, and calls what it is given there.
pub type Scan<'a> = dyn Fn(&mut dyn FnMut() -> Result<()>) -> Result<()> + 'a;
pub type Source = Rc<Scan<'static>>;

/// A column of a `FROM` clause.
#[derive(Clone)]
pub struct Column {
    /// `None` for the column that `USING` makes of two.
    pub table: Option<String>,
    pub name: String,
    pub ty: Type,
    /// The number of its cursor in the scope, and its place in the row.
    pub at: (usize, usize),
    /// Whether `USING` has merged it, so that it can only be named with its table.
    is_merged: bool,
}

impl Column {
    pub fn is_in(&self, table: Option<&str>) -> bool {
        if table.is_some() { self.table.as_deref() == table } else { !self.is_merged }
    }
}

pub fn cell(cursor: &Cursor, place: usize, ty: Type) -> Typed {
    let cursor = cursor.clone();
    Typed::new(ty, move || Ok(cursor.borrow().get(place).cloned().into()))
}

/// The rows of `source` that meet the `condition`.
pub fn filtered(source: Source, condition: Typed) -> Source {
    Rc::new(move |next| source(&mut || if (condition.compute)()?.is_true() { next() } else { Ok(()) }))
}

pub fn product(outer: Source, inner: Source) -> Source {
    Rc::new(move |next| outer(&mut || inner(next)))
}

/// Each row of `kept` that has no `matches`, with NULLs under the `cursors` of those; and if asked, the pairs too.
fn outer_join(kept: Source, matches: Source, cursors: Vec<Cursor>, with_pairs: bool) -> Source {
    Rc::new(move |next| {
        kept(&mut || {
            let mut has_match = false;
            matches(&mut || {
                has_match = true;
                if with_pairs { next() } else { Ok(()) }
            })?;
            if has_match {
                return Ok(());
            }
            cursors.iter().for_each(|cursor| drop(cursor.take()));
            next()
        })
    })
}

impl Binder {
    /// One member of a `FROM` list. Its columns are added to the scope.
    pub(super) fn joined_tables(&mut self, tables: &TableWithJoins) -> Result<Source> {
        use JoinOperator::{CrossJoin, FullOuter, Inner, Join, Left, LeftOuter, Right, RightOuter};
        let (start, first_cursor) = (self.scope().columns.len(), self.scope().cursors.len());
        let mut left = self.table(&tables.relation)?;
        for join in &tables.joins {
            let (middle, middle_cursor) = (self.scope().columns.len(), self.scope().cursors.len());
            let right = self.table(&join.relation)?;
            let (constraint, keeps) = match &join.join_operator {
                CrossJoin(JoinConstraint::None) => {
                    left = product(left, right);
                    continue;
                }
                Join(on) | Inner(on) => (on, [false, false]),
                Left(on) | LeftOuter(on) => (on, [true, false]),
                Right(on) | RightOuter(on) => (on, [false, true]),
                FullOuter(on @ JoinConstraint::On(_)) => (on, [true, true]),
                _ => return Err(join.to_string()),
            };
            // The condition sees only the tables that it joins.
            let earlier: Vec<Column> = self.scope().columns.drain(..start).collect();
            let on = match constraint {
                JoinConstraint::On(on) => self.expect(on, &Type::BOOL)?,
                JoinConstraint::Using(names) => {
                    self.merge(names.iter().map(full_name), middle - start, keeps[1])?
                }
                JoinConstraint::Natural | JoinConstraint::None => return Err(join.to_string()),
            };
            self.scope().columns.splice(..0, earlier);
            let (ours, theirs) = self.scope().cursors[first_cursor..].split_at(middle_cursor - first_cursor);
            let from_left =
                outer_join(left.clone(), filtered(right.clone(), on.clone()), theirs.into(), true);
            let from_right =
                outer_join(right.clone(), filtered(left.clone(), on.clone()), ours.into(), !keeps[0]);
            left = match keeps {
                [false, false] => filtered(product(left, right), on),
                [true, false] => from_left,
                [false, true] => from_right,
                [true, true] => Rc::new(move |next| from_left(next).and_then(|()| from_right(next))),
            };
        }
        Ok(left)
    }

    /// Makes one column of each pair that `USING` names, and returns the join's condition.
    fn merge(
        &mut self,
        names: impl Iterator<Item = String>,
        middle: usize,
        takes_right: bool,
    ) -> Result<Typed> {
        let (mut merged, mut equalities, level) = (Vec::new(), Vec::new(), self.scopes.len() - 1);
        for name in names {
            let sides: [_; 2] = self.scope().columns.split_at_mut(middle).into();
            let [Some(left), Some(right)] = sides.map(|side| {
                let mut named = side.iter_mut().filter(|column| !column.is_merged && column.name == name);
                let column = named.next().filter(|_| named.next().is_none())?;
                let own = Column { table: None, ..column.clone() };
                column.is_merged = true;
                Some(own)
            }) else {
                return Err(format!("USING ({name}), unless each side has one such column"));
            };
            refuse_if(left.ty != right.ty, format_args!("USING ({name}) of different types"))?;
            let (ours, theirs) = (self.read(level, &left), self.read(level, &right));
            equalities.push(self.operator("=", ours, theirs)?);
            merged.push(if takes_right { right } else { left });
        }
        self.scope().columns.splice(..0, merged);
        Ok(connective(false, equalities))
    }

    fn table(&mut self, table: &TableFactor) -> Result<Source> {
        match table {
            TableFactor::Table { name, alias, args: Some(list), with_ordinality, .. } => {
                let arguments = self.arguments(&list.args)?;
                self.listed(&plain_name(name), arguments, *with_ordinality, alias.as_ref())
            }
            TableFactor::UNNEST { alias, array_exprs, with_offset: false, with_ordinality, .. } => {
                let arguments = self.exprs(array_exprs)?;
                self.listed("unnest", arguments, *with_ordinality, alias.as_ref())
            }
            TableFactor::Table { name, alias, sample: None, .. } => {
                let (full, plain) = (full_name(name), plain_name(name));
                if let Some((_, cte)) = self.ctes.iter().rfind(|(known, _)| *known == full) {
                    return self.bring_in(cte.clone(), &full, alias.as_ref());
                }
                let stored =
                    self.contents.tables.get(plain.as_str()).ok_or_else(|| format!("reading {full}"))?;
                let (columns, rows) = (stored.columns.clone(), stored.rows.clone());
                // A table's other columns follow from its primary key.
                let is_key =
                    |place: &usize| ["oid", "attrelid", "attnum"].contains(&columns[*place].0.as_str());
                let (key, cursor) =
                    (Vec::from_iter((0..columns.len()).filter(is_key)), self.scope().cursors.len());
                self.scope().primary_keys.extend((!key.is_empty()).then_some((cursor, key)));
                let own = plain.trim_start_matches("information_schema.");
                self.bring_in(Table { columns, rows: Rc::new(move || Ok(rows.clone())) }, own, alias.as_ref())
            }
            TableFactor::Derived { lateral, subquery, alias: Some(alias), sample: None } => {
                let hidden = if *lateral { Vec::new() } else { std::mem::take(&mut self.scope().columns) };
                let table = self.subquery(subquery)?;
                self.scope().columns.extend(hidden);
                self.bring_in(table, "", Some(alias))
            }
            TableFactor::NestedJoin { table_with_joins, alias: None } => self.joined_tables(table_with_joins),
            other => Err(other.to_string()),
        }
    }

    /// The rows of a function, whose alias names its column too.
    fn listed(
        &mut self,
        name: &str,
        arguments: Vec<Typed>,
        is_numbered: bool,
        alias: Option<&TableAlias>,
    ) -> Result<Source> {
        let Typed { ty, compute, .. } = self.table_function(name, arguments)?;
        let mut columns = vec![(alias.map_or(name.to_owned(), |alias| fold(&alias.name)), ty)];
        columns.extend(is_numbered.then(|| ("ordinality".to_owned(), Type::INT8)));
        let row = |(value, number): (&Value, i64)| Row::from([value.clone(), number.into()]);
        let rows = Rc::new(move || Ok(compute()?.elements().iter().zip(1..).map(row).collect()));
        self.bring_in(Table { columns, rows }, name, alias)
    }

    /// Adds a table's columns to the scope, under its alias or else its `own` name.
    fn bring_in(&mut self, table: Table, own: &str, alias: Option<&TableAlias>) -> Result<Source> {
        let (name, Table { columns, rows }) = match alias {
            Some(alias) => (fold(&alias.name), table.renamed(alias)?),
            None => (own.to_owned(), table),
        };
        let (cursor, contents, scope) = (Cursor::default(), self.contents.clone(), self.scope());
        refuse_if(scope.columns.iter().any(|column| column.is_in(Some(&name))), "two tables of one name")?;
        for (place, (column, ty)) in columns.into_iter().enumerate() {
            let at = (scope.cursors.len(), place);
            scope.columns.push(Column { table: Some(name.clone()), name: column, ty, at, is_merged: false });
        }
        scope.cursors.push(cursor.clone());
        Ok(Rc::new(move |next| {
            let rows = rows()?;
            contents.spend(1 + rows.len())?;
            rows.into_iter().try_for_each(|row| {
                cursor.replace(row);
                next()
            })
        }))
    }

    /// The column that `name` or `table.name` means, and the level of the innermost scope that has it.
    pub(super) fn find_column(&self, parts: &[Ident]) -> Result<(usize, &Column)> {
        let (table, name) = match parts {
            [name] => (None, fold(name)),
            [table, name] => (Some(fold(table)), fold(name)),
            [schema, table, name] if ["pg_catalog", "information_schema"].contains(&&*fold(schema)) => {
                (Some(fold(table)), fold(name))
            }
            _ => return Err("a name with this database or schema".into()),
        };
        for (level, scope) in self.scopes.iter().enumerate().rev() {
            let mut visible = scope.columns.iter().filter(|column| column.is_in(table.as_deref())).peekable();
            let has_table = table.is_some() && visible.peek().is_some();
            match visible.filter(|column| column.name == name).collect::<Vec<_>>()[..] {
                [column] => return Ok((level, column)),
                [] if has_table => break,
                [] => {}
                _ => return Err(format!("more than one table has a column {name}")),
            }
        }
        Err(format!("there is no column {name}"))
    }

    pub(super) fn column(&mut self, parts: &[Ident]) -> Result<Typed> {
        let (level, column) = self.find_column(parts)?;
        Ok(self.read(level, &column.clone()))
    }

    pub(super) fn read(&mut self, level: usize, column: &Column) -> Typed {
        self.reads.push(Read { level, column: column.clone(), is_grouped: false });
        cell(&self.scopes[level].cursors[column.at.0], column.at.1, column.ty.clone())
    }
}
