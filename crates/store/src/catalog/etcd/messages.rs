//! The fields of etcd's messages that are used here, with the numbers of its `rpc.proto`.

use prost::{Message, Oneof};

/// A request, with the method that takes it.
pub trait Call: Message {
    const METHOD: &str;
    type Reply: Message + Default;
}

macro_rules! calls {
    ($($method:literal: $request:ty => $reply:ty,)*) => {
        $(impl Call for $request {
            const METHOD: &str = concat!("/etcdserverpb.", $method);
            type Reply = $reply;
        })*
    };
}

calls! {
    "KV/Range": Range => RangeReply,
    "KV/Txn": Transaction => TransactionReply,
    "KV/Compact": Compaction => (),
    "Maintenance/Status": Status => StatusReply,
    "Maintenance/Defragment": Defragment => (),
    "Maintenance/Alarm": AlarmRequest => AlarmReply,
}

#[derive(Message)]
pub struct Header {
    #[prost(int64, tag = 3)]
    pub revision: i64,
}

#[derive(Message)]
pub struct Range {
    #[prost(string, tag = 1)]
    pub key: String,
    #[prost(string, tag = 2)]
    pub range_end: String,
    #[prost(int64, tag = 3)]
    pub limit: i64,
    /// Zero for the newest.
    #[prost(int64, tag = 4)]
    pub revision: i64,
    #[prost(bool, tag = 8)]
    pub keys_only: bool,
}

#[derive(Message)]
pub struct RangeReply {
    #[prost(message, required, tag = 1)]
    pub header: Header,
    #[prost(message, repeated, tag = 2)]
    pub pairs: Vec<Pair>,
    #[prost(bool, tag = 3)]
    pub more: bool,
}

#[derive(Message)]
pub struct Pair {
    #[prost(bytes, tag = 1)]
    pub key: Vec<u8>,
    /// When it was last written.
    #[prost(int64, tag = 3)]
    pub mod_revision: i64,
    #[prost(bytes, tag = 5)]
    pub value: Vec<u8>,
}

#[derive(Message)]
pub struct Transaction {
    #[prost(message, repeated, tag = 1)]
    pub compare: Vec<Equality>,
    #[prost(message, repeated, tag = 2)]
    pub success: Vec<Operation>,
}

#[derive(Message)]
pub struct TransactionReply {
    #[prost(bool, tag = 2)]
    pub succeeded: bool,
}

#[derive(Message)]
pub struct Equality {
    #[prost(int32, tag = 2)]
    pub target: i32,
    #[prost(string, tag = 3)]
    pub key: String,
    #[prost(oneof = "Expected", tags = "4, 7")]
    pub expected: Option<Expected>,
}

#[derive(Oneof)]
pub enum Expected {
    #[prost(int64, tag = 4)]
    Version(i64),
    #[prost(bytes, tag = 7)]
    Value(Vec<u8>),
}

impl From<&super::Cell<'_>> for Equality {
    fn from(&(key, value): &super::Cell<'_>) -> Self {
        const VERSION: i32 = 0;
        const VALUE: i32 = 3;
        let (target, expected) = match value {
            Some(value) => (VALUE, Expected::Value(value.into())),
            None => (VERSION, Expected::Version(0)),
        };
        Self { target, key: key.into(), expected: Some(expected) }
    }
}

#[derive(Message)]
pub struct Operation {
    #[prost(message, tag = 2)]
    pub put: Option<Put>,
    /// A message whose only field is the key.
    #[prost(message, tag = 3)]
    pub delete: Option<String>,
}

#[derive(Message)]
pub struct Put {
    #[prost(string, tag = 1)]
    pub key: String,
    #[prost(bytes, tag = 2)]
    pub value: Vec<u8>,
}

impl From<&super::Cell<'_>> for Operation {
    fn from(&(key, value): &super::Cell<'_>) -> Self {
        match value {
            Some(value) => Self { put: Some(Put { key: key.into(), value: value.into() }), delete: None },
            None => Self { put: None, delete: Some(key.into()) },
        }
    }
}

#[derive(Message)]
pub struct Compaction {
    #[prost(int64, tag = 1)]
    pub revision: i64,
    #[prost(bool, tag = 2)]
    pub physical: bool,
}

#[derive(Message)]
pub struct Status {}

#[derive(Message)]
pub struct StatusReply {
    #[prost(message, required, tag = 1)]
    pub header: Header,
    /// Alarms, among other things.
    #[prost(string, repeated, tag = 8)]
    pub errors: Vec<String>,
}

#[derive(Message)]
pub struct Defragment {}

pub const DEACTIVATE: i32 = 2;
pub const NO_SPACE: i32 = 1;

/// The default one lists the alarms.
#[derive(Message)]
pub struct AlarmRequest {
    #[prost(int32, tag = 1)]
    pub action: i32,
    #[prost(uint64, tag = 2)]
    pub member: u64,
    #[prost(int32, tag = 3)]
    pub kind: i32,
}

#[derive(Message)]
pub struct AlarmReply {
    #[prost(message, repeated, tag = 2)]
    pub alarms: Vec<Alarm>,
}

#[derive(Message)]
pub struct Alarm {
    #[prost(uint64, tag = 1)]
    pub member: u64,
    #[prost(int32, tag = 2)]
    pub kind: i32,
}
