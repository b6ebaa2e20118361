//! Parses the modules of a crate, and lists the paths that each one names.

use std::path::{Path, PathBuf};
use std::{fs, io};

use syn::visit::{self, Visit};
use syn::{ImplItem, Item, ItemImpl, ItemMod, ItemUse, Meta, Type, UseTree, Visibility};

#[derive(Debug, thiserror::Error)]
pub enum SourceError {
    #[error("cannot read file={}: {source}", file.display())]
    Read { file: PathBuf, source: io::Error },
    #[error("cannot parse file={}: {source}", file.display())]
    Parse { file: PathBuf, source: syn::Error },
}

/// The segments after `crate::`.
type ItemPath = Vec<String>;

pub struct Import {
    /// `None` for a glob.
    pub name: Option<String>,
    pub path: ItemPath,
}

#[derive(Default)]
pub struct Module {
    pub path: ItemPath,
    pub file: PathBuf,
    pub imports: Vec<Import>,
    /// The paths outside of `use` declarations.
    pub references: Vec<ItemPath>,
    /// The types to which the module adds methods that are not private.
    pub extended_types: Vec<ItemPath>,
    /// The items and re-exports that are not private.
    exported_names: Vec<String>,
}

impl Module {
    pub fn iter_names(&self) -> impl Iterator<Item = &String> {
        self.exported_names.iter()
    }

    /// Returns `None` for an item of this module or of another crate.
    fn resolve_path(&self, segments: &[String]) -> Option<ItemPath> {
        let (first, rest) = segments.split_first()?;
        let super_count = segments.iter().take_while(|segment| *segment == "super").count();
        let has_root_glob = self.imports.iter().any(|import| import.path.is_empty());
        if first == "crate" || first == "self" && self.path.is_empty() {
            Some(rest.to_vec())
        } else if super_count > 0 {
            Some([&self.path[..self.path.len().checked_sub(super_count)?], &segments[super_count..]].concat())
        } else {
            (self.path.is_empty() || has_root_glob).then(|| segments.to_vec())
        }
    }
}

/// Returns the name and the segments of each import in `tree`.
fn flatten_use_tree(prefix: &[String], tree: &UseTree) -> Vec<(Option<String>, Vec<String>)> {
    let extend_prefix = |segment: &syn::Ident| [prefix, &[segment.to_string()]].concat();
    match tree {
        UseTree::Path(path) => flatten_use_tree(&extend_prefix(&path.ident), &path.tree),
        UseTree::Name(name) => vec![(Some(name.ident.to_string()), extend_prefix(&name.ident))],
        UseTree::Rename(rename) => vec![(Some(rename.rename.to_string()), extend_prefix(&rename.ident))],
        UseTree::Glob(_) => vec![(None, prefix.to_vec())],
        UseTree::Group(group) => group.items.iter().flat_map(|tree| flatten_use_tree(prefix, tree)).collect(),
    }
}

fn list_segments(path: &syn::Path) -> Vec<String> {
    path.segments.iter().map(|segment| segment.ident.to_string()).collect()
}

fn is_exported(visibility: &Visibility) -> bool {
    !matches!(visibility, Visibility::Inherited)
}

impl Visit<'_> for Module {
    fn visit_item(&mut self, item: &Item) {
        let (visibility, name) = match item {
            Item::Const(item) => (&item.vis, &item.ident),
            Item::Enum(item) => (&item.vis, &item.ident),
            Item::Fn(item) => (&item.vis, &item.sig.ident),
            Item::Static(item) => (&item.vis, &item.ident),
            Item::Struct(item) => (&item.vis, &item.ident),
            Item::Trait(item) => (&item.vis, &item.ident),
            Item::Type(item) => (&item.vis, &item.ident),
            Item::Mod(_) => return,
            _ => return visit::visit_item(self, item),
        };
        self.exported_names.extend(is_exported(visibility).then(|| name.to_string()));
        visit::visit_item(self, item);
    }

    fn visit_item_use(&mut self, item: &ItemUse) {
        for (name, segments) in flatten_use_tree(&[], &item.tree) {
            self.exported_names.extend(name.clone().filter(|_| is_exported(&item.vis)));
            let import = self.resolve_path(&segments).map(|path| Import { name, path });
            self.imports.extend(import);
        }
    }

    fn visit_item_impl(&mut self, item: &ItemImpl) {
        let is_exported_method = |item: &ImplItem| matches!(item, ImplItem::Fn(method) if is_exported(&method.vis));
        if let Type::Path(own_type) = &*item.self_ty
            && item.items.iter().any(is_exported_method)
        {
            let segments = list_segments(&own_type.path);
            let import = self.imports.iter().find(|import| import.name.as_ref() == segments.first());
            let path = import.map(|import| import.path.clone()).or_else(|| self.resolve_path(&segments));
            self.extended_types.extend(path);
        }
        visit::visit_item_impl(self, item);
    }

    fn visit_path(&mut self, path: &syn::Path) {
        let reference = self.resolve_path(&list_segments(path));
        self.references.extend(reference);
        visit::visit_path(self, path);
    }
}

pub fn load_modules(root_file: &Path) -> Result<Vec<Module>, SourceError> {
    let root = Module { file: root_file.to_owned(), ..Module::default() };
    load_module_tree(root, &parse_file(root_file)?, &root_file.with_file_name(""))
}

fn parse_file(file: &Path) -> Result<Vec<Item>, SourceError> {
    let text = fs::read_to_string(file).map_err(|source| SourceError::Read { file: file.to_owned(), source })?;
    let syntax = syn::parse_file(&text).map_err(|source| SourceError::Parse { file: file.to_owned(), source })?;
    Ok(syntax.items)
}

fn is_test_module(module: &ItemMod) -> bool {
    module.attrs.iter().any(|attribute| match &attribute.meta {
        Meta::List(list) => list.path.is_ident("cfg") && list.tokens.to_string() == "test",
        _ => false,
    })
}

/// Returns `module` and its descendants. `directory` holds the files of its children.
fn load_module_tree(mut module: Module, items: &[Item], directory: &Path) -> Result<Vec<Module>, SourceError> {
    let mut modules = Vec::new();
    for item in items {
        module.visit_item(item);
        let Item::Mod(child) = item else { continue };
        if is_test_module(child) {
            continue;
        }
        let directory = directory.join(child.ident.to_string());
        let (file, items) = match &child.content {
            Some((_, items)) => (module.file.clone(), items.clone()),
            None => {
                let file = Some(directory.join("mod.rs")).filter(|file| file.exists());
                let file = file.unwrap_or_else(|| directory.with_extension("rs"));
                let items = parse_file(&file)?;
                (file, items)
            }
        };
        let path = [&module.path[..], &[child.ident.to_string()]].concat();
        modules.extend(load_module_tree(Module { path, file, ..Module::default() }, &items, &directory)?);
    }
    modules.push(module);
    Ok(modules)
}
