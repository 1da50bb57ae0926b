//! Hands one client's messages to the handlers. The library's own loop discards all that follows a `COPY FROM` of the
//! extended protocol up to the next `Sync`, where PostgreSQL runs it.

use std::io;
use std::time::Duration;

use futures::StreamExt;
use pgwire::api::{ClientInfo, ErrorHandler, PgWireConnectionState as State, PgWireServerHandlers};
use pgwire::messages::PgWireFrontendMessage as Message;
use pgwire::tokio::server::{negotiate_tls, process_error, process_message};
use tokio::net::TcpStream;
use tokio::time::{Instant, timeout_at};

use crate::login::Handlers;

const LOGIN_TIMEOUT: Duration = Duration::from_secs(60);

/// Serves a client until it leaves.
pub async fn serve(stream: TcpStream, handlers: Handlers) -> io::Result<()> {
    let deadline = Instant::now() + LOGIN_TIMEOUT;
    let Some(mut socket) = timeout_at(deadline, negotiate_tls(stream, None)).await?? else { return Ok(()) };
    let (login, cancels, queries) =
        (handlers.startup_handler(), handlers.cancel_handler(), &handlers.queries);
    loop {
        let next = match socket.state() {
            State::AwaitingStartup | State::AuthenticationInProgress => {
                timeout_at(deadline, socket.next()).await?
            }
            _ => socket.next().await,
        };
        let Some(Ok(message)) = next.filter(|message| !matches!(message, Ok(Message::Terminate(_)))) else {
            return Ok(());
        };
        let (is_extended, ends_copy) = match *socket.state() {
            State::CopyInProgress(is_extended) => (is_extended, matches!(message, Message::CopyDone(_))),
            _ => (message.is_extended_query(), false),
        };
        let mut is_last = matches!(message, Message::CancelRequest(_));
        let [simple, extended, copies] = [(); 3].map(|()| queries.clone());
        match process_message(message, &mut socket, login.clone(), simple, extended, copies, cancels.clone())
            .await
        {
            Ok(()) if ends_copy => socket.set_state(State::ReadyForQuery),
            Ok(()) => {}
            Err(mut error) => {
                handlers.error_handler().on_error(&socket, &mut error);
                is_last |= error.is_fatal();
                process_error(&mut socket, error, is_extended).await?;
            }
        }
        if is_last {
            return Ok(());
        }
    }
}
