//! Parquet. A column may have any type whose values convert to the table's without loss.

use std::fs::File;

use arrow_array::cast::AsArray;
use arrow_array::{Array, ArrowPrimitiveType, types};
use arrow_schema::{DataType, TimeUnit};
use parquet::arrow::arrow_reader::{ArrowReaderOptions, ParquetRecordBatchReaderBuilder};
use trefoil_schema::{Column, Datum, Type};

use super::{Problem, Sink, whole_file};

/// The first bytes of every Parquet file.
pub(super) const MAGIC: &[u8] = b"PAR1";

/// Gives the value in a row that is not NULL.
type Values<'a> = Box<dyn Fn(usize) -> Datum + 'a>;

pub(super) fn read(file: File, sink: &mut Sink<'_, '_>) -> Result<(), Problem> {
    // Without the writer's Arrow hints, there is one Arrow type for each Parquet type.
    let options = ArrowReaderOptions::new().with_skip_arrow_metadata(true);
    let builder = ParquetRecordBatchReaderBuilder::try_new_with_options(file, options);
    let builder = builder.map_err(|error| sink.unreadable(error))?;
    let names: Vec<&str> = builder.schema().fields().iter().map(|field| field.name().as_str()).collect();
    let columns = sink.match_header(&names)?;

    let mut row = vec![Datum::Null; sink.table.columns.len()];
    for batch in builder.with_batch_size(8192).build().map_err(|error| sink.unreadable(error))? {
        let batch = batch.map_err(|error| sink.unreadable(error))?;
        let mut readers = Vec::new();
        for (array, &number) in batch.columns().iter().zip(&columns) {
            let column = &sink.table.columns[number];
            let values =
                values(array, column.ty).ok_or_else(|| wrong_type(sink, column, array.data_type()))?;
            readers.push((number, array.logical_nulls(), values));
        }
        for place in 0..batch.num_rows() {
            for (number, nulls, values) in &readers {
                let is_null = nulls.as_ref().is_some_and(|nulls| nulls.is_null(place));
                row[*number] = if is_null { Datum::Null } else { values(place) };
            }
            sink.row(None, &row)?;
        }
    }
    Ok(())
}

fn wrong_type(sink: &Sink<'_, '_>, column: &Column, found: &DataType) -> Problem {
    let message = format!("must be of type {}, but the file has {found}", column.ty);
    Problem { column: Some(column.name.clone()), ..whole_file(sink.file, message) }
}

/// A value with no exact [`Datum`] is passed on as text, to be refused with its row's number.
fn values(array: &dyn Array, ty: Type) -> Option<Values<'_>> {
    let spelled = move |text: &str| ty.parse(text).unwrap_or_else(|| Datum::Text(text.to_owned()));
    let is_text = matches!(ty, Type::Text { .. });
    Some(match *array.data_type() {
        DataType::Null => Box::new(|_| Datum::Null),
        DataType::Utf8 => {
            let strings = array.as_string::<i32>();
            Box::new(move |row| spelled(strings.value(row)))
        }
        DataType::Boolean => Box::new(|row| Datum::Boolean(array.as_boolean().value(row))),
        DataType::Int8 => each::<types::Int8Type>(array, integer),
        DataType::Int16 => each::<types::Int16Type>(array, integer),
        DataType::Int32 => each::<types::Int32Type>(array, integer),
        DataType::Int64 => each::<types::Int64Type>(array, integer),
        DataType::UInt8 => each::<types::UInt8Type>(array, integer),
        DataType::UInt16 => each::<types::UInt16Type>(array, integer),
        DataType::UInt32 => each::<types::UInt32Type>(array, integer),
        DataType::UInt64 => {
            each::<types::UInt64Type>(array, |units| Datum::Decimal { units: units.into(), scale: 0 })
        }
        DataType::Decimal128(_, scale) => {
            let scale = scale.try_into().ok()?;
            each::<types::Decimal128Type>(array, move |units| Datum::Decimal { units, scale })
        }
        DataType::Date32 => each::<types::Date32Type>(array, Datum::Date),
        _ if is_text => return None,
        // Data frames turn an integer column with gaps into floats. A float counts as the shortest
        // decimal that reads back as it.
        DataType::Float32 => each::<types::Float32Type>(array, move |value| spelled(&value.to_string())),
        DataType::Float64 => each::<types::Float64Type>(array, move |value| spelled(&value.to_string())),
        DataType::Timestamp(TimeUnit::Millisecond, _) => {
            each::<types::TimestampMillisecondType>(array, |millis| {
                Datum::Timestamp(millis.saturating_mul(1000))
            })
        }
        DataType::Timestamp(TimeUnit::Microsecond, _) => {
            each::<types::TimestampMicrosecondType>(array, Datum::Timestamp)
        }
        DataType::Timestamp(TimeUnit::Nanosecond, _) => {
            each::<types::TimestampNanosecondType>(array, |nanos| {
                if nanos % 1000 == 0 {
                    Datum::Timestamp(nanos / 1000)
                } else {
                    Datum::Text(format!("{nanos} ns"))
                }
            })
        }
        _ => return None,
    })
}

fn each<'a, T: ArrowPrimitiveType>(
    array: &'a dyn Array,
    datum: impl Fn(T::Native) -> Datum + 'a,
) -> Values<'a> {
    let values = array.as_primitive::<T>().values();
    Box::new(move |row| datum(values[row]))
}

fn integer(value: impl Into<i64>) -> Datum {
    Datum::Integer(value.into())
}
