//! Has the linker send every call of a function that `src/system/libc.rs` replaces to the replacement.

fn main() {
    const REPLACEMENTS: &str = "src/system/libc.rs";
    println!("cargo::rerun-if-changed={REPLACEMENTS}");
    let source = std::fs::read_to_string(REPLACEMENTS).expect("it is part of this crate");
    let names = source.lines().filter_map(|line| line.strip_prefix("    fn ")?.split_once('('));
    for (name, _) in names {
        println!("cargo::rustc-link-arg-bins=-Wl,--wrap={name}");
    }
}
