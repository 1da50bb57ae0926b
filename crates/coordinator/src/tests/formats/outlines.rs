//! Clients' messages change only with `CLIENT`, and only in ways that the older clients in its range can follow.
//! Stored types change only with `STORED`.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;

use quote::ToTokens;
use trefoil_wire::{CLIENT, OLDEST_CLIENT, Release};

use super::protocol_version::{CRATES, files_under, root};
use super::recorded;

/// Beside the types with numbered fields: what surrounds messages, and what lies in their strings of bytes.
const CLIENTS_ROOTS: [(&str, &str); 4] =
    [("endpoint", "Service"), ("upload", "Failure"), ("audit", "Record"), ("version", "SchemaRecord")];
/// They belong to the engine. `client_samples` has the sizes of batches.
const NOT_FOR_CLIENTS: [&str; 2] = ["Sizes", "Inventory"];
/// What a party's catalog and store have, but for scratch.
const STORED_ROOTS: [(&str, &str); 22] = [
    ("accounts", "Account"),
    ("alarms", "Alarm"),
    ("audit", "Record"),
    ("ballot", "Ballot"),
    ("hospital_record", "HospitalRecord"),
    ("lineage", "Record"),
    ("reopening", "Decision"),
    ("custody", "Cut"),
    ("custody", "Signed"),
    ("election", "Claim"),
    ("enrolment", "Member"),
    ("history", "Entry"),
    ("job", "Outcome"),
    ("legacy", "EncodedSizes"),
    ("mod", "Index"),
    ("mod", "Slot"),
    ("query", "Admission"),
    ("record", "Record"),
    ("revocation", "Revocation"),
    ("tables", "TableShares"),
    ("upgrade", "Tally"),
    ("version", "SchemaRecord"),
];

struct Definition {
    krate: &'static str,
    module: String,
    /// The words of each `use` in its file.
    imports: Vec<Vec<String>>,
    item: syn::DeriveInput,
}

fn text(tokens: &impl ToTokens) -> String {
    tokens.to_token_stream().to_string().replace(' ', "")
}

fn words(tokens: &impl ToTokens) -> Vec<String> {
    let text = tokens.to_token_stream().to_string();
    let words = text.split(|it: char| !it.is_alphanumeric() && it != '_');
    words.filter(|word| !word.is_empty()).map(String::from).collect()
}

fn definitions() -> Vec<Definition> {
    let mut all = Vec::new();
    for krate in CRATES {
        for file in files_under(&root().join("crates").join(krate).join("src"), "rs") {
            let items = syn::parse_file(&fs::read_to_string(&file).unwrap()).unwrap().items;
            let imports =
                Vec::from_iter(items.iter().filter(|it| matches!(it, syn::Item::Use(_))).map(words));
            for item in items {
                let item = match item {
                    syn::Item::Struct(item) => item.into(),
                    syn::Item::Enum(item) => item.into(),
                    _ => continue,
                };
                let module = file.file_stem().unwrap().to_str().unwrap().into();
                // The recorded outlines name the replies as a part of the protocol.
                let krate = if krate == "replies" { "protocol" } else { krate };
                all.push(Definition { krate, module, imports: imports.clone(), item });
            }
        }
    }
    all
}

impl Definition {
    /// What `name` may mean in this one's file.
    fn resolve<'a>(&self, name: &String, all: &'a [Self]) -> Vec<&'a Self> {
        let import = self.imports.iter().find(|words| words.contains(name)).cloned().unwrap_or_default();
        if import.iter().any(|word| word == "std") {
            return Vec::new();
        }
        let krate = import.iter().find_map(|word| word.strip_prefix("trefoil_")).unwrap_or(self.krate);
        let fit = |it: &Self| (it.krate == krate, import.contains(&it.module), it.module == self.module);
        let named = || all.iter().filter(|it| it.item.ident == name);
        named().filter(|it| Some(fit(it)) == named().map(fit).max()).collect()
    }

    /// The struct or each variant, by a path such as `query::Ask/#2`, with its name and its fields.
    fn parts(&self) -> Vec<(String, &syn::Ident, &syn::Fields)> {
        let path = format!("{}::{}::{}", self.krate, self.module, self.item.ident);
        match &self.item.data {
            syn::Data::Struct(data) => vec![(path, &self.item.ident, &data.fields)],
            syn::Data::Enum(data) => Vec::from_iter(
                (0..)
                    .zip(&data.variants)
                    .map(|(at, it)| (child(&path, at, &it.attrs), &it.ident, &it.fields)),
            ),
            syn::Data::Union(_) => unreachable!(),
        }
    }
}

/// A number has a `#`, and a place in postcard's order has none.
fn child(parent: &str, place: usize, attributes: &[syn::Attribute]) -> String {
    let number = attributes
        .iter()
        .filter(|it| !it.path().is_ident("doc"))
        .map(words)
        .find_map(|words| words.into_iter().skip_while(|word| word != "n").nth(1));
    number.map_or(format!("{parent}/{place}"), |number| format!("{parent}/#{number}"))
}

fn find<'a>(all: &'a [Definition], (module, name): (&str, &str)) -> &'a Definition {
    all.iter().find(|it| it.module == module && it.item.ident == name).expect(name)
}

