//! Reads planes back into rows, by the documented layout and with none of the code under test.

use trefoil_bits::Plane;
use trefoil_schema::{Column, Datum, Encoding, Field, Layout, Schema, calendar};

/// A real row. The derived order is the timeline's, with ties broken by the values.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Row {
    pub key: Option<Datum>,
    pub order: Option<Datum>,
    pub rank: usize,
    pub table: usize,
    pub values: Vec<Datum>,
}

/// A plane for all chunks, from the planes of each.
pub fn joined(chunks: &[Vec<Plane>]) -> Vec<Plane> {
    let plane =
        |plane| Plane::concat(&chunks.iter().map(|chunk: &Vec<Plane>| &chunk[plane]).collect::<Vec<_>>());
    (0..chunks.first().map_or(0, Vec::len)).map(plane).collect()
}

/// Each row, or `None` for padding; or `None` altogether if some bits stand for nothing.
pub fn rows(schema: &Schema, layout: &Layout, planes: &[Plane]) -> Option<Vec<Option<Row>>> {
    let bits = |row| planes[..layout.batch_planes].iter().map(|plane| plane.get(row)).collect();
    (0..planes.first().map_or(0, Plane::len)).map(|place| row(schema, layout, bits(place))).collect()
}

/// Whether key, order and table ascend, with padding last.
pub fn is_in_order(rows: &[Option<Row>]) -> bool {
    rows.is_sorted_by_key(|row| (row.is_none(), row.clone().map(|row| (row.key, row.order, row.rank))))
}

/// Clears each bit as it is read, so that what is left must be zero.
fn row(schema: &Schema, layout: &Layout, mut bits: Vec<bool>) -> Option<Option<Row>> {
    let Some(rank) = layout.tables.iter().position(|table| bits[table.tag]) else {
        return (!bits.contains(&true)).then_some(None);
    };
    let (member, table) = (&layout.tables[rank], &schema.tables[layout.tables[rank].table]);
    bits[member.tag] = false;
    let columns = table.columns.iter().zip(&member.columns);
    let values: Vec<Datum> =
        columns.map(|(column, field)| value(column, field, &mut bits)).collect::<Option<_>>()?;
    let [key, order] = [table.key_column, table.order_column].map(|column| Some(values[column?].clone()));
    (!bits.contains(&true)).then_some(Some(Row { key, order, rank, table: member.table, values }))
}

fn value(column: &Column, field: &Field, bits: &mut [bool]) -> Option<Datum> {
    let mut take = |planes: std::ops::Range<usize>| {
        planes.rev().fold(0, |number, plane| number << 1 | u128::from(std::mem::take(&mut bits[plane])))
    };
    if field.null.is_some_and(|plane| take(plane..plane + 1) == 1) {
        return column.nullable.then_some(Datum::Null);
    }
    let code = take(field.value.clone());
    let text = match &column.encoding {
        Encoding::Offset { min, .. } => {
            let ordinal = Some(min + code as i128).filter(|&ordinal| column.domain.has_ordinal(ordinal))?;
            let is_right_year = field.year.as_ref().is_none_or(|year| {
                calendar::civil(ordinal as i32).unwrap().0 == year.first + take(year.planes.clone()) as i32
            });
            return column.ty.datum(ordinal).filter(|_| is_right_year);
        }
        Encoding::Dictionary(strings) => strings.get(code as usize)?.clone(),
        Encoding::Bytes(len) => {
            str::from_utf8(&code.to_be_bytes()[16 - len..]).ok()?.trim_end_matches('\0').to_owned()
        }
    };
    column.domain.has_text(&text).then_some(Datum::Text(text))
}
