//! Checks the crates of the workspace for cycles between their top-level modules.

use std::fs;

use tervol_layering::find_cyclic_dependencies;

#[test]
fn find_no_cycle_in_any_crate_of_the_workspace() {
    // Cargo runs a test in the directory of its package.
    let mut root_files = vec![std::path::PathBuf::from("../../crates/tervol-controller/src/runtime/mod.rs")];
    for directory in ["../../crates", "../../verification"] {
        for root_file in ["lib.rs", "main.rs", "bin/*/main.rs"] {
            root_files.extend(glob::glob(&format!("{directory}/*/src/{root_file}")).unwrap().map(Result::unwrap));
        }
    }
    assert!(root_files.iter().any(|file| file.ends_with("tervol-storage/src/lib.rs")), "root_files={root_files:?}");
    let dependencies = root_files.iter().flat_map(|file| find_cyclic_dependencies(file).unwrap());
    let lines: Vec<_> = dependencies.map(|dependency| dependency.to_string()).collect();
    assert!(lines.is_empty(), "these dependencies lie on a cycle:\n{}", lines.join("\n"));
}

/// Returns the edges on a cycle in a crate with the modules `high` and `low`, of which `high` uses `low`.
fn list_cyclic_edges(high_source: &str, low_source: &str) -> Vec<String> {
    let directory = tempfile::tempdir().unwrap();
    fs::create_dir(directory.path().join("low")).unwrap();
    let files = [
        ("lib.rs", "mod high; mod low; pub use high::*; pub use high::High as Renamed;".to_owned()),
        ("high.rs", format!("use crate::low::Low; pub struct High; {high_source}")),
        ("low/mod.rs", format!("pub struct Low; {low_source}")),
    ];
    for (name, text) in files {
        fs::write(directory.path().join(name), text).unwrap();
    }
    let dependencies = find_cyclic_dependencies(&directory.path().join("lib.rs")).unwrap();
    dependencies.iter().map(|edge| format!("{} -> {}", edge.source_module, edge.target_module)).collect()
}

#[test]
fn find_a_cycle_through_each_kind_of_reference() {
    let cases = [
        ("", "use crate::high::High;"),
        ("", "use crate::{High};"),
        ("", "use crate::Renamed;"),
        ("", "use crate::*; struct Field(High);"),
        ("", "fn create_high() { super::high::High; }"),
        ("", "mod inner { use super::super::high::High; }"),
        ("impl Low { pub fn get_high(&self) {} }", ""),
    ];
    for (high_source, low_source) in cases {
        let edges = list_cyclic_edges(high_source, low_source);
        assert_eq!(edges, ["high -> low", "low -> high"], "high_source={high_source:?} low_source={low_source:?}");
    }
}

#[test]
fn ignore_tests_private_methods_and_equal_names() {
    let cases = [
        ("", "#[cfg(test)] mod tests { use crate::High; }"),
        ("", "mod high {} mod inner { use super::high; }"),
        ("impl Low { fn get_high(&self) {} }", ""),
    ];
    for (high_source, low_source) in cases {
        let edges = list_cyclic_edges(high_source, low_source);
        assert!(edges.is_empty(), "edges={edges:?} high_source={high_source:?} low_source={low_source:?}");
    }
}
