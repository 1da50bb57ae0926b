//! The schema, as the page browses it and builds cohorts from it.

use serde_json::{Value, json};
use trefoil_proxy::View;
use trefoil_schema::{Column, Domain, Schema, Table, Type};
use trefoil_wire::{Profile, Role};

use crate::cohort::{MAX_GROUPS, holds_years, is_about_patients, quoted};
use crate::run::kind_name;

pub fn describe(profile: &Profile, schema: &Schema, views: &[View]) -> Value {
    let researcher = if let Role::Researcher(name) = &profile.role { Some(name) } else { None };
    let min_cell = profile.network.policy.rules().map(|rules| rules.min_cell);
    json!({
        "researcher": researcher,
        "hospitals": profile.network.hospitals.len(),
        "minCell": min_cell,
        "tables": schema.all_tables().map(|it| table(it, schema)).collect::<Value>(),
        "views": views.iter().map(view).collect::<Value>(),
    })
}

fn view(View { name, columns, .. }: &View) -> Value {
    let columns = columns
        .iter()
        .map(|it| json!({"name": it.name, "sql": quoted(&it.name), "type": kind_name(it.kind)}));
    json!({"name": name, "sql": quoted(name), "isView": true, "columns": columns.collect::<Value>()})
}

fn table(table: &Table, schema: &Schema) -> Value {
    let name_of = |number: Option<usize>| number.map(|number| &table.columns[number].name);
    json!({
        "name": table.name,
        "sql": quoted(&table.name),
        "isPublic": schema.reference(&table.name).is_some(),
        "isAboutPatients": is_about_patients(table),
        "key": name_of(table.key_column),
        "order": name_of(table.order_column),
        "columns": table.columns.iter().map(column).collect::<Value>(),
    })
}

fn column(column: &Column) -> Value {
    let show = |ordinal: &i128| column.ty.datum(*ordinal).map(|datum| datum.to_string());
    let (range, values) = match &column.domain {
        &Domain::Range { min, max } if column.ty.ordinals() == Some((min, max)) => (None, None),
        Domain::Range { min, max } => (Some([show(min), show(max)]), None),
        Domain::Ordinals(list) => (None, Some(list.iter().filter_map(show).collect())),
        Domain::Strings(strings) => (None, Some(strings.clone())),
        Domain::Text { .. } => (None, None),
    };
    let kind = match column.ty {
        Type::Text { .. } => "text",
        Type::Date => "date",
        Type::Timestamp => "timestamp",
        Type::Boolean => "boolean",
        Type::SmallInt | Type::Integer | Type::BigInt | Type::Decimal { .. } => "number",
    };
    json!({
        "name": column.name,
        "sql": quoted(&column.name),
        "type": column.ty.to_string().replace("VARCHAR", if column.is_padded { "CHAR" } else { "VARCHAR" }).to_lowercase(),
        "kind": kind,
        "isNullable": column.nullable,
        "isIdentifier": column.likely_identifies(),
        "holdsYears": holds_years(column),
        "hasFewValues": crate::cohort::values_of(column) <= MAX_GROUPS,
        "range": range,
        "values": values,
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_char_is_not_listed_as_a_varchar() {
        let schema = Schema::parse("CREATE TABLE t (a CHAR(3), b VARCHAR(3))", 1).unwrap();
        let types: Vec<Value> =
            schema.tables[0].columns.iter().map(|it| column(it)["type"].clone()).collect();
        assert_eq!(types, ["char(3)", "varchar(3)"]);
    }
}
