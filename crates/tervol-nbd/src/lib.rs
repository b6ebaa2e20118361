//! Tervol nbd.
