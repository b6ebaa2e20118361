//! Tervol replication.
