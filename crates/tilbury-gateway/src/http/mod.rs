//! The HTTP server: its listener, routes and handlers.

mod chain;
mod connection;
mod governance;
mod listener;
mod openapi;
mod proofs;
mod request;
mod response;
mod retention;
mod router;
mod state;
mod status_page;
mod submission;
mod subscription;
mod transactions;
mod upgrade;

pub(crate) use self::listener::start_server;
pub(crate) use self::state::GatewayState;
