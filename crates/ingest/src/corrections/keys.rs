//! Two values are one key just if SQL calls them equal. So the spaces at the end of a `CHAR(n)` do not count.
//! Nor do they, for a list of patients, in a column that has kept the padding of its time as a `CHAR(n)`.

use std::borrow::Cow;
use std::collections::BTreeMap;

use trefoil_circuits::compare::{equal, in_range};
use trefoil_circuits::steps::choose;
use trefoil_circuits::word;
use trefoil_gates::{Circuit, Wire};
use trefoil_schema::{Column, Encoding, List, Schema, Table, WITHDRAWN_PATIENTS};

use crate::convert::value::{recode, renumber, resized, spelled, trimmed};

/// A column by which rows are matched.
#[derive(Clone, Copy, PartialEq)]
pub(super) struct KeyColumn {
    pub number: usize,
    /// Whether it is compared as a `CHAR(n)`, though it no longer is one.
    is_as_of_old: bool,
}

impl KeyColumn {
    pub fn plain(number: usize) -> Self {
        Self { number, is_as_of_old: false }
    }

    fn for_list(list: &List, table: &Table, number: usize) -> Self {
        Self {
            number,
            is_as_of_old: list.name == WITHDRAWN_PATIENTS && table.columns[number].has_old_padding,
        }
    }

    /// The column as it is compared.
    pub fn of(self, table: &Table) -> Cow<'_, Column> {
        let mut column = Cow::Borrowed(&table.columns[self.number]);
        if self.is_as_of_old {
            column.to_mut().is_padded = true;
        }
        column
    }
}

/// A table whose rows a list names.
#[derive(Clone)]
pub(super) struct Target {
    pub table: usize,
    /// The columns that an entry has values of.
    pub columns: Vec<KeyColumn>,
    /// How the list stores each of those values.
    listed: Vec<Column>,
}

impl Target {
    /// The tables of a later `schema` that a list of the schema `own` reaches. A list of patients reaches those too that
    /// have come to have patients since, unless another kind of column has taken that role from its own.
    pub fn all(list: &List, own: &Schema, schema: &Schema) -> Vec<Target> {
        let stored = list.columns(own);
        let renumbered = |(table, columns): &(usize, Vec<usize>)| {
            let columns = columns.iter().map(|&column| &own.tables[*table].columns[column]);
            let table = schema.table_number(&own.tables[*table].name).expect("no table is dropped");
            let number =
                |it: &Column| schema.tables[table].column_number(&it.name).expect("no column is dropped");
            let listed = columns.clone().zip(&stored).map(|(it, stored)| {
                // An entry keeps its padding just if the rows of its time do.
                let is_padded = it.loses_padding_in(&schema.tables[table].columns[number(it)]);
                Column { is_padded, ..stored.clone() }
            });
            let columns = columns.map(|it| KeyColumn::for_list(list, &schema.tables[table], number(it)));
            Target { table, listed: listed.collect(), columns: columns.collect() }
        };
        let mut targets = Vec::from_iter(list.targets.iter().map(renumbered));
        let names_the_same = |target: &Target, patient: &Column| {
            let (table, own) = (&schema.tables[target.table], target.columns[0].number);
            table.patient_column() == Some(own) || table.columns[own].name == patient.name
        };
        for (number, table) in schema.tables.iter().enumerate() {
            if let Some(column) = table.patient_column()
                && list.name == WITHDRAWN_PATIENTS
                && targets[..list.targets.len()].iter().any(|it| names_the_same(it, &table.columns[column]))
                && targets.iter().all(|it| it.table != number)
                && stored[0].ty.factor_to(table.columns[column].ty).is_some()
            {
                let mut column = KeyColumn::for_list(list, table, column);
                column.is_as_of_old |= stored[0].is_padded;
                targets.push(Target { table: number, columns: vec![column], listed: stored.clone() });
            }
        }
        targets
    }

