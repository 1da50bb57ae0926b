//! The schema, as the page browses it and builds cohorts from it.

use std::io;

use serde_json::{Value, json};
use trefoil_protocol::approval::Basis;
use trefoil_proxy::{Network, View};
use trefoil_sandbox::permit::basis_of;
use trefoil_schema::{Column, Domain, Schema, Table, Type};
use trefoil_wire::{Profile, Role};

use crate::codes::Names;
use crate::cohort::{MAX_GROUPS, Named, holds_years, is_about_patients, quoted};
use crate::run::kind_name;
use crate::saved::Forms;

pub fn describe(Network { profile, schema, notes }: &Network) -> io::Result<Value> {
    let researcher = if let Role::Researcher(name) = &profile.role { Some(name) } else { None };
    let min_cell = profile.network.policy.rules().map(|rules| rules.min_cell);
    let forms = Forms::read(notes)?;
    Ok(json!({
        "researcher": researcher,
        "hospitals": profile.network.hospitals.len(),
        "minCell": min_cell,
        "study": study_of(profile),
        "mayFit": may_fit(profile),
        "version": env!("CARGO_PKG_VERSION"),
        "tables": schema.all_tables().map(|it| table(it, schema)).collect::<Value>(),
        "views": View::lasting(notes)?.iter().filter(|it| !it.is_extract()).map(|it| view(it, &forms)).collect::<Value>(),
    }))
}

/// The study under which the client asks what no template fits.
fn study_of(profile: &Profile) -> Option<String> {
    if let Basis::Approval(approval) = basis_of(profile, "") { Some(approval.terms.study) } else { None }
}

/// Whether it is worth asking for a model, or for a table in shares. The parties decide.
pub fn may_fit(profile: &Profile) -> bool {
    profile.network.policy.rules().is_none() || study_of(profile).is_some()
}

fn view(view: &View, forms: &Forms) -> Value {
    let columns = view
        .columns
        .iter()
        .map(|it| json!({"name": it.name, "sql": quoted(&it.name), "type": kind_name(it.kind)}));
    json!({
        "name": view.name,
        "sql": quoted(&view.name),
        "kind": if view.table.is_some() { "saved" } else { "view" },
        "isCohort": Named::of(view).is_some(),
        "snapshot": view.snapshot(),
        "form": forms.of(view),
        "columns": columns.collect::<Value>(),
    })
}

fn table(table: &Table, schema: &Schema) -> Value {
    let name_of = |number: Option<usize>| number.map(|number| &table.columns[number].name);
    json!({
        "name": table.name,
        "sql": quoted(&table.name),
        "kind": schema.reference(&table.name).map(|_| "public"),
        "isAboutPatients": is_about_patients(table),
        "key": name_of(table.key_column),
        "order": name_of(table.order_column),
        "columns": table.columns.iter().map(|it| column(it, schema)).collect::<Value>(),
    })
}

fn column(column: &Column, schema: &Schema) -> Value {
    let names = Names::of(schema, column);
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
           "hasNames": names.is_some(),
    "hasHierarchy": names.is_some_and(|it| it.hierarchy(schema).is_some()),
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
            schema.tables[0].columns.iter().map(|it| column(it, &schema)["type"].clone()).collect();
        assert_eq!(types, ["char(3)", "varchar(3)"]);
    }
}
