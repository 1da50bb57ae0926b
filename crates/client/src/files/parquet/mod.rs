//! Parquet. A column may have any type whose values convert to the table's without loss.

mod pandas;
mod soundness;
mod units;
mod values;

use std::error::Error;
use std::fs::File;

use arrow_array::Array;
use arrow_schema::DataType;
use pandas::Frame;
use parquet::arrow::ProjectionMask;
use parquet::arrow::arrow_reader::{
    ArrowReaderMetadata, ArrowReaderOptions, ParquetRecordBatchReader, ParquetRecordBatchReaderBuilder,
};
use parquet::file::metadata::FileMetaData;
use trefoil_schema::Datum;
use values::Values;

use super::{Dialect, Problem, Sink};

/// The first bytes of every Parquet file.
pub(super) const MAGIC: &[u8] = b"PAR1";

pub(super) fn read(file: File, sink: &mut Sink<'_, '_, '_>) -> Result<(), Problem> {
    // Without the writer's Arrow hints, there is one Arrow type for each Parquet type.
    let options = ArrowReaderOptions::new().with_skip_arrow_metadata(true);
    let footer = ArrowReaderMetadata::load(&file, options).map_err(|error| sink.unreadable(error))?;
    let frame = Frame::of(footer.metadata().file_metadata()).map_err(|why| sink.unreadable(why))?;
    let mut names: Vec<&str> = footer.schema().fields().iter().map(|field| field.name().as_str()).collect();
    let index =
        frame.range_index().filter(|it| !names.iter().any(|name| name.eq_ignore_ascii_case(&it.name)));
    let index_name = index.as_ref().map(|index| index.name.trim());
    names.extend(index_name);
    // pandas adds the rows' old numbers once some have been filtered out.
    let mut columns =
        sink.match_header(&names, |name| name.starts_with("__index_level_") || Some(name) == index_name)?;
    let index = index.and_then(|index| Some((columns.pop()??, index)));
    let fields: Vec<usize> = (0..columns.len()).filter(|&field| columns[field].is_some()).collect();

    let stated_rows = soundness::stated_rows(footer.metadata());
    let stated_rows = stated_rows.ok_or_else(|| sink.unreadable("its totals of rows differ"))?;
    if let Some((_, index)) = index.as_ref().filter(|(_, index)| !index.has_length(stated_rows)) {
        let why = format!("its index {} does not fit its rows; write it after reset_index()", index.name);
        return Err(sink.unreadable(why));
    }
    for batch in
        batches(file, footer, &frame, &fields, sink.dialect()).map_err(|error| sink.unreadable(error))?
    {
        let batch = batch.map_err(|error| sink.unreadable(error))?;
        let mut readers = Vec::new();
        for (array, &number) in batch.columns().iter().zip(columns.iter().flatten()) {
            let values = match sink.columns[number].token_key {
                // Data frames give any type to a column with no values.
                _ if array.logical_null_count() == array.len() => {
                    Some(Values::Typed(Box::new(|_| Datum::Null)))
                }
                Some(_) => values::identifiers(array),
                None => {
                    values::values(array, sink.table.columns[number].ty, sink.dialect().time_zone.is_some())
                }
            };
            let values = values.ok_or_else(|| wrong_type(sink, number, array.data_type()))?;
            readers.push((number, array.logical_nulls(), values));
        }
        for place in 0..batch.num_rows() {
            sink.begin_row(None);
            if let Some((number, index)) = &index {
                sink.set_text(*number, &index.value(sink.row.number - 1).to_string(), false)?;
            }
            for &(number, ref nulls, ref values) in &readers {
                match values {
                    _ if nulls.as_ref().is_some_and(|nulls| nulls.is_null(place)) => {
                        sink.set(number, Datum::Null)
                    }
                    Values::Typed(value) => sink.set(number, value(place)),
                    Values::Instants(value) => match value(place) {
                        Datum::Timestamp(micros) => sink.set(number, sink.columns[number].instant(micros)),
                        other => sink.set(number, other),
                    },
                    Values::Digits(value) => sink.set_text(number, &value(place).to_string(), false)?,
                    Values::Texts(texts) => sink.set_text(number, texts.value(place), false)?,
                    Values::Bytes(bytes) => match str::from_utf8(bytes.value(place)) {
                        Ok(text) => sink.set_text(number, text, false)?,
                        Err(_) => sink.report(Some(number), "must be UTF-8".to_owned())?,
                    },
                }
            }
            sink.end_row()?;
        }
    }
    match sink.row.number {
        rows if rows == stated_rows => Ok(()),
        rows => Err(sink.unreadable(format!("it says that it has {stated_rows} rows, and has {rows}"))),
    }
}

/// What the writer has noted under this `key`.
fn note<'a>(metadata: &'a FileMetaData, key: &str) -> Option<&'a str> {
    metadata.key_value_metadata()?.iter().find(|pair| pair.key == key)?.value.as_deref()
}

/// Reads these `fields` of a file, if it is sound.
fn batches(
    file: File,
    footer: ArrowReaderMetadata,
    frame: &Frame,
    fields: &[usize],
    dialect: &Dialect,
) -> Result<ParquetRecordBatchReader, Box<dyn Error>> {
    soundness::check_one_file(&file, footer.metadata())?;
    units::check_units(footer.metadata().file_metadata(), fields)?;
    let wanted = ProjectionMask::roots(footer.parquet_schema(), fields.iter().copied());
    let footer = units::with_int96_in_micros(&file, footer, frame, &wanted, dialect)?;
    let builder = ParquetRecordBatchReaderBuilder::new_with_metadata(file, footer);
    Ok(builder.with_projection(wanted).with_batch_size(8192).build()?)
}

fn wrong_type(sink: &Sink<'_, '_, '_>, number: usize, found: &DataType) -> Problem {
    let column = &sink.table.columns[number];
    let found = match found {
        DataType::Timestamp(_, Some(_)) => format!("times with a zone; {}", super::times::NAME_THE_ZONE),
        other => other.to_string(),
    };
    let message = match sink.columns[number].token_key {
        Some(_) => format!("must have identifiers, as texts or integers, but the file has {found}"),
        None => format!("must be of type {}, but the file has {found}", column.ty),
    };
    Problem { column: Some(column.name.clone()), ..sink.problem(message) }
}
