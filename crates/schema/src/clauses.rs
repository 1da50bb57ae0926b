//! Finds the clauses of `CREATE TABLE` and `CREATE INDEX` that nothing here handles.
//!
//! Each of the parser's structures is taken apart in full, with no `..`. So every field is read by `ddl`, is known to
//! change no answer, or is refused. One that a new parser adds does not compile.

use sqlparser::ast::*;

/// Why a statement is refused, if it is.
type Checked = Result<(), String>;

pub(crate) fn check_table(create: &CreateTable) -> Checked {
    #[rustfmt::skip]
    let CreateTable {
        name: _, columns, constraints,
        // A table that is created twice is refused anyway, and all tables are durable.
        if_not_exists: _, or_replace: _, unlogged: _,
        // `privacy` refuses one that looks like a declaration.
        comment: _,
        temporary, global, on_commit, inherits, like, query, with_data, partition_by, partition_of, for_values,
        table_options,
        // Other databases' clauses.
        external, dynamic, transient, volatile, iceberg, snapshot, without_rowid, strict, copy_grants, require_user,
        hive_distribution, hive_formats, file_format, location, clone, version, on_cluster, primary_key, order_by,
        cluster_by, clustered_by, enable_schema_evolution, change_tracking, data_retention_time_in_days,
        max_data_extension_time_in_days, default_ddl_collation, with_aggregation_policy, with_row_access_policy,
        with_storage_lifecycle_policy, with_tags, external_volume, with_connection, base_location, catalog,
        catalog_sync, storage_serialization_policy, target_lag, warehouse, refresh_mode, initialize, diststyle,
        distkey, sortkey, backup, multiset, fallback,
    } = create;
    #[rustfmt::skip]
    let foreign = [
        *external, *dynamic, *transient, *volatile, *iceberg, *snapshot, *without_rowid, *strict, *copy_grants,
        *require_user, *hive_distribution != HiveDistributionStyle::NONE,
        hive_formats.as_ref().is_some_and(|formats| *formats != HiveFormat::default()),
        file_format.is_some(), location.is_some(), clone.is_some(), version.is_some(), on_cluster.is_some(),
        primary_key.is_some(), order_by.is_some(), cluster_by.is_some(), clustered_by.is_some(),
        enable_schema_evolution.is_some(), change_tracking.is_some(), data_retention_time_in_days.is_some(),
        max_data_extension_time_in_days.is_some(), default_ddl_collation.is_some(),
        with_aggregation_policy.is_some(), with_row_access_policy.is_some(),
        with_storage_lifecycle_policy.is_some(), with_tags.is_some(), external_volume.is_some(),
        with_connection.is_some(), base_location.is_some(), catalog.is_some(), catalog_sync.is_some(),
        storage_serialization_policy.is_some(), target_lag.is_some(), warehouse.is_some(), refresh_mode.is_some(),
        initialize.is_some(), diststyle.is_some(), distkey.is_some(), sortkey.is_some(), backup.is_some(),
        multiset.is_some(), fallback.is_some(),
    ];
    refuse_any(&[
        (inherits.is_some(), "INHERITS"),
        (*temporary || global.is_some() || on_commit.is_some(), "a temporary table"),
        (like.is_some(), "LIKE"),
        (query.is_some() || with_data.is_some(), "CREATE TABLE AS"),
        (partition_by.is_some(), "PARTITION BY"),
        (partition_of.is_some() || for_values.is_some(), "PARTITION OF"),
        (*table_options != CreateTableOptions::None, &format!("`{table_options}`")),
        (foreign.contains(&true), "a clause that PostgreSQL does not have"),
    ])?;
    columns.iter().try_for_each(check_column)?;
    constraints.iter().try_for_each(check_constraint)
}

/// The tables to which PostgreSQL gives rows or columns by a clause of `create` that [`check_table`] refuses.
pub(crate) fn misread_tables(create: &CreateTable) -> Vec<&ObjectName> {
    let mut names = Vec::from_iter(create.inherits.iter().flatten().chain(&create.partition_of));
    if !names.is_empty() || create.query.is_some() {
        names.push(&create.name);
    }
    names
}

