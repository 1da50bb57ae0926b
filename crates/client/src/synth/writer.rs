//! Writes the rows of one table to one file.

use std::fs::File;
use std::io::{self, BufWriter, Write};
use std::path::Path;
use std::sync::Arc;

use arrow_array::{
    ArrayRef, BooleanArray, Date32Array, Decimal128Array, Int64Array, RecordBatch, StringArray,
    TimestampMicrosecondArray,
};
use parquet::arrow::ArrowWriter;
use parquet::basic::Compression;
use parquet::file::properties::WriterProperties;
use trefoil_schema::{Datum, Table, Type};

use super::Format;

const ROWS_AT_ONCE: usize = 8192;

pub(super) struct Writer<'a> {
    table: &'a Table,
    pending: Vec<Vec<Datum>>,
    output: Output,
}

enum Output {
    Csv(BufWriter<File>),
    Parquet(Box<ArrowWriter<File>>),
}

impl<'a> Writer<'a> {
    pub fn create(path: &Path, table: &'a Table, format: Format) -> io::Result<Writer<'a>> {
        let mut file = File::create(path)?;
        let output = match format {
            Format::Csv => {
                let names: Vec<&str> = table.columns.iter().map(|column| column.name.as_str()).collect();
                writeln!(file, "{}", names.join(","))?;
                Output::Csv(BufWriter::new(file))
            }
            Format::Parquet => {
                let properties = WriterProperties::builder().set_compression(Compression::SNAPPY).build();
                let schema = record_batch(table, &[])?.schema();
                Output::Parquet(Box::new(ArrowWriter::try_new(file, schema, Some(properties))?))
            }
        };
        Ok(Writer { table, pending: Vec::new(), output })
    }

    pub fn push(&mut self, row: Vec<Datum>) -> io::Result<()> {
        self.pending.push(row);
        if self.pending.len() < ROWS_AT_ONCE { Ok(()) } else { self.write_pending() }
    }

    pub fn finish(mut self) -> io::Result<()> {
        self.write_pending()?;
        match self.output {
            Output::Csv(mut file) => file.flush(),
            Output::Parquet(file) => Ok(file.close().map(drop)?),
        }
    }

    fn write_pending(&mut self) -> io::Result<()> {
        let rows = std::mem::take(&mut self.pending);
        match &mut self.output {
            // No synthetic value is empty or needs quotes.
            Output::Csv(file) => rows.iter().try_for_each(|row| {
                writeln!(file, "{}", row.iter().map(Datum::to_string).collect::<Vec<_>>().join(","))
            }),
            Output::Parquet(file) => Ok(file.write(&record_batch(self.table, &rows)?)?),
        }
    }
}

fn record_batch(table: &Table, rows: &[Vec<Datum>]) -> io::Result<RecordBatch> {
    let columns = table.columns.iter().enumerate().map(|(number, column)| {
        (&column.name, array(column.ty, rows.iter().map(|row| &row[number])), column.nullable)
    });
    RecordBatch::try_from_iter_with_nullable(columns).map_err(io::Error::other)
}

fn array<'a>(ty: Type, values: impl Iterator<Item = &'a Datum> + Clone) -> ArrayRef {
    let ordinals = values.clone().map(|value| ty.ordinal(value));
    match ty {
        Type::Boolean => Arc::new(ordinals.map(|n| Some(n? != 0)).collect::<BooleanArray>()),
        Type::SmallInt | Type::Integer | Type::BigInt => {
            Arc::new(ordinals.map(|n| Some(n? as i64)).collect::<Int64Array>())
        }
        Type::Decimal { precision, scale } => {
            let data_type = arrow_schema::DataType::Decimal128(precision, scale.cast_signed());
            Arc::new(ordinals.collect::<Decimal128Array>().with_data_type(data_type))
        }
        Type::Date => Arc::new(ordinals.map(|n| Some(n? as i32)).collect::<Date32Array>()),
        Type::Timestamp => Arc::new(ordinals.map(|n| Some(n? as i64)).collect::<TimestampMicrosecondArray>()),
        Type::Text { .. } => Arc::new(
            values.map(|value| (*value != Datum::Null).then(|| value.to_string())).collect::<StringArray>(),
        ),
    }
}
