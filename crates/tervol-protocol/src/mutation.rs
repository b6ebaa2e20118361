//! Switches that each remove one safety rule, to show that the tests notice.
//!
//! Without the `mutations` feature, [`is_enabled`] is constant `false` and nothing can change it.

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Mutation {
    SkipEpochCheck,
    SkipLearnerSessionCheck,
    SkipPrimarySessionCheck,
    SkipControllerSessionCheck,
    SkipMergeRule,
    AcknowledgeBeforeFlush,
    SkipJointMembership,
    SkipReadConfirmation,
    SkipTailTruncation,
    SkipAttachmentFencing,
    SkipOldDiskCheck,
    SkipDigestComparison,
}

#[cfg(feature = "mutations")]
thread_local! {
    static ENABLED_MUTATION: std::cell::Cell<Option<Mutation>> = const { std::cell::Cell::new(None) };
}

/// Selects the mutation for the calling thread.
#[cfg(feature = "mutations")]
pub fn set_mutation(mutation: Option<Mutation>) {
    ENABLED_MUTATION.set(mutation);
}

#[cfg(feature = "mutations")]
pub fn is_enabled(mutation: Mutation) -> bool {
    ENABLED_MUTATION.get() == Some(mutation)
}

#[cfg(not(feature = "mutations"))]
pub const fn is_enabled(_mutation: Mutation) -> bool {
    false
}
