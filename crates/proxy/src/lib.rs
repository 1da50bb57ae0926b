//! The PostgreSQL wire protocol, served on the researcher's own machine.
//!
//! Results exist in the clear only where the client puts them together, so this runs beside the
//! researcher's tools, listens on loopback alone, and asks for a password. Queries on the network's
//! tables go to the three parties. Questions about the schema are answered here.
//! A [`Session`] knows nothing of the wire, and serves `trefoil shell` too.

mod answer;
mod catalog;
mod command;
mod connection;
mod control;
mod copy;
mod draft;
mod error;
mod handlers;
mod hidden;
mod login;
mod names;
mod parameter;
mod prepared;
mod request;
mod script;
mod session;
mod settings;
mod socket;
mod sources;
mod syntax;
mod tables;
mod text;
mod today;
mod transaction;
mod types;
mod view_file;
mod views;
mod with_views;
mod words;
mod zone;

use std::io;
use std::net::{Ipv4Addr, SocketAddr};
use std::sync::Arc;
use std::time::Duration;

use pgwire::api::ConnectionManager;
use tokio::net::TcpListener;

pub use answer::Answer;
pub use error::{CONNECTION_FAILURE, DATA_CORRUPTED, Error};
use handlers::Queries;
use login::{Handlers, Secret};
pub use names::{FindColumns, FindNames};
pub use script::Script;
pub use session::{Network, Outcome, Session};
pub use syntax::CheckSyntax;
pub use tables::{MeansTheSame, quoted, settled_claims, tables_by_snapshot};
pub use text::Text;
pub use views::View;
pub use with_views::WithViews;

/// A listening proxy.
pub struct Proxy {
    listener: TcpListener,
    network: Arc<Network>,
    secret: Arc<Secret>,
}

impl Proxy {
    /// Listens on `port` of 127.0.0.1, or on a free one if that is 0. Any user name will do.
    pub async fn bind(network: Network, password: &str, port: u16) -> io::Result<Proxy> {
        Ok(Proxy {
            listener: TcpListener::bind((Ipv4Addr::LOCALHOST, port)).await?,
            network: Arc::new(network),
            secret: Arc::new(Secret::new(password).map_err(io::Error::other)?),
        })
    }

    /// Where it listens.
    pub fn address(&self) -> io::Result<SocketAddr> {
        self.listener.local_addr()
    }

    /// Serves clients until the future is dropped.
    pub async fn serve(self) {
        let connections = Arc::new(ConnectionManager::new());
        loop {
            let Ok((socket, _)) = self.listener.accept().await else {
                tokio::time::sleep(Duration::from_millis(100)).await;
                continue;
            };
            let session = Arc::new(Session::new(self.network.clone()));
            let handlers = Handlers {
                queries: Arc::new(Queries::new(session.clone())),
                session: session.clone(),
                secret: self.secret.clone(),
                connections: connections.clone(),
            };
            tokio::spawn(async move {
                _ = socket::serve(socket, handlers).await;
                session.close().await;
            });
        }
    }
}
