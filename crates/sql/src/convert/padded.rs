//! `CHAR(n)`. PostgreSQL pads it with spaces, which count only where it is shown, in `LIKE` and in `CONCAT`.
//!
//! A stored value may have any number of them. In the tree it has none, so it is compared like any other text.

use trefoil_schema::Domain;

use super::*;

/// The spaces that a `CHAR` has in PostgreSQL.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Padding {
    /// No value has any.
    None,
    /// They fill it up to so many characters.
    To(u32),
    /// The same, but some values are longer.
    AtLeast(u32),
    /// They differ from row to row, and are not kept.
    Unknown,
}

/// The value of a `CHAR(n)` column, of which `stored` is what was uploaded.
pub(super) fn column(stored: Scalar, column: &schema::Column, width: usize) -> Typed {
    let is_full = all_are_bare(column, |text| text.chars().count() == width);
    let padding = if is_full { Padding::None } else { Padding::To(width as u32) };
    let scalar = if needs_trimming(column) { trimmed(stored) } else { stored };
    Typed { scalar, kind: Kind::Padded(padding) }
}

/// Whether the column lists its values, and each has no space at its end and passes a `test`.
fn all_are_bare(column: &schema::Column, test: impl Fn(&str) -> bool) -> bool {
    matches!(&column.domain, Domain::Strings(all) if all.iter().all(|text| !text.ends_with(' ') && test(text)))
}

fn needs_trimming(column: &schema::Column) -> bool {
    column.is_padded && !all_are_bare(column, |_| true)
}

impl Rel {
    /// The tree as it would be if no `CHAR(n)` were stored with spaces, so that each is plainly its column.
    /// It is right again only after [`Rel::with_trimming`]. It must have no shared relation.
    pub fn without_trimming(self, schema: &schema::Schema) -> Rel {
        fn bare(value: Scalar, padded: &ColumnSet) -> Scalar {
            let value = value.map_children(&mut |child| bare(child, padded));
            padded.iter().map(|&id| Scalar::from(id)).find(|it| value == trimmed(it.clone())).unwrap_or(value)
        }
        let mut padded = ColumnSet::new();
        self.walk(&mut |node| padded.extend(node.padded_columns(schema)));
        if padded.is_empty() {
            return self;
        }
        self.rewrite(&mut |node| node.map_scalars(&mut |value| bare(value, &padded)))
    }

    /// Takes the spaces off each `CHAR(n)` that a scan reads.
    pub fn with_trimming(self, schema: &schema::Schema, ids: &mut ColumnIds) -> Rel {
        self.rewrite(&mut |node| {
            let stored: BTreeMap<ColumnId, ColumnId> =
                node.padded_columns(schema).into_iter().map(|id| (id, ids.fresh(id.ty()))).collect();
            if stored.is_empty() {
                return node;
            }
            node.rename(&stored).extend(stored.iter().map(|(&id, &raw)| (id, trimmed(raw.into()))).collect())
        })
    }

    /// The columns that this node, if it is a scan, may read with spaces at their end.
    fn padded_columns(&self, schema: &schema::Schema) -> ColumnSet {
        let Rel::Scan { table, columns } = self else { return ColumnSet::new() };
        let declared = &schema.all_tables().nth(*table).expect("a scan is of one of the tables").columns;
        columns.iter().filter(|(_, place)| needs_trimming(&declared[*place])).map(|(id, _)| *id).collect()
    }
}

/// A quoted literal, read as a `CHAR`.
pub(super) fn literal(text: &str) -> Typed {
    let padding = if text.ends_with(' ') { Padding::Unknown } else { Padding::None };
    let scalar = Scalar::Literal(Constant::Text(text.trim_end_matches(' ').to_owned()), Type::Text);
    Typed { scalar, kind: Kind::Padded(padding) }
}

/// `CAST(value AS bpchar)`, which is how a client's parameter of that type is written.
pub(super) fn cast(value: Typed) -> Result<Typed> {
    match (value.kind, value.as_text()) {
        (Kind::Padded(_), _) => Ok(value),
        (Kind::Null, _) => Ok(Typed { kind: Kind::Padded(Padding::None), ..value }),
        (_, Some(text)) => Ok(literal(text)),
        _ => Err(SqlError::unsupported("a cast to bpchar of anything but a constant text")),
    }
}

/// The padding that some `CHAR`s have in common, if not all have the same. A constant that fills the others' width has none.
pub(super) fn common(values: &[Typed]) -> Padding {
    let width_of = |value: &Typed| match value.kind {
        Kind::Padded(Padding::To(width) | Padding::AtLeast(width)) => Some(width),
        _ => None,
    };
    let fits = |value: &Typed, width: u32| match (value.kind, value.as_text()) {
        (Kind::Padded(Padding::None), Some(text)) => text.chars().count() >= width as usize,
        _ => width_of(value) == Some(width),
    };
    let width =
        values.iter().find_map(width_of).filter(|&width| values.iter().all(|value| fits(value, width)));
    width.map_or(Padding::Unknown, Padding::AtLeast)
}

fn trimmed(text: Scalar) -> Scalar {
    Scalar::Call(Function::Trim { leading: false, trailing: true }, vec![text])
}

/// A `CHAR` beside another text. PostgreSQL ignores the spaces at the end of a `varchar`, and not those of a `text`.
pub(super) fn beside_text() -> SqlError {
    SqlError::unsupported("a CHAR(n) beside another kind of text").help("cast the CHAR(n) to TEXT")
}

/// Lets constant texts be compared with a `CHAR` among `values`, if they have no spaces that might count.
pub(super) fn admit_constants(values: &mut [Typed]) {
    if values.iter().any(|value| matches!(value.kind, Kind::Padded(_))) {
        for value in values.iter_mut().filter(|value| value.kind == Kind::Plain) {
            if value.as_text().is_some_and(|text| !text.ends_with(' ')) {
                value.kind = Kind::Literal;
            } else if value.scalar == Scalar::null(Type::Text) {
                value.kind = Kind::Null;
            }
        }
    }
}

impl Typed {
    /// The value with its spaces, if it is a `CHAR`.
    pub(super) fn with_padding(self) -> Result<Typed> {
        match self.kind {
            Kind::Padded(Padding::To(width)) => {
                let spaces = Scalar::Literal(Constant::Text(" ".repeat(width as usize)), Type::Text);
                let long = Scalar::Call(Function::Concat, vec![self.scalar, spaces]);
                Ok(Scalar::Call(Function::Substring { skip: 0, take: Some(width) }, vec![long]).into())
            }
            Kind::Padded(Padding::AtLeast(width)) => {
                let length = Scalar::Call(Function::Length, vec![self.scalar.clone()]);
                let is_long = length.compare(Comparison::Gt, Scalar::integer(width.into()));
                let short = Typed { scalar: self.scalar.clone(), kind: Kind::Padded(Padding::To(width)) };
                Ok(is_long.choose(self.scalar, short.with_padding()?.scalar).into())
            }
            Kind::Padded(Padding::Unknown) => {
                Err(SqlError::unsupported("a CHAR(n) whose width varies from row to row")
                    .help("cast it to TEXT"))
            }
            _ => Ok(self),
        }
    }
}
