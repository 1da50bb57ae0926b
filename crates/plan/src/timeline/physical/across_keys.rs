//! The gates of a window function over the rows of all keys.
//!
//! Its values come back to the timeline's rows, so whatever joins them on the key is still a scan.

use std::collections::BTreeMap;

use trefoil_circuits::scan::Direction;
use trefoil_gates::{Circuit, Shape, Wire};
use trefoil_operators::segments::{Partitions, Regrouped, Segments};
use trefoil_operators::{Faults, GroupLookup, Grouping, Table, Value, aggregate_listed_groups, tiles};
use trefoil_sql::{Aggregate, ColumnId, ColumnIds, Frame, Scalar, WindowFunction};

use super::tie_breakers::first_or_second;
use super::{Emitter, NodeId, WindowAcrossKeys};
use crate::explain::Purpose;
use crate::general::{OneRow, is_total};
use crate::timeline::logical::layers::AccessPath;
use crate::timeline::{Obstacle, Planned};

/// With more partitions, telling each row the total of its own costs more than a sort.
const MAX_PARTITIONS: usize = 1 << 12;

/// The rows of a window, and its values.
struct Inputs {
    shape: Shape,
    rows: Wire,
    partition: Vec<Value>,
    arguments: Vec<Value>,
}

/// See [`WindowAcrossKeys`].
pub fn window(emitter: &mut Emitter<'_, '_>, path: AccessPath, window: &WindowAcrossKeys) -> Planned<Value> {
    let (shape, valid) = (emitter.timeline(path).keys.shape, emitter.flag(window.rows)?);
    let (mut ids, mut columns) = (ColumnIds::default(), BTreeMap::new());
    let mut named = |nodes: &[NodeId]| {
        let values = emitter.values(nodes)?;
        let names = Vec::from_iter(values.iter().map(|value| ids.fresh(value.ty())));
        columns.extend(names.iter().copied().zip(values));
        Planned::Ok(names)
    };
    let (partition, arguments) = (named(&window.partition)?, named(&window.arguments)?);
    let order = named(&Vec::from_iter(window.order.iter().map(|key| key.value)))?;

    let step = emitter.lowering.begin("order the rows of all keys, and back".to_owned(), Purpose::Window);
    if window.function == WindowFunction::RowNumber && window.cap == Some(2) && order.is_empty() {
        emitter.lowering.steps.blame(&step, Obstacle::WideDistinct);
    }
    let work = |c: &mut Circuit, table: &Table| {
        let [partition, arguments] =
            [&partition, &arguments].map(|ids| ids.iter().map(|id| table.columns[id].clone()).collect());
        let keys = order.iter().zip(&window.order).rev();
        let order = keys
            .flat_map(|(id, key)| table.columns[id].sort_key(c, key.descending, key.nulls_first))
            .collect();
        function(c, window, Inputs { shape: table.shape, rows: table.valid, partition, arguments }, order)
    };
    let (table, mut general) = (Table { shape, valid, columns }, emitter.lowering.general());
    let value = if window.is_at_heads {
        general.note_one_row_per_key(emitter.emitted.table_group, valid, OneRow::First);
        let result =
            general.in_cheaper_rows(&[table.into()], !is_total(&window.function), |general, rows| {
                let value = work(general.c, &rows[0].table)?;
                Some(Table {
                    shape,
                    valid,
                    columns: [(ids.fresh(value.ty()), rows[0].back(general.c, &value))].into(),
                })
            });
        result.and_then(|result| result.columns.into_values().next())
    } else {
        work(general.c, &table)
    };
    emitter.lowering.end(step, value.iter().flat_map(Value::wires));
    value.ok_or(Obstacle::WindowOffKey)
}

fn function(c: &mut Circuit, window: &WindowAcrossKeys, inputs: Inputs, order: Vec<Wire>) -> Option<Value> {
    match window.function {
        WindowFunction::Tile { tiles: count, ref borders } => {
            Some(tiles(c, inputs.shape, inputs.rows, &order, count, borders))
        }
        _ => by_counting(c, &window.function, &inputs).or_else(|| by_sorting(c, window, inputs, order)),
    }
}

