use tervol_protocol::*;

use crate::scenario::*;

#[test]
fn detach_attachment_that_replaced_standby_during_its_detach() {
    let (mut scenario, client_id) = Scenario::create_attached();
    let standby_generation = scenario.gateway.find_generation(client_id).unwrap();
    scenario.gateway.release_client(client_id);
    scenario.cluster.attach_gateway("gateway");
    let generation = scenario.cluster.config.attachment.unwrap().generation;
    scenario.cluster.config.takeover = Some(Takeover { standby_generation, generation });
    scenario.run_for(FAILURE_TIMEOUT);
    assert_eq!(scenario.cluster.config.attachment, None);
    assert!(!scenario.gateway.has_attachments());
}
