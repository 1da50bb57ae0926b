//! Parties with one protocol version must have the same messages, and make the same plans.

use std::fs;
use std::path::{Path, PathBuf};

use quote::ToTokens;
use syn::visit_mut::VisitMut;
use trefoil_ingest::Source;
use trefoil_plan::Disclosure;
use trefoil_sandbox::permit::Permit;
use trefoil_sandbox::planning::{STACK_BYTES, plan};
use trefoil_schema::{Schema, Sizes};
use trefoil_store::Digest;
use trefoil_wire::{Links, engine};

/// The crates that define what nodes and clients send each other.
pub const CRATES: [&str; 12] = [
    "coordinator",
    "gates",
    "mpc",
    "operators",
    "protocol",
    "records",
    "replies",
    "sandbox",
    "schema",
    "store",
    "wire",
    "worker",
];

pub fn root() -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("../..")
}

pub fn files_under(folder: &Path, extension: &str) -> Vec<PathBuf> {
    let mut files = Vec::new();
    for path in fs::read_dir(folder).unwrap().map(|entry| entry.unwrap().path()) {
        if path.is_dir() && !path.ends_with("tests") {
            files.extend(files_under(&path, extension));
        } else if path.extension().is_some_and(|own| own == extension) {
            files.push(path);
        }
    }
    files.sort();
    files
}

/// Strips a definition of what its encoding does not depend on.
struct Strip;

impl VisitMut for Strip {
    fn visit_attributes_mut(&mut self, attributes: &mut Vec<syn::Attribute>) {
        attributes.retain(|attribute| attribute.path().is_ident("serde"));
    }

    fn visit_visibility_mut(&mut self, visibility: &mut syn::Visibility) {
        *visibility = syn::Visibility::Inherited;
    }
}

fn is_encoded(item: &syn::Item) -> bool {
    let (syn::Item::Struct(syn::ItemStruct { attrs, .. }) | syn::Item::Enum(syn::ItemEnum { attrs, .. })) =
        item
    else {
        return false;
    };
    let derived = attrs.iter().filter(|attribute| attribute.path().is_ident("derive"));
    derived
        .map(|attribute| attribute.to_token_stream().to_string())
        .any(|traits| traits.contains("Serialize"))
}

/// Read from the source, so that no list of them can fall behind.
fn encoded_types() -> Vec<String> {
    let mut definitions = Vec::new();
    for file in
        CRATES.iter().flat_map(|name| files_under(&root().join("crates").join(name).join("src"), "rs"))
    {
        for mut item in syn::parse_file(&fs::read_to_string(file).unwrap()).unwrap().items {
            if is_encoded(&item) {
                Strip.visit_item_mut(&mut item);
                definitions.push(item.to_token_stream().to_string().replace([' ', ','], ""));
            }
        }
    }
    definitions.sort();
    definitions
}

/// Of the workload's queries under each policy, of a batch's check, and of a merge.
fn plan_digests() -> Vec<[u8; 32]> {
    let schema = Schema::parse(&fs::read_to_string(root().join("workload/schema.sql")).unwrap(), 18).unwrap();
    let sizes = Sizes::new(&schema, vec![600_000, 6_000_000, 900_000]);
    let batch = trefoil_ingest::batch_sizes(&schema, &[64, 512, 128]).unwrap();
    let [old, new] = [&sizes, &batch].map(|sizes| Source { schema: &schema, sizes });
    let mut graphs = trefoil_ingest::merge_graph(&schema, old, &[new]).into_graphs(&schema);
    graphs.push(trefoil_ingest::check_graph(&schema, 1, &batch));
    for file in ["workload/queries", "workload/analysts/queries"]
        .iter()
        .flat_map(|it| files_under(&root().join(it), "sql"))
    {
        let sql = fs::read_to_string(file).unwrap();
        let plans =
            [None, Some(Disclosure::self_service(11)), Some(Disclosure::approved(11))].map(|disclosure| {
                plan(&schema, &sizes, &sql, &Permit { disclosure, ..Permit::default() }, Links::default())
            });
        graphs.extend(plans.into_iter().flatten().map(|plan| plan.graph));
    }
    graphs.iter().map(|graph| graph.digest()).collect()
}

#[test]
fn the_protocol_version_changes_with_every_message_and_plan() {
    let plans = std::thread::Builder::new().stack_size(STACK_BYTES).spawn(plan_digests).unwrap();
    let (types, plans) = (Digest::of("types", &encoded_types()), Digest::of("plans", &plans.join().unwrap()));
    let (start, file) =
        (format!("version {}:", engine()), root().join("crates/coordinator/formats/protocol-versions.txt"));
    let (line, recorded) =
        (format!("{start} types {types:?}, plans {plans:?}"), fs::read_to_string(&file).unwrap());
    match recorded.lines().find(|recorded| recorded.starts_with(&start)) {
        Some(recorded) => {
            assert_eq!(line, recorded, "raise ENGINE in wire/src/endpoint.rs; see crates/wire/README.md")
        }
        None if super::is_recording() => fs::write(file, format!("{recorded}{line}\n")).unwrap(),
        None => panic!("this version is not recorded; see crates/wire/README.md"),
    }
}