/// An aggregate over whole partitions that are few is a GROUP BY, which each row looks up.
fn by_counting(c: &mut Circuit, function: &WindowFunction, inputs: &Inputs) -> Option<Value> {
    let WindowFunction::Aggregate(call, Frame::WHOLE) = function else { return None };
    let grouping =
        Grouping::new(c, &inputs.partition).filter(|grouping| grouping.size() <= MAX_PARTITIONS)?;
    let (mut ids, mut columns) = (ColumnIds::default(), BTreeMap::new());
    let mut column = |value: &Value| {
        let id = ids.fresh(value.ty());
        columns.insert(id, value.clone());
        id
    };
    let keys: Vec<ColumnId> = inputs.partition.iter().map(&mut column).collect();
    let filter = if call.filter == Scalar::TRUE { Scalar::TRUE } else { column(&inputs.arguments[1]).into() };
    let call = Aggregate { argument: column(&inputs.arguments[0]).into(), filter, ..call.clone() };
    let (total, table) = (ids.fresh(call.ty()), Table { shape: inputs.shape, valid: inputs.rows, columns });
    let groups = aggregate_listed_groups(
        c,
        &mut Faults::default(),
        (&table, usize::MAX),
        &keys,
        &[(total, call)],
        None,
    )?;
    let total = &groups.columns[&total];
    Some(GroupLookup::new(c, &grouping, inputs.shape, inputs.rows, total.wires().len()).value(c, total))
}

fn by_sorting(c: &mut Circuit, window: &WindowAcrossKeys, inputs: Inputs, order: Vec<Wire>) -> Option<Value> {
    let Inputs { shape, rows, partition, arguments } = inputs;
    let class = Regrouped::class(Regrouped::equality_keys(c, &partition).concat());
    if window.function == WindowFunction::RowNumber
        && window.cap == Some(2)
        && order.is_empty()
        && let Some(firsts) =
            Segments::new(shape, Wire::ZERO).first_in_stored_order(c, Direction::Forward, rows, &class)
    {
        return Some(first_or_second(firsts));
    }
    if let (WindowFunction::RowNumber, Some(2), false) = (&window.function, window.cap, order.is_empty())
        && let Some(firsts) = Regrouped::least_in_stored_order(c, rows, &class, &order)
    {
        return Some(first_or_second(firsts));
    }
    // A stored order lacks the flag for NULL. Those rows are one partition, which need not move at all.
    if let ([value], true) = (&partition[..], order.is_empty())
        && class.contains(&value.null)
        && Regrouped::has_stored_order(
            c,
            &Vec::from_iter(class.iter().copied().filter(|&bit| bit != value.null)),
        )
    {
        let known = vec![value.clone().with_null(Wire::ZERO)];
        let [of_null, of_known] =
            [(value.null, Vec::new()), (!value.null, known)].map(|(is_part, partition)| {
                let inputs =
                    Inputs { shape, rows: c.and(rows, is_part), partition, arguments: arguments.clone() };
                by_sorting(c, window, inputs, Vec::new())
            });
        return Some(Value::choose(c, value.null, &of_null?, &of_known?));
    }
    let class = if order.is_empty() { Regrouped::as_sorted_before(c, class) } else { class };
    let key = [&order[..], &class].concat();
    let payload: Vec<Wire> = arguments.iter().flat_map(Value::wires).chain([rows]).collect();
    let sort = if order.is_empty() { Regrouped::by_equality } else { Regrouped::new };
    let sorted = sort(c, shape, &key, &payload);
    let partitions = Partitions {
        whole: sorted.runs(c, &class),
        peers: sorted.runs(c, &key),
        direction: Direction::Forward,
        valid: sorted.wire(rows),
        is_dense: false,
        max_rows: window.max_rows.min(shape.rows()),
    };
    let arguments: Vec<Value> = arguments.iter().map(|argument| sorted.value(argument)).collect();
    let result = partitions.function(c, &window.function, &arguments, window.cap)?;
    Some(sorted.back(c, &result))
}
