//! Columns whose values would be read without the zone or the unit that they have.

use std::error::Error;
use std::fs::File;
use std::sync::Arc;

use arrow_schema::{DataType, FieldRef, Schema, TimeUnit};
use parquet::arrow::arrow_reader::{ArrowReaderMetadata, ArrowReaderOptions};
use parquet::arrow::{ARROW_SCHEMA_META_KEY, ProjectionMask, parquet_to_arrow_schema};
use parquet::basic::Type as PhysicalType;
use parquet::column::reader::get_typed_column_reader;
use parquet::data_type::{Int96, Int96Type};
use parquet::file::metadata::FileMetaData;
use parquet::file::reader::{FileReader, SerializedFileReader};

use super::pandas::Frame;
use crate::files::Dialect;
use crate::files::times::NAME_THE_ZONE;

/// A category of pandas is a dictionary of its values.
fn of_values(ty: &DataType) -> &DataType {
    if let DataType::Dictionary(_, values) = ty { values } else { ty }
}

/// Refuses durations and periods in these `fields`.
pub(super) fn check_units(metadata: &FileMetaData, fields: &[usize]) -> Result<(), String> {
    // Only the writer's Arrow hints tell a duration or a period of pandas from a number.
    let hinted = parquet_to_arrow_schema(metadata.schema_descr(), metadata.key_value_metadata()).map_err(|error| {
        format!("its types cannot be read ({error}); write it without columns of unusual types, such as Int128")
    })?;
    let has_unit = |field: &&FieldRef| {
        let ty = of_values(field.data_type());
        matches!(ty, DataType::Duration(_)) || ty.is_integer() && field.extension_type_name().is_some()
    };
    match fields.iter().filter_map(|&field| hinted.fields().get(field)).find(has_unit) {
        Some(field) => Err(format!("{} has durations or periods; write plain numbers", field.name())),
        None => Ok(()),
    }
}

/// Has the `wanted` INT96 times read as microseconds. As nanoseconds, those after 2262 would wrap round.
pub(super) fn with_int96_in_micros(
    file: &File,
    footer: ArrowReaderMetadata,
    frame: &Frame,
    wanted: &ProjectionMask,
    dialect: &Dialect,
) -> Result<ArrowReaderMetadata, Box<dyn Error>> {
    let (leaves, mut fields) = (footer.parquet_schema(), footer.schema().fields().to_vec());
    let is_old = |&leaf: &usize| {
        wanted.leaf_included(leaf) && leaves.column(leaf).physical_type() == PhysicalType::INT96
    };
    let metadata = footer.metadata().file_metadata();
    let hinted = super::note(metadata, ARROW_SCHEMA_META_KEY)
        .and_then(|_| parquet_to_arrow_schema(leaves, metadata.key_value_metadata()).ok());
    for leaf in (0..leaves.num_columns()).filter(is_old) {
        let field = fields.get_mut(leaves.get_column_root_idx(leaf)).ok_or("it has a group of no columns")?;
        let name = field.name();
        // Spark and others move these to UTC, and nothing in the column says so. Arrow and pandas say if they do not.
        let has_no_zone = match hinted.as_ref().and_then(|schema| schema.field_with_name(name).ok()) {
            Some(hint) => matches!(of_values(hint.data_type()), DataType::Timestamp(_, None)),
            None => frame.has_no_zone(name),
        };
        if !has_no_zone && dialect.time_zone.is_none() {
            let why = format!(
                "{name} has INT96 times, which Spark and Hive move to UTC; {NAME_THE_ZONE}. If their writer has not \
                 moved them, UTC leaves them as they are"
            );
            return Err(why.into());
        }
        if !are_whole_micros(file, leaf)? {
            return Err(format!("{name} has an INT96 time that is no whole number of microseconds").into());
        }
        let ty = DataType::Timestamp(TimeUnit::Microsecond, (!has_no_zone).then(|| "UTC".into()));
        *field = Arc::new(field.as_ref().clone().with_data_type(ty));
    }
    if fields[..] == footer.schema().fields()[..] {
        return Ok(footer);
    }
    let options = ArrowReaderOptions::new().with_schema(Arc::new(Schema::new(fields)));
    Ok(ArrowReaderMetadata::try_new(footer.metadata().clone(), options)?)
}

/// Whether the library's conversion neither cuts nor wraps any time of an INT96 column.
fn are_whole_micros(file: &File, leaf: usize) -> Result<bool, Box<dyn Error>> {
    let (reader, mut times) = (SerializedFileReader::new(file.try_clone()?)?, Vec::new());
    let is_whole = |time: Int96| {
        time.to_micros().wrapping_mul(1000) == time.to_nanos()
            && (time.to_micros() / 1_000_000).abs_diff(time.to_seconds()) <= 1
    };
    for group in 0..reader.num_row_groups() {
        let mut column =
            get_typed_column_reader::<Int96Type>(reader.get_row_group(group)?.get_column_reader(leaf)?);
        while column.read_records(8192, Some(&mut Vec::new()), Some(&mut Vec::new()), &mut times)?.0 > 0 {
            if !times.drain(..).all(is_whole) {
                return Ok(false);
            }
        }
    }
    Ok(true)
}
