//! Refuses a Parquet file of which the library would read only a part, or shifted values.

use std::fs::File;
use std::io::{self, BufReader, Read, Seek, SeekFrom};

use parquet::file::metadata::{ColumnChunkMetaData, ParquetMetaData, RowGroupMetaData};

use super::MAGIC;

/// Comes before each of the numbers with which a page's header begins.
const THRIFT_INTEGER: u8 = 0x15;
/// The first of them, as it is written.
const DICTIONARY_PAGE: u8 = 4;
/// These come before other fields of the metadata.
const THRIFT_COUNT: u8 = 0x16;
const THRIFT_OFFSET: u8 = 0x26;
const THRIFT_LIST: u8 = 0x19;
const THRIFT_STRUCTURE: u8 = 0x1c;
/// More than the metadata of a column has.
const METADATA_BYTES: u64 = 1 << 16;

/// The number of rows, if the footer, the row groups and their columns all agree on it.
pub(super) fn stated_rows(metadata: &ParquetMetaData) -> Option<u64> {
    let rows_of = |group: &RowGroupMetaData| {
        // A list has more values than rows, and is refused for its type.
        let mut flat = group.columns().iter().filter(|column| column.column_descr().max_rep_level() == 0);
        let is_even = flat.all(|column| column.num_values() == group.num_rows());
        u64::try_from(group.num_rows()).ok().filter(|_| is_even)
    };
    let total =
        metadata.row_groups().iter().try_fold(0_u64, |sum, group| sum.checked_add(rows_of(group)?))?;
    (u64::try_from(metadata.file_metadata().num_rows()) == Ok(total)).then_some(total)
}

/// Of files that were put end to end, the last one's footer may fit the first one's pages, and only those would be read.
/// The bytes that come before the last file are then as many as are left over before its footer.
pub(super) fn check_one_file(mut file: &File, metadata: &ParquetMetaData) -> io::Result<()> {
    let chunks = || metadata.row_groups().iter().flat_map(RowGroupMetaData::columns);
    let end = |start: Option<i64>, bytes: Option<i64>| start.unwrap_or(0).saturating_add(bytes.unwrap_or(0));
    let pages = |it: &ColumnChunkMetaData| {
        end(it.dictionary_page_offset().or(Some(it.data_page_offset())), Some(it.compressed_size()))
    };
    let indexes = |it: &ColumnChunkMetaData| {
        let columns = end(it.column_index_offset(), it.column_index_length().map(i64::from));
        let offsets = end(it.offset_index_offset(), it.offset_index_length().map(i64::from));
        columns.max(offsets).max(end(it.bloom_filter_offset(), it.bloom_filter_length().map(i64::from)))
    };
    let magic_bytes = MAGIC.len() as u64;
    let pages_end = chunks().map(pages).fold(magic_bytes as i64, i64::max);
    let named_end = chunks().map(indexes).fold(pages_end, i64::max);

    let (footer_end, mut length) = (file.seek(SeekFrom::End(-8))?, [0; 4]);
    file.read_exact(&mut length)?;
    let footer = footer_end.saturating_sub(u32::from_le_bytes(length).into());
    let left_over = footer.saturating_sub(named_end as u64);
    // Some writers leave a few bytes that they do not name, so the last file may begin sooner, even among the pages.
    file.seek(SeekFrom::Start(magic_bytes))?;
    let has_dictionary = chunks().any(|it| it.dictionary_page_offset() == Some(magic_bytes as i64));
    let mut latest = 0_u64;
    for (place, byte) in (magic_bytes..).zip(BufReader::new(file).take(left_over + magic_bytes).bytes()) {
        latest = latest << 8 | u64::from(byte?);
        let [magic @ .., field, page_type, next_field, _] = latest.to_be_bytes();
        // There a value may look like its first bytes, but is not followed by the header of its first page.
        let has_page =
            [field, next_field] == [THRIFT_INTEGER; 2] && (page_type == DICTIONARY_PAGE || !has_dictionary);
        if magic == MAGIC && (has_page || place - 7 >= pages_end as u64) {
            return Err(io::Error::other("it is several Parquet files end to end; give each by itself"));
        }
    }
    // Bytes that were lost or added in the last page would shift its values, and no later page would show it.
    let groups = metadata.row_groups().iter().filter(|group| group.num_rows() > 0);
    let last_group = groups.map(RowGroupMetaData::columns).max_by_key(|columns| columns.first().map(pages));
    let Some((first, last)) = last_group.and_then(|it| it.first().zip(it.last())) else { return Ok(()) };
    let [first, last] = [first, last].map(|column| find_copy(file, column, pages(column) as u64, footer));
    // Older writers do not name the length of a Bloom filter.
    let ends_with_filter = chunks().any(|it| it.bloom_filter_offset() == Some(named_end));
    let is_in_place = match (first?, last?) {
        (None, None) if ends_with_filter => is_bloom_filter(file, named_end as u64, left_over)?,
        (None, None) => footer == named_end as u64,
        // A writer ends all its columns alike.
        (first, last) => first == last && last != Some(MetadataCopy::Shifted),
    };
    if !is_in_place {
        return Err(io::Error::other("its footer is not where its pages end; it has lost or gained bytes"));
    }
    Ok(())
}

