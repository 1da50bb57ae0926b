//! Identities, mutual TLS and framed messages.
