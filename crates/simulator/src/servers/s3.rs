//! One bucket of an S3 server.

use std::collections::BTreeSet;

use super::{Contents, Request, Response};

pub const BUCKET: &str = "/shares";

pub fn handle(request: &Request, contents: &mut Contents) -> Response {
    let key = request.url.path().strip_prefix(BUCKET).unwrap_or_default().trim_start_matches('/');
    match (request.method.as_str(), key) {
        ("GET", "") => list(request, contents),
        ("POST", "") => delete_all(request, contents),
        ("GET" | "HEAD", _) => match contents.values.get(key) {
            Some(object) => read(object, request.range.as_deref()),
            None => Response::new(404, ""),
        },
        ("PUT", _) if contents.is_full => Response::new(507, "no space left"),
        ("PUT", _) => {
            contents.values.insert(key.into(), request.body.as_slice().into());
            Response { headers: "etag: \"0\"\r\n".into(), ..Response::new(200, "") }
        }
        ("DELETE", _) => {
            contents.values.remove(key);
            Response::new(204, "")
        }
        (method, _) => unimplemented!("{method} in S3"),
    }
}

fn read(object: &[u8], range: Option<&str>) -> Response {
    let headers = "etag: \"0\"\r\nlast-modified: Fri, 01 Jan 2027 00:00:00 GMT\r\n";
    let bounds = range.and_then(|range| range.strip_prefix("bytes=")?.split_once('-'));
    match bounds.and_then(|(first, last)| first.parse::<usize>().ok().zip(last.parse::<usize>().ok())) {
        None => Response { headers: headers.into(), ..Response::new(200, object) },
        Some((first, _)) if first >= object.len() => Response::new(416, ""),
        Some((first, last)) => {
            let (last, length) = (last.min(object.len() - 1), object.len());
            let headers = format!("{headers}content-range: bytes {first}-{last}/{length}\r\n");
            Response { headers, ..Response::new(206, &object[first..=last]) }
        }
    }
}

fn list(request: &Request, contents: &Contents) -> Response {
    let parameter =
        |name| request.url.query_pairs().find(|(key, _)| key == name).map(|(_, value)| value.into_owned());
    let (prefix, is_shallow) = (parameter("prefix").unwrap_or_default(), parameter("delimiter").is_some());
    let (mut objects, mut folders) = (String::new(), BTreeSet::new());
    for (key, object) in
        contents.values.range(prefix.clone()..).take_while(|(key, _)| key.starts_with(&prefix))
    {
        match key[prefix.len()..].split_once('/') {
            Some((folder, _)) if is_shallow => _ = folders.insert(folder),
            _ => {
                let (size, time) = (object.len(), "2027-01-01T00:00:00Z");
                objects += &format!(
                    "<Contents><Key>{key}</Key><Size>{size}</Size><LastModified>{time}</LastModified></Contents>"
                );
            }
        }
    }
    let folder = |name| format!("<CommonPrefixes><Prefix>{prefix}{name}/</Prefix></CommonPrefixes>");
    let folders: String = folders.into_iter().map(folder).collect();
    Response::new(200, format!("<ListBucketResult>{objects}{folders}</ListBucketResult>"))
}

fn delete_all(request: &Request, contents: &mut Contents) -> Response {
    let (body, mut deleted) = (String::from_utf8_lossy(&request.body), String::new());
    for (key, _) in body.split("<Key>").filter_map(|rest| rest.split_once("</Key>")) {
        contents.values.remove(key);
        deleted += &format!("<Deleted><Key>{key}</Key></Deleted>");
    }
    Response::new(200, format!("<DeleteResult>{deleted}</DeleteResult>"))
}
