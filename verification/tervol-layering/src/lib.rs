//! Finds dependency cycles between the top-level modules of a crate.
//!
//! A module depends on another if it names one of its items, directly or through a re-export of the crate root. The
//! module of a type also depends on each module that adds a non-private method to it, because calling that needs no import.
//! Test modules and the bodies of macro calls are ignored.

mod source;

use std::collections::BTreeMap;
use std::fmt;
use std::path::{Path, PathBuf};

use petgraph::algo::tarjan_scc;
use petgraph::graphmap::DiGraphMap;

pub use crate::source::SourceError;
use crate::source::{Module, load_modules};

#[derive(Clone, Debug)]
pub struct Dependency {
    pub source_module: String,
    pub target_module: String,
    /// One item that causes the dependency, and the file that names it.
    pub item: String,
    pub file: PathBuf,
}

impl fmt::Display for Dependency {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        let Self { source_module, target_module, item, file } = self;
        write!(formatter, "{source_module} -> {target_module}: {item} in {}", file.display())
    }
}

/// Returns the dependencies that lie on a cycle in the crate whose root module is `root_file`.
pub fn find_cyclic_dependencies(root_file: &Path) -> Result<Vec<Dependency>, SourceError> {
    let dependencies = list_dependencies(&load_modules(root_file)?);
    let edges = dependencies.iter().map(|dependency| (&dependency.source_module, &dependency.target_module));
    let components = tarjan_scc(&DiGraphMap::<_, ()>::from_edges(edges));
    let is_cyclic = |Dependency { source_module, target_module, .. }: &&Dependency| {
        components.iter().any(|modules| modules.contains(&source_module) && modules.contains(&target_module))
    };
    Ok(dependencies.iter().filter(is_cyclic).cloned().collect())
}

/// Maps each name that `crate::` can precede to the top-level module that provides it.
fn resolve_root_names(modules: &[Module]) -> BTreeMap<&str, &str> {
    let root_imports = modules.iter().filter(|module| module.path.is_empty()).flat_map(|root| &root.imports);
    let mut providers = BTreeMap::new();
    for module in modules {
        let [module_name] = &module.path[..] else { continue };
        let mut names = vec![module_name];
        for import in root_imports.clone().filter(|import| import.path.first() == Some(module_name)) {
            match &import.name {
                Some(name) => names.push(name),
                None => names.extend(module.iter_names()),
            }
        }
        providers.extend(names.into_iter().map(|name| (name.as_str(), module_name.as_str())));
    }
    providers
}

fn list_dependencies(modules: &[Module]) -> Vec<Dependency> {
    let providers = resolve_root_names(modules);
    let find_provider = |path: &[String]| providers.get(path.first()?.as_str()).copied();
    let mut dependencies = Vec::new();
    for module in modules {
        let Some(own_name) = module.path.first() else { continue };
        let mut add_dependency = |source: &str, target: &str, item: String| {
            if source != target {
                let file = module.file.clone();
                dependencies.push(Dependency {
                    source_module: source.into(),
                    target_module: target.into(),
                    item,
                    file,
                });
            }
        };
        for path in module.imports.iter().map(|import| &import.path).chain(&module.references) {
            if let Some(provider) = find_provider(path) {
                add_dependency(own_name, provider, path.join("::"));
            }
        }
        for path in &module.extended_types {
            if let Some(provider) = find_provider(path) {
                add_dependency(provider, own_name, format!("impl {}", path.join("::")));
            }
        }
    }
    dependencies
}