    /// From the `planes` of the list: whether a row of the table can have an entry's key, and its code in each column.
    pub fn entries(&self, c: &mut Circuit, schema: &Schema, planes: &[Wire]) -> (Wire, Vec<Vec<Wire>>) {
        let (mut is_entry, mut rest, mut codes) = (planes[0], &planes[1..], Vec::new());
        for (listed, &column) in self.listed.iter().zip(&self.columns) {
            let code = rest.split_off(..listed.encoding.bits()).expect("a list has each column's planes");
            let (fits, code) = equal_in(c, code, listed, &column.of(&schema.tables[self.table]));
            is_entry = c.and(is_entry, fits);
            codes.push(code);
        }
        (is_entry, codes.iter().map(|code| word::mask(c, is_entry, code)).collect())
    }
}

/// A code that is the same for all equal values of the column.
pub(super) fn comparable(c: &mut Circuit, code: &[Wire], column: &Column) -> Vec<Wire> {
    if column.may_have_padding() { equal_in(c, code, column, column).1 } else { code.to_vec() }
}

/// Whether the encoding of `new` has a value that equals this one of `old`, and if so its [comparable] code.
fn equal_in(c: &mut Circuit, code: &[Wire], old: &Column, new: &Column) -> (Wire, Vec<Wire>) {
    let width = new.encoding.bits();
    let bare =
        |c: &mut Circuit| if old.is_padded || new.is_padded { trimmed(c, code) } else { code.to_vec() };
    match (&old.encoding, &new.encoding) {
        (&Encoding::Offset { min, max }, &Encoding::Offset { min: new_min, max: new_max }) => {
            let factor = old.ty.factor_to(new.ty).expect("a list reaches only columns of its kind");
            let (low, high) = (min.max(-(-new_min).div_euclid(factor)), max.min(new_max.div_euclid(factor)));
            let fits = match low > high || (low, high) == (min, max) {
                true => Wire::constant(low <= high),
                false => in_range(c, code, low.abs_diff(min), high.abs_diff(min)),
            };
            (fits, recode(c, code, old, new))
        }
        (Encoding::Bytes(_), Encoding::Bytes(_)) => {
            let text = bare(c);
            (!word::any(c, &text[..text.len().saturating_sub(width)]), resized(&text, width))
        }
        (&Encoding::Bytes(bytes), Encoding::Dictionary(known)) => {
            let (text, mut places) = (bare(c), places_of(known, new));
            places.retain(|string, _| string.len() <= bytes);
            let flags = Vec::from_iter(places.keys().map(|string| equal(c, &text, &spelled(string, bytes))));
            let codes = places.values().map(|&place| word::constant(place as u128, width));
            (c.xor_all(&flags), choose(c, &flags, codes, width))
        }
        (Encoding::Dictionary(strings), Encoding::Dictionary(known)) => {
            let known = places_of(known, new);
            let places = strings.iter().map(|it| known.get(new.compared(old.compared(it))).copied());
            let fits = look_up(c, code, places.clone().map(|place| place.is_some()));
            (fits, renumber(c, code, &Vec::from_iter(places.map(Option::unwrap_or_default)), width))
        }
        (Encoding::Dictionary(strings), &Encoding::Bytes(bytes)) => {
            let flags = word::one_hot(c, Wire::ONE, code, strings.len());
            let texts = strings.iter().map(|it| new.compared(old.compared(it)));
            let fits = look_up(c, code, texts.clone().map(|text| text.len() <= bytes));
            (fits, choose(c, &flags, texts.map(|text| spelled(text, bytes)), width))
        }
        _ => unreachable!("a list reaches only columns of its kind"),
    }
}

/// For each text as the column compares it, one place in its dictionary.
fn places_of<'a>(strings: &'a [String], column: &Column) -> BTreeMap<&'a str, usize> {
    strings.iter().map(|string| column.compared(string)).zip(0..).collect()
}

/// `answers[code]`.
fn look_up(c: &mut Circuit, code: &[Wire], answers: impl Iterator<Item = bool>) -> Wire {
    let answers = Vec::from_iter(answers);
    if !answers.contains(&false) {
        return Wire::ONE;
    }
    let flags = word::one_hot(c, Wire::ONE, code, answers.len()).into_iter().zip(answers);
    c.xor_all(&Vec::from_iter(flags.filter_map(|(flag, answer)| answer.then_some(flag))))
}
