//! A hospital's rows, validated and encoded on its own machine.

use trefoil_bits::Plane;
use trefoil_schema::{Column, Datum, Encoding, Field, HOSPITAL_COLUMN, Rule, Schema, Sizes, calendar};

use crate::counts::{self, CellCounts};
use crate::packed::{PackedRows, put};
use crate::{BadSizes, Extra, Padding, TableTally, batch_sizes, bounds, padded};

/// A batch in the clear, ready to be shared. The same rows always give the same planes.
#[derive(Clone)]
pub struct Batch {
    /// All that the parties learn.
    pub sizes: Sizes,
    /// The true number of rows in each table.
    pub rows: Vec<usize>,
    /// For each table group and each of its chunks, the planes below the layout's `batch_planes`.
    pub planes: Vec<Vec<Vec<Plane>>>,
}

/// A value that its column cannot hold.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{rule}")]
pub struct Violation {
    /// The column's number in its table.
    pub column: usize,
    /// What the value must be, such as "must be between 1 and 530".
    pub rule: String,
}

/// Collects the rows of a batch, in any order. It keeps only their bits.
pub struct BatchBuilder<'a> {
    schema: &'a Schema,
    /// `None` for the reference timeline, which holds the rows of all hospitals.
    hospital: Option<u32>,
    table_groups: Vec<PackedRows>,
    tables: Vec<TableTally>,
    /// For each table, the values of its listed partition, and its rows so far.
    pub(crate) cells: Vec<(Vec<Datum>, CellCounts)>,
}

impl<'a> BatchBuilder<'a> {
    /// An empty batch from the hospital with this number.
    pub fn new(schema: &'a Schema, hospital: u32) -> BatchBuilder<'a> {
        BatchBuilder { hospital: Some(hospital), ..BatchBuilder::of_any_hospital(schema) }
    }

    pub(crate) fn of_any_hospital(schema: &'a Schema) -> BatchBuilder<'a> {
        let table_groups =
            schema.table_groups.iter().map(|table_group| PackedRows::new(&table_group.layout)).collect();
        BatchBuilder {
            schema,
            hospital: None,
            table_groups,
            tables: vec![TableTally::default(); schema.tables.len()],
            cells: schema.tables.iter().map(|table| (table.partition_values(), CellCounts::new())).collect(),
        }
    }

    /// Adds a row, with a value for each column of the table; or else says all that is wrong with it.
    /// A value of another type is taken if it converts without loss.
    pub fn push(&mut self, table: usize, values: &[Datum]) -> Result<(), Vec<Violation>> {
        let (columns, layout) = (&self.schema.tables[table].columns, self.schema.table_layout(table));
        assert_eq!(values.len(), columns.len());
        let table_group = &mut self.table_groups[self.schema.tables[table].table_group];
        let row = table_group.push();
        put(row, layout.tag, 1);
        let mut violations = Vec::new();
        for (number, (column, value)) in columns.iter().zip(values).enumerate() {
            let sender = self.hospital.filter(|_| column.name == HOSPITAL_COLUMN);
            let outcome = match sender {
                Some(sender) if column.ty.ordinal(value) != Some(sender.into()) => {
                    Err(format!("must be {sender}, the number of the hospital that sends the batch"))
                }
                _ => encode(row, column, &layout.columns[number], value),
            };
            violations.extend(outcome.err().map(|rule| Violation { column: number, rule }));
        }
        if violations.is_empty() {
            let broken = self.schema.tables[table].rules.iter().filter(|rule| !rule.allows(values));
            let violation = |rule: &Rule| Violation {
                column: rule.column,
                rule: format!("must keep to CHECK ({})", rule.text),
            };
            violations.extend(broken.map(violation));
        }
        if !violations.is_empty() {
            table_group.pop();
            return Err(violations);
        }
        self.tables[table].add(columns, values);
        let (listed, counted) = &mut self.cells[table];
        *counted.entry(self.schema.tables[table].cell_of(listed, values)).or_default() += 1;
        Ok(())
    }

    /// For each table, all its rows so far, held or not.
    pub fn tallies(&self) -> &[TableTally] {
        &self.tables
    }

    /// The rows of each table group. A caller that cannot hold them all takes them out as it goes.
    pub fn held(&mut self) -> &mut [PackedRows] {
        &mut self.table_groups
    }

    /// The padded sizes of all the rows so far, held or not.
    pub fn sizes(&self) -> Result<Sizes, BadSizes> {
        batch_sizes(self.schema, &self.padded_rows())
    }

    /// The same, with the counts of partitions that an upload in this year declares. They claim no other bound.
    pub fn sizes_in(&self, year: i32) -> Result<Sizes, BadSizes> {
        Ok(self.with_counts(self.sizes()?, year, Padding::Plain))
    }

    /// The further padding that the rows so far need for their bounds. `distinct_keys` counts those of a table group.
    pub fn extra_padding<E>(
        &self,
        distinct_keys: impl FnMut(usize) -> Result<usize, E>,
    ) -> Result<Vec<Extra>, E> {
        let counted = Vec::from_iter(self.cells.iter().map(|(_, counted)| counted));
        bounds::extra_padding(self.schema, &self.padded_rows(), &counted, distinct_keys)
    }

    /// As [`Self::sizes_in`], but with that `extra` padding and with the bounds that it pays for.
    pub fn bounded_sizes_in(&self, year: i32, extra: &[Extra]) -> Result<Sizes, BadSizes> {
        let mut rows = self.padded_rows();
        extra.iter().for_each(|extra| rows[extra.table] = extra.rows);
        let sizes = batch_sizes(self.schema, &rows)?;
        let keys = bounds::claimed_keys(self.schema, &rows);
        Ok(self.with_counts(Sizes { keys, ..sizes }, year, Padding::ToBounds))
    }

    fn padded_rows(&self) -> Vec<usize> {
        self.tables.iter().map(|table| padded(table.rows)).collect()
    }

    fn with_counts(&self, sizes: Sizes, year: i32, padding: Padding) -> Sizes {
        let declared = self.cells.iter().enumerate().filter_map(|(table, (_, counted))| {
            counts::declared_counts(self.schema, table, sizes.table_rows[table], year, padding, &|cells| {
                counts::rows_in(counted, cells)
            })
        });
        Sizes { counts: declared.collect(), ..sizes }
    }

    /// Sorts and pads the rows, all in memory.
    pub fn finish(self) -> Result<Batch, BadSizes> {
        let sizes = self.sizes()?;
        Ok(self.finish_as(sizes))
    }

    /// The same, for sizes that hold the rows.
    pub fn finish_as(self, sizes: Sizes) -> Batch {
        let planes = self
            .table_groups
            .into_iter()
            .zip(&sizes.table_groups)
            .map(|(rows, &extent)| rows.into_chunks(extent));
        Batch { planes: planes.collect(), sizes, rows: self.tables.iter().map(|table| table.rows).collect() }
    }
}

/// Writes a value into a row, or returns the rule that it breaks.
fn encode(row: &mut [u64], column: &Column, field: &Field, value: &Datum) -> Result<(), String> {
    match (value, &column.encoding) {
        (Datum::Null, _) => put(row, field.null.filter(|_| column.nullable).ok_or("must not be NULL")?, 1),
        (_, Encoding::Offset { min, .. }) => {
            let ordinal = column.ty.ordinal(value).ok_or_else(|| wrong_type(column))?;
            if !column.domain.has_ordinal(ordinal) {
                return Err(column.rule());
            }
            put(row, field.value.start, ordinal.abs_diff(*min));
            if let Some(stored) = &field.year {
                let (year, ..) = calendar::civil(ordinal as i32).expect("a date in a domain has a year");
                put(row, stored.planes.start, year.abs_diff(stored.first).into());
            }
        }
        (Datum::Text(text), _) if !column.domain.has_text(text) => return Err(column.rule()),
        (Datum::Text(text), Encoding::Dictionary(strings)) => {
            put(row, field.value.start, strings.partition_point(|string| string < text) as u128);
        }
        (Datum::Text(text), Encoding::Bytes(_)) => {
            for (place, byte) in text.bytes().enumerate() {
                put(row, field.value.end - 8 * (place + 1), byte.into());
            }
        }
        _ => return Err(wrong_type(column)),
    }
    Ok(())
}

/// The rows of one table in a chunk of a batch, from the chunk's planes in the clear.
pub fn rows_in<'a>(
    schema: &'a Schema,
    table: usize,
    planes: &'a [Plane],
) -> impl Iterator<Item = Vec<Datum>> {
    let (columns, layout) = (&schema.tables[table].columns, schema.table_layout(table));
    let tags = &planes[layout.tag];
    (0..tags.len()).filter(|&row| tags.get(row)).map(move |row| {
        columns
            .iter()
            .zip(&layout.columns)
            .map(|(column, field)| decode(planes, row, column, field))
            .collect()
    })
}

/// As [`rows_in`], for one column.
pub fn values_in<'a>(
    schema: &'a Schema,
    (table, column): (usize, usize),
    planes: &'a [Plane],
) -> impl Iterator<Item = Datum> {
    let layout = schema.table_layout(table);
    let (tags, field, column) =
        (&planes[layout.tag], &layout.columns[column], &schema.tables[table].columns[column]);
    (0..tags.len()).filter(|&row| tags.get(row)).map(move |row| decode(planes, row, column, field))
}

