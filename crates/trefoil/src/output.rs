//! An answer as a table, CSV, JSON or Parquet.

use std::error::Error;
use std::io::{self, IsTerminal, Write};
use std::sync::Arc;

use arrow_array::{
    ArrayRef, BooleanArray, Date32Array, Decimal128Array, Float64Array, Int64Array, RecordBatch, StringArray,
    TimestampMicrosecondArray,
};
use comfy_table::{CellAlignment, Row, Table};
use parquet::arrow::ArrowWriter;
use trefoil_operators::{Kind, Rows};
use trefoil_schema::{Datum, Type};

use crate::failure::{Blame, Failure};

#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum Format {
    Table,
    Csv,
    Json,
    Parquet,
}

impl Format {
    /// Refuses before a query runs what could not be shown after it.
    pub fn check_destination(self) -> Result<(), Failure> {
        if self == Format::Parquet && io::stdout().is_terminal() {
            return Err(Failure::bad_input("Parquet is not for a terminal; add `> FILE`"));
        }
        Ok(())
    }
}

/// Writes `rows` to standard output. A reader that leaves early, as `head` does, is no error.
pub fn print(rows: &Rows, format: Format) -> Result<(), Failure> {
    let bytes = match format {
        Format::Table => table(rows).into_bytes(),
        Format::Csv => csv(rows).into_bytes(),
        Format::Json => json(rows).into_bytes(),
        Format::Parquet => parquet(rows).or_bad_input("writing Parquet")?,
    };
    match io::stdout().write_all(&bytes).and_then(|()| io::stdout().flush()) {
        Err(error) if error.kind() == io::ErrorKind::BrokenPipe => Ok(()),
        written => written.or_bad_input("standard output"),
    }
}

/// Cells laid out as `psql` does it.
pub fn grid(headings: impl Into<Row>, rows: impl IntoIterator<Item = Vec<String>>) -> Table {
    let mut table = Table::new();
    table.load_preset("     -+ |          ").set_header(headings).add_rows(rows);
    table
}

fn table(Rows { columns, rows }: &Rows) -> String {
    let cells = rows.iter().map(|row| row.iter().map(Datum::to_string).collect());
    let mut table = grid(columns.iter().map(|column| &column.name), cells);
    for (column, heading) in table.column_iter_mut().zip(columns) {
        if matches!(heading.kind, Kind::Integer | Kind::Decimal { .. } | Kind::Double) {
            column.set_cell_alignment(CellAlignment::Right);
        }
    }
    format!("{}\n({} row{})\n", table.trim_fmt(), rows.len(), if rows.len() == 1 { "" } else { "s" })
}

/// NULL is an empty field and the empty string a quoted one, a difference that CSV libraries do not make.
fn csv(Rows { columns, rows }: &Rows) -> String {
    let quote = |text: &str| {
        let is_plain = !text.is_empty() && !text.contains([',', '"', '\n', '\r']);
        if is_plain { text.to_owned() } else { format!("\"{}\"", text.replace('"', "\"\"")) }
    };
    let field = |datum: &Datum| if let Datum::Text(text) = datum { quote(text) } else { datum.to_string() };
    let header: Vec<String> = columns.iter().map(|column| quote(&column.name)).collect();
    let lines = [header].into_iter().chain(rows.iter().map(|row| row.iter().map(field).collect()));
    lines.map(|fields| fields.join(",") + "\n").collect()
}

/// An array of objects. Numbers keep all their digits, and columns their order.
fn json(Rows { columns, rows }: &Rows) -> String {
    let string = |text: &str| serde_json::Value::from(text).to_string();
    let value = |datum: &Datum| match datum {
        Datum::Null => "null".to_owned(),
        Datum::Boolean(value) => value.to_string(),
        Datum::Integer(_) | Datum::Decimal { .. } => datum.to_string(),
        Datum::Date(_) | Datum::Timestamp(_) | Datum::Text(_) => string(&datum.to_string()),
    };
    let object = |row: &Vec<Datum>| {
        let members = columns
            .iter()
            .zip(row)
            .map(|(column, datum)| format!("{}: {}", string(&column.name), value(datum)));
        format!("\n  {{{}}}", members.collect::<Vec<_>>().join(", "))
    };
    format!("[{}\n]\n", rows.iter().map(object).collect::<Vec<_>>().join(","))
}

