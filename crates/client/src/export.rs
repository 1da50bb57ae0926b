//! An answer as CSV, JSON or Parquet.

use std::collections::HashSet;
use std::error::Error;
use std::sync::Arc;

use arrow_array::{
    ArrayRef, BooleanArray, Date32Array, Decimal128Array, Float64Array, Int64Array, RecordBatch, StringArray,
    TimestampMicrosecondArray,
};
use parquet::arrow::ArrowWriter;
use trefoil_operators::{Heading, Kind, Rows};
use trefoil_schema::{Datum, Type};

/// NULL is an empty field and the empty string a quoted one, a difference that CSV libraries do not make.
pub fn csv(Rows { columns, rows, .. }: &Rows) -> String {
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
pub fn json(Rows { columns, rows, .. }: &Rows) -> String {
    let string = |text: &str| serde_json::Value::from(text).to_string();
    let value = |datum: &Datum| match datum {
        Datum::Null => "null".to_owned(),
        Datum::Boolean(value) => value.to_string(),
        Datum::Integer(_) | Datum::Decimal { .. } => datum.to_string(),
        Datum::Date(_) | Datum::Timestamp(_) | Datum::Text(_) => string(&datum.to_string()),
    };
    let names = distinct_names(columns);
    let object = |row: &Vec<Datum>| {
        let members =
            names.iter().zip(row).map(|(name, datum)| format!("{}: {}", string(name), value(datum)));
        format!("\n  {{{}}}", members.collect::<Vec<_>>().join(", "))
    };
    format!("[{}\n]\n", rows.iter().map(object).collect::<Vec<_>>().join(","))
}

/// One row group, in which every column may be NULL.
pub fn parquet(Rows { columns, rows, .. }: &Rows) -> Result<Vec<u8>, Box<dyn Error>> {
    let mut arrays = Vec::new();
    for (index, (column, name)) in columns.iter().zip(distinct_names(columns)).enumerate() {
        let values: Vec<&Datum> = rows.iter().map(|row| &row[index]).collect();
        arrays.push((name, array(column.kind, &values)?, true));
    }
    let batch = RecordBatch::try_from_iter_with_nullable(arrays)?;
    let mut writer = ArrowWriter::try_new(Vec::new(), batch.schema(), None)?;
    writer.write(&batch)?;
    Ok(writer.into_inner()?)
}

/// Readers of JSON and Parquet keep one column of each name. So a second `sum` becomes `sum_2`, or the next that is free.
fn distinct_names(columns: &[Heading]) -> Vec<String> {
    let (mut taken, mut seen): (HashSet<_>, HashSet<_>) =
        (columns.iter().map(|column| column.name.clone()).collect(), HashSet::new());
    let mut distinct = Vec::new();
    for Heading { name, .. } in columns {
        let mut numbered = (2..).map(|number| format!("{name}_{number}"));
        let other = if seen.insert(name) { None } else { numbered.find(|it| taken.insert(it.clone())) };
        distinct.push(other.unwrap_or_else(|| name.clone()));
    }
    distinct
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
        Kind::Double | Kind::Numeric => {
            Arc::new(texts().map(|text| text?.parse().ok()).collect::<Float64Array>())
        }
        Kind::Date => Arc::new(ordinals(Type::Date).map(|v| v.map(|v| v as i32)).collect::<Date32Array>()),
        Kind::Timestamp => Arc::new(
            ordinals(Type::Timestamp).map(|v| v.map(|v| v as i64)).collect::<TimestampMicrosecondArray>(),
        ),
        Kind::Text => Arc::new(texts().collect::<StringArray>()),
    })
}

#[cfg(test)]
mod tests {
    use std::io::Write;

    use parquet::arrow::arrow_reader::ParquetRecordBatchReader;

    use super::*;

    fn sample() -> Rows {
        let kinds = [("a, b", Kind::Text), ("total", Kind::Decimal { scale: 2 }), ("day", Kind::Date)];
        let rows = vec![
            vec![Datum::Text(String::new()), Datum::Decimal { units: -150, scale: 2 }, Datum::Date(1)],
            vec![Datum::Text("say \"no\"".into()), Datum::Null, Datum::Null],
        ];
        Rows {
            columns: kinds.map(|(name, kind)| Heading { name: name.into(), kind }).into(),
            rows,
            suppression: None,
        }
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
    fn no_format_loses_a_column_of_a_repeated_name() {
        let columns = ["sum", "sum", "sum_2"].map(|name| Heading { name: name.into(), kind: Kind::Integer });
        let rows =
            Rows { columns: columns.into(), rows: vec![[1, 2, 3].map(Datum::Integer).into()], ..sample() };
        let want = serde_json::json!([{"sum": 1, "sum_3": 2, "sum_2": 3}]);
        assert_eq!(serde_json::from_str::<serde_json::Value>(&json(&rows)).unwrap(), want);
        let batch = ParquetRecordBatchReader::try_new(bytes::Bytes::from(parquet(&rows).unwrap()), 10);
        let schema = batch.unwrap().next().unwrap().unwrap().schema();
        assert!(schema.fields().iter().map(|field| field.name()).eq(["sum", "sum_3", "sum_2"]));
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