/// Every struct, variant and field that can be reached from these types, by its path.
fn outline<'a>(
    all: &'a [Definition],
    mut to_do: Vec<&'a Definition>,
    left_out: &[&str],
) -> BTreeMap<String, String> {
    let mut outline = BTreeMap::new();
    while let Some(definition) = to_do.pop() {
        for (path, name, fields) in definition.parts() {
            if outline.insert(path.clone(), name.to_string()).is_some() {
                break;
            }
            let is_sent = |field: &&syn::Field| field.attrs.iter().all(|it| text(it) != "#[serde(skip)]");
            for (place, field) in fields.iter().filter(is_sent).enumerate() {
                let line = format!("{}:{}", text(&field.ident), text(&field.ty));
                outline.insert(child(&path, place, &field.attrs), line);
                let names = words(&field.ty).into_iter().filter(|name| !left_out.contains(&name.as_str()));
                to_do.extend(names.flat_map(|name| definition.resolve(&name, all)));
            }
        }
    }
    outline
}

/// These fields take no bytes in a batch that lacks them, and no client receives a batch. Older clients' samples show that
/// theirs are still read.
const OPTIONAL_IN_BATCHES: [&str; 1] = ["store::snapshot::Batch/8"];

/// Client 30 has these variants, but sends none of the requests, and does without the replies. Their numbers are not used again.
const RETIRED: [&str; 6] = [
    "store::recovery::Due/#1",
    "store::recovery::Due/#2",
    "store::upload::Request/#16",
    "store::upload::Request/#20",
    "store::upload::Request/#21",
    "store::upload::Reply/#20",
];

/// The paths at which a client with the `old` messages would not get along with the `new`.
fn breaks(old: &BTreeMap<String, String>, new: &BTreeMap<String, String>) -> BTreeSet<String> {
    let is_retired = |path: &String| {
        !new.contains_key(path) && RETIRED.iter().any(|it| format!("{path}/").starts_with(&format!("{it}/")))
    };
    let changed = old.iter().filter(|(path, line)| new.get(*path) != Some(line) && !is_retired(path));
    let demanded = new.iter().filter(|(path, line)| {
        let (parent, place) = path.rsplit_once('/').unwrap_or_default();
        let is_optional = place.starts_with('#') && line.contains(":Option<")
            || OPTIONAL_IN_BATCHES.contains(&path.as_str());
        !old.contains_key(*path) && old.contains_key(parent) && !is_optional
    });
    changed.chain(demanded).map(|(path, _)| path.clone()).collect()
}

fn lines(outline: &BTreeMap<String, String>) -> String {
    outline.iter().map(|(path, line)| format!("{path} {line}\n")).collect()
}

fn parse(text: &str) -> BTreeMap<String, String> {
    text.lines()
        .filter_map(|line| line.split_once(' '))
        .map(|(path, line)| (path.into(), line.into()))
        .collect()
}

#[test]
fn the_client_version_changes_with_every_message_and_older_clients_can_follow() {
    let all = definitions();
    let is_numbered = |it: &&Definition| {
        it.item.attrs.iter().any(|it| it.path().is_ident("derive") && text(it).contains("Decode"))
    };
    let roots = all.iter().filter(is_numbered).chain(CLIENTS_ROOTS.map(|root| find(&all, root)));
    let now = outline(&all, roots.collect(), &NOT_FOR_CLIENTS);
    for version in (OLDEST_CLIENT..=CLIENT).rev() {
        let then =
            parse(&recorded(&format!("client-{version}-messages.txt"), version == CLIENT, || lines(&now)));
        let broken = breaks(&then, &now);
        assert!(
            broken.is_empty(),
            "clients of version {version} would fail at {broken:?}; see crates/wire/README.md"
        );
        let added = Vec::from_iter(now.keys().filter(|path| !then.contains_key(*path)));
        assert!(version < CLIENT || added.is_empty(), "raise CLIENT in wire/src/endpoint.rs for {added:?}");
    }
}

#[test]
fn the_stored_format_changes_with_every_stored_type() {
    let all = definitions();
    let now = outline(&all, STORED_ROOTS.map(|root| find(&all, root)).into(), &[]);
    let then = parse(&recorded(&format!("stored-{}-types.txt", Release::own().stored), true, || lines(&now)));
    let changed =
        BTreeSet::from_iter(now.keys().chain(then.keys()).filter(|it| now.get(*it) != then.get(*it)));
    assert!(changed.is_empty(), "a rollback could not read {changed:?}; see crates/wire/README.md");
}

#[test]
fn only_new_variants_and_numbered_options_are_harmless() {
    let old = "S S\nS/#0 a:u8\nP P\nP/0 a:u8\nE/0 A\n";
    let breaks = |new: &str| Vec::from_iter(breaks(&parse(old), &parse(new)));
    assert!(breaks(&format!("{old}S/#1 b:Option<u8>\nE/1 B\nE/1/0 :u8\nT T\nT/0 :u8")).is_empty());
    assert_eq!(breaks(&format!("{old}S/#1 b:u8\nP/1 b:Option<u8>\nE/0/0 :u8")), ["E/0/0", "P/1", "S/#1"]);
    assert_eq!(breaks("S S\nS/#0 a:u16\nP P\nP/0 a:u8"), ["E/0", "S/#0"]);
}
