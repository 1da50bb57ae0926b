//! Rows in the clear, a bit for each plane, and their way from rows to planes.

use std::cmp::Ordering;

use rayon::prelude::*;
use trefoil_bits::Plane;
use trefoil_schema::{Extent, Field, Layout};

use crate::stored::sort_planes;

/// A sort entry has the row's number in its low bits, and the head of its sort key above them.
const ROW_NUMBER_BITS: usize = 32;

/// How the rows of one table group are packed and ordered. Bit `p` of a row's words belongs in plane `p`.
pub struct RowFormat {
    planes: usize,
    /// The sort key as runs of at most 64 planes, most significant first: where each starts, and its length.
    digits: Vec<(usize, usize)>,
    /// The table group's key alone, in the same form.
    key_digits: Vec<(usize, usize)>,
}

/// The real rows of one table group.
pub struct PackedRows {
    format: RowFormat,
    words: Vec<u64>,
}

/// Sets the bits of `value` in a row, from the plane `first` on. The value must fit its field.
pub(crate) fn put(row: &mut [u64], first: usize, value: u128) {
    let (mut word, mut rest) = (first / 64, value >> (64 - first % 64));
    if value != 0 {
        row[word] |= (value as u64) << (first % 64);
    }
    while rest != 0 {
        word += 1;
        row[word] |= rest as u64;
        rest >>= 64;
    }
}

/// From 1 to 64 bits of a row.
fn get(row: &[u64], first: usize, bits: usize) -> u64 {
    let word = |word: usize| u128::from(row.get(word).copied().unwrap_or(0));
    ((word(first / 64) | word(first / 64 + 1) << 64) >> (first % 64)) as u64 & !0 >> (64 - bits)
}

impl RowFormat {
    /// The format of a table group's rows in a batch.
    pub fn new(layout: &Layout) -> RowFormat {
        // A later table has a higher tag plane, so the tags, read as a number, sort by table.
        let key: Vec<usize> =
            layout.tables.iter().map(|table| table.tag).chain(sort_planes(layout)).collect();
        let digits = |planes: &[usize]| {
            let runs = planes.chunk_by(|a, b| a + 1 == *b).flat_map(|run| run.chunks(64));
            runs.map(|run| (run[0], run.len())).rev().collect()
        };
        let key_digits = digits(&Vec::from_iter(layout.key.iter().flat_map(Field::sort_planes)));
        RowFormat { planes: layout.batch_planes, digits: digits(&key), key_digits }
    }

    /// Whether two rows have the same value of the table group's key, or both have NULL.
    pub fn have_one_key(&self, a: &[u64], b: &[u64]) -> bool {
        self.key_digits.iter().all(|&(first, bits)| get(a, first, bits) == get(b, first, bits))
    }

    /// The length of a row.
    pub fn row_words(&self) -> usize {
        self.planes.div_ceil(64)
    }

    /// The table group's order. Ties go by the whole row, so that the same rows give the same planes however
    /// the files were ordered, and a repeated upload is known as one.
    pub fn compare(&self, a: &[u64], b: &[u64]) -> Ordering {
        self.key(a).cmp(self.key(b)).then_with(|| a.cmp(b))
    }

    fn key(&self, row: &[u64]) -> impl Iterator<Item = (u64, usize)> {
        self.digits.iter().map(move |&(first, bits)| (get(row, first, bits), bits))
    }

    /// The planes of a chunk of `len` rows: `rows`, which lie end to end, and then padding.
    pub fn planes(&self, rows: &[u64], len: usize) -> Vec<Plane> {
        let mut planes = vec![vec![0; len.div_ceil(64)]; self.planes];
        for (place, rows) in rows.chunks(64 * self.row_words()).enumerate() {
            for (word, planes) in planes.chunks_mut(64).enumerate() {
                let mut block = [0; 64];
                block.iter_mut().zip(rows.chunks(self.row_words())).for_each(|(line, row)| *line = row[word]);
                transpose(&mut block);
                planes.iter_mut().zip(block).for_each(|(plane, line)| plane[place] = line);
            }
        }
        planes.into_iter().map(|words| Plane::from_words(len, &words)).collect()
    }
}

impl PackedRows {
    pub(crate) fn new(layout: &Layout) -> PackedRows {
        PackedRows { format: RowFormat::new(layout), words: Vec::new() }
    }

    /// Adds a row of zeros, to be filled in.
    pub(crate) fn push(&mut self) -> &mut [u64] {
        let start = self.words.len();
        self.words.resize(start + self.format.row_words(), 0);
        &mut self.words[start..]
    }

    /// Takes the last row back.
    pub(crate) fn pop(&mut self) {
        self.words.truncate(self.words.len() - self.format.row_words());
    }

    /// Forgets the rows, and keeps their memory for the next ones.
    pub fn clear(&mut self) {
        self.words.clear();
    }

    /// The memory that the rows take while they are sorted.
    pub fn sorting_bytes(&self) -> usize {
        size_of_val(&self.words[..]) + self.len() * size_of::<u128>()
    }

    /// The rows in the table group's order.
    pub fn sorted(&self) -> impl Iterator<Item = &[u64]> {
        let entry = |number: u32| {
            let (mut entry, mut room) = (u128::from(number), 128 - ROW_NUMBER_BITS);
            for (digit, bits) in self.format.key(self.row(number)) {
                let taken = bits.min(room);
                room -= taken;
                entry |= u128::from(digit) >> (bits - taken) << room << ROW_NUMBER_BITS;
            }
            entry
        };
        let rows = u32::try_from(self.len()).expect("a batch's size is bounded");
        let mut entries: Vec<u128> = (0..rows).into_par_iter().map(entry).collect();
        entries.par_sort_unstable_by(|&a, &b| {
            let heads = (a >> ROW_NUMBER_BITS).cmp(&(b >> ROW_NUMBER_BITS));
            heads.then_with(|| self.format.compare(self.row(a as u32), self.row(b as u32)))
        });
        entries.into_iter().map(|entry| self.row(entry as u32))
    }

    /// The number of distinct keys among the rows.
    pub fn distinct_keys(&self) -> usize {
        Vec::from_iter(self.sorted()).chunk_by(|a, b| self.format.have_one_key(a, b)).count()
    }

    /// The planes of each chunk: the rows in the table group's order, and then padding.
    pub(crate) fn into_chunks(self, extent: Extent) -> Vec<Vec<Plane>> {
        let mut rows = self.sorted();
        let chunk = |_| {
            let words: Vec<u64> = rows.by_ref().take(extent.len).flatten().copied().collect();
            self.format.planes(&words, extent.len)
        };
        (0..extent.chunks).map(chunk).collect()
    }

    fn len(&self) -> usize {
        self.words.len() / self.format.row_words()
    }

    fn row(&self, number: u32) -> &[u64] {
        let row_words = self.format.row_words();
        &self.words[number as usize * row_words..][..row_words]
    }
}

/// Transposes 64 by 64 bits, by swapping ever smaller off-diagonal squares.
fn transpose(block: &mut [u64; 64]) {
    let mut low_columns = u64::MAX;
    for side in [32, 16, 8, 4, 2, 1] {
        low_columns ^= low_columns << side;
        for lines in block.chunks_exact_mut(2 * side) {
            let (upper, lower) = lines.split_at_mut(side);
            for (upper, lower) in upper.iter_mut().zip(lower) {
                let change = (*upper >> side ^ *lower) & low_columns;
                *upper ^= change << side;
                *lower ^= change;
            }
        }
    }
}
