//! The file of the lasting views and tables.
//!
//! It begins with a sentence that names its format. Earlier releases drop the fields that they do not know when they
//! write the file. They cannot read this one, and quote the sentence in their error.

use std::io;

use serde::{Deserialize, Serialize};
use trefoil_client::notes::Notes;

use crate::views::View;

const NAME: &str = "views.json";

#[derive(Default, Serialize, Deserialize)]
enum Format {
    #[default]
    #[serde(
        rename = "format 2: a trefoil that cannot read this file must be upgraded. To go back, replace it by the output of jq .[1] views.json"
    )]
    Second,
}

#[derive(Default, Serialize, Deserialize)]
#[serde(from = "AnyFormat")]
struct File(Format, Vec<View>);

#[derive(Deserialize)]
#[serde(untagged, expecting = "it is damaged, or a later version of trefoil has written it")]
enum AnyFormat {
    Named(Format, Vec<View>),
    First(Vec<View>),
}

impl From<AnyFormat> for File {
    fn from(file: AnyFormat) -> File {
        match file {
            AnyFormat::Named(format, views) => File(format, views),
            AnyFormat::First(views) => File(Format::Second, views),
        }
    }
}

pub fn read(notes: &Notes) -> io::Result<Vec<View>> {
    notes.read(NAME).map(|File(_, views)| views)
}

/// As [`Notes::change`].
pub fn change<R>(notes: &Notes, change: impl FnOnce(&mut Vec<View>) -> R) -> io::Result<R> {
    notes.change(NAME, |File(_, views)| change(views))
}
