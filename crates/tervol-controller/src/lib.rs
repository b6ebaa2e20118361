//! Tervol controller.