/// Undoes [`encode`].
fn decode(planes: &[Plane], row: usize, column: &Column, field: &Field) -> Datum {
    let number =
        |bits: &[Plane]| bits.iter().rev().fold(0, |sum, plane| sum << 1 | u128::from(plane.get(row)));
    let bits = &planes[field.value.clone()];
    match &column.encoding {
        _ if field.null.is_some_and(|null| planes[null].get(row)) => Datum::Null,
        Encoding::Offset { min, .. } => {
            column.ty.datum(min.wrapping_add_unsigned(number(bits))).expect("it was a value of the column")
        }
        Encoding::Dictionary(strings) => Datum::Text(strings[number(bits) as usize].clone()),
        Encoding::Bytes(_) => {
            let bytes = bits.rchunks(8).map(|byte| number(byte) as u8).take_while(|&byte| byte != 0);
            Datum::Text(String::from_utf8(bytes.collect()).expect("it was a text"))
        }
    }
}

fn wrong_type(column: &Column) -> String {
    format!("must be of type {}", column.ty)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_row_that_breaks_a_rule_leaves_nothing_behind() {
        let schema = Schema::parse("CREATE TABLE t (a INT, b INT CHECK (b >= a))", 1).unwrap();
        let mut builder = BatchBuilder::new(&schema, 1);
        let refusal = builder.push(0, &[Datum::Integer(2), Datum::Integer(1)]);
        assert_eq!(refusal, Err(vec![Violation { column: 1, rule: "must keep to CHECK (b >= a)".into() }]));
        builder.push(0, &[Datum::Null, Datum::Null]).unwrap();
        let batch = builder.finish().unwrap();
        assert_eq!(batch.planes[0][0][0], Plane::from_fn(64, |row| row == 0));
    }
}
