//! Tervol server.
