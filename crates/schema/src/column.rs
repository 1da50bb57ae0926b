//! What a column may hold, and the bits that stand for it.

use serde::{Deserialize, Serialize};
use trefoil_bits::bits_for;

use crate::{Datum, Fraction, Privacy, Type};

/// One column of a table.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Column {
    /// Folded to lower case unless the DDL quotes it.
    pub name: String,
    pub ty: Type,
    /// Whether it is a `CHAR(n)`, in which spaces at the end do not count.
    pub is_padded: bool,
    /// How many changes of the schema have dropped the padding of its stored values. None did before stored format 3.
    #[serde(skip)]
    pub trims: u32,
    /// Whether it has rows from its time as a `CHAR(n)` that no change has trimmed. Only lists of patients heed it. No record
    /// states it, so a party [works it out](crate::Schema::note_padding_of) from its log.
    #[serde(skip)]
    pub has_old_padding: bool,
    pub nullable: bool,
    /// Whether it came with a later version of the schema than its table. A hospital's file may then lack it.
    pub is_added: bool,
    /// Whether it declares a `DEFAULT` other than NULL. None is ever filled in, so such a column is never left out.
    pub has_default: bool,
    /// The values other than NULL that an accepted batch can hold here.
    pub domain: Domain,
    /// How they are stored. The key columns of a table group share one encoding, and so do its order
    /// columns; it may therefore cover more than the domain.
    pub encoding: Encoding,
    /// What the disclosure policy takes it for.
    pub privacy: Privacy,
    /// Whether no query may read it without a steward's approval. That is in addition to its `privacy`.
    pub is_sensitive: bool,
    /// Whether it is the patient only because most tables are indexed by it.
    #[serde(skip)]
    pub is_presumed_patient: bool,
    /// Whether it is not its table's patient, but `REFERENCES` tie it to a column that is one.
    #[serde(skip)]
    pub is_tied_to_patient: bool,
    /// Only a saved table can hold a computed fraction.
    #[serde(skip)]
    pub fraction: Option<Box<Fraction>>,
}

/// The values that a column's type and its `CHECK`s allow. Never empty.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Domain {
    /// The ordinals from `min` to `max`, both included.
    Range { min: i128, max: i128 },
    /// These ordinals, sorted.
    Ordinals(Vec<i128>),
    /// These strings, sorted by their bytes.
    Strings(Vec<String>),
    /// Any text of at most this many bytes, none of them zero.
    Text { bytes: usize },
}

/// A map from values to unsigned numbers of [`Encoding::bits`] bits that keeps their order.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Encoding {
    /// The ordinal less `min`. Used for every type but text.
    Offset { min: i128, max: i128 },
    /// The place in this sorted list.
    Dictionary(Vec<String>),
    /// The text, padded with zero bytes to this length, as a big-endian number: the lowest eight
    /// bits are the *last* byte.
    Bytes(usize),
}

impl Encoding {
    /// The width of a stored value. It is zero if only one value is possible.
    pub fn bits(&self) -> usize {
        match self {
            Encoding::Offset { min, max } => bits_for(max.abs_diff(*min)),
            Encoding::Dictionary(strings) => bits_for(strings.len() as u128 - 1),
            Encoding::Bytes(bytes) => 8 * bytes,
        }
    }

    /// The narrowest encoding for the values of both; `None` if only one of them is of text.
    pub(crate) fn union(&self, other: &Encoding) -> Option<Encoding> {
        match (self, other) {
            (&Encoding::Offset { min, max }, &Encoding::Offset { min: low, max: high }) => {
                Some(Encoding::Offset { min: min.min(low), max: max.max(high) })
            }
            (Encoding::Dictionary(ours), Encoding::Dictionary(theirs)) => {
                let mut strings = [ours.as_slice(), theirs].concat();
                strings.sort();
                strings.dedup();
                Some(Encoding::Dictionary(strings))
            }
            _ => Some(Encoding::Bytes(self.longest_text()?.max(other.longest_text()?))),
        }
    }

    fn longest_text(&self) -> Option<usize> {
        match self {
            Encoding::Offset { .. } => None,
            Encoding::Dictionary(strings) => strings.iter().map(String::len).max(),
            Encoding::Bytes(bytes) => Some(*bytes),
        }
    }
}

impl Domain {
    /// The narrowest encoding that covers the domain.
    pub fn encoding(&self) -> Encoding {
        match self {
            &Domain::Range { min, max } => Encoding::Offset { min, max },
            Domain::Ordinals(list) => Encoding::Offset { min: list[0], max: list[list.len() - 1] },
            Domain::Strings(strings) => Encoding::Dictionary(strings.clone()),
            &Domain::Text { bytes } => Encoding::Bytes(bytes),
        }
    }

    /// Whether the value with this ordinal is allowed.
    pub fn has_ordinal(&self, ordinal: i128) -> bool {
        match self {
            Domain::Range { min, max } => (*min..=*max).contains(&ordinal),
            Domain::Ordinals(list) => list.binary_search(&ordinal).is_ok(),
            Domain::Strings(_) | Domain::Text { .. } => false,
        }
    }

    /// Whether this text is allowed.
    pub fn has_text(&self, text: &str) -> bool {
        match self {
            Domain::Strings(strings) => strings.iter().any(|string| string == text),
            Domain::Text { bytes } => text.len() <= *bytes && !text.contains('\0'),
            Domain::Range { .. } | Domain::Ordinals(_) => false,
        }
    }
}

impl Column {
    /// The column's domain as a rule, to be shown to whoever broke it.
    pub fn rule(&self) -> String {
        let show = |ordinal: &i128| self.show(*ordinal);
        match &self.domain {
            Domain::Range { min, max } => format!("must be between {} and {}", show(min), show(max)),
            Domain::Ordinals(list) => one_of(list.iter().map(show)),
            Domain::Strings(strings) => one_of(strings.iter().map(|string| format!("'{string}'"))),
            Domain::Text { bytes } => format!("must be at most {bytes} bytes long, with no zero byte"),
        }
    }

    /// The part of one of its texts that counts in a comparison.
    pub fn compared<'t>(&self, text: &'t str) -> &'t str {
        if self.is_padded { text.trim_end_matches(' ') } else { text }
    }

    /// Whether some of its values may be stored with spaces that count in no comparison.
    pub fn may_have_padding(&self) -> bool {
        self.is_padded && self.may_end_in_a_space()
    }

    /// Whether its stored values lose the spaces at their end on the way to this `later` version of it.
    pub fn loses_padding_in(&self, later: &Column) -> bool {
        self.trims < later.trims && self.may_end_in_a_space()
    }

    pub(crate) fn may_end_in_a_space(&self) -> bool {
        !matches!(&self.domain, Domain::Strings(all) if all.iter().all(|text| !text.ends_with(' ')))
    }

    pub(crate) fn show(&self, ordinal: i128) -> String {
        self.ty.datum(ordinal).unwrap_or(Datum::Null).to_string()
    }
}

fn one_of(mut values: impl Iterator<Item = String>) -> String {
    let shown: Vec<String> = values.by_ref().take(20).collect();
    let more = if values.next().is_some() { ", ..." } else { "" };
    format!("must be one of {}{more}", shown.join(", "))
}
