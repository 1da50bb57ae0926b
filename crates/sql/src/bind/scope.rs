//! Which column a name means.

use super::*;

/// The names that one SELECT brings in.
#[derive(Default)]
pub(super) struct Scope {
    pub(super) columns: Vec<Visible>,
    /// The select list, as far as it is read. What follows may use its aliases.
    pub(super) items: Vec<Item>,
    pub(super) windows: Vec<window::NamedWindow>,
    pub(super) has_stored_table: bool,
    /// Whether one stands in no `JOIN`, which would hide its system columns.
    pub(super) shows_system_columns: bool,
    /// The stored tables that have no alias.
    pub(super) unaliased: Vec<String>,
    /// For each stored table that has one, by its name here: the place of a column that is never NULL.
    pub(super) never_null: BTreeMap<String, usize>,
    /// The keys of grouping sets that read no column.
    pub(super) constant_keys: Vec<Expr>,
    pub(super) has_window_by_constant: bool,
}

/// A column of a FROM clause.
#[derive(Clone)]
pub(super) struct Visible {
    /// `None` for the column that USING makes of two.
    pub(super) table: Option<String>,
    pub(super) name: String,
    /// The qualified columns that DataFusion knows; the value is the first of them that is not NULL.
    pub(super) sources: Vec<[String; 2]>,
    /// Values that it does not take, though it has the type that they have in common with it.
    pub(super) widened_by: Vec<Expr>,
    /// Whether USING has merged it, so that it can only be named with its table.
    pub(super) merged: bool,
}

impl Scope {
    pub(super) fn has_column(&self, name: &str) -> bool {
        self.columns.iter().any(|column| column.name == name) || self.has_system_column(name)
    }

    /// Whether it is one of the columns that PostgreSQL adds to every stored table.
    fn has_system_column(&self, name: &str) -> bool {
        self.has_stored_table && ["cmax", "cmin", "ctid", "tableoid", "xmax", "xmin"].contains(&name)
    }

    fn has_table(&self, name: &str) -> bool {
        self.columns.iter().any(|column| column.table.as_deref() == Some(name))
    }
}

impl Visible {
    pub(super) fn expr(&self, span: Span) -> Expr {
        let source =
            |parts: &[String; 2]| Expr::CompoundIdentifier(parts.iter().map(|x| quoted(x, span)).collect());
        let value = match self.sources.as_slice() {
            [only] => source(only),
            several => call("coalesce", several.iter().map(source)),
        };
        match self.widened_by.as_slice() {
            [] => value,
            others => call("widened", [value].into_iter().chain(others.iter().cloned())),
        }
    }

    /// Its name and its table, if USING has a part in it.
    fn spelling(&self) -> Option<(String, Option<String>)> {
        (self.merged || self.table.is_none()).then(|| (self.name.clone(), self.table.clone()))
    }

    fn is_in(&self, table: Option<&str>) -> bool {
        if table.is_some() { self.table.as_deref() == table } else { !self.merged }
    }
}

/// A name as PostgreSQL reads it: in lower case, unless it is quoted.
pub(crate) fn fold(ident: &Ident) -> String {
    let name = if ident.quote_style.is_some() { ident.value.clone() } else { ident.value.to_lowercase() };
    shortened(&name).to_owned()
}

/// PostgreSQL keeps only the start of a long name.
pub(super) fn shortened(name: &str) -> &str {
    const MAX_NAME_BYTES: usize = 63;
    &name[..name.floor_char_boundary(MAX_NAME_BYTES)]
}

pub(super) fn quoted(name: &str, span: Span) -> Ident {
    Ident::with_quote_and_span('"', span, name)
}

/// Adds to an error the known name that is closest to a wrong one, if any is close.
pub(super) fn suggest<'n>(
    error: SqlError,
    wrong: &str,
    known: impl IntoIterator<Item = &'n str>,
) -> SqlError {
    let distance = |name: &str| datafusion_common::utils::datafusion_strsim::levenshtein(wrong, name);
    let closest = known.into_iter().map(|name| (distance(name), name)).min();
    match closest.filter(|(distance, _)| *distance <= wrong.len().div_ceil(3)) {
        Some((_, name)) => error.help(format!("did you mean {name}?")),
        None => error,
    }
}

