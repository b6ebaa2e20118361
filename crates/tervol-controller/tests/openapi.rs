//! The committed OpenAPI description.

use std::path::Path;

use serde_json::Value;
use tervol_controller::runtime::build_openapi;

fn resolve_path(relative_path: &str) -> std::path::PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join(relative_path)
}

#[test]
fn committed_description_is_current() {
    let path = resolve_path("../../docs/openapi.json");
    let expected = build_openapi().to_pretty_json().unwrap() + "\n";
    if std::env::var_os("UPDATE_OPENAPI").is_some() {
        std::fs::write(&path, &expected).unwrap();
    }
    let is_current = std::fs::read_to_string(&path).unwrap() == expected;
    assert!(is_current, "{path:?} is outdated: run UPDATE_OPENAPI=1 cargo test -p tervol-controller --test openapi");
}

#[test]
fn every_route_is_described() {
    for entry in std::fs::read_dir(resolve_path("src/runtime/http_api")).unwrap() {
        let path = entry.unwrap().path();
        let source = std::fs::read_to_string(&path).unwrap();
        assert!(!source.contains(".route("), "{path:?} bypasses the description: register handlers with routes!");
    }
    let description = serde_json::to_value(build_openapi()).unwrap();
    for (path, item) in description["paths"].as_object().unwrap() {
        for (method, operation) in item.as_object().unwrap() {
            assert!(operation["summary"].is_string(), "{method} {path} has no doc comment");
            assert!(operation["responses"]["200"].is_object(), "{method} {path} has no successful response");
            let parameters = operation["parameters"].as_array().into_iter().flatten();
            let parameter_count = parameters.filter(|parameter| parameter["in"] == "path").count();
            assert_eq!(parameter_count, path.matches('{').count(), "path parameters of {method} {path}");
        }
    }
    assert_references_resolve(&description, &description);
}

fn assert_references_resolve(description: &Value, value: &Value) {
    if let Some(reference) = value["$ref"].as_str() {
        assert!(description.pointer(&reference[1..]).is_some(), "$ref={reference} has no target");
    }
    let fields = value.as_object().into_iter().flat_map(|object| object.values());
    fields
        .chain(value.as_array().into_iter().flatten())
        .for_each(|child| assert_references_resolve(description, child));
}
