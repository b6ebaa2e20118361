//! Tervol gateway.
