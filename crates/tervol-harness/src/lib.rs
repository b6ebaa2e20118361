//! Tervol harness.
