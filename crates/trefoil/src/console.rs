//! `trefoil console`.

use trefoil_console::Console;
use trefoil_proxy::Network;
use trefoil_wire::Role;

use crate::failure::{Blame, Failure};
use crate::files::ProfileOption;

#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    profile: ProfileOption,
    /// The port on 127.0.0.1. With 0, any free one
    #[arg(long, value_name = "N", default_value_t = 0)]
    port: u16,
}

pub async fn run(Arguments { profile, port }: Arguments) -> Result<(), Failure> {
    serve(profile.network().await?, port).await
}

/// Prints the link, and serves the page until the future is dropped.
pub async fn serve(network: Network, port: u16) -> Result<(), Failure> {
    if !matches!(network.profile.role, Role::Researcher(_)) {
        return Err(Failure::bad_input("the console needs a researcher's profile"));
    }
    let console = Console::bind(network, port).await.or_bad_input(format!("port {port}"))?;
    // No browser is started for it: other users of the machine could read the token in that command line.
    eprintln!(
        "Open this link in a browser on this machine, and keep it to yourself. Ctrl-C stops the console."
    );
    println!("{}", console.link());
    console.serve().await;
    Ok(())
}
