//! The gRPC calls of an etcd member. A party's members share one disk, which makes them linearizable.

use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};

use prost::Message;
use trefoil_store::catalog::etcd_messages::{
    Call, Compaction, Equality, Expected, Header, Operation, Pair, Range, RangeReply, Status, StatusReply,
    Transaction, TransactionReply,
};

use super::{Contents, Request, Response};

/// A status of gRPC, and its message.
type Refusal = (u8, &'static str);

const NO_SPACE: Refusal = (8, "etcdserver: mvcc: database space exceeded");
const COMPACTED: Refusal = (11, "etcdserver: mvcc: required revision has been compacted");
/// Older ones are compacted by the server itself.
const KEPT_REVISIONS: i64 = 1000;

pub fn handle(request: &Request, contents: &mut Contents) -> Response {
    match request.url.path() {
        Range::METHOD => answer(request, |call| range(call, contents)),
        Transaction::METHOD => answer(request, |call| transact(call, contents)),
        Status::METHOD => answer(request, |Status {}| Ok(StatusReply::default())),
        Compaction::METHOD => answer(request, |Compaction { .. }| Ok(())),
        other => unimplemented!("{other} in etcd"),
    }
}

fn answer<C: Call + Default>(
    request: &Request,
    run: impl FnOnce(C) -> Result<C::Reply, Refusal>,
) -> Response {
    let call = C::decode(&request.body[5..]).expect("a message follows its flag and its length");
    let ((status, message), body) = match run(call).map(|reply| reply.encode_to_vec()) {
        Ok(reply) => ((0, "OK"), [&[0][..], &(reply.len() as u32).to_be_bytes(), &reply].concat()),
        Err(refusal) => (refusal, Vec::new()),
    };
    Response { status: 200, headers: format!("grpc-status: {status}\r\ngrpc-message: {message}\r\n"), body }
}

/// Only a listing of keys makes a revision, since nothing else is ever read again.
fn range(
    Range { key, range_end, limit, mut revision, keys_only }: Range,
    contents: &mut Contents,
) -> Result<RangeReply, Refusal> {
    let values =
        if revision == 0 { &contents.values } else { contents.revisions.get(&revision).ok_or(COMPACTED)? };
    let end = if range_end.is_empty() { format!("{key}\0") } else { range_end };
    let found = values.range(key..end);
    let page = found.clone().take(if limit == 0 { usize::MAX } else { limit as usize });
    // Equal values may share a revision, since it only tells a reader whether to read again.
    let pair = |key: &str, value: &[u8]| Pair {
        key: key.into(),
        mod_revision: BuildHasherDefault::<DefaultHasher>::default().hash_one(value) as i64 | i64::MIN,
        value: if keys_only { Vec::new() } else { value.to_vec() },
    };
    let pairs = Vec::from_iter(page.map(|(key, value)| pair(key, value)));
    let more = found.clone().nth(pairs.len()).is_some();
    if keys_only && revision == 0 {
        let found = found.map(|(key, value)| (key.clone(), value.clone())).collect();
        revision = contents.revisions.keys().next_back().unwrap_or(&0) + 1;
        contents.revisions.insert(revision, found);
        contents.revisions.remove(&(revision - KEPT_REVISIONS));
    }
    Ok(RangeReply { header: Header { revision }, pairs, more })
}

fn transact(
    Transaction { compare, success }: Transaction,
    contents: &mut Contents,
) -> Result<TransactionReply, Refusal> {
    if contents.is_full {
        return Err(NO_SPACE);
    }
    let succeeded = compare.iter().all(|Equality { key, expected, .. }| match expected {
        Some(Expected::Value(value)) => contents.values.get(key).is_some_and(|found| **found == **value),
        _ => !contents.values.contains_key(key),
    });
    for Operation { put, delete } in success.into_iter().filter(|_| succeeded) {
        contents.values.extend(put.map(|put| (put.key, put.value.into())));
        delete.map(|key| contents.values.remove(&key));
    }
    Ok(TransactionReply { succeeded })
}
