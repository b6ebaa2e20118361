apiVersion: kustomize.config.k8s.io/v1beta1
kind: Kustomization
namespace: tervol
resources: [driver.yaml, rbac.yaml, controller.yaml, node.yaml]
images:
  # Set newName to the image in your registry.
  - {name: tervol-csi, newName: localhost/tervol-csi, newTag: 0.4.0}
