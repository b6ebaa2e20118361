//! Tervol storage.