fn bytes_between(mut file: &File, start: u64, end: u64) -> io::Result<Vec<u8>> {
    let mut bytes = Vec::new();
    file.seek(SeekFrom::Start(start))?;
    file.take(end.saturating_sub(start)).read_to_end(&mut bytes)?;
    Ok(bytes)
}

/// Some writers put a column's metadata after its pages too, and do not name it.
#[derive(PartialEq, Eq)]
enum MetadataCopy {
    Bare,
    /// As it is in the footer. So Arrow has it, up to version 17.
    Wrapped,
    /// It does not begin where the pages should end.
    Shifted,
}

fn find_copy(
    file: &File,
    column: &ColumnChunkMetaData,
    end: u64,
    footer: u64,
) -> io::Result<Option<MetadataCopy>> {
    let from = end.saturating_sub(METADATA_BYTES);
    let bytes = bytes_between(file, from, footer.min(end + METADATA_BYTES))?;
    let counts = [column.num_values(), column.uncompressed_size(), column.compressed_size()];
    let mut sizes = counts.map(|count| thrift_field(THRIFT_COUNT, count)).concat();
    sizes.extend(thrift_field(THRIFT_OFFSET, column.data_page_offset()));
    let Some(sizes_at) = bytes.windows(sizes.len()).position(|it| it == sizes) else { return Ok(None) };
    // It begins with the type, a list of encodings, and another list.
    let is_start = |&place: &usize| match &bytes[place..] {
        [THRIFT_INTEGER, _, THRIFT_LIST, list, rest @ ..] => {
            rest.get(usize::from(list >> 4)) == Some(&THRIFT_LIST)
        }
        _ => false,
    };
    let start = (0..sizes_at).rfind(is_start);
    let wrapper = [thrift_field(THRIFT_OFFSET, column.file_offset()), vec![THRIFT_STRUCTURE]].concat();
    Ok(Some(match start.and_then(|start| bytes.get((end - from) as usize..start)) {
        Some(between) if between == wrapper => MetadataCopy::Wrapped,
        Some([]) if !bytes[..(end - from) as usize].ends_with(&wrapper) => MetadataCopy::Bare,
        _ => MetadataCopy::Shifted,
    }))
}

/// The `number` is not negative. It is doubled, and written seven bits at a time.
fn thrift_field(header: u8, number: i64) -> Vec<u8> {
    let (mut bytes, mut rest) = (vec![header], (number as u64) << 1);
    while rest >= 0x80 {
        bytes.push(rest as u8 | 0x80);
        rest >>= 7;
    }
    bytes.push(rest as u8);
    bytes
}

/// Whether one of about so many `bytes` begins at `start`. Its header has 15 to 19, and states the number of the others.
fn is_bloom_filter(file: &File, start: u64, bytes: u64) -> io::Result<bool> {
    let header = bytes_between(file, start, start + 8)?;
    let states = |rest: u64| {
        header.starts_with(&[thrift_field(THRIFT_INTEGER, rest as i64), vec![THRIFT_STRUCTURE]].concat())
    };
    Ok((15..=19).filter_map(|header_bytes| bytes.checked_sub(header_bytes)).any(states))
}
