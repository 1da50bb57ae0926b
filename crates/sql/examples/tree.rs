//! Prints the normal form of a query: `cargo run -p trefoil-sql --example tree SCHEMA_FILE SQL`.

fn main() -> Result<(), Box<dyn std::error::Error>> {
    let arguments: Vec<String> = std::env::args().skip(1).collect();
    let [ddl, sql] = arguments.as_slice() else { return Err("usage: tree SCHEMA_FILE SQL".into()) };
    let schema = trefoil_schema::Schema::parse(&std::fs::read_to_string(ddl)?, 18)?;
    print!("{}", trefoil_sql::parse(&schema, sql)?.rel);
    let start = std::time::Instant::now();
    trefoil_sql::parse(&schema, sql)?;
    println!("parsed again in {:.2?}", start.elapsed());
    Ok(())
}