impl Binder<'_> {
    pub(super) fn scope(&mut self) -> &mut Scope {
        self.scopes.last_mut().expect("a SELECT is being read")
    }

    /// Whether the innermost table of this name is not the stored one. With a schema, PostgreSQL would look past it.
    fn is_alias(&self, name: &str) -> bool {
        let scope = self.scopes.iter().rfind(|scope| scope.has_table(name));
        scope.is_some_and(|scope| !scope.unaliased.iter().any(|table| table == name))
    }

    /// Whether the schema has a column of this name.
    fn is_stored(&self, name: &str) -> bool {
        self.schema.all_tables().any(|table| table.columns.iter().any(|column| column.name == name))
    }

    /// The column that `name` or `table.name` means, in the innermost query that has it.
    pub(super) fn column(&mut self, parts: &[Ident]) -> Result<Expr> {
        let span = Span::union_iter(parts.iter().map(|part| part.span));
        let (table, name) = match parts {
            [name]
                if name.quote_style.is_none()
                    && ["current_role", "current_schema"].contains(&fold(name).as_str()) =>
            {
                return self.refuse(format!("the function {}", fold(name)), span);
            }
            [name] => (None, fold(name)),
            [table, name] => (Some(fold(table)), fold(name)),
            [schema, table, name] if fold(schema) == "public" && !self.is_alias(&fold(table)) => {
                (Some(fold(table)), fold(name))
            }
            _ => return self.refuse("a name with this database or schema", span),
        };
        self.check_name(&parts[0])?;
        self.alias(&parts[parts.len() - 1])?;
        let mut known = Vec::new();
        for (level, scope) in self.scopes.iter().enumerate().rev() {
            let visible = scope.columns.iter().filter(|column| column.is_in(table.as_deref()));
            match visible.clone().filter(|column| column.name == name).collect::<Vec<_>>()[..] {
                [_] if table.is_none()
                    && scope.shows_system_columns
                    && scope.has_system_column(&name)
                    && !self.is_stored(&name) =>
                {
                    let error =
                        SqlError::new(format!("{name} is also a system column of every stored table"));
                    return Err(error.help(format!("write it as table.{name}")).at(span, self.text));
                }
                [column] => {
                    self.levels_read.insert(level);
                    self.spellings.extend(column.spelling());
                    return Ok(column.expr(span));
                }
                [] if table.is_none() && scope.has_system_column(&name) => {
                    return self.refuse(format!("the system column {name}"), span);
                }
                [] => known.extend(visible.map(|column| column.name.as_str())),
                _ => {
                    let error = SqlError::new(format!("more than one table here has a column {name}"));
                    return Err(error.help(format!("write it as table.{name}")).at(span, self.text));
                }
            }
            if table.is_some() && !known.is_empty() {
                break;
            }
        }
        let mut items = self.scopes.last().into_iter().flat_map(|scope| &scope.items);
        match (items.find(|item| item.name == name).cloned(), table) {
            (Some(_), None) if self.scopes.iter().any(|scope| scope.has_table(&name)) => {
                let error = SqlError::unsupported(format!("the whole row of the table {name}"));
                Err(error.help("give the column another alias").at(span, self.text))
            }
            (Some(item), None) => self.copy(&item),
            (_, Some(table)) if known.is_empty() => {
                self.reject(format!("there is no table {table} here"), span)
            }
            (_, table) => {
                let mut error = SqlError::new(format!("there is no column {name} here"));
                if table.is_none() && parts[0].quote_style == Some('"') {
                    error = error.help(format!(
                        "double quotes name a column; write a text in single quotes, as in '{name}'"
                    ));
                }
                // Any short name is close to another, so a quoted one is not taken for a slip of the pen.
                let is_short_text = error.help.is_some() && name.len() <= 3;
                Err(if is_short_text { error } else { suggest(error, &name, known) }.at(span, self.text))
            }
        }
    }

    /// The columns of `*` or `table.*`.
    pub(super) fn star(
        &mut self,
        table: Option<&ObjectName>,
        options: &WildcardAdditionalOptions,
    ) -> Result<Vec<Item>> {
        self.check_star(options)?;
        let span = options.wildcard_token.0.span;
        let has_schema = table.is_some_and(|table| table.0.len() > 1);
        let table = table.map(|table| self.unreserved_name(table, "public")).transpose()?;
        if has_schema && table.as_deref().is_some_and(|table| self.is_alias(table)) {
            return self.refuse("a name with this database or schema", span);
        }
        let level = self.scopes.len() - 1;
        let columns = self.scope().columns.iter().filter(|column| column.is_in(table.as_deref()));
        let items: Vec<_> = columns
            .map(|c| Item {
                name: c.name.clone(),
                expr: c.expr(span),
                weight: 1,
                levels_read: [level].into(),
                spellings: c.spelling().into_iter().collect(),
            })
            .collect();
        self.add_weight(items.len())?;
        if items.is_empty() { self.reject("no table here goes with this *", span) } else { Ok(items) }
    }

    pub(super) fn check_star(&self, options: &WildcardAdditionalOptions) -> Result<()> {
        let WildcardAdditionalOptions {
            wildcard_token,
            opt_ilike,
            opt_exclude,
            opt_except,
            opt_replace,
            opt_rename,
            opt_alias,
        } = options;
        let span = wildcard_token.0.span;
        let changes = opt_replace.is_some() || opt_rename.is_some() || opt_alias.is_some();
        if opt_ilike.is_some() || opt_exclude.is_some() || opt_except.is_some() || changes {
            return self.refuse(format!("*{options}"), span);
        }
        Ok(())
    }

    /// What `COUNT(table.*)` counts: a column that is NULL only where an outer join has found no row of the table.
    pub(super) fn presence(&mut self, table: &ObjectName) -> Result<Expr> {
        let (name, scope) = (self.unreserved_name(table, "public")?, self.scope());
        let mut columns = scope.columns.iter().filter(|column| column.is_in(Some(&name)));
        match scope.never_null.get(&name).and_then(|&place| columns.nth(place)).filter(|_| table.0.len() == 1)
        {
            Some(column) => {
                Ok(Expr::CompoundIdentifier([&name, &column.name].map(|it| quoted(it, table.span())).into()))
            }
            None => {
                Err(SqlError::unsupported(format!("counting `{table}.*`, unless it is a stored table here"))
                    .help("count one of its columns that is never NULL")
                    .at(table.span(), self.text))
            }
        }
    }

    /// The name of something that is in this `schema`, which may be left out.
    pub(super) fn simple_name(&self, name: &ObjectName, schema: &str) -> Result<String> {
        let parts: Option<Vec<&Ident>> = name.0.iter().map(|part| part.as_ident()).collect();
        match parts.unwrap_or_default()[..] {
            [only] => self.alias(only),
            [first, last] if self.alias(first)? == schema => self.alias(last),
            _ => self.reject(format!("there is no {name}"), name.span()),
        }
    }

    /// The same, for a table or a column.
    pub(super) fn unreserved_name(&self, name: &ObjectName, schema: &str) -> Result<String> {
        name.0.iter().take(1).filter_map(|part| part.as_ident()).try_for_each(|it| self.check_name(it))?;
        self.simple_name(name, schema)
    }

    /// The same, for a function. Those that are part of the grammar have neither a schema nor quotes.
    pub(super) fn function_name(&self, name: &ObjectName) -> Result<String> {
        let own = self.simple_name(name, "pg_catalog")?;
        if function::IN_GRAMMAR.contains(&own.as_str()) && !name.to_string().eq_ignore_ascii_case(&own) {
            return self.reject(format!("there is no function {name}"), name.span());
        }
        Ok(own)
    }

    /// The name that an alias gives. The parser takes a text for one, though it may be the next line of another text.
    pub(super) fn alias(&self, alias: &Ident) -> Result<String> {
        match alias.quote_style {
            None | Some('"') => Ok(fold(alias)),
            Some(_) => Err(SqlError::unsupported("a text in the place of an alias")
                .help("join texts with ||, and put an alias in double quotes")
                .at(alias.span, self.text)),
        }
    }

    pub(super) fn check_alias(&self, alias: &TableAlias) -> Result<()> {
        let TableAlias { explicit: _, name, columns, at } = alias;
        self.alias(name).and_then(|_| self.check_name(name))?;
        for TableAliasColumnDef { name, data_type } in columns {
            self.alias(name).and_then(|_| self.check_name(name))?;
            self.refuse_any(&[(data_type.is_some(), "a type in an alias")], alias)?;
        }
        self.refuse_any(&[(at.is_some(), "AT in an alias")], alias)
    }

    /// `columns`, the first of them under the names that an alias such as `t(a, b)` gives.
    pub(super) fn renamed(
        &self,
        mut columns: Vec<String>,
        names: &[TableAliasColumnDef],
    ) -> Result<Vec<String>> {
        if let Some(extra) = names.get(columns.len()) {
            return self.reject(format!("the table has only {} columns", columns.len()), extra.name.span);
        }
        columns.iter_mut().zip(names).for_each(|(column, new)| *column = fold(&new.name));
        Ok(columns)
    }
}
