# docs/kubernetes.md has the secrets that these manifests need.
apiVersion: kustomize.config.k8s.io/v1beta1
kind: Kustomization
resources: [coordinator.yaml, worker.yaml, nightly.yaml]
images:
  - {name: crashpoint, newName: crashpoint, newTag: 0.6.0} # Set newName to your registry's image.
