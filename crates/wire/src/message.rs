//! The encoding of what clients and coordinators say to each other, which must outlast a release.
//!
//! A message is CBOR with numbered fields and variants. A client skips a field that it does not know. A coordinator
//! refuses it, since it would otherwise do less than was asked. What is signed or stored travels [`verbatim`].

pub use minicbor;
use minicbor::{Decode, Encode};

/// What [`decode`] can read.
pub trait Message: for<'a> Decode<'a, ()> + Encode<()> {}

impl<T: for<'a> Decode<'a, ()> + Encode<()>> Message for T {}

/// A field that is `None` is left out.
pub fn encode(message: &impl Encode<()>) -> Vec<u8> {
    minicbor::to_vec(message).expect("plain data always encodes")
}

/// Skips the fields that this release does not know.
pub fn decode<T: Message>(bytes: &[u8]) -> Option<T> {
    minicbor::decode(bytes).ok()
}

/// Gives `None` unless this release understands every byte.
pub fn decode_exactly<T: Message>(bytes: &[u8]) -> Option<T> {
    decode(bytes).filter(|message| encode(message) == bytes)
}

/// For `#[cbor(with)]`: a value as the very bytes that signatures and digests cover. No other bytes are read as that value.
pub mod verbatim {
    use minicbor::decode::{self, Decoder};
    use minicbor::encode::{self, Encoder};
    use serde::Serialize;
    use serde::de::DeserializeOwned;

    /// Writes one.
    pub fn encode<C, T: Serialize, W: encode::Write>(
        value: &T,
        encoder: &mut Encoder<W>,
        _: &mut C,
    ) -> Result<(), encode::Error<W::Error>> {
        encoder.bytes(&postcard::to_stdvec(value).map_err(encode::Error::custom)?)?.ok()
    }

    /// Reads one.
    pub fn decode<C, T: Serialize + DeserializeOwned>(
        decoder: &mut Decoder,
        _: &mut C,
    ) -> Result<T, decode::Error> {
        let bytes = decoder.bytes()?;
        let is_exact = |value: &T| postcard::to_stdvec(value).is_ok_and(|again| again == bytes);
        let value = crate::decode_untrusted(bytes).ok().filter(is_exact);
        value.ok_or_else(|| decode::Error::message("not a value of this release"))
    }
}

/// Lets these types be fields of a message, [`verbatim`].
#[macro_export]
macro_rules! sent_verbatim {
    ($($name:ty),+) => {$(const _: () = {
        use $crate::message::minicbor::{Decode, Decoder, Encode, Encoder, decode, encode};

        impl<C> Encode<C> for $name {
            fn encode<W: encode::Write>(&self, to: &mut Encoder<W>, c: &mut C) -> Result<(), encode::Error<W::Error>> {
                $crate::message::verbatim::encode(self, to, c)
            }
        }

        impl<'a, C> Decode<'a, C> for $name {
            fn decode(from: &mut Decoder<'a>, c: &mut C) -> Result<Self, decode::Error> {
                $crate::message::verbatim::decode(from, c)
            }
        }
    };)+};
}

/// Lets a [`crate::Channel`] carry a message `from_client` or `to_client`. Its type derives serde's traits with
/// `#[serde(remote = "Self")]`, which gives its form in JSON.
#[macro_export]
macro_rules! message {
    (from_client $name:ty) => { $crate::message!(read_by decode_exactly $name); };
    (to_client $name:ty) => { $crate::message!(read_by decode $name); };
    (read_by $decode:ident $name:ty) => {
        impl serde::Serialize for $name {
            fn serialize<S: serde::Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
                if to.is_human_readable() {
                    return <$name>::serialize(self, to);
                }
                to.serialize_bytes(&$crate::message::encode(self))
            }
        }

        impl<'a> serde::Deserialize<'a> for $name {
            fn deserialize<D: serde::Deserializer<'a>>(from: D) -> Result<Self, D::Error> {
                if from.is_human_readable() {
                    return <$name>::deserialize(from);
                }
                $crate::message::$decode(<&[u8] as serde::Deserialize>::deserialize(from)?)
                    .ok_or_else(|| serde::de::Error::custom("not a message of this release"))
            }
        }
    };
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use serde::{Deserialize, Serialize};

    use super::*;
    use crate::testing::World;
    use crate::{Endpoint, Role, Service, WireError, rpc};

    macro_rules! two_releases {
        ($direction:ident $old:ident $new:ident) => {
            #[derive(Debug, PartialEq, Serialize, Deserialize, Encode, Decode)]
            #[serde(remote = "Self")]
            #[cbor(map)]
            struct $old(#[n(0)] u8);
            #[derive(Debug, PartialEq, Serialize, Deserialize, Encode, Decode)]
            #[serde(remote = "Self")]
            #[cbor(map)]
            struct $new(#[n(0)] u8, #[n(1)] Option<u8>);
            message!($direction $old);
            message!($direction $new);
        };
    }
    two_releases!(from_client Ask LaterAsk);
    two_releases!(to_client Reply LaterReply);

    #[tokio::test]
    async fn a_client_skips_an_unknown_field_and_a_coordinator_refuses_one() {
        let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
        let world = World::new(vec![listener.local_addr().unwrap().to_string()]);
        let server = world.node(0, Role::Coordinator);
        let answer = async |Ask(number)| LaterReply(number, Some(9));
        tokio::spawn(async move { server.listen(listener, move |_, it| rpc::serve(it, answer)).await });

        let hospital = Endpoint::client(&world.profile(Role::Hospital(1))).unwrap();
        let client = rpc::Client::<LaterAsk, Reply>::coordinator(&hospital, 0, Service::Status);
        let long = Duration::from_secs(60);
        assert_eq!(client.call(&LaterAsk(7, None), long).await.unwrap(), Reply(7));
        let refusal = client.call(&LaterAsk(7, Some(1)), long).await.unwrap_err();
        assert!(matches!(&refusal, WireError::Refused(why) if why.contains("later release")), "{refusal}");
        assert_eq!(decode_exactly(&encode(&Ask(7))), Some(LaterAsk(7, None)));
    }

    #[test]
    fn a_signed_value_is_read_from_its_own_bytes_alone() {
        #[derive(Debug, PartialEq, Serialize, Deserialize)]
        struct Signed(u32);
        sent_verbatim!(Signed);
        assert_eq!(decode(&[0x41, 5]), Some(Signed(5)));
        // With a byte more, and with a longer form of the same number.
        assert_eq!([[0x42, 5, 0], [0x42, 0x85, 0]].map(|bytes| decode::<Signed>(&bytes)), [None, None]);
    }
}
