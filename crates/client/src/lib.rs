//! What hospitals and researchers run: upload and query.
