//! `trefoil proxy`.

use trefoil_proxy::Proxy;

use crate::failure::{Blame, Failure};
use crate::files::ProfileOption;

/// Not an option, since other users of the machine can read a command line.
const PASSWORD: &str = "TREFOIL_PROXY_PASSWORD";

#[derive(clap::Args)]
#[command(
    after_help = "Clients give the password in TREFOIL_PROXY_PASSWORD, with any user and database name."
)]
pub struct Arguments {
    #[command(flatten)]
    profile: ProfileOption,
    /// The port on 127.0.0.1. With 0, any free one
    #[arg(long, value_name = "N", default_value_t = 5433)]
    port: u16,
}

pub async fn run(arguments: Arguments) -> Result<(), Failure> {
    let password = std::env::var(PASSWORD).ok().filter(|password| !password.is_empty());
    let password = password.ok_or_else(|| {
        Failure::bad_input(format!("set {PASSWORD} to the password that clients must give"))
    })?;
    let network = arguments.profile.network().await?;
    let about = format!("port {}", arguments.port);
    let proxy = Proxy::bind(network, &password, arguments.port).await.or_bad_input(&about)?;
    eprintln!("Serving PostgreSQL clients on {}", proxy.address().or_unavailable(&about)?);
    proxy.serve().await;
    Ok(())
}
