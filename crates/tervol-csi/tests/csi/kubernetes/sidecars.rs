//! Stand-ins for the sidecar containers, which no package has.

use std::io::{Read, Write};
use std::net::{TcpListener, TcpStream};

use anyhow::Result;
use serde_json::{Value, json};

use super::Kubernetes;
use crate::fixture::{MIB, build_create_request};

pub const REGISTRAR_PORT: u16 = 9002;

fn get_text(value: &Value) -> &str {
    value.as_str().unwrap_or_default()
}

pub async fn provision_claims(kubernetes: &mut Kubernetes) -> Result<()> {
    for claim in kubernetes.list_objects("persistentvolumeclaims")? {
        let (name, spec) = (get_text(&claim["metadata"]["name"]), &claim["spec"]);
        let classes = kubernetes.list_objects("storageclasses")?;
        let class = classes.iter().find(|class| class["metadata"]["name"] == spec["storageClassName"]).unwrap();
        let get_parameter = |name: &str| class["parameters"][format!("csi.storage.k8s.io/{name}")].as_str();
        let size_bytes =
            get_text(&spec["resources"]["requests"]["storage"]).trim_end_matches("Mi").parse::<i64>()? * MIB;
        let encryption = class["parameters"]["encryption"].as_str().unwrap_or("none");
        let volume = kubernetes.fixture.create_volume(build_create_request(name, size_bytes, encryption, None)).await?;
        let secret = get_parameter("node-stage-secret-name")
            .map(|name| json!({"name": name, "namespace": get_parameter("node-stage-secret-namespace")}));
        let object = json!({"apiVersion": "v1", "kind": "PersistentVolume", "metadata": {"name": name}, "spec": {
            "accessModes": spec["accessModes"], "volumeMode": spec["volumeMode"], "storageClassName": spec["storageClassName"],
            "capacity": {"storage": volume.capacity_bytes}, "claimRef": {"namespace": "default", "name": name, "uid": claim["metadata"]["uid"]},
            "csi": {"driver": class["provisioner"], "volumeHandle": volume.volume_id, "fsType": get_parameter("fstype"), "nodeStageSecretRef": secret},
        }});
        kubernetes.run_script(&format!("echo '{object}' | kubectl create --filename -"))?;
    }
    Ok(())
}

pub async fn update_attachments(kubernetes: &mut Kubernetes) -> Result<()> {
    for attachment in kubernetes.list_objects("volumeattachments")? {
        let (metadata, spec) = (&attachment["metadata"], &attachment["spec"]);
        let is_deleted = !metadata["deletionTimestamp"].is_null();
        if attachment["status"]["attached"] == true && !is_deleted {
            continue;
        }
        let (object, node_id) = (format!("volumeattachment {}", metadata["name"]), get_text(&spec["nodeName"]));
        let name = &spec["source"]["persistentVolumeName"];
        let volume_id =
            kubernetes.run_script(&format!("kubectl get pv {name} --output jsonpath={{.spec.csi.volumeHandle}}"))?;
        if is_deleted {
            kubernetes.fixture.unpublish_volume(&volume_id, node_id).await?;
            kubernetes.patch_object(&object, json!({"metadata": {"finalizers": null}}))?;
        } else {
            kubernetes.patch_object(&object, json!({"metadata": {"finalizers": ["csi.tervol/attacher"]}}))?;
            let context = kubernetes.fixture.publish_volume(&volume_id, node_id).await?;
            let status = json!({"status": {"attached": true, "attachmentMetadata": context}});
            kubernetes.patch_object(&format!("{object} --subresource status"), status)?;
        }
    }
    Ok(())
}

pub async fn expand_claim(kubernetes: &mut Kubernetes, name: &str, size_bytes: i64) -> Result<()> {
    kubernetes
        .patch_object(&format!("pvc {name}"), json!({"spec": {"resources": {"requests": {"storage": size_bytes}}}}))?;
    let size = json!({"storage": kubernetes.fixture.expand_volume(&format!("csi.{name}"), size_bytes).await?});
    let status =
        json!({"status": {"allocatedResources": size, "allocatedResourceStatuses": {"storage": "NodeResizePending"}}});
    kubernetes.patch_object(&format!("pvc {name} --subresource status"), status)?;
    kubernetes.patch_object(&format!("pv {name}"), json!({"spec": {"capacity": size}}))
}

pub fn start_registrar() -> Result<()> {
    let listener = TcpListener::bind(("127.0.0.1", REGISTRAR_PORT))?;
    std::thread::spawn(move || {
        for stream in listener.incoming().flatten() {
            std::thread::spawn(|| serve_registration(stream));
        }
    });
    Ok(())
}

/// Answers both calls with a `PluginInfo`, whose fields the second caller ignores. It does not use tonic, which refuses a request
/// whose authority is a socket's path.
fn serve_registration(mut stream: TcpStream) -> Result<()> {
    const DATA: u8 = 0;
    const HEADERS: u8 = 1;
    const SETTINGS: u8 = 4;
    const END_STREAM: u8 = 1;
    const ACK: u8 = 1;
    const END_HEADERS: u8 = 4;
    let encode_frame = |frame_type, flags, stream_id: &[u8], payload: &[u8]| {
        [&[0, 0, payload.len() as u8, frame_type, flags], stream_id, payload].concat()
    };
    let fields = (1..).zip(["CSIPlugin", "csi.tervol", "/var/lib/kubelet/plugins/csi.tervol/csi.sock", "1.0.0"]);
    let message = Vec::from_iter(
        fields.flat_map(|(number, text)| [&[number << 3 | 2, text.len() as u8], text.as_bytes()].concat()),
    );
    let mut preface = [0; 24];
    stream.read_exact(&mut preface)?;
    stream.write_all(&encode_frame(SETTINGS, 0, &[0; 4], &[]))?;
    loop {
        let mut header = [0; 9];
        stream.read_exact(&mut header)?;
        stream.read_exact(&mut vec![0; u16::from_be_bytes([header[1], header[2]]).into()])?;
        let stream_id = &header[5..];
        let frames = match (header[3], header[4]) {
            (SETTINGS, 0) => vec![encode_frame(SETTINGS, ACK, stream_id, &[])],
            (DATA, END_STREAM) => vec![
                encode_frame(HEADERS, END_HEADERS, stream_id, b"\x88\0\x0ccontent-type\x10application/grpc"),
                encode_frame(DATA, 0, stream_id, &[&[0, 0, 0, 0, message.len() as u8], &message[..]].concat()),
                encode_frame(HEADERS, END_HEADERS | END_STREAM, stream_id, b"\0\x0bgrpc-status\x010"),
            ],
            _ => Vec::new(),
        };
        stream.write_all(&frames.concat())?;
    }
}
