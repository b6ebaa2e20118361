//! TOML configuration files, with overrides from the environment.

use std::fs;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, anyhow, ensure};
use serde::de::DeserializeOwned;
use toml::{Table, Value};

const DEFAULT_DIRECTORY: &str = "/etc/tervol";

/// A kind of configuration file.
pub trait Config: DeserializeOwned {
    /// Names the default file, and the variables `TERVOL_<KIND>_<KEY>`.
    const KIND: &str;
}

/// Without `path`, returns the default file if that exists.
pub fn resolve_config_path<T: Config>(path: Option<PathBuf>) -> Result<PathBuf> {
    let default_path = Path::new(DEFAULT_DIRECTORY).join(format!("{}.toml", T::KIND));
    let message = format!("no configuration file: pass --config, set TERVOL_CONFIG or create {default_path:?}");
    path.or(default_path.exists().then_some(default_path)).context(message)
}

/// Returns the configuration and its directory, against which its relative paths are resolved.
pub fn load_config<T: Config>(path: &Path) -> Result<(T, &Path)> {
    let prefix = format!("TERVOL_{}_", T::KIND.to_uppercase());
    let mut overrides = Vec::new();
    for (name, value) in std::env::vars_os() {
        if let Some(name) = name.to_str().filter(|name| name.starts_with(&prefix)) {
            let value = value.into_string().map_err(|value| anyhow!("{name}={value:?} is not UTF-8"))?;
            overrides.push((name.to_owned(), name[prefix.len()..].to_lowercase(), value));
        }
    }
    load_with_overrides(path, &overrides)
}

pub fn load_with_overrides<'a, T: Config>(
    path: &'a Path,
    overrides: &[(String, String, String)],
) -> Result<(T, &'a Path)> {
    let text = fs::read_to_string(path).with_context(|| format!("cannot read {}", path.display()))?;
    let config = parse_config(&text, overrides).with_context(|| format!("invalid configuration in {path:?}"))?;
    Ok((config, path.parent().unwrap_or(Path::new("."))))
}

/// Resolves `path`, the value of `key`, against the `directory` of its configuration file.
pub fn resolve_path(directory: &Path, key: &str, path: &Path) -> Result<PathBuf> {
    let text = path.to_string_lossy();
    ensure!(!text.is_empty(), "{key} is empty");
    ensure!(text.trim() == text, "{key}={path:?} starts or ends with white space");
    ensure!(
        !text.starts_with('~') && !text.split('/').any(|component| component.starts_with('$')),
        "{key}={path:?} needs a shell to expand it: write the full path"
    );
    Ok(directory.join(path))
}

/// Each override is a variable's name, the top-level key that it replaces, and its value.
fn parse_config<T: DeserializeOwned>(text: &str, overrides: &[(String, String, String)]) -> Result<T> {
    // Unlike a table, the text gives errors a line number.
    match toml::from_str::<T>(text) {
        result if overrides.is_empty() => return Ok(result?),
        Err(error) if error.message().starts_with("unknown field") => return Err(error.into()),
        _ => {}
    }
    let mut table: Table = text.parse()?;
    for (name, key, value) in overrides {
        table.insert(key.clone(), parse_override::<T>(key, value).with_context(|| format!("{name}={value:?}"))?);
    }
    Ok(table.try_into()?)
}

/// Reads `text` as a TOML value if `key` accepts that, and else as a string, so `rack=12` needs no quotes.
fn parse_override<T: DeserializeOwned>(key: &str, text: &str) -> Result<Value, toml::de::Error> {
    let check_value = |value: Value| match Table::from_iter([(key.to_owned(), value.clone())]).try_into::<T>() {
        Err(error) if !error.message().starts_with("missing field") => Err(error),
        _ => Ok(value),
    };
    match text.parse() {
        Ok(value @ (Value::Array(_) | Value::Table(_))) => check_value(value),
        Ok(value) => check_value(value).or_else(|_| check_value(text.into())),
        Err(_) => check_value(text.into()),
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;
    use crate::node::{GatewayConfig, ServerConfig};

    const SERVER: &str = "credentials = 'a.pem'\ndata_directory = 'data'\nlisten_address = 'a:1'\nrack = 'r'\n";

    fn parse<T: DeserializeOwned>(text: &str, overrides: &[(&str, &str)]) -> Result<T, String> {
        let convert = |(key, value): &(&str, &str)| (key.to_uppercase(), key.to_string(), value.to_string());
        parse_config(text, &overrides.iter().map(convert).collect::<Vec<_>>()).map_err(|error| format!("{error:#}"))
    }

    #[test]
    fn override_and_supply_keys_of_each_type() {
        let overrides = [
            ("controllers", "['c1:1', \"[::1]:2\"]"),
            ("listen_address", "[::]:7110"),
            ("rack", "012"),
            ("host", "7"),
            ("wal_size", "16MiB"),
            ("failure_timeout", "2s"),
        ];
        let config: ServerConfig = parse(SERVER, &overrides).unwrap();
        assert_eq!(config.controllers, ["c1:1", "[::1]:2"]);
        assert_eq!((config.rack.unwrap(), config.host.unwrap()), ("012".into(), "7".into()));
        assert_eq!((config.listen_address.as_str(), config.wal_size.unwrap().0), ("[::]:7110", 16 << 20));
        assert_eq!(config.failure_timeout, Some(Duration::from_secs(2)));
        let gateway = "credentials = 'a'\nsocket_path = 'b'\ncontrollers = []";
        assert!(parse::<GatewayConfig>(gateway, &[("socket_group_access", "true")]).unwrap().socket_group_access);
    }

    #[test]
    fn name_the_invalid_key_or_variable() {
        let controllers = ("controllers", "[]");
        for (text, variable, expected) in [
            (SERVER.to_owned(), ("wal_sise", "1"), "WAL_SISE=\"1\": unknown field `wal_sise`"),
            (SERVER.to_owned(), ("failure_timeout", "2"), "FAILURE_TIMEOUT=\"2\""),
            (SERVER.to_owned(), ("controllers", "a:1"), "expected a sequence"),
            (format!("{SERVER}rak = 'a'"), controllers, "line 5"),
            (SERVER.to_owned(), ("rack", "a"), "missing field `controllers`"),
        ] {
            let message = parse::<ServerConfig>(&text, &[variable]).err().unwrap();
            assert!(message.contains(expected), "{message}");
        }
    }

    #[test]
    fn read_file_with_byte_order_mark_and_crlf() {
        let text = format!("\u{feff}{SERVER}controllers = [] # none\n\n").replace('\n', "\r\n");
        assert_eq!(parse::<ServerConfig>(&text, &[]).unwrap().rack.unwrap(), "r");
        assert_eq!(parse::<ServerConfig>(&text, &[("host", "a")]).unwrap().rack.unwrap(), "r");
    }
}
