//! Numbered fields, by which a stored type can gain a field and keep the bytes of all its earlier values.
//!
//! Each field that differs from its default is written after its number, and a zero ends the value. A release refuses a
//! number that it does not know, since it would otherwise sign what it cannot read.

use std::fmt;
use std::marker::PhantomData;

use serde::de::{Error, SeqAccess, Visitor};
use serde::ser::SerializeTuple;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

const END: u8 = 0;
/// Every number and its value, and the end.
const MAX_ELEMENTS: usize = 2 * u8::MAX as usize + 1;

/// A type whose fields [`numbered!`] has listed.
pub trait Fields: Default {
    fn write<S: SerializeTuple>(&self, to: &mut S) -> Result<(), S::Error>;
    fn read<'de, A: SeqAccess<'de>>(&mut self, number: u8, from: &mut A) -> Result<(), A::Error>;
}

/// Gives each field of a struct its number, in rising order from 1. A number is never changed, or used again.
/// `field as module` has the value pass through that module's `written` and `read`.
#[macro_export]
macro_rules! numbered {
    ($name:ident { $($number:literal: $field:ident $(as $module:ident)?),+ $(,)? }) => {
        impl $crate::numbered::Fields for $name {
            fn write<S: serde::ser::SerializeTuple>(&self, to: &mut S) -> Result<(), S::Error> {
                let ($name { $($field),+ }, default) = (self, Self::default());
                $(if *$field != default.$field {
                    to.serialize_element::<u8>(&$number)?;
                    to.serialize_element(&$($module::written)?($field))?;
                })+
                Ok(())
            }

            fn read<'de, A: serde::de::SeqAccess<'de>>(&mut self, number: u8, from: &mut A) -> Result<(), A::Error> {
                match number {
                    $($number => self.$field = $($module::read)?($crate::numbered::next(from)?),)+
                    _ => return Err(serde::de::Error::custom("a later release has written this field")),
                }
                Ok(())
            }
        }
    };
}

/// A value in the numbered form.
pub struct Numbered<T>(pub T);

impl<T: Fields> Serialize for Numbered<&T> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let mut elements = serializer.serialize_tuple(MAX_ELEMENTS)?;
        self.0.write(&mut elements)?;
        elements.serialize_element(&END)?;
        elements.end()
    }
}

impl<'de, T: Fields> Deserialize<'de> for Numbered<T> {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        deserializer.deserialize_tuple(MAX_ELEMENTS, Reader(PhantomData))
    }
}

struct Reader<T>(PhantomData<T>);

impl<'de, T: Fields> Visitor<'de> for Reader<T> {
    type Value = Numbered<T>;

    fn expecting(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("numbered fields")
    }

    fn visit_seq<A: SeqAccess<'de>>(self, mut elements: A) -> Result<Self::Value, A::Error> {
        let (mut value, mut last) = (T::default(), END);
        loop {
            match next(&mut elements)? {
                END => return Ok(Numbered(value)),
                number if number <= last => return Err(Error::custom("its fields are out of order")),
                number => last = number,
            }
            value.read(last, &mut elements)?;
        }
    }
}

/// The next element, which must be there.
pub fn next<'de, T: Deserialize<'de>, A: SeqAccess<'de>>(elements: &mut A) -> Result<T, A::Error> {
    elements.next_element()?.ok_or_else(|| Error::custom("it is cut short"))
}

/// For a list of values that have numbered fields themselves.
pub mod each {
    use super::Numbered;

    pub fn written<T>(values: &[T]) -> Vec<Numbered<&T>> {
        values.iter().map(Numbered).collect()
    }

    pub fn read<T>(values: Vec<Numbered<T>>) -> Vec<T> {
        values.into_iter().map(|Numbered(value)| value).collect()
    }
}

/// For an `Option` of such a value.
pub mod optional {
    use super::Numbered;

    pub fn written<T>(value: &Option<T>) -> Option<Numbered<&T>> {
        value.as_ref().map(Numbered)
    }

    pub fn read<T>(value: Option<Numbered<T>>) -> Option<T> {
        value.map(|Numbered(value)| value)
    }
}
