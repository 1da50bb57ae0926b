//! The JSON gateway of an etcd member. A party's members share one disk, which makes them linearizable.

use base64::Engine;
use base64::engine::general_purpose::STANDARD;
use serde_json::{Value, json};

use super::{Contents, Request, Response};

pub fn handle(request: &Request, contents: &mut Contents) -> Response {
    let body: Value = serde_json::from_slice(&request.body).expect("a request is JSON");
    let reply = match request.url.path() {
        "/v3/kv/range" => range(&body, contents),
        "/v3/kv/txn" if contents.is_full => return Response::new(429, "database space exceeded"),
        "/v3/kv/txn" => json!({ "succeeded": transact(&body, contents) }),
        // No old revision is kept, so there is never one to compact.
        "/v3/maintenance/status" => json!({ "header": {} }),
        other => unimplemented!("{other} in etcd"),
    };
    Response::new(200, reply.to_string())
}

fn bytes(field: &Value) -> Option<Vec<u8>> {
    STANDARD.decode(field.as_str()?).ok()
}

fn text(field: &Value) -> Option<String> {
    String::from_utf8(bytes(field)?).ok()
}

fn range(request: &Value, contents: &Contents) -> Value {
    let first = text(&request["key"]).expect("a range has a key");
    let end = text(&request["range_end"]).unwrap_or_else(|| format!("{first}\0"));
    let mut found = contents.values.range(first..end);
    let page = found.by_ref().take(request["limit"].as_u64().map_or(usize::MAX, |limit| limit as usize));
    let pairs: Value = page
        .map(|(key, value)| json!({ "key": STANDARD.encode(key), "value": STANDARD.encode(value) }))
        .collect();
    json!({ "kvs": pairs, "more": found.next().is_some() })
}

fn transact(request: &Value, contents: &mut Contents) -> bool {
    let items = |name: &str| request[name].as_array().into_iter().flatten();
    let key = |item: &Value| text(&item["key"]).expect("it names a key");
    let holds = |test: &Value| {
        contents.values.get(&key(test)).map(|value| &**value) == bytes(&test["value"]).as_deref()
    };
    if !items("compare").all(holds) {
        return false;
    }
    for operation in items("success") {
        match bytes(&operation["request_put"]["value"]) {
            Some(value) => contents.values.insert(key(&operation["request_put"]), value.into()),
            None => contents.values.remove(&key(&operation["request_delete_range"])),
        };
    }
    true
}
