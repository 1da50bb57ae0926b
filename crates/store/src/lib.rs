//! Share objects, the catalog and the snapshot log.
