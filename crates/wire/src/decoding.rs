//! Decodes another party's messages within a bound on their memory.
//!
//! The length of a frame is no such bound: an empty list takes one byte on its way and 24 in memory, and a request
//! outlasts its frame. So a message takes room for each item of its lists and maps, and holds it until it is done with.

use std::sync::Arc;

use serde::de::{
    DeserializeOwned, DeserializeSeed, Deserializer, EnumAccess, Error, MapAccess, SeqAccess, VariantAccess,
    Visitor,
};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use crate::WireError;
use crate::channel::MAX_FRAME_BYTES;

const ROOM_BYTES: usize = 2 * MAX_FRAME_BYTES;
/// Room is taken in such steps.
const STEP_BYTES: usize = 1 << 10;

/// The room that a decoded message takes, until this is dropped. The default has no bound, for senders that are trusted
/// or have bounds of their own.
#[derive(Default)]
pub struct Held {
    permit: Option<OwnedSemaphorePermit>,
    unspent_bytes: usize,
}

impl Held {
    pub(crate) fn new_room() -> Arc<Semaphore> {
        Arc::new(Semaphore::new(ROOM_BYTES))
    }

    pub(crate) fn within(room: Option<&Arc<Semaphore>>) -> Self {
        Self { permit: room.and_then(|room| room.clone().try_acquire_many_owned(0).ok()), unspent_bytes: 0 }
    }

    /// It does not wait for room, since those that hold some could then wait for each other.
    pub(crate) fn take<E: Error>(&mut self, bytes: usize) -> Result<(), E> {
        let Some(permit) = &mut self.permit else { return Ok(()) };
        if bytes > self.unspent_bytes {
            let more = bytes.max(STEP_BYTES);
            let taken = permit.semaphore().clone().try_acquire_many_owned(more as u32);
            permit.merge(taken.map_err(|_| E::custom("its sender's messages take too much memory"))?);
            self.unspent_bytes += more;
        }
        self.unspent_bytes -= bytes;
        Ok(())
    }

    pub(crate) fn decode<T: DeserializeOwned>(&mut self, bytes: &[u8]) -> postcard::Result<T> {
        let mut input = postcard::Deserializer::from_bytes(bytes);
        if self.permit.is_none() {
            return T::deserialize(&mut input);
        }
        self.take(bytes.len())?;
        T::deserialize(Counted::new(&mut input, self))
    }
}

/// Decodes bytes that another party has sent inside a message.
pub fn decode_untrusted<T: DeserializeOwned>(bytes: &[u8]) -> Result<T, WireError> {
    Ok(Held::within(Some(&Held::new_room())).decode(bytes)?)
}

/// Wraps each of serde's parts in a decoding, so that it sees every list and map.
struct Counted<'a, T> {
    inner: T,
    held: &'a mut Held,
    /// Whether its items are allocated. The fields of a tuple or a struct are not: they are part of some item.
    is_collection: bool,
}

impl<'a, T> Counted<'a, T> {
    fn new(inner: T, held: &'a mut Held) -> Self {
        Self { inner, held, is_collection: false }
    }

    fn count<Item, E: Error>(&mut self) -> Result<(), E> {
        self.held.take(if self.is_collection { size_of::<Item>().max(1) } else { 0 })
    }
}

macro_rules! forward_to_deserializer {
    ($is_collection:literal: $($method:ident($($name:ident: $type:ty),*))*) => {$(
        fn $method<V: Visitor<'de>>(self, $($name: $type,)* inner: V) -> Result<V::Value, D::Error> {
            self.inner.$method($($name,)* Counted { inner, held: self.held, is_collection: $is_collection })
        }
    )*};
}

impl<'de, D: Deserializer<'de>> Deserializer<'de> for Counted<'_, D> {
    type Error = D::Error;

    forward_to_deserializer!(true: deserialize_seq() deserialize_map());
    forward_to_deserializer!(false:
        deserialize_any() deserialize_ignored_any() deserialize_identifier() deserialize_bool() deserialize_char()
        deserialize_i8() deserialize_i16() deserialize_i32() deserialize_i64() deserialize_i128() deserialize_f32()
        deserialize_u8() deserialize_u16() deserialize_u32() deserialize_u64() deserialize_u128() deserialize_f64()
        deserialize_str() deserialize_string() deserialize_bytes() deserialize_byte_buf()
        deserialize_option() deserialize_unit() deserialize_unit_struct(name: &'static str)
        deserialize_newtype_struct(name: &'static str)
        deserialize_tuple(len: usize) deserialize_tuple_struct(name: &'static str, len: usize)
        deserialize_struct(name: &'static str, fields: &'static [&'static str])
        deserialize_enum(name: &'static str, variants: &'static [&'static str])
    );

    fn is_human_readable(&self) -> bool {
        self.inner.is_human_readable()
    }
}

macro_rules! forward_to_visitor {
    ($($method:ident($($name:ident: $type:ty)?))*) => {$(
        fn $method<E: Error>(self, $($name: $type)?) -> Result<V::Value, E> {
            self.inner.$method($($name)?)
        }
    )*};
}

impl<'de, V: Visitor<'de>> Visitor<'de> for Counted<'_, V> {
    type Value = V::Value;

    fn expecting(&self, f: &mut std::fmt::Formatter) -> std::fmt::Result {
        self.inner.expecting(f)
    }

    forward_to_visitor!(
        visit_bool(it: bool) visit_char(it: char) visit_none() visit_unit()
        visit_i8(it: i8) visit_i16(it: i16) visit_i32(it: i32) visit_i64(it: i64) visit_i128(it: i128)
        visit_u8(it: u8) visit_u16(it: u16) visit_u32(it: u32) visit_u64(it: u64) visit_u128(it: u128)
        visit_f32(it: f32) visit_f64(it: f64)
        visit_str(it: &str) visit_borrowed_str(it: &'de str) visit_bytes(it: &[u8]) visit_borrowed_bytes(it: &'de [u8])
    );

    fn visit_some<D: Deserializer<'de>>(self, input: D) -> Result<V::Value, D::Error> {
        self.inner.visit_some(Counted::new(input, self.held))
    }

    fn visit_newtype_struct<D: Deserializer<'de>>(self, input: D) -> Result<V::Value, D::Error> {
        self.inner.visit_newtype_struct(Counted::new(input, self.held))
    }

    fn visit_seq<A: SeqAccess<'de>>(self, inner: A) -> Result<V::Value, A::Error> {
        self.inner.visit_seq(Counted { inner, held: self.held, is_collection: self.is_collection })
    }

    fn visit_map<A: MapAccess<'de>>(self, inner: A) -> Result<V::Value, A::Error> {
        self.inner.visit_map(Counted { inner, held: self.held, is_collection: self.is_collection })
    }

    fn visit_enum<A: EnumAccess<'de>>(self, input: A) -> Result<V::Value, A::Error> {
        self.inner.visit_enum(Counted::new(input, self.held))
    }
}

impl<'de, S: DeserializeSeed<'de>> DeserializeSeed<'de> for Counted<'_, S> {
    type Value = S::Value;

    fn deserialize<D: Deserializer<'de>>(self, input: D) -> Result<S::Value, D::Error> {
        self.inner.deserialize(Counted::new(input, self.held))
    }
}

impl<'de, A: SeqAccess<'de>> SeqAccess<'de> for Counted<'_, A> {
    type Error = A::Error;

