//! Chooses the value of `GENERATION_HEADER` for the attempts of one request.

use crate::ApiError;

pub(super) struct RequestGeneration {
    /// No attempt was executed in an earlier generation.
    pub generation: u64,
    may_be_executed: bool,
}

impl RequestGeneration {
    pub fn new(generation: u64) -> Self {
        Self { generation, may_be_executed: false }
    }

    /// An attempt was sent, and has no response.
    pub fn record_lost_response(&mut self) {
        self.may_be_executed = true;
    }

    /// `required_generation` is the response's header, which only a leader sends. Returns whether to repeat the request, because
    /// it was refused for its generation and no attempt can have had an effect.
    pub fn record_response(&mut self, required_generation: Option<u64>, error: Option<&ApiError>) -> bool {
        let Some(required_generation) = required_generation else { return false };
        let is_refused =
            required_generation > self.generation && matches!(error, Some(ApiError::MalformedRequest { .. }));
        self.may_be_executed |= !is_refused;
        if !self.may_be_executed {
            self.generation = required_generation;
        }
        !self.may_be_executed
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn adopt_generation_only_if_no_attempt_can_have_had_an_effect() {
        let refusal = ApiError::MalformedRequest { reason: String::new() };
        let [mut after_follower, mut after_deposed_leader, mut after_loss] = [0; 3].map(RequestGeneration::new);
        assert!(!after_follower.record_response(None, Some(&ApiError::NotLeader)));
        assert!(!after_deposed_leader.record_response(Some(0), Some(&ApiError::NotLeader)));
        after_loss.record_lost_response();
        for (mut request, expected) in
            [(after_follower, (true, 2)), (after_deposed_leader, (false, 0)), (after_loss, (false, 0))]
        {
            assert_eq!((request.record_response(Some(2), Some(&refusal)), request.generation), expected);
            assert!(!request.record_response(Some(2), Some(&refusal)), "a refusal is repeated only once");
        }
    }
}
