//! Which files of a folder are a table's parts.

use std::collections::BTreeSet;
use std::error::Error;
use std::ffi::OsString;
use std::fs::{self, File};
use std::path::{Path, PathBuf};

use parquet::file::metadata::ParquetMetaDataReader;
use serde::Deserialize;

type Outcome<T> = Result<T, Box<dyn Error>>;

/// The file itself, or the files of a folder without the marks and checksums that exporters leave among them.
pub(super) fn parts_of(path: &Path) -> Outcome<Vec<PathBuf>> {
    if !path.is_dir() {
        return Ok(vec![path.to_owned()]);
    }
    let (mut parts, mut marks) = (BTreeSet::new(), Vec::new());
    for entry in fs::read_dir(path)? {
        let name = entry?.file_name();
        // Its name may hold a column's value. Or it says which parts count, as `_delta_log` and `_temporary` do.
        if path.join(&name).is_dir() {
            let why =
                format!("it holds the folder {}; export the table whole, with no partitions", name.display());
            return Err(why.into());
        }
        match name.as_encoded_bytes() {
            [b'.', ..] => {}
            [b'_', ..] => marks.push(name.to_string_lossy().into_owned()),
            _ => _ = parts.insert(name),
        }
    }
    if parts.is_empty() {
        return Err("it is a folder with no parts".into());
    }
    if let Some((list, listed)) = listed_parts(path, &marks)? {
        // A part with no rows has no place in `_metadata`.
        let counts = |part: &&OsString| !is_parquet_without_rows(&path.join(part));
        if let Some(odd) = parts.symmetric_difference(&listed).find(counts) {
            let fault = match parts.contains(odd) {
                true => format!("is not in its {list}, and may be left from another export"),
                false => format!("is in its {list}, and is missing"),
            };
            return Err(format!("the part {} {fault}; export into an empty folder", odd.display()).into());
        }
    }
    Ok(parts.iter().map(|part| path.join(part)).collect())
}

/// What Databricks writes for each job.
#[derive(Deserialize)]
struct Commit {
    added: Vec<String>,
    removed: Vec<String>,
}

/// The one of the `marks` that says which parts count, and those parts.
fn listed_parts<'a>(folder: &Path, marks: &'a [String]) -> Outcome<Option<(&'a str, BTreeSet<OsString>)>> {
    let (mut list, mut added, mut removed) = (None, BTreeSet::new(), BTreeSet::new());
    for name in marks {
        if let Some(job) = name.strip_prefix("_started_")
            && !marks.contains(&format!("_committed_{job}"))
        {
            let why = format!(
                "it has {name} and no _committed_{job}, so that job has failed or still runs; export into an empty \
                 folder, and wait for the end"
            );
            return Err(why.into());
        }
        if ["_SUCCESS", "_common_metadata", "_started_"].iter().any(|start| name.starts_with(start)) {
            continue;
        }
        let damaged = |error: &dyn Error| format!("its {name} is damaged: {error}");
        let file = File::open(folder.join(name))?;
        if name == "_metadata" {
            let footer = ParquetMetaDataReader::new().parse_and_finish(&file).map_err(|it| damaged(&it))?;
            let chunks = footer.row_groups().iter().flat_map(|group| group.columns());
            added.extend(chunks.filter_map(|chunk| chunk.file_path().map(str::to_owned)));
        } else if name.starts_with("_committed_") {
            let commit: Commit =
                serde_json::from_reader(std::io::BufReader::new(file)).map_err(|it| damaged(&it))?;
            added.extend(commit.added);
            removed.extend(commit.removed);
        } else if file.metadata()?.len() == 0 {
            continue;
        } else {
            let why = format!(
                "{name} may be a part, or say which parts count; remove it, or give each part as a file"
            );
            return Err(why.into());
        }
        list = Some(name.as_str());
    }
    Ok(list.map(|list| (list, added.difference(&removed).map(OsString::from).collect())))
}

fn is_parquet_without_rows(path: &Path) -> bool {
    let footer =
        File::open(path).ok().and_then(|file| ParquetMetaDataReader::new().parse_and_finish(&file).ok());
    footer.is_some_and(|footer| footer.file_metadata().num_rows() == 0)
}
