//! The file of the lasting views and tables, with the versions that those tables refer to.
//!
//! It begins with the number of its format, where every earlier client expects a view. So those refuse it, and can
//! neither misread it nor drop what they do not know. Their own file is read as it is, and is replaced by the first
//! change, in one rename. By then a copy of it is on the disk, for a rollback.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::sync::Arc;

use trefoil_client::notes::{Locked, Notes};

use crate::tables::legacy;
use crate::views::View;

const NAME: &str = "views.json";
const EARLIER: &str = "views-earlier.json";
const FORMAT: u32 = 2;

pub fn read(notes: &Notes) -> io::Result<Vec<View>> {
    let views = |bytes: &[u8]| if is_earlier(bytes) { legacy::views(notes, bytes) } else { decode(bytes) };
    Ok(notes.read_with(NAME, views)?.unwrap_or_default())
}

fn is_earlier(bytes: &[u8]) -> bool {
    let first = bytes.trim_ascii_start().strip_prefix(b"[").and_then(|rest| rest.trim_ascii_start().first());
    !first.is_some_and(u8::is_ascii_digit)
}

/// Changes the views all at once and durably. A `change` that fails leaves the file as it was.
pub fn change<E: From<io::Error>>(
    notes: &Locked<'_>,
    change: impl FnOnce(&mut Vec<View>) -> Result<(), E>,
) -> Result<(), E> {
    let mut views = read(notes)?;
    change(&mut views)?;
    if let Some(Some(bytes)) = notes.read_with(NAME, |bytes| Ok(is_earlier(bytes).then(|| bytes.to_vec())))? {
        notes.write_bytes(EARLIER, &bytes)?;
    }
    Ok(notes.write_bytes(NAME, &encode(&views)?)?)
}

/// The same for a change that cannot fail.
pub fn amend(notes: &Notes, amend: impl FnOnce(&mut Vec<View>)) -> io::Result<()> {
    change(&notes.lock()?, |views| {
        amend(views);
        Ok(())
    })
}

/// The format, then each version that is referred to, with its id and after those that it refers to, and then the `views`.
pub fn encode(views: &[View]) -> io::Result<Vec<u8>> {
    fn collect<'a>(view: &'a View, seen: &mut BTreeSet<&'a str>, versions: &mut Vec<(&'a str, &'a View)>) {
        for link in view.links() {
            if seen.insert(link.id()) {
                collect(link, seen, versions);
                versions.push((link.id(), link));
            }
        }
    }
    let (mut seen, mut versions) = Default::default();
    views.iter().for_each(|view| collect(view, &mut seen, &mut versions));
    Ok(serde_json::to_vec(&(FORMAT, versions, views))?)
}

pub fn decode(bytes: &[u8]) -> io::Result<Vec<View>> {
    let unreadable = || io::Error::other("it is damaged, or a later version of trefoil has written it");
    let (format, listed, mut views): (u32, Vec<(String, View)>, Vec<View>) =
        serde_json::from_slice(bytes).map_err(|_| unreadable())?;
    if format != FORMAT {
        return Err(unreadable());
    }
    let mut versions = BTreeMap::new();
    for (id, mut version) in listed {
        version.resolve_links(&versions).ok_or_else(unreadable)?;
        versions.insert(id, Arc::new(version));
    }
    views.iter_mut().try_for_each(|view| view.resolve_links(&versions)).ok_or_else(unreadable)?;
    Ok(views)
}
