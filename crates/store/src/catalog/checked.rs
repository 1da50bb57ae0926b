//! A checksum for each cell, since neither SQLite nor etcd notices a bit that has flipped on the disk.
//!
//! A damaged cell is read as an empty one, which no writer makes and nothing decodes from. So its reader turns to the
//! store or to the other parties. A cell from before there were checksums is taken as it is.

use super::{Catalog, Cell};
use crate::StoreError;

/// Ends each cell that has a checksum.
const MARK: [u8; 8] = *b"\xfftrefsum";
const SUM_BYTES: usize = 8;

pub(super) struct Checked<C>(pub C);

fn checksum(key: &str, value: &[u8]) -> [u8; SUM_BYTES] {
    let mut sum = [0; SUM_BYTES];
    blake3::Hasher::new().update(&crate::encode(&key)).update(value).finalize_xof().fill(&mut sum);
    sum
}

fn sealed(key: &str, value: &[u8]) -> Vec<u8> {
    [value, &checksum(key, value), &MARK].concat()
}

fn opened<'a>(key: &str, stored: &'a [u8]) -> &'a [u8] {
    let Some(length) = stored.len().checked_sub(SUM_BYTES + MARK.len()) else { return stored };
    let (value, end) = stored.split_at(length);
    let (sum, mark) = end.split_at(SUM_BYTES);
    // The mark itself may be damaged. Such a cell must be written again, before more damage makes it look like an old one.
    let is_marked =
        mark.iter().zip(MARK).filter(|(found, wanted)| **found == *wanted).count() > MARK.len() / 2;
    match (sum == checksum(key, value), is_marked) {
        (true, _) if mark == MARK => value,
        (false, false) => stored,
        _ => &[],
    }
}

type Stored<'a> = Vec<(&'a str, Option<Vec<u8>>)>;

fn all_sealed<'a>(cells: &[Cell<'a>]) -> Stored<'a> {
    cells.iter().map(|&(key, value)| (key, value.map(|value| sealed(key, value)))).collect()
}

fn borrowed<'a>(cells: &'a Stored<'_>) -> Vec<Cell<'a>> {
    cells.iter().map(|(key, value)| (*key, value.as_deref())).collect()
}

#[async_trait::async_trait]
impl<C: Catalog> Catalog for Checked<C> {
    async fn list(&self, prefix: &str) -> Result<Vec<(String, Vec<u8>)>, StoreError> {
        let mut cells = self.0.list(prefix).await?;
        for (key, stored) in &mut cells {
            stored.truncate(opened(key, stored).len());
        }
        Ok(cells)
    }

    async fn get(&self, key: &str) -> Result<Option<Vec<u8>>, StoreError> {
        Ok(self.0.get(key).await?.map(|stored| opened(key, &stored).to_vec()))
    }

    async fn swap(&self, expected: &[Cell<'_>], writes: &[Cell<'_>]) -> Result<bool, StoreError> {
        let (usual, writes) = (all_sealed(expected), all_sealed(writes));
        if self.0.swap(&borrowed(&usual), &borrowed(&writes)).await? {
            return Ok(true);
        }
        // A cell that is old or damaged reads as expected, and has other bytes.
        let mut found = Vec::new();
        for &(key, value) in expected {
            let stored = self.0.get(key).await?;
            if stored.as_deref().map(|stored| opened(key, stored)) != value {
                return Ok(false);
            }
            found.push((key, stored));
        }
        self.0.swap(&borrowed(&found), &borrowed(&writes)).await
    }

    async fn compact(&self) -> Result<(), StoreError> {
        self.0.compact().await
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_cell_whose_key_is_damaged_is_not_believed() {
        assert_eq!(opened("kex", &sealed("key", b"value")), b"");
    }

    #[test]
    fn a_cell_whose_mark_is_damaged_too_does_not_pass_for_an_old_one() {
        let sound = sealed("key", b"value");
        for in_mark in sound.len() - MARK.len()..sound.len() {
            for other in (0..sound.len()).filter(|&other| other != in_mark) {
                let mut cell = sound.clone();
                cell[in_mark] ^= 1;
                cell[other] ^= 1;
                assert_eq!(opened("key", &cell), b"", "bytes {other} and {in_mark}");
            }
        }
        let old = b"an old cell that ends with a checksum";
        assert_eq!(opened("key", old), old);
    }
}