    fn next_element_seed<S: DeserializeSeed<'de>>(&mut self, seed: S) -> Result<Option<S::Value>, A::Error> {
        let item = self.inner.next_element_seed(Counted::new(seed, self.held))?;
        item.map(|item| self.count::<S::Value, _>().map(|()| item)).transpose()
    }

    fn size_hint(&self) -> Option<usize> {
        self.inner.size_hint()
    }
}

impl<'de, A: MapAccess<'de>> MapAccess<'de> for Counted<'_, A> {
    type Error = A::Error;

    fn next_key_seed<S: DeserializeSeed<'de>>(&mut self, seed: S) -> Result<Option<S::Value>, A::Error> {
        let key = self.inner.next_key_seed(Counted::new(seed, self.held))?;
        key.map(|key| self.count::<S::Value, _>().map(|()| key)).transpose()
    }

    fn next_value_seed<S: DeserializeSeed<'de>>(&mut self, seed: S) -> Result<S::Value, A::Error> {
        self.count::<S::Value, _>()?;
        self.inner.next_value_seed(Counted::new(seed, self.held))
    }
}

impl<'a, 'de, A: EnumAccess<'de>> EnumAccess<'de> for Counted<'a, A> {
    type Error = A::Error;
    type Variant = Counted<'a, A::Variant>;

    fn variant_seed<S: DeserializeSeed<'de>>(self, seed: S) -> Result<(S::Value, Self::Variant), A::Error> {
        let (which, variant) = self.inner.variant_seed(seed)?;
        Ok((which, Counted::new(variant, self.held)))
    }
}

impl<'de, A: VariantAccess<'de>> VariantAccess<'de> for Counted<'_, A> {
    type Error = A::Error;

    fn unit_variant(self) -> Result<(), A::Error> {
        self.inner.unit_variant()
    }

    fn newtype_variant_seed<S: DeserializeSeed<'de>>(self, seed: S) -> Result<S::Value, A::Error> {
        self.inner.newtype_variant_seed(Counted::new(seed, self.held))
    }

    fn tuple_variant<V: Visitor<'de>>(self, len: usize, visitor: V) -> Result<V::Value, A::Error> {
        self.inner.tuple_variant(len, Counted::new(visitor, self.held))
    }

    fn struct_variant<V: Visitor<'de>>(
        self,
        fields: &'static [&'static str],
        visitor: V,
    ) -> Result<V::Value, A::Error> {
        self.inner.struct_variant(fields, Counted::new(visitor, self.held))
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;
    use std::net::SocketAddr;

    use serde::{Deserialize, Serialize};

    use super::*;

    type Lists = Vec<Vec<u8>>;

    #[derive(Debug, PartialEq, Serialize, Deserialize)]
    struct Wrapper(Lists);

    #[derive(Debug, PartialEq, Serialize, Deserialize)]
    enum Message {
        Newtype(Option<Box<Wrapper>>),
        Tuple(u128, Lists, f64),
        Struct { address: SocketAddr, bytes: bytes::Bytes, map: BTreeMap<String, (i8, Lists)> },
    }

    #[test]
    fn a_list_takes_room_wherever_it_is_until_its_message_is_done_with() {
        let room = Arc::new(Semaphore::new(100_000));
        for (len, fits) in [(1000, true), (10_000, false)] {
            let lists = || vec![Vec::new(); len];
            let (address, map) = (([10, 0, 0, 1], 1).into(), [("key".into(), (-1, lists()))].into());
            for message in [
                Message::Newtype(Some(Wrapper(lists()).into())),
                Message::Tuple(u128::MAX, lists(), 0.5),
                Message::Struct { address, bytes: "bytes".into(), map },
            ] {
                let mut held = Held::within(Some(&room));
                let decoded = held.decode(&postcard::to_stdvec(&message).unwrap());
                assert_eq!(decoded.ok(), fits.then_some(message));
                assert!(room.available_permits() < 100_000 - 24_000);
                drop(held);
                assert_eq!(room.available_permits(), 100_000);
            }
        }
    }
}