fn parquet(Rows { columns, rows }: &Rows) -> Result<Vec<u8>, Box<dyn Error>> {
    let mut arrays = Vec::new();
    for (index, column) in columns.iter().enumerate() {
        let values: Vec<&Datum> = rows.iter().map(|row| &row[index]).collect();
        arrays.push((&column.name, array(column.kind, &values)?, true));
    }
    let batch = RecordBatch::try_from_iter_with_nullable(arrays)?;
    let mut writer = ArrowWriter::try_new(Vec::new(), batch.schema(), None)?;
    writer.write(&batch)?;
    Ok(writer.into_inner()?)
}

fn array(kind: Kind, values: &[&Datum]) -> Result<ArrayRef, Box<dyn Error>> {
    let ordinals = |ty: Type| values.iter().map(move |datum| ty.ordinal(datum));
    let texts = || values.iter().map(|&datum| (*datum != Datum::Null).then(|| datum.to_string()));
    let decimals = |scale: u8| {
        let units: Decimal128Array = ordinals(Type::Decimal { precision: 38, scale }).collect();
        units.with_precision_and_scale(38, scale as i8).map(Arc::new)
    };
    Ok(match kind {
        Kind::Boolean => {
            Arc::new(ordinals(Type::Boolean).map(|v| v.map(|v| v == 1)).collect::<BooleanArray>())
        }
        Kind::Integer if values.iter().any(|datum| matches!(datum, Datum::Decimal { .. })) => decimals(0)?,
        Kind::Integer => {
            Arc::new(ordinals(Type::BigInt).map(|v| v.map(|v| v as i64)).collect::<Int64Array>())
        }
        Kind::Decimal { scale } => decimals(scale)?,
        Kind::Double => Arc::new(texts().map(|text| text?.parse().ok()).collect::<Float64Array>()),
        Kind::Date => Arc::new(ordinals(Type::Date).map(|v| v.map(|v| v as i32)).collect::<Date32Array>()),
        Kind::Timestamp => Arc::new(
            ordinals(Type::Timestamp).map(|v| v.map(|v| v as i64)).collect::<TimestampMicrosecondArray>(),
        ),
        Kind::Text => Arc::new(texts().collect::<StringArray>()),
    })
}

#[cfg(test)]
mod tests {
    use parquet::arrow::arrow_reader::ParquetRecordBatchReader;
    use trefoil_operators::Heading;

    use super::*;

    fn sample() -> Rows {
        let kinds = [("a, b", Kind::Text), ("total", Kind::Decimal { scale: 2 }), ("day", Kind::Date)];
        let rows = vec![
            vec![Datum::Text(String::new()), Datum::Decimal { units: -150, scale: 2 }, Datum::Date(1)],
            vec![Datum::Text("say \"no\"".into()), Datum::Null, Datum::Null],
        ];
        Rows { columns: kinds.map(|(name, kind)| Heading { name: name.into(), kind }).into(), rows }
    }

    #[test]
    fn csv_tells_null_from_the_empty_string() {
        assert_eq!(csv(&sample()), "\"a, b\",total,day\n\"\",-1.50,1970-01-02\n\"say \"\"no\"\"\",,\n");
    }

    #[test]
    fn json_has_numbers_strings_and_nulls() {
        let want = serde_json::json!([
            {"a, b": "", "total": -1.5, "day": "1970-01-02"},
            {"a, b": "say \"no\"", "total": null, "day": null},
        ]);
        assert_eq!(serde_json::from_str::<serde_json::Value>(&json(&sample())).unwrap(), want);
    }

    #[test]
    fn parquet_keeps_types_and_nulls() {
        let mut file = tempfile::tempfile().unwrap();
        file.write_all(&parquet(&sample()).unwrap()).unwrap();
        let batch = ParquetRecordBatchReader::try_new(file, 10).unwrap().next().unwrap().unwrap();
        let totals = batch.column(1).as_any().downcast_ref::<Decimal128Array>().unwrap();
        assert_eq!((totals.value_as_string(0).as_str(), batch.column(2).null_count()), ("-1.50", 1));
    }
}
