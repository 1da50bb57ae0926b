//! An answer as CSV, JSON or Parquet.

use std::error::Error;
use std::sync::Arc;

use arrow_array::{
    ArrayRef, BooleanArray, Date32Array, Decimal128Array, Float64Array, Int64Array, RecordBatch, StringArray,
    TimestampMicrosecondArray,
};
use parquet::arrow::ArrowWriter;
use trefoil_operators::{Heading, Kind, Rows};
use trefoil_schema::{Datum, Type};

/// The most that a decimal of 128 bits has.
const DECIMAL_DIGITS: u8 = 38;

/// NULL is an empty field and the empty string a quoted one, a difference that CSV libraries do not make.
pub fn csv(Rows { columns, rows, .. }: &Rows) -> String {
    let quote = |text: &str| {
        // To PostgreSQL's COPY, a line of `\.` is the end of the rows.
        let is_plain = !["", "\\."].contains(&text) && !text.contains([',', '"', '\n', '\r']);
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
    let names = Heading::distinct_names(columns);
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
    for (index, (column, name)) in columns.iter().zip(Heading::distinct_names(columns)).enumerate() {
        let values: Vec<&Datum> = rows.iter().map(|row| &row[index]).collect();
        arrays.push((name, array(column.kind, &values), true));
    }
    let batch = RecordBatch::try_from_iter_with_nullable(arrays)?;
    let mut writer = ArrowWriter::try_new(Vec::new(), batch.schema(), None)?;
    writer.write(&batch)?;
    Ok(writer.into_inner()?)
}

fn array(kind: Kind, values: &[&Datum]) -> ArrayRef {
    let ordinals = |ty: Type| values.iter().map(move |datum| ty.ordinal(datum));
    let texts = || values.iter().map(|&datum| (*datum != Datum::Null).then(|| datum.to_string()));
    // Readers take no wider decimal, and only a text keeps all digits of one that is.
    let decimals = |least_scale| -> ArrayRef {
        match exact_decimals(values, least_scale) {
            Some(decimals) => Arc::new(decimals),
            None => Arc::new(texts().collect::<StringArray>()),
        }
    };
    match kind {
        Kind::Boolean => {
            Arc::new(ordinals(Type::Boolean).map(|v| v.map(|v| v == 1)).collect::<BooleanArray>())
        }
        Kind::Integer if values.iter().any(|datum| matches!(datum, Datum::Decimal { .. })) => decimals(0),
        Kind::Integer => {
            Arc::new(ordinals(Type::BigInt).map(|v| v.map(|v| v as i64)).collect::<Int64Array>())
        }
        Kind::Decimal { scale } => decimals(scale),
        Kind::Numeric => decimals(0),
        Kind::Double => Arc::new(texts().map(|text| text?.parse().ok()).collect::<Float64Array>()),
        Kind::Date => Arc::new(ordinals(Type::Date).map(|v| v.map(|v| v as i32)).collect::<Date32Array>()),
        Kind::Timestamp => Arc::new(
            ordinals(Type::Timestamp).map(|v| v.map(|v| v as i64)).collect::<TimestampMicrosecondArray>(),
        ),
        Kind::Text => Arc::new(texts().collect::<StringArray>()),
    }
}

/// With as many digits after the point as any of them has, if all then fit.
fn exact_decimals(values: &[&Datum], least_scale: u8) -> Option<Decimal128Array> {
    let scales = values.iter().map(|datum| if let Datum::Decimal { scale, .. } = datum { *scale } else { 0 });
    let scale = scales.fold(least_scale, u8::max);
    let ty = Type::Decimal { precision: DECIMAL_DIGITS, scale };
    let units =
        |datum: &&Datum| if **datum == Datum::Null { Some(None) } else { ty.ordinal(datum).map(Some) };
    let units: Decimal128Array = values.iter().map(units).collect::<Option<_>>()?;
    units.validate_decimal_precision(DECIMAL_DIGITS).ok()?;
    units.with_precision_and_scale(DECIMAL_DIGITS, scale.try_into().ok()?).ok()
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
    fn no_row_of_a_csv_passes_for_the_end_of_the_rows() {
        let columns = vec![Heading { name: "x".into(), kind: Kind::Text }];
        let rows = Rows { columns, rows: vec![vec![Datum::Text("\\.".into())]], suppression: None };
        assert_eq!(csv(&rows), "x\n\"\\.\"\n");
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

    #[test]
    fn parquet_keeps_every_digit_of_a_numeric() {
        let decimal = |units, scale| Datum::Decimal { units, scale };
        for (kind, values, written) in [
            (Kind::Numeric, [decimal((1 << 53) + 1, 0), decimal(-5, 1)], ["9007199254740993.0", "-0.5"]),
            (Kind::Numeric, [decimal(10_i128.pow(30), 0), decimal(1, 60)], ["", ""]),
            (Kind::Decimal { scale: 0 }, [decimal(i128::MAX, 0), decimal(1, 0)], ["", ""]),
            (Kind::Decimal { scale: 40 }, [decimal(1, 40), decimal(2, 40)], ["", ""]),
        ] {
            let rows = values.iter().chain([&Datum::Null]).map(|datum| vec![datum.clone()]).collect();
            let rows = Rows { columns: vec![Heading { name: "x".into(), kind }], rows, suppression: None };
            let batches = ParquetRecordBatchReader::try_new(bytes::Bytes::from(parquet(&rows).unwrap()), 10);
            let column = batches.unwrap().next().unwrap().unwrap().column(0).clone();
            assert_eq!(column.null_count(), 1);
            for row in 0..2 {
                let any = column.as_any();
                match any.downcast_ref::<StringArray>() {
                    Some(texts) => {
                        assert_eq!((texts.value(row), written[row]), (&*values[row].to_string(), ""))
                    }
                    None => {
                        let decimals = any.downcast_ref::<Decimal128Array>();
                        assert_eq!(decimals.map(|it| it.value_as_string(row)).as_deref(), Some(written[row]));
                    }
                }
            }
        }
    }
}
