//! The totals of several cases of the same rows, such as one for each hospital that a patient may have come from.
//!
//! If their groups differ only in constant keys, all are added up at once, so that the rows are clustered only once.

use std::collections::BTreeMap;

use trefoil_circuits::word;
use trefoil_gates::rows::Shuffles;
use trefoil_gates::{Circuit, Wire};
use trefoil_operators::{Grouping, Table, Value};
use trefoil_sql::{Aggregate, AggregateFunction, ColumnId, Scalar, Type};

use super::Totals;
use crate::general::General;

/// The `totals` of each of the `cases`, if it costs less to find them together.
pub fn totals_together(general: &mut General<'_>, cases: &[Table], totals: &Totals) -> Option<Vec<Table>> {
    let (shape, mut columns) = (cases[0].shape, common_keys(general.c, cases, &totals.keys)?);
    let keys = Vec::from_iter(columns.keys().copied());
    pays(general.c, cases, &columns).then_some(())?;

    let (mut calls, mut names) = (Vec::new(), Vec::new());
    for case in cases {
        let [is_in, has_rows] = [(); 2].map(|()| general.ids.fresh(Type::Boolean));
        columns.insert(is_in, Value::boolean(case.valid));
        calls.push((has_rows, Aggregate::new(AggregateFunction::Max, is_in.into())));
        let mut own = Vec::new();
        for (id, call) in &totals.calls {
            let term = call.argument.as_column().filter(|_| call.filter == Scalar::TRUE && !call.distinct)?;
            let [column, total] = [term, *id].map(|like| general.ids.fresh(like.ty()));
            columns.insert(column, case.columns[&term].clone());
            calls.push((total, Aggregate { argument: column.into(), filter: is_in.into(), ..call.clone() }));
            own.push((*id, total));
        }
        names.push((has_rows, own));
    }
    let valid = word::any(general.c, &Vec::from_iter(cases.iter().map(|case| case.valid)));
    let groups = general.aggregate_table(Table { shape, valid, columns }, shape.rows(), &keys, &calls);

    let of_case = |(case, (has_rows, own)): (&Table, (ColumnId, Vec<_>))| {
        let key = |id: &ColumnId| (*id, groups.columns.get(id).unwrap_or(&case.columns[id]).clone());
        let own = own.into_iter().map(|(id, total)| (id, groups.columns[&total].clone()));
        let has_rows = groups.columns[&has_rows].is_true(general.c);
        let (valid, columns) =
            (general.c.and(groups.valid, has_rows), totals.keys.iter().map(key).chain(own).collect());
        Table { shape: groups.shape, valid, columns }
    };
    Some(cases.iter().zip(names).map(of_case).collect())
}

/// The `keys` that are not constant in every case, if each has the same value in all of those.
fn common_keys(c: &mut Circuit, cases: &[Table], keys: &[ColumnId]) -> Option<BTreeMap<ColumnId, Value>> {
    cases.iter().all(|case| case.shape == cases[0].shape).then_some(())?;
    let varying = keys.iter().filter(|id| cases.iter().any(|case| planes(&case.columns[id]) > 0));
    let common = |id: &ColumnId| {
        let unified = Value::unify(c, &Vec::from_iter(cases.iter().map(|case| case.columns[id].clone())));
        unified.iter().all(|value| value.wires() == unified[0].wires()).then(|| (*id, unified[0].clone()))
    };
    varying.map(common).collect()
}

fn pays(c: &Circuit, cases: &[Table], keys: &BTreeMap<ColumnId, Value>) -> bool {
    let gates = |keys: Vec<Value>, planes| {
        Some(Grouping::gates_to_total(c, cases[0].shape, Grouping::size_of(&keys)?, planes))
    };
    let summed = |case: &Table| -> usize {
        case.columns.iter().filter(|(id, _)| !keys.contains_key(id)).map(|(_, value)| planes(value)).sum()
    };
    let alone = |case: &Table| gates(keys.keys().map(|id| case.columns[id].clone()).collect(), summed(case));
    // Each plane is masked with its case.
    let all_planes = cases.iter().map(|case| summed(case) + 1).sum();
    let together = gates(keys.values().cloned().collect(), all_planes).map(|gates| gates + all_planes);
    let apart: Option<usize> = cases.iter().map(alone).sum();
    together.zip(apart).is_some_and(|(together, apart)| {
        together < apart || c.shuffles == Shuffles::Always && !keys.is_empty()
    })
}

fn planes(value: &Value) -> usize {
    value.wires().into_iter().filter(|wire: &Wire| wire.as_constant().is_none()).count()
}
