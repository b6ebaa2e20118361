//! Expected failures: the tests of the known issues in `README.md`.

use std::panic::{self, AssertUnwindSafe};

use anyhow::{Result, ensure};

/// Runs `test`, and requires an error or a panic whose message contains `expected_symptom`.
///
/// A pass is an error: either the bug is fixed, or `test` no longer reaches it.
pub fn expect_known_failure(expected_symptom: &str, test: impl FnOnce() -> Result<()>) -> Result<()> {
    ensure!(
        detect_symptom(expected_symptom, test)?,
        "unexpected pass: expected_symptom={expected_symptom:?} did not occur; if the bug is fixed, make this an ordinary test"
    );
    report_verdict("expected failure", expected_symptom)
}

/// Like [`expect_known_failure`] for a symptom that depends on the timing of real processes. A pass is only reported.
pub fn expect_intermittent_failure(expected_symptom: &str, test: impl FnOnce() -> Result<()>) -> Result<()> {
    let verdict = if detect_symptom(expected_symptom, test)? { "expected failure" } else { "UNEXPECTED PASS" };
    report_verdict(verdict, expected_symptom)
}

fn report_verdict(verdict: &str, expected_symptom: &str) -> Result<()> {
    let test_name = std::thread::current().name().unwrap_or_default().to_owned();
    let line = format!("{verdict}: test={test_name} expected_symptom={expected_symptom:?}\n");
    // The test runner captures `eprintln!` of a passing test, but not a direct write.
    Ok(std::io::Write::write_all(&mut std::io::stderr(), line.as_bytes())?)
}

/// Returns `false` if `test` passes, and propagates every failure other than `expected_symptom`.
fn detect_symptom(expected_symptom: &str, test: impl FnOnce() -> Result<()>) -> Result<bool> {
    assert!(!expected_symptom.is_empty(), "an empty expected_symptom would accept every failure");
    match panic::catch_unwind(AssertUnwindSafe(test)) {
        Ok(Ok(())) => Ok(false),
        Ok(Err(error)) if format!("{error:#}").contains(expected_symptom) => Ok(true),
        Ok(Err(error)) => Err(error),
        Err(payload) => {
            let message = payload.downcast_ref::<String>().map(String::as_str).or(payload.downcast_ref().copied());
            if !message.is_some_and(|message| message.contains(expected_symptom)) {
                panic::resume_unwind(payload);
            }
            Ok(true)
        }
    }
}

#[cfg(test)]
mod tests {
    use anyhow::{anyhow, bail};

    use super::*;

    #[test]
    fn accept_the_expected_symptom_and_a_pass() {
        assert!(detect_symptom("stale read", || Err(anyhow!("a stale read").context("block 7"))).unwrap());
        assert!(detect_symptom("stale read", || panic!("stale read")).unwrap());
        assert!(detect_symptom("stale read", || panic::panic_any("stale read of block 7".to_owned())).unwrap());
        assert!(!detect_symptom("stale read", || Ok(())).unwrap());
    }

    #[test]
    fn fail_on_an_unexpected_pass() {
        assert!(expect_known_failure("stale read", || Ok(())).unwrap_err().to_string().contains("unexpected pass"));
    }

    #[test]
    fn propagate_another_error() {
        assert!(detect_symptom("stale read", || bail!("timeout")).is_err());
    }

    #[test]
    #[should_panic(expected = "timeout")]
    fn propagate_another_panic() {
        let _ = detect_symptom("stale read", || panic!("timeout"));
    }
}
