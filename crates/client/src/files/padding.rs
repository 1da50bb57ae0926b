//! Tells texts that an exporter has padded from prose that happens to begin or end with a space.

use super::RowPlace;

/// What has been seen of one column's texts in one file.
#[derive(Default)]
pub(super) struct Padding {
    /// The first text with white space at an end.
    first: Option<(RowPlace, String)>,
    /// The bytes and the characters of the first text of all. Exporters pad by either.
    width: Option<(usize, usize)>,
    bytes_vary: bool,
    characters_vary: bool,
    has_phrase: bool,
    has_bare_start: bool,
    has_bare_end: bool,
}

impl Padding {
    /// `bare` is `text` without the white space around it.
    pub(super) fn note(&mut self, row: RowPlace, text: &str, bare: &str) {
        if text.is_empty() {
            return;
        }
        if bare.len() < text.len() && self.first.is_none() {
            self.first = Some((row, text.to_owned()));
        }
        let (bytes, characters) = *self.width.get_or_insert_with(|| (text.len(), text.chars().count()));
        self.bytes_vary |= text.len() != bytes;
        self.characters_vary = self.characters_vary || text.chars().count() != characters;
        self.has_phrase = self.has_phrase || bare.as_bytes().contains(&b' ');
        self.has_bare_start = self.has_bare_start || !text.starts_with(char::is_whitespace);
        self.has_bare_end = self.has_bare_end || !text.ends_with(char::is_whitespace);
    }

    /// A text that looks padded: one among single words, among texts of one width, or among texts that all have a space
    /// at the same end. Any counts unless the column `may_be_prose`.
    pub(super) fn suspect(&self, may_be_prose: bool) -> Option<&(RowPlace, String)> {
        let is_ragged = self.bytes_vary && self.characters_vary && self.has_bare_start && self.has_bare_end;
        self.first.as_ref().filter(|_| !(may_be_prose && self.has_phrase && is_ragged))
    }
}
