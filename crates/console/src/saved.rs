//! The forms that saved tables were made from, so that the page can open them again.

use std::collections::BTreeMap;
use std::io;

use serde::{Deserialize, Serialize};
use serde_json::Value;
use trefoil_client::notes::Notes;
use trefoil_proxy::View;

const FILE: &str = "console-forms.json";

/// Each is under a hash of its table's name and SQL. So a table that another client has replaced or added to has none.
#[derive(Default, Serialize, Deserialize)]
pub struct Forms(BTreeMap<String, Value>);

impl Forms {
    pub fn read(notes: &Notes) -> io::Result<Forms> {
        notes.read(FILE)
    }

    pub fn of(&self, table: &View) -> Option<&Value> {
        self.0.get(&key(table))
    }
}

/// A table that has just been saved. Only the page reads its form.
#[derive(Deserialize)]
pub struct Made {
    name: String,
    form: Value,
}

impl Made {
    pub fn remember(self, notes: &Notes) -> io::Result<()> {
        notes.change(FILE, |Forms(forms): &mut Forms| {
            let views = View::lasting(notes)?;
            let keys = Vec::from_iter(views.iter().map(key));
            forms.retain(|key, _| keys.contains(key));
            forms.extend(views.iter().find(|view| view.name == self.name).map(|view| (key(view), self.form)));
            Ok(())
        })?
    }
}

fn key(table: &View) -> String {
    blake3::hash(table.definition.as_bytes()).to_string()
}
