//! What the container's image is built from.

use std::collections::BTreeSet;
use std::path::Path;
use std::process::Command;

use crate::support::Ended;

/// See journal/bugs/B2613.
#[test]
fn the_image_is_built_from_every_file_that_the_sources_include() {
    let root = Path::new(env!("CARGO_MANIFEST_DIR")).join("../..").canonicalize().unwrap();
    let search = ["-rzoP", "--include=*.rs", r#"include_(str|bytes)!\(\s*"\K[^"]+"#, "crates"];
    let found = Ended::of(Command::new("grep").args(search).current_dir(&root)).succeeds();
    let top_folder = |(source, included): (&str, &str)| {
        let file = root.join(source).with_file_name(included).canonicalize().unwrap();
        format!("!{}", file.strip_prefix(&root).unwrap().iter().next().unwrap().display())
    };
    let inclusions = found.split_terminator('\0').map(|it| it.split_once(':').unwrap());
    let needed = BTreeSet::from_iter(inclusions.filter(|it| it.0.contains("/src/")).map(top_folder));
    let let_in = BTreeSet::from_iter(include_str!("../../../.dockerignore").lines().map(String::from));
    assert!(needed.len() > 1 && needed.is_subset(&let_in), "{needed:?}");
}