pub(crate) fn check_index(create: &CreateIndex) -> Checked {
    #[rustfmt::skip]
    let CreateIndex {
        table_name: _, predicate: _, columns,
        // `ddl` makes a key of these.
        unique: _, nulls_distinct: _,
        // These say how PostgreSQL would build it.
        name: _, using: _, concurrently: _, if_not_exists: _, include: _,
        with, r#async, index_options, alter_options,
    } = create;
    refuse_any(&[
        (!with.is_empty(), "WITH"),
        (*r#async || !alter_options.is_empty(), "a clause that PostgreSQL does not have"),
    ])?;
    check_key(columns, index_options)
}

fn check_column(definition: &ColumnDef) -> Checked {
    let ColumnDef { name, data_type: _, options } = definition;
    let checked = options.iter().try_for_each(|ColumnOptionDef { name: _, option }| match option {
        ColumnOption::Null | ColumnOption::NotNull | ColumnOption::Default(_) | ColumnOption::Comment(_) => {
            Ok(())
        }
        ColumnOption::PrimaryKey(key) => check_primary_key(key),
        ColumnOption::Unique(key) => check_unique(key),
        ColumnOption::ForeignKey(key) => check_foreign_key(key),
        ColumnOption::Check(rule) => check_rule(rule),
        other => Err(format!("`{other}` is not supported")),
    });
    let has = |wanted| options.iter().any(|it| it.option == wanted);
    checked
        .and(refuse_any(&[(has(ColumnOption::Null) && has(ColumnOption::NotNull), "NULL with NOT NULL")]))
        .map_err(|why| format!("column {name}: {why}"))
}

fn check_constraint(constraint: &TableConstraint) -> Checked {
    match constraint {
        TableConstraint::PrimaryKey(key) => check_primary_key(key),
        TableConstraint::Unique(key) => check_unique(key),
        TableConstraint::ForeignKey(key) => check_foreign_key(key),
        TableConstraint::Check(rule) => check_rule(rule),
        other => Err(format!("`{other}` is not supported")),
    }
}

fn check_rule(rule: &CheckConstraint) -> Checked {
    // No table inherits.
    let CheckConstraint { name: _, expr: _, no_inherit: _, enforced } = rule;
    refuse_any(&[(*enforced == Some(false), "NOT ENFORCED")])
}

fn check_primary_key(key: &PrimaryKeyConstraint) -> Checked {
    let PrimaryKeyConstraint {
        name: _,
        include: _,
        columns,
        index_name,
        index_type,
        index_options,
        characteristics,
    } = key;
    refuse_any(&[(index_name.is_some() || index_type.is_some(), "an index's name or type in a key")])?;
    check_key(columns, index_options).and(check_enforced(characteristics))
}

fn check_unique(key: &UniqueConstraint) -> Checked {
    #[rustfmt::skip]
    let UniqueConstraint {
        name: _, include: _, nulls_distinct: _, columns, index_name, index_type, index_type_display, index_options,
        characteristics,
    } = key;
    let names_index = index_name.is_some() || index_type.is_some() || !index_type_display.is_none();
    refuse_any(&[(names_index, "an index's name or type in a key")])?;
    check_key(columns, index_options).and(check_enforced(characteristics))
}

fn check_foreign_key(key: &ForeignKeyConstraint) -> Checked {
    // Nothing checks a reference or relies on it, and no statement updates or deletes a row.
    #[rustfmt::skip]
    let ForeignKeyConstraint {
        name: _, columns: _, foreign_table: _, referred_columns: _, on_delete: _, on_update: _, match_kind: _,
        characteristics: _, index_name,
    } = key;
    refuse_any(&[(index_name.is_some(), "an index's name or type in a key")])
}

fn check_enforced(characteristics: &Option<ConstraintCharacteristics>) -> Checked {
    // Rows are only added, so a key that is checked later fails on the same rows.
    let ConstraintCharacteristics { deferrable: _, initially: _, enforced } =
        characteristics.unwrap_or_default();
    refuse_any(&[(enforced == Some(false), "NOT ENFORCED")])
}

fn check_key(parts: &[IndexColumn], options: &[IndexOption]) -> Checked {
    if let Some(option) = options.first() {
        return Err(format!("`{option}` is not supported"));
    }
    parts.iter().try_for_each(|IndexColumn { column, operator_class }| {
        // A scan runs either way, and finds NULLs at either end.
        let OrderByExpr { expr, options: OrderByOptions { sort, nulls_first: _ }, with_fill } = column;
        refuse_any(&[
            (!matches!(expr, Expr::Identifier(_)), "an expression in a key"),
            (operator_class.is_some(), "an operator class"),
            (matches!(sort, Some(OrderBySort::Using(_))) || with_fill.is_some(), "this order of a key"),
        ])
    })
}

fn refuse_any(clauses: &[(bool, &str)]) -> Checked {
    match clauses.iter().find(|(is_there, _)| *is_there) {
        Some((_, clause)) => Err(format!("{clause} is not supported")),
        None => Ok(()),
    }
}
