//! The records of mirrors.

use reqwest::Method;

use super::{ApiClient, ClientError};
use crate::{ApiError, MirrorPage, MirrorRequest, MirrorStatus, MirrorStep, validate_name};

fn format_mirror_path(name: &str, suffix: &str) -> Result<String, ApiError> {
    let reason = format!("mirror name {name:?} is not 1 to 64 of [A-Za-z0-9._-], starting with a letter or digit");
    validate_name(name).map(|()| format!("mirrors/{name}{suffix}")).map_err(|_| ApiError::MalformedRequest { reason })
}

/// Controllers of release 0.3.1 lack the routes.
fn explain_unknown_route(error: ClientError) -> ClientError {
    match error {
        ClientError::Api(ApiError::MalformedRequest { reason }) if reason.starts_with("no such route") => {
            let reason = "mirrors need release 0.4.0: upgrade all nodes, and run `tervol upgrade finalize`".into();
            ApiError::MalformedRequest { reason }.into()
        }
        error => error,
    }
}

impl ApiClient {
    /// Returns at most `limit` mirrors, and at most 1,000, whose names are greater than `after`.
    pub async fn list_mirror_page(&self, after: &str, limit: usize) -> Result<MirrorPage, ClientError> {
        self.send_request(Method::GET, "mirrors", |request| {
            request.query(&[("after", after)]).query(&[("limit", limit)])
        })
        .await
        .map_err(explain_unknown_route)
    }

    /// Returns all pages as one.
    pub async fn list_mirrors(&self) -> Result<MirrorPage, ClientError> {
        let mut page = self.list_mirror_page("", usize::MAX).await?;
        while let Some(after) = page.next_after.take() {
            let next_page = self.list_mirror_page(&after, usize::MAX).await?;
            page.mirrors.extend(next_page.mirrors);
            page.next_after = next_page.next_after;
        }
        Ok(page)
    }

    pub async fn find_mirror(&self, name: &str) -> Result<Option<MirrorStatus>, ClientError> {
        match self.get_mirror(name).await {
            Err(ClientError::Api(ApiError::UnknownMirror { .. })) => Ok(None),
            result => result.map(Some),
        }
    }

    pub async fn get_mirror(&self, name: &str) -> Result<MirrorStatus, ClientError> {
        self.send_request(Method::GET, &format_mirror_path(name, "")?, |request| request)
            .await
            .map_err(explain_unknown_route)
    }

    /// Returns once the step has taken effect on the replicas.
    pub async fn send_mirror_request(&self, name: &str, body: &MirrorRequest) -> Result<(), ClientError> {
        self.send_with_token(Method::POST, &format_mirror_path(name, "/steps")?, |request| request.json(body)).await
    }

    /// Applies `step` to the record that `mirror` describes.
    pub async fn change_mirror(&self, mirror: &MirrorStatus, step: MirrorStep) -> Result<(), ClientError> {
        let MirrorStatus { mirror_id, generation, revision, .. } = *mirror;
        self.send_mirror_request(&mirror.name, &MirrorRequest { mirror_id, generation, revision, step }).await
    }
}
