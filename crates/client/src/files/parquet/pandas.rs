//! What pandas keeps only in a file's metadata.

use parquet::file::metadata::FileMetaData;
use serde::Deserialize;
use serde_json::Value;
use trefoil_schema::Datum;

/// Empty for a file from another writer.
#[derive(Default, Deserialize)]
#[serde(default)]
pub(super) struct Frame {
    index_columns: Vec<Value>,
    columns: Vec<Value>,
}

/// A named index of evenly spaced numbers. No column has them.
#[derive(Deserialize)]
pub(super) struct RangeIndex {
    pub name: String,
    start: i64,
    stop: i64,
    step: i64,
}

impl Frame {
    pub(super) fn of(metadata: &FileMetaData) -> Result<Frame, String> {
        let text = super::note(metadata, "pandas").unwrap_or("{}");
        // Python writes these among a frame's attributes, though JSON has no such numbers.
        let text = text.replace(": NaN", ": 0").replace(": Infinity", ": 0").replace(": -Infinity", ": 0");
        serde_json::from_str(&text).map_err(|error| format!("its metadata from pandas is damaged: {error}"))
    }

    pub(super) fn range_index(&self) -> Option<RangeIndex> {
        self.index_columns.iter().find_map(|index| RangeIndex::deserialize(index).ok())
    }

    /// Whether it says that this column has times without a zone.
    pub(super) fn has_no_zone(&self, name: &str) -> bool {
        self.columns.iter().any(|column| column["field_name"] == name && column["pandas_type"] == "datetime")
    }
}

impl RangeIndex {
    /// Rows count from 0.
    pub(super) fn value(&self, row: u64) -> Datum {
        Datum::Decimal { units: i128::from(self.start) + i128::from(self.step) * i128::from(row), scale: 0 }
    }

    /// A file that was cut from a frame may still have the whole frame's range.
    pub(super) fn has_length(&self, rows: u64) -> bool {
        self.step != 0 && self.start.abs_diff(self.stop).div_ceil(self.step.unsigned_abs()) == rows
    }
}
